"""A log reader and a writer on a real log, with scripted peers."""

import asyncio
import time
from contextlib import closing, suppress
from types import SimpleNamespace

import msgspec
import pytest

from devtools.simulation.pool import SimulatedPool
from hearthline.coordinator import clock, log_reader
from hearthline.coordinator.database import Database
from hearthline.coordinator.formats import AddressChange, Checkpoint, LogBatch, Snapshot
from hearthline.coordinator.log_reader import LogReader
from hearthline.coordinator.replica import Replica
from hearthline.coordinator.replication.log import LOG_START
from hearthline.coordinator.replication.sqlite_log import SqliteLog
from hearthline.coordinator.snapshots import restore_from_peers
from hearthline.coordinator.writer import Writer
from hearthline.protocol.entries import SetPaused
from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.version import PROTOCOL_VERSION


class ScriptedPeers:
    """Two peers that answer with `snapshots`, or not at all where that has None."""

    def __init__(self):
        self.urls = {"first": "", "second": ""}
        self.snapshots = dict.fromkeys(self.urls, Snapshot(None, [], []))
        self.slow_name = None

    async def fetch_durable_indexes(self):
        return {name: len(item.records) for name, item in self.snapshots.items() if item}

    async def send_request(self, name, path, timeout_s, record_bytes=None):
        while name == self.slow_name:
            record_bytes(100, 10**9)
            await asyncio.sleep(0.01)
        if self.snapshots[name] is None:
            raise RefusedError(ErrorCode.UNAVAILABLE, f"peer {name} did not answer")
        return msgspec.msgpack.encode(self.snapshots[name])


@pytest.fixture
async def node(tmp_path):
    pool, peers = SimulatedPool(4, Parameters()), ScriptedPeers()
    with (
        closing(Database(tmp_path / "database", pool.machine.pool_id)) as database,
        closing(SqliteLog(tmp_path / "log", "own")) as log,
    ):
        replica = Replica(pool.genesis_json, pool.secret, database)
        reader, tasks = LogReader(log, replica, peers), []
        yield SimpleNamespace(log=log, replica=replica, peers=peers, reader=reader, tasks=tasks)
        for task in tasks:
            assert task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)


async def append_peer_record(node, time_ms=0):
    batch = LogBatch(
        protocol_version=PROTOCOL_VERSION,
        time_ms=time_ms,
        writer="first",
        origin=None,
        final_round_number=0,
        header_digest=node.replica.machine.pool.previous_digest,
        proposals=[],
    )
    return await node.log.append_record(await node.log.read_head(), msgspec.json.encode(batch))


async def test_replica_catches_up_although_the_log_is_trimmed_during_each_snapshot(node):
    records, snapshot_count = [], 0
    node.peers.snapshots["first"] = Snapshot(None, records, [])

    async def advance_log():
        await asyncio.sleep(0.3)
        records.append(await append_peer_record(node))
        await asyncio.sleep(0.3)
        await node.log.trim_records(len(records))

    async def send_slow_snapshot(name, path, timeout_s, record_bytes):
        nonlocal snapshot_count
        data, snapshot_count = (
            msgspec.msgpack.encode(node.peers.snapshots[name]),
            snapshot_count + 1,
        )
        await advance_log()
        return data

    await advance_log()
    node.peers.send_request = send_slow_snapshot
    node.tasks.append(asyncio.create_task(node.reader.follow_log()))
    while node.replica.position != records[-1].position:
        assert snapshot_count < 20 and not node.tasks[0].done()
        await asyncio.sleep(0.05)


