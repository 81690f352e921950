"""Structured logs: one JSON object per line on standard error."""

import json
import logging
import os
from datetime import UTC, datetime

# Shows in which stage a task spent its time. It is off because it logs a line for every task. Set
# it to find what delays a round, as `hearthline bench` does (journal/scoring-tail.md).
TIMINGS_VARIABLE = "HEARTHLINE_LOG_TIMINGS"
TIMINGS_LOGGER = "hearthline.timings"

_STANDARD_ATTRIBUTES = {*vars(logging.makeLogRecord({})), "message", "asctime"}


class JsonFormatter(logging.Formatter):
    """Formats a record, including its `extra` fields, as one line of JSON."""

    def __init__(self, role: str) -> None:
        super().__init__()
        self._role = role

    def format(self, record: logging.LogRecord) -> str:
        fields = {
            "time": datetime.fromtimestamp(record.created, UTC).isoformat(timespec="milliseconds"),
            "level": record.levelname.lower(),
            "role": self._role,
            "logger": record.name,
            "message": record.getMessage(),
        }
        for name, value in vars(record).items():
            if name not in _STANDARD_ATTRIBUTES:
                fields[name] = value
        if record.exc_info:
            fields["exception"] = self.formatException(record.exc_info)
        return json.dumps(fields, default=str)


def configure_logging(role: str) -> None:
    """Send this process's log records at or above INFO to standard error as JSON lines."""
    handler = logging.StreamHandler()
    handler.setFormatter(JsonFormatter(role))
    logging.basicConfig(level=logging.INFO, handlers=[handler], force=True)


def are_timings_logged() -> bool:
    """Return whether `log_timing` has an effect."""
    return TIMINGS_VARIABLE in os.environ


def log_timing(round_number: int, kind: str, times_ms: dict[str, int], **details: object) -> None:
    """Log the pool times of the stages of one task, for `benchmarks/task_timings.py`."""
    if are_timings_logged():
        fields = {"round_number": round_number, "times_ms": times_ms, **details}
        logging.getLogger(TIMINGS_LOGGER).info(kind, extra=fields)
