"""Heartbeats for long polls: whitespace ahead of the JSON body shows that this process runs.

TCP keepalive cannot show that, because the kernel answers for a paused process.
"""

import asyncio
import time
from collections import OrderedDict
from collections.abc import Awaitable, Callable
from contextlib import suppress

import msgspec
from aiohttp import web

from hearthline.client.coordinator import HEARTBEAT_INTERVAL_S
from hearthline.protocol.errors import RefusedError
from hearthline.service import encode_response

_BATCH_INTERVAL_S = 0.05
_HEARTBEATS_PER_ITERATION = 64
_HEADERS = {"Content-Type": "application/json", "X-Accel-Buffering": "no"}  # the latter for nginx


class HeartbeatSender:
    """Sends one space to each waiting request every `HEARTBEAT_INTERVAL_S`."""

    def __init__(self, mark_response: Callable[[web.StreamResponse], web.StreamResponse]) -> None:
        self._mark_response = mark_response
        # By `id(request)`, in order of the time at which the next heartbeat is due.
        self._due: OrderedDict[int, tuple[float, web.Request]] = OrderedDict()
        self._streams: dict[int, web.StreamResponse] = {}

    async def respond_with_heartbeats(
        self, request: web.Request, result: Awaitable[object]
    ) -> web.StreamResponse:
        """Send heartbeats until `result` is ready, and return it as the JSON response.

        The first heartbeat fixes the status at 200, so a later refusal closes the connection.
        The client then repeats the request and is refused at once.
        """
        self._schedule_heartbeat(request)
        try:
            message = await result
        except RefusedError:
            if id(request) not in self._streams:
                raise
            if request.transport is not None:
                request.transport.abort()
            return self._streams[id(request)]
        finally:
            self._due.pop(id(request), None)
            stream = self._streams.pop(id(request), None)
        if stream is None:
            return self._mark_response(encode_response(message))
        with suppress(ConnectionError):
            await stream.write_eof(msgspec.json.encode(message))
        return stream

    async def run_heartbeats(self) -> None:
        """Send the heartbeats that are due, until cancelled."""
        while True:
            for _ in range(_HEARTBEATS_PER_ITERATION):
                now = time.monotonic()
                due_time, request = next(iter(self._due.values()), (0.0, None))
                if request is None or due_time > now:
                    delay_s = HEARTBEAT_INTERVAL_S if request is None else due_time - now
                    await asyncio.sleep(max(delay_s, _BATCH_INTERVAL_S))
                    break
                await self._send_heartbeat(request)
            else:
                await asyncio.sleep(0)

    def _schedule_heartbeat(self, request: web.Request) -> None:
        self._due[id(request)] = (time.monotonic() + HEARTBEAT_INTERVAL_S, request)

    async def _send_heartbeat(self, request: web.Request) -> None:
        """Never suspends: aiohttp waits for a socket only after 64 KiB of one response."""
        del self._due[id(request)]
        with suppress(ConnectionError):
            if (stream := self._streams.get(id(request))) is None:
                stream = self._mark_response(web.StreamResponse(headers=_HEADERS))
                self._streams[id(request)] = stream
                await stream.prepare(request)
            await stream.write(b" ")
            self._schedule_heartbeat(request)
