"""Stored tokens: int32 token IDs, of which one bit marks those that are no loss targets."""

import numpy as np
from numpy.typing import NDArray

Tokens = NDArray[np.int32]  # one sequence per row

UNSCORED_FLAG = 1 << 30  # set on prompt and padding tokens, which are input only


def split_tokens(tokens: Tokens) -> tuple[Tokens, NDArray[np.bool_]]:
    """Return the token IDs, and whether the prediction of each token counts toward the loss."""
    return tokens & np.int32(UNSCORED_FLAG - 1), tokens < UNSCORED_FLAG
