"""New reveals and copies avoid a node that lags behind its neighbors."""

from collections import Counter
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from hearthline.client.storage import StorageClient
from hearthline.protocol.entries import HeartbeatEntry
from hearthline.protocol.genesis import StorageNode
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.rounds.storage_health import StorageHealth, StorageLags
from hearthline.storage import balancing, copy_queues, node
from hearthline.storage.balancing import LoadBalancer
from tests.storage.test_copysets import build_config, reveal_at
from tests.support.storage_cluster import run_cluster, wait_until

NAMES = [f"{site}{index}" for index in range(6) for site in "abc"]
NODES = tuple(StorageNode(name, f"http://{name}", site=name[0]) for name in NAMES)


@pytest.fixture
def clock(monkeypatch):
    clock = SimpleNamespace(now_s=1000.0)
    monkeypatch.setattr(balancing, "time", SimpleNamespace(monotonic=lambda: clock.now_s))
    return clock


def create_balancer(backlogs_s, remaining_s=2.0):
    """Return that of node a0."""
    context = Mock(peers=StorageClient(NODES), parameters=Parameters())
    context.name, context.compute_transfer_s = "a0", lambda size: 0.0
    balancer = LoadBalancer(context, lambda: backlogs_s.get("a0", 0.0), lambda: remaining_s)
    for name, backlog_s in backlogs_s.items():
        balancer.record_backlog(name, backlog_s)
    return balancer


def count_next_homes(balancer, round_trip_s=0.0):
    return Counter(balancer.choose_next_home(round_trip_s) for _ in range(1000))


def test_workers_of_a_lagging_node_spread_over_the_healthy_nodes_of_its_site(clock):
    balancer = create_balancer({"a0": 2.0, "a1": 2.0})
    balancer._context.peers.health.down_names = frozenset(["a2"])
    counts = count_next_homes(balancer)
    assert counts.keys() == {"a3", "a4", "a5"}
    assert max(counts.values()) < 500


@pytest.mark.parametrize(
    ("backlogs_s", "remaining_s", "round_trip_s"),
    [
        ({"a0": 0.2}, 2, 0),
        (dict.fromkeys(NAMES, 8.0) | {"a0": 11.0}, 2, 0),
        ({"a0": 2.0}, 100, 0),
        ({"a0": 9.0}, 1.4, 0),
        ({"a0": 9.0}, 2, 0.08),
    ],
    ids=["no-backlog", "general-overload", "time-to-drain", "no-time-to-move", "distant-worker"],
)
def test_no_worker_moves_without_a_gain(clock, backlogs_s, remaining_s, round_trip_s):
    balancer = create_balancer(backlogs_s, remaining_s)
    assert count_next_homes(balancer, round_trip_s).keys() == {None}


def test_work_returns_gradually(clock):
    balancer = create_balancer(backlogs_s := {"a0": 2.0})
    backlogs_s.clear()
    counts = []
    for _ in range(8):
        counts.append(count_next_homes(balancer)[None])
        clock.now_s += 1
    assert (counts[0], counts[-1]) == (0, 1000)
    assert sum(0 < count < 1000 for count in counts) >= 2


@pytest.mark.parametrize(
    ("backlogs_s", "expected"),
    [
        ({}, {"b0"}),
        ({"b0": 2.0}, {"b1", "b2"}),
        ({"b0": 2.0, "b1": 2.0}, {"b2"}),
        ({"b0": 2.0, "b1": 2.0, "b2": 2.0}, {"b3"}),
        ({name: 2.0 for name in NAMES if name[0] == "b"}, {"b0"}),
        ({"a0": 9.0}, {"b0"}),
    ],
)
def test_copies_for_a_lagging_peer_stay_in_its_site(clock, backlogs_s, expected):
    balancer = create_balancer(backlogs_s)
    choices = {tuple(balancer.replace_peers(NAMES, ["a0"])[:3]) for _ in range(200)}
    assert choices == {("a0", name, "c0") for name in expected}


@pytest.mark.parametrize(("remaining_s", "is_suspected"), [(5, True), (100, False)])
def test_silent_node_is_avoided_near_the_deadline_before_it_is_down(remaining_s, is_suspected):
    (health := StorageHealth()).set_nodes(NODES)
    health.process_heartbeat(HeartbeatEntry("c0", 0, backlog_ms=900), 0)
    health.add_elapsed_time(2000)
    health.process_heartbeat(HeartbeatEntry("b0", 0), 0)
    health.add_elapsed_time(1200)
    for name in set(NAMES) - {"b0", "c0"}:
        health.process_heartbeat(HeartbeatEntry(name, 0, backlog_ms=700 * (name == "a1")), 0)
    lags = health.describe_lags(3000)
    assert lags == StorageLags({"a1": 700}, {"b0": 1200})
    (balancer := create_balancer({}, remaining_s)).record_lags(lags)
    assert any(balancer._context.peers.health.get_rank("b0")) is is_suspected


def run_lagging_node(pool, name):
    copy_queues.NodeBacklog.age_s = 10_000.0
    return node.run_storage(pool, name)


def run_first_node_with_lag(tmp_path, labels):
    def start_storage(processes, name):
        if name != "storage-0":
            return processes.start_storage(name)
        arguments = {"pool": processes.pool, "name": name}
        return processes.start_node(name, f"{__name__}:run_lagging_node", arguments)

    return run_cluster(tmp_path, config=build_config(labels), start_storage=start_storage)


async def reveal_at_home(cluster, submissions, is_expected):
    """Return the events of the first upload that `is_expected`; a stall may prevent a move."""
    for submission in submissions:
        home = await cluster.create_home("storage-0")
        await home.wait_for_commit_close(cluster.round_number)
        home.set_home("storage-0")
        await home.run_upload(upload := home.create_upload(submission.reveal, submission.data))
        if is_expected(events := [event.split(" ", 1)[1] for event in upload.trace]):
            return events
    raise AssertionError(events)


async def test_lagging_node_gets_neither_reveals_nor_copies(tmp_path):
    async with run_first_node_with_lag(tmp_path, "a1 a2 b1 b2 c1 c2") as cluster:
        submissions = await cluster.open_reveal_window(20, storage_timeout_ms=600_000)
        events = await reveal_at_home(
            cluster, submissions[:10], lambda events: "storage-0 sent" not in events
        )
        assert events[:2] == ["storage-0 started", "storage-0 refers to storage-1"]
        assert "storage-1 sent" in events

        async def is_spared():
            await reveal_at(cluster, "storage-2", submission := submissions.pop())
            holders = cluster.list_holders(submission.blob)
            return "storage-0" not in holders and "storage-1" in holders

        assert "storage-0" in cluster.client.placement.copysets["storage-2"]
        await wait_until(is_spared)


@pytest.mark.parametrize("fault", ["kill_node", "pause_node"])
async def test_worker_returns_if_the_recommended_node_has_failed(tmp_path, fault):
    async with run_first_node_with_lag(tmp_path, "a1 a2 b1 c1") as cluster:
        submissions = await cluster.open_reveal_window(10, storage_timeout_ms=600_000)
        getattr(cluster.processes, fault)("storage-1")
        expected = ["storage-0 refers to storage-1", "storage-0 started", "storage-0 sent"]
        await reveal_at_home(cluster, submissions, lambda events: events[1:4] == expected)
