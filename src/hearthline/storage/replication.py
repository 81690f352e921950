"""Durable copies of local blobs on other nodes."""

import asyncio
import contextlib
import functools
import time
from collections.abc import AsyncGenerator, AsyncIterator, Hashable
from dataclasses import replace
from typing import NamedTuple

import msgspec
from aiohttp import web

from hearthline import service
from hearthline.client.failover import FailoverOperation, FailoverPolicy, NodeRequest, cancel_task
from hearthline.client.storage_transport import read_file
from hearthline.protocol.arithmetic.tensors import Buffer
from hearthline.protocol.crypto import Digest
from hearthline.protocol.entries import RevealEntry
from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.protocol.genesis import BlobRef
from hearthline.protocol.records import Phase
from hearthline.storage import timing
from hearthline.storage.bodies import check_body_size
from hearthline.storage.context import NodeContext
from hearthline.storage.copy_queues import NodeBacklog, PeerQueue
from hearthline.storage.disk import PartialFile
from hearthline.storage.store import BlobKind, Location
from hearthline.storage.transfers import TransferQueue
from hearthline.timing import LOG_TIMEOUT_S, STALL_TIMEOUT_S

MAX_CONCURRENT_COPIES = 10  # of reveals to one peer; each has a warm connection

_ABANDON_STALL_COUNT = 20
_TRAILER_SIZE = 4096
_NORMAL_BACKLOG_COUNT = 10  # transfers of an update
_LAG_MARGINS_UNTIL_DEADLINE = 4  # a substitute costs a repair, so an early copy can wait longer


class CopiedReveal(NamedTuple):
    """What follows the bytes in the copy of a reveal: all that a replica needs to log it."""

    entry: RevealEntry  # without holders
    receiver: str


class _Copy:
    """One request with a blob. An early one gets its `request` when the reveal is complete."""

    def __init__(self, request: NodeRequest) -> None:
        self.request = request


class RevealCopies:
    """The copies of one reveal, which may begin while it arrives."""

    def __init__(self) -> None:
        self.trailer: asyncio.Future[bytes] = asyncio.Future()
        self.early_copies: dict[str, tuple[_Copy, asyncio.Task[None]]] = {}  # by peer
        self.latest_start_s = 0.0  # when the last copy left its queue

    def set_trailer(self, reveal: CopiedReveal) -> None:
        """Let the copies end. A replica stores nothing without the trailer."""
        self.trailer.set_result(msgspec.json.encode(reveal).ljust(_TRAILER_SIZE))

    def cancel_early_copies(self) -> None:
        """Stop the early copies that `store_copies` has not taken over."""
        while self.early_copies:
            cancel_task(self.early_copies.popitem()[1][1])


