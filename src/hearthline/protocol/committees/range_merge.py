"""The sums from which storage nodes derive the round's mean update.

One validator downloads a *bundle* of updates as they arrive, and sums it once their weights are
estimated. Range sums add the bundle sums of a wave, one task per range of coordinates. Storage
nodes add the range sums of all waves and divide by the total weight.

No sum is ever withdrawn. If a weight changes after its sum has started, a later bundle has that
update again, with the difference as its weight.
"""

import heapq
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass, field

from hearthline.protocol.arithmetic.sketch import CHECKSUM_MODULUS
from hearthline.protocol.committees.context import RevealedUpdate
from hearthline.protocol.committees.entries import MeanEntry
from hearthline.protocol.committees.input_digests import compute_mean_digest
from hearthline.protocol.committees.messages import PART_ALIGNMENT
from hearthline.protocol.committees.sums import (
    MIN_BUNDLE_LENGTH,
    Cohort,
    Sum,
    SumAssigner,
    SumLayout,
    SumTerm,
    build_update_term,
)
from hearthline.protocol.committees.tasks import MeanInputs, SumInput
from hearthline.protocol.genesis import BlobRef

MAX_RANGE_COUNT = 40  # every bundle sum logs a digest and a checksum per range
MAX_JOINED_VALUE_COUNT = 2**23  # that storage adds per wave, unless it has only one vector
MIN_GROUP_SIZE = 64  # bundles per set of range sums, below which a further set saves no time
MAX_BUNDLE_LENGTH = 64  # updates, unless every validator has a bundle in the wave
MAX_BUNDLE_SIZE = 2**30  # bytes, likewise
LINK_DIVISOR = 4  # a bundle is planned to take this share of `validator_bytes_per_s`
MAX_QUEUE_MS = 800  # of a bundle's downloads at that rate, beyond which a further bundle opens
# After the deadline, up to this many bundles of a wave get further assignees: they have too few
# peers for a silent assignee to stand out.
REDUNDANT_BUNDLE_COUNT = 8


@dataclass(slots=True, eq=False)
class _Group:
    """The bundles of one wave that one set of range sums adds. Without any, storage adds them."""

    bundles: list["_Bundle"]
    range_sums: list[Sum]
    unfinished_count: int


@dataclass(slots=True, eq=False)
class _Bundle:
    """The updates of one sum."""

    task: Sum
    updates: list[RevealedUpdate] = field(default_factory=list)
    unweighted_count: int = 0  # of `updates`
    group: _Group | None = None  # set when the wave closes
    results: list[Sum] | None = None  # `task`, or the sums into which it was split


@dataclass(slots=True)
class _Wave:
    """The bundles that take updates."""

    cohort: Cohort = field(default_factory=Cohort)
    bundles: list[_Bundle] = field(default_factory=list)
    # A heap of (planned end of the downloads, index in `bundles`).
    queue: list[tuple[float, int]] = field(default_factory=list)
    downloaders: set[int] = field(default_factory=set)
    exhausted_ms: int = -1  # when no further downloader was last found


def _iterate_tree(task: Sum) -> Iterator[Sum]:
    """Yield `task` and the sums into which it was split."""
    yield task
    for split in task.splits:
        yield from _iterate_tree(split)


def _list_results(task: Sum) -> list[Sum] | None:
    """Return finished sums that together equal `task`, if there are any."""
    if task.entry:
        return [task]
    results = [_list_results(split) for split in task.splits]
    if not results or None in results:
        return None
    return [item for result in results for item in result or ()]


