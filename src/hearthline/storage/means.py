"""Sends each round's mean to waiting workers, behind the transfers that the round waits for."""

import asyncio
import contextlib
from collections import Counter
from collections.abc import AsyncGenerator, Iterator
from functools import partial

from aiohttp import web

from hearthline.client.home_transport import RESPONSE_TIMEOUT_S
from hearthline.protocol.arithmetic.tensors import Buffer
from hearthline.protocol.crypto import Digest
from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.protocol.genesis import BlobRef
from hearthline.protocol.records import Status
from hearthline.service.connections import get_open_file_limit
from hearthline.service.relay import wait_until_connected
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
        self._means: dict[int, BlobRef] = {}  # of the latest round, even after it is final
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
        """Answer `request` with the round's mean, or with 204 if it cannot start in `timeout_s`."""
        context, is_over = self._context, partial(_is_round_over, round_number)
        end_s = asyncio.get_running_loop().time() + timeout_s + RESPONSE_TIMEOUT_S / 3

        def find_mean(status: Status) -> BlobRef | None:
            if status.mean is not None:
                self._means = {status.round_number: status.mean}
            return self._means.get(round_number) if status.mean or is_over(status) else None

        async def read_chunks(mean: BlobRef) -> AsyncGenerator[Buffer, None]:
            scope.reschedule(None)  # the response has started
            async with contextlib.aclosing(self._relay.read_blob(mean, 0, mean.size)) as chunks:
                async for chunk in chunks:
                    yield chunk

        with self._request_limit.acquire_slot():
            await context.wait_for_status(
                lambda status: find_mean(status) or is_over(status), timeout_s
            )
            mean = find_mean(context.status)
            if is_over(context.status) and not (mean and context.store.get_path(mean.digest)):
                raise RefusedError(ErrorCode.NOT_FOUND, f"round {round_number} is over")
            if mean is None:
                await wait_until_connected(context.coordinator)
            else:
                with contextlib.suppress(TimeoutError):  # a worker leaves a node that is silent
                    async with asyncio.timeout_at(end_s) as scope:
                        await self._wait_for_turn(round_number, mean)
                        return await self._sender.send_chunks(
                            request, web.StreamResponse(), read_chunks(mean), mean.size
                        )
            return web.Response(status=web.HTTPNoContent.status_code)

    async def _wait_for_turn(self, round_number: int, mean: BlobRef) -> None:
        await self._relay.cache_blob(mean)
        await self._context.wait_for_status(
            partial(_is_round_over, round_number), _VOTER_LEAD_TIME_S
        )
        await self._start_lock.acquire()
        start_allowed = asyncio.Event()
        self._context.start_task(self._pace_start(round_number, mean, start_allowed))
        await start_allowed.wait()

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
