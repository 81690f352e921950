"""Shard proofs: sign bits of keyed projections of hidden states and embedding gradients.

A proof has one byte per trained token. Its high four bits describe the change of the final hidden
state from the previous token, and its low four bits the loss gradient at the token's embedding.
"""

from typing import Any, NamedTuple, Self

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from hearthline.protocol.crypto import PublicKey, Seed
from hearthline.protocol.errors import HearthlineError
from hearthline.protocol.sampling import draw_integers

_PROJECTION_COUNT = 4


class Projections(NamedTuple):
    """Values of shape (sequence count, length, 4), each about 1 in magnitude or less."""

    hidden: NDArray[np.float32]
    gradient: NDArray[np.float32] | None


class ProofRecorder:
    """Records a shard proof from the training passes of a Hugging Face or PEFT `model`.

    Inside the `with` block, run each trained sequence of the shard forward and backward, in order.
    Passes without gradients, such as evaluation, are ignored unless `is_forward_only` is set.
    """

    def __init__(
        self, model: Any, shard_seed: Seed, worker: PublicKey, *, is_forward_only: bool = False
    ) -> None:
        self._model = model
        self._shard_seed = shard_seed
        self._worker = worker
        self._is_forward_only = is_forward_only
        self._directions: dict[str, Tensor] = {}
        self._hidden: list[Tensor] = []
        self._gradients: dict[int, Tensor] = {}

    def __enter__(self) -> Self:
        self._hooks = [
            self._model.get_input_embeddings().register_forward_hook(self._watch_embeddings),
            self._model.get_output_embeddings().register_forward_pre_hook(self._record_hidden),
        ]
        return self

    def __exit__(self, *_: object) -> None:
        for hook in self._hooks:
            hook.remove()

    def _project_vectors(self, label: str, vectors: Tensor, typical_norms: Tensor) -> Tensor:
        """Normalize and project `vectors`; those far below `typical_norms` stay small."""
        if label not in self._directions:
            count = vectors.shape[-1] * _PROJECTION_COUNT
            bits = draw_integers(self._shard_seed, count, 2, "proof", label, self._worker)
            signs = torch.from_numpy(2 * bits - 1).to(vectors)
            self._directions[label] = signs.view(-1, _PROJECTION_COUNT)
        norms = vectors.norm(dim=-1, keepdim=True) + 0.1 * typical_norms + 1e-30
        return (vectors @ self._directions[label] / norms).float().cpu()

    def _watch_embeddings(self, _module: Any, _inputs: Any, embeddings: Tensor) -> Tensor:
        if not torch.is_grad_enabled():
            return embeddings
        pass_index = len(self._hidden)

        def record_gradient(gradient: Tensor) -> None:
            gradient = gradient.detach().float()
            self._gradients[pass_index] = self._project_vectors(
                "gradient", gradient, _compute_mean_norms(gradient)
            )

        embeddings.requires_grad_().register_hook(record_gradient)  # type: ignore[no-untyped-call]
        return embeddings.clone()  # some models scale their embeddings in place

    def _record_hidden(self, _module: Any, inputs: tuple[Tensor, ...]) -> None:
        if torch.is_grad_enabled() or self._is_forward_only:
            hidden = inputs[0].detach().float()
            changes = hidden.diff(dim=1, prepend=hidden[:, :1])
            self._hidden.append(
                self._project_vectors("hidden", changes, 0.1 * _compute_mean_norms(hidden))
            )

    def get_projections(self) -> Projections:
        """Return the recorded projections, whose signs are the proof."""
        if not self._hidden:
            raise HearthlineError("no training pass was recorded, so there is no shard proof")
        hidden = torch.cat(self._hidden).numpy()
        if self._is_forward_only:
            return Projections(hidden, None)
        if len(self._gradients) != len(self._hidden):
            raise HearthlineError(
                f"{len(self._hidden)} forward passes but {len(self._gradients)} backward passes "
                "were recorded; run passes that do not train under torch.no_grad()"
            )
        gradients = [self._gradients[index] for index in range(len(self._hidden))]
        return Projections(hidden, torch.cat(gradients).numpy())

    def get_proof(self) -> NDArray[np.uint8]:
        """Return the proof, with one row per trained sequence."""
        hidden, gradient = self.get_projections()
        signs = np.concatenate([hidden, 0 * hidden if gradient is None else gradient], -1) > 0
        return np.packbits(signs, axis=-1)[..., 0]


def _compute_mean_norms(vectors: Tensor) -> Tensor:
    norms: Tensor = vectors.norm(dim=-1, keepdim=True)
    return norms.mean(1, keepdim=True)


def _compute_agreement(expected: NDArray[np.float32], bits: NDArray[np.uint8]) -> float:
    weights = np.abs(expected, dtype=np.float64)
    mismatch = weights[(expected > 0) != bits].sum()
    return float(1 - 2 * mismatch / max(weights.sum(), 0.05 * weights.size))


def compute_agreements(expected: Projections, proof: NDArray[np.uint8]) -> tuple[float, float]:
    """Return the hidden and gradient agreement of `proof`: 1 if all bits match, 0 by chance.

    A bit counts in proportion to its projection's magnitude, so the result is continuous in
    `expected`, and a projection whose sign depends on rounding cannot split validators.
    """
    bits = np.unpackbits(proof[:, : expected.hidden.shape[1], None], axis=-1)
    hidden = _compute_agreement(expected.hidden, bits[..., :_PROJECTION_COUNT])
    if expected.gradient is None:
        return hidden, 0.0
    return hidden, _compute_agreement(expected.gradient, bits[..., _PROJECTION_COUNT:])
