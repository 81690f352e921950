"""Measures updates that are crafted to split validators, under different CPU settings."""

import dataclasses
import os
import pickle
import subprocess
import sys
from pathlib import Path

import numpy as np

from hearthline.model.adapter import quantize_update
from hearthline.model.network import set_thread_count
from hearthline.protocol.scoring.measurements import Measurement
from hearthline.protocol.scoring.rules import compute_loss_tolerance
from tests.support.scoring import build_key

# (thread count, instruction set limits of PyTorch, oneDNN and MKL)
CPU_SETTINGS = [
    (3, {"ATEN_CPU_CAPABILITY": "avx2", "ONEDNN_MAX_CPU_ISA": "AVX2"}),
    (
        2,
        {"ATEN_CPU_CAPABILITY": "default", "ONEDNN_MAX_CPU_ISA": "SSE41", "MKL_CBWR": "COMPATIBLE"},
    ),
]


def build_extreme_updates(scoring_round):
    """Return updates at the edges of every clamp, and ones whose terms cancel or vanish."""
    key, rng = build_key(0), np.random.default_rng(0)
    honest, proof = scoring_round.train_shard(key)
    gradient = scoring_round.network.compute_gradient(scoring_round.adapter, scoring_round.batch)
    order = np.abs(gradient).argsort().argsort()
    directions = [
        honest,
        honest - gradient * (honest @ gradient) / (gradient @ gradient),
        gradient,
        -gradient,
        np.sign(gradient),
        gradient * rng.choice([-1, 1], len(gradient)),
        order < 100,
        order == len(order) - 1,
        scoring_round.adapter,
    ]
    proofs = [proof, rng.integers(256, size=proof.shape, dtype=np.uint8)]
    updates = []
    for index, direction in enumerate(directions):
        for fraction in (1e-4, 0.02, 0.1, 0.25, 0.5, 1.0):
            norm = int(fraction * scoring_round.reference.max_update_norm)
            values = quantize_update(scoring_round.spec, 1e9 * np.float32(direction), norm)
            updates.append(scoring_round.build_update(key, values, proofs[index % 2]))
    return updates


def measure_updates(scoring_round, rule_sets, updates):
    rows = [scoring_round.build_scorer(rules).measure_updates(updates) for rules in rule_sets]
    return rows, scoring_round.network.compute_loss(scoring_round.adapter, scoring_round.batch)


def measure_spread(scoring_round, rule_sets):
    """Return the largest difference between CPU settings by field, as a share of its tolerance."""
    job = dataclasses.replace(scoring_round), rule_sets, build_extreme_updates(scoring_round)
    encoded_job = pickle.dumps(job)
    results = [measure_updates(*job)]
    for thread_count, variables in CPU_SETTINGS:
        output = subprocess.check_output(
            [sys.executable, "-m", "tests.support.numerics", str(thread_count)],
            input=encoded_job,
            env=os.environ | variables | {"OMP_WAIT_POLICY": "PASSIVE"},
            cwd=Path(__file__).parents[2],
        )
        results.append(pickle.loads(output))
    rows, losses = zip(*results, strict=True)
    tolerances = np.maximum(1, [rules.tolerance for rules in rule_sets])
    shares = (np.ptp(rows, axis=0).max(axis=1) / tolerances).max(axis=0).tolist()
    spread = dict(zip(Measurement._fields, shares, strict=True))
    loss_tolerance = compute_loss_tolerance(scoring_round.reference, scoring_round.batch.size)
    return spread | {"loss": int(np.ptp(losses)) / loss_tolerance}


if __name__ == "__main__":
    set_thread_count(int(sys.argv[1]))
    pickle.dump(measure_updates(*pickle.load(sys.stdin.buffer)), sys.stdout.buffer)
