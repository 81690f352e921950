"""Log entries. The operator's node that receives a signed message verifies it first."""

from collections.abc import Sequence
from typing import Annotated, Literal

import msgspec

from hearthline.protocol.committees.entries import MeanEntry, ReportEntry, SchedulerEntry, SumEntry
from hearthline.protocol.crypto import Count, Digest, PublicKey, Signed
from hearthline.protocol.genesis import (
    BlobRef,
    Configuration,
    DataSegment,
    Job,
    RowTree,
    StorageNode,
)
from hearthline.protocol.log_entry import LogEntry
from hearthline.protocol.messages import Commit, LeaveRequest, PayoutAddress, Reservation, Reveal
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.records import ModelBuildInputs

MAX_REASON_LENGTH = 500
_VETTED_KEYS_PER_ENTRY = 5000

Interval = tuple[Count, Count]  # the first and the last pool time
NodeRole = Literal["coordinator", "storage"]


class ReservationEntry(LogEntry, frozen=True):
    """A key's request for a slot."""

    message: Signed[Reservation]


class CommitEntry(LogEntry, frozen=True):
    """A worker's commit."""

    message: Signed[Commit]
    holders: tuple[str, ...] | msgspec.UnsetType = msgspec.UNSET  # of its fsynced declarations
    arrival_ms: Count | msgspec.UnsetType = msgspec.UNSET  # at the storage node; an upper bound


def get_commit_stamp(entry: LogEntry) -> int | msgspec.UnsetType:
    """Return the `arrival_ms` of `entry` if it is a commit."""
    return entry.arrival_ms if isinstance(entry, CommitEntry) else msgspec.UNSET


class RevealEntry(LogEntry, frozen=True):
    """A storage node's statement that a reveal is fsynced on `holders`."""

    message: Signed[Reveal]
    arrival_ms: Count  # pool time of the last byte
    holders: tuple[str, ...]
    checksum: int  # under `StorageKeys.checksum_seed`
    sketch: bytes  # under `RoundChallenge.seed`
    preview: BlobRef | None = None  # if the round has previews; it is kept until the round is final


class ModelEntry(LogEntry, frozen=True):
    """A storage node's statement that the outputs of `recipe` are fsynced on a write quorum."""

    round_number: Count
    recipe: ModelBuildInputs
    model: BlobRef
    velocity: BlobRef | None = None  # None if `recipe.momentum` is 0


class HeartbeatEntry(LogEntry, frozen=True, omit_defaults=True):
    """Storage node `node` is up. With `drained_ms` past a deadline, it *closes* that deadline.

    The node has logged every message that arrived before `drained_ms`, except `pending_keys`.
    """

    node: str
    drained_ms: Count
    has_lost_uploads: bool = False  # since its last acknowledged heartbeat: a restart or disk fault
    round_number: Count = 0  # the latest that the node has seen or stores blobs of
    pending_keys: tuple[PublicKey, ...] = ()  # of reveals that are or may become timely
    interruptions: tuple[Interval, ...] = ()  # in which it could not receive; until acknowledged
    acknowledged_ms: Count | None = None  # the pool time of its last acknowledged heartbeat
    sent_ms: Count = 0  # by its clock, which runs on while no coordinator does
    early_cut: Interval | None = None  # its latest cut that was over before the reveals' send-by
    has_delayed_uploads: bool = False  # that may end past the deadline, or copies on a full link
    has_delayed_reveals: bool = False  # complete, timely ones that it has not logged for long
    backlog_ms: Count = 0  # after the commits: the recent wait for a first copy; no rule uses it
    # If not empty, the only keys that need time past the deadline if the node fails now.
    delayed_keys: tuple[PublicKey, ...] = ()


class SlowLinksEntry(LogEntry, frozen=True):
    """The link probes of storage node `node` lag from the peers `sources`, and from no others."""

    node: str
    sources: tuple[str, ...]
    has_slow_disk: bool = False
    cut_peers: tuple[str, ...] = ()  # which the node reaches only through a coordinator
    is_congested: bool = False  # all its probes lag in a reveal window, and it receives little
    # By peer: the workers that it served so slowly that they got the response from this node.
    worker_report_counts: dict[str, int] = msgspec.field(default_factory=dict)

    @property
    def is_empty(self) -> bool:
        """Whether the report names no fault."""
        return self == SlowLinksEntry(self.node, ())


