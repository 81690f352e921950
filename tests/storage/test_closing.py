"""What a node reports about a deadline, under scripted clocks."""

import pytest

from hearthline.protocol.records import Phase
from hearthline.protocol.rounds.outages import merge_intervals
from hearthline.storage.closing import MAX_DELAYED_KEYS, MAX_PENDING_KEYS
from tests.support.scripted_node import ScriptedNode

DEADLINE_MS = 100_000


def is_deadline_affected(node):
    """Return whether the next heartbeats report an interruption that began by the deadline."""
    entries = [node.acknowledge_heartbeat() for _ in range(2)]
    assert node.acknowledge_heartbeat().interruptions == ()
    return any(start_ms <= DEADLINE_MS for entry in entries for start_ms, _ in entry.interruptions)


@pytest.mark.parametrize(
    ("offset_ms", "stall_ms", "cpu_ms", "is_reported"),
    [
        pytest.param(-9000, 4000, 0, True, id="pause-before"),
        pytest.param(-9000, 2000, 0, False, id="short-pause-before"),
        pytest.param(-100, 2000, 0, True, id="short-pause-over"),
        pytest.param(100, 9000, 0, False, id="pause-after"),
        pytest.param(-100, 9000, 4000, False, id="busy-over"),
        pytest.param(-9000, 60_000, 60_000, False, id="long-flood"),
    ],
)
def test_only_a_pause_that_begins_by_the_deadline_counts(offset_ms, stall_ms, cpu_ms, is_reported):
    node = ScriptedNode(DEADLINE_MS + offset_ms, Phase.REVEAL, DEADLINE_MS)
    node.planner.start_operation("probe")
    node.stall_process(stall_ms, cpu_ms)
    node.planner.finish_operation("probe")
    assert is_deadline_affected(node) is is_reported


@pytest.mark.parametrize(
    ("log_downtime_ms", "has_contact", "needs_log", "is_reported"),
    [
        pytest.param(30_000, True, False, False, id="log-outage"),
        pytest.param(25_000, True, False, False, id="slow-reconnection"),
        pytest.param(30_000, False, False, True, id="network-outage"),
        pytest.param(0, True, False, True, id="cut-with-peers"),
        pytest.param(2000, True, False, True, id="cut-with-failover"),
        pytest.param(30_000, True, True, True, id="refused-reveals"),
    ],
)
def test_silent_log_interrupts_only_a_node_that_may_not_have_received(
    log_downtime_ms, has_contact, needs_log, is_reported
):
    node = ScriptedNode(DEADLINE_MS - 2000, Phase.REVEAL, DEADLINE_MS)
    node.stall_process(100)
    if needs_log:
        node.planner.record_need_for_log()
    node.run_until(node.now_ms + 30_000, has_contact)
    node.log_downtime_ms = log_downtime_ms
    assert is_deadline_affected(node) is is_reported


def test_disk_fault_is_reported_until_it_is_acknowledged():
    node = ScriptedNode(DEADLINE_MS - 9000, Phase.REVEAL, DEADLINE_MS)
    node.can_store = False
    assert node.stall_process(1000) is None
    node.can_store = True
    assert node.stall_process(100).entry.has_lost_uploads
    assert [node.acknowledge_heartbeat().has_lost_uploads for _ in range(2)] == [True, False]


def test_closing_waits_for_unread_bytes_and_lists_the_unlogged_timely_reveals():
    node = ScriptedNode(DEADLINE_MS + 1000, Phase.REVEAL, DEADLINE_MS)
    node.planner.reveal_arrivals_ms |= {(1, "timely"): DEADLINE_MS, (1, "late"): DEADLINE_MS + 50}
    node.read_until_ms = DEADLINE_MS
    assert node.acknowledge_heartbeat().drained_ms == DEADLINE_MS
    node.read_until_ms = node.now_ms
    entry = node.stall_process(0).entry  # before the next periodic heartbeat
    assert (entry.drained_ms, entry.pending_keys) == (DEADLINE_MS + 50, ("timely",))


def test_long_list_of_pending_keys_is_repeated_only_after_the_storage_timeout():
    node = ScriptedNode(DEADLINE_MS - 100, Phase.REVEAL, DEADLINE_MS)
    node.planner.reveal_arrivals_ms |= {(1, str(index)): DEADLINE_MS - 200 for index in range(99)}
    node.run_until(DEADLINE_MS, has_contact=True)
    entries = [node.acknowledge_heartbeat() for _ in range(12)]
    assert [len(entry.pending_keys) for entry in entries].count(99) == 2
    assert {entry.drained_ms for entry in entries if not entry.pending_keys} == {DEADLINE_MS - 200}


def test_long_list_of_pending_keys_waits_while_the_log_is_behind():
    node = ScriptedNode(DEADLINE_MS - 100, Phase.REVEAL, DEADLINE_MS)
    node.planner.reveal_arrivals_ms |= {(1, str(index)): DEADLINE_MS - 200 for index in range(99)}
    node.is_log_behind = True
    entries = [node.acknowledge_heartbeat() for _ in range(12)]
    assert {(entry.drained_ms, entry.pending_keys) for entry in entries} == {
        (DEADLINE_MS - 200, ())
    }
    node.is_log_behind = False
    assert len(node.acknowledge_heartbeat().pending_keys) == 99


