"""Decides from the measured uplink how much of a shard a worker trains, if any."""

import logging
import math

from hearthline.client.storage_transport import StorageTransport
from hearthline.client.uplink import measure_uplink
from hearthline.protocol.arithmetic.tensors import build_update_header
from hearthline.protocol.genesis import ModelSpec
from hearthline.worker.explanations import describe_uplink

_RATE_TOLERANCE = 1.25  # a measured rate may be wrong by this factor in either direction

_logger = logging.getLogger(__name__)


def _compute_update_size(spec: ModelSpec, sequence_count: int) -> int:
    return build_update_header(spec, sequence_count)[1]


def choose_sequence_count(spec: ModelSpec, capacity: float) -> int:
    """Return how many sequences to train if about `capacity` bytes can be uploaded in time.

    Only the shard proof shrinks with the count, so the result is usually all or none.
    """
    if _compute_update_size(spec, spec.shard_sequence_count) <= capacity * _RATE_TOLERANCE:
        return spec.shard_sequence_count
    counts = range(spec.shard_sequence_count, 0, -1)
    return next((count for count in counts if _compute_update_size(spec, count) <= capacity), 0)


class UplinkPlanner:
    """Remembers a sufficient rate, and measures any other again before each round."""

    def __init__(self, storage: StorageTransport, spec: ModelSpec) -> None:
        self._storage = storage
        self._spec = spec
        self._rate = 0.0

    def forget_rate(self) -> None:
        """Measure again before the next round."""
        self._rate = 0.0

    async def plan_sequence_count(self, reveal_window_ms: int) -> int:
        """Return the number of sequences whose update arrives within `reveal_window_ms`."""
        full_count, window_s = self._spec.shard_sequence_count, reveal_window_ms / 1000
        size = _compute_update_size(self._spec, full_count)
        sufficient_rate = _RATE_TOLERANCE * size / window_s
        if self._rate >= sufficient_rate:
            return full_count
        rate = await measure_uplink(self._storage, sufficient_rate)
        if rate is None:
            _logger.info("cannot measure the uplink; assuming that it is sufficient")
            self._rate = math.inf
            return full_count
        self._rate, count = rate, choose_sequence_count(self._spec, rate * window_s)
        if rate >= sufficient_rate:
            level, verdict = logging.INFO, "is sufficient"
        elif count == full_count:
            level, verdict = logging.WARNING, "is marginal, so updates may be late and earn nothing"
        elif count:
            level, verdict = logging.WARNING, f"limits training to {count} sequences"
        else:
            level, verdict = logging.WARNING, "is too slow, so this worker does not train for now"
        need = describe_uplink(size, reveal_window_ms)
        _logger.log(level, "the uplink (%.3g Mbit/s) %s. %s", rate * 8 / 1e6, verdict, need)
        return count
