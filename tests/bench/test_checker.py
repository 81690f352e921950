import pytest
from msgspec.structs import replace

from hearthline.bench import events
from hearthline.bench.checker import check_history
from hearthline.bench.history import History
from hearthline.bench.timing import MAX_CLOCK_SKEW_MS
from hearthline.protocol.records import Phase
from tests.support.histories import REWARD, build_valid_history

WORKER = {"round_number": 1, "worker_index": 0}
STALE_STATUS = {"round_number": 1, "phase": Phase.FINAL, "model": "1" * 12}


def find_rules(kind, selector, changes, added=()):
    """Return the rules that break when `changes` are applied; None deletes the events."""
    history = build_valid_history()
    selected = [
        event
        for event in history.select_events(kind)
        if all(getattr(event, name) == value for name, value in selector.items())
    ]
    assert selected
    kept = [event for event in history.events if event not in selected]
    changed = [] if changes is None else [replace(event, **changes) for event in selected]
    return {
        violation.rule
        for violation in check_history(History(history.plan, [*kept, *changed, *added]))
    }


def test_reveal_is_not_late_if_an_outage_moved_the_deadline_past_it():
    changes, fault = (
        {"is_late": True, "late_pool_ms": 2000},
        events.FaultInjected(1, "kill", "storage-0", 0),
    )
    assert not find_rules(events.RevealAttempt, WORKER, changes, [fault])
    assert find_rules(events.RevealAttempt, WORKER, changes) == {"P1/late-acknowledged"}
    assert find_rules(events.RevealAttempt, WORKER, changes | {"late_pool_ms": 2001}, [fault])


def test_valid_history_has_no_violation():
    assert check_history(build_valid_history()) == []


@pytest.mark.parametrize(
    ("expected_rule", "kind", "selector", "changes"),
    [
        ("P1/invalid-acknowledged", events.CommitAttempt, WORKER, {"is_valid": False}),
        ("P1/invalid-acknowledged", events.RevealAttempt, WORKER, {"is_valid": False}),
        ("P1/late-acknowledged", events.CommitAttempt, WORKER, {"sent_pool_ms": 1001}),
        ("P1/late-acknowledged", events.RevealAttempt, WORKER, {"scheduled_pool_ms": 2001}),
        ("P1/late-acknowledged", events.RevealAttempt, WORKER, {"is_late": True}),
        (
            "P1/late-acknowledged",
            events.RevealAttempt,
            WORKER,
            {"is_late": True, "late_pool_ms": 2001},
        ),
        ("P1/refused-accepted", events.CommitAttempt, WORKER, {"outcome": "commit_late"}),
        ("P1/refused-accepted", events.RevealAttempt, WORKER, {"outcome": "reveal_late"}),
        ("P1/refused-accepted", events.RevealAttempt, WORKER, None),
        ("P2/header-changed", events.HeaderRead, {"round_number": 1}, {"digest": "f" * 12}),
        ("P2/model-changed", events.StatusRead, {"start_ms": 2020}, {"model": "f" * 12}),
        ("P2/model-changed", events.StatusRead, {"start_ms": 9000}, {"model": "1" * 12}),
        ("P2/not-reproducible", events.Verification, {}, {"errors": ["model differs"]}),
        ("P3/acknowledged-lost", events.ResultRead, WORKER, {"commitment": "other"}),
        ("P3/acknowledged-lost", events.ResultRead, WORKER, {"digest": "other"}),
        ("P3/index-reused", events.CommitAttempt, WORKER, {"update_index": 1}),
        ("P3/paid-twice", events.BalanceRead, {"worker_index": 0}, {"vested": 2 * REWARD}),
        ("P3/reward-lost", events.BalanceRead, {"worker_index": -1}, {"vested": 0}),
        ("P3/reward-lost", events.BalanceRead, {"worker_index": 0}, {"pending": 0}),
        ("P4/final-round-missing", events.HeaderRead, {"round_number": 1}, {"digest": None}),
        ("P4/stale-read", events.StatusRead, {"start_ms": 2020}, STALE_STATUS),
        ("P4/stale-read", events.StatusRead, {"machine_index": 1}, STALE_STATUS),
        ("P4/partial-round", events.ResultRead, WORKER, {"weight": 0}),
        (
            "P5/evaluations-exceeded",
            events.ValidatorUsage,
            {},
            {"evaluation_count": 69, "replay_evaluation_count": 0},
        ),
        (
            "P5/evaluations-exceeded",
            events.ValidatorUsage,
            {},
            {"evaluation_count": 999, "replay_evaluation_count": 999},
        ),
        ("P6/attacker-paid", events.CommitAttempt, WORKER, {"label": "noise"}),
        ("P6/attacker-paid", events.CommitAttempt, WORKER, {"label": "stolen-commitment"}),
        ("disputes/honest-convicted", events.ValidatorOutcome, {}, {"suspension_reason": "lied"}),
        ("disputes/honest-convicted", events.ValidatorOutcome, {}, {"slashed": 1}),
        ("disputes/wrong-measurement", events.Recomputation, {}, {"errors": ["score differs"]}),
        ("run/incomplete", events.BalanceRead, {"worker_index": 0}, None),
        ("run/incomplete", events.CommitAttempt, WORKER, None),
        ("run/incomplete", events.FinalRound, {}, None),
        ("run/incomplete", events.Recomputation, {"round_number": 2}, None),
        ("run/incomplete", events.ResultRead, {"worker_index": 3}, None),
        ("run/incomplete", events.ValidatorOutcome, {"validator_index": 7}, None),
        ("run/incomplete", events.Verification, {"round_number": 2}, None),
    ],
)
def test_corrupted_event_breaks_one_rule(expected_rule, kind, selector, changes):
    assert find_rules(kind, selector, changes) == {expected_rule}


