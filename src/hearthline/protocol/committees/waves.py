"""Waves: consecutive runs of reveals, each of which is scored as soon as it closes.

The scheduler closes waves before the deadline, and the seal closes the last one. Disputes, backups
and sums of earlier waves are then off the critical path.
"""

from hearthline.protocol.committees.context import AttemptContext, RevealedUpdate
from hearthline.protocol.committees.disputes import Disputes
from hearthline.protocol.committees.grace import Progress
from hearthline.protocol.committees.leaves import Leaf
from hearthline.protocol.committees.records import LeafEvidence, LeafView, RepeatEvidence

MAX_WAVE_COUNT = 8  # bounds the record's size, and how often a committee's locks can be observed


class Waves:
    """Routes reveals to leaves, and locks the leaves of the closed waves."""

    def __init__(self, context: AttemptContext) -> None:
        self.disputes = Disputes(context)
        self.leaves: list[Leaf] = []
        self.closed_count = 0
        self.closed_ms = 0  # when the last wave closed
        self.open_update_count = 0  # of the wave that takes reveals
        self._context = context
        registry = context.registry
        self._min_reporter_count = min(len(registry.keys), registry.parameters.jury_size) // 2 + 1
        self._progress = self._closed_progress = Progress(self._min_reporter_count)
        self._filling_leaves: dict[int, Leaf] = {}  # by committee index
        self._unlocked_leaves: dict[Progress, list[Leaf]] = {}  # by closed wave
        self._confirming_leaves: list[Leaf] = []  # locked, with a suspended checker's confirmation

    @property
    def unlocked_count(self) -> int:
        """The number of unlocked leaves in closed waves."""
        return sum(map(len, self._unlocked_leaves.values()))

    def add_update(self, update: RevealedUpdate) -> None:
        """Add `update` to its committee's leaf in the open wave."""
        index = self._context.draws.committee_indexes[update.update_index]
        if index not in self._filling_leaves:
            leaf = Leaf(self._context, self.disputes, self._progress, len(self.leaves), index)
            self._filling_leaves[index] = leaf
            self.leaves.append(leaf)
        self._filling_leaves[index].add_update(update)
        self.open_update_count += 1

    def close_wave(self) -> None:
        """Request the reports on the open wave, if it has updates, and open the next."""
        if not self._filling_leaves:
            return
        self._progress.start_ms = self.closed_ms = self._context.registry.clock_ms
        leaves = self._unlocked_leaves[self._progress] = list(self._filling_leaves.values())
        for leaf in leaves:
            leaf.request_reports()
        self._closed_progress, self._progress = self._progress, Progress(self._min_reporter_count)
        self._filling_leaves, self.open_update_count = {}, 0
        self.closed_count += 1

    def advance_leaves(self) -> list[Leaf]:
        """Advance the disputes and the leaves, and return the newly locked leaves."""
        self.disputes.advance_disputes()
        locked = []
        for progress, leaves in list(self._unlocked_leaves.items()):
            # Backups can complete every quorum although most members of a small wave are absent.
            if progress.end_ms is None and all(leaf.has_quorum for leaf in leaves):
                progress.record_majority(self._context.registry.clock_ms)
            locked += [leaf for leaf in leaves if leaf.advance_leaf()]
            leaves[:] = [leaf for leaf in leaves if not leaf.results]
            if not leaves:
                del self._unlocked_leaves[progress]
        self._confirming_leaves = [
            leaf for leaf in self._confirming_leaves + locked if not leaf.advance_confirmations()
        ]
        return locked

    def get_milestones(self) -> dict[str, int]:
        """Return the milestones of the last closed wave."""
        progress = self._closed_progress
        return {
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
        return tuple(
            LeafEvidence(leaf.update_indexes, leaf.build_answers())
            for leaf in self.leaves
            if leaf.results
        )

    def build_confirmation_evidence(self) -> tuple[RepeatEvidence, ...]:
        """Return the counted reports of the locked confirmations."""
        return tuple(
            RepeatEvidence(item.update_indexes, item.checker, item.build_answers())
            for leaf in self.leaves
            for item in leaf.confirmations
            if item.counted
        )
