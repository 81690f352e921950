"""Open tasks, validators' feeds, and each validator's statistics in one round."""

import itertools
from abc import ABC, abstractmethod
from collections.abc import Iterable, Iterator, Set
from dataclasses import dataclass, field
from enum import Enum, auto

from hearthline.protocol.committees.costs import CostModel
from hearthline.protocol.committees.entries import ReportEntry, SumEntry
from hearthline.protocol.committees.messages import Report, SumClaim
from hearthline.protocol.committees.tasks import Event, TaskClosed
from hearthline.protocol.crypto import Signed
from hearthline.protocol.errors import ErrorCode, Refusal
from hearthline.protocol.genesis import ModelSpec
from hearthline.protocol.records import RoundOpening


class Penalty(Enum):
    """What a wrong answer costs."""

    NONE = auto()  # a model pass on weights that workers choose, where rounding has no bound
    PAY = auto()  # a model pass on the published model: the round's pay, and later row checks
    STAKE = auto()  # an exact function of signed inputs: suspension and slashing


@dataclass(slots=True)
class ValidatorStatistics:
    """What one validator has done in the round."""

    last_answer_ms: int | None = None
    missed_count: int = 0
    dispute_count: int = 0
    token_count: int = 0
    announced_count: int = 0  # replays of the round's own shards, which precede other audits
    suspension_reason: str | None = None
    is_slashable: bool = False
    answers: list[tuple["OpenTask", ReportEntry | SumEntry]] = field(default_factory=list)


class TaskRegistry:
    """Routes tasks to validators and answers to tasks. A validator is its index in `keys`."""

    def __init__(self, spec: ModelSpec, opening: RoundOpening) -> None:
        self.spec = spec
        self.opening = opening
        self.parameters = opening.parameters
        self.costs = CostModel(spec, opening.parameters)
        self.keys = keys = opening.validators
        self.indexes = {key: index for index, key in enumerate(keys)}
        self.feeds: list[list[Event]] = [[] for _ in keys]
        self.notified: set[int] = set()
        self.statistics = [ValidatorStatistics() for _ in keys]
        self.suspended: frozenset[int] = frozenset()
        self.penalized: frozenset[int] = frozenset()  # suspended, or without the round's pay
        self.suspension_limit = len(keys)  # lowered once a new attempt is no longer possible
        self.unresponsive: set[int] = set()  # missed a grace period, and have not answered since
        self.offline: set[int] = set()  # `unresponsive` too, but without having had a grace period
        self.avoided: set[int] = set()  # by `AvoidValidators`, and have not answered since
        self.open_tasks: dict[int, OpenTask] = {}
        self.closed_ms: dict[OpenTask, int] = {}
        self.closed_assignees: dict[int, tuple[int, ...]] = {}  # by task ID
        # Time since the round opened, without log outages, during which nobody can answer.
        self.clock_ms = 0
        self.last_answer_ms = 0
        self.task_count = 0

    def publish_event(self, validators: Iterable[int], event: Event) -> None:
        """Append `event` to the feed of each of `validators`."""
        for validator in validators:
            self.feeds[validator].append(event)
            self.notified.add(validator)

    def add_task(self, task: "OpenTask") -> int:
        """Register `task` and return its ID."""
        self.open_tasks[self.task_count] = task
        self.task_count += 1
        return self.task_count - 1

    def list_silent_validators(self) -> list[int]:
        """Return the validators that have answered no task of the round."""
        return [index for index, item in enumerate(self.statistics) if item.last_answer_ms is None]

    def set_offline_validators(self, validators: Iterable[int]) -> None:
        """Replace `offline` by those of `validators` that are silent."""
        self.unresponsive -= self.offline
        self.offline = set(validators).intersection(self.list_silent_validators())
        self.unresponsive |= self.offline

    def suspend_validator(self, validator: int, reason: str, *, is_slashable: bool) -> None:
        """Suspend `validator` for the round. The first of its gravest reasons is recorded."""
        statistics = self.statistics[validator]
        if len(self.suspended | {validator}) > self.suspension_limit:
            return
        if validator not in self.suspended or is_slashable > statistics.is_slashable:
            statistics.suspension_reason, statistics.is_slashable = reason, is_slashable
            self.suspended |= {validator}
            self.penalized |= {validator}

    def forfeit_pay(self, validator: int, reason: str) -> None:
        """Take the round's pay of `validator`. Its answers still count, but not its row checks."""
        if validator not in self.penalized:
            self.statistics[validator].suspension_reason = reason
            self.penalized |= {validator}

    def clear_suspensions(self) -> None:
        """Discard every penalty."""
        self.suspended = self.penalized = frozenset()
        for statistics in self.statistics:
            statistics.suspension_reason, statistics.is_slashable = None, False

    def check_answer(self, message: Signed[Report] | Signed[SumClaim]) -> Refusal | None:
        """Return why `message` does not answer an open task, if it does not."""
        task_id = message.body.task_id
        validator, task = self.indexes.get(message.key), self.open_tasks.get(task_id)
        # Only an assignee learns that a task has closed: the time shows a sampled shard's length.
        if validator in self.closed_assignees.get(task_id, ()):
            return Refusal(ErrorCode.TASK_CLOSED, f"task {task_id} is closed")
        if task is None or validator is None or validator not in task.assigned_ms:
            return Refusal(ErrorCode.NOT_ASSIGNED, f"task {task_id} is not assigned to this key")
        if validator in task.answered_ms:
            return Refusal(ErrorCode.ALREADY_REPORTED, f"this key already answered task {task_id}")
        if validator in self.suspended:
            return Refusal(ErrorCode.NOT_ASSIGNED, "this key is suspended for the round")
        if not task.is_answer_valid(validator, message.body):
            return Refusal(
                ErrorCode.MALFORMED,
                f"the answer's type, input digest, size or range differs from task {task_id}, "
                "or a value exceeds 2^53 in magnitude",
            )
        return None

    def process_answer(self, entry: ReportEntry | SumEntry) -> None:
        """Deliver an answer that `check_answer` passed."""
        validator = self.indexes[entry.message.key]
        task, statistics = self.open_tasks[entry.message.body.task_id], self.statistics[validator]
        task.answered_ms[validator] = statistics.last_answer_ms = self.clock_ms
        self.last_answer_ms, task.is_changed = self.clock_ms, True
        statistics.answers.append((task, entry))
        self.unresponsive.discard(validator)
        self.offline.discard(validator)
        self.avoided.discard(validator)
        if isinstance(entry, ReportEntry):
            statistics.token_count = max(statistics.token_count, entry.message.body.token_count)
        task.add_answer(validator, entry)


