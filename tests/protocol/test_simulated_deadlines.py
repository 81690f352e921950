"""What workers see of deadlines, with the storage nodes' own logic under simulated faults."""

import random

import pytest
from msgspec.structs import replace

from devtools.simulation.deadlines import (
    LOG,
    MAX_ROUND_MS,
    Fault,
    WindowSimulation,
    draw_faults,
    list_node_names,
)
from hearthline.protocol.rounds.delayed_reveals import MIN_ALLOWANCE_LIMIT_MS
from hearthline.protocol.rounds.outages import merge_intervals
from hearthline.protocol.rounds.windows import MAX_RETRY_PERIODS
from tests.support.simulation import fit_parameters

WINDOW_MS, FAILOVER_MS = 20_000, 5000
DEADLINE_MS = 2 * WINDOW_MS
PARAMETERS = fit_parameters(4, commit_window_ms=WINDOW_MS, reveal_window_ms=WINDOW_MS)
LEADS_MS = [(lead_ms, lead_ms) for lead_ms in (9000, 6000, *[FAILOVER_MS] * 4, 3000, 1000, 300)]
LEADS_MS += [(9000, -1000), (9000, -200), (-1000, 9000)]
NAMES = list_node_names(9)


@pytest.fixture(autouse=True, params=[0, PARAMETERS.early_close_ms], ids=["full", "early-close"])
def set_early_close(request, monkeypatch):
    """An early close can end a window before its faults do, so each test runs with both."""
    monkeypatch.setitem(globals(), "PARAMETERS", replace(PARAMETERS, early_close_ms=request.param))


class SimulationWithClient(WindowSimulation):
    """A client reaches the first node in any cut."""

    def _run_node(self, node):
        if node.name == NAMES[0]:
            node.planner.record_worker_contact()
        super()._run_node(node)


def run_round(faults, node_count=9, seed=0, parameters=None):
    """Return the result, in which every message that was sent by send-by is acknowledged."""
    parameters = parameters or PARAMETERS
    result = WindowSimulation(parameters, node_count, faults, LEADS_MS, seed).run_until_seal()
    for key, commit in result.commits.items():
        if commit.lead_ms >= FAILOVER_MS:
            reveal = result.reveals[key]
            assert commit.is_acknowledged
            assert reveal.is_acknowledged or reveal.lead_ms < FAILOVER_MS
    assert result.status.reveal_count == sum(r.is_acknowledged for r in result.reveals.values())
    return result


def count_late_receipts(result):
    messages = [*result.commits.values(), *result.reveals.values()]
    return sum(message.is_acknowledged for message in messages if message.lead_ms < 0)


def count_lost_reveals(result):
    reveals = [result.reveals[key] for key, commit in result.commits.items() if commit.lead_ms > 0]
    return sum(not reveal.is_acknowledged for reveal in reveals if reveal.lead_ms > 0)


@pytest.mark.parametrize("lead_ms", [15_000, 2000, 500])
@pytest.mark.parametrize(
    ("action", "targets"),
    [("kill", [LOG]), ("busy", NAMES), ("busy", [LOG, *NAMES])],
    ids=["log-outage", "flood", "both"],
)
def test_fault_that_stops_no_upload_leaves_late_reveals_late(action, targets, lead_ms):
    start_ms = DEADLINE_MS - lead_ms
    result = run_round([Fault(action, name, start_ms, start_ms + 30_000) for name in targets])
    assert (result.status.extension_ms, count_late_receipts(result)) == (0, 0)
    assert count_lost_reveals(result) == 0


@pytest.mark.parametrize("lead_ms", [10_000, 2000, 500])
@pytest.mark.parametrize("stagger_ms", [0, 1000])
@pytest.mark.parametrize("count", [7, 9])
def test_cut_between_storage_and_a_running_log_leaves_late_reveals_late(count, stagger_ms, lead_ms):
    faults = [
        Fault("log_cut", name, DEADLINE_MS - lead_ms, DEADLINE_MS + 10_000 + index * stagger_ms)
        for index, name in enumerate(NAMES[:count])
    ]
    result = run_round(faults)
    assert (result.status.extension_ms, count_late_receipts(result)) == (0, 0)
    assert count_lost_reveals(result) == 0


