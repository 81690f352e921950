"""Idempotent requests to any of several equivalent nodes, with hedging and retries."""

import asyncio
import math
import random
from collections.abc import Awaitable, Callable, Iterable
from typing import TypeVar

import aiohttp
import msgspec

from hearthline.protocol.errors import ErrorCode, HearthlineError, Refusal, RefusedError

T = TypeVar("T")

_MIN_BACKOFF_S = 0.05
_MAX_BACKOFF_S = 0.5
BUSY_DELAY_S = 1.5  # after a node's last answer, in which its other requests are not hedged
_MAX_BUSY_DELAY_S = 3.0
_MAX_EXTRA_DELAY_S = 4.0
MAX_SILENCE_S = 4.0  # of a request that expects heartbeats, before the next node is tried
_LONG_POLL_S = 4.0  # the backoff of longer polls, which thousands of workers send, is exponential


class Failover:
    """Orders node URLs by recent success and runs a request until one node answers it."""

    def __init__(
        self, urls: Iterable[str], timeout_s: float | None, busy_delay_s: float = BUSY_DELAY_S
    ) -> None:
        self.urls: list[str] = []
        self._busy_delay_s = busy_delay_s
        self._timeout_s = timeout_s
        self._last_failure = "no response"
        self._answer_times: dict[str, float] = {}  # of each node's last answer to any request
        self._heartbeat_times: dict[str, float] = {}
        self._extra_delays_s: dict[str, float] = {}
        self.add_urls(urls)
        if not self.urls:
            raise HearthlineError("at least one coordinator URL is required")

    def add_urls(self, urls: Iterable[str]) -> None:
        """Insert unknown `urls` at random ranks, which spreads clients evenly over the nodes."""
        for url in urls:
            if not url.lower().startswith(("http://", "https://")):
                raise HearthlineError(f"URL {url!r} must start with http:// or https://")
            if url.rstrip("/") not in self.urls:
                rank = random.SystemRandom().randint(0, len(self.urls))
                self.urls.insert(rank, url.rstrip("/"))

    def demote_url(self, url: str) -> None:
        """Try `url` last, until it answers a request that another node did not."""
        self.urls.append(self.urls.pop(self.urls.index(url)))

    def record_heartbeat(self, url: str) -> None:
        """Record that `url` is still serving a long poll."""
        self._heartbeat_times[url] = asyncio.get_running_loop().time()

    async def run_request(
        self,
        send: Callable[[str], Awaitable[T]],
        hedge_delay_s: float,
        expects_heartbeats: bool = False,
    ) -> T:
        """Return the first result of `send(url)`, or raise the first final refusal.

        An attempt that is silent for `hedge_delay_s` keeps running while the next node is tried,
        so a paused node costs one delay and a slow pool still answers. A node that answers other
        requests meanwhile is only busy; hedging then would multiply the load of a busy pool.
        With `expects_heartbeats`, the next node is also tried after `MAX_SILENCE_S` without one.
        """
        attempts: dict[asyncio.Task[T | Refusal], str] = {}
        try:
            async with asyncio.timeout(self._timeout_s):
                return await self._run_attempts(send, hedge_delay_s, expects_heartbeats, attempts)
        except TimeoutError:
            raise RefusedError(
                ErrorCode.UNAVAILABLE,
                f"no coordinator of {', '.join(sorted(self.urls))} answered within "
                f"{self._timeout_s} s ({self._last_failure})",
            ) from None
        finally:
            for attempt in attempts:
                attempt.cancel()

    async def _run_attempts(
        self,
        send: Callable[[str], Awaitable[T]],
        hedge_delay_s: float,
        expects_heartbeats: bool,
        attempts: dict[asyncio.Task[T | Refusal], str],
    ) -> T:
        loop = asyncio.get_running_loop()
        failure_count, start_times = 0, {}
        next_attempt_time = loop.time()
        silence_deadline = math.inf
        latest_hedge_time = next_attempt_time + hedge_delay_s + _MAX_BUSY_DELAY_S
        while True:
            if len(attempts) == 1:
                answer_time = self._answer_times.get(next(iter(attempts.values())), -math.inf)
                busy_until = min(answer_time + self._busy_delay_s, latest_hedge_time)
                next_attempt_time = max(next_attempt_time, busy_until)
            for running_url in attempts.values():
                heartbeat_time = self._heartbeat_times.get(running_url, -math.inf)
                silence_deadline = max(silence_deadline, heartbeat_time + MAX_SILENCE_S)
            if not attempts or loop.time() >= min(next_attempt_time, silence_deadline):
                if not attempts and failure_count:
                    await asyncio.sleep(next_attempt_time - loop.time())
                if url := next((url for url in self.urls if url not in attempts.values()), None):
                    attempts[loop.create_task(_catch_failure(send, url))] = url
                    start_times[url] = loop.time()
                extra_delay_s = max(self._extra_delays_s.get(u, 0.0) for u in attempts.values())
                next_attempt_time = loop.time() + (hedge_delay_s + extra_delay_s) * len(attempts)
                if expects_heartbeats:
                    silence_deadline = loop.time() + MAX_SILENCE_S
            finished, _ = await asyncio.wait(
                attempts,
                timeout=min(next_attempt_time, silence_deadline) - loop.time(),
                return_when=asyncio.FIRST_COMPLETED,
            )
            for attempt in finished:
                url, result = attempts.pop(attempt), attempt.result()
                if isinstance(result, Refusal) and result.code.is_retryable:
                    self.demote_url(url)
                    self._last_failure = f"{url}: {result.message}"
                    failure_count += 1
                    backoff_s = self._compute_backoff_s(failure_count, hedge_delay_s)
                    next_attempt_time = loop.time() + backoff_s
                    continue
                if len(start_times) > 1:
                    self.urls.insert(0, self.urls.pop(self.urls.index(url)))
                self._answer_times[url] = loop.time()
                self._adapt_delay(url, loop.time() - start_times[url] - hedge_delay_s)
                if isinstance(result, Refusal):
                    raise RefusedError.from_refusal(result)
                return result

    def _adapt_delay(self, url: str, excess_s: float) -> None:
        """Hedge later while the answers of `url` are late: hedges would add to the overload."""
        delay_s = max(3 * excess_s, self._extra_delays_s.get(url, 0.0) / 2)
        self._extra_delays_s[url] = min(delay_s, _MAX_EXTRA_DELAY_S)

    def _compute_backoff_s(self, failure_count: int, hedge_delay_s: float) -> float:
        """Return 0 until every node could have failed once, then a growing, jittered delay."""
        retry_count = max(0, failure_count - len(self.urls) + 1)
        backoff_s = min(_MAX_BACKOFF_S, _MIN_BACKOFF_S * retry_count)
        if retry_count and hedge_delay_s > _LONG_POLL_S:
            first_backoff_s = _MIN_BACKOFF_S * hedge_delay_s / _LONG_POLL_S
            backoff_s = min(first_backoff_s * 2 ** min(retry_count - 1, 10), hedge_delay_s / 2)
        return backoff_s * random.uniform(0.5, 1.0)


async def _catch_failure(send: Callable[[str], Awaitable[T]], url: str) -> T | Refusal:
    try:
        return await send(url)
    except RefusedError as error:
        return error.refusal
    except aiohttp.ClientConnectorCertificateError as error:
        fix = "for a private authority, set SSL_CERT_FILE to its certificate"
        return Refusal(ErrorCode.UNAVAILABLE, f"{error.certificate_error}; {fix}")
    except aiohttp.ServerDisconnectedError as error:
        fix = "; if it uses TLS, use https://" if url.lower().startswith("http:") else ""
        return Refusal(ErrorCode.UNAVAILABLE, f"{error}{fix}")
    except (aiohttp.ClientError, OSError, msgspec.DecodeError, UnicodeError) as error:
        return Refusal(ErrorCode.UNAVAILABLE, str(error) or type(error).__name__)
