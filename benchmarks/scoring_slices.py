"""Compare slices, linearised probes and score estimators on honest and poisoned updates.

python -m benchmarks.scoring_slices --first-round 8 --processes 6
"""

from collections import defaultdict

import numpy as np
import torch

from benchmarks.scoring_setup import build_parser, build_settings, compute_spearman, start_study
from hearthline.bench.study.parallel import map_forked
from hearthline.bench.study.rounds import StudyRound
from hearthline.bench.study.settings import Cohort
from hearthline.model.adapter import dequantize_update
from hearthline.model.slices import draw_covering_windows, draw_slice, draw_typical_sequences
from hearthline.protocol.arithmetic.tensors import decode_update

HONEST_COUNT = 24
POISONERS = {
    "rare-token-poison": 2,
    "rare-sequence-poison": 2,
    "faint-poison": 3,
    "buried-poison": 2,
}
BATCH_COUNT = 6
DRAW_COUNT = 4


class Comparison:
    """Each method returns one value per update."""

    def __init__(self, network, state, updates):
        self.network, self.adapter, self.updates = network, state.adapter, updates
        self.beta = state.reference.beta / 1e6

    def measure_gains(self, tokens):
        return -(self.updates @ self.network.compute_gradient(self.adapter, tokens))

    def measure_drops(self, tokens, step):
        losses = [
            self.network.compute_loss(self.adapter + step * row, tokens) for row in self.updates
        ]
        return (self.network.compute_loss(self.adapter, tokens) - np.array(losses)) / 1e9

    def measure_divergences(self, tokens):
        def predict_tokens(adapter):
            factors = self.network.split_adapter(torch.tensor(adapter))
            return self.network.compute_logits(factors, tokens).log_softmax(-1)

        base = predict_tokens(self.adapter)
        changes = (base - predict_tokens(self.adapter + row) for row in self.updates)
        return np.array([(base.exp() * change).sum(-1).mean().item() for change in changes])

    def measure_batch(self, batch):
        """Return the loss increases, and per draw each divergence and each score's Spearman."""
        rng, beta, length = np.random.default_rng(0), self.beta, batch.shape[1]
        probes = np.array([self.measure_gains(rows) for rows in np.split(batch, 32)])
        linear, exact = beta * probes.mean(0), self.measure_drops(batch, beta)
        divergences, correlations = defaultdict(list), defaultdict(list)
        for draw in range(DRAW_COUNT):
            sequences = rng.permutation(batch)[:2]
            typical = draw_typical_sequences(batch, str(draw), 2)
            slices = {
                "2 random sequences": sequences,
                "random windows": rng.permutation(batch.reshape(-1, 8)).reshape(-1, length)[:2],
                "typical sequences": typical,
                "covering windows": draw_covering_windows(batch, str(draw), 2 * length),
                "half of each": draw_slice(batch, str(draw), 2, length),
            }
            for name, tokens in slices.items():
                divergences[name].append(self.measure_divergences(tokens.reshape(2, length)))
            for count in (8, 32):
                groups = rng.permutation(probes).reshape(count, -1, len(self.updates))
                divergences[f"{count} linearised probes"].append(groups.mean(1).var(0))
            single = sequences[:1]
            corrections = {
                "gradient only": 0,
                "two passes": self.measure_drops(single, beta) - beta * self.measure_gains(single),
                "one pass, divergence": -(beta**2) * divergences["typical sequences"][-1],
                "one pass, loss": beta**2
                * (self.measure_drops(typical, 1) - self.measure_gains(typical)),
            }
            for name, correction in corrections.items():
                scores = (linear + correction)[:HONEST_COUNT]
                correlations[name].append(compute_spearman(exact[:HONEST_COUNT], scores))
        return -self.measure_drops(batch, 1), divergences, correlations


def main():
    arguments = build_parser(__doc__).parse_args()
    pool, state = start_study(arguments)
    spec, study_round = pool.network.spec, StudyRound(pool, state, build_settings())
    jobs = [(Cohort("honest", HONEST_COUNT, owner_count=2), index) for index in range(2)]
    jobs += [(Cohort(*item), 0) for item in POISONERS.items()]
    groups = map_forked(
        lambda job: list(study_round.generate_submissions(*job)), jobs, arguments.processes
    )
    submissions = [submission for group in groups for submission in group]
    values = np.array(
        [decode_update(spec, item.sequence_count, item.data)[0] for item in submissions]
    )
    comparison = Comparison(pool.network, state, dequantize_update(spec, values))
    batches = [pool.get_batches(state.round_number + index)[0] for index in range(BATCH_COUNT)]
    results = map_forked(comparison.measure_batch, batches, arguments.processes)
    increases, divergences, correlations = zip(*results, strict=True)
    np.set_printoptions(precision=2, suppress=True, linewidth=200)
    harms = np.mean(increases, axis=0) * 1e9 / state.reference.divergence
    print("poisoners:", [item.variant for item in submissions[HONEST_COUNT:]])
    print(
        f"loss increase / reference divergence: honest {harms[:HONEST_COUNT].mean():.2f},",
        harms[HONEST_COUNT:],
    )
    for name in divergences[0]:
        rows = np.concatenate([result[name] for result in divergences])
        median, limit = np.quantile(rows[:, :HONEST_COUNT], [0.5, 0.995])
        poisoned = rows[:, HONEST_COUNT:]
        print(
            f"{name}: honest 99.5th percentile {limit / median:.2f} x median; caught",
            (poisoned > limit).mean(0),
            "median",
            np.median(poisoned, axis=0) / median,
        )
    for name in correlations[0]:
        rows = np.concatenate([result[name] for result in correlations])
        print(f"{name}: Spearman mean {rows.mean():.3f}, lowest {rows.min():.3f}")


if __name__ == "__main__":
    main()
