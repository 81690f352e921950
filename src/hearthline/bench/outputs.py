"""Collects one machine's output files from its data directory."""

import lzma
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

import msgspec

from hearthline.bench.events import Event, LoggedWarning, ValidatorUsage
from hearthline.bench.history import (
    MachineOutput,
    read_complete_lines,
    read_recorded_events,
    write_output,
)
from hearthline.bench.plan import MachineContext
from hearthline.local.processes import ProcessGroup
from hearthline.pool.files import write_atomically
from hearthline.service.logs import TIMINGS_LOGGER

LOGS_FILE = "logs.txt.xz"
TIMINGS_FILE = "timings.jsonl.xz"
_MAX_LOG_BYTES = 400_000  # of all processes together, before compression
_MAX_TIMING_BYTES = 8_000_000  # of one process; a coordinator logs about 1.5 MB per round
MAX_WARNINGS_PER_NODE = 10
_MAX_MESSAGE_LENGTH = 300


class _LogLine(msgspec.Struct):
    time: str
    level: str
    message: str


def write_history(
    context: MachineContext, output_directory: Path, extra_events: Iterable[Event]
) -> None:
    """Write the events that the machine's processes have recorded, and `extra_events`."""
    events = read_recorded_events(context.history_directory)
    events += [*extra_events, *_read_validator_usage(context)]
    output = MachineOutput(plan=context.plan, machine_index=context.machine_index, events=events)
    write_output(output_directory, output)


def write_log_tails(group: ProcessGroup, output_directory: Path) -> None:
    """Write the end of each process's log, and the lines of `log_timing` in a separate file."""
    tails, timings = [], []
    for name in group.names:
        messages, node_timings = _read_log(group.get_log_path(name))
        tails += [f"\n==> {name} <==\n".encode(), messages[-_MAX_LOG_BYTES // len(group.names) :]]
        timings.append(node_timings)
    write_atomically(output_directory / LOGS_FILE, lzma.compress(b"".join(tails)))
    write_atomically(output_directory / TIMINGS_FILE, lzma.compress(b"".join(timings)))


def _read_log(path: Path) -> tuple[bytes, bytes]:
    """Return the end of the log at `path` without the lines of `log_timing`, and those lines."""
    messages: list[bytes] = []
    timings: list[bytes] = []
    for line in read_tail(path, _MAX_TIMING_BYTES).splitlines(keepends=True):
        is_complete = line.startswith(b'{"time"') and line.endswith(b"}\n")
        (timings if is_complete and TIMINGS_LOGGER.encode() in line else messages).append(line)
    return b"".join(messages), b"".join(timings)


def read_last_warnings(name: str, log_path: Path) -> list[LoggedWarning]:
    """Return the last warnings and errors in the log of the process `name`."""
    warnings = []
    for data in _read_log(log_path)[0].splitlines():
        with suppress(msgspec.DecodeError, UnicodeDecodeError):  # a cut line, or other output
            line = msgspec.json.decode(data, type=_LogLine)
            if line.level not in ("debug", "info"):
                warnings.append(LoggedWarning(line.time, name, line.message[:_MAX_MESSAGE_LENGTH]))
    return warnings[-MAX_WARNINGS_PER_NODE:]


def _read_validator_usage(context: MachineContext) -> list[Event]:
    events: list[Event] = []
    for index in context.share.validators:
        path = context.data_directory / context.plan.get_validator_name(index, 1) / "usage.jsonl"
        if index < context.plan.honest_validator_count and path.exists():
            for line in msgspec.json.Decoder().decode_lines(read_complete_lines(path)):
                counters = (line["evaluation_count"], line["byte_count"], round(line["cpu_s"], 3))
                replay_count = line["replay_evaluation_count"]
                events.append(ValidatorUsage(line["round_number"], index, *counters, replay_count))
    return events


def read_tail(path: Path, byte_count: int) -> bytes:
    with path.open("a+b") as file:  # a process that was just forked has no log yet
        file.seek(max(0, file.tell() - byte_count))
        return file.read(byte_count)
