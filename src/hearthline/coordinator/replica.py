"""The state that a coordinator derives from the log."""

import logging
import math
import time
from collections.abc import Callable, Iterable
from functools import partial
from typing import NamedTuple, TypeVar

import msgspec
from msgspec import Raw

from hearthline.compat import v5
from hearthline.compat.replay import load_initial_state, load_state
from hearthline.coordinator.archive import Archive
from hearthline.coordinator.clock import PoolClock
from hearthline.coordinator.concurrency import Waiters
from hearthline.coordinator.database import Database
from hearthline.coordinator.formats import (
    MAX_BATCH_SIZE,
    AddressChange,
    Checkpoint,
    FrozenBatch,
    LogBatch,
    Proposal,
    Snapshot,
    StoredOutcome,
    decode_batch,
)
from hearthline.coordinator.ledger_tables import close_settlement
from hearthline.coordinator.log_archive_formats import get_progress
from hearthline.coordinator.log_tail import LogTail, ReplayStart
from hearthline.coordinator.replication.log import (
    LOG_START,
    LogDivergedError,
    LogRecord,
    LogTrimmedError,
)
from hearthline.protocol.committees.costs import estimate_delivery_s
from hearthline.protocol.committees.records import TreeView
from hearthline.protocol.crypto import Signature, compute_digest, derive_signing_key, sign_message
from hearthline.protocol.entries import Batch, Entry, PayoutAddressEntry, RecordSettlement
from hearthline.protocol.errors import Refusal
from hearthline.protocol.genesis import decode_genesis
from hearthline.protocol.ledger.settlements import SettlementSummary
from hearthline.protocol.machine import Outcome, StateMachine
from hearthline.protocol.messages import Receipt
from hearthline.protocol.records import RoundRecord, Status
from hearthline.service.logs import log_timing
from hearthline.timing import LOG_CYCLE_S, MAX_PUBLICATION_S

EntryT = TypeVar("EntryT")

CHECKPOINT_INTERVAL = 1000  # log records between checkpoints while no round is open
MAX_IDEMPOTENCY_KEYS = 4096
PUBLIC_WAKEUPS_PER_ITERATION = 16
RESULTS_PER_S = 30_000  # that the coordinators of a pool send to home nodes at finality

_STALE_OFFSET = -1  # of a proposal that a later request has overtaken
_LOG_ID_DIGITS = 12  # hexadecimal; a JSON number has at most 53 exact bits

_logger = logging.getLogger(__name__)


class OutdatedRoundError(LogTrimmedError):
    """The log opens a round under rules that this release lacks; only a checkpoint gets past it."""


class AppliedProposal(NamedTuple):
    """The outcomes of a proposal's entries, and the timestamp of their batch."""

    outcomes: list[Outcome]
    time_ms: int