class StorageStopped(LogEntry, frozen=True):
    """A coordinator found that the port of storage node `node` accepts no connection."""

    node: str
    probed_ms: Count = 0  # the pool time before the first attempt


class ValidatorsOffline(LogEntry, frozen=True):
    """The validators of the open round that have no stream to the writer, by index."""

    round_number: Count
    validators: tuple[Count, ...]


class EvaluationEntry(LogEntry, frozen=True):
    """The loss of the latest model on which its evaluators agree, or None after a timeout."""

    model_digest: Digest
    loss: int | None


class AwaitValidators(LogEntry, frozen=True):
    """Start or end the wait of round 1 for the validators' self-tests."""

    is_waiting: bool  # True is ignored when the pool already has storage nodes


class PayoutAddressEntry(LogEntry, frozen=True):
    """A key's payout address. The ledger stores it; the state machine only orders it."""

    message: Signed[PayoutAddress]
    # The pattern that the address matches. Refused if the pool has another one by now.
    pattern: str | msgspec.UnsetType = msgspec.UNSET


class LeaveEntry(LogEntry, frozen=True):
    """A validator's own request to retire."""

    message: Signed[LeaveRequest]


class SetParameters(LogEntry, frozen=True):
    """Replace the parameters from the next round on."""

    parameters: Parameters
    is_initial: bool = False  # ignored when the pool already has storage nodes
    previous: Parameters | msgspec.UnsetType = msgspec.UNSET  # refused if the pool has others


class SetPaused(LogEntry, frozen=True):
    """Stop or resume opening rounds. An open round still finishes."""

    is_paused: bool


class SetStorageNodes(LogEntry, frozen=True):
    """Replace the list of storage nodes. No round opens before the first such entry."""

    nodes: tuple[StorageNode, ...]
    is_initial: bool = False  # ignored when the pool already has storage nodes
    previous: tuple[StorageNode, ...] | msgspec.UnsetType = msgspec.UNSET  # as in `SetParameters`


class SetCoordinators(LogEntry, frozen=True):
    """Replace the list of coordinators. Refused unless `version` exceeds the logged one."""

    version: Count
    coordinators_json: str  # their tables in pool.toml


class JoinGrant(msgspec.Struct, frozen=True):
    """Lets the holder of the private key of `token_key` run node `name` from one directory."""

    name: str
    role: NodeRole
    token_key: PublicKey
    expiry_unix_s: Count
    config: bytes  # the operator's `PoolConfig` with that node, as compressed MessagePack
    recipient_key: PublicKey | None = None  # of the directory that has redeemed it


class SetJoinGrant(LogEntry, frozen=True):
    """Replace or revoke the grant of node `name`, and drop those that expired by `unix_time_s`."""

    name: str
    grant: JoinGrant | None
    unix_time_s: Count


class RedeemJoinGrant(LogEntry, frozen=True):
    """Bind a grant to `recipient_key`, and apply the `change` that lists a new node, or neither."""

    token_key: PublicKey
    recipient_key: PublicKey
    change: SetCoordinators | SetStorageNodes | None


class RegisterValidator(LogEntry, frozen=True):
    """Add a deposit to the stake of `key`. A `deposit_id` counts once, and for one key."""

    key: PublicKey
    amount: Count
    deposit_id: str


class RetireValidator(LogEntry, frozen=True):
    """Stop drawing `key` from the next round on."""

    key: PublicKey


class ConfirmStakes(LogEntry, frozen=True):
    """Reinstate the stakes that `keys` had in a restored backup. A confirmed key is ignored."""

    keys: tuple[PublicKey, ...]


class VetWorkers(LogEntry, frozen=True):
    """Vet `keys` without an audit, for their next reservations. A vetted key is ignored."""

    keys: tuple[PublicKey, ...]


def build_vetting_entries(keys: Sequence[PublicKey]) -> list[VetWorkers]:
    """Return entries that vet `keys`, each of which fits one request."""
    starts = range(0, len(keys), _VETTED_KEYS_PER_ENTRY)
    return [VetWorkers(tuple(keys[start : start + _VETTED_KEYS_PER_ENTRY])) for start in starts]


class AddData(LogEntry, frozen=True):
    """Append a data segment. A repeated segment is ignored."""

    segment: DataSegment
    job_number: Count = 1  # refused unless it is the latest job
    # Its first batches, which may be public. Unset: as many as lost rounds can have used.
    skipped_batch_count: Count | msgspec.UnsetType = msgspec.UNSET


