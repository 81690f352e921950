"""A worker's update file: the update, and its declared gain on each trained row."""

import numpy as np
import torch
from numpy.typing import NDArray

from hearthline.model.adapter import Adapter
from hearthline.model.kernels import use_reproducible_kernels
from hearthline.model.network import (
    Network,
    compute_token_losses,
    trim_padding,
)
from hearthline.protocol.arithmetic.tensors import encode_update
from hearthline.protocol.scoring.measurements import LOSS_SCALE, ROW_GAIN_UNIT
from hearthline.protocol.tokens import Tokens

_DIFFERENCE_STEP = 0.125  # a smaller step amplifies rounding errors; a larger one is not linear
_MIN_MERGED_TOKEN_COUNT = 1024  # fewer do not repay merging the adapter into the weights
_MAX_TOKEN_GAIN = 20.0  # in nats; keeps a row's gain within int32


@torch.inference_mode()
def measure_token_gains(
    network: Network, adapter: Adapter, values: NDArray[np.int16], tokens: Tokens
) -> NDArray[np.float32]:
    """Return the first-order drop of each token's loss under the update `values`, in nats."""
    gains = np.zeros((len(tokens), tokens.shape[1] - 1), np.float32)
    offset = np.multiply(values, _DIFFERENCE_STEP * 2.0**-network.spec.scale_exponent, dtype="f")
    is_long = tokens.size >= _MIN_MERGED_TOKEN_COUNT
    load_factors = network.merge_adapter if is_long else network.split_adapter
    for sign, moved in ((1, adapter - offset), (-1, adapter + offset)):
        factors, start = load_factors(network.load_vector(moved)), 0
        for rows in map(trim_padding, network.split_passes(tokens)):
            losses = compute_token_losses(network.compute_logits(factors, rows), rows)
            gains[start:][: len(rows), : losses.shape[1]] += sign * losses.float().cpu().numpy()
            start += len(rows)
    return np.nan_to_num(gains / (2 * _DIFFERENCE_STEP)).clip(-_MAX_TOKEN_GAIN, _MAX_TOKEN_GAIN)


def average_token_gains(token_gains: NDArray[np.float32]) -> NDArray[np.int32]:
    """Return the mean of each row, in units of ROW_GAIN_UNIT."""
    means = token_gains.mean(axis=1, dtype=np.float64)
    return np.asarray(np.rint(means * (LOSS_SCALE / ROW_GAIN_UNIT)), np.int32)


def measure_row_gains(
    network: Network, adapter: Adapter, values: NDArray[np.int16], tokens: Tokens
) -> NDArray[np.int32]:
    """Return the gains that the update `values` must declare for the rows `tokens`."""
    with use_reproducible_kernels():  # splitting small operations among threads is slower
        return average_token_gains(measure_token_gains(network, adapter, values, tokens))


def build_update_file(
    network: Network, adapter: Adapter, values: NDArray[np.int16], tokens: Tokens
) -> bytes:
    """Return the reveal for the update `values`. `tokens` are the trained rows of the shard."""
    return encode_update(network.spec, values, measure_row_gains(network, adapter, values, tokens))
