"""The requests of one worker key that a load generator hosts."""

import asyncio
import time
from collections.abc import AsyncIterator, Coroutine
from contextlib import suppress
from typing import Any

import aiohttp
import msgspec

from hearthline.bench.events import (
    ACKNOWLEDGED,
    UNANSWERED,
    BalanceRead,
    CommitAttempt,
    HeaderRead,
    RevealAttempt,
    RoundFetch,
)
from hearthline.bench.history import Recorder, shorten_digest
from hearthline.bench.plan import MachineContext
from hearthline.bench.results import summarize_statement
from hearthline.bench.schedule import BURST_SHARE, compute_last_send_margin_ms
from hearthline.bench.tampering import SubmissionPlan
from hearthline.bench.timing import MAX_LATENESS_S
from hearthline.bench.watcher import PoolWatcher
from hearthline.bench.workers.behavior import ROTATING_BEHAVIORS
from hearthline.client.concurrency import run_with_timeout
from hearthline.client.failover import cancel_task
from hearthline.client.home import HomeClient
from hearthline.client.reservations import reserve_slot
from hearthline.client.sessions import read_response
from hearthline.client.storage_transport import MESSAGE_HEADER
from hearthline.protocol.crypto import PublicKey, Seed, Signed, get_public_key
from hearthline.protocol.errors import RefusedError
from hearthline.protocol.messages import Receipt, Reveal
from hearthline.protocol.records import Phase, RoundOpening, WorkerStatement, compute_header_digest
from hearthline.protocol.rounds.windows import compute_retry_margin_ms
from hearthline.timing import LOG_TIMEOUT_S, NODE_TIMEOUT_S, REQUEST_TIMEOUT_S

_STATUS_LEAD_RANGE_S = (4.0, 9.0)  # before a delayed reveal; spreads the keys' requests


