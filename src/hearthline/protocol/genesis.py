"""The genesis record and jobs: what is fixed when a pool or one of its jobs is created."""

import math
from collections.abc import Iterable
from functools import cached_property
from typing import Annotated, Any, Literal

import msgspec

from hearthline.protocol.crypto import Count, Digest, PublicKey, hash_tagged
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.scoring.measurements import Measurement, Reference
from hearthline.protocol.training.procedure import ReplayTest

_FROZEN_CONFIGURATION_VERSIONS = (1, 2, 3, 4)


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
    # Passes compute equal prefixes once, and logits only for targets. That rounds differently, so
    # jobs from before version 5 keep False.
    skips_redundant_positions: bool = False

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

    @property
    def public_blobs(self) -> tuple[BlobRef, ...]:
        """The segment's files that storage nodes serve."""
        return (self.training, self.row_tree.nodes) if self.row_tree else (self.training,)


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


class Job(msgspec.Struct, frozen=True, kw_only=True, dict=True):
    """What a run of consecutive rounds trains. The genesis record defines job 1."""

    number: Count
    model: ModelSpec
    initial_model: BlobRef
    evaluation_set: BlobRef
    data: DataSegment  # the first segment
    self_test: tuple[Measurement, ...] = ()
    replay_test: ReplayTest | None = None  # None until a version 1 pool is upgraded
    reference: Reference | None = None  # of the first round; None in job 1

    @cached_property
    def digest(self) -> Digest | None:
        """The `job_digest` of the job's openings. It is None in job 1, which the pool ID covers."""
        return hash_tagged("job", self) if self.number > 1 else None

    @property
    def model_blobs(self) -> tuple[BlobRef, ...]:
        """The job's public files, other than those of its data segments."""
        return (self.initial_model, self.evaluation_set, *self.model.base_files.values())


class Genesis(msgspec.Struct, frozen=True, kw_only=True):
    """The public, immutable identity of a pool."""

    format_version: Literal[1, 2, 3, 4, 5, 6] = 6  # also the protocol version of round 1
    pool_key: PublicKey  # verifies receipts and headers
    model: ModelSpec
    initial_model: BlobRef
    data: DataSegment
    evaluation_set: BlobRef  # one fixed public batch outside the training data; never affects pay
    stakes: dict[PublicKey, Count]  # validators that are drawn from round 1
    configuration: Configuration | None = None  # None before version 5

    def build_first_job(
        self, self_test: tuple[Measurement, ...] = (), replay_test: ReplayTest | None = None
    ) -> Job:
        """Return job 1. Its known answers are arguments, since an upgrade can have added them."""
        return Job(
            number=1,
            model=self.model,
            initial_model=self.initial_model,
            evaluation_set=self.evaluation_set,
            data=self.data,
            self_test=self_test,
            replay_test=replay_test,
        )


def decode_genesis(genesis_json: bytes) -> Genesis:
    """Decode the content of genesis.json. Only `compat` reads a frozen `configuration`."""
    fields = msgspec.json.decode(genesis_json, type=dict[str, Any])
    if fields.get("format_version") in _FROZEN_CONFIGURATION_VERSIONS:
        fields.pop("configuration", None)
    return msgspec.convert(fields, Genesis)


def compute_pool_id(genesis_json: bytes) -> Digest:
    """Return the identifier that every signature covers. Only whitespace does not affect it."""
    return hash_tagged("genesis", msgspec.Raw(msgspec.json.format(genesis_json, indent=-1)))


def count_training_sequences(data: Iterable[DataSegment]) -> int:
    """Return the number of sequences that shards index: those of the segments not withdrawn."""
    return sum(segment.training_sequence_count for segment in data if not segment.is_withdrawn)
