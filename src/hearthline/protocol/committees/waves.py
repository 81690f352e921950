"""Waves: consecutive runs of reveals, each of which is scored as soon as it closes.

The scheduler closes waves before the deadline, and the seal closes the last one. Disputes, backups
and sums of earlier waves are then off the critical path.
"""

import heapq
import math
from collections import defaultdict

from hearthline.protocol.committees.context import AttemptContext, RevealedUpdate
from hearthline.protocol.committees.disputes import Disputes
from hearthline.protocol.committees.grace import Progress
from hearthline.protocol.committees.leaves import Leaf
from hearthline.protocol.committees.records import LeafEvidence, LeafView, RepeatEvidence

MAX_WAVE_COUNT = 10  # bounds the record's size, and how often a committee's locks can be observed
MAX_LEAF_UPDATE_COUNT = 6000  # with values of 8 bytes, a report has 448 kB; a request has 512 KiB


class Waves:
    """Routes reveals to leaves, and locks the leaves of the closed waves."""

    def __init__(self, context: AttemptContext) -> None:
        self.disputes = Disputes(context)
        self.leaves: list[Leaf] = []
        self.closed_count = 0
        self.closed_ms = 0  # when the last wave closed
        self.open_update_count = 0  # of the wave that takes reveals
        self._context = context
        self._progress = self._closed_progress = Progress(context.registry.opening)
        self._deadline_progress: Progress | None = None  # of the first wave after the deadline
        self._filling_leaves: dict[int, Leaf] = {}  # by committee index
        self._first_open_index = 0  # of the first leaf of the wave that takes reveals
        self._unlocked_leaves: dict[Progress, dict[int, Leaf]] = {}  # by closed wave and index
        self._checked_states: dict[Progress, tuple[float | None, ...]] = {}
        self._suspended = frozenset[int]()  # when the leaves last advanced
        self._timers: list[tuple[float, int]] = []  # a heap of (end of grace, leaf index)
        self._waiting_indexes: dict[int, set[int]] = defaultdict(set)  # by awaited validator

    @property
    def unlocked_count(self) -> int:
        """The number of unlocked leaves in closed waves."""
        return sum(map(len, self._unlocked_leaves.values()))

    def list_unlocked_leaves(self) -> list[Leaf]:
        """Return the unlocked leaves of the closed waves, oldest wave first."""
        return [leaf for leaves in self._unlocked_leaves.values() for leaf in leaves.values()]

    def add_update(self, update: RevealedUpdate) -> None:
        """Add `update` to its committee's leaf in the open wave."""
        index = self._context.draws.committee_indexes[update.update_index]
        if index not in self._filling_leaves or self._is_full(self._filling_leaves[index]):
            leaf = Leaf(self._context, self.disputes, self._progress, len(self.leaves), index)
            self._filling_leaves[index] = leaf
            self.leaves.append(leaf)
        self._filling_leaves[index].add_update(update)
        self.open_update_count += 1

    def close_wave(self, *, is_after_deadline: bool = False) -> None:
        """Request the reports on the open wave, if it has updates, and open the next."""
        if not self._filling_leaves:
            return
        context, progress = self._context, self._progress
        self.closed_ms = context.registry.clock_ms
        progress.start_wave(self.closed_ms, context.backlog.mean_work_ms, self._deadline_progress)
        if is_after_deadline:
            self._deadline_progress = self._deadline_progress or progress
        leaves, self._first_open_index = self.leaves[self._first_open_index :], len(self.leaves)
        self._unlocked_leaves[progress] = {leaf.leaf_index: leaf for leaf in leaves}
        for leaf in leaves:
            leaf.request_reports()
        self._closed_progress, self._progress = progress, Progress(context.registry.opening)
        self._filling_leaves, self.open_update_count = {}, 0
        self.closed_count += 1

    def advance_leaves(self) -> list[Leaf]:
        """Advance the disputes, and each leaf whose state has changed; return those leaves."""
        self.disputes.advance_disputes()
        registry, advanced = self._context.registry, []
        changed_indexes = self._pop_changed_indexes()
        suspended, self._suspended = registry.suspended - self._suspended, registry.suspended
        for progress, leaves in list(self._unlocked_leaves.items()):
            indexes = {index for index in changed_indexes if index in leaves}
            if self._has_state_changed(progress):
                indexes = set(leaves)
            elif suspended:
                indexes.update(i for i, leaf in leaves.items() if leaf.involves_any(suspended))
            # Backups can complete every quorum although most members of a small wave are absent.
            may_have_quorums = indexes and progress.end_ms is None
            if may_have_quorums and all(leaf.has_quorum for leaf in leaves.values()):
                progress.record_majority(registry.clock_ms)
                indexes = set(leaves)
            for leaf in (leaves[index] for index in sorted(indexes)):
                advanced.append(leaf)
                self._advance_leaf(leaf)
            if not leaves:
                del self._unlocked_leaves[progress]
        return advanced

    def get_milestones(self) -> dict[str, int]:
        """Return the milestones of the first wave that closed after the deadline."""
        progress = self._deadline_progress or self._closed_progress
        return {
            "wave_closed": True,
            "last_wave_closed": self.closed_count,
            "majority_reported": progress.end_ms is not None,
            "nine_tenths_reported": 10 * progress.report_count >= 9 * progress.assignment_count,
            "last_member_reported": progress.report_count,
        }

    def describe_progress(self) -> str:
        """Return what the unlocked leaves are waiting for."""
        progress = next(iter(self._unlocked_leaves), self._closed_progress)
        return self.disputes.describe_progress() or (
            f"a quorum of {self._context.registry.parameters.quorum_size} validators in "
            f"{self.unlocked_count} of {len(self.leaves)} leaves ({progress.report_count} of "
            f"{progress.assignment_count} seats have reported)"
        )

    def build_views(self) -> list[LeafView]:
        """Return the public progress of each leaf."""
        return [
            LeafView(
                len(leaf.updates), len(leaf.assigned_ms), len(leaf.reports), bool(leaf.results)
            )
            for leaf in self.leaves
        ]

    def build_leaf_evidence(self) -> tuple[LeafEvidence, ...]:
        """Return the counted reports of the locked leaves."""
        return tuple(leaf.evidence for leaf in self.leaves if leaf.evidence)

    def build_confirmation_evidence(self) -> tuple[RepeatEvidence, ...]:
        """Return the answers to the repeated row checks."""
        checks = (leaf.failed_checks for leaf in self.leaves if leaf.failed_checks)
        evidence = (repeat.build_evidence() for item in checks for repeat in item.repeats)
        return tuple(item for item in evidence if item.answers.reports)

    def _is_full(self, leaf: Leaf) -> bool:
        return len(leaf.updates) == MAX_LEAF_UPDATE_COUNT

    def _pop_changed_indexes(self) -> set[int]:
        context = self._context
        indexes, context.changed_leaf_indexes = context.changed_leaf_indexes, set()
        while self._timers and self._timers[0][0] <= context.registry.clock_ms:
            indexes.add(heapq.heappop(self._timers)[1])
        return indexes

    def _has_state_changed(self, progress: Progress) -> bool:
        ends_ms = (progress.end_ms, progress.joint_end_ms, progress.short_grace_start_ms)
        state = (*ends_ms, progress.extra_grace_ms)
        previous_state, self._checked_states[progress] = self._checked_states.get(progress), state
        return state != previous_state

    def _advance_leaf(self, leaf: Leaf) -> None:
        """Lock `leaf`, or note the time and the validators that it waits for."""
        if leaf.advance_leaf():
            del self._unlocked_leaves[leaf.progress][leaf.leaf_index]
            for validator in leaf.absent:
                self._context.changed_leaf_indexes |= self._waiting_indexes.pop(validator, set())
        elif leaf.next_check_ms < math.inf:
            heapq.heappush(self._timers, (leaf.next_check_ms, leaf.leaf_index))
            for validator in leaf.awaited:
                self._waiting_indexes[validator].add(leaf.leaf_index)