class RangeMerge:
    """Opens every sum as early as one of its inputs is known."""

    def __init__(self, assigner: SumAssigner, first_version: int = 0) -> None:
        self.mean: BlobRef | None = None
        self.total_weight = 0
        self.inputs = MeanInputs(first_version)
        self.unfinished_bundle_count = 0
        self.outputs: list[Sum] = []  # what storage adds
        self._assigner = assigner
        self._registry = registry = assigner.registry
        self._value_count = count = registry.spec.value_count
        task_count = max(1, len(registry.keys) * 3 // 4 // assigner.range_assignee_count)
        block_count = -(-count // (min(task_count, MAX_RANGE_COUNT) * PART_ALIGNMENT))
        self._part_length = length = block_count * PART_ALIGNMENT
        self._ranges = [
            SumLayout(start, min(length, count - start)) for start in range(0, count, length)
        ]
        fan_in = min(registry.parameters.merge_fan_in, MAX_JOINED_VALUE_COUNT // count)
        self._joined_vector_count = max(1, fan_in)
        self._max_group_count = min(self._joined_vector_count, task_count // len(self._ranges))
        size = registry.costs.update_size
        self._max_length = max(MIN_BUNDLE_LENGTH, min(MAX_BUNDLE_LENGTH, MAX_BUNDLE_SIZE // size))
        self._download_ms = registry.costs.estimate_transfer_ms(LINK_DIVISOR * size)
        self._max_queue_ms = max(MAX_QUEUE_MS, (MIN_BUNDLE_LENGTH - 1) * self._download_ms)
        self._is_after_deadline = False  # when the last wave closed
        self._wave = _Wave()
        self._split_cohort = Cohort()
        self._early_cohorts: list[Cohort] = []
        # By update index: the latest weight, its part that is in started sums, and the bundle that
        # will add the rest.
        self._weights: dict[int, int] = {}
        self._summed_weights: dict[int, int] = {}
        self._pending_bundles: dict[int, _Bundle] = {}
        self._sum_bundles: dict[Sum, _Bundle] = {}
        self._range_sums: list[Sum] = []
        self._missing_checksum = 0  # of the weighted updates, less that of `inputs.sums`
        self._open_outputs: list[Sum] = []

    @property
    def levels(self) -> list[list[Sum]]:
        """The sums of the bundles, and those of the ranges."""
        sums = [task for task in self._sum_bundles if task.is_open or task.entry]
        return [sums, self._range_sums]

    @property
    def early_result_count(self) -> int:
        """The finished range sums of the waves that closed before the deadline."""
        return sum(len(cohort.latencies_ms) for cohort in self._early_cohorts)

    @property
    def needs_range_sums(self) -> bool:
        """Whether the open wave has more bundles than storage adds."""
        return len(self._wave.bundles) > self._joined_vector_count

    def add_update(self, update: RevealedUpdate) -> None:
        """Put `update` into a bundle of the open wave, and withdraw the mean that lacks it."""
        bundle = self._pending_bundles[update.update_index] = self._choose_bundle()
        bundle.updates.append(update)
        bundle.unweighted_count += update.update_index not in self._weights
        bundle.task.announce_input(build_update_term(update, self._value_count, 1).source)
        self._publish_inputs(self.inputs.sums, 0)

    def has_update(self, update: RevealedUpdate) -> bool:
        """Return whether `update` has been added."""
        return update.update_index in self._weights or update.update_index in self._pending_bundles

    def close_sums(self) -> None:
        """Stop all work, since another merge replaces this one."""
        for task in (*self._sum_bundles, *self._range_sums):
            task.close_task()

    def close_wave(self, *, is_after_deadline: bool) -> None:
        """Assign the range sums of the open wave."""
        ranges = self._ranges if self.needs_range_sums else []
        bundles, self._wave = self._wave.bundles, _Wave()
        self._is_after_deadline = is_after_deadline
        if is_after_deadline and len(bundles) <= REDUNDANT_BUNDLE_COUNT:
            for bundle in bundles:
                bundle.task.extend_draws(self._assigner.standby_count + 1)
        count = self._assigner.range_assignee_count // (1 if is_after_deadline else 2)
        group_count = min(self._max_group_count, -(-len(bundles) // MIN_GROUP_SIZE))
        cohort = Cohort()
        self._early_cohorts += [] if is_after_deadline else [cohort]
        for index in range(group_count):
            sums = [Sum(self._assigner, item, cohort, assignee_count=count) for item in ranges]
            members = bundles[index::group_count]
            group = _Group(members, sums, len(members))
            self._range_sums += sums
            for bundle in members:
                bundle.group, bundle.task.consumers = group, sums
                part_length = self._part_length if sums else 0
                bundle.task.layout = bundle.task.layout._replace(part_length=part_length)
                self._start_bundle(bundle)

    def set_weights(self, weights: Iterable[tuple[RevealedUpdate, int]]) -> None:
        """Give added updates their estimated or final weights."""
        for update, weight in weights:
            index = update.update_index
            if weight == (previous_weight := self._weights.get(index)):
                continue
            self._weights[index] = weight
            self.total_weight += weight - (previous_weight or 0)
            self._missing_checksum += update.checksum * (weight - (previous_weight or 0))
            if (bundle := self._pending_bundles.get(index)) is None:
                self.add_update(update)
            elif previous_weight is None:
                bundle.unweighted_count -= 1
                self._start_bundle(bundle)

    def split_sum(self, task: Sum) -> None:
        """Let several validators compete with the open sum `task`, each with some of its terms."""
        self._assigner.mark_unreliable(task.awaited)
        count = self._assigner.standby_count if self._is_after_deadline else 1
        for terms in task.split_terms():
            split = Sum(self._assigner, task.layout, self._split_cohort, assignee_count=count)
            split.consumers, split.is_bundle = task.consumers, True
            split.set_terms(terms)
            task.splits.append(split)
            self._sum_bundles[split] = self._sum_bundles[task]

    def advance_sums(
        self, finished: Sequence[Sum], *, may_join: bool, are_weights_final: bool
    ) -> None:
        """Pass the newly `finished` sums on to the range sums and to storage.

        `may_join` requires that every update has been added, and that its wave has closed.
        """
        for task in finished:
            if (bundle := self._sum_bundles.get(task)) is not None:
                for index, consumer in enumerate(task.consumers):
                    consumer.announce_input(SumTerm(task, index).build_input())
                self._collect_results(bundle)
        # Only corrections follow the last update. Each wave of them is another vector to add.
        is_idle = self.unfinished_bundle_count == len(self._wave.bundles)
        if may_join and self._wave.bundles and (is_idle or are_weights_final):
            self.close_wave(is_after_deadline=True)
        sums = self.inputs.sums
        for task in self._open_outputs:
            if task.entry:
                sums += (SumTerm(task).build_input(),)
                self._missing_checksum -= task.entry.checksum
        self._open_outputs = [task for task in self._open_outputs if not task.entry]
        is_summed = may_join and not (self.unfinished_bundle_count or self._open_outputs)
        is_exact = self._missing_checksum % CHECKSUM_MODULUS == 0  # every update counts once
        self._publish_inputs(sums, self.total_weight if is_summed and is_exact else 0)

    def refresh_inputs(self) -> None:
        """Name the new holders of recomputed sums."""
        tasks = (task for task in self.outputs if task not in self._open_outputs)
        sums = tuple(SumTerm(task).build_input() for task in tasks)
        self._publish_inputs(sums, self.inputs.total_weight)

    def process_mean(self, entry: MeanEntry, silent_nodes: set[str]) -> None:
        """Keep the first mean of the complete inputs, until its holder is in `silent_nodes`."""
        is_needed = self.mean is None or silent_nodes.issuperset(self.mean.holders)
        is_complete = self.inputs.total_weight > 0
        if is_needed and is_complete and entry.input_digest == compute_mean_digest(self.inputs):
            self.mean = entry.mean

    def _publish_inputs(self, sums: tuple[SumInput, ...], total_weight: int) -> None:
        if (sums, total_weight) != (self.inputs.sums, self.inputs.total_weight):
            self.inputs = MeanInputs(self.inputs.version + 1, sums, total_weight)
        if not total_weight:
            self.mean = None

    def _choose_bundle(self) -> _Bundle:
        """Return the bundle with the shortest queue, or a new one if all queues are long.

        Each bundle's sum has twice the bytes of an update, so a wave has as few as its rate allows.
        """
        wave, clock_ms = self._wave, self._registry.clock_ms
        is_busy = not wave.queue or wave.queue[0][0] > clock_ms + self._max_queue_ms
        if is_busy and wave.exhausted_ms < clock_ms and (bundle := self._open_bundle()):
            heapq.heappush(wave.queue, (clock_ms, len(wave.bundles)))
            wave.bundles.append(bundle)
        end_ms, index = wave.queue[0]
        bundle, end_ms = wave.bundles[index], max(end_ms, clock_ms) + self._download_ms
        if len(bundle.updates) + 1 == self._max_length:
            end_ms += 2**40  # so it gets more only once all bundles are full
        heapq.heapreplace(wave.queue, (end_ms, index))
        return bundle

    def _open_bundle(self) -> _Bundle | None:
        """Return None if each suitable validator has a bundle in the open wave."""
        assigner, wave = self._assigner, self._wave
        downloader = assigner.choose_downloader(wave.downloaders)
        if downloader is None and wave.bundles:
            wave.exhausted_ms = self._registry.clock_ms
            return None
        task = Sum(assigner, SumLayout(0, self._value_count), wave.cohort, downloader)
        task.is_bundle = True
        wave.downloaders.update(task.assigned_ms)
        self._sum_bundles[task] = bundle = _Bundle(task)
        self.unfinished_bundle_count += 1
        return bundle

    def _start_bundle(self, bundle: _Bundle) -> None:
        """Publish the sum of `bundle`, if its wave has closed and all its weights are known."""
        if bundle.group is None or bundle.unweighted_count:
            return
        terms = []
        for update in bundle.updates:
            weight = self._weights[index := update.update_index]
            if difference := weight - self._summed_weights.get(index, 0):
                terms.append(build_update_term(update, self._value_count, difference))
            self._summed_weights[index] = weight
            del self._pending_bundles[index]
        if terms:
            bundle.task.set_terms(terms)
        else:
            self._finish_bundle(bundle, [])

    def _collect_results(self, bundle: _Bundle) -> None:
        if bundle.results is not None:
            return
        for task in _iterate_tree(bundle.task):
            if task.splits and _list_results(task) is not None:
                for item in _iterate_tree(task):
                    if item.entry is None:
                        item.close_task()
        if (results := _list_results(bundle.task)) is not None:
            self._finish_bundle(bundle, results)

    def _finish_bundle(self, bundle: _Bundle, results: list[Sum]) -> None:
        """Once the last bundle of a group has its sums, complete the group's range sums."""
        group, bundle.results = bundle.group, results
        assert group is not None
        for task in _iterate_tree(bundle.task):
            if task not in results:
                task.close_task()
                task.consumers = ()
        self.unfinished_bundle_count -= 1
        group.unfinished_count -= 1
        if group.unfinished_count:
            return
        sums = [task for item in group.bundles for task in item.results or ()]
        for index, task in enumerate(group.range_sums):
            if sums:
                task.set_terms([SumTerm(item, index) for item in sums])
            else:
                task.close_task()
        outputs = group.range_sums if sums and group.range_sums else sums
        self.outputs += outputs
        self._open_outputs += outputs
