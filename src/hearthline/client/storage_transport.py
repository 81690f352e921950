"""The list of storage nodes, and single requests to one of them."""

import asyncio
import contextlib
import os
import re
import sys
import time
from collections.abc import AsyncGenerator, AsyncIterator, Awaitable, Callable, Iterable
from functools import partial
from http import HTTPStatus
from pathlib import Path
from typing import Any, Self, TypeVar

import aiohttp
import msgspec
import numpy as np

from hearthline.client.connector import PersistentConnector, keep_connections
from hearthline.client.coordinator import CoordinatorClient
from hearthline.client.failover import NodeHealth, NodeRequest
from hearthline.client.retries import SYSTEM_RANDOM
from hearthline.client.routes import RoutedRequest, RouteTable
from hearthline.client.sessions import build_authorization_headers, create_session, read_response
from hearthline.client.upload_limiter import UploadLimiter
from hearthline.client.wire import RELAY_PATH
from hearthline.protocol.arithmetic.tensors import Buffer
from hearthline.protocol.crypto import Digest, Signed
from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.protocol.genesis import StorageNode
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.placement import Placement
from hearthline.protocol.records import Status
from hearthline.timing import RESEND_TIMEOUT_S

ResultT = TypeVar("ResultT")
BodyReader = Callable[[aiohttp.ClientResponse], Awaitable[bytes]]

MESSAGE_HEADER = "Hearthline-Message"
RECEIPT_HEADER = "Hearthline-Receipt"  # of the commit; a node then needs no log to take its reveal
NODE_HEADER = "Hearthline-Node"  # the node for which a request with the peer token is meant
LAGGING_HEADER = "Hearthline-Lagging"  # the nodes that are far behind the others, with commas
OVERLOAD_HEADER = "Hearthline-Overload-Ms"  # the abnormal part of the median node's backlog
HEALTH_DETAILS_PATH = "/healthz/details"  # the fields of `/healthz`, even if the disk is faulty
CHUNK_SIZE = 2**19

_RELAYED_REQUEST_PATTERN = re.compile(r"GET /v1/(blobs/\w+|stamps/[\w/]+)|POST /v1/blobs/\w+/items")


