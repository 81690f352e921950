"""Single, authenticated requests to the other coordinators."""

import asyncio
from collections.abc import AsyncIterator, Callable, Coroutine, Sequence
from contextlib import asynccontextmanager

import aiohttp

from hearthline.client.concurrency import open_task_group
from hearthline.client.sessions import build_authorization_headers, read_response
from hearthline.client.stream import StreamGroup
from hearthline.client.wire import PROTOCOL_HEADER
from hearthline.pool.config import CoordinatorConfig
from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.protocol.version import PROTOCOL_VERSION


class Peers:
    """The other coordinators of the pool, by name."""

    def __init__(self, urls: dict[str, str], token: str, session: aiohttp.ClientSession) -> None:
        self.urls = urls
        self._headers = build_authorization_headers(token) | {
            PROTOCOL_HEADER: str(PROTOCOL_VERSION)
        }
        self.session = session
        self._streams: dict[str, StreamGroup] = {}
        self._change = asyncio.Event()

    def set_coordinators(self, own_name: str, nodes: Sequence[CoordinatorConfig]) -> None:
        """Replace `urls`. A loop over the previous ones can continue."""
        self.urls = {
            node.name: node.internal_url or node.url for node in nodes if node.name != own_name
        }
        self._change.set()
        self._change = asyncio.Event()

    async def run_for_each_peer(
        self, run: Callable[[str], Coroutine[object, object, None]]
    ) -> None:
        """Run `run` with the name of each peer for as long as it is listed, until cancelled."""
        tasks: dict[tuple[str, str], asyncio.Task[None]] = {}
        async with open_task_group() as group:
            while True:
                for peer in tasks.keys() - self.urls.items():
                    tasks.pop(peer).cancel()
                for peer in self.urls.items() - tasks.keys():
                    tasks[peer] = group.create_task(run(peer[0]))
                await self._change.wait()

    async def run_streams(self) -> None:
        """Keep a stream to each peer until cancelled, so that a new writer needs no handshake."""
        await self.run_for_each_peer(self._run_stream)

    async def _run_stream(self, name: str) -> None:
        self._streams[name] = streams = StreamGroup(self.session, self._headers)
        try:
            if url := self.urls.get(name):
                streams.add_coordinator([url])
            await asyncio.Event().wait()
        finally:
            await streams.close()

    def _get_url(self, name: str) -> str:
        if name not in self.urls:
            raise RefusedError(ErrorCode.UNAVAILABLE, f"peer {name} has left the pool")
        return self.urls[name]

    def is_connected(self, name: str) -> bool:
        """Return whether peer `name` has reported a quorum on its stream in the last seconds."""
        return name in self._streams and self._streams[name].is_connected

    async def send_call(self, name: str, path: str, timeout_s: float, body: bytes) -> bytes:
        """POST `body` to peer `name`, on its stream if that is connected."""
        if not self.is_connected(name):
            return await self.send_request(name, path, timeout_s, body)
        try:
            async with asyncio.timeout(timeout_s):
                return await self._streams[name].send_call(path, body)
        except TimeoutError:
            raise RefusedError(ErrorCode.UNAVAILABLE, f"peer {name} did not answer") from None

    @asynccontextmanager
    async def open_response(
        self, name: str, path: str, idle_timeout_s: float, body: bytes | None = None
    ) -> AsyncIterator[aiohttp.ClientResponse]:
        """GET `path` from peer `name`, or POST `body`. Every failure is a `RefusedError`."""
        try:
            async with self.session.request(
                "GET" if body is None else "POST",
                self._get_url(name).rstrip("/") + path,
                data=body,
                headers=self._headers,
                timeout=aiohttp.ClientTimeout(
                    total=None if body is None else idle_timeout_s,
                    sock_connect=idle_timeout_s,
                    sock_read=idle_timeout_s,
                ),
            ) as response:
                if not response.ok:
                    await read_response(response)
                yield response
        except (aiohttp.ClientError, OSError) as error:
            raise RefusedError(ErrorCode.UNAVAILABLE, f"peer {name}: {error!r}") from error

    async def send_request(
        self,
        name: str,
        path: str,
        idle_timeout_s: float,
        body: bytes | None = None,
        record_bytes: Callable[[int, int], None] = lambda *_: None,
    ) -> bytes:
        """Return the body of the response that `open_response` yields.

        `record_bytes` gets the size of each chunk, and that of the body.
        """
        chunks = []
        async with self.open_response(name, path, idle_timeout_s, body) as response:
            async for chunk in response.content.iter_any():
                chunks.append(chunk)
                record_bytes(len(chunk), response.content_length or 0)
        return b"".join(chunks)

    async def fetch_durable_indexes(self, timeout_s: float = 1.0) -> dict[str, int]:
        """Return the durable log index of each peer that answers, the highest first."""

        async def fetch_index(name: str) -> int:
            try:
                return int(await self.send_request(name, "/internal/v1/durable-index", timeout_s))
            except (RefusedError, ValueError):
                return -1

        names = list(self.urls)
        indexes = await asyncio.gather(*map(fetch_index, names))
        ranking = sorted(zip(indexes, names, strict=True), reverse=True)
        return {name: index for index, name in ranking if index >= 0}
