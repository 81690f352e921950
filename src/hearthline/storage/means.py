"""Sends each round's mean to waiting workers, behind the transfers that the round waits for."""

import asyncio
import contextlib
from collections.abc import AsyncGenerator
from functools import partial

from aiohttp import web

from hearthline.protocol.arithmetic.tensors import Buffer
from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.protocol.genesis import BlobRef
from hearthline.protocol.records import Status
from hearthline.service.connections import get_open_file_limit
from hearthline.service.relay import wait_until_connected
from hearthline.storage.context import NodeContext
from hearthline.storage.limits import ConcurrencyLimit
from hearthline.storage.reads import BlobSender
from hearthline.storage.relay import BlobRelay
from hearthline.storage.transfers import TransferKind
from hearthline.timing import NODE_TIMEOUT_S

MAX_MEAN_REQUESTS = 8192  # and at most a quarter of RLIMIT_NOFILE


class MeanSender:
    """Answers long polls for the mean at the link's rate, and all at once after finality."""

    def __init__(self, context: NodeContext, relay: BlobRelay, sender: BlobSender) -> None:
        self._context = context
        self._relay = relay
        self._sender = sender
        limit = min(MAX_MEAN_REQUESTS, get_open_file_limit() // 4)
        self._request_limit = ConcurrencyLimit(limit, "requests for the mean")
        self._means: dict[int, BlobRef] = {}  # of the latest round, even after it is final

    async def send_mean(
        self, request: web.Request, round_number: int, timeout_s: float
    ) -> web.StreamResponse:
        """Answer `request` with the round's mean, or with 204 if it cannot start in `timeout_s`."""
        context, is_over = self._context, partial(_is_round_over, round_number)
        end_s = asyncio.get_running_loop().time() + timeout_s + NODE_TIMEOUT_S / 3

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
                        await self._relay.cache_blob(mean)
                        return await self._sender.send_chunks(
                            request,
                            web.StreamResponse(),
                            read_chunks(mean),
                            mean.size,
                            TransferKind.PREFETCH,
                        )
            return web.Response(status=web.HTTPNoContent.status_code)


def _is_round_over(round_number: int, status: Status) -> bool:
    return status.final_round_number >= round_number
