"""Uploads that need most of the reveal window, with the real client under simulated faults."""

import random

import pytest
from msgspec.structs import replace

from devtools.simulation.deadlines import LOG, Fault, WindowSimulation, list_node_names
from devtools.simulation.storage_nodes import UPDATE_SIZE
from tests.support.simulation import fit_parameters

COMMIT_WINDOW_MS, REVEAL_WINDOW_MS, FAILOVER_MS = 5000, 60_000, 5000
DEADLINE_MS = COMMIT_WINDOW_MS + REVEAL_WINDOW_MS
PARAMETERS = fit_parameters(4, commit_window_ms=COMMIT_WINDOW_MS, reveal_window_ms=REVEAL_WINDOW_MS)
NAMES = list_node_names(3)
WORKER_COUNT = 12


@pytest.fixture(autouse=True, params=[0, PARAMETERS.early_close_ms], ids=["full", "early-close"])
def set_early_close(request, monkeypatch):
    """An early close can end a window before its faults do, so each test runs with both."""
    monkeypatch.setitem(globals(), "PARAMETERS", replace(PARAMETERS, early_close_ms=request.param))


def run_uploads(faults, upload_ms, margin_ms, seed=1, max_shares=None):
    """Return the reveals, which would end `margin_ms` before the deadline without a fault."""
    leads_ms = [(3000, upload_ms + margin_ms)] * WORKER_COUNT
    simulation = WindowSimulation(PARAMETERS, 3, faults, leads_ms, seed, upload_ms, max_shares)
    result = simulation.run_until_seal()
    assert result.status.extension_ms == 0
    return list(result.reveals.values())


def count_receipts(reveals):
    return sum(reveal.is_acknowledged for reveal in reveals)


@pytest.mark.parametrize("upload_ms", [0, 1500, 8000, 50_000])
@pytest.mark.parametrize("margin_ms", [200, 1000, FAILOVER_MS])
def test_upload_without_a_fault_is_timely_and_sent_once(upload_ms, margin_ms):
    reveals = run_uploads([], upload_ms, margin_ms)
    assert count_receipts(reveals) == WORKER_COUNT
    assert max(reveal.sent_size for reveal in reveals) == pytest.approx(UPDATE_SIZE)


def test_upload_that_ends_after_the_deadline_is_late():
    assert count_receipts(run_uploads([], 8000, -200)) == 0


@pytest.mark.parametrize("lead_ms", [38_000, 34_000, 30_000, 20_000, 12_000, 10_000])
@pytest.mark.parametrize("target", [NAMES[0], LOG])
def test_upload_that_fills_the_uplink_survives_a_brief_loss_of_the_log(target, lead_ms):
    fault = Fault("log_cut", target, DEADLINE_MS - lead_ms, DEADLINE_MS - lead_ms + 9000)
    reveals = run_uploads([fault], 34_000, FAILOVER_MS)
    assert count_receipts(reveals) == WORKER_COUNT
    assert any(reveal.sent_size > UPDATE_SIZE + 1 for reveal in reveals) is (target != LOG)


@pytest.mark.parametrize("share", [0.3, 0.2, 0.01])
def test_upload_leaves_a_slow_node_that_has_lost_the_log_for_good(share):
    fault = Fault("log_cut", NAMES[0], DEADLINE_MS - 30_000, 10**9)
    reveals = run_uploads([fault], 10_000, 35_000, max_shares={NAMES[0]: share})
    assert count_receipts(reveals) == WORKER_COUNT


def check_random_log_cut(seed):
    rng = random.Random(seed)
    upload_ms = rng.randint(1000, 50_000)
    start_ms = DEADLINE_MS - rng.randint(0, upload_ms + FAILOVER_MS)
    fault = Fault("log_cut", NAMES[0], start_ms, start_ms + rng.randint(2000, 15_000))
    fault = fault._replace(end_ms=min(fault.end_ms, DEADLINE_MS))
    assert count_receipts(run_uploads([fault], upload_ms, FAILOVER_MS, seed)) == WORKER_COUNT


@pytest.mark.parametrize("seed", range(20))
def test_random_loss_of_the_log_makes_no_upload_late(seed):
    check_random_log_cut(seed)


