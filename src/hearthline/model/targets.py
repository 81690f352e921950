"""Selects the layers that the adapter changes."""

from typing import Any

from torch import nn
from transformers.pytorch_utils import Conv1D

from hearthline.protocol.errors import HearthlineError


def _matches_target(path: str, target: str) -> bool:
    return f".{path}".endswith(f".{target}")


def _select_layers(layers: dict[str, Any], targets: tuple[str, ...]) -> dict[str, Any]:
    selected: dict[str, Any] = {}
    for target in targets:
        paths = [path for path in layers if _matches_target(path, target)]
        if not paths:
            names = ", ".join(sorted({path.rpartition(".")[2] for path in layers}))
            raise HearthlineError(f"target module {target!r} not found; the model has {names}")
        selected |= {path: layers[path] for path in paths}
    return selected or layers


def find_target_layers(model: Any, targets: tuple[str, ...]) -> dict[str, nn.Linear | Conv1D]:
    """Return the layers whose path ends in one of `targets`; all linear layers if it is empty."""
    layers = {
        path: layer
        for path, layer in model.named_modules()
        if isinstance(layer, nn.Linear | Conv1D) and layer is not model.get_output_embeddings()
    }
    return _select_layers(layers, targets)


def get_decoder_prefix(model: Any) -> str:
    """Return what the paths of the layers of the language model in `model` start with."""
    decoder = model.get_decoder()
    return next(
        (f"{path}." for path, item in model.named_modules() if path and item is decoder), ""
    )


def choose_targets(model: Any, requested: tuple[str, ...] = ()) -> tuple[str, ...]:
    """Return names for the language model's `requested` linear layers, or for all of them.

    The names select nothing else in PEFT, which would also apply a bare `q_proj` to a vision
    encoder, a bare `up_proj` to fused expert weights, and a bare `0` to whole blocks.
    """
    is_multimodal = model.config.get_text_config() is not model.config
    if requested and not is_multimodal:
        return requested
    prefix = get_decoder_prefix(model) if is_multimodal else ""
    layers = {
        path: layer
        for path, layer in find_target_layers(model, ()).items()
        # Some expert routers subclass nn.Linear, but return more than its product.
        if path.startswith(prefix) and not type(layer).__name__.endswith("Router")
    }
    paths = _select_layers(layers, requested)
    others = (path.split(".") for path, _ in model.named_modules() if path not in paths)
    ambiguous = {".".join(parts[start:]) for parts in others for start in range(len(parts))}
    has_experts = any(
        value.ndim == 3 and "experts" in name for name, value in model.named_parameters()
    )
    targets = set()
    for path in paths:
        parts = path.split(".")
        min_count = 2 if has_experts or parts[-1].isdigit() else 1
        names = (".".join(parts[-count:]) for count in range(min_count, len(parts)))
        targets.add(next((name for name in names if name not in ambiguous), path))
    return tuple(sorted(targets))
