"""Checks messages before they reach the log, and turns outcomes into answers."""

import asyncio
from collections.abc import Hashable, Sequence
from typing import Any

import msgspec
from msgspec.structs import replace

from hearthline.client.batching import RequestBatcher
from hearthline.client.coordinator import Outcome as SignedOutcome
from hearthline.coordinator import queries
from hearthline.coordinator.concurrency import AdmissionQueue, RateLimiter, map_in_threads
from hearthline.coordinator.follower import Follower
from hearthline.coordinator.replica import Replica
from hearthline.coordinator.writer import Writer
from hearthline.pool.directory import PoolDirectory
from hearthline.protocol.crypto import Signed, is_signature_valid, sign_message
from hearthline.protocol.entries import (
    CommitEntry,
    Entry,
    LeaveEntry,
    OperatorEntry,
    PayoutAddressEntry,
    ReportEntry,
    RevealEntry,
    StorageEntry,
)
from hearthline.protocol.errors import OBSOLETE_ANSWER_CODES, ErrorCode, Refusal, RefusedError
from hearthline.protocol.ledger.accounts import Account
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

MAX_PENDING_COMMITS = 40_000
COMMIT_BATCH_SIZE = 256  # at most one batch starts per event-loop iteration
MAX_COMMIT_BATCHES = 16  # that wait for the log at once

