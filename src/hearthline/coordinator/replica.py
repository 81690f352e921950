"""The state that a coordinator derives from the log."""

import logging
import time
from collections.abc import Callable, Iterable

import msgspec

from hearthline.coordinator.archive import Archive
from hearthline.coordinator.clock import PoolClock
from hearthline.coordinator.concurrency import Waiters
from hearthline.coordinator.database import Database
from hearthline.coordinator.formats import (
    AddressChange,
    Checkpoint,
    LogBatch,
    Proposal,
    Snapshot,
    StoredOutcome,
)
from hearthline.coordinator.replication.log import (
    LOG_START,
    LogDivergedError,
    LogRecord,
    LogTrimmedError,
)
from hearthline.protocol.crypto import compute_digest
from hearthline.protocol.entries import Batch, Entry, PayoutAddressEntry
from hearthline.protocol.errors import HearthlineError, Refusal
from hearthline.protocol.genesis import Genesis
from hearthline.protocol.machine import Outcome, StateMachine
from hearthline.protocol.messages import Receipt
from hearthline.protocol.records import RoundRecord, Status

CHECKPOINT_INTERVAL = 1000  # log records between checkpoints while no round is open
MAX_IDEMPOTENCY_KEYS = 4096
PUBLIC_WAKEUPS_PER_ITERATION = 16

_BATCH_DECODER = msgspec.json.Decoder(LogBatch[Proposal])

_logger = logging.getLogger(__name__)


