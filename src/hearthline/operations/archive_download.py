"""Rebuilds a coordinator's database, its pool.toml and the public files from the log archive."""

import tomllib
from collections import Counter
from collections.abc import Sequence
from contextlib import closing, suppress
from pathlib import Path

import aiohttp
import msgspec
from msgspec.structs import replace

from hearthline.client.storage import StorageClient
from hearthline.compat.replay import load_state
from hearthline.coordinator import log_archive_formats as formats
from hearthline.coordinator.database import Database
from hearthline.coordinator.formats import AddressChange, Checkpoint, Snapshot
from hearthline.coordinator.log_archive_formats import RoundObject, StateObject
from hearthline.coordinator.replication.log import LOG_START
from hearthline.coordinator.round_tables import ArchivedRound
from hearthline.operations.archive_search import ArchiveSearch
from hearthline.pool import directory as layout
from hearthline.pool import files
from hearthline.pool.config import PoolConfig, StorageConfig, convert_config, get_configured_name
from hearthline.pool.config_editing import build_storage_config
from hearthline.pool.coordinator_list import CoordinatorList
from hearthline.pool.log_archive import ADDRESSES_SLOT, FIRST_VERSION, ObjectName
from hearthline.protocol.errors import RefusedError
from hearthline.protocol.genesis import BlobRef, StorageNode
from hearthline.protocol.ledger.settlements import RecordedSettlement
from hearthline.storage.bucket import Bucket


async def download_database(search: ArchiveSearch, state: StateObject, path: Path) -> None:
    """Write the new file `path` with the ledger of `state`, and with `state` as its checkpoint."""
    ledger, address_changes = state.ledger, list(state.ledger.address_changes)
    version = search.list_versions().get(ADDRESSES_SLOT, FIRST_VERSION)
    if formats.parse_progress(version) == state.progress:  # otherwise, `state` has them
        content = await search.read_object(ObjectName(ADDRESSES_SLOT, version))
        address_changes += msgspec.msgpack.decode(content, type=list[AddressChange])
    path.touch(0o600)
    with closing(Database(path, state.pool_id)) as database:
        for slot in ledger.round_slots.values():
            content = await search.read_object(ObjectName(slot))
            round_object = msgspec.msgpack.decode(content, type=RoundObject)
            database.add_ledger_change(ArchivedRound.from_json(round_object.record_json))
            database.flush_changes()
            address_changes += round_object.address_changes
        for slot in ledger.settlement_slots:
            content = await search.read_object(ObjectName(slot))
            database.add_ledger_change(msgspec.json.decode(content, type=RecordedSettlement))
        database.add_snapshot_rows(Snapshot(None, [], address_changes, 0, ledger.write_offs))
        round_number = state.progress.final_round_number
        database.set_checkpoint(
            Checkpoint(LOG_START, round_number, state.machine_state, {}, state.may_lack_settlements)
        )
        database.flush_changes()


async def download_public_files(
    search: ArchiveSearch, session: aiohttp.ClientSession, blobs: Sequence[BlobRef], directory: Path
) -> None:
    """Write each of `blobs` that `directory` lacks, if a running node or the bucket has it."""
    nodes = [StorageNode(name, url) for name, url in search.storage_urls.items()]
    storage = StorageClient(nodes, session=session, timeout_s=0)
    directory.mkdir(exist_ok=True)
    for blob in blobs:
        if nodes and not (path := directory / blob.digest).exists():
            with suppress(RefusedError):
                await storage.download_blob(BlobRef(blob.digest, blob.size), path)
        if search.bucket and not (directory / blob.digest).exists():
            await _download_from_bucket(search.bucket, blob, directory)


async def _download_from_bucket(bucket: Bucket, blob: BlobRef, directory: Path) -> None:
    if found := await bucket.find_permanent_object(blob.digest):
        with files.create_temporary_file(directory) as path:
            with path.open("wb") as file:
                async for chunk in bucket.read_object(found[0], 0, found[1]):
                    file.write(chunk)
            if files.compute_file_digest(path) == blob.digest:
                files.replace_durably(path, directory / blob.digest)


def _decode_config(state: StateObject) -> PoolConfig:
    table = tomllib.loads(state.config_toml.decode("utf-8-sig"))
    return convert_config(table, f"the archived {layout.CONFIG_FILE}")


def list_rebuilt_nodes(state: StateObject, config: PoolConfig) -> list[str]:
    """Return the storage nodes of `config` that the archived pool.toml lacks, or has elsewhere."""
    urls = {node.name: node.url for node in _decode_config(state).storage}
    return [node.name for node in config.storage if urls.get(node.name) != node.url]


def build_archived_config(state: StateObject, search: ArchiveSearch) -> PoolConfig:
    """Return a coordinator's pool.toml, with the logged parameters and nodes, and their bucket."""
    config = _decode_config(state)
    pool_state = load_state(state.machine_state)[0]
    config = CoordinatorList.from_log(pool_state.membership).update_config(config)
    tables = {node.name: node for node in config.storage}
    process_counts = Counter(map(get_configured_name, state.storage_nodes))

    def build_table(node: StorageNode) -> StorageConfig:
        if (table := tables.get(node.name)) is None or table.url != node.url:
            table = build_storage_config(node.name, node.url)
        return replace(
            table,
            token_version=node.token_version,
            host=node.host or table.host,
            site=node.site or "",
            process_count=process_counts[node.name],
        )

    object_store = config.object_store  # only storage nodes need it, so it may be outdated
    if search.bucket and (not object_store or object_store.bucket != search.bucket.config.bucket):
        object_store = search.bucket.config
    nodes = [node for node in state.storage_nodes if node.name in process_counts]
    config = replace(
        config,
        storage=tuple(map(build_table, nodes)),
        parameters=pool_state.parameters,
        object_store=search.object_store or object_store,
    )
    # The log names only shared hosts. Any other node is alone, even if its URL suggests otherwise.
    logged_hosts = {node.name: node.host for node in nodes}
    if any(node.host != logged_hosts.get(node.name, node.host) for node in config.storage_nodes):
        storage = (
            replace(table, host=logged_hosts[table.name] or table.name) for table in config.storage
        )
        config = replace(config, storage=tuple(storage))
    return config
