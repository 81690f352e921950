"""Replicas in one process, with hand-written log records."""

import asyncio
from contextlib import closing

import msgspec
import pytest
from msgspec.structs import replace

from devtools.simulation import world
from devtools.simulation.pool import SimulatedPool
from hearthline.coordinator import round_tables
from hearthline.coordinator.archive import RESULTS_PER_ITERATION
from hearthline.coordinator.changes import read_snapshot
from hearthline.coordinator.database import Database
from hearthline.coordinator.formats import LogBatch, Proposal
from hearthline.coordinator.replica import Replica
from hearthline.coordinator.replication.log import LogDivergedError, chain_record
from hearthline.coordinator.round_tables import ArchivedRound
from hearthline.protocol.errors import HearthlineError
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.version import PROTOCOL_VERSION


@pytest.fixture(scope="module")
def simulation():
    pool = SimulatedPool(4, Parameters(commit_window_ms=2000, reveal_window_ms=2000))
    pool.start_round(world.build_keys("worker", 7))
    return pool, pool.run_until_final()


@pytest.fixture
def replica(simulation, tmp_path):
    """A replica whose last record has made round 1 final."""
    pool, _ = simulation
    with closing(Database(tmp_path / "database", pool.machine.pool_id)) as database:
        replica = Replica(pool.genesis_json, pool.secret, database)
        for batch in pool.log:
            append_batch(replica, time_ms=batch.time_ms, proposals=[Proposal("id", batch.entries)])
        yield replica


def append_batch(replica, **changes):
    state = replica.machine.pool
    batch = LogBatch(
        protocol_version=PROTOCOL_VERSION,
        time_ms=state.time_ms,
        writer="peer",
        origin=None,
        final_round_number=state.final_round_number,
        header_digest=state.previous_digest,
        proposals=[],
    )
    data = msgspec.json.encode(replace(batch, **changes))
    replica.apply_records([chain_record(replica.position, data)])


async def test_replica_with_another_header_halts_before_it_serves_or_stores_it(replica):
    with pytest.raises(LogDivergedError, match=r"peer computed header f{64} for round 1"):
        append_batch(replica, header_digest="f" * 64)
    replica.database.flush_changes()
    assert not replica.is_round_over(1)
    assert not replica.is_status_confirmed(replica.get_status())
    assert await replica.database.run_query(round_tables.read_last_round_number) == 0


def test_record_of_another_protocol_version_halts_the_replica(replica):
    with pytest.raises(HearthlineError, match="protocol_version is 7, expected 6"):
        append_batch(replica, protocol_version=7)


@pytest.mark.parametrize("is_copied", [False, True])
async def test_stored_record_keeps_its_bytes(simulation, replica, monkeypatch, is_copied):
    monkeypatch.setattr(round_tables, "CHUNK_SIZE", 100)
    monkeypatch.setattr(round_tables, "_ROWS_PER_STATEMENT", 3)
    expected, database = msgspec.json.encode(simulation[1]), replica.database
    if is_copied:
        database.add_ledger_change(ArchivedRound.from_json(expected))
    else:
        append_batch(replica)
    database.flush_changes()
    chunks = await database.run_query(round_tables.list_record_chunks, 1)
    assert b"".join([chunk async for chunk in database.stream_chunks(chunks)]) == expected


async def test_loop_runs_between_the_calls_that_wait_for_results(simulation, replica):
    append_batch(replica, is_confirmation=True)
    update, finished_indexes = simulation[1].body.updates[0], []

    async def read_results(index):
        keys = [update.commit.key] * RESULTS_PER_ITERATION
        results = await replica.archive.list_worker_results(1, keys)
        assert [item["result"] for item in results] == [update] * len(keys)
        finished_indexes.append(index)

    calls, observed_counts = asyncio.gather(*map(read_results, range(5))), set()
    while not calls.done():
        await asyncio.sleep(0)
        observed_counts.add(len(finished_indexes))
    await calls
    assert finished_indexes == list(range(5))
    assert observed_counts >= {1, 2, 3, 4, 5}


def test_second_result_of_a_stored_round_halts_the_database(simulation, replica):
    append_batch(replica)
    record = replace(simulation[1], header=replace(simulation[1].header, worker_reward=1))
    replica.database.add_ledger_change(ArchivedRound.from_record(record))
    with pytest.raises(LogDivergedError, match="another header of round 1"):
        replica.database.flush_changes()


async def test_snapshot_omits_only_what_its_reader_has_applied(replica):
    append_batch(replica, is_confirmation=True)
    checkpoint_index = replica.position.index
    for _ in range(3):
        append_batch(replica)
    replica.database.flush_changes()
    for offset, expected in ((-1, (True, 3)), (0, (False, 3)), (2, (False, 1))):
        snapshot = await replica.database.read_snapshot(checkpoint_index + offset)
        assert (snapshot.checkpoint is not None, len(snapshot.records)) == expected


async def test_confirmation_publishes_the_round_before_the_next_one_opens(simulation, replica):
    append_batch(replica, is_confirmation=True)
    assert replica.is_round_over(1) and replica.machine.get_opening() is None
    for _ in range(2):  # a restart before and after the deferred checkpoint
        replica.database.flush_changes()
        snapshot = await replica.database.run_query(read_snapshot)
        replica = Replica(simulation[0].genesis_json, simulation[0].secret, replica.database)
        replica.apply_snapshot(snapshot)
        assert replica.is_round_over(1)
        append_batch(replica)
        assert replica.machine.get_opening().round_number == 2
    assert snapshot.checkpoint.final_round_number == 1
