"""Checks messages before they reach the log, and turns outcomes into answers."""

import asyncio
from collections import Counter, defaultdict
from collections.abc import Hashable, Sequence
from itertools import starmap
from typing import Any

from msgspec import UNSET, UnsetType
from msgspec.structs import replace

from hearthline.client.coordinator import Outcome as SignedOutcome
from hearthline.compat.views import decode_update_result
from hearthline.coordinator import ledger_tables
from hearthline.coordinator.addresses import (
    StoredAddressChecker,
    check_address_format,
    check_address_limits,
)
from hearthline.coordinator.concurrency import RateLimiter, SharedComputation, WeightedSemaphore
from hearthline.coordinator.formats import RequestIdentity
from hearthline.coordinator.log_archiver import LogArchiver
from hearthline.coordinator.log_reader import LogReader
from hearthline.coordinator.replica import AppliedProposal, Replica
from hearthline.coordinator.writer import Writer
from hearthline.pool.directory import PoolDirectory
from hearthline.protocol.committees.entries import ReportEntry, SumEntry
from hearthline.protocol.committees.messages import Report, SumClaim
from hearthline.protocol.crypto import PublicKey, Signed, is_signature_valid, sign_message
from hearthline.protocol.entries import (
    CommitEntry,
    LeaveEntry,
    OperatorEntry,
    PayoutAddressEntry,
    RecordSettlement,
    ReservationEntry,
    RevealEntry,
    StorageEntry,
    get_commit_stamp,
)
from hearthline.protocol.errors import OBSOLETE_ANSWER_CODES, ErrorCode, Refusal, RefusedError
from hearthline.protocol.ledger.accounts import Account
from hearthline.protocol.ledger.pending import get_key
from hearthline.protocol.ledger.settlements import PaymentRow, SettlementHistory
from hearthline.protocol.machine import Outcome
from hearthline.protocol.messages import (
    Commit,
    LeaveRequest,
    PayoutAddress,
    Receipt,
    Reveal,
    Slot,
)
from hearthline.protocol.version import PROTOCOL_VERSION
from hearthline.service.admission import AdmissionQueue

# Further messages wait here. A longer queue at the writer would delay heartbeats, hold duplicates,
# and be forwarded again in each takeover that its own delay causes.
MAX_PROPOSED_MESSAGES = 2048
WORKER_MESSAGES_PER_ITERATION = 64  # all workers reserve at once, which must not delay heartbeats

_WorkerEntry = ReservationEntry | CommitEntry
_SubmittedEntry = _WorkerEntry | ReportEntry | LeaveEntry | RevealEntry | SumEntry