@pytest.mark.parametrize(
    ("lead_ms", "duration_ms"),
    [
        (17_000, 2000),
        (2000, 10_000),
        (500, 10_000),
        (0, 10_000),
        (17_000, 5000),
        (17_000, 11_000),
        (10_000, 4000),
    ],
)
def test_short_or_late_cut_from_the_log_moves_no_deadline_if_most_are_late(lead_ms, duration_ms):
    start_ms = DEADLINE_MS - lead_ms
    faults = [Fault("log_cut", name, start_ms, start_ms + duration_ms) for name in NAMES]
    leads_ms = [(9000, 9000), (9000, 100), *[(9000, -1000)] * 4]
    result = WindowSimulation(PARAMETERS, 9, faults, leads_ms).run_until_seal()
    assert (result.status.extension_ms, count_late_receipts(result)) == (0, 0)


def test_cut_from_the_log_in_the_commit_window_does_not_repeat_the_reveal_window():
    faults = [Fault("log_cut", name, 500, 4500) for name in NAMES]
    leads_ms = [(9000, 9000), (9000, 100), *[(9000, -1000)] * 4]
    result = WindowSimulation(PARAMETERS, 9, faults, leads_ms).run_until_seal()
    assert (result.status.extension_ms, count_late_receipts(result)) == (0, 0)


@pytest.mark.parametrize("lead_ms", [12_000, FAILOVER_MS + 100])
def test_client_inside_a_cut_does_not_hide_it_from_most_workers(lead_ms):
    span_ms = (DEADLINE_MS - lead_ms, DEADLINE_MS + 10_000)
    faults = [Fault("cut", name, *span_ms) for name in NAMES]
    result = SimulationWithClient(PARAMETERS, 9, faults, LEADS_MS).run_until_seal()
    assert count_lost_reveals(result) == 0


def test_cut_from_the_workers_within_a_cut_from_the_log_loses_no_reveal():
    faults = [Fault("log_cut", name, DEADLINE_MS - 10_000, DEADLINE_MS + 15_000) for name in NAMES]
    faults += [Fault("cut", name, DEADLINE_MS - 5500, DEADLINE_MS + 2000) for name in NAMES]
    assert count_lost_reveals(run_round(faults)) == 0


def test_worker_that_sends_when_a_log_outage_ends_gets_no_new_window():
    faults = [Fault("kill", LOG, DEADLINE_MS - 7000, DEADLINE_MS + 15_000)]
    leads_ms = [(9000, 9000), (9000, -15_000)]
    status = WindowSimulation(PARAMETERS, 9, faults, leads_ms).run_until_seal().status
    assert (status.extension_ms, status.reveal_count) == (0, 1)


@pytest.mark.parametrize("has_log", [False, True])
@pytest.mark.parametrize("action", ["kill", "pause", "drop", "proxy", "disk", "cut"])
def test_outage_of_a_majority_loses_no_reveal(action, has_log):
    faults = [Fault(action, name, DEADLINE_MS - 1500, DEADLINE_MS + 15_000) for name in NAMES[2:]]
    faults += [Fault("kill", LOG, DEADLINE_MS - 1500, DEADLINE_MS + 2000)] * (not has_log)
    assert count_lost_reveals(run_round(faults)) == 0


def test_slow_links_of_all_storage_nodes_lose_no_early_reveal():
    """An upload of 1 s then needs 25 s, while heartbeats pass."""
    options = {"upload_ms": 1000, "max_shares": dict.fromkeys(NAMES, 0.04)}
    simulation = WindowSimulation(PARAMETERS, 9, [], [(9000, 15_000)] * 6, **options)
    assert count_lost_reveals(simulation.run_until_seal()) == 0


