"""The part of a coordinator client that follows the pool's status and paces its requests."""

import random
from collections.abc import Callable, Iterable
from functools import cache
from typing import Any, Literal, Self, TypeVar

import aiohttp
import msgspec
from msgspec import Raw

from hearthline.client.coordinator_transport import CoordinatorTransport, Request
from hearthline.client.pool_time import PoolTimeEstimate, get_monotonic_ms
from hearthline.client.wire import (
    MAX_WAIT_MS,
    Publication,
    PublicationResponse,
    WorkerResult,
    is_round_published,
)
from hearthline.compat.v1 import views
from hearthline.protocol.crypto import PublicKey, Signed, is_signature_valid
from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.protocol.records import (
    Phase,
    PoolInfo,
    RoundOpening,
    Status,
    WorkerStatement,
)

T = TypeVar("T")

STATUS_POLLS_PER_S = 5000  # of all workers together; large pools wait longer per poll
STATEMENT_POLLS_PER_S = 1000

_RELAY_COUNT = 4  # storage nodes that a worker asks before it asks a coordinator
_POLLS_PER_RELAY_PER_S = 100
_RELAYED_ANSWERS_PER_S = 10_000  # of all relays together, when a round ends
_FALLBACKS_PER_S = 400  # of all workers together, when every relay fails
_WORKERS_PER_STORAGE_NODE = 400
_SUBMISSIONS_PER_S = 400  # of all workers together; each costs a TLS handshake of up to 5 ms
_SPREAD_DIVISOR = 4  # a spread takes at most this share of the commit window
_SHORT_WAIT_MS = 400  # bounds the time that a long poll can spend on a paused node
_IDLE_WAIT_DIVISOR = 20  # a poll may last this share of the time until the next deadline
_MAX_IDLE_WAIT_MS = 4000
_STREAM_WAIT_MS = 2000  # keepalives detect a paused node; each expiry corrects the pool time

_PublicationResponse = PublicationResponse[Signed[Publication] | None, WorkerResult | None]
# `msgspec.json.decode` analyzes a type other than a Struct again in every call.
create_decoder: Callable[[Any], msgspec.json.Decoder[Any]] = cache(msgspec.json.Decoder)


