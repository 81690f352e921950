"""How well the gains of whole updates and of their previews rank honest updates.

The true gain is that on up to 64 held-out batches which no round uses. Previews need an update of
at least 1 MiB: pass `--model stand-in`, or a larger rank in `--options`.
"""

import dataclasses
from functools import partial

import numpy as np
from msgspec.structs import replace

from benchmarks.credit_study import compute_spearman
from benchmarks.scoring_setup import (
    build_parser,
    build_recording_settings,
    run_sampled_rounds,
    start_study,
)
from devtools.study.rounds import StudyRound
from devtools.study.settings import build_honest_cohorts
from hearthline.protocol.arithmetic.preview_codec import (
    compute_product,
    decode_preview,
    encode_preview,
    fold_vector,
)
from hearthline.protocol.arithmetic.previews import PreviewFormat
from hearthline.protocol.crypto import hash_tagged

UNMEASURED_KEY_COUNT = 4


def estimate_products(seed, preview_format, updates, gradient):
    """Return the product of `gradient` with the preview of each of `updates`."""
    count, row_gains = len(gradient), np.empty(0, np.int32)
    if preview_format is PreviewFormat.FOLDED:
        gradient = fold_vector(seed, gradient)
    files = (encode_preview(seed, preview_format, values, row_gains) for values in updates)
    return [compute_product(decode_preview(preview_format, count, x)[0], gradient) for x in files]


def measure_round(pool, arguments, state):
    """Print the round's errors and correlations, and return the next state."""
    accepted, settings = build_recording_settings(arguments, measures_test_gain=True)
    round_ = StudyRound(pool, state, settings)
    next_state, _ = round_.run_cohorts(build_honest_cohorts(arguments.keys))
    updates, gradient = [values for values, _ in accepted], -round_.gradient
    true_gains = np.array([item.test_gain for _, item in accepted])
    exact = np.array([compute_product(values, gradient) for values in updates], float)
    held_out_error = np.std(exact / exact.mean() - true_gains / true_gains.mean())
    print(
        f"round {state.round_number}: {len(updates)} updates; held-out error {held_out_error:.1%},",
        f"rank correlation {compute_spearman(true_gains, exact):.2f}",
    )
    seeds = [hash_tagged("preview-error", index) for index in range(arguments.seed_count)]
    for item in PreviewFormat:
        estimates = np.array([estimate_products(seed, item, updates, gradient) for seed in seeds])
        errors = (estimates - exact) / exact.mean()
        correlations = [compute_spearman(true_gains, row) for row in estimates]
        print(
            f"  {item.name.lower()}: error {errors.std():.1%}, bias {errors.mean():+.2%},",
            f"rank correlation {np.mean(correlations):.2f}, least {min(correlations):.2f}",
            flush=True,
        )
    return next_state


def main():
    parser = build_parser(__doc__)
    parser.add_argument("--keys", type=int, default=24)
    parser.add_argument("--rounds", type=int, nargs="+", default=[1, 8, 24])
    parser.add_argument("--seed-count", type=int, default=20, help="of previews per update")
    arguments = parser.parse_args()
    pool, state = start_study(arguments)
    scoring = replace(pool.parameters.scoring, gradient_batch_count=2)
    fast_pool = dataclasses.replace(pool, parameters=replace(pool.parameters, scoring=scoring))
    measure = partial(measure_round, pool, arguments)
    run_sampled_rounds(fast_pool, state, arguments, measure, UNMEASURED_KEY_COUNT)


if __name__ == "__main__":
    main()
