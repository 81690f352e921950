"""How far an update moves the model's predictions on the round's slice."""

import math

import numpy as np
import torch
from numpy.typing import NDArray

from hearthline.model.adapter import Adapter
from hearthline.model.network import Network
from hearthline.model.slices import count_typical_tokens
from hearthline.protocol.tokens import Tokens


class DivergenceEstimator:
    """Runs the slice through the round's model once, then through each update."""

    @torch.inference_mode()
    def __init__(self, network: Network, adapter: Adapter, slice_tokens: Tokens) -> None:
        self._network = network
        self._adapter = network.load_vector(adapter)
        self._typical_count = count_typical_tokens(slice_tokens.size)
        # Reused by every update, so that measuring one allocates no vector.
        self._buffer = self._adapter.clone()
        self._factors = network.split_adapter(self._buffer)
        self._passes = []
        for rows in network.split_passes(slice_tokens):
            probabilities = network.compute_logits(self._factors, rows).softmax(-1, torch.float64)
            self._passes.append((rows, probabilities, torch.special.entr(probabilities).sum(-1)))

    @torch.inference_mode()
    def measure_divergence(self, values: NDArray[np.int16]) -> float:
        """Return the mean KL divergence at the full step, in nats; infinity if it is not finite."""
        unit = 2.0**-self._network.spec.scale_exponent
        self._buffer.copy_(torch.tensor(values)).mul_(unit).add_(self._adapter)
        divergences = []
        for rows, probabilities, entropies in self._passes:
            logits = self._network.compute_logits(self._factors, rows)
            cross_entropies = -logits.log_softmax(-1, torch.float64).mul_(probabilities).sum(-1)
            divergences.append((cross_entropies - entropies).ravel())
        # Rare tokens may raise the divergence, but must not dilute that of typical text.
        by_token = torch.cat(divergences)
        divergence = torch.maximum(by_token.mean(), by_token[: self._typical_count].mean()).item()
        return max(0.0, divergence) if math.isfinite(divergence) else math.inf
