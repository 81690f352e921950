"""Finds the log archive's latest state on storage nodes, on their disks and in a bucket."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable, Mapping
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import NamedTuple

import aiohttp
import msgspec

from hearthline.client.failover import REQUEST_ERRORS
from hearthline.client.log_archive import ArchiveClient
from hearthline.client.storage_transport import StorageTransport
from hearthline.coordinator.log_archive_formats import StateObject
from hearthline.pool.directory import NODES_DIRECTORY
from hearthline.pool.log_archive import (
    LOG_ARCHIVE_DIRECTORY,
    STATE_SLOT,
    ObjectDirectory,
    ObjectName,
    select_latest_versions,
)
from hearthline.pool.object_store import ObjectStoreConfig
from hearthline.protocol.crypto import Digest
from hearthline.protocol.errors import HearthlineError
from hearthline.storage.log_bucket import LogBucket
from hearthline.storage.round_file import read_round_number


class _Copy(NamedTuple):
    """The objects of one storage node, or of the bucket."""

    node_name: str | None
    versions: dict[str, str]
    round_number: int  # the highest that the node has seen
    read_object: Callable[[ObjectName], Awaitable[bytes | None]]
    configured_url: str | None = None  # in pool.toml, of the node whose data directory this is


async def _read_local_object(directory: ObjectDirectory, name: ObjectName) -> bytes | None:
    return await asyncio.to_thread(directory.read_object, name)


class ArchiveSearch:
    """The union of the copies that have been added."""

    def __init__(self, secret: bytes, session: aiohttp.ClientSession) -> None:
        self.bucket: LogBucket | None = None
        self.storage_urls: dict[str, str] = {}  # of the nodes that have answered, by name
        self.failures: dict[str, str] = {}  # by URL
        self._client = ArchiveClient(StorageTransport((), None, session), secret)
        self._copies: list[_Copy] = []

    @property
    def seen_round_number(self) -> int:
        """The highest round that a storage node has seen."""
        return max((copy.round_number for copy in self._copies), default=0)

    def list_versions(self) -> dict[str, str]:
        """Return the highest version of each slot."""
        items = (item for copy in self._copies for item in copy.versions.items())
        return select_latest_versions(ObjectName(*item) for item in items)

    async def add_nodes(self, urls: Iterable[str]) -> None:
        """Add the storage nodes at `urls`, and all nodes that those know."""
        known_urls = self._client.storage.urls

        async def add_node(url: str) -> None:
            try:
                listing = await self._client.list_objects(url)
            except REQUEST_ERRORS as error:
                self.failures[url] = str(error) or type(error).__name__
                return
            read_object = partial(self._client.read_object, url)
            name = listing.node_name
            self._copies.append(_Copy(name, listing.versions, listing.round_number, read_object))
            self.storage_urls[name] = url
            await self.add_nodes(listing.storage_urls.values())

        new_urls = {url.rstrip("/") for url in urls} - known_urls.keys()
        known_urls.update({url: url for url in new_urls})
        await asyncio.gather(*map(add_node, sorted(new_urls)))

    def add_directories(self, pool_path: Path, configured_urls: Mapping[str, str]) -> None:
        """Add the data directories of storage nodes in `pool_path`, which need not be running."""
        for path in sorted(pool_path.glob(f"{NODES_DIRECTORY}/*/{LOG_ARCHIVE_DIRECTORY}")):
            directory, round_number = ObjectDirectory(path.parent), read_round_number(path.parent)
            read_object = partial(_read_local_object, directory)
            name, versions = path.parent.name, directory.list_versions()
            url = configured_urls.get(name)
            self._copies.append(_Copy(name, versions, round_number, read_object, url))

    async def add_bucket(self, config: ObjectStoreConfig, pool_id: Digest | None) -> None:
        """Add the archive in the bucket whose state the secret decrypts, if there is one."""
        for prefix in [pool_id] if pool_id else await LogBucket(config, "").list_pool_ids():
            bucket = LogBucket(config, prefix)
            versions = select_latest_versions(await bucket.list_archive_objects())
            if STATE_SLOT in versions:
                data = await bucket.read_archive_object(
                    name := ObjectName(STATE_SLOT, versions[STATE_SLOT])
                )
                with suppress(HearthlineError):
                    self._client.cipher.decrypt_object(name, data)
                    self._copies.append(_Copy(None, versions, 0, bucket.read_archive_object))
                    self.bucket = bucket
                    return
        self.failures[f"s3://{config.bucket}"] = "it has no archive that the secret decrypts"

    async def find_state(self) -> StateObject | None:
        """Return the latest state, after adding the storage nodes that it lists."""
        name, state = None, None
        while (version := self.list_versions().get(STATE_SLOT)) and name != (STATE_SLOT, version):
            name = ObjectName(STATE_SLOT, version)
            state = msgspec.msgpack.decode(await self.read_object(name), type=StateObject)
            await self.add_nodes(node.url for node in state.storage_nodes)
        return state

    def describe_doubt(
        self, state: StateObject, seen_round_number: int, *, trusts_bucket: bool = False
    ) -> str | None:
        """Return why the pool may have archived a later state than `state`; else None.

        The bucket lags while it fails, so it replaces the nodes only with `trusts_bucket`.
        """
        next_round_number = state.progress.next_round_number
        if (
            seen_round_number := max(seen_round_number, self.seen_round_number)
        ) > next_round_number:
            return f"it ends before round {next_round_number}, but {seen_round_number} has opened"
        # A node that has seen no round has a new disk, so it does not vouch for its former one.
        # Nor does the directory that a node has left behind when it moved to another URL.
        urls = {node.name: node.url for node in state.storage_nodes}
        names = {
            copy.node_name
            for copy in self._copies
            if (copy.round_number or copy.versions or next_round_number == 1)
            and copy.configured_url in (None, urls.get(copy.node_name or ""))
        }
        missing_nodes = [node for node in state.storage_nodes if node.name not in names]
        host_count = len({node.host or node.name for node in missing_nodes})
        if host_count >= state.write_quorum and not (self.bucket and trusts_bucket):
            missing_names = ", ".join(node.name for node in missing_nodes[:10])
            return f"storage nodes that are stopped or empty may have had more ({missing_names})"
        return None

    async def read_object(self, name: ObjectName) -> bytes:
        """Return the content of the first intact copy of `name`."""
        for copy in self._copies:
            if copy.versions.get(name.slot) == name.version:
                with suppress(*REQUEST_ERRORS, HearthlineError):
                    if (data := await copy.read_object(name)) is not None:
                        return self._client.cipher.decrypt_object(name, data)
        raise HearthlineError(
            f"no copy of archive object {name} is intact and reachable; check the secret, start "
            "the other storage nodes, or move their log-archive/ away to restore only a backup"
        )
