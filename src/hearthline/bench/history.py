"""Records events, and merges the output files of all machines into one history."""

import lzma
import time
import uuid
from collections.abc import Iterable
from pathlib import Path
from typing import Literal

import msgspec

from hearthline.bench.events import (
    Event,
    EventT,
    Failure,
    FinalRound,
)
from hearthline.bench.plan import MachineContext, RunPlan
from hearthline.pool.files import write_atomically
from hearthline.protocol.errors import HearthlineError

OUTPUT_FILE = "history.json.xz"


class MachineOutput(msgspec.Struct, frozen=True, kw_only=True):
    """The content of one machine's output file."""

    format_version: Literal[3] = 3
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
