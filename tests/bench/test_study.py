"""Scoring against simulated workers, with the evidence of 50 workers per validator."""

import numpy as np
import pytest

from devtools.study.rounds import StudyRound, run_remaining_audits, run_rounds
from devtools.study.settings import Cohort, Strategy, StudySettings, build_honest_cohorts
from hearthline.bench.workers.behavior import HONEST, POISONER
from hearthline.protocol.scoring.decisions import DeferralReason, FallbackReason
from tests.support.scoring import HONEST_COHORTS, run_honest_study


def score_cohort(cohort, **settings):
    pool, states = run_honest_study()
    _, outcome = StudyRound(pool, states[-1], StudySettings(**settings)).run_cohorts([cohort])
    assert len(outcome.updates) == cohort.key_count
    return outcome.updates


def test_honest_rounds_lower_the_loss():
    pool, states = run_honest_study()
    losses = [
        pool.network.compute_loss(state.adapter, pool.held_out_tokens[:256]) for state in states
    ]
    assert all(np.diff(losses) < 0)


@pytest.mark.parametrize("behavior", ["honest", "slow"])
def test_newcomers_are_paid(behavior):
    assert all(update.reward > 0 for update in score_cohort(Cohort(behavior, 6, "newcomer")))


@pytest.mark.parametrize(
    ("behavior", "key_count"),
    [
        ("noise", 180),
        ("replay", 3),
        ("replay-disguised", 6),
        ("clone", 4),
        ("clone-disguised", 6),
        ("clone-refactored", 4),
        ("coalition-mean", 3),
        ("velocity-blend", 3),
        ("sign-flip", 2),
        ("shuffled-tokens", 3),
    ],
)
def test_true_gains_show_that_an_update_is_not_from_its_shard(behavior, key_count):
    reference = run_honest_study()[1][-1].reference
    for update in score_cohort(Cohort(behavior, key_count)):
        assert not update.has_false_row
        assert (update.reward > 0) == (update.label == HONEST)
        assert (update.measurement.excess > reference.excess // 4) == (update.label == HONEST)


@pytest.mark.parametrize(
    "behavior",
    [
        "noise-unproven",
        "clone-unproven",
        "cached-proof",
        "partial-proof",
        "false-declaration",
        "decoy-rows",
    ],
)
def test_row_checks_find_false_gains(behavior):
    for update in score_cohort(Cohort(behavior, 4), screened_count=4800):
        assert update.has_false_row == (update.label != HONEST) == (update.reward == 0)


def test_noise_with_false_gains_earns_nothing_in_a_full_pool():
    pool, states = run_honest_study()
    study_round = StudyRound(pool, states[-1], StudySettings(screened_count=100_000))
    _, outcome = study_round.run_cohorts([Cohort("noise-unproven", 60)])
    assert sum(update.reward > 0 for update in outcome.updates) == 0


def test_poison_inside_an_honest_update_is_harmful():
    updates = score_cohort(Cohort("buried-poison", 4))
    results = {(item.deferral_reason, item.reward) for item in updates if item.label == POISONER}
    assert results == {(DeferralReason.HARMFUL, 0)}


@pytest.mark.parametrize(
    "behavior", ["honest", "own-gradient", "cached-gradients", "backdoor", "scaled-backdoor"]
)
def test_in_round_replays_pay_only_honest_work(behavior):
    for update in score_cohort(Cohort(behavior, 2), has_replays=True):
        assert update.matches_replay == (update.weight > 0) == (behavior == "honest")


def test_buried_poison_of_any_size_fails_its_replay():
    cohorts = (Cohort(name, 2) for name in ("minimal-poison", "buried-poison"))
    for cohort in cohorts:
        updates = score_cohort(cohort, has_replays=True)
        assert [(item.matches_replay, item.reward) for item in updates] == [(False, 0)] * 2


def test_majority_of_cheap_keys_changes_neither_model_nor_reference():
    pool, states = run_honest_study()
    cohorts = [Cohort("noise-unproven", 45), Cohort("replay-unproven", 45), *HONEST_COHORTS]
    *_, (state, _) = run_rounds(pool, states[0], StudySettings(), cohorts, 2)
    assert state.reference == states[2].reference
    assert np.array_equal(state.adapter, states[2].adapter)


def test_result_does_not_depend_on_process_count():
    pool, states = run_honest_study()
    settings = StudySettings(process_count=2)
    state, _ = StudyRound(pool, states[0], settings).run_cohorts(HONEST_COHORTS)
    assert np.array_equal(state.adapter, states[1].adapter)


def test_round_without_accepted_updates_keeps_the_model():
    pool, states = run_honest_study()
    cohorts = [Cohort("noise-unproven", 3)]
    state, outcome = StudyRound(pool, states[0], StudySettings()).run_cohorts(cohorts)
    assert (state.round_number, outcome.step) == (2, 0)
    assert np.array_equal(state.adapter, states[0].adapter)


def run_large_pool(attackers, round_count):
    """Return the outcomes of 400 keys, of which a round samples 98, and all later transfers."""
    pool, states = run_honest_study()
    settings = StudySettings(
        validator_count=40, has_replays=True, checks_honest_rows=False, max_distinct_count=2
    )
    cohorts = [*build_honest_cohorts(400 - attackers.key_count, 1), attackers]
    results = list(run_rounds(pool, states[-1], settings, cohorts, round_count))
    transfers = [transfer for _, outcome in results for transfer in outcome.transfers]
    transfers += run_remaining_audits(pool, results[-1][0], settings, results[-1][1])
    return [outcome for _, outcome in results], transfers


def test_backdoor_of_keys_that_always_cheat_is_neither_merged_nor_paid():
    attackers = Cohort("backdoor", 120)
    outcomes, transfers = run_large_pool(attackers, 2)
    updates = [item for outcome in outcomes for item in outcome.updates if item.label != HONEST]
    assert any(item.reward for item in updates) and not any(item.weight for item in updates)
    assert not any(item.vested for item in transfers if item.key in attackers.list_keys())
    assert all(outcome.step and not outcome.fallback_reason for outcome in outcomes)


def test_vetted_keys_that_cheat_together_start_a_lasting_fallback():
    strategy = Strategy(max_cheating_count=120)
    outcomes, _ = run_large_pool(Cohort("backdoor", 120, is_vetted=True, strategy=strategy), 3)
    weights = [item.weight for item in outcomes[0].updates if item.label != HONEST]
    assert len(weights) > 90 and not any(weights)
    assert [outcome.fallback_reason for outcome in outcomes] == [
        FallbackReason.REFUTED_SAMPLE,
        FallbackReason.UNSETTLED_REFUTATION,
        FallbackReason.FAILED_AUDIT,
    ]
    assert all(outcome.step for outcome in outcomes)
