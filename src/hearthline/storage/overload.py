"""Whether a node's uploads lag together, as behind a bottleneck of unknown rate and location.

It has no I/O and no clock. See journal/overload-detection.md.
"""

import bisect
import itertools
from dataclasses import dataclass

from hearthline.protocol.entries import Interval

_SAMPLE_MS = 500
_MIN_UPLOAD_COUNT = 4
_MIN_RATE_SHARE = 1 / 3  # of the median rate; a node's share of a common link varies
_MIN_BYTES_PER_S = 125_000  # for a node that has received nothing but the lagging uploads
_MAX_CONSTANT_PACE_RATIO = 1.25
_PACE_SAMPLE_COUNT = 4


@dataclass
class _Sample:
    duration_ms: int = 0
    end_ms: int = 0
    size: int = 0
    lagging_size: int = 0
    paced_size: int = 0  # without the first chunk of each upload, whose duration is unknown
    sending_ms: float = 0.0  # of `paced_size`, summed over the uploads
    upload_count: int = 0
    is_credited: bool = False  # or withheld

    @property
    def bytes_per_s(self) -> float:
        return 1000 * self.size / self.duration_ms


class OverloadDetector:
    """A node is overloaded while lagging uploads bring it a third of its median rate.

    That is the rate at which the median byte of the round's reveals arrived. Senders that lag by
    their own doing reach it only by spending their committed bytes about as fast as the others did.
    """

    def __init__(self) -> None:
        self.is_overloaded = False
        self.bytes_per_s = 0.0  # of reveals, in the latest sample
        self._sample = _Sample()
        self._samples: list[_Sample] = []  # the earlier ones that have bytes
        self._withheld: list[tuple[Interval, float]] = []  # overloaded times, and their rates
        self._lag_ms, self._lag_bytes_per_s = 0, 0.0  # of the latest sample that showed an overload
        self._has_count = False  # kept until the seal, for the last uploads of an overload

    def record_bytes(self, size: int, sending_ms: float, is_lagging: bool) -> None:
        """Note `size` new and valid bytes of a reveal, which took its sender `sending_ms`."""
        sample = self._sample
        sample.size += size
        sample.lagging_size += size * is_lagging
        sample.paced_size += size * (sending_ms > 0)
        sample.sending_ms += sending_ms

    def process_tick(
        self, elapsed_ms: int, now_ms: int, upload_count: int, is_credited: bool, span_ms: float
    ) -> None:
        """Withhold an overloaded time for `pop_intervals`, unless it `is_credited` already.

        A lag takes `span_ms` to show, so it covers that much time on either side, at a like rate.
        """
        sample = self._sample
        sample.duration_ms += elapsed_ms
        sample.is_credited |= is_credited
        if sample.duration_ms < _SAMPLE_MS:
            return
        sample.end_ms, sample.upload_count = now_ms, upload_count
        self._sample, self.bytes_per_s, self.is_overloaded = _Sample(), sample.bytes_per_s, False
        if sample.size:
            self._samples.append(sample)
        if not sample.size or (not sample.lagging_size and now_ms > self._lag_ms + span_ms):
            return
        min_rate = self._compute_min_rate()
        if (rate := 1000 * sample.lagging_size / sample.duration_ms) >= min_rate:
            self._has_count |= upload_count >= _MIN_UPLOAD_COUNT
            if self._has_count and not self._is_pace_constant(upload_count):
                self._lag_ms, self._lag_bytes_per_s = now_ms, rate
        rate = min(self._lag_bytes_per_s, sample.bytes_per_s)
        self.is_overloaded = now_ms <= self._lag_ms + span_ms and rate >= min_rate
        if self.is_overloaded:
            self._withhold_samples(self._lag_ms - span_ms)

    def pop_intervals(self) -> list[Interval]:
        """Return the withheld times of overload that all bytes so far have not refuted."""
        withheld, self._withheld = sorted(self._withheld), []
        min_rate = self._compute_min_rate() if withheld else 0.0
        intervals: list[Interval] = []
        for (start_ms, end_ms), rate in withheld:
            if rate >= min_rate:
                is_adjacent = intervals and intervals[-1][1] >= start_ms
                intervals.append((intervals.pop()[0] if is_adjacent else start_ms, end_ms))
        return intervals

    def _withhold_samples(self, since_ms: float) -> None:
        for item in itertools.takewhile(lambda x: x.end_ms >= since_ms, reversed(self._samples)):
            if not item.is_credited:
                item.is_credited, interval = True, (item.end_ms - item.duration_ms, item.end_ms)
                self._withheld.append((interval, min(self._lag_bytes_per_s, item.bytes_per_s)))

    def _compute_min_rate(self) -> float:
        samples = sorted(self._samples, key=lambda sample: sample.bytes_per_s)
        sizes = list(itertools.accumulate(sample.size for sample in samples))
        median = samples[bisect.bisect_left(sizes, sizes[-1] / 2)]
        return max(_MIN_RATE_SHARE * median.bytes_per_s, _MIN_BYTES_PER_S)

    def _is_pace_constant(self, upload_count: int) -> bool:
        """Return whether half as many uploads had the same pace, so that their senders set it."""
        samples = [item for item in self._samples if item.sending_ms]
        earlier = [
            item for item in samples if _MIN_UPLOAD_COUNT <= item.upload_count <= upload_count / 2
        ]
        if not earlier:
            return False
        low, high = sorted(
            _compute_pace(items[-_PACE_SAMPLE_COUNT:]) for items in (earlier, samples)
        )
        return high <= _MAX_CONSTANT_PACE_RATIO * low


def _compute_pace(samples: list[_Sample]) -> float:
    return sum(item.paced_size for item in samples) / sum(item.sending_ms for item in samples)
