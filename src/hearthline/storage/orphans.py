"""Reveals of which this node has a copy, and whose receiver fails before it has logged them.

Each copy carries the signed reveal and its stamp. While it has such copies, a node asks their
receiver which are still unlogged. See journal/orphaned-reveals.md.
"""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable

from hearthline.client.failover import REQUEST_ERRORS
from hearthline.protocol.crypto import Digest
from hearthline.storage.context import NodeContext
from hearthline.storage.heartbeat import HeartbeatLogger
from hearthline.storage.replication import StampedReveal
from hearthline.timing import CHECK_INTERVAL_S, STALL_TIMEOUT_S

UNLOGGED_PATH = "/internal/v1/unlogged-reveals"


class OrphanMonitor:
    """Calls `adopt_reveal` for the copies from a node that is silent, or has lost the log."""

    def __init__(
        self,
        context: NodeContext,
        heartbeats: HeartbeatLogger,
        adopt_reveal: Callable[[StampedReveal], Awaitable[None]],
    ) -> None:
        self._context = context
        self._heartbeats = heartbeats
        self._adopt_reveal = adopt_reveal
        self._copies: dict[str, list[StampedReveal]] = {}  # by receiver, until it has logged them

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
                        name, "GET", UNLOGGED_PATH, set[Digest]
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
