"""Durable copies of local blobs on other nodes."""

import asyncio
import contextlib
import functools
from collections.abc import AsyncGenerator, Awaitable, Callable, Hashable
from dataclasses import replace

from aiohttp import web

from hearthline.client.failover import FailoverOperation, FailoverPolicy, NodeRequest
from hearthline.client.storage_transport import read_file
from hearthline.protocol.arithmetic.tensors import Buffer
from hearthline.protocol.crypto import Digest
from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.protocol.genesis import BlobRef
from hearthline.storage import timing
from hearthline.storage.bodies import check_body_size
from hearthline.storage.context import NodeContext
from hearthline.storage.store import BlobKind, Location
from hearthline.storage.transfers import TransferQueue
from hearthline.timing import ABANDON_TIMEOUT_S, LOG_TIMEOUT_S, STALL_TIMEOUT_S

_ABANDON_STALL_COUNT = 20

_CopyFunction = Callable[[NodeRequest], Awaitable[None]]


class Replicator:
    """Both sides of a copy."""

    def __init__(self, context: NodeContext, transfers: TransferQueue) -> None:
        self._context = context
        self._transfers = transfers
        self.incomplete_locations: set[Location] = set()  # where a live node missed its copy
        self._list_cached_targets = functools.lru_cache(16)(self._compute_targets)

    def get_update_location(self, round_number: int) -> Location:
        """Return where the updates that this node receives in a round are kept."""
        copyset = self._context.peers.placement.copysets.get(self._context.name, ())
        return Location(BlobKind.UPDATE, round_number, ",".join(copyset))

    def rank_nodes(self, digest: Digest, location: Location) -> list[str]:
        """Return all nodes in the order in which they qualify to hold `digest` of `location`."""
        placement = self._context.peers.placement
        if location.kind is BlobKind.SUM:  # never repaired, so its directory needs no copyset
            location = self.get_update_location(location.round_number)
        if location.copyset:
            return placement.rank_copyset(location.copyset.split(","), location.round_number)
        return placement.rank_nodes(digest)

    def list_targets(self, digest: Digest, location: Location, first_names: list[str]) -> list[str]:
        """Return one node of each host, in the order in which they are sent a copy."""
        peers = self._context.peers
        is_ranked_by_digest = not location.copyset and location.kind is not BlobKind.SUM
        state = (peers.placement, peers.health.list_unhealthy_ranks())
        targets = self._list_cached_targets(
            digest if is_ranked_by_digest else "", location, tuple(first_names), state
        )
        return list(targets)

    def choose_nodes(self, blob: BlobRef, location: Location, first_names: list[str]) -> list[str]:
        """Return the targets, with avoided nodes only as far as the write quorum needs them."""
        context = self._context
        names = self.list_targets(blob.digest, location, first_names)
        has_slow_link = context.is_slow and not context.store.disk.is_slow
        skipped_names = context.peers.health.avoided_names - set(first_names[:has_slow_link])
        names.sort(key=skipped_names.__contains__)
        return names[: max(len(set(names) - skipped_names), context.write_quorum)]

    async def store_copies(
        self, blob: BlobRef, location: Location, *, is_cached: bool = False, is_urgent: bool = False
    ) -> BlobRef:
        """Fsync the local `blob` on `replica_count` hosts, and return it with these holders.

        Set `is_cached` if the other nodes probably have the bytes.
        """
        own_names = [self._context.name] if self._context.is_member and not is_cached else []
        names = self.choose_nodes(blob, location, own_names)
        store_copy = functools.partial(self._store_copy, blob, location, is_cached)
        holders = await self.run_copies(blob, location, names, store_copy, is_urgent)
        return BlobRef(blob.digest, blob.size, holders)

    async def run_copies(
        self,
        blob: BlobRef,
        location: Location,
        names: list[str],
        store_copy: _CopyFunction,
        is_urgent: bool = False,
    ) -> tuple[str, ...]:
        """Return the `replica_count` of `names` for which `store_copy` has succeeded.

        A write quorum suffices if no further node responds. Set `is_urgent` if a deadline leaves
        no time for a stalled node.
        """
        context, peers = self._context, self._context.peers
        count = min(context.parameters.replica_count, len(names))
        stall_timeout_s = self.compute_stall_timeout_s(blob)
        if context.write_quorum < count and not is_urgent:  # a slow node must not cost a copy
            stall_timeout_s += context.parameters.storage_timeout_ms / 1000
            # On full links, a substitute or a repair would only send the same bytes again.
            stall_timeout_s += ABANDON_TIMEOUT_S * self._transfers.ingress.is_link_full
        policy = _build_policy(stall_timeout_s, count, context.write_quorum)
        policy = replace(policy, is_urgent=is_urgent, sites=peers.placement.sites)
        holders = await self._run_attempts(blob, names, policy, store_copy)
        if len(holders) < context.parameters.replica_count:
            live_names = set(self.list_targets(blob.digest, location, [])) - peers.health.down_names
            if len(holders) < max(count, len(live_names)):
                self.incomplete_locations.add(location)
        return tuple(sorted(holders, key=names.index))

    async def copy_blob(
        self,
        blob: BlobRef,
        location: Location,
        names: list[str],
        count: int = 1,
        min_count: int = 1,
    ) -> list[str]:
        """Store the local `blob` on the first `count` of `names` that respond, and return them."""
        policy = _build_policy(self.compute_stall_timeout_s(blob), count, min_count)
        store_copy = functools.partial(self._store_copy, blob, location, True)
        return await self._run_attempts(blob, names, policy, store_copy)

    def _compute_targets(
        self, digest: Digest, location: Location, first_names: tuple[str, ...], state: Hashable
    ) -> list[str]:
        """`state` is only for the cache: it changes with the placement and the nodes' health."""
        peers = self._context.peers
        names = self.rank_nodes(digest, location)
        if location.kind is BlobKind.UPDATE:
            names = [*peers.placement.list_receivers(location.copyset.split(",")), *names]
        names = peers.health.sort_nodes([*first_names, *names])
        return peers.health.sort_nodes(peers.placement.spread_nodes(names))

    def compute_stall_timeout_s(self, blob: BlobRef) -> float:
        """Return for how long a copy of `blob` may make no progress."""
        return STALL_TIMEOUT_S + 2 * self._context.compute_transfer_s(blob.size)

    async def _run_attempts(
        self, blob: BlobRef, names: list[str], policy: FailoverPolicy, store_copy: _CopyFunction
    ) -> list[str]:
        async def run_attempt(attempt: NodeRequest) -> str:
            try:
                await store_copy(attempt)
            except RefusedError as error:
                if error.code is ErrorCode.MALFORMED:
                    self._context.store.add_suspect(blob.digest)
                raise RefusedError(ErrorCode.UNAVAILABLE, str(error)) from error
            return attempt.name

        operation = FailoverOperation(names, run_attempt, policy, self._context.peers.health)
        return await operation.collect_results(f"{policy.min_count} copies of blob {blob.digest}")

    async def receive_blob(
        self, request: web.Request, blob: BlobRef, location: Location, trailer_size: int = 0
    ) -> bytes:
        """Store the start of the body of `request`, which must be `blob`, and return the rest."""
        check_body_size(request, size := blob.size + trailer_size)
        store, trailer = self._context.store, b""
        with store.disk.create_partial_file(blob.size) as file:
            async with contextlib.aclosing(self._transfers.read_chunks(request, size)) as chunks:
                async for chunk in chunks:
                    trailer += chunk[(missing_size := blob.size - file.size) :]
                    file.append(chunk[:missing_size])
                    if file.size < blob.size:  # else `add_file` writes the buffer
                        await file.drain()
            if (digest := file.get_blob().digest) != blob.digest:
                message = f"the body has digest {digest}, expected {blob.digest}"
                raise RefusedError(ErrorCode.MALFORMED, message)
            await store.add_file(file, location)
        return trailer

    async def retain_blob(self, digest: Digest, location: Location) -> bool:
        """Fsync an intact local copy of `digest` at `location`; return False if there is none.

        A candidate is awaited while this node may still build it, which is faster than a copy.
        """
        context, store, idle_s = self._context, self._context.store, 0.0
        is_candidate = location.kind is BlobKind.CANDIDATE
        while is_candidate and store.get_path(digest) is None and idle_s < timing.STATUS_LAG_S:
            context.is_build_awaited = context.build_lock.locked()
            idle_s += 0 if context.is_build_awaited else timing.TRANSFER_POLL_S
            await asyncio.sleep(timing.TRANSFER_POLL_S)
        if is_retained := await store.retain_blob(digest, location):
            await store.sync_blob(digest)
        return is_retained

    async def keep_copy(
        self, name: str, blob: BlobRef, location: Location, is_cached: bool
    ) -> bool:
        """Fsync the file that the node `name` has of `blob`; return False if it needs the bytes."""
        if name != self._context.name:
            route = _build_route(blob, location)
            return is_cached and await self._context.peers.send_request(name, "POST", route, bool)
        if not is_cached:
            await self._context.store.sync_blob(blob.digest)
        elif not await self.retain_blob(blob.digest, location):
            raise RefusedError(ErrorCode.UNAVAILABLE, f"the copy of {blob.digest} is lost")
        return True

    async def _store_copy(
        self, blob: BlobRef, location: Location, is_cached: bool, attempt: NodeRequest
    ) -> None:
        if await self.keep_copy(attempt.name, blob, location, is_cached):
            return
        path, ingress = self._context.store.get_whole_file(blob.digest), self._transfers.ingress
        attempt.record_progress(ingress.priority_s)  # either node may pause the copy

        async def read_chunks() -> AsyncGenerator[Buffer, None]:
            chunks = self._transfers.pace_chunks(read_file(path, 0, blob.size), blob.size)
            async with contextlib.aclosing(chunks):
                async for chunk in chunks:
                    attempt.record_progress(ingress.priority_s)
                    yield chunk

        route = _build_route(blob, location)
        await self._context.peers.put_chunks(attempt, route, read_chunks(), blob.size, type(None))


def encode_location(location: Location) -> str:
    """Return the query parameters that name `location`."""
    query = f"kind={location.kind.value}&round_number={location.round_number}"
    return f"{query}&copyset={location.copyset}"


def _build_route(blob: BlobRef, location: Location) -> str:
    return f"/internal/v1/replicas/{blob.digest}?{encode_location(location)}"


def _build_policy(stall_timeout_s: float, count: int, min_count: int) -> FailoverPolicy:
    return FailoverPolicy(
        stall_timeout_s,
        _ABANDON_STALL_COUNT * stall_timeout_s,
        LOG_TIMEOUT_S,  # peers learn of a new peer token at different times
        required_count=count,
        min_count=min_count,
    )
