"""Sum tasks. Storage's secret checksum decides them, so any one validator may compute a sum."""

import bisect
import itertools
from collections import Counter, defaultdict
from collections.abc import Callable, Container, Iterable, Iterator, Sequence, Set
from dataclasses import dataclass, field
from typing import NamedTuple

import msgspec

from hearthline.protocol.arithmetic.merge import combine_checksums
from hearthline.protocol.committees.context import RevealedUpdate
from hearthline.protocol.committees.draws import Draws
from hearthline.protocol.committees.entries import ReportEntry, SumEntry
from hearthline.protocol.committees.input_digests import build_claim, compute_sum_input_digest
from hearthline.protocol.committees.messages import Report, SumClaim
from hearthline.protocol.committees.registry import OpenTask, TaskRegistry
from hearthline.protocol.committees.tasks import SumInput, SumInputAnnounced, SumTask

LARGE_UPDATE_SIZE = 2**23  # from which a further assignee costs more time than a replacement
MIN_BUNDLE_LENGTH = 4  # updates; the sum of fewer has about as many bytes as they do
MAX_SPLIT_COUNT = 6  # each further sum is another vector for the range sums to read


class FileTerm(msgspec.Struct, frozen=True, gc=False):
    """An update or a gradient, with the checksum of its values."""

    source: SumInput
    checksum: int

    def build_input(self) -> SumInput:
        """Return the task's input."""
        return self.source


def build_update_term(update: RevealedUpdate, value_count: int, weight: int) -> FileTerm:
    """Return `update` times `weight`."""
    source = SumInput(update.blob, 0, value_count, weight, update.shard.sequence_count)
    return FileTerm(source, update.checksum)


class SumTerm(msgspec.Struct, frozen=True):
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


@dataclass(slots=True, eq=False)
class Cohort:
    """Sums of one kind and wave, among which a slow one stands out."""

    open_count: int = 0  # of those that have their terms
    latencies_ms: list[int] = field(default_factory=list)  # of the finished ones, sorted


class SumAssigner:
    """Spreads sums evenly over the validators that are known to answer."""

    def __init__(self, registry: TaskRegistry, draws: Draws) -> None:
        self.registry = registry
        self.finished: list[Sum] = []  # since the attempt last advanced
        self.stored: dict[str, list[Sum]] = defaultdict(list)  # by storage node
        self.sum_indexes = itertools.count()
        self.progress_ms = 0  # when a sum last got its terms or its result
        # Consecutive validators share a task, so colluders must not be able to choose the order.
        self._order = draws.sum_order
        self._balances: Counter[int] = Counter()  # uploaded minus missed sums
        self._cursor = 0
        is_large = registry.costs.update_size >= LARGE_UPDATE_SIZE
        # The reliable assignees of a sum that the round waits for, and those that a range sum gets
        # after the deadline. With 15% that never answer, one of 51 ranges has only such assignees
        # in 2.5% of rounds.
        self.standby_count, self.range_assignee_count = (1, 2) if is_large else (2, 4)
        self._reissue_times_ms: set[int] = set()

    def record_reissue(self) -> int:
        """Return the `reissue_number` of a finished sum that is opened again now."""
        self._reissue_times_ms.add(self.registry.clock_ms)
        return len(self._reissue_times_ms)

    def is_reliable(self, validator: int) -> bool:
        """Return whether `validator` answers, and has missed no more sums than it uploaded."""
        has_answered = self.registry.statistics[validator].last_answer_ms is not None
        return has_answered and not self.has_failed(validator)

    def has_failed(self, validator: int) -> bool:
        """Return whether `validator` is excluded, or has missed a report or too many sums."""
        registry = self.registry
        if validator in registry.unresponsive or validator in registry.suspended:
            return True
        if validator in registry.avoided:
            return True
        statistics = registry.statistics[validator]
        is_absent = statistics.last_answer_ms is None and statistics.missed_count > 0
        return is_absent or self._balances[validator] < 0

    def iterate_validators(self, first: int | None) -> Iterator[int]:
        """Yield `first`, then the reliable validators, then all others."""
        drawn = set() if first is None else {first}
        yield from tuple(drawn)
        for is_suitable in (self.is_reliable, lambda _: True):
            while (validator := self._find_next(drawn, is_suitable)) is not None:
                drawn.add(validator)
                yield validator

    def choose_downloader(self, excluded: Container[int]) -> int | None:
        """Return the next validator outside `excluded` that has not failed, if there is one."""
        if (validator := self._find_next(excluded, self.is_reliable)) is not None:
            return validator
        return self._find_next(excluded, lambda item: not self.has_failed(item))

    def record_result(self, task: "Sum", author: int, holders: Sequence[str]) -> None:
        """Note that `author` finished `task`, which its earlier assignees have therefore missed."""
        self.finished.append(task)
        self.progress_ms = self.registry.clock_ms
        for name in holders:
            self.stored[name].append(task)
        self._balances[author] += 1
        for validator in task.awaited:
            self._balances[validator] -= task.assigned_ms[validator] < task.assigned_ms[author]

    def mark_unreliable(self, validators: Iterable[int]) -> None:
        """Prefer other validators to each of `validators`, until it uploads a sum."""
        for validator in validators:
            self._balances[validator] = -1

    def _find_next(
        self, excluded: Container[int], is_suitable: Callable[[int], bool]
    ) -> int | None:
        """Advance the rotation of all validators to a suitable one."""
        for offset in range(len(self._order)):
            validator = self._order[index := (self._cursor + offset) % len(self._order)]
            if validator not in excluded and is_suitable(validator):
                self._cursor = index + 1
                return validator
        return None


