"""Runs every check against a history."""

from benchmarks.independent import (
    certification_checks,
    delivery_checks,
    ledger_checks,
    pay_checks,
    recovery_checks,
    request_checks,
    round_checks,
)


def check_history(history):
    modules = (request_checks, delivery_checks, round_checks, ledger_checks, pay_checks)
    for module in (*modules, certification_checks, recovery_checks):
        for run_check in module.CHECKS:
            run_check(history)
    return {
        "round_count": len(history.records),
        "request_count": len(history.events["request"]),
        "check_counts": dict(sorted(history.check_counts.items())),
        "violation_counts": {name: len(items) for name, items in history.violations.items()},
        "first_violations": {name: items[:5] for name, items in history.violations.items()},
        "rounds": delivery_checks.summarize_rounds(history),
        "episodes": recovery_checks.summarize_episodes(history),
        "lost_rounds": history.lost_ranges,
        "pay": pay_checks.summarize_pay(history),
    }
