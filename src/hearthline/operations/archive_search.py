"""Finds the log archive's latest state on storage nodes, on their disks and in a bucket."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable, Mapping
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import NamedTuple

import aiohttp

from hearthline.client.failover import REQUEST_ERRORS
from hearthline.client.log_archive import ArchiveClient, ArchiveListing
from hearthline.client.storage_transport import StorageTransport
from hearthline.coordinator.log_archive_formats import (
    HeadObject,
    Progress,
    StateObject,
    decode_state_slot,
    parse_progress,
)
from hearthline.coordinator.log_replay import replay_archive
from hearthline.pool.directory import NODES_DIRECTORY
from hearthline.pool.log_archive import (
    ADDRESSES_SLOT,
    FENCE_SLOT,
    FIRST_VERSION,
    LOG_ARCHIVE_DIRECTORY,
    STATE_SLOT,
    ObjectDirectory,
    ObjectName,
    select_latest_versions,
)
from hearthline.pool.object_store import ObjectStoreConfig
from hearthline.protocol.crypto import Digest
from hearthline.protocol.errors import HearthlineError
from hearthline.protocol.genesis import StorageNode
from hearthline.storage.log_bucket import LogBucket
from hearthline.storage.round_file import read_round_number


class _Copy(NamedTuple):
    """The objects of one storage node, or of the bucket, whose `node_name` is empty."""

    listing: ArchiveListing
    read_object: Callable[[ObjectName], Awaitable[bytes | None]]
    # Writes an object, and returns the versions that follow the write. None for the bucket.
    write_object: Callable[[ObjectName, bytes], Awaitable[dict[str, str]]] | None = None
    configured_url: str | None = None  # in pool.toml, of the node whose data directory this is


async def _read_local_object(directory: ObjectDirectory, name: ObjectName) -> bytes | None:
    return await asyncio.to_thread(directory.read_object, name)


async def _write_local_object(
    directory: ObjectDirectory, name: ObjectName, data: bytes
) -> dict[str, str]:
    await asyncio.to_thread(directory.write_object, name, data)
    return directory.list_versions()


def _has_run_since(listing: ArchiveListing, state: StateObject) -> bool:
    """Return whether the node still has each state that it acknowledged after `state`."""
    first_number = listing.first_round_number
    is_older = first_number is not None and first_number + 1 < state.progress.next_round_number
    return is_older or listing.has_received_state


def _count_hosts(nodes: Iterable[StorageNode]) -> int:
    return len({node.host or node.name for node in nodes})


class ArchiveSearch:
    """The union of the copies that have been added."""

    def __init__(self, secret: bytes, session: aiohttp.ClientSession) -> None:
        self.bucket: LogBucket | None = None
        self.storage_urls: dict[str, str] = {}  # of the nodes that have answered, by name
        self.failures: dict[str, str] = {}  # by URL
        self._client = ArchiveClient(StorageTransport((), None, session), secret)
        self._copies: list[_Copy] = []
        self._secret = secret
        self._replayed_objects: dict[ObjectName, bytes] = {}  # rounds after the checkpoint

    @property
    def seen_round_number(self) -> int:
        """The highest round that a storage node has seen."""
        return max((copy.listing.round_number for copy in self._copies), default=0)

    @property
    def fenced_round_number(self) -> int:
        """The round with which an earlier restore continued, even if its pool never started."""
        version = self.list_versions().get(FENCE_SLOT, FIRST_VERSION)
        return parse_progress(version).next_round_number

    @property
    def object_store(self) -> ObjectStoreConfig | None:
        """The bucket that a running storage node uses."""
        return next(filter(None, (copy.listing.object_store for copy in self._copies)), None)

    def list_versions(self) -> dict[str, str]:
        """Return the highest version of each slot."""
        items = (item for copy in self._copies for item in copy.listing.versions.items())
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
            self._copies.append(_Copy(listing, read_object, partial(self._write_object, url)))
            self.storage_urls[listing.node_name] = url
            await self.add_nodes(listing.storage_urls.values())

        new_urls = {url.rstrip("/") for url in urls} - known_urls.keys()
        known_urls.update({url: url for url in new_urls})
        await asyncio.gather(*map(add_node, sorted(new_urls)))

    def add_directories(self, pool_path: Path, configured_urls: Mapping[str, str]) -> None:
        """Add the data directories of storage nodes in `pool_path`, which need not be running."""
        for path in sorted(pool_path.glob(f"{NODES_DIRECTORY}/*/{LOG_ARCHIVE_DIRECTORY}")):
            directory, round_number = ObjectDirectory(path.parent), read_round_number(path.parent)
            read_object = partial(_read_local_object, directory)
            write_object, name = partial(_write_local_object, directory), path.parent.name
            listing = ArchiveListing(
                name, directory.list_versions(), round_number, is_original=directory.stamp.is_valid
            )
            self._copies.append(
                _Copy(listing, read_object, write_object, configured_urls.get(name))
            )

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
                    listing = ArchiveListing("", versions, 0)
                    self._copies.append(_Copy(listing, bucket.read_archive_object))
                    self.bucket = bucket
                    return
        self.failures[f"s3://{config.bucket}"] = "it has no archive that the secret decrypts"

    async def find_state(self) -> StateObject | None:
        """Return the latest state, after adding the storage nodes that it lists."""
        name, head = None, None
        while (version := self.list_versions().get(STATE_SLOT)) and name != (STATE_SLOT, version):
            name = ObjectName(STATE_SLOT, version)
            head = decode_state_slot(await self.read_object(name))
            await self.add_nodes(node.url for node in head.storage_nodes)
        if not isinstance(head, HeadObject):
            return head
        state, self._replayed_objects = await replay_archive(
            head, self.list_versions(), self.read_object, self._secret
        )
        return state

    def describe_doubt(self, state: StateObject, *, trusts_disks: bool = False) -> str | None:
        """Return why the copies do not prove that `state` is the latest; else None.

        A later state would be on a write quorum. That can consist of the hosts that do not answer,
        and of one that answers from a rolled-back or replaced disk. The bucket lags while it fails,
        so it only makes up for that disk, as `trusts_disks` does.
        """
        listings, missing_nodes = self._select_listings(state), self._list_missing_nodes(state)
        names, host_count = {listing.node_name for listing in listings}, _count_hosts(missing_nodes)
        missing_names = ", ".join(node.name for node in missing_nodes[:10])
        if host_count >= state.write_quorum:
            return f"storage nodes that are stopped or empty may have had more ({missing_names})"
        names -= {listing.node_name for listing in listings if _has_run_since(listing, state)}
        if names and host_count + 1 >= state.write_quorum and not (self.bucket or trusts_disks):
            return (
                f"a storage node that has stopped since ({', '.join(sorted(names)[:10])}) may have "
                "a rolled-back or replaced disk, and no other holder rules that out"
                + (f" (stopped or empty: {missing_names})" if missing_nodes else "")
            )
        return None

    def may_lack_blobs(self, state: StateObject) -> bool:
        """Return whether the hosts that are stopped or empty can have had all copies of a blob."""
        has_head = any(STATE_SLOT in listing.versions for listing in self._select_listings(state))
        return not has_head or _count_hosts(self._list_missing_nodes(state)) >= state.write_quorum

    def _select_listings(self, state: StateObject) -> list[ArchiveListing]:
        # A node that has seen no round has a new disk, so it does not vouch for its former one.
        # Nor does the directory that a node has left behind when it moved to another URL.
        urls = {node.name: node.url for node in state.storage_nodes}
        is_new_pool = state.progress.next_round_number == 1
        return [
            copy.listing
            for copy in self._copies
            if (copy.listing.round_number or copy.listing.versions or is_new_pool)
            and copy.listing.node_name in urls
            and copy.configured_url in (None, urls[copy.listing.node_name])
        ]

    def _list_missing_nodes(self, state: StateObject) -> list[StorageNode]:
        names = {listing.node_name for listing in self._select_listings(state)}
        return [node for node in state.storage_nodes if node.name not in names]

    def has_original_disks(self, state: StateObject) -> bool:
        """Return whether every storage node of `state` has the very directory that it wrote.

        That rules out a new disk and a copy of the files, but not a snapshot of the device.
        """
        return all(
            any(
                copy.listing.node_name == node.name
                and copy.listing.is_original
                and copy.configured_url in (None, node.url)
                for copy in self._copies
            )
            for node in state.storage_nodes
        )

    async def write_fence(self, progress: Progress) -> bool:
        """Make the storage nodes refuse every state below `progress`.

        Return whether the search is still current: no node has got a later state or address.
        """
        name, versions = ObjectName(FENCE_SLOT, progress.format_version(0)), self.list_versions()
        data = self._client.cipher.encrypt_object(name, b"")
        writes = (copy.write_object(name, data) for copy in self._copies if copy.write_object)
        try:
            node_versions = await asyncio.gather(*writes)
        except REQUEST_ERRORS as error:
            message = f"a storage node has failed during the restore ({error}); retry"
            raise HearthlineError(message) from error
        return all(
            item.get(slot, "") <= versions.get(slot, "")
            for item in node_versions
            for slot in (STATE_SLOT, ADDRESSES_SLOT)
        )

    async def _write_object(self, url: str, name: ObjectName, data: bytes) -> dict[str, str]:
        await self._client.write_object(url, name, data)
        return (await self._client.list_objects(url)).versions

    async def read_object(self, name: ObjectName) -> bytes:
        """Return the content of the first intact copy of `name`."""
        if name in self._replayed_objects:
            return self._replayed_objects[name]
        for copy in self._copies:
            if copy.listing.versions.get(name.slot) == name.version:
                with suppress(*REQUEST_ERRORS, HearthlineError):
                    if (data := await copy.read_object(name)) is not None:
                        return self._client.cipher.decrypt_object(name, data)
        raise HearthlineError(
            f"no copy of archive object {name} is intact and reachable; check the secret, start "
            "the other storage nodes, or move their log-archive/ away to restore only a backup"
        )
