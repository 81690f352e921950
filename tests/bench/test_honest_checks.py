"""The checker fails a run in which an honest key that was in time loses pay or weight."""

import pytest
from msgspec.structs import replace

from hearthline.bench.checker import check_history
from hearthline.bench.events import (
    CommitAttempt,
    FaultInjected,
    FinalRound,
    ResultRead,
    RevealAttempt,
)
from hearthline.bench.history import History
from tests.support.histories import build_valid_history

FAILOVER_MS = 5000
IN_TIME, TOO_LATE = {"reservation_lead_ms": FAILOVER_MS}, {"reservation_lead_ms": FAILOVER_MS - 1}


def find_rules(changes, round_number=2, **options):
    """Return the `honest` rules that `changes`, by event type, break for worker 0."""
    history = build_valid_history()
    events = [
        replace(event, **changes.get(type(event), {}))
        if isinstance(event, FinalRound)
        or (getattr(event, "worker_index", 1), getattr(event, "round_number", 0))
        == (0, round_number)
        else event
        for event in history.events
    ]
    plan = replace(history.plan, scenario=replace(history.plan.scenario, **options))
    rules = {violation.rule for violation in check_history(History(plan, events))}
    return {rule.removeprefix("honest/") for rule in rules if rule.startswith("honest/")}


def remove_weight(reason):
    return {ResultRead: {"weight": 0, "no_weight_reason": reason}}


def miss_commit(outcome, **fields):
    return {CommitAttempt: {"outcome": outcome, **fields}}


LONG_WINDOW = {FinalRound: {"opening_commit_deadline_ms": 9000}}


@pytest.mark.parametrize(
    ("changes", "expected"),
    [
        (remove_weight("late") | {CommitAttempt: IN_TIME}, {"unmerged"}),
        (remove_weight("late") | {CommitAttempt: TOO_LATE}, set()),
        (remove_weight("unvetted"), {"unmerged"}),
        (remove_weight("undelivered"), {"unmerged"}),
        (remove_weight("partial_shard"), {"unmerged"}),
        (remove_weight("no_gain"), set()),
        ({ResultRead: {"reward": 0}}, {"unpaid"}),
        ({ResultRead: {"reward": 0, "deferred_reward": 1}}, set()),
        ({RevealAttempt: {"outcome": "reveal_late", "lead_ms": FAILOVER_MS}}, {"reveal-refused"}),
        ({RevealAttempt: {"outcome": "reveal_late", "lead_ms": FAILOVER_MS - 1}}, set()),
        (miss_commit("commit_late", **IN_TIME), {"slot-refused"}),
        (miss_commit("commit_late", **TOO_LATE), set()),
        (miss_commit("pool_full", **IN_TIME), {"slot-refused"}),
        (miss_commit("commit_late", has_slot=True, start_pool_ms=-4000), {"commit-refused"}),
        (miss_commit("commit_late", has_slot=True, start_pool_ms=-3999), set()),
        (miss_commit("not_trained", has_slot=True), set()),
        (miss_commit("not_trained", has_slot=True) | LONG_WINDOW, {"commit-refused"}),
    ],
)
def test_loss_of_a_vetted_key_is_a_violation_unless_it_was_late(changes, expected):
    assert find_rules(changes) == expected


@pytest.mark.parametrize("is_vetted", [False, True])
@pytest.mark.parametrize(
    "changes", [remove_weight("unvetted"), miss_commit("pool_full", **IN_TIME)]
)
def test_only_a_newcomer_may_lack_weight_or_a_slot(changes, is_vetted):
    assert bool(find_rules(changes, round_number=1, vetted=is_vetted)) == is_vetted


@pytest.mark.parametrize("certification_size", [1, 40])
def test_fallback_needs_a_cause(certification_size):
    history = build_valid_history()
    options = {"colluding": 0, "parameters": {"certification_size": certification_size}}
    events = [
        replace(event, weight=0, no_weight_reason="fallback")
        if isinstance(event, ResultRead) and event.round_number == 2
        else event
        for event in history.events
        if not isinstance(event, FaultInjected)
    ]
    plan = replace(history.plan, scenario=replace(history.plan.scenario, **options))
    rules = {violation.rule for violation in check_history(History(plan, events))}
    assert ("honest/unmerged" in rules) == (certification_size == 1)
