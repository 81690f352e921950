"""For how much of the time valid bytes fill a node's downlink. It has no I/O and no clock."""

import itertools
import math
from collections import deque

from hearthline.client.transfer_rates import SLOWDOWN_FACTOR
from hearthline.protocol.parameters import Parameters

FULL_LINK_SHARE = 0.8  # of the capacity

_IDLE_LINK_SHARE = 0.6  # a full link counts as such until its rate falls below this share
_RATE_WINDOW_MS = 500
_RECENT_MS = 15_000
_MAX_EXCESS_MS = 2000  # a burst from socket buffers is shorter, so a longer one refutes a capacity
_HISTORY_LENGTH = 200  # ticks; the sign of a bottleneck can take many seconds
_SAMPLE_MS = 500
_MIN_UPLOAD_COUNT = 12  # among fewer, one steady sender may set the rate
_MIN_UNPROBED_BYTES_PER_S = 125_000  # a trickle of a few keys must not pass for a full link
_TREND_LENGTH = 16  # samples
_TREND_UPLOAD_FACTOR = 3
_MIN_TREND_UPLOAD_COUNT = 4
_MAX_TREND_GAIN = 1.3  # of the rate, from `_TREND_UPLOAD_FACTOR` times the uploads


class LinkLoad:
    """The capacity is `storage_bytes_per_s`, or the lower rate at the latest sign of a bottleneck.

    That is a lagging probe. The single host of a pool has none, so under an eighth of the declared
    rate, it is a rate that further uploads do not raise. `OverloadDetector` covers other links.
    """

    def __init__(self) -> None:
        self.is_full = False
        self.bytes_per_s = 0.0  # a moving average
        self._peak_bytes_per_s = 0.0  # since the last seal
        self._capacity = self._measured_capacity = math.inf  # in bytes per second
        self._received_size = 0  # since the last tick
        self._probed_ms = 0.0  # the further time for which those bytes fill a congested link
        self._recent_ms = 0  # the time left for which the measurement is recent
        self._excess_ms = 0  # for which the rate has been well above it
        self._sample_size = self._sample_ms = 0
        self._trend = deque[tuple[float, int]](maxlen=_TREND_LENGTH)  # rate and upload count
        self._history = deque[tuple[int, float]](maxlen=_HISTORY_LENGTH)  # since it was last full

    @property
    def recent_capacity(self) -> float:
        """The measured bytes per second, or infinity once more uploads should test them again."""
        return self._measured_capacity if self._recent_ms else math.inf

    def clear_capacity(self) -> None:
        """Assume the declared capacity again."""
        self._measured_capacity, self._peak_bytes_per_s = math.inf, 0.0

    def record_bytes(self, size: int) -> None:
        """Note that `size` new and valid bytes have arrived."""
        self._received_size += size

    def measure_full_time_ms(
        self,
        elapsed_ms: int,
        probe_bytes_per_s: float,
        upload_count: int,
        parameters: Parameters,
        has_peers: bool = True,
    ) -> float:
        """Return for how much of `elapsed_ms` the link was full.

        Once a lower capacity shows, the result includes the earlier time at that rate.
        """
        if not elapsed_ms:
            return 0.0
        size, self._received_size = self._received_size, 0
        weight = math.exp(-elapsed_ms / _RATE_WINDOW_MS)
        self.bytes_per_s = weight * self.bytes_per_s + (1 - weight) * 1000 * size / elapsed_ms
        self._record_sample(elapsed_ms, size, upload_count)
        is_limited = probe_bytes_per_s < math.inf
        self._peak_bytes_per_s = max(self._peak_bytes_per_s, self.bytes_per_s)
        min_capacity = parameters.storage_bytes_per_s / SLOWDOWN_FACTOR
        if not has_peers and self.bytes_per_s < min_capacity:
            min_capacity = max(self._peak_bytes_per_s / SLOWDOWN_FACTOR, _MIN_UNPROBED_BYTES_PER_S)
            is_limited |= not self._sample_ms and self._detect_saturation()
        is_measured = is_limited and self.bytes_per_s >= min_capacity
        self._update_capacity(elapsed_ms, is_measured, parameters.storage_bytes_per_s)
        min_rate = self._capacity * (_IDLE_LINK_SHARE if self.is_full else FULL_LINK_SHARE)
        # A short probe can get `SLOWDOWN_FACTOR` times the rate of a long transfer.
        self._probed_ms += 1000 * SLOWDOWN_FACTOR * size / probe_bytes_per_s
        full_ms = min(elapsed_ms, self._probed_ms) * (probe_bytes_per_s < math.inf)
        self._probed_ms = min(self._probed_ms - full_ms, parameters.storage_timeout_ms)
        if self.bytes_per_s >= min_rate:
            full_ms = elapsed_ms
            while self._history and self._history[-1][1] >= _IDLE_LINK_SHARE * self._capacity:
                full_ms += self._history.pop()[0] * is_limited
        self.is_full = full_ms > 0
        if self.is_full:
            self._history.clear()
        else:
            self._history.append((elapsed_ms, self.bytes_per_s))
        return full_ms

    def _record_sample(self, elapsed_ms: int, size: int, upload_count: int) -> None:
        self._sample_size, self._sample_ms = self._sample_size + size, self._sample_ms + elapsed_ms
        if self._sample_ms >= _SAMPLE_MS:
            self._trend.append((self._sample_size / self._sample_ms, upload_count))
            self._sample_size = self._sample_ms = 0

    def _detect_saturation(self) -> bool:
        """Return whether several times the uploads of an earlier second get about the same rate."""
        sums = [(a[0] + b[0], (a[1] + b[1]) / 2) for a, b in itertools.pairwise(self._trend)]
        if not sums or sums[-1][1] < _MIN_UPLOAD_COUNT:
            return False
        rate, count = sums[-1]
        return any(
            _MIN_TREND_UPLOAD_COUNT <= earlier_count <= count / _TREND_UPLOAD_FACTOR
            and _IDLE_LINK_SHARE * earlier_rate <= rate <= _MAX_TREND_GAIN * earlier_rate
            for earlier_rate, earlier_count in sums[:-2]
        )

    def _update_capacity(self, elapsed_ms: int, is_measured: bool, declared: int) -> None:
        self._recent_ms = max(0, self._recent_ms - elapsed_ms)
        is_exceeded = self.bytes_per_s * FULL_LINK_SHARE > self._measured_capacity
        self._excess_ms = self._excess_ms + elapsed_ms if is_exceeded else 0
        if is_measured:
            self._measured_capacity, self._recent_ms = self.bytes_per_s, _RECENT_MS
        elif self._excess_ms > _MAX_EXCESS_MS:
            self._measured_capacity = math.inf
        self._capacity = min(declared, self._measured_capacity)
