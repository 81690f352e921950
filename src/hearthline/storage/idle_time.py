"""The share of every round in which a storage node repairs, scrubs, expires and archives."""

import asyncio
import errno
import math

from hearthline.protocol.records import Phase, Status
from hearthline.storage.context import NodeContext
from hearthline.timing import BULK_TIMEOUT_S, CHECK_INTERVAL_S

_DOWNLOAD_SHARE = 0.1  # of the commit phase, in which the workers download the model
_MIN_IDLE_RATIO = 1 / 3  # of the idle time to the pause before it


class IdleTime:
    """Background work pauses from the close of the commits until the workers have the model.

    Both periods follow the measured phases of the last round, because windows can close early. If
    the commit phase is short, the idle time continues into the start of the reveal window.
    """

    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._full_round_number: int | None = None  # the latest in which the disk was full
        self._start_s = self._min_end_s = -math.inf  # of the latest idle time

    async def follow_rounds(self) -> None:
        """Start an idle time after each round, until cancelled."""
        context, get_time_s = self._context, asyncio.get_running_loop().time
        previous, final_s, pause_s = context.status, get_time_s(), get_time_s()
        while True:
            await context.wait_for_change(previous.version)
            status, now_s = context.status, get_time_s()
            pause_s = pause_s if _has_closed_commits(previous) else now_s
            if status.final_round_number != previous.final_round_number:
                parameters = context.parameters
                commit_s = min(pause_s - final_s, parameters.commit_window_ms / 1000)
                paused_s = min(now_s - pause_s, parameters.reveal_window_ms / 1000)
                self._start_s = now_s + min(BULK_TIMEOUT_S, commit_s * _DOWNLOAD_SHARE)
                self._min_end_s = self._start_s + paused_s * _MIN_IDLE_RATIO
                final_s = pause_s = now_s
            previous = status

    def is_pool_idle(self) -> bool:
        """Return whether background work may use the node's link and disk."""
        status, now_s = self._context.status, asyncio.get_running_loop().time()
        if not _has_closed_commits(status):
            return now_s >= self._start_s
        # The round may wait for the space that background work frees. That work continues to the
        # end of the round, since the next uploads would fill a disk just above its reserve again.
        error = self._context.store.disk.error
        if error is not None and error.errno in (errno.ENOSPC, errno.EDQUOT):
            self._full_round_number = status.round_number
        if self._full_round_number == status.round_number:
            return True
        if status.phase is Phase.REVEAL and self._start_s <= now_s < self._min_end_s:
            return True
        now_ms = self._context.coordinator.get_pool_time_ms()
        # A round that takes a second reveal window is stalled, and may be waiting for a repair.
        return now_ms > status.reveal_deadline_ms + self._context.parameters.reveal_window_ms

    def is_round_ending(self) -> bool:
        """Return whether the pool is busy with the last reveals, the merge or the new model."""
        status, now_ms = self._context.status, self._context.coordinator.get_pool_time_ms()
        if self.is_pool_idle():
            return False
        is_reveal = status.phase is Phase.REVEAL
        return not is_reveal or now_ms > status.reveal_deadline_ms - 1000 * BULK_TIMEOUT_S

    async def wait_until_idle(self) -> None:
        """Return once `is_pool_idle`."""
        while not self.is_pool_idle():
            await asyncio.sleep(CHECK_INTERVAL_S)


def _has_closed_commits(status: Status) -> bool:
    return status.phase not in (Phase.COMMIT, Phase.FINAL)
