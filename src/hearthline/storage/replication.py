"""Copies between nodes. The receiver always pulls, so the sender's side is one sendfile call."""

import asyncio
import itertools
import time
from collections.abc import AsyncIterator, Callable, Coroutine, Hashable, Sequence
from dataclasses import dataclass, field
from typing import Any

import aiohttp
import msgspec

from hearthline.client.hedging import Attempt, HedgedOperation, HedgePolicy
from hearthline.protocol.crypto import Digest
from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.protocol.genesis import BlobRef, StorageNode
from hearthline.protocol.placement import find_relay_parent
from hearthline.storage.context import NodeContext
from hearthline.storage.limits import MIN_LINK_BYTES_PER_S
from hearthline.storage.store import BlobKind, Location

_MIN_STALL_TIMEOUT_S = 0.15
_MIN_GRACE_S = 0.1
_MAX_GRACE_S = 8.0
_ABANDON_TIMEOUT_S = 8.0
_SUBSTITUTE_COUNT = 3
_MAX_HEDGED_COPIES = 16
_SLOW_COPY_FACTOR = 3


class ReplicaRequest(msgspec.Struct, frozen=True):
    """Asks a node to hold a verified, fsynced copy of `blob`, pulled from `source` if needed."""

    blob: BlobRef
    location: Location
    source: StorageNode  # with its URL, since it may have left the pool


@dataclass(eq=False)
class _Copy:
    """A peer's pending copy of one blob."""

    attempt: Attempt
    size: int
    start_s: float = field(default_factory=time.monotonic)
    has_started: bool = False  # whether the peer has begun to pull


