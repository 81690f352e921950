"""The preconditioner that all workers of a round share.

As in K-FAC, the gradient of a layer's A is multiplied by the inverse covariance of the layer's
inputs, and that of B by the inverse covariance of its output gradients.
"""

import math
from contextlib import ExitStack
from functools import partial

import torch
from torch import Tensor

from hearthline.model.adapter import Adapter
from hearthline.model.kernels import multiply_transposed, use_reproducible_kernels
from hearthline.model.network import Network
from hearthline.protocol.tokens import Tokens

_MAX_RANK = 128  # directions per covariance; whole ones would be larger than the base model
DAMPING = 0.2  # relative to a covariance's mean eigenvalue
_REGULARIZATION = 4e-6  # per coordinate; exceeds the rounding error of a singular covariance


class CovarianceSketch:
    """The product of a covariance with the matrix that adds up every `_MAX_RANK`-th coordinate."""

    def __init__(self, size: int, device: torch.device) -> None:
        self._product = torch.zeros(min(size, _MAX_RANK), size, dtype=torch.float32, device=device)
        self._trace = torch.zeros((), dtype=torch.float32, device=device)

    def add_rows(self, values: Tensor) -> None:
        """Add the outer products of the vectors along the last axis of `values`."""
        rows = values.detach().reshape(-1, values.shape[-1])
        self._product += multiply_transposed(self._fold_columns(rows).T, rows.T)
        self._trace += rows.square().sum()

    def compute_basis(self) -> Tensor:
        """Return U such that I - U.T @ U is proportional to the damped covariance's inverse.

        This is the Woodbury identity, applied to the Nystroem approximation of the covariance.
        """
        product = self._product.cpu().double()  # some devices have no float64
        product *= product.shape[1] / self._trace.cpu().double().clamp(min=1e-300)
        core = DAMPING * self._fold_columns(product) + product @ product.T
        core.diagonal().add_(_REGULARIZATION * product.shape[1])
        factor = torch.linalg.cholesky_ex(core).L
        basis: Tensor = torch.linalg.solve_triangular(factor, product, upper=False)
        return basis.float().contiguous().to(self._product.device)

    def _fold_columns(self, rows: Tensor) -> Tensor:
        first, *others = torch.split(rows, len(self._product), 1)
        total: Tensor = first.clone()
        for block in others:
            total[:, : block.shape[1]] += block
        return total


class Preconditioner:
    """Turns gradients into step directions, from the curvature of `adapter` on `tokens`."""

    def __init__(self, network: Network, adapter: Adapter, tokens: Tokens) -> None:
        self._network = network
        sketches: dict[str, CovarianceSketch] = {}

        def record_pass(
            a_name: str, b_name: str, _layer: object, inputs: tuple[Tensor], outputs: Tensor
        ) -> None:
            sketches[a_name].add_rows(inputs[0])
            outputs.register_hook(sketches[b_name].add_rows)  # type: ignore[no-untyped-call]

        with use_reproducible_kernels(), network.bound_normalization(), ExitStack() as hooks:
            for layer, a_name, b_name in network.layers:
                sketches[a_name] = CovarianceSketch(layer.in_features, network.device)
                sketches[b_name] = CovarianceSketch(layer.out_features, network.device)
                hook = layer.register_forward_hook(partial(record_pass, a_name, b_name))
                hooks.callback(hook.remove)
            network.compute_gradient(adapter, tokens)
            self._bases = {name: sketches.pop(name).compute_basis() for name in list(sketches)}

    def transform_gradient(self, gradient: Tensor) -> None:
        """Replace the flat `gradient` by a direction whose tensors each have an RMS of 1."""
        parts = self._network.split_adapter(gradient)
        for _, a_name, b_name in self._network.layers:
            for name, rows in ((a_name, parts[a_name]), (b_name, parts[b_name].T)):
                basis = self._bases[name]
                rows -= multiply_transposed(multiply_transposed(rows, basis), basis.T)
        for part in parts.values():
            part *= math.sqrt(part.numel()) / torch.linalg.vector_norm(part).clamp(min=1e-20)
