"""The part of a coordinator client that follows the pool's status and time."""

from collections.abc import Callable, Iterable, Mapping
from typing import Literal, Self, TypeVar

import aiohttp
import msgspec
from msgspec import Raw

from hearthline.client.coordinator_transport import CoordinatorTransport, Request
from hearthline.client.pool_time import PoolTimeEstimate, get_monotonic_ms
from hearthline.client.timing import PUBLICATION_WAIT_MS, STREAM_WAIT_MS
from hearthline.client.wire import (
    REACHABILITY_PATH,
    Publication,
    PublicationResponse,
    create_decoder,
    is_round_published,
)
from hearthline.compat import views
from hearthline.protocol.crypto import PublicKey, Signed
from hearthline.protocol.records import PoolInfo, Status, WorkerStatement
from hearthline.timing import STALL_TIMEOUT_S

T = TypeVar("T")


class StatusClient:
    """Keeps the highest status seen and the pool time. `CoordinatorClient` adds the other calls."""

    def __init__(
        self,
        urls: str | Iterable[str],
        *,
        operator_token: str | None = None,
        session: aiohttp.ClientSession | None = None,
        timeout_s: float | None = None,
        role: Literal["validator", "storage"] | None = None,
        pool: PoolInfo | None = None,
    ) -> None:
        urls = [urls] if isinstance(urls, str) else urls
        self.latest_status: Status | None = None
        self._transport = CoordinatorTransport(urls, operator_token, session, timeout_s)
        self._role = role or ("operator" if operator_token else None)
        self._pool: PoolInfo | None = None
        self._failure_count = 0  # of connections, at the last `refresh_pool`
        self.logged_urls: tuple[str, ...] = ()  # of the coordinators, once the log lists them
        self._coordinators_version = 0
        self._clock = PoolTimeEstimate()
        if pool is not None:
            self._adopt_pool(pool)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception: object) -> None:
        await self.close()

    async def close(self) -> None:
        """Close the HTTP session, unless the caller supplied it."""
        await self._transport.close()

    @property
    def urls(self) -> tuple[str, ...]:
        """The known coordinator URLs, the preferred one first."""
        return tuple(self._transport.urls)

    @property
    def is_connected(self) -> bool:
        """False once no coordinator with a quorum has answered the streams for a few seconds."""
        streams = self._transport.streams
        return streams is None or not streams.is_accepted or streams.is_connected

    @property
    def has_streams(self) -> bool:
        """Whether the coordinators have accepted this client's streams."""
        return self._transport.streams is not None and self._transport.streams.is_accepted

    @property
    def stream_headers(self) -> Mapping[str, str]:
        """The credentials of this client's streams, which also admit it to a relay."""
        return self._transport.streams.headers if self._transport.streams else {}

    def list_relay_urls(self) -> list[str]:
        """Return the coordinators that relay this client's reads from storage nodes."""
        streams = self._transport.streams
        if streams is None:
            return []
        return streams.list_available_urls() if streams.is_accepted else list(self.urls)

    async def probe_storage_node(self, relay_url: str, name: str) -> bool:
        """Return whether the coordinator at `relay_url` reaches the storage node `name`."""
        path = REACHABILITY_PATH.format(name=name)
        return await self._transport.send_pinned_request(relay_url, path) == b"true"

    def add_urls(self, urls: Iterable[str]) -> None:
        """Also use the coordinators at `urls`."""
        self._transport.add_urls(urls)

    def replace_urls(self, urls: Iterable[str]) -> None:
        """Forget every coordinator URL except `urls`."""
        self._transport.urls = []
        self._transport.add_urls(urls)

    def get_pool_time_ms(self) -> int:
        """Return an estimate of the pool time that errs early; 0 before the first `get_status`."""
        return self._clock.get_time_ms()

    def get_max_pool_time_ms(self) -> int | None:
        """Return an upper bound of the pool time; None until `append_entries` has succeeded."""
        return self._clock.get_max_time_ms()

    async def get_pool(self, nonce: str = "") -> PoolInfo:
        """Return the pool's description, and use all of its nodes from now on.

        With `nonce`, `urls_signature` is that of `CurrentUrls`.
        """
        pool = await self.send_request(f"/v1/pool?nonce={nonce}" if nonce else "/v1/pool", PoolInfo)
        self._adopt_pool(pool)
        if self._role == "storage" or self._transport.streams is not None:
            self._transport.open_streams(pool, {})
        return pool

    async def refresh_pool(self) -> None:
        """Learn of new coordinators if a connection was lost: a restart can change their list."""
        if (count := self._transport.count_connection_failures()) != self._failure_count:
            await self.get_pool()
            self._failure_count = count

    def _adopt_pool(self, pool: PoolInfo) -> None:
        self._pool, self._transport.pool_id = pool, pool.pool_id
        is_internal = self._role in ("operator", "storage")
        self._transport.add_urls(pool.coordinator_urls, pool.internal_urls if is_internal else ())

    async def get_status(self, after_version: int | None = None) -> Status:
        """Return the status; with `after_version`, wait briefly for a greater version first."""
        query, wait_ms = "", 0
        if after_version is not None and after_version >= 0:
            wait_ms = self.choose_wait_ms()
            query = f"?after_version={after_version}&wait_ms={wait_ms}"
        send_ms = get_monotonic_ms()
        status = await self.send_request(f"/v1/status{query}", Status, wait_ms=wait_ms)
        if status.version == after_version:
            send_ms += wait_ms  # the long poll expired before the coordinator read its clock
        self._clock.observe_clock(status.now_ms, send_ms)
        if self._transport.streams and status.coordinators_version != self._coordinators_version:
            self.logged_urls = (await self.get_pool()).coordinator_urls
            self._coordinators_version = status.coordinators_version
        return self._adopt_status(status)

    async def wait_for_publication(self, after_version: int | None) -> tuple[Publication, Raw]:
        """Return the publication, decoded and as the pool signed it.

        With `after_version`, wait briefly for a greater version first, and return no lower one.
        """
        while True:
            wait_ms = min(self.choose_wait_ms(), PUBLICATION_WAIT_MS) * (after_version is not None)
            path = f"/v1/publication?after_version={after_version or 0}&wait_ms={wait_ms}"
            send_ms = get_monotonic_ms()
            response = await self.send_request(
                path, PublicationResponse[Raw, None], wait_ms=wait_ms
            )
            publication = create_decoder(Signed[Publication]).decode(response.publication).body
            if (version := publication.status.version) >= (after_version or 0):
                send_ms += wait_ms if version == after_version else 0  # as in `get_status`
                self._clock.observe_clock(response.now_ms, send_ms)
                return publication, response.publication

    async def wait_for_statement(self, round_number: int, key: PublicKey) -> WorkerStatement:
        """Wait until the round is final; `not_found` if a restore skipped it."""
        while True:
            wait_ms = self.choose_wait_ms()
            path = f"/v1/rounds/{round_number}/statements/{key}?wait_ms={wait_ms}"
            fields = await self.send_request(path, dict[str, Raw], wait_ms=wait_ms)
            self._adopt_status(status := create_decoder(Status).decode(fields["status"]))
            if is_round_published(status, round_number):
                return _decode_statement(fields)

    def _adopt_status(self, status: Status) -> Status:
        latest = self.latest_status
        if latest is None or status.version >= latest.version:
            self.latest_status = latest = status
        return latest

    def choose_wait_ms(self) -> int:
        """Return the duration of a long poll."""
        if self.has_streams:
            return STREAM_WAIT_MS
        return round(1000 * STALL_TIMEOUT_S)  # without keepalives, only an answer shows progress

    async def send_request(
        self,
        path: str,
        response_type: type[T],
        message: object = None,
        *,
        wait_ms: int = 0,
        is_bulk: bool = False,
        is_optional: bool = False,
    ) -> T:
        """GET `path`, or POST `message` to it. `wait_ms` is the duration of a long poll."""
        body = None if message is None else msgspec.json.encode(message)
        request = Request(path, body, wait_ms=wait_ms, is_bulk=is_bulk, is_optional=is_optional)
        decode: Callable[[bytes], T] = create_decoder(response_type).decode
        return await self._transport.send_request(request, decode)


def _decode_statement(fields: dict[str, Raw]) -> WorkerStatement:
    """Decode the statement of a final round of either protocol version."""
    header, result = bytes(fields.pop("header")), bytes(fields.pop("result"))
    return msgspec.structs.replace(
        msgspec.json.decode(msgspec.json.encode(fields), type=WorkerStatement),
        header=views.decode_header(header),
        result=None if result == b"null" else views.decode_update_result(result),
    )
