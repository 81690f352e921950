"""Public records of open and final rounds."""

from enum import StrEnum
from functools import cached_property

import msgspec

from hearthline.protocol.committees.records import (
    AuditResult,
    DisputeRecord,
    Evidence,
    ValidatorResult,
)
from hearthline.protocol.crypto import (
    Digest,
    PublicKey,
    Seed,
    Signature,
    Signed,
    hash_tagged,
    is_signature_valid,
)
from hearthline.protocol.genesis import (
    BlobRef,
    DataSegment,
    Genesis,
    Job,
    StorageNode,
    decode_genesis,
)
from hearthline.protocol.ledger.refunds import RefundInputs
from hearthline.protocol.ledger.transfers import Transfer
from hearthline.protocol.messages import Commit, HeaderStatement, Reveal
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.scoring.decisions import (
    DeferralReason,
    FallbackReason,
    NoWeightReason,
    ReplayVerdict,
    Standing,
)
from hearthline.protocol.scoring.measurements import (
    Measurement,
    Reference,
    ReferenceLimits,
    ScoringRules,
    ZeroReason,
)
from hearthline.protocol.training.procedure import ReplayTest, ScheduleState, TrainingProcedure
from hearthline.protocol.version import PROTOCOL_VERSION

BODY_DOMAIN = "round-body"

BatchId = tuple[int, int]  # (segment index, batch index) of a held-out batch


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
    NO_WRITE_QUORUM = "no_write_quorum"
    REPLAYS = "replays"  # no fault: the validators need the time for the round's sample


class Extension(msgspec.Struct, frozen=True):
    """How far one cause has moved the deadline of `phase` in one round."""

    phase: Phase
    cause: ExtensionCause
    duration_ms: int


class Deadlines(msgspec.Struct, frozen=True):
    """The last pool times at which a round's messages are timely."""

    draw_deadline_ms: int  # for a ticket to take part in the draw of the open slots
    commit_deadline_ms: int
    send_by_ms: int  # a reveal that is sent by then can be repeated if a node fails
    reveal_deadline_ms: int  # for the last byte of a reveal


class PoolInfo(msgspec.Struct, frozen=True, kw_only=True, dict=True):
    """What a client needs to join."""

    protocol_version: int
    pool_id: Digest
    genesis_json: str  # the stored text, which `pool_id` hashes
    coordinator_urls: tuple[str, ...]
    urls_signature: Signature  # of `CoordinatorUrls`, by `genesis.pool_key`
    storage_nodes: tuple[StorageNode, ...]
    self_test: tuple[Measurement, ...]  # of job 1, like `replay_test`
    replay_test: ReplayTest | None  # None until a version 1 pool is upgraded
    internal_urls: tuple[str, ...] = ()  # the coordinators' ports for storage nodes and validators
    storage_loss_round: int = 0  # a restore may have lost the updates and models up to this round

    @cached_property
    def genesis(self) -> Genesis:
        """The decoded `genesis_json`."""
        return decode_genesis(self.genesis_json.encode())

    @cached_property
    def first_job(self) -> Job:
        """The job that the genesis record defines."""
        return self.genesis.build_first_job(self.self_test, self.replay_test)


class JobProgress(msgspec.Struct, frozen=True):
    """The rounds and the data of one job."""

    number: int
    first_round: int
    last_round: int | None  # None in the latest job; below `first_round` if the job had no round
    data: tuple[DataSegment, ...]
    private_batch_counts: tuple[int, ...]  # by segment: its last batches, which no round has taken


class StorageKeys(msgspec.Struct, frozen=True):
    """The secrets that a storage node obtains with its token, and keeps only in memory."""

    round_number: int
    checksum_seed: Seed  # of round `round_number`
    storage_version: int
    peer_token: str  # for requests between the storage nodes of `storage_version`
    # The workers whose previews must allow screening. It is empty until the commits have closed.
    screened_workers: frozenset[PublicKey] = frozenset()


