"""Fault schedules. Every machine computes the same one and applies it to its own nodes."""

import asyncio
import math
import time
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import msgspec
from msgspec.structs import replace

from hearthline.bench.convergence import check_convergence, check_copies
from hearthline.bench.events import CopiesChecked, Failure, FaultInjected
from hearthline.bench.history import Recorder
from hearthline.bench.nodes import MachineNodes
from hearthline.bench.plan import MachineContext, RunPlan
from hearthline.bench.scenario import LEADER, Anchor, Fault
from hearthline.bench.schedule import compute_last_send_margin_ms
from hearthline.bench.timing import (
    COPY_CHECK_TIMEOUT_S,
    ISOLATION_DELAY_S,
    MAX_CLOCK_SKEW_MS,
    MAX_FAULT_OVERTIME_S,
    REPAIR_TIMEOUT_S,
)
from hearthline.bench.watcher import PoolWatcher
from hearthline.client.coordinator import CoordinatorClient
from hearthline.pool.config import PoolConfig
from hearthline.protocol.records import Phase
from hearthline.timing import MIN_RETRY_DELAY_S, POLL_INTERVAL_S


class _Health(msgspec.Struct):
    writer: str | None = None


async def fetch_leader_name(client: CoordinatorClient) -> str:
    """Return the name of the leading coordinator, once there is one."""
    while (name := (await client.send_request("/healthz", _Health)).writer) is None:
        await asyncio.sleep(MIN_RETRY_DELAY_S)
    return name


def build_fault_schedule(plan: RunPlan, config: PoolConfig) -> list[Fault]:
    """Return the scenario's explicit faults, and those that its options imply."""
    scenario, window_ms = plan.scenario, config.parameters.reveal_window_ms
    targets = [f"{LEADER}+{rank}" for rank in range(scenario.crash_coordinators)]
    targets += [node.name for node in config.storage[: scenario.crash_storage_nodes]]
    crashes = [
        Fault(
            action="kill",
            target=target,
            round_number=scenario.crash_round or scenario.rounds // 2 + 1,
            offset_s=-2 * compute_last_send_margin_ms(window_ms) / 1000,
            duration_s=max(2.0, window_ms / (2000 if scenario.crash_silently else 12_000)),
        )
        for target in targets
    ]
    if scenario.crash_silently:
        crashes = [
            *(replace(crash, action="isolate") for crash in crashes),
            *(replace(crash, delay_s=ISOLATION_DELAY_S) for crash in crashes),
        ]
    return [*scenario.faults, *crashes, *_draw_validator_pauses(plan, window_ms / 1000)]


def _draw_validator_pauses(plan: RunPlan, reveal_window_s: float) -> Iterator[Fault]:
    """Pause fresh honest validators in each round, cycling through the kinds of moments."""
    moments: list[tuple[Anchor, float]] = [  # (anchor, largest offset)
        ("reveal_deadline", -reveal_window_s / 40),
        ("scored", 0.3),
        ("commit_deadline", -1.0),
        ("sealed", 0.3),
        ("reveal_deadline", -reveal_window_s),
    ]
    rng = plan.create_rng("pauses")
    for round_number in range(1, plan.scenario.rounds + 1):
        for index in rng.permutation(plan.honest_validator_count)[: plan.scenario.paused_count]:
            moments.append(moments.pop(0))
            anchor, max_offset_s = moments[-1]
            yield Fault(
                action="pause",
                target=plan.get_validator_name(index, round_number),
                round_number=round_number,
                anchor=anchor,
                offset_s=max_offset_s * rng.random(),
            )


