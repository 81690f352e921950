"""Durable copies of local blobs on other nodes."""

import asyncio
import contextlib
from collections.abc import AsyncGenerator
from dataclasses import replace
from typing import NamedTuple
from urllib.parse import urlencode

from aiohttp import web

from hearthline.client.failover import FailoverOperation, FailoverPolicy, NodeRequest
from hearthline.client.storage_transport import read_file
from hearthline.protocol.arithmetic.tensors import Buffer
from hearthline.protocol.crypto import Digest, Signed
from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.protocol.genesis import BlobRef
from hearthline.protocol.messages import Reveal
from hearthline.protocol.records import Phase
from hearthline.storage import timing
from hearthline.storage.bodies import check_body_size
from hearthline.storage.context import NodeContext
from hearthline.storage.store import BlobKind, Location
from hearthline.storage.transfers import TransferQueue
from hearthline.timing import LOG_TIMEOUT_S, STALL_TIMEOUT_S

_ABANDON_STALL_COUNT = 20


class StampedReveal(NamedTuple):
    """A reveal whose last byte arrived at the node `receiver` by the pool time `arrival_ms`."""

    message: Signed[Reveal]
    receiver: str
    arrival_ms: int

    @property
    def digest(self) -> Digest:
        """The digest of the update."""
        return self.message.body.digest