class Replicator:
    """Makes local blobs durable on other nodes, and pulls blobs from them."""

    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._shared_tasks: dict[Hashable, asyncio.Task[None]] = {}
        self._copies: dict[Digest, set[_Copy]] = {}
        self._mean_start_delay_s = 0.0
        self._mean_copy_duration_s = 0.0

    async def store_on_quorum(self, blob: BlobRef, location: Location) -> BlobRef:
        """Fsync the local `blob` on a write quorum, and return it with these holders."""
        context, peers = self._context, self._context.peers
        ranking = [name for name in peers.placement.rank_nodes(blob.digest) if name != context.name]
        names = [context.name] * (context.name in peers.urls) + peers.health.sort_nodes(ranking)
        # A live peer starts to pull within a round trip, and only then gets time for the transfer.
        stall_timeout_s = _MIN_STALL_TIMEOUT_S + _SLOW_COPY_FACTOR * self._mean_start_delay_s
        policy = HedgePolicy(
            stall_timeout_s=stall_timeout_s,
            abandon_timeout_s=stall_timeout_s + compute_copy_timeout_s(blob),
            required_count=context.write_quorum,
            max_hedged_operations=_MAX_HEDGED_COPIES,
        )
        operation = HedgedOperation(
            names[: context.write_quorum + _SUBSTITUTE_COUNT],
            lambda attempt: self._store_copy(attempt, blob, location),
            policy,
            peers.health,
        )
        try:
            holders = await operation.collect_results(f"a write quorum of blob {blob.digest}")
        except RefusedError as error:
            raise RefusedError(ErrorCode.UNAVAILABLE, error.refusal.message) from error
        return BlobRef(blob.digest, blob.size, tuple(holders))

    def record_pull(self, digest: Digest) -> None:
        """Note that a peer is reading `digest`, so its copy is making progress."""
        for copy in self._copies.get(digest, ()):
            if not copy.has_started and not copy.attempt.is_hedged:
                delay_s = time.monotonic() - copy.start_s
                self._mean_start_delay_s += (delay_s - self._mean_start_delay_s) / 16
            copy.has_started = True
            copy.attempt.record_progress(self._compute_grace_s(copy.size))

    async def request_replica(
        self, name: str, blob: BlobRef, location: Location, timeout_s: float | None = None
    ) -> None:
        """Have the node `name` store the local `blob` durably."""
        request = ReplicaRequest(blob, location, self._context.node)
        await self._context.peers.send_request(
            name,
            "POST",
            "/internal/v1/replicas",
            type(None),
            data=msgspec.json.encode(request),
            timeout=aiohttp.ClientTimeout(total=timeout_s),
        )

    async def store_replica(self, request: ReplicaRequest) -> None:
        """Serve another node's `request_replica`."""
        blob, source, store = request.blob, request.source, self._context.store
        if source.name not in self._context.peers.urls:
            self._context.peers.departed_urls[source.name] = source.url
        if not await store.retain_blob(blob.digest, request.location):
            await self._run_once(
                request, lambda: self._pull_blob(blob, request.location, [source.name])
            )
        await store.sync_blob(blob.digest)

    async def cache_popular_blob(self, blob: BlobRef, *, searches_all_nodes: bool = False) -> None:
        """Pull `blob` through the relay tree, unless it is here. Sources refuse other kinds."""
        context, peers = self._context, self._context.peers
        if context.store.get_path(blob.digest) is not None:
            return
        live_names = peers.rank_live_nodes(blob.digest)
        live_holders = [name for name in blob.holders if name in live_names]
        parent = find_relay_parent(live_names, live_holders, context.name)
        parents = [parent] if parent else []
        names = parents + peers.list_likely_holders(blob) + list(peers.urls) * searches_all_nodes
        names = [name for name in peers.health.sort_nodes(names) if name != context.name]
        location = Location(BlobKind.RELAYED, context.status.round_number)
        await self._run_once(blob, lambda: self._pull_blob(blob, location, names, parents))

    def _compute_grace_s(self, size: int) -> float:
        """Allow for the transfers that share the link, and for the duration of recent copies."""
        transfer_count = len(self._context.store.disk.partial_files) + len(self._copies) + 1
        expected_s = max(
            transfer_count * size / MIN_LINK_BYTES_PER_S,
            _SLOW_COPY_FACTOR * self._mean_copy_duration_s,
        )
        return min(_MIN_GRACE_S + expected_s, _MAX_GRACE_S)

    async def _store_copy(self, attempt: Attempt, blob: BlobRef, location: Location) -> str:
        if attempt.name == self._context.name:
            attempt.record_progress(self._compute_grace_s(blob.size))
            await self._context.store.sync_blob(blob.digest)
            return attempt.name
        copy, copies = _Copy(attempt, blob.size), self._copies.setdefault(blob.digest, set())
        copies.add(copy)
        try:
            await self.request_replica(attempt.name, blob, location)
        finally:
            copies.remove(copy)
            if not copies:
                del self._copies[blob.digest]
        # A node that completes copies about as fast as the others is congested like them, not
        # faulty. Hedging its other copies would only add traffic.
        duration_s = time.monotonic() - copy.start_s
        self._mean_copy_duration_s += (duration_s - self._mean_copy_duration_s) / 16
        if duration_s <= _SLOW_COPY_FACTOR * self._mean_copy_duration_s:
            for other in itertools.chain.from_iterable(self._copies.values()):
                if other.attempt.name == attempt.name:
                    other.attempt.record_progress(self._compute_grace_s(other.size))
        return attempt.name

    async def _run_once(
        self, key: Hashable, operation: Callable[[], Coroutine[Any, Any, None]]
    ) -> None:
        """Share one run of `operation` among concurrent callers with the same `key`."""
        if key not in self._shared_tasks:
            self._shared_tasks[key] = self._context.start_task(operation())
            self._shared_tasks[key].add_done_callback(lambda _: self._shared_tasks.pop(key))
        await asyncio.shield(self._shared_tasks[key])

    async def _pull_blob(
        self, blob: BlobRef, location: Location, names: Sequence[str], parents: Sequence[str] = ()
    ) -> None:
        store = self._context.store

        async def store_chunks(chunks: AsyncIterator[bytes]) -> None:
            with store.disk.create_partial_file(blob.size) as file:
                async for chunk in chunks:
                    file.append(chunk)
                    await file.drain()
                await store.add_file(file, location)

        store.disk.check_writable(blob.size)
        await self._context.peers.read_blob(
            blob,
            names,
            store_chunks,
            relay_names=parents,
            is_for_relay=location.kind is BlobKind.RELAYED,
        )


def compute_copy_timeout_s(blob: BlobRef) -> float:
    """Return the time after which a copy of `blob` to a silent node is abandoned."""
    return _ABANDON_TIMEOUT_S + 12 * blob.size / MIN_LINK_BYTES_PER_S
