"""A log reader and a writer on a real log, with scripted peers."""

import asyncio
from contextlib import closing, suppress
from types import SimpleNamespace

import msgspec
import pytest

from devtools.simulation.pool import SimulatedPool
from hearthline.coordinator import log_reader
from hearthline.coordinator.database import Database
from hearthline.coordinator.formats import Checkpoint, LogBatch, Snapshot
from hearthline.coordinator.log_reader import LogReader
from hearthline.coordinator.replica import Replica
from hearthline.coordinator.replication.log import LOG_START
from hearthline.coordinator.replication.sqlite_log import SqliteLog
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

    async def fetch_durable_indexes(self):
        return {name: len(item.records) for name, item in self.snapshots.items() if item}

    async def send_request(self, name, path, timeout_s):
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


async def append_peer_record(node):
    batch = LogBatch(
        protocol_version=PROTOCOL_VERSION,
        time_ms=0,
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

    async def send_slow_snapshot(name, path, timeout_s):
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
