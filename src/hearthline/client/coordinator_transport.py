"""Idempotent requests to any of a pool's equivalent nodes."""

import asyncio
import logging
import math
import random
import time
from collections.abc import Callable, Iterable, Mapping, Sequence
from contextlib import suppress
from dataclasses import replace
from itertools import zip_longest
from pathlib import Path
from typing import NamedTuple, TypeVar

import aiohttp

from hearthline.client.hedging import (
    Attempt,
    HedgedOperation,
    HedgePolicy,
    NodeHealth,
    compute_backoff_s,
)
from hearthline.client.sessions import build_authorization_headers, create_session, read_response
from hearthline.client.stream import StreamGroup
from hearthline.client.wire import POOL_HEADER, PROTOCOL_HEADER, SIGNATURE_HEADER, WRITER_HEADER
from hearthline.protocol.crypto import Digest
from hearthline.protocol.errors import ErrorCode, HearthlineError, RefusedError
from hearthline.protocol.records import PoolInfo
from hearthline.protocol.version import PROTOCOL_VERSION

T = TypeVar("T")

_POLICY = HedgePolicy(
    stall_timeout_s=0.5, abandon_timeout_s=6.0, retry_timeout_s=math.inf, max_backoff_s=0.5
)
_BULK_POLICY = HedgePolicy(
    stall_timeout_s=5.0, abandon_timeout_s=60.0, retry_timeout_s=math.inf, max_backoff_s=0.5
)
_IDENTITY_TIMEOUT = aiohttp.ClientTimeout(total=1.0)
_UPLOAD_TIMEOUT = aiohttp.ClientTimeout(sock_connect=5.0, sock_read=60.0)
_NO_TIMEOUT = aiohttp.ClientTimeout()
_RANDOM = random.SystemRandom()  # training scripts seed the global generator, often equally
_RETRIES_PER_WARNING = 20

_logger = logging.getLogger(__name__)


class UpgradeRequiredError(HearthlineError):
    """The pool speaks a later protocol version. It is no `RefusedError`, so nothing retries it."""


class Request(NamedTuple):
    """A GET of `path`, or a POST of `body`."""

    path: str
    body: bytes | None = None
    headers: Mapping[str, str] = {}
    wait_ms: int = 0  # the duration of a long poll
    queue_delay_s: float = 0.0  # for which a healthy node may be busy with other workers
    abandon_delay_s: float = 0.0  # for which its connection may wait in a node's accept queue
    is_bulk: bool = False


