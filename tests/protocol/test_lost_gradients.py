"""A gradient upload has one copy, which a node can lose without failing."""

import pytest

from devtools.simulation import world
from hearthline.protocol.committees.entries import RestartAttempt, SumEntry
from tests.support.committees import finish_round, list_entries, run_until
from tests.support.simulation import create_pool


@pytest.mark.parametrize("validator_count", [8, 20])
def test_attempt_restarts_if_no_validator_can_sum_the_gradients(validator_count):
    pool = create_pool(validator_count)
    pool.start_round(world.build_keys("worker", 10))
    gradients = pool.machine.committees.attempt.gradients
    run_until(pool, lambda: gradients.total)
    pool.is_entry_lost = lambda entry: (
        isinstance(entry, SumEntry) and entry.message.body.task_id == gradients.total.task_id
    )
    assert finish_round(pool).header.step and len(list_entries(pool, RestartAttempt)) == 1
