"""Finds the storage nodes that a client reaches only through a coordinator, as in a cut of sites.

A node is *cut off* if it answers several probes through a coordinator, and meanwhile no direct
request. A dead or overloaded node answers neither, so it adds no load to the coordinators.
See journal/site-cuts.md.
"""

import asyncio
import contextlib
import logging
import math
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterator
from dataclasses import dataclass, field

from hearthline.client.concurrency import run_with_timeout
from hearthline.client.failover import REQUEST_ERRORS, NodeHealth, cancel_task
from hearthline.client.retries import SYSTEM_RANDOM
from hearthline.timing import (
    ABANDON_TIMEOUT_S,
    CHECK_INTERVAL_S,
    NODE_TIMEOUT_S,
    RESEND_TIMEOUT_S,
    STALL_TIMEOUT_S,
)

_CONFIRMATION_COUNT = 3  # of probes through a coordinator
CONFIRMATION_GAP_S = STALL_TIMEOUT_S / 2  # before each; the direct probe may need a handshake

_logger = logging.getLogger(__name__)


@dataclass(eq=False)
class RoutedRequest:
    """A running request. `interrupt` is called when its route turns out to be broken."""

    interrupt: Callable[[], None]
    is_interrupted: bool = False
    is_answered: bool = False
    start_s: float = field(default_factory=time.monotonic)


