"""Bounded streaming of request bodies, and of the vectors in them."""

import asyncio
import contextlib
import time
from collections import Counter
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator
from typing import Any, TypeVar

import numpy as np
from aiohttp import StreamReader, web
from aiohttp.http import HttpProcessingError
from numpy.typing import NDArray

from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.protocol.sketch import BLOCK_LENGTH

ResultT = TypeVar("ResultT")

IDLE_TIMEOUT_S = 10.0
MIN_BYTES_PER_S = 8192
COORDINATOR_TIMEOUT_S = 10.0

_SOCKET_READ_SIZE = 2**20  # 14% less CPU per reveal than asyncio's 256 KiB


class ConcurrencyLimit:
    """Refuses, instead of queueing, operations beyond `limit` per key."""

    def __init__(self, limit: int, description: str) -> None:
        self._limit = limit
        self._description = description
        self._counts: Counter[str] = Counter()

    def get_count(self, key: str) -> int:
        """Return the number of running operations of `key`."""
        return self._counts[key]

    @contextlib.contextmanager
    def acquire_slot(self, key: str = "") -> Iterator[None]:
        """Count one operation of `key` for the duration of the block."""
        if self._counts[key] >= self._limit:
            message = f"the node is at its limit of {self._limit} concurrent {self._description}"
            raise RefusedError(ErrorCode.OVERLOADED, message)
        self._counts[key] += 1
        try:
            yield
        finally:
            self._counts[key] -= 1
            if not self._counts[key]:
                del self._counts[key]


async def wait_for_coordinator(request: Awaitable[ResultT]) -> ResultT:
    """Return the result of `request`, or refuse after `COORDINATOR_TIMEOUT_S`."""
    try:
        async with asyncio.timeout(COORDINATOR_TIMEOUT_S):
            return await request
    except TimeoutError:
        message = f"no coordinator answered the storage node within {COORDINATOR_TIMEOUT_S:g} s"
        raise RefusedError(ErrorCode.UNAVAILABLE, message) from None


def accept_body(request: web.Request, expected_size: int) -> None:
    """Prepare to read `expected_size` bytes; refuse `request` if it declares another length."""
    size = request.content_length
    if size != expected_size:
        code = ErrorCode.TOO_LARGE if size and size > expected_size else ErrorCode.MALFORMED
        raise RefusedError(code, f"Content-Length is {size}, expected {expected_size}")
    if request.transport is not None:
        request.transport.max_size = _SOCKET_READ_SIZE  # type: ignore[attr-defined]


async def read_chunks(reader: StreamReader, size: int) -> AsyncIterator[bytes]:
    """Yield the `size` bytes of a body.

    A sender is refused once it is `IDLE_TIMEOUT_S` behind the rate `MIN_BYTES_PER_S`.
    """
    timeout_s = IDLE_TIMEOUT_S
    while size > 0:
        start_s = time.monotonic()
        try:
            async with asyncio.timeout(timeout_s):
                chunk, _ = await reader.readchunk()
        except TimeoutError:
            message = f"the body stalled or is slower than {MIN_BYTES_PER_S} bytes/s"
            raise RefusedError(ErrorCode.REQUEST_TIMEOUT, message) from None
        except (HttpProcessingError, web.RequestPayloadError, OSError):
            chunk = b""
        if not chunk:
            raise RefusedError(ErrorCode.REQUEST_TIMEOUT, f"the body ended {size} bytes early")
        timeout_s += len(chunk) / MIN_BYTES_PER_S - (time.monotonic() - start_s)
        timeout_s = min(timeout_s, IDLE_TIMEOUT_S)
        size -= len(chunk)
        yield chunk


class VectorParser:
    """Checks a file's `header`, and passes the vector after it to `add_block` in blocks."""

    def __init__(
        self,
        header: bytes,
        dtype: str,
        value_count: int,
        add_block: Callable[[NDArray[Any]], None],
    ) -> None:
        self._remaining_header = header
        self._dtype = np.dtype(dtype)
        self._remaining_size = value_count * self._dtype.itemsize
        self._add_block = add_block
        self._incomplete_block = bytearray()

    def parse_chunk(self, chunk: bytes) -> None:
        """Consume the next `chunk` of the file. Bytes after the vector are ignored."""
        header_size = min(len(chunk), len(self._remaining_header))
        if chunk[:header_size] != self._remaining_header[:header_size]:
            message = "the file lacks the canonical safetensors header"
            raise RefusedError(ErrorCode.MALFORMED, message)
        self._remaining_header = self._remaining_header[header_size:]
        data = memoryview(chunk)[header_size:]
        while data and self._remaining_size:
            block_size = min(self._remaining_size, BLOCK_LENGTH * self._dtype.itemsize)
            missing_size = block_size - len(self._incomplete_block)
            self._incomplete_block += data[:missing_size]  # the copy also aligns the values
            data = data[missing_size:]
            if len(self._incomplete_block) == block_size:
                self._add_block(np.frombuffer(self._incomplete_block, self._dtype))
                self._incomplete_block = bytearray()
                self._remaining_size -= block_size
