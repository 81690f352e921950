"""Failover: one idempotent operation on successive nodes until enough of them succeed.

General slowness must not create work, so a second request needs a failure, or a node that stalls
while others progress. A small budget limits the requests that a wrong guess can add.
A request stalls if it is silent, or lags by the rule in `transfer_rates`.
"""

import asyncio
import logging
import math
import statistics
import time
from collections import Counter, deque
from collections.abc import Callable, Coroutine, Iterable, Mapping
from dataclasses import dataclass, field
from typing import Any, Generic, TypeVar

import aiohttp
import msgspec

from hearthline.client.retries import compute_backoff_s
from hearthline.client.timing import DEFAULT_PARAMETERS
from hearthline.client.transfer_rates import (
    MIN_SAMPLE_SIZE,
    SLOWDOWN_FACTOR,
    TLS_RECORD_SIZE,
    RateHistory,
    TransferComparison,
    TransferProgress,
)
from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.protocol.records import Status
from hearthline.timing import ABANDON_TIMEOUT_S, REPORT_INTERVAL_S, STALL_TIMEOUT_S

ResultT = TypeVar("ResultT")

# What a request to a faulty node can raise.
REQUEST_ERRORS = (RefusedError, aiohttp.ClientError, OSError, msgspec.DecodeError, UnicodeError)

_DATE_AND_NAME_VERIFY_CODES = (9, 10, 62, 64)  # OpenSSL: not yet valid, expired, wrong host or IP

_MAX_RETRY_TOKENS = 8.0
_TOKENS_PER_SUCCESS = 0.1
_RECENT_SUCCESS_COUNT = 16
_DOWN_TIMEOUT_S = DEFAULT_PARAMETERS.storage_timeout_ms / 1000
_MAX_OVERLOAD_DELAY_S = 6.0
_MAX_STALLED_PER_SITE = 2  # with more, the whole site is probably unreachable
_MAX_FAST_HEDGE_COUNT = 2  # each further stalled request doubles the stall timeout
_STALL_FACTOR = 4  # times the wait for other nodes; without any, times the stall timeout

_logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class FailoverPolicy:
    """When to start, repeat and abandon attempts."""

    stall_timeout_s: float  # the least lag before the next node is tried
    abandon_timeout_s: float = ABANDON_TIMEOUT_S  # without progress; cancels an attempt
    retry_timeout_s: float = 0.0  # for this long, a failed node is tried again after all others
    required_count: int = 1
    min_count: int | None = None  # suffices once every other node has failed or stalled
    skips_not_found: bool = False  # whether another node may have what one node lacks
    is_urgent: bool = False  # a small request with a deadline, which no retry budget may delay
    sites: Mapping[str, str] | None = None  # by node; the results should cover these sites


@dataclass(eq=False)
class NodeRequest:
    """One running request to the node `name`."""

    name: str
    last_progress_s: float = field(default_factory=lambda: time.monotonic())
    longest_wait_s: float = 0.0
    is_stalled: bool = False  # the next node is being tried beside it
    transfer: TransferProgress = field(default_factory=TransferProgress)
    start_s: float = field(default_factory=lambda: time.monotonic())

    def compute_lag_s(self, now_s: float) -> float:
        """Return for how long the request has been silent, or behind its minimum rate."""
        return max(now_s - self.last_progress_s, self.transfer.compute_lag_s(now_s))

    def compute_max_rate(self, now_s: float) -> float:
        """Return the mean bytes per second since the start, with a record that TLS may withhold."""
        return (self.transfer.size + TLS_RECORD_SIZE) / max(1e-6, now_s - self.start_s)

    def record_bytes(self, size: int, expected_size: int) -> None:
        """Record `size` further bytes of a body that has `expected_size`."""
        self.record_progress()
        self.transfer.expected_size = expected_size
        self.transfer.record_bytes(size, time.monotonic())

    def record_progress(self, grace_s: float = 0.0) -> None:
        """End the silence. With `grace_s`, no timeout runs until that time has passed."""
        now_s = time.monotonic()
        self.longest_wait_s = max(self.longest_wait_s, self.compute_lag_s(now_s))
        self.last_progress_s = max(self.last_progress_s, now_s + grace_s)
        if grace_s:
            self.transfer.excuse_lag(now_s + grace_s)


