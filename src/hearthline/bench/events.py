"""The events of a run: what clients sent and received, and what machines measured.

Workers are named by index, and reference workers by negative index. Fields named `*_pool_ms` are
pool time; `start_ms`, `end_ms` and `time_ms` are the recording machine's clock.
"""

from typing import TypeVar

import msgspec

from hearthline.protocol.records import Phase, RoundHeader

# An attempt's outcome is one of these, or the error code of its refusal.
ACKNOWLEDGED = "acknowledged"
UNANSWERED = "unanswered"
NOT_TRAINED = "not_trained"


class _Event(msgspec.Struct, frozen=True, tag=True, array_like=True):
    """Events are arrays tagged with their class name."""


class CommitAttempt(_Event, frozen=True):
    """One key's commit. Every key has one in every round, even if its training was too slow."""

    round_number: int
    worker_index: int
    behavior: str
    label: str
    outcome: str
    commitment: str = ""
    is_valid: bool = True  # correctly signed
    sent_pool_ms: int = 0
    latency_ms: int = 0
    update_index: int | None = None
    retry_end_pool_ms: int | None = None  # its start, plus the time from send-by to the deadline
    start_pool_ms: int | None = None  # by the key's estimate; `sent_pool_ms` is a lower bound
    has_slot: bool = False
    # From the opening to the cutoff, less the key's own computation of the previous round's model.
    reservation_lead_ms: int = 0


class RevealAttempt(_Event, frozen=True):
    """One key's reveal. `lag_ms` and `latency_ms` count from the scheduled send."""

    round_number: int
    worker_index: int
    outcome: str
    digest: str
    is_valid: bool  # a correctly signed, well-formed update that opens the key's commitment
    is_in_burst: bool
    scheduled_pool_ms: int
    lag_ms: int
    latency_ms: int
    size: int = 0
    is_late: bool = False  # its last byte was sent after a status had shown the deadline as past
    late_pool_ms: int | None = None  # the time of that status; an outage may move the deadline
    stages_ms: dict[str, int] = {}  # this and `trace` are those of a slow or refused upload
    trace: list[str] = []
    first_node: str = ""  # the storage node at which the upload started
    sent_pool_ms: int | None = None  # a status had shown this time before the upload started
    lead_ms: int = 0  # from its start to the deadline that the reveal phase began with


class ResultRead(_Event, frozen=True):
    """One key's statement for a final round. `commitment` is None if the round has none for it."""

    round_number: int
    worker_index: int
    commitment: str | None = None
    digest: str | None = None
    zero_reason: str | None = None
    weight: int = 0
    reward: int = 0
    vested: int = 0  # of the rewards of this and earlier rounds
    forfeited: int = 0
    refunded: int = 0
    released: int = 0
    deferral_reason: str | None = None
    no_weight_reason: str | None = None
    is_vetted: bool = False
    is_screened: bool = True
    deferred_reward: int = 0


class BalanceRead(_Event, frozen=True):
    """One key's account, read after the last round."""

    worker_index: int
    vested: int
    pending: int


class StatusRead(_Event, frozen=True):
    """One coordinator's status. Of consecutive equal answers, the first and last are kept."""

    machine_index: int
    coordinator: str
    start_ms: int
    end_ms: int
    round_number: int
    phase: Phase
    model: str


class HeaderRead(_Event, frozen=True):
    """A header, read after the client knew the round to be final. `digest` is None if missing."""

    source: str
    round_number: int
    digest: str | None


class FinalRound(_Event, frozen=True):
    """A probe held the model and a reward `elapsed_ms` after `published_deadline_ms`."""

    header: RoundHeader
    published_deadline_ms: int  # the opening's reveal deadline, less what early closing saved
    elapsed_ms: int
    has_shard_test: bool = True  # `ScoringRules.min_excess` was set
    timeline_ms: dict[str, int] = {}  # `RoundDiagnostics.timeline_ms`
    evaluations_per_replay: float = 0.0  # at most
    opening_commit_deadline_ms: int = 0


class StageSeen(_Event, frozen=True):
    """A probe or a load generator first saw `stage` `elapsed_ms` after the published deadline."""

    round_number: int
    stage: str
    elapsed_ms: int


