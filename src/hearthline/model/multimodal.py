"""Checkpoints of which AutoModelForCausalLM loads only the language model, under other names."""

import re
from functools import partial
from pathlib import Path
from typing import Any

import torch
import transformers
from safetensors.numpy import load_file, save_file
from transformers import AutoConfig, AutoModelForCausalLM, PreTrainedModel

from hearthline.model.library_errors import explain_library_errors

_PEFT_PREFIX = "base_model.model."


def _load_config(base_directory: Path) -> Any:
    with explain_library_errors("cannot load the model's config.json"):
        return AutoConfig.from_pretrained(
            base_directory, trust_remote_code=False, local_files_only=True
        )


def get_checkpoint_class(base_directory: Path) -> Any:
    """Return the class that saved a multimodal checkpoint, or else AutoModelForCausalLM."""
    config = _load_config(base_directory)
    for name in config.architectures or () if config.get_text_config() is not config else ():
        model_class = getattr(transformers, name, None)
        if isinstance(model_class, type) and issubclass(model_class, PreTrainedModel):
            return model_class
    return AutoModelForCausalLM


def _get_embedding_prefix(model: Any) -> str:
    """Return the path of the module that has the token embeddings and layers, with a final dot.

    `get_decoder` is no substitute: for one checkpoint, it can return different levels by class.
    """
    embeddings = model.get_input_embeddings()
    path: str = next(path for path, module in model.named_modules() if module is embeddings)
    return path[: path.rfind(".") + 1]


def add_checkpoint_names(base_directory: Path, adapter_path: Path) -> str | None:
    """Store each tensor in `adapter_path` under its name in the checkpoint's own class too.

    Returns a pattern of the adapted layers in both classes, or None if these are the same. PEFT
    skips the names that the class at hand lacks. It would apply a list to a vision encoder's
    layers too, if their paths end alike.
    """
    checkpoint_class = get_checkpoint_class(base_directory)
    if checkpoint_class is AutoModelForCausalLM:
        return None
    with explain_library_errors("cannot build the checkpoint's model class"), torch.device("meta"):
        old_prefix, new_prefix = (
            _PEFT_PREFIX
            + _get_embedding_prefix(
                build_model(_load_config(base_directory), attn_implementation="eager")
            )
            for build_model in (
                partial(AutoModelForCausalLM.from_config, trust_remote_code=False),
                checkpoint_class._from_config,
            )
        )
    if old_prefix == new_prefix:
        return None
    tensors = load_file(adapter_path)
    tensors |= {name.replace(old_prefix, new_prefix, 1): value for name, value in tensors.items()}
    save_file(tensors, adapter_path)
    paths = {name.removeprefix(_PEFT_PREFIX).rsplit(".", 2)[0] for name in tensors}
    return "|".join(map(re.escape, sorted(paths)))
