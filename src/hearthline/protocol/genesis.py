"""The genesis record: everything about a pool that is fixed when it is created."""

import math
from typing import Literal

import msgspec

from hearthline.protocol.crypto import Count, Digest, PublicKey, hash_tagged
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.scoring.measurements import Measurement, Reference


class BlobRef(msgspec.Struct, frozen=True):
    """Content-addressed bytes. `holders` names storage nodes to ask first."""

    digest: Digest
    size: Count
    holders: tuple[str, ...] = ()


class TensorSpec(msgspec.Struct, frozen=True):
    """One adapter tensor, under its name in a PEFT adapter file."""

    name: str
    shape: tuple[int, ...]


class ModelSpec(msgspec.Struct, frozen=True):
    """The frozen base model, the adapter's shape and the size of batches and shards."""

    name: str
    base_files: dict[str, BlobRef]  # file name in a Hugging Face model directory -> content
    rank: int
    alpha: int
    target_modules: tuple[str, ...]
    layout: tuple[TensorSpec, ...]  # sorted by name; the order of values in a flat vector
    scale_exponent: int  # an update's real value is its int16 value times 2**-scale_exponent
    sequence_length: int  # tokens per stored sequence
    batch_sequence_count: int  # sequences per held-out batch, which defines one evaluation
    shard_sequence_count: int  # sequences per worker shard
    training_batch_size: int  # sequences per optimizer step of the standard worker
    learning_rate: float

    @property
    def value_count(self) -> int:
        """The length of a flat adapter or update."""
        return sum(math.prod(tensor.shape) for tensor in self.layout)

    @property
    def batch_token_count(self) -> int:
        """The number of tokens in one evaluation."""
        return self.batch_sequence_count * self.sequence_length


class DataSegment(msgspec.Struct, frozen=True):
    """Tokenized data from `init` or from one later addition."""

    training: BlobRef
    training_sequence_count: Count
    held_out_digest: Digest  # the private file that coordinators hold
    held_out_root: Digest  # Merkle root over the held-out batches
    held_out_batch_count: Count


class StorageNode(msgspec.Struct, frozen=True):
    """A storage node. Rendezvous hashing uses `name`, so `url` may change."""

    name: str
    url: str


class Genesis(msgspec.Struct, frozen=True, kw_only=True):
    """The public, immutable description of a pool."""

    format_version: Literal[1] = 1
    pool_key: PublicKey  # verifies receipts
    model: ModelSpec
    initial_model: BlobRef
    data: DataSegment
    evaluation_set: BlobRef  # one fixed public batch outside the training data; never affects pay
    self_test: tuple[Measurement, ...]  # known answers that a validator must reproduce
    reference: Reference
    parameters: Parameters
    stakes: dict[PublicKey, Count]  # validators that are drawn from round 1


def compute_pool_id(genesis: Genesis) -> Digest:
    """Return the identifier that every signature in the pool covers."""
    return hash_tagged("genesis", genesis)
