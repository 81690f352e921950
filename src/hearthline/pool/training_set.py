"""The public training sequences of all data segments, under one index."""

import itertools
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path
from typing import IO

import numpy as np
from numpy.typing import ArrayLike, NDArray

from hearthline.protocol.arithmetic.tensors import build_tokens_header, decode_tokens
from hearthline.protocol.genesis import DataSegment


def locate_rows(
    row_counts: Sequence[int], indexes: ArrayLike
) -> Iterator[tuple[int, NDArray[np.bool_], NDArray[np.int64]]]:
    """Split `indexes` among consecutive segments with `row_counts` rows.

    Yields a segment's index, the mask of the `indexes` that fall into it, and their rows in it.
    """
    rows, offsets = np.asarray(indexes, np.int64), np.cumsum([0, *row_counts])
    if rows.size and not 0 <= rows.min() <= rows.max() < offsets[-1]:
        raise IndexError(f"indexes must be in [0, {offsets[-1]})")
    for segment_index, (start, end) in enumerate(itertools.pairwise(offsets)):
        if (mask := (rows >= start) & (rows < end)).any():
            yield segment_index, mask, rows[mask] - start


class TrainingSet:
    """The concatenation of `arrays`, each of shape (sequence count, sequence length)."""

    def __init__(self, arrays: Sequence[NDArray[np.int32]]) -> None:
        self._arrays = list(arrays)
        self.sequence_count = sum(map(len, arrays))

    def get_sequences(self, indexes: ArrayLike) -> NDArray[np.int32]:
        """Return a copy of the sequences at `indexes`, one per row."""
        sequences = np.empty((np.size(indexes), self._arrays[0].shape[1]), np.int32)
        for segment_index, mask, rows in locate_rows(list(map(len, self._arrays)), indexes):
            sequences[mask] = self._arrays[segment_index][rows]
        return sequences


def read_rows(
    file: IO[bytes], offset: int, sequence_length: int, indexes: Iterable[int]
) -> NDArray[np.int32]:
    """Return the sequences at `indexes` of those that start at `offset` of `file`."""
    data = bytearray()
    for index in indexes:
        file.seek(offset + 4 * sequence_length * int(index))
        data += file.read(4 * sequence_length)
    return np.frombuffer(data, "<i4").reshape(-1, sequence_length)


def sample_training_rows(
    directory: Path, segment: DataSegment, sequence_length: int, row_count: int
) -> NDArray[np.int32]:
    """Return up to `row_count` evenly spaced training sequences of `segment`."""
    total_count = segment.training_sequence_count
    header, _ = build_tokens_header(total_count, sequence_length)
    indexes = range(0, total_count, -(-total_count // row_count))
    with (directory / segment.training.digest).open("rb") as file:
        return read_rows(file, len(header), sequence_length, indexes)


def read_training_blocks(
    directory: Path, segment: DataSegment, sequence_length: int, row_count: int
) -> Iterator[NDArray[np.int32]]:
    """Yield the training sequences of `segment`, `row_count` at a time, in constant memory."""
    header, _ = build_tokens_header(segment.training_sequence_count, sequence_length)
    with (directory / segment.training.digest).open("rb") as file:
        file.seek(len(header))
        while data := file.read(4 * sequence_length * row_count):
            yield np.frombuffer(data, "<i4").reshape(-1, sequence_length)


def map_training_tokens(
    directory: Path, segment: DataSegment, sequence_length: int
) -> NDArray[np.int32]:
    """Memory-map the training tokens of `segment` from `directory`, where digests name files."""
    data = np.memmap(directory / segment.training.digest, np.uint8, mode="r").data
    return decode_tokens(segment.training_sequence_count, sequence_length, data)
