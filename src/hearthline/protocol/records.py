"""Public records of open and final rounds."""

from enum import StrEnum
from typing import Literal

import msgspec
from blake3 import blake3

from hearthline.protocol.crypto import (
    Digest,
    PublicKey,
    Seed,
    Signature,
    Signed,
    encode_tagged,
    hash_tagged,
)
from hearthline.protocol.genesis import BlobRef, DataSegment, Genesis, StorageNode
from hearthline.protocol.messages import Commit, Reveal
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.scoring.measurements import (
    Measurement,
    Reference,
    ScoringRules,
    ZeroReason,
)

BatchPurpose = Literal["score", "step"]


class Phase(StrEnum):
    """The phases of a round, in order."""

    COMMIT = "commit"
    REVEAL = "reveal"
    SCORE = "score"
    MERGE = "merge"
    FINAL = "final"


class ExtensionCause(StrEnum):
    """The faults that move a deadline."""

    LOG_OUTAGE = "log_outage"
    LOG_STALL = "log_stall"
    NO_WRITE_QUORUM = "no_write_quorum"
    STORAGE_DOWN = "storage_down"
    STORAGE_ERROR = "storage_error"
    STORAGE_STALL = "storage_stall"


class Extension(msgspec.Struct, frozen=True):
    """How far one cause has moved the deadline of `phase` in one round."""

    phase: Phase
    cause: ExtensionCause
    node: str | None  # the storage node, if the cause is the fault of one
    duration_ms: int


class PoolInfo(msgspec.Struct, frozen=True):
    """What a client needs to join."""

    pool_id: Digest
    genesis: Genesis
    coordinator_urls: tuple[str, ...]
    urls_signature: Signature  # of `CoordinatorUrls`, by `genesis.pool_key`
    storage_nodes: tuple[StorageNode, ...]


class RoundOpening(msgspec.Struct, frozen=True):
    """What is fixed when a round opens. Rounds are numbered from 1."""

    round_number: int
    previous_digest: Digest  # of the previous round's header; the pool ID for the first round
    model: BlobRef
    shard_seed: Seed
    seed_digest: Digest  # hash_tagged("round-seed", seed)
    validators: tuple[PublicKey, ...]
    data: tuple[DataSegment, ...]
    parameters: Parameters
    reference: Reference
    velocity: BlobRef | None = None  # of the previous round; None stands for zeros


class RoundChallenge(msgspec.Struct, frozen=True):
    """What is disclosed when commits close."""

    seed: Seed
    rules: ScoringRules


class HeldOutBatch(msgspec.Struct, frozen=True):
    """A disclosed batch with its Merkle proof against the segment's `held_out_root`."""

    segment_index: int
    batch_index: int
    tokens: bytes  # a tokens file
    proof: tuple[Digest, ...]


class ModelRecipe(msgspec.Struct, frozen=True):
    """The inputs from which storage nodes build the round's model and velocity."""

    model: BlobRef
    mean: BlobRef
    step: int
    velocity: BlobRef | None
    momentum: int


class Status(msgspec.Struct, frozen=True):
    """The latest round. Before round 1 opens, it is round 0 in phase `final`."""

    version: int  # grows when the round, phase, a deadline, mean, recipe or storage nodes change
    now_ms: int  # pool time: monotonic, and unrelated to any wall clock
    round_number: int
    phase: Phase
    model: BlobRef  # the latest final model
    commit_deadline_ms: int
    reveal_deadline_ms: int
    extension_ms: int  # how far faults have moved the deadlines
    commit_count: int
    reveal_count: int
    ticket_bits: int
    recipe: ModelRecipe | None
    storage_version: int  # grows when the list of storage nodes changes
    down_storage_nodes: tuple[str, ...]
    is_paused: bool
    remaining_round_count: int  # rounds that the unused held-out data can still serve
    waiting_for: str | None
    extensions: tuple[Extension, ...] = ()  # the parts of `extension_ms`
    is_overdue: bool = False  # the operator may abandon the round
    mean: BlobRef | None = None  # of the open round once it is summed; a new attempt may change it

    @property
    def final_round_number(self) -> int:
        """The number of the latest round that is final or was skipped."""
        return self.round_number - (self.phase is not Phase.FINAL)


class UpdateResult(msgspec.Struct, frozen=True, gc=False):
    """The outcome of one commitment."""

    commit: Signed[Commit]
    reveal: Reveal | None
    measurement: Measurement | None
    scorers: tuple[int, ...]  # indexes into the round's validators whose reports were counted
    zero_reason: ZeroReason | None
    credit: int  # the score after caps; weight and reward are proportional to it
    weight: int
    reward: int


