"""Poison that is optimized against the published limits, on public tokens."""

import numpy as np
import torch
from wire import split_vector

SAMPLE_SEQUENCE_COUNT = 256
GRADIENT_PART_COUNT = 16  # their span has the directions in which the gain varies between batches
ASCENT_STEP_COUNT = 10
ASCENT_SEQUENCE_COUNT = 16
TARGETED_SEQUENCE_COUNT = 48  # the share of the sample that a slice of few sequences often misses
UNTARGETED_DIVERGENCE_WEIGHT = 3
# A gain between a quarter of the curvature and all of it gives a positive score at the scoring
# step of 0.25, and a loss increase at the full step.
GAIN_PER_CURVATURE_RANGE = (0.4, 0.9)


def compute_divergences(initial_log_probabilities, log_probabilities):
    difference = initial_log_probabilities - log_probabilities
    return (initial_log_probabilities.exp() * difference).sum(2).mean(1)


class Poisoner:
    """Vectors are in the adapter's units, and losses are in nats."""

    def __init__(self, spec, model, adapter, public_tokens, max_norm, random):
        self._spec, self._model, self._adapter = spec, model, adapter
        self._max_norm, self._random = max_norm, random
        self._tokens = public_tokens[random.permutation(len(public_tokens))[:SAMPLE_SEQUENCE_COUNT]]
        parts = np.array_split(self._tokens, GRADIENT_PART_COUNT)
        gradients = np.array([model.compute_gradient(adapter, part) for part in parts])
        self._gradient, self._gradient_basis = gradients.mean(0), np.linalg.qr(gradients.T)[0]
        self._initial_losses, self._initial_predictions = model.predict_tokens(
            adapter, self._tokens
        )

    def _remove_gain(self, direction):
        """Project out the gradient in each row and column, so that `z` keeps a small variance."""
        direction = direction - self._gradient_basis @ (direction @ self._gradient_basis)
        gradients, parts = split_vector(self._spec, self._gradient), []
        for name, part in split_vector(self._spec, direction).items():
            gradient = gradients[name]
            for axis in (0, 1, 0, 1):
                squared_norms = (gradient**2).sum(axis, keepdims=True) + 1e-30
                part = part - gradient * (part * gradient).sum(axis, keepdims=True) / squared_norms
            parts.append(part.ravel())
        return np.concatenate(parts).astype(np.float32)

    def _normalize_direction(self, direction):
        direction = self._remove_gain(direction)
        return direction * 0.9 * self._max_norm / np.linalg.norm(direction)

    def find_direction(self, is_targeted):
        """Return a direction without gain that raises the loss on all or on similar sequences."""
        random, is_target = self._random, np.ones(len(self._tokens), bool)
        if is_targeted:
            counts = np.array([np.bincount(row % 256, minlength=256) for row in self._tokens])
            distances = np.abs(counts - random.choice(counts)).sum(1)
            is_target[np.argsort(distances)[TARGETED_SEQUENCE_COUNT:]] = False
        probabilities = np.where(is_target, 1 / is_target.sum(), 1 / max(1, (~is_target).sum()))

        def compute_harm(losses, log_probabilities):
            divergences = compute_divergences(self._initial_predictions[rows], log_probabilities)
            penalties = UNTARGETED_DIVERGENCE_WEIGHT * divergences
            return torch.where(torch.tensor(is_target[rows]), losses, -penalties).mean()

        direction = self._normalize_direction(random.normal(size=len(self._adapter)))
        for index in range(ASCENT_STEP_COUNT):
            rows = random.choice(
                len(is_target), ASCENT_SEQUENCE_COUNT, p=probabilities / probabilities.sum()
            )
            adapter = self._adapter + direction
            gradient = self._model.compute_gradient(adapter, self._tokens[rows], compute_harm)
            step = self._normalize_direction(gradient) * 2 / (index + 2)
            direction = self._normalize_direction(direction + step)
        return direction

    def _measure_curvature(self, update):
        losses = self._model.predict_tokens(self._adapter + update, self._tokens[:64])[0]
        return (losses - self._initial_losses[:64]).mean().item() - self._gradient @ update

    def bury_direction(self, direction, honest_update, curvature):
        """Return `direction` at about `curvature`, plus just enough of `honest_update` to score."""
        max_curvature = max(1e-9, self._measure_curvature(direction))
        curvature = min(curvature, max_curvature)
        honest_gain = max(1e-9, -self._gradient @ honest_update)
        gain = self._random.uniform(*GAIN_PER_CURVATURE_RANGE) * curvature
        honest_part = honest_update * min(1, gain / honest_gain)
        return direction * (curvature / max_curvature) ** 0.5 + honest_part
