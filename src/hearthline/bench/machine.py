"""Runs one machine's share of a run, from its first process to its output files."""

import asyncio
import pkgutil
import time
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

from hearthline.bench.control import RunControl
from hearthline.bench.events import Event, Failure
from hearthline.bench.faults import FaultInjector, build_fault_schedule, fetch_leader_name
from hearthline.bench.history import Recorder
from hearthline.bench.nodes import MachineNodes
from hearthline.bench.outputs import read_last_warnings, read_tail, write_history, write_log_tails
from hearthline.bench.plan import MachineContext
from hearthline.bench.resources import ResourceSampler
from hearthline.bench.server_metrics import sample_server
from hearthline.bench.timing import SAMPLE_INTERVAL_S
from hearthline.bench.watcher import PoolWatcher, watch_pool
from hearthline.client.concurrency import open_task_group
from hearthline.local.pool import bypass_proxies
from hearthline.local.signals import run_until_signal
from hearthline.pool.files import write_atomically
from hearthline.protocol.errors import HearthlineError
from hearthline.protocol.records import Phase, RoundHeader, Status
from hearthline.service.connections import raise_open_file_limit
from hearthline.timing import CHECK_INTERVAL_S

_CLIENT_ROLES = ("generator", "probe", "verifier")
_VALIDATOR_READY_TEXT = b"self-test passed"


class RunProgress(NamedTuple):
    """One step of a run. `status` is set once the pool answers, `header` when a round is final."""

    message: str  # empty when only `status` is new, once a second
    status: Status | None = None
    header: RoundHeader | None = None


ProgressCallback = Callable[[RunProgress], None]


def run_machine(
    run_directory: Path,
    index: int,
    data_directory: Path,
    output_directory: Path,
    report_progress: ProgressCallback,
    start_time_s: float = 0.0,
) -> None:
    """Run the share of machine `index`. The output files are written even if the run fails.

    Round 1 opens when all machines are ready, and not before the Unix time `start_time_s`.
    """
    clock_offset_s = time.time() - time.monotonic()
    context = MachineContext(
        run_directory.absolute(), index, data_directory.absolute(), clock_offset_s
    )
    if not 0 <= index < (count := len(context.plan.machines)):
        raise HearthlineError(f"index is {index}, expected 0 to {count - 1}")
    _claim_data_directory(context)
    raise_open_file_limit()  # each hosted key has its own connections
    with pkgutil.resolve_name(context.plan.scenario.launcher)(context) as nodes:
        bypass_proxies(context.pool.config)
        machine = _Machine(context, nodes, output_directory, report_progress)
        if not run_until_signal(machine.run_share(start_time_s)):
            raise KeyboardInterrupt


def _claim_data_directory(context: MachineContext) -> None:
    path, identity = (
        context.data_directory / "run",
        f"{context.plan.run_id}/{context.machine_index}",
    )
    if path.exists() and path.read_text() != identity:
        raise HearthlineError(f"{path.parent} holds the data of another run or machine")
    write_atomically(path, identity.encode())


