"""New reveals and copies avoid a node that lags behind its neighbors."""

import asyncio
import random
from collections import Counter
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from devtools.simulation.virtual_time import run_in_virtual_time
from hearthline.client.reveal_sender import ReferralError
from hearthline.client.storage import StorageClient
from hearthline.client.storage_reveals import RevealUpload
from hearthline.protocol.committees.tasks import SumTask
from hearthline.protocol.entries import HeartbeatEntry
from hearthline.protocol.genesis import StorageNode
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.placement import Placement
from hearthline.protocol.rounds.storage_health import StorageHealth, StorageLags
from hearthline.storage import balancing, copy_queues, node
from hearthline.storage.allowances import UploadStart
from hearthline.storage.balancing import LoadBalancer
from hearthline.storage.start_proofs import StartProofs
from hearthline.validator.sums import list_sum_nodes
from tests.storage.test_allowances import DEADLINE_MS, KEY, Node
from tests.storage.test_copysets import build_config, reveal_at
from tests.storage.test_start_proofs import REVEAL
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
        ({"a0": 9.0}, 0.3, 0),
        ({"a0": 9.0}, 0.6, 0.08),
        ({"a0": 9.0}, 9, 0.3),
        (dict.fromkeys(NAMES, 3.0) | {"a0": 20.0}, 2, 0),
    ],
    ids=[
        "no-backlog",
        "general-overload",
        "time-to-drain",
        "no-time",
        "distant",
        "very-distant",
        "busy-target",
    ],
)
def test_no_worker_moves_without_a_gain(clock, backlogs_s, remaining_s, round_trip_s):
    balancer = create_balancer(backlogs_s, remaining_s)
    assert count_next_homes(balancer, round_trip_s).keys() == {None}


def test_work_returns_gradually(clock):
    balancer = create_balancer(backlogs_s := {"a0": 2.0})
    backlogs_s.clear()
    counts = []
    for _ in range(21):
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
    assert ("b0" in balancer.lagging_names) is is_suspected


@pytest.mark.parametrize(("others_ms", "expected"), [(300, ["b0"]), (2000, [])])
def test_only_a_node_far_behind_the_median_is_named_to_readers(clock, others_ms, expected):
    balancer = create_balancer({})
    balancer.record_lags(StorageLags(dict.fromkeys(NAMES, others_ms) | {"b0": 3000}, {}))
    assert balancer.lagging_names == expected
    balancer.record_lags(StorageLags({}, {}))  # as in a commit window
    assert balancer.lagging_names == []


@pytest.mark.parametrize(("move_ms", "expected_ms"), [(100, 400), (1000, 1300), (1100, 0)])
def test_referral_credits_only_a_prompt_move(move_ms, expected_ms):
    start = UploadStart(DEADLINE_MS - 1500, DEADLINE_MS - 1200)
    (receiver := Node(start.issued_ms + move_ms)).allowances.start_wait(KEY, receiver.now_ms, True)
    receiver.allowances.finish_wait(KEY, receiver.now_ms)
    for _ in range(3):  # a repetition adds nothing
        receiver.allowances.credit_referral(KEY, start)
    assert receiver.find_expiry_ms(1000) == expected_ms


@pytest.mark.parametrize(("lagging_name", "expected"), [("a0", []), ("b0", ["a0", "b0", "c0"])])
def test_sum_goes_to_any_near_node_if_its_own_lags(lagging_name, expected):
    storage = SimpleNamespace(placement=Placement(NODES), site="a", lagging_names=[lagging_name])
    task = Mock(SumTask, part_length=1, sum_index=0)
    assert list_sum_nodes(storage, Mock(), 1, task) == expected


def test_worker_soon_leaves_a_recommended_node_that_it_cannot_reach():
    async def send_request(name, method, path, *arguments, **options):
        if "may_move" in path:
            raise ReferralError("a1")
        return await asyncio.Future() if name == "a1" else "receipt"

    async def measure_upload_s():
        client, start_s = StorageClient(NODES), asyncio.get_running_loop().time()
        client.send_request = send_request
        times_s = (start_s + 100, start_s + 105)
        await RevealUpload(
            client, REVEAL, bytes(4), NAMES, *times_s, may_move=True
        ).obtain_receipt()
        return asyncio.get_running_loop().time() - start_s

    assert 1 <= run_in_virtual_time(measure_upload_s(), random.Random(0)) < 2.1


def run_lagging_node(pool, name):
    copy_queues.NodeBacklog.age_s = 10_000.0
    return node.run_storage(pool, name)


def run_first_node_with_lag(tmp_path, labels, value_count=300_000):
    def start_storage(processes, name):
        if name != "storage-0":
            return processes.start_storage(name)
        arguments = {"pool": processes.pool, "name": name}
        return processes.start_node(name, f"{__name__}:run_lagging_node", arguments)

    return run_cluster(
        tmp_path, value_count=value_count, config=build_config(labels), start_storage=start_storage
    )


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

        async def is_read_last():
            await reader.send_request("storage-4", "GET", "/healthz", dict)
            return reader.sort_by_distance(["storage-0", "storage-4"])[-1] == "storage-0"

        (reader := cluster.create_client()).site = "a"
        await wait_until(is_read_last)


@pytest.mark.parametrize("fault", ["kill_node", "pause_node"])
async def test_worker_goes_on_if_the_recommended_node_has_failed(tmp_path, fault):
    async with run_first_node_with_lag(tmp_path, "a1 a2 b1 c1") as cluster:
        submissions = await cluster.open_reveal_window(10, storage_timeout_ms=600_000)
        getattr(cluster.processes, fault)("storage-1")
        expected = ["storage-0 refers to storage-1", "storage-1 started"]
        events = await reveal_at_home(cluster, submissions, lambda events: events[1:3] == expected)
        assert sum("refers" in event for event in events) == 1


async def test_small_update_is_not_referred(tmp_path):
    async with run_first_node_with_lag(tmp_path, "a1 a2 b1 c1", 35_000) as cluster:
        submissions = await cluster.open_reveal_window(storage_timeout_ms=600_000)
        events = await reveal_at_home(cluster, submissions, bool)
        assert not any("refers" in event for event in events)


@pytest.mark.parametrize(("key", "expected_ms"), [(KEY, 400), ((1, "other"), 0)])
def test_referral_of_one_node_counts_at_another_for_the_same_key(key, expected_ms):
    def create_proofs(name, allowances):
        context = Mock(get_seeds=lambda number: Mock(checksum="secret"))
        context.name, heartbeats = name, Mock(read_clock_ms=lambda: DEADLINE_MS - 700)
        heartbeats.planner.allowances = allowances
        return StartProofs(context, heartbeats)

    proof = create_proofs("a0", None).issue_referral(key, DEADLINE_MS - 1000)
    receiver = Node(DEADLINE_MS - 600)
    create_proofs("a1", receiver.allowances).redeem_proof(REVEAL, proof)
    assert receiver.find_expiry_ms(1000) == expected_ms
