"""A loopback TCP proxy that can throttle, stall or cut the connections to one server."""

import asyncio
import contextlib
import re
import time

from hearthline.storage.link_probes import LINK_PROBE_PATH
from hearthline.storage.reachability import NODE_STATE_PATH

# The number of the nodes' periodic probes depends on how long a test takes.
_PROBE_REQUEST = re.compile(
    rf"GET ({LINK_PROBE_PATH}|{NODE_STATE_PATH})\S* HTTP/1\.1\r\n.*?\r\n\r\n".encode(), re.DOTALL
)


class TcpProxy:
    """Forwards `port` to `target_port`. Each direction of all connections shares `bytes_per_s`."""

    def __init__(self, port, target_port):
        self.bytes_per_s = None
        self.throttles_downloads = True
        self.cut_after_size = None  # the next connection that sends this many bytes is closed
        self.received_size = 0  # from clients, without the bytes of `_PROBE_REQUEST`
        self.is_forwarding = asyncio.Event()
        self.is_forwarding.set()
        self.exempt_marker = None  # a connection that has sent these bytes is never stalled
        self._port = port
        self._target_port = target_port
        self._busy_until_s = {True: 0.0, False: 0.0}
        self._tasks = set()

    async def __aenter__(self):
        self._server = await asyncio.start_server(self._serve_connection, "127.0.0.1", self._port)
        return self

    async def __aexit__(self, *_):
        self._server.close()
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)

    async def _serve_connection(self, reader, writer):
        self._tasks.add(asyncio.current_task())
        with contextlib.closing(writer), contextlib.suppress(OSError, asyncio.CancelledError):
            target_reader, target_writer = await asyncio.open_connection(
                "127.0.0.1", self._target_port
            )
            is_exempt = asyncio.Event()
            await asyncio.gather(
                self._forward_bytes(reader, target_writer, True, is_exempt),
                self._forward_bytes(target_reader, writer, False, is_exempt),
            )

    async def _forward_bytes(self, reader, writer, is_from_client, is_exempt):
        size = 0
        with contextlib.closing(writer), contextlib.suppress(OSError):
            while chunk := await reader.read(16_384):
                if self.exempt_marker and self.exempt_marker in chunk:
                    is_exempt.set()
                if not is_exempt.is_set():
                    await self.is_forwarding.wait()
                if self.bytes_per_s and (is_from_client or self.throttles_downloads):
                    start_s = max(self._busy_until_s[is_from_client], time.monotonic())
                    self._busy_until_s[is_from_client] = start_s + len(chunk) / self.bytes_per_s
                    await asyncio.sleep(self._busy_until_s[is_from_client] - time.monotonic())
                writer.write(chunk)
                await writer.drain()
                if is_from_client:
                    size += len(chunk)
                    self.received_size += len(_PROBE_REQUEST.sub(b"", chunk))
                    if self.cut_after_size is not None and size >= self.cut_after_size:
                        self.cut_after_size = None
                        return
