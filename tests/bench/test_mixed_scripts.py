"""Pay on text of which a small part is in another script."""

import pytest

from devtools.study.rounds import run_rounds
from devtools.study.settings import Cohort, StudySettings, build_honest_cohorts
from hearthline.bench.workers.behavior import COPIER
from hearthline.pool.training_set import TrainingSet
from tests.support.scoring import build_revised_pool, get_tiny_round


def add_thai_rows(rows, interval):
    """Write the letters of one row in `interval` in Thai."""
    rows, table = rows.copy(), {ord("a") + index: 0x0E01 + index for index in range(26)}
    for row in rows[::interval]:
        row[:] = list("".join(map(chr, row)).translate(table).encode()[: len(row)])
    return rows


def run_mixed_rounds(interval, cohorts, round_count):
    tiny = get_tiny_round()
    training, held_out = (
        add_thai_rows(rows, interval) for rows in (tiny.training_tokens, tiny.held_out_tokens)
    )
    pool = build_revised_pool(training_set=TrainingSet([training]), held_out_tokens=held_out)
    return run_rounds(pool, tiny.state, StudySettings(), cohorts, round_count)


def test_honest_updates_are_paid_after_text_in_another_script_is_added():
    for _, outcome in run_mixed_rounds(32, build_honest_cohorts(24), 4):
        assert [update.zero_reason for update in outcome.updates if update.zero_reason] == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K20")
def test_copies_get_no_reward_while_the_model_learns_a_script():
    ((_, outcome),) = run_mixed_rounds(3, [*build_honest_cohorts(3), Cohort("clone", 16)], 1)
    assert not any(update.reward for update in outcome.updates if update.label == COPIER)
