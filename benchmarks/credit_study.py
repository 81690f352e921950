"""Rank correlation of credit and pay with each honest update's true effect.

The true effect is the loss drop on unused text, at the size at which the update is merged.
"""

from functools import partial

import numpy as np

from benchmarks.scoring_setup import (
    build_parser,
    build_recording_settings,
    run_sampled_rounds,
    start_study,
)
from devtools.study.rounds import StudyRound
from devtools.study.settings import Cohort, build_honest_cohorts
from hearthline.model.adapter import dequantize_update
from hearthline.model.scorer import compute_gain_gradient

UNMEASURED_KEY_COUNT = 8


def compute_spearman(left, right):
    """Return the rank correlation. Equal values share their mean rank."""

    def compute_ranks(values):
        ordered = np.sort(values)
        return ordered.searchsorted(values) + ordered.searchsorted(values, "right")

    return np.nan_to_num(np.corrcoef(compute_ranks(left), compute_ranks(right))[0, 1])


def estimate_gains(pool, state, updates, batch_counts):
    """Yield other estimates of the gains of `updates`, with their names."""
    network, rows = pool.network, pool.training_set
    updates = np.array([dequantize_update(network.spec, item) for item in updates])
    yield "the other updates' mean", np.sum(updates * (updates.sum(axis=0) - updates), axis=1)
    size = network.spec.batch_sequence_count
    order = np.random.default_rng(state.round_number).permutation(rows.sequence_count)
    gains = np.zeros(len(updates))
    for count in range(1, max(batch_counts) + 1):
        tokens = rows.get_sequences(order[(count - 1) * size : count * size])
        gains = gains - updates @ compute_gain_gradient(network, state.adapter, tokens)
        if count in batch_counts:
            yield f"{count} training batches", gains


def measure_round(pool, arguments, state):
    """Print the round's correlations, and return the next state."""
    network = pool.network
    accepted, settings = build_recording_settings(arguments)
    cohorts = [
        *build_honest_cohorts(arguments.keys),
        Cohort("slow", arguments.partial_keys, is_vetted=True),
    ]
    next_state, outcome = StudyRound(pool, state, settings).run_cohorts(cohorts)
    step = outcome.step or min(outcome.procedure.step_candidates)
    size = np.float32(step / 1000 * (1 + outcome.procedure.momentum / 1000) / len(accepted))
    tokens = pool.test_tokens[: arguments.test_sequences]
    adapters = (state.adapter + size * dequantize_update(network.spec, x) for x, _ in accepted)
    drops = np.array([-network.compute_loss(adapter, tokens) for adapter in adapters])
    credits = np.array([item.credit for _, item in accepted])
    amounts = [item.reward + item.deferred_reward for _, item in accepted]
    is_full = np.array([item.cohort != "slow" for _, item in accepted])
    print(
        f"round {outcome.round_number}: {len(accepted)} merged,",
        f"credit {compute_spearman(drops, credits):.2f},",
        f"pay {compute_spearman(drops, amounts):.2f},",
        f"credit of full shards {compute_spearman(drops[is_full], credits[is_full]):.2f}",
        flush=True,
    )
    if arguments.training_batches:
        drops, full_updates = drops[is_full], [x for x, item in accepted if item.cohort != "slow"]
        effects = drops + network.compute_loss(state.adapter, tokens)
        print(f"  the true effects vary by {effects.std() / effects.mean():.0%}")
        for name, gains in estimate_gains(pool, state, full_updates, arguments.training_batches):
            print(f"  {name}: {compute_spearman(drops, gains):.2f}", flush=True)
    return next_state


def main():
    parser = build_parser(__doc__)
    parser.add_argument("--keys", type=int, default=18, help="that train full shards")
    parser.add_argument("--partial-keys", type=int, default=6, help="that train 1/2, 1/4 or 1/8")
    parser.add_argument("--rounds", type=int, nargs="+", default=[1, 2, 3, 4, 8, 16, 30, 31])
    parser.add_argument("--test-sequences", type=int, default=2048)
    parser.add_argument("--training-batches", type=int, nargs="*", help="per compared gradient")
    arguments = parser.parse_args()
    pool, state = start_study(arguments)
    measure = partial(measure_round, pool, arguments)
    run_sampled_rounds(pool, state, arguments, measure, UNMEASURED_KEY_COUNT)


if __name__ == "__main__":
    main()
