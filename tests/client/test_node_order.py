"""Which node a worker uses, after failures and after recoveries."""

import random
from collections import Counter

import pytest

from hearthline.client import node_order
from hearthline.client.failover import NodeHealth
from hearthline.client.node_order import MAX_CYCLE_LENGTH, NodeAttempts, NodeOrder
from hearthline.protocol.genesis import StorageNode

LATENCIES_S = {"a": 0.001, "b": 0.08, "c": 0.16}


@pytest.fixture(autouse=True)
def seed_order(monkeypatch):
    monkeypatch.setattr(node_order, "SYSTEM_RANDOM", random.Random(0))


def create_order(sites, health):
    nodes = [StorageNode(f"{site}{i}", "url", site=site) for i, site in enumerate(sites)]
    return NodeOrder(nodes, health)


def answer_probes(order, silent_names=()):
    for node in sorted(order.list_probed_nodes(), key=lambda node: LATENCIES_S[node.site]):
        if node.name not in silent_names:
            order.record_probe(node, LATENCIES_S[node.site])
    return order.list_nodes()[0]


def fail_attempts(order, count):
    attempts = NodeAttempts(order)
    for _ in range(count):
        node = attempts.choose_node()
        timeout_count = attempts.count_timeouts(node)
        yield node, timeout_count, attempts.record_failure(node, has_timed_out=True)


def test_each_site_gets_one_attempt_and_one_doubling_per_pass():
    answer_probes(order := create_order("abc" * 8, NodeHealth()))
    nodes, timeout_counts, cycle_ends = zip(*fail_attempts(order, 24), strict=True)
    assert [node.site for node in nodes] == list("abc" * 8) and len(set(nodes)) == 24
    assert list(timeout_counts) == [index // 3 for index in range(24)]
    assert cycle_ends.index(True) + 1 == MAX_CYCLE_LENGTH


def test_nodes_that_an_outdated_status_has_as_down_are_tried_in_turn():
    (health := NodeHealth()).down_names = frozenset(["a0", "a1"])
    names = [node.name for node, *_ in fail_attempts(create_order("aaa", health), 4)]
    assert names[::2] == ["a2", "a2"] and set(names[1::2]) == health.down_names


@pytest.mark.parametrize("joins_in_outage", [False, True])
def test_workers_return_evenly_to_a_recovered_site(joins_in_outage):
    names, counts = frozenset(f"a{index}" for index in range(4)), Counter()
    for _ in range(400):
        order = create_order("aaaabbcc", health := NodeHealth())
        if not joins_in_outage:
            answer_probes(order)
            *_, (node, _, _) = fail_attempts(order, 2)
            order.set_home(node.name)
        health.down_names = names
        assert answer_probes(order, names).site == "b"
        health.down_names = frozenset()
        counts[answer_probes(order).name] += 1
        assert not order.list_probed_nodes()
    assert counts.keys() == names and min(counts.values()) > 75


def test_rolling_restart_leaves_each_worker_at_its_first_home():
    for _ in range(20):
        home = answer_probes(order := create_order("aaaa", NodeHealth()))
        for node in list(order.nodes):
            order.record_failure(node.name)
            order.set_home(order.list_nodes()[0].name)
        assert answer_probes(order) == home


def test_home_stays_while_the_preferred_site_is_silent_for_this_worker():
    answer_probes(order := create_order("aaaabb", NodeHealth()))
    order.set_home("b4")
    assert answer_probes(order, {f"a{index}" for index in range(4)}).site == "b"


def test_successors_reach_a_live_site_although_one_remote_site_is_down():
    answer_probes(order := create_order("a" * 8 + "bbcc", health := NodeHealth()))
    health.down_names = frozenset(["b8", "b9"])
    assert [node.site for node in order.list_nodes()[:2]] == ["a", "c"]
