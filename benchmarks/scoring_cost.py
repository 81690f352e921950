"""Measure one validator's evaluations and CPU time per round, on one thread.

python -m benchmarks.scoring_cost
"""

import itertools
import time

import torch

from benchmarks.scoring_setup import build_parser, build_settings, start_study
from hearthline.bench.study.rounds import StudyRound
from hearthline.bench.study.settings import Cohort
from hearthline.model.adapter import dequantize_update
from hearthline.model.layers import multiply_transposed
from hearthline.protocol.arithmetic.tensors import decode_update
from hearthline.protocol.crypto import hash_tagged
from hearthline.protocol.sampling import compute_shard


def run_scorer(pool, state, submissions, mode, update_count):
    """Score under distinct keys, and return the CPU seconds spent after the updates arrive."""
    scorer = StudyRound(
        pool, state, build_settings(mode, updates_per_validator=update_count)
    ).scorer
    updates = [
        (hash_tagged("cost", index), submission.sequence_count, 0, submission.data)
        for index, submission in zip(range(update_count), itertools.cycle(submissions))
    ]
    scorer.prepare_challenges([update[:3] for update in updates])
    start_s = time.process_time()
    scorer.measure_updates(updates)
    return time.process_time() - start_s


def run_templar_restatement(pool, state, submissions, _mode, update_count):
    """Our re-statement of Templar's method, not its code: three full passes per update.

    They measure the worker's own data before and after the update, and random data after it. The
    batch size, precision and model code are the same as for the other scorers.
    """
    network, batch = pool.network, pool.get_batches(state.round_number)[0]
    network.compute_loss(state.adapter, batch)
    start_s = time.process_time()
    for submission in itertools.islice(itertools.cycle(submissions), update_count):
        values, _ = decode_update(network.spec, submission.sequence_count, submission.data)
        moved = state.adapter + dequantize_update(network.spec, values)
        shard = compute_shard("", submission.key, 0, len(batch), pool.training_set.sequence_count)
        own_batch = pool.training_set.get_sequences(shard)
        for adapter, tokens in ((state.adapter, own_batch), (moved, own_batch), (moved, batch)):
            network.compute_loss(adapter, tokens)
    return time.process_time() - start_s


def measure_peak_flops():
    """Return the rate of a matrix product that fits the cache."""
    left, right = torch.randn(256, 256), torch.randn(512, 256)
    multiply_transposed(left, right)
    start_s = time.process_time()
    for _ in range(1000):
        multiply_transposed(left, right)
    return 2000 * len(left) * right.numel() / (time.process_time() - start_s)


def main():
    parser = build_parser(__doc__)
    parser.add_argument("--updates", type=int, nargs="*", default=[84, 875, 1750])
    arguments = parser.parse_args()
    pool, state = start_study(arguments)
    study_round = StudyRound(pool, state, build_settings())
    submissions = list(study_round.generate_submissions(Cohort("honest", 8), 0))
    runs = [(run_scorer, "bounded", 350), (run_templar_restatement, "Templar re-statement", 12)] * 3
    runs += [(run_scorer, "bounded", update_count) for update_count in arguments.updates]
    for run, mode, update_count in [*runs, (run_scorer, "exact", 84)]:
        pool.network.token_count, start_s = 0, time.process_time()
        arrival_s = run(pool, state, submissions, mode, update_count)
        cpu_s = time.process_time() - start_s
        print(
            f"{mode}, {update_count} updates:",
            f"{pool.network.token_count / pool.network.spec.batch_token_count:.1f} evaluations,",
            f"{update_count * len(submissions[0].data) / 1e6:.0f} MB, {cpu_s:.1f} CPU s,",
            f"{update_count / cpu_s:.2f} updates per CPU s,",
            f"{1000 * arrival_s / update_count:.1f} ms per update after arrival",
            f"(peak {measure_peak_flops() / 1e9:.0f} GFLOP/s)",
            flush=True,
        )


if __name__ == "__main__":
    main()
