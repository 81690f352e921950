"""Measures how well an update that was trained in a private order can be predicted."""

import argparse
from pathlib import Path

import numpy as np

from hearthline.client.assets import link_base_directory
from hearthline.model.network import Network
from hearthline.model.training import train_difference
from hearthline.pool.directory import PoolDirectory
from hearthline.pool.training_set import map_training_tokens
from hearthline.protocol.tensors import decode_model


def measure_cosines(pool, round_count):
    genesis, directory, random = pool.genesis, pool.public_directory, np.random.default_rng(0)
    spec = genesis.model
    network = Network(spec, link_base_directory(spec, directory))
    adapter = decode_model(spec, (directory / genesis.initial_model.digest).read_bytes())
    tokens = map_training_tokens(directory, genesis.data, spec.sequence_length)
    for number in range(1, round_count + 1):
        shard = random.choice(tokens, spec.shard_sequence_count)
        left, right = (train_difference(network, adapter, random.permutation(shard)) for _ in "ab")
        cosine = left @ right / np.linalg.norm(left) / np.linalg.norm(right)
        print(f"round {number}: one guess {cosine:.2f}, mean of all orders {cosine**0.5:.2f}")
        adapter = adapter + (left + right) / 2


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("pool_directory", type=Path)
    parser.add_argument("--round-count", type=int, default=4)
    options = parser.parse_args()
    measure_cosines(PoolDirectory(options.pool_directory), options.round_count)