def test_closing_waits_until_its_pending_keys_fit_into_a_heartbeat():
    node = ScriptedNode(DEADLINE_MS + 1000, Phase.REVEAL, DEADLINE_MS)
    arrivals_ms = node.planner.reveal_arrivals_ms
    arrivals_ms |= {(1, str(index)): DEADLINE_MS for index in range(MAX_PENDING_KEYS + 1)}
    assert node.acknowledge_heartbeat().drained_ms == DEADLINE_MS
    arrivals_ms.popitem()
    assert len(node.acknowledge_heartbeat().pending_keys) == MAX_PENDING_KEYS


def test_closing_waits_for_a_probe_only_until_that_is_an_interruption():
    node = ScriptedNode(DEADLINE_MS - 500, Phase.REVEAL, DEADLINE_MS)
    start_ms = node.now_ms
    node.planner.start_operation("probe")
    while (entry := node.acknowledge_heartbeat()).drained_ms <= DEADLINE_MS:
        assert entry.interruptions == ()
    assert entry.interruptions == ((start_ms, node.now_ms),)


@pytest.mark.parametrize(
    ("contacts_ms", "expected_ms"),
    [
        pytest.param(range(1000, 12_000, 2500), [], id="throughout"),
        pytest.param([2000, 4000], [(4750, None)], id="until-a-cut"),
        pytest.param([2000, 9000, 11_000], [(2750, 9000)], id="around-a-cut"),
        pytest.param([500], [(750, None)], id="before-the-silence"),
    ],
)
@pytest.mark.parametrize(("lead_ms", "is_early"), [(15_000, False), (20_000, True)])
def test_running_log_interrupts_a_node_only_while_no_worker_reaches_it(
    contacts_ms, expected_ms, lead_ms, is_early
):
    """A cut that is over before send-by is reported by its end instead."""
    node = ScriptedNode(DEADLINE_MS - lead_ms, Phase.REVEAL, DEADLINE_MS)
    node.acknowledge_heartbeat()
    start_ms = node.now_ms
    for contact_ms in contacts_ms:
        node.run_until(start_ms + contact_ms, has_contact=True)
        node.planner.record_worker_contact()
        node.planner.record_peer_answer(0)
    node.run_until(start_ms + 12_000, has_contact=True)
    entries = [node.acknowledge_heartbeat()]
    end_ms = node.now_ms - start_ms
    entries.append(node.acknowledge_heartbeat())
    intervals = merge_intervals(item for entry in entries for item in entry.interruptions)
    expected = [(start_ms + a, start_ms + (b or end_ms)) for a, b in expected_ms]
    assert intervals == ([] if is_early else expected)
    assert entries[-1].early_cut == (
        (expected[0][0], start_ms + end_ms) if is_early and expected else None
    )


@pytest.mark.parametrize(
    ("has_worker", "has_peer", "has_peer_worker", "is_reported"),
    [
        pytest.param(True, True, False, False, id="worker-and-peer"),
        pytest.param(False, True, True, False, id="worker-of-a-peer"),
        pytest.param(True, False, False, True, id="worker-inside-the-cut"),
        pytest.param(False, True, False, True, id="only-a-peer"),
    ],
)
def test_worker_shows_that_a_node_is_reachable_only_if_a_peer_answers_too(
    has_worker, has_peer, has_peer_worker, is_reported
):
    node = ScriptedNode(DEADLINE_MS - 5000, Phase.REVEAL, DEADLINE_MS)
    while node.now_ms < DEADLINE_MS + 5000:
        node.stall_process(100)
        if has_worker:
            node.planner.record_worker_contact()
        if has_peer and node.planner.needs_peer_answer:
            node.planner.record_peer_answer(node.now_ms * has_peer_worker)
    assert is_deadline_affected(node) is is_reported


@pytest.mark.parametrize(
    ("lead_ms", "extra_count", "expected"),
    [
        (2000, 0, ("delayed", "early-complete", "early-open")),
        (2000, MAX_DELAYED_KEYS, ()),
        (5000, 0, ()),
    ],
)
def test_node_with_delayed_reveals_names_them_and_the_uploads_from_before_send_by(
    lead_ms, extra_count, expected
):
    node = ScriptedNode(DEADLINE_MS - lead_ms, Phase.REVEAL, DEADLINE_MS)
    planner, now_ms = node.planner, node.now_ms
    starts_ms = dict.fromkeys(("early-open", "early-complete"), DEADLINE_MS - 5000)
    starts_ms |= dict.fromkeys(("delayed", "open", "complete"), DEADLINE_MS - 4999)
    for key, start_ms in starts_ms.items():
        planner.allowances.open_upload((1, key), 100, start_ms)
    arrivals_ms = {"delayed": now_ms - 1000, "early-complete": now_ms, "complete": now_ms}
    for key, arrival_ms in (arrivals_ms | dict.fromkeys(range(extra_count), 0)).items():
        planner.reveal_arrivals_ms[1, str(key)] = arrival_ms
    entry = node.acknowledge_heartbeat()
    assert entry.has_delayed_reveals and entry.delayed_keys == expected
