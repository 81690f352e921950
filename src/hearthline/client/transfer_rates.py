"""The rule for slow transfers. It has no I/O, and every time is an argument.

A byte does not restart a timeout: it only earns the time that it would take at the minimum rate.
The remainder is the transfer's lag, so a silent node is the special case of a rate of zero.
See journal/slow-transfers.md.
"""

import math
import statistics
from dataclasses import dataclass

SLOWDOWN_FACTOR = 8  # of the expected rate over the minimum rate
MIN_SAMPLE_SIZE = 2**18  # the rate of a smaller transfer mostly reflects its latency
TLS_RECORD_SIZE = 2**14  # TLS delivers no part of a record
COMPARISON_S = 1.0  # of two concurrent transfers; TCP's slow start between continents fits into it

_MAX_SAMPLE_COUNT = 16


@dataclass
class TransferProgress:
    """The bytes of one transfer over time. With `min_bytes_per_s` 0, any byte clears the lag."""

    min_bytes_per_s: float = 0.0
    expected_size: int = 0
    size: int = 0
    first_byte_s: float = math.inf
    earned_s: float = math.inf  # the time until which the bytes so far meet the minimum rate
    _excused_s: float = -math.inf

    def record_bytes(self, size: int, now_s: float) -> None:
        """Add `size` bytes. They earn no time beyond `now_s`, so a fast start excuses nothing."""
        credit_s = size / self.min_bytes_per_s if self.min_bytes_per_s else math.inf
        self.earned_s = min(max(now_s, self._excused_s), self.earned_s + credit_s)
        self.first_byte_s = min(self.first_byte_s, now_s)
        self.size += size

    def excuse_lag(self, until_s: float) -> None:
        """Count no time before `until_s` as lag."""
        self._excused_s = max(self._excused_s, until_s)
        self.earned_s = max(self.earned_s, until_s)

    def accept_rate(self, now_s: float) -> None:
        """Expect only the rate so far, since another node was no faster."""
        self.min_bytes_per_s = min(self.min_bytes_per_s, self.compute_rate(now_s) / SLOWDOWN_FACTOR)
        self.excuse_lag(now_s)

    def compute_lag_s(self, now_s: float) -> float:
        """Return how far the transfer is behind the minimum rate; 0 before its first byte."""
        return max(0.0, now_s - self.earned_s)

    def compute_rate(self, now_s: float) -> float:
        """Return the mean bytes per second since the first byte."""
        if now_s > self.first_byte_s:
            return self.size / (now_s - self.first_byte_s)
        return math.inf if self.size else 0.0


class RateHistory:
    """One client's latest rate with each of the nodes that it has used most recently."""

    def __init__(self, declared_bytes_per_s: float) -> None:
        self.declared_bytes_per_s = declared_bytes_per_s  # the client's share of the pool's links
        self._rates: dict[str, float] = {}  # oldest first

    def record_rate(self, name: str, bytes_per_s: float) -> None:
        """Replace the rate of the node `name`."""
        self._rates.pop(name, None)
        self._rates[name] = bytes_per_s
        if len(self._rates) > _MAX_SAMPLE_COUNT:
            del self._rates[next(iter(self._rates))]

    def compute_min_rate(self, name: str) -> float:
        """Return the minimum rate of a transfer with `name`.

        A slow client or a busy pool lowers the rates of the other nodes, and so the minimum.
        """
        peer_rates = [rate for other, rate in self._rates.items() if other != name]
        peer_rate = statistics.median_high(peer_rates or [math.inf])
        return min(self.declared_bytes_per_s, peer_rate) / SLOWDOWN_FACTOR


class TransferComparison:
    """Decides whether `hedge` only takes bandwidth from the lagging transfer `original`."""

    def __init__(self, original: TransferProgress, hedge: TransferProgress, now_s: float) -> None:
        self._original, self._hedge = original, hedge
        self._start: tuple[float, int, int] | None = None  # the time, and both sizes
        # If both are equally slow, a third transfer would not help.
        hedge.min_bytes_per_s = min(
            hedge.min_bytes_per_s, original.compute_rate(now_s) / SLOWDOWN_FACTOR
        )

    def is_hedge_useless(self, now_s: float) -> bool:
        """Return whether the original ends first, at the rates since the hedge's first bytes."""
        original, hedge = self._original, self._hedge
        if self._start is None:
            self._start = (now_s, original.size, hedge.size) if hedge.size else None
            return False
        start_s, original_size, hedge_size = self._start
        return now_s - start_s >= COMPARISON_S and (
            (original.expected_size - original.size) * (hedge.size - hedge_size)
            < (hedge.expected_size - hedge.size) * (original.size - original_size)
        )
