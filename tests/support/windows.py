"""A state machine with 9 storage nodes, whose heartbeats a test scripts."""

from devtools.simulation import world
from hearthline.protocol.entries import Batch, HeartbeatEntry, SetStorageNodes
from hearthline.protocol.genesis import StorageNode
from tests.support.simulation import apply_entry, open_machine

(WORKER,) = world.build_keys("worker", 1)
NAMES = [f"storage-{index}" for index in range(9)]
COMMIT_DEADLINE_MS, DEADLINE_MS, FAILOVER_MS = 10_000, 22_000, 5000
TICK_MS = 250


def open_round(commit_window_ms=COMMIT_DEADLINE_MS, **overrides):
    """Open a round without commits, which is final as soon as it is sealed."""
    machine = open_machine(
        commit_window_ms=commit_window_ms, reference_workers=(WORKER,), **overrides
    )
    apply_entry(machine, SetStorageNodes(tuple(StorageNode(name, "http://a") for name in NAMES)))
    return machine


def run_until_final(machine, build_heartbeat=HeartbeatEntry, gaps_ms=None):
    """Log `build_heartbeat(name, now_ms)` of each node in each batch, and return the record.

    `gaps_ms` maps the time of a batch to the delay of the next one.
    """
    while True:
        now_ms = machine.time_ms + (gaps_ms or {}).get(machine.time_ms, TICK_MS)
        heartbeats = [build_heartbeat(name, now_ms) for name in NAMES]
        if record := machine.apply_batch(Batch(now_ms, list(filter(None, heartbeats)))).record:
            header = record.header
            assert record.body.opening.deadlines.reveal_deadline_ms == DEADLINE_MS
            assert header.deadlines.reveal_deadline_ms == DEADLINE_MS + header.extension_ms
            return record
        assert now_ms < 300_000


def silence_nodes(start_times_ms, duration_ms=10**9):
    def build_heartbeat(name, now_ms):
        is_silent = name in start_times_ms and 0 < now_ms - start_times_ms[name] < duration_ms
        return None if is_silent else HeartbeatEntry(name, now_ms)

    return build_heartbeat
