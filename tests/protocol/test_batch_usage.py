"""Held-out batches follow the proportions of the training data."""

import random
from collections import Counter

import pytest
from msgspec.structs import replace

from devtools.simulation.histories import list_problems
from hearthline.protocol.batch_usage import BatchUsage, sort_round_batches
from hearthline.protocol.entries import AddData, SetParameters, WithdrawData
from hearthline.protocol.operator_entries import process_operator_entry
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.training.procedure import TrainingConfig
from tests.support.committees import run_round
from tests.support.simulation import create_pool


def add_segment(pool, **changes):
    pool.propose_entry(AddData(replace(pool.genesis.data, held_out_root="1" * 64, **changes)))


def run_rounds(pool, round_count):
    """Return the batches of each round, with its step batch last."""
    bodies = [run_round(pool, 2).body for _ in range(round_count)]
    return [(*body.score_batches, body.step_batch) for body in bodies]


@pytest.mark.parametrize("gradient_batch_count", [1, 2])
def test_step_is_also_chosen_on_added_data(gradient_batch_count):
    scoring = create_pool(4).machine.pool.parameters.scoring
    pool = create_pool(4, scoring=replace(scoring, gradient_batch_count=gradient_batch_count))
    add_segment(pool)
    rounds = run_rounds(pool, 12)
    assert {batches[-1][0] for batches in rounds} == {0, 1}
    assert {batches[0][0] for batches in rounds} == {0, 1}


@pytest.mark.parametrize(
    ("added_percent", "expected_indexes"),
    [
        (40, [{0}, {0, 1}, {0, 1}]),
        (250, [{1}, {0, 1}, {0, 1}]),
        (15, [{0}, {0}, {0, 1}]),
    ],
)
def test_small_segment_supplies_step_batches_but_no_slice(added_percent, expected_indexes):
    pool = create_pool(4)
    sequence_count = pool.genesis.data.training_sequence_count * added_percent // 100
    add_segment(pool, training_sequence_count=sequence_count)
    columns = zip(*run_rounds(pool, 16), strict=True)
    assert [{index for index, _ in batches} for batches in columns] == expected_indexes


def test_only_small_segments_change_the_order_of_batches():
    small = replace(create_pool(4).genesis.data, training_sequence_count=100)
    large = replace(small, training_sequence_count=1000)
    batches = ((1, 7), (2, 0), (1, 8), (0, 3), (2, 1))
    expected = ((2, 0), (0, 3), (1, 7), (1, 8), (2, 1))
    assert sort_round_batches([large, small, large], batches) == expected
    assert sort_round_batches([small] * 5, batches) == batches
    withdrawn = replace(large, is_withdrawn=True)
    assert sort_round_batches([small, small, large, *[withdrawn] * 3], batches)[0] == (2, 0)


def test_many_small_segments_do_not_take_most_step_batches():
    small = replace(create_pool(4).genesis.data, training_sequence_count=100)
    large, batches = replace(small, training_sequence_count=1000), ((1, 0), (0, 0), (0, 1))
    assert sort_round_batches([large, small], batches) == ((0, 0), (0, 1), (1, 0))
    assert sort_round_batches([large, *[small] * 3], batches) == ((0, 0), (1, 0), (0, 1))


def test_batches_follow_the_training_sequences():
    pool = create_pool(4)
    add_segment(pool, training_sequence_count=3 * pool.genesis.data.training_sequence_count)
    batches = [batch for batches in run_rounds(pool, 12) for batch in batches]
    assert len(set(batches)) == len(batches)
    assert Counter(segment_index for segment_index, _ in batches) == {0: 9, 1: 27}


def test_other_segments_replace_one_that_is_used_up_or_withdrawn():
    first = replace(create_pool(4).genesis.data, held_out_batch_count=2)
    second = replace(first, held_out_root="1" * 64, is_withdrawn=True)
    third = replace(first, held_out_root="2" * 64, held_out_batch_count=5)
    batches = BatchUsage().take_batches([first, second, third], 8, "0" * 64)
    assert sorted(batches) == [(0, 0), (0, 1), *((2, index) for index in range(5))]


