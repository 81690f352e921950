"""Promises about added data that the state machine does not keep yet."""

import pytest
from msgspec.structs import replace

from hearthline.protocol.entries import AddData
from tests.support.committees import run_round
from tests.support.simulation import create_pool


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="segments are used in order")
def test_step_is_also_chosen_on_added_data():
    pool = create_pool(4)
    pool.propose_entry(AddData(replace(pool.genesis.data, held_out_root="1" * 64)))
    bodies = [run_round(pool, 2).body for _ in range(12)]
    if len(bodies[-1].opening.data) != 2:
        pytest.fail("the segment was not added")
    assert {body.step_batch[0] for body in bodies} == {0, 1}
