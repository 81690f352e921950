"""Turns documents into token IDs with the base model's tokenizer."""

import itertools
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any

import numpy as np
from jinja2 import TemplateError
from numpy.typing import NDArray
from transformers import AutoTokenizer

from hearthline.model.corpus_files import Document
from hearthline.protocol.errors import HearthlineError

_BATCH_LENGTH = 2**20  # characters per call of the tokenizer


class CorpusTokenizer:
    """The tokenizer in `base_directory`. `chat_template` replaces its own Jinja template."""

    def __init__(self, base_directory: Path, chat_template: str | None = None) -> None:
        try:
            self._tokenizer: Any = AutoTokenizer.from_pretrained(
                base_directory, trust_remote_code=False, local_files_only=True
            )
        except (OSError, ValueError, KeyError, ImportError) as error:
            raise HearthlineError(f"cannot load the model's tokenizer: {error}") from error
        if not self._tokenizer.encode("a", add_special_tokens=False):
            raise HearthlineError("the model has no tokenizer files; add tokenizer.json to it")
        self._chat_template = chat_template
        bos_id, eos_id = self._tokenizer.bos_token_id, self._tokenizer.eos_token_id
        self._prefix = [bos_id] if self._tokenizer.encode("a")[0] == bos_id else []
        self._suffix = [] if eos_id is None else [eos_id]

    def render_chat(self, messages: list[dict[str, Any]]) -> str:
        """Return `messages` formatted by the chat template, or raise ValueError."""
        if not (self._chat_template or self._tokenizer.chat_template):
            raise ValueError("the model has no chat template; give one with --chat-template")
        try:
            text: str = self._tokenizer.apply_chat_template(
                messages, chat_template=self._chat_template, tokenize=False
            )
        except (TemplateError, TypeError) as error:
            raise ValueError(f"the chat template failed: {error}") from error
        return text

    def encode_documents(self, documents: Iterable[Document]) -> Iterator[NDArray[np.int32]]:
        """Yield the tokens of each document, with the model's begin and end tokens."""
        for is_chat, group in itertools.groupby(documents, lambda document: document.is_chat):
            for batch in _batch_documents(group):
                encoded = self._tokenizer(
                    [document.text for document in batch],
                    add_special_tokens=False,
                    split_special_tokens=not is_chat,  # "</s>" in plain text stays text
                    return_attention_mask=False,
                    verbose=False,
                )
                yield from map(self._add_delimiters, batch, encoded["input_ids"])

    def _add_delimiters(self, document: Document, token_ids: list[int]) -> NDArray[np.int32]:
        prefix = self._prefix if document.is_first and not document.is_chat else []
        suffix = self._suffix if document.is_last else []
        # A chat template usually ends with the end token, or with that and a line break.
        if document.is_chat and set(suffix) & set(token_ids[-2:]):
            suffix = []
        return np.array(prefix + token_ids + suffix, np.int32)


def _batch_documents(documents: Iterable[Document]) -> Iterator[list[Document]]:
    batch, length = [], 0
    for document in documents:
        batch.append(document)
        length += len(document.text)
        if length >= _BATCH_LENGTH:
            yield batch
            batch, length = [], 0
    if batch:
        yield batch
