"""Sends blobs to readers and peers. Near the reveal deadline, uploads have priority over these."""

import asyncio
import os
from collections.abc import Callable
from pathlib import Path
from typing import BinaryIO

from aiohttp import web

from hearthline.protocol.records import Phase
from hearthline.storage.arrivals import UnloggedArrivals
from hearthline.storage.context import NodeContext

MIN_THROTTLED_BACKLOG = 2**25  # bytes of all open reads; a link clears fewer in about 0.25 s
URGENT_UPLOAD_BYTES_PER_S = 5_000_000  # reads are throttled for one upload's duration at this rate

_HEADERS = {"Content-Type": "application/octet-stream", "Accept-Ranges": "bytes"}
_PIECE_SIZE = 2**20
_THROTTLED_PIECE_SIZE = 2**13
_THROTTLED_INTERVAL_S = 0.1  # below a reader's stall timeout, so that it does not hedge


class BlobSender:
    """Streams files in pieces, which lets it slow down the reads that are already open."""

    def __init__(self, context: NodeContext, arrivals: UnloggedArrivals) -> None:
        self._context = context
        self._arrivals = arrivals
        self._backlog_size = 0
        update_size = 2 * context.genesis.model.value_count
        self._urgent_duration_ms = 1000 * update_size // URGENT_UPLOAD_BYTES_PER_S

    async def send_file(
        self, request: web.Request, path: Path, record_progress: Callable[[], None]
    ) -> web.StreamResponse:
        """Answer `request` with the file at `path`; call `record_progress` before each piece."""
        with path.open("rb", buffering=0) as file:
            if request.method == "HEAD" or "Range" in request.headers:
                return web.FileResponse(path, headers=_HEADERS)
            size = os.fstat(file.fileno()).st_size
            response = web.StreamResponse(headers=_HEADERS)
            response.content_length = size
            self._backlog_size += size
            try:
                await response.prepare(request)
                offset = 0
                while offset < size:
                    record_progress()
                    offset += await self._send_piece(request, response, file, offset, size)
            except (OSError, EOFError):
                if request.transport is not None:
                    request.transport.abort()
            finally:
                self._backlog_size -= size
        return response

    async def _send_piece(
        self,
        request: web.Request,
        response: web.StreamResponse,
        file: BinaryIO,
        offset: int,
        file_size: int,
    ) -> int:
        """Send the next bytes of `file` from `offset` on, and return their number."""
        size = min(file_size - offset, _PIECE_SIZE)
        if self._has_urgent_uploads():
            size = min(size, _THROTTLED_PIECE_SIZE)
            await asyncio.sleep(_THROTTLED_INTERVAL_S if offset else 0)
        if request.transport is None or request.transport.is_closing():
            raise ConnectionResetError("the reader closed the connection")
        if request.secure:  # with TLS, `sendfile` would read 16 KiB per call to a thread
            data = await asyncio.to_thread(os.pread, file.fileno(), size, offset)
            await response.write(data)
            size = len(data)
        else:
            size = await asyncio.get_running_loop().sendfile(request.transport, file, offset, size)
        if not size:
            raise EOFError(f"the file ended at offset {offset}, expected {file_size} bytes")
        return size

    def _has_urgent_uploads(self) -> bool:
        """Return whether the open reads could make an upload miss the deadline."""
        coordinator = self._context.coordinator
        status = coordinator.latest_status
        if self._backlog_size < MIN_THROTTLED_BACKLOG or not status or status.phase != Phase.REVEAL:
            return False
        now_ms, end_ms = coordinator.get_pool_time_ms(), status.reveal_deadline_ms
        start_ms = end_ms - self._urgent_duration_ms
        return start_ms <= now_ms and (
            now_ms <= end_ms or self._arrivals.has_upload_due(start_ms, end_ms)
        )