class HostedWorker:
    """One key with the worker's client. No other key uses its `session`."""

    def __init__(
        self,
        context: MachineContext,
        watcher: PoolWatcher,
        recorder: Recorder,
        session: aiohttp.ClientSession,
        index: int,
        behavior: str,
    ) -> None:
        self.index = index
        self.behavior = behavior
        self.signing_key = context.plan.derive_key("worker", index)
        self.key = get_public_key(self.signing_key)
        self._previous_keys: list[PublicKey] = []  # whose rewards may still be pending
        self._context = context
        self._late_pool_ms: int | None = None  # `RevealAttempt.late_pool_ms` of the latest reveal
        self._has_slot = False
        self._reservation_lead_ms = 0
        self._computation_ms = 0  # of the latest model
        self._watcher = watcher
        self._recorder = recorder
        self._session = session
        self.home = HomeClient(watcher.pool, watcher.coordinator, session)

    async def connect_home(self) -> None:
        """Choose a home and read its status, as a worker does before it trains."""
        await self.home.choose_home()
        await self.home.get_status()

    async def reserve_slot(self, opening: RoundOpening) -> Seed | None:
        """Return the key's shard seed, or record why it has none."""
        if self.behavior in ROTATING_BEHAVIORS and opening.round_number > 1:
            self._previous_keys.append(self.key)
            labels = ("worker", self.index, opening.round_number)
            self.signing_key = self._context.plan.derive_key(*labels)
            self.key = get_public_key(self.signing_key)
        pool_id = self._context.pool.pool_id
        parameters, self._has_slot = opening.parameters, False
        cutoff_ms = parameters.commit_window_ms * parameters.draw_percent // 100
        self._reservation_lead_ms = cutoff_ms - self._computation_ms
        await self.connect_home()
        try:
            seed = await reserve_slot(self.home, self.signing_key, pool_id, opening)
        except RefusedError as error:
            self.record_missing_commit(opening.round_number, error.code)
            return None
        self._has_slot = True
        return seed

    def record_missing_commit(self, round_number: int, outcome: str) -> None:
        """Record that the key sends no commit in the round."""
        self._recorder.record_event(self._build_attempt(round_number, self.behavior, outcome))

    def _build_attempt(self, round_number: int, label: str, outcome: str) -> CommitAttempt:
        return CommitAttempt(
            round_number,
            self.index,
            self.behavior,
            label,
            outcome,
            has_slot=self._has_slot,
            reservation_lead_ms=self._reservation_lead_ms,
        )

    async def send_commit(self, submission_plan: SubmissionPlan, label: str) -> Receipt | None:
        """Commit, and return the receipt unless the pool refused."""
        round_number = submission_plan.opening.round_number
        commit = await asyncio.to_thread(submission_plan.build_commit)
        if submission_plan.is_commit_late:
            await self._watcher.wait_for_phase(round_number, Phase.REVEAL)
        status, start_s = self._watcher.status, time.monotonic()
        parameters = submission_plan.opening.parameters
        margin_ms = compute_retry_margin_ms(parameters, parameters.commit_window_ms)
        start_pool_ms = self.home.get_pool_time_ms()
        outcome, receipt = await self._send_request(round_number, self.home.submit_commit(commit))
        self._recorder.record_event(
            msgspec.structs.replace(
                self._build_attempt(round_number, label, outcome),
                commitment=shorten_digest(commit.body.commitment),
                is_valid=submission_plan.is_commit_signed,
                sent_pool_ms=status.now_ms,
                latency_ms=_measure_elapsed_ms(start_s),
                update_index=receipt.update_index if receipt else None,
                retry_end_pool_ms=start_pool_ms + margin_ms,
                start_pool_ms=start_pool_ms,
            )
        )
        return receipt

    async def send_reveal(self, submission_plan: SubmissionPlan, lead_time_ms: int) -> None:
        """Start the upload `lead_time_ms` before the deadline that the reveal phase began with."""
        opening, watcher = submission_plan.opening, self._watcher
        reveal, data = submission_plan.build_reveal()
        await self.home.wait_for_commit_close(opening.round_number)
        await watcher.wait_for_phase(opening.round_number, Phase.REVEAL)
        is_over = watcher.status.round_number > opening.round_number
        timely_byte_count, self._late_pool_ms = submission_plan.timely_byte_count, None
        if timely_byte_count is not None:
            lead_time_ms = compute_last_send_margin_ms(opening.parameters.reveal_window_ms)
        end_ms = deadline_ms = watcher.status.reveal_deadline_ms
        if self._context.plan.scenario.reveals_early and not submission_plan.is_reveal_late:
            window_ms = opening.parameters.reveal_window_ms
            end_ms = min(end_ms, watcher.status.commit_deadline_ms + window_ms)
        scheduled_pool_ms = end_ms - lead_time_ms
        if is_over or (submission_plan.is_reveal_late and timely_byte_count is None):
            await self._wait_past_deadline(opening.round_number)
            scheduled_pool_ms = watcher.status.now_ms
        scheduled_s = watcher.convert_to_local_s(scheduled_pool_ms)
        await self._wait_with_status(scheduled_s)
        lag_ms, sent_pool_ms = _measure_elapsed_ms(scheduled_s), watcher.status.now_ms
        upload = self.home.create_upload(reveal, data)
        if timely_byte_count is None:
            request = self.home.run_upload(upload)
        else:
            request = self._upload_across_deadline(reveal, data, timely_byte_count)
        outcome, _ = await self._send_request(opening.round_number, request)
        is_traced = outcome != ACKNOWLEDGED or time.monotonic() - scheduled_s > LOG_TIMEOUT_S
        self._recorder.record_event(
            RevealAttempt(
                opening.round_number,
                self.index,
                outcome,
                digest=shorten_digest(reveal.body.digest),
                is_valid=submission_plan.is_reveal_valid,
                is_in_burst=lead_time_ms <= opening.parameters.reveal_window_ms * BURST_SHARE,
                scheduled_pool_ms=scheduled_pool_ms,
                lag_ms=lag_ms,
                latency_ms=_measure_elapsed_ms(scheduled_s),
                size=len(data),
                is_late=is_over or submission_plan.is_reveal_late,
                late_pool_ms=self._late_pool_ms,
                stages_ms=upload.stages_ms if is_traced else {},
                trace=upload.trace if is_traced else [],
                first_node=upload.trace[0].split()[1] if upload.trace else "",
                sent_pool_ms=sent_pool_ms,
                lead_ms=0 if is_over else deadline_ms - scheduled_pool_ms - lag_ms,
            )
        )

    async def record_round(
        self, opening: RoundOpening, statement: WorkerStatement, fetch: RoundFetch
    ) -> HeaderRead:
        """Wait for the next opening, and record the key's `statement` and `fetch`."""
        header = statement.header
        assert header is not None
        self._computation_ms = 0
        if fetch.model_ms is not None and not fetch.is_model_downloaded:
            self._computation_ms = fetch.model_ms - fetch.result_ms
        opening_ms = await self._fetch_next_opening(opening)
        for key in self._previous_keys:
            transfers = (await self.home.wait_for_statement(header.round_number, key)).transfers
            statement = msgspec.structs.replace(
                statement, transfers=statement.transfers + transfers
            )
        self._recorder.record_event(summarize_statement(header.round_number, self.index, statement))
        self._recorder.record_event(
            msgspec.structs.replace(
                fetch, opening_ms=opening_ms, worker_index=self.index, behavior=self.behavior
            )
        )
        source = f"a worker on machine {self._context.machine_index}"
        digest = shorten_digest(compute_header_digest(header))
        return HeaderRead(source, header.round_number, digest)

    async def record_balance(self) -> None:
        """Read the key's balance from a coordinator."""
        client = self._watcher.coordinator
        accounts = [await client.get_account(key) for key in (self.key, *self._previous_keys)]
        vested = sum(account.vested for account in accounts)
        pending = sum(account.pending for account in accounts)
        self._recorder.record_event(BalanceRead(self.index, vested, pending))

    async def _wait_with_status(self, end_s: float) -> None:
        """Sleep until `end_s`, with a status that is as recent as a worker's before its reveal."""
        rng = self._context.plan.create_rng("status", self.index)
        if (delay_s := end_s - rng.uniform(*_STATUS_LEAD_RANGE_S) - time.monotonic()) > 0:
            await asyncio.sleep(delay_s)
            with suppress(TimeoutError):
                await run_with_timeout(self.home.get_status(), end_s - time.monotonic())
        await asyncio.sleep(end_s - time.monotonic())

    async def _fetch_next_opening(self, opening: RoundOpening) -> int | None:
        if opening.round_number == self._context.plan.scenario.rounds:
            return None
        status = self.home.latest_status or await self.home.get_status()
        while status.round_number <= opening.round_number:
            status = await self.home.get_status(status.version)
        return self._watcher.measure_since_deadline_ms(opening)

    async def _upload_across_deadline(
        self, reveal: Signed[Reveal], data: bytes, timely_byte_count: int
    ) -> Signed[Receipt]:
        """Send the headers and `timely_byte_count` bytes now, and the rest after the deadline."""

        async def generate_body() -> AsyncIterator[bytes]:
            yield data[:timely_byte_count]
            await asyncio.shield(lateness)
            yield data[timely_byte_count:]

        url = self.home.list_nodes()[0].url.rstrip("/")
        lateness = asyncio.create_task(self._wait_past_deadline(reveal.body.round_number))
        request = asyncio.create_task(put_reveal(self._session, url, reveal, generate_body()))
        try:
            await lateness
            # A silent node never answers, and the key must not miss the next round for it.
            with suppress(RefusedError, aiohttp.ClientError, TimeoutError):
                return await run_with_timeout(request, NODE_TIMEOUT_S)
        finally:
            cancel_task(request)
        # This upload learns the final outcome.
        return await self.home.run_upload(self.home.create_upload(reveal, data))

    async def _wait_past_deadline(self, round_number: int) -> None:
        """Wait until a coordinator has shown a pool time after the reveal deadline."""
        watcher = self._watcher
        rng = self._context.plan.create_rng("lateness", round_number, self.index)
        lateness_s = MAX_LATENESS_S * rng.random() ** 3
        while True:
            await watcher.wait_for_anchor(round_number, "reveal_deadline", lateness_s)
            status = await watcher.coordinator.get_status()
            if status.round_number > round_number or status.now_ms > status.reveal_deadline_ms:
                self._late_pool_ms = self._late_pool_ms or status.now_ms
                return
            await asyncio.sleep((status.reveal_deadline_ms + 1 - status.now_ms) / 1000)

    async def _send_request(
        self, round_number: int, request: Coroutine[Any, Any, Signed[Receipt]]
    ) -> tuple[str, Receipt | None]:
        """Return the outcome of `request`, which retries until shortly after the round is final."""
        task = asyncio.create_task(request)
        try:
            is_final = False
            while not task.done() and not is_final:
                is_final = self._watcher.has_reached(round_number, Phase.FINAL)
                await asyncio.wait([task], timeout=REQUEST_TIMEOUT_S)
            return (ACKNOWLEDGED, task.result().body) if task.done() else (UNANSWERED, None)
        except RefusedError as error:
            return error.code, None
        finally:
            task.cancel()


async def put_reveal(
    session: aiohttp.ClientSession,
    url: str,
    reveal: Signed[Reveal],
    body: AsyncIterator[bytes] | bytes,
) -> Signed[Receipt]:
    """Send one upload request to the storage node at `url`, without failover."""
    headers = {
        "Content-Length": str(reveal.body.size),
        MESSAGE_HEADER: msgspec.json.encode(reveal).decode(),
    }
    async with session.put(f"{url}/v1/reveals", data=body, headers=headers) as response:
        return msgspec.json.decode(await read_response(response), type=Signed[Receipt])


def _measure_elapsed_ms(start_s: float) -> int:
    return round((time.monotonic() - start_s) * 1000)
