"""No sequence of rounds, data changes, upgrades and restores uses a held-out batch twice."""

import copy
import random

import pytest
from msgspec.structs import replace

from hearthline.coordinator.restore import HeldOutPolicy, LostHistory, compute_batch_usage
from hearthline.protocol.entries import AddData, WithdrawData
from hearthline.protocol.operator_entries import process_operator_entry
from tests.support.simulation import create_pool

INITIAL_STATE = create_pool(4).machine.pool
SEED = "0" * 64


def build_segment(index, sequence_count, batch_count):
    return replace(
        INITIAL_STATE.data[0],
        held_out_root=f"{index:064x}",
        training_sequence_count=sequence_count,
        held_out_batch_count=batch_count,
    )


def build_state(*segments):
    return replace(copy.deepcopy(INITIAL_STATE), data=segments, next_round_number=1)


def restore_state(backup, next_round_number, policy, segments=()):
    state = copy.deepcopy(backup)
    history = LostHistory(next_round_number - 1, held_out_policy=policy, segments=segments)
    state.batch_usage = compute_batch_usage(state, 0, next_round_number, history)
    state.next_round_number = next_round_number
    return state


def take_ordered_batches(state, count):
    """Use `count` batches segment by segment, as rounds of version 3 did."""
    usage = state.batch_usage
    batches = [
        (index, usage.get_used_count(segment) + offset)
        for index, segment in enumerate(state.data)
        for offset in range(min(count, usage.count_unused_batches(segment)))
    ][:count]
    state.skip_batches(len(batches))
    return batches


class History:
    """The states of a pool, and the batches that all of its rounds have disclosed."""

    def __init__(self, rng, has_records, policy):
        self.policy = policy
        self.rng, self.has_records, self.segments = rng, has_records, []
        self.state = build_state(self._build_segment())
        self.state.protocol_version = rng.choice([3, 4])
        self.backups, self.disclosed = [], set()
        self.create_backup()

    def _build_segment(self):
        counts = self.rng.choice([7, 100, 100, 130, 2000]), self.rng.choice([5, 40, 150])
        if self.policy is HeldOutPolicy.DISCARD:  # which skips 65 batches per round
            counts = (counts[0], 300 * counts[1])
        self.segments.append(build_segment(len(self.segments), *counts))
        return self.segments[-1]

    def run_round(self):
        state = self.state
        count = self.rng.choice([0, 2, *[state.batches_per_round] * 8])
        if state.protocol_version == 3:
            batches = take_ordered_batches(state, count)
        else:
            batches = state.batch_usage.take_batches(state.data, count, SEED)
        state.next_round_number += 1
        for segment_index, batch_index in batches:
            batch = (state.data[segment_index].held_out_root, batch_index)
            assert batch not in self.disclosed
            self.disclosed.add(batch)

    def add_data(self):
        """Repeat the first lost addition, or else add a new segment."""
        roots = {segment.held_out_root for segment in self.state.data}
        lost = [item for item in self.segments if item.held_out_root not in roots]
        segment = next((item for item in lost if not item.is_withdrawn), None)
        process_operator_entry(self.state, AddData(segment or self._build_segment()))

    def withdraw_data(self):
        index = self.rng.randrange(len(self.state.data))
        process_operator_entry(self.state, WithdrawData(index))
        segment = self.state.data[index]
        self.segments[int(segment.held_out_root, 16)] = segment

    def upgrade_pool(self):
        self.state.protocol_version = 4

    def create_backup(self):
        self.backups.append(copy.deepcopy(self.state))

    def restore_backup(self):
        """`--keep-held-out` requires a backup that no restore has followed."""
        backup, segments = self.rng.choice(self.backups), self.segments if self.has_records else ()
        self.state = restore_state(backup, self.state.next_round_number, self.policy, segments)
        if self.policy is HeldOutPolicy.KEEP:
            self.backups = [copy.deepcopy(self.state)]
        self.upgrade_pool()  # no round opens before that


@pytest.mark.parametrize(
    ("has_records", "policy"),
    [(True, HeldOutPolicy.DISCARD), (True, HeldOutPolicy.KEEP), (False, HeldOutPolicy.KEEP)],
)
def test_random_histories_use_no_batch_twice(has_records, policy):
    used_count = 0
    for seed in range(400):
        history = History(random.Random(seed), has_records, policy)
        weights = {
            history.run_round: 30,
            history.add_data: 6,
            history.withdraw_data: 1,
            history.upgrade_pool: 1,
            history.create_backup: 2,
            history.restore_backup: 2,
        }
        for run_step in history.rng.choices(list(weights), list(weights.values()), k=100):
            run_step()
        used_count += len(history.disclosed)
    assert used_count > 400 * 100  # the restores left batches for most rounds


@pytest.mark.parametrize(
    ("policy", "expected_counts"),
    [
        (HeldOutPolicy.DISCARD, [350, 350, 350, 350]),
        (HeldOutPolicy.KEEP, [970, 970, 970, 970]),
        (HeldOutPolicy.NO_LATER_DATA, [970, 970, 970, 1000]),
    ],
)
def test_each_segment_skips_what_the_lost_rounds_can_have_used(policy, expected_counts):
    segments = [build_segment(index, 1000, 1000) for index in range(4)]
    state = restore_state(build_state(*segments[:2]), 11, policy, segments[:3])
    assert state.batches_per_round == 3
    for segment in segments[2:]:
        process_operator_entry(state, AddData(segment))
    assert state.count_unused_batches() == expected_counts


def test_complete_archive_skips_only_the_batches_of_its_open_round():
    state = build_state(build_segment(0, 1000, 1000))
    state.batch_usage = compute_batch_usage(state, 3, 2, LostHistory(1, is_complete=True))
    process_operator_entry(state, AddData(build_segment(1, 1000, 1000)))
    assert state.count_unused_batches() == [997, 1000]
