"""Reads a large response of a home into one buffer."""

import asyncio

import aiohttp

from hearthline.client.failover import NodeRequest

STALL_S_PER_BYTE = 1e-7  # extends the timeout of a body, whose received bytes a retry discards


class BodyBuffer:
    """`size` bytes whose page faults precede the response. `body_started` is set by its head."""

    def __init__(self, size: int, body_started: asyncio.Event | None = None) -> None:
        self._buffer = bytearray(size)
        self._body_started = body_started

    def acquire_buffer(self) -> bytearray:
        """Return the buffer to the first caller, and an empty one to each retry."""
        if self._body_started is not None:
            self._body_started.set()
        buffer, self._buffer = self._buffer, bytearray()
        return buffer


async def read_body(
    attempt: NodeRequest, response: aiohttp.ClientResponse, timeout_s: float, buffer: bytearray
) -> bytearray:
    """Return `buffer`, resized to the body. Raise `TimeoutError` after `timeout_s` of silence.

    TCP doubles its retransmission timeout after each loss, so a new connection is then faster.
    """
    reader, offset = response.content, 0
    while not reader.at_eof():
        size = reader.total_bytes
        try:
            async with asyncio.timeout(timeout_s + size * STALL_S_PER_BYTE):
                chunk = (await reader.readchunk())[0]
        except TimeoutError:
            if reader.total_bytes == size:  # otherwise only this process was blocked
                raise
            continue
        if (end := offset + len(chunk)) <= len(buffer):
            memoryview(buffer)[offset:end] = chunk  # a bytearray's slice would copy `chunk` twice
        else:
            buffer[offset:] = chunk
        offset = end
        attempt.record_bytes(len(chunk), response.content_length or 0)
    del buffer[offset:]
    return buffer
