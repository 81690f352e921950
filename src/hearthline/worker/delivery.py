"""Commit, reveal and outcome of one saved submission. Every step may be repeated after a crash."""

import asyncio
import contextlib
import logging
import time
from collections.abc import Awaitable

from hearthline.client.failover import REQUEST_ERRORS, cancel_task
from hearthline.client.models import ModelFollower
from hearthline.client.storage_reveals import RevealUpload
from hearthline.protocol.crypto import Signed, is_signature_valid
from hearthline.protocol.errors import ErrorCode, Refusal, RefusedError
from hearthline.protocol.genesis import BlobRef
from hearthline.protocol.messages import Receipt
from hearthline.protocol.records import RoundHeader, RoundOpening, UpdateResult, WorkerStatement
from hearthline.protocol.scoring.explanations import describe_limit, explain_result, explain_zero
from hearthline.protocol.scoring.measurements import LOSS_SCALE, ScoringRules, ZeroReason
from hearthline.timing import COORDINATOR_TIMEOUT_S, NODE_TIMEOUT_S, REQUEST_TIMEOUT_S
from hearthline.worker.connection import PoolConnection
from hearthline.worker.explanations import describe_reward, describe_uplink
from hearthline.worker.state import PendingSubmission, RoundOutcome

OVERDUE_POLL_INTERVAL_S = 30.0  # by default, no round is overdue sooner after its deadline

_logger = logging.getLogger(__name__)


