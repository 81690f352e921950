"""Pay on text of which a part is in another script."""

import dataclasses
from collections import Counter

import pytest

from devtools.study.rounds import run_rounds
from devtools.study.settings import Cohort, StudySettings, build_honest_cohorts
from hearthline.bench.workers.behavior import HONEST
from hearthline.model.presets import PRESETS, get_preset_directory
from hearthline.pool.training_set import TrainingSet
from tests.support.scoring import (
    build_revised_pool,
    calibrate_round,
    get_tiny_round,
    run_until_vested,
)


def add_thai_rows(rows, interval):
    """Write the letters of one row in `interval` in Thai."""
    rows, table = rows.copy(), {ord("a") + index: 0x0E01 + index for index in range(26)}
    for row in rows[::interval]:
        row[:] = list("".join(map(chr, row)).translate(table).encode()[: len(row)])
    return rows


def add_thai_text(interval):
    """Return the pool and its state directly after `add-data`."""
    tiny = get_tiny_round()
    training, held_out = (
        add_thai_rows(rows, interval) for rows in (tiny.training_tokens, tiny.held_out_tokens)
    )
    pool = build_revised_pool(
        training_set=TrainingSet([training]), held_out_tokens=held_out, added_segment_count=1
    )
    return pool, tiny.state


def launch_with_thai_text(interval):
    directory, options = get_preset_directory("tiny"), PRESETS["tiny"]
    mixed = calibrate_round(directory, options, lambda rows: add_thai_rows(rows, interval))
    return dataclasses.replace(mixed.pool, parameters=build_revised_pool().parameters), mixed.state


@pytest.mark.parametrize(("interval", "round_count"), [(32, 4), (1, 2)])
def test_honest_updates_are_paid_after_text_in_another_script_is_added(interval, round_count):
    updates, vested_amounts = run_until_vested(*add_thai_text(interval), round_count)
    awarded_amounts = Counter()
    for update in updates:
        assert update.reward or update.deferred_reward
        awarded_amounts[update.key] += update.reward + update.deferred_reward
    assert vested_amounts == awarded_amounts


@pytest.mark.parametrize("start_pool", [add_thai_text, launch_with_thai_text])
def test_copies_get_no_reward_while_the_model_learns_a_script(start_pool):
    attackers = [Cohort("clone", 16), Cohort("clone", 8, "partial", shard_divisor=8)]
    cohorts, settings = build_honest_cohorts(3) + attackers, StudySettings(checker_count=0)
    for _, outcome in run_rounds(*start_pool(3), settings, cohorts, 5):
        copies = [update for update in outcome.updates if update.label != HONEST]
        assert len(copies) == 22 and not any(update.reward or update.weight for update in copies)
