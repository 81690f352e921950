"""Compare bounded with exact scoring on the same honest updates, round by round.

python -m benchmarks.scoring_accuracy --rounds 20 --processes 8
"""

from collections import Counter

import numpy as np

from benchmarks.scoring_setup import build_parser, build_settings, compute_spearman, start_study
from hearthline.bench.study.parallel import map_forked
from hearthline.bench.study.rounds import StudyRound
from hearthline.bench.study.settings import build_honest_cohorts


def run_both_modes(pool, state, arguments):
    """Return the state after the bounded round, and the update outcomes of each mode."""
    fields = {"updates_per_validator": arguments.updates, "process_count": arguments.processes}
    bounded = StudyRound(pool, state, build_settings("bounded", **fields))
    exact = StudyRound(pool, state, build_settings("exact", **fields))
    cohorts = build_honest_cohorts(arguments.workers)
    jobs = [(cohort, index) for cohort in cohorts for index in range(cohort.owner_count)]
    trained = map_forked(
        lambda job: list(bounded.generate_submissions(*job)), jobs, arguments.processes
    )
    for study_round in (bounded, exact):
        study_round.generate_submissions = lambda *job: trained[jobs.index(job)]
    state, outcome = bounded.run_cohorts(cohorts)
    return state, outcome.updates, exact.run_cohorts(cohorts)[1].updates


def main():
    parser = build_parser(__doc__)
    parser.add_argument("--rounds", type=int, default=20)
    parser.add_argument("--workers", type=int, default=24)
    parser.add_argument("--updates", type=int, default=350, help="per validator; sets the slice")
    arguments = parser.parse_args()
    pool, state = start_study(arguments)
    correlations, payments = [], []
    for _ in range(arguments.rounds):
        reference = state.reference
        state, bounded, exact = run_both_modes(pool, state, arguments)
        scores = np.array([[row.measurement.score for row in rows] for rows in (bounded, exact)])
        paid = [left.credit > 0 for left, right in zip(bounded, exact, strict=True) if right.credit]
        correlations.append(compute_spearman(*scores))
        payments += paid
        measurements = [row.measurement for row in bounded]
        print(
            f"round {state.round_number - 1}: Spearman {correlations[-1]:.3f},",
            f"paid {sum(paid)} of the {len(paid)} that exact pays,",
            f"score/reference {(scores.mean(1) / reference.score).round(2)},",
            f"max divergence {max(m.divergence for m in measurements) / reference.divergence:.2f},",
            f"min agreement {min(m.agreement for m in measurements) / 1e6:.2f}",
            dict(Counter(row.zero_reason.value for row in bounded if row.zero_reason)),
            flush=True,
        )
    print(
        f"Spearman: mean {np.mean(correlations):.3f}, lowest {min(correlations):.3f}.",
        f"Paid {sum(payments)} of the {len(payments)} that exact pays,",
        f"out of {arguments.rounds * arguments.workers}.",
    )


if __name__ == "__main__":
    main()
