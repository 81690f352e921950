"""The private file of a segment's held-out batches.

It holds a format tag, each batch as a tokens file, and then each batch's Merkle leaf digest.
"""

from collections.abc import Iterable, Iterator, Sequence
from functools import lru_cache
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from hearthline.protocol.arithmetic.tensors import build_tokens_header, decode_tokens, encode_tokens
from hearthline.protocol.crypto import Digest
from hearthline.protocol.errors import HearthlineError
from hearthline.protocol.genesis import DataSegment, ModelSpec
from hearthline.protocol.merkle import MerkleTree, hash_leaf, is_proof_valid
from hearthline.protocol.records import HeldOutBatch

_FORMAT_TAG = b"hearthline/1/held-out\n"
_DIGEST_SIZE = 32


def write_held_out_file(path: Path, batches: Iterable[NDArray[np.int32]]) -> Digest:
    """Write `batches` to `path` and return their Merkle root."""
    leaves = []
    with path.open("wb") as file:
        file.write(_FORMAT_TAG)
        for batch in batches:
            data = encode_tokens(batch)
            leaves.append(hash_leaf(data))
            file.write(data)
        file.write(bytes.fromhex("".join(leaves)))
    return MerkleTree(leaves).root


def read_held_out_tokens(
    path: Path, batch_count: int, batch_shape: tuple[int, int]
) -> Iterator[NDArray[np.int32]]:
    """Yield the batches in the held-out file at `path`."""
    _, batch_size = build_tokens_header(*batch_shape)
    with path.open("rb") as file:
        file.seek(len(_FORMAT_TAG))
        for _ in range(batch_count):
            yield decode_tokens(*batch_shape, file.read(batch_size))


@lru_cache(maxsize=2)  # the batches of a round come from one or two segments
def _build_tree(leaves: bytes) -> MerkleTree:
    return MerkleTree(leaves.hex(" ", -_DIGEST_SIZE).split())


def read_held_out_batch(
    path: Path, spec: ModelSpec, segment: DataSegment, segment_index: int, batch_index: int
) -> HeldOutBatch:
    """Read one batch and its proof from `path`, the held-out file of `segment`."""
    _, batch_size = build_tokens_header(spec.batch_sequence_count, spec.sequence_length)
    with path.open("rb") as file:
        file.seek(len(_FORMAT_TAG) + batch_index * batch_size)
        tokens = file.read(batch_size)
        file.seek(len(_FORMAT_TAG) + segment.held_out_batch_count * batch_size)
        proof = _build_tree(file.read()).get_proof(batch_index)
    batch = HeldOutBatch(segment_index, batch_index, tokens, proof)
    if not _is_batch_valid(segment, batch):
        raise HearthlineError(f"held-out file {path} is corrupt at batch {batch_index}")
    return batch


def decode_held_out_batch(
    spec: ModelSpec, segments: Sequence[DataSegment], batch: HeldOutBatch
) -> NDArray[np.int32]:
    """Check the Merkle proof of `batch` and return its tokens."""
    if not (
        0 <= batch.segment_index < len(segments)
        and _is_batch_valid(segments[batch.segment_index], batch)
    ):
        raise HearthlineError(
            f"held-out batch {batch.batch_index} of segment {batch.segment_index} "
            "has an invalid Merkle proof"
        )
    return decode_tokens(spec.batch_sequence_count, spec.sequence_length, batch.tokens)


def _is_batch_valid(segment: DataSegment, batch: HeldOutBatch) -> bool:
    return is_proof_valid(
        segment.held_out_root,
        hash_leaf(batch.tokens),
        batch.batch_index,
        segment.held_out_batch_count,
        batch.proof,
    )
