"""Refuses base models that load without an error but cannot be trained or scored."""

from typing import Any

import torch

from hearthline.model.network import Tokens
from hearthline.protocol.errors import HearthlineError

_PROBE_LENGTH = 4
_MAX_LEAK = 1e-3  # relative to the largest logit; expert routing changes rounding


@torch.inference_mode()
def check_model(model: Any, tokens: Tokens) -> None:
    """Raise HearthlineError unless `model` is causal and accepts the sequences `tokens`."""
    length, config = tokens.shape[1], model.config.get_text_config()
    max_length = getattr(config, "max_position_embeddings", None) or length
    if length > max_length:
        raise HearthlineError(f"sequence_length {length} exceeds the model's limit of {max_length}")
    embedding_count, max_token = len(model.get_input_embeddings().weight), int(tokens.max())
    if max_token >= embedding_count:
        raise HearthlineError(
            f"the tokenizer produced token {max_token}, but the model has only {embedding_count} "
            "embeddings; use the model's own tokenizer, or call resize_token_embeddings"
        )
    # transformers also loads encoders such as BERT, which would see the token that they predict.
    prefix = torch.arange(embedding_count // 2, embedding_count // 2 + _PROBE_LENGTH - 1)
    inputs = [torch.cat([prefix, token[None]])[None] for token in prefix[:2]]
    first, second = (model(input_ids=row, use_cache=False).logits[:, :-1] for row in inputs)
    if (first - second).abs().max() > _MAX_LEAK * first.abs().max():
        raise HearthlineError(
            f"the model ({config.model_type}) is not causal: its predictions depend on later "
            "tokens; use a decoder-only language model"
        )
