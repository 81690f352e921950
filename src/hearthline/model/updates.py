"""A worker's update file: the update, and its declared gain on each trained row."""

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from hearthline.model.adapter import Adapter, dequantize_update
from hearthline.model.kernels import use_reproducible_kernels
from hearthline.model.network import Network, trim_padding
from hearthline.protocol.arithmetic.packed_updates import encode_smaller_update
from hearthline.protocol.scoring.measurements import LOSS_SCALE, ROW_GAIN_RANGE, ROW_GAIN_UNIT
from hearthline.protocol.tokens import Tokens


def quantize_row_gains(loss_drops: Tensor, tokens: Tokens) -> NDArray[np.int32]:
    """Convert the drop of each row's total loss to a mean over its tokens, in ROW_GAIN_UNIT."""
    gains = loss_drops.cpu().double().numpy() * (LOSS_SCALE / ROW_GAIN_UNIT / (tokens.shape[1] - 1))
    return np.asarray(np.rint(np.nan_to_num(gains).clip(*ROW_GAIN_RANGE)), np.int32)


@torch.inference_mode(False)
def measure_row_gains(
    network: Network, adapter: Adapter, values: NDArray[np.int16], tokens: Tokens
) -> NDArray[np.int32]:
    """Return the gains that the update `values` must declare for the rows `tokens`.

    These are exact derivatives. A finite difference fails row checks where the loss is not smooth.
    """
    factors = network.split_adapter(network.load_vector(adapter))
    direction = network.split_adapter(network.load_vector(dequantize_update(network.spec, values)))

    def differentiate_losses(rows: Tokens) -> Tensor:
        steps = torch.zeros(
            len(rows), dtype=network.model.dtype, device=network.device, requires_grad=True
        )
        with network.bound_normalization(), network.add_direction(direction, steps):
            losses = network.compute_losses(factors, rows, shares_prefixes=False)
        if len(rows) > 1 and not network.has_kept_order(rows):
            return torch.cat([differentiate_losses(row[None]) for row in rows])
        return torch.autograd.grad(losses.sum(), steps)[0]

    with use_reproducible_kernels(), torch.enable_grad():  # small operations are slower on threads
        passes = map(trim_padding, network.split_passes(tokens))
        return quantize_row_gains(-torch.cat(list(map(differentiate_losses, passes))), tokens)


def build_update_file(
    network: Network, adapter: Adapter, values: NDArray[np.int16], tokens: Tokens
) -> bytes:
    """Return the reveal for the update `values`. `tokens` are the trained rows of the shard."""
    row_gains = measure_row_gains(network, adapter, values, tokens)
    return encode_smaller_update(network.spec, values, row_gains)
