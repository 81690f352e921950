"""Measure how far honest validators on different CPU settings differ on crafted updates.

python -m benchmarks.scoring_spread --first-round 2
"""

from benchmarks.scoring_setup import build_parser, start_study
from hearthline.operations.base_model import locate_model
from hearthline.protocol.genesis import Configuration
from tests.support.numerics import measure_spread
from tests.support.scoring import ScoringRound


def main():
    arguments = build_parser(__doc__).parse_args()
    pool, state = start_study(arguments)
    scoring_round = ScoringRound(
        locate_model(arguments.model, None)[1],
        pool.network.spec,
        state.adapter,
        Configuration(
            parameters=pool.parameters, reference=state.reference, self_test=(), replay_test=None
        ),
        pool.test_tokens,
        pool.held_out_tokens,
        pool.evaluation_tokens,
    )
    print(state.reference)
    for field, share in measure_spread(scoring_round).items():
        print(f"{field}: {share:.4f} of the tolerance")


if __name__ == "__main__":
    main()