class Replica:
    """Applies log records to the state machine and the database, and notifies long polls.

    A decided round becomes final with a record of its own, which follows the log's upload. It is
    published only when the next record confirms its header digest, so coordinators that compute
    different results never serve both.

    The topics are "applied", "writer" and "archiver" (every record), "status", "final" and each
    validator's key.
    `waiters` serves the round's critical path; `public_waiters` resume gradually.
    """

    def __init__(self, genesis_json: bytes, secret: bytes, database: Database) -> None:
        # `frozen_replay` follows the records of earlier releases, until this release logs one.
        state, self.frozen_replay = load_initial_state(genesis_json)
        self.machine = StateMachine(genesis_json, secret, state)
        self.database = database
        self.archive = Archive(database)
        self.clock = PoolClock()
        self.position = LOG_START
        # From the digest of the first record, so a restore changes it. 0: of an earlier release.
        self.log_id = 0
        self.last_change_index = 0  # of the last record that the state machine has applied
        self.tail = LogTail(self._build_replay_start(None))
        self.writer: str | None = None  # the coordinator that appended the last record
        self.origin: str | None = None  # the digest of a restored state, until the first record
        self.may_lack_settlements = False
        self.skips_outdated_round = False  # set by a restore, which skips the open round
        self.applied_time = time.monotonic()
        self.publication_end_time = -math.inf  # until then, the latest round's polls have priority
        self.full_batch_time = -math.inf  # when the latest record of MAX_BATCH_SIZE was applied
        self.entry_count = 0
        self.trimmed_index = 0
        self.waiters = Waiters()
        self.public_waiters = Waiters(PUBLIC_WAKEUPS_PER_ITERATION)
        # Gets each proposal's ID, and its result, or None if a later request has overtaken it.
        self.on_applied: Callable[[str, AppliedProposal | None], None] = lambda *_: None
        self._genesis_json, self._genesis = genesis_json, decode_genesis(genesis_json)
        self._secret = secret
        self._checkpoint_index = 0
        self._checkpoint_tree_view: TreeView | None = None
        self._stored_outcomes: dict[str, list[StoredOutcome]] = {}
        self._issue_index = 0
        self._status: Status | None = None
        self._unconfirmed: RoundRecord | None = None
        self._final_index = 0  # of the record that decided the latest round, or made it final
        self._is_checkpoint_due = False
        self._final_times_ms: dict[str, int] = {}  # of the latest round's stages, for `log_timing`

    @property
    def has_unconfirmed_round(self) -> bool:
        """Whether a final round awaits its confirmation. Its result must not be served yet."""
        return self._unconfirmed is not None

    @property
    def has_outdated_round(self) -> bool:
        """Whether an earlier release has opened a round after the latest checkpoint."""
        return self.frozen_replay is not None and self.frozen_replay.has_opened_round

    def describe_outdated_round(self) -> str | None:
        """Return the remedy if an earlier release has left a round open, else None."""
        if not self.has_outdated_round:
            return None
        pool = self.machine.pool
        release = f"0.{pool.protocol_version}.0"
        return (
            f"round {pool.next_round_number - 1} was opened by release {release}, which alone can "
            f"finish it. Nothing is lost: start the nodes with {release}, run `hearthline pool "
            "pause POOL --wait`, and install this release again"
        )

    def get_status(self) -> Status:
        """Return the status with the current pool time."""
        if self._status is None:
            self._status = self.machine.get_status()
        return msgspec.structs.replace(self._status, now_ms=self.clock.get_time_ms())

    def get_tree_view(self) -> TreeView | None:
        """Return the latest task tree, even if its round ended before the last restart."""
        return self.machine.get_tree_view() or self._checkpoint_tree_view

    def is_status_confirmed(self, status: Status) -> bool:
        """Return whether the log has confirmed the model and the passed deadlines of `status`.

        Until then, a writer with a slower clock could still accept a message as timely.
        """
        if self.has_unconfirmed_round or not self.clock.is_synchronized:
            return False
        return not any(
            self.machine.time_ms <= deadline_ms < status.now_ms
            for deadline_ms in list_deadlines(status)
        )

    def is_round_over(self, round_number: int) -> bool:
        """Return whether the round is final and confirmed, or was skipped."""
        is_open = self.has_unconfirmed_round or self.machine.get_opening() is not None
        return round_number < self.machine.pool.next_round_number - is_open

    def apply_snapshot(self, snapshot: Snapshot) -> None:
        """Advance to the end of `snapshot`. The database must hold its rounds and settlements."""
        checkpoint = snapshot.checkpoint
        if checkpoint is not None and (
            checkpoint.position.index > self.position.index or self.position == LOG_START
        ):
            is_restored = checkpoint.position == LOG_START
            self.origin = compute_digest(checkpoint.machine_state) if is_restored else None
            state, self.frozen_replay = load_state(checkpoint.machine_state)
            self.machine = StateMachine(self._genesis_json, self._secret, state)
            self.position, self.log_id = checkpoint.position, checkpoint.log_id
            self._checkpoint_tree_view = checkpoint.final_tree_view
            self.may_lack_settlements = checkpoint.may_lack_settlements
            self._stored_outcomes = dict(checkpoint.stored_outcomes)
            self._issue_index = checkpoint.issue_index
            self._status, self._unconfirmed = None, None
            self.clock.observe_timestamp(self.machine.time_ms)
            self._save_checkpoint(checkpoint)
            self.notify_all()
        self.apply_records(snapshot.records)

    def apply_records(self, records: Iterable[LogRecord]) -> None:
        """Apply consecutive committed `records`, except those that are already applied."""
        for record in records:
            if record.position.index > self.position.index:
                assert record.position.index == self.position.index + 1
                self._apply_record(record)

    def finalize_round(self) -> None:
        """Make the decided round final. It then awaits `confirm_round`."""
        self._final_times_ms["archived"] = self.clock.get_time_ms()
        self._unconfirmed, self._status = self.machine.finalize_round(), None
        self._final_times_ms["finalized"] = self.clock.get_time_ms()

    def confirm_round(self, defers_checkpoint: bool = False) -> None:
        """Publish and store the round that the last record made final, if any."""
        if (record := self._unconfirmed) is not None:
            self._unconfirmed, self._is_checkpoint_due = None, True
            # The next opening, the checkpoint and the database wait until workers have the results.
            end_time = time.monotonic() + self._estimate_publication_s(record)
            self.publication_end_time = self.database.earliest_write_time = end_time
            times_ms = self._final_times_ms | {"confirmed": self.clock.get_time_ms()}
            self.archive.add_round(record)
            times_ms["indexed"] = self.clock.get_time_ms()
            log_timing(record.header.round_number, "finality", times_ms)
            _logger.info("round %d is final", record.header.round_number)
            self.notify_all()
        if self._is_checkpoint_due and not defers_checkpoint:
            self._save_checkpoint(self._build_checkpoint())

    def notify_all(self) -> None:
        """Make every long poll check its condition again."""
        self.waiters.notify_all()
        self.public_waiters.notify_all()

    def _apply_record(self, record: LogRecord) -> None:
        batch, previous_version = decode_batch(record), self.machine.status_version
        self._check_origin(batch.origin)
        index, was_decided = record.position.index, self.machine.is_round_decided
        if isinstance(batch, FrozenBatch):
            self._apply_frozen_batch(batch)
        elif not self._precedes_finality(batch):
            self._check_outdated_round(may_skip=False)
            self._check_header_digest(batch)
            self.frozen_replay = None
            self.confirm_round(
                defers_checkpoint=batch.is_confirmation or self._is_publishing(batch)
            )
            applied_index = (
                index - 1 if batch.applied_index is msgspec.UNSET else batch.applied_index
            )
            max_age_ms = self.clock.compute_max_age_ms(applied_index)
            self.clock.observe_timestamp(batch.time_ms, max_age_ms)
            if index == 1:
                self.log_id = int(record.position.digest[:_LOG_ID_DIGITS], 16)
            if batch.is_finalization:
                self.finalize_round()
            elif not batch.is_confirmation:
                self._unconfirmed, self.last_change_index = self._apply_batch(batch), index
            if is_new := self.machine.is_round_decided and not was_decided:
                self._final_times_ms = {"sent": batch.time_ms, "decided": self.clock.get_time_ms()}
            if self.has_unconfirmed_round or is_new:
                self._final_index = index
        self.position, self.writer, self.origin = record.position, batch.writer, None
        self.applied_time, self._status = time.monotonic(), None
        if len(record.data) >= MAX_BATCH_SIZE:
            self.full_batch_time = self.applied_time
        while len(self._stored_outcomes) > MAX_IDEMPOTENCY_KEYS:
            del self._stored_outcomes[next(iter(self._stored_outcomes))]
        self.database.add_record(record, batch.format_version)
        self.tail.add_record(record)
        is_checkpoint_due = self.position.index - self._checkpoint_index >= CHECKPOINT_INTERVAL
        is_checkpoint_due &= not (self.has_unconfirmed_round or self._is_checkpoint_due)
        if is_checkpoint_due and not (isinstance(batch, FrozenBatch) or batch.is_confirmation):
            self._save_checkpoint(self._build_checkpoint())
        self.waiters.notify_topic("archiver")
        self.waiters.notify_topic("writer")
        self.waiters.notify_topic("applied")
        for key in self.machine.pop_notified_validators():
            self.waiters.notify_topic(key)
        if self.machine.status_version != previous_version:
            self.waiters.notify_topic("status")
            self.public_waiters.notify_topic("status")

    def _estimate_publication_s(self, record: RoundRecord) -> float:
        """An opening starts every validator's downloads and replays, which would delay the mean."""
        opening, count = record.body.opening, record.header.commit_count
        spec = self.machine.get_round_job(opening.round_number).model
        node_count = len(self.machine.pool.storage_nodes)
        delivery_s = estimate_delivery_s(spec, opening.parameters, count, node_count)
        return min(LOG_CYCLE_S + count / RESULTS_PER_S + delivery_s, MAX_PUBLICATION_S)

    def _is_publishing(self, batch: LogBatch[Proposal[Entry]]) -> bool:
        """Return whether the latest round's results are being sent, and `batch` opens no round."""
        max_number, next_number = batch.max_round_number, self.machine.pool.next_round_number
        may_open = max_number is None or max_number >= next_number
        return not may_open and time.monotonic() < self.publication_end_time

    def _precedes_finality(self, batch: LogBatch[Proposal[Entry]]) -> bool:
        """Return whether `batch` was sent before its writer knew that the round had ended."""
        index = batch.applied_index
        has_ended = self.has_unconfirmed_round or self.machine.is_round_decided
        return has_ended and isinstance(index, int) and index < self._final_index

    def _check_origin(self, origin: str | None) -> None:
        if origin != self.origin and self.origin is None:
            raise LogTrimmedError("the log continues a restored state that only peers hold")
        if origin != self.origin:
            raise LogDivergedError(
                f"the log continues state {origin}, but the restored database holds {self.origin}"
            )

    def _check_header_digest(self, batch: LogBatch[Proposal[Entry]] | FrozenBatch) -> None:
        pool = self.machine.pool
        if batch.header_digest not in (None, pool.previous_digest):
            raise LogDivergedError(
                f"{batch.writer} computed header {batch.header_digest} for round "
                f"{batch.final_round_number}, but this coordinator computed {pool.previous_digest} "
                f"for round {pool.final_round_number}; install the release that {batch.writer} runs"
            )

    def _apply_frozen_batch(self, batch: FrozenBatch) -> None:
        """Apply a record of an earlier release. A restore skips an open round, but no final one."""
        replay, is_version_5 = self.frozen_replay, batch.protocol_version == v5.VERSION
        if replay is None or not (is_version_5 or replay.state):
            raise LogDivergedError(
                f"{batch.writer} logged a record of protocol version {batch.protocol_version} "
                "after those of a later version; upgrade every coordinator"
            )
        is_final = batch.final_round_number > replay.pool.final_round_number
        self._check_outdated_round(may_skip=self.skips_outdated_round and not is_final)
        self._check_header_digest(batch)
        self.clock.observe_timestamp(batch.time_ms)
        if batch.is_confirmation:
            return
        entries: list[Raw] = self._collect_entries(batch.proposals)[0]
        if is_version_5:
            effects = replay.apply_version_5_batch(
                self._genesis, batch.time_ms, entries, batch.max_round_number
            )
        else:
            effects = replay.apply_batch(batch.protocol_version, batch.time_ms, entries)
        self.machine.pool = replay.pool
        for entry, refunds in effects:
            if isinstance(entry, PayoutAddressEntry):
                self._store_address(entry, replay.pool.final_round_number)
            else:
                self._store_settlement(entry, refunds)
                self.may_lack_settlements = False
        self._check_outdated_round(may_skip=self.skips_outdated_round)

    def _check_outdated_round(self, *, may_skip: bool) -> None:
        if self.has_outdated_round and not may_skip:
            raise OutdatedRoundError(self.describe_outdated_round())

    def _apply_batch(self, batch: LogBatch[Proposal[Entry]]) -> RoundRecord | None:
        entries, offsets = self._collect_entries(batch.proposals)
        self.entry_count += len(entries)
        pool = self.machine.pool
        after_round, settlement_count = pool.final_round_number, len(pool.settled_rounds)
        refunds = pool.vesting.refunds.restored_refunds  # a settlement replaces this list
        result = self.machine.apply_batch(
            Batch(
                batch.time_ms,
                entries,
                batch.max_round_number,
                batch.unix_time_s,
                batch.defers_finality,
            )
        )
        for entry, outcome in zip(entries, result.outcomes, strict=True):
            if outcome is None and isinstance(entry, PayoutAddressEntry):
                self._store_address(entry, after_round)
            elif outcome is None and isinstance(entry, RecordSettlement):
                self._store_settlement(entry, tuple(refunds))
        self.may_lack_settlements &= len(pool.settled_rounds) == settlement_count
        for proposal, offset in zip(batch.proposals, offsets, strict=True):
            if offset == _STALE_OFFSET:
                self.on_applied(proposal.id, None)
                continue
            outcomes = self._select_outcomes(proposal, offset, result.outcomes)
            self.on_applied(proposal.id, AppliedProposal(outcomes, self.machine.time_ms))
        return result.record

    def _collect_entries(
        self, proposals: list[Proposal[EntryT]]
    ) -> tuple[list[EntryT], list[int | None]]:
        """Return the entries, and each proposal's offset among them; None for a duplicate."""
        entries: list[EntryT] = []
        offsets: list[int | None] = []
        for proposal in proposals:
            if proposal.idempotency_key in self._stored_outcomes:
                offsets.append(None)
                continue
            if proposal.issue_index is not None:
                if proposal.issue_index < self._issue_index:
                    offsets.append(_STALE_OFFSET)
                    continue
                self._issue_index = proposal.issue_index
            if proposal.idempotency_key is not None:
                self._stored_outcomes[proposal.idempotency_key] = []
            offsets.append(len(entries))
            entries += proposal.entries
        return entries, offsets

    def _select_outcomes(
        self, proposal: Proposal[Entry], offset: int | None, batch_outcomes: list[Outcome]
    ) -> list[Outcome]:
        key = proposal.idempotency_key
        if offset is None:
            assert key is not None
            return [stored.receipt or stored.refusal for stored in self._stored_outcomes[key]]
        outcomes = batch_outcomes[offset : offset + len(proposal.entries)]
        if key is not None:
            self._stored_outcomes[key] = [
                StoredOutcome(
                    outcome if isinstance(outcome, Receipt) else None,
                    outcome if isinstance(outcome, Refusal) else None,
                )
                for outcome in outcomes
            ]
        return outcomes

    def _store_address(self, entry: PayoutAddressEntry, after_round: int) -> None:
        key, body = entry.message.key, entry.message.body
        change = AddressChange(key, body.sequence_number, body.address, after_round)
        self.database.add_ledger_change(change)

    def _store_settlement(
        self, entry: RecordSettlement, refunds: tuple[tuple[int, str, int], ...]
    ) -> None:
        pool_id, signing_key = self.machine.pool_id, derive_signing_key(self._secret)

        def sign_summary(summary: SettlementSummary) -> Signature:
            return sign_message(signing_key, pool_id, summary).signature

        self.database.add_ledger_change(
            partial(
                close_settlement,
                entry=entry,
                restored_refunds=refunds,
                pool_id=pool_id,
                reward_unit=self.machine.pool.parameters.reward_unit,
                sign_summary=sign_summary,
            )
        )

    def _build_checkpoint(self) -> Checkpoint | None:
        if (state := self.machine.get_checkpoint()) is None:
            return None
        round_number, outcomes = self.machine.pool.final_round_number, dict(self._stored_outcomes)
        return Checkpoint(
            self.position,
            round_number,
            state,
            outcomes,
            self.may_lack_settlements,
            final_tree_view=self.get_tree_view(),
            log_id=self.log_id,
            issue_index=self._issue_index,
        )

    def _save_checkpoint(self, checkpoint: Checkpoint | None) -> None:
        if checkpoint is not None:
            self._checkpoint_index, self._is_checkpoint_due = checkpoint.position.index, False
            self.database.set_checkpoint(checkpoint)
            self.tail.set_start(self._build_replay_start(checkpoint))

    def _build_replay_start(self, checkpoint: Checkpoint | None) -> ReplayStart:
        pool = self.machine.pool
        return ReplayStart(checkpoint, get_progress(pool), len(pool.settled_rounds))


def list_deadlines(status: Status) -> tuple[int, int, int]:
    """Return the pool times after which the log refuses a kind of message."""
    return status.draw_deadline_ms, status.commit_deadline_ms, status.reveal_deadline_ms
