"""Writes a replica's checkpoint, log segments and head to the log archive."""

import asyncio
import math
import time
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import aiohttp
import msgspec

from hearthline.client.failover import REQUEST_ERRORS
from hearthline.client.log_archive import ArchiveClient, ArchiveWriter
from hearthline.client.private_files import (
    FILE_SLOT_PREFIX,
    archive_private_files,
    synchronize_file_objects,
)
from hearthline.client.storage_transport import StorageTransport
from hearthline.client.wire import LOST_LOG_MESSAGE
from hearthline.coordinator import log_archive_formats as formats
from hearthline.coordinator.log_archive_formats import (
    CheckpointObject,
    HeadObject,
    Progress,
    SettlementIndex,
    get_progress,
)
from hearthline.coordinator.log_reader import LogReader
from hearthline.coordinator.replica import Replica
from hearthline.pool.archived_versions import write_archived_version
from hearthline.pool.directory import PoolDirectory
from hearthline.pool.log_archive import (
    CHECKPOINT_SLOT,
    FIRST_VERSION,
    STATE_SLOT,
    STORAGE_VERSIONS_PER_ROUND,
    LogVersion,
    ObjectDirectory,
    ObjectName,
    Requirements,
    find_missing_requirement,
    find_sealed_index,
    format_segment_slot,
    list_segments,
    read_requirements,
)
from hearthline.protocol.crypto import PublicKey
from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.protocol.genesis import StorageNode

MAX_INLINE_SIZE = 2**16  # of the records that a head repeats; more become a segment
# One larger write is faster than two in a row.
MAX_URGENT_INLINE_SIZE = 2**20
MAX_SEGMENT_COUNT = 256  # after which a pool without rounds uploads a checkpoint

_FILE_COPIES_DIRECTORY = "operator-files"


class ArchivedEffects(NamedTuple):
    """What a restore is known to keep."""

    log_index: int = 0
    progress: Progress = Progress()
    ledger_version: int = -1  # up to which it has the payout addresses
    settlement_count: int = 0
    retired_keys: frozenset[PublicKey] = frozenset()


