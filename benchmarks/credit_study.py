"""Rank correlation of credit and pay with each honest update's true effect.

The true effect is the loss drop on unused text, at the size at which the update is merged.
"""

import numpy as np

from benchmarks.scoring_setup import build_parser, start_study
from devtools.study.rounds import StudyRound
from devtools.study.settings import Cohort, StudySettings, build_honest_cohorts, merge_by_mean
from hearthline.model.adapter import dequantize_update

UNMEASURED_KEY_COUNT = 8


def compute_spearman(left, right):
    """Return the rank correlation. Equal values share their mean rank."""

    def compute_ranks(values):
        ordered = np.sort(values)
        return ordered.searchsorted(values) + ordered.searchsorted(values, "right")

    return np.nan_to_num(np.corrcoef(compute_ranks(left), compute_ranks(right))[0, 1])


def measure_round(pool, state, arguments):
    """Print the round's correlations, and return the next state."""
    network, accepted = pool.network, []

    def record_updates(updates):
        accepted[:] = updates
        return merge_by_mean(updates)

    settings = StudySettings(
        merge_updates=record_updates, checks_honest_rows=False, process_count=arguments.processes
    )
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
    return next_state


def main():
    parser = build_parser(__doc__)
    parser.add_argument("--keys", type=int, default=18, help="that train full shards")
    parser.add_argument("--partial-keys", type=int, default=6, help="that train 1/2, 1/4 or 1/8")
    parser.add_argument("--rounds", type=int, nargs="+", default=[1, 2, 3, 4, 8, 16, 30, 31])
    parser.add_argument("--test-sequences", type=int, default=2048)
    arguments = parser.parse_args()
    pool, state = start_study(arguments)
    settings = StudySettings(checks_honest_rows=False, process_count=arguments.processes)
    while state.round_number <= max(arguments.rounds):
        if state.round_number in arguments.rounds:
            state = measure_round(pool, state, arguments)
        else:
            cohorts = build_honest_cohorts(UNMEASURED_KEY_COUNT)
            state, _ = StudyRound(pool, state, settings).run_cohorts(cohorts)


if __name__ == "__main__":
    main()
