"""Pipelined appends of a writer whose log commits only when the test lets it."""

import asyncio
import time
from contextlib import closing
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from devtools.simulation import world
from devtools.simulation.pool import SimulatedPool
from hearthline.coordinator.changes import read_snapshot
from hearthline.coordinator.database import Database
from hearthline.coordinator.formats import Proposal, RequestIdentity, decode_batch
from hearthline.coordinator.log_reader import LogReader
from hearthline.coordinator.replica import AppliedProposal, Replica
from hearthline.coordinator.replication.log import (
    LogDivergedError,
    LogUnavailableError,
    chain_record,
)
from hearthline.coordinator.submissions import SubmissionHandler
from hearthline.coordinator.writer import Writer
from hearthline.protocol.entries import HeartbeatEntry, RevealEntry, SetPaused
from hearthline.protocol.parameters import Parameters
from tests.coordinator.test_replica import append_batch
from tests.support.refusals import get_refusal_code


class ManualLog:
    def __init__(self):
        self.requests, self.leader_name = asyncio.Queue(), "writer"

    def get_leader_name(self):
        return self.leader_name

    async def append_record(self, previous, data):
        future = asyncio.get_running_loop().create_future()
        self.requests.put_nowait((chain_record(previous, data), future))
        return await future


@pytest.fixture(scope="module")
def simulation():
    pool = SimulatedPool(4, Parameters(commit_window_ms=2000, reveal_window_ms=2000))
    pool.start_round(world.build_keys("worker", 7))
    pool.run_until_final()
    return pool


@pytest.fixture
async def node(simulation, tmp_path):
    """A writer whose round lacks only the last batch of `simulation`."""
    with closing(Database(tmp_path / "database", simulation.machine.pool_id)) as database:
        replica = Replica(simulation.genesis_json, simulation.secret, database)
        for batch in simulation.log[:-1]:
            append_batch(replica, time_ms=batch.time_ms, proposals=[Proposal("id", batch.entries)])
        log, peers = ManualLog(), SimpleNamespace(urls={})
        reader = LogReader(log, replica, peers)
        reader.failure = None
        writer = Writer("writer", log, replica, reader, peers)
        task = asyncio.create_task(writer.run_appends())
        yield SimpleNamespace(log=log, replica=replica, writer=writer, peers=peers, reader=reader)
        assert task.cancel()


async def start_appends(node, *entry_lists):
    """Return one proposal per item of `entry_lists`, and uncommitted appends: a tick and theirs."""
    proposals, requests = [], [await node.log.requests.get()]
    for entries in entry_lists:
        proposals.append(node.writer.propose_entries(list(entries)))
        requests.append(await node.log.requests.get())
    return proposals, requests


def commit_requests(requests):
    for record, future in requests:
        future.set_result(record)


async def commit_until_applied(node, proposal):
    async def commit_all():
        while True:
            commit_requests([await node.log.requests.get()])

    task = asyncio.create_task(commit_all())
    await proposal
    task.cancel()


@pytest.mark.parametrize("is_overtaken", [False, True])
async def test_pipelined_proposals_are_applied_once_and_in_order(node, is_overtaken):
    applied_ids, resolve_proposal = [], node.replica.on_applied
    node.replica.on_applied = lambda *item: (applied_ids.append(item[0]), resolve_proposal(*item))
    proposals, requests = await start_appends(node, [SetPaused(False)], [SetPaused(True)])
    expected = [item.id for record, _ in requests for item in decode_batch(record).proposals]
    for record, future in reversed(requests[1:]):
        future.set_result(None if is_overtaken else record)
    commit_requests(requests[:1])
    await commit_until_applied(node, proposals[1])
    assert len(expected) == 2 and [item for item in applied_ids if item in expected] == expected
    assert node.replica.machine.pool.is_paused


async def test_failed_append_fails_the_pipelined_proposals(node):
    proposals, requests = await start_appends(node, [SetPaused(True)])
    requests[0][1].set_exception(LogUnavailableError("no quorum"))
    assert await get_refusal_code(proposals[0]) == "unavailable"
    record, _ = await node.log.requests.get()
    assert record.position.index == node.replica.position.index + 1
    assert requests[1][1].cancelled()


async def test_batch_behind_the_final_one_is_skipped_and_repeated(simulation, node):
    replica = node.replica
    proposals, requests = await start_appends(node, simulation.log[-1].entries, [SetPaused(True)])
    commit_requests(requests)
    confirmation = await node.log.requests.get()
    assert replica.position == requests[-1][0].position and replica.has_unconfirmed_round
    assert decode_batch(confirmation[0]).is_confirmation and not proposals[1].done()
    commit_requests([confirmation])
    await commit_until_applied(node, proposals[1])
    assert replica.is_round_over(1) and replica.machine.pool.is_paused
    replica.database.flush_changes()
    expected = replica.machine.get_status()
    restarted = Replica(simulation.genesis_json, simulation.secret, replica.database)
    restarted.apply_snapshot(await replica.database.run_query(read_snapshot))
    assert restarted.machine.get_status() == expected


async def test_writer_that_applied_the_final_record_must_confirm_it(simulation, node):
    replica, pool = node.replica, node.replica.machine.pool
    previous_digest = pool.previous_digest
    append_batch(replica, proposals=[Proposal("id", simulation.log[-1].entries)])
    with pytest.raises(LogDivergedError):
        append_batch(replica, header_digest=previous_digest, applied_index=replica.position.index)


