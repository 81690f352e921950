"""Reveals of which this node has a copy, and whose receiver fails before it has logged them.

Each copy carries the signed reveal and its stamp. While it has such copies, a node asks their
receiver which are still unlogged. A slow receiver also lends its stamp to the worker's repetition.
See journal/orphaned-reveals.md.
"""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable

from aiohttp import web

from hearthline import service
from hearthline.client.failover import REQUEST_ERRORS
from hearthline.protocol.crypto import Digest, Signed
from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.protocol.messages import Reveal
from hearthline.storage.context import NodeContext
from hearthline.storage.heartbeat import HeartbeatLogger
from hearthline.storage.replication import Replicator, StampedReveal
from hearthline.timing import CHECK_INTERVAL_S, NODE_TIMEOUT_S, STALL_TIMEOUT_S

_UNLOGGED_PATH = "/internal/v1/unlogged-reveals"


async def fetch_earliest_arrival_ms(
    context: NodeContext, message: Signed[Reveal], own_arrival_ms: int
) -> int:
    """Return the earliest stamp of `message`: this node's, or that of a slow one that has it."""

    async def fetch_arrival_ms(name: str) -> int:
        with contextlib.suppress(*REQUEST_ERRORS):
            async with asyncio.timeout(NODE_TIMEOUT_S):
                path = f"{_UNLOGGED_PATH}/{message.body.digest}"
                reveal = await context.peers.send_request(name, "GET", path, StampedReveal)
            if reveal.message == message:
                return reveal.arrival_ms
        return own_arrival_ms

    names = context.peers.health.slow_names - {context.name}
    return min([own_arrival_ms, *await asyncio.gather(*map(fetch_arrival_ms, names))])


class OrphanMonitor:
    """Calls `adopt_reveal` for the copies from a node that is silent, or has lost the log."""

    def __init__(
        self,
        context: NodeContext,
        heartbeats: HeartbeatLogger,
        replicator: Replicator,
        adopt_reveal: Callable[[StampedReveal], Awaitable[None]],
    ) -> None:
        self._context = context
        self._heartbeats = heartbeats
        self._unlogged_reveals = replicator.unlogged_reveals
        self._adopt_reveal = adopt_reveal
        self._copies: dict[str, list[StampedReveal]] = {}  # by receiver, until it has logged them

    def add_routes(
        self, application: web.Application, require_peer: Callable[[web.Request], None]
    ) -> None:
        """Tell peers about the reveals that this node has received and not logged."""

        async def list_digests(request: web.Request) -> web.Response:
            require_peer(request)
            if not self._heartbeats.is_connected:
                raise RefusedError(ErrorCode.UNAVAILABLE, "the node does not reach the log")
            return service.encode_response(list(self._unlogged_reveals))

        async def get_reveal(request: web.Request) -> web.Response:
            require_peer(request)
            if (reveal := self._unlogged_reveals.get(request.match_info["digest"])) is None:
                raise RefusedError(ErrorCode.NOT_FOUND, "the node has no such unlogged reveal")
            return service.encode_response(reveal)

        application.router.add_get(_UNLOGGED_PATH, list_digests)
        application.router.add_get(_UNLOGGED_PATH + "/{digest}", get_reveal)

    def record_copy(self, reveal: StampedReveal) -> None:
        """Watch `reveal`, whose bytes are in the store."""
        if reveal.receiver not in self._copies:
            self._copies[reveal.receiver] = []
            self._context.start_task(self._watch_receiver(reveal.receiver))
        self._copies[reveal.receiver].append(reveal)

    async def _watch_receiver(self, name: str) -> None:
        context, copies = self._context, self._copies[name]
        while copies:
            await asyncio.sleep(CHECK_INTERVAL_S)
            count = len(copies)
            try:
                async with asyncio.timeout(STALL_TIMEOUT_S):
                    digests = await context.peers.send_request(
                        name, "GET", _UNLOGGED_PATH, set[Digest]
                    )
                copies[:count] = [item for item in copies[:count] if item.digest in digests]
            except REQUEST_ERRORS as error:
                is_only_busy = isinstance(error, TimeoutError) and len(copies) > count
                # In an outage of the log, the receiver is as likely to log them as this node.
                if self._heartbeats.is_connected and not is_only_busy:
                    context.peers.health.suspect_node(name)
                    while copies:
                        context.start_task(self._adopt_copy(copies.pop()))
        del self._copies[name]

    async def _adopt_copy(self, reveal: StampedReveal) -> None:
        with contextlib.suppress(OSError):  # the other replica has a copy too
            await self._adopt_reveal(reveal)
