"""Disk probes, by which a node learns that its disk is far slower than those of its peers.

The peers start their probes later, so a stall of a device that they share delays them too.
See journal/slow-disks.md.
"""

import asyncio
import contextlib
import logging
import time
from collections.abc import Callable

from hearthline.client.failover import REQUEST_ERRORS
from hearthline.client.transfer_rates import SLOWDOWN_FACTOR
from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.storage import timing
from hearthline.storage.context import NodeContext
from hearthline.timing import CHECK_INTERVAL_S, NODE_TIMEOUT_S, POLL_INTERVAL_S, STALL_TIMEOUT_S

DISK_PROBE_PATH = "/internal/v1/disk-probe"

_logger = logging.getLogger(__name__)


class DiskMonitor:
    """Keeps `Disk.is_slow` current. `list_peers` returns the nodes to compare with."""

    def __init__(self, context: NodeContext, list_peers: Callable[[], list[str]]) -> None:
        self._context = context
        self._disk = context.store.disk
        self._list_peers = list_peers

    async def measure_probe_s(self) -> float:
        """Return how long a probe of this node's disk takes."""
        start_s = time.monotonic()
        self._disk.check_writable()
        with contextlib.suppress(OSError):
            await asyncio.wrap_future(self._disk.start_speed_probe())
            return time.monotonic() - start_s
        raise RefusedError(ErrorCode.UNAVAILABLE, "the probe of the node's disk failed")

    async def monitor_disk(self, report_change: Callable[[], None]) -> None:
        """Probe at once if the disk's health check lags, and otherwise rarely, until cancelled."""
        disk = self._disk
        while True:
            end_s = time.monotonic() + timing.DISK_PROBE_INTERVAL_S
            while not (disk.is_slow or disk.has_lagging_check or time.monotonic() > end_s):
                await asyncio.sleep(POLL_INTERVAL_S)
            # The thread sets this future, so a stall of the event loop adds no time.
            probe = disk.start_speed_probe()
            await asyncio.sleep(timing.DISK_PROBE_LAG_S)
            is_slow = not probe.done() and await self._compare_with_peers(probe.done)
            if is_slow != disk.is_slow:
                _logger.warning("the disk is %s slow", "very" if is_slow else "no longer")
                disk.is_slow = is_slow
                report_change()
            with contextlib.suppress(OSError):  # the health check reports a failed disk
                await asyncio.wrap_future(probe)
            await asyncio.sleep(timing.LINK_PROBE_INTERVAL_S if is_slow else 2 * CHECK_INTERVAL_S)

    async def _compare_with_peers(self, is_done: Callable[[], bool]) -> bool:
        """Return whether the own probe is still running long after those of the peers."""
        results = await asyncio.gather(*map(self._fetch_probe_s, self._list_peers()))
        if not (durations_s := [item for item in results if item is not None]):
            return False
        min_delay_s = 0 if self._disk.is_slow else STALL_TIMEOUT_S
        end_s = time.monotonic() + max(min_delay_s, SLOWDOWN_FACTOR * max(durations_s))
        while not is_done() and time.monotonic() < end_s:
            await asyncio.sleep(POLL_INTERVAL_S)
        return not is_done()

    async def _fetch_probe_s(self, name: str) -> float | None:
        with contextlib.suppress(*REQUEST_ERRORS):
            async with asyncio.timeout(NODE_TIMEOUT_S):
                return await self._context.peers.send_request(name, "POST", DISK_PROBE_PATH, float)
        return None