@pytest.mark.parametrize(
    ("slow_count", "share", "slow_span_ms"),
    [
        pytest.param(9, 0.04, (0, MAX_ROUND_MS), id="25-s"),
        pytest.param(9, 0.01, (0, MAX_ROUND_MS), id="100-s"),
        pytest.param(9, 0.01, (DEADLINE_MS - 15_100, DEADLINE_MS + 30_000), id="recovery"),
        pytest.param(9, 0.01, (DEADLINE_MS - 15_100, DEADLINE_MS - 500), id="early-recovery"),
        pytest.param(7, 0.01, (0, MAX_ROUND_MS), id="majority"),
    ],
)
def test_slow_links_lose_no_early_reveal_and_leave_late_ones_late(slow_count, share, slow_span_ms):
    leads_ms = [(9000, 15_000)] * 6 + [(9000, FAILOVER_MS)] * 3 + [(9000, -1000)] * 3
    shares = dict.fromkeys(NAMES[:slow_count], share)
    result = WindowSimulation(
        PARAMETERS, 9, [], leads_ms, upload_ms=1000, max_shares=shares, slow_span_ms=slow_span_ms
    ).run_until_seal()
    assert (count_lost_reveals(result), count_late_receipts(result)) == (0, 0)
    assert result.status.extension_ms == 0


def test_round_ends_although_slow_links_never_deliver():
    options = {"upload_ms": 1000, "max_shares": dict.fromkeys(NAMES, 0.0005)}
    simulation = WindowSimulation(PARAMETERS, 9, [], [(9000, 15_000)] * 6, **options)
    assert simulation.run_until_seal().status.now_ms <= DEADLINE_MS + MIN_ALLOWANCE_LIMIT_MS + 1000


@pytest.mark.parametrize("slow_count", [0, 4])
def test_slow_worker_does_not_delay_the_seal_unless_most_links_are_slow(slow_count):
    options = {"upload_ms": 60_000, "max_shares": dict.fromkeys(NAMES[:slow_count], 0.1)}
    result = WindowSimulation(PARAMETERS, 9, [], [(9000, 15_000)] * 9, **options).run_until_seal()
    assert result.status.now_ms <= DEADLINE_MS + 500 and not result.status.reveal_count


@pytest.mark.parametrize("has_client_inside", [False, True])
@pytest.mark.parametrize(
    ("node_count", "start_ms", "end_ms"),
    [(9, 23_000, 28_000), (9, 23_000, 34_000), (5, 27_200, 34_200), (3, 24_000, 30_900)],
)
def test_early_cut_from_the_workers_loses_no_long_upload_and_leaves_late_ones_late(
    node_count, start_ms, end_ms, has_client_inside
):
    """Each upload needs 17 of the window's 20 s."""
    faults = [Fault("cut", name, start_ms, end_ms) for name in NAMES[:node_count]]
    leads_ms = [(9000, 19_000)] * 6 + [(9000, -1000)] * 2
    simulation_class = SimulationWithClient if has_client_inside else WindowSimulation
    simulation = simulation_class(PARAMETERS, node_count, faults, leads_ms, upload_ms=17_000)
    result = simulation.run_until_seal()
    assert (count_lost_reveals(result), count_late_receipts(result)) == (0, 0)


def test_early_cut_from_the_workers_loses_no_long_upload_among_short_ones():
    """Most reveals are logged before the cut, so only the nodes' reports show it."""
    parameters = fit_parameters(4, commit_window_ms=WINDOW_MS, reveal_window_ms=30_000)
    faults = [Fault("cut", name, 36_000, 44_000) for name in NAMES]
    leads_ms = [(9000, 29_000)] * 6 + [(9000, 16_000)] * 2
    result = WindowSimulation(parameters, 9, faults, leads_ms, upload_ms=12_000).run_until_seal()
    assert (result.status.extension_ms, count_lost_reveals(result)) == (0, 0)


