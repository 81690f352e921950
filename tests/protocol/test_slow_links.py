"""Which nodes the logged link probes name, and what the pool does about them."""

import pytest
from msgspec.structs import replace

from devtools.simulation import world
from hearthline.coordinator.alerts import list_errors
from hearthline.protocol.committees.entries import CloseWave, MeanEntry, ReissueTask, SumEntry
from hearthline.protocol.entries import ReportEntry, SlowLinksEntry
from hearthline.protocol.genesis import StorageNode
from hearthline.protocol.rounds.slow_links import CUT_DELAY_MS, REPORT_LIFETIME_MS, SlowLinks
from tests.support.committees import finish_round, list_entries, run_until
from tests.support.simulation import MANY_SUMS, apply_entry, create_pool


@pytest.mark.parametrize(
    ("names", "reports", "expected"),
    [
        ("abc", "b:a c:a", "a"),  # its uplink
        ("abc", "a:bc", "a"),  # its downlink
        ("abc", "a:bc b:a c:a", "a"),
        ("abc", "b:a", ""),  # one route
        ("abc", "b:a c:a c:", ""),  # it has recovered
        ("abc", "a:bc b:ac c:ab", ""),  # storage_bytes_per_s is wrong
        ("abcde", "e:a a:b d:a e:ab", "ab"),  # e is not slow, although both its sources are
        ("abc", "a:bc b:ac", ""),  # the downlinks of a and b, and not the uplink of c
        ("bcd", "b:a c:a", ""),  # it has left the pool
    ],
)
def test_reports_name_only_a_minority_of_slow_nodes(names, reports, expected):
    links, nodes = SlowLinks(), tuple(StorageNode(name, "http://node") for name in names)
    for report in reports.split():
        links.process_report(SlowLinksEntry(report[0], tuple(report[2:])), 0)
    assert links.get_slow_nodes(nodes, REPORT_LIFETIME_MS - 1) == tuple(expected)
    assert links.get_slow_nodes(nodes, REPORT_LIFETIME_MS) == ()


@pytest.mark.parametrize(
    ("counts", "worker_count", "expected"),
    [
        ({"a": 3}, 12, ["a"]),
        ({"a": 2}, 12, []),
        ({"a": 199}, 10_000, []),  # a few workers have a bad route to any node
        ({"a": 1500, "b": 1200, "c": 20, "d": 30}, 10_000, ["a", "b"]),
        ({"a": 900, "b": 300, "c": 400, "d": 200}, 10_000, []),  # the workers' links are slow
    ],
)
def test_reports_of_workers_name_a_node_that_stands_out(counts, worker_count, expected):
    links, nodes = SlowLinks(), tuple(StorageNode(name, "http://node") for name in "abcde")
    links.process_report(SlowLinksEntry("e", (), worker_report_counts=counts), 0)
    assert links.list_reported_nodes(nodes, worker_count, 0) == expected
    assert links.list_reported_nodes(nodes, worker_count, REPORT_LIFETIME_MS) == []


def test_reports_of_workers_change_no_decision_and_wake_no_poll():
    pool = create_pool(8)
    pool.start_round(world.build_keys("worker", 2))
    machine, expected = pool.machine, pool.machine.get_status()
    apply_entry(machine, SlowLinksEntry("storage-1", (), worker_report_counts={"storage-0": 10**6}))
    status = machine.get_status()
    assert status.slow_storage_nodes == status.reported_storage_nodes == ("storage-0",)
    assert (machine.pool.get_slow_storage_nodes(), status.version) == ((), expected.version)
    assert list(list_errors(machine, status)) == []


def report_slow_node(pool, name="storage-0"):
    for node in [item for item in world.STORAGE_NODES if item.name != name][:2]:
        apply_entry(pool.machine, SlowLinksEntry(node.name, (name,)))


def test_only_the_sums_on_a_slow_node_are_recomputed():
    pool, workers = create_pool(20, **MANY_SUMS), world.build_keys("worker", 200)
    pool.vet_workers(workers)
    pool.is_entry_lost = lambda entry: isinstance(entry, CloseWave)
    pool.start_round(workers)
    machine, merge = pool.machine, pool.machine.committees.merge
    run_until(pool, lambda: merge.levels[1])
    keys = pool.validator_keys
    pool.offline = {keys[item] for item in merge.levels[1][0].assigned_ms}  # they download nothing
    run_until(pool, lambda: not merge.unfinished_bundle_count)
    version, split_count = machine.status_version, len(list_entries(pool, ReissueTask))
    report_slow_node(pool)
    assert machine.status_version > version

    def list_holders():
        return {task.entry.blob.holders for task in merge.levels[0] if task.task.reissue_number}

    run_until(pool, list_holders)
    assert list_holders() == {("storage-0",)}
    pool.offline = set()
    finish_round(pool)
    holders = {
        item.message.body.task_id: item.blob.holders for item in list_entries(pool, SumEntry)[::-1]
    }
    reissues = list_entries(pool, ReissueTask)[split_count:]
    assert {holders[item.task_id] for item in reissues} == {("storage-0",)}


