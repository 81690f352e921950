"""Seeded linear functions of an integer vector: a sketch of distances, and a checksum of equality.

Both view the vector as a matrix of `ROW_LENGTH` columns. The coefficient of a value is a factor
of its column times a factor of its row, so the work is one matrix product and memory does not
depend on the length. Every float64 partial sum is an integer below 2**53, which makes the results
exact in any summation order.
"""

import operator
from collections.abc import Iterator
from fractions import Fraction
from functools import lru_cache
from typing import Any

import numpy as np
from numpy.typing import NDArray

from hearthline.protocol.crypto import Seed
from hearthline.protocol.sampling import draw_integers

SKETCH_VALUE_COUNT = 16
SKETCH_SIZE = 8 * SKETCH_VALUE_COUNT  # in bytes
CHECKSUM_MODULUS = 2**61 - 1
# Values that differ by CHECKSUM_MODULUS have equal checksums, so a checksum identifies a vector
# only among those whose magnitudes are below this limit.
MAX_CHECKED_MAGNITUDE = 2**59
BLOCK_LENGTH = 2**16  # builders are fastest for parts whose length is a multiple of it

ROW_LENGTH = 2**12
_ROWS_PER_BLOCK = BLOCK_LENGTH // ROW_LENGTH
_ROWS_PER_PRODUCT = 4  # for more, OpenBLAS starts threads that cost ten times the product
_MAX_SKETCH_FACTOR = 127
LIMB_BITS = 25  # 12 bits of row length + 16 bits of digit + 25 = 53
_CACHED_SEED_COUNT = 16
_CACHED_BLOCK_COUNT = 2048

Integers = NDArray[np.signedinteger[Any]]


class SketchBuilder:
    """Computes the sketch of a vector from consecutive parts, the first at `start_index`."""

    def __init__(self, seed: Seed, start_index: int = 0) -> None:
        self._seed = seed
        self._index = start_index
        self._totals = np.zeros(SKETCH_VALUE_COUNT, np.int64)

    def add_values(self, values: Integers) -> None:
        """Add the next `values`, of any length."""
        column_factors = draw_sketch_columns(self._seed)
        for block_index, rows in _split_into_blocks(values, self._index):
            row_factors = draw_sketch_rows(self._seed, block_index)[: len(rows)]
            for shift, products in _multiply_by_digits(rows, column_factors, 32):
                self._totals += (products * row_factors).sum(axis=0) << shift
        self._index += len(values)

    def compute_sketch(self) -> bytes:
        """Return `SKETCH_VALUE_COUNT` little-endian int64 values, modulo 2**64."""
        return self._totals.astype("<i8").tobytes()


class ChecksumBuilder:
    """Computes the checksum of a vector from consecutive parts, the first at `start_index`.

    Column factors have 50 bits and row factors 61. Two different vectors within
    `MAX_CHECKED_MAGNITUDE` therefore have equal checksums with probability below 2**-49.
    """

    def __init__(self, seed: Seed, start_index: int = 0) -> None:
        self._seed = seed
        self._index = start_index
        self.checksum = 0

    def add_values(self, values: Integers) -> None:
        """Add the next `values`, of any length."""
        limbs = draw_checksum_limbs(self._seed)
        for block_index, rows in _split_into_blocks(values, self._index):
            for shift, products in _multiply_by_digits(rows, limbs, 16):
                self.checksum += _sum_limb_products(self._seed, block_index, products) << shift
        self.checksum %= CHECKSUM_MODULUS
        self._index += len(values)


def compute_sketch(seed: Seed, values: Integers, start_index: int = 0) -> bytes:
    """Return the sketch of the vector that is `values` from `start_index` on and 0 elsewhere."""
    builder = SketchBuilder(seed, start_index)
    builder.add_values(values)
    return builder.compute_sketch()


