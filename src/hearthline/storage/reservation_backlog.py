"""Keeps a round's cutoff open while this node owes the log reservations that arrived in time.

The heartbeats' `drained_ms` stays before each held arrival time, and the cutoff waits for it.
"""

import asyncio
import contextlib
from collections.abc import Callable, Hashable, Iterator

from hearthline.protocol.errors import RefusedError
from hearthline.protocol.rounds.admission import RESERVATION_RETRY_MS


class ReservationBacklog:
    """Holds arrival times in `arrivals_ms`. `get_time_ms` returns the pool time."""

    def __init__(self, arrivals_ms: dict[Hashable, int], get_time_ms: Callable[[], int]) -> None:
        self._arrivals_ms = arrivals_ms
        self._get_time_ms = get_time_ms
        self._expiry: asyncio.TimerHandle | None = None  # of the refused reservations' time

    @contextlib.contextmanager
    def track_reservation(self, arrival_ms: int, cutoff_ms: int, end_ms: int) -> Iterator[None]:
        """Hold `arrival_ms` while a timely reservation is forwarded, and after a retryable refusal.

        A refused worker asks again, so each later reservation counts as timely until no refusal
        has occurred for `RESERVATION_RETRY_MS`. That ends at the pool time `end_ms`.
        """
        if arrival_ms <= end_ms:
            arrival_ms = min(arrival_ms, self._arrivals_ms.get(self, arrival_ms))
        if arrival_ms > cutoff_ms:
            yield
            return
        self._arrivals_ms[key := object()] = arrival_ms
        try:
            yield
        except RefusedError as error:
            if error.code.is_retryable and self._get_time_ms() <= end_ms:
                self._hold_refusal(arrival_ms)
            raise
        finally:
            del self._arrivals_ms[key]

    def _hold_refusal(self, arrival_ms: int) -> None:
        if self._expiry is not None:
            self._expiry.cancel()
        self._arrivals_ms.setdefault(self, arrival_ms)
        loop = asyncio.get_running_loop()
        self._expiry = loop.call_later(RESERVATION_RETRY_MS / 1000, self._arrivals_ms.pop, self)
