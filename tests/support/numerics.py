"""Measures updates that are crafted to split validators, under different CPU settings."""

import dataclasses
import os
import pickle
import subprocess
import sys
from pathlib import Path

import numpy as np

from devtools.study.rounds import StudyRound
from devtools.study.scorer import RoundScorer
from devtools.study.settings import Cohort, StudySettings
from hearthline.bench.workers.behavior import load_behavior
from hearthline.model.adapter import quantize_update
from hearthline.model.kernels import set_thread_count
from hearthline.model.scorer import compute_batch_gradient
from hearthline.protocol.arithmetic.tensors import decode_update, encode_update
from hearthline.protocol.crypto import hash_tagged
from hearthline.protocol.scoring.measurements import Measurement, RowCheck
from hearthline.protocol.scoring.rules import compute_loss_tolerance
from hearthline.protocol.shards import Shard

# (thread count, instruction set limits of PyTorch, oneDNN and MKL)
CPU_SETTINGS = [
    (3, {"ONEDNN_MAX_CPU_ISA": "ALL", "MKL_CBWR": "AUTO"}),
    (
        2,
        {"ATEN_CPU_CAPABILITY": "default", "ONEDNN_MAX_CPU_ISA": "SSE41", "MKL_CBWR": "COMPATIBLE"},
    ),
]


def build_extreme_updates(scoring_round, submission):
    """Return update files at the edges of every clamp, and ones whose terms cancel or vanish."""
    rng = np.random.default_rng(0)
    honest, row_gains = decode_update(
        scoring_round.spec, submission.sequence_count, submission.data
    )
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
    updates = [submission.data]
    for direction in directions:
        for fraction in (1e-4, 0.02, 0.1, 0.25, 0.5, 1.0):
            norm = int(fraction * scoring_round.configuration.reference.max_update_norm)
            values = quantize_update(scoring_round.spec, 1e9 * np.float32(direction), norm)
            updates.append(encode_update(scoring_round.spec, values, row_gains))
    return updates


def measure_updates(scoring_round, opening, challenge, gradient, shard, updates):
    network, adapter, batch = scoring_round.network, scoring_round.adapter, scoring_round.batch
    read_rows = scoring_round.pool.training_set.get_sequences
    scorer = RoundScorer(network, opening, adapter, challenge, batch, gradient, read_rows)
    rows = []
    for index, data in enumerate(updates):
        own_shard = Shard(seed := hash_tagged("case", index), shard.seed, shard.sequence_count)
        rows.append(
            scorer.measure_update(own_shard, data) + scorer.check_rows(own_shard, data, seed)
        )
    batch_gradient = compute_batch_gradient(network, adapter, batch, challenge.rules)
    return rows, network.compute_loss(adapter, batch), batch_gradient.astype(float)


def measure_spread(scoring_round):
    """Return the largest difference between CPU settings by field, as a share of its tolerance."""
    study_round = StudyRound(scoring_round.pool, scoring_round.state, StudySettings())
    (submission,) = load_behavior("honest")(study_round.build_context(Cohort("honest", 1)))
    opening, rules = study_round.opening, study_round.rules
    job = (
        dataclasses.replace(scoring_round),
        opening,
        study_round.challenge,
        study_round.gradient,
        study_round.get_shard(submission),
        build_extreme_updates(scoring_round, submission),
    )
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
    rows, losses, gradients = zip(*results, strict=True)
    shares = np.ptp(rows, axis=0).max(axis=0) / np.maximum(1, rules.tolerance + rules.row_tolerance)
    loss_tolerance = compute_loss_tolerance(opening.reference, scoring_round.batch.size)
    distance = np.linalg.norm(np.ptp(gradients, axis=0)) / np.linalg.norm(gradients[0])
    return dict(zip(Measurement._fields + RowCheck._fields, shares.tolist(), strict=True)) | {
        "loss": int(np.ptp(losses)) / loss_tolerance,
        "gradient": distance / rules.gradient_tolerance,
    }


if __name__ == "__main__":
    set_thread_count(int(sys.argv[1]))
    pickle.dump(measure_updates(*pickle.load(sys.stdin.buffer)), sys.stdout.buffer)