class Replica:
    """Applies log records to the state machine and the database, and notifies long polls.

    The topics are "applied" and "writer" (every record), "status", "final" and each validator's
    key. `waiters` serves the round's critical path; `public_waiters` serves workers, who are many
    and resume gradually.
    """

    def __init__(self, genesis: Genesis, secret: bytes, database: Database) -> None:
        self.machine = StateMachine(genesis, secret)
        self.database = database
        self.archive = Archive(database)
        self.clock = PoolClock()
        self.position = LOG_START
        self.writer: str | None = None  # the coordinator that appended the last record
        self.origin: str | None = None  # the digest of a restored state, until the first record
        self.applied_time = time.monotonic()
        self.entry_count = 0
        self.trimmed_index = 0
        self.waiters = Waiters()
        self.public_waiters = Waiters(PUBLIC_WAKEUPS_PER_ITERATION)
        self.on_outcomes: Callable[[str, list[Outcome]], None] = lambda proposal_id, outcomes: None
        self._genesis = genesis
        self._secret = secret
        self._checkpoint_index = 0
        self._stored_outcomes: dict[str, list[StoredOutcome]] = {}
        self._status: Status | None = None

    def get_status(self) -> Status:
        """Return the status with the current pool time."""
        if self._status is None:
            self._status = self.machine.get_status()
        return msgspec.structs.replace(self._status, now_ms=self.clock.get_time_ms())

    def is_time_confirmed(self, status: Status) -> bool:
        """Return whether the log has passed every deadline that `status.now_ms` has passed.

        Until then, a writer with a slower clock could still accept a message as timely.
        """
        deadlines_ms = (status.commit_deadline_ms, status.reveal_deadline_ms)
        return self.clock.is_synchronized and not any(
            self.machine.time_ms <= deadline_ms < status.now_ms for deadline_ms in deadlines_ms
        )

    def is_round_over(self, round_number: int) -> bool:
        """Return whether the round is final or was skipped."""
        opening = self.machine.get_opening()
        return round_number < (
            opening.round_number if opening else self.machine.pool.next_round_number
        )

    def apply_snapshot(self, snapshot: Snapshot) -> None:
        """Advance to the end of `snapshot`. The database must hold the rounds that precede it."""
        checkpoint = snapshot.checkpoint
        if checkpoint is not None and (
            checkpoint.position.index > self.position.index or self.position == LOG_START
        ):
            is_restored = checkpoint.position == LOG_START
            self.origin = compute_digest(checkpoint.machine_state) if is_restored else None
            self.machine = StateMachine(self._genesis, self._secret, checkpoint.machine_state)
            self.position, self._checkpoint_index = checkpoint.position, checkpoint.position.index
            self._stored_outcomes = dict(checkpoint.stored_outcomes)
            self._status = None
            self.clock.observe_timestamp(self.machine.time_ms)
            self.database.set_checkpoint(checkpoint)
            self.notify_all()
        self.apply_records(snapshot.records)

    def apply_records(self, records: Iterable[LogRecord]) -> None:
        """Apply consecutive committed `records`, except those that are already applied."""
        for record in records:
            if record.position.index > self.position.index:
                assert record.position.index == self.position.index + 1
                self._apply_record(record)

    def notify_all(self) -> None:
        """Make every long poll check its condition again."""
        self.waiters.notify_all()
        self.public_waiters.notify_topic("status")  # ahead of the workers that wait for "final"
        self.public_waiters.notify_all()

    def _apply_record(self, record: LogRecord) -> None:
        try:
            batch = _BATCH_DECODER.decode(record.data)
        except msgspec.DecodeError as error:
            raise HearthlineError(
                f"cannot decode log record {record.position.index} ({error}); "
                "upgrade this coordinator to the version of its peers"
            ) from error
        self._check_origin(batch.origin)
        previous_version = self.machine.status_version
        round_record = self._apply_batch(batch)
        self.position, self.writer, self._status = record.position, batch.writer, None
        self.applied_time = time.monotonic()
        self.database.add_record(record)
        if round_record is not None:
            self.archive.add_round(round_record)
            _logger.info("round %d is final", round_record.header.round_number)
            self.notify_all()
        if round_record or self.position.index - self._checkpoint_index >= CHECKPOINT_INTERVAL:
            self._save_checkpoint()
        self.waiters.notify_topic("writer")
        self.waiters.notify_topic("applied")
        for key in self.machine.pop_notified_validators():
            self.waiters.notify_topic(key)
        if self.machine.status_version != previous_version:
            self.waiters.notify_topic("status")
            self.public_waiters.notify_topic("status")

    def _check_origin(self, origin: str | None) -> None:
        if origin != self.origin and self.origin is None:
            raise LogTrimmedError("the log continues a restored state that only peers hold")
        if origin != self.origin:
            raise LogDivergedError(
                f"the log continues state {origin}, but the restored database holds {self.origin}"
            )
        self.origin = None

    def _apply_batch(self, batch: LogBatch[Proposal]) -> RoundRecord | None:
        self.clock.observe_timestamp(batch.time_ms)
        entries: list[Entry] = []
        offsets: list[int | None] = []  # of each proposal in `entries`; None for a duplicate
        for proposal in batch.proposals:
            if proposal.idempotency_key in self._stored_outcomes:
                offsets.append(None)
                continue
            if proposal.idempotency_key is not None:
                self._stored_outcomes[proposal.idempotency_key] = []
            offsets.append(len(entries))
            entries += proposal.entries
        self._store_addresses(entries)
        self.entry_count += len(entries)
        result = self.machine.apply_batch(Batch(batch.time_ms, entries))
        for proposal, offset in zip(batch.proposals, offsets, strict=True):
            self.on_outcomes(proposal.id, self._select_outcomes(proposal, offset, result.outcomes))
        while len(self._stored_outcomes) > MAX_IDEMPOTENCY_KEYS:
            del self._stored_outcomes[next(iter(self._stored_outcomes))]
        return result.record

    def _select_outcomes(
        self, proposal: Proposal, offset: int | None, batch_outcomes: list[Outcome]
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

    def _store_addresses(self, entries: list[Entry]) -> None:
        after_round = self.machine.pool.final_round_number
        for entry in entries:
            if isinstance(entry, PayoutAddressEntry):
                key, body = entry.message.key, entry.message.body
                self.database.add_address_change(
                    AddressChange(key, body.sequence_number, body.address, after_round)
                )

    def _save_checkpoint(self) -> None:
        if (state := self.machine.get_checkpoint()) is not None:
            round_number = self.machine.pool.final_round_number
            self._checkpoint_index = self.position.index
            self.database.set_checkpoint(
                Checkpoint(self.position, round_number, state, dict(self._stored_outcomes))
            )
