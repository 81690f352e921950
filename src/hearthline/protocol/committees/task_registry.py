"""Open tasks, validators' feeds, and each validator's conduct in one round."""

from collections.abc import Callable, Container, Iterable
from dataclasses import dataclass, field

import numpy as np
from numpy.typing import NDArray

from hearthline.protocol.committees.tasks import Event, TaskClosed
from hearthline.protocol.crypto import PublicKey, Seed, Signed
from hearthline.protocol.entries import SumEntry
from hearthline.protocol.errors import ErrorCode, Refusal
from hearthline.protocol.messages import Report, SumClaim, decode_rows
from hearthline.protocol.sampling import compute_shuffle

Rows = NDArray[np.int64]


@dataclass(slots=True)
class Conduct:
    """What one validator has done in the round."""

    has_responded: bool = False
    valid_report_count: int = 0
    pay_units: int = 0
    missed_seat_count: int = 0
    dispute_count: int = 0
    token_count: int = 0
    conviction: str | None = None
    is_error_gross: bool = False


@dataclass(slots=True, kw_only=True)
class _OpenTask:
    seats: set[int] = field(default_factory=set)
    answered: set[int] = field(default_factory=set)


@dataclass(slots=True)
class OpenReportTask(_OpenTask):
    """A task that is answered by a report of `shape` (rows, values per row)."""

    shape: tuple[int, int]
    handle_report: Callable[[int, Rows], None]


@dataclass(slots=True)
class OpenSumTask(_OpenTask):
    """A task that is answered by an uploaded sum."""

    divisor: int
    handle_sum: Callable[[int, SumEntry], None]


class TaskRegistry:
    """Routes tasks to validators and answers to tasks. A validator is its index in `keys`."""

    def __init__(self, keys: tuple[PublicKey, ...], seed: Seed) -> None:
        self.keys = keys
        self.indexes = {key: index for index, key in enumerate(keys)}
        self.feeds: list[list[Event]] = [[] for _ in keys]
        self.notified: set[int] = set()
        self.conduct = [Conduct() for _ in keys]
        self.suspended: set[int] = set()
        # Time since the round opened, without log outages, which are not validators' silence.
        self.clock_ms = 0
        self._tasks: dict[int, OpenReportTask | OpenSumTask] = {}
        self._task_count = 0
        self._draw_order = compute_shuffle(seed, len(keys), "spares")
        self._draw_cursor = 0

    def publish_event(self, validators: Iterable[int], event: Event) -> None:
        """Append `event` to the feed of each of `validators`."""
        for validator in validators:
            self.feeds[validator].append(event)
            self.notified.add(validator)

    def open_task(self, task: OpenReportTask | OpenSumTask) -> int:
        """Register `task` and return its ID."""
        self._tasks[self._task_count] = task
        self._task_count += 1
        return self._task_count - 1

    def assign_task(self, task_id: int, validators: list[int], *events: Event) -> None:
        """Seat `validators` in the open task `task_id` and send them `events`."""
        self._tasks[task_id].seats.update(validators)
        for event in events:
            self.publish_event(validators, event)

    def close_task(self, task_id: int) -> None:
        """Stop accepting answers to `task_id`, and tell the seats that have not answered."""
        if task := self._tasks.pop(task_id, None):
            self.publish_event(task.seats - task.answered, TaskClosed(task_id))

    def start_attempt(self) -> None:
        """Close every task and discard all convictions and pay."""
        for task_id in list(self._tasks):
            self.close_task(task_id)
        self.conduct = [Conduct() for _ in self.keys]
        self.suspended.clear()

    def draw_validators(
        self, count: int, excluded: Container[int] = (), *, only_responsive: bool = False
    ) -> list[int]:
        """Draw up to `count` unsuspended validators in rotation, which spreads the load evenly."""
        drawn: list[int] = []
        for _ in self._draw_order:
            if len(drawn) >= count:
                break
            validator = self._draw_order[self._draw_cursor]
            self._draw_cursor = (self._draw_cursor + 1) % len(self._draw_order)
            is_eligible = self.conduct[validator].has_responded or not only_responsive
            if is_eligible and validator not in self.suspended and validator not in excluded:
                drawn.append(validator)
        return drawn

    def draw_spares(self, count: int, excluded: Iterable[int] = ()) -> list[int]:
        """Draw up to `count` validators, preferring those that have answered in this round.

        Votes must not use this: colluders that answer first would fill their seats.
        """
        excluded = set(excluded)
        drawn = self.draw_validators(count, excluded, only_responsive=True)
        return drawn + self.draw_validators(count - len(drawn), excluded.union(drawn))

    def credit_report(self, validator: int, pay_units: int = 1) -> None:
        """Count one valid report of `validator`."""
        self.conduct[validator].valid_report_count += 1
        self.conduct[validator].pay_units += pay_units

    def suspend_validator(self, validator: int, reason: str, *, is_error_gross: bool) -> None:
        """Suspend `validator` for the round; a gross error is also slashed at finality."""
        conduct = self.conduct[validator]
        if not conduct.is_error_gross:
            conduct.conviction, conduct.is_error_gross = reason, is_error_gross
        self.suspended.add(validator)

    def check_answer(self, message: Signed[Report] | Signed[SumClaim]) -> Refusal | None:
        """Return why `message` does not answer an open task, if it does not."""
        body, task_id = message.body, message.body.task_id
        validator, task = self.indexes.get(message.key), self._tasks.get(task_id)
        if task is None and task_id < self._task_count:
            return Refusal(ErrorCode.TASK_CLOSED, f"task {task_id} is closed")
        if task is None or validator not in task.seats:
            return Refusal(ErrorCode.NOT_ASSIGNED, f"this key has no seat in task {task_id}")
        if validator in task.answered:
            return Refusal(ErrorCode.ALREADY_REPORTED, f"this key already answered task {task_id}")
        if validator in self.suspended:
            return Refusal(ErrorCode.NOT_ASSIGNED, "this key is suspended for the round")
        if isinstance(body, SumClaim):
            is_valid = isinstance(task, OpenSumTask) and body.divisor == task.divisor
        else:
            is_valid = (
                isinstance(task, OpenReportTask)
                and decode_rows(body.values, task.shape) is not None
            )
        if not is_valid:
            return Refusal(
                ErrorCode.MALFORMED,
                "the answer's type, size or divisor differs from the task's, "
                "or a value exceeds 2^53 in magnitude",
            )
        return None

    def process_report(self, message: Signed[Report]) -> None:
        """Deliver a report that `check_answer` passed."""
        validator, task = self._record_answer(message.key, message.body.task_id)
        assert isinstance(task, OpenReportTask)
        conduct = self.conduct[validator]
        conduct.token_count = max(conduct.token_count, message.body.token_count)
        rows = decode_rows(message.body.values, task.shape)
        assert rows is not None
        task.handle_report(validator, rows)

    def process_sum(self, entry: SumEntry) -> None:
        """Deliver a sum whose claim `check_answer` passed."""
        validator, task = self._record_answer(entry.message.key, entry.message.body.task_id)
        assert isinstance(task, OpenSumTask)
        task.handle_sum(validator, entry)

    def _record_answer(self, key: PublicKey, task_id: int) -> tuple[int, _OpenTask]:
        validator, task = self.indexes[key], self._tasks[task_id]
        task.answered.add(validator)
        self.conduct[validator].has_responded = True
        return validator, task
