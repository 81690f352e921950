"""Holds the long polls of workers on a node that does not run consensus.

One poll of the coordinators serves all workers that wait here, and one request fetches their
results. The pool signs the publication, and workers keep its highest version, so a relay can
delay a round's end but cannot forge or reorder it.
"""

import asyncio
import math
import time
from collections import defaultdict
from collections.abc import Callable
from functools import partial
from typing import Annotated

import msgspec
from aiohttp import web
from msgspec import Meta, Raw

from hearthline.client.concurrency import Notifier
from hearthline.client.coordinator import CoordinatorClient
from hearthline.client.retries import retry_refusals
from hearthline.client.timing import MAX_WAIT_MS
from hearthline.client.wire import (
    PUBLICATION_PATH,
    Publication,
    PublicationResponse,
    is_round_published,
)
from hearthline.protocol.crypto import Count, PublicKey
from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.protocol.records import Phase, Status
from hearthline.service.requests import encode_response, read_parameters
from hearthline.timing import POLL_INTERVAL_S

_MAX_CONCURRENT_LOOKUPS = 32  # of the results of keys that did not commit here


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
    is_current: Annotated[
        bool, Meta(description="Makes a storage node ask a coordinator instead of its cache.")
    ] = False

    def is_satisfied(self, status: Status) -> bool:
        """Return whether `status` ends the wait."""
        if self.round_number is None:
            return status.version > self.after_version
        return is_round_published(status, self.round_number)


async def wait_until_connected(coordinator: CoordinatorClient) -> None:
    """Keep an expired poll open while this node cannot know that nothing has changed.

    Its client gets the first answer after an outage, and times out if this node is cut off.
    """
    end_s = time.monotonic() + MAX_WAIT_MS / 1000
    while not coordinator.is_connected:
        if time.monotonic() >= end_s:
            raise RefusedError(ErrorCode.UNAVAILABLE, "this node cannot reach a coordinator")
        await asyncio.sleep(POLL_INTERVAL_S)


class PublicationRelay:
    """Serves `GET /v1/publication` from `coordinator`, a client with a token.

    `report_key` gets the key of each request that has one.
    """

    def __init__(
        self,
        coordinator: CoordinatorClient,
        report_key: Callable[[PublicKey], None] = lambda key: None,
    ) -> None:
        self._coordinator = coordinator
        self._report_key = report_key
        self._follower: asyncio.Task[None] | None = None
        self._latest: tuple[Publication, Raw] | None = None  # decoded, and as the pool signed it
        self._changed = Notifier()
        self._refresh_lock = asyncio.Lock()
        self._refresh_s = -math.inf  # when the latest answered refresh began
        self._keys: dict[int, set[PublicKey]] = defaultdict(set)  # by round
        # The requests that wait for the finality of the latest round, by round and key.
        self._results: dict[int, dict[PublicKey, asyncio.Task[dict[PublicKey, Raw]]]] = {}
        self._lookup_slots = asyncio.Semaphore(_MAX_CONCURRENT_LOOKUPS)

    def add_routes(self, application: web.Application) -> None:
        """Add the route. The relay follows the coordinators from its first request on."""
        application.router.add_get(PUBLICATION_PATH, self._handle_request)
        application.on_cleanup.append(self._cancel_tasks)

    def add_key(self, round_number: int, key: PublicKey) -> None:
        """Have the result of `key`, which has committed, arrive with the round's header."""
        if self._follower is not None:
            self._keys[round_number].add(key)

    async def wait_for_publication(self, query: PublicationQuery) -> tuple[Publication, Raw]:
        """Return the latest publication once `query` is satisfied or has expired."""
        if self._follower is None or self._follower.done():
            self._follower = asyncio.create_task(self._follow_coordinators())
        if self._latest is None:
            await self._changed.wait_until(lambda: self._latest, MAX_WAIT_MS / 1000)
        if self._latest is None:
            raise RefusedError(ErrorCode.UNAVAILABLE, "this node has not reached a coordinator")
        if not await self._changed.wait_until(
            lambda: self._latest and query.is_satisfied(self._latest[0].status),
            query.wait_ms / 1000,
        ):
            await wait_until_connected(self._coordinator)
        return self._latest

    async def _handle_request(self, request: web.Request) -> web.Response:
        query = read_parameters(request, PublicationQuery)
        if query.is_current:
            await self._refresh_publication()
        if query.key:
            self._report_key(query.key)
        if query.key and self._latest and (status := self._latest[0].status).mean:
            self._request_results(status.round_number, {query.key})
        (publication, signed), result = await self.wait_for_publication(query), None
        is_expired = query.round_number is not None and not query.is_satisfied(publication.status)
        header = publication.header
        if not is_expired and query.key and header and header.round_number == query.round_number:
            result = await self._get_result(header.round_number, query.key)
        now_ms = self._coordinator.get_pool_time_ms()
        return encode_response(PublicationResponse(now_ms, None if is_expired else signed, result))

    async def _refresh_publication(self) -> None:
        """Replace the cache and the pool time, which may predate an outage, in one shared read."""
        arrival_s = time.monotonic()
        async with self._refresh_lock:
            if self._refresh_s < arrival_s:
                start_s = time.monotonic()
                self._adopt_publication(await self._coordinator.wait_for_publication(None))
                self._refresh_s = start_s

    def _adopt_publication(self, latest: tuple[Publication, Raw]) -> Status:
        if self._latest is None or latest[0].status.version >= self._latest[0].status.version:
            self._latest = latest
            self._changed.notify_all()
        return self._latest[0].status

    async def _follow_coordinators(self) -> None:
        version = None
        while True:
            poll = partial(self._coordinator.wait_for_publication, version)
            status = self._adopt_publication(await retry_refusals(poll, "read the publication"))
            version = status.version
            if status.phase is not Phase.COMMIT:
                number = status.round_number
                self._request_results(number, self._keys[number])
                self._keys = defaultdict(set, {n: self._keys[n] for n in self._keys if n > number})

    def _request_results(self, round_number: int, keys: set[PublicKey]) -> None:
        """Ask for the results of a round whose commits are closed. The answer comes at finality."""
        tasks = self._results.get(round_number, {})
        new_keys = [key for key in keys if key not in tasks]
        if new_keys and len(set(tasks.values())) <= _MAX_CONCURRENT_LOOKUPS:
            task = asyncio.create_task(self._fetch_results(round_number, new_keys))
            self._results = {round_number: tasks | dict.fromkeys(new_keys, task)}

    async def _get_result(self, round_number: int, key: PublicKey) -> Raw | None:
        task = self._results.get(round_number, {}).get(key)
        if task and key in await asyncio.shield(task):
            return task.result()[key]
        async with self._lookup_slots:
            return (await self._fetch_results(round_number, [key])).get(key)

    async def _fetch_results(
        self, round_number: int, keys: list[PublicKey]
    ) -> dict[PublicKey, Raw]:
        """Return the results by key. After a refusal there are none: workers ask a coordinator."""
        try:
            results = await self._coordinator.wait_for_worker_results(round_number, keys)
        except RefusedError:
            return {}
        return dict(zip(keys, results, strict=True))

    async def _cancel_tasks(self, application: web.Application) -> None:
        requests = {task for tasks in self._results.values() for task in tasks.values()}
        for task in filter(None, (self._follower, *requests)):
            task.cancel()
