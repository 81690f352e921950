"""Discards the bodies that workers send to measure their uplink."""

from aiohttp import web

from hearthline import service
from hearthline.client.uplink import MAX_PROBE_SIZE
from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.service.eviction import EvictingLimit
from hearthline.storage.bodies import read_chunks

MAX_PROBES = 64


class ProbeReceiver:
    """Stores nothing, so a probe needs no signature."""

    def __init__(self) -> None:
        self._limit = EvictingLimit(MAX_PROBES, "uplink probes")

    async def discard_probe(self, request: web.Request) -> web.Response:
        """Respond once the whole body of `request` has arrived."""
        size = request.content_length
        if size is None or size > MAX_PROBE_SIZE:
            code = ErrorCode.MALFORMED if size is None else ErrorCode.TOO_LARGE
            raise RefusedError(code, f"Content-Length is {size}, expected 0 to {MAX_PROBE_SIZE}")
        async with self._limit.acquire_slot(lambda: request.content.total_bytes):
            async for _ in read_chunks(request, size):
                pass
        return service.encode_response(None)
