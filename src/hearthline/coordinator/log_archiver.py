"""Archives the log on storage, so that a restore needs no coordinator's disk.

Four gates make the latest archived head bound what a lost pool can have done:

- Round N opens only after a head whose `next_round_number` is N has been archived.
- A round's held-out batches are served only after a head with its opening has been archived.
- A round becomes final only after a head with every record that decides it has been archived.
- Operator entries, leave requests and payout addresses are acknowledged once they are archived.

Each coordinator archives for its own gates, so none depends on another. No gate waits for a
checkpoint, unless the archive has none. See journal/archived-log.md.
"""

import asyncio
import logging
import math
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from hearthline.client.failover import REQUEST_ERRORS
from hearthline.client.log_archive import ArchiveWriter
from hearthline.client.retries import compute_backoff_s
from hearthline.client.wire import ARCHIVED_PATH
from hearthline.coordinator.log_archive_formats import get_progress
from hearthline.coordinator.log_reader import LogReader
from hearthline.coordinator.log_uploads import (
    MAX_INLINE_SIZE,
    MAX_URGENT_INLINE_SIZE,
    LogUploader,
    is_head_restorable,
)
from hearthline.coordinator.peers import Peers
from hearthline.coordinator.replica import Replica
from hearthline.coordinator.timing import (
    ARCHIVE_DELAY_S,
    ARCHIVE_LISTING_INTERVAL_S,
    ARCHIVE_REPAIR_INTERVAL_S,
)
from hearthline.coordinator.writer import ArchiveGates
from hearthline.pool.directory import PoolDirectory
from hearthline.protocol.crypto import PublicKey
from hearthline.protocol.errors import ErrorCode, HearthlineError, RefusedError
from hearthline.protocol.records import Phase
from hearthline.timing import CHECK_INTERVAL_S, LOG_CYCLE_S, SILENCE_TIMEOUT_S

_logger = logging.getLogger(__name__)