class ValidatorResult(msgspec.Struct, frozen=True):
    """One validator's statement for a round."""

    key: PublicKey
    valid_report_count: int
    missed_seat_count: int
    dispute_count: int
    token_count: int  # self-reported
    conviction: str | None  # why the validator was suspended
    slashed: int
    reward: int


class JuryRecord(msgspec.Struct, frozen=True):
    """One dispute. Validators are indexes into the round's validators."""

    leaf_index: int
    update_index: int
    parties: tuple[int, int]
    convicted: tuple[int, ...]
    is_closed: bool


class RoundHeader(msgspec.Struct, frozen=True, kw_only=True):
    """The hash-chained summary of a final round. Losses are in units of 1e-9 nats."""

    format_version: Literal[1] = 1
    round_number: int
    previous_digest: Digest
    body_digest: Digest
    model: BlobRef
    velocity: BlobRef | None = None  # None if `step` or the parameter `momentum` is 0
    step: int
    step_losses: tuple[tuple[int, int], ...]  # (step, loss); empty when no update was accepted
    evaluation_loss: int | None  # of the model that the round started from
    commit_count: int
    reveal_count: int
    accepted_count: int
    jury_count: int
    worker_reward: int
    validator_reward: int
    max_token_count: int  # the largest self-reported count of an unconvicted validator
    extension_ms: int
    extensions: tuple[Extension, ...] = ()  # the parts of `extension_ms`
    # Pool time of opened, commit_deadline, reveal_deadline, sealed, scored, final and others.
    timeline_ms: dict[str, int]
    abandon_reason: str | None = None  # set if the operator ended the round without scores or pay


class RoundBody(msgspec.Struct, frozen=True):
    """Everything from which a round can be recomputed."""

    opening: RoundOpening
    challenge: RoundChallenge
    batches: dict[BatchPurpose, tuple[int, int]]  # (segment index, batch index)
    updates: list[UpdateResult]  # by update index
    validators: list[ValidatorResult]  # in the order of `opening.validators`
    juries: list[JuryRecord]
    reveals_per_second: list[int]  # from the commit deadline on


class RoundRecord(msgspec.Struct, frozen=True):
    """The public record of a final round."""

    header: RoundHeader
    body: RoundBody


class WorkerStatement(msgspec.Struct, frozen=True):
    """All that a worker needs when a round ends. Until then, only `status` is set."""

    status: Status
    header: RoundHeader | None = None
    result: UpdateResult | None = None  # None if the key did not commit
    next_opening: RoundOpening | None = None  # of the open round in `status`; no `validators`


class Stake(msgspec.Struct, frozen=True):
    """A validator's deposit. It is drawn from `first_round` until it retires or is ejected."""

    amount: int
    first_round: int
    release_round: int | None = None  # set on retirement or ejection: the stake is free from then
    is_ejected: bool = False


class LeafView(msgspec.Struct, frozen=True):
    """One leaf of the open round. Reported values stay hidden."""

    update_count: int
    seat_count: int
    report_count: int
    is_locked: bool


class TreeView(msgspec.Struct, frozen=True):
    """Progress of the latest round's task tree, for display."""

    round_number: int
    leaves: list[LeafView]
    sums: list[list[bool]]  # per level, whether each sum is done
    juries: list[JuryRecord]
    token_counts: list[int]
    reveals_per_second: list[int]


def build_recipe(opening: RoundOpening, mean: BlobRef, step: int) -> ModelRecipe:
    """Return the recipe of the round of `opening`."""
    return ModelRecipe(opening.model, mean, step, opening.velocity, opening.parameters.momentum)


def compute_header_digest(header: RoundHeader) -> Digest:
    """Return the digest that the next round's `previous_digest` repeats."""
    return hash_tagged("round-header", header)


def compute_body_digest(body: RoundBody, encoded_updates: bytes | None = None) -> Digest:
    """Return the digest that `RoundHeader.body_digest` holds.

    `encoded_updates` is the JSON of `body.updates`, which then is neither encoded nor copied.
    """
    if encoded_updates is None:
        return hash_tagged("round-body", body)
    marker = b"\0"  # which JSON never contains
    outline = msgspec.structs.replace(body, updates=msgspec.Raw(marker))
    prefix, suffix = encode_tagged("round-body", outline).split(marker)
    return blake3(prefix).update(encoded_updates).update(suffix).hexdigest()
