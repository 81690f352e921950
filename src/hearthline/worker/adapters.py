"""Reads a user's PEFT adapter, and refuses one that is incompatible with the pool's."""

import json
from collections.abc import Mapping
from dataclasses import asdict
from pathlib import Path
from typing import TYPE_CHECKING, Any

import torch
from safetensors import SafetensorError
from safetensors.torch import load_file
from torch import Tensor

from hearthline.model.adapter import build_lora_config, flatten_adapter
from hearthline.protocol.errors import HearthlineError
from hearthline.protocol.genesis import ModelSpec

if TYPE_CHECKING:
    from peft import PeftModel

_DTYPES = (torch.float32, torch.float16, torch.bfloat16)
_FIELD_DESCRIPTIONS = {
    "r": "rank",
    "lora_alpha": "alpha",
    "use_rslora": "rsLoRA",
    "use_dora": "DoRA",
    "peft_type": "adapter type",
}
# Metadata, training-only settings, and layer selections, which the tensor names confirm.
_IGNORED_FIELDS = {
    *("auto_mapping", "base_model_name_or_path", "peft_version", "revision", "task_type"),
    *("inference_mode", "lora_dropout", "runtime_config", "fan_in_fan_out"),
    *("target_modules", "exclude_modules", "layers_to_transform", "layers_pattern"),
}
# Other initializations, such as PiSSA, rewrite the base weights.
_PLAIN_INITIALIZATIONS = (True, False, "gaussian")


def check_lora_config(spec: ModelSpec, config: Mapping[str, Any]) -> None:
    """Refuse any setting of `config` that differs from the pool's plain LoRA."""
    expected_config = asdict(build_lora_config(spec)) | {"peft_type": "LORA"}
    for field, value in {"peft_type": None, "r": None, "lora_alpha": None, **config}.items():
        expected = expected_config.get(field)
        is_plain = field == "init_lora_weights" and value in _PLAIN_INITIALIZATIONS
        if (value or None) != (expected or None) and field not in _IGNORED_FIELDS and not is_plain:
            raise HearthlineError(
                f"unsupported {_FIELD_DESCRIPTIONS.get(field, 'LoRA variant')}: the adapter has "
                f"{field}={value!r}, but the pool needs {field}={expected!r}"
            )


def read_adapter(spec: ModelSpec, source: "PeftModel | Path | str") -> dict[str, Tensor]:
    """Return the checked tensors of a model's active adapter, or of a saved adapter directory."""
    if isinstance(source, Path | str):
        tensors = _read_directory(spec, Path(source))
    else:
        tensors = _read_model(spec, source)
    flatten_adapter(spec, tensors)  # refuses missing, additional and misshapen tensors
    for name, tensor in tensors.items():
        if tensor.dtype not in _DTYPES:
            raise HearthlineError(
                f"adapter tensor {name} has dtype {tensor.dtype}, "
                "expected float32, float16 or bfloat16"
            )
    return tensors


def _read_model(spec: ModelSpec, model: object) -> dict[str, Tensor]:
    from peft import PeftModel, get_peft_model_state_dict

    if not isinstance(model, PeftModel):
        raise HearthlineError(
            f"expected a PeftModel or an adapter directory, got {type(model).__name__}"
        )
    names = model.active_adapters
    if len(names) != 1:
        raise HearthlineError(f"the model has {len(names)} active adapters, expected 1")
    check_lora_config(spec, model.peft_config[names[0]].to_dict())
    return dict(
        get_peft_model_state_dict(model, adapter_name=names[0], save_embedding_layers=False)
    )


def _read_directory(spec: ModelSpec, directory: Path) -> dict[str, Tensor]:
    weights_path = directory / "adapter_model.safetensors"
    is_pickle = directory.suffix in (".bin", ".pt", ".pth", ".pkl")
    if not weights_path.exists() and (is_pickle or (directory / "adapter_model.bin").exists()):
        raise HearthlineError(
            f"{directory} holds a pickle, which is never loaded; save the adapter as safetensors"
        )
    try:
        config = dict(json.loads((directory / "adapter_config.json").read_bytes()))
        check_lora_config(spec, config)
        return load_file(weights_path)
    except (OSError, ValueError, TypeError, SafetensorError) as error:
        raise HearthlineError(f"{directory} is not a PEFT adapter directory: {error}") from error
