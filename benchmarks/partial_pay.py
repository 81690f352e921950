"""Pay per sequence of partial shards, relative to the full shards of the same rounds."""

from collections import defaultdict

import numpy as np

from benchmarks.scoring_setup import build_parser, start_study
from devtools.study.rounds import StudyRound
from devtools.study.settings import Cohort, StudySettings, build_honest_cohorts

DIVISORS = {"1/8": 8, "1/4": 4, "1/2": 2}


def get_amounts(update):
    return update.reward + update.deferred_reward, update.credit


def main():
    parser = build_parser(__doc__)
    parser.add_argument("--rounds", type=int, default=30)
    arguments = parser.parse_args()
    pool, state = start_study(arguments)
    settings = StudySettings(checks_honest_rows=False, process_count=arguments.processes)
    cohorts = build_honest_cohorts(9) + [
        Cohort("honest", 4, name, is_vetted=True, shard_divisor=divisor)
        for name, divisor in DIVISORS.items()
    ]
    rows = defaultdict(list)
    for _ in range(arguments.rounds):
        state, outcome = StudyRound(pool, state, settings).run_cohorts(cohorts)
        full_updates = [item for item in outcome.updates if item.cohort not in DIVISORS]
        means = np.mean([get_amounts(item) for item in full_updates], axis=0)
        for item in outcome.updates:
            ratios = DIVISORS.get(item.cohort, 1) * np.array(get_amounts(item)) / means
            rows[item.cohort].append([item.reward > 0, *ratios])
    print("share: pending, pay per sequence, credit per sequence")
    for name in DIVISORS:
        print(f"{name}:", *np.mean(rows[name], axis=0).round(3))


if __name__ == "__main__":
    main()
