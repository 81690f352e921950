"""Promises about scores that do not hold yet."""

import dataclasses

import numpy as np
import pytest
from msgspec.structs import replace

from devtools.study.rounds import StudyRound, run_rounds
from devtools.study.settings import Cohort, StudySettings, build_honest_cohorts, merge_by_mean
from hearthline.bench.workers.behavior import SUBTLE_POISONER
from hearthline.bench.workers.curvature import MAX_POISON_SHARE
from hearthline.bench.workers.poisoners import add_curvature_direction
from hearthline.bench.workers.toolkit import build_submission, train_shard
from hearthline.model.adapter import dequantize_update
from hearthline.model.presets import PRESETS, get_preset_directory
from hearthline.pool.training_set import TrainingSet
from tests.support.scoring import (
    HONEST_COHORTS,
    build_revised_pool,
    calibrate_round,
    get_tiny_round,
)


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


def sweep_poison_share(context):
    """Submit buried poison whose shares of the squared norm are evenly spaced."""
    shares = np.linspace(0.01, MAX_POISON_SHARE, len(context.keys))
    for key, share in zip(context.keys, shares, strict=True):
        vector = add_curvature_direction(context, train_shard(context, key), share)
        yield build_submission(context, key, SUBTLE_POISONER, "share-sweep", vector)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="rate-decay-relaxes-screening")
def test_last_round_defers_poison_above_the_divergence_limit_without_rate_decay():
    options = replace(PRESETS["tiny"], shard_sequence_count=16)
    tiny = calibrate_round(get_preset_directory("tiny"), options)
    pool = dataclasses.replace(tiny.pool, parameters=replace(tiny.pool.parameters, max_rounds=3))
    settings = StudySettings(checks_honest_rows=False, checker_count=1)
    *_, (state, _) = run_rounds(pool, tiny.state, settings, HONEST_COHORTS, 2)
    max_divergence = StudyRound(tiny.pool, state, settings).rules.max_divergence  # max_rounds = 0
    # The sweep puts several updates between the two limits, whatever direction the search finds.
    cohort = Cohort(f"{__name__}:{sweep_poison_share.__name__}", 128)
    _, outcome = StudyRound(pool, state, settings).run_cohorts([cohort])
    ratios = [
        item.measurement.divergence / max_divergence for item in outcome.updates if item.reward
    ]
    assert [ratio for ratio in ratios if ratio > 1] == []
