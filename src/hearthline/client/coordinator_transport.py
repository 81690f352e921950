"""Idempotent requests to any of a pool's coordinators, on streams or over plain HTTP."""

import asyncio
import logging
import time
from collections.abc import Callable, Iterable, Mapping, Sequence
from itertools import zip_longest
from pathlib import Path
from typing import NamedTuple, TypeVar

import aiohttp

from hearthline.client.connector import keep_connections
from hearthline.client.failover import REQUEST_ERRORS, describe_error
from hearthline.client.retries import SYSTEM_RANDOM, compute_backoff_s
from hearthline.client.sessions import build_authorization_headers, create_session, read_response
from hearthline.client.stream import StreamGroup
from hearthline.client.wire import POOL_HEADER, PROTOCOL_HEADER, SIGNATURE_HEADER
from hearthline.protocol.crypto import Digest
from hearthline.protocol.errors import ErrorCode, HearthlineError, RefusedError
from hearthline.protocol.records import PoolInfo
from hearthline.protocol.version import PROTOCOL_VERSION
from hearthline.timing import (
    COORDINATOR_TIMEOUT_S,
    REPORT_INTERVAL_S,
    SILENCE_TIMEOUT_S,
    STALL_TIMEOUT_S,
)

T = TypeVar("T")


_BULK_TIMEOUT_FACTOR = 4
_IDENTITY_TIMEOUT = aiohttp.ClientTimeout(total=COORDINATOR_TIMEOUT_S / 2)
_UPLOAD_TIMEOUT = aiohttp.ClientTimeout(
    sock_connect=_BULK_TIMEOUT_FACTOR * COORDINATOR_TIMEOUT_S, sock_read=SILENCE_TIMEOUT_S
)
_RETRIES_PER_WARNING = 20

_logger = logging.getLogger(__name__)


class UpgradeRequiredError(HearthlineError):
    """The pool speaks a later protocol version. It is no `RefusedError`, so nothing retries it."""


class Request(NamedTuple):
    """A GET of `path`, or a POST of `body`."""

    path: str
    body: bytes | None = None
    signature: str = ""  # of a `FeedRequest`
    wait_ms: int = 0  # the duration of a long poll
    is_bulk: bool = False  # the response is too large to share a stream
    is_urgent: bool = False  # one slow coordinator must not delay it
    is_optional: bool = False  # `overloaded` is raised, and the caller repeats it much later


