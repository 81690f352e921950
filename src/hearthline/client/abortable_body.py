"""A request body whose unsent bytes can be dropped."""

import asyncio
import contextlib
import socket
import struct
import sys

from aiohttp.abc import AbstractStreamWriter
from aiohttp.http import StreamWriter
from aiohttp.payload import AsyncIterablePayload

_ZERO_LINGER = struct.pack("HH" if sys.platform == "win32" else "ii", 1, 0)


class AbortableBody(AsyncIterablePayload):
    """A cancelled request still sends what asyncio and the kernel have buffered.

    On a slow uplink, that takes seconds from the transfer that has replaced it.
    """

    _transport: asyncio.Transport | None = None

    async def write_with_length(
        self, writer: AbstractStreamWriter, content_length: int | None
    ) -> None:
        """Send the body, and keep its connection for `abort_connection`."""
        self._transport = writer.transport if isinstance(writer, StreamWriter) else None
        await super().write_with_length(writer, content_length)

    def abort_connection(self) -> None:
        """Reset the connection. The request must be pending, or another one may be using it."""
        reset_connection(self._transport)


def reset_connection(transport: asyncio.Transport | None) -> None:
    """Close `transport`, and drop the bytes that asyncio and the kernel have buffered."""
    if transport is not None and not transport.is_closing():
        with contextlib.suppress(OSError):
            connection = transport.get_extra_info("socket")
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, _ZERO_LINGER)
        transport.abort()
