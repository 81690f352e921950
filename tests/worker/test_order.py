"""The standard worker's private training order."""

import threading

import numpy as np
import pytest

from hearthline.client.assets import link_base_directory
from hearthline.model.network import Network
from hearthline.model.training import train_update
from hearthline.pool.training_set import map_training_tokens
from hearthline.protocol.records import RoundOpening
from hearthline.protocol.tensors import decode_model
from hearthline.worker.monitoring import WorkerMonitor
from hearthline.worker.node import _train_until_deadline
from hearthline.worker.round import StepTimer, TrainingRound
from tests.support.pools import create_tiny_pool

KEY = SEED = "0" * 64


@pytest.fixture(scope="module")
def inputs(tmp_path_factory):
    pool = create_tiny_pool(tmp_path_factory.mktemp("pool"), secret=bytes(range(32)))
    genesis, spec, directory = pool.genesis, pool.genesis.model, pool.public_directory
    adapter = decode_model(spec, (directory / genesis.initial_model.digest).read_bytes())
    tokens = map_training_tokens(directory, genesis.data, spec.sequence_length)
    shard = np.random.default_rng(0).choice(tokens, spec.shard_sequence_count)
    opening = RoundOpening(
        1, SEED, genesis.initial_model, SEED, SEED, (), (), genesis.parameters, genesis.reference
    )
    network = Network(spec, link_base_directory(spec, directory))
    prediction = train_update(network, adapter, shard, SEED, KEY, genesis.reference.max_update_norm)
    return network, TrainingRound(spec, opening, KEY, adapter, shard, float("inf")), prediction


def train_worker(inputs):
    """Return the worker's update and proof, after checking that the proof is in shard order."""
    network, training_round, (_, expected_proof) = inputs
    values, proof = _train_until_deadline(
        network, training_round, WorkerMonitor(), threading.Event()
    )
    differing_bits = np.unpackbits(proof ^ expected_proof[: len(proof)], axis=1)
    assert differing_bits.mean(axis=1).max() < 0.25
    return values, proof


def test_update_is_no_duplicate_of_a_prediction_from_the_public_shard(inputs):
    predicted_values, predicted_proof = inputs[2]
    updates = [train_worker(inputs) for _ in range(3)]
    assert all(len(proof) == len(predicted_proof) for _, proof in updates)
    assert np.mean([np.corrcoef(values, predicted_values)[0, 1] for values, _ in updates]) < 0.9


@pytest.mark.parametrize("step_limit", [1, 3, 7])
def test_slow_worker_loses_less_than_one_batch_of_its_prefix(inputs, monkeypatch, step_limit):
    timer = StepTimer(stop_time_s=step_limit + 1, clock=iter(range(100)).__next__)
    monkeypatch.setattr("hearthline.worker.node.StepTimer", lambda _: timer)
    batch_size = inputs[0].spec.training_batch_size
    assert batch_size * (step_limit - 1) < len(train_worker(inputs)[1]) <= batch_size * step_limit
