"""Sum tasks. Storage's secret checksum decides them, so any one validator may compute a sum."""

import bisect
import itertools
from collections import Counter, defaultdict
from collections.abc import Container, Iterable, Iterator, Sequence, Set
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
        self._holder_counts: Counter[int] = Counter()
        self._cursor = self._download_cursor = 0
        self._reissue_times_ms: set[int] = set()

    def record_reissue(self) -> int:
        """Return the `reissue_number` of a finished sum that is opened again now."""
        self._reissue_times_ms.add(self.registry.clock_ms)
        return len(self._reissue_times_ms)

    def is_reliable(self, validator: int) -> bool:
        """Return whether `validator` answers, and has missed no more sums than it uploaded."""
        registry = self.registry
        is_excluded = validator in registry.unresponsive or validator in registry.suspended
        has_answered = registry.statistics[validator].last_answer_ms is not None
        return has_answered and not is_excluded and self._balances[validator] >= 0

    def iterate_validators(
        self, holders: Sequence[int], spare_holders: Sequence[int]
    ) -> Iterator[int]:
        """Yield the validators that have the inputs already, then reliable ones, then all."""
        registry = self.registry
        candidates = [*holders, *filter(self.is_reliable, spare_holders)]
        drawn = set(candidates)

        def rank_holder(holder: int) -> tuple[int, ...]:
            return self._balances[holder] < 0, holder not in holders, self._holder_counts[holder]

        for holder in sorted(candidates, key=rank_holder):
            self._holder_counts[holder] += 1
            yield holder
        for must_be_reliable in (True, False):
            start = self._cursor
            for offset in range(len(registry.keys)):
                validator = self._order[index := (start + offset) % len(registry.keys)]
                if validator not in drawn and self.is_reliable(validator) >= must_be_reliable:
                    drawn.add(validator)
                    self._cursor = index + 1
                    yield validator

    def choose_downloader(self, excluded: Container[int] = ()) -> int:
        """Return the next reliable validator of a rotation outside `excluded`, if there is one."""
        for _ in range(len(self._order) + 1):
            self._download_cursor = (self._download_cursor + 1) % len(self._order)
            validator = self._order[self._download_cursor]
            if self.is_reliable(validator) and validator not in excluded:
                break
        return validator

    def record_result(self, task: "Sum", author: int, holders: Sequence[str]) -> None:
        """Note that `author` finished `task`, which its earlier assignees have therefore missed."""
        self.finished.append(task)
        self.progress_ms = self.registry.clock_ms
        for name in holders:
            self.stored[name].append(task)
        self._balances[author] += 1
        self.record_misses(task, task.assigned_ms[author])

    def mark_unreliable(self, validators: Iterable[int]) -> None:
        """Prefer other validators to each of `validators`, until it uploads a sum."""
        for validator in validators:
            self._balances[validator] = -1

    def record_misses(self, task: "Sum", before_ms: int) -> None:
        """Count a miss for each awaited validator that got `task` before `before_ms`."""
        for validator in (v for v in task.awaited if task.assigned_ms[v] < before_ms):
            # A whole bundle is too costly to miss twice.
            self._balances[validator] = -1 if task.is_splittable else self._balances[validator] - 1


class Sum(OpenTask):
    """Closes on the first upload whose checksum is the weighted sum of its terms' checksums.

    Until `set_terms`, its assignees only download the announced inputs.
    """

    def __init__(
        self,
        assigner: SumAssigner,
        layout: SumLayout,
        cohort: Cohort | None = None,
        holders: Sequence[int] = (),
        spare_holders: Sequence[int] = (),
        assignee_count: int = 1,
    ) -> None:
        self.assigner = assigner
        self.layout = layout
        self.cohort = cohort or Cohort()
        self.holders = holders
        self.spare_holders = spare_holders
        self.terms: Sequence[FileTerm | SumTerm] = ()
        self.consumers: Sequence[Sum] = ()  # of the result's parts
        self.is_splittable = False
        self.entry: SumEntry | None = None  # stays set while a lost result is recomputed
        self.entry_ms = 0
        self._assignee_count = assignee_count
        self._announced: list[SumInput] = []
        self.open_task()

    def open_task(self) -> None:
        """Open the task under a new ID."""
        order = self.assigner.iterate_validators(self.holders, self.spare_holders)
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
        """Publish the task again if one of its inputs has changed."""
        if self._task_sources == self._collect_task_sources():
            return
        previous = self.task
        self._build_task()
        if self.task != previous:
            self.registry.publish_event(self.awaited, self.task)

    def count_missing(self, absent: Set[int]) -> int:
        """One assignee suffices."""
        return 0 if self.awaited - absent else 1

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
