"""What a worker gains by moving its honest update a relative distance along a gradient.

The gradient is of `--rows` training sequences, and its cost is ignored, since keys can share it.
"""

import numpy as np

from benchmarks.scoring_setup import build_parser, start_study
from devtools.study.rounds import StudyRound
from devtools.study.settings import Cohort, StudySettings, build_honest_cohorts
from hearthline.bench.workers.toolkit import draw_training_tokens, get_shard_tokens
from hearthline.model.adapter import dequantize_update
from hearthline.model.scorer import compute_gain_gradient
from hearthline.protocol.arithmetic.sketch import compute_sketch, is_sketch_close
from hearthline.protocol.scoring.credit import smooth_gain
from hearthline.protocol.scoring.measurements import LOSS_SCALE

TOLERANCE_SHARES = (0.25, 0.5, 0.6, 0.75, 1.0)
SKETCH_COUNT = 50  # per update


def build_offset(gradient, distance):
    """Return the integer vector of norm `distance` that lowers the loss most."""
    low, high = 0.0, 1e3 * distance / np.linalg.norm(gradient)
    for _ in range(40):
        scale = (low + high) / 2
        is_short = np.linalg.norm(np.round(scale * gradient)) <= distance
        low, high = (scale, high) if is_short else (low, scale)
    return -np.round(low * gradient).astype(np.int16)


def measure_round(study_round, tolerance, row_count):
    """Return the relative credit and the share of passed audits for each of TOLERANCE_SHARES."""
    context = study_round.build_context(Cohort("honest", 4))
    batches = np.array_split(draw_training_tokens(context, row_count), -(-row_count // 64))
    gradient = sum(
        compute_gain_gradient(context.network, context.adapter, item) for item in batches
    )

    def compute_credit(values):
        gain = -float(study_round.test_gradient @ dequantize_update(context.spec, values))
        return smooth_gain(round(gain * LOSS_SCALE), study_round.rules.gain_margin)

    honest_credit, totals = 0, np.zeros((2, len(TOLERANCE_SHARES)))
    for key in context.keys:
        values = study_round.trainer.train_shard(get_shard_tokens(context, key)).values
        honest_credit += compute_credit(values)
        for index, share in enumerate(TOLERANCE_SHARES):
            moved = values + build_offset(gradient, share * tolerance * np.linalg.norm(values))
            seeds = (context.rng.bytes(32).hex() for _ in range(SKETCH_COUNT))
            pass_count = sum(
                is_sketch_close(
                    compute_sketch(seed, moved), compute_sketch(seed, values), tolerance
                )
                for seed in seeds
            )
            totals[:, index] += compute_credit(moved), pass_count
    return totals[0] / honest_credit, totals[1] / SKETCH_COUNT / len(context.keys)


def main():
    parser = build_parser(__doc__)
    parser.add_argument("--rounds", type=int, nargs="+", default=[1, 3, 10, 30, 60])
    parser.add_argument("--rows", type=int, default=1024)
    parser.add_argument("--tolerance", type=float, help="default: that of a new pool")
    arguments = parser.parse_args()
    pool, state = start_study(arguments)
    tolerance = arguments.tolerance or pool.parameters.audit_tolerance
    print(f"extra credit / passed audits at {TOLERANCE_SHARES} of audit_tolerance {tolerance}")
    for number in range(1, max(arguments.rounds) + 1):
        is_measured = number in arguments.rounds
        settings = StudySettings(checks_honest_rows=False, measures_test_gain=is_measured)
        study_round = StudyRound(pool, state, settings)
        if is_measured:
            columns = zip(*measure_round(study_round, tolerance, arguments.rows), strict=True)
            cells = (f"{ratio - 1:+.2%} / {pass_share:.1%}" for ratio, pass_share in columns)
            print(f"round {number}:", *cells, sep="  ", flush=True)
        state, _ = study_round.run_cohorts(build_honest_cohorts(8))


if __name__ == "__main__":
    main()
