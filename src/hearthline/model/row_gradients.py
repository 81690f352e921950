"""Gradients of training rows, and their products with an update.

A row's gain is the dot product of the update with the row's gradient. That gradient does not
depend on the update, so it can be computed before the reveal, and never with a worker's weights.
"""

from typing import Any, NamedTuple

import numpy as np
from numba import types
from numpy.typing import NDArray

from hearthline.model.adapter import Adapter
from hearthline.protocol.arithmetic.compilation import build_input_type, compile_kernel
from hearthline.protocol.crypto import Seed, expand_seed
from hearthline.protocol.scoring.declarations import GROUP_LENGTH, build_row_gradient_dtype

RowGradients = NDArray[np.uint8]  # the bytes of one `build_row_gradient_dtype` item per row

_MIN_SCALE = np.finfo(np.float32).tiny
_CODE_TYPES = (types.int8, types.int16)


class RowProducts(NamedTuple):
    """The products of an update, in int16 units, with the gradient of each row."""

    terms: NDArray[np.float64]  # by row and group
    gradient_norms: NDArray[np.float64]


@compile_kernel(
    [
        (build_input_type(types.float32), build_input_type(types.uint8), types.float32[::1], code)
        for code in (item[::1] for item in _CODE_TYPES)
    ]
)
def _round_groups(
    gradient: Adapter, noise: NDArray[np.uint8], scales: Adapter, codes: NDArray[Any]
) -> None:
    """Fill the zeroed `scales` and `codes`. A group with a value that is not finite stays 0."""
    max_code = np.float32(np.iinfo(codes.dtype).max - 1)  # a margin for float32 rounding
    for group_index in range(len(scales)):
        start = group_index * GROUP_LENGTH
        group, offsets, output = gradient[start:][:GROUP_LENGTH], noise[start:], codes[start:]
        # As integers, magnitudes keep their order, NaN is the largest, and the loop vectorizes.
        bits, max_bits = group.view(np.int32), np.int32(0)
        for index in range(len(group)):
            max_bits = max(max_bits, np.int32(bits[index] & 0x7FFFFFFF))
        scale = np.int32(max_bits).view(np.float32) / max_code
        if _MIN_SCALE <= scale < np.inf:
            scales[group_index], factor = scale, np.float32(1) / scale
            for index in range(len(group)):
                offset = np.float32(offsets[index]) * np.float32(1 / 256)
                output[index] = np.int32(np.floor(group[index] * factor + offset))


@compile_kernel(
    [
        (build_input_type(types.int16), build_input_type(item), types.float64[:, ::1])
        for item in _CODE_TYPES
    ]
)
def _multiply_groups(
    values: NDArray[np.int16], codes: NDArray[Any], results: NDArray[np.float64]
) -> None:
    """Fill `results` with each group's product of `codes` with `values`, and with themselves."""
    for group_index in range(results.shape[1]):
        start, product, square = group_index * GROUP_LENGTH, np.int64(0), np.int64(0)
        group, group_codes = values[start:][:GROUP_LENGTH], codes[start:]
        for index in range(len(group)):
            code = np.int32(group_codes[index])
            product += np.int32(code * group[index])
            square += np.int32(code * code)
        results[0, group_index], results[1, group_index] = product, square


def round_row_gradient(gradient: Adapter, check_seed: Seed, row_index: int) -> RowGradients:
    """Round `gradient` stochastically under `check_seed`.

    A worker can compute the exact gradients, and could align its update with known rounding errors.
    """
    item = np.zeros(1, build_row_gradient_dtype(len(gradient)))
    noise = np.frombuffer(expand_seed(check_seed, len(gradient), "rounding", row_index), np.uint8)
    values = gradient.astype(np.float32, copy=False)
    _round_groups(values, noise, item["scales"][0], item["codes"][0].ravel())
    return item.view(np.uint8)


def compute_row_products(values: NDArray[np.int16], row_gradients: RowGradients) -> RowProducts:
    """Return the products of the update `values` with `row_gradients`."""
    items = row_gradients.view(build_row_gradient_dtype(len(values)))
    scales = items["scales"].astype(np.float64)
    results = np.empty((len(items), 2, scales.shape[1]))
    for codes, row_results in zip(items["codes"], results, strict=True):
        _multiply_groups(values, codes.ravel(), row_results)
    return RowProducts(results[:, 0] * scales, np.sqrt((results[:, 1] * scales**2).sum(axis=1)))
