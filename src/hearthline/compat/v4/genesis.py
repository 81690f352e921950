"""The genesis record."""

import math
from collections.abc import Iterable
from functools import cached_property
from typing import Annotated, Literal

import msgspec

from hearthline.compat.v4.parameters import Measurement, Parameters, Reference, ReplayTest
from hearthline.protocol.crypto import Count, Digest, PublicKey, hash_tagged


class BlobRef(msgspec.Struct, frozen=True):
    """Content-addressed bytes. `holders` names storage nodes to ask first."""

    digest: Digest
    size: Count
    holders: tuple[str, ...] = ()


class TensorSpec(msgspec.Struct, frozen=True):
    """One adapter tensor, under its name in a PEFT adapter file."""

    name: str
    shape: tuple[int, ...]


class ModelSpec(msgspec.Struct, frozen=True, dict=True):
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

    @cached_property
    def value_count(self) -> int:
        """The length of a flat adapter or update."""
        return sum(math.prod(tensor.shape) for tensor in self.layout)

    @property
    def batch_token_count(self) -> int:
        """The number of tokens in one evaluation."""
        return self.batch_sequence_count * self.sequence_length


class RowTree(msgspec.Struct, frozen=True):
    """A hash tree over the rows of a training file, with which clients verify single rows."""

    nodes: BlobRef
    root: Annotated[str, msgspec.Meta(pattern="^[0-9a-f]{32}$", max_length=32)]


class DataSegment(msgspec.Struct, frozen=True):
    """Tokenized data from `init` or from one later addition."""

    training: BlobRef
    training_sequence_count: Count
    held_out_digest: Digest  # the private file that coordinators hold
    held_out_root: Digest  # Merkle root over the held-out batches
    held_out_batch_count: Count
    is_withdrawn: bool = False  # no shard or batch is drawn from it
    row_tree: RowTree | None = None  # None in version 1, until the upgrade adds it


class StorageNode(msgspec.Struct, frozen=True):
    """A storage node. Rendezvous hashing uses `name`, so `url` may change."""

    name: str
    url: str
    token_version: Count = 0  # raising it revokes the node's token
    host: str | msgspec.UnsetType = msgspec.UNSET  # unset: the node fails independently of others
    site: str | msgspec.UnsetType = msgspec.UNSET


class Configuration(msgspec.Struct, frozen=True, kw_only=True):
    """What `init` or an upgrade calibrates for the current protocol version."""

    parameters: Parameters
    reference: Reference
    self_test: tuple[Measurement, ...]  # known answers that a validator must reproduce
    replay_test: ReplayTest  # a known answer that workers and auditors must reproduce


class Genesis(msgspec.Struct, frozen=True, kw_only=True):
    """The public, immutable identity of a pool. Version 1 has further fields, which are ignored."""

    format_version: Literal[1, 2, 3, 4] = 4  # also the protocol version of round 1
    pool_key: PublicKey  # verifies receipts and headers
    model: ModelSpec
    initial_model: BlobRef
    data: DataSegment
    evaluation_set: BlobRef  # one fixed public batch outside the training data; never affects pay
    stakes: dict[PublicKey, Count]  # validators that are drawn from round 1
    configuration: Configuration | None = None  # None in version 1


def decode_genesis(genesis_json: bytes) -> Genesis:
    """Decode the content of genesis.json."""
    return msgspec.json.decode(genesis_json, type=Genesis)


def compute_pool_id(genesis_json: bytes) -> Digest:
    """Return the identifier that every signature covers. Only whitespace does not affect it."""
    return hash_tagged("genesis", msgspec.Raw(msgspec.json.format(genesis_json, indent=-1)))


def count_training_sequences(data: Iterable[DataSegment]) -> int:
    """Return the number of sequences that shards index: those of the segments not withdrawn."""
    return sum(segment.training_sequence_count for segment in data if not segment.is_withdrawn)
