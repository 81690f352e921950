"""Archives the effects of the log on storage, so that a restore needs no coordinator's disk.

Three gates make the latest archived state bound what a lost pool can have done:

- Round N opens only after a state whose `next_round_number` is N has been archived.
- A round's held-out batches are served only after a state with its opening has been archived.
- Operator entries, leave requests and payout addresses are acknowledged once they are archived.

Each coordinator archives for its own gates, so none depends on another. See journal/log-archive.md.
"""

import asyncio
import logging
import math
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

import msgspec

from hearthline.client.failover import REQUEST_ERRORS
from hearthline.client.log_archive import ArchiveClient, ArchiveWriter
from hearthline.client.private_files import archive_private_files, synchronize_file_objects
from hearthline.client.retries import compute_backoff_s
from hearthline.client.storage_transport import StorageTransport
from hearthline.client.wire import ARCHIVED_PATH, LOST_LOG_MESSAGE
from hearthline.coordinator import log_archive_formats as formats
from hearthline.coordinator.log_archive_formats import OpenRound, Progress, StateObject
from hearthline.coordinator.log_reader import LogReader
from hearthline.coordinator.peers import Peers
from hearthline.coordinator.replica import Replica
from hearthline.coordinator.timing import ARCHIVE_DELAY_S, ARCHIVE_REPAIR_INTERVAL_S
from hearthline.pool.directory import PoolDirectory
from hearthline.pool.log_archive import ADDRESSES_SLOT, STATE_SLOT, ObjectDirectory, ObjectName
from hearthline.protocol.crypto import PublicKey
from hearthline.protocol.errors import ErrorCode, HearthlineError, RefusedError
from hearthline.protocol.genesis import StorageNode
from hearthline.protocol.records import Phase
from hearthline.timing import CHECK_INTERVAL_S, LOG_CYCLE_S, RESEND_TIMEOUT_S

_FILE_COPIES_DIRECTORY = "operator-files"

_logger = logging.getLogger(__name__)


