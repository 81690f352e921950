"""Rank correlation of credit, and of other estimates, with each honest update's true effect.

The true effect is the loss drop on unused text, at the size at which the update is merged.
"""

import numpy as np

from benchmarks.scoring_setup import build_parser, start_study
from benchmarks.scoring_study import compute_spearman
from devtools.study.rounds import StudyRound
from devtools.study.settings import StudySettings, build_honest_cohorts, merge_by_mean
from hearthline.model.adapter import dequantize_update
from hearthline.model.scorer import compute_gain_gradient
from hearthline.protocol.crypto import derive_seed


def measure_round(pool, state, arguments):
    """Return the next state, and the correlation of each estimate."""
    network, accepted = pool.network, []

    def record_updates(updates):
        accepted[:] = updates
        return merge_by_mean(updates)

    def compute_drops(tokens):
        return [-network.compute_loss(state.adapter + size * item, tokens) for item in vectors]

    settings = StudySettings(
        merge_updates=record_updates,
        checks_honest_rows=False,
        measures_test_gain=True,
        process_count=arguments.processes,
    )
    cohorts = build_honest_cohorts(arguments.keys)
    next_state, outcome = StudyRound(pool, state, settings).run_cohorts(cohorts)
    step = outcome.step or min(outcome.procedure.step_candidates)
    size = np.float32(step / 1000 * (1 + outcome.procedure.momentum / 1000) / len(accepted))
    vectors = [dequantize_update(network.spec, values) for values, _ in accepted]
    updates = [update for _, update in accepted]
    seed = derive_seed(pool.secret, "round", state.round_number)
    count = outcome.rules.gradient_batch_count
    batches = pool.draw_batches(seed, 1 + 4 * count)[1:]
    gradient = sum(compute_gain_gradient(network, state.adapter, batch) for batch in batches)
    estimates = {
        "credit": [item.credit for item in updates],
        "with curvature": [
            item.measurement.gain - size * item.measurement.divergence for item in updates
        ],
        "exact loss on the batches": compute_drops(np.concatenate(batches[:count])),
        "four times the batches": [-gradient @ item for item in vectors],
        "first order on the unused text": [item.test_gain for item in updates],
    }
    drops = compute_drops(pool.test_tokens)
    return next_state, {name: compute_spearman(drops, item) for name, item in estimates.items()}


def main():
    parser = build_parser(__doc__)
    parser.add_argument("--keys", type=int, default=24)
    parser.add_argument("--rounds", type=int, default=8)
    arguments = parser.parse_args()
    pool, state = start_study(arguments)
    print(f"{len(pool.held_out_tokens)} held-out and {len(pool.test_tokens)} unused sequences")
    results = []
    for _ in range(arguments.rounds):
        state, correlations = measure_round(pool, state, arguments)
        results.append(correlations)
    for name in results[0]:
        values = [result[name] for result in results]
        print(f"{name}: mean {np.mean(values):.2f}, by round", *(f"{x:.2f}" for x in values))


if __name__ == "__main__":
    main()