@pytest.mark.parametrize(
    ("node_count", "upload_ms", "lead_ms", "duration_ms"),
    [(5, 8187, 11_831, 2156), (9, 3477, 7626, 2702), (3, 12_191, 15_804, 2837)],
    ids=["failed-probe", "short-upload", "slow-probe"],
)
def test_cut_that_is_too_short_to_count_loses_no_upload_that_would_end_by_send_by(
    node_count, upload_ms, lead_ms, duration_ms
):
    start_ms = DEADLINE_MS - lead_ms
    faults = [Fault("cut", name, start_ms, start_ms + duration_ms) for name in NAMES[:node_count]]
    leads_ms = [(9000, upload_ms + FAILOVER_MS)] * 2
    simulation = WindowSimulation(PARAMETERS, node_count, faults, leads_ms, upload_ms=upload_ms)
    result = simulation.run_until_seal()
    assert (result.status.extension_ms, count_lost_reveals(result)) == (0, 0)


def test_outage_of_the_whole_network_loses_no_reveal():
    span_ms = (DEADLINE_MS - 1500, DEADLINE_MS + 15_000)
    faults = [Fault("drop", name, *span_ms) for name in (LOG, *NAMES)]
    assert count_lost_reveals(run_round(faults)) == 0


@pytest.mark.parametrize("first_ms", [2000, 12_000, 22_000, 29_000, 33_000, 38_000])
def test_rolling_restart_of_all_servers_moves_no_deadline(first_ms):
    faults = []
    for index, name in enumerate(list_node_names(3)):
        start_ms = first_ms + 3300 * index
        faults += [
            Fault("kill", name, start_ms, start_ms + 3000),
            Fault("kill", LOG, start_ms, start_ms + 1200),  # each is the leader in its turn
        ]
    result = run_round(faults, node_count=3)
    assert (result.status.extension_ms, count_late_receipts(result)) == (0, 0)


@pytest.mark.parametrize("seed", range(12))
def test_restart_as_soon_as_the_previous_server_is_healthy_moves_no_deadline(seed):
    rng, faults = random.Random(seed), []
    start_ms = rng.choice([WINDOW_MS, DEADLINE_MS]) - rng.randint(-500, 8000)
    for name in (names := list_node_names(rng.choice([3, 5]))):
        end_ms = start_ms + rng.choice([rng.randint(1500, 2000), rng.randint(2000, 7000)])
        faults.append(Fault("kill", name, start_ms, end_ms))
        faults.append(Fault("kill", LOG, start_ms, start_ms + rng.randint(0, 1500)))
        start_ms = end_ms + 200  # its first heartbeat is logged
    result = run_round(faults, len(names), seed)
    assert (result.status.extension_ms, count_late_receipts(result)) == (0, 0)


@pytest.mark.parametrize(
    ("first_fault", "second_fault", "is_repeated"),
    [
        pytest.param(("kill", 15, 2), ("pause", 25, 4), False, id="short-pause"),
        pytest.param(("kill", 15, 8), ("pause", 30, 9), False, id="longer-faults"),
        pytest.param(("pause", 15, 9), ("kill", 30, 8), False, id="pause-first"),
        pytest.param(("pause", 9, 20), ("kill", 40, 2), False, id="pause-over-commit-deadline"),
        pytest.param(("pause", 15, 4), ("pause", 25, 4), False, id="two-pauses"),
        pytest.param(("kill", 15, 1), ("kill", 25, 1), False, id="two-restarts"),
        pytest.param(("kill", 15, 2), ("pause", 25, 16), False, id="long-pause"),
        pytest.param(("kill", 15, 2), ("cut", 25, 16), False, id="long-cut"),
        pytest.param(("pause", 15, 16), ("pause", 40, 16), False, id="two-long-pauses"),
        pytest.param(("kill", 15, 2), ("pause", 80, 4), False, id="pause-near-send-by"),
        pytest.param(("kill", 15, 2), ("pause", 88, 4), False, id="pause-over-deadline"),
        pytest.param(("pause", 15, 4), ("pause", 16, 4), True, id="overlapping-pauses"),
        pytest.param(("pause", 15, 9), ("kill", 20, 1), True, id="overlap"),
        pytest.param(("cut", 9, 30), ("kill", 20, 1), True, id="restart-during-old-cut"),
    ],
)
def test_faults_of_two_minorities_add_up_only_if_they_overlap(
    first_fault, second_fault, is_repeated
):
    """Each fault is (action, start_s, duration_s) of three nodes. The window is from 10 to 90 s."""
    faults = [
        Fault(action, name, 1000 * start_s, 1000 * (start_s + duration_s))
        for (action, start_s, duration_s), names in [
            (first_fault, NAMES[:3]),
            (second_fault, NAMES[3:6]),
        ]
        for name in names
    ]
    parameters = fit_parameters(4, commit_window_ms=10_000, reveal_window_ms=80_000)
    assert bool(run_round(faults, parameters=parameters).status.extension_ms) is is_repeated


