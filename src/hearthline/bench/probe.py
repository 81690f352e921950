"""A probe client: times finality, and reads from every coordinator for the history checker."""

import asyncio
from collections import defaultdict
from dataclasses import dataclass, field

import aiohttp
import msgspec

from hearthline.bench.alert_reader import read_reported_nodes
from hearthline.bench.delivery import fetch_final_round, record_stages
from hearthline.bench.events import BalanceRead, FinalRound, HeaderRead, ReadLatency, StatusRead
from hearthline.bench.history import Recorder, shorten_digest
from hearthline.bench.plan import MachineContext
from hearthline.bench.results import summarize_statement
from hearthline.bench.watcher import PoolWatcher, watch_pool
from hearthline.client.coordinator import CoordinatorClient
from hearthline.client.home import HomeClient
from hearthline.client.models import ModelFollower
from hearthline.client.sessions import create_session
from hearthline.pool.config import CoordinatorConfig
from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.protocol.records import Phase, RoundDiagnostics, Status, compute_header_digest
from hearthline.timing import POLL_INTERVAL_S, REQUEST_TIMEOUT_S

# A backward pass costs two forward passes, and a replay also reads up to a shard of public rows.
_REPLAY_PASS_COUNT = 3 * 2


class _Summary(msgspec.Struct):
    diagnostics: RoundDiagnostics


async def run_probe(context: MachineContext, probe_index: int) -> None:
    """Observe every round. Probe 0 also records the reference workers' results."""
    recorder = Recorder(context)
    references = context.pool.config.parameters.reference_workers if probe_index == 0 else ()
    async with (
        watch_pool(context) as watcher,
        create_session(context.pool.config.ca_file) as session,
        asyncio.TaskGroup() as tasks,
    ):
        readers = [
            CoordinatorReader(context, watcher, recorder, session, coordinator)
            for coordinator in context.pool.config.coordinators
        ]
        reader_tasks = [tasks.create_task(reader.read_repeatedly()) for reader in readers]
        if context.plan.scenario.record_alerts and probe_index == 0:
            reader_tasks += [
                tasks.create_task(read_reported_nodes(context, watcher, coordinator))
                for coordinator in context.pool.config.coordinators
            ]
        home = HomeClient(watcher.pool, watcher.coordinator, session)
        models = ModelFollower(home, context.pool.genesis.model)
        for round_number in range(1, context.plan.scenario.rounds + 1):
            recorder.record_event(
                await _measure_finality(context, watcher, recorder, home, models, round_number)
            )
            for index, key in enumerate(references):
                statement = await watcher.coordinator.wait_for_statement(round_number, key)
                recorder.record_event(summarize_statement(round_number, ~index, statement))
        await asyncio.sleep(context.check_delay_s)
        for index, key in enumerate(references):
            account = await watcher.coordinator.get_account(key)
            recorder.record_event(BalanceRead(~index, account.vested, account.pending))
        for task in reader_tasks:
            task.cancel()


async def _measure_finality(
    context: MachineContext,
    watcher: PoolWatcher,
    recorder: Recorder,
    home: HomeClient,
    models: ModelFollower,
    round_number: int,
) -> FinalRound:
    """Time the wait from the reveal deadline until this client holds the model and a reward."""
    await watcher.wait_for_phase(round_number, Phase.COMMIT)
    opening = await watcher.coordinator.get_opening(round_number)
    await home.choose_home()
    await models.fetch_adapter(opening.model)
    stages = asyncio.create_task(record_stages(watcher, recorder, opening))
    await home.wait_for_commit_close(round_number)
    key = opening.parameters.reference_workers[0]
    statement, fetch = await fetch_final_round(
        watcher, context.machine_index, home, models, opening, key
    )
    header, elapsed_ms = statement.header, fetch.model_ms
    assert header is not None and elapsed_ms is not None
    recorder.record_event(fetch)
    await stages
    rules = (await watcher.coordinator.get_challenge(round_number)).rules
    summary = await watcher.coordinator.send_request(f"/v1/rounds/{round_number}/summary", _Summary)
    shard_size = context.pool.config.parameters.training.shard_sequence_count
    return FinalRound(
        header,
        watcher.get_deadline_ms(opening),
        elapsed_ms,
        rules.min_excess is not None,
        summary.diagnostics.timeline_ms,
        _REPLAY_PASS_COUNT * shard_size / context.pool.genesis.model.batch_sequence_count,
        opening.deadlines.commit_deadline_ms,
    )


@dataclass
class _PhaseReads:
    durations_ms: list[int] = field(default_factory=list)
    failure_count: int = 0


class CoordinatorReader:
    """Records one coordinator's own answers, without failover or client-side ordering."""

    def __init__(
        self,
        context: MachineContext,
        watcher: PoolWatcher,
        recorder: Recorder,
        session: aiohttp.ClientSession,
        coordinator: CoordinatorConfig,
    ) -> None:
        self._machine_index = context.machine_index
        self._watcher = watcher
        self._recorder = recorder
        self._name = coordinator.name
        self._client = CoordinatorClient(
            coordinator.url, session=session, timeout_s=REQUEST_TIMEOUT_S
        )
        self._reads: dict[tuple[int, Phase], _PhaseReads] = defaultdict(_PhaseReads)
        self._last_read: StatusRead | None = None
        self._header_reads: set[HeaderRead] = set()
        self._checked_round_number = 0

    async def read_repeatedly(self) -> None:
        """Read the status until cancelled, and headers after each new round and each failure."""
        try:
            while True:
                reads = self._reads[self._watcher.status.round_number, self._watcher.status.phase]
                start_ms = self._recorder.get_time_ms()
                try:
                    reads.durations_ms.append(await self._read_status(start_ms))
                    await self._read_headers()
                except RefusedError:
                    reads.durations_ms.append(self._recorder.get_time_ms() - start_ms)
                    reads.failure_count += 1
                    self._checked_round_number = 0
                await asyncio.sleep(POLL_INTERVAL_S)
        finally:
            self._record_summary()

    async def _read_status(self, start_ms: int) -> int:
        status = await self._client.send_request("/v1/status", Status)
        end_ms, last = self._recorder.get_time_ms(), self._last_read
        answer = (status.round_number, status.phase, shorten_digest(status.model.digest))
        self._last_read = StatusRead(self._machine_index, self._name, start_ms, end_ms, *answer)
        if last is None or answer != (last.round_number, last.phase, last.model):
            for read in filter(None, (last, self._last_read)):
                self._recorder.record_event(read)
        return end_ms - start_ms

    async def _read_headers(self) -> None:
        """Read the rounds that any coordinator has shown as final, and the one before again."""
        status = self._watcher.status
        final_number = status.final_round_number
        if final_number == self._checked_round_number:
            return
        for round_number in range(final_number, max(0, self._checked_round_number - 1), -1):
            try:
                header = await self._client.get_header(round_number)
                digest = shorten_digest(compute_header_digest(header))
            except RefusedError as error:
                if error.code is not ErrorCode.NOT_FOUND:
                    raise
                digest = None
            self._header_reads.add(HeaderRead(self._name, round_number, digest))
        self._checked_round_number = final_number

    def _record_summary(self) -> None:
        if self._last_read is not None:
            self._recorder.record_event(self._last_read)
        for header_read in self._header_reads:
            self._recorder.record_event(header_read)
        for position, reads in self._reads.items():
            if durations := sorted(reads.durations_ms):
                latencies_ms = (durations[len(durations) * 99 // 100], durations[-1])
                self._recorder.record_event(
                    ReadLatency(*position, self._name, *latencies_ms, reads.failure_count)
                )
