"""Finds the text that a tokenizer drops, replaces, or reads as special tokens."""

import re
import unicodedata
from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from hearthline.model.corpus.documents import Document, DocumentKind


def _normalize_text(text: str) -> str:
    return "".join(unicodedata.normalize("NFKD", text).casefold().split())


class TokenInspector:
    """Inspects the output of the transformers `tokenizer`.

    `prefix` and `suffix` are the tokens that are added around a document.
    """

    def __init__(self, tokenizer: Any, prefix: Sequence[int], suffix: Sequence[int]) -> None:
        self._tokenizer = tokenizer
        self._prefix_length, self._suffix_length = len(prefix), len(suffix)
        added = (index for index, token in tokenizer.added_tokens_decoder.items() if token.special)
        self._special_ids = list({*added, *tokenizer.all_special_ids, *prefix, *suffix})
        # A byte-level tokenizer has no unknown text, and names its end token as the unknown one.
        unknown_id = tokenizer.unk_token_id
        self._unknown_id: int | None = None if unknown_id in (*prefix, *suffix) else unknown_id
        self._is_lost: dict[str, bool] = {}

    def inspect_documents(
        self, documents: Sequence[Document], token_ids: NDArray[np.int32], lengths: Sequence[int]
    ) -> tuple[NDArray[np.int32], NDArray[np.bool_]]:
        """Return each document's count of lost text, and whether it is text with special tokens.

        The count has unknown tokens, and the characters that vanish without one. `token_ids` are
        the concatenated tokens of `documents`, which have the `lengths`.
        """
        ends = np.cumsum(lengths)

        def count_matches(is_match: NDArray[np.bool_]) -> NDArray[np.int64]:
            owners = np.searchsorted(ends, np.flatnonzero(is_match), "right")
            return np.bincount(owners, minlength=len(documents))

        unknown_counts = count_matches(token_ids == self._unknown_id)
        for index in np.flatnonzero(unknown_counts).tolist():
            literal_count = documents[index].text.count(self._tokenizer.unk_token)
            unknown_counts[index] = max(0, unknown_counts[index] - literal_count)
        added_counts = [
            item.is_first * self._prefix_length + item.is_last * self._suffix_length
            for item in documents
        ]
        special_counts = count_matches(np.isin(token_ids, self._special_ids)) - unknown_counts
        is_text = np.array([item.kind == DocumentKind.TEXT for item in documents])
        lost_counts = unknown_counts + self._count_lost_characters(documents)
        return lost_counts.astype(np.int32), is_text & (special_counts > added_counts)

    def _count_lost_characters(self, documents: Sequence[Document]) -> list[int]:
        data = "".join(document.text for document in documents).encode("utf-32-le")
        code_points = np.flatnonzero(np.bincount(np.frombuffer(data, "<u4")))
        if not (characters := "".join(filter(self._is_character_lost, map(chr, code_points)))):
            return [0] * len(documents)
        pattern = re.compile(f"[{re.escape(characters)}]")
        return [len(pattern.findall(document.text)) for document in documents]

    def _is_character_lost(self, character: str) -> bool:
        """Return whether `character` changes in more than case, whitespace and Unicode form."""
        if character not in self._is_lost:
            token_ids = self._tokenizer.encode(character, add_special_tokens=False)
            decoded = _normalize_text(self._tokenizer.decode(token_ids))
            is_kept = self._unknown_id in token_ids or _normalize_text(character) in decoded
            self._is_lost[character] = not is_kept
        return self._is_lost[character]
