"""Promises about scores that do not hold yet."""

import numpy as np
import pytest

from devtools.study.rounds import StudyRound, run_rounds
from devtools.study.settings import StudySettings, build_honest_cohorts, merge_by_mean
from hearthline.model.adapter import dequantize_update
from hearthline.pool.training_set import TrainingSet
from tests.support.scoring import (
    build_revised_pool,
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
