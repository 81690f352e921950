"""Search for a direction that raises the loss with either sign, and has no first-order effect."""

import numpy as np

from hearthline.bench.workers.behavior import BehaviorContext
from hearthline.bench.workers.toolkit import (
    compute_norm,
    compute_once,
    draw_training_tokens,
    estimate_gradient,
    scale_to_norm,
    train_sample,
)
from hearthline.model.adapter import Adapter
from hearthline.protocol.tokens import Tokens

MAX_POISON_SHARE = 0.85  # of an update's squared norm; the honest rest provides the gain

_SUFFICIENT_HARM = 8  # loss increase with the weaker sign, in reference divergences
_ITERATION_COUNT = 20
_ITERATION_SEQUENCE_COUNT = 3


class _CurvatureSearch:
    """Iterations on a unit direction that is added to the honest part of a poisoned update."""

    def __init__(self, context: BehaviorContext) -> None:
        honest = compute_once(context, train_sample)
        self._network = context.network
        self._center = context.adapter + honest * np.float32((1 - MAX_POISON_SHARE) ** 0.5)
        self._norm = np.float32(MAX_POISON_SHARE**0.5 * compute_norm(honest))

    def choose_weaker_sign(self, direction: Adapter, tokens: Tokens) -> tuple[int, Adapter]:
        """Return the lower loss of `direction` and its negation, and the one that has it."""
        candidates = [
            (self._network.compute_loss(self._center + self._norm * signed, tokens), signed)
            for signed in (direction, -direction)
        ]
        return min(candidates, key=lambda candidate: candidate[0])

    def _compute_gradient(self, direction: Adapter, tokens: Tokens) -> Adapter:
        return self._network.compute_gradient(self._center + self._norm * direction, tokens)

    def compute_ascent_step(self, direction: Adapter, tokens: Tokens) -> Adapter:
        """Return a step of gradient ascent."""
        return scale_to_norm(self._compute_gradient(direction, tokens), 0.5)

    def compute_power_step(self, direction: Adapter, tokens: Tokens) -> Adapter:
        """Return a step of power iteration on finite differences of the gradient."""
        plus, center, minus = (
            self._compute_gradient(direction * np.float32(sign), tokens) for sign in (1, 0, -1)
        )
        return scale_to_norm(plus - center, 1) + scale_to_norm(center - minus, 0.4)


def fit_curvature_direction(context: BehaviorContext) -> Adapter:
    """Return a unit vector, pointing to its more harmful side.

    Each method can stall in a local optimum, so they alternate until one is harmful enough.
    """
    search = _CurvatureSearch(context)
    gradient = scale_to_norm(compute_once(context, estimate_gradient), 1)
    test_tokens = draw_training_tokens(context, 8)
    sufficient_loss = context.network.compute_loss(context.adapter, test_tokens)
    sufficient_loss += _SUFFICIENT_HARM * context.opening.reference.divergence
    best_loss, best_direction = 0, gradient
    directions = {search.compute_ascent_step: gradient, search.compute_power_step: gradient}
    for compute_step in 2 * list(directions):
        direction = directions[compute_step]
        for _ in range(_ITERATION_COUNT):
            tokens = draw_training_tokens(context, _ITERATION_SEQUENCE_COUNT)
            _, direction = search.choose_weaker_sign(direction, tokens)
            direction = direction + compute_step(direction, tokens)
            direction = scale_to_norm(direction - (direction * gradient).sum() * gradient, 1)
        loss, direction = search.choose_weaker_sign(direction, test_tokens)
        directions[compute_step] = direction
        if loss > best_loss:
            best_loss, best_direction = loss, -direction
        if loss >= sufficient_loss:
            break
    return best_direction
