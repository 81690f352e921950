"""Gradients of training rows, and their products with an update.

A row's gain is the dot product of the update with the row's gradient. That gradient does not
depend on the update, so it can be computed before the reveal, and never with a worker's weights.
"""

from math import isqrt
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from hearthline.model.adapter import Adapter
from hearthline.protocol.crypto import Seed, expand_seed
from hearthline.protocol.scoring.declarations import GROUP_LENGTH, build_row_gradient_dtype

RowGradients = NDArray[np.uint8]  # the bytes of one `build_row_gradient_dtype` item per row

# Values that are converted at once. They fit the cache, and their sums are exact in float64.
_BLOCK_LENGTH = 2**16


class Products(NamedTuple):
    """An update's products, in int16 units. `norm` and `pooled_product` are exact."""

    norm: int
    pooled_product: int
    row_terms: NDArray[np.float64]  # the product of each group, by row


def round_row_gradient(gradient: Adapter, check_seed: Seed, row_index: int) -> RowGradients:
    """Round `gradient` stochastically under `check_seed`. This overwrites it.

    A worker can compute the exact gradients, and could align its update with known rounding errors.
    """
    item = np.empty(1, build_row_gradient_dtype(len(gradient)))
    max_code = np.iinfo(item["codes"].dtype).max - 1  # a margin for float32 rounding
    groups = _split_groups(gradient)
    scales = np.maximum(groups.max(axis=1), -groups.min(axis=1)) / max_code
    is_unusable = ~np.isfinite(scales) | (scales < np.finfo(np.float32).tiny)
    groups[is_unusable], scales[is_unusable] = 0, 1
    groups /= scales[:, None]
    noise = np.frombuffer(expand_seed(check_seed, groups.size, "rounding", row_index), np.uint8)
    groups += np.multiply(noise, 1 / 256, dtype=np.float32).reshape(groups.shape)
    item["scales"], item["codes"] = scales, np.floor(groups, out=groups)
    return item.view(np.uint8)


def compute_products(
    values: NDArray[np.int16], pooled_gradient: NDArray[np.int16], row_gradients: RowGradients
) -> Products:
    """Return the products of the update `values`, which are read from memory once."""
    items = row_gradients.view(build_row_gradient_dtype(len(values)))
    squared_norm = pooled_product = 0
    codes, terms = items["codes"], np.empty(items["scales"].shape, np.float64)
    for start in range(0, len(values), _BLOCK_LENGTH):
        end = start + _BLOCK_LENGTH
        block = _split_groups(values[start:end]).astype(np.float32)
        exact_block = block.astype(np.float64)
        pooled_block = _split_groups(pooled_gradient[start:end]).astype(np.float64)
        # By group, since BLAS would start threads for a longer product.
        squared_norm += int(np.vecdot(exact_block, exact_block).sum())
        pooled_product += int(np.vecdot(exact_block, pooled_block).sum())
        groups = slice(start // GROUP_LENGTH, end // GROUP_LENGTH)
        terms[:, groups] = np.vecdot(block, codes[:, groups].astype(np.float32))
    return Products(isqrt(squared_norm), pooled_product, terms * items["scales"])


def compute_gradient_norms(row_gradients: RowGradients, value_count: int) -> NDArray[np.float64]:
    """Return the Euclidean norm of each row's gradient."""
    items = row_gradients.view(build_row_gradient_dtype(value_count))
    squares = np.einsum("rgv,rgv->rg", items["codes"], items["codes"], dtype=np.float32)
    return np.asarray(np.sqrt(np.vecdot(squares, items["scales"].astype(np.float64) ** 2)))


def _split_groups(vector: NDArray[Any]) -> NDArray[Any]:
    if padding := -len(vector) % GROUP_LENGTH:
        vector = np.pad(vector, (0, padding))
    return vector.reshape(-1, GROUP_LENGTH)
