"""The effect of an update on the held-out batch, in floating point."""

import math
from typing import NamedTuple

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from hearthline.model.adapter import Adapter
from hearthline.model.network import Network, Tokens, compute_token_losses
from hearthline.protocol.crypto import Seed
from hearthline.protocol.sampling import compute_shuffle
from hearthline.protocol.scoring import RATIO_SCALE, ScoringRules


class Effect(NamedTuple):
    """The unclamped values of a `Measurement`, in nats."""

    score: float
    gain: float
    z: float
    divergence: float


class EffectEstimator:
    """Runs a round's shared passes once, then measures each update in passes of its own."""

    def __init__(
        self, network: Network, adapter: Adapter, batch: Tokens, seed: Seed, rules: ScoringRules
    ) -> None:
        self._network = network
        self._rules = rules
        self._batch = batch
        rows = compute_shuffle(seed, len(batch), "slice")[: rules.slice_sequence_count]
        self._slice = batch[rows, : rules.slice_length]
        self._gradient = network.load_vector(network.compute_gradient(adapter, batch))
        self.adapter = network.load_vector(adapter)
        self._buffer = self.adapter.clone()
        self._factors = network.split_adapter(self._buffer)
        with torch.inference_mode():
            logits = network.compute_logits(self._factors, self._slice)
        self._log_probabilities = logits.double().log_softmax(-1)
        if rules.mode == "exact":
            self._loss = network.compute_mean_loss(self._factors, batch)
        else:
            self._loss = compute_token_losses(logits, self._slice).double().mean().item()
            self._slice_gradient = network.load_vector(
                network.compute_gradient(adapter, self._slice)
            )

    @torch.inference_mode()
    def measure_effect(self, values: NDArray[np.int16]) -> Effect:
        """Measure the int16 update `values`."""
        network, beta = self._network, self._rules.beta / RATIO_SCALE
        update = network.load_vector(values).mul_(2.0**-network.spec.scale_exponent)
        terms: Tensor = torch.mul(update, self._gradient, out=self._buffer)
        gain = -terms.sum().item()
        z = gain / (math.sqrt(terms.square_().sum().item()) + 1e-12)
        torch.add(self.adapter, update, out=self._buffer)
        moved = network.compute_logits(self._factors, self._slice).double().log_softmax(-1)
        base = self._log_probabilities
        divergence = (base.exp() * (base - moved)).sum(-1).mean().item()
        torch.add(self.adapter, update, alpha=beta, out=self._buffer)
        if self._rules.mode == "exact":
            score = self._loss - network.compute_mean_loss(self._factors, self._batch)
        else:
            score = self._loss - network.compute_mean_loss(self._factors, self._slice)
            score += beta * (gain + update.mul_(self._slice_gradient).sum().item())
        return Effect(score, gain, z, divergence)
