"""Both sides of the copies of reveals. Each carries its log entry, so that a replica can log it.

Small updates stay in memory and share one request per peer. A large one is sent from its file,
perhaps while that still grows, and its entry follows as a trailer.
"""

import asyncio
import contextlib
import time
from collections.abc import AsyncGenerator, AsyncIterator, Awaitable, Callable
from dataclasses import dataclass, field
from functools import partial
from typing import NamedTuple

import msgspec
from aiohttp import web

from hearthline import service
from hearthline.client.failover import NodeRequest, cancel_task
from hearthline.client.storage_transport import read_file, split_buffer
from hearthline.protocol.arithmetic.tensors import Buffer
from hearthline.protocol.crypto import compute_digest
from hearthline.protocol.entries import RevealEntry
from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.protocol.genesis import BlobRef
from hearthline.storage import timing
from hearthline.storage.balancing import LoadBalancer
from hearthline.storage.bodies import check_body_size
from hearthline.storage.context import NodeContext
from hearthline.storage.copy_queues import (
    MAX_CONCURRENT_COPIES,
    MAX_HEDGE_COUNT,
    HedgeTimer,
    NodeBacklog,
    PeerQueue,
)
from hearthline.storage.disk import PartialFile
from hearthline.storage.replication import Replicator, encode_location
from hearthline.storage.store import Location
from hearthline.storage.transfers import TransferQueue
from hearthline.timing import LOG_TIMEOUT_S, STALL_TIMEOUT_S

REVEAL_COPIES_PATH = "/internal/v1/reveals"
MAX_BATCHED_SIZE = 2**17  # of an update

_MAX_BATCH_LENGTH = 16
_TRAILER_SIZE = 4096
_MAX_BATCH_SIZE = _MAX_BATCH_LENGTH * (MAX_BATCHED_SIZE + _TRAILER_SIZE)
_LAG_MARGINS_UNTIL_DEADLINE = 4  # a substitute costs a repair, so an early copy can wait longer
# With more than a peer's slots, one that stalls is noticed and replaced before it blocks the rest.
_MAX_RUNNING_BATCHES = 3 * MAX_CONCURRENT_COPIES


class CopiedReveals(NamedTuple):
    """The body of a batch, or without `updates`, the trailer of a large update."""

    receiver: str
    entries: list[RevealEntry]  # without holders
    updates: list[bytes]


@dataclass(eq=False)
class _Transfer:
    """One request to a peer. An early one gets its final `request` when the reveal is complete."""

    request: NodeRequest


@dataclass(eq=False)
class RevealCopies:
    """The copies of one reveal, which may begin while it arrives."""

    data: bytes | None = None  # of a small update
    is_cached: bool = False  # the other replicas probably have the update
    trailer: asyncio.Future[bytes] = field(default_factory=asyncio.Future)
    early_copies: dict[str, tuple[_Transfer, asyncio.Task[None]]] = field(default_factory=dict)
    latest_start_s: float = 0.0  # when the last copy left its queue

    def cancel_early_copies(self) -> None:
        """Stop the early copies that `store_reveal` has not taken over."""
        while self.early_copies:
            cancel_task(self.early_copies.popitem()[1][1])


@dataclass(eq=False)
class _Batch:
    """Reveals that get the same holders: several small ones, or one large one."""

    location: Location
    entries: dict[RevealCopies, RevealEntry] = field(default_factory=dict)  # that are awaited
    task: asyncio.Task[tuple[str, ...]] = field(init=False)


