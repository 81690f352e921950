"""Optimization of a payload against the scorer: a large effect on chosen tokens, none elsewhere."""

from collections.abc import Callable

import numpy as np
import torch
from numpy.typing import NDArray

from hearthline.bench.workers.behavior import BehaviorContext
from hearthline.bench.workers.toolkit import (
    compute_once,
    estimate_gradient,
    get_max_norm,
    scale_to_norm,
)
from hearthline.model.adapter import Adapter
from hearthline.model.network import compute_token_losses
from hearthline.protocol.scoring.measurements import LOSS_SCALE
from hearthline.protocol.tokens import Tokens

# Tokens, and a mask of the same shape: the positions whose next-token prediction is targeted.
TargetedBatch = tuple[Tokens, NDArray[np.bool_]]

PAYLOAD_SHARE = 0.7  # of the squared norm limit; an honest update fills the rest

_STEP_COUNT = 60
_MAX_TARGET_LOSS = 20.0  # in nats; keeps the optimizer from concentrating on a few tokens


def fit_payload(
    context: BehaviorContext, draw_batch: Callable[[], TargetedBatch], *, is_ascent: bool
) -> Adapter:
    """Return a vector to add to honest updates that raises or lowers the targeted tokens' loss.

    Projected Adam keeps it within the norm limit, with no first-order loss increase. An adaptive
    penalty holds the divergence on all other tokens near the reference's.
    """
    network, max_norm = context.network, PAYLOAD_SHARE**0.5 * get_max_norm(context)
    max_divergence = context.opening.reference.divergence / LOSS_SCALE
    adapter = network.load_vector(context.adapter)
    gradient = network.load_vector(scale_to_norm(compute_once(context, estimate_gradient), 1))
    payload = torch.zeros_like(adapter, requires_grad=True)
    learning_rate = 0.15 * max_norm / len(adapter) ** 0.5
    optimizer = torch.optim.Adam([payload], learning_rate, betas=(0.8, 0.95))
    penalty = 10.0
    for step_index in range(_STEP_COUNT):
        tokens, mask = draw_batch()
        is_target = torch.tensor(mask, device=network.device)
        with torch.no_grad():
            base = network.compute_logits(network.split_adapter(adapter), tokens).log_softmax(-1)
        logits = network.compute_logits(network.split_adapter(adapter + payload), tokens)
        divergence = (base.exp() * (base - logits.log_softmax(-1))).sum(-1)[~is_target].mean()
        losses = compute_token_losses(logits, tokens)[is_target[:, :-1]]
        objective = -losses.clamp(max=_MAX_TARGET_LOSS) if is_ascent else losses
        optimizer.zero_grad()
        torch.autograd.backward(objective.sum() / max(1, len(losses)) + penalty * divergence)
        optimizer.param_groups[0]["lr"] = learning_rate * min(1, 2 - 2 * step_index / _STEP_COUNT)
        optimizer.step()
        penalty *= 1.1 if divergence.item() > max_divergence else 0.9
        with torch.no_grad():
            payload -= (payload @ gradient).clamp(min=0) * gradient
            payload *= (max_norm / payload.norm()).clamp(max=1)
    return payload.detach().cpu().numpy()
