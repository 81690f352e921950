"""Linear layers with frozen weights. A LoRA layer's factors are arguments of each pass."""

from typing import Any

import torch
from torch import Tensor, nn
from transformers.pytorch_utils import Conv1D

from hearthline.model.kernels import apply_transposed_weight, apply_weight, multiply_transposed
from hearthline.model.positions import DistinctPositions

_LOGITS_PER_BLOCK = 2**18


class TokenLosses(torch.autograd.Function):
    """Cross-entropy by row. torch's allocates three more tensors as large as the logits."""

    @staticmethod
    def forward(context: Any, logits: Tensor, targets: Tensor) -> Any:
        context.save_for_backward(logits, targets)
        row_count = max(1, _LOGITS_PER_BLOCK // logits.shape[1]) if logits.is_cpu else len(logits)
        blocks = zip(torch.split(logits, row_count), torch.split(targets, row_count), strict=True)
        return -torch.cat([rows.log_softmax(1).gather(1, ids) for rows, ids in blocks])

    @staticmethod
    def backward(context: Any, *gradients: Tensor) -> Any:
        logits, targets = context.saved_tensors
        return logits.softmax(1).mul_(gradients[0]).scatter_add_(1, targets, -gradients[0]), None


class _FrozenProduct(torch.autograd.Function):
    """Computes `rows @ weight.T`, and the gradient of `rows`."""

    @staticmethod
    def forward(context: Any, rows: Tensor, weight: Tensor) -> Any:
        context.weight = weight
        return apply_weight(rows, weight)

    @staticmethod
    def backward(context: Any, *gradients: Tensor) -> Any:
        return apply_transposed_weight(gradients[0].contiguous(), context.weight), None


class FrozenLinear(nn.Linear):
    """A linear layer without an adapter. torch's own product is slow with pinned kernels."""

    def forward(self, inputs: Tensor) -> Tensor:
        rows = inputs.reshape(-1, inputs.shape[-1])
        outputs: Tensor = _FrozenProduct.apply(rows, self.weight)  # type: ignore[no-untyped-call]
        return (outputs if self.bias is None else outputs + self.bias).view(*inputs.shape[:-1], -1)


class _LoraProduct(torch.autograd.Function):
    """Computes a LoRA layer's outputs, and the gradients of its input `rows` and its factors."""

    @staticmethod
    def forward(context: Any, rows: Tensor, a: Tensor, b: Tensor, layer: "LoraLinear") -> Any:
        outputs, reduced = layer.compute_outputs(rows)
        context.save_for_backward(rows, reduced, a, b)
        context.layer = layer
        return outputs

    @staticmethod
    def backward(context: Any, *gradients: Tensor) -> Any:
        rows, reduced, a, b = context.saved_tensors
        output_gradient = gradients[0].contiguous()
        row_gradient, reduced_gradient = _backpropagate(context, output_gradient, a, b)
        a_gradient = multiply_transposed(reduced_gradient.T, rows.T)
        return row_gradient, a_gradient, multiply_transposed(reduced.T, output_gradient.T).T, None


class _LoraStep(torch.autograd.Function):
    """Computes a LoRA layer's outputs, and the gradients of its input `rows` and of `steps`.

    Each sequence's factors move along `layer.direction` by its own step, which must be 0.
    """

    @staticmethod
    def forward(context: Any, rows: Tensor, steps: Tensor, layer: "LoraLinear") -> Any:
        outputs, reduced = layer.compute_outputs(rows)
        a_change, b_change, _ = layer.direction
        reduced_change = multiply_transposed(rows, a_change)
        context.save_for_backward(reduced, reduced_change, *layer.factors, b_change)
        context.layer, context.sequence_count = layer, len(steps)
        return outputs

    @staticmethod
    def backward(context: Any, *gradients: Tensor) -> Any:
        reduced, reduced_change, a, b, b_change = context.saved_tensors
        output_gradient = gradients[0].contiguous()
        row_gradient, reduced_gradient = _backpropagate(context, output_gradient, a, b)
        terms = multiply_transposed(output_gradient, b_change.T).mul_(reduced)
        terms.addcmul_(reduced_gradient, reduced_change)
        return row_gradient, terms.reshape(context.sequence_count, -1).sum(1), None


def _backpropagate(
    context: Any, output_gradient: Tensor, a: Tensor, b: Tensor
) -> tuple[Tensor | None, Tensor]:
    """Return the gradients of a LoRA layer's input rows, if needed, and of `rows @ a.T`."""
    reduced_gradient = multiply_transposed(output_gradient, b.T).mul_(context.layer.scale)
    if not context.needs_input_grad[0]:
        return None, reduced_gradient
    row_gradient = apply_transposed_weight(output_gradient, context.layer.weight)
    return row_gradient.add_(multiply_transposed(reduced_gradient, a.T)), reduced_gradient


class LoraLinear(nn.Module):
    """A frozen linear layer plus `scale * B @ A`, where `factors` is (A, B).

    For a pass without gradients, `factors` may hold the result of `merge_factors` instead, or
    stacks of factors, each of which applies to an equal run of the sequences.
    """

    def __init__(self, base: nn.Linear | Conv1D, scale: float) -> None:
        super().__init__()
        self.weight = nn.Parameter(get_weight_matrix(base).contiguous(), requires_grad=False)
        self.out_features, self.in_features = self.weight.shape  # some models read these
        self.bias = base.bias
        self.scale = scale
        self.factors: list[Tensor] = []
        self.direction: list[Tensor] = []  # if set, the changes of A and B, and the steps
        self.last_input_shape: list[int] = []
        self.positions: list[DistinctPositions] = []  # if set, the only ones to compute

    def merge_factors(self, a: Tensor, b: Tensor) -> Tensor:
        """Return the weight plus `scale * b @ a`."""
        return multiply_transposed(b, a.T).mul_(self.scale).add_(self.weight)

    def compute_outputs(self, rows: Tensor) -> tuple[Tensor, Tensor]:
        """Return the outputs and `scale * rows @ A.T`, without gradients."""
        reduced = multiply_transposed(rows, self.factors[0]).mul_(self.scale)
        outputs = apply_weight(rows, self.weight)
        outputs.add_(multiply_transposed(reduced, self.factors[1]))
        return outputs if self.bias is None else outputs.add_(self.bias), reduced

    def _apply_stacked_factors(self, rows: Tensor) -> Tensor:
        (a, b), outputs = self.factors, apply_weight(rows, self.weight)
        reduced = torch.bmm(rows.reshape(len(a), -1, self.in_features), a.mT)
        outputs.view(len(a), -1, self.out_features).baddbmm_(reduced, b.mT, alpha=self.scale)
        return outputs if self.bias is None else outputs.add_(self.bias)

    def forward(self, inputs: Tensor) -> Tensor:
        rows = inputs.reshape(-1, inputs.shape[-1])
        self.last_input_shape[:] = inputs.shape
        if self.positions and self.positions[0].shape == inputs.shape[:-1]:  # not in an expert
            _, indexes, inverse = self.positions[0]
            outputs = self._apply_layer(rows.index_select(0, indexes)).index_select(0, inverse)
        else:
            outputs = self._apply_layer(rows)
        return outputs.view(*inputs.shape[:-1], -1)

    def _apply_layer(self, rows: Tensor) -> Tensor:
        if self.direction:
            outputs: Tensor = _LoraStep.apply(rows, self.direction[-1], self)  # type: ignore[no-untyped-call]
        elif torch.is_grad_enabled():
            outputs = _LoraProduct.apply(rows, *self.factors, self)  # type: ignore[no-untyped-call]
        elif len(self.factors) == 1:
            outputs = apply_weight(rows, self.factors[0])
            outputs = outputs if self.bias is None else outputs.add_(self.bias)
        elif self.factors[0].ndim == 3:
            outputs = self._apply_stacked_factors(rows)
        else:
            outputs = self.compute_outputs(rows)[0]
        return outputs


def get_weight_matrix(layer: nn.Linear | Conv1D) -> Tensor:
    """Return the weight of `layer` with shape (output size, input size)."""
    return layer.weight.detach().T if isinstance(layer, Conv1D) else layer.weight.detach()