class OpenTask(ABC):
    """A task whose assignees are the unsuspended validators of a prefix of `order`."""

    def __init__(self, registry: TaskRegistry, order: Iterator[int]) -> None:
        self.registry = registry
        self.task_id = registry.add_task(self)
        self.draw_count = 0
        self.is_changed = True  # by an answer or the scheduler; whoever polls the task resets it
        self.assigned_ms: dict[int, int] = {}
        self.answered_ms: dict[int, int] = {}
        self._order = order

    @property
    def is_open(self) -> bool:
        """Whether the task accepts answers."""
        return self.task_id in self.registry.open_tasks

    @property
    def awaited(self) -> set[int]:
        """The unsuspended assignees that have not answered."""
        unanswered = self.assigned_ms.keys() - self.answered_ms.keys()
        return unanswered.difference(self.registry.suspended)

    def extend_draws(self, draw_count: int) -> None:
        """Draw validators until `draw_count` have been drawn in all, or none is left."""
        count = min(draw_count, len(self.registry.keys)) - self.draw_count
        for validator in itertools.islice(self._order, max(0, count)):
            self.draw_count += 1
            self.assign_validator(validator)

    def assign_validator(self, validator: int) -> None:
        """Assign the task to the drawn `validator`, unless it is suspended."""
        if validator not in self.registry.suspended:
            self.assigned_ms[validator] = self.registry.clock_ms
            self.publish_assignment(validator)

    def draw_missing(self, max_draw_count: int) -> None:
        """Draw validators while even the answers of all awaited assignees would not suffice."""
        previous_count = -1
        while previous_count < self.draw_count and (count := self.count_missing(frozenset())):
            previous_count = self.draw_count
            self.extend_draws(min(max_draw_count, self.draw_count + count))

    def close_task(self) -> None:
        """Stop accepting answers, and tell the assignees that have not answered."""
        if self.registry.open_tasks.pop(self.task_id, None) is not None:
            self.registry.closed_ms[self] = self.registry.clock_ms
            self.registry.closed_assignees[self.task_id] = tuple(self.assigned_ms)
            unanswered = self.assigned_ms.keys() - self.answered_ms.keys()
            self.registry.publish_event(unanswered, TaskClosed(self.task_id))

    @abstractmethod
    def count_missing(self, absent: Set[int]) -> int:
        """Return how many more assignees the task needs if the awaited `absent` never answer."""

    @abstractmethod
    def publish_assignment(self, validator: int) -> None:
        """Append the task's events to the feed of the new assignee `validator`."""

    @abstractmethod
    def is_answer_valid(self, validator: int, answer: Report | SumClaim) -> bool:
        """Return whether `answer` has the type, input digest and shape that the task asks for."""

    @abstractmethod
    def add_answer(self, validator: int, entry: ReportEntry | SumEntry) -> None:
        """Record an answer that `is_answer_valid` passed."""
