"""Checks messages before they reach the log, and turns outcomes into answers."""

import asyncio
import time
from collections.abc import Hashable, Sequence
from typing import Any

import msgspec
from msgspec.structs import replace

from hearthline.client.coordinator import Outcome as SignedOutcome
from hearthline.coordinator import queries
from hearthline.coordinator.concurrency import RateLimiter
from hearthline.coordinator.follower import Follower
from hearthline.coordinator.replica import Replica
from hearthline.coordinator.writer import Writer
from hearthline.pool.directory import PoolDirectory
from hearthline.protocol.crypto import Signed, is_signature_valid, sign_message
from hearthline.protocol.entries import (
    CommitEntry,
    LeaveEntry,
    OperatorEntry,
    PayoutAddressEntry,
    ReportEntry,
    RevealEntry,
    StorageEntry,
)
from hearthline.protocol.errors import OBSOLETE_ANSWER_CODES, ErrorCode, Refusal, RefusedError
from hearthline.protocol.ledger import Account
from hearthline.protocol.machine import Outcome
from hearthline.protocol.messages import (
    Commit,
    LeaveRequest,
    PayoutAddress,
    Receipt,
    Report,
    Reveal,
    SumClaim,
)
from hearthline.protocol.records import UpdateResult

MAX_PENDING_PROPOSALS = 10_000  # beyond this, commits are refused; other entries are not


