"""Paces the uploads of one client."""

import asyncio
import time
from collections.abc import AsyncGenerator

from hearthline.protocol.arithmetic.tensors import Buffer

_CHUNK_DURATION_S = 0.02  # far below a probe interval, so that a node sees the upload advance
_MAX_BURST_S = 0.1  # of unused time, which makes up for late wake-ups
_MAX_CHUNK_SIZE = 2**18


class UploadLimiter:
    """Shares `max_bytes_per_s` among all concurrent uploads."""

    def __init__(self, max_bytes_per_s: float) -> None:
        self.max_bytes_per_s = max_bytes_per_s
        self._due_s = 0.0  # when the chunks so far have used their time

    async def pace_buffer(self, data: Buffer) -> AsyncGenerator[Buffer, None]:
        """Yield views of `data`, each at the end of its share of the time."""
        size = int(max(1, min(_MAX_CHUNK_SIZE, self.max_bytes_per_s * _CHUNK_DURATION_S)))
        self._due_s = max(self._due_s, time.monotonic())
        for start in range(0, len(data), size):
            chunk, now_s = memoryview(data)[start : start + size], time.monotonic()
            self._due_s = max(self._due_s, now_s - _MAX_BURST_S) + len(chunk) / self.max_bytes_per_s
            await asyncio.sleep(self._due_s - now_s)
            yield chunk