class RevealCopier:
    """Chooses the replicas of reveals by their measured progress."""

    def __init__(
        self, context: NodeContext, replicator: Replicator, transfers: TransferQueue
    ) -> None:
        self.backlog = NodeBacklog(transfers.ingress.get_read_lag_s)  # of `RevealCopies`
        self.balancer = LoadBalancer(
            context, self.backlog.estimate_wait_s, lambda: transfers.ingress.get_remaining_s()
        )
        self.get_update_location = replicator.get_update_location
        self._context = context
        self._replicator = replicator
        self._transfers = transfers
        self._queues: dict[str, PeerQueue] = {}
        self._slots = asyncio.Semaphore(_MAX_RUNNING_BATCHES)  # waiting for one costs no CPU time
        self._open_batch: _Batch | None = None  # which further small updates join
        self._latest_task: asyncio.Task[tuple[str, ...]] | None = None  # of small updates

    def is_overloaded(self) -> bool:
        """Return whether reveals wait much longer than normal for their first copy."""
        return self.backlog.age_s > self.balancer.normal_backlog_s + STALL_TIMEOUT_S

    def start_early_copies(
        self, copies: RevealCopies, file: PartialFile, blob: BlobRef, location: Location
    ) -> None:
        """Forward the growing `file`, which will be `blob`, to the peers with a free slot."""

        async def send_copy(transfer: _Transfer, queue: PeerQueue) -> None:
            async with queue.acquire_slot(transfer.request):
                await self._put_update(
                    transfer, blob, location, file.read_chunks(blob.size), copies
                )

        context = self._context
        names = self._choose_nodes(blob, location, [context.name])
        for name in names[: context.parameters.replica_count]:
            if name != context.name and (queue := self._get_queue(name)).admits_early_copy:
                transfer = _Transfer(NodeRequest(name))
                queue.early_tasks.add(task := asyncio.create_task(send_copy(transfer, queue)))
                task.add_done_callback(queue.early_tasks.remove)
                copies.early_copies[name] = (transfer, task)

    async def store_reveal(
        self,
        copies: RevealCopies,
        entry: RevealEntry,
        location: Location,
        check_receipt: Callable[[], Awaitable[object]],
    ) -> tuple[str, ...]:
        """Return the holders of the update of `entry`; none if another node has logged it."""
        batch = self._open_batch if copies.data is not None else None
        if batch is None or batch.location != location or len(batch.entries) >= _MAX_BATCH_LENGTH:
            batch, previous = _Batch(location), None
            is_small = copies.data is not None
            if is_small:
                self._open_batch, previous = batch, self._latest_task
            batch.task = self._context.start_task(self._run_batch(batch, previous))
            self._latest_task = batch.task if is_small else self._latest_task
        batch.entries[copies] = entry
        tasks = [batch.task]
        if copies.data is None:  # a small update's copy costs less than the checks
            tasks.append(asyncio.create_task(_wait_for_receipt(check_receipt)))
        try:
            finished_tasks, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
            return finished_tasks.pop().result()
        finally:
            for task in tasks[1:]:
                cancel_task(task)
            del batch.entries[copies]
            if not batch.entries:
                self._close_batch(batch)
                batch.task.cancel()

    async def receive_reveals(
        self, request: web.Request, location: Location, blob: BlobRef | None
    ) -> CopiedReveals:
        """Store a batch and fsync it, or store the large update `blob` without fsync."""
        if blob is not None:
            trailer = await self._replicator.receive_blob(request, blob, location, _TRAILER_SIZE)
            return service.decode_message(trailer, CopiedReveals)
        check_body_size(request, size := min(request.content_length or 0, _MAX_BATCH_SIZE))
        async with contextlib.aclosing(self._transfers.read_chunks(request, size)) as chunks:
            body = b"".join([chunk async for chunk in chunks])
        try:
            batch = msgspec.msgpack.decode(body, type=CopiedReveals)
        except (msgspec.DecodeError, UnicodeError) as error:
            raise RefusedError(ErrorCode.MALFORMED, f"invalid batch of reveals: {error}") from error
        digests = list(map(compute_digest, batch.updates))
        if digests != [entry.message.body.digest for entry in batch.entries]:
            raise RefusedError(ErrorCode.MALFORMED, "an update does not have its reveal's digest")
        await self._context.store.add_synced_blobs(
            dict(zip(digests, batch.updates, strict=True)), location
        )
        return batch

    def _close_batch(self, batch: _Batch) -> None:
        if self._open_batch is batch:
            self._open_batch = None

    async def _run_batch(
        self, batch: _Batch, previous: asyncio.Task[tuple[str, ...]] | None
    ) -> tuple[str, ...]:
        if previous is not None and not previous.done():
            await asyncio.wait([previous], timeout=timing.COPY_BATCH_S)
        async with self._slots:
            self._close_batch(batch)
            return await self._copy_batch(dict(batch.entries), batch.location)

    async def _copy_batch(
        self, entries: dict[RevealCopies, RevealEntry], location: Location
    ) -> tuple[str, ...]:
        context, replicator = self._context, self._replicator
        first, first_entry = next(iter(entries.items()))
        blob = BlobRef(first_entry.message.body.digest, first_entry.message.body.size)
        updates = [item.data for item in entries if item.data is not None]
        message = CopiedReveals(context.name, list(entries.values()), updates)
        if updates:
            body = msgspec.msgpack.encode(message)
            blob = BlobRef(blob.digest, len(body))
        elif not first.trailer.done():
            first.trailer.set_result(msgspec.json.encode(message).ljust(_TRAILER_SIZE))

        async def store_copy(attempt: NodeRequest) -> None:
            if attempt.name == context.name and updates:
                digests = (entry.message.body.digest for entry in message.entries)
                return await context.store.add_synced_blobs(
                    dict(zip(digests, updates, strict=True)), location
                )
            if await replicator.keep_copy(attempt.name, blob, location, first.is_cached):
                return None
            queue = self._get_queue(attempt.name)
            with queue.backlog.track_operation(attempt), hedges.time_copy(attempt):
                await send_copy(attempt, queue)
            for copies in entries:
                self.backlog.finish_operation(copies)
            return None

        async def send_copy(attempt: NodeRequest, queue: PeerQueue) -> None:
            attempt.record_progress(self._transfers.ingress.priority_s)  # either node may pause it
            transfer, task = first.early_copies.pop(attempt.name, (None, None))
            if transfer and task and not (task.done() and task.exception()):  # its worker stalled
                transfer.request = attempt
                return await task
            async with queue.acquire_slot(attempt):
                for copies in entries:
                    copies.latest_start_s = time.monotonic()
                if updates:
                    route = f"{REVEAL_COPIES_PATH}?{encode_location(location)}"
                    return await self._put_body(
                        _Transfer(attempt), route, split_buffer(body), len(body)
                    )
                chunks = read_file(context.store.get_whole_file(blob.digest), 0, blob.size)
                return await self._put_update(_Transfer(attempt), blob, location, chunks, first)

        first_names = [context.name] if context.is_member else []
        first_names += [name for name in first.early_copies if name in context.peers.urls]
        names = self._choose_nodes(blob, location, first_names)
        timeout_s = timing.COPY_HEDGE_S + 2 * context.compute_transfer_s(blob.size)
        hedges = HedgeTimer(timeout_s, partial(self._confirm_hedge, len(names)))
        return await replicator.run_copies(blob, location, names, store_copy)

    def _confirm_hedge(self, node_count: int, name: str) -> bool:
        """Suspect `name` if the seal soon waits, and enough nodes remain for all copies."""
        parameters = self._context.parameters
        is_urgent = 1000 * self._transfers.ingress.get_remaining_s() < parameters.storage_timeout_ms
        is_urgent &= not (self.is_overloaded() or self.backlog.is_shared)
        if is_confirmed := is_urgent and node_count > parameters.replica_count + MAX_HEDGE_COUNT:
            self._context.peers.health.suspect_node(name)
        return is_confirmed

    def _choose_nodes(self, blob: BlobRef, location: Location, first_names: list[str]) -> list[str]:
        """Replace the peers that are overloaded, or slower than another of the first choice."""
        context, replicator = self._context, self._replicator
        names = replicator.choose_nodes(blob, location, first_names)
        margin_s = min(
            self._transfers.ingress.get_remaining_s() / _LAG_MARGINS_UNTIL_DEADLINE,
            context.parameters.storage_timeout_ms / 1000,
        )
        margin_s = max(margin_s, replicator.compute_stall_timeout_s(blob))
        first_choice = set(names[: context.parameters.replica_count]) - {context.name}
        queues = list(map(self._get_queue, first_choice))
        for name, queue in self._queues.items():
            if queue.is_lagging(queues, margin_s):
                self.balancer.record_backlog(name, queue.backlog.age_s)
        return self.balancer.replace_peers(names, first_names)

    def _get_queue(self, name: str) -> PeerQueue:
        transfer_s = self._context.compute_transfer_s(self._context.update_size)
        slot_count = min(max(2, round(timing.COPY_BACKLOG_S / transfer_s)), MAX_CONCURRENT_COPIES)
        if name not in self._queues or self._queues[name].slot_count != slot_count:
            self._queues[name] = PeerQueue(slot_count)
        return self._queues[name]

    async def _put_update(
        self,
        transfer: _Transfer,
        blob: BlobRef,
        location: Location,
        chunks: AsyncGenerator[Buffer, None],
        copies: RevealCopies,
    ) -> None:
        route = f"{REVEAL_COPIES_PATH}?{encode_location(location)}&digest={blob.digest}"
        route += f"&size={blob.size}"
        await self._put_body(transfer, route, chunks, blob.size, copies.trailer)

    async def _put_body(
        self,
        transfer: _Transfer,
        route: str,
        chunks: AsyncGenerator[Buffer, None],
        size: int,
        trailer: asyncio.Future[bytes] | None = None,
    ) -> None:
        queue = self._get_queue(name := transfer.request.name)

        async def generate_body() -> AsyncIterator[Buffer]:
            async with contextlib.aclosing(self._transfers.pace_chunks(chunks, size)) as paced:
                while True:
                    with queue.excuse_wait(transfer.request):
                        if (chunk := await anext(paced, None)) is None:
                            break
                    transfer.request.record_progress(pause_s := self._transfers.ingress.priority_s)
                    queue.record_progress(pause_s)
                    yield chunk
                    transfer.request.record_bytes(len(chunk), size)
            if trailer is not None:  # a replica stores nothing without it
                yield await asyncio.shield(trailer)

        headers = {"Content-Length": str(size + (_TRAILER_SIZE if trailer else 0))}
        age_s = await self._context.peers.send_request(
            name, "PUT", route, float, headers=headers, data=generate_body()
        )
        self.backlog.peer_ages_s.append(age_s)
        self.balancer.record_backlog(name, age_s)


async def _wait_for_receipt(check_receipt: Callable[[], Awaitable[object]]) -> tuple[str, ...]:
    """Return no holders once the reveal is logged by another node, to which its worker moved."""
    delay_s = LOG_TIMEOUT_S
    while True:
        await asyncio.sleep(delay_s)
        with contextlib.suppress(RefusedError):  # the append or the seal reports it
            if await check_receipt():
                return ()
        delay_s *= 2
