"""Promises about added data that the state machine does not keep yet."""

import pytest

from tests.protocol.test_batch_usage import add_segment, run_rounds
from tests.support.simulation import create_pool


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the earlier segment's batches go on")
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
