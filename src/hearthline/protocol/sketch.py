"""Secret linear functions of a vector: a sign sketch and a checksum.

Both consume the vector in blocks of `BLOCK_LENGTH` values, and their keys have a fixed size, so
memory does not depend on the length of the vector.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from hearthline.protocol.crypto import derive_seed, expand_seed
from hearthline.protocol.duplicates import SKETCH_SIZE
from hearthline.protocol.merge import CHECKSUM_MODULUS
from hearthline.protocol.sampling import compute_shuffle, draw_integers

BLOCK_LENGTH = 2**14
# Values that differ by CHECKSUM_MODULUS have equal checksums, so a checksum identifies a vector
# only among those whose magnitudes are below this limit.
MAX_CHECKED_MAGNITUDE = 2**59

_SIGN_OFFSET_COUNT = 2**16
_DIGIT_BITS = 16
_LIMB_BITS = 23  # BLOCK_LENGTH products of a digit and a limb sum exactly in float64

Block = NDArray[np.signedinteger[Any]]


class SketchKey:
    """The coefficients that the pool `secret` determines. They are equal in all rounds."""

    def __init__(self, secret: bytes) -> None:
        self._seed = derive_seed(secret, "sketch")
        self.value_signs = self._draw_signs(_SIGN_OFFSET_COUNT + BLOCK_LENGTH, "values")
        self.rotation_signs = [self._draw_signs(BLOCK_LENGTH, label) for label in ("a", "b")]
        self.output_indexes = np.array(
            compute_shuffle(self._seed, BLOCK_LENGTH, "outputs")[: 8 * SKETCH_SIZE]
        )
        limbs = draw_integers(self._seed, 2 * BLOCK_LENGTH, 2**_LIMB_BITS, "limbs")
        self.checksum_limbs = limbs.reshape(2, BLOCK_LENGTH).astype(np.float64)

    def _draw_signs(self, count: int, label: str) -> NDArray[np.float32]:
        return (2 * draw_integers(self._seed, count, 2, "signs", label) - 1).astype(np.float32)

    def draw_block_integer(self, purpose: str, block_index: int) -> int:
        """Return a secret 128-bit integer for the block at `block_index`."""
        return int.from_bytes(expand_seed(self._seed, 16, purpose, block_index), "little")


class SketchBuilder:
    """Computes sign bits that differ between two vectors with probability angle / pi.

    Blocks are folded into `BLOCK_LENGTH` buckets with secret signs and cyclic shifts. Two
    randomized Fourier transforms then spread every bucket over all outputs, which makes the
    estimate hold for sparse vectors too.
    """

    def __init__(self, key: SketchKey) -> None:
        self._key = key
        self._block_index = 0
        self._buckets = np.zeros(2 * BLOCK_LENGTH, np.float32)

    def add_block(self, block: NDArray[np.int16]) -> None:
        """Add the next `BLOCK_LENGTH` values; only the last block may be shorter."""
        integer = self._key.draw_block_integer("sketch", self._block_index)
        sign_offset, shift = divmod(integer % (_SIGN_OFFSET_COUNT * BLOCK_LENGTH), BLOCK_LENGTH)
        values = block.astype(np.float32)
        values *= self._key.value_signs[sign_offset : sign_offset + len(block)]
        self._buckets[shift : shift + len(block)] += values
        self._block_index += 1

    def compute_sketch(self) -> bytes:
        """Return the `SKETCH_SIZE` bytes of sign bits."""
        values = self._buckets[:BLOCK_LENGTH] + self._buckets[BLOCK_LENGTH:]
        for signs in self._key.rotation_signs:
            spectrum = np.fft.rfft(values * signs).view(np.float32)
            spectrum[1] = spectrum[BLOCK_LENGTH]  # the first and last coefficients are real
            values = spectrum[:BLOCK_LENGTH]
        return np.packbits(values[self._key.output_indexes] > 0).tobytes()


class ChecksumBuilder:
    """Computes a secret linear form modulo `CHECKSUM_MODULUS`.

    The coefficient of a value is a 46-bit factor for its position in the block times a 61-bit
    factor for the block. Two different vectors within `MAX_CHECKED_MAGNITUDE` therefore have equal
    checksums with probability at most 2**-46 + 2**-60.
    """

    def __init__(self, key: SketchKey) -> None:
        self._key = key
        self._block_index = 0
        self.checksum = 0

    def add_block(self, block: Block) -> None:
        """Add the next `BLOCK_LENGTH` values; only the last block may be shorter."""
        top_shift = 8 * block.itemsize - _DIGIT_BITS
        total = 0
        for shift in range(0, top_shift, _DIGIT_BITS):
            total += self._project_digits(block & (2**_DIGIT_BITS - 1)) << shift
            block = block >> _DIGIT_BITS
        total += self._project_digits(block) << top_shift
        factor = self._key.draw_block_integer("checksum", self._block_index)
        self.checksum = (self.checksum + factor * total) % CHECKSUM_MODULUS
        self._block_index += 1

    def _project_digits(self, digits: Block) -> int:
        limbs = self._key.checksum_limbs[:, : len(digits)]
        low, high = (limbs @ digits.astype(np.float64)).tolist()
        return int(low) + (int(high) << _LIMB_BITS)