async def test_replica_that_reaches_an_old_head_stays_unavailable(node, monkeypatch):
    monkeypatch.setattr(log_reader, "COORDINATOR_TIMEOUT_S", 0.5)
    reader, first = LogReader(node.log, node.replica, node.peers), await append_peer_record(node)
    node.tasks.append(asyncio.create_task(reader.run_barriers()))
    while "catching up" not in reader.failure:
        await asyncio.sleep(0.05)
    await asyncio.sleep(0.5)
    second = await append_peer_record(node)
    node.replica.apply_records([first])
    await asyncio.sleep(0.1)
    assert reader.failure is not None
    node.replica.apply_records([second])
    while reader.failure is not None:
        await asyncio.sleep(0.05)


@pytest.mark.parametrize(
    ("own", "first", "second", "is_log_started"),
    [
        ("empty", "empty", "empty", True),
        ("empty", "empty", "silent", False),
        ("restored", "empty", "empty", True),
        ("restored", "restored", "silent", True),
        ("earlier", "restored", "restored", False),
    ],
)
async def test_first_record_needs_the_state_of_the_peers(node, own, first, second, is_log_started):
    snapshots = {"empty": Snapshot(None, [], []), "silent": None}
    for time_ms, name in enumerate(("earlier", "restored")):
        state = msgspec.msgpack.decode(node.replica.machine.get_checkpoint()) | {"time_ms": time_ms}
        checkpoint = Checkpoint(LOG_START, 0, msgspec.msgpack.encode(state), {})
        snapshots[name] = Snapshot(checkpoint, [], [])
    node.replica.apply_snapshot(snapshots[own])
    node.peers.snapshots = {"first": snapshots[first], "second": snapshots[second]}
    node.reader.failure = None
    writer = Writer("own", node.log, node.replica, node.reader, node.peers)
    node.tasks.append(asyncio.create_task(writer.run_appends()))
    with suppress(RefusedError):
        await writer.propose_entries([SetPaused(True)])
    assert (await node.log.read_head() != LOG_START) == is_log_started


async def test_batch_that_an_outage_delayed_does_not_set_the_pool_time_back(node, monkeypatch):
    node.replica.apply_records([await append_peer_record(node)])
    later_time = SimpleNamespace(monotonic=lambda: time.monotonic() + 3600)
    for module in (clock, log_reader):
        monkeypatch.setattr(module, "time", later_time)
    node.tasks.append(asyncio.create_task(node.reader.run_barriers()))
    while node.reader.failure is not None:
        await asyncio.sleep(0.01)
    node.replica.apply_records([await append_peer_record(node, time_ms=250)])
    assert node.replica.get_status().now_ms >= 3_600_000
    assert not node.replica.is_status_confirmed(node.replica.get_status())

    # This batch was created after the barrier, so its writer's clock really is behind.
    node.replica.apply_records([await append_peer_record(node, time_ms=500)])
    assert node.replica.get_status().now_ms < 600_000
    assert node.replica.is_status_confirmed(node.replica.get_status())


async def test_snapshot_of_a_peer_that_has_just_lost_its_disk_is_no_divergence(node):
    node.tasks.append(asyncio.create_task(node.replica.database.run_flushes()))
    records = [await append_peer_record(node) for _ in range(2)]
    node.replica.apply_records(records[:1])
    node.replica.database.add_ledger_change(change := AddressChange("0" * 64, 1, "account", 0))
    node.peers.snapshots["second"] = Snapshot(None, records, [change])

    async def fetch_outdated_indexes():
        return {"first": 2, "second": 2}

    node.peers.fetch_durable_indexes = fetch_outdated_indexes
    await restore_from_peers(node.replica, node.peers)
    assert node.replica.position == records[-1].position


async def test_snapshot_that_trickles_is_taken_from_the_next_peer(node):
    node.tasks.append(asyncio.create_task(node.replica.database.run_flushes()))
    records = [await append_peer_record(node) for _ in range(2)]
    node.peers.snapshots = dict.fromkeys(node.peers.urls, Snapshot(None, records, []))
    node.peers.slow_name = "first"
    await asyncio.wait_for(restore_from_peers(node.replica, node.peers), 120)
    assert node.replica.position == records[-1].position