class WithdrawData(LogEntry, frozen=True):
    """Draw no shard or batch from a data segment, from the next round on."""

    segment_index: Count
    job_number: Count = 1  # as in `AddData`


class StartJob(LogEntry, frozen=True):
    """Train `job` with `parameters` from the next round on. Earlier pay is still audited."""

    job: Job
    parameters: Parameters
    previous: Parameters  # as in `SetParameters`
    # One for each segment of the latest job: refused if it has fewer `private_batch_counts`.
    # The new job may hold out the text of that many batches.
    min_private_counts: tuple[Count, ...]
    skipped_batch_count: Count | msgspec.UnsetType = msgspec.UNSET  # as in `AddData`


class AwaitJob(LogEntry, frozen=True):
    """Start or end a wait for `StartJob`, during which no round uses up held-out batches."""

    is_waiting: bool


class RecordSettlement(LogEntry, frozen=True):
    """Close settlement `number`, counted from 1, at `last_round`. A repetition is refused."""

    number: Count
    last_round: Count
    is_paid: bool = False  # the operator has already paid the export of rounds 1 to `last_round`
    # `hash_address` of each address that the pattern refuses. The proposing coordinator sets it.
    refused_addresses: tuple[bytes, ...] = ()
    # If those are too many, it lists accepted ones instead. Only these are then paid.
    accepted_addresses: tuple[bytes, ...] | msgspec.UnsetType = msgspec.UNSET


class UpgradeProtocol(LogEntry, frozen=True):
    """Move a version 1 pool, which never has an open round, to `protocol_version`."""

    protocol_version: Count
    configuration: Configuration
    spent_amount: Count  # the rewards of all earlier rounds, which count toward `total_budget`
    row_trees: tuple[RowTree, ...] = ()  # of the data segments in order, which version 1 lacks
    lost_rounds: tuple[tuple[Count, Count], ...] = ()  # (first, last) of each earlier restore


class SetProtocolVersion(LogEntry, frozen=True):
    """Run the rounds from the next one on under `protocol_version`, and pause the pool."""

    protocol_version: Count


class SkipMixedBatches(LogEntry, frozen=True):
    """Skip the `batch_count` batches of rolled-back rounds in each segment but the first.

    Those rounds drew from all segments, but an earlier release's restore skips in their order.
    """

    batch_count: Count


class AbandonRound(LogEntry, frozen=True):
    """Make the overdue round final without scores, pay or a new model, and pause the pool.

    The pause lets the operator remove the cause before the next round fixes its validators.
    """

    round_number: Count
    reason: Annotated[str, msgspec.Meta(max_length=MAX_REASON_LENGTH)]


class SkipRounds(LogEntry, frozen=True):
    """After a restore, skip every round below `next_round_number` that is not final.

    Their seeds and held-out batches may have been disclosed, so they are never used again.
    """

    next_round_number: Count


StorageEntry = RevealEntry | SumEntry | MeanEntry | ModelEntry | HeartbeatEntry | SlowLinksEntry
OperatorEntry = (
    SetParameters
    | SetPaused
    | SetStorageNodes
    | RegisterValidator
    | RetireValidator
    | ConfirmStakes
    | VetWorkers
    | SkipMixedBatches
    | AddData
    | WithdrawData
    | StartJob
    | AwaitJob
    | RecordSettlement
    | UpgradeProtocol
    | SetProtocolVersion
    | AbandonRound
    | SkipRounds
)
ClientEntry = ReservationEntry | CommitEntry | ReportEntry | PayoutAddressEntry | LeaveEntry
LivenessEntry = StorageStopped | ValidatorsOffline | AwaitValidators | EvaluationEntry
MembershipEntry = SetCoordinators | SetJoinGrant | RedeemJoinGrant
Entry = (
    ClientEntry | StorageEntry | SchedulerEntry | OperatorEntry | LivenessEntry | MembershipEntry
)


class Batch(msgspec.Struct, frozen=True):
    """One log position. A batch without entries only advances the pool time."""

    time_ms: Count
    entries: list[Entry]
    max_round_number: int | None = None  # that may open: a restore from the archive would skip it
    unix_time_s: int | None = None  # of the writer's wall clock; it only dates a final round
    defers_finality: bool = False  # a round that is decided awaits `StateMachine.finalize_round`
