"""Pay on text of which a small part is in another script."""

from devtools.study.rounds import run_rounds
from devtools.study.settings import StudySettings, build_honest_cohorts
from hearthline.pool.training_set import TrainingSet
from tests.support.scoring import build_revised_pool, get_tiny_round


def add_thai_rows(rows):
    """Write the letters of every 32nd row in Thai."""
    rows, table = rows.copy(), {ord("a") + index: 0x0E01 + index for index in range(26)}
    for row in rows[::32]:
        row[:] = list("".join(map(chr, row)).translate(table).encode()[: len(row)])
    return rows


def test_honest_updates_are_paid_after_text_in_another_script_is_added():
    tiny = get_tiny_round()
    training, held_out = (
        add_thai_rows(rows) for rows in (tiny.training_tokens, tiny.held_out_tokens)
    )
    pool = build_revised_pool(training_set=TrainingSet([training]), held_out_tokens=held_out)
    for _, outcome in run_rounds(pool, tiny.state, StudySettings(), build_honest_cohorts(24), 4):
        assert [update.zero_reason for update in outcome.updates if update.zero_reason] == []