_SubmittedEntry = CommitEntry | ReportEntry | LeaveEntry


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
        self._commit_batcher = RequestBatcher(
            self._submit_commit_batch, MAX_COMMIT_BATCHES, COMMIT_BATCH_SIZE
        )
        self._commit_batch_queue = AdmissionQueue(requests_per_iteration=1)
        self._pending_commit_count = 0
        # Keys are free, so keys without a history get a separate, lower rate.
        self._known_key_limiter = RateLimiter("payout addresses", 50, 1000)
        self._new_key_limiter = RateLimiter("payout addresses of keys without a reward", 2, 200)

    async def submit_commit(self, message: Signed[Commit]) -> Signed[Receipt]:
        """Log a commit and return its receipt."""
        if self._pending_commit_count >= MAX_PENDING_COMMITS:
            raise RefusedError(ErrorCode.OVERLOADED, f"{MAX_PENDING_COMMITS} commits are pending")
        self._pending_commit_count += 1
        try:
            outcome = await self._commit_batcher.submit_item(CommitEntry(message))
        finally:
            self._pending_commit_count -= 1
        if outcome.refusal is not None:
            outcome = self._sign_outcome(await self._consult_archive(message, outcome.refusal))
        if outcome.refusal is not None:
            raise RefusedError.from_refusal(outcome.refusal)
        assert outcome.receipt is not None
        return outcome.receipt

    async def submit_reports(self, messages: Sequence[Signed[Report]]) -> list[Refusal]:
        """Log the valid reports among `messages`, and return the refusals of the others."""
        outcomes = await self._submit_entries([ReportEntry(message) for message in messages])
        return [outcome for outcome in outcomes if isinstance(outcome, Refusal)]

    async def submit_leave(self, message: Signed[LeaveRequest]) -> None:
        """Log a leave request, unless the validator has already retired."""
        self._require_signature(message)
        await self._follower.wait_for_barrier()
        stake = self._replica.machine.pool.stakes.get(message.key)
        if stake is None or stake.release_round is None:
            (outcome,) = await self._submit_entries([LeaveEntry(message)])
            if isinstance(outcome, Refusal):
                raise RefusedError.from_refusal(outcome)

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
        outcomes = await self._precheck_messages(messages)
        for index, outcome in enumerate(outcomes):
            if isinstance(outcome, Refusal):
                outcomes[index] = await self._consult_archive(messages[index], outcome)
        return [self._sign_outcome(outcome) for outcome in outcomes]

    async def append_entries(
        self, entries: Sequence[StorageEntry | OperatorEntry], idempotency_key: str | None
    ) -> list[SignedOutcome]:
        """Log the entries of the operator or of a storage node."""
        outcomes = await self._writer.propose_entries(list(entries), idempotency_key)
        if len(outcomes) != len(entries):
            raise RefusedError(ErrorCode.MALFORMED, "idempotency_key was used for other entries")
        for index, (entry, outcome) in enumerate(zip(entries, outcomes, strict=True)):
            if isinstance(entry, RevealEntry) and isinstance(outcome, Refusal):
                outcomes[index] = await self._consult_archive(entry.message, outcome)
        return [self._sign_outcome(outcome) for outcome in outcomes]

    async def _submit_commit_batch(self, entries: list[CommitEntry]) -> list[SignedOutcome]:
        await self._commit_batch_queue.wait_for_admission()
        return [self._sign_outcome(outcome) for outcome in await self._submit_entries(entries)]

    async def _submit_entries(self, entries: Sequence[_SubmittedEntry]) -> list[Outcome]:
        """Log those of `entries` that are validly signed and would change the state.

        Entries with an equal slot are serialized, so only one of them is logged.
        """
        messages: list[Signed[Any]] = [entry.message for entry in entries]
        slots = [_get_slot(message) for message in messages]
        outcomes: list[Outcome] = map_in_threads(self._check_signature, messages)
        indexes = [index for index, outcome in enumerate(outcomes) if outcome is None]
        while indexes:
            prechecks = await self._precheck_messages([messages[index] for index in indexes])
            index_by_slot: dict[Hashable, int] = {}
            blocked_indexes = []
            for index, outcome in zip(indexes, prechecks, strict=True):
                if outcome is not None:
                    outcomes[index] = outcome
                elif slots[index] in self._in_flight or slots[index] in index_by_slot:
                    blocked_indexes.append(index)
                else:
                    index_by_slot[slots[index]] = index
            if index_by_slot:
                logged = await self._log_entries(
                    {slot: entries[index] for slot, index in index_by_slot.items()}
                )
                for index, outcome in zip(index_by_slot.values(), logged, strict=True):
                    outcomes[index] = outcome
            elif blocked_indexes:
                await asyncio.wait([self._in_flight[slots[blocked_indexes[0]]]])
            indexes = blocked_indexes
        return outcomes

    async def _log_entries(self, entry_by_slot: dict[Hashable, Entry]) -> list[Outcome]:
        future = self._writer.propose_entries(list(entry_by_slot.values()))
        self._in_flight.update(dict.fromkeys(entry_by_slot, future))
        try:
            return await future
        finally:
            for slot in entry_by_slot:
                del self._in_flight[slot]

    async def _precheck_messages(self, messages: Sequence[Signed[Any]]) -> list[Outcome]:
        """Check `messages`. A stale replica may refuse wrongly, so a refusal needs a barrier."""
        outcomes = list(map(self._replica.machine.check_message, messages))
        if all(
            not isinstance(outcome, Refusal) or outcome.code in OBSOLETE_ANSWER_CODES
            for outcome in outcomes
        ):
            return outcomes
        await self._follower.wait_for_barrier()
        return list(map(self._replica.machine.check_message, messages))

    async def _consult_archive(self, message: Signed[Any], refusal: Refusal) -> Receipt | Refusal:
        """Return the receipt of a commit or reveal that is part of a final round, or `refusal`."""
        body, key = message.body, message.key
        if not (
            isinstance(body, Commit | Reveal) and self._replica.is_round_over(body.round_number)
        ):
            return refusal
        found = await self._replica.archive.find_result(body.round_number, "updates", key)
        if found is None:
            return refusal
        result = msgspec.json.decode(found.result, type=UpdateResult)
        commit = result.commit.body
        if body == result.reveal:
            return Receipt("reveal", body.round_number, key, commit.commitment, found.result_index)
        if isinstance(body, Commit) and commit == replace(body, ticket_nonce=commit.ticket_nonce):
            return Receipt("commit", body.round_number, key, commit.commitment, found.result_index)
        return refusal

    def _check_signature(self, message: Signed[Any]) -> Refusal | None:
        if is_signature_valid(self._pool.pool_id, message):
            return None
        return Refusal(
            ErrorCode.BAD_SIGNATURE,
            f"the signature is not valid for key {message.key} in this pool",
        )

    def _require_signature(self, message: Signed[Any]) -> None:
        if refusal := self._check_signature(message):
            raise RefusedError.from_refusal(refusal)

    def _sign_outcome(self, outcome: Outcome) -> SignedOutcome:
        if isinstance(outcome, Receipt):
            return SignedOutcome(sign_message(self._pool.signing_key, self._pool.pool_id, outcome))
        return SignedOutcome(refusal=outcome)


def _get_slot(message: Signed[Any]) -> Hashable:
    body = message.body
    return message.key, body.task_id if isinstance(body, Report) else body.domain
