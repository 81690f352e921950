"""The schedule's decay does not relax screening."""

import dataclasses

import numpy as np
from msgspec.structs import replace

from devtools.study.rounds import StudyRound, run_rounds
from devtools.study.settings import Cohort, StudySettings
from hearthline.bench.workers.behavior import SUBTLE_POISONER
from hearthline.bench.workers.curvature import MAX_POISON_SHARE
from hearthline.bench.workers.poisoners import add_curvature_direction
from hearthline.bench.workers.toolkit import build_submission, train_shard
from hearthline.model.presets import PRESETS, get_preset_directory
from tests.support.scoring import (
    HONEST_COHORTS,
    calibrate_round,
)


def sweep_poison_share(context):
    """Submit buried poison whose shares of the squared norm are evenly spaced."""
    shares = np.linspace(0.01, MAX_POISON_SHARE, len(context.keys))
    for key, share in zip(context.keys, shares, strict=True):
        vector = add_curvature_direction(context, train_shard(context, key), share)
        yield build_submission(context, key, SUBTLE_POISONER, "share-sweep", vector)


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
