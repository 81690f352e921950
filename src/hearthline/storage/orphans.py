"""Reveals of which this node has a copy, and whose receiver fails before it has logged them.

Each copy ends with the reveal's log entry. While it has such copies, a node asks their receiver
which are still unlogged. A receiver also lends its stamp to the worker's repetition, across a cut.
See journal/orphaned-reveals.md.
"""

import asyncio
import contextlib
from collections.abc import Callable, Coroutine, Iterable
from typing import Any, NamedTuple

import msgspec
from aiohttp import web

from hearthline import service
from hearthline.client.failover import REQUEST_ERRORS
from hearthline.client.sessions import is_port_open
from hearthline.client.wire import STAMP_PATH
from hearthline.protocol.crypto import Count, Digest, PublicKey, Signed, compute_digest
from hearthline.protocol.entries import RevealEntry
from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.protocol.messages import Reveal
from hearthline.storage.context import NodeContext
from hearthline.storage.heartbeat import HeartbeatLogger
from hearthline.storage.reveal_copies import CopiedReveals
from hearthline.timing import CHECK_INTERVAL_S, NODE_TIMEOUT_S, STALL_TIMEOUT_S

RevealKey = tuple[int, PublicKey]  # round number and worker

_UNLOGGED_PATH = "/internal/v1/unlogged-reveals"


class Stamp(NamedTuple):
    """A node had all bytes of the reveal `message` by the pool time `arrival_ms`."""

    message: Signed[Reveal]
    arrival_ms: int


class RevealPath(msgspec.Struct, frozen=True):
    """The parameters of a route that names one worker's reveal."""

    round_number: Count
    worker: PublicKey


class StampPath(RevealPath, frozen=True):
    """A relay forwards no token, so only knowledge of the signed reveal gives access to a stamp."""

    digest: Digest  # of the signed reveal


def _hash_message(message: Signed[Reveal]) -> Digest:
    return compute_digest(msgspec.json.encode(message))


def get_reveal_key(message: Signed[Reveal]) -> RevealKey:
    """Return what identifies `message` among the reveals of a node."""
    return message.body.round_number, message.key


async def fetch_stamps_ms(
    context: NodeContext, message: Signed[Reveal], names: Iterable[str]
) -> list[int]:
    """Return the stamps that the nodes `names` have for `message`."""
    path = STAMP_PATH.format(
        round_number=message.body.round_number, worker=message.key, digest=_hash_message(message)
    )

    async def fetch_stamp_ms(name: str) -> int | None:
        with contextlib.suppress(*REQUEST_ERRORS):
            async with asyncio.timeout(NODE_TIMEOUT_S):
                return await context.peers.send_request(name, "GET", path, int)
        return None

    stamps_ms = await asyncio.gather(*map(fetch_stamp_ms, names))
    return [stamp_ms for stamp_ms in stamps_ms if stamp_ms is not None]


class OrphanMonitor:
    """Calls `adopt_reveal` for the copies from a node that is silent, or has lost the log."""

    def __init__(
        self,
        context: NodeContext,
        heartbeats: HeartbeatLogger,
        get_stamp: Callable[[RevealKey], Stamp | None],
        adopt_reveal: Callable[[RevealEntry], Coroutine[Any, Any, None]],
        is_overloaded: Callable[[], bool],
    ) -> None:
        self._is_overloaded = is_overloaded
        self._context = context
        self._heartbeats = heartbeats
        self._get_stamp = get_stamp
        self._adopt_reveal = adopt_reveal
        self._copies: dict[str, list[RevealEntry]] = {}  # by receiver, until it has logged them

    def add_routes(
        self, application: web.Application, require_peer: Callable[[web.Request], None]
    ) -> None:
        """Tell peers about the reveals that this node has received and not logged."""

        async def list_keys(request: web.Request) -> web.Response:
            require_peer(request)
            if not self._heartbeats.is_connected:
                raise RefusedError(ErrorCode.UNAVAILABLE, "the node does not reach the log")
            return service.encode_response(list(self._heartbeats.planner.reveal_arrivals_ms))

        application.router.add_get(_UNLOGGED_PATH, list_keys)

    async def serve_stamp(self, request: web.Request) -> web.Response:
        """Return the arrival time of an unlogged reveal."""
        path = service.read_parameters(request, StampPath)
        stamp = self._get_stamp((path.round_number, path.worker))
        if stamp is None or _hash_message(stamp.message) != path.digest:
            raise RefusedError(ErrorCode.NOT_FOUND, "the node has no such unlogged reveal")
        return service.encode_response(stamp.arrival_ms)

    def record_copies(self, reveals: CopiedReveals) -> None:
        """Watch `reveals`, whose bytes are in the store."""
        if reveals.receiver not in self._copies:
            self._copies[reveals.receiver] = []
            self._context.start_task(self._watch_receiver(reveals.receiver))
        self._copies[reveals.receiver] += reveals.entries

    async def _shares_overload(self, name: str) -> bool:
        """Return whether `name` may be as busy as this node. The seal waits for an open port."""
        peers = self._context.peers
        is_up = name in peers.urls and name not in peers.health.avoided_names
        is_busy = self._is_overloaded() or self._heartbeats.planner.allowances.is_link_full
        return is_up and is_busy and await is_port_open(peers.urls[name])

    async def _watch_receiver(self, name: str) -> None:
        context, copies = self._context, self._copies[name]
        while copies:
            await asyncio.sleep(CHECK_INTERVAL_S)
            count = len(copies)
            try:
                async with asyncio.timeout(STALL_TIMEOUT_S):
                    keys = await context.peers.send_request(
                        name, "GET", _UNLOGGED_PATH, set[RevealKey]
                    )
                copies[:count] = [
                    entry for entry in copies[:count] if get_reveal_key(entry.message) in keys
                ]
            except REQUEST_ERRORS as error:
                is_only_busy = isinstance(error, TimeoutError) and (
                    len(copies) > count or await self._shares_overload(name)
                )
                # In an outage of the log, the receiver is as likely to log them as this node.
                if self._heartbeats.is_connected and not is_only_busy:
                    context.peers.health.suspect_node(name)
                    while copies:
                        context.start_task(self._adopt_reveal(copies.pop()))
        del self._copies[name]
