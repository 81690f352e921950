"""A state machine with 9 storage nodes, whose heartbeats a test scripts."""

from devtools.simulation import world
from devtools.simulation.invariants import apply_checked_batch
from hearthline.protocol.entries import Batch, HeartbeatEntry, SetStorageNodes
from hearthline.protocol.genesis import StorageNode
from tests.support.simulation import apply_entry, open_machine

WORKER, UNREVEALED_WORKER = world.build_keys("worker", 2)
NAMES = [f"storage-{index}" for index in range(9)]
COMMIT_DEADLINE_MS, DEADLINE_MS, FAILOVER_MS = 10_000, 22_000, 5000
TICK_MS = 250


def open_round(commit_window_ms=COMMIT_DEADLINE_MS, **overrides):
    """Open a round with one commit. Without its reveal, the round is final once it is sealed."""
    machine = open_machine(
        commit_window_ms=commit_window_ms,
        reference_workers=(WORKER, UNREVEALED_WORKER),
        **overrides,
    )
    apply_entry(machine, SetStorageNodes(tuple(StorageNode(name, "http://a") for name in NAMES)))
    commit, _ = world.build_submission(machine.pool_id, machine.get_opening(), UNREVEALED_WORKER)
    apply_entry(machine, commit)
    return machine


def run_until_final(machine, build_heartbeat=HeartbeatEntry, gaps_ms=None):
    """Log `build_heartbeat(name, now_ms)` of each node in each batch, and return the record.

    `gaps_ms` maps the time of a batch to the delay of the next one.
    """
    while True:
        now_ms = machine.time_ms + (gaps_ms or {}).get(machine.time_ms, TICK_MS)
        heartbeats = [build_heartbeat(name, now_ms) for name in NAMES]
        if record := apply_checked_batch(
            machine, Batch(now_ms, list(filter(None, heartbeats)))
        ).record:
            header = record.header
            assert record.body.opening.deadlines.reveal_deadline_ms == DEADLINE_MS
            assert header.deadlines.reveal_deadline_ms == DEADLINE_MS + header.extension_ms
            return record
        assert now_ms < 1_000_000


def silence_nodes(start_times_ms, duration_ms=10**9):
    """Script nodes that report their pause when it has ended."""

    def build_heartbeat(name, now_ms):
        start_ms = start_times_ms.get(name, now_ms)
        if 0 < now_ms - start_ms < duration_ms:
            return None
        pauses = ((start_ms, start_ms + duration_ms),) if now_ms > start_ms else ()
        return HeartbeatEntry(name, now_ms, interruptions=pauses)

    return build_heartbeat
