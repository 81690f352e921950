"""Shard proofs: one byte per trained token, from a backward pass that is unique to the worker.

Keyed random signs are backpropagated from the final hidden states to the embeddings. The byte
holds the signs of 8 keyed projections of the result. Activations or loss gradients would depend
on the text alone, so one pass over the training set could serve any number of keys
(journal/shard-proof.md).
"""

from typing import Any, Self

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from hearthline.protocol.crypto import PublicKey, Seed, expand_seed
from hearthline.protocol.errors import HearthlineError
from hearthline.protocol.scoring.measurements import PROOF_BITS_PER_TOKEN

# Shape (sequence count, length, PROOF_BITS_PER_TOKEN), with values of magnitude near 1.
Projections = NDArray[np.float32]


class ProofRecorder:
    """Records a shard proof from the training passes of a Hugging Face or PEFT `model`.

    Inside the `with` block, run each trained sequence of the shard forward once, in order. The
    loss and the optimizer are free. Passes under `torch.no_grad()` are ignored.
    """

    def __init__(self, model: Any, shard_seed: Seed, worker: PublicKey) -> None:
        self._model = model
        self._shard_seed = shard_seed
        self._worker = worker
        self._signs: dict[tuple[str, int], Tensor] = {}
        self._embeddings: list[Tensor] = []
        self._projections: list[Tensor] = []

    def __enter__(self) -> Self:
        self._hooks = [
            self._model.get_input_embeddings().register_forward_hook(self._watch_embeddings),
            self._model.get_output_embeddings().register_forward_pre_hook(self._record_pass),
        ]
        return self

    def __exit__(self, *_: object) -> None:
        for hook in self._hooks:
            hook.remove()

    def _draw_signs(self, label: str, row_count: int, like: Tensor) -> Tensor:
        """Return `row_count` keyed rows as wide as `like`. Fewer rows are a prefix of more."""
        if (label, row_count) not in self._signs:
            count = row_count * like.shape[-1]
            data = expand_seed(self._shard_seed, -(-count // 8), "proof", label, self._worker)
            bits = torch.from_numpy(np.unpackbits(np.frombuffer(data, np.uint8), count=count))
            self._signs[label, row_count] = 2 * bits.to(like).view(row_count, -1) - 1
        return self._signs[label, row_count]

    def _watch_embeddings(self, _module: Any, _inputs: Any, embeddings: Tensor) -> Tensor:
        if not torch.is_grad_enabled():
            return embeddings
        self._embeddings[:] = [embeddings.requires_grad_()]
        return embeddings.clone()  # some models scale their embeddings in place

    def _record_pass(self, _module: Any, inputs: tuple[Tensor, ...]) -> None:
        if not self._embeddings:
            return
        hidden = inputs[0]
        signs = self._draw_signs("hidden", hidden.shape[1], hidden).expand_as(hidden)
        (gradient,) = torch.autograd.grad(hidden, self._embeddings.pop(), signs, retain_graph=True)
        gradient = gradient.float()
        norms = gradient.norm(dim=-1, keepdim=True)
        # A vector far below the mean norm is mostly rounding error, and stays small.
        gradient = gradient / (norms + 0.01 * norms.mean(1, keepdim=True) + 1e-30)
        directions = self._draw_signs("embedding", PROOF_BITS_PER_TOKEN, gradient)
        self._projections.append((gradient @ directions.T).float().cpu())

    def get_projections(self) -> Projections:
        """Return the recorded projections, whose signs are the proof."""
        if not self._projections:
            raise HearthlineError("no training pass was recorded, so there is no shard proof")
        lengths = sorted({projections.shape[1] for projections in self._projections})
        if len(lengths) > 1:
            raise HearthlineError(
                f"passes of lengths {lengths} were recorded; train on whole shard sequences, "
                "and run other passes under torch.no_grad()"
            )
        return torch.cat(self._projections).numpy()

    def get_proof(self) -> NDArray[np.uint8]:
        """Return the proof, with one row per trained sequence."""
        return np.packbits(self.get_projections() > 0, axis=-1)[..., 0]


def compute_agreement(expected: Projections, proof: NDArray[np.uint8]) -> float:
    """Return the agreement of the worst third of the rows: 1 if all bits match, 0 by chance.

    A bit counts in proportion to its projection's magnitude, so the result is continuous in
    `expected`, and a projection whose sign depends on rounding cannot split validators.
    """
    bits = np.unpackbits(proof[:, : expected.shape[1], None], axis=-1)
    matched = np.where(bits, expected, -expected).sum(axis=(1, 2), dtype=np.float64)
    agreements = matched / (np.abs(expected).sum(axis=(1, 2), dtype=np.float64) + 1e-30)
    return float(np.sort(agreements)[: -(-len(agreements) // 3)].mean())
