"""How long the duplicate search remembers the updates of earlier rounds."""

import pytest
from msgspec.structs import replace

from hearthline.bench.simulation import world
from hearthline.protocol import entries
from hearthline.protocol.rounds import finality
from hearthline.protocol.scoring.measurements import ZeroReason
from tests.support.simulation import apply_entry, create_pool

WORKERS = world.build_keys("worker", 4)


@pytest.mark.parametrize(
    ("sketch_limit", "age", "expected_reason"),
    [
        (finality.UPDATE_HISTORY_SKETCH_COUNT, 5, ZeroReason.DUPLICATE),
        (3 * len(WORKERS), 3, ZeroReason.DUPLICATE),
        (3 * len(WORKERS), 4, None),
        (1, 2, ZeroReason.DUPLICATE),
        (1, 3, None),
    ],
)
def test_replay_is_a_duplicate_while_its_round_fits_the_history(
    monkeypatch, sketch_limit, age, expected_reason
):
    monkeypatch.setattr(finality, "UPDATE_HISTORY_SKETCH_COUNT", sketch_limit)
    pool = create_pool(4)
    for _ in range(age):
        pool.start_round(WORKERS)
        pool.run_until_final()
    logged = (entry for batch in pool.log for entry in batch.entries)
    original = next(entry for entry in logged if isinstance(entry, entries.RevealEntry))

    pool.start_round(WORKERS)
    machine = pool.machine
    _, reveal = world.build_submission(machine.pool_id, machine.get_opening(), WORKERS[0])
    apply_entry(machine, replace(reveal, sketch=original.sketch))
    assert pool.run_until_final().body.updates[0].zero_reason is expected_reason
