"""A running storage node reports its cuts although a restore has set the pool time back."""

import math
from types import SimpleNamespace

from hearthline.client.coordinator import Outcome
from hearthline.client.wire import STALE_REQUEST_MESSAGE
from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.records import Phase
from hearthline.storage.closing import Tick
from hearthline.storage.heartbeat import HeartbeatLogger

DEADLINE_MS = 100_000


class ScriptedPool:
    """A log that acknowledges at once, and one node whose clock follows it."""

    def __init__(self, time_ms):
        self.time_ms, self.log_id, self.monotonic_ms, self.entries = time_ms, 1, 0, []
        store = SimpleNamespace(list_locations=lambda: [SimpleNamespace(round_number=1)])
        context = SimpleNamespace(
            name="storage-0", store=store, coordinator=self, parameters=Parameters()
        )
        self.node = HeartbeatLogger(context)

    async def append_entries(self, entries, log_id=None):
        if log_id not in (None, self.log_id):
            raise RefusedError(ErrorCode.STALE_SEQUENCE_NUMBER, STALE_REQUEST_MESSAGE)
        self.entries += entries
        return [Outcome(None, None, self.time_ms, (self.time_ms, self.time_ms), self.log_id)]

    async def run_node(self, duration_ms, is_cut=False):
        """The node has contact with its peers, which a cut of its site includes."""
        for _ in range(duration_ms // 100):
            self.time_ms, self.monotonic_ms = self.time_ms + 100, self.monotonic_ms + 100
            clocks = (self.monotonic_ms, 0, self.time_ms, math.inf)
            self.node.planner.record_contact()
            tick = Tick(*clocks, 1, Phase.REVEAL, DEADLINE_MS, Parameters())
            if (heartbeat := self.node.planner.process_tick(tick)) and not is_cut:
                await self.node._send_heartbeat(heartbeat, self.node._log_id)


async def test_cut_over_a_deadline_is_reported_after_a_restore():
    pool = ScriptedPool(5 * DEADLINE_MS)
    await pool.run_node(2000)
    pool.time_ms, pool.log_id, pool.entries = DEADLINE_MS - 15_000, 2, []
    await pool.run_node(5000)
    assert all(entry.acknowledged_ms < DEADLINE_MS for entry in pool.entries)
    assert not any(entry.interruptions for entry in pool.entries)
    await pool.run_node(12_000, is_cut=True)
    await pool.run_node(2000)
    intervals = [interval for entry in pool.entries for interval in entry.interruptions]
    assert any(start_ms <= DEADLINE_MS <= end_ms for start_ms, end_ms in intervals)
