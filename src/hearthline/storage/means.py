"""Sends each round's mean to waiting workers, behind the transfers that the round waits for."""

import asyncio
import contextlib
from collections import Counter
from collections.abc import Iterator
from functools import partial

from aiohttp import web

from hearthline.protocol.crypto import Digest
from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.protocol.genesis import BlobRef
from hearthline.protocol.records import Status
from hearthline.service.connections import get_open_file_limit
from hearthline.storage.context import NodeContext
from hearthline.storage.limits import ConcurrencyLimit
from hearthline.storage.reads import BlobSender
from hearthline.storage.relay import BlobRelay

MAX_MEAN_REQUESTS = 8192  # and at most a quarter of RLIMIT_NOFILE

_VOTER_LEAD_TIME_S = 0.15  # step voters learn of the mean later than storage nodes
_VOTER_POLL_S = 0.01
_LINK_SHARE = 0.9  # the remainder keeps queues short for the messages that end the round


class MeanSender:
    """Answers long polls for the mean at the link's rate, and all at once after finality."""

    def __init__(self, context: NodeContext, relay: BlobRelay, sender: BlobSender) -> None:
        self._context = context
        self._relay = relay
        self._sender = sender
        limit = min(MAX_MEAN_REQUESTS, get_open_file_limit() // 4)
        self._request_limit = ConcurrencyLimit(limit, "requests for the mean")
        self._start_lock = asyncio.Lock()
        self._read_counts: Counter[Digest] = Counter()

    @contextlib.contextmanager
    def prioritize_read(self, digest: Digest) -> Iterator[None]:
        """Start no send during the block if `digest` is the mean: a voter or a peer reads it."""
        self._read_counts[digest] += 1  # the reader may know of the mean before this node does
        try:
            yield
        finally:
            self._read_counts[digest] -= 1
            if not self._read_counts[digest]:
                del self._read_counts[digest]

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
            if status.round_number != round_number or (mean := status.mean) is None:
                return web.Response(status=web.HTTPNoContent.status_code)
            await self._relay.cache_blob(mean)
            await context.wait_for_status(is_over, _VOTER_LEAD_TIME_S)
            await self._start_lock.acquire()
            start_allowed = asyncio.Event()
            context.start_task(self._pace_start(round_number, mean, start_allowed))
            await start_allowed.wait()
            chunks = self._relay.read_blob(mean, 0, mean.size)
            return await self._sender.send_chunks(request, web.StreamResponse(), chunks, mean.size)

    async def _pace_start(
        self, round_number: int, mean: BlobRef, start_allowed: asyncio.Event
    ) -> None:
        """Allow one send once no voter reads, and release `_start_lock` a transfer time later."""
        context, is_over = self._context, partial(_is_round_over, round_number)
        while self._read_counts[mean.digest] and not is_over(context.status):
            await context.wait_for_status(is_over, _VOTER_POLL_S)
        start_allowed.set()
        await context.wait_for_status(is_over, context.compute_transfer_s(mean.size) / _LINK_SHARE)
        self._start_lock.release()


def _is_round_over(round_number: int, status: Status) -> bool:
    return status.final_round_number >= round_number
