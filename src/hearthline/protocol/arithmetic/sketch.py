"""Secret linear functions of a vector: a sign sketch and a checksum.

Both consume the vector in blocks of `BLOCK_LENGTH` values, and their keys have a fixed size, so
memory does not depend on the length of the vector.
"""

import operator
from functools import lru_cache
from typing import Any

import numpy as np
from numpy.typing import NDArray

from hearthline.protocol.arithmetic.merge import CHECKSUM_MODULUS
from hearthline.protocol.crypto import derive_seed, expand_seed
from hearthline.protocol.sampling import compute_shuffle, draw_integers
from hearthline.protocol.scoring.duplicates import SKETCH_SIZE

BLOCK_LENGTH = 2**16
# Values that differ by CHECKSUM_MODULUS have equal checksums, so a checksum identifies a vector
# only among those whose magnitudes are below this limit.
MAX_CHECKED_MAGNITUDE = 2**59

_BUCKET_COUNT = 2**13
_SIGN_OFFSET_COUNT = 2**14
_ROW_LENGTH = 2**12
_DIGIT_BITS = 16
_CACHED_INTEGER_COUNT = 1024
_LIMB_BITS = 25  # _ROW_LENGTH products of a digit and a limb sum exactly in float64

Block = NDArray[np.signedinteger[Any]]


class SketchKey:
    """The coefficients that the pool `secret` determines. They are equal in all rounds."""

    def __init__(self, secret: bytes) -> None:
        self._seed = derive_seed(secret, "sketch")
        self.draw_integer = lru_cache(_CACHED_INTEGER_COUNT)(self._draw_integer)
        self.value_signs = self._draw_signs(_SIGN_OFFSET_COUNT + BLOCK_LENGTH, "values")
        self.rotation_signs = [self._draw_signs(_BUCKET_COUNT, label) for label in ("a", "b")]
        self.output_indexes = np.array(
            compute_shuffle(self._seed, _BUCKET_COUNT, "outputs")[: 8 * SKETCH_SIZE]
        )
        limbs = draw_integers(self._seed, 2 * _ROW_LENGTH, 2**_LIMB_BITS, "limbs")
        self.checksum_limbs = limbs.reshape(2, _ROW_LENGTH).astype(np.float64)
        row_indexes = range(BLOCK_LENGTH // _ROW_LENGTH)
        self.row_factors = [self.draw_integer("row", row) % CHECKSUM_MODULUS for row in row_indexes]

    def _draw_signs(self, count: int, label: str) -> NDArray[np.float32]:
        return (2 * draw_integers(self._seed, count, 2, "signs", label) - 1).astype(np.float32)

    def _draw_integer(self, purpose: str, index: int) -> int:
        """Return a secret 256-bit integer for `purpose` and `index`."""
        return int.from_bytes(expand_seed(self._seed, 32, purpose, index), "little")


class SketchBuilder:
    """Computes sign bits that differ between two vectors with probability angle / pi.

    Segments are folded into `_BUCKET_COUNT` buckets with secret signs and cyclic shifts. Two
    randomized Fourier transforms then spread every bucket over all outputs, which makes the
    estimate hold for sparse vectors too.
    """

    def __init__(self, key: SketchKey) -> None:
        self._key = key
        self._block_index = 0
        self._buckets = np.zeros(2 * _BUCKET_COUNT, np.float32)

    def add_blocks(self, values: Block) -> None:
        """Add `values`, whose length is a multiple of `BLOCK_LENGTH` unless they end the vector."""
        for start in range(0, len(values), BLOCK_LENGTH):
            self.add_block(values[start : start + BLOCK_LENGTH])

    def add_block(self, block: Block) -> None:
        """Add the next `BLOCK_LENGTH` values; only the last block may be shorter."""
        integer = self._key.draw_integer("sketch", self._block_index)
        integer, sign_offset = divmod(integer, _SIGN_OFFSET_COUNT)
        signs = self._key.value_signs[sign_offset : sign_offset + len(block)]
        values = np.multiply(block, signs, dtype=np.float32, casting="unsafe")
        for start in range(0, len(values), _BUCKET_COUNT):
            integer, shift = divmod(integer, _BUCKET_COUNT)
            segment = values[start : start + _BUCKET_COUNT]
            self._buckets[shift : shift + len(segment)] += segment
        self._block_index += 1

    def compute_sketch(self) -> bytes:
        """Return the `SKETCH_SIZE` bytes of sign bits."""
        values = self._buckets[:_BUCKET_COUNT] + self._buckets[_BUCKET_COUNT:]
        for signs in self._key.rotation_signs:
            spectrum = np.fft.rfft(values * signs).view(np.float32)
            spectrum[1] = spectrum[_BUCKET_COUNT]  # the first and last coefficients are real
            values = spectrum[:_BUCKET_COUNT]
        return np.packbits(values[self._key.output_indexes] > 0).tobytes()


class ChecksumBuilder:
    """Computes a secret linear form modulo `CHECKSUM_MODULUS`.

    The coefficient of a value is the product of a 50-bit factor for its column and 61-bit factors
    for its row and its block. Two different vectors within `MAX_CHECKED_MAGNITUDE` therefore have
    equal checksums with probability below 2**-49.
    """

    def __init__(self, key: SketchKey) -> None:
        self._key = key
        self._block_index = 0
        self.checksum = 0

    def add_block(self, block: Block) -> None:
        """Add the next `BLOCK_LENGTH` values; only the last block may be shorter."""
        if len(block) < BLOCK_LENGTH:
            block = np.concatenate([block, np.zeros(-len(block) % _ROW_LENGTH, block.dtype)])
        top_shift = 8 * block.itemsize - _DIGIT_BITS
        total = 0
        for shift in range(0, top_shift, _DIGIT_BITS):
            total += self._project_digits(block & (2**_DIGIT_BITS - 1)) << shift
            block = block >> _DIGIT_BITS
        total += self._project_digits(block) << top_shift
        factor = self._key.draw_integer("checksum", self._block_index)
        self.checksum = (self.checksum + factor * total) % CHECKSUM_MODULUS
        self._block_index += 1

    def _project_digits(self, digits: Block) -> int:
        rows = digits.astype(np.float64).reshape(-1, _ROW_LENGTH)
        products = np.vecdot(rows, self._key.checksum_limbs[:, None])
        low, high = (
            sum(map(operator.mul, self._key.row_factors, limb_products))
            for limb_products in products.astype(np.int64).tolist()
        )
        return int(low + (high << _LIMB_BITS))
