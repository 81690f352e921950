"""A storage node's `HeartbeatPlanner` under scripted clocks."""

import math

from hearthline.protocol.parameters import Parameters
from hearthline.storage.closing import TICK_INTERVAL_MS, HeartbeatPlanner, Tick


class ScriptedNode:
    """A node whose heartbeats have been acknowledged until `now_ms`."""

    def __init__(self, now_ms, phase, deadline_ms):
        self.planner = HeartbeatPlanner("storage-0")
        self.now_ms, self.cpu_ms, self.log_downtime_ms = now_ms, 0, 0
        self.read_until_ms, self.can_store, self.is_log_behind = math.inf, True, False
        self._state = (1, phase, deadline_ms, Parameters())
        self.now_ms -= 1100
        for _ in range(3):
            self.acknowledge_heartbeat()
        self.run_until(now_ms, has_contact=True)
        self.stall_process(0)

    def stall_process(self, duration_ms, cpu_ms=0):
        """Return the heartbeat of the next tick, which follows after `duration_ms`."""
        self.now_ms, self.cpu_ms = self.now_ms + duration_ms, self.cpu_ms + cpu_ms
        clocks = (self.now_ms, self.cpu_ms, self.now_ms, self.read_until_ms)
        tick = Tick(*clocks, *self._state, self.can_store, is_log_behind=self.is_log_behind)
        return self.planner.process_tick(tick)

    def run_until(self, end_ms, has_contact):
        """Tick without an answer from the log."""
        while self.now_ms < end_ms:
            if has_contact:
                self.planner.record_contact()
            self.stall_process(TICK_INTERVAL_MS)

    def acknowledge_heartbeat(self):
        """Return the entry of the next heartbeat, which the log acknowledges at once."""
        while not (heartbeat := self.stall_process(TICK_INTERVAL_MS)):
            pass
        uptime_ms = self.now_ms - self.log_downtime_ms
        self.planner.process_acknowledgement(heartbeat, self.now_ms, uptime_ms)
        return heartbeat.entry
