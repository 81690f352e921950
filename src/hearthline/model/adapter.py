"""Conversions between flat vectors, int16 updates and PEFT adapters."""

import math
from collections.abc import Mapping
from typing import TYPE_CHECKING, Any

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from hearthline.protocol.errors import HearthlineError
from hearthline.protocol.genesis import ModelSpec

if TYPE_CHECKING:
    from peft import LoraConfig, PeftModel

Adapter = NDArray[np.float32]
_NORM_BLOCK_SIZE = 2**13  # fits the cache, and its sum of squares is exact in float64


def build_tensor_name(layer_path: str, factor: str) -> str:
    """Return the name under which PEFT stores `factor` ("A" or "B") of a layer."""
    return f"base_model.model.{layer_path}.lora_{factor}.weight"


def build_lora_config(spec: ModelSpec) -> "LoraConfig":
    """Return the PEFT configuration of the pool's adapter."""
    from peft import LoraConfig

    return LoraConfig(
        task_type="CAUSAL_LM",
        r=spec.rank,
        lora_alpha=spec.alpha,
        target_modules=list(spec.target_modules),
    )


def split_vector(spec: ModelSpec, vector: Tensor) -> dict[str, Tensor]:
    """Return views of a flat `vector`, or of a stack of them, by tensor name."""
    parts = vector.split_with_sizes([math.prod(tensor.shape) for tensor in spec.layout], -1)
    return {
        tensor.name: part.view(*vector.shape[:-1], *tensor.shape)
        for tensor, part in zip(spec.layout, parts, strict=True)
    }


def set_peft_adapter(model: "PeftModel", spec: ModelSpec, adapter: Adapter) -> None:
    """Copy `adapter` into the active adapter of `model`."""
    from peft import set_peft_model_state_dict

    # PEFT renames the tensors of some architectures, and skips those that then match no layer.
    tensors = unflatten_adapter(spec, adapter)
    result: Any = set_peft_model_state_dict(model, tensors, adapter_name=model.active_adapters[0])
    if result.unexpected_keys:
        raise HearthlineError(f"PEFT does not load the adapter tensor {result.unexpected_keys[0]}")


def unflatten_adapter(spec: ModelSpec, adapter: Adapter) -> dict[str, Tensor]:
    """Return a copy of `adapter` that `peft.set_peft_model_state_dict` accepts."""
    return split_vector(spec, torch.tensor(adapter))


def flatten_adapter(spec: ModelSpec, state_dict: Mapping[str, Tensor]) -> Adapter:
    """Return the flat vector of a `state_dict` from `peft.get_peft_model_state_dict`."""
    expected = {tensor.name: tensor.shape for tensor in spec.layout}
    actual = {name: tuple(tensor.shape) for name, tensor in state_dict.items()}
    for name in expected | actual:
        if expected.get(name) != actual.get(name):
            raise HearthlineError(
                f"adapter tensor {name} is {actual.get(name, 'absent')} in the state dict "
                f"and {expected.get(name, 'absent')} in the pool's model"
            )
    return torch.cat([state_dict[name].detach().float().cpu().ravel() for name in expected]).numpy()


def compute_update_norm(values: NDArray[np.int16]) -> int:
    """Return the exact Euclidean norm of `values`, rounded down."""
    total = 0
    for start in range(0, len(values), _NORM_BLOCK_SIZE):
        block = values[start : start + _NORM_BLOCK_SIZE].astype(np.float64)
        total += int(block @ block)
    return math.isqrt(total)


def quantize_update(
    spec: ModelSpec, difference: Adapter, max_update_norm: int
) -> NDArray[np.int16]:
    """Round `difference` to int16 units, scaled down to fit `max_update_norm` and int16."""
    if difference.shape != (spec.value_count,):
        raise HearthlineError(
            f"the update has shape {difference.shape}, expected ({spec.value_count},)"
        )
    scaled = np.multiply(difference, 2.0**spec.scale_exponent, dtype=np.float64)
    norm = math.sqrt(np.einsum("i,i", scaled, scaled))
    if not math.isfinite(norm):
        raise HearthlineError("the update contains NaN or infinity; lower the learning rate")
    scaled /= max(1.0, norm / max_update_norm, scaled.max() / 32767, scaled.min() / -32767)
    values: NDArray[np.int16] = np.rint(scaled).astype(np.int16)
    if compute_update_norm(values) > max_update_norm:
        values = scaled.astype(np.int16)  # truncation cannot increase the norm
    return values


def dequantize_update(spec: ModelSpec, values: NDArray[np.int16]) -> Adapter:
    """Return the real values of an int16 update."""
    return np.multiply(values, 2.0**-spec.scale_exponent, dtype=np.float32)
