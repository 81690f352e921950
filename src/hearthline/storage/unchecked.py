"""Bounds the reveals that a node stores before it knows that they have a commitment."""

import asyncio
from collections.abc import Callable
from typing import Any

from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.storage.disk import Disk
from hearthline.timing import LOG_TIMEOUT_S

MAX_UNCHECKED_SIZE = 2**30  # and at most a quarter of the free disk space


class UncheckedLimit:
    """Limits the number and the total size of the uploads whose check has no answer yet."""

    def __init__(self, disk: Disk, max_count: int) -> None:
        self._disk = disk
        self._max_count = max_count
        self._sizes: dict[asyncio.Task[Any], int] = {}  # by check
        self._total_size = 0

    async def reserve_bytes(
        self, check: asyncio.Task[Any], size: int, has_receipt: Callable[[], bool] = bool
    ) -> None:
        """Count `size` further bytes until `check` is done, or raise `overloaded`.

        An upload that `has_receipt` for its commit is exempt: the round's slots bound those.
        """
        if not check.done() and not self._has_capacity(check, size):
            if has_receipt():
                return
            await asyncio.wait([check], timeout=LOG_TIMEOUT_S)
        if check.done():
            return
        if not self._has_capacity(check, size):
            text = f"{len(self._sizes)} uploads of {self._total_size} bytes wait for a coordinator"
            raise RefusedError(ErrorCode.OVERLOADED, text)
        self.record_bytes(check, size)

    def record_bytes(self, check: asyncio.Task[Any], size: int) -> None:
        """Count `size` bytes that are already stored until `check` is done."""
        if size:
            if check not in self._sizes:
                check.add_done_callback(self._release_bytes)
            self._sizes[check] = self._sizes.get(check, 0) + size
            self._total_size += size

    def _has_capacity(self, check: asyncio.Task[Any], size: int) -> bool:
        max_size = min(MAX_UNCHECKED_SIZE, self._disk.free_size // 4)
        has_slot = check in self._sizes or len(self._sizes) < self._max_count
        return has_slot and self._total_size + size <= max_size

    def _release_bytes(self, check: asyncio.Task[Any]) -> None:
        self._total_size -= self._sizes.pop(check)
