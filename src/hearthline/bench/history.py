"""The recorded history of a run: what clients sent and received, and what machines measured.

Workers are named by index, and reference workers by negative index. Fields named `*_pool_ms` are
pool time; `start_ms`, `end_ms` and `time_ms` are the recording machine's clock.
"""

import lzma
import time
import uuid
from collections.abc import Iterable
from pathlib import Path
from typing import Literal, TypeVar

import msgspec

from hearthline.bench.plan import MachineContext, RunPlan
from hearthline.pool.files import write_atomically
from hearthline.protocol.errors import HearthlineError
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.records import Phase, RoundHeader

OUTPUT_FILE = "history.json.xz"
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


class ResultRead(_Event, frozen=True):
    """One key's result in a final round. `commitment` is None if the round has none for it."""

    round_number: int
    worker_index: int
    commitment: str | None = None
    digest: str | None = None
    is_reveal_matching: bool = False  # the recorded reveal opens the recorded commitment
    scorer_count: int = 0
    zero_reason: str | None = None
    weight: int = 0
    reward: int = 0


class BalanceRead(_Event, frozen=True):
    """One key's total earnings, read after the last round."""

    worker_index: int
    earned: int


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
    """A probe held the model and a reward `elapsed_ms` after the reveal deadline."""

    header: RoundHeader
    parameters: Parameters
    validator_count: int
    elapsed_ms: int


class RoundFetch(_Event, frozen=True):
    """Time from the reveal deadline until one key held its result, the model and the opening."""

    round_number: int
    result_ms: int
    model_ms: int | None
    opening_ms: int | None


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
    conviction: str | None
    slashed: int
    reward: int


class ValidatorUsage(_Event, frozen=True):
    """One honest validator's own counters for a round."""

    round_number: int
    validator_index: int
    evaluation_count: float
    byte_count: int
    cpu_s: float


class Verification(_Event, frozen=True):
    """The outcome of recomputing a round from its public record."""

    round_number: int
    errors: list[str]


class Recomputation(_Event, frozen=True):
    """Recorded measurements compared with an honest recomputation."""

    round_number: int
    update_count: int
    max_tolerance_ratio: float  # the largest difference, as a share of its tolerance
    errors: list[str]


class FaultInjected(_Event, frozen=True):
    """A node was killed or paused."""

    round_number: int
    action: str
    node: str
    injected_pool_ms: int


class Failure(_Event, frozen=True):
    """A process or machine of the run ended unexpectedly."""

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
    | RoundFetch
    | ReadLatency
    | ValidatorOutcome
    | ValidatorUsage
    | Verification
    | Recomputation
    | FaultInjected
    | Failure
    | MachineSample
    | RoleUsage
)
EventT = TypeVar("EventT", bound=_Event)


class MachineOutput(msgspec.Struct, frozen=True, kw_only=True):
    """The content of one machine's output file."""

    format_version: Literal[1] = 1
    plan: RunPlan
    machine_index: int
    events: list[Event]


class History:
    """The events of all machines, indexed by type and round."""

    def __init__(self, plan: RunPlan, events: Iterable[Event]) -> None:
        self.plan = plan
        self.events = list(events)
        self._index: dict[tuple[type, int | None], list[Event]] = {}
        for event in self.events:
            for round_number in {None, getattr(event, "round_number", None)}:
                self._index.setdefault((type(event), round_number), []).append(event)
        finals = {final.header.round_number: final for final in self.select_events(FinalRound)}
        self.final_rounds = dict(sorted(finals.items()))

    def select_events(self, kind: type[EventT], round_number: int | None = None) -> list[EventT]:
        """Return the events of type `kind`, in one round or in all."""
        events = self._index.get((kind, round_number), [])
        return [event for event in events if isinstance(event, kind)]


class Recorder:
    """Appends one process's events to its own file in the machine's data directory."""

    def __init__(self, context: MachineContext) -> None:
        self._clock_offset_s = context.clock_offset_s
        context.history_directory.mkdir(parents=True, exist_ok=True)
        self._path = context.history_directory / f"{uuid.uuid4().hex}.jsonl"

    def get_time_ms(self) -> int:
        """Return the machine's wall clock, unaffected by steps after the machine started."""
        return int((time.monotonic() + self._clock_offset_s) * 1000)

    def record_event(self, event: Event) -> None:
        """Append `event`."""
        with self._path.open("ab") as file:
            file.write(msgspec.json.encode(event) + b"\n")


def shorten_digest(digest: str) -> str:
    """Return the 48-bit prefix that the history stores of a digest."""
    return digest[:12]


def read_complete_lines(path: Path) -> bytes:
    """Return the lines of `path` without the torn or zero-filled tail that a power loss leaves."""
    return path.read_bytes().partition(b"\0")[0].rpartition(b"\n")[0]


def read_recorded_events(history_directory: Path) -> list[Event]:
    """Return the events of every recorder of one machine."""
    decoder: msgspec.json.Decoder[Event] = msgspec.json.Decoder(Event)
    paths = sorted(history_directory.glob("*.jsonl"))
    return [event for path in paths for event in decoder.decode_lines(read_complete_lines(path))]


def write_output(output_directory: Path, output: MachineOutput) -> None:
    """Write one machine's output file."""
    output.events.sort(key=lambda event: type(event).__name__)  # compresses better
    write_atomically(output_directory / OUTPUT_FILE, lzma.compress(msgspec.json.encode(output)))


def _read_output(path: Path) -> MachineOutput:
    try:
        return msgspec.json.decode(lzma.decompress(path.read_bytes()), type=MachineOutput)
    except (OSError, lzma.LZMAError, msgspec.DecodeError) as error:
        raise HearthlineError(f"cannot read {path}: {error}") from error


def read_history(directories: Iterable[Path]) -> History:
    """Merge every output file below `directories`. A machine without one is a failure."""
    paths = sorted({path for directory in directories for path in directory.rglob(OUTPUT_FILE)})
    outputs = [_read_output(path) for path in paths]
    run_count = len({output.plan.run_id for output in outputs})
    if run_count != 1:
        raise HearthlineError(f"found {OUTPUT_FILE} files of {run_count} runs, expected 1")
    plan = outputs[0].plan
    by_machine = {output.machine_index: output.events for output in outputs}
    events: list[Event] = []
    for index in range(len(plan.machines)):
        events += by_machine.get(index, [Failure(f"machine {index} has no output")])
    return History(plan, events)
