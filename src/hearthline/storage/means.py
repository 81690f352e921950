"""Sends each round's mean to waiting workers, behind the transfers that the round waits for."""

import asyncio
import contextlib
import socket
from collections.abc import Iterator
from functools import partial

from aiohttp import web

from hearthline.protocol.crypto import Digest
from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.protocol.records import Status
from hearthline.service.connections import get_open_file_limit
from hearthline.storage.context import NodeContext
from hearthline.storage.limits import MIN_LINK_BYTES_PER_S, ConcurrencyLimit
from hearthline.storage.reads import BlobSender
from hearthline.storage.replication import Replicator

MAX_MEAN_REQUESTS = 8192  # and at most a quarter of RLIMIT_NOFILE

_VOTER_LEAD_TIME_S = 0.15  # step voters learn of the mean later than storage nodes
_SEND_SLOT_COUNT = 2  # enough to fill the link; each further one shrinks a step voter's share
_MIN_SLOT_TIMEOUT_S = 0.1
_MAX_UNSENT_SIZE = 2**16  # else a socket buffers the whole mean, and its slot is free at once
_URGENT_READ_POLL_S = 0.005


class MeanSender:
    """Answers long polls for the mean a few at a time, and all at once when the round is over."""

    def __init__(self, context: NodeContext, replicator: Replicator, sender: BlobSender) -> None:
        self._context = context
        self._replicator = replicator
        self._sender = sender
        limit = min(MAX_MEAN_REQUESTS, get_open_file_limit() // 4)
        self._request_limit = ConcurrencyLimit(limit, "requests for the mean")
        self._send_slots = asyncio.Semaphore(_SEND_SLOT_COUNT)
        self._urgent_read_count = 0

    @contextlib.contextmanager
    def prioritize_read(self, digest: Digest, is_peer: bool) -> Iterator[None]:
        """Start no send during the block, if it serves a peer or `digest` is the mean."""
        status = self._context.coordinator.latest_status
        is_urgent = is_peer or bool(status and status.mean and status.mean.digest == digest)
        self._urgent_read_count += is_urgent
        try:
            yield
        finally:
            self._urgent_read_count -= is_urgent

    async def send_mean(
        self, request: web.Request, round_number: int, timeout_s: float
    ) -> web.StreamResponse:
        """Answer `request` with the round's mean, or with 204 if none exists after `timeout_s`."""
        context, is_over = self._context, partial(_is_round_over, round_number)
        with self._request_limit.acquire_slot():
            await context.wait_for_status(
                lambda status: (
                    is_over(status) or (status.round_number == round_number and status.mean)
                ),
                timeout_s,
            )
            if is_over(status := context.status):
                raise RefusedError(ErrorCode.NOT_FOUND, f"round {round_number} is over")
            if status.round_number != round_number or status.mean is None:
                return web.Response(status=web.HTTPNoContent.status_code)
            await self._replicator.cache_popular_blob(status.mean)
            await context.wait_for_status(is_over, _VOTER_LEAD_TIME_S)
            async with self._send_slots:
                while self._urgent_read_count and not is_over(context.status):
                    await asyncio.sleep(_URGENT_READ_POLL_S)
                send = context.start_task(self._send_blob(request, status.mean.digest))
                # A slow reader keeps its transfer, but not its slot.
                slot_timeout_s = _MIN_SLOT_TIMEOUT_S + status.mean.size / MIN_LINK_BYTES_PER_S
                expiry = context.start_task(context.wait_for_status(is_over, slot_timeout_s))
                await asyncio.wait([send, expiry], return_when=asyncio.FIRST_COMPLETED)
                expiry.cancel()
            return await send

    async def _send_blob(self, request: web.Request, digest: Digest) -> web.StreamResponse:
        if connection := request.get_extra_info("socket"):
            with contextlib.suppress(OSError):  # the reader may have closed it
                connection.setsockopt(
                    socket.IPPROTO_TCP, socket.TCP_NOTSENT_LOWAT, _MAX_UNSENT_SIZE
                )
        if path := self._context.store.get_path(digest):
            with contextlib.suppress(FileNotFoundError):
                return await self._sender.send_file(request, path, lambda: None)
        raise RefusedError(ErrorCode.UNAVAILABLE, f"the node has lost its copy of mean {digest}")


def _is_round_over(round_number: int, status: Status) -> bool:
    return status.final_round_number >= round_number