class NodeHealth:
    """What one client has recently observed of the nodes, and its budget for retries."""

    def __init__(self) -> None:
        self.down_names: frozenset[str] = frozenset()
        self.slow_names: frozenset[str] = frozenset()  # as the log has them
        self.cut_names: frozenset[str] = frozenset()  # reachable only through a coordinator
        self.rates = RateHistory(DEFAULT_PARAMETERS.storage_bytes_per_s)
        self.last_warning_s = -math.inf
        # Called with a node whose response lagged, and the node that was far faster.
        self.report_slow_node: Callable[[str, str], None] | None = None
        self._overload = (0.0, 0.0)  # its latest delay, and when that expires
        self._retry_tokens = _MAX_RETRY_TOKENS
        self._suspected_until: dict[str, float] = {}
        self._successes = deque[tuple[float, NodeRequest]](maxlen=_RECENT_SUCCESS_COUNT)

    @property
    def avoided_names(self) -> frozenset[str]:
        """The nodes that are down, slow or cut off, which get no new work."""
        return self.down_names | self.slow_names | self.cut_names

    @property
    def overload_delay_s(self) -> float:
        """For how long any node may be silent because most are overloaded."""
        delay_s, expiry_s = self._overload
        return delay_s if time.monotonic() < expiry_s else 0.0

    def record_overload(self, delay_s: float) -> None:
        """Extend the timeouts by `delay_s` for a while: each new attempt costs a handshake."""
        self._overload = (min(delay_s, _MAX_OVERLOAD_DELAY_S), time.monotonic() + _DOWN_TIMEOUT_S)

    def adopt_status(self, status: Status) -> None:
        """Take the down and the slow nodes from `status`, but not by workers' reports."""
        self.down_names = frozenset(status.down_storage_nodes)
        self.slow_names = frozenset(status.slow_storage_nodes) - set(status.reported_storage_nodes)

    def suspect_node(self, name: str) -> None:
        """Try `name` after the other nodes, until the log would have marked it as down."""
        self._suspected_until[name] = time.monotonic() + _DOWN_TIMEOUT_S

    def record_success(self, request: NodeRequest) -> None:
        """Record that `request` has succeeded."""
        now_s, transfer = time.monotonic(), request.transfer
        self._suspected_until.pop(request.name, None)
        self._successes.append((now_s, request))
        if transfer.size >= MIN_SAMPLE_SIZE:
            self.rates.record_rate(request.name, transfer.compute_rate(now_s))
        self._retry_tokens = min(_MAX_RETRY_TOKENS, self._retry_tokens + _TOKENS_PER_SUCCESS)

    def confirm_stall(
        self, request: NodeRequest, stall_timeout_s: float, is_urgent: bool = False
    ) -> bool:
        """Return whether another node may be tried beside `request`, and if so suspect its node."""
        now_s, name = time.monotonic(), request.name
        lag_s = request.compute_lag_s(now_s)
        if name in self.slow_names or name in self.down_names:
            stall_timeout_s = min(stall_timeout_s, STALL_TIMEOUT_S)
            if lag_s >= STALL_TIMEOUT_S or name in self.down_names:
                return lag_s >= stall_timeout_s
        if lag_s < stall_timeout_s + self.overload_delay_s * (not is_urgent):
            return False
        peer_waits_s = [
            other.longest_wait_s
            for end_s, other in self._successes
            if end_s > now_s - lag_s and other.name != name
        ]
        if lag_s < _STALL_FACTOR * statistics.median_high(peer_waits_s or [stall_timeout_s]):
            return False
        is_faulty = self._suspected_until.get(name, 0) > now_s or lag_s >= _DOWN_TIMEOUT_S
        if not (is_urgent or (peer_waits_s and is_faulty)):  # only a guess costs a token
            if self._retry_tokens < 1:
                return False
            self._retry_tokens -= 1
        self.suspect_node(name)
        return True

    def sort_nodes(self, names: Iterable[str]) -> list[str]:
        """Return the distinct `names`, stably sorted by `get_rank`."""
        return sorted(dict.fromkeys(names), key=self.get_rank)

    def list_unhealthy_ranks(self) -> frozenset[tuple[str, tuple[bool, ...]]]:
        """Return each node of which `get_rank` reports anything, with that rank."""
        ranks = {
            name: self.get_rank(name) for name in {*self.avoided_names, *self._suspected_until}
        }
        return frozenset(item for item in ranks.items() if any(item[1]))

    def get_rank(self, name: str) -> tuple[bool, ...]:
        """Return whether the node `name` is down, slow, cut off, and suspected."""
        is_suspected = self._suspected_until.get(name, 0) > time.monotonic()
        return (
            name in self.down_names,
            name in self.slow_names,
            name in self.cut_names,
            is_suspected,
        )


