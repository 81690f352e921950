"""`remaining_round_count` follows the batches that the present validators use."""

from devtools.simulation import world
from devtools.simulation.pool import SimulatedPool
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.scoring.measurements import ScoringConfig


def test_remaining_round_count_falls_by_one_per_round_with_three_validators():
    settings = {"commit_window_ms": 2000, "reveal_window_ms": 2000, "quorum_size": 2}
    pool = SimulatedPool(3, Parameters(**settings, scoring=ScoringConfig(gradient_batch_count=16)))
    counts = []
    for _ in range(5):
        pool.start_round(world.build_keys("worker", 4))
        pool.run_until_final()
        counts.append(pool.machine.get_status().remaining_round_count)
    assert counts == [counts[0] - index for index in range(5)]
    usage, (segment,) = pool.machine.pool.batch_usage, pool.machine.pool.data
    usage.raise_used_counts({segment.held_out_root: segment.held_out_batch_count - 25})
    for count in range(pool.machine.get_status().remaining_round_count, 0, -1):
        status = pool.machine.get_status()
        assert (status.remaining_round_count, status.stop_reason) == (count, None)
        pool.start_round(world.build_keys("worker", 4))
        pool.run_until_final()
    assert "no unused held-out batch" in pool.machine.get_status().stop_reason