class LogArchiver(ArchiveGates):
    """Uploads a head when a round or a request waits for it, and as the writer also the rest."""

    def __init__(
        self,
        pool: PoolDirectory,
        name: str,
        replica: Replica,
        reader: LogReader,
        peers: Peers,
        data_directory: Path,
    ) -> None:
        self.is_enabled = not pool.config.disable_log_archive
        self.failure: str | None = None  # of the last upload of a head or segment
        self.checkpoint_failure: str | None = None
        self._name = name
        self._replica = replica
        self._reader = reader
        self._peers = peers
        self._uploader = LogUploader(pool, name, replica, reader, peers.session, data_directory)
        self._delegate_names: set[str] = set()  # of the peers that make up for failed uploads
        # What requests wait for.
        self._required_state_index = 0
        self._required_ledger_version = -1
        self._required_state_attempt = 0
        self._required_final_index = 0
        self._attempt_count = 0
        self._state_attempt = 0  # the last that has uploaded a head with the private files
        self._failed_attempt = 0

    def get_max_round_number(self) -> int | None:
        """Return the last round that may open; None without a limit."""
        return self._uploader.effects.progress.next_round_number if self.is_enabled else None

    def may_finalize_round(self) -> bool:
        """Return whether the open round is decided, and a restore would make it final too."""
        is_archived = self._uploader.effects.log_index >= self._replica.last_change_index
        return self.is_enabled and self._replica.machine.is_round_decided and is_archived

    def request_final_upload(self) -> bool:
        """Archive a decided round, if any; return whether the next append must wait for that.

        While uploads fail, the log continues, so that the operator can replace storage nodes.
        """
        replica = self._replica
        if not (self.is_enabled and replica.machine.is_round_decided) or self.may_finalize_round():
            return False
        if self._required_final_index < replica.last_change_index:
            self._required_final_index = replica.last_change_index
            replica.waiters.notify_topic("archiver")
        has_delegate = not self._delegate_names.isdisjoint(self._peers.urls)
        return self._can_upload() and (self.failure is None or has_delegate)

    def create_writer(self) -> ArchiveWriter | None:
        """Return a client of the archive, if the pool has one."""
        return self._uploader.create_writer() if self.is_enabled else None

    async def wait_for_state(self) -> None:
        """Wait until the archive has the effects of all applied records, or raise `unavailable`."""
        index = self._required_state_index = self._replica.position.index
        await self._wait_until(lambda: self._uploader.effects.log_index >= index)

    async def wait_for_new_upload(self) -> None:
        """Like `wait_for_state`, but also until this node has copies of the archived files."""
        attempt = self._required_state_attempt = self._attempt_count + 1
        await self._wait_until(lambda: self._state_attempt >= attempt)

    async def wait_for_addresses(self) -> None:
        """Wait until the archive has every applied payout address."""
        version = self._required_ledger_version = self._replica.database.ledger_version
        await self._wait_until(lambda: self._uploader.effects.ledger_version >= version)

    async def wait_for_opening(self, round_number: int) -> None:
        """Wait until the archive has the opening of `round_number`, which the replica has."""
        if self._uploader.effects.progress.next_round_number <= round_number:
            await self.wait_for_state()

    async def wait_for_settlement(self, number: int) -> None:
        """Wait until the archive has settlement `number`, which the replica has."""
        if self._uploader.effects.settlement_count < number:
            await self.wait_for_state()

    async def wait_for_retirement(self, key: PublicKey) -> None:
        """Wait until the archive has the retirement of `key`, which the replica has."""
        if key not in self._uploader.effects.retired_keys:
            await self.wait_for_state()

    async def run_uploads(self) -> None:
        """Keep the archive's head and segments current, until cancelled."""
        failure_count, waiters = 0, self._replica.waiters
        while self.is_enabled:
            is_head_due = await self._wait_until_due()
            self._attempt_count += 1
            try:
                await (self._upload_head() if is_head_due else self._upload_segments())
                failure_count, self.failure = 0, None
                self._delegate_names.clear()
            except (HearthlineError, OSError) as error:
                failure_count, self.failure = failure_count + 1, _log_failure(error, self.failure)
                self._failed_attempt = self._attempt_count
            waiters.notify_topic("archived")
            waiters.notify_topic("writer")
            await asyncio.sleep(compute_backoff_s(failure_count) if failure_count else 0)

    async def run_delegations(self) -> None:
        """As the writer, let the peers upload heads while own uploads fail, until cancelled."""
        if self.is_enabled:
            await self._peers.run_for_each_peer(self._run_delegation)

    async def run_checkpoints(self) -> None:
        """As the writer, replace each finished round's log with a checkpoint, until cancelled."""
        replica = self._replica
        while self.is_enabled:
            await asyncio.sleep(CHECK_INTERVAL_S)
            if not (self._uploader.is_checkpoint_due and self._is_writer() and self._can_upload()):
                self.checkpoint_failure = None
                continue
            await asyncio.sleep(replica.publication_end_time - time.monotonic())
            await asyncio.sleep(self._get_delay_s())
            try:
                await self._uploader.upload_checkpoint()
                self.checkpoint_failure = None
            except (HearthlineError, OSError) as error:
                self.checkpoint_failure = _log_failure(error, self.checkpoint_failure)

    async def run_repairs(self) -> None:
        """As the writer, replace lost objects and missing copies, until cancelled."""
        replica, due_time, storage_version = self._replica, 0.0, None

        def is_idle() -> bool:
            return replica.get_status().phase in (Phase.COMMIT, Phase.FINAL)

        while self.is_enabled:
            await asyncio.sleep(CHECK_INTERVAL_S)
            progress = self._uploader.effects.progress
            is_due = time.monotonic() >= due_time or storage_version != progress.storage_version
            is_current = progress == get_progress(replica.machine.pool)  # a round's end has passed
            if not (is_due and is_current and self._is_writer() and is_idle()):
                continue
            storage_version, writer = progress.storage_version, self._uploader.create_writer()
            with suppress(*REQUEST_ERRORS, HearthlineError):
                await writer.list_holders()
                if not await is_head_restorable(writer):
                    self._required_state_attempt = self._attempt_count + 1
                await self._uploader.replace_lost_rounds(writer)
                await writer.repair_copies(is_idle)
            due_time = time.monotonic() + ARCHIVE_REPAIR_INTERVAL_S

    async def _upload_head(self) -> None:
        uploader = self._uploader
        is_urgent = self._is_round_waiting() and self.failure is None
        await uploader.list_archive(2 * ARCHIVE_LISTING_INTERVAL_S if is_urgent else 0)
        if await uploader.upload_head(is_urgent=is_urgent) and not is_urgent:
            self._state_attempt = self._attempt_count

    async def _upload_segments(self) -> None:
        await self._uploader.list_archive(ARCHIVE_LISTING_INTERVAL_S)
        await self._uploader.seal_records(self._get_max_unsealed_size())

    async def _run_delegation(self, name: str) -> None:
        """A writer that alone cannot reach storage must not keep rounds from opening or ending."""
        uploader, waiters = self._uploader, self._replica.waiters
        while True:
            await waiters.wait_for_topic("archived", CHECK_INTERVAL_S)
            is_due = self._is_progress_outdated() or self._is_round_waiting()
            if not (self.failure and self._is_writer() and is_due):
                continue
            effects = uploader.read_effects()
            try:
                await self._peers.send_request(name, ARCHIVED_PATH, SILENCE_TIMEOUT_S)
                uploader.add_effects(effects)
                self._delegate_names.add(name)
            except RefusedError:
                self._delegate_names.discard(name)
            waiters.notify_topic("writer")

    async def _wait_until(self, predicate: Callable[[], bool]) -> None:
        waiters, attempt_count = self._replica.waiters, self._attempt_count
        waiters.notify_topic("archiver")
        while self.is_enabled and not predicate():
            self._reader.require_available()
            if self._failed_attempt > attempt_count and self.failure:
                message = f"the log has this, but a restore would lose it: {self.failure}"
                raise RefusedError(ErrorCode.UNAVAILABLE, message)
            await waiters.wait_for_topic("archived", CHECK_INTERVAL_S)

    def _is_writer(self) -> bool:
        return self._replica.writer == self._name

    def _is_progress_outdated(self) -> bool:
        return self._uploader.effects.progress != get_progress(self._replica.machine.pool)

    def _is_round_waiting(self) -> bool:
        replica, index = self._replica, self._uploader.effects.log_index
        required_index = replica.last_change_index if self._is_writer() else 0
        is_behind = index < max(required_index, self._required_final_index)
        return is_behind and replica.machine.is_round_decided

    def _is_head_required(self) -> bool:
        effects, machine = self._uploader.effects, self._replica.machine
        blocks_opening = effects.progress.next_round_number < machine.pool.next_round_number
        return (
            effects.log_index < self._required_state_index
            or effects.ledger_version < self._required_ledger_version
            or self._state_attempt < self._required_state_attempt
            or (blocks_opening and machine.get_opening() is None)
            or self._is_round_waiting()
            or self.failure is not None
        )

    def _get_max_unsealed_size(self) -> int:
        """A restarted coordinator lacks the records before its checkpoint, so those are sealed."""
        replica = self._replica
        if self._uploader.sealed_index < replica.tail.start.log_index:
            return 0
        return MAX_INLINE_SIZE if replica.machine.is_finalizing else MAX_URGENT_INLINE_SIZE

    def _are_segments_due(self) -> bool:
        """As a round ends, keep the unsealed log short and the listing recent for its last head."""
        replica, uploader = self._replica, self._uploader
        if not self._is_writer() or time.monotonic() < replica.publication_end_time:
            return False
        is_listing_old = time.monotonic() - uploader.listing_time >= ARCHIVE_LISTING_INTERVAL_S
        is_long = replica.tail.compute_size(uploader.sealed_index) > self._get_max_unsealed_size()
        return is_long or (is_listing_old and replica.machine.is_finalizing)

    def _get_delay_s(self) -> float:
        """Return for how long clients may fetch the model of a round that has just ended."""
        return min(ARCHIVE_DELAY_S, self._replica.machine.parameters.commit_window_ms / 4000)

    async def _wait_until_due(self) -> bool:
        """Return True once a head is due, or False once only segments are."""
        replica, due_time = self._replica, math.inf
        while True:
            if self._is_head_required():
                due_time = 0
            elif self._is_progress_outdated():
                delay_s = self._get_delay_s() * (1 if self._is_writer() else 2)
                opening_time = replica.publication_end_time + LOG_CYCLE_S
                due_time = min(due_time, max(time.monotonic() + delay_s, opening_time))
            wait_s = due_time - time.monotonic()
            if self._can_upload() and (wait_s <= 0 or self._are_segments_due()):
                return wait_s <= 0
            await replica.waiters.wait_for_topic(
                "archiver", wait_s if 0 < wait_s < math.inf else CHECK_INTERVAL_S
            )

    def _can_upload(self) -> bool:
        """A replica that is not verified against the log may be from before a restore."""
        replica = self._replica
        is_valid = self._reader.is_replica_verified and not replica.has_unconfirmed_round
        return is_valid and replica.position.index > 0 and bool(replica.machine.pool.storage_nodes)


def _log_failure(error: Exception, previous_message: str | None) -> str:
    message = error.refusal.message if isinstance(error, RefusedError) else str(error)
    if message != previous_message:
        _logger.warning("cannot archive the log: %s", message)
    return message