class LogArchiver:
    """Uploads the replica's state when a round opens or ends, and when a request waits for it."""

    def __init__(
        self,
        pool: PoolDirectory,
        name: str,
        replica: Replica,
        reader: LogReader,
        peers: Peers,
        data_directory: Path,
    ) -> None:
        self.failure: str | None = None  # of the last upload
        self._is_enabled = not pool.config.disable_log_archive
        self._pool = pool
        self._config_toml = pool.config_path.read_bytes()
        self._name = name
        self._replica = replica
        self._reader = reader
        self._peers = peers
        self._storage = StorageTransport((), None, peers.session)
        self._storage_version: int | None = None  # of the nodes in `_storage`
        self._client = ArchiveClient(self._storage, pool.secret)
        self._writer = ArchiveWriter(self._client, 1)
        # Copies of the operator's files, for an archive that loses them.
        self._file_objects = ObjectDirectory(data_directory, _FILE_COPIES_DIRECTORY)
        # What the archive is known to hold.
        self._progress = Progress()
        self._state_index = 0
        self._ledger_version = -1  # up to which it has the payout addresses
        self._settlement_count = 0
        self._retired_keys: set[PublicKey] = set()
        self._membership: tuple[int, int] | None = None  # (storage version, write quorum)
        self._holder_urls: set[str] = set()  # of the nodes that had a state under `_membership`
        # What requests wait for.
        self._required_state_index = 0
        self._required_ledger_version = -1
        self._required_state_attempt = 0
        self._attempt_count = 0
        self._state_attempt = 0  # the last that has uploaded a state
        self._failed_attempt = 0

    def get_max_round_number(self) -> int | None:
        """Return the last round that may open; None without a limit."""
        return self._progress.next_round_number if self._is_enabled else None

    async def wait_for_state(self) -> None:
        """Wait until the archive has the effects of all applied records, or raise `unavailable`."""
        index = self._required_state_index = self._replica.position.index
        await self._wait_until(lambda: self._state_index >= index)

    async def wait_for_new_upload(self) -> None:
        """Like `wait_for_state`, but also until this node has copies of the archived files."""
        attempt = self._required_state_attempt = self._attempt_count + 1
        await self._wait_until(lambda: self._state_attempt >= attempt)

    async def wait_for_addresses(self) -> None:
        """Wait until the archive has every applied payout address."""
        version = self._required_ledger_version = self._replica.database.ledger_version
        await self._wait_until(lambda: self._ledger_version >= version)

    async def wait_for_opening(self, round_number: int) -> None:
        """Wait until the archive has the opening of `round_number`, which the replica has."""
        if self._progress.next_round_number <= round_number:
            await self.wait_for_state()

    async def wait_for_settlement(self, number: int) -> None:
        """Wait until the archive has settlement `number`, which the replica has."""
        if self._settlement_count < number:
            await self.wait_for_state()

    async def wait_for_retirement(self, key: PublicKey) -> None:
        """Wait until the archive has the retirement of `key`, which the replica has."""
        if key not in self._retired_keys:
            await self.wait_for_state()

    async def run_uploads(self) -> None:
        """Keep the archive current, until cancelled."""
        failure_count = 0
        while self._is_enabled:
            await self._wait_until_due()
            self._attempt_count += 1
            try:
                await self._upload_changes()
                failure_count, self.failure = 0, None
            except (HearthlineError, OSError) as error:
                message = error.refusal.message if isinstance(error, RefusedError) else str(error)
                if message != self.failure:
                    _logger.warning("cannot archive the log: %s", message)
                failure_count, self.failure = failure_count + 1, message
                self._failed_attempt = self._attempt_count
            self._replica.waiters.notify_topic("archived")
            if self.failure and self._replica.writer == self._name:
                await self._delegate_upload()
            self._replica.waiters.notify_topic("writer")
            await asyncio.sleep(compute_backoff_s(failure_count) if failure_count else 0)

    async def run_repairs(self) -> None:
        """As the writer, give new and emptied storage nodes their copies, until cancelled."""
        replica, due_time, storage_version = self._replica, 0.0, None

        def is_idle() -> bool:
            return replica.get_status().phase in (Phase.COMMIT, Phase.FINAL)

        while self._is_enabled:
            await asyncio.sleep(CHECK_INTERVAL_S)
            is_due = time.monotonic() >= due_time or storage_version != self._storage_version
            is_current = self._progress == self._get_progress()  # so a round's end has passed
            if not (is_due and is_current and replica.writer == self._name and is_idle()):
                continue
            storage_version = self._storage_version
            writer = ArchiveWriter(self._client, replica.machine.pool.parameters.replica_count)
            self._follow_storage_nodes()
            with suppress(*REQUEST_ERRORS, HearthlineError):
                if STATE_SLOT not in await writer.list_holders():
                    self._required_state_index = replica.position.index
                await writer.repair_copies(is_idle)
                self._writer.reset_failures()
            due_time = time.monotonic() + ARCHIVE_REPAIR_INTERVAL_S

    async def _delegate_upload(self) -> None:
        """A writer that alone cannot reach storage must not keep rounds from opening."""
        for name in self._peers.urls:
            if (progress := self._get_progress()) != self._progress:
                with suppress(RefusedError):
                    await self._peers.send_request(name, ARCHIVED_PATH, RESEND_TIMEOUT_S)
                    self._progress = progress

    async def _wait_until(self, predicate: Callable[[], bool]) -> None:
        waiters, attempt_count = self._replica.waiters, self._attempt_count
        waiters.notify_topic("writer")
        while self._is_enabled and not predicate():
            self._reader.require_available()
            if self._failed_attempt > attempt_count and self.failure:
                message = f"the log has this, but a restore would lose it: {self.failure}"
                raise RefusedError(ErrorCode.UNAVAILABLE, message)
            await waiters.wait_for_topic("archived", CHECK_INTERVAL_S)

    def _get_progress(self) -> Progress:
        pool = self._replica.machine.pool
        return Progress(pool.next_round_number, pool.storage_version, pool.final_round_number)

    def _is_state_requested(self) -> bool:
        is_behind = self._state_index < self._required_state_index
        return is_behind or self._state_attempt < self._required_state_attempt

    def _is_state_outdated(self) -> bool:
        return self._is_state_requested() or self._progress != self._get_progress()

    def _is_opening_blocked(self) -> bool:
        machine = self._replica.machine
        is_behind = self._progress.next_round_number < machine.pool.next_round_number
        return is_behind and machine.get_opening() is None

    async def _wait_until_due(self) -> None:
        """Unless a request waits, let clients fetch the model of a round that has just ended."""
        replica, due_time = self._replica, math.inf
        while True:
            is_requested = (
                self._is_state_requested() or self._ledger_version < self._required_ledger_version
            )
            if is_requested or self._is_opening_blocked() or self.failure:
                due_time = 0
            elif self._is_state_outdated():
                delay_s = min(ARCHIVE_DELAY_S, replica.machine.parameters.commit_window_ms / 4000)
                delay_s *= 1 if replica.writer == self._name else 2  # the writer uploads the round
                opening_time = replica.publication_end_time + LOG_CYCLE_S
                due_time = min(due_time, max(time.monotonic() + delay_s, opening_time))
            wait_s = due_time - time.monotonic()
            if wait_s <= 0 and self._can_upload():
                return
            await replica.waiters.wait_for_topic(
                "writer", wait_s if 0 < wait_s < math.inf else None
            )

    def _can_upload(self) -> bool:
        """A replica that is not verified against the log may be from before a restore."""
        replica = self._replica
        is_valid = self._reader.is_replica_verified and not replica.has_unconfirmed_round
        return is_valid and replica.position.index > 0 and bool(replica.machine.pool.storage_nodes)

    def _follow_storage_nodes(self) -> None:
        machine = self._replica.machine
        if self._storage_version != machine.pool.storage_version:
            self._storage_version = machine.pool.storage_version
            self._storage.set_nodes(machine.pool.storage_nodes)
            self._storage.peer_token = machine.get_storage_keys().peer_token  # gives priority
        self._storage.health.down_names = frozenset(machine.get_down_storage_nodes())
        self._writer.replica_count = machine.pool.parameters.replica_count

    async def _upload_changes(self) -> None:
        self._follow_storage_nodes()
        archived = formats.parse_progress((await self._writer.list_holders()).get(STATE_SLOT, "0"))
        if archived > self._get_progress():
            await self._reader.wait_for_barrier()
        if archived > self._get_progress():
            raise RefusedError(
                ErrorCode.UNAVAILABLE,
                f"the archive reaches round {archived.next_round_number - 1} and is ahead of the "
                f"log: {LOST_LOG_MESSAGE}; run `hearthline pool restore`",
            )
        if self._replica.has_unconfirmed_round:
            await self._reader.wait_for_barrier()
        if self._storage_version != self._replica.machine.pool.storage_version:
            return  # the next attempt lists the new nodes
        if self._is_state_outdated() or archived < self._progress:  # storage has lost it
            await self._upload_state(archived)
        else:
            await self._upload_addresses()

    async def _upload_state(self, archived: Progress) -> None:
        """Store every object that the replica's state refers to, and then that state."""
        replica, writer, machine = self._replica, self._writer, self._replica.machine
        progress, index, pool = self._get_progress(), replica.position.index, machine.pool
        opening, settlement_count = machine.get_opening(), len(pool.settled_rounds)
        ledger_version = replica.database.ledger_version
        retired_keys = {
            key
            for key, stake in pool.stakes.items()
            if (stake.unconfirmed or stake).release_round is not None
        }
        state = StateObject(
            progress=progress,
            unix_time_s=time.time(),
            genesis_json=self._pool.genesis_json,
            config_toml=self._config_toml,
            storage_nodes=pool.storage_nodes,
            write_quorum=writer.write_quorum,
            machine_state=msgspec.msgpack.encode(pool),
            may_lack_settlements=replica.may_lack_settlements,
            open_round=OpenRound(
                machine.count_undisclosed_batches(), opening.validators if opening else ()
            ),
            # The last argument, because the replica advances during the query.
            ledger=await replica.database.run_query(
                formats.read_ledger_index, progress.final_round_number, settlement_count
            ),
        )
        await self._upload_ledger(state.ledger, archived)
        await synchronize_file_objects(writer, self._file_objects)
        await archive_private_files(writer, self._pool.path, min_copy_count=1)
        name = ObjectName(STATE_SLOT, progress.format_version(index))
        await writer.store_object(name, content := msgspec.msgpack.encode(state))
        if self._membership != (membership := (progress.storage_version, state.write_quorum)):
            await self._update_former_holders(name, content)
        self._membership, self._holder_urls = membership, writer.list_holder_urls(STATE_SLOT)
        self._progress, self._state_index, self._ledger_version = progress, index, ledger_version
        self._settlement_count, self._retired_keys = settlement_count, retired_keys
        self._state_attempt = self._attempt_count

    async def _update_former_holders(self, name: ObjectName, content: bytes) -> None:
        """Their last state names the former nodes and quorum, so a restore would trust it.

        The pool may no longer list them, and they may be the nodes that have failed.
        """
        nodes = [StorageNode(url, url) for url in self._holder_urls]
        storage = StorageTransport(nodes, None, self._peers.session)
        client = ArchiveClient(storage, self._pool.secret)
        data = await asyncio.to_thread(client.cipher.encrypt_object, name, content)

        async def write_state(node: StorageNode) -> None:
            with suppress(*REQUEST_ERRORS):
                await client.write_object(node.name, name, data)

        await asyncio.gather(*map(write_state, nodes))

    async def _upload_ledger(self, ledger: formats.LedgerIndex, archived: Progress) -> None:
        """A round of an earlier state needs only one copy here; `run_repairs` adds the others."""
        writer, run_query = self._writer, self._replica.database.run_query
        for number, slot in ledger.round_slots.items():
            min_count = 1 if number <= archived.final_round_number else writer.write_quorum
            if writer.count_copies(name := ObjectName(slot)) < min_count:
                content = await run_query(formats.encode_round_object, number, is_bulk=True)
                await writer.store_object(name, content)
        for number, slot in enumerate(ledger.settlement_slots, 1):
            if writer.count_copies(name := ObjectName(slot)) < writer.write_quorum:
                content = await run_query(formats.read_settlement_json, number, is_bulk=True)
                await writer.store_object(name, content)

    async def _upload_addresses(self) -> None:
        """Anyone can set an address at any time, so that must not upload the whole state."""
        database, number = self._replica.database, self._progress.final_round_number
        version = database.ledger_version
        name = ObjectName(
            ADDRESSES_SLOT, self._progress.format_version(self._replica.position.index)
        )
        changes = await database.run_query(formats.read_address_changes, number, number)
        await self._writer.store_object(name, msgspec.msgpack.encode(changes))
        self._ledger_version = version
