"""The checksum and the sketch of an int16 vector, from one integer kernel that releases the GIL.

The results equal those of `sketch`. Importing this module compiles the kernel, or loads it from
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


@compile_kernel([(_SEGMENTS, _SEGMENTS)])
def _multiply_rows(rows: NDArray[np.int16], factors: NDArray[np.int16]) -> NDArray[np.int64]:
    """Return the inner product of each of `rows` with each of `factors`."""
    products = np.zeros((len(rows), len(factors)), np.int64)
    for segment_index in range(rows.shape[1]):  # outermost, so that its factors stay in the cache
        for row_index in range(len(rows)):
            for factor_index in range(len(factors)):
                products[row_index, factor_index] += _multiply_segments(  # type: ignore[call-arg]
                    rows[row_index, segment_index], factors[factor_index, segment_index]
                )
    return products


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
        self._products: list[NDArray[np.int64]] = []

    def add_values(self, values: NDArray[np.int16]) -> None:
        """Add the next `values`. Only the last may have a length that is no multiple of a block."""
        if padding := -len(values) % ROW_LENGTH:
            values = np.concatenate([values, np.zeros(padding, np.int16)])
        rows = values.reshape(_SEGMENTS_SHAPE)
        self._products.append(_multiply_rows(rows, _draw_columns(*self._seeds)))

    def compute_results(self) -> tuple[int, bytes]:
        """Return the checksum and the sketch."""
        products = np.concatenate(self._products)
        block_count = -(-len(products) * ROW_LENGTH // BLOCK_LENGTH)
        checksum_rows, sketch_rows = _draw_rows(*self._seeds, block_count)
        totals = (products[:, :SKETCH_VALUE_COUNT] * sketch_rows[: len(products)]).sum(axis=0)
        digits = products[:, SKETCH_VALUE_COUNT:].reshape(len(products), 2, -1)
        limb_products = (digits << _DIGIT_SHIFTS).sum(axis=2).T.tolist()
        low, high = (sum(map(operator.mul, checksum_rows, column)) for column in limb_products)
        checksum = (low + (high << sketch.LIMB_BITS)) % sketch.CHECKSUM_MODULUS
        return checksum, totals.astype("<i8").tobytes()
