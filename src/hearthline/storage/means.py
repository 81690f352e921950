"""Sends each round's mean to waiting workers, behind the transfers that the round waits for."""

import asyncio
import contextlib
from collections.abc import AsyncGenerator
from functools import partial

from aiohttp import web

from hearthline.client.abortable_body import reset_connection
from hearthline.client.wire import is_round_published
from hearthline.protocol.arithmetic.packing import pack_block
from hearthline.protocol.arithmetic.tensors import Buffer, build_mean_header
from hearthline.protocol.crypto import Digest
from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.protocol.genesis import BlobRef
from hearthline.protocol.records import Status
from hearthline.service.connections import get_open_file_limit
from hearthline.service.relay import wait_until_connected
from hearthline.storage.bodies import VectorParser
from hearthline.storage.context import NodeContext
from hearthline.storage.limits import ConcurrencyLimit
from hearthline.storage.mean_backlog import BacklogMonitor, Delivery
from hearthline.storage.reads import BlobSender
from hearthline.storage.relay import BlobRelay
from hearthline.storage.store import BlobKind, Location
from hearthline.storage.transfers import TransferKind, count_unacknowledged_bytes
from hearthline.timing import NODE_TIMEOUT_S

MAX_MEAN_REQUESTS = 8192  # and at most a quarter of RLIMIT_NOFILE
_MIN_URGENT_WAIT_S = 1.0  # a poll that moved here has less, and must not move on at once


class MeanSender:
    """Answers long polls for the mean at the link's rate, and all at once after finality."""

    def __init__(self, context: NodeContext, relay: BlobRelay, sender: BlobSender) -> None:
        self.backlog_monitor = BacklogMonitor(context)
        self._context = context
        self._relay = relay
        self._sender = sender
        limit = min(MAX_MEAN_REQUESTS, get_open_file_limit() // 4)
        self._request_limit = ConcurrencyLimit(limit, "requests for the mean")
        self._packings: dict[Digest, asyncio.Task[BlobRef]] = {}  # of the latest mean

    async def send_mean(
        self, request: web.Request, round_number: int, timeout_s: float, may_pack: bool
    ) -> web.StreamResponse:
        """Answer `request` with the round's mean, or with 204 if it cannot start in `timeout_s`."""
        context, is_over = self._context, partial(is_round_published, round_number=round_number)
        end_s = asyncio.get_running_loop().time() + timeout_s + NODE_TIMEOUT_S / 3

        def find_mean(status: Status) -> BlobRef | None:
            if round_number == status.final_round_number:
                return status.final_mean
            return status.mean if round_number == status.round_number else None

        is_urgent = is_over(context.status) and timeout_s >= _MIN_URGENT_WAIT_S
        with self._request_limit.acquire_slot():
            await context.wait_for_status(
                lambda status: find_mean(status) or is_over(status) or context.is_slow, timeout_s
            )
            context.check_link()
            if mean := find_mean(status := context.status):
                with contextlib.suppress(TimeoutError):  # a worker leaves a node that is silent
                    return await self._deliver_mean(request, mean, may_pack, end_s)
            # Only after one more wait for the relay: the model has three times the bytes.
            if is_over(status) and not (mean and context.store.get_path(mean.digest)):
                raise RefusedError(ErrorCode.NOT_FOUND, f"round {round_number} is over")
            if is_urgent:  # further polls here would keep the worker from the next round
                raise RefusedError(ErrorCode.OVERLOADED, "this node is slow to send the mean")
            if mean is None:
                await wait_until_connected(context.coordinator)
            return web.Response(status=web.HTTPNoContent.status_code)

    async def _deliver_mean(
        self, request: web.Request, mean: BlobRef, may_pack: bool, end_s: float
    ) -> web.StreamResponse:
        """Raise `TimeoutError` if the response has not started at `end_s` on the loop's clock."""
        transport, is_rejected = request.transport, False

        def reject_worker() -> None:
            nonlocal is_rejected
            is_rejected = True
            if delivery.written_size:
                reset_connection(transport)
            elif not scope.expired():  # after a reset, aiohttp would repeat the request here
                scope.reschedule(0)

        async def read_chunks(offset: int, end: int) -> AsyncGenerator[Buffer, None]:
            async with contextlib.aclosing(self._relay.read_blob(blob, offset, end)) as chunks:
                async for chunk in chunks:
                    scope.reschedule(None)  # the response starts
                    delivery.written_size += len(chunk)
                    yield chunk

        delivery = Delivery(partial(count_unacknowledged_bytes, transport), reject_worker)
        try:
            async with asyncio.timeout_at(end_s) as scope:
                with self.backlog_monitor.track_delivery(mean.digest, delivery):
                    blob = await self._choose_format(mean) if may_pack else mean
                    await self._relay.cache_blob(blob)
                    delivery.size, response = blob.size, web.StreamResponse()
                    return await self._sender.send_chunks(
                        request, response, read_chunks, range(blob.size), TransferKind.PREFETCH
                    )
        except TimeoutError:
            if not is_rejected:
                raise
            raise RefusedError(ErrorCode.OVERLOADED, "other nodes send the mean sooner") from None

    async def _choose_format(self, mean: BlobRef) -> BlobRef:
        """Return the packed copy of `mean` if it is smaller and could be stored, else `mean`."""
        if mean.digest not in self._packings:
            self._packings = {mean.digest: self._context.start_task(self._pack_mean(mean))}
        with contextlib.suppress(RefusedError):
            packed = await asyncio.shield(self._packings[mean.digest])
            if 0 < self._context.store.get_size(packed.digest) < mean.size:
                return packed
        return mean

    async def _pack_mean(self, mean: BlobRef) -> BlobRef:
        store, spec = self._context.store, self._context.spec
        location = Location(BlobKind.RELAYED, self._context.status.round_number)
        with store.disk.create_partial_file(0) as file:
            parser = VectorParser(
                build_mean_header(spec)[0],
                "<i2",
                spec.value_count,
                lambda block: file.append(pack_block(block)),
            )
            async with contextlib.aclosing(self._relay.read_blob(mean, 0, mean.size)) as chunks:
                async for chunk in chunks:
                    parser.parse_chunk(bytes(chunk))
                    await file.drain()
            return await store.add_file(file, location)