class StatusClient:
    """Keeps the highest status seen and the pool time. `CoordinatorClient` adds the other calls."""

    def __init__(
        self,
        urls: str | Iterable[str],
        *,
        operator_token: str | None = None,
        session: aiohttp.ClientSession | None = None,
        timeout_s: float | None = None,
        role: Literal["worker", "validator", "storage"] | None = None,
        pool: PoolInfo | None = None,
    ) -> None:
        urls = [urls] if isinstance(urls, str) else urls
        self.latest_status: Status | None = None
        self._transport = CoordinatorTransport(urls, operator_token, session, timeout_s)
        self._role = role or ("operator" if operator_token else None)
        self._pool: PoolInfo | None = None
        self._relay_urls: dict[str, str] = {}  # by storage node, in random order
        self._clock = PoolTimeEstimate()
        self._opening: RoundOpening | None = None
        self._last_commit_count = 0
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

    def _adopt_pool(self, pool: PoolInfo) -> None:
        self._pool, self._transport.pool_id = pool, pool.pool_id
        is_internal = self._role in ("operator", "storage")
        self._transport.add_urls(pool.coordinator_urls, pool.internal_urls if is_internal else ())
        if self._role == "worker":
            nodes = random.Random().sample(pool.storage_nodes, len(pool.storage_nodes))
            self._relay_urls = {node.name: node.url for node in nodes[:_RELAY_COUNT]}

    async def get_status(self, after_version: int | None = None) -> Status:
        """Return the status; with `after_version`, wait briefly for a greater version first."""
        query, wait_ms = "", 0
        if after_version is not None and after_version >= 0:
            wait_ms = self.choose_wait_ms()
            query = f"?after_version={after_version}&wait_ms={wait_ms}"
        if self._relay_urls:
            await self._fetch_publication(query, wait_ms)
        if self._relay_urls and self.latest_status is not None:
            return self.latest_status
        send_ms = get_monotonic_ms()
        status = await self.send_request(f"/v1/status{query}", Status, wait_ms=wait_ms)
        if status.version == after_version:
            send_ms += wait_ms  # the long poll expired before the coordinator read its clock
        self._clock.observe_clock(status.now_ms, send_ms)
        return self._adopt_status(status)

    async def wait_for_publication(self, after_version: int | None) -> tuple[Publication, Raw]:
        """Return the publication, decoded and as the pool signed it.

        With `after_version`, wait briefly for a greater version first, and return no lower one.
        """
        while True:
            wait_ms = 0 if after_version is None else self.choose_wait_ms()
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
        """Wait until the round is final; `not_found` if a restore skipped it.

        The statement also sets `latest_status`, and answers the next `get_worker_opening`.
        """
        publication = None
        while publication is None or not is_round_published(publication.status, round_number):
            wait_ms = self._choose_statement_wait_ms(round_number)
            query = f"?round_number={round_number}&key={key}&wait_ms={wait_ms}"
            publication, worker = await self._fetch_publication(query, wait_ms)
        if worker is None or publication.header is None:  # an earlier or a skipped round
            path = f"/v1/rounds/{round_number}/statements/{key}"
            statement = await self._transport.send_request(Request(path), _decode_statement)
            self._adopt_status(statement.status)
            return statement
        header = (publication.header, publication.header_signature)
        return WorkerStatement(
            publication.status, *header, worker.result, worker.transfers, publication.opening
        )

    def _choose_statement_wait_ms(self, round_number: int) -> int:
        node_count = len(self._pool.storage_nodes) if self._pool and self._relay_urls else 0
        wait_ms = self.choose_wait_ms(node_count * _POLLS_PER_RELAY_PER_S or STATEMENT_POLLS_PER_S)
        if (status := self.latest_status) is not None and status.round_number == round_number:
            # Until the reveal deadline, a paused node costs nothing, and polls slow uploads.
            remaining_ms = status.reveal_deadline_ms - self.get_pool_time_ms()
            jitter_ms = random.SystemRandom().randrange(wait_ms)
            wait_ms = max(wait_ms, min(remaining_ms + wait_ms, MAX_WAIT_MS) - jitter_ms)
        return wait_ms

    async def _fetch_publication(
        self, query: str, wait_ms: int
    ) -> tuple[Publication | None, WorkerResult | None]:
        down_names = self.latest_status.down_storage_nodes if self.latest_status else ()
        urls = [url for name, url in self._relay_urls.items() if name not in down_names]
        count = self._estimate_worker_count() * random.SystemRandom().uniform(0.5, 1.5)
        path, send_ms = f"/v1/publication{query}", get_monotonic_ms()
        request = Request(path, wait_ms=wait_ms, queue_delay_s=count / _RELAYED_ANSWERS_PER_S)
        response = await self._transport.send_relayed_request(
            request, self._decode_publication, urls, count / _FALLBACKS_PER_S
        )
        if response.publication is None:
            return None, None
        publication = response.publication.body
        if self._adopt_status(publication.status) is publication.status:
            self._clock.observe_clock(response.now_ms, send_ms)
            self._opening = publication.opening
            self._last_commit_count = publication.header.commit_count if publication.header else 0
        return publication, response.worker

    def _decode_publication(self, data: bytes) -> _PublicationResponse:
        response: _PublicationResponse = create_decoder(_PublicationResponse).decode(data)
        if self._pool is not None and (message := response.publication) is not None:
            is_valid = is_signature_valid(self._pool.pool_id, message)
            if not is_valid or message.key != self._pool.genesis.pool_key:
                raise RefusedError(ErrorCode.UNAVAILABLE, "the pool did not sign the publication")
        return response

    def _adopt_status(self, status: Status) -> Status:
        latest = self.latest_status
        if latest is None or status.version >= latest.version:
            self.latest_status = latest = status
        return latest

    def _estimate_worker_count(self) -> int:
        """Return how many clients act like this one. Before round 1, only storage hints at it."""
        if self._role != "worker":
            return 0
        status = self.latest_status
        count = max(status.commit_count if status else 0, self._last_commit_count)
        if self._last_commit_count or (count and status and status.phase is not Phase.COMMIT):
            return count
        node_count = len(self._pool.storage_nodes) if self._pool else 0
        return max(count, (node_count - _RELAY_COUNT) * _WORKERS_PER_STORAGE_NODE)

    def choose_wait_ms(self, polls_per_s: int = STATUS_POLLS_PER_S) -> int:
        """Return a long poll's duration. All workers together then send at most `polls_per_s`."""
        if self._transport.streams is not None and self._transport.streams.is_accepted:
            return _STREAM_WAIT_MS
        wait_ms = self._estimate_worker_count() * 1000 // polls_per_s
        if (status := self.latest_status) is not None and self._role is not None:
            is_commit = status.phase is Phase.COMMIT
            deadline_ms = status.commit_deadline_ms if is_commit else status.reveal_deadline_ms
            remaining_ms = deadline_ms - self.get_pool_time_ms()
            wait_ms = max(wait_ms, min(remaining_ms // _IDLE_WAIT_DIVISOR, _MAX_IDLE_WAIT_MS))
        return min(max(wait_ms, _SHORT_WAIT_MS), MAX_WAIT_MS)

    def _estimate_burst_duration_s(self) -> float:
        """Return how long the coordinators may need for one submission from every worker."""
        max_count = self._opening.parameters.max_workers if self._opening else 0
        return min(self._estimate_worker_count(), max_count) / _SUBMISSIONS_PER_S

    def choose_spread_s(self, deadline_ms: int) -> float:
        """Return a random delay that spreads a request which all workers send at the same time.

        It takes at most half of the time until `deadline_ms`.
        """
        if (opening := self._opening) is None:
            return 0.0
        spread_ms = min(
            1000 * self._estimate_burst_duration_s(),
            opening.parameters.commit_window_ms / _SPREAD_DIVISOR,
            max(0, deadline_ms - self.get_pool_time_ms()) / 2,
        )
        return random.SystemRandom().uniform(0, spread_ms / 1000)

    async def _submit_worker_message(self, path: str, response_type: type[T], message: object) -> T:
        """Hedge and reconnect late, or thousands of workers would sustain a brief overload."""
        deadline_ms = self.latest_status.commit_deadline_ms if self.latest_status else 0
        request = Request(
            path,
            msgspec.json.encode(message),
            queue_delay_s=self.choose_spread_s(deadline_ms),
            abandon_delay_s=self._estimate_burst_duration_s(),
        )
        decode: Callable[[bytes], T] = create_decoder(response_type).decode
        return await self._transport.send_request(request, decode)

    async def send_request(
        self,
        path: str,
        response_type: type[T],
        message: object = None,
        *,
        wait_ms: int = 0,
        is_bulk: bool = False,
    ) -> T:
        """GET `path`, or POST `message` to it. `wait_ms` is the duration of a long poll."""
        body = None if message is None else msgspec.json.encode(message)
        request = Request(path, body, wait_ms=wait_ms, is_bulk=is_bulk)
        decode: Callable[[bytes], T] = create_decoder(response_type).decode
        return await self._transport.send_request(request, decode)


def _decode_statement(data: bytes) -> WorkerStatement:
    """Decode the statement of a final round of either protocol version."""
    fields = msgspec.json.decode(data, type=dict[str, msgspec.Raw])
    header, result = bytes(fields.pop("header")), bytes(fields.pop("result"))
    return msgspec.structs.replace(
        msgspec.json.decode(msgspec.json.encode(fields), type=WorkerStatement),
        header=views.decode_header(header),
        result=None if result == b"null" else views.decode_update_result(result),
    )
