"""The effect of an update on the held-out batch, in floating point."""

import math
from typing import NamedTuple

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from hearthline.model.network import Network, Tokens, compute_token_losses
from hearthline.model.slices import count_typical_tokens
from hearthline.protocol.scoring.measurements import RATIO_SCALE, ScoringRules


class Effect(NamedTuple):
    """The unclamped values of a `Measurement`, in nats."""

    score: float
    gain: float
    z: float
    divergence: float


class _SlicePass(NamedTuple):
    """Some rows of the slice, and the round's model's predictions for them."""

    tokens: Tokens
    probabilities: Tensor
    entropies: Tensor


class EffectEstimator:
    """Runs a round's shared passes once, then measures each update in a pass of its own.

    Mode "exact" measures the score on the whole batch. Mode "bounded" evaluates a parabola at
    `beta`: its slope comes from the batch gradient, and its curvature from the real loss of
    the slice's typical half at the full step (journal/bounded-score.md).
    """

    def __init__(
        self,
        network: Network,
        adapter: Tensor,
        batch_tokens: Tokens,
        slice_tokens: Tokens,
        rules: ScoringRules,
    ) -> None:
        self._network = network
        self._adapter = adapter
        self._batch = batch_tokens
        self._typical_count = count_typical_tokens(slice_tokens.size)
        positions = torch.arange(slice_tokens.size, device=network.device).view(slice_tokens.shape)
        is_typical = positions[:, 1:] < self._typical_count
        self._loss_weights = is_typical.double() / is_typical.sum()
        self._mode = rules.mode
        self._beta = rules.beta / RATIO_SCALE
        self._unit = 2.0**-network.spec.scale_exponent
        self._gradient = torch.zeros_like(adapter)
        trainable = network.split_trainable_adapter(adapter, self._gradient)
        self._batch_loss = network.accumulate_gradient(trainable, batch_tokens)
        self._mean_squared_gradient = self._gradient.square().mean().item()
        self._slice_gradient = torch.zeros_like(adapter)
        self._passes: list[_SlicePass] = []
        self._slice_loss = 0.0
        for rows in network.split_passes(slice_tokens):
            self._add_slice_pass(rows)
        # Reused by every update, so that measuring one allocates no vector.
        self._update = np.empty(len(adapter), np.float32)
        self._buffer = torch.empty_like(adapter)
        self._matrices = network.split_adapter(self._buffer)

    def _add_slice_pass(self, rows: Tokens) -> None:
        """Run the slice's next `rows` through the round's model, forward and backward."""
        network, start = self._network, sum(len(part.tokens) for part in self._passes)
        factors = network.split_trainable_adapter(self._adapter, self._slice_gradient)
        logits = network.compute_logits(factors, rows)
        loss = (self._loss_weights[start:][: len(rows)] * compute_token_losses(logits, rows)).sum()
        torch.autograd.backward(loss)
        self._slice_loss += loss.item()
        probabilities = logits.detach().softmax(-1, torch.float64)
        entropies = torch.special.entr(probabilities).sum(-1)
        self._passes.append(_SlicePass(rows, probabilities, entropies))

    def _measure_gain(self, update: Tensor, norm: int) -> tuple[float, float]:
        """Return the gain and z. The null hypothesis is a random sign per row or per column."""
        torch.mul(update, self._gradient, out=self._buffer)
        row_sums = torch.cat([matrix.sum(1) for matrix in self._matrices.values()]).double()
        column_sums = torch.cat([matrix.sum(0) for matrix in self._matrices.values()]).double()
        variance = max(
            row_sums.square().sum().item(),
            column_sums.square().sum().item() / 4,  # discounted: B has only `rank` columns
            # Without this floor, z is a ratio of rounding errors where the gradient vanishes.
            self._mean_squared_gradient * norm**2 / 4 + 1e-30,
        )
        total = -row_sums.sum().item()
        return total * self._unit, total / math.sqrt(variance)

    def _measure_slice(self, update: Tensor) -> tuple[float, float]:
        """Return the KL divergence, and the loss increase beyond first order, at the full step."""
        torch.add(self._adapter, update, alpha=self._unit, out=self._buffer)
        divergences, losses = [], []
        for rows, probabilities, entropies in self._passes:
            logits = self._network.compute_logits(self._matrices, rows)
            cross_entropies = -logits.log_softmax(-1, torch.float64).mul_(probabilities).sum(-1)
            divergences.append((cross_entropies - entropies).ravel())
            losses.append(compute_token_losses(logits, rows))
        # Rare tokens may raise the divergence, but must not dilute that of typical text.
        by_token = torch.cat(divergences)
        divergence = torch.maximum(by_token.mean(), by_token[: self._typical_count].mean()).item()
        increase = (self._loss_weights * torch.cat(losses)).sum().item() - self._slice_loss
        return divergence, increase - update.dot(self._slice_gradient).item() * self._unit

    @torch.inference_mode()
    def measure_effect(self, values: NDArray[np.int16], norm: int) -> Effect:
        """Measure the int16 update `values`, whose Euclidean norm is `norm`."""
        np.copyto(self._update, values)
        update, beta = torch.from_numpy(self._update).to(self._adapter), self._beta
        gain, z = self._measure_gain(update, norm)
        divergence, curvature = self._measure_slice(update)
        if self._mode == "exact":
            torch.add(self._adapter, update, alpha=beta * self._unit, out=self._buffer)
            score = self._batch_loss - self._network.compute_mean_loss(self._matrices, self._batch)
        else:
            score = beta * gain - beta**2 * curvature
        # Sharpening an overconfident model raises the loss by more than its KL divergence.
        return Effect(score, gain, z, max(divergence, curvature - max(0.0, gain)))
