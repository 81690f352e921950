"""Each promise for minority faults is checked, on histories that break only that one."""

import pytest
from msgspec.structs import replace

from devtools.faults.minority_checks import check_minority_promises
from hearthline.bench.alert_reader import find_alert_names, find_metric_names, find_status_names
from hearthline.bench.events import (
    FaultInjected,
    FinalRound,
    NodesReported,
    ResultRead,
    RevealAttempt,
)
from hearthline.bench.history import History
from hearthline.protocol.records import Extension, ExtensionCause, Phase
from tests.support.histories import build_valid_history

FAULT = FaultInjected(2, "slow_uplink", "storage-0", 0, ["storage-0"])
REPORTS = [
    NodesReported("coordinator-0", source, 0, {"storage-0": "slow"})
    for source in ("status", "metrics")
]


def list_rules(*extra_events, kind=None, round_number=2, **changes):
    """Return the broken rules after `changes` to the event of `kind` of worker 0."""
    history, key = build_valid_history(), (round_number, 0)
    events = [
        replace(event, **changes)
        if type(event) is kind and (event.round_number, event.worker_index) == key
        else event
        for event in history.events
    ]
    violations = check_minority_promises(History(history.plan, [*events, FAULT, *extra_events]))
    return [text.partition(":")[0] for text in violations]


@pytest.mark.parametrize(
    ("changes", "expected"),
    [
        ({}, []),
        ({"is_late": True}, ["deadline/late_counted"]),
        ({"outcome": "reveal_late", "first_node": "storage-0"}, []),
        ({"outcome": "reveal_late", "first_node": "storage-1"}, ["worker/refused_by_healthy_node"]),
        (
            {"outcome": "reveal_late", "first_node": "storage-0", "round_number": 1},
            ["worker/refused_by_healthy_node"],
        ),
        (
            {"outcome": "reveal_late", "first_node": "storage-0", "scheduled_pool_ms": 1499},
            ["worker/early_reveal_refused"],
        ),
        ({"worker_index": 3}, ["worker/missed_round"]),
    ],
)
def test_only_a_faulty_node_may_lose_a_reveal_after_send_by(changes, expected):
    assert list_rules(*REPORTS, kind=RevealAttempt, **changes) == expected


def test_acknowledged_honest_reveal_must_be_paid():
    assert list_rules(*REPORTS, kind=ResultRead, reward=0) == ["worker/unpaid"]


def test_no_deadline_may_move():
    header = build_valid_history().final_rounds[2].header
    extension = Extension(Phase.COMMIT, ExtensionCause.LOG_OUTAGE, 1)
    final = FinalRound(replace(header, extensions=(extension,)), 1500, 1)
    assert list_rules(*REPORTS, final) == ["deadline/moved"]


def test_reports_name_the_faulty_node_and_no_other():
    assert list_rules(REPORTS[0]) == ["report/not_in_metrics"]
    assert list_rules(REPORTS[1]) == ["report/not_in_status"]
    blame = replace(REPORTS[0], texts={"validator-1": "has not answered"})
    assert list_rules(*REPORTS, blame) == ["report/healthy_node_named"]


def test_names_are_found_in_the_status_the_alerts_and_the_metrics():
    status = {"down_storage_nodes": ["storage-1"], "slow_storage_nodes": [], "round_number": 1}
    assert dict(find_status_names(status)) == {"storage-1": "down_storage_nodes"}
    alerts = [
        {
            "severity": "error",
            "message": "Coordinator coordinator-2 does not answer coordinator-0.",
        },
        {
            "severity": "error",
            "message": "1 of 3 validators have not answered, including 0123abcd.",
        },
        {"severity": "info", "message": "storage-3 is starting."},
    ]
    names = dict(find_alert_names(alerts, "coordinator-0", {"0123abcd": "validator-1"}))
    assert list(names) == ["coordinator-2", "validator-1"]
    metrics = 'hearthline_slow_storage_node{node="storage-2"} 1\nhearthline_phase{phase="x"} 1\n'
    assert dict(find_metric_names(metrics)) == {"storage-2": "hearthline_slow_storage_node"}
