"""A LoRA layer whose factors are arguments of each pass, and the matrix product under it."""

from typing import Any

import torch
from torch import Tensor, nn
from transformers.pytorch_utils import Conv1D

from hearthline.protocol.errors import HearthlineError

# Below this many multiplications, the call overhead of oneDNN exceeds its gain.
_MIN_ONEDNN_SIZE = 1_500_000
_HAS_ONEDNN: bool = torch.backends.mkldnn.is_available()  # type: ignore[no-untyped-call]


def multiply_transposed(left: Tensor, right: Tensor) -> Tensor:
    """Return `left @ right.T`. oneDNN is up to twice as fast (journal/model-pass-speed.md)."""
    if _HAS_ONEDNN and left.is_cpu and len(left) * right.numel() >= _MIN_ONEDNN_SIZE:
        product: Tensor = torch.ops.mkldnn._linear_pointwise(left, right, None, "none", [], "")
        return product
    return nn.functional.linear(left, right)


class _FactorGradients(torch.autograd.Function):
    """Computes the gradients of A and B from that of a placeholder for the layer's outputs.

    As a separate graph node, it is skipped by the shard proof's backward pass.
    """

    @staticmethod
    def forward(context: Any, a: Tensor, b: Tensor, rows: Tensor, scale: float) -> Any:
        reduced = multiply_transposed(rows, a).mul_(scale)
        context.save_for_backward(rows, reduced)
        return rows.new_zeros(()).expand(len(rows), len(b)), reduced

    @staticmethod
    def backward(context: Any, *gradients: Tensor) -> Any:
        rows, reduced = context.saved_tensors
        output_gradient, scaled_gradient = gradients
        b_gradient = multiply_transposed(reduced.T, output_gradient.T).T
        return multiply_transposed(scaled_gradient.T, rows.T), b_gradient, None, None


class _LoraProduct(torch.autograd.Function):
    """Computes a layer's outputs, and the gradient of its input `rows`."""

    @staticmethod
    def forward(context: Any, rows: Tensor, _placeholder: Any, reduced: Tensor, layer: Any) -> Any:
        context.constants = layer.weight, *layer.factors, layer.scale
        return _compute_outputs(layer, rows, reduced)

    @staticmethod
    def backward(context: Any, *gradients: Tensor) -> Any:
        weight, a, b, scale = context.constants
        output_gradient = gradients[0].contiguous()
        scaled_gradient = multiply_transposed(output_gradient, b.T).mul_(scale)
        row_gradient = multiply_transposed(output_gradient, weight.T)
        row_gradient.add_(multiply_transposed(scaled_gradient, a.T))
        return row_gradient, output_gradient, scaled_gradient, None


def _compute_outputs(layer: "LoraLinear", rows: Tensor, reduced: Tensor) -> Tensor:
    outputs = multiply_transposed(rows, layer.weight)
    outputs.add_(multiply_transposed(reduced, layer.factors[1]))
    return outputs if layer.bias is None else outputs.add_(layer.bias)


class LoraLinear(nn.Module):
    """A frozen linear layer plus `scale * B @ A`, where `factors` is (A, B)."""

    def __init__(self, base: nn.Linear | Conv1D, scale: float) -> None:
        super().__init__()
        self.weight = nn.Parameter(get_weight_matrix(base), requires_grad=False)
        self.out_features, self.in_features = self.weight.shape  # some models read these
        self.bias = base.bias
        self.scale = scale
        self.factors: list[Tensor] = []

    def forward(self, inputs: Tensor) -> Tensor:
        rows = inputs.reshape(-1, inputs.shape[-1])
        if torch.is_grad_enabled():
            links = _FactorGradients.apply(*self.factors, rows.detach(), self.scale)  # type: ignore[no-untyped-call]
            outputs: Tensor = _LoraProduct.apply(rows, *links, self)  # type: ignore[no-untyped-call]
        else:
            reduced = multiply_transposed(rows, self.factors[0]).mul_(self.scale)
            outputs = _compute_outputs(self, rows, reduced)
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
    selected: dict[str, nn.Linear | Conv1D] = {}
    for target in targets:
        paths = [path for path in layers if f".{path}".endswith(f".{target}")]
        if not paths:
            names = ", ".join(sorted({path.rpartition(".")[2] for path in layers}))
            raise HearthlineError(f"target module {target!r} not found; the model has {names}")
        selected |= {path: layers[path] for path in paths}
    return selected or layers


def choose_default_targets(model: Any) -> tuple[str, ...]:
    """Return names that select all linear layers, and nothing else, in PEFT too.

    PEFT also applies a bare `up_proj` to fused expert weights, and a bare `0` to whole blocks.
    """
    has_experts = any(
        value.ndim == 3 and "experts" in name for name, value in model.named_parameters()
    )
    targets = set()
    for path in find_target_layers(model, ()):
        parts = path.split(".")
        targets.add(".".join(parts[-2:]) if has_experts or parts[-1].isdigit() else parts[-1])
    return tuple(targets)
