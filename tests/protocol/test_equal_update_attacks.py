"""Copies of a few updates in many leaves and waves, while sums start from provisional weights."""

import random

import pytest
from msgspec.structs import replace

from devtools.simulation import world
from devtools.simulation.pool import SimulatedPool
from devtools.simulation.timing import Timing
from hearthline.operations.record_checks import _check_updates
from hearthline.protocol.committees.entries import EstimateWeights
from hearthline.protocol.scoring.measurements import ScoringConfig
from tests.support.committees import finish_round
from tests.support.simulation import build_parameters

WORKERS = world.build_keys("worker", 200)


def alias_copies(monkeypatch, rng):
    """Give 150 workers the values of three others, but their own measurements. Return contents."""
    keys = rng.sample(WORKERS, 153)
    originals = [world.compute_update_digest(1, key) for key in keys[:3]]
    contents = {key: rng.choice(["copy", "false-row"]) for key in keys[3:]}
    aliases = {
        world.compute_update_digest(1, key, content): rng.choice(originals)
        for key, content in contents.items()
    }

    def apply_aliases(function):
        return lambda digest: function(aliases.get(digest, digest))

    for name in ("get_checksum", "compute_update_sketch"):
        monkeypatch.setattr(world, name, apply_aliases(getattr(world, name)))
    return contents


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("has_previews", [False, True])
def test_equal_values_count_once_and_nobody_is_penalized(monkeypatch, has_previews, seed):
    parameters = build_parameters(
        scoring=ScoringConfig(gradient_batch_count=2), reveal_window_ms=30_000
    )
    training = replace(parameters.training, shard_sequence_count=16)
    parameters = replace(parameters, training=training, grace_ms=5000)
    if has_previews:
        parameters = replace(parameters, min_preview_update_size=1)
    pool = SimulatedPool(20, parameters, seed, Timing(straggler_ms=1000))
    pool.start_round(WORKERS, alias_copies(monkeypatch, random.Random(seed)))
    pool.pause_validators(pool.validator_keys[:2], 27_000, 32_000)
    end_ms = pool.machine.time_ms + 600_000
    while not pool.machine.committees.attempt.is_scored:
        if has_previews:
            pool.propose_entry(EstimateWeights(1))
        assert pool.run_batch() is None and pool.machine.time_ms < end_ms
    record = finish_round(pool)
    weighted = [item for item in record.body.updates if item.weight]
    assert len({world.get_checksum(item.reveal.digest) for item in weighted}) == len(weighted)
    assert record.body.evidence.duplicates
    assert list(_check_updates(pool.machine.pool_id, world.SPEC, record)) == []
