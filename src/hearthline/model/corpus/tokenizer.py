"""Turns documents into stored tokens with the base model's tokenizer."""

import bisect
import itertools
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray
from transformers import AutoConfig, AutoTokenizer

from hearthline.model.corpus.chat import ChatRenderer
from hearthline.model.corpus.documents import Document, DocumentKind
from hearthline.model.corpus.inspection import TokenInspector
from hearthline.model.corpus.options import ExamplePart
from hearthline.model.library_errors import explain_library_errors
from hearthline.protocol.errors import HearthlineError
from hearthline.protocol.tokens import UNSCORED_FLAG, split_tokens

_OffsetLookup = Callable[[int], tuple[int, int]]  # token index -> range of characters


class CorpusTokenizer:
    """The tokenizer in `base_directory`. `chat_template` replaces its own Jinja template."""

    def __init__(self, base_directory: Path, chat_template: str | None = None) -> None:
        options: dict[str, Any] = {"trust_remote_code": False, "local_files_only": True}
        with explain_library_errors("cannot load the model's config.json"):
            config = AutoConfig.from_pretrained(base_directory, **options).get_text_config()
            self.embedding_count: int = config.vocab_size
        self.max_sequence_length: int = getattr(config, "max_position_embeddings", 0) or 2**31
        with explain_library_errors("cannot load the model's tokenizer"):
            self._tokenizer: Any = AutoTokenizer.from_pretrained(
                base_directory,
                clean_up_tokenization_spaces=False,
                split_special_tokens=False,
                **options,
            )
            if not (probe_ids := self._tokenizer.encode("a", add_special_tokens=False)):
                raise HearthlineError("the model has no tokenizer files; add tokenizer.json to it")
        self.chat = ChatRenderer(self._tokenizer, chat_template)
        self.end_token: int | None = self._tokenizer.eos_token_id
        # What the tokenizer puts before every input: usually its begin token, or nothing.
        self.prefix: list[int] = list(
            itertools.takewhile(probe_ids[0].__ne__, self._tokenizer.encode("a"))
        )
        self._suffix = [] if self.end_token is None else [self.end_token]
        self.inspector = TokenInspector(self._tokenizer, self.prefix, self._suffix)
        is_usable = self.end_token is not None and self.end_token < self.embedding_count
        self.padding_token = UNSCORED_FLAG | (self._suffix[0] if is_usable else 0)
        # `encode` has switched off any truncation and padding that tokenizer.json asks for.
        self._backend = getattr(self._tokenizer, "backend_tokenizer", None)

    def encode_documents(self, documents: Sequence[Document]) -> list[NDArray[np.int32]]:
        """Return the tokens of each document. One thread at a time may call this."""
        groups: dict[bool, list[int]] = {}
        for index, document in enumerate(documents):
            groups.setdefault(document.kind != DocumentKind.TEXT, []).append(index)
        results = {}
        with explain_library_errors("the model's tokenizer failed"):
            for needs_offsets, indexes in groups.items():
                texts = [documents[index].text for index in indexes]
                encoded = self._encode_texts(texts, needs_offsets)
                for index, encoding in zip(indexes, encoded, strict=True):
                    results[index] = self._build_tokens(documents[index], *encoding)
        return [results[index] for index in range(len(documents))]

    def convert_tokens(
        self, tokens: NDArray[np.int32], source: "CorpusTokenizer"
    ) -> NDArray[np.int32]:
        """Return the text of `tokens`, which `source` has encoded, in this tokenizer's tokens."""
        text = source._tokenizer.decode(split_tokens(tokens)[0].tolist())
        return self.encode_documents([Document(text, is_first=False, is_last=False)])[0]

    def describe_tokens(self, tokens: NDArray[np.int32]) -> list[ExamplePart]:
        """Decode `tokens`, split where the loss starts or stops covering them."""
        token_ids, is_target = split_tokens(tokens)
        ends = [*(np.flatnonzero(np.diff(is_target)) + 1), len(tokens)]
        prefixes = ["", *(self._tokenizer.decode(token_ids[:end].tolist()) for end in ends)]
        return [
            ExamplePart(text[len(previous) :], bool(is_target[end - 1]))
            for end, (previous, text) in zip(ends, itertools.pairwise(prefixes), strict=True)
        ]

    def _encode_texts(
        self, texts: list[str], needs_offsets: bool
    ) -> Iterator[tuple[list[int], _OffsetLookup | None]]:
        if self._backend is None:
            options = {"add_special_tokens": False, "verbose": False}
            return ((self._tokenizer.encode(text, **options), None) for text in texts)
        encode = self._backend.encode_batch if needs_offsets else self._backend.encode_batch_fast
        return ((item.ids, item.token_to_chars) for item in encode(texts, add_special_tokens=False))

    def _build_tokens(
        self, document: Document, token_ids: list[int], get_offsets: _OffsetLookup | None
    ) -> NDArray[np.int32]:
        # Text that was rendered with a chat template may have both already.
        needs_prefix = document.is_first and token_ids[: len(self.prefix)] != self.prefix
        needs_suffix = document.is_last and token_ids[-1:] != self._suffix
        prefix = self.prefix * needs_prefix
        tokens = np.array(prefix + token_ids + self._suffix * needs_suffix, np.int32)
        if document.kind != DocumentKind.TEXT:
            body = tokens[len(prefix) : len(prefix) + len(token_ids)]
            body |= UNSCORED_FLAG
            for span in document.scored_spans:
                body[self._locate_tokens(document, span, len(body), get_offsets)] &= ~UNSCORED_FLAG
        return tokens

    def _locate_tokens(
        self,
        document: Document,
        span: tuple[int, int],
        token_count: int,
        get_offsets: _OffsetLookup | None,
    ) -> slice:
        """Return the tokens that overlap the characters `span` of `document`."""
        if get_offsets is None:
            prefixes = [document.text[: span[0]].rstrip(" "), document.text[: span[1]]]
            encoded = self._encode_texts(prefixes, needs_offsets=False)
            return slice(*(len(token_ids) for token_ids, _ in encoded))
        indexes = range(token_count)
        return slice(
            bisect.bisect_right(indexes, span[0], key=lambda index: get_offsets(index)[1]),
            bisect.bisect_left(indexes, span[1], key=lambda index: get_offsets(index)[0]),
        )