class RoundFetch(_Event, frozen=True):
    """One client's requests at the end of a round. Times count from the published deadline."""

    round_number: int
    machine_index: int
    first_home: str
    last_home: str
    start_ms: int  # its reveal had been answered
    mean_ms: int | None
    result_ms: int
    model_ms: int | None
    is_model_downloaded: bool  # instead of computed from the mean
    opening_ms: int | None = None  # of the next round
    worker_index: int | None = None  # None for a probe
    behavior: str = ""


class ReadLatency(_Event, frozen=True):
    """One probe's status reads from one coordinator during one phase."""

    round_number: int
    phase: Phase
    coordinator: str
    p99_ms: int
    max_ms: int
    failure_count: int


class ValidatorOutcome(_Event, frozen=True):
    """One validator's statement in the round's record."""

    round_number: int
    validator_index: int
    suspension_reason: str | None = msgspec.field(name="conviction")
    slashed: int
    reward: int


class ValidatorUsage(_Event, frozen=True):
    """One honest validator's own counters for a round."""

    round_number: int
    validator_index: int
    evaluation_count: float
    byte_count: int
    cpu_s: float
    replay_evaluation_count: float | None = None  # of `evaluation_count`; None in older histories


class Verification(_Event, frozen=True):
    """The outcome of recomputing a round from its public record."""

    round_number: int
    errors: list[str]
    duration_s: float = 0.0


class Recomputation(_Event, frozen=True):
    """Recorded measurements compared with an honest recomputation."""

    round_number: int
    update_count: int
    max_tolerance_ratio: float  # the largest difference, as a share of its tolerance
    errors: list[str]


class FaultInjected(_Event, frozen=True):
    """An action of the scenario began."""

    round_number: int
    action: str
    node: str
    injected_pool_ms: int
    affected_nodes: list[str] = []  # `node`, or all of a site, of a cut or of a rolling restart


class CopiesChecked(_Event, frozen=True):
    """After a round, and while the pool ran, the blobs up to `last_round` were checked."""

    round_number: int
    last_round: int


class NodesReported(_Event, frozen=True):
    """The nodes that one coordinator reports as faulty, after each change."""

    coordinator: str
    source: str  # "metrics", or "status" for the status and alerts, which the dashboard shows too
    time_ms: int
    texts: dict[str, str]  # the field, message or metric, by node


class Failure(_Event, frozen=True):
    """A process or machine of the run ended unexpectedly."""

    message: str


class LoggedWarning(_Event, frozen=True):
    """One of the last warnings or errors in a node's log."""

    time: str
    node: str
    message: str


class MachineSample(_Event, frozen=True):
    """A whole machine's load since its previous sample."""

    machine_index: int
    round_number: int
    deadline_offset_s: int  # relative to the round's reveal deadline
    duration_ms: int
    cpu_percent: int
    sent_kib: int
    received_kib: int
    role_cpu_ms: dict[str, int]
    disk_busy_ms: int = 0  # of the busiest disk; only Linux and FreeBSD report it
    steal_percent: int = 0  # the part of `cpu_percent` that a hypervisor withheld
    available_mib: int = 0  # of memory


class ServerSample(_Event, frozen=True):
    """A coordinator's or storage node's load since its previous sample."""

    round_number: int
    node: str
    deadline_offset_s: int
    duration_ms: int
    loop_cpu_ms: int
    connection_counts: dict[str, int]  # accepted, by port and by the route of their first request


class RoleUsage(_Event, frozen=True):
    """Resources that the processes of one role used on one machine."""

    machine_index: int
    role: str
    process_count: int
    cpu_s: float
    peak_rss_bytes: int  # of the largest process


Event = (
    CommitAttempt
    | RevealAttempt
    | ResultRead
    | BalanceRead
    | StatusRead
    | HeaderRead
    | FinalRound
    | StageSeen
    | RoundFetch
    | ReadLatency
    | ValidatorOutcome
    | ValidatorUsage
    | Verification
    | Recomputation
    | FaultInjected
    | CopiesChecked
    | NodesReported
    | Failure
    | LoggedWarning
    | MachineSample
    | ServerSample
    | RoleUsage
)
EventT = TypeVar("EventT", bound=_Event)
