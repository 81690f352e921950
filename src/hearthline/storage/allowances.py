"""The time past the reveal deadline that a node allows an upload which storage itself delayed.

Like `closing`, this has no I/O and no clock. See journal/upload-allowances.md.
"""

import math
from collections.abc import Mapping
from dataclasses import dataclass
from typing import NamedTuple

from hearthline.protocol.crypto import PublicKey
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.rounds.windows import MAX_ALLOWANCE_MS, compute_retry_margin_ms
from hearthline.timing import REQUEST_TIMEOUT_S

UploadKey = tuple[int, PublicKey]  # round number and worker

_MAX_PROBE_ADVANTAGE = 8  # a short probe can get this many times the rate of a long transfer


class UploadTick(NamedTuple):
    """One reading of a node's incomplete uploads, and of the faults that delay them."""

    sizes: Mapping[UploadKey, int]  # the received bytes of each
    grace_ms: int = 0  # `Status.upload_grace_ms`
    link_bytes_per_s: float = math.inf  # of a probe, while most storage hosts are congested


@dataclass
class _Progress:
    start_ms: int  # pool time
    start_paused_ms: float  # `_paused_ms` at that time
    advanced_ms: float  # when `size` last grew, on the clock that pauses
    size: int = 0
    is_advancing: bool = True


class UploadAllowances:
    """Only an upload that was sent by send-by, and still advances, has an allowance.

    It is the pool's grace after a cut, plus the time for which this node's link was the bottleneck.
    That is so only while new bytes arrive about as fast as a probe does, so a trickle or a
    repeated upload earns none.
    """

    def __init__(self) -> None:
        self._uploads: dict[UploadKey, _Progress] = {}
        self._now_ms = self._deadline_ms = self._last_start_ms = self._grace_ms = 0
        self._paused_ms = 0.0  # the total time for which the link was the bottleneck
        self._earned_ms = 0.0  # the further time that the received bytes account for
        self._received_size = 0  # since the last tick
        self._is_congested = False
        self._round_number = 0
        self._max_sizes: dict[PublicKey, int] = {}  # of that round's uploads, over all restarts

    def record_bytes(self, size: int) -> None:
        """Note that `size` bytes of a copy or a sum have arrived."""
        self._received_size += size

    def record_progress(self, key: UploadKey, size: int) -> None:
        """Note that the node has `size` bytes of the upload `key`, which matches a commitment."""
        round_number, worker = key
        if round_number > self._round_number:
            self._round_number, self._max_sizes = round_number, {}
        if (new_size := size - self._max_sizes.get(worker, 0)) > 0:
            self._max_sizes[worker] = size
            self._received_size += new_size

    def has_allowance(self, key: UploadKey) -> bool:
        """Return whether the upload `key` earns an allowance here, which a move would forfeit."""
        upload = self._uploads.get(key)
        if not upload or not (self._is_congested or self._grace_ms or self._get_delay_ms(upload)):
            return False
        return upload.is_advancing and self._is_allowed(key, self._now_ms)

    def process_tick(
        self, tick: UploadTick, now_ms: int, deadline_ms: int, parameters: Parameters
    ) -> None:
        """An upload loses its allowance after `storage_timeout_ms` without a byte or a pause.

        One that the link has delayed may be in a retransmission backoff of that length. Its timeout
        grows by up to `REQUEST_TIMEOUT_S`, after which its client resumes on a new connection.
        """
        timeout_ms = parameters.storage_timeout_ms
        # Half of the retry margin is for a connection on a full link, or for a move to this node.
        margin_ms = compute_retry_margin_ms(parameters, parameters.reveal_window_ms)
        self._last_start_ms = deadline_ms - margin_ms // 2
        elapsed_ms, self._now_ms = max(0, now_ms - self._now_ms), now_ms
        self._deadline_ms, self._grace_ms = deadline_ms, tick.grace_ms
        size, self._received_size = self._received_size, 0
        self._is_congested = tick.link_bytes_per_s < math.inf
        self._earned_ms += 1000 * _MAX_PROBE_ADVANTAGE * size / tick.link_bytes_per_s
        paused_ms = min(elapsed_ms, self._earned_ms) * self._is_congested
        self._paused_ms += paused_ms
        self._earned_ms = min(self._earned_ms - paused_ms, timeout_ms)
        previous, self._uploads, clock_ms = self._uploads, {}, now_ms - self._paused_ms
        for key, size in tick.sizes.items():
            upload = previous.get(key)
            if upload:
                upload.advanced_ms = upload.advanced_ms if size == upload.size else clock_ms
                backoff_ms = min(self._get_delay_ms(upload), 1000 * REQUEST_TIMEOUT_S)
                upload.is_advancing = clock_ms - upload.advanced_ms <= timeout_ms + backoff_ms
            if not upload or (now_ms > deadline_ms and not upload.is_advancing):
                upload = _Progress(now_ms, self._paused_ms, clock_ms)
            upload.size, self._uploads[key] = size, upload

    def list_pending_uploads(self) -> list[UploadKey]:
        """Return the incomplete uploads that can still be timely, once the deadline has passed."""
        if self._now_ms <= self._deadline_ms:
            return []
        return [key for key in self._uploads if self._is_allowed(key, self._now_ms)]

    def stamp_reveal(self, key: UploadKey, arrival_ms: int) -> int:
        """Return the stamp of a complete upload: the deadline, if it arrived in its allowance."""
        is_allowed = key in self._uploads and self._is_allowed(key, arrival_ms)
        return min(arrival_ms, self._deadline_ms) if is_allowed else arrival_ms

    def _get_delay_ms(self, upload: _Progress) -> float:
        """Return for how long the link has been the bottleneck since `upload` began."""
        return self._paused_ms - upload.start_paused_ms

    def _is_allowed(self, key: UploadKey, time_ms: int) -> bool:
        upload = self._uploads[key]
        allowance_ms = self._grace_ms + min(self._get_delay_ms(upload), MAX_ALLOWANCE_MS)
        return (
            upload.start_ms <= self._last_start_ms and time_ms <= self._deadline_ms + allowance_ms
        )
