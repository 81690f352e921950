"""No sequence of rounds, data changes, upgrades and restores uses a held-out batch twice."""

import copy
import random

import pytest
from msgspec.structs import replace

from hearthline.coordinator.restore import LaterChanges, _compute_batch_usage, build_restore_point
from hearthline.protocol.entries import AddData, WithdrawData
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


def restore_state(backup, next_round_number, changes):
    state = copy.deepcopy(backup)
    withdrawn_roots = {item.held_out_root for item in changes.segments if item.is_withdrawn}
    for index, segment in enumerate(state.data):
        if segment.held_out_root in withdrawn_roots:
            state.process_operator_entry(WithdrawData(index))
    state.batch_usage = _compute_batch_usage(state, None, next_round_number, changes)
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

    def __init__(self, rng, has_records):
        self.rng, self.has_records, self.segments = rng, has_records, []
        self.state = build_state(self._build_segment())
        self.state.protocol_version = rng.choice([3, 4])
        self.backups, self.disclosed = [], set()
        self.create_backup()

    def _build_segment(self):
        counts = self.rng.choice([7, 100, 100, 130, 2000]), self.rng.choice([5, 40, 150])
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
        self.state.process_operator_entry(AddData(segment or self._build_segment()))

    def withdraw_data(self):
        if self.has_records:  # `--keep-held-out` requires that no data was withdrawn
            index = self.rng.randrange(len(self.state.data))
            self.state.process_operator_entry(WithdrawData(index))
            segment = self.state.data[index]
            self.segments[int(segment.held_out_root, 16)] = segment

    def upgrade_pool(self):
        self.state.protocol_version = 4

    def create_backup(self):
        self.backups.append([copy.deepcopy(self.state), []])

    def restore_backup(self):
        backup, points = self.rng.choice(self.backups)
        segments = self.segments if self.has_records else backup.data
        changes = LaterChanges(0, segments, self.has_records, restore_points=points)
        self.state = restore_state(backup, self.state.next_round_number, changes)
        for item in self.backups:
            item[1] = [copy.deepcopy(build_restore_point(self.state, 0))]
        self.upgrade_pool()  # no round opens before that


@pytest.mark.parametrize("has_records", [True, False])
def test_random_histories_use_no_batch_twice(has_records):
    used_count = 0
    for seed in range(400):
        history = History(random.Random(seed), has_records)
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


def test_restore_skips_only_the_share_of_each_segment():
    segments = [build_segment(index, 1000, 100) for index in range(10)]
    state = restore_state(build_state(*segments), 101, LaterChanges(0, segments, True))
    assert state.batches_per_round == 3
    assert state.count_unused_batches() == [70] * 10


def test_restore_without_records_skips_the_share_of_each_later_segment():
    state = restore_state(build_state(build_segment(0, 1000, 1000)), 101, LaterChanges())
    for index in (1, 2):
        state.process_operator_entry(AddData(build_segment(index, 1000, 1000)))
    assert state.count_unused_batches() == [700, 850, 900]
