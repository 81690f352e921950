"""Copies of a few updates in many leaves and waves, while sums start from provisional weights."""

import random

import pytest

from devtools.simulation import world
from devtools.simulation.histories import list_problems
from devtools.simulation.pool import SimulatedPool
from devtools.simulation.timing import Timing
from hearthline.protocol.scoring.measurements import ZeroReason
from hearthline.protocol.training.procedure import TrainingConfig
from tests.protocol.test_reference_limits import apply_aliases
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

    for name in ("get_checksum", "compute_update_sketch"):
        monkeypatch.setattr(world, name, apply_aliases(getattr(world, name), aliases))
    return contents


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("has_previews", [False, True])
def test_equal_values_count_once_and_nobody_is_penalized(monkeypatch, has_previews, seed):
    overrides = {"min_preview_update_size": 1} if has_previews else {}
    training = TrainingConfig(shard_sequence_count=16)
    parameters = build_parameters(
        reveal_window_ms=30_000, training=training, grace_ms=5000, **overrides
    )
    pool = SimulatedPool(20, parameters, seed, Timing(straggler_ms=1000))
    contents = alias_copies(monkeypatch, random.Random(seed))
    pool.vet_workers([key for key in WORKERS if key not in contents])
    pool.start_round(WORKERS, contents)
    pool.pause_validators(pool.validator_keys[:2], 27_000, 32_000)
    record = finish_round(pool)
    weighted = [item for item in record.body.updates if item.weight]
    assert len({world.get_checksum(item.reveal.digest) for item in weighted}) == len(weighted)
    assert {item.commit.key for item in weighted} == {
        item.commit.key
        for item in record.body.updates
        if item.commit.key not in contents and item.measurement.gain > 0
    }
    assert list_problems(pool.genesis_json, [record]) == []


@pytest.mark.parametrize("seed", range(2))
def test_open_training_pays_and_merges_equal_values_once(monkeypatch, seed):
    training = TrainingConfig(shard_sequence_count=16, mode="open")
    parameters = build_parameters(reveal_window_ms=30_000, training=training, grace_ms=5000)
    pool = SimulatedPool(20, parameters, seed, Timing(straggler_ms=1000))
    originals = [world.compute_update_digest(1, key) for key in WORKERS[:3]]
    aliases = {
        world.compute_update_digest(1, key): originals[index % 3]
        for index, key in enumerate(WORKERS[50:])
    }
    for name in ("get_checksum", "compute_update_sketch", "compute_true_measurement"):
        monkeypatch.setattr(world, name, apply_aliases(getattr(world, name), aliases))
    pool.start_round(WORKERS)
    record = finish_round(pool)
    paid = [item for item in record.body.updates if item.reward or item.weight]
    assert len({world.get_checksum(item.reveal.digest) for item in paid}) == len(paid)
    assert {item.commit.key for item in paid} <= set(WORKERS[:50])
    assert sum(item.zero_reason is ZeroReason.DUPLICATE for item in record.body.updates) >= 50
    assert list_problems(pool.genesis_json, [record]) == []
