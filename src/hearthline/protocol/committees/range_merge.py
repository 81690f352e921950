"""The sums from which storage nodes derive the round's mean update.

One validator sums a *bundle* of updates. Range sums add the bundle sums of a wave, one task per
range of coordinates, and their assignees download each input as soon as it is logged. Storage nodes
add the range sums of all waves and divide by the total weight.
"""

from collections.abc import Sequence
from dataclasses import dataclass, field

from hearthline.protocol.arithmetic.previews import has_previews
from hearthline.protocol.arithmetic.sketch import CHECKSUM_MODULUS
from hearthline.protocol.committees.context import RevealedUpdate
from hearthline.protocol.committees.entries import MeanEntry
from hearthline.protocol.committees.input_digests import compute_mean_digest
from hearthline.protocol.committees.messages import PART_ALIGNMENT
from hearthline.protocol.committees.sums import (
    Cohort,
    FileTerm,
    Sum,
    SumAssigner,
    SumLayout,
    SumTerm,
    build_update_term,
)
from hearthline.protocol.committees.tasks import MeanInputs, SumInput
from hearthline.protocol.genesis import BlobRef

MAX_RANGE_COUNT = 20  # every bundle sum logs a digest and a checksum per range
MAX_JOINED_VALUE_COUNT = 2**22  # that storage adds per wave, unless it has only one vector
MIN_GROUP_SIZE = 64  # bundles per set of range sums, below which a further set saves no time
# Assignees of a range sum, before and after the deadline. With 15% that never answer, one of 51
# range sums has only such assignees in 2.5% of rounds.
ASSIGNEE_COUNTS = (2, 4)
# With previews, validators' links are the bottleneck, and redundancy costs more than replacement.
PREVIEW_ASSIGNEE_COUNTS = (1, 2)
# The last bundle sums of a group, up to this share of the validators in number, get several
# assignees after the deadline: they have too few peers for a silent assignee to stand out.
LAST_BUNDLE_DIVISOR = 50
LAST_BUNDLE_ASSIGNEE_COUNT = 3
MAX_SPLIT_COUNT = 6  # each further sum is another vector for the range sums to read


@dataclass(slots=True, eq=False)
class _Group:
    """The bundles of one wave that one set of range sums adds. Without any, storage adds them."""

    bundles: list["_Bundle"]
    range_sums: list[Sum]
    unfinished: set["_Bundle"]


@dataclass(slots=True, eq=False)
class _Bundle:
    """A leaf's updates. With previews, it is the updates that one validator downloads whole."""

    cohort: Cohort
    updates: list[RevealedUpdate] = field(default_factory=list)
    weights: dict[int, int] = field(default_factory=dict)  # by update index
    final_indexes: set[int] = field(default_factory=set)  # of `weights`
    downloader: int | None = None  # with previews
    terms: list[FileTerm] | None = None
    sums: list[Sum] = field(default_factory=list)  # several after a split
    group: _Group | None = None  # set when the wave closes


