"""A validator's resource use per round, as a file of JSON lines and as metrics."""

import contextlib
import logging
from collections.abc import Iterator
from pathlib import Path
from typing import Literal

import msgspec
from prometheus_client import CollectorRegistry, Gauge

from hearthline.pool.files import append_whole_line
from hearthline.validator.context import ValidatorContext

_logger = logging.getLogger(__name__)


def append_line(path: Path, value: msgspec.Struct) -> None:
    """Append `value` as a JSON line, if possible: a validator keeps working on a full disk."""
    try:
        append_whole_line(path, msgspec.json.encode(value))
    except OSError as error:
        _logger.warning("cannot append to %s: %s", path, error)


class Usage(msgspec.Struct, frozen=True):
    """One line of `usage.jsonl`."""

    round_number: int
    evaluation_count: float
    byte_count: int
    cpu_s: float
    replay_evaluation_count: float  # the part of `evaluation_count` that audits used
    format_version: Literal[1] = 1


class UsageRecorder:
    """Reads the counters at the model and network boundaries before and after each round."""

    def __init__(self, registry: CollectorRegistry) -> None:
        self._gauge = Gauge(
            "hearthline_validator_last_round",
            "Number and resource use of the last round that this validator served.",
            ["quantity"],
            registry=registry,
        )

    @contextlib.contextmanager
    def record_round(self, context: ValidatorContext, round_number: int) -> Iterator[None]:
        """Record the resources that the enclosed block uses."""
        threads, storage = context.threads, context.storage
        token_count, byte_count, cpu_s = (
            threads.token_count,
            storage.byte_count,
            threads.cpu_s,
        )
        replay_token_count = threads.replay_token_count
        yield
        batch_token_count = context.job.model.batch_token_count
        usage = Usage(
            round_number,
            (threads.token_count - token_count) / batch_token_count,
            storage.byte_count - byte_count,
            threads.cpu_s - cpu_s,
            (threads.replay_token_count - replay_token_count) / batch_token_count,
        )
        append_line(context.directory / "usage.jsonl", usage)
        for quantity in ("round_number", "evaluation_count", "byte_count", "cpu_s"):
            self._gauge.labels(quantity).set(getattr(usage, quantity))
