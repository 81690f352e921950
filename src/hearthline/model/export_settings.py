"""Adds to a base model's JSON files what an export needs to behave as the pool trained it.

The files are edited, not saved again: transformers 5 would drop keys that transformers 4 reads.
"""

import json
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

import numpy as np
from transformers import AutoConfig, AutoTokenizer, GenerationConfig

from hearthline.model.corpus.documents import InvalidRecordError
from hearthline.model.corpus.records import Conversation, Message
from hearthline.model.corpus.tokenizer import CorpusTokenizer
from hearthline.protocol.tokens import split_tokens

Settings = dict[str, Any]

_QUESTION: Message = {"role": "user", "content": "Question"}
_FUNCTION = {"name": "search", "arguments": {"query": "text"}}
_CALL = {"type": "function", "id": "call00001", "function": _FUNCTION}
_ANSWERS: list[Message] = [
    {"role": "assistant", "content": "Answer"},
    {"role": "assistant", "content": "", "tool_calls": [_CALL]},
    {"role": "assistant", "content": "", "tool_calls": [_CALL, _CALL]},
]
# The names in transformers 4 of the entries of `rope_parameters`, where they differ.
_ROPE_NAMES_BY_MODEL_TYPE = {
    "gpt_neox": {"rope_theta": "rotary_emb_base", "partial_rotary_factor": "rotary_pct"},
    "gpt_neox_japanese": {"rope_theta": "rotary_emb_base", "partial_rotary_factor": "rotary_pct"},
}
# The models of transformers 4 whose `rope_parameters` depend on the layer type.
_LOCAL_ROPE_MODEL_TYPES = ("gemma3_text", "gemma3n_text", "olmo3")


@contextmanager
def _edit_settings(path: Path) -> Iterator[Settings]:
    settings = json.loads(path.read_bytes()) if path.exists() else {}
    yield settings
    path.write_text(json.dumps(settings, indent=2) + "\n")


def complete_settings(directory: Path) -> None:
    """Edit the copy of a base model in `directory`, for transformers 4.57 and 5."""
    options: dict[str, Any] = {"trust_remote_code": False, "local_files_only": True}
    config = AutoConfig.from_pretrained(directory, **options)
    tokenizer: Any = AutoTokenizer.from_pretrained(directory, **options)
    _add_stop_tokens(directory, _find_stop_tokens(directory, tokenizer))
    with _edit_settings(directory / "tokenizer_config.json") as settings:
        # Otherwise config.json selects the class, which implies special tokens and normalization.
        class_name = type(tokenizer).__name__
        settings["tokenizer_class"] = class_name.replace(
            "TokenizersBackend", "PreTrainedTokenizerFast"
        )
        if isinstance(settings.get("extra_special_tokens"), list):
            settings["additional_special_tokens"] = settings.pop("extra_special_tokens")
    with _edit_settings(directory / "config.json") as settings:
        text_settings = settings.get("text_config") or settings
        if text_settings.get("rope_parameters"):  # saved by transformers 5
            _add_rope_keys(text_settings)
            for alias, name in config.get_text_config().attribute_map.items():
                if name in text_settings:
                    text_settings.setdefault(alias, text_settings[name])


def declare_merged_weights(config_path: Path) -> None:
    """Make the config.json at `config_path` describe float32 weights in the default files."""

    def set_dtype(settings: Settings) -> None:
        for name, value in settings.items():
            if name in ("dtype", "torch_dtype"):
                settings[name] = "float32"
            elif isinstance(value, dict):
                set_dtype(value)

    with _edit_settings(config_path) as settings:
        settings.pop("transformers_weights", None)
        set_dtype(settings)


def _find_stop_tokens(directory: Path, tokenizer: Any) -> set[int]:
    """Return the tokens with which the pool's training data ends a document or an answer."""
    corpus_tokenizer, last_ids, inner_ids = CorpusTokenizer(directory), set(), set()
    for answer in _ANSWERS if tokenizer.chat_template else ():
        with suppress(InvalidRecordError):  # the template does not support this kind of answer
            conversation = Conversation([_QUESTION, answer], None, True)
            document = corpus_tokenizer.chat.render_conversation(conversation)
            token_ids, is_target = split_tokens(corpus_tokenizer.encode_documents([document])[0])
            is_last = is_target & ~np.append(is_target[1:], False)
            last_ids.update(token_ids[is_last].tolist())
            inner_ids.update(token_ids[is_target & ~is_last].tolist())
    # An ordinary token, or one that also separates two tool calls, would cut answers short.
    stop_ids: set[int] = (last_ids - inner_ids) & tokenizer.added_tokens_decoder.keys()
    return stop_ids if tokenizer.eos_token_id is None else stop_ids | {tokenizer.eos_token_id}


def _add_stop_tokens(directory: Path, token_ids: set[int]) -> None:
    with _edit_settings(path := directory / "generation_config.json") as settings:
        if not path.exists():
            config = json.loads((directory / "config.json").read_bytes())
            settings |= GenerationConfig.from_model_config(config).to_diff_dict()
        value = settings.get("eos_token_id")
        known_ids = [value] if isinstance(value, int) else value or []
        if added_ids := sorted(token_ids.difference(known_ids)):
            settings["eos_token_id"] = known_ids + added_ids  # the first is the default padding
            settings.pop("_from_model_config", None)  # which lets config.json take precedence


def _add_rope_keys(settings: Settings) -> None:
    """Repeat `rope_parameters` under the keys of transformers 4, which ignores it."""
    parameters, model_type = settings["rope_parameters"], settings.get("model_type", "")
    if model_type in _LOCAL_ROPE_MODEL_TYPES and "full_attention" in parameters:
        settings.setdefault("rope_local_base_freq", parameters["sliding_attention"]["rope_theta"])
        parameters = parameters["full_attention"]
    names = _ROPE_NAMES_BY_MODEL_TYPE.get(model_type, {})
    for name in ("rope_theta", "partial_rotary_factor"):
        if name in parameters:
            settings.setdefault(names.get(name, name), parameters[name])
    if parameters.get("rope_type", "default") != "default":
        settings.setdefault("rope_scaling", parameters)