class Replicator:
    """Both sides of a copy."""

    def __init__(self, context: NodeContext, transfers: TransferQueue) -> None:
        self._context = context
        self._transfers = transfers
        self.incomplete_locations: set[Location] = set()  # where a live node missed its copy
        self.unlogged_reveals: dict[Digest, StampedReveal] = {}  # each copy of one carries it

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
        names = peers.health.sort_nodes(first_names + self.rank_nodes(digest, location))
        return peers.health.sort_nodes(peers.placement.spread_nodes(names))

    async def store_copies(
        self, blob: BlobRef, location: Location, *, is_cached: bool = False, is_urgent: bool = False
    ) -> BlobRef:
        """Fsync the local `blob` on `replica_count` hosts, and return it with these holders.

        A write quorum suffices if no further node responds. Set `is_cached` if the other nodes
        probably have the bytes, and `is_urgent` if a deadline leaves no time for a stalled node.
        """
        context, peers = self._context, self._context.peers
        own_names = [context.name] if context.is_member and not is_cached else []
        names = self.list_targets(blob.digest, location, own_names)
        live_count = sum(name not in peers.health.down_names for name in names)
        has_slow_link = context.is_slow and not context.store.disk.is_slow
        skipped_names = peers.health.avoided_names - set(own_names * has_slow_link)
        names.sort(key=skipped_names.__contains__)
        names = names[: max(len(set(names) - skipped_names), context.write_quorum)]
        count = min(context.parameters.replica_count, len(names))
        stall_timeout_s = self._compute_stall_timeout_s(blob)
        if context.write_quorum < count and not is_urgent:  # a slow node must not cost a copy
            stall_timeout_s += self._compute_grace_s(names)
        policy = _build_policy(stall_timeout_s, count, context.write_quorum)
        policy = replace(policy, is_urgent=is_urgent, sites=peers.placement.sites)
        holders = await self._run_copies(blob, location, names, policy, is_cached, is_synced=True)
        if len(holders) < max(count, min(context.parameters.replica_count, live_count)):
            self.incomplete_locations.add(location)
        return BlobRef(blob.digest, blob.size, tuple(sorted(holders, key=names.index)))

    async def store_preview(self, blob: BlobRef, location: Location) -> BlobRef:
        """Send the local `blob` to the next member of the copyset, without fsync.

        Validators recompute a lost preview from its update, so no stalled node is awaited.
        """
        context, holders = self._context, [self._context.name]
        names = self.list_targets(blob.digest, location, holders if context.is_member else [])
        names = [name for name in names[: context.parameters.replica_count] if name != context.name]
        names.sort(key=lambda name: (name < context.name, name))  # all members then serve equally
        holders += await self.copy_blob(
            blob, location, names, min_count=0, is_cached=False, is_synced=False
        )
        return BlobRef(blob.digest, blob.size, tuple(holders))

    async def copy_blob(
        self,
        blob: BlobRef,
        location: Location,
        names: list[str],
        count: int = 1,
        min_count: int = 1,
        is_cached: bool = True,
        is_synced: bool = True,
    ) -> list[str]:
        """Store the local `blob` on the first `count` of `names` that respond, and return them."""
        policy = _build_policy(self._compute_stall_timeout_s(blob), count, min_count)
        return await self._run_copies(blob, location, names, policy, is_cached, is_synced)

    def _compute_grace_s(self, names: list[str]) -> float:
        """Return the further wait for a copy beyond the write quorum: less once the round waits."""
        context, status = self._context, self._context.status
        grace_ms = context.parameters.storage_timeout_ms
        if status.phase not in (Phase.COMMIT, Phase.FINAL):
            remaining_ms = status.reveal_deadline_ms - context.coordinator.get_pool_time_ms()
            has_stalled = any(any(context.peers.health.get_rank(name)) for name in names)
            grace_ms = min(grace_ms, max(0 if has_stalled else grace_ms // 3, remaining_ms))
        return grace_ms / 1000

    def _compute_stall_timeout_s(self, blob: BlobRef) -> float:
        return STALL_TIMEOUT_S + 2 * self._context.compute_transfer_s(blob.size)

    async def _run_copies(
        self,
        blob: BlobRef,
        location: Location,
        names: list[str],
        policy: FailoverPolicy,
        is_cached: bool,
        is_synced: bool,
    ) -> list[str]:
        async def run_attempt(attempt: NodeRequest) -> str:
            try:
                if attempt.name == self._context.name:
                    await self._store_own_copy(blob, location, is_cached)
                else:
                    await self._send_copy(attempt, blob, location, is_cached, is_synced)
            except RefusedError as error:
                if error.code is ErrorCode.MALFORMED:
                    self._context.store.add_suspect(blob.digest)
                raise RefusedError(ErrorCode.UNAVAILABLE, str(error)) from error
            return attempt.name

        operation = FailoverOperation(names, run_attempt, policy, self._context.peers.health)
        return await operation.collect_results(f"{policy.min_count} copies of blob {blob.digest}")

    async def receive_blob(
        self, request: web.Request, blob: BlobRef, location: Location, is_synced: bool = True
    ) -> None:
        """Store the body of `request`, which must match `blob`. `is_synced`: an fsync follows."""
        check_body_size(request, blob.size)
        store = self._context.store
        with store.disk.create_partial_file(blob.size if is_synced else 0) as file:
            async with contextlib.aclosing(
                self._transfers.read_chunks(request, blob.size)
            ) as chunks:
                async for chunk in chunks:
                    file.append(chunk)
                    await file.drain()
            if (digest := file.get_blob().digest) != blob.digest:
                message = f"the body has digest {digest}, expected {blob.digest}"
                raise RefusedError(ErrorCode.MALFORMED, message)
            await store.add_file(file, location)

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

    async def _store_own_copy(self, blob: BlobRef, location: Location, is_cached: bool) -> None:
        if not is_cached:
            await self._context.store.sync_blob(blob.digest)
        elif not await self.retain_blob(blob.digest, location):
            raise RefusedError(ErrorCode.UNAVAILABLE, f"the copy of {blob.digest} is lost")

    async def _send_copy(
        self,
        attempt: NodeRequest,
        blob: BlobRef,
        location: Location,
        is_cached: bool,
        is_synced: bool,
    ) -> None:
        peers = self._context.peers
        query = f"kind={location.kind.value}&round_number={location.round_number}"
        query += f"&copyset={location.copyset}&is_synced={is_synced:d}"
        route = f"/internal/v1/replicas/{blob.digest}?{query}"
        if is_cached and await peers.send_request(attempt.name, "POST", route, bool):
            return
        path, ingress = self._context.store.get_whole_file(blob.digest), self._transfers.ingress
        attempt.record_progress(ingress.priority_s)  # either node may pause the copy

        async def read_chunks() -> AsyncGenerator[Buffer, None]:
            chunks = self._transfers.pace_chunks(read_file(path, 0, blob.size), blob.size)
            async with contextlib.aclosing(chunks):
                async for chunk in chunks:
                    attempt.record_progress(ingress.priority_s)
                    yield chunk

        message = None
        if reveal := self.unlogged_reveals.get(blob.digest):
            message = reveal.message
            route += "&" + urlencode({"receiver": reveal.receiver, "arrival_ms": reveal.arrival_ms})
        await peers.put_chunks(attempt, route, read_chunks(), blob.size, type(None), message)


def _build_policy(stall_timeout_s: float, count: int, min_count: int) -> FailoverPolicy:
    return FailoverPolicy(
        stall_timeout_s,
        _ABANDON_STALL_COUNT * stall_timeout_s,
        LOG_TIMEOUT_S,  # peers learn of a new peer token at different times
        required_count=count,
        min_count=min_count,
    )