class LogUploader:
    """`upload_checkpoint` may run concurrently with one call of the other methods."""

    def __init__(
        self,
        pool: PoolDirectory,
        name: str,
        replica: Replica,
        reader: LogReader,
        session: aiohttp.ClientSession,
        data_directory: Path,
    ) -> None:
        self.effects = ArchivedEffects()
        self.sealed_index = 0  # up to which the checkpoint and the segments have the log
        self.listing_time = -math.inf
        self._pool = pool
        self._name = name
        self._config_toml = pool.config_path.read_bytes()
        self._replica = replica
        self._reader = reader
        self._session = session
        self._storage = StorageTransport((), None, session)
        self._storage_version: int | None = None  # of the nodes in `_storage`
        self._listed_version: int | None = None  # the storage version of the last listing
        self._client = ArchiveClient(self._storage, pool.secret)
        self._writer = ArchiveWriter(self._client, 1, omits_rounds=True)
        self._checkpoint_writer = ArchiveWriter(self._client, 1)
        self._checkpoint_lock = asyncio.Lock()
        self._checkpoint_progress = Progress()  # of the last that this process found or stored
        self._segment_count = 0
        self._round_slots: dict[int, str] = {}  # as of the last repair
        # Copies of the operator's files, for an archive that loses them.
        self._file_objects = ObjectDirectory(data_directory, _FILE_COPIES_DIRECTORY)
        self._settlements = SettlementIndex([], [])
        self._membership: tuple[int, int] | None = None  # (storage version, write quorum)
        self._holder_urls: set[str] = set()  # of the nodes that had a head under `_membership`

    @property
    def is_checkpoint_due(self) -> bool:
        """Whether the replica's checkpoint would replace a round's log or many segments."""
        start = self._replica.tail.start
        has_round = start.progress.final_round_number > self._checkpoint_progress.final_round_number
        return has_round or self._segment_count > MAX_SEGMENT_COUNT

    def create_writer(self) -> ArchiveWriter:
        """Return a writer for the current storage nodes, with its own listing."""
        self._follow_storage_nodes()
        return ArchiveWriter(self._client, self._replica.machine.pool.parameters.replica_count)

    async def list_archive(self, max_age_s: float) -> None:
        """List the holders, unless the last listing is recent. It decides the following uploads."""
        version = self._replica.machine.pool.storage_version
        if time.monotonic() - self.listing_time >= max_age_s or version != self._listed_version:
            self.listing_time, start_time = -math.inf, time.monotonic()
            await self._list_holders(self._writer)
            self.listing_time, self._listed_version = start_time, version

    async def seal_records(self, max_size: int) -> None:
        """Upload the log as segments, until at most `max_size` bytes of its end are in none."""
        replica, tail = self._replica, self._replica.tail
        index = self._find_sealed_index()
        if index is None or index < min(tail.first_index - 1, tail.start.log_index):
            await self.upload_checkpoint()
            await self.list_archive(0)
            if (index := self._find_sealed_index()) is None:
                raise RefusedError(ErrorCode.UNAVAILABLE, "no listed storage node has a checkpoint")
        self.sealed_index, last_index = index, tail.last_index
        while index < last_index and tail.compute_size(index) > max_size:
            if index + 1 >= tail.first_index:
                records = tail.list_records(index)
            else:
                records = await replica.database.run_reserved_query(
                    "internal", formats.read_records, index
                )
            if not records:
                raise RefusedError(ErrorCode.UNAVAILABLE, f"log record {index + 1} is not stored")
            slot = format_segment_slot(index + 1, index := records[-1].position.index)
            name = ObjectName(slot, self._format_version(self._get_progress(), index))
            await self._writer.store_object(name, msgspec.msgpack.encode(records), is_urgent=True)
            self.sealed_index = index

    async def upload_head(self, *, is_urgent: bool) -> bool:
        """Store every object that the replica's position depends on, and then a head for it.

        If `is_urgent`, a round waits, so this waits for no private file and not for the bucket.
        Return False if the storage nodes have changed since the last listing.
        """
        replica, writer = self._replica, self._writer
        if not is_urgent:
            await self._upload_files(writer)
        await self.seal_records(MAX_URGENT_INLINE_SIZE if is_urgent else MAX_INLINE_SIZE)
        if replica.has_unconfirmed_round:
            await self._reader.wait_for_barrier()
        if self.sealed_index + 1 < replica.tail.first_index:
            raise RefusedError(ErrorCode.UNAVAILABLE, "the log grows faster than it is uploaded")
        if self._listed_version != replica.machine.pool.storage_version:
            return False
        position, pool, effects = replica.position, replica.machine.pool, self.read_effects()
        records, storage_nodes = replica.tail.list_records(self.sealed_index), pool.storage_nodes
        if len(self._settlements.slots) != effects.settlement_count:
            self._settlements = await replica.database.run_query(
                formats.read_settlement_index, effects.settlement_count
            )
        await self._upload_settlements(writer, self._settlements.slots)
        head = HeadObject(
            unix_time_s=time.time(),
            genesis_json=self._pool.genesis_json,
            config_toml=self._config_toml,
            storage_nodes=storage_nodes,
            write_quorum=writer.write_quorum,
            position=position,
            records=records,
            settlements=self._settlements,
        )
        name = ObjectName(STATE_SLOT, self._format_version(effects.progress, position.index))
        slots = _list_file_slots(writer) + self._settlements.slots
        requirements = Requirements(slots, self.sealed_index)
        data = await asyncio.to_thread(
            self._client.cipher.encrypt_object, name, msgspec.msgpack.encode(head), requirements
        )
        await writer.store_encrypted_object(name, data, is_urgent=is_urgent)
        if self._membership != (
            membership := (effects.progress.storage_version, head.write_quorum)
        ):
            await self._update_former_holders(name, data)
        self._membership, self._holder_urls = membership, writer.list_holder_urls(STATE_SLOT)
        if not is_urgent:  # such a head follows each urgent one
            version = effects.progress.format_version(position.index)
            await asyncio.to_thread(write_archived_version, self._pool.path, self._name, version)
        self.add_effects(effects)
        return True

    def add_effects(self, effects: ArchivedEffects) -> None:
        """Record that the archive has `effects`. A peer's upload can overtake this node's."""
        if effects.log_index >= self.effects.log_index:
            self.effects = effects

    async def upload_checkpoint(self) -> None:
        """Store the ledger up to the replica's checkpoint, and then that, unless it is archived."""
        async with self._checkpoint_lock:
            writer, run_query = self._checkpoint_writer, self._replica.database.run_query
            start, versions = self._replica.tail.start, await self._list_holders(writer)
            version = self._format_version(start.progress, start.log_index)
            name = ObjectName(CHECKPOINT_SLOT, version)
            if writer.count_copies(name) < writer.write_quorum:
                ledger = await run_query(
                    formats.read_ledger_index,
                    start.progress.final_round_number,
                    start.settlement_count,
                )
                archived = formats.parse_progress(versions.get(CHECKPOINT_SLOT, FIRST_VERSION))
                await self._upload_rounds(writer, ledger.round_slots, archived.final_round_number)
                await self._upload_settlements(writer, ledger.settlement_slots)
                content = msgspec.msgpack.encode(CheckpointObject(start.checkpoint, ledger))
                slots = [*ledger.round_slots.values(), *ledger.settlement_slots]
                await writer.store_object(
                    name, content, Requirements(slots + _list_file_slots(writer))
                )
            self._checkpoint_progress, self._segment_count = start.progress, 0

    async def replace_lost_rounds(self, writer: ArchiveWriter) -> None:
        """Store each round of the listed checkpoint that no listed node has."""
        version = writer.list_latest_versions().get(CHECKPOINT_SLOT, FIRST_VERSION)
        number = formats.parse_progress(version).final_round_number
        if number not in self._round_slots:
            query, database = formats.read_round_slots, self._replica.database
            self._round_slots = await database.run_reserved_query("internal", query, number)
        await self._upload_rounds(writer, self._round_slots, number)

    def read_effects(self) -> ArchivedEffects:
        """Return what a head at the replica's position would keep."""
        replica, pool = self._replica, self._replica.machine.pool
        return ArchivedEffects(
            replica.position.index,
            get_progress(pool),
            replica.database.ledger_version,
            len(pool.settled_rounds),
            frozenset(
                key
                for key, stake in pool.stakes.items()
                if (stake.unconfirmed or stake).release_round is not None
            ),
        )

    def _get_progress(self) -> Progress:
        return get_progress(self._replica.machine.pool)

    def _format_version(self, progress: Progress, log_index: int) -> str:
        return f"{progress.format_version(log_index)}-{self._replica.log_id}"

    def _follow_storage_nodes(self) -> None:
        machine = self._replica.machine
        if self._storage_version != machine.pool.storage_version:
            self._storage_version = machine.pool.storage_version
            self._storage.set_nodes(machine.pool.storage_nodes)
            self._storage.peer_token = machine.get_storage_keys().peer_token  # gives priority
        self._storage.health.down_names = frozenset(machine.get_down_storage_nodes())

    async def _list_holders(self, writer: ArchiveWriter) -> dict[str, str]:
        """Return the latest version of each slot; refuse if a lost log has written them."""
        self._follow_storage_nodes()
        writer.replica_count = self._replica.machine.pool.parameters.replica_count
        versions = await writer.list_holders()
        if self._find_lost_version(versions, writer.bucket_version):
            await self._reader.wait_for_barrier()
        if version := self._find_lost_version(versions, writer.bucket_version):
            location = "in the bucket " if version not in versions.values() else ""
            last_round = formats.parse_progress(version).next_round_number - 1
            raise RefusedError(
                ErrorCode.UNAVAILABLE,
                f"the archive {location}reaches round {last_round} and is ahead of the log: "
                f"{LOST_LOG_MESSAGE}; run `hearthline pool restore`",
            )
        return versions

    def _find_lost_version(self, versions: dict[str, str], bucket_version: str) -> str | None:
        """Return an archived version that the replica neither includes nor was restored from."""
        own = LogVersion.from_text(self._format_version(self._get_progress(), 0))
        if bucket_version and own.is_fork_of(LogVersion.from_text(bucket_version)):
            return bucket_version
        candidates = (versions.get(STATE_SLOT), versions.get(CHECKPOINT_SLOT), bucket_version)
        return next((item for item in candidates if item and self._is_ahead(item)), None)

    def _is_ahead(self, version: str) -> bool:
        """Another log must be behind the replica's start; else no checkpoint could replace it."""
        is_same_log = LogVersion.from_text(version).log_id == self._replica.log_id
        if is_same_log:
            return formats.parse_progress(version) > self._get_progress()
        return formats.parse_progress(version) >= self._replica.tail.start.progress

    def _find_sealed_index(self) -> int | None:
        """A segment of another process counts only with a quorum: its upload may have failed."""
        writer, log_id = self._writer, self._replica.log_id
        versions = writer.list_latest_versions()
        checkpoint = LogVersion.from_text(versions.get(CHECKPOINT_SLOT, FIRST_VERSION))
        storage_version = self._replica.tail.start.progress.storage_version
        if checkpoint.storage_version + STORAGE_VERSIONS_PER_ROUND <= storage_version:
            return None  # a restore has followed; one by an earlier release keeps `log_id` 0
        segments = list_segments(versions, log_id)
        self._segment_count = len(segments)
        durable_segments = [
            item
            for item in segments
            if item.last_index <= self.sealed_index
            or item.last_index < self._replica.tail.first_index
            or writer.count_copies(item.name) >= writer.write_quorum
        ]
        return find_sealed_index(versions, log_id, durable_segments)

    async def _upload_files(self, writer: ArchiveWriter) -> None:
        await synchronize_file_objects(writer, self._file_objects)
        await archive_private_files(writer, self._pool.path, min_copy_count=1)

    async def _upload_rounds(
        self, writer: ArchiveWriter, slots: dict[int, str], archived_round: int
    ) -> None:
        """A round up to `archived_round` needs only one copy here; repairs add the others."""
        for number, slot in slots.items():
            min_count = 1 if number <= archived_round else writer.write_quorum
            if writer.count_copies(name := ObjectName(slot)) < min_count:
                query, database = formats.encode_round_object, self._replica.database
                await writer.store_object(
                    name, await database.run_reserved_query("internal", query, number)
                )

    async def _upload_settlements(self, writer: ArchiveWriter, slots: list[str]) -> None:
        for number, slot in enumerate(slots, 1):
            min_count = 1 if number <= self.effects.settlement_count else writer.write_quorum
            if writer.count_copies(name := ObjectName(slot)) < min_count:
                query, database = formats.read_settlement_json, self._replica.database
                await writer.store_object(
                    name, await database.run_reserved_query("internal", query, number)
                )

    async def _update_former_holders(self, name: ObjectName, data: bytes) -> None:
        """Their last head names the former nodes and quorum, so a restore would trust it.

        The pool may no longer list them, and they may be the nodes that have failed.
        """
        nodes = [StorageNode(url, url) for url in self._holder_urls]
        client = ArchiveClient(StorageTransport(nodes, None, self._session), self._pool.secret)

        async def write_head(node: StorageNode) -> None:
            with suppress(*REQUEST_ERRORS):
                await client.write_object(node.name, name, data)

        await asyncio.gather(*map(write_head, nodes))


async def is_head_restorable(writer: ArchiveWriter) -> bool:
    """Return whether the listed nodes have a head, and every object that it requires."""
    versions = writer.list_latest_versions()
    name = ObjectName(STATE_SLOT, versions.get(STATE_SLOT, FIRST_VERSION))
    data = await writer.read_intact_object(name)
    return data is not None and not find_missing_requirement(
        name, read_requirements(data), versions
    )


def _list_file_slots(writer: ArchiveWriter) -> list[str]:
    return [slot for slot in writer.list_latest_versions() if slot.startswith(FILE_SLOT_PREFIX)]