class Sum(OpenTask):
    """Closes on the first upload whose checksum is the weighted sum of its terms' checksums.

    Until `set_terms`, its assignees only download the announced inputs.
    """

    def __init__(
        self,
        assigner: SumAssigner,
        layout: SumLayout,
        cohort: Cohort | None = None,
        first_assignee: int | None = None,
        assignee_count: int = 1,
    ) -> None:
        self.assigner = assigner
        self.layout = layout
        self.cohort = cohort or Cohort()
        self.terms: Sequence[FileTerm | SumTerm] = ()
        self.consumers: Sequence[Sum] = ()  # of the result's parts
        self.splits: list[Sum] = []  # which together compete with this sum
        self.is_bundle = False
        self.entry: SumEntry | None = None  # stays set while a lost result is recomputed
        self.entry_ms = 0
        self._first_assignee = first_assignee
        self._assignee_count = assignee_count
        self._announced: list[SumInput] = []
        self.open_task()

    @property
    def is_splittable(self) -> bool:
        """Whether a replacement should be several sums, rather than a further assignee."""
        is_first = self.entry is None and not self.splits
        return self.is_bundle and is_first and len(self.terms) > MIN_BUNDLE_LENGTH

    def split_terms(self) -> list[Sequence[FileTerm | SumTerm]]:
        """Return the terms of each sum into which this one can be split."""
        count = min(MAX_SPLIT_COUNT, -(-len(self.terms) // MIN_BUNDLE_LENGTH))
        return [self.terms[index::count] for index in range(count)]

    def open_task(self) -> None:
        """Open the task under a new ID."""
        order = self.assigner.iterate_validators(self._first_assignee)
        super().__init__(self.assigner.registry, order)
        self.cohort.open_count += bool(self.terms)
        self._index = next(self.assigner.sum_indexes)
        self._reissue_number = self.assigner.record_reissue() if self.entry else 0
        self._build_task()
        self.extend_draws(self._assignee_count)
        self.draw_missing(len(self.registry.keys))

    def close_task(self) -> None:
        """Also leave the cohort."""
        self.cohort.open_count -= self.is_open and bool(self.terms)
        super().close_task()

    def announce_input(self, item: SumInput) -> None:
        """Tell the assignees to download `item`, which will probably be a term."""
        if self.is_open and not self.terms:
            self._announced.append(item)
            self.registry.publish_event(self.assigned_ms, SumInputAnnounced(self.task_id, item))

    def set_terms(self, terms: Sequence[FileTerm | SumTerm]) -> None:
        """Publish the task. Its assignees' time starts now."""
        self.terms, self._announced = terms, []
        self.cohort.open_count += 1
        self.assigner.progress_ms = clock_ms = self.registry.clock_ms
        self.assigned_ms = dict.fromkeys(self.assigned_ms, clock_ms)
        self.refresh_inputs()
        self.draw_missing(len(self.registry.keys))

    def refresh_inputs(self) -> None:
        """Publish the task again if it has terms, and one of its inputs has changed."""
        if not self.terms or self._task_sources == self._collect_task_sources():
            return
        previous = self.task
        self._build_task()
        if self.task != previous:
            self.registry.publish_event(self.awaited, self.task)

    def count_missing(self, absent: Set[int]) -> int:
        """One assignee suffices. The scheduler splits a long sum that has none."""
        return 0 if self.awaited - absent or self.is_splittable or self.splits else 1

    def publish_assignment(self, validator: int) -> None:
        """Publish the task with its current inputs, or those that are announced."""
        for item in self._announced:
            self.registry.publish_event([validator], SumInputAnnounced(self.task_id, item))
        if self.terms:
            self.registry.publish_event([validator], self.task)

    def is_answer_valid(self, validator: int, answer: Report | SumClaim) -> bool:
        """Accept a claim that repeats the task's fields."""
        if not (self.terms and isinstance(answer, SumClaim)):
            return False
        return answer == build_claim(
            self.registry.spec,
            answer.round_number,
            self.task,
            self._input_digest,
            answer.digest,
            answer.size,
        )

    def add_answer(self, validator: int, entry: ReportEntry | SumEntry) -> None:
        """Close the task, or suspend the author of a wrong sum."""
        assert isinstance(entry, SumEntry)
        terms, clock_ms = zip(self.terms, self.task.inputs, strict=True), self.registry.clock_ms
        if entry.checksum == combine_checksums((term.checksum, i.weight) for term, i in terms):
            self.entry, self.entry_ms = entry, clock_ms
            bisect.insort(self.cohort.latencies_ms, clock_ms - self.assigned_ms[validator])
            self.assigner.record_result(self, validator, entry.blob.holders)
            self.close_task()
            return
        reason = f"uploaded a sum with a wrong checksum for task {self.task_id}"
        self.registry.suspend_validator(validator, reason, is_slashable=True)
        self.draw_missing(len(self.registry.keys))

    def _collect_task_sources(self) -> tuple[object, ...]:
        """Return what can change in an open `task`. Comparing it is much cheaper than a rebuild."""
        entries = [term.source.entry for term in self.terms if isinstance(term, SumTerm)]
        return self.layout, list(self.terms), entries

    def _build_task(self) -> None:
        self._task_sources: tuple[object, ...] = self._collect_task_sources()
        inputs = tuple(term.build_input() for term in self.terms)
        self.task = SumTask(self.task_id, inputs, *self.layout, self._index, self._reissue_number)
        self._input_digest = compute_sum_input_digest(self.task)
