"""Commit, reveal and outcome of one saved submission. Every step may be repeated after a crash."""

import asyncio
import logging
from collections.abc import Awaitable

from msgspec.structs import replace
from nacl.signing import SigningKey

from hearthline.client.hedging import cancel_task
from hearthline.client.retries import retry_request
from hearthline.protocol.crypto import Signed, is_signature_valid, sign_message
from hearthline.protocol.errors import ErrorCode, Refusal, RefusedError
from hearthline.protocol.messages import Receipt
from hearthline.protocol.records import RoundHeader, UpdateResult
from hearthline.protocol.rounds.admission import solve_ticket
from hearthline.protocol.scoring.credit import explain_zero
from hearthline.protocol.scoring.measurements import LOSS_SCALE, ZeroReason
from hearthline.worker.connection import PoolConnection
from hearthline.worker.explanations import describe_limit, describe_uplink
from hearthline.worker.state import PendingSubmission, RoundOutcome

# Bytes that were corrupted in transit are refused with these codes, and sent again.
_CORRUPTION_CODES = (ErrorCode.REVEAL_MISMATCH, ErrorCode.MALFORMED)
_MAX_UPLOAD_ATTEMPTS = 3
_RECEIPT_TIMEOUT_S = 2.0  # after the round's end, for the receipt of an earlier upload

_logger = logging.getLogger(__name__)


class Delivery:
    """Takes `pending` through its round."""

    def __init__(
        self, connection: PoolConnection, signing_key: SigningKey, pending: PendingSubmission
    ) -> None:
        self.header: RoundHeader | None = None  # set when the round is final
        self._connection = connection
        self._coordinator = connection.coordinator
        self._signing_key = signing_key
        self._pending = pending
        self._commit = pending.messages.commit
        self._round_number = pending.round_number
        self._receipts: list[Signed[Receipt]] = []

    async def run_until_final(self) -> RoundOutcome:
        """Commit, reveal, and return the outcome once the round is over."""
        refusal = await self._catch_refusal(self._commit_until_close())
        round_end = asyncio.create_task(self._wait_for_result())
        try:
            refusal = refusal or await self._catch_refusal(self._reveal_until_round_end(round_end))
            result = await round_end
        finally:
            cancel_task(round_end)
        zero_reason, explanation = await retry_request(
            lambda: self._explain_result(result, refusal)
        )
        return RoundOutcome(
            round_number=self._round_number,
            sequence_count=self._commit.body.sequence_count,
            reward=result.reward if result else 0,
            zero_reason=zero_reason,
            explanation=explanation,
            measurement=result.measurement if result else None,
            receipts=tuple(self._receipts),
        )

    async def _catch_refusal(self, step: Awaitable[None]) -> Refusal | None:
        try:
            await step
        except RefusedError as error:
            _logger.warning("round %d: refused with %s", self._round_number, error)
            return error.refusal
        return None

    async def _commit_until_close(self) -> None:
        self._store_receipt(await retry_request(self._send_commit))
        await self._connection.wait_for_commit_close(self._round_number)

    async def _send_commit(self) -> Signed[Receipt]:
        while True:
            try:
                return await self._coordinator.submit_commit(self._commit)
            except RefusedError as error:
                if error.code is not ErrorCode.TICKET_TOO_WEAK:
                    raise
            seed = (await self._coordinator.get_worker_opening(self._round_number)).shard_seed
            bits = (await self._connection.get_status()).ticket_bits
            nonce = await asyncio.to_thread(solve_ticket, seed, self._commit.key, bits)
            body = replace(self._commit.body, ticket_nonce=nonce)
            self._commit = sign_message(self._signing_key, self._connection.pool_id, body)

    async def _reveal_until_round_end(self, round_end: asyncio.Task[UpdateResult | None]) -> None:
        """Upload the update, but never for so long that the next round would be missed."""
        upload = asyncio.create_task(self._upload_reveal())
        try:
            await asyncio.wait([upload, round_end], return_when=asyncio.FIRST_COMPLETED)
            await asyncio.wait([upload], timeout=_RECEIPT_TIMEOUT_S)
            if upload.done():
                self._store_receipt(upload.result())
        finally:
            cancel_task(upload)

    async def _upload_reveal(self) -> Signed[Receipt]:
        storage, reveal = self._connection.storage, self._pending.messages.reveal
        attempt_count = 0
        while True:
            try:
                return await retry_request(
                    lambda: storage.upload_reveal(reveal, self._pending.data)
                )
            except RefusedError as error:
                attempt_count += 1
                if error.code not in _CORRUPTION_CODES or attempt_count == _MAX_UPLOAD_ATTEMPTS:
                    raise

    def _store_receipt(self, receipt: Signed[Receipt]) -> None:
        pool, kind = self._connection, receipt.body.kind
        if (
            receipt.key == pool.genesis.pool_key
            and receipt.body.commitment == self._commit.body.commitment
            and is_signature_valid(pool.pool_id, receipt)
        ):
            self._receipts.append(receipt)
            _logger.info("round %d: %s acknowledged", self._round_number, kind)
        else:
            _logger.warning("round %d: the %s receipt is invalid", self._round_number, kind)

    async def _wait_for_result(self) -> UpdateResult | None:
        statement = await self._connection.wait_for_statement(self._round_number, self._commit.key)
        if statement is None:
            return None
        self.header, result = statement.header, statement.result
        if result and result.commit.body.commitment != self._commit.body.commitment:
            return None  # another process committed under this key
        return result

    async def _explain_result(
        self, result: UpdateResult | None, refusal: Refusal | None
    ) -> tuple[str | None, str]:
        """Return the `zero_reason` and `explanation` of the outcome."""
        if result and result.measurement and result.zero_reason is None:
            drop = f"Held-out loss fell by {result.measurement.score / LOSS_SCALE:.6f} nats"
            if result.reward:
                return None, f"{drop} at the scoring step."
            return "no_payout", f"{drop}, but the round paid no worker or the share rounds to 0."
        if refusal and refusal.code is not ErrorCode.REVEAL_LATE:
            return refusal.code, f"The pool refused the submission: {refusal.message}."
        abandoned = ZeroReason.ROUND_ABANDONED  # a round that a restore skips has no result
        if result is None or result.zero_reason is None or result.zero_reason is abandoned:
            return abandoned, explain_zero(abandoned)
        if result.measurement is None:
            opening = await self._coordinator.get_worker_opening(self._round_number)
            detail = describe_uplink(len(self._pending.data), opening.parameters.reveal_window_ms)
        else:
            rules = (await self._coordinator.get_challenge(self._round_number)).rules
            sequence_count = self._commit.body.sequence_count
            detail = describe_limit(result.zero_reason, result.measurement, rules, sequence_count)
        return result.zero_reason, f"{explain_zero(result.zero_reason)} {detail}".strip()
