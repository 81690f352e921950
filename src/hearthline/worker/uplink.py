"""Decides from the measured uplink whether a worker trains."""

import logging
import math

from hearthline.client.home import HomeClient
from hearthline.client.uplink import measure_uplink
from hearthline.protocol.arithmetic.previews import CHUNK_LENGTH
from hearthline.protocol.arithmetic.tensors import build_update_header
from hearthline.protocol.genesis import ModelSpec
from hearthline.protocol.parameters import Parameters
from hearthline.worker.explanations import (
    RATE_TOLERANCE,
    compute_upload_time_s,
    describe_uplink,
    describe_upload_limit,
)

_PACKED_SHARE = 0.75  # of the plain file's size

_logger = logging.getLogger(__name__)


def estimate_update_size(spec: ModelSpec, parameters: Parameters) -> int:
    """Return the size of the file that a standard worker sends, which is packed if it is large."""
    size = build_update_header(spec, parameters.training.shard_sequence_count)[1]
    return round(_PACKED_SHARE * size) if spec.value_count >= CHUNK_LENGTH else size


class UplinkMonitor:
    """Remembers a rate that meets the deadline, and measures any other again before each round."""

    def __init__(
        self, home: HomeClient, spec: ModelSpec, max_bytes_per_s: float = math.inf
    ) -> None:
        self._max_bytes_per_s = max_bytes_per_s
        self._home = home
        self._spec = spec
        self._rate = 0.0
        self._update_size = 0  # of the latest submission
        self.is_too_slow = False  # at the last measurement

    def forget_rate(self) -> None:
        """Measure again before the next round."""
        self._rate = 0.0

    def record_update_size(self, size: int) -> None:
        """Expect the next update to have `size` bytes too."""
        self._update_size = size

    async def can_upload_update(self, parameters: Parameters) -> bool:
        """Return whether an update may meet the deadline; warn if it may miss the send-by time."""
        size = self._update_size or estimate_update_size(self._spec, parameters)
        sufficient_rate = RATE_TOLERANCE * size / compute_upload_time_s(parameters)
        self.is_too_slow = False
        if problem := describe_upload_limit(size, parameters, self._max_bytes_per_s):
            self.is_too_slow = 1000 * size >= self._max_bytes_per_s * parameters.reveal_window_ms
            result = "does not train for now" if self.is_too_slow else "may earn nothing"
            _logger.warning("%s. Until then, this worker %s", problem, result)
        if self.is_too_slow:
            return False
        sufficient_rate = min(sufficient_rate, self._max_bytes_per_s / RATE_TOLERANCE)
        min_rate = size / (RATE_TOLERANCE * parameters.reveal_window_ms / 1000)
        if self._rate >= min(sufficient_rate, min_rate):  # a measurement costs training time
            return True
        rate = await measure_uplink(self._home, sufficient_rate)
        if rate is None:
            _logger.info("cannot measure the uplink; assuming that it is sufficient")
            self._rate = math.inf
            return True
        self._rate = rate
        can_upload = rate >= min_rate
        self.is_too_slow = not can_upload
        if rate >= sufficient_rate:
            level, result = logging.INFO, "reaches --max-mbit" if problem else "is sufficient"
        elif can_upload:
            level, result = logging.WARNING, "is marginal, so updates may be late and earn nothing"
        else:
            level, result = logging.WARNING, "is too slow, so this worker does not train for now"
        need = describe_uplink(size, parameters)
        _logger.log(level, "the uplink (%.3g Mbit/s) %s. %s", rate * 8 / 1e6, result, need)
        return can_upload