class _Machine:
    """Starts, supervises and measures the processes of one machine."""

    def __init__(
        self,
        context: MachineContext,
        nodes: MachineNodes,
        output_directory: Path,
        report_progress: ProgressCallback,
    ) -> None:
        self._context = context
        self._plan = plan = context.plan
        self._share = context.share
        self._nodes = nodes
        nodes.set_model_process_count(len(self._share.validators) + len(self._share.references))
        self._output_directory = output_directory
        self._report_progress = report_progress
        self._recorder = Recorder(context)
        peer_host = plan.machines[context.machine_index - 1].host
        self._sampler = ResourceSampler(context.machine_index, nodes, peer_host)
        self._watcher: PoolWatcher | None = None

    async def run_share(self, start_time_s: float) -> bool:
        """Return True once this machine has nothing left to do or to serve."""
        try:
            async with open_task_group() as tasks:
                self._start_servers()
                supervisor = tasks.create_task(self._supervise_processes())
                # Hundreds of supervisors would add a tenth to the coordinators' load.
                share = self._share
                uses_home = bool(share.generators) and not (
                    share.coordinators or share.has_operator
                )
                async with watch_pool(self._context, uses_home=uses_home) as watcher:
                    self._watcher = watcher
                    await self._run_rounds(watcher, start_time_s)
                supervisor.cancel()
        except BaseException as error:
            self._record_failure(f"stopped early: {str(error) or type(error).__name__}")
            raise
        finally:
            self._write_output()
        return True

    def _start_servers(self) -> None:
        config, data_directory = self._context.pool.config, self._context.data_directory
        for name in [config.coordinators[index].name for index in self._share.coordinators]:
            self._nodes.start_coordinator(name, data_directory=data_directory / name)
        for name in [config.storage[index].name for index in self._share.storage_nodes]:
            self._nodes.start_storage(name, data_directory=data_directory / name)
            if niceness := self._plan.scenario.placement.storage_niceness:
                self._nodes.set_session_niceness(name, niceness)

    def _start_clients(self, round_number: int) -> None:
        if round_number and (self._share.generators or self._share.probes):
            raise HearthlineError("a machine with load generators or probes cannot resume a run")
        for index in self._share.validators:
            self._start_validator(index, max(1, round_number))
        for name in [f"reference-{index}" for index in self._share.references]:
            directory = self._context.create_key_directory(name)
            cache_directory = self._context.cache_directory
            self._nodes.start_worker(name, directory=directory, cache_directory=cache_directory)
        for index in self._share.probes:
            self._start_client(f"probe-{index}", "probe:run_probe", probe_index=index)

    def _start_client(self, name: str, target: str, niceness: int = 0, **arguments: int) -> None:
        self._nodes.start_node(
            name,
            f"hearthline.bench.{target}",
            {"context": self._context, **arguments},
            uses_torch=not name.startswith("probe"),
            niceness=niceness,
            # In the session of the validators, generators lack the CPU time to reveal on schedule.
            session_name="generators" if name.startswith("generator") else "",
        )

    def _start_validator(self, index: int, round_number: int) -> None:
        name = self._plan.get_validator_name(index, round_number)
        arguments = {"validator_index": index, "round_number": round_number}
        niceness = self._nodes.model_niceness
        self._start_client(name, "validators:run_planned_validator", niceness, **arguments)

    async def _run_rounds(self, watcher: PoolWatcher, start_time_s: float) -> None:
        control = RunControl(self._context, watcher, self._report_message)
        injector = FaultInjector(self._context, watcher, self._nodes)
        resumed_round_number = watcher.status.round_number
        self._start_clients(resumed_round_number)
        coroutines = [
            injector.run_fault(fault)
            for fault in build_fault_schedule(self._plan, self._context.pool.config)
            if fault.round_number > resumed_round_number
        ]
        coroutines += [self._replace_colluders(watcher), self._report_rounds(watcher)]
        coroutines.append(injector.check_copies_between_rounds())
        config = self._context.pool.config
        coroutines += [
            sample_server(self._context, watcher, nodes[index].name, nodes[index].url)
            for nodes, indexes in (
                (config.coordinators, self._share.coordinators),
                (config.storage, self._share.storage_nodes),
            )
            for index in indexes
        ]
        if self._share.has_operator:
            coroutines.append(control.operate_pool(start_time_s))
        async with asyncio.TaskGroup() as task_group:
            tasks = [task_group.create_task(coroutine) for coroutine in coroutines]
            await control.reach_barrier("ready", await self._start_generators())
            await watcher.wait_for_phase(self._plan.scenario.rounds, Phase.FINAL)
            await self._run_verifiers()
            await injector.check_recovery()
            if len(self._plan.machines) > 1:
                await self._serve_other_machines(control)
            for task in tasks:
                task.cancel()

    async def _start_generators(self) -> int:
        """Start the load generators, and return the longest training time in ms that they measure.

        They start after the validators' self-tests, which would inflate that time.
        """
        names = [name for name in self._nodes.names if name.startswith(("validator", "colluder"))]
        log_paths = [self._nodes.get_log_path(name) for name in names]
        await _poll_until(
            lambda: all(p.exists() and _VALIDATOR_READY_TEXT in p.read_bytes() for p in log_paths)
        )
        for index in self._share.generators:
            name = f"generator-{index}"
            self._start_client(name, "generator:run_generator", generator_index=index)
        paths = [self._context.get_estimate_path(index) for index in self._share.generators]
        await _poll_until(lambda: all(path.exists() for path in paths))
        self._report_message(f"machine {self._context.machine_index} is ready")
        return max([1, *(int(path.read_text()) for path in paths)])

    async def _replace_colluders(self, watcher: PoolWatcher) -> None:
        """During each round, stop the previous round's colluders and start the next round's."""
        plan, rounds = self._plan, self._plan.scenario.rounds
        indexes = [
            index for index in self._share.validators if index >= plan.honest_validator_count
        ]
        for round_number in range(max(1, watcher.status.round_number), rounds + 1):
            await watcher.wait_for_phase(round_number, Phase.COMMIT)
            for index in indexes:
                if self._nodes.is_running(name := plan.get_validator_name(index, round_number - 1)):
                    self._nodes.stopped_names.add(name)
                    self._nodes.kill_node(name)
                if round_number < rounds:
                    self._start_validator(index, round_number + 1)

    async def _report_rounds(self, watcher: PoolWatcher) -> None:
        for number in range(max(1, watcher.status.round_number), self._plan.scenario.rounds + 1):
            for phase in (Phase.COMMIT, Phase.REVEAL):
                await watcher.wait_for_phase(number, phase)
                leader = await fetch_leader_name(watcher.coordinator)
                local_s = watcher.convert_to_local_s(watcher.status.reveal_deadline_ms)
                remaining_s = local_s - time.monotonic()
                self._report_message(
                    f"round {number}: {phase} phase; reveal deadline in {remaining_s:.1f} s, at "
                    f"Unix time {time.time() + remaining_s:.1f}; the leader is {leader}"
                )
            await watcher.wait_for_phase(number, Phase.SCORE)
            self._report_message(f"round {number}: scoring and merging")
            await watcher.wait_for_phase(number, Phase.FINAL)
            header = await watcher.coordinator.get_header(number)
            elapsed_ms = watcher.status.now_ms - header.deadlines.reveal_deadline_ms
            message = (
                f"round {number}: final {(elapsed_ms + header.extension_ms) / 1000:.1f} s "
                "after the deadline; "
                f"{header.commit_count} commits, {header.reveal_count} reveals, "
                f"{header.accepted_count} accepted, {header.jury_count} juries"
            )
            self._report_progress(RunProgress(message, watcher.status, header))

    async def _run_verifiers(self) -> None:
        await asyncio.sleep(self._context.check_delay_s)
        self._report_message("verifying rounds and recomputing measurements")
        for number in self._share.verified_rounds:
            self._start_client(
                f"verifier-{number}", "recomputation:run_verifier", round_number=number
            )
        names = [name for name in self._nodes.names if name.startswith(_CLIENT_ROLES)]
        await _poll_until(lambda: not any(map(self._nodes.is_running, names)))
        self._check_processes()

    async def _serve_other_machines(self, control: RunControl) -> None:
        self._write_output()  # available even if another machine never finishes
        await control.reach_barrier("finished")
        if self._share.coordinators or self._share.storage_nodes:
            await control.wait_for_finish()

    async def _supervise_processes(self) -> None:
        """Sample resource use, and fail the run if a process exits or the pool stalls."""
        timeout_s = self._plan.scenario.stall_timeout_s
        position, progress_time_s = None, time.monotonic()
        while True:
            await asyncio.sleep(SAMPLE_INTERVAL_S)
            self._check_processes()
            self._sampler.sample_processes()
            waiting_for: str | None = "a coordinator to answer"
            if watcher := self._watcher:
                status, waiting_for = watcher.status, watcher.status.waiting_for
                deadline_s = watcher.convert_to_local_s(status.reveal_deadline_ms)
                offset_s = round(time.monotonic() - deadline_s)
                sample = self._sampler.sample_machine(status.round_number, offset_s)
                self._recorder.record_event(sample)
                self._report_message("")
                if position != (status.round_number, status.phase):
                    position = (status.round_number, status.phase)
                    progress_time_s = max(time.monotonic(), deadline_s)
                if waiting_for and status.phase is not Phase.FINAL and offset_s % 15 == 14:
                    self._report_message(f"round {status.round_number}: waiting for {waiting_for}")
            if time.monotonic() > progress_time_s + timeout_s:
                raise HearthlineError(
                    f"no progress for stall_timeout_s ({timeout_s}); waiting for {waiting_for}"
                )

    def _check_processes(self) -> None:
        """A node's crash during a round is recorded; any other failed process ends the run."""
        for name, exit_code in self._nodes.get_exit_codes().items():
            is_client = name.startswith(_CLIENT_ROLES)
            if name in self._nodes.stopped_names or (is_client and exit_code == 0):
                continue
            self._nodes.stopped_names.add(name)
            tail = read_tail(self._nodes.get_log_path(name), 1500).decode(errors="replace")
            message = f"{name} exited with code {exit_code}; its log ends:\n{tail}"
            if is_client or self._watcher is None or self._watcher.status.round_number == 0:
                raise HearthlineError(message)
            self._record_failure(message)
            self._report_message(message)

    def _record_failure(self, message: str) -> None:
        self._recorder.record_event(Failure(f"machine {self._context.machine_index}: {message}"))

    def _report_message(self, message: str) -> None:
        self._report_progress(RunProgress(message, self._watcher.status if self._watcher else None))

    def _write_output(self) -> None:
        events: list[Event] = [*self._sampler.summarize_roles()]
        for name in self._nodes.names:
            events += read_last_warnings(name, self._nodes.get_log_path(name))
        write_history(self._context, self._output_directory, events)
        write_log_tails(self._nodes, self._output_directory)


async def _poll_until(condition: Callable[[], bool]) -> None:
    while not condition():
        await asyncio.sleep(CHECK_INTERVAL_S)
