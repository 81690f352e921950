"""Checks what clients saw against the promises for a fault of a minority, or for no fault.

`check_history` has the promises that hold under any fault. Each function yields violations.
"""

from collections.abc import Iterator

from devtools.faults.scenarios import check_early_commits, check_round_progress, is_sent_by_send_by
from hearthline.bench.events import (
    ACKNOWLEDGED,
    CommitAttempt,
    FaultInjected,
    NodesReported,
    ResultRead,
    RevealAttempt,
)
from hearthline.bench.history import History
from hearthline.bench.scenario import Action

# Either side of a cut may be reported, and a restart may end before anyone notices it.
_UNREPORTED_ACTIONS: tuple[Action, ...] = ("cut_site", "cut_site_pair", "rolling_restart")


def check_minority_promises(history: History) -> list[str]:
    """Return every violation in `history`, whose scenario must set `record_alerts`."""
    return [
        *check_round_progress(history),
        *check_early_commits(history),
        *_check_deadlines(history),
        *_check_honest_workers(history),
        *_check_reported_nodes(history),
    ]


def _list_faulty_nodes(history: History, last_round_number: int) -> set[str]:
    return {
        name
        for fault in history.select_events(FaultInjected)
        if fault.round_number <= last_round_number
        for name in fault.affected_nodes
    }


def _check_deadlines(history: History) -> Iterator[str]:
    """No deadline moves, so nothing that was sent after one has an excuse."""
    for number, final in history.final_rounds.items():
        for item in final.header.extensions:
            yield f"deadline/moved: round {number}: {item.phase} by {item.duration_ms} ms"
    for reveal in history.select_events(RevealAttempt):
        if reveal.is_late and reveal.outcome == ACKNOWLEDGED:
            number, index = reveal.round_number, reveal.worker_index
            yield f"deadline/late_counted: round {number}: worker {index}"


def _check_honest_workers(history: History) -> Iterator[str]:
    """Each honest key commits and is paid, unless a faulty node had its reveal after send-by."""
    for number in history.final_rounds:
        faulty_nodes = _list_faulty_nodes(history, number)
        reveals = {item.worker_index: item for item in history.select_events(RevealAttempt, number)}
        results = {item.worker_index: item for item in history.select_events(ResultRead, number)}
        for commit in history.select_events(CommitAttempt, number):
            if (index := commit.worker_index) >= history.plan.honest_worker_count:
                continue
            description = f"round {number}: worker {index}"
            if (reveal := reveals.get(index)) is None:
                yield f"worker/missed_round: {description} has commit outcome {commit.outcome}"
            elif reveal.outcome == ACKNOWLEDGED:
                if (result := results.get(index)) and not result.reward:
                    reason = result.zero_reason or result.deferral_reason
                    yield f"worker/unpaid: {description} has reason {reason}"
            elif is_sent_by_send_by(history, reveal):
                yield f"worker/early_reveal_refused: {description}: {reveal.trace}"
            elif reveal.first_node not in faulty_nodes:
                yield f"worker/refused_by_healthy_node: {description}: {reveal.trace}"


def _check_reported_nodes(history: History) -> Iterator[str]:
    """Healthy coordinators name each faulty server, and no healthy node."""
    faults = history.select_events(FaultInjected)
    faulty_nodes = _list_faulty_nodes(history, history.plan.scenario.rounds)
    reports = [
        report
        for report in history.select_events(NodesReported)
        if report.coordinator not in faulty_nodes
    ]
    blamed = {name: text for report in reports for name, text in report.texts.items()}
    for name in sorted(blamed.keys() - faulty_nodes):
        yield f"report/healthy_node_named: {name}: {blamed[name]}"
    expected_names = {
        name
        for fault in faults
        if fault.action not in _UNREPORTED_ACTIONS
        for name in fault.affected_nodes
        if name.startswith(("coordinator", "storage"))
    }
    for source in ("status", "metrics"):
        names = {name for report in reports if report.source == source for name in report.texts}
        if missing_names := sorted(expected_names - names):
            yield f"report/not_in_{source}: {', '.join(missing_names)}"