class SubmissionSender:
    """Takes `pending` through its round."""

    def __init__(
        self, connection: PoolConnection, models: ModelFollower | None, pending: PendingSubmission
    ) -> None:
        self._connection = connection
        self._coordinator = connection.coordinator
        self._home = connection.home
        self._models = models
        self._upload: RevealUpload | None = None
        self._opening = connection.home.opening
        self._pending = pending
        self._commit = pending.messages.commit
        self._round_number = pending.round_number
        self._receipts: list[Signed[Receipt]] = []

    async def run_until_final(self) -> tuple[RoundOutcome, WorkerStatement | None]:
        """Commit, reveal, and return the outcome with its statement once the round is over."""
        if self._home.latest_status is None:
            await self._home.get_status()
            self._opening = self._home.opening
        commit = asyncio.create_task(self._catch_refusal(self._send_commit()))
        try:
            if refusal := await self._wait_for_commit_close(commit):
                statement = await self._wait_for_statement()
            else:
                statement, refusal = await self._reveal_until_final()
                refusal = (commit.result() if commit.done() else None) or refusal
        finally:
            cancel_task(commit)
        result = statement.result if statement else None
        if result and result.commit.body.commitment != self._commit.body.commitment:
            result = None  # another process committed under this key
        header = statement.header if statement else None
        zero_reason, explanation = await self._explain_result(header, result, refusal)
        outcome = RoundOutcome(
            round_number=self._round_number,
            sequence_count=self._commit.body.sequence_count,
            reward=result.reward if result else 0,
            zero_reason=zero_reason,
            explanation=explanation,
            measurement=result.measurement if result else None,
            standing=result.standing if result else None,
            weight=result.weight if result else 0,
            no_weight_reason=result.no_weight_reason if result else None,
            deferred_reward=result.deferred_reward if result else 0,
            deferral_reason=result.deferral_reason if result else None,
            receipts=tuple(self._receipts),
            transfers=statement.transfers if statement else (),
            header=header,
            header_signature=statement.signature if statement else None,
        )
        return outcome, statement

    async def _catch_refusal(self, step: Awaitable[None]) -> Refusal | None:
        try:
            await step
        except RefusedError as error:
            _logger.warning("round %d: refused with %s", self._round_number, error)
            return error.refusal
        return None

    async def _send_commit(self) -> None:
        self._store_receipt(await self._home.submit_commit(self._pending.messages.commit_request))

    async def _wait_for_commit_close(self, commit: asyncio.Task[Refusal | None]) -> Refusal | None:
        """Return the refusal of `commit`, if any. Unlike its receipt, a reveal needs no log."""
        status, timeout_s = self._home.latest_status, None
        if status is not None and status.round_number == self._round_number:
            remaining_s = (
                self._home.convert_to_local_s(status.commit_deadline_ms) - time.monotonic()
            )
            timeout_s = max(0.0, remaining_s) + NODE_TIMEOUT_S
        await asyncio.wait([commit], timeout=timeout_s)
        if not (commit.done() and commit.result()):
            await self._home.wait_for_commit_close(self._round_number)
        return commit.result() if commit.done() else None

    async def _reveal_until_final(self) -> tuple[WorkerStatement | None, Refusal | None]:
        """Upload the update, but never for so long that the next round would be missed."""
        upload = asyncio.create_task(self._catch_refusal(self._upload_update()))
        restoration = asyncio.create_task(self._restore_lost_update())
        try:
            status = self._home.latest_status
            if status is not None and status.round_number == self._round_number:
                end_s = self._home.convert_to_local_s(status.reveal_deadline_ms)
                await asyncio.wait(
                    [upload], timeout=end_s + COORDINATOR_TIMEOUT_S - time.monotonic()
                )
            statement = await self._wait_for_statement()
            await asyncio.wait([upload], timeout=COORDINATOR_TIMEOUT_S)
            return statement, upload.result() if upload.done() else None
        finally:
            cancel_task(upload)
            cancel_task(restoration)

    async def _upload_update(self) -> None:
        self._upload = self._home.create_upload(self._pending.messages.reveal, self._pending.data)
        self._store_receipt(await self._home.run_upload(self._upload))

    async def _restore_lost_update(self) -> None:
        """Upload the acknowledged update again whenever an overdue round cannot read it."""
        storage, reveal = self._home.storage, self._pending.messages.reveal.body
        query = f"round_number={self._round_number}&worker={self._commit.key}"
        while True:
            await asyncio.sleep(OVERDUE_POLL_INTERVAL_S)
            status = self._home.latest_status
            if not (self._upload and self._upload.receipt_node and status) or (
                self._home.get_pool_time_ms()
                < status.reveal_deadline_ms + 1000 * OVERDUE_POLL_INTERVAL_S
            ):
                continue
            blob = BlobRef(reveal.digest, reveal.size, (self._upload.receipt_node,))
            with contextlib.suppress(*REQUEST_ERRORS):
                if (await self._coordinator.get_status()).is_overdue and await self._is_lost(blob):
                    name, path = self._home.list_nodes()[0].name, f"/v1/blobs/{blob.digest}?{query}"
                    body = storage.split_upload(self._pending.data)
                    headers = {"Content-Length": str(blob.size)}
                    await storage.send_request(
                        name, "PUT", path, BlobRef, headers=headers, data=body
                    )
                    _logger.warning("round %d: restored the lost update", self._round_number)

    async def _is_lost(self, blob: BlobRef) -> bool:
        with contextlib.suppress(*REQUEST_ERRORS):
            async with asyncio.timeout(REQUEST_TIMEOUT_S):
                return not await self._home.storage.fetch_items(blob, 0, 1, [0])
        return True

    async def _wait_for_statement(self) -> WorkerStatement | None:
        opening = self._home.opening
        if self._models and opening and opening.round_number == self._round_number:
            await self._models.start_mean_download(opening)
        return await self._connection.wait_for_statement(self._round_number, self._commit.key)

    def _store_receipt(self, receipt: Signed[Receipt]) -> None:
        pool, kind = self._connection.pool, receipt.body.kind
        if (
            receipt.key == pool.genesis.pool_key
            and receipt.body.commitment == self._commit.body.commitment
            and is_signature_valid(pool.pool_id, receipt)
        ):
            self._receipts.append(receipt)
            _logger.info("round %d: %s acknowledged", self._round_number, kind)
        else:
            _logger.warning("round %d: the %s receipt is invalid", self._round_number, kind)

    async def _get_opening(self) -> RoundOpening:
        if self._opening is not None and self._opening.round_number == self._round_number:
            return self._opening
        return await self._coordinator.get_worker_opening(self._round_number)

    async def _explain_result(
        self, header: RoundHeader | None, result: UpdateResult | None, refusal: Refusal | None
    ) -> tuple[str | None, str]:
        """Return the `zero_reason` and `explanation` of the outcome."""
        if header and result and result.measurement and result.zero_reason is None:
            return await self._explain_credit(header, result, result.measurement.gain)
        # A round that a restore skips has no header and no result, and refuses repeated messages.
        if header and refusal and refusal.code is not ErrorCode.REVEAL_LATE:
            return refusal.code, f"The pool refused the submission: {refusal.message}."
        abandoned = ZeroReason.ROUND_ABANDONED
        if result is None or result.zero_reason is None or result.zero_reason is abandoned:
            return abandoned, explain_zero(abandoned)
        if result.measurement is None and self._upload and self._upload.last_refusal:
            detail = f"The upload was refused: {self._upload.last_refusal.message}."
        elif result.measurement is None:
            opening = await self._get_opening()
            detail = describe_uplink(len(self._pending.data), opening.parameters)
        else:
            detail = describe_limit(result, header, await self._fetch_rules())
        return result.zero_reason, f"{explain_zero(result.zero_reason)} {detail}".strip()

    async def _explain_credit(
        self, header: RoundHeader, result: UpdateResult, gain: int
    ) -> tuple[str | None, str]:
        """Like `_explain_result`, for an update that has credit."""
        zero_reason, reason = None, result.deferral_reason
        text = f"Its gain on held-out text is {gain / LOSS_SCALE:.6f} nats"
        if result.reward:
            text += f". {describe_reward(await self._get_opening(), header, result)}"
        elif result.deferred_reward:
            text += "."
        else:
            zero_reason = "no_payout"
            text += ", but the round paid no worker or the share rounds to 0."
        rules = await self._fetch_rules() if reason and reason.is_failed_test else None
        return zero_reason, f"{text} {explain_result(result, header, rules)}".strip()

    async def _fetch_rules(self) -> ScoringRules:
        return (await self._coordinator.get_challenge(self._round_number)).rules