def is_sketch_close(sketch: bytes, expected: bytes, tolerance: float) -> bool:
    """Return whether `sketch` is within `tolerance` times the norm of `expected` from `expected`.

    The ratio estimates that of the vectors, if both were fixed before the seed was known.
    """
    if len(sketch) != SKETCH_SIZE or len(expected) != SKETCH_SIZE:
        return False
    pairs = np.frombuffer(sketch + expected, "<i8").reshape(2, -1).T.tolist()
    squared_distance = sum((value - expected_value) ** 2 for value, expected_value in pairs)
    squared_norm = sum(expected_value**2 for _, expected_value in pairs)
    return bool(squared_distance <= Fraction(tolerance) ** 2 * squared_norm)


def _sum_limb_products(seed: Seed, block_index: int, products: NDArray[np.int64]) -> int:
    """Return a block's term of the checksum, from each row's `products` with the two limbs."""
    row_factors = draw_checksum_rows(seed, block_index)
    low, high = (sum(map(operator.mul, row_factors, column)) for column in products.T.tolist())
    return int(low + (high << LIMB_BITS))


def _draw_sketch_factors(seed: Seed, shape: tuple[int, int], *labels: object) -> NDArray[np.int64]:
    """Draw odd factors of magnitude at most `_MAX_SKETCH_FACTOR`.

    With signs alone, two equal differences would cancel in half of the outputs.
    """
    count = shape[0] * shape[1]
    draws = draw_integers(seed, count, _MAX_SKETCH_FACTOR + 1, "sketch", *labels).reshape(shape)
    return 2 * draws - _MAX_SKETCH_FACTOR


@lru_cache(_CACHED_SEED_COUNT)
def draw_sketch_columns(seed: Seed) -> NDArray[np.float64]:
    """Return one factor per column and sketch value."""
    shape = (ROW_LENGTH, SKETCH_VALUE_COUNT)
    return _draw_sketch_factors(seed, shape, "columns").astype(np.float64)


@lru_cache(_CACHED_SEED_COUNT)
def draw_checksum_limbs(seed: Seed) -> NDArray[np.float64]:
    """Return the low and the high limb of each column's factor."""
    limbs = draw_integers(seed, 2 * ROW_LENGTH, 2**LIMB_BITS, "checksum", "columns")
    return limbs.reshape(2, ROW_LENGTH).astype(np.float64).T


@lru_cache(_CACHED_BLOCK_COUNT)
def draw_sketch_rows(seed: Seed, block_index: int) -> NDArray[np.int64]:
    """Return one factor per row of the block and sketch value."""
    return _draw_sketch_factors(seed, (_ROWS_PER_BLOCK, SKETCH_VALUE_COUNT), "rows", block_index)


@lru_cache(_CACHED_BLOCK_COUNT)
def draw_checksum_rows(seed: Seed, block_index: int) -> tuple[int, ...]:
    """Return the factor of each row of the block."""
    labels = ("checksum", "rows", block_index)
    return tuple(draw_integers(seed, _ROWS_PER_BLOCK, CHECKSUM_MODULUS, *labels).tolist())


def _split_into_blocks(values: Integers, start_index: int) -> Iterator[tuple[int, Integers]]:
    """Yield (block index, matrix) for each block that `values` overlaps, padded with zeros."""
    while len(values):
        block_index, offset = divmod(start_index, BLOCK_LENGTH)
        block, values = values[: BLOCK_LENGTH - offset], values[BLOCK_LENGTH - offset :]
        start_index += len(block)
        padding = (offset, -start_index % (_ROWS_PER_PRODUCT * ROW_LENGTH))
        yield (
            block_index,
            (np.pad(block, padding) if any(padding) else block).reshape(-1, ROW_LENGTH),
        )


def _multiply_by_digits(
    rows: Integers, factors: NDArray[np.float64], digit_bits: int
) -> Iterator[tuple[int, NDArray[np.int64]]]:
    """Yield (shift, digits @ `factors`) for each `digit_bits`-bit digit of `rows`."""
    top_shift = max(0, 8 * rows.itemsize - digit_bits)
    for shift in range(0, top_shift + 1, digit_bits):
        digits = rows >> shift if shift else rows
        if shift < top_shift:
            digits = digits & (2**digit_bits - 1)
        products = digits.astype(np.float64).reshape(-1, _ROWS_PER_PRODUCT, ROW_LENGTH) @ factors
        yield shift, products.reshape(len(rows), -1).astype(np.int64)
