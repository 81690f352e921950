"""Refuses base models that load without an error but cannot be trained, scored or exported."""

import itertools
import math
import warnings
import zlib
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

import numpy as np
import torch
from msgspec.structs import replace
from torch import Tensor

from hearthline.model.adapter import Adapter, build_lora_config, flatten_adapter, set_peft_adapter
from hearthline.model.layers import LoraLinear
from hearthline.model.library_errors import explain_library_errors, summarize_error
from hearthline.model.network import Network
from hearthline.protocol.errors import HearthlineError
from hearthline.protocol.genesis import ModelSpec
from hearthline.protocol.tokens import UNSCORED_FLAG, Tokens, split_tokens

_PROBE_LENGTH = 4
_PROBE_ADAPTER_SCALE = 0.05
_MAX_LOGIT_ERROR = 1e-3  # relative to the largest logit; expert routing changes rounding
_MAX_LOSS_ERROR = 1e-4  # relative


@torch.inference_mode()
def check_model(model: Any, tokens: Tokens) -> None:
    """Raise HearthlineError unless the unused `model` is causal, constant and accepts `tokens`."""
    length, config = tokens.shape[1], model.config.get_text_config()
    max_length = getattr(config, "max_position_embeddings", None) or length
    if length > max_length:
        raise HearthlineError(f"sequence_length {length} exceeds the model's limit of {max_length}")
    embedding_count = len(model.get_input_embeddings().weight)
    # transformers also loads encoders such as BERT, which would see the token that they predict.
    prefix = torch.arange(embedding_count // 2, embedding_count // 2 + _PROBE_LENGTH - 1)
    inputs = [torch.cat([prefix, token[None]])[None] for token in prefix[:2]]
    weights = dict(itertools.chain(model.named_parameters(), model.named_buffers()))
    checksums = {name: _compute_checksum(tensor) for name, tensor in weights.items()}
    with explain_library_errors(f"the model ({config.model_type}) does not run on text alone"):
        first, second = (model(input_ids=row, use_cache=False).logits[:, :-1] for row in inputs)
    # A validator's networks share these tensors, and a merged export adds the adapter to them.
    for name, tensor in weights.items():
        if _compute_checksum(tensor) != checksums[name]:
            raise HearthlineError(
                f"the model ({config.model_type}) modifies its weight {name} in a forward pass; "
                "disable that in its config.json (for RWKV, set rescale_every to 0)"
            )
    if (first - second).abs().max() > _MAX_LOGIT_ERROR * first.abs().max():
        raise HearthlineError(
            f"the model ({config.model_type}) is not causal: its predictions depend on later "
            "tokens; use a decoder-only language model"
        )


def _compute_checksum(tensor: Tensor) -> int:
    return zlib.crc32(tensor.reshape(-1).contiguous().view(torch.uint8).numpy().data)


def compute_peft_logits(model: Any, spec: ModelSpec, tokens: Tokens) -> Tensor:
    """Add PEFT layers with a random adapter to `model`, and return its logits on a prefix."""
    from peft import PeftModelForCausalLM, get_peft_model_state_dict

    input_ids = torch.tensor(split_tokens(tokens[:1, :_PROBE_LENGTH])[0], dtype=torch.int64)
    with _refuse_targets(spec), torch.no_grad(), warnings.catch_warnings(action="ignore"):
        peft_model = PeftModelForCausalLM(model, build_lora_config(spec)).eval()
        flatten_adapter(spec, get_peft_model_state_dict(peft_model, save_embedding_layers=False))
        set_peft_adapter(peft_model, spec, _build_probe_adapter(spec))
        logits: Tensor = peft_model(input_ids=input_ids, use_cache=False).logits
    return logits


def check_network(network: Network, tokens: Tokens, peft_logits: Tensor) -> None:
    """Raise HearthlineError unless validators score the model that PEFT loads and merges."""
    weights = {
        path: layer.weight.requires_grad_()
        for path, layer in network.model.named_modules()
        if isinstance(layer, LoraLinear)
    }
    adapter = network.load_vector(_build_probe_adapter(network.spec))
    with _refuse_targets(network.spec):
        logits = network.compute_logits(network.split_adapter(adapter), tokens[:1, :_PROBE_LENGTH])
        error = (logits - peft_logits).abs().max().item()
        if not error <= _MAX_LOGIT_ERROR * peft_logits.abs().max():
            raise HearthlineError(f"the adapted logits differ from PEFT's by {error:.3g}")
        if logits.requires_grad:  # a LoraLinear itself gives its weight no gradient
            torch.autograd.backward(logits.sum())
            path = next(path for path, weight in weights.items() if weight.grad is not None)
            raise HearthlineError(f"the model reads the weight of {path} without its adapter")
    network.model.requires_grad_(False)


@torch.inference_mode()
def can_skip_positions(network: Network, tokens: Tokens) -> bool:
    """Return whether `skips_redundant_positions` keeps the loss of the network's architecture."""
    rows = np.resize(split_tokens(tokens)[0], (2, _PROBE_LENGTH))
    rows[:, :2] = rows[0, :2] | UNSCORED_FLAG
    rows[0, -1] |= UNSCORED_FLAG
    spec, losses = network.spec, []
    factors = network.split_adapter(network.load_vector(_build_probe_adapter(spec)))
    try:
        for is_skipping in (False, True):
            network.spec = replace(spec, skips_redundant_positions=is_skipping)
            losses.append(network.compute_mean_loss(factors, rows))
    except (IndexError, RuntimeError, ValueError):
        return False
    finally:
        network.spec = spec
    return math.isclose(*losses, rel_tol=_MAX_LOSS_ERROR)


def _build_probe_adapter(spec: ModelSpec) -> Adapter:
    values = np.random.default_rng(0).standard_normal(spec.value_count, np.float32)
    return np.multiply(values, _PROBE_ADAPTER_SCALE, dtype=np.float32)


@contextmanager
def _refuse_targets(spec: ModelSpec) -> Iterator[None]:
    try:
        yield
    except (HearthlineError, AttributeError, RuntimeError, TypeError, ValueError) as error:
        raise HearthlineError(
            f"this model does not support LoRA on all of {','.join(spec.target_modules)}: "
            f"{summarize_error(error).rstrip('.')}; select fewer layers with --target-modules"
        ) from error
