"""Bounds the derivative of normalization layers in passes through a published model.

Workers can choose weights that cancel a layer's input for some tokens. The layer then amplifies
gradients and rounding errors ten thousandfold. Inputs above the floor give unchanged bits.
"""

import contextlib
from collections.abc import Callable, Iterator

import torch
from torch import Tensor, nn

# Of a layer's least input variance. Ordinary text stays above it (journal/unstable-values.md).
_FLOOR_SHARE = 1 / 32

VarianceFloors = dict[nn.Module, float]


def _compute_variances(inputs: Tensor) -> Tensor:
    """Return the variance along the last axis; `Tensor.var` is several times slower."""
    return (inputs - inputs.mean(-1, keepdim=True)).square().mean(-1, keepdim=True)


@torch.inference_mode(False)
def measure_variance_floors(model: nn.Module, run_pass: Callable[[], object]) -> VarianceFloors:
    """Return the floor of each normalization layer whose input has a gradient in `run_pass`."""
    floors: VarianceFloors = {}

    def record_floor(layer: nn.Module, inputs: tuple[Tensor, ...], outputs: object) -> None:
        if inputs and inputs[0].requires_grad and isinstance(outputs, Tensor):
            floors[layer] = _FLOOR_SHARE * _compute_variances(inputs[0]).min().item()

    with contextlib.ExitStack() as hooks, torch.enable_grad():
        for layer in model.modules():
            if type(layer).__name__.endswith("Norm"):
                hooks.enter_context(layer.register_forward_hook(record_floor))
        run_pass()
    return floors


@contextlib.contextmanager
def apply_variance_floors(floors: VarianceFloors) -> Iterator[None]:
    """Scale a layer's outputs to 0 as the variance of its inputs falls from its floor to 0.

    The derivative is continuous, since workers could also put an input exactly on the floor.
    """

    def scale_outputs(layer: nn.Module, inputs: tuple[Tensor, ...], outputs: Tensor) -> Tensor:
        variances = _compute_variances(inputs[0])
        if not variances.min().item() < floors[layer]:
            return outputs
        return outputs * (1 - (1 - variances / floors[layer]).relu().square())

    with contextlib.ExitStack() as hooks:
        for layer in floors:
            hooks.enter_context(layer.register_forward_hook(scale_outputs))
        yield