class FailoverOperation(Generic[ResultT]):
    """Runs `run_attempt` on `names` in order. A stalled attempt keeps running beside the next.

    That hedge is cancelled if it would end later, as when the client's own link is the slow one.
    The nodes of `list_fallback_names` are tried only after all of `names` have failed.
    """

    def __init__(
        self,
        names: Iterable[str],
        run_attempt: Callable[[NodeRequest], Coroutine[Any, Any, ResultT]],
        policy: FailoverPolicy,
        health: NodeHealth,
        list_fallback_names: Callable[[], list[str]] = list,
    ) -> None:
        self._queue = deque(names)
        self._untried_count = len(self._queue)
        self._first_names = set(self._queue)
        self._list_fallback_names = list_fallback_names
        self._run_attempt = run_attempt
        self._policy = policy
        self._health = health
        self._start_s = time.monotonic()
        self._running: dict[asyncio.Task[ResultT], NodeRequest] = {}
        self._hedges: dict[NodeRequest, tuple[NodeRequest, TransferComparison]] = {}  # by original
        self._results: list[ResultT] = []
        self._succeeded_names: list[str] = []
        self._failures: dict[str, str] = {}  # the latest reason by node, the latest node last
        self._lagged_rates: dict[str, float] = {}  # of the attempts that lagged and then failed
        self._skipped_names: list[str] = []  # asked again with each retry of a failed node
        self._retry_count = 0
        self._backoff_until_s = 0.0

    async def collect_results(self, description: str) -> list[ResultT]:
        """Return the results that the policy requires. `description` is a noun phrase.

        Raises a node's non-retryable refusal, `not_found` if every node answered so, and
        `unavailable` otherwise.
        """
        try:
            while True:
                wake_s = min(self._check_progress(), self._start_attempts())
                if self._has_enough_results():
                    return self._results
                timeout_s = min(wake_s - time.monotonic(), STALL_TIMEOUT_S)
                if self._running:
                    done, _ = await asyncio.wait(
                        self._running, timeout=timeout_s, return_when=asyncio.FIRST_COMPLETED
                    )
                    for task in done:
                        self._finish_attempt(task)
                    if self._has_enough_results():
                        return self._results
                elif self._queue:
                    await asyncio.sleep(timeout_s)
                elif self._failures:
                    raise RefusedError(ErrorCode.UNAVAILABLE, self.describe_failure(description))
                else:
                    raise RefusedError(ErrorCode.NOT_FOUND, f"no node has {description}")
                self._warn_of_failures(description)
        finally:
            for task in self._running:
                cancel_task(task)

    def describe_failure(self, description: str) -> str:
        """Return why the operation has not succeeded, with the reasons of up to three nodes."""
        reasons = {attempt.name: "no response" for attempt in self._running.values()}
        texts = [f"{name}: {reason}" for name, reason in (reasons | self._failures).items()]
        return f"no node is available for {description} ({'; '.join(texts[-3:])})"

    def _count_active_attempts(self) -> int:
        return sum(not attempt.is_stalled for attempt in self._running.values())

    def _has_enough_results(self) -> bool:
        policy, is_exhausted = self._policy, not (self._queue or self._count_active_attempts())
        if is_exhausted and policy.min_count is not None:
            return len(self._results) >= policy.min_count
        return len(self._results) >= policy.required_count

    def _check_progress(self) -> float:
        """Mark or abandon stalled attempts, and return the time of the next check."""
        now_s, wake_s, policy = time.monotonic(), math.inf, self._policy
        self._cancel_useless_hedges(now_s)
        stalled_count = len(self._running) - self._count_active_attempts()
        backoff_factor = 2 ** max(0, stalled_count - _MAX_FAST_HEDGE_COUNT)
        for task, attempt in list(self._running.items()):
            idle_s = now_s - attempt.last_progress_s
            if idle_s >= policy.abandon_timeout_s + 2 * self._health.overload_delay_s:
                cancel_task(task)
                self._record_failure(self._running.pop(task), f"no progress for {idle_s:.0f} s")
                continue
            timeout_s = policy.stall_timeout_s * backoff_factor
            attempt.is_stalled = attempt.is_stalled or self._health.confirm_stall(
                attempt, timeout_s, policy.is_urgent
            )
            delay_s = max(timeout_s - attempt.compute_lag_s(now_s), timeout_s / _STALL_FACTOR)
            wake_s = min(wake_s, now_s + delay_s)
        return wake_s

    def _cancel_useless_hedges(self, now_s: float) -> None:
        tasks = {attempt: task for task, attempt in self._running.items() if not task.done()}
        for original, (hedge, comparison) in list(self._hedges.items()):
            if original not in tasks or hedge not in tasks:
                del self._hedges[original]
            elif comparison.is_hedge_useless(now_s):
                cancel_task(task := tasks.pop(hedge))
                del self._running[task], self._hedges[original]
                self._queue.append(hedge.name)  # in case the original becomes silent
                self._untried_count += 1
                self._health.rates.record_rate(hedge.name, hedge.transfer.compute_rate(now_s))
                original.is_stalled = False
                original.transfer.accept_rate(now_s)

    def _create_request(self, name: str, now_s: float) -> NodeRequest:
        """Return a request to `name`, as the hedge of a stalled transfer that has none."""
        attempt = NodeRequest(name)
        attempt.transfer.min_bytes_per_s = self._health.rates.compute_min_rate(name)
        for other in self._running.values():
            if other.is_stalled and other.transfer.size and other not in self._hedges:
                comparison = TransferComparison(other.transfer, attempt.transfer, now_s)
                self._hedges[other] = (attempt, comparison)
                break
        return attempt

    def _start_attempts(self) -> float:
        """Start the attempts that are due, and return the time of the next check."""
        now_s, wake_s, policy = time.monotonic(), math.inf, self._policy
        if not self._untried_count and not self._running:
            names = [name for name in self._list_fallback_names() if name not in self._first_names]
            self._queue.extendleft(reversed(self._health.sort_nodes(names)))
            self._list_fallback_names = list
        missing_count = policy.required_count - len(self._results) - self._count_active_attempts()
        for _ in range(min(missing_count, len(self._queue))):
            if policy.sites:
                self._prioritize_uncovered_site(policy.sites)
            if self._queue[0] in self._failures:
                if now_s < self._backoff_until_s:
                    return min(wake_s, self._backoff_until_s)
                self._retry_count += 1
            attempt = self._create_request(self._queue.popleft(), now_s)
            self._untried_count = max(0, self._untried_count - 1)
            self._running[asyncio.create_task(self._run_attempt(attempt))] = attempt
            wake_s = now_s + min(policy.stall_timeout_s, policy.abandon_timeout_s)
        return wake_s

    def _prioritize_uncovered_site(self, sites: Mapping[str, str]) -> None:
        """Move a healthy node to the front of the queue, if possible of a site without a result."""
        attempts = self._running.values()
        names = self._succeeded_names + [item.name for item in attempts if not item.is_stalled]
        covered_sites = {sites[name] for name in names}
        stalled_counts = Counter(sites[item.name] for item in attempts if item.is_stalled)

        def get_rank(name: str) -> tuple[bool, ...]:
            site = sites[name]
            is_skipped = site in covered_sites or stalled_counts[site] >= _MAX_STALLED_PER_SITE
            return name in self._failures, *self._health.get_rank(name), is_skipped

        best_names = (name for name in self._queue if not any(get_rank(name)))  # ends the search
        self._queue.remove(name := next(best_names, None) or min(self._queue, key=get_rank))
        self._queue.appendleft(name)

    def _finish_attempt(self, task: asyncio.Task[ResultT]) -> None:
        attempt = self._running.pop(task)
        try:
            self._results.append(task.result())
        except RefusedError as error:
            if error.code.is_retryable:
                self._record_failure(attempt, str(error))
            elif error.code is ErrorCode.NOT_FOUND and self._policy.skips_not_found:
                self._failures.pop(attempt.name, None)
                self._skipped_names.append(attempt.name)
            else:
                raise
        except REQUEST_ERRORS as error:
            self._record_failure(attempt, describe_error(error))
        else:
            attempt.record_progress()
            self._succeeded_names.append(attempt.name)
            self._health.record_success(attempt)
            self._report_slow_nodes(attempt)

    def _report_slow_nodes(self, winner: NodeRequest) -> None:
        """If the client's own link is the slow one, `winner` is not far faster."""
        if not ((self._running or self._lagged_rates) and self._health.report_slow_node):
            return
        now_s = time.monotonic()
        stalled = (other for other in self._running.values() if other.is_stalled)
        rates = self._lagged_rates | {item.name: item.compute_max_rate(now_s) for item in stalled}
        for name in rates.keys() - {winner.name}:
            if winner.transfer.size > SLOWDOWN_FACTOR * rates[name] * (now_s - winner.start_s):
                self._health.report_slow_node(name, winner.name)

    def _record_failure(self, attempt: NodeRequest, reason: str) -> None:
        now_s, policy = time.monotonic(), self._policy
        self._failures.pop(attempt.name, None)
        self._failures[attempt.name] = reason
        if attempt.compute_lag_s(now_s) >= policy.stall_timeout_s:
            self._lagged_rates[attempt.name] = attempt.compute_max_rate(now_s)
        self._health.suspect_node(attempt.name)
        if now_s - self._start_s < policy.retry_timeout_s:
            self._queue += [attempt.name, *self._skipped_names]
            self._skipped_names.clear()
            self._backoff_until_s = now_s + compute_backoff_s(self._retry_count)

    def _warn_of_failures(self, description: str) -> None:
        now_s, health = time.monotonic(), self._health
        is_due = now_s - max(self._start_s, health.last_warning_s) >= REPORT_INTERVAL_S
        if is_due and self._failures:
            health.last_warning_s = now_s
            _logger.warning("retrying: %s", self.describe_failure(description))


def describe_error(error: Exception) -> str:
    """Return the cause of a failed request, with its usual remedy."""
    if isinstance(error, aiohttp.ClientConnectorCertificateError):
        remedy = "for a private authority, set SSL_CERT_FILE to its certificate"
        if getattr(error.certificate_error, "verify_code", 0) in _DATE_AND_NAME_VERIFY_CODES:
            remedy = "the node needs a new certificate, unless this machine's clock or URL is wrong"
        return f"{error.certificate_error}; {remedy}"
    if isinstance(error, aiohttp.ServerDisconnectedError):
        return f"{error}; if it uses TLS, use https://"
    if isinstance(error, aiohttp.ClientHttpProxyError):  # its text has the proxy's credentials
        return f"the HTTP proxy answered {error.status} {error.message}"
    return str(error) or type(error).__name__


def cancel_task(task: asyncio.Task[Any]) -> None:
    """Cancel `task` and discard its outcome, which may already be an exception."""
    task.cancel()
    task.add_done_callback(lambda _: task.cancelled() or task.exception())
