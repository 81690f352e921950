"""Cuts plain text into sequences that each start with the tokenizer's prefix, its begin token."""

from collections.abc import Iterable, Iterator, Sequence

import numpy as np
from numpy.typing import NDArray

from hearthline.protocol.tokens import UNSCORED_FLAG, Tokens


def pack_rows(
    parts: Iterable[NDArray[np.int32]], length: int, prefix: Sequence[int], padding_token: int
) -> Iterator[Tokens]:
    """Yield the concatenated `parts` as whole rows of `length` tokens that start with `prefix`.

    Each row takes `length - len(prefix)` tokens. If those start a document, which has its own
    prefix, the row is padded instead.
    """
    width, remainder = length - len(prefix), np.empty(0, np.int32)
    for part in parts:
        tokens = np.concatenate([remainder, part])
        tokens, remainder = np.split(tokens, [len(tokens) - len(tokens) % width])
        bodies, rows = tokens.reshape(-1, width), np.empty((len(tokens) // width, length), np.int32)
        rows[:, : len(prefix)], rows[:, len(prefix) :] = prefix, bodies
        if 0 < len(prefix) <= width:
            has_prefix = (bodies[:, : len(prefix)] == prefix).all(axis=1)
            rows[has_prefix, :width], rows[has_prefix, width:] = bodies[has_prefix], padding_token
        yield rows


def join_rows(rows: Tokens, prefix: Sequence[int]) -> NDArray[np.int32]:
    """Concatenate `rows` without the prefixes of `pack_rows`, so that packed text continues."""
    is_packed = (rows[:, : len(prefix)] == prefix).all(axis=1)
    is_packed &= rows[:, len(prefix)] < UNSCORED_FLAG  # a conversation starts with its prompt
    is_kept = np.ones(rows.shape, np.bool_)
    is_kept[is_packed, : len(prefix)] = False
    return rows[is_kept]
