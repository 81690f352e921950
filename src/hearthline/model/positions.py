"""Finds the token positions that a loss depends on. journal/small-pool.md has the measurements.

Conversations share their system prompt, end in padding, and have a loss only on their answers.
"""

from typing import NamedTuple

import numpy as np
import torch
from torch import Tensor

from hearthline.protocol.tokens import Tokens, split_tokens


class DistinctPositions(NamedTuple):
    """The positions of a pass that a linear layer must compute, as flat indexes."""

    shape: tuple[int, ...]  # of the pass's tokens
    indexes: Tensor
    inverse: Tensor  # for each position of the pass, the element of `indexes` that replaces it


def find_distinct_positions(tokens: Tokens, device: torch.device) -> DistinctPositions:
    """Return one position for each distinct prefix of `tokens` that precedes a loss target.

    A causal model has equal states after equal prefixes, whatever its weights, so sharing them
    changes neither the loss nor its gradient.
    """
    ids, is_target = split_tokens(tokens)
    inverse, indexes = np.zeros(tokens.shape, np.int64), [0]
    prefixes = {(-1, int(ids[0, 0])): 0}  # by the previous prefix and the last token
    for row_index, row in enumerate(ids):
        prefix, length = -1, np.flatnonzero(is_target[row_index]).max(initial=0)
        for column, token in enumerate(row[:length].tolist()):
            prefix = inverse[row_index, column] = prefixes.setdefault((prefix, token), len(indexes))
            if prefix == len(indexes):
                indexes.append(row_index * len(row) + column)
    tensors = (torch.tensor(item, device=device) for item in (indexes, inverse.ravel()))
    return DistinctPositions(tokens.shape, *tensors)
