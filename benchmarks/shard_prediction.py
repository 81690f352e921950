"""Cosines between updates that one key trains under different shard nonces, in round 1."""

import argparse

import numpy as np

from hearthline.model.presets import PRESETS, get_preset_directory
from hearthline.model.training import train_difference
from hearthline.protocol.sampling import compute_shard
from tests.support.scoring import SHARD_SEED, build_key, calibrate_round

NONCE_COUNT = 24


def measure_cosines(round_, sequence_count):
    """Return the largest cosine of an update with another, and with the mean of all others."""
    tokens, updates = round_.training_tokens, []
    for nonce in range(NONCE_COUNT):
        shard = compute_shard(SHARD_SEED, build_key(0), nonce, sequence_count, len(tokens))
        updates.append(train_difference(round_.network, round_.adapter, tokens[shard]))
    updates /= np.linalg.norm(updates, axis=1, keepdims=True)
    means = updates.sum(0) - updates
    means /= np.linalg.norm(means, axis=1, keepdims=True)
    return np.triu(updates @ updates.T, 1).max(), (updates * means).sum(1).max()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("model", choices=PRESETS)
    model = parser.parse_args().model
    scoring_round = calibrate_round(get_preset_directory(model), PRESETS[model])
    for count in (scoring_round.spec.training_batch_size, scoring_round.spec.shard_sequence_count):
        pair_cosine, mean_cosine = measure_cosines(scoring_round, count)
        print(f"{count} sequences: best guess {pair_cosine:.2f}, mean of guesses {mean_cosine:.2f}")