class SubmissionHandler:
    """The write path. Only a message that would change the state is appended to the log."""

    def __init__(
        self,
        pool: PoolDirectory,
        replica: Replica,
        reader: LogReader,
        writer: Writer,
        archiver: LogArchiver,
    ) -> None:
        self._pool = pool
        self._replica = replica
        self._reader = reader
        self._writer = writer
        self._archiver = archiver
        self._in_flight: dict[Hashable, asyncio.Future[AppliedProposal]] = {}
        self._proposal_slots = WeightedSemaphore(MAX_PROPOSED_MESSAGES)
        self._claims_version = (0, 0)
        self._deferred_amounts: Counter[PublicKey] = Counter()  # at `_claims_version`
        self.address_checker = StoredAddressChecker()
        self._history = SharedComputation[SettlementHistory]()
        self._worker_queue = AdmissionQueue(WORKER_MESSAGES_PER_ITERATION)
        # Keys are free, so keys without a history get a separate, lower rate.
        self._known_key_limiter = RateLimiter("payout addresses", 50, 1000)
        self._new_key_limiter = RateLimiter("payout addresses of keys without a reward", 2, 200)
        self._key_limiters: dict[PublicKey, RateLimiter] = defaultdict(
            lambda: RateLimiter("payout addresses of one key", 0.01, 20)
        )

    async def submit_worker_entry(self, entry: _WorkerEntry) -> Signed[Any]:
        """Return the `Slot` of a reservation or the `Receipt` of a commit, once the log has it."""
        await self._worker_queue.wait_for_admission()
        self._require_signature(entry.message)  # no token may read or act for a worker
        outcome = await self._submit_entry(entry)
        if isinstance(outcome, Refusal) and outcome.code is ErrorCode.COMMIT_LATE:
            outcome = await self._find_archived_receipt(entry.message, outcome)
        answer = self._sign_answer(outcome)
        if isinstance(answer, Refusal):
            raise RefusedError.from_refusal(answer)
        return answer

    async def submit_reports(self, messages: Sequence[Signed[Report]]) -> list[Refusal]:
        """Log the valid reports among `messages`, and return the refusals of the others."""
        checks = list(map(self._check_signature, messages))
        entries = [
            ReportEntry(item) for item, check in zip(messages, checks, strict=True) if check is None
        ]
        outcomes = [*checks, *await self._submit_entries(entries)]
        return [outcome for outcome in outcomes if isinstance(outcome, Refusal)]

    async def submit_leave(self, message: Signed[LeaveRequest]) -> None:
        """Log a leave request, unless the validator has already retired."""
        self._require_signature(message)
        await self._reader.wait_for_barrier()
        stake = self._replica.machine.pool.stakes.get(message.key)
        if stake is None or (stake.unconfirmed or stake).release_round is None:
            outcome = await self._submit_entry(LeaveEntry(message))
            _raise_refusal(outcome)
        await self._archiver.wait_for_retirement(message.key)

    async def submit_payout_address(self, message: Signed[PayoutAddress]) -> None:
        """Log a payout address, unless it already applies."""
        self._require_signature(message)
        account = await self.read_account(message.key)
        last_number = account.address_sequence_number
        if last_number is None or last_number < message.body.sequence_number:
            is_known = account.balance + account.deferred > 0 or account.stake is not None
            if is_known:
                self._key_limiters[message.key].take_token()
            (self._known_key_limiter if is_known else self._new_key_limiter).take_token()
            await self._replica.database.run_query(check_address_limits, account)
            pattern = self._replica.machine.pool.parameters.payout_address_pattern
            await check_address_format(message.body.address, pattern)
            applied = await self._writer.propose_entries([PayoutAddressEntry(message, pattern)])
            _raise_refusal(applied.outcomes[0])
            account = await self.read_account(message.key)
        if account.payout_address != message.body:
            raise RefusedError(
                ErrorCode.STALE_SEQUENCE_NUMBER,
                f"sequence_number is {message.body.sequence_number}, "
                f"expected more than {account.address_sequence_number}",
            )
        await self._archiver.wait_for_addresses()

    async def read_account(self, key: str) -> Account:
        """Return the current account of `key`."""
        while True:  # until the state machine and the database describe the same final round
            await self._reader.wait_for_barrier()  # the database lacks an unconfirmed round
            pool = self._replica.machine.pool
            number, deferred = pool.final_round_number, self._get_deferred_amount(key)
            is_vetted = pool.established.get_standing(key).is_vetted
            is_vetted |= key in pool.parameters.reference_workers
            stake = pool.stakes.get(key)
            account = await self._replica.database.run_query(ledger_tables.read_account, key, stake)
            if self._replica.machine.pool.final_round_number == number:
                unit = pool.parameters.reward_unit
                return replace(account, deferred=deferred, is_vetted=is_vetted, reward_unit=unit)

    def _get_deferred_amount(self, key: PublicKey) -> int:
        pool = self._replica.machine.pool
        version = (pool.final_round_number, pool.vesting.deferred_amount)
        if version != self._claims_version:
            self._claims_version, self._deferred_amounts = (
                version,
                Counter(pool.vesting.waived_amounts),
            )
            for claim_id, claim in pool.vesting.claims.items():
                self._deferred_amounts[get_key(claim_id)] += claim.amount
        return self._deferred_amounts[key]

    async def read_settlement_history(self) -> SettlementHistory:
        """Return the settlements and the unpaid totals. Concurrent calls share one read."""
        return await self._history.get_value(self._compute_history)

    async def _compute_history(self) -> SettlementHistory:
        replica = self._replica
        history, rows = await replica.database.run_reserved_query(
            "history", ledger_tables.read_settlement_history, not replica.may_lack_settlements
        )
        addresses = await self.find_refused_addresses(rows)
        refused_amount = sum(amount for _, address, amount in rows if address in addresses)
        return replace(
            history,
            payable_amount=history.payable_amount - refused_amount,
            carried_amount=history.carried_amount + refused_amount,
            refused_amount=refused_amount,
            reward_unit=replica.machine.pool.parameters.reward_unit,
        )

    async def find_refused_addresses(self, rows: Sequence[PaymentRow]) -> set[str]:
        """Return the addresses in `rows` that the current `payout_address_pattern` refuses."""
        pattern = self._replica.machine.pool.parameters.payout_address_pattern
        addresses = (address for _, address, _ in rows if address is not None)
        return await self.address_checker.find_refused_addresses(addresses, pattern)

    async def _add_refused_addresses(self, entry: RecordSettlement) -> RecordSettlement:
        await self._reader.wait_for_barrier()
        database = self._replica.database
        rows = await database.run_reserved_query("internal", ledger_tables.read_unpaid_amounts)
        refused = await self.find_refused_addresses(rows)
        if len(refused) <= (max_count := ledger_tables.MAX_LISTED_ADDRESS_COUNT):
            digests = sorted(map(ledger_tables.hash_address, refused))
            return replace(entry, refused_addresses=tuple(digests))
        # The largest amounts go first. The next settlement pays the other addresses.
        rows.sort(key=lambda row: row[2], reverse=True)
        accepted = dict.fromkeys(row[1] for row in rows if row[1] and row[1] not in refused)
        digests = sorted(map(ledger_tables.hash_address, list(accepted)[:max_count]))
        return replace(entry, accepted_addresses=tuple(digests))

    async def check_upload(
        self,
        message: Signed[Commit] | Signed[Reveal] | Signed[SumClaim],
        arrival_ms: int | UnsetType = UNSET,
    ) -> SignedOutcome:
        """Tell a storage node whether to read the body that accompanies `message`."""
        self._reader.require_available()
        (outcome,) = await self._precheck_messages([(message, arrival_ms)])
        if isinstance(outcome, Refusal):
            outcome = await self._find_archived_receipt(message, outcome)
        return self._sign_outcome(outcome)

    async def append_entries(
        self, entries: Sequence[StorageEntry | OperatorEntry], identity: RequestIdentity
    ) -> list[SignedOutcome]:
        """Log the entries of the operator or of a storage node."""
        uploads = [entry for entry in entries if isinstance(entry, RevealEntry | SumEntry)]
        if uploads and len(uploads) == len(entries) and identity.idempotency_key is None:
            outcomes, time_ms = await self._submit_entries(uploads), None
        else:
            entries = [
                await self._add_refused_addresses(entry)
                if isinstance(entry, RecordSettlement) and not entry.is_paid
                else entry
                for entry in entries
            ]
            outcomes, time_ms = await self._writer.propose_entries(list(entries), identity)
        if len(outcomes) != len(entries):
            raise RefusedError(ErrorCode.MALFORMED, "idempotency_key was used for other entries")
        for index, (entry, outcome) in enumerate(zip(entries, outcomes, strict=True)):
            if isinstance(entry, RevealEntry) and isinstance(outcome, Refusal):
                outcomes[index] = await self._find_archived_receipt(entry.message, outcome)
        return [self._sign_outcome(outcome, time_ms) for outcome in outcomes]

    async def _submit_entry(self, entry: _SubmittedEntry) -> Outcome:
        return (await self._submit_entries([entry]))[0]

    async def _submit_entries(self, entries: Sequence[_SubmittedEntry]) -> list[Outcome]:
        """Log those of `entries` that would change the state, if possible in one proposal.

        Entries with an equal conflict key are serialized, so only one of them is logged.
        """
        outcomes: dict[int, Outcome] = {}
        while indexes := [index for index in range(len(entries)) if index not in outcomes]:
            checks = await self._precheck_messages([_get_stamped(entries[i]) for i in indexes])
            outcomes |= {
                i: item for i, item in zip(indexes, checks, strict=True) if item is not None
            }
            if pending := {index: entries[index] for index in indexes if index not in outcomes}:
                outcomes |= await self._propose_entries(pending)
        return [outcomes[index] for index in range(len(entries))]

    async def _propose_entries(self, entries: dict[int, _SubmittedEntry]) -> dict[int, Outcome]:
        """Log the checked `entries` that have no conflict in one proposal, or wait for a conflict.

        A call is never split to fit the limit: each part would wait in the queue again.
        """
        in_flight, may_be_obsolete = self._in_flight, self._proposal_slots.is_locked
        indexes: dict[Hashable, int] = {}  # of the entries to propose, by conflict key
        conflicts = set()
        async with self._proposal_slots.hold_weight(len(entries)):
            for index, entry in entries.items():
                if may_be_obsolete and self._replica.machine.check_message(*_get_stamped(entry)):
                    continue
                if (key := _get_conflict_key(entry.message)) in in_flight:
                    conflicts.add(in_flight[key])
                else:
                    indexes.setdefault(key, index)
            if indexes:
                proposal = self._writer.propose_entries([entries[i] for i in indexes.values()])
                in_flight |= dict.fromkeys(indexes, proposal)
                try:
                    return dict(zip(indexes.values(), (await proposal).outcomes, strict=True))
                finally:
                    for key in indexes:
                        del in_flight[key]
        if conflicts:
            await asyncio.wait(conflicts)
        return {}

    async def _precheck_messages(
        self, items: Sequence[tuple[Signed[Any], int | UnsetType]]
    ) -> list[Outcome]:
        """Check messages with their stamps. What a later record can change needs a barrier."""
        outcomes = list(starmap(self._replica.machine.check_message, items))
        if not any(map(_may_outcome_change, outcomes)):
            return outcomes
        await self._reader.wait_for_barrier()
        return list(starmap(self._replica.machine.check_message, items))

    async def _find_archived_receipt(
        self, message: Signed[Any], refusal: Refusal
    ) -> Receipt | Refusal:
        """Return the receipt of a commit or reveal that is part of a final round, or `refusal`."""
        body, key = message.body, message.key
        if not isinstance(body, Commit | Reveal):
            return refusal
        if self._replica.has_unconfirmed_round:
            await self._reader.wait_for_barrier()
        if not self._replica.is_round_over(body.round_number):
            return refusal
        found = await self._replica.archive.find_result(body.round_number, "updates", key)
        if found is None:
            return refusal
        result = decode_update_result(found.result)
        commit = result.commit.body
        if body == result.reveal:
            return Receipt("reveal", body.round_number, key, commit.commitment, found.result_index)
        if body == commit:
            return Receipt("commit", body.round_number, key, commit.commitment, found.result_index)
        return refusal

    def _check_signature(self, message: Signed[Any]) -> Refusal | None:
        if is_signature_valid(self._pool.pool_id, message):
            return None
        return Refusal(
            ErrorCode.BAD_SIGNATURE,
            f"the signature is not valid for key {message.key} in this pool, "
            f"which uses protocol version {PROTOCOL_VERSION}",
        )

    def _require_signature(self, message: Signed[Any]) -> None:
        _raise_refusal(self._check_signature(message))

    def _sign_answer(self, outcome: Outcome) -> Signed[Any] | Refusal:
        assert outcome is not None
        if isinstance(outcome, Slot | Receipt):
            return sign_message(self._pool.signing_key, self._pool.pool_id, outcome)
        return outcome

    def _sign_outcome(self, outcome: Outcome, time_ms: int | None = None) -> SignedOutcome:
        answer = None if outcome is None else self._sign_answer(outcome)
        if isinstance(answer, Refusal):
            return SignedOutcome(None, answer, time_ms)
        pool = self._replica.machine.pool
        log_time_ms = None if time_ms is None else (pool.time_ms, pool.storage_health.uptime_ms)
        log_id = None if time_ms is None else self._replica.log_id
        return SignedOutcome(answer, None, time_ms, log_time_ms, log_id)


def _get_stamped(entry: _SubmittedEntry) -> tuple[Signed[Any], int | UnsetType]:
    return entry.message, get_commit_stamp(entry)


def _may_outcome_change(outcome: Outcome) -> bool:
    if isinstance(outcome, Refusal):
        return outcome.code not in OBSOLETE_ANSWER_CODES
    return isinstance(outcome, Slot) and outcome.shard_seed is None


def _raise_refusal(outcome: Outcome) -> None:
    if isinstance(outcome, Refusal):
        raise RefusedError.from_refusal(outcome)


def _get_conflict_key(message: Signed[Any]) -> Hashable:
    body = message.body
    return message.key, body.task_id if isinstance(body, Report | SumClaim) else body.domain
