"""The public training sequences of all data segments, under one index."""

from collections.abc import Sequence
from pathlib import Path

import numpy as np
from numpy.typing import ArrayLike, NDArray

from hearthline.protocol.arithmetic.tensors import decode_tokens
from hearthline.protocol.genesis import DataSegment


class TrainingSet:
    """The concatenation of `arrays`, each of shape (sequence count, sequence length)."""

    def __init__(self, arrays: Sequence[NDArray[np.int32]]) -> None:
        self._arrays = list(arrays)
        self._offsets = np.cumsum([0, *map(len, arrays)])
        self.sequence_count = int(self._offsets[-1])

    def get_sequences(self, indexes: ArrayLike) -> NDArray[np.int32]:
        """Return a copy of the sequences at `indexes`, one per row."""
        rows = np.asarray(indexes, np.int64)
        if rows.size and not 0 <= rows.min() <= rows.max() < self.sequence_count:
            raise IndexError(f"indexes must be in [0, {self.sequence_count})")
        sequences = np.empty((len(rows), self._arrays[0].shape[1]), np.int32)
        for array, offset in zip(self._arrays, self._offsets, strict=False):
            mask = (rows >= offset) & (rows < offset + len(array))
            sequences[mask] = array[rows[mask] - offset]
        return sequences


def map_training_tokens(
    directory: Path, segment: DataSegment, sequence_length: int
) -> NDArray[np.int32]:
    """Memory-map the training tokens of `segment` from `directory`, where digests name files."""
    data = np.memmap(directory / segment.training.digest, np.uint8, mode="r").data
    return decode_tokens(segment.training_sequence_count, sequence_length, data)