def _find_smallest(bundles: list[_Bundle]) -> _Bundle:
    return min(bundles, key=lambda bundle: len(bundle.updates))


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
        self.has_previews = has_previews(registry.parameters, count)
        self._assignee_counts = PREVIEW_ASSIGNEE_COUNTS if self.has_previews else ASSIGNEE_COUNTS
        task_count = max(1, len(registry.keys) * 3 // 4 // self._assignee_counts[1])
        block_count = -(-count // (min(task_count, MAX_RANGE_COUNT) * PART_ALIGNMENT))
        self._part_length = length = block_count * PART_ALIGNMENT
        self._ranges = [
            SumLayout(start, min(length, count - start)) for start in range(0, count, length)
        ]
        fan_in = min(registry.parameters.merge_fan_in, MAX_JOINED_VALUE_COUNT // count)
        self._joined_vector_count = max(1, fan_in)
        self._max_group_count = min(self._joined_vector_count, task_count // len(self._ranges))
        self._is_after_deadline = False  # when the last wave closed
        self._cohort = Cohort()
        self._early_cohorts: list[Cohort] = []
        self._open_bundles: dict[int, _Bundle] = {}
        self._update_bundles: dict[int, _Bundle] = {}  # by update index
        self._sum_bundles: dict[Sum, _Bundle] = {}
        self._range_sums: list[Sum] = []
        self._missing_checksum = 0  # of the weighted updates, less that of `inputs.sums`
        self._open_outputs: list[Sum] = []
        self._downloaders: dict[_Bundle, int] = {}  # of unfinished bundles, with previews
        self._checked_ms = 0  # when `_downloaders` were last checked

    @property
    def levels(self) -> list[list[Sum]]:
        """The sums of the bundles, and those of the ranges."""
        return [list(self._sum_bundles), self._range_sums]

    @property
    def early_result_count(self) -> int:
        """The finished range sums of the waves that closed before the deadline."""
        return sum(len(cohort.latencies_ms) for cohort in self._early_cohorts)

    def add_update(self, update: RevealedUpdate, leaf_index: int) -> None:
        """Put `update` into a bundle, and withdraw the mean that lacks it."""
        # With previews, a straggler joins a bundle of the wave that it missed, which saves a sum.
        targets = self._list_unweighted_bundles() if self._is_after_deadline else []
        may_join = len(targets) >= MAX_SPLIT_COUNT
        bundle = _find_smallest(targets) if may_join else self._find_open_bundle(leaf_index)
        self._append_update(bundle, update)
        self._publish_inputs(self.inputs.sums, 0)

    def has_update(self, update: RevealedUpdate) -> bool:
        """Return whether `update` has been added."""
        return update.update_index in self._update_bundles

    def close_sums(self) -> None:
        """Stop all work, since another merge replaces this one."""
        for task in (*self._sum_bundles, *self._range_sums):
            task.close_task()

    def close_wave(self, *, is_after_deadline: bool) -> None:
        """Assign the range sums of the open wave."""
        bundles, self._open_bundles, self._cohort = list(self._open_bundles.values()), {}, Cohort()
        self._is_after_deadline = is_after_deadline
        count = self._assignee_counts[is_after_deadline]
        ranges = self._ranges if len(bundles) > self._joined_vector_count else []
        group_count = min(self._max_group_count, -(-len(bundles) // MIN_GROUP_SIZE))
        cohort = Cohort()
        self._early_cohorts += [] if is_after_deadline else [cohort]
        for index in range(group_count):
            sums = [Sum(self._assigner, item, cohort, assignee_count=count) for item in ranges]
            members = bundles[index::group_count]
            group = _Group(members, sums, set(members))
            self._range_sums += sums
            for bundle in members:
                bundle.group = group

    def set_weights(
        self,
        weights: Sequence[tuple[RevealedUpdate, int]],
        reporters: Sequence[int],
        awaited: Sequence[int],
        *,
        is_final: bool,
    ) -> None:
        """Sum the updates of a leaf, which its `reporters` and `awaited` assignees download.

        A sum signs its weights and is judged against them. If they change, a new task replaces it.
        """
        if self.has_previews:
            self._replace_downloaders()
        bundles = [self._update_bundles[update.update_index] for update, _ in weights]
        for bundle, (update, weight) in zip(bundles, weights, strict=True):
            bundle.weights[update.update_index] = weight
            if is_final:
                bundle.final_indexes.add(update.update_index)
                self.total_weight += weight
                self._missing_checksum += update.checksum * weight
        for bundle in dict.fromkeys(bundles):
            if len(bundle.weights) == len(bundle.updates):
                self._start_bundle_sum(bundle, reporters, awaited)
                self._check_bundle(bundle)

    def split_sum(self, task: Sum) -> None:
        """Divide the open sum `task` among several validators, since none has its inputs."""
        if not self._move_updates(bundle := self._sum_bundles[task]):
            self._close_bundle_sums(bundle)
            count = min(MAX_SPLIT_COUNT, -(-len(task.terms) // 2))
            for index in range(count):
                validator = self._assigner.choose_downloader(self._downloaders.values())
                self._open_bundle_sum(bundle, [validator]).set_terms(task.terms[index::count])

    def advance_sums(self, finished: Sequence[Sum], *, is_scored: bool) -> None:
        """Pass the newly `finished` sums on to the range sums and to storage."""
        for task in finished:
            if (bundle := self._sum_bundles.get(task)) is not None:
                self._downloaders.pop(bundle, None)
                for index, consumer in enumerate(task.consumers):
                    consumer.announce_input(SumTerm(task, index).build_input())
                self._check_bundle(bundle)
        sums = self.inputs.sums
        for task in self._open_outputs:
            if task.entry:
                sums += (SumTerm(task).build_input(),)
                self._missing_checksum -= task.entry.checksum
        self._open_outputs = [task for task in self._open_outputs if not task.entry]
        is_summed = is_scored and not (self.unfinished_bundle_count or self._open_outputs)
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

    def _find_open_bundle(self, leaf_index: int) -> _Bundle:
        key = self._assigner.choose_downloader() if self.has_previews else leaf_index
        if (bundle := self._open_bundles.get(key)) is None:
            bundle = self._open_bundles[key] = _Bundle(self._cohort)
            self.unfinished_bundle_count += 1
            if self.has_previews:
                bundle.downloader = key
                self._open_whole_sum(bundle, (), ())
        return bundle

    def _list_unweighted_bundles(self) -> list[_Bundle]:
        """Return the bundles of reliable downloaders that can still take updates."""
        return [
            bundle
            for bundle, validator in self._downloaders.items()
            if bundle.terms is None and self._assigner.is_reliable(validator)
        ]

    def _append_update(self, bundle: _Bundle, update: RevealedUpdate) -> None:
        bundle.updates.append(update)
        self._update_bundles[update.update_index] = bundle
        for task in bundle.sums:
            task.announce_input(build_update_term(update, self._value_count, 1).source)

    def _replace_downloaders(self) -> None:
        """Move the updates of unreliable validators, while other bundles can still take them."""
        if self._checked_ms < self._registry.clock_ms:
            self._checked_ms = self._registry.clock_ms
            for bundle, validator in list(self._downloaders.items()):
                if not (self._assigner.is_reliable(validator) or bundle.sums[0].entry):
                    self._move_updates(bundle)

    def _move_updates(self, bundle: _Bundle) -> bool:
        """Move the updates of `bundle` to those without weights, if there are enough of them."""
        targets = [item for item in self._list_unweighted_bundles() if item is not bundle]
        if bundle.group is None or len(targets) < MAX_SPLIT_COUNT:
            return False
        for update in bundle.updates:
            index = update.update_index
            if index not in bundle.final_indexes or bundle.weights[index]:
                target = _find_smallest(targets)
                self._append_update(target, update)
                target.final_indexes |= bundle.final_indexes & {index}
                if index in bundle.weights:
                    target.weights[index] = bundle.weights[index]
        self._close_bundle_sums(bundle)
        bundle.updates, bundle.final_indexes = [], set()
        self._check_bundle(bundle)
        return True

    def _open_whole_sum(
        self, bundle: _Bundle, reporters: Sequence[int], awaited: Sequence[int]
    ) -> Sum:
        """Open a sum of all of `bundle`, for the validators that download its updates."""
        if bundle.downloader is None:
            return self._open_bundle_sum(bundle, reporters, awaited)
        self._downloaders[bundle] = bundle.downloader
        task = self._open_bundle_sum(bundle, [bundle.downloader])
        task.is_splittable = True
        return task

    def _open_bundle_sum(
        self, bundle: _Bundle, holders: Sequence[int], spare_holders: Sequence[int] = ()
    ) -> Sum:
        layout, group = SumLayout(0, self._value_count), bundle.group
        is_last = group and LAST_BUNDLE_DIVISOR * len(group.unfinished) <= len(self._registry.keys)
        is_critical = is_last and self._is_after_deadline and not self.has_previews
        count = LAST_BUNDLE_ASSIGNEE_COUNT if is_critical else 1
        task = Sum(self._assigner, layout, bundle.cohort, holders, spare_holders, count)
        bundle.sums.append(task)
        self._sum_bundles[task] = bundle
        self._connect_sum(task, bundle.group)
        return task

    def _connect_sum(self, task: Sum, group: _Group | None) -> None:
        if group is not None and group.range_sums:
            task.consumers = group.range_sums
            task.layout = task.layout._replace(part_length=self._part_length)

    def _close_bundle_sums(self, bundle: _Bundle) -> None:
        self._downloaders.pop(bundle, None)
        while bundle.sums:
            task = bundle.sums.pop()
            task.close_task()
            task.consumers = ()
            del self._sum_bundles[task]

    def _start_bundle_sum(
        self, bundle: _Bundle, reporters: Sequence[int], awaited: Sequence[int]
    ) -> None:
        terms = [
            build_update_term(update, self._value_count, weight)
            for update in bundle.updates
            if (weight := bundle.weights[update.update_index])
        ]
        if terms == bundle.terms:
            return
        if bundle.terms or not terms:
            self._close_bundle_sums(bundle)
        bundle.terms = terms
        if terms:
            (task,) = bundle.sums or [self._open_whole_sum(bundle, reporters, awaited)]
            self._connect_sum(task, bundle.group)
            task.set_terms(terms)

    def _check_bundle(self, bundle: _Bundle) -> None:
        """Once the last bundle of a group has its final sums, complete the group's range sums."""
        group, is_final = bundle.group, len(bundle.final_indexes) == len(bundle.updates)
        assert group is not None
        if not (is_final and bundle in group.unfinished and all(t.entry for t in bundle.sums)):
            return
        group.unfinished.remove(bundle)
        self.unfinished_bundle_count -= 1
        if group.unfinished:
            return
        sums = [task for item in group.bundles for task in item.sums]
        for index, task in enumerate(group.range_sums):
            if sums:
                task.set_terms([SumTerm(item, index) for item in sums])
            else:
                task.close_task()
        outputs = group.range_sums if sums and group.range_sums else sums
        self.outputs += outputs
        self._open_outputs += outputs
