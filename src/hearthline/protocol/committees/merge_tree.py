"""The sums of a version 2 round, which end in a root sum. Only the replay of a log uses them."""

from collections.abc import Sequence

from hearthline.protocol.committees.context import RevealedUpdate
from hearthline.protocol.committees.messages import PART_ALIGNMENT
from hearthline.protocol.committees.sums import (
    FileTerm,
    Sum,
    SumAssigner,
    SumLayout,
    SumTerm,
    build_update_term,
)
from hearthline.protocol.genesis import BlobRef

MAX_PART_COUNT = 16
MIN_PART_LENGTH = 4 * PART_ALIGNMENT  # shorter ranges cost more in requests than they save in bytes
MAX_ROOT_VALUE_COUNT = 2**23  # over all inputs of the root, unless it has only one vector
CRITICAL_ASSIGNEE_COUNT = 2  # of a sum that opens after the seal

_Vector = list[Sum]  # one sum of all coordinates, or one sum per range


def compute_part_length(value_count: int, validator_count: int) -> int:
    """Return the coordinates per range, which is at least `value_count` if there is only one."""
    count = min(MAX_PART_COUNT, validator_count // CRITICAL_ASSIGNEE_COUNT)
    count = max(1, min(count, value_count // MIN_PART_LENGTH))
    return -(-value_count // (count * PART_ALIGNMENT)) * PART_ALIGNMENT


class MergeTree:
    """Merges whichever vectors are done, so the last leaves to lock are closest to the root."""

    def __init__(self, assigner: SumAssigner) -> None:
        registry = assigner.registry
        self.leaf_sums: list[Sum] = []
        self.range_sums: list[Sum] = []
        self.root: Sum | None = None
        self.total_weight = 0
        self.is_sealed = False
        self._assigner = assigner
        self._value_count = count = registry.spec.value_count
        length = compute_part_length(count, len(registry.keys))
        self._ranges = [
            SumLayout(start, min(length, count - start)) for start in range(0, count, length)
        ]
        self._leaf_layout = SumLayout(0, count, length if length < count else 0)
        fan_in = registry.parameters.merge_fan_in
        self._fan_in = fan_in * len(self._ranges)
        self._root_fan_in = fan_in
        if len(self._ranges) > 1:
            self._root_fan_in = max(1, min(fan_in, MAX_ROOT_VALUE_COUNT // count))
        self._pending: list[_Vector] = []
        self._unmerged: list[_Vector] = []

    @property
    def mean(self) -> BlobRef | None:
        """The weighted mean, once the root is done."""
        return self.root.entry.blob if self.root and self.root.entry else None

    @property
    def levels(self) -> list[list[Sum]]:
        """The sums so far: those of the leaves, those of the ranges, and the root."""
        return [self.leaf_sums, self.range_sums, [self.root] if self.root else []]

    def add_leaf(
        self, updates: Sequence[tuple[RevealedUpdate, int]], holders: list[int], *, is_last: bool
    ) -> None:
        """Sum a leaf's accepted `updates` with their weights; `holders` have downloaded them."""
        terms = [build_update_term(item, self._value_count, weight) for item, weight in updates]
        self.total_weight += sum(weight for _, weight in updates)
        if is_last and not self.leaf_sums:
            self._open_root(terms, holders)
        else:
            self.leaf_sums.append(Sum(self._assigner, self._leaf_layout, holders=holders))
            self.leaf_sums[-1].set_terms(terms)
            self._pending.append(self.leaf_sums[-1:])

    def advance_merges(self, unscored_leaf_count: int) -> None:
        """Merge full groups, and a smaller one if all that then remains fits into the root."""
        pending, self._pending = self._pending, []
        for vector in pending:
            (self._unmerged if all(item.entry for item in vector) else self._pending).append(vector)
        while len(self._unmerged) > 1:
            pending_count = unscored_leaf_count + len(self._pending)
            does_rest_fit = pending_count < self._root_fan_in < pending_count + len(self._unmerged)
            if len(self._unmerged) < self._fan_in and not does_rest_fit:
                break
            self._merge_vectors(self._unmerged[: self._fan_in])
            del self._unmerged[: self._fan_in]
        if self.is_sealed and self._unmerged and not (unscored_leaf_count or self._pending):
            self._open_root([SumTerm(item) for vector in self._unmerged for item in vector], ())
            self._unmerged = []

    def _merge_vectors(self, vectors: list[_Vector]) -> None:
        count = CRITICAL_ASSIGNEE_COUNT if self.is_sealed else 1
        sums = []
        for index, layout in enumerate(self._ranges):
            terms = [
                SumTerm(vector[0], index)
                if vector[0].layout.part_length
                else SumTerm(vector[index])
                for vector in vectors
            ]
            sums.append(Sum(self._assigner, layout, assignee_count=count))
            sums[-1].set_terms(terms)
        self.range_sums += sums
        self._pending.append(sums)

    def _open_root(self, terms: Sequence[FileTerm | SumTerm], holders: Sequence[int]) -> None:
        layout = SumLayout(0, self._value_count, divisor=self.total_weight)
        self.root = Sum(self._assigner, layout, None, holders, (), CRITICAL_ASSIGNEE_COUNT)
        self.root.set_terms(terms)