class FaultInjector:
    """Applies faults to the nodes of one machine."""

    def __init__(self, context: MachineContext, watcher: PoolWatcher, nodes: MachineNodes) -> None:
        self._context = context
        self._watcher = watcher
        self._nodes = nodes
        self._recorder = Recorder(context)
        self._coordinator_names = [node.name for node in context.pool.config.coordinators]
        self._leader_lookups: dict[tuple[int, Anchor, float], asyncio.Task[str]] = {}
        self._unfinished_count = 0
        self._fault_ends_s: list[float] = []  # infinite while a fault lasts
        self._checks_storage = (
            bool(context.plan.scenario.faults) and len(context.plan.machines) == 1
        )

    async def run_fault(self, fault: Fault) -> None:
        """Wait for the moment of `fault`, then inject and undo it if its target runs here."""
        self._unfinished_count += 1
        disk_copies = await self._copy_disks(fault) if fault.action == "old_disk" else {}
        name = await self._resolve_target(fault)
        await self._watcher.wait_for_anchor(fault.round_number, fault.anchor, fault.offset_s)
        await asyncio.sleep(fault.delay_s)
        is_over = self._watcher.has_reached(fault.round_number, Phase.FINAL)
        if name in self._nodes.names and not (is_over and fault.duration_s is None):
            index = len(self._fault_ends_s)
            self._fault_ends_s.append(math.inf)
            async with self._nodes.apply_fault(fault, name, disk_copies.get(name)):
                now_ms = self._watcher.coordinator.get_pool_time_ms()
                names = self._nodes.list_affected_nodes(fault.action, name)
                event = FaultInjected(fault.round_number, fault.action, name, now_ms, names)
                self._recorder.record_event(event)
                await self._wait_for_end(fault)
            self._fault_ends_s[index] = time.monotonic()
        self._unfinished_count -= 1

    async def check_recovery(self) -> None:
        """On a single machine, let the explicit faults end and check that the pool converges."""
        if self._checks_storage:
            while self._unfinished_count:
                await asyncio.sleep(POLL_INTERVAL_S)
            names = set(filter(self._nodes.is_running, self._nodes.names))
            await check_convergence(self._context, self._watcher.coordinator, names)

    async def check_copies_between_rounds(self) -> None:
        """Check that storage repairs, archives and deletes while the pool keeps running."""
        final_times_s: list[float] = []
        for number in range(1, self._context.plan.scenario.rounds if self._checks_storage else 0):
            await self._watcher.wait_for_phase(number, Phase.FINAL)
            final_times_s.append(time.monotonic())
            due_s = time.monotonic() - REPAIR_TIMEOUT_S
            last_round = sum(time_s <= due_s for time_s in final_times_s)
            if not last_round or max(self._fault_ends_s, default=due_s) > due_s:
                continue
            names = set(filter(self._nodes.is_running, self._nodes.names))
            problem = await check_copies(
                self._context, self._watcher.coordinator, names, last_round, COPY_CHECK_TIMEOUT_S
            )
            if max(self._fault_ends_s, default=due_s) > due_s:  # a fault has begun meanwhile
                continue
            self._recorder.record_event(CopiesChecked(number, last_round))
            if problem:
                self._recorder.record_event(Failure(f"after round {number}, {problem}"))

    async def _copy_disks(self, fault: Fault) -> dict[str, Path]:
        """Copy the disk of each possible target when the round before that of `fault` opens."""
        await self._watcher.wait_for_phase(max(1, fault.round_number - 1), Phase.COMMIT)
        names = self._coordinator_names if fault.target.startswith(LEADER) else [fault.target]
        local_names = [name for name in names if name in self._nodes.names]
        return {name: await self._nodes.copy_disk(name) for name in local_names}

    async def _resolve_target(self, fault: Fault) -> str:
        """Return the target's name. Faults with the same moment agree on the leader."""
        prefix, _, rank = fault.target.partition("+")
        if prefix != LEADER or not self._context.share.coordinators:
            return fault.target
        is_deadline = fault.anchor.endswith("deadline")
        # All machines name the leader before one of them kills it.
        offset_s = fault.offset_s - MAX_CLOCK_SKEW_MS / 1000 if is_deadline else 0.0
        moment = (fault.round_number, fault.anchor, offset_s)
        await self._watcher.wait_for_anchor(*moment)
        if moment not in self._leader_lookups:
            lookup = fetch_leader_name(self._watcher.coordinator)
            self._leader_lookups[moment] = asyncio.create_task(lookup)
        names = self._coordinator_names
        leader_index = names.index(await self._leader_lookups[moment])
        return names[(leader_index + int(rank or 0)) % len(names)]

    async def _wait_for_end(self, fault: Fault) -> None:
        if fault.duration_s is not None:
            await asyncio.sleep(fault.duration_s)
            return
        remaining_ms = (
            self._watcher.status.reveal_deadline_ms - self._watcher.coordinator.get_pool_time_ms()
        )
        with suppress(TimeoutError):
            async with asyncio.timeout(max(0, remaining_ms) / 1000 + MAX_FAULT_OVERTIME_S):
                await self._watcher.wait_for_phase(fault.round_number, Phase.FINAL)