def test_no_round_trains_mostly_on_added_data_without_its_batches():
    pool = create_pool(4)
    sequence_count = 3 * pool.genesis.data.training_sequence_count
    add_segment(pool, training_sequence_count=sequence_count, held_out_batch_count=6)
    for _ in range(12):
        if pool.machine.get_status().stop_reason:
            return
        (batches,) = run_rounds(pool, 1)
        has_added_batch = any(segment_index == 1 for segment_index, _ in batches)
        assert has_added_batch or pool.machine.pool.count_unused_batches()[1]


def test_pool_that_added_data_stopped_continues_after_its_withdrawal():
    pool = create_pool(4)
    sequence_count = 3 * pool.genesis.data.training_sequence_count
    add_segment(pool, training_sequence_count=sequence_count, held_out_batch_count=9)
    run_rounds(pool, 1)
    assert pool.machine.get_status().remaining_round_count == 2
    run_rounds(pool, 2)
    assert "withdraw" in pool.machine.get_status().stop_reason
    pool.propose_entry(WithdrawData(1))
    assert {index for index, _ in run_rounds(pool, 1)[0]} == {0}


def test_usable_batches_end_with_those_of_the_latest_third_of_the_data():
    generator, first = random.Random(0), create_pool(4).genesis.data
    for _ in range(300):
        segments = [
            replace(
                first,
                held_out_root=str(index) * 64,
                training_sequence_count=generator.choice([10, 20, 37, 100]),
                held_out_batch_count=generator.randint(1, 12),
                is_withdrawn=index == 1 and generator.random() < 0.3,
            )
            for index in range(generator.randint(1, 4))
        ]
        active = [segment for segment in segments if not segment.is_withdrawn]
        latest, total = [], sum(segment.training_sequence_count for segment in active)
        while 100 * sum(segment.training_sequence_count for segment in latest) < 33 * total:
            latest.append(active.pop())
        usage, counts = BatchUsage(), []
        while any(map(usage.count_unused_batches, latest)):
            counts.append(usage.count_usable_batches(segments))
            usage.take_batches(segments, 1, "0" * 64)
        assert [*counts, usage.count_usable_batches(segments)] == list(range(len(counts), -1, -1))


def test_loss_that_rises_with_added_data_is_no_plateau():
    pool = create_pool(4, plateau_rounds=4)
    header, state = run_round(pool, 2).header, pool.machine.pool

    def add_rounds(*losses):
        for loss in losses:
            state.progress.add_round(
                state.parameters, replace(header, evaluation_loss=loss * 10**8)
            )
        return state.get_stop_reason()

    assert add_rounds(5) is None
    process_operator_entry(state, AddData(replace(pool.genesis.data, held_out_root="1" * 64)))
    assert add_rounds(5, 38, 30, 29, 28, 27, 26, 25, 24) is None
    assert "plateau" in add_rounds(24, 25, 24, 24)


def test_used_batches_are_drawn_again_only_if_the_operator_allows_it():
    pool = create_pool(4)
    add_segment(pool, held_out_batch_count=7)
    pool.propose_entry(WithdrawData(0))
    records = [run_round(pool, 2) for _ in range(2)]
    stop_reason = pool.machine.get_status().stop_reason
    assert "no unused held-out batch" in stop_reason and "reuse_held_out=true" in stop_reason

    pool.propose_entry(SetParameters(replace(pool.machine.parameters, reuse_held_out=True)))
    records += [run_round(pool, 2) for _ in range(6)]
    assert [len(record.body.reused_batches) for record in records] == [0, 0, 2, 3, 3, 3, 3, 3]
    assert len({record.body.reused_batches for record in records[3:]}) > 1
    assert {index for record in records[2:] for index, _ in record.body.reused_batches} == {1}
    assert list_problems(pool.genesis_json, records) == []


def test_open_training_reuses_no_batch():
    with pytest.raises(ValueError, match="reuse_held_out needs"):
        Parameters(reuse_held_out=True, training=TrainingConfig(mode="open"))
