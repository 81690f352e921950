"""The requests of one worker key that a load generator hosts."""

import asyncio
import time
from collections.abc import Coroutine
from typing import Any, Literal

import aiohttp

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
from hearthline.bench.results import fetch_adapter, summarize_result
from hearthline.bench.schedule import BURST_SHARE
from hearthline.bench.tampering import Delivery
from hearthline.bench.watcher import PoolWatcher
from hearthline.client.coordinator import CoordinatorClient
from hearthline.client.models import ModelFollower
from hearthline.protocol.crypto import Signed, get_public_key
from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.protocol.messages import Receipt
from hearthline.protocol.records import (
    Phase,
    RoundHeader,
    RoundOpening,
    UpdateResult,
    compute_header_digest,
)

_LATENESS_S = 0.1  # how long after a deadline a late message is sent
_ANSWER_TIMEOUT_S = 10.0  # after the round is final


class HostedWorker:
    """One key with its own coordinator client, which polls as a separate worker would."""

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
        self.results: dict[int, UpdateResult] = {}  # by round number
        self._context = context
        self._watcher = watcher
        self._recorder = recorder
        self._session = session
        self._client = CoordinatorClient(context.pool.config.coordinator_urls, session=session)

    async def send_commit(self, delivery: Delivery, label: str) -> Receipt | None:
        """Commit, and return the receipt unless the pool refused."""
        round_number = delivery.opening.round_number
        if delivery.is_commit_late:
            await self._wait_past_deadline(round_number, "commit_deadline")
        status = self._watcher.status
        while True:
            commit = await asyncio.to_thread(delivery.build_commit, status.ticket_bits)
            start_s = time.monotonic()
            outcome, receipt = await self._send_request(
                round_number, self._client.submit_commit(commit)
            )
            if outcome != ErrorCode.TICKET_TOO_WEAK:
                break
            status = await self._client.get_status()
        self._recorder.record_event(
            CommitAttempt(
                round_number,
                self.index,
                self.behavior,
                label,
                outcome,
                commitment=shorten_digest(commit.body.commitment),
                is_valid=delivery.is_commit_signed,
                sent_pool_ms=status.now_ms,
                latency_ms=_measure_elapsed_ms(start_s),
                update_index=receipt.update_index if receipt else None,
            )
        )
        return receipt

    async def send_reveal(self, delivery: Delivery, lead_time_ms: int) -> None:
        """Start the upload `lead_time_ms` before the deadline that the reveal phase began with."""
        opening, watcher = delivery.opening, self._watcher
        reveal, data = delivery.build_reveal()
        await watcher.wait_for_phase(opening.round_number, Phase.REVEAL)
        scheduled_pool_ms = watcher.status.reveal_deadline_ms - lead_time_ms
        if delivery.is_reveal_late or watcher.status.round_number > opening.round_number:
            await self._wait_past_deadline(opening.round_number, "reveal_deadline")
            scheduled_pool_ms = watcher.status.now_ms
        scheduled_s = watcher.convert_to_local_s(scheduled_pool_ms)
        await asyncio.sleep(scheduled_s - time.monotonic())
        lag_ms = _measure_elapsed_ms(scheduled_s)
        upload = watcher.storage.upload_reveal(reveal, data)
        outcome, _ = await self._send_request(opening.round_number, upload)
        self._recorder.record_event(
            RevealAttempt(
                opening.round_number,
                self.index,
                outcome,
                digest=shorten_digest(reveal.body.digest),
                is_valid=delivery.is_reveal_valid,
                is_in_burst=lead_time_ms <= opening.parameters.reveal_window_ms * BURST_SHARE,
                scheduled_pool_ms=scheduled_pool_ms,
                lag_ms=lag_ms,
                latency_ms=_measure_elapsed_ms(scheduled_s),
            )
        )

    async def fetch_round(self, opening: RoundOpening, models: ModelFollower | None) -> HeaderRead:
        """At finality, fetch the result, the next opening and, with `models`, the model."""
        statement = await self._client.wait_for_statement(opening.round_number, self.key)
        header = statement.header
        assert header is not None
        durations_ms = await asyncio.gather(
            self._record_result(opening, header, statement.result),
            self._fetch_model(models, header) if models else asyncio.sleep(0),
            self._fetch_next_opening(header),
        )
        self._recorder.record_event(RoundFetch(header.round_number, *durations_ms))
        source = f"a worker on machine {self._context.machine_index}"
        digest = shorten_digest(compute_header_digest(header))
        return HeaderRead(source, header.round_number, digest)

    async def record_balance(self) -> None:
        """Read the key's balance, from another coordinator than the one that served its results."""
        client = CoordinatorClient(
            self._client.urls[1:] or self._client.urls, session=self._session
        )
        account = await client.get_account(self.key)
        self._recorder.record_event(BalanceRead(self.index, account.balance))

    async def _record_result(
        self, opening: RoundOpening, header: RoundHeader, result: UpdateResult | None
    ) -> int:
        pool_id = self._context.pool.pool_id
        self._recorder.record_event(summarize_result(pool_id, opening, self.index, result))
        if result is not None:
            self.results[header.round_number] = result
        return self._watcher.measure_since_deadline_ms(header)

    async def _fetch_model(self, models: ModelFollower, header: RoundHeader) -> int:
        await fetch_adapter(models, header.model, header.step)
        return self._watcher.measure_since_deadline_ms(header)

    async def _fetch_next_opening(self, header: RoundHeader) -> int | None:
        if header.round_number == self._context.plan.scenario.rounds:
            return None
        status = self._client.latest_status or await self._client.get_status()
        while status.round_number <= header.round_number:
            status = await self._client.get_status(status.version)
        await self._client.get_worker_opening(header.round_number + 1)
        return self._watcher.measure_since_deadline_ms(header)

    async def _wait_past_deadline(
        self, round_number: int, deadline: Literal["commit_deadline", "reveal_deadline"]
    ) -> None:
        """Wait until a coordinator has shown a pool time after `deadline`."""
        await self._watcher.wait_for_anchor(round_number, deadline, _LATENESS_S)
        await self._watcher.refresh_status()

    async def _send_request(
        self, round_number: int, request: Coroutine[Any, Any, Signed[Receipt]]
    ) -> tuple[str, Receipt | None]:
        """Return the outcome of `request`, which retries until shortly after the round is final."""
        task = asyncio.create_task(request)
        try:
            is_final = False
            while not task.done() and not is_final:
                is_final = self._watcher.has_reached(round_number, Phase.FINAL)
                await asyncio.wait([task], timeout=_ANSWER_TIMEOUT_S)
            return (ACKNOWLEDGED, task.result().body) if task.done() else (UNANSWERED, None)
        except RefusedError as error:
            return error.code, None
        finally:
            task.cancel()


def _measure_elapsed_ms(start_s: float) -> int:
    return round((time.monotonic() - start_s) * 1000)
