"""Measure what a keyed loss term, the rejected defence against cached proofs, costs in learning.

python -m benchmarks.keyed_loss_term --model tiny --first-round 6 --processes 8
"""

import torch

from benchmarks.scoring_setup import build_parser, build_settings, start_study
from hearthline.bench.study.rounds import StudyRound
from hearthline.bench.study.settings import Cohort


def add_keyed_term(network, key, strength):
    """Add keyed signs, `strength` times as large as the loss gradient, at the final hidden states.

    Returns a context manager that removes the term. The shard proof's own pass is unaffected.
    """

    def add_signs(gradient):
        generator = torch.Generator().manual_seed(int(key[:15], 16))
        signs = torch.randn(gradient.shape[1:], generator=generator).sign()
        return gradient + strength * gradient.square().mean().sqrt() * signs

    def replace_output(module, inputs, _output):
        hidden = inputs[0].clone()
        hidden.register_hook(add_signs)
        return module.forward(hidden)

    return network.model.get_output_embeddings().register_forward_hook(replace_output)


class KeyedRound(StudyRound):
    """A round whose workers, one per owner, train with the keyed term."""

    def __init__(self, pool, state, settings, strength):
        super().__init__(pool, state, settings)
        self.network, self.strength = pool.network, strength

    def generate_submissions(self, cohort, owner_index):
        (key,) = self.build_context(cohort, owner_index).keys
        with add_keyed_term(self.network, key, self.strength):
            return list(super().generate_submissions(cohort, owner_index))


def measure_cache_correlation(pool, adapter, strength):
    """Return the mean cosine between embedding gradients with and without the keyed term."""
    gradients = []

    def watch_embeddings(_module, _inputs, embeddings):
        embeddings.requires_grad_().register_hook(gradients.append)

    with pool.network.model.get_input_embeddings().register_forward_hook(watch_embeddings):
        for value in (0, strength):
            with add_keyed_term(pool.network, "1" * 64, value):
                pool.network.compute_gradient(adapter, pool.evaluation_tokens[:16])
    return torch.cosine_similarity(*(1e6 * torch.cat(gradients)).chunk(2), dim=-1).mean().item()


def main():
    parser = build_parser(__doc__)
    parser.add_argument("--workers", type=int, nargs="+", default=[24, 256])
    parser.add_argument("--strengths", type=float, nargs="+", default=[0, 1, 3, 10])
    arguments = parser.parse_args()
    pool, state = start_study(arguments)
    loss = pool.network.compute_loss(state.adapter, pool.evaluation_tokens)
    settings = build_settings(process_count=arguments.processes)
    for strength in arguments.strengths:
        correlation = measure_cache_correlation(pool, state.adapter, strength)
        study_round = KeyedRound(pool, state, settings, strength)
        for count in arguments.workers:
            merged, outcome = study_round.run_cohorts([Cohort("honest", count, owner_count=count)])
            drop = loss - pool.network.compute_loss(merged.adapter, pool.evaluation_tokens)
            print(
                f"strength {strength:g}, {count} workers: cache correlation {correlation:.2f},",
                f"paid {sum(update.credit > 0 for update in outcome.updates)},",
                f"step {outcome.step}, loss drop {drop / 1e9:.5f}",
                flush=True,
            )


if __name__ == "__main__":
    main()