class StorageTransport:
    """Addresses storage nodes by name. It closes the HTTP session unless one is supplied."""

    def __init__(
        self,
        nodes: Iterable[StorageNode],
        peer_token: str | None,
        session: aiohttp.ClientSession | None,
    ) -> None:
        self.health = NodeHealth()
        self.routes = RouteTable(
            self.health, self._probe_route, self._list_neighbors, self._is_waiting_for_tls
        )
        self.peer_token = peer_token
        self.site: str | None = None  # the nearest one, once it is known
        self.warm_names: set[str] = set()  # to which connections are past TCP's slow start
        self.read_slots: dict[str, asyncio.Semaphore] = {}  # one per warmed connection to a node
        self.upload_limiter: UploadLimiter | None = None  # of reveals and uplink probes
        self._lagging: tuple[list[str], float] = ([], 0.0)  # the latest names, and their expiry
        self._session = session
        self._owns_session = session is None
        self.round_number = 0  # of the latest status
        self._storage_version: int | None = None
        self._coordinator: CoordinatorClient | None = None
        self.set_nodes(nodes)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        self.routes.close()
        if self._owns_session and self._session is not None:
            await self._session.close()

    def set_nodes(self, nodes: Iterable[StorageNode], down: Iterable[str] = ()) -> None:
        """Replace the list of nodes. Nodes named in `down` are tried last."""
        nodes = list(nodes)
        self.urls = {node.name: node.url.rstrip("/") for node in nodes}
        self.placement = Placement(nodes)
        self.health.down_names = frozenset(down)

    async def follow_status(self, status: Status, coordinator_client: CoordinatorClient) -> None:
        """Adopt the list of nodes and the down and slow nodes of `status`."""
        if status.storage_version != self._storage_version:
            if nodes := (await coordinator_client.get_pool()).storage_nodes:
                self.set_nodes(nodes)
            self._storage_version = status.storage_version
        self.round_number, self._coordinator = status.round_number, coordinator_client
        self.routes.list_relay_urls = coordinator_client.list_relay_urls
        self.health.adopt_status(status)

    def set_declared_rate(self, parameters: Parameters, client_count: int = 1) -> None:
        """Expect this client's share of the nodes' links, which `client_count` clients use."""
        share = min(1.0, self.placement.host_count / max(1, client_count))
        self.health.rates.declared_bytes_per_s = share * parameters.storage_bytes_per_s

    def rank_live_nodes(self, digest: Digest) -> list[str]:
        """Return one node of each host that is not down, starting with the holders of `digest`."""
        ranking, down_names = self.placement.rank_nodes(digest), self.health.down_names
        return self.placement.spread_nodes(name for name in ranking if name not in down_names)

    @property
    def lagging_names(self) -> list[str]:
        """The nodes that were far behind the others, by a recent response of any node."""
        names, expiry_s = self._lagging
        return names if time.monotonic() < expiry_s else []

    def sort_by_distance(self, names: Iterable[str]) -> list[str]:
        """Return `names` in random order, but healthy, prompt, near and then warm nodes first."""
        sites, names = self.placement.sites, list(names)
        SYSTEM_RANDOM.shuffle(names)
        names.sort(key=lambda name: (sites.get(name, "") != self.site, name not in self.warm_names))
        names.sort(key=self.lagging_names.__contains__)
        return self.health.sort_nodes(names)

    def split_upload(self, data: Buffer) -> AsyncGenerator[Buffer, None]:
        """Yield the chunks of `data`, as fast as `upload_limiter` allows."""
        return self.upload_limiter.pace_buffer(data) if self.upload_limiter else split_buffer(data)

    async def send_request(
        self,
        name: str,
        method: str,
        path: str,
        result_type: type[ResultT],
        read_body: BodyReader = aiohttp.ClientResponse.read,
        **options: Any,
    ) -> ResultT:
        """Send one request to the node `name` and decode its response."""
        async with self.open_response(name, method, path, **options) as response:
            return _decode_body(await read_body(response), result_type, response.status)

    @contextlib.asynccontextmanager
    async def open_response(
        self,
        name: str,
        method: str,
        path: str,
        headers: dict[str, str] | None = None,
        **options: Any,
    ) -> AsyncIterator[aiohttp.ClientResponse]:
        """Yield the successful response of the node `name`. A read may go through a coordinator."""
        is_read = _RELAYED_REQUEST_PATTERN.fullmatch(f"{method} {path}")
        while True:
            if (relay_url := self.routes.relay_urls.get(name)) and not is_read:
                raise RefusedError(ErrorCode.UNAVAILABLE, f"the route to {name} is cut")
            scope = asyncio.timeout(None)
            request = RoutedRequest(partial(scope.reschedule, 0))
            with self.routes.track_request(name, request):
                try:
                    async with scope:
                        response = await self._start_request(
                            name, relay_url, method, path, headers, **options
                        )
                except (aiohttp.ClientError, OSError):
                    if request.is_interrupted and is_read:
                        continue
                    self.routes.start_check(name)
                    raise
                request.is_answered, request.interrupt = True, response.close
                if text := response.headers.get(LAGGING_HEADER):
                    self._lagging = (text.split(","), time.monotonic() + RESEND_TIMEOUT_S)
                if re.fullmatch("[0-9]{1,9}", text := response.headers.get(OVERLOAD_HEADER, "")):
                    self.health.record_overload(int(text) / 1000)
                async with response:
                    if relay_url is None:
                        self.routes.record_response(name)
                    elif response.status == HTTPStatus.UNAUTHORIZED:
                        raise RefusedError(ErrorCode.UNAVAILABLE, f"{relay_url} refuses to relay")
                    if not response.ok:
                        await read_response(response)
                    yield response
                    return

    async def _start_request(
        self,
        name: str,
        relay_url: str | None,
        method: str,
        path: str,
        headers: dict[str, str] | None = None,
        **options: Any,
    ) -> aiohttp.ClientResponse:
        url = self.urls.get(name)
        if url is None:
            raise RefusedError(ErrorCode.NOT_FOUND, f"storage node {name} has left the pool")
        if self._session is None:
            self._session = create_session()
        options.setdefault("timeout", aiohttp.ClientTimeout())
        credentials = build_authorization_headers(self.peer_token)
        if relay_url is not None and self._coordinator is not None:
            url = relay_url + RELAY_PATH.format(name=name)
            credentials = dict(self._coordinator.stream_headers)
        elif self.peer_token is not None:
            credentials[NODE_HEADER] = name
        headers = credentials | (headers or {})
        with keep_connections():
            return await self._session.request(method, url + path, headers=headers, **options)

    async def _probe_route(self, name: str, relay_url: str | None) -> None:
        if relay_url is None:
            async with await self._start_request(
                name, None, "GET", HEALTH_DETAILS_PATH
            ) as response:
                self.routes.record_response(name)
                await read_response(response)
        elif not (
            self._coordinator and await self._coordinator.probe_storage_node(relay_url, name)
        ):
            raise RefusedError(ErrorCode.UNAVAILABLE, f"{relay_url} does not reach {name}")

    def _is_waiting_for_tls(self, name: str) -> bool:
        connector, url = self._session and self._session.connector, self.urls.get(name, "")
        return isinstance(connector, PersistentConnector) and connector.is_waiting_for_tls(url)

    def _list_neighbors(self, name: str) -> list[str]:
        sites = self.placement.sites
        if not sites.get(name):  # nothing is known about the other nodes' routes
            return [name] if name in sites else []
        return [other for other, site in sites.items() if site == sites[name]]

    async def _stream_body(
        self, name: str, path: str, query: dict[str, str], offset: int = 0, end: int | None = None
    ) -> AsyncGenerator[bytes, None]:
        """Yield the bytes from `offset` to `end` of the body at `path`.

        A transfer that stalls or breaks resumes on a new connection, which starts without the
        retransmission timeout that TCP doubles after each loss.
        """
        while True:
            start_offset, last = offset, "" if end is None else end - 1
            headers = {"Range": f"bytes={offset}-{last}"} if offset or end else None
            async with self.open_response(
                name, "GET", path, headers, params=query, read_bufsize=CHUNK_SIZE
            ) as response:
                if headers and response.status != HTTPStatus.PARTIAL_CONTENT:
                    raise RefusedError(ErrorCode.UNAVAILABLE, "it ignored the Range header")
                try:
                    while not response.content.at_eof():
                        async with asyncio.timeout(RESEND_TIMEOUT_S):
                            chunk, _ = await response.content.readchunk()
                        offset += len(chunk)
                        yield chunk
                    return
                except TimeoutError:
                    pass
                except aiohttp.ClientError:
                    if offset == start_offset:
                        raise

    async def put_chunks(
        self,
        attempt: NodeRequest,
        path: str,
        chunks: AsyncGenerator[Buffer, None],
        size: int,
        result_type: type[ResultT],
        message: Signed[Any] | None = None,
    ) -> ResultT:
        """Upload the `size` bytes of `chunks` with the signed `message`; decode the response."""

        async def generate_body() -> AsyncIterator[Buffer]:
            async with contextlib.aclosing(chunks):
                async for chunk in chunks:
                    yield chunk
                    attempt.record_bytes(len(chunk), size)

        headers = {"Content-Length": str(size)}
        if message is not None:
            headers[MESSAGE_HEADER] = msgspec.json.encode(message).decode()
        return await self.send_request(
            attempt.name, "PUT", path, result_type, headers=headers, data=generate_body()
        )


