"""Promises about deadlines that do not hold yet, with the storage nodes' logic in simulation."""

import pytest

from devtools.simulation.deadlines import LOG, Fault, WindowSimulation, list_node_names
from tests.support.simulation import fit_parameters

WINDOW_MS, FAILOVER_MS = 20_000, 5000
DEADLINE_MS = 2 * WINDOW_MS
PARAMETERS = fit_parameters(4, commit_window_ms=WINDOW_MS, reveal_window_ms=WINDOW_MS)
NAMES = list_node_names(9)

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="cut-and-late-look-alike")


def run_round(faults, reveal_leads_ms):
    leads_ms = [(9000, lead_ms) for lead_ms in reveal_leads_ms]
    return WindowSimulation(PARAMETERS, len(NAMES), faults, leads_ms).run_until_seal().status


def test_cut_from_the_workers_during_a_log_outage_loses_no_reveal():
    span_ms = (DEADLINE_MS - 7000, DEADLINE_MS + 15_000)
    faults = [Fault("cut", name, *span_ms) for name in (LOG, *NAMES)]
    assert run_round(faults, [9000, FAILOVER_MS]).reveal_count == 2


def test_long_cut_from_the_log_leaves_late_reveals_late_although_no_worker_sends_in_it():
    faults = [Fault("log_cut", name, DEADLINE_MS - 12_000, DEADLINE_MS + 10_000) for name in NAMES]
    assert run_round(faults, [15_000, *[-1000] * 4]).reveal_count == 1