class CoordinatorTransport:
    """Sends each request to the coordinator that answered last, and to the next if it stalls."""

    def __init__(
        self,
        urls: Iterable[str],
        token: str | None,
        session: aiohttp.ClientSession | None,
        timeout_s: float | None,
    ) -> None:
        self.urls: list[str] = []
        self.pool_id: Digest | None = None
        self._internal_urls: set[str] = set()
        self._writer_url: str | None = None
        self._headers = {PROTOCOL_HEADER: str(PROTOCOL_VERSION)}
        self._headers |= build_authorization_headers(token)
        self._session = session
        self._owns_session = session is None
        self._timeout_s = timeout_s
        self._health = NodeHealth()
        self.streams: StreamGroup | None = None
        self.add_urls(urls)
        if not self.urls:
            raise HearthlineError("at least one coordinator URL is required")

    async def close(self) -> None:
        """Close the streams, and the HTTP session unless the caller supplied it."""
        if self.streams is not None:
            await self.streams.close()
        if self._owns_session and self._session is not None:
            await self._session.close()

    def add_urls(self, urls: Iterable[str], internal_urls: Sequence[str] = ()) -> None:
        """Insert unknown URLs at random ranks, which spreads the clients; `internal_urls` first."""
        for url in (*urls, *internal_urls):
            if not url.lower().startswith(("http://", "https://")):
                raise HearthlineError(f"URL {url!r} must start with http:// or https://")
            if url.rstrip("/") not in self.urls:
                self.urls.insert(_RANDOM.randint(0, len(self.urls)), url.rstrip("/"))
        self._internal_urls.update(internal_urls)
        self._sort_urls()

    def open_streams(self, pool: PoolInfo, headers: Mapping[str, str]) -> None:
        """Keep a stream to each coordinator of `pool`. The first call's `headers` apply."""
        if self.streams is None:
            self.streams = StreamGroup(self._get_session(), {**self._headers, **headers})
        for urls in zip_longest(pool.internal_urls, pool.coordinator_urls):
            self.streams.add_coordinator(list(filter(None, urls)))

    async def send_request(
        self, request: Request, decode: Callable[[bytes], T], policy: HedgePolicy = _POLICY
    ) -> T:
        """Return the first response that `decode` accepts, or raise the first final refusal."""
        retry_count = 0
        while self.streams is not None and self.streams.is_accepted and not request.is_bulk:
            signature = request.headers.get(SIGNATURE_HEADER, "")
            try:
                return decode(await self.streams.send_call(request.path, request.body, signature))
            except RefusedError as error:
                if not error.code.is_retryable:
                    raise
                if (retry_count := retry_count + 1) % _RETRIES_PER_WARNING == 0:
                    _logger.warning("retrying: %s", error)
            await asyncio.sleep(compute_backoff_s(retry_count - 1, policy.max_backoff_s))
        if self.pool_id is None and len(self.urls) > 1:
            await asyncio.gather(*map(self._check_identity, self.urls))
        urls, subject = self._health.sort_nodes(self.urls), request.path.partition("?")[0]

        async def run_attempt(attempt: Attempt) -> T:
            result = decode(await self._fetch_body(attempt, request))
            if attempt.name != urls[0] and urls[0] in self.urls:
                self.urls.append(self.urls.pop(self.urls.index(urls[0])))
            return result

        policy = _BULK_POLICY if request.is_bulk else policy
        operation = HedgedOperation(urls, run_attempt, policy, self._health)
        try:
            async with asyncio.timeout(self._timeout_s):
                return (await operation.collect_results(subject))[0]
        except TimeoutError:
            raise RefusedError(
                ErrorCode.UNAVAILABLE,
                f"no coordinator of {', '.join(sorted(self.urls))} answered within "
                f"{self._timeout_s} s: {operation.describe_failure(subject)}",
            ) from None

    async def send_relayed_request(
        self,
        request: Request,
        decode: Callable[[bytes], T],
        relay_urls: Sequence[str],
        fallback_delay_s: float,
    ) -> T:
        """Ask `relay_urls`. After they have failed for `fallback_delay_s`, ask each coordinator.

        Relays fail together when the coordinators do. Without the delay, all workers would then
        connect to the coordinators at once, and keep them from recovering.
        """

        async def run_attempt(attempt: Attempt) -> T:
            try:
                return decode(await self._fetch_body(attempt, request))
            except RefusedError as error:  # only a coordinator's refusal is final
                raise RefusedError(ErrorCode.UNAVAILABLE, error.refusal.message) from None

        relay_policy = replace(
            _POLICY,
            abandon_timeout_s=2 * _POLICY.stall_timeout_s + fallback_delay_s,
            retry_timeout_s=fallback_delay_s,
            max_backoff_s=_POLICY.max_backoff_s + fallback_delay_s / 10,
        )
        fallback_policy = replace(
            _POLICY,
            abandon_timeout_s=_POLICY.abandon_timeout_s + fallback_delay_s,
            retry_timeout_s=0,
        )
        end_time, retry_count = time.monotonic() + (self._timeout_s or math.inf), 0
        while True:
            urls = self._health.sort_nodes(relay_urls)
            with suppress(RefusedError):
                operation = HedgedOperation(urls, run_attempt, relay_policy, self._health)
                return (await operation.collect_results("the pool's status"))[0]
            try:
                return await self.send_request(request, decode, fallback_policy)
            except RefusedError as error:
                if not error.code.is_retryable or time.monotonic() >= end_time:
                    raise
                if (retry_count := retry_count + 1) % _RETRIES_PER_WARNING == 0:
                    _logger.warning("retrying: %s", error)
            await asyncio.sleep(compute_backoff_s(retry_count, _POLICY.max_backoff_s))

    async def upload_file(self, url: str, path: Path) -> None:
        """PUT the content of `path` to `url`, once."""
        with path.open("rb") as file:
            async with self._get_session().put(
                url, data=file, headers=self._headers, timeout=_UPLOAD_TIMEOUT
            ) as response:
                await read_response(response)

    async def _fetch_body(self, attempt: Attempt, request: Request) -> bytes:
        url, headers = attempt.name, {**self._headers, **request.headers}
        if request.body is not None:
            headers["Content-Type"] = "application/json"
        attempt.record_progress(request.wait_ms / 1000 + request.queue_delay_s)
        attempt.last_alive_s = time.monotonic() + request.abandon_delay_s
        async with self._get_session().request(
            "GET" if request.body is None else "POST",
            url + request.path,
            data=request.body,
            headers=headers,
            timeout=_NO_TIMEOUT,
        ) as response:
            if url in self.urls:
                self._check_headers(url, response.headers)
            if not (request.is_bulk and response.ok):
                return await read_response(response)
            chunks = []
            async for chunk in response.content.iter_any():
                attempt.record_progress()
                chunks.append(chunk)
            return b"".join(chunks)

    async def _check_identity(self, url: str) -> None:
        with suppress(aiohttp.ClientError, OSError, UnicodeError):
            session = self._get_session()
            async with session.get(f"{url}/healthz", timeout=_IDENTITY_TIMEOUT) as response:
                await response.read()
                self._check_headers(url, response.headers)

    def _check_headers(self, url: str, headers: Mapping[str, str]) -> None:
        if (version := headers.get(PROTOCOL_HEADER)) not in (None, str(PROTOCOL_VERSION)):
            raise UpgradeRequiredError(
                f"{url} uses protocol version {version!a}, but this release of Hearthline supports "
                f"version {PROTOCOL_VERSION}; upgrade Hearthline"
            )
        pool_id = headers.get(POOL_HEADER, self.pool_id)
        if self.pool_id not in (None, pool_id):
            raise HearthlineError(
                f"the URLs belong to different pools: {url} serves pool {pool_id}, "
                f"expected {self.pool_id}"
            )
        self.pool_id = pool_id
        if WRITER_HEADER in headers and url != self._writer_url:
            self._writer_url = url
            self._sort_urls()

    def _sort_urls(self) -> None:
        self.urls.sort(key=lambda url: (url not in self._internal_urls, url == self._writer_url))

    def _get_session(self) -> aiohttp.ClientSession:
        if self._session is None:
            self._session = create_session()
        return self._session
