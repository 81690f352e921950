"""How far an update moves the model's predictions on the round's slice."""

import math
from collections.abc import Sequence

import numpy as np
import torch
from numpy.typing import NDArray

from hearthline.model.adapter import Adapter
from hearthline.model.network import Network
from hearthline.model.slices import count_typical_tokens
from hearthline.protocol.committees.costs import MAX_UPDATES_PER_PASS
from hearthline.protocol.tokens import Tokens

_MAX_BATCH_VALUE_COUNT = 2**23  # of the adapters of one pass; larger ones gain nothing from sharing


class DivergenceEstimator:
    """Runs the slice through the round's model once, then through `batch_size` updates per pass."""

    @torch.inference_mode()
    def __init__(self, network: Network, adapter: Adapter, slice_tokens: Tokens) -> None:
        self._network = network
        self._adapter = network.load_vector(adapter)
        self._typical_count = count_typical_tokens(slice_tokens.size)
        self._passes = []
        factors = network.split_adapter(self._adapter)
        for rows in network.split_passes(slice_tokens):
            with network.bound_normalization():
                logits = network.compute_logits(factors, rows).cpu()  # some devices have no float64
            probabilities = logits.softmax(-1, torch.float64)
            self._passes.append((rows, probabilities, torch.special.entr(probabilities).sum(-1)))
        self.batch_size = min(
            MAX_UPDATES_PER_PASS,
            max(1, _MAX_BATCH_VALUE_COUNT // len(adapter)),
            network.count_adapters_per_pass(slice_tokens),
        )
        # Reused by every batch, so that measuring one allocates no vector.
        self._buffer = self._adapter.repeat(self.batch_size, 1)
        self._factors_by_count = {
            count: network.split_adapter(self._buffer[:count].squeeze(0))
            for count in range(1, self.batch_size + 1)
        }

    def measure_divergence(self, values: NDArray[np.int16]) -> float:
        """Return the mean KL divergence at the full step, in nats; infinity if it is not finite."""
        return self._measure_batch([values])[0]

    def measure_divergences(self, updates: Sequence[NDArray[np.int16]]) -> list[float]:
        """Return `measure_divergence` of each of `updates`, up to rounding, in less time."""
        return [
            divergence
            for start in range(0, len(updates), self.batch_size)
            for divergence in self._measure_batch(updates[start : start + self.batch_size])
        ]

    @torch.inference_mode()
    def _measure_batch(self, updates: Sequence[NDArray[np.int16]]) -> list[float]:
        unit, count = 2.0**-self._network.spec.scale_exponent, len(updates)
        for moved, values in zip(self._buffer[:count], updates, strict=True):
            moved.copy_(torch.from_numpy(np.require(values, requirements="W")))
            torch.add(self._adapter, moved, alpha=unit, out=moved)
        divergences, factors = [], self._factors_by_count[count]
        for rows, probabilities, entropies in self._passes:
            logits = self._network.compute_logits(factors, np.tile(rows, (count, 1)))
            logits = logits.cpu().reshape(count, *probabilities.shape)
            cross_entropies = -logits.log_softmax(-1, torch.float64).mul_(probabilities).sum(-1)
            divergences.append((cross_entropies - entropies).flatten(1))
        # Rare tokens may raise the divergence, but must not dilute that of typical text.
        by_token = torch.cat(divergences, 1)
        means = torch.maximum(by_token.mean(1), by_token[:, : self._typical_count].mean(1))
        return [max(0.0, mean) if math.isfinite(mean) else math.inf for mean in means.tolist()]
