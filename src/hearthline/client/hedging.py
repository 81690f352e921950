"""Hedged requests: one operation on successive nodes until enough of them succeed."""

import asyncio
import random
import time
from collections import deque
from collections.abc import Callable, Coroutine, Iterable
from dataclasses import dataclass, field
from typing import Any, Generic, TypeVar

import aiohttp

from hearthline.protocol.errors import ErrorCode, RefusedError

ResultT = TypeVar("ResultT")

_SUSPICION_S = 3.0
_MAX_BACKOFF_S = 1.0
_HEDGE_LIMIT_POLL_S = 0.05


@dataclass(frozen=True)
class HedgePolicy:
    """When to start and when to abandon attempts."""

    stall_timeout_s: float  # without progress before the next node is tried; doubles each time
    abandon_timeout_s: float = 15.0  # without progress before an attempt is cancelled
    required_count: int = 1
    retries_nodes: bool = False  # whether a failed node is tried again after all others
    max_hedged_operations: int | None = None  # concurrent, per `NodeHealth`


class NodeHealth:
    """What one client has recently observed of the nodes."""

    def __init__(self) -> None:
        self.down_names: frozenset[str] = frozenset()
        self.hedged_operation_count = 0
        self._suspected_until: dict[str, float] = {}

    def suspect_node(self, name: str) -> None:
        """Try `name` after the other nodes for a few seconds."""
        self._suspected_until[name] = time.monotonic() + _SUSPICION_S

    def clear_suspicion(self, name: str) -> None:
        """Record that `name` has completed a request."""
        self._suspected_until.pop(name, None)

    def sort_nodes(self, names: Iterable[str]) -> list[str]:
        """Return the distinct `names` in order, with suspected and down nodes last."""
        now = time.monotonic()
        return sorted(
            dict.fromkeys(names),
            key=lambda name: (name in self.down_names, self._suspected_until.get(name, 0) > now),
        )


@dataclass(eq=False)
class Attempt:
    """One running request to the node `name`."""

    name: str
    last_progress_s: float = field(default_factory=time.monotonic)
    last_alive_s: float = 0.0  # postpones the abandon timeout, but not a hedge
    longest_gap_s: float = 0.0
    is_hedged: bool = False

    def record_progress(self, grace_s: float = 0.0) -> None:
        """Restart the stall timeout after `grace_s`, unless an earlier grace period ends later."""
        now = time.monotonic()
        self.longest_gap_s = max(self.longest_gap_s, now - self.last_progress_s)
        self.last_progress_s = max(self.last_progress_s, now + grace_s)


class HedgedOperation(Generic[ResultT]):
    """Runs `run_attempt` on `names` in order. A stalled attempt keeps running beside its hedge."""

    def __init__(
        self,
        names: Iterable[str],
        run_attempt: Callable[[Attempt], Coroutine[Any, Any, ResultT]],
        policy: HedgePolicy,
        health: NodeHealth,
    ) -> None:
        self._queue = deque(names)
        self._run_attempt = run_attempt
        self._policy = policy
        self._health = health
        self._running: dict[asyncio.Task[ResultT], Attempt] = {}
        self._results: list[ResultT] = []
        self._hedge_count = 0
        self._failure_count = 0
        self._last_failure: str | None = None
        self._backoff_until_s = 0.0

    async def collect_results(self, description: str) -> list[ResultT]:
        """Return at least `required_count` results.

        Raises a node's non-retryable refusal, `not_found` if every node answered so, and
        `unavailable` otherwise.
        """
        try:
            while len(self._results) < self._policy.required_count:
                timeout_s = min(self._check_progress(), self._start_attempts())
                if self._running:
                    done, _ = await asyncio.wait(
                        self._running, timeout=timeout_s, return_when=asyncio.FIRST_COMPLETED
                    )
                    for task in done:
                        self._finish_attempt(task)
                elif self._queue:
                    await asyncio.sleep(timeout_s)
                elif self._last_failure is None:
                    raise RefusedError(ErrorCode.NOT_FOUND, f"no storage node has {description}")
                else:
                    message = f"storage is unavailable for {description} ({self._last_failure})"
                    raise RefusedError(ErrorCode.UNAVAILABLE, message)
            return self._results
        finally:
            self._health.hedged_operation_count -= self._hedge_count > 0
            for task in self._running:
                cancel_task(task)

    def _get_stall_timeout_s(self) -> float:
        return float(self._policy.stall_timeout_s * 2 ** min(self._hedge_count, 10))

    def _check_progress(self) -> float:
        """Hedge or abandon stalled attempts, and return the seconds until the next check."""
        timeout_s = self._get_stall_timeout_s()
        for task, attempt in list(self._running.items()):
            idle_s = time.monotonic() - attempt.last_progress_s
            silent_s = min(idle_s, time.monotonic() - attempt.last_alive_s)
            if silent_s >= self._policy.abandon_timeout_s:
                del self._running[task]
                cancel_task(task)
                self._record_failure(attempt.name, f"no progress for {idle_s:.0f} s")
                continue
            timeout_s = min(timeout_s, self._policy.abandon_timeout_s - silent_s)
            if attempt.is_hedged or not self._queue:
                continue
            remaining_s = self._get_stall_timeout_s() - idle_s
            if remaining_s > 0:
                timeout_s = min(timeout_s, remaining_s)
            elif not self._hedge_attempt(attempt):
                timeout_s = min(timeout_s, _HEDGE_LIMIT_POLL_S)
        return timeout_s

    def _hedge_attempt(self, attempt: Attempt) -> bool:
        if self._hedge_count == 0:
            limit = self._policy.max_hedged_operations
            if limit is not None and self._health.hedged_operation_count >= limit:
                return False
            self._health.hedged_operation_count += 1
        self._hedge_count += 1
        self._health.suspect_node(attempt.name)
        attempt.is_hedged = True
        return True

    def _start_attempts(self) -> float:
        """Start the attempts that are due, and return the seconds until the next one is."""
        active_count = sum(not attempt.is_hedged for attempt in self._running.values())
        missing_count = self._policy.required_count - len(self._results) - active_count
        for _ in range(min(missing_count, len(self._queue))):
            backoff_s = self._backoff_until_s - time.monotonic()
            if backoff_s > 0:
                return backoff_s
            attempt = Attempt(self._queue.popleft())
            self._running[asyncio.create_task(self._run_attempt(attempt))] = attempt
        return self._policy.abandon_timeout_s

    def _finish_attempt(self, task: asyncio.Task[ResultT]) -> None:
        name = self._running.pop(task).name
        try:
            self._results.append(task.result())
            self._health.clear_suspicion(name)
        except RefusedError as error:
            if error.code.is_retryable:
                self._record_failure(name, str(error))
            elif error.code != ErrorCode.NOT_FOUND:
                raise
        except (aiohttp.ClientError, TimeoutError) as error:
            self._record_failure(name, f"{type(error).__name__}: {error}")

    def _record_failure(self, name: str, reason: str) -> None:
        self._last_failure = f"{name}: {reason}"
        self._health.suspect_node(name)
        if self._policy.retries_nodes:
            self._queue.append(name)
            backoff_s = min(_MAX_BACKOFF_S, 0.05 * self._failure_count**2)
            self._backoff_until_s = time.monotonic() + backoff_s * random.uniform(0.5, 1)
            self._failure_count += 1


def cancel_task(task: asyncio.Task[Any]) -> None:
    """Cancel `task` and discard its outcome, which may already be an exception."""
    task.cancel()
    task.add_done_callback(lambda _: task.cancelled() or task.exception())