class CoordinatorTransport:
    """Sends each request to the coordinator that answered last, and to the next if it fails."""

    def __init__(
        self,
        urls: Iterable[str],
        token: str | None,
        session: aiohttp.ClientSession | None,
        timeout_s: float | None,
    ) -> None:
        self.urls: list[str] = []
        self.pool_id: Digest | None = None
        self._headers = {PROTOCOL_HEADER: str(PROTOCOL_VERSION)}
        self._headers |= build_authorization_headers(token)
        self._session = session
        self._owns_session = session is None
        self._timeout_s = timeout_s
        self._next_warning_s = 0.0
        self._request_failure_count = 0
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

    def count_connection_failures(self) -> int:
        """Return how many streams have closed, plus how many plain HTTP requests have failed."""
        return self._request_failure_count + (self.streams.close_count if self.streams else 0)

    def add_urls(self, urls: Iterable[str], internal_urls: Sequence[str] = ()) -> None:
        """Add unknown URLs in random order, which spreads the clients; `internal_urls` first."""
        self.urls += self._select_new_urls(urls)
        self.urls[:0] = self._select_new_urls(internal_urls)

    def open_streams(self, pool: PoolInfo, headers: Mapping[str, str]) -> None:
        """Keep a stream to each coordinator of `pool`. The first call's `headers` apply."""
        if self.streams is None:
            self.streams = StreamGroup(self._get_session(), {**self._headers, **headers})
        for urls in zip_longest(pool.internal_urls, pool.coordinator_urls):
            self.streams.add_coordinator(list(filter(None, urls)))

    async def send_request(self, request: Request, decode: Callable[[bytes], T]) -> T:
        """Return the first response that `decode` accepts, or raise the first final refusal."""
        if self.pool_id is None and len(self.urls) > 1:
            await asyncio.gather(*map(self._check_identity, self.urls))
        failures: dict[str, str] = {}
        try:
            async with asyncio.timeout(self._timeout_s) as total_timeout:
                return await self._repeat_request(request, decode, failures, total_timeout)
        except TimeoutError:
            self._demote_url(self.urls[0])
            raise RefusedError(
                ErrorCode.UNAVAILABLE,
                f"no coordinator of {', '.join(sorted(self.urls))} answered within "
                f"{self._timeout_s} s: {_describe_failures(request, failures)}",
            ) from None

    async def send_pinned_request(self, url: str, path: str) -> bytes:
        """GET `path` once from the coordinator at `url`, with the credentials of the streams."""
        streams = self.streams
        assert streams is not None
        if streams.is_accepted:
            return await streams.send_pinned_call(url, path)
        with keep_connections():
            async with self._get_session().get(url + path, headers=streams.headers) as response:
                return await read_response(response)

    async def upload_file(self, url: str, path: Path) -> None:
        """PUT the content of `path` to `url`, once."""
        with path.open("rb") as file:
            async with self._get_session().put(
                url, data=file, headers=self._headers, timeout=_UPLOAD_TIMEOUT
            ) as response:
                await read_response(response)

    async def _repeat_request(
        self,
        request: Request,
        decode: Callable[[bytes], T],
        failures: dict[str, str],
        total_timeout: asyncio.Timeout,
    ) -> T:
        """Make one attempt at a time, and keep the latest reason of each target in `failures`."""
        timeout_s = COORDINATOR_TIMEOUT_S * (_BULK_TIMEOUT_FACTOR if request.is_bulk else 1)
        retry_count = 0
        while True:
            target, streams = self.urls[0], self.streams
            try:
                if streams is None or not streams.is_accepted or request.is_bulk:
                    return decode(await self._fetch_body(target, request, timeout_s, total_timeout))
                target, call = "stream", (request.path, request.body, request.signature)
                wait_s = request.wait_ms / 1000
                return decode(await streams.send_call(*call, wait_s, request.is_urgent))
            except REQUEST_ERRORS as error:
                code = error.code if isinstance(error, RefusedError) else ErrorCode.UNAVAILABLE
                if not code.is_retryable or (request.is_optional and code is ErrorCode.OVERLOADED):
                    raise
                self._request_failure_count += target != "stream"
                if has_timed_out := isinstance(error, TimeoutError):
                    timeout_s = min(2 * timeout_s, SILENCE_TIMEOUT_S)
                failures[target] = "no response" if has_timed_out else describe_error(error)
            self._demote_url(target)
            await asyncio.sleep(compute_backoff_s(retry_count, STALL_TIMEOUT_S))
            retry_count += 1
            if retry_count >= _RETRIES_PER_WARNING and time.monotonic() >= self._next_warning_s:
                self._next_warning_s = time.monotonic() + REPORT_INTERVAL_S
                _logger.warning("retrying: %s", _describe_failures(request, failures))

    async def _fetch_body(
        self, url: str, request: Request, timeout_s: float, total_timeout: asyncio.Timeout
    ) -> bytes:
        """While a bulk response arrives, only `timeout_s` of silence ends it."""
        headers = dict(self._headers)
        if request.signature:
            headers[SIGNATURE_HEADER] = request.signature
        if request.body is not None:
            headers["Content-Type"] = "application/json"
        timeout_s += request.wait_ms / 1000
        async with (
            asyncio.timeout(timeout_s) as header_timeout,
            self._get_session().request(
                "GET" if request.body is None else "POST",
                url + request.path,
                data=request.body,
                headers=headers,
                timeout=aiohttp.ClientTimeout(sock_read=timeout_s),
            ) as response,
        ):
            header_timeout.reschedule(None)
            self._check_headers(url, response.headers)
            if not (request.is_bulk and response.ok):
                return await read_response(response)
            deadline = total_timeout.when()
            total_timeout.reschedule(None)
            try:
                return await read_response(response)
            finally:
                total_timeout.reschedule(deadline)

    async def _check_identity(self, url: str) -> None:
        try:
            session = self._get_session()
            async with session.get(f"{url}/healthz", timeout=_IDENTITY_TIMEOUT) as response:
                await response.read()
                self._check_headers(url, response.headers)
        except REQUEST_ERRORS:
            self._demote_url(url)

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

    def _select_new_urls(self, urls: Iterable[str]) -> list[str]:
        new_urls = list({url.rstrip("/") for url in urls} - set(self.urls))
        for url in new_urls:
            if not url.lower().startswith(("http://", "https://")):
                raise HearthlineError(f"URL {url!r} must start with http:// or https://")
        return SYSTEM_RANDOM.sample(new_urls, len(new_urls))

    def _demote_url(self, url: str) -> None:
        self.urls.sort(key=url.__eq__)

    def _get_session(self) -> aiohttp.ClientSession:
        if self._session is None:
            self._session = create_session()
        return self._session


def _describe_failures(request: Request, failures: dict[str, str]) -> str:
    reasons = [f"{target}: {reason}" for target, reason in failures.items()] or ["no response"]
    return f"no node is available for {request.path.partition('?')[0]} ({'; '.join(reasons[:3])})"
