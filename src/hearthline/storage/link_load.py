"""For how much of the time valid bytes fill a node's downlink. It has no I/O and no clock."""

import math
from collections import deque

from hearthline.client.transfer_rates import SLOWDOWN_FACTOR
from hearthline.protocol.parameters import Parameters

FULL_LINK_SHARE = 0.8  # of the capacity

_IDLE_LINK_SHARE = 0.6  # a full link counts as such until its rate falls below this share
_RATE_WINDOW_MS = 500
_MEASUREMENT_LIFETIME_MS = 15_000
_HISTORY_LENGTH = 100  # ticks; probes on a full link take seconds


class LinkLoad:
    """The capacity is `storage_bytes_per_s`, or the rate at which probes have recently lagged."""

    def __init__(self) -> None:
        self.is_full = False
        self.bytes_per_s = 0.0  # a moving average
        self.capacity = math.inf  # in bytes per second
        self._received_size = 0  # since the last tick
        self._probed_ms = 0.0  # the further time for which those bytes fill a congested link
        self._measurement_ms = 0  # the time left until `capacity` is the declared one again
        self._history = deque[tuple[int, float]](maxlen=_HISTORY_LENGTH)  # since it was last full

    def record_bytes(self, size: int) -> None:
        """Note that `size` new and valid bytes have arrived."""
        self._received_size += size

    def measure_full_time_ms(
        self, elapsed_ms: int, probe_bytes_per_s: float, parameters: Parameters
    ) -> float:
        """Return for how much of `elapsed_ms` the link was full.

        Once probes show a lower capacity, the result includes the time before they did.
        """
        if not elapsed_ms:
            return 0.0
        size, self._received_size = self._received_size, 0
        weight = math.exp(-elapsed_ms / _RATE_WINDOW_MS)
        self.bytes_per_s = weight * self.bytes_per_s + (1 - weight) * 1000 * size / elapsed_ms
        self._update_capacity(elapsed_ms, probe_bytes_per_s, parameters.storage_bytes_per_s)
        min_rate = self.capacity * (_IDLE_LINK_SHARE if self.is_full else FULL_LINK_SHARE)
        # A short probe can get `SLOWDOWN_FACTOR` times the rate of a long transfer.
        self._probed_ms += 1000 * SLOWDOWN_FACTOR * size / probe_bytes_per_s
        full_ms = min(elapsed_ms, self._probed_ms) * (probe_bytes_per_s < math.inf)
        self._probed_ms = min(self._probed_ms - full_ms, parameters.storage_timeout_ms)
        if self.bytes_per_s >= min_rate:
            full_ms = elapsed_ms
            while self._history and self._history[-1][1] >= _IDLE_LINK_SHARE * self.capacity:
                full_ms += self._history.pop()[0] * (self._measurement_ms > 0)
        self.is_full = full_ms > 0
        if self.is_full:
            self._history.clear()
        else:
            self._history.append((elapsed_ms, self.bytes_per_s))
        return full_ms

    def _update_capacity(self, elapsed_ms: int, probe_bytes_per_s: float, declared: int) -> None:
        capacity = self.capacity if self._measurement_ms > elapsed_ms else 0.0
        self._measurement_ms = max(0, self._measurement_ms - elapsed_ms)
        if probe_bytes_per_s < math.inf and SLOWDOWN_FACTOR * self.bytes_per_s >= declared:
            self._measurement_ms = _MEASUREMENT_LIFETIME_MS
        is_measured = self._measurement_ms > 0
        self.capacity = min(declared, max(capacity, self.bytes_per_s)) if is_measured else declared
