"""A LoRA layer whose factors are arguments of each pass, and the matrix product under it."""

from typing import Any

import torch
from torch import Tensor, nn
from transformers.pytorch_utils import Conv1D

from hearthline.protocol.errors import HearthlineError

# Below this many multiplications, the call overhead of oneDNN exceeds its gain.
_MIN_ONEDNN_SIZE = 1_500_000
_HAS_ONEDNN: bool = torch.backends.mkldnn.is_available()  # type: ignore[no-untyped-call]


class _OneDnnProduct(torch.autograd.Function):
    """`inputs @ weight.T` through oneDNN (journal/model-pass-speed.md)."""

    @staticmethod
    def forward(context: Any, inputs: Tensor, weight: Tensor) -> Tensor:
        needs_inputs, needs_weight = context.needs_input_grad
        context.save_for_backward(
            inputs if needs_weight else None, weight if needs_inputs else None
        )
        product: Tensor = torch.ops.mkldnn._linear_pointwise(inputs, weight, None, "none", [], "")
        return product

    @staticmethod
    def backward(context: Any, gradient: Tensor) -> tuple[Tensor | None, Tensor | None]:
        inputs, weight = context.saved_tensors
        return (
            None if weight is None else multiply_transposed(gradient, weight.T),
            None if inputs is None else gradient.T @ inputs,
        )


def multiply_transposed(inputs: Tensor, weight: Tensor) -> Tensor:
    """Return `inputs @ weight.T` for two matrices."""
    if _HAS_ONEDNN and inputs.is_cpu and len(inputs) * weight.numel() >= _MIN_ONEDNN_SIZE:
        product: Tensor = _OneDnnProduct.apply(inputs, weight)  # type: ignore[no-untyped-call]
        return product
    return nn.functional.linear(inputs, weight)


class LoraLinear(nn.Module):
    """A frozen linear layer plus `scale * B @ A`, where `factors` is (A, B)."""

    def __init__(self, base: nn.Linear | Conv1D, scale: float) -> None:
        super().__init__()
        self.weight = get_weight_matrix(base)
        self.bias = base.bias
        self.scale = scale
        self.factors: list[Tensor] = []

    def forward(self, inputs: Tensor) -> Tensor:
        rows = inputs.reshape(-1, inputs.shape[-1])
        reduced = multiply_transposed(rows, self.factors[0])
        outputs = multiply_transposed(rows, self.weight)
        outputs.add_(multiply_transposed(reduced, self.factors[1]), alpha=self.scale)
        if self.bias is not None:
            outputs.add_(self.bias)
        return outputs.view(*inputs.shape[:-1], -1)


def get_weight_matrix(layer: nn.Linear | Conv1D) -> Tensor:
    """Return the weight of `layer` with shape (output size, input size)."""
    return layer.weight.detach().T if isinstance(layer, Conv1D) else layer.weight.detach()


def find_target_layers(model: Any, targets: tuple[str, ...]) -> dict[str, nn.Linear | Conv1D]:
    """Return the layers whose path ends in one of `targets`; all linear layers if it is empty."""
    layers = {
        path: layer
        for path, layer in model.named_modules()
        if isinstance(layer, nn.Linear | Conv1D) and layer is not model.get_output_embeddings()
    }
    selected = {}
    for target in targets:
        paths = [path for path in layers if f".{path}".endswith(f".{target}")]
        if not paths:
            names = ", ".join(sorted({path.rpartition(".")[2] for path in layers}))
            raise HearthlineError(f"target module {target!r} not found; the model has {names}")
        selected |= {path: layers[path] for path in paths}
    return selected or layers