class RoundOpening(msgspec.Struct, frozen=True, kw_only=True):
    """What is fixed when a round opens. Rounds are numbered from 1."""

    protocol_version: int = PROTOCOL_VERSION
    job_number: int = 1
    job_digest: Digest | None = None  # `Job.digest`
    round_number: int
    previous_digest: Digest  # of the previous round's header; the pool ID for the first round
    model: BlobRef
    velocity: BlobRef | None  # of the previous round; None stands for zeros
    public_seed: Seed  # of tickets, and of whatever all workers' training shares
    seed_digest: Digest  # hash_tagged("round-seed", RoundBody.seed)
    deadlines: Deadlines  # as published; only an outage moves them
    capacity: int  # slots for workers; 0 in a round that only audits
    newcomer_capacity: int = 0  # the most of those that unvetted keys get
    fallback_reason: FallbackReason | None = None  # from earlier rounds
    fallback_round_count: int = 0  # with this one, that fall back for a failed audit or a restore
    excluded_auditors: tuple[int, ...] = ()  # indexes of the `validators` that no sample draws
    ticket_bits: int  # the least difficulty of a ticket
    reward_budget: int  # the most that the round pays
    remaining_budget: int | None = None  # of `total_budget`, for the round's pay and its claims
    # Of the workers' part, for unvetted keys' failed tests. Validators signed version 5 without it.
    max_suspect_percent: int | msgspec.UnsetType = msgspec.UNSET
    validators: tuple[PublicKey, ...]
    data: tuple[DataSegment, ...]
    parameters: Parameters
    reference: Reference
    schedule: ScheduleState
    procedure: TrainingProcedure

    def get_max_suspect_percent(self) -> int:
        """Return `max_suspect_percent`, or 100 without it."""
        return 100 if self.max_suspect_percent is msgspec.UNSET else self.max_suspect_percent


class RoundChallenge(msgspec.Struct, frozen=True):
    """What is disclosed when commits close."""

    seed: Seed  # of the slice and of the updates' sketches; it tells nothing about assignments
    rules: ScoringRules


class DisclosedBatches(msgspec.Struct, frozen=True):
    """The held-out batches of an open round: for scores once commits close, for the step later."""

    score: tuple[BatchId, ...] = ()
    step: BatchId | None = None


class HeldOutBatch(msgspec.Struct, frozen=True):
    """A disclosed batch with its Merkle proof against the segment's `held_out_root`."""

    segment_index: int
    batch_index: int
    tokens: bytes  # a tokens file
    proof: tuple[Digest, ...]


class ModelBuildInputs(msgspec.Struct, frozen=True):
    """The inputs from which storage nodes build the round's model and velocity."""

    model: BlobRef
    mean: BlobRef
    step: int
    velocity: BlobRef | None
    momentum: int