def test_mean_of_a_slow_node_is_replaced():
    pool = create_pool(20)
    pool.start_round(world.build_keys("worker", 30))
    run_until(pool, lambda: pool.machine.get_status().mean)
    entry = list_entries(pool, MeanEntry)[0]
    report_slow_node(pool, *entry.mean.holders)
    mean = replace(entry.mean, holders=("another",))
    apply_entry(pool.machine, replace(entry, mean=mean))
    assert pool.machine.get_status().mean == mean


@pytest.mark.parametrize(
    ("entry", "expected"),
    [
        (SlowLinksEntry("storage-0", ("storage-1", "storage-2")), "slow: storage-0. The link"),
        (SlowLinksEntry("storage-0", (), has_slow_disk=True), "slow: storage-0. The disk"),
        (SlowLinksEntry("storage-0", (), cut_peers=("storage-1",)), "cut: storage-0 and storage-1"),
    ],
)
def test_delayed_round_names_the_storage_fault_instead_of_the_validators(entry, expected):
    pool = create_pool(7)
    pool.is_entry_lost = lambda entry: isinstance(entry, ReportEntry)
    pool.start_round(world.build_keys("worker", 8))

    def describe_errors():
        return " ".join(list_errors(pool.machine, pool.machine.get_status()))

    run_until(pool, lambda: "validators have not answered" in describe_errors())
    apply_entry(pool.machine, entry)
    assert "validators have not answered" not in describe_errors()
    end_ms = pool.machine.time_ms + CUT_DELAY_MS * bool(entry.cut_peers)
    run_until(pool, lambda: pool.machine.time_ms >= end_ms)
    assert expected in describe_errors()
    assert "validators have not answered" not in describe_errors()


@pytest.mark.parametrize(("slow_names", "expected"), [("a", "a"), ("ab", "")])
def test_slow_disks_are_named_only_in_a_minority(slow_names, expected):
    links, nodes = SlowLinks(), tuple(StorageNode(name, "http://node") for name in "abc")
    for name in slow_names:
        links.process_report(SlowLinksEntry(name, (), has_slow_disk=True), 0)
    assert links.get_slow_nodes(nodes, 0) == tuple(expected)


def test_cut_names_its_sites_or_within_a_site_its_nodes():
    links = SlowLinks()
    nodes = tuple(StorageNode(name, "http://node", site=name[0]) for name in ("a0", "a1", "b0"))
    for name, cut_peers in (("a0", ("b0", "a1", "c0")), ("b0", ("a0", "a1")), ("c0", ("a0",))):
        links.process_report(SlowLinksEntry(name, (), cut_peers=cut_peers), 0)
    assert links.list_cuts(nodes, CUT_DELAY_MS) == [("a", "b"), ("a0", "a1")]
    assert links.get_slow_nodes(nodes, 0) == ()
    assert links.list_cuts(nodes, REPORT_LIFETIME_MS) == []


def test_timeouts_with_a_slow_node_name_no_healthy_peer_as_cut():
    links, nodes = SlowLinks(), tuple(StorageNode(name, "http://node") for name in "abc")
    links.process_report(SlowLinksEntry("a", ("b", "c"), cut_peers=("b",)), 0)
    links.process_report(SlowLinksEntry("b", (), cut_peers=("a", "c")), 0)
    assert links.get_slow_nodes(nodes, 0) == ("a",)
    assert links.list_cuts(nodes, CUT_DELAY_MS) == [("b", "c")]


def test_cut_is_named_only_after_the_probes_had_time_to_find_a_slow_node():
    links, nodes = SlowLinks(), tuple(StorageNode(name, "http://node") for name in "abc")
    links.process_report(SlowLinksEntry("a", (), cut_peers=("b",)), 0)
    links.process_report(SlowLinksEntry("a", (), cut_peers=("b", "c")), 5000)
    assert links.list_cuts(nodes, CUT_DELAY_MS - 1) == []
    assert links.list_cuts(nodes, CUT_DELAY_MS) == [("a", "b")]
    links.process_report(SlowLinksEntry("a", ()), CUT_DELAY_MS)
    links.process_report(SlowLinksEntry("a", (), cut_peers=("b",)), CUT_DELAY_MS)
    assert links.list_cuts(nodes, CUT_DELAY_MS) == []
