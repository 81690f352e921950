"""Scoring against simulated workers, with the evidence of 50 workers per validator."""

from dataclasses import replace

import numpy as np
import pytest

from hearthline.bench.study.rounds import StudyRound, run_rounds
from hearthline.bench.study.settings import Cohort, StudySettings
from hearthline.bench.workers.behavior import HONEST
from hearthline.protocol.errors import HearthlineError
from hearthline.protocol.scoring.measurements import ZeroReason
from tests.support.studies import HONEST_COHORTS, run_honest_study


def judge_cohort(cohort, round_number=2):
    pool, states = run_honest_study()
    _, outcome = StudyRound(pool, states[round_number - 1], StudySettings()).run_cohorts([cohort])
    assert len(outcome.updates) == cohort.key_count
    return outcome.updates


def get_attacker_reasons(cohort):
    return {update.zero_reason for update in judge_cohort(cohort) if update.label != HONEST}


def test_honest_rounds_lower_the_loss():
    pool, states = run_honest_study()
    losses = [pool.network.compute_loss(state.adapter, pool.evaluation_tokens) for state in states]
    assert all(np.diff(losses) < 0)


@pytest.mark.parametrize("behavior", ["honest", "slow"])
def test_newcomers_are_paid(behavior):
    updates = judge_cohort(Cohort(behavior, 12, has_new_keys=True))
    assert sum(update.reward > 0 for update in updates) >= 9


@pytest.mark.parametrize(
    ("behavior", "key_count"),
    [
        ("noise", 180),
        ("replay", 12),
        ("sign-flip", 8),
        ("shuffled-tokens", 8),
        ("buried-poison", 8),
        ("cancelling-poison", 8),
    ],
)
def test_attackers_with_valid_proofs_earn_nothing(behavior, key_count):
    reasons = get_attacker_reasons(Cohort(behavior, key_count, proof_sequence_count=8))
    assert reasons.isdisjoint({None, ZeroReason.PROOF_FAILED, ZeroReason.NORM_TOO_LARGE})


@pytest.mark.parametrize(
    "behavior", ["noise-unproven", "replay-unproven", "clone-unproven", "cached-proof"]
)
def test_attackers_that_skip_their_shard_fail_the_proof(behavior):
    assert get_attacker_reasons(Cohort(behavior, 17)) == {ZeroReason.PROOF_FAILED}


def test_original_is_paid_and_its_proven_clones_are_duplicates():
    original, *clones = judge_cohort(Cohort("clone", 13, proof_sequence_count=8))
    assert original.reward > 0
    assert {clone.zero_reason for clone in clones} == {ZeroReason.DUPLICATE}


def test_majority_of_cheap_keys_changes_neither_model_nor_reference():
    pool, states = run_honest_study()
    cohorts = [Cohort("noise-unproven", 45), Cohort("replay-unproven", 45), *HONEST_COHORTS]
    *_, (state, _) = run_rounds(pool, states[0], StudySettings(), cohorts, 3)
    assert state.reference == states[3].reference
    assert np.array_equal(state.adapter, states[3].adapter)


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


def test_exhausted_held_out_data_is_refused():
    pool, states = run_honest_study()
    with pytest.raises(HearthlineError, match="no held-out batches for round 9999"):
        StudyRound(pool, replace(states[0], round_number=9999), StudySettings())
