"""Measure the agreement of honest shard proofs, and of forgeries that cost less to compute.

python -m benchmarks.proof_forgeries --first-round 2
"""

import numpy as np

from benchmarks.scoring_setup import build_parser, build_settings, start_study
from hearthline.bench.study.rounds import StudyRound
from hearthline.model.challenges import record_passes
from hearthline.model.proof import compute_agreement
from hearthline.model.training import train_difference

SEQUENCE_COUNT = 24


def main():
    parser = build_parser(__doc__)
    parser.add_argument("--updates", type=int, default=350, help="per validator")
    arguments = parser.parse_args()
    pool, state = start_study(arguments)
    network, tokens = pool.network, pool.evaluation_tokens[:SEQUENCE_COUNT]
    rules = StudyRound(pool, state, build_settings(updates_per_validator=arguments.updates)).rules
    shard = pool.training_set.get_sequences(np.arange(network.spec.shard_sequence_count))

    def project_tokens(rows, adapter=state.adapter, key="worker"):
        factors = network.split_adapter(network.load_vector(adapter))
        return record_passes(network, factors, rows, "", key).get_projections()

    trained = state.adapter + train_difference(network, state.adapter, shard)
    candidates = {
        "honest, after the last step": project_tokens(tokens, trained),
        "cached for another key": project_tokens(tokens, key="other"),
        "one other sequence": project_tokens(shard[:1]),
        "mean of 8 other sequences": project_tokens(shard[:8]).mean(0, keepdims=True),
    }
    expected = project_tokens(tokens[:, : rules.challenge_length])
    print(f"{rules.challenge_length} tokens, limit {rules.min_agreement / 1e6:.2f}")
    for name, projections in candidates.items():
        proof = np.broadcast_to(np.packbits(projections > 0, axis=-1)[..., 0], tokens.shape)
        pairs = zip(expected[:, None], proof[:, None], strict=True)
        agreements = [compute_agreement(*pair) for pair in pairs]
        print(f"{name}: min, median, max {np.quantile(agreements, [0, 0.5, 1]).round(2)}")


if __name__ == "__main__":
    main()
