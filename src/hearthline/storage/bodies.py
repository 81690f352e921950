"""Bounded streaming of request bodies, and of the vectors in them."""

import asyncio
import time
from collections.abc import AsyncGenerator, Callable
from typing import Any

import numpy as np
from aiohttp import web
from aiohttp.http import HttpProcessingError
from numpy.typing import NDArray

from hearthline.protocol.arithmetic.sketch import BLOCK_LENGTH
from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.timing import POLL_INTERVAL_S, REQUEST_TIMEOUT_S

MIN_BYTES_PER_S = 8192


def check_body_size(request: web.Request, expected_size: int) -> None:
    """Refuse `request` unless it declares `expected_size` bytes."""
    size = request.content_length
    if size != expected_size:
        code = ErrorCode.TOO_LARGE if size and size > expected_size else ErrorCode.MALFORMED
        raise RefusedError(code, f"Content-Length is {size}, expected {expected_size}")


async def read_chunks(request: web.Request, size: int) -> AsyncGenerator[bytes, None]:
    """Yield the `size` bytes of a body.

    A sender is refused once it is `REQUEST_TIMEOUT_S` behind the rate `MIN_BYTES_PER_S`.
    """
    reader, timeout_s = request.content, REQUEST_TIMEOUT_S
    while size > 0:
        start_s = time.monotonic()
        if reader.is_eof() and reader.exception():
            # After a disconnect, aiohttp withholds even a body that it has received completely.
            reader.set_exception(None)  # type: ignore[arg-type]
        try:
            async with asyncio.timeout(timeout_s):
                chunk = await reader.readany()  # joins the small reads of a TLS connection
        except TimeoutError:
            await asyncio.sleep(POLL_INTERVAL_S)  # a resumed loop may run timers before it polls
            if reader.exception() or not (chunk := reader.read_nowait()):
                message = f"the body stalled or is slower than {MIN_BYTES_PER_S} bytes/s"
                raise RefusedError(ErrorCode.REQUEST_TIMEOUT, message) from None
            start_s = time.monotonic()  # this node was paused, and the sender was not
        except (HttpProcessingError, web.RequestPayloadError, OSError, RuntimeError):
            chunk = b""  # aiohttp raises RuntimeError if the connection closed between two reads
        if not chunk:
            raise RefusedError(ErrorCode.REQUEST_TIMEOUT, f"the body ended {size} bytes early")
        timeout_s += len(chunk) / MIN_BYTES_PER_S - (time.monotonic() - start_s)
        timeout_s = min(timeout_s, REQUEST_TIMEOUT_S)
        size -= len(chunk)
        yield chunk


def check_header(header: bytes, chunk: bytes) -> None:
    """Refuse `chunk` unless it equals `header` where they overlap."""
    if chunk[: len(header)] != header[: len(chunk)]:
        raise RefusedError(ErrorCode.MALFORMED, "the file lacks the canonical safetensors header")


class VectorParser:
    """Checks a file's `header`, and passes the vector after it to `add_block` in blocks."""

    def __init__(
        self,
        header: bytes,
        dtype: str,
        value_count: int,
        add_block: Callable[[NDArray[Any]], None],
        block_length: int = BLOCK_LENGTH,
    ) -> None:
        self._remaining_header = header
        self._dtype = np.dtype(dtype)
        self._remaining_size = value_count * self._dtype.itemsize
        self._block_size = block_length * self._dtype.itemsize
        self._add_block = add_block
        self._incomplete_block = bytearray()

    def parse_chunk(self, chunk: bytes) -> None:
        """Consume the next `chunk` of the file. Bytes after the vector are ignored."""
        header_size = min(len(chunk), len(self._remaining_header))
        check_header(self._remaining_header, chunk)
        self._remaining_header = self._remaining_header[header_size:]
        data = memoryview(chunk)[header_size:]
        while data and self._remaining_size:
            block_size = min(self._remaining_size, self._block_size)
            missing_size = block_size - len(self._incomplete_block)
            self._incomplete_block += data[:missing_size]  # the copy also aligns the values
            data = data[missing_size:]
            if len(self._incomplete_block) == block_size:
                self._add_block(np.frombuffer(self._incomplete_block, self._dtype))
                self._incomplete_block = bytearray()
                self._remaining_size -= block_size