async def test_confirmation_does_not_wait_for_the_appends_in_flight(simulation, node):
    _, requests = await start_appends(node, simulation.log[-1].entries, [SetPaused(True)])
    commit_requests(requests[:-1])
    record, _ = await asyncio.wait_for(node.log.requests.get(), 60)
    assert decode_batch(record).is_confirmation
    assert record.position.index == requests[-1][0].position.index + 1


async def test_log_continues_without_an_opening_while_results_are_sent(
    simulation, node, monkeypatch
):
    replica = node.replica
    for name in ("LOG_CYCLE_S", "MAX_PUBLICATION_S"):
        monkeypatch.setattr(f"hearthline.coordinator.replica.{name}", 3600)
    await commit_until_applied(node, node.writer.propose_entries(simulation.log[-1].entries))
    await commit_until_applied(node, node.writer.propose_entries([SetPaused(False)]))
    assert replica.machine.get_opening() is None
    replica.publication_end_time = 0
    while replica.machine.get_opening() is None:
        await commit_until_applied(node, node.writer.propose_entries([SetPaused(False)]))
    replica.database.flush_changes()
    assert (await replica.database.run_query(read_snapshot)).checkpoint.final_round_number == 1


async def test_next_opening_waits_for_the_delivery_of_the_mean(simulation, node, monkeypatch):
    monkeypatch.setattr("hearthline.coordinator.replica.MAX_PUBLICATION_S", 3600)
    monkeypatch.setattr("hearthline.coordinator.replica.estimate_delivery_s", lambda *_: 7200)
    start_time = time.monotonic()
    await commit_until_applied(node, node.writer.propose_entries(simulation.log[-1].entries))
    await commit_until_applied(node, node.writer.propose_entries([SetPaused(False)]))
    assert node.replica.machine.get_opening() is None
    assert start_time <= node.replica.publication_end_time - 3600 <= time.monotonic()


@pytest.mark.parametrize("is_closing", [False, True])
async def test_closing_heartbeat_is_not_logged_before_its_deadline(node, monkeypatch, is_closing):
    status, delays_s = node.replica.get_status(), []
    status = replace(status, now_ms=status.reveal_deadline_ms - 30)
    monkeypatch.setattr(node.replica, "get_status", lambda: status)
    heartbeat = HeartbeatEntry("storage-0", status.reveal_deadline_ms + is_closing)
    with monkeypatch.context() as patch:
        patch.setattr(asyncio.get_running_loop(), "call_later", lambda s, *_: delays_s.append(s))
        node.writer.propose_entries([heartbeat])
    assert node.writer.pending_count == (not is_closing)
    assert [delay_s > 0.03 for delay_s in delays_s] == [True] * is_closing


async def test_heartbeat_overtakes_a_backlog(node, monkeypatch):
    monkeypatch.setattr("hearthline.coordinator.writer.MAX_BATCH_SIZE", 1)
    await start_appends(node)
    entries = [SetPaused(False), SetPaused(True), HeartbeatEntry("storage-0", 0)]
    for entry in entries:
        node.writer.propose_entries([entry])
    batches = [decode_batch((await node.log.requests.get())[0]) for _ in entries]
    expected = [entries[2], entries[0], entries[1]]
    assert [entry for batch in batches for entry in batch.proposals[0].entries] == expected


async def test_queued_call_is_proposed_whole(simulation, monkeypatch):
    monkeypatch.setattr("hearthline.coordinator.submissions.MAX_PROPOSED_MESSAGES", 2)
    entries = [entry for batch in simulation.log for entry in batch.entries]
    reveals, proposals = [entry for entry in entries if isinstance(entry, RevealEntry)], []

    async def apply_proposal(entries):
        proposals.append(entries)
        await asyncio.sleep(0)
        return AppliedProposal([None] * len(entries), 0)

    machine = SimpleNamespace(check_message=lambda *_: None, pool=None)
    writer = SimpleNamespace(propose_entries=lambda item: asyncio.create_task(apply_proposal(item)))
    handler = SubmissionHandler(None, SimpleNamespace(machine=machine), None, writer, None)
    calls = [reveals[:2], reveals[2:5], reveals[5:7]]
    await asyncio.gather(*(handler.append_entries(call, RequestIdentity()) for call in calls))
    assert proposals == calls


@pytest.mark.parametrize("last_writer", ["leader", "writer"])
async def test_follower_leaves_a_backlog_to_the_leader(node, monkeypatch, last_writer):
    targets = asyncio.Queue()

    async def send_call(name, *_):
        targets.put_nowait(name)

    async def wait_for_head():
        pass

    monkeypatch.setattr("hearthline.coordinator.replica.MAX_BATCH_SIZE", 1)
    monkeypatch.setattr("hearthline.coordinator.writer.STALL_TIMEOUT_S", 0)
    monkeypatch.setattr("hearthline.coordinator.writer.BACKLOG_TIMEOUT_S", 3600)
    monkeypatch.setattr(node.reader, "wait_for_head", wait_for_head)
    commit_requests([await node.log.requests.get()])
    node.log.leader_name, node.peers.urls = "leader", {"leader": ""}
    node.peers.is_connected, node.peers.send_call = bool, send_call
    await node.replica.waiters.wait_for_topic("applied")
    node.replica.writer = last_writer
    while not node.log.requests.empty():
        node.log.requests.get_nowait()[1].set_result(None)
    node.writer.propose_entries([SetPaused(True)])
    assert await targets.get() == "leader"
    await asyncio.sleep(0.1)
    assert node.log.requests.empty()
    monkeypatch.setattr("hearthline.coordinator.writer.BACKLOG_TIMEOUT_S", 0)
    node.replica.waiters.notify_topic("writer")
    record, _ = await node.log.requests.get()
    assert [SetPaused(True)] in [item.entries for item in decode_batch(record).proposals]
