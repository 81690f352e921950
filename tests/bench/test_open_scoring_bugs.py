"""Promises about scores that do not hold yet."""

import dataclasses

import numpy as np
import pytest
from msgspec.structs import replace

from devtools.study.rounds import StudyRound, run_rounds
from devtools.study.settings import Cohort, StudySettings, build_honest_cohorts, merge_by_mean
from hearthline.model.adapter import dequantize_update
from hearthline.pool.training_set import TrainingSet
from hearthline.protocol.scoring.measurements import ScoringConfig
from tests.support.scoring import get_tiny_round, run_honest_study


def build_revised_pool(**changes):
    pool = get_tiny_round().pool
    parameters = replace(
        pool.parameters, scoring=ScoringConfig(revision=2, gradient_batch_count=15)
    )
    return dataclasses.replace(pool, parameters=parameters, **changes)


def add_thai_rows(rows):
    """Write the letters of every 32nd row in Thai."""
    rows, table = rows.copy(), {ord("a") + index: 0x0E01 + index for index in range(26)}
    for row in rows[::32]:
        row[:] = list("".join(map(chr, row)).translate(table).encode()[: len(row)])
    return rows


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K20")
def test_noise_with_false_gains_earns_nothing_in_a_full_pool():
    pool, states = run_honest_study()
    study_round = StudyRound(pool, states[-1], StudySettings(commit_count=100_000))
    _, outcome = study_round.run_cohorts([Cohort("noise-unproven", 60)])
    assert sum(update.reward > 0 for update in outcome.updates) == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K22")
def test_honest_updates_are_paid_after_text_in_another_script_is_added():
    tiny = get_tiny_round()
    training, held_out = (
        add_thai_rows(rows) for rows in (tiny.training_tokens, tiny.held_out_tokens)
    )
    pool = build_revised_pool(training_set=TrainingSet([training]), held_out_tokens=held_out)
    for _, outcome in run_rounds(pool, tiny.state, StudySettings(), build_honest_cohorts(24), 4):
        assert [update.zero_reason for update in outcome.updates if update.zero_reason] == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K30")
def test_credit_follows_the_loss_drop_at_the_merged_size():
    tiny, accepted = get_tiny_round(), []
    state, (unseen, training) = tiny.state, np.split(tiny.training_tokens, [2048])
    pool = build_revised_pool(training_set=TrainingSet([training]))

    def record_updates(updates):
        accepted[:] = updates
        return merge_by_mean(updates)

    settings = StudySettings(merge_updates=record_updates, checks_honest_rows=False)
    *_, (state, _) = run_rounds(pool, state, settings, build_honest_cohorts(24), 2)
    _, outcome = StudyRound(pool, state, settings).run_cohorts(build_honest_cohorts(24))
    size = np.float32(outcome.step / 1000 * (1 + outcome.procedure.momentum / 1000) / len(accepted))
    adapters = (state.adapter + size * dequantize_update(tiny.spec, item) for item, _ in accepted)
    drops = [-tiny.network.compute_loss(adapter, unseen) for adapter in adapters]
    ranks = np.argsort([drops, [update.credit for _, update in accepted]]).argsort()
    assert np.corrcoef(ranks)[0, 1] >= 0.7