@pytest.mark.parametrize("lead_ms", [2000, 0])
@pytest.mark.parametrize("action", ["kill", "drop", "cut"])
def test_seal_waits_about_two_seconds_for_a_lost_site(action, lead_ms):
    result = run_round([Fault(action, name, DEADLINE_MS - lead_ms, 10**9) for name in NAMES[:3]])
    assert result.status.now_ms - DEADLINE_MS <= 2200


@pytest.mark.parametrize(("fault_ms", "gap_ms"), [(4000, 2000), (6000, 6000), (12_000, 3000)])
@pytest.mark.parametrize(
    ("action", "targets"),
    [("busy", NAMES[:3]), ("pause", NAMES[:3]), ("proxy", NAMES[:3]), ("kill", [LOG])],
    ids=["flood", "pause", "queue", "log"],
)
def test_endless_faults_extend_each_window_by_a_bounded_time(action, targets, fault_ms, gap_ms):
    """A queue of commits interrupts a node like a failed probe of its URL."""
    starts_ms = range(1000, MAX_ROUND_MS, fault_ms + gap_ms)
    faults = [Fault(action, name, ms, ms + fault_ms) for ms in starts_ms for name in targets]
    status = WindowSimulation(PARAMETERS, 3, faults, LEADS_MS).run_until_seal().status

    def compute_open_ms(start_ms, end_ms):
        overlaps_ms = (min(end_ms, ms + fault_ms) - max(start_ms, ms) for ms in starts_ms)
        return end_ms - start_ms - sum(max(0, overlap_ms) for overlap_ms in overlaps_ms)

    commit_ms, reveal_ms = status.commit_deadline_ms, status.reveal_deadline_ms
    assert compute_open_ms(0, commit_ms) <= WINDOW_MS + MAX_RETRY_PERIODS * FAILOVER_MS
    retry_ms = MAX_RETRY_PERIODS * WINDOW_MS if action in ("pause", "proxy") else FAILOVER_MS
    assert compute_open_ms(commit_ms, reveal_ms) <= WINDOW_MS + retry_ms
    assert status.reveal_count >= 6


def check_random_faults(seed):
    rng = random.Random(seed)
    names = list_node_names(node_count := rng.choice([1, 3, 3, 4, 5, 9]))
    minority_count = rng.randint(0, (node_count - 1) // 2)
    count = rng.choice([0, minority_count, rng.randint(0, node_count), node_count])
    targets = rng.sample(names, count) + [LOG] * (rng.random() < 0.5)
    deadline_ms = rng.choice([WINDOW_MS, DEADLINE_MS, DEADLINE_MS])
    faults = draw_faults(rng, targets, deadline_ms)
    result = run_round(faults, node_count, seed)
    fault_ms = sum(end - start for start, end in merge_intervals(item[2:] for item in faults))
    assert result.status.extension_ms <= fault_ms + MAX_RETRY_PERIODS * (WINDOW_MS + FAILOVER_MS)
    stopped_count = sum(item.target != LOG and item.action != "busy" for item in faults)
    if (2 * count < node_count or not stopped_count) and deadline_ms == DEADLINE_MS:
        assert (result.status.extension_ms, count_late_receipts(result)) == (0, 0)


@pytest.mark.parametrize("seed", range(60))
def test_random_faults_lose_no_early_message_and_move_deadlines_only_in_an_outage(seed):
    check_random_faults(seed)
