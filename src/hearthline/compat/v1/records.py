"""The stored types of version 1. Fields that no check or conversion reads are omitted."""

from typing import Any, ClassVar, Literal, NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from hearthline.compat.v4.genesis import BlobRef, DataSegment
from hearthline.protocol.arithmetic.tensors import Buffer
from hearthline.protocol.crypto import Count, Digest, PublicKey, Seed, Signable, Signed
from hearthline.protocol.errors import HearthlineError


class Commit(Signable, frozen=True):
    """A worker's commitment to one update."""

    domain: ClassVar[str] = "commit"
    round_number: Count
    commitment: Digest
    sequence_count: Count
    shard_nonce: Count
    ticket_nonce: Count


class Reveal(msgspec.Struct, frozen=True):
    """The opening of a commitment."""

    round_number: Count
    digest: Digest
    size: Count
    salt: Digest


class Measurement(NamedTuple):
    """What validators reported about one update."""

    norm: int
    score: int
    gain: int
    z: int
    divergence: int
    agreement: int


class Reference(msgspec.Struct, frozen=True, kw_only=True):
    """Moving averages of the reference workers' measurements."""

    beta: int
    max_update_norm: int
    score: int
    gain: int
    divergence: int
    agreement: int
    rounding_error: int


class ScoringRules(msgspec.Struct, frozen=True, kw_only=True):
    """How the updates of one round were measured and judged."""

    mode: str
    beta: int
    shard_sequence_count: int
    slice_sequence_count: int
    slice_length: int
    challenge_sequence_count: int
    challenge_length: int
    max_update_norm: int
    min_z: int
    min_score: int
    max_credit: int
    max_gain: int
    max_divergence: int
    max_loss_increase: int
    max_curvature_ratio: int
    noise_gain: int
    noise_divergence: int
    min_agreement: int
    tolerance: Measurement
    tokens_per_update: int
    challenge_tokens_per_update: int
    shared_token_count: int


class ModelSpec(msgspec.Struct, frozen=True):
    """The sizes of batches and shards."""

    sequence_length: int
    batch_sequence_count: int
    shard_sequence_count: int


class Genesis(msgspec.Struct, frozen=True):
    """The content of genesis.json."""

    format_version: Literal[1]
    model: ModelSpec
    initial_model: BlobRef
    data: DataSegment
    reference: Reference
    parameters: dict[str, Any]
    stakes: dict[PublicKey, Count]


class RoundOpening(msgspec.Struct, frozen=True):
    """What was fixed when a round opened."""

    round_number: int
    previous_digest: Digest
    model: BlobRef
    shard_seed: Seed
    seed_digest: Digest
    validators: tuple[PublicKey, ...]
    data: tuple[DataSegment, ...]
    parameters: dict[str, Any]
    reference: Reference
    velocity: BlobRef | None


class RoundChallenge(msgspec.Struct, frozen=True):
    """What was disclosed when commits closed."""

    seed: Seed
    rules: ScoringRules


class UpdateResult(msgspec.Struct, frozen=True, gc=False):
    """The outcome of one commitment."""

    commit: Signed[Commit]
    reveal: Reveal | None
    measurement: Measurement | None
    scorers: tuple[int, ...]
    zero_reason: str | None
    credit: int
    weight: int
    reward: int


class ValidatorResult(msgspec.Struct, frozen=True):
    """One validator's statement for a round."""

    key: PublicKey
    valid_report_count: int
    missed_task_count: int = msgspec.field(name="missed_seat_count")
    dispute_count: int
    token_count: int
    suspension_reason: str | None = msgspec.field(name="conviction")
    slashed: int
    reward: int


class Extension(msgspec.Struct, frozen=True):
    """How far one cause moved the deadline of `phase`."""

    phase: str
    cause: str
    duration_ms: int


class RoundHeader(msgspec.Struct, frozen=True):
    """The hash-chained summary of a final round."""

    round_number: int
    previous_digest: Digest
    body_digest: Digest
    model: BlobRef
    velocity: BlobRef | None
    step: int
    step_losses: tuple[tuple[int, int], ...]
    evaluation_loss: int | None
    commit_count: int
    reveal_count: int
    accepted_count: int
    jury_count: int
    worker_reward: int
    validator_reward: int
    max_token_count: int
    extension_ms: int
    extensions: tuple[Extension, ...]
    timeline_ms: dict[str, int]
    abandon_reason: str | None


class RoundBody(msgspec.Struct, frozen=True):
    """Everything from which a round can be recomputed."""

    opening: RoundOpening
    challenge: RoundChallenge
    batches: dict[str, tuple[int, int]]
    updates: list[UpdateResult]
    validators: list[ValidatorResult]
    juries: list[dict[str, Any]]
    reveals_per_second: list[int]


class RoundRecord(msgspec.Struct, frozen=True):
    """The public record of a final round."""

    header: RoundHeader
    body: RoundBody


def decode_v1_update(value_count: int, data: Buffer) -> NDArray[np.int16]:
    """Return a view of the values of an update file. They follow its safetensors header."""
    payload = memoryview(data)[8 + int.from_bytes(data[:8], "little") :]
    if len(payload) < 2 * value_count:
        raise HearthlineError(f"an update of {len(data)} bytes lacks {value_count} values")
    return np.frombuffer(payload, "<i2", value_count)
