"""Reads the values of local files in blocks, so that memory does not depend on the model's size."""

import contextlib
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.protocol.genesis import BlobRef


def iterate_blocks(
    path: Path, blob: BlobRef, dtype: str, value_count: int, block_length: int
) -> Iterator[NDArray[Any]]:
    """Yield the `value_count` values that end `blob`, the last block only if its digest matches.

    Each step blocks, and no file stays open between steps.
    """
    item_size, hasher, offset = np.dtype(dtype).itemsize, blake3(), 0
    header_size = blob.size - value_count * item_size
    for start in range(header_size, blob.size, block_length * item_size):
        end, data = min(blob.size, start + block_length * item_size), b""
        with contextlib.suppress(FileNotFoundError), path.open("rb") as file:
            file.seek(offset)
            data = file.read(end - offset)
        hasher.update(data)
        if len(data) != end - offset or (end == blob.size and hasher.hexdigest() != blob.digest):
            raise RefusedError(ErrorCode.UNAVAILABLE, f"the copy of {blob.digest} is corrupt")
        yield np.frombuffer(data, dtype, offset=start - offset)
        offset = end
