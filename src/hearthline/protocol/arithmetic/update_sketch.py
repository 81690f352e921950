"""The checksum and the sketch of an int16 vector, from integer kernels that release the GIL.

The results equal those of `sketch`. Importing this module compiles the kernels, or loads them from
numba's cache.
"""

import operator
from functools import lru_cache
from typing import Any

import numpy as np
from llvmlite import ir  # type: ignore[import-untyped]
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic
from numpy.typing import NDArray

from hearthline.protocol.arithmetic import sketch
from hearthline.protocol.arithmetic.compilation import build_input_type, compile_kernel
from hearthline.protocol.arithmetic.sketch import BLOCK_LENGTH, ROW_LENGTH, SKETCH_VALUE_COUNT
from hearthline.protocol.crypto import Seed

# Every factor has at most 7 bits and a sign, so the products of a segment add up in an int32.
_DIGIT_BITS = 7
_SEGMENT_LENGTH = 512
_DIGIT_SHIFTS = np.arange(0, sketch.LIMB_BITS, _DIGIT_BITS)
_SEGMENTS = build_input_type(types.int16, 3)  # by row, segment and index
_INT64_ROWS = build_input_type(types.int64, 2)
_SEGMENTS_SHAPE = (-1, ROW_LENGTH // _SEGMENT_LENGTH, _SEGMENT_LENGTH)


@intrinsic
def _multiply_segments(typing_context: Any, left: Any, right: Any) -> Any:
    """Return the inner product of two segments. LLVM vectorizes a loop at half of this speed."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        narrow, wide = (ir.VectorType(ir.IntType(bits), _SEGMENT_LENGTH) for bits in (16, 32))
        vectors = []
        for array_type, array in zip(signature.args, arguments, strict=True):
            data = context.make_array(array_type)(context, builder, array).data
            vector = builder.load(builder.bitcast(data, narrow.as_pointer()), align=1)
            vectors.append(builder.sext(vector, wide))
        add_elements = cgutils.get_or_insert_function(  # type: ignore[no-untyped-call]
            builder.module,
            ir.FunctionType(wide.element, [wide]),
            f"llvm.vector.reduce.add.v{_SEGMENT_LENGTH}i32",
        )
        return builder.call(add_elements, [builder.mul(*vectors)])

    return types.int32(left, right), generate_code


@compile_kernel([(_SEGMENTS, _SEGMENTS, types.int64[:, ::1])])
def _add_products(
    rows: NDArray[np.int16], factors: NDArray[np.int16], products: NDArray[np.int64]
) -> None:
    for segment_index in range(rows.shape[1]):  # outermost, so that its factors stay in the cache
        for row_index in range(len(rows)):
            for factor_index in range(len(factors)):
                products[row_index, factor_index] += _multiply_segments(  # type: ignore[call-arg]
                    rows[row_index, segment_index], factors[factor_index, segment_index]
                )


@compile_kernel([(build_input_type(types.int16), _SEGMENTS)])
def _multiply_rows(values: NDArray[np.int16], factors: NDArray[np.int16]) -> NDArray[np.int64]:
    """Return the inner product of each row of the zero-padded `values` with each of `factors`."""
    row_count, remainder = divmod(len(values), ROW_LENGTH)
    products = np.zeros((row_count + (remainder > 0), len(factors)), np.int64)
    _add_products(values[: row_count * ROW_LENGTH].reshape(_SEGMENTS_SHAPE), factors, products)
    if remainder:
        last_row = np.zeros(ROW_LENGTH, np.int16)
        for index in range(remainder):
            last_row[index] = values[row_count * ROW_LENGTH + index]
        _add_products(last_row.reshape(_SEGMENTS_SHAPE), factors, products[row_count:])
    return products


@compile_kernel([(_INT64_ROWS, _INT64_ROWS)])
def _combine_products(
    products: NDArray[np.int64], sketch_rows: NDArray[np.int64]
) -> tuple[NDArray[np.int64], NDArray[np.int64]]:
    """Return the sketch, and the product of each row with both limbs of the checksum's columns."""
    totals, limbs = np.zeros(SKETCH_VALUE_COUNT, np.int64), np.zeros((2, len(products)), np.int64)
    for row_index in range(len(products)):
        for index in range(SKETCH_VALUE_COUNT):
            totals[index] += products[row_index, index] * sketch_rows[row_index, index]
        for index in range(2 * len(_DIGIT_SHIFTS)):
            limb_index, digit_index = divmod(index, len(_DIGIT_SHIFTS))
            digit_product = products[row_index, SKETCH_VALUE_COUNT + index]
            limbs[limb_index, row_index] += digit_product << _DIGIT_SHIFTS[digit_index]
    return totals, limbs


@lru_cache(2)
def _draw_columns(checksum_seed: Seed, sketch_seed: Seed) -> NDArray[np.int16]:
    """Return the column factors of the sketch, and then the digits of those of the checksum."""
    limbs = sketch.draw_checksum_limbs(checksum_seed).T.astype(np.int64)
    digits = limbs[:, None] >> _DIGIT_SHIFTS[:, None] & 2**_DIGIT_BITS - 1
    factors = np.vstack([sketch.draw_sketch_columns(sketch_seed).T, *digits])
    return np.ascontiguousarray(factors, np.int16).reshape(_SEGMENTS_SHAPE)


@lru_cache(2)
def _draw_rows(
    checksum_seed: Seed, sketch_seed: Seed, block_count: int
) -> tuple[list[int], NDArray[np.int64]]:
    """Return the row factors of the checksum and of the sketch."""
    indexes = range(block_count)
    return (
        [item for index in indexes for item in sketch.draw_checksum_rows(checksum_seed, index)],
        np.vstack([sketch.draw_sketch_rows(sketch_seed, index) for index in indexes]),
    )


class ChecksumAndSketchBuilder:
    """Computes both functions of a vector from consecutive parts."""

    def __init__(self, checksum_seed: Seed, sketch_seed: Seed) -> None:
        self._seeds = (checksum_seed, sketch_seed)
        self._products = bytearray()  # NumPy would release the GIL to concatenate them

    def add_values(self, values: NDArray[np.int16]) -> None:
        """Add the next `values`. Only the last may have a length that is no multiple of a block."""
        products = _multiply_rows(np.ascontiguousarray(values), _draw_columns(*self._seeds))
        self._products += products.tobytes()

    def compute_results(self) -> tuple[int, bytes]:
        """Return the checksum and the sketch."""
        products = np.frombuffer(self._products, np.int64)
        products = products.reshape(-1, len(_draw_columns(*self._seeds)))
        block_count = -(-len(products) * ROW_LENGTH // BLOCK_LENGTH)
        checksum_rows, sketch_rows = _draw_rows(*self._seeds, block_count)
        totals, limbs = _combine_products(products, sketch_rows)
        low, high = (sum(map(operator.mul, checksum_rows, column)) for column in limbs.tolist())
        checksum = (low + (high << sketch.LIMB_BITS)) % sketch.CHECKSUM_MODULUS
        return checksum, totals.astype("<i8").tobytes()