@pytest.mark.parametrize(
    ("expected_rule", "changes"),
    [
        ("P4/partial-round", {"reveal_count": 8}),
        ("P4/partial-round", {"worker_reward": 5 * REWARD}),
        ("disputes/too-many-juries", {"jury_count": 2}),
    ],
)
def test_corrupted_header_breaks_rule(expected_rule, changes):
    header = build_valid_history().final_rounds[2].header
    rules = find_rules(
        events.FinalRound, {"header": header}, {"header": replace(header, **changes)}
    )
    assert rules == {expected_rule, "P2/header-changed"}


def test_weight_and_vested_pay_for_a_key_that_always_cheats_break_p6():
    rules = find_rules(events.CommitAttempt, {"worker_index": 0}, {"label": "backdoor"})
    assert rules == {"P6/attacker-merged", "P6/attacker-vested"}
    selector = {"round_number": 1, "worker_index": 3}
    assert "P6/attacker-merged" in find_rules(events.ResultRead, selector, {"weight": 1})


@pytest.mark.parametrize("has_trained", [False, True])
@pytest.mark.parametrize("is_vetted", [False, True])
def test_pay_for_an_unscreened_copy_needs_a_vetted_key_that_has_trained(is_vetted, has_trained):
    def change_event(event):
        if getattr(event, "worker_index", None) != 0:
            return event
        if isinstance(event, events.ResultRead):
            return replace(event, is_vetted=is_vetted, is_screened=False)
        if isinstance(event, events.CommitAttempt) and (event.round_number == 2 or not has_trained):
            return replace(event, label="copier")
        return event

    history = build_valid_history()
    violations = check_history(History(history.plan, list(map(change_event, history.events))))
    is_reported = "P6/attacker-paid" in {violation.rule for violation in violations}
    assert is_reported != (is_vetted and has_trained)


def find_changed_rules(change_event, **options):
    history = build_valid_history()
    plan = replace(history.plan, scenario=replace(history.plan.scenario, **options))
    return {item.rule for item in check_history(History(plan, map(change_event, history.events)))}


@pytest.mark.parametrize("copy_round", [1, 2])
def test_recorded_standing_excuses_no_copy_of_a_key_that_has_passed_no_audit(copy_round):
    def change_event(event):
        if getattr(event, "worker_index", None) != 0:
            return event
        if isinstance(event, events.ResultRead):
            return replace(event, is_vetted=True, is_screened=False, vested=0)
        if isinstance(event, events.CommitAttempt) and event.round_number == copy_round:
            return replace(event, label="copier")
        return event

    assert "P6/attacker-paid" in find_changed_rules(change_event)


@pytest.mark.parametrize("count", [1, 2])
def test_pay_for_more_than_one_weak_buried_poison_breaks_p6(count):
    def change_event(event):
        if isinstance(event, events.CommitAttempt) and event.worker_index < count:
            return replace(event, behavior="buried-poison", label="subtle-poisoner")
        return event

    assert ("P6/attacker-paid" in find_changed_rules(change_event)) == (count > 1)


@pytest.mark.parametrize("replay_count", [25, 26])
def test_replay_limit_counts_only_the_sample_that_the_vetted_keys_can_fill(replay_count):
    def change_event(event):
        if isinstance(event, events.ValidatorUsage):
            return replace(
                event, evaluation_count=replay_count, replay_evaluation_count=replay_count
            )
        is_final = isinstance(event, events.FinalRound)
        return replace(event, evaluations_per_replay=1) if is_final else event

    assert ("P5/evaluations-exceeded" in find_changed_rules(change_event)) == (replay_count > 25)


@pytest.mark.parametrize("sent_pool_ms", [2000, 2001])
def test_reveal_that_closes_its_window_is_late_only_if_a_status_showed_that(sent_pool_ms):
    changes = {"scheduled_pool_ms": 2026, "lead_ms": 6000, "sent_pool_ms": sent_pool_ms}
    assert bool(find_rules(events.RevealAttempt, WORKER, changes)) == (sent_pool_ms > 2000)


def test_forfeiture_of_an_honest_key_breaks_p6():
    for worker_index in (0, -1):
        selector = {"round_number": 2, "worker_index": worker_index}
        assert "P6/honest-forfeited" in find_rules(events.ResultRead, selector, {"forfeited": 1})


def test_probes_with_different_headers_break_p2():
    history = build_valid_history()
    final = history.final_rounds[2]
    forked = replace(final, header=replace(final.header, step=2000))
    violations = check_history(History(history.plan, [forked, *history.events]))
    assert [violation.rule for violation in violations] == ["P2/header-changed"]


@pytest.mark.parametrize(
    ("kind", "selector", "changes"),
    [
        pytest.param(events.RevealAttempt, WORKER, {"outcome": events.UNANSWERED}, id="lost-reply"),
        pytest.param(events.ValidatorUsage, {}, {"replay_evaluation_count": 0}, id="within-budget"),
        pytest.param(
            events.StatusRead,
            {"start_ms": 2020},
            STALE_STATUS | {"start_ms": 2005},
            id="concurrent",
        ),
        pytest.param(
            events.StatusRead,
            {"machine_index": 1},
            STALE_STATUS | {"start_ms": 2010 + MAX_CLOCK_SKEW_MS},
            id="within-clock-skew",
        ),
    ],
)
def test_permitted_outcome_is_no_violation(kind, selector, changes):
    assert find_rules(kind, selector, changes) == set()