class Status(msgspec.Struct, frozen=True, kw_only=True):
    """The latest round. Before round 1 opens, it is round 0 in phase `final`."""

    protocol_version: int
    version: int  # grows when the round, phase, a deadline, mean, recipe or the nodes change
    now_ms: int  # pool time: monotonic, and unrelated to any wall clock
    round_number: int
    phase: Phase
    model: BlobRef  # the latest final model of job `job_number`, or else its initial one
    job_number: int = 1  # of the open round, or else of the next one
    job_digest: Digest | None = None
    next_job_number: int = 1  # of the next round
    draw_deadline_ms: int
    commit_deadline_ms: int
    send_by_ms: int
    reveal_deadline_ms: int
    extension_ms: int  # how far faults have moved the deadlines
    commit_count: int
    reveal_count: int
    ticket_bits: int
    recipe: ModelBuildInputs | None
    storage_version: int  # grows when the list of storage nodes changes
    down_storage_nodes: tuple[str, ...]
    is_paused: bool
    stop_reason: str | None  # why the pool no longer trains; it audits until no pay is pending
    spent_amount: int  # all rewards that were not forfeited
    pending_amount: int  # the part of `spent_amount` that has not vested
    deferred_amount: int = 0  # claims that become rewards if their audits pass; not spent yet
    fallback_round_count: int = 0  # further rounds that merge only replayed updates
    lost_rounds: tuple[tuple[int, int], ...]  # (first, last) of the rounds that restores skipped
    remaining_round_count: int  # rounds that the unused held-out data can still serve
    waiting_for: str | None
    extensions: tuple[Extension, ...] = ()  # the parts of `extension_ms`
    is_overdue: bool = False  # the operator may abandon the round
    mean: BlobRef | None = None  # of the open round once it is summed; it may change until finality
    final_mean: BlobRef | None = None  # of round `final_round_number`, until another job starts
    gradient: BlobRef | None = None  # the pooled gradient of the open round, once it is summed
    audit_warning: str | None = None  # names stalled audits and their remedy
    slow_storage_nodes: tuple[str, ...] = ()  # up, but with a very slow link or disk
    coordinators_version: int = 0  # grows when the logged list of coordinators changes
    congested_storage_nodes: tuple[str, ...] = ()  # with a slow or flooded downlink, if most are
    upload_grace_ms: int = 0  # past the deadline, for uploads that a cut may have delayed
    # Those of `slow_storage_nodes` that only workers report. The pool does not avoid them.
    reported_storage_nodes: tuple[str, ...] = ()

    @property
    def final_round_number(self) -> int:
        """The number of the latest round that is final or was skipped."""
        return self.round_number - (self.phase is not Phase.FINAL)


class UpdateResult(msgspec.Struct, frozen=True, gc=False):
    """The outcome of one commitment."""

    commit: Signed[Commit]
    reveal: Reveal | None
    arrival_ms: int | None  # pool time of the reveal's last byte
    measurement: Measurement | None
    has_false_row: bool  # the committee confirmed a failed row check, or two members had one
    scorers: tuple[int, ...]  # indexes into the round's validators whose reports were counted
    zero_reason: ZeroReason | None
    credit: int  # the score after caps; it sets the reward of a full shard
    weight: int
    reward: int  # pending until a `Transfer` settles it
    preview_digest: Digest | None = None  # of what the committee measured, if that was a preview
    standing: Standing = Standing.UNVETTED
    is_screened: bool = True  # it got row checks and a divergence
    replay: ReplayVerdict | None = None  # if its own round replayed it
    no_weight_reason: NoWeightReason | None = None  # set if it has credit but no weight
    deferral_reason: DeferralReason | None = None  # if set, `reward` is 0
    deferred_reward: int = 0  # a claim, until a `Transfer` releases it
    has_accused_row: bool = False  # one member's failed check is neither confirmed nor refuted


class RoundHeader(msgspec.Struct, frozen=True, kw_only=True):
    """The hash-chained summary of a final round. Losses are in units of 1e-9 nats."""

    protocol_version: int = PROTOCOL_VERSION
    job_number: int = 1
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
    accepted_count: int  # updates with weight
    paid_count: int | None = None  # updates with a reward; None in a round before version 5
    deferred_count: int = 0
    fallback_reason: FallbackReason | None = None  # set if that took an eligible update's weight
    reference_limits: ReferenceLimits | None = None  # only under open training
    jury_count: int
    worker_reward: int
    validator_reward: int
    passed_audit_count: int
    failed_audit_count: int
    vested_amount: int
    forfeited_amount: int
    deadlines: Deadlines  # after extensions
    extension_ms: int
    extensions: tuple[Extension, ...] = ()  # the parts of `extension_ms`
    abandon_reason: str | None = None  # set if the operator ended the round without scores or pay
    refunded_amount: int = 0
    deferred_amount: int = 0  # of this round's updates
    released_amount: int = 0  # deferred in earlier rounds
    unix_time_s: int | None = None  # of finality, by a coordinator's clock; None before version 5


