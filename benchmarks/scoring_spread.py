"""Measure how far honest validators on different CPU settings differ on crafted updates.

python -m benchmarks.scoring_spread --first-round 2
"""

from benchmarks.scoring_setup import build_parser, fetch_base_directory, start_study
from tests.support.numerics import measure_spread
from tests.support.scoring import ScoringRound


def main():
    parser = build_parser(__doc__)
    parser.add_argument("--updates", type=int, nargs="+", default=[350, 1750], help="per validator")
    arguments = parser.parse_args()
    pool, state = start_study(arguments)
    scoring_round = ScoringRound(
        fetch_base_directory(arguments.model),
        pool.network.spec,
        state.adapter,
        state.reference,
        pool.evaluation_tokens,
        pool.get_batches(state.round_number)[0],
    )
    rule_sets = [scoring_round.build_rules("bounded", count) for count in arguments.updates]
    print(state.reference)
    for field, share in measure_spread(scoring_round, rule_sets).items():
        print(f"{field}: {share:.4f} of the tolerance")


if __name__ == "__main__":
    main()
