"""Sum tasks. Storage's secret checksum decides them, so any one validator may compute a sum."""

from collections import Counter
from collections.abc import Iterator, Sequence, Set
from typing import NamedTuple

from hearthline.protocol.arithmetic.merge import combine_checksums
from hearthline.protocol.committees.entries import ReportEntry, SumEntry
from hearthline.protocol.committees.messages import Report, SumClaim
from hearthline.protocol.committees.registry import OpenTask, TaskRegistry
from hearthline.protocol.committees.subjects import build_claim, compute_sum_subject
from hearthline.protocol.committees.tasks import SumInput, SumTask


class FileTerm(NamedTuple):
    """An update or a gradient, with the checksum of its values."""

    source: SumInput
    checksum: int

    def build_input(self) -> SumInput:
        """Return the task's input."""
        return self.source


class SumTerm(NamedTuple):
    """A finished sum, or one of its parts."""

    source: "Sum"
    part_index: int | None = None

    @property
    def checksum(self) -> int:
        """The checksum of the term's values."""
        entry = self.source.entry
        assert entry is not None
        return entry.checksum if self.part_index is None else entry.part_checksums[self.part_index]

    def build_input(self) -> SumInput:
        """Return the task's input, which names the sum's current holders."""
        entry, layout = self.source.entry, self.source.layout
        assert entry is not None
        if self.part_index is None:
            return SumInput(entry.blob, layout.start, layout.value_count)
        start = self.part_index * layout.part_length
        count = min(layout.part_length, layout.value_count - start)
        return SumInput(entry.blob, layout.start + start, count, part=entry.parts[self.part_index])


class SumLayout(NamedTuple):
    """The fields of `SumTask` that describe its output."""

    start: int
    value_count: int
    part_length: int = 0
    divisor: int = 0


class SumAssigner:
    """Spreads sums evenly over the validators that are known to answer."""

    def __init__(self, registry: TaskRegistry) -> None:
        self.registry = registry
        self._holder_counts: Counter[int] = Counter()
        self._cursor = 0

    def iterate_validators(self, holders: Sequence[int]) -> Iterator[int]:
        """Yield `holders`, which have the inputs already, then responsive validators, then all."""
        registry, drawn = self.registry, set(holders)
        for holder in sorted(holders, key=self._holder_counts.__getitem__):
            self._holder_counts[holder] += 1
            yield holder
        for must_be_responsive in (True, False):
            start = self._cursor
            for offset in range(len(registry.keys)):
                validator = (start + offset) % len(registry.keys)
                if validator not in drawn and self._is_responsive(validator) >= must_be_responsive:
                    drawn.add(validator)
                    self._cursor = validator + 1
                    yield validator

    def _is_responsive(self, validator: int) -> bool:
        registry = self.registry
        is_excluded = validator in registry.unresponsive or validator in registry.suspended
        return registry.statistics[validator].last_answer_ms is not None and not is_excluded


class Sum(OpenTask):
    """Closes on the first upload whose checksum is the weighted sum of its terms' checksums."""

    def __init__(
        self,
        assigner: SumAssigner,
        terms: Sequence[FileTerm | SumTerm],
        layout: SumLayout,
        holders: Sequence[int] = (),
        assignee_count: int = 1,
    ) -> None:
        self.terms = terms
        self.layout = layout
        self.holders = holders
        self.entry: SumEntry | None = None  # stays set while a lost result is recomputed
        self.entry_ms = 0
        self._assigner = assigner
        self._assignee_count = assignee_count
        self.open_task()
        self._checksum = combine_checksums(
            (term.checksum, item.weight) for term, item in zip(terms, self.task.inputs, strict=True)
        )

    def open_task(self) -> None:
        """Open the task under a new ID."""
        assigner = self._assigner
        super().__init__(assigner.registry, assigner.iterate_validators(self.holders))
        self._build_task()
        self.extend_draws(self._assignee_count)
        self.draw_missing(len(self.registry.keys))

    def refresh_inputs(self) -> None:
        """Publish the task again if one of its inputs has been recomputed."""
        previous = self.task
        self._build_task()
        if self.task != previous:
            self.registry.publish_event(self.awaited, self.task)

    def count_missing(self, absent: Set[int]) -> int:
        """One assignee suffices."""
        return 0 if self.awaited - absent else 1

    def publish_assignment(self, validator: int) -> None:
        """Publish the task with its current inputs."""
        self.registry.publish_event([validator], self.task)

    def is_answer_valid(self, validator: int, answer: Report | SumClaim) -> bool:
        """Accept a claim that repeats the task's fields."""
        return isinstance(answer, SumClaim) and answer == build_claim(
            self.registry.spec,
            answer.round_number,
            self.task,
            self._subject,
            answer.digest,
            answer.size,
        )

    def add_answer(self, validator: int, entry: ReportEntry | SumEntry) -> None:
        """Close the task, or suspend the author of a wrong sum."""
        assert isinstance(entry, SumEntry)
        if entry.checksum == self._checksum:
            self.entry, self.entry_ms = entry, self.registry.clock_ms
            self.close_task()
            return
        reason = f"uploaded a sum with a wrong checksum for task {self.task_id}"
        self.registry.suspend_validator(validator, reason, is_slashable=True)
        self.draw_missing(len(self.registry.keys))

    def _build_task(self) -> None:
        inputs = tuple(term.build_input() for term in self.terms)
        self.task = SumTask(self.task_id, inputs, *self.layout)
        self._subject = compute_sum_subject(self.task)
