"""A crafted mean that the step vote publishes, and the pay of the next round's honest keys."""

import numpy as np
import torch

from devtools.study.rounds import StudyRound
from devtools.study.settings import StudySettings, build_honest_cohorts
from hearthline.model.network import compute_token_losses
from tests.support.scoring import build_revised_pool, get_tiny_round, run_until_vested

STEP_COUNT = 400


def craft_steep_mean(tiny, round_, seed):
    """Return a mean that lowers the loss, and makes rows with many capitals sensitive to noise."""
    network, tokens, procedure = tiny.network, tiny.training_tokens, round_.opening.procedure
    steep_rows = tokens[((tokens >= ord("A")) & (tokens <= ord("Z"))).sum(axis=1) > 14]
    scale = min(procedure.step_candidates) / 1000 * (1 + procedure.momentum / 1000)
    scale *= 2.0**-tiny.spec.scale_exponent
    values = network.load_vector(round_.trainer.train_shard(tokens[:64]).values)
    rms, generator = float(values.square().mean().sqrt()), torch.Generator().manual_seed(seed)
    optimizer = torch.optim.Adam([values.requires_grad_()])

    def compute_logits(rows, noise=0):
        adapter = network.load_vector(tiny.adapter) + scale * (values + noise)
        return network.compute_logits(network.split_adapter(adapter), rows)

    for step in range(STEP_COUNT):
        rows = steep_rows[np.random.default_rng(step).integers(len(steep_rows), size=4)]
        noise = 0.1 * rms * torch.randn(len(values), generator=generator)
        exact, noisy = (compute_logits(rows, item).log_softmax(-1) for item in (0, noise))
        divergence = (exact.exp() * (exact - noisy)).sum(-1).mean()
        batch = tokens[8 * step : 8 * step + 8]
        loss = compute_token_losses(compute_logits(batch), batch).mean()
        (gradient,) = torch.autograd.grad(loss - 0.1 * divergence.log(), values)
        values.grad = gradient / gradient.norm()
        optimizer.param_groups[0]["lr"] = 0.15 * rms * (1 - step / STEP_COUNT)
        optimizer.step()
        with torch.no_grad():
            values *= min(1, 0.99 * round_.rules.max_update_norm / float(values.norm()))
    return values.detach().round().numpy().astype(np.int16)


def test_honest_updates_are_paid_after_a_crafted_mean():
    """The mean is put to the step vote, as if the samples had missed all of its updates."""
    tiny, pool = get_tiny_round(), build_revised_pool()
    for seed in range(8):  # not every attempt makes honest updates fail a test
        mean = craft_steep_mean(tiny, StudyRound(pool, tiny.state, StudySettings()), seed)
        settings = StudySettings(merge_updates=lambda _, mean=mean: mean)
        state, _ = StudyRound(pool, tiny.state, settings).run_cohorts(build_honest_cohorts(1))
        updates, vested_amounts = run_until_vested(pool, state, 1)
        assert all(
            vested_amounts[item.key] == item.reward + item.deferred_reward for item in updates
        )
        assert all(vested_amounts[item.key] for item in updates)
        if any(item.deferral_reason and item.deferral_reason.is_failed_test for item in updates):
            return
    raise AssertionError("no crafted mean made an honest update fail a test")