class RoundBody(msgspec.Struct, frozen=True, kw_only=True):
    """Everything from which a round can be recomputed."""

    opening: RoundOpening
    seed: Seed  # of shards and committees; secret until the round is final
    challenge: RoundChallenge
    score_batches: tuple[BatchId, ...]
    step_batch: BatchId | None
    updates: list[UpdateResult]  # by update index
    validators: list[ValidatorResult]  # in the order of `opening.validators`
    juries: list[DisputeRecord]
    audits: list[AuditResult]
    transfers: list[Transfer]
    evidence: Evidence
    reused_batches: tuple[BatchId, ...] = ()  # that earlier rounds had, under `reuse_held_out`
    vetted_keys: tuple[PublicKey, ...] = ()  # by the operator, since the previous final round
    idle_slots: tuple[tuple[PublicKey, Standing], ...] = ()  # of the keys that did not commit
    refund_inputs: RefundInputs = msgspec.field(default_factory=RefundInputs)

    def list_standings(self) -> dict[PublicKey, Standing]:
        """Return the standing of each key that had a slot."""
        return dict(self.idle_slots) | {item.commit.key: item.standing for item in self.updates}


class RoundDiagnostics(msgspec.Struct, frozen=True):
    """Observations that no digest covers, so they can change without a new protocol version."""

    # Pool time of opened, commit_deadline, reveal_deadline, sealed, scored, final and others.
    timeline_ms: dict[str, int]
    reveals_per_second: list[int]  # from the commit deadline on
    max_token_count: int  # the largest self-reported count of an unsuspended validator
    was_full: bool | None = None  # no slot was left for a ticket; None before version 5


class RoundRecord(msgspec.Struct, frozen=True):
    """The public record of a final round."""

    header: RoundHeader
    body: RoundBody
    signature: Signature  # of `HeaderStatement`, by the pool key
    diagnostics: RoundDiagnostics


class WorkerStatement(msgspec.Struct, frozen=True):
    """All that a worker needs when a round ends. Until then, only `status` is set."""

    status: Status
    header: RoundHeader | None = None
    signature: Signature | None = None  # of `header`
    result: UpdateResult | None = None  # None if the key did not commit
    transfers: tuple[Transfer, ...] = ()  # of this key in this round
    next_opening: RoundOpening | None = None  # of the open round in `status`; no `validators`


class Stake(msgspec.Struct, frozen=True):
    """A validator's deposit. It is drawn from `first_round` until it retires or is ejected."""

    amount: int
    first_round: int
    release_round: int | None = None  # set on retirement or ejection: the stake is free from then
    is_ejected: bool = False
    # The stake in a restored backup. It may have been returned or slashed since, so the key counts
    # as retired with an `amount` of 0 until the operator confirms it.
    unconfirmed: "Stake | msgspec.UnsetType" = msgspec.UNSET


def build_model_inputs(opening: RoundOpening, mean: BlobRef, step: int) -> ModelBuildInputs:
    """Return the inputs of the model that follows `opening`."""
    return ModelBuildInputs(opening.model, mean, step, opening.velocity, opening.procedure.momentum)


def count_paid_updates(header: RoundHeader) -> int:
    """Return the updates with a reward. Before version 5, only those with weight were counted."""
    return header.accepted_count if header.paid_count is None else header.paid_count


def derive_challenge_seed(round_seed: Seed) -> Seed:
    """Return `RoundChallenge.seed`."""
    return hash_tagged("challenge-seed", round_seed)


def compute_header_digest(header: RoundHeader | msgspec.Raw) -> Digest:
    """Return the next round's `previous_digest`. Pass a stored header as its stored JSON."""
    return hash_tagged("round-header", header)


def compute_body_digest(body: RoundBody | msgspec.Raw) -> Digest:
    """Return `RoundHeader.body_digest`. Pass a stored body as its stored JSON."""
    return hash_tagged(BODY_DOMAIN, body)


def is_header_signed(
    pool_id: Digest, pool_key: PublicKey, statement: HeaderStatement, signature: Signature
) -> bool:
    """Return whether `signature` is the pool's signature of `statement`."""
    return is_signature_valid(pool_id, Signed(statement, pool_key, signature))
