"""One round of a calibrated model, without any pool around it."""

from dataclasses import dataclass
from functools import cache, cached_property
from pathlib import Path

import numpy as np

from hearthline.model.calibration import calibrate_model
from hearthline.model.network import Network, set_thread_count
from hearthline.model.presets import PRESETS, get_preset_directory
from hearthline.model.scorer import RoundScorer
from hearthline.model.standard_library import list_pool_files
from hearthline.model.training import compute_proof, train_update
from hearthline.pool.training_set import TrainingSet
from hearthline.protocol.arithmetic.tensors import encode_update
from hearthline.protocol.crypto import hash_tagged
from hearthline.protocol.genesis import ModelSpec
from hearthline.protocol.records import RoundChallenge
from hearthline.protocol.sampling import compute_shard
from hearthline.protocol.scoring.credit import judge_update
from hearthline.protocol.scoring.measurements import Reference, ScoringConfig
from hearthline.protocol.scoring.rules import compute_rules

SHARD_SEED = hash_tagged("test-shard")
SHARD_NONCE = 1


def build_key(index):
    return hash_tagged("test-worker", index)


@dataclass
class ScoringRound:
    """An update is a (worker, sequence count, shard nonce, file) tuple for `measure_updates`."""

    base_directory: Path
    spec: ModelSpec
    adapter: np.ndarray
    reference: Reference
    training_tokens: np.ndarray
    batch: np.ndarray

    @cached_property
    def network(self):
        return Network(self.spec, self.base_directory)

    def build_rules(self, mode="bounded", update_count=350):
        return compute_rules(
            ScoringConfig(mode=mode),
            self.reference,
            sequence_length=self.spec.sequence_length,
            batch_sequence_count=self.spec.batch_sequence_count,
            shard_sequence_count=self.spec.shard_sequence_count,
            updates_per_validator=update_count,
        )

    def build_scorer(self, rules):
        challenge = RoundChallenge(hash_tagged("test-round"), rules)
        training_set = TrainingSet([self.training_tokens])
        return RoundScorer(
            self.network, self.adapter, self.batch, challenge, SHARD_SEED, training_set
        )

    def get_shard(self, key, sequence_count=None):
        count = sequence_count or self.spec.shard_sequence_count
        return self.training_tokens[
            compute_shard(SHARD_SEED, key, SHARD_NONCE, count, len(self.training_tokens))
        ]

    def train_shard(self, key, should_stop=None):
        tokens, max_norm = self.get_shard(key), self.reference.max_update_norm
        return train_update(
            self.network, self.adapter, tokens, SHARD_SEED, key, max_norm, should_stop
        )

    def compute_proof(self, key, tokens):
        return compute_proof(self.network, self.adapter, tokens, SHARD_SEED, key)

    def build_update(self, key, values, proof):
        return key, len(proof), SHARD_NONCE, encode_update(self.spec, values, proof)

    def judge_updates(self, updates, mode="bounded", update_count=350):
        """Return the zero reason of each update, or None if it is paid."""
        rules = self.build_rules(mode, update_count)
        measurements = self.build_scorer(rules).measure_updates(updates)
        return [
            judge_update(rules, measurement, update[1], False)[1]
            for update, measurement in zip(updates, measurements, strict=True)
        ]


def calibrate_round(base_directory, options):
    """Return round 1 of a byte-level model on the standard library."""
    set_thread_count(1)
    text = np.frombuffer(b"".join(path.read_bytes() for path in list_pool_files()), np.uint8)
    windows = np.lib.stride_tricks.sliding_window_view(text, options.sequence_length)
    rows = windows[np.random.default_rng(0).integers(len(windows), size=4096)].astype(np.int32)
    batch, tokens = np.split(rows, [options.batch_sequence_count])
    result = calibrate_model(base_directory, tokens, options, name="test", base_files={})
    return ScoringRound(
        base_directory, result.spec, result.adapter, result.reference, tokens, batch
    )


@cache
def get_tiny_round():
    return calibrate_round(get_preset_directory("tiny"), PRESETS["tiny"])


@cache
def train_tiny_worker(index):
    """Return the key, values and proof of an honest worker of the tiny round."""
    return build_key(index), *get_tiny_round().train_shard(build_key(index))