class Intake:
    """The write path. Only a message that would change the state is appended to the log.

    A storage node has already verified the signature of each reveal or sum claim that it relays.
    """

    def __init__(
        self, pool: PoolDirectory, replica: Replica, follower: Follower, writer: Writer
    ) -> None:
        self._pool = pool
        self._replica = replica
        self._follower = follower
        self._writer = writer
        self._in_flight: dict[Hashable, asyncio.Future[list[Outcome]]] = {}
        # Keys are free, so keys without a history get a separate, lower rate.
        self._known_key_limiter = RateLimiter("payout addresses", 50, 1000)
        self._new_key_limiter = RateLimiter("payout addresses of keys without a reward", 2, 200)

    async def submit_commit(self, message: Signed[Commit]) -> Signed[Receipt]:
        """Log a commit and return its receipt."""
        receipt = await self._submit_entry(CommitEntry(message), message.key)
        assert receipt is not None
        return sign_message(self._pool.signing_key, self._pool.pool_id, receipt)

    async def submit_report(self, message: Signed[Report]) -> None:
        """Log a report."""
        await self._submit_entry(ReportEntry(message), (message.key, message.body.task_id))

    async def submit_leave(self, message: Signed[LeaveRequest]) -> None:
        """Log a leave request, unless the validator has already retired."""
        self._require_signature(message)
        await self._follower.wait_for_barrier()
        stake = self._replica.machine.pool.stakes.get(message.key)
        if stake is None or stake.release_round is None:
            await self._submit_entry(LeaveEntry(message), (message.key, "leave"))

    async def submit_payout_address(self, message: Signed[PayoutAddress]) -> None:
        """Log a payout address, unless it already applies."""
        self._require_signature(message)
        account = await self.read_account(message.key)
        last_number = account.address_sequence_number
        if last_number is None or last_number < message.body.sequence_number:
            is_known = account.balance > 0 or account.stake is not None
            (self._known_key_limiter if is_known else self._new_key_limiter).take_token()
            await self._writer.propose_entries([PayoutAddressEntry(message)])
            account = await self.read_account(message.key)
        if account.payout_address != message.body:
            raise RefusedError(
                ErrorCode.STALE_SEQUENCE_NUMBER,
                f"sequence_number is {message.body.sequence_number}, "
                f"expected more than {account.address_sequence_number}",
            )

    async def read_account(self, key: str) -> Account:
        """Return the current account of `key`."""
        await self._follower.wait_for_barrier()
        stake = self._replica.machine.pool.stakes.get(key)
        return await self._replica.database.run_query(queries.read_account, key, stake)

    async def check_uploads(
        self, messages: Sequence[Signed[Reveal] | Signed[SumClaim]]
    ) -> list[SignedOutcome]:
        """Tell a storage node whether to read the body that accompanies each of `messages`."""
        self._follower.require_available()
        arrival_time = time.monotonic()  # so that all refusals share one barrier
        return [
            self._sign_outcome(await self._precheck_message(message, arrival_time))
            for message in messages
        ]

    async def append_entries(
        self, entries: Sequence[StorageEntry | OperatorEntry], idempotency_key: str | None
    ) -> list[SignedOutcome]:
        """Log the entries of the operator or of a storage node."""
        outcomes = await self._writer.propose_entries(list(entries), idempotency_key)
        if len(outcomes) != len(entries):
            raise RefusedError(ErrorCode.MALFORMED, "idempotency_key was used for other entries")
        for index, (entry, outcome) in enumerate(zip(entries, outcomes, strict=True)):
            if isinstance(entry, RevealEntry) and isinstance(outcome, Refusal):
                outcomes[index] = await self._find_archived_receipt(entry.message) or outcome
        return [self._sign_outcome(outcome) for outcome in outcomes]

    async def _submit_entry(
        self, entry: CommitEntry | ReportEntry | LeaveEntry, slot: Hashable
    ) -> Receipt | None:
        """Log `entry`. Entries with an equal `slot` are serialized, so only one is logged."""
        message: Signed[Any] = entry.message
        self._require_signature(message)
        while (outcome := await self._precheck_message(message)) is None:
            if slot not in self._in_flight:
                outcome = await self._log_entry(entry, slot)
                break
            await asyncio.wait([self._in_flight[slot]])
        if isinstance(outcome, Refusal):
            raise RefusedError.from_refusal(outcome)
        return outcome

    async def _log_entry(
        self, entry: CommitEntry | ReportEntry | LeaveEntry, slot: Hashable
    ) -> Outcome:
        if isinstance(entry, CommitEntry) and self._writer.pending_count >= MAX_PENDING_PROPOSALS:
            return Refusal(ErrorCode.OVERLOADED, f"{MAX_PENDING_PROPOSALS} entries are pending")
        future = self._in_flight[slot] = self._writer.propose_entries([entry])
        try:
            (outcome,) = await future
        finally:
            del self._in_flight[slot]
        if isinstance(outcome, Refusal):
            return await self._find_archived_receipt(entry.message) or outcome
        return outcome

    async def _precheck_message(self, message: Signed[Any], since: float | None = None) -> Outcome:
        """Check `message`. A stale replica may refuse wrongly, so a refusal needs a barrier."""
        outcome = self._replica.machine.check_message(message)
        if isinstance(outcome, Refusal) and outcome.code not in OBSOLETE_ANSWER_CODES:
            await self._follower.wait_for_barrier(since)
            outcome = self._replica.machine.check_message(message)
        if isinstance(outcome, Refusal):
            return await self._find_archived_receipt(message) or outcome
        return outcome

    async def _find_archived_receipt(self, message: Signed[Any]) -> Receipt | None:
        """Return the receipt of a commit or reveal that is part of a final round."""
        body, key = message.body, message.key
        if not (
            isinstance(body, Commit | Reveal) and self._replica.is_round_over(body.round_number)
        ):
            return None
        found = await self._replica.archive.find_result(body.round_number, "updates", key)
        if found is None:
            return None
        result = msgspec.json.decode(found.result, type=UpdateResult)
        commit = result.commit.body
        if body == result.reveal:
            return Receipt("reveal", body.round_number, key, commit.commitment, found.result_index)
        if isinstance(body, Commit) and commit == replace(body, ticket_nonce=commit.ticket_nonce):
            return Receipt("commit", body.round_number, key, commit.commitment, found.result_index)
        return None

    def _require_signature(self, message: Signed[Any]) -> None:
        if not is_signature_valid(self._pool.pool_id, message):
            raise RefusedError(
                ErrorCode.BAD_SIGNATURE,
                f"the signature is not valid for key {message.key} in this pool",
            )

    def _sign_outcome(self, outcome: Outcome) -> SignedOutcome:
        if isinstance(outcome, Receipt):
            return SignedOutcome(sign_message(self._pool.signing_key, self._pool.pool_id, outcome))
        return SignedOutcome(refusal=outcome)