async def split_buffer(data: Buffer) -> AsyncGenerator[Buffer, None]:
    """Yield views of `data` that are small enough to show the progress of a slow link."""
    for start in range(0, len(data), size := CHUNK_SIZE // 2):
        yield memoryview(data)[start : start + size]


async def read_file(
    path: Path, offset: int = 0, end: int = sys.maxsize
) -> AsyncGenerator[Buffer, None]:
    """Yield the bytes from `offset` to `end` of the file at `path`, which may be shorter."""

    async def read_chunk() -> Buffer:
        nonlocal offset, end
        size = min(CHUNK_SIZE, end - offset)
        if not (chunk := _read_cached_bytes(file.fileno(), offset, size)):
            file.seek(offset)
            chunk = await asyncio.to_thread(file.read, size)
        offset, end = offset + len(chunk), end if chunk else offset
        return chunk

    with path.open("rb", buffering=0) as file:
        while offset < end:
            yield await read_chunk()  # no variable keeps the chunk in memory


def _read_cached_bytes(descriptor: int, offset: int, size: int) -> Buffer:
    """Return what Linux can read without waiting for the disk; a thread would cost more."""
    if sys.platform == "linux":
        buffer = np.empty(size, np.uint8).data
        with contextlib.suppress(OSError):
            return buffer[: os.preadv(descriptor, [buffer], offset, os.RWF_NOWAIT)]
    return b""


def _decode_body(body: bytes, result_type: type[ResultT], http_status: int) -> ResultT:
    try:
        return msgspec.json.decode(body, type=result_type)
    except (msgspec.DecodeError, UnicodeError) as error:
        message = f"unexpected response with HTTP status {http_status}: {error}"
        raise RefusedError(ErrorCode.UNAVAILABLE, message) from error