class RouteTable:
    """The coordinator through which a client reads from each node that is cut off.

    `send_probe` takes a node and a coordinator's URL, or None for the direct route, and raises
    unless the node answers. `list_neighbors` returns the nodes of a node's site.
    `is_waiting_for_tls` returns whether a node's kernel has accepted a direct connection.
    """

    def __init__(
        self,
        health: NodeHealth,
        send_probe: Callable[[str, str | None], Awaitable[None]],
        list_neighbors: Callable[[str], list[str]],
        is_waiting_for_tls: Callable[[str], bool] = lambda name: False,
    ) -> None:
        self.list_relay_urls: Callable[[], list[str]] = list
        self.relay_urls: dict[str, str] = {}  # by node
        self._health = health
        self._send_probe = send_probe
        self._list_neighbors = list_neighbors
        self._is_waiting_for_tls = is_waiting_for_tls
        self._responses_s = defaultdict[str, float](lambda: -math.inf)  # the latest direct one
        self._requests: dict[str, set[RoutedRequest]] = defaultdict(set)
        self._response_counts: dict[str, int] = defaultdict(int)  # on the direct route
        self._checks: dict[str, asyncio.Task[None]] = {}

    def close(self) -> None:
        """Stop all checks."""
        self.list_relay_urls = list
        for task in self._checks.values():
            cancel_task(task)

    @contextlib.contextmanager
    def track_request(self, name: str, request: RoutedRequest) -> Iterator[None]:
        """Check the route to `name` while `request` is unanswered and the node is silent."""

        def check_if_unanswered() -> None:
            if not request.is_answered:
                delay_s = self._responses_s[name] + STALL_TIMEOUT_S - time.monotonic()
                if overload_s := self._health.overload_delay_s:
                    delay_s = max(delay_s, request.start_s + overload_s - time.monotonic())
                if delay_s <= 0:
                    self.start_check(name)
                start_timer(delay_s if delay_s > 0 else STALL_TIMEOUT_S)

        def start_timer(delay_s: float) -> None:
            timers[:] = [asyncio.get_running_loop().call_later(delay_s, check_if_unanswered)]

        timers: list[asyncio.TimerHandle] = []
        start_timer(STALL_TIMEOUT_S)
        self._requests[name].add(request)
        try:
            yield
        finally:
            timers.pop().cancel()
            self._requests[name].remove(request)

    def record_response(self, name: str) -> None:
        """Record that `name` has answered on the direct route."""
        self._response_counts[name] += 1
        self._responses_s[name] = time.monotonic()
        self._set_route(name, None)

    def start_check(self, name: str) -> None:
        """Compare the routes to `name` in the background, unless that is under way."""
        if name not in self._checks and self._may_be_cut_off(name):
            self._checks[name] = task = asyncio.create_task(self._check_routes(name))
            task.add_done_callback(lambda _: self._checks.pop(name))

    def _may_be_cut_off(self, name: str) -> bool:
        is_up = name not in self._health.down_names and name in self._list_neighbors(name)
        return is_up and bool(self.list_relay_urls())

    def _has_overdue_request(self, name: str) -> bool:
        start_s = time.monotonic() - STALL_TIMEOUT_S
        return self._responses_s[name] < start_s and any(
            not item.is_answered and item.start_s < start_s for item in self._requests[name]
        )

    async def _check_routes(self, name: str) -> None:
        """Run while the node is cut off, or a request waits for it."""
        probe = asyncio.create_task(self._probe_directly(name))
        try:
            while self._may_be_cut_off(name):
                if name not in self.relay_urls:
                    await self._detect_cut(name)
                elif self._has_overdue_request(name):  # its coordinator may have failed
                    url = await self._find_relay(name, self.relay_urls[name], NODE_TIMEOUT_S)
                    if url is not None and name in self.relay_urls:
                        self._set_route(name, url)
                await asyncio.sleep(CHECK_INTERVAL_S)
                if not (name in self.relay_urls or self._has_overdue_request(name)):
                    break
                if probe.done():
                    probe = asyncio.create_task(self._probe_directly(name))
            self._set_route(name, None)
        finally:
            cancel_task(probe)

    async def _probe_directly(self, name: str) -> None:
        with contextlib.suppress(*REQUEST_ERRORS):
            async with asyncio.timeout(RESEND_TIMEOUT_S):
                await self._send_probe(name, None)

    async def _detect_cut(self, name: str) -> None:
        """Route `name` through a coordinator that reaches it, unless it answers directly first."""
        response_count, url, start_s = self._response_counts[name], None, time.monotonic()
        end_s = start_s + ABANDON_TIMEOUT_S
        for index in range(_CONFIRMATION_COUNT):
            await asyncio.sleep(start_s + CONFIRMATION_GAP_S - time.monotonic())
            # A busy node serves the coordinator's open connection long before a new one.
            while (
                self._response_counts[name] == response_count
                and time.monotonic() < end_s
                and self._is_waiting_for_tls(name)
            ):
                await asyncio.sleep(CONFIRMATION_GAP_S)
            if self._response_counts[name] != response_count:
                return
            start_s = time.monotonic()
            if (url := await self._find_relay(name, url, STALL_TIMEOUT_S)) is None:
                return
            if index == 0 and self._response_counts[name] == response_count:
                for neighbor in self._list_neighbors(name):  # a cut usually separates whole sites
                    if self._responses_s[neighbor] < start_s - STALL_TIMEOUT_S:
                        self.start_check(neighbor)
        if self._response_counts[name] == response_count:
            self._set_route(name, url)

    async def _find_relay(self, name: str, first_url: str | None, delay_s: float) -> str | None:
        """Return the first coordinator that reaches `name`. Each starts `delay_s` after another."""

        async def probe_relay(index: int, url: str) -> str:
            await asyncio.sleep(index * delay_s)
            await run_with_timeout(self._send_probe(name, url), RESEND_TIMEOUT_S)
            return url

        urls = self.list_relay_urls()
        urls = sorted(SYSTEM_RANDOM.sample(urls, len(urls)), key=lambda url: url != first_url)
        probes = [asyncio.create_task(probe_relay(*item)) for item in enumerate(urls)]
        try:
            for probe in asyncio.as_completed(probes):
                with contextlib.suppress(*REQUEST_ERRORS):
                    return await probe
            return None
        finally:
            for task in probes:
                cancel_task(task)

    def _set_route(self, name: str, relay_url: str | None) -> None:
        if relay_url == self.relay_urls.get(name):
            return
        if relay_url is None:
            del self.relay_urls[name]
        else:
            _logger.warning("%s answers only through the coordinator %s", name, relay_url)
            self.relay_urls[name] = relay_url
            for request in self._requests[name]:
                if not request.is_interrupted:
                    request.is_interrupted = True
                    request.interrupt()
        self._health.cut_names = frozenset(self.relay_urls)
