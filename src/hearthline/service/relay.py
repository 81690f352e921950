"""Holds the long polls of workers on a node that does not run consensus.

One poll of the coordinators serves all workers that wait here, and their results are fetched in
batches. The pool signs the publication, and workers keep its highest version, so a relay can
delay a round's end but cannot forge or reorder it.
"""

import asyncio
import time
from collections import defaultdict
from contextlib import suppress
from typing import Annotated

import msgspec
from aiohttp import web
from msgspec import Meta, Raw

from hearthline.client.batching import RequestBatcher
from hearthline.client.coordinator import CoordinatorClient
from hearthline.client.wire import (
    MAX_ENTRIES_PER_REQUEST,
    MAX_WAIT_MS,
    Publication,
    PublicationResponse,
    is_round_published,
)
from hearthline.protocol.crypto import Count, PublicKey, Signed
from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.protocol.records import Status
from hearthline.service.requests import encode_response, read_parameters

PUBLICATION_PATH = "/v1/publication"
MAX_STALENESS_S = 3.0  # exceeds an election, which must not send every worker to the coordinators

_MAX_FOLLOWER_WAIT_MS = 1000
_RETRY_DELAY_S = 0.1
_MAX_CONCURRENT_BATCHES = 4
_UNAVAILABLE = f"this node has not reached a coordinator for {MAX_STALENESS_S:g} s"


class LongPollQuery(msgspec.Struct, kw_only=True):
    """The query parameter that all long polls share."""

    wait_ms: Annotated[
        int, Meta(ge=0, le=MAX_WAIT_MS, description="Longest wait of the long poll.")
    ] = 0


class PublicationQuery(LongPollQuery):
    """Waits for a version over `after_version`, or for the end of round `round_number`."""

    after_version: Count = 0
    round_number: Count | None = None
    key: PublicKey | None = None

    def is_satisfied(self, status: Status) -> bool:
        """Return whether `status` ends the wait."""
        if self.round_number is None:
            return status.version > self.after_version
        return is_round_published(status, self.round_number)


class PublicationRelay:
    """Serves `GET /v1/publication` from `coordinator`, a client with a token."""

    def __init__(self, coordinator: CoordinatorClient) -> None:
        self._coordinator = coordinator
        self._follower: asyncio.Task[None] | None = None
        self._latest: tuple[Publication, Raw] | None = None  # decoded, and as the pool signed it
        self._is_stale = False
        self._clock_offset_ms = 0.0
        self._changed = asyncio.Event()
        self._results = RequestBatcher(
            self._fetch_results, _MAX_CONCURRENT_BATCHES, MAX_ENTRIES_PER_REQUEST
        )

    def add_routes(self, application: web.Application) -> None:
        """Add the route. The relay follows the coordinators from its first request on."""
        application.router.add_get(PUBLICATION_PATH, self._handle_request)
        application.on_cleanup.append(self._stop_follower)

    async def _handle_request(self, request: web.Request) -> web.Response:
        query = read_parameters(request, PublicationQuery)
        if self._follower is None or self._follower.done():
            self._follower = asyncio.create_task(self._follow_coordinators())
        while self._latest is None and not self._is_stale:
            await self._changed.wait()
        with suppress(TimeoutError):
            async with asyncio.timeout(query.wait_ms / 1000):
                while not query.is_satisfied(self._get_latest()[0].status):
                    await self._changed.wait()
        (publication, signed), result = self._get_latest(), None
        is_expired = query.round_number is not None and not query.is_satisfied(publication.status)
        header = publication.header
        if not is_expired and query.key and header and header.round_number == query.round_number:
            try:
                async with asyncio.timeout(MAX_STALENESS_S):
                    result = await self._results.submit_item((header.round_number, query.key))
            except TimeoutError:
                raise RefusedError(ErrorCode.UNAVAILABLE, _UNAVAILABLE) from None
        now_ms = int(time.monotonic() * 1000 + self._clock_offset_ms)
        return encode_response(PublicationResponse(now_ms, None if is_expired else signed, result))

    def _get_latest(self) -> tuple[Publication, Raw]:
        if self._latest is None or self._is_stale:
            raise RefusedError(ErrorCode.UNAVAILABLE, _UNAVAILABLE)
        return self._latest

    async def _follow_coordinators(self) -> None:
        query, wait_ms, previous_state = "", 0, None
        while True:
            state = None
            try:
                async with asyncio.timeout(MAX_STALENESS_S):
                    status = await self._fetch_publication(query, wait_ms)
                wait_ms = min(self._coordinator.choose_wait_ms(), _MAX_FOLLOWER_WAIT_MS)
                query = f"?after_version={status.version}&wait_ms={wait_ms}"
                state = (status.version, is_round_published(status, status.round_number))
            except (TimeoutError, RefusedError):
                await asyncio.sleep(_RETRY_DELAY_S)
            finally:
                self._is_stale = state is None
                if state != previous_state or state is None:
                    self._changed.set()
                    self._changed = asyncio.Event()
            previous_state = state

    async def _fetch_publication(self, query: str, wait_ms: int) -> Status:
        response = await self._coordinator.send_request(
            PUBLICATION_PATH + query, PublicationResponse[Raw, None], wait_ms=wait_ms
        )
        publication = msgspec.json.decode(response.publication, type=Signed[Publication]).body
        self._latest = (publication, response.publication)
        self._clock_offset_ms = response.now_ms - time.monotonic() * 1000
        return publication.status

    async def _fetch_results(self, requests: list[tuple[int, PublicKey]]) -> list[Raw]:
        keys_by_round = defaultdict(list)
        for round_number, key in requests:
            keys_by_round[round_number].append(key)
        results = {}
        for round_number, keys in keys_by_round.items():
            path = f"/internal/v1/rounds/{round_number}/worker-results"
            results[round_number] = iter(
                await self._coordinator.send_request(path, list[Raw], keys)
            )
        return [next(results[round_number]) for round_number, _ in requests]

    async def _stop_follower(self, application: web.Application) -> None:
        if self._follower is not None:
            self._follower.cancel()