class Replicator:
    """Both sides of a copy."""

    def __init__(self, context: NodeContext, transfers: TransferQueue) -> None:
        self._context = context
        self._transfers = transfers
        self.incomplete_locations: set[Location] = set()  # where a live node missed its copy
        self.backlog = NodeBacklog(transfers.ingress.get_read_lag_s)  # of `RevealCopies`
        self._queues: dict[str, PeerQueue] = {}
        self._list_cached_targets = functools.lru_cache(16)(self._compute_targets)

    @property
    def normal_backlog_s(self) -> float:
        """The age that a backlog reaches without overload: copies share the link, and pause."""
        return _NORMAL_BACKLOG_COUNT * self._context.compute_transfer_s(self._context.update_size)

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

    def start_early_copies(
        self, copies: RevealCopies, file: PartialFile, blob: BlobRef, location: Location
    ) -> None:
        """Forward the growing `file`, which will be `blob`, to the peers with a free slot."""

        async def send_copy(copy: _Copy, queue: PeerQueue) -> None:
            async with queue.acquire_slot(copy.request):
                await self._put_replica(copy, blob, location, file.read_chunks(blob.size), copies)

        context = self._context
        names = self._choose_nodes(blob, location, [context.name], is_reveal=True)
        for name in names[: context.parameters.replica_count]:
            if name != context.name and (queue := self._get_queue(name)).admits_early_copy:
                copy = _Copy(NodeRequest(name))
                queue.early_tasks.add(task := asyncio.create_task(send_copy(copy, queue)))
                task.add_done_callback(queue.early_tasks.remove)
                copies.early_copies[name] = (copy, task)

    async def store_copies(
        self,
        blob: BlobRef,
        location: Location,
        *,
        is_cached: bool = False,
        is_urgent: bool = False,
        reveal: RevealCopies | None = None,
    ) -> BlobRef:
        """Fsync the local `blob` on `replica_count` hosts, and return it with these holders.

        A write quorum suffices if no further node responds. Set `is_cached` if the other nodes
        probably have the bytes, and `is_urgent` if a deadline leaves no time for a stalled node.
        """
        context, peers = self._context, self._context.peers
        first_names = [context.name] if context.is_member and (reveal or not is_cached) else []
        if reveal is not None:
            first_names += [name for name in reveal.early_copies if name in peers.urls]
        names = self._choose_nodes(blob, location, first_names, is_reveal=reveal is not None)
        count = min(context.parameters.replica_count, len(names))
        stall_timeout_s = self._compute_stall_timeout_s(blob)
        if context.write_quorum < count and not is_urgent:  # a slow node must not cost a copy
            stall_timeout_s += self._compute_grace_s(names)
        policy = _build_policy(stall_timeout_s, count, context.write_quorum)
        policy = replace(policy, is_urgent=is_urgent, sites=peers.placement.sites)
        holders = await self._run_copies(blob, location, names, policy, is_cached, reveal)
        targets = self.list_targets(blob.digest, location, first_names)
        live_count = len(set(targets) - peers.health.down_names)
        if len(holders) < max(count, min(context.parameters.replica_count, live_count)):
            self.incomplete_locations.add(location)
        return BlobRef(blob.digest, blob.size, tuple(sorted(holders, key=names.index)))

    async def copy_blob(
        self,
        blob: BlobRef,
        location: Location,
        names: list[str],
        count: int = 1,
        min_count: int = 1,
    ) -> list[str]:
        """Store the local `blob` on the first `count` of `names` that respond, and return them."""
        policy = _build_policy(self._compute_stall_timeout_s(blob), count, min_count)
        return await self._run_copies(blob, location, names, policy, True, None)

    def _compute_targets(
        self, digest: Digest, location: Location, first_names: tuple[str, ...], state: Hashable
    ) -> list[str]:
        """`state` is only for the cache: it changes with the placement and the nodes' health."""
        peers = self._context.peers
        names = peers.health.sort_nodes([*first_names, *self.rank_nodes(digest, location)])
        return peers.health.sort_nodes(peers.placement.spread_nodes(names))

    def _choose_nodes(
        self, blob: BlobRef, location: Location, first_names: list[str], is_reveal: bool
    ) -> list[str]:
        """Return the targets, with avoided nodes only as far as the write quorum needs them."""
        context = self._context
        names = self.list_targets(blob.digest, location, first_names)
        has_slow_link = context.is_slow and not context.store.disk.is_slow
        skipped_names = context.peers.health.avoided_names - set(first_names[:has_slow_link])
        if is_reveal:
            lagging_names = self._find_lagging_nodes(blob, names) - set(first_names)
            names.sort(key=lagging_names.__contains__)
        names.sort(key=skipped_names.__contains__)
        return names[: max(len(set(names) - skipped_names), context.write_quorum)]

    def _find_lagging_nodes(self, blob: BlobRef, names: list[str]) -> set[str]:
        """Return the peers that are overloaded, or slower than one of the first `names`."""
        context = self._context
        remaining_s = self._transfers.ingress.get_remaining_s()
        margin_s = min(
            remaining_s / _LAG_MARGINS_UNTIL_DEADLINE, context.parameters.storage_timeout_ms / 1000
        )
        margin_s = max(margin_s, self._compute_stall_timeout_s(blob))
        names = [name for name in names[: context.parameters.replica_count] if name != context.name]
        queues, age_s = list(map(self._get_queue, names)), self.backlog.age_s
        return {
            name
            for name, queue in self._queues.items()
            if queue.is_lagging(queues, margin_s)
            or queue.is_overloaded(age_s, margin_s + self.normal_backlog_s)
        }

    def _get_queue(self, name: str) -> PeerQueue:
        transfer_s = self._context.compute_transfer_s(self._context.update_size)
        slot_count = min(max(2, round(timing.COPY_BACKLOG_S / transfer_s)), MAX_CONCURRENT_COPIES)
        if name not in self._queues or self._queues[name].slot_count != slot_count:
            self._queues[name] = PeerQueue(slot_count)
        return self._queues[name]

    def _compute_grace_s(self, names: list[str]) -> float:
        """Return the further wait for a copy beyond the write quorum: less once the round waits."""
        context, status = self._context, self._context.status
        grace_ms = context.parameters.storage_timeout_ms
        if status.phase not in (Phase.COMMIT, Phase.FINAL):
            remaining_ms = status.reveal_deadline_ms - context.coordinator.get_pool_time_ms()
            has_stalled = any(
                name in names for name, _ in context.peers.health.list_unhealthy_ranks()
            )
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
        reveal: RevealCopies | None,
    ) -> list[str]:
        async def run_attempt(attempt: NodeRequest) -> str:
            try:
                if attempt.name == self._context.name:
                    await self._store_own_copy(blob, location, is_cached)
                elif not (is_cached and await self._retain_replica(attempt.name, blob, location)):
                    await self._send_copy(attempt, blob, location, reveal)
            except RefusedError as error:
                if error.code is ErrorCode.MALFORMED:
                    self._context.store.add_suspect(blob.digest)
                raise RefusedError(ErrorCode.UNAVAILABLE, str(error)) from error
            return attempt.name

        operation = FailoverOperation(names, run_attempt, policy, self._context.peers.health)
        return await operation.collect_results(f"{policy.min_count} copies of blob {blob.digest}")

    async def receive_blob(
        self, request: web.Request, blob: BlobRef, location: Location, is_reveal: bool = False
    ) -> CopiedReveal | None:
        """Store the body of `request`, which must match `blob`, and return a reveal's trailer."""
        check_body_size(request, size := blob.size + is_reveal * _TRAILER_SIZE)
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
            reveal = service.decode_message(trailer, CopiedReveal) if is_reveal else None
            await store.add_file(file, location)
        return reveal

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

    async def _retain_replica(self, name: str, blob: BlobRef, location: Location) -> bool:
        route = _build_route(blob, location)
        return await self._context.peers.send_request(name, "POST", route, bool)

    async def _send_copy(
        self, attempt: NodeRequest, blob: BlobRef, location: Location, reveal: RevealCopies | None
    ) -> None:
        """Send the stored `blob`. The copy of a reveal waits for a slot, unless it began early."""

        async def put_file() -> None:
            chunks = read_file(self._context.store.get_whole_file(blob.digest), 0, blob.size)
            await self._put_replica(_Copy(attempt), blob, location, chunks, reveal)

        attempt.record_progress(self._transfers.ingress.priority_s)  # either node may pause it
        if reveal is None:
            return await put_file()
        queue = self._get_queue(attempt.name)
        copy, task = reveal.early_copies.pop(attempt.name, (None, None))
        with queue.backlog.track_operation(attempt):
            if copy and task and not (task.done() and task.exception()):
                copy.request = attempt
                await task
            else:  # an early copy fails if its worker stalls
                async with queue.acquire_slot(attempt):
                    reveal.latest_start_s = time.monotonic()
                    await put_file()
        return self.backlog.finish_operation(reveal)

    async def _put_replica(
        self,
        copy: _Copy,
        blob: BlobRef,
        location: Location,
        chunks: AsyncGenerator[Buffer, None],
        reveal: RevealCopies | None,
    ) -> None:
        name, ingress = copy.request.name, self._transfers.ingress
        queue = self._get_queue(name) if reveal else None

        async def generate_body() -> AsyncIterator[Buffer]:
            async with contextlib.aclosing(self._transfers.pace_chunks(chunks, blob.size)) as paced:
                async for chunk in paced:
                    copy.request.record_progress(priority_s := ingress.priority_s)
                    if queue is not None:
                        queue.record_progress(priority_s)
                    yield chunk
                    copy.request.record_bytes(len(chunk), blob.size)
            if reveal is not None:
                yield await asyncio.shield(reveal.trailer)

        route = _build_route(blob, location) + (f"&size={blob.size}" if reveal else "")
        headers = {"Content-Length": str(blob.size + (_TRAILER_SIZE if reveal else 0))}
        backlog_s = await self._context.peers.send_request(
            name, "PUT", route, object, headers=headers, data=generate_body()
        )
        if reveal is not None:
            self.backlog.peer_ages_s.append(age_s := msgspec.convert(backlog_s, float))
            self._get_queue(name).record_report(age_s)


def _build_route(blob: BlobRef, location: Location) -> str:
    query = f"kind={location.kind.value}&round_number={location.round_number}"
    return f"/internal/v1/replicas/{blob.digest}?{query}&copyset={location.copyset}"


def _build_policy(stall_timeout_s: float, count: int, min_count: int) -> FailoverPolicy:
    return FailoverPolicy(
        stall_timeout_s,
        _ABANDON_STALL_COUNT * stall_timeout_s,
        LOG_TIMEOUT_S,  # peers learn of a new peer token at different times
        required_count=count,
        min_count=min_count,
    )