def test_upload_that_would_end_by_send_by_survives_two_silent_nodes_of_five():
    parameters = fit_parameters(4, commit_window_ms=5000, reveal_window_ms=20_000)
    faults = [Fault("drop", name, 25_000 - 5620, 10**9) for name in list_node_names(5)[1::3]]
    simulation = WindowSimulation(parameters, 5, faults, [(3000, 6798)] * 60, 66, 1200)
    assert count_receipts(simulation.run_until_seal().reveals.values()) == 60


def run_long_uploads(faults, margin_ms):
    """Uploads of 27 s to five nodes would end `margin_ms` before the deadline."""
    leads_ms = [(3000, 27_000 + margin_ms)] * WORKER_COUNT
    result = WindowSimulation(PARAMETERS, 5, faults, leads_ms, 1, 27_000).run_until_seal()
    assert result.status.extension_ms == 0
    return count_receipts(result.reveals.values()), result.status.now_ms - DEADLINE_MS


def restart_in_turn(first_ms, interval_ms):
    starts_ms = range(first_ms, first_ms + 5 * interval_ms, interval_ms)
    names = list_node_names(5)
    return [Fault("kill", name, ms, ms + 2000) for name, ms in zip(names, starts_ms, strict=True)]


@pytest.mark.parametrize("interval_ms", [2500, 6000, 15_000])
@pytest.mark.parametrize("lead_ms", [25_000, 12_000, 6000])
def test_long_upload_survives_a_rolling_restart_that_may_outlast_the_deadline(lead_ms, interval_ms):
    faults = restart_in_turn(DEADLINE_MS - lead_ms, interval_ms)
    receipt_count, seal_ms = run_long_uploads(faults, FAILOVER_MS)
    assert receipt_count == WORKER_COUNT
    assert seal_ms <= faults[-1].start_ms - DEADLINE_MS + 27_000 + FAILOVER_MS


@pytest.mark.parametrize("action", ["kill", "pause", "drop", "cut", "disk", "log_cut"])
@pytest.mark.parametrize("lead_ms", [25_000, 12_000, 5500])
def test_long_upload_survives_the_loss_of_two_nodes_of_five(action, lead_ms):
    faults = [Fault(action, name, DEADLINE_MS - lead_ms, 10**9) for name in list_node_names(2)]
    assert run_long_uploads(faults, FAILOVER_MS)[0] == WORKER_COUNT


@pytest.mark.parametrize("lead_ms", [15_000, 6000])
def test_upload_that_is_too_slow_stays_late_after_a_rolling_restart(lead_ms):
    receipt_count, seal_ms = run_long_uploads(restart_in_turn(DEADLINE_MS - lead_ms, 2500), -2000)
    assert receipt_count == 0 and seal_ms <= FAILOVER_MS


@pytest.mark.parametrize("duration_ms", [1500, 2000, 2800])
@pytest.mark.parametrize("lead_ms", [20_000, 9000])
def test_upload_without_spare_time_survives_a_short_cut_of_all_nodes(lead_ms, duration_ms):
    start_ms = DEADLINE_MS - lead_ms
    faults = [Fault("cut", name, start_ms, start_ms + duration_ms) for name in list_node_names(5)]
    assert run_long_uploads(faults, 1000)[0] == WORKER_COUNT
    assert duration_ms > 2000 or run_long_uploads(faults, -1000)[0] == 0  # else there is a grace


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="moves-without-credit")
def test_long_upload_survives_a_node_that_is_silent_before_its_first_probe():
    fault = Fault("pause", NAMES[0], DEADLINE_MS - FAILOVER_MS - 26_000, 10**9)
    assert run_long_uploads([fault], FAILOVER_MS)[0] == WORKER_COUNT


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="moves-without-credit")
def test_long_upload_survives_a_node_whose_link_slows_down():
    leads_ms = [(3000, 27_000 + FAILOVER_MS)] * WORKER_COUNT
    options = {"max_shares": {NAMES[0]: 0.5}, "slow_span_ms": (DEADLINE_MS - 24_000, 10**9)}
    simulation = WindowSimulation(PARAMETERS, 3, [], leads_ms, 1, 27_000, **options)
    assert count_receipts(simulation.run_until_seal().reveals.values()) == WORKER_COUNT
