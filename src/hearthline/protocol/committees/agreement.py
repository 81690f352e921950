"""Agreement on every leaf's measurements: seats, spares, disputes and locks."""

import functools
import math
from collections import defaultdict

import numpy as np

from hearthline.protocol.committees.assignment import Assignment
from hearthline.protocol.committees.disputes import Disputes
from hearthline.protocol.committees.grace import Progress
from hearthline.protocol.committees.leaves import Leaf
from hearthline.protocol.committees.task_registry import OpenReportTask, Rows, TaskRegistry
from hearthline.protocol.committees.tasks import ScoreTask
from hearthline.protocol.parameters import Parameters, compute_score_quorum
from hearthline.protocol.records import LeafView
from hearthline.protocol.rounds.submissions import RevealedUpdate

LEAF_PAY_UNITS = 16  # a vote, a sum or a spare's report is 1
SPARE_PART_COUNT = 24  # a missing seat is split among this many spares, to finish sooner
EXTRA_SPARE_COUNT = 3  # spares beyond the missing reports, since spares may be silent too
SHORT_LEAF_DIVISOR = 16  # spares for a sixteenth of the leaves add under 4% to the work


class ScoreAgreement:
    """Locks a leaf when a quorum matches, nobody dissents, and the grace period is over."""

    def __init__(
        self,
        registry: TaskRegistry,
        parameters: Parameters,
        assignment: Assignment,
        reveals: dict[int, RevealedUpdate],
    ) -> None:
        self._registry = registry
        self._parameters = parameters
        self._assignment = assignment
        self._reveals = reveals
        self._tolerance = np.array(assignment.rules.tolerance, np.int64)
        self._spare_task_count = 0
        self._voided: set[int] = set()
        self._progress = Progress(sum(map(len, assignment.committees)), registry.clock_ms)
        self.disputes = Disputes(
            registry,
            reveals,
            tolerance=self._tolerance,
            jury_size=parameters.jury_size,
            timeout_ms=assignment.costs.estimate_timeout_ms(parameters.seats_per_validator),
        )
        self.leaves = [
            Leaf(index, [item for item in indexes if item in reveals], committee, self._tolerance)
            for index, (indexes, committee) in enumerate(
                zip(assignment.leaves, assignment.committees, strict=True)
            )
        ]
        # Committee members of each unlocked leaf that have neither reported nor been suspended.
        self._silent = {leaf.index: set(leaf.committee) for leaf in self.leaves}
        for leaf in self.leaves:
            task = self._open_task(leaf, slice(None), leaf.update_indexes)
            registry.assign_task(task.task_id, leaf.committee, task)

    @property
    def is_complete(self) -> bool:
        """Whether every leaf is locked."""
        return not self._silent

    def get_milestones(self) -> dict[str, int]:
        """Return the timeline's milestones; each one's time is the last change of its value."""
        progress = self._progress
        return {
            "majority_reported": progress.end_ms is not None,
            "nine_tenths_reported": 10 * progress.report_count >= 9 * progress.seat_count,
            "majority_locked": 2 * len(self._silent) < len(self.leaves),
            "last_suspension": len(self._voided),
            "last_spare_seated": self._spare_task_count,
            "last_member_reported": progress.report_count,
            "scored": self.is_complete,
        }

    def advance(self) -> list[Leaf]:
        """Open the juries and spare seats that are due, and return the newly locked leaves."""
        self.disputes.advance()
        self._void_suspended_validators()
        locked = []
        end_ms, quorum = self._progress.end_ms, self._get_quorum()
        is_before_grace = end_ms is None or self._registry.clock_ms < end_ms
        are_spares_cheap = not is_before_grace and self._are_few_leaves_short()
        for index, silent in list(self._silent.items()):
            leaf = self.leaves[index]
            is_undisturbed = is_before_grace and not leaf.conflicts and not leaf.spares
            if is_undisturbed and silent and len(silent) + len(leaf.reports) >= quorum:
                continue  # nothing below can apply, and this loop runs for every batch
            self.disputes.open_juries(leaf)
            if leaf.spares and not self._has_quorum(leaf):
                leaf.no_quorum_ms = self._registry.clock_ms
            if self._is_lockable(leaf, silent):
                self._lock_leaf(leaf)
                locked.append(leaf)
            elif self._are_spares_due(leaf, silent, are_spares_cheap=are_spares_cheap):
                self._add_spares(leaf)
        return locked

    def describe_progress(self) -> str:
        """Return what the unlocked leaves are waiting for."""
        return self.disputes.describe_progress() or (
            f"a quorum of {self._get_quorum()} validators in {len(self._silent)} of "
            f"{len(self.leaves)} leaves ({self._progress.report_count} of "
            f"{self._progress.seat_count} seats have reported; a majority must)"
        )

    def build_views(self) -> list[LeafView]:
        """Return the public progress of each leaf."""
        return [
            LeafView(
                len(leaf.update_indexes),
                len(leaf.committee) + len(leaf.spares),
                len(leaf.reports),
                leaf.index not in self._silent,
            )
            for leaf in self.leaves
        ]

    def _get_quorum(self) -> int:
        return compute_score_quorum(self._parameters, len(self._registry.keys))

    def _has_quorum(self, leaf: Leaf) -> bool:
        return not leaf.update_indexes or leaf.coverage.min() >= self._get_quorum()

    def _is_lockable(self, leaf: Leaf, silent: set[int]) -> bool:
        if leaf.spares and self._registry.clock_ms < leaf.no_quorum_ms + self._parameters.grace_ms:
            return False  # the slower spares get a grace period too
        return not leaf.conflicts and self._is_grace_over(silent) and self._has_quorum(leaf)

    def _open_task(
        self, leaf: Leaf, positions: list[int] | slice, update_indexes: list[int]
    ) -> ScoreTask:
        handle_report = functools.partial(self._add_report, leaf, positions)
        shape = (len(update_indexes), len(self._tolerance))
        leaf.task_ids.append(self._registry.open_task(OpenReportTask(shape, handle_report)))
        return ScoreTask(leaf.task_ids[-1], tuple(update_indexes))

    def _add_report(
        self, leaf: Leaf, positions: list[int] | slice, validator: int, rows: Rows
    ) -> None:
        self._mark_answered(leaf, validator)
        leaf.add_report(validator, positions, rows)
        report = leaf.reports[validator]
        for position, verdict in leaf.verdicts.items():
            if report.mask[position]:
                verdict.judge_report(self._registry, validator, report.rows[position])

    def _mark_answered(self, leaf: Leaf, validator: int) -> None:
        if validator in self._silent[leaf.index]:
            self._silent[leaf.index].remove(validator)
            self._progress.add_report(self._registry.clock_ms)

    def _void_suspended_validators(self) -> None:
        suspended = self._registry.suspended - self._voided
        if not suspended:
            return
        self._voided |= suspended
        for leaf in (self.leaves[index] for index in self._silent):
            leaf.void_reports(suspended)
            for validator in suspended.intersection(leaf.committee):
                self._mark_answered(leaf, validator)
                leaf.spare_deadline_ms = 0

    def _is_grace_over(self, silent: set[int]) -> bool:
        if not silent:
            return True
        end_ms, clock_ms = self._progress.end_ms, self._registry.clock_ms
        if end_ms is None or clock_ms < end_ms:
            return False
        end_ms = max(end_ms, self._assignment.backlog.get_end_ms(silent))
        return clock_ms >= end_ms + self._parameters.grace_ms * len(silent)

    def _are_few_leaves_short(self) -> bool:
        quorum = self._get_quorum()
        short_count = sum(len(self.leaves[index].reports) < quorum for index in self._silent)
        return SHORT_LEAF_DIVISOR * short_count <= len(self.leaves)

    def _are_spares_due(self, leaf: Leaf, silent: set[int], *, are_spares_cheap: bool) -> bool:
        """Return whether the members that reported or are still awaited fall short of a quorum.

        Cheap spares run beside the grace period. When many leaves are short, their members are
        probably only slow, which spares would make worse.
        """
        clock_ms, end_ms = self._registry.clock_ms, self._progress.end_ms
        missing_count = self._get_quorum() - len(leaf.reports.keys() & leaf.committee)
        if missing_count <= 0 or clock_ms < leaf.spare_deadline_ms or self._has_quorum(leaf):
            return False
        if end_ms is not None and clock_ms >= end_ms + self._parameters.task_timeout_ms // 2:
            silent = {validator for validator in silent if not self._is_grace_over({validator})}
        return are_spares_cheap or missing_count > len(silent)

    def _add_spares(self, leaf: Leaf) -> None:
        """Seat spares for the positions that lack a quorum, a few positions per spare."""
        positions_by_deficit: dict[int, list[int]] = defaultdict(list)
        for position, deficit in enumerate((self._get_quorum() - leaf.coverage).tolist()):
            if deficit > 0:
                positions_by_deficit[deficit].append(position)
        part_size = math.ceil(len(leaf.update_indexes) / SPARE_PART_COUNT)
        for deficit, positions in positions_by_deficit.items():
            for start in range(0, len(positions), part_size):
                self._seat_spares(leaf, positions[start : start + part_size], deficit)
        largest_share = max(map(len, leaf.spares.values()), default=0)
        timeout_ms = self._assignment.costs.estimate_timeout_ms(largest_share)
        leaf.spare_deadline_ms = self._registry.clock_ms + timeout_ms

    def _seat_spares(self, leaf: Leaf, positions: list[int], deficit: int) -> None:
        seated = [spare for spare, held in leaf.spares.items() if not held.isdisjoint(positions)]
        spares = self._registry.draw_spares(deficit + EXTRA_SPARE_COUNT, leaf.committee + seated)
        if not spares:
            return
        self._spare_task_count += 1
        for spare in spares:
            leaf.spares.setdefault(spare, set()).update(positions)
        update_indexes = [leaf.update_indexes[position] for position in positions]
        task = self._open_task(leaf, positions, update_indexes)
        updates = [self._reveals[index].event for index in update_indexes]
        self._registry.assign_task(task.task_id, spares, *updates, task)

    def _lock_leaf(self, leaf: Leaf) -> None:
        for task_id in leaf.task_ids:
            self._registry.close_task(task_id)
        for validator in self._silent.pop(leaf.index):
            self._registry.conduct[validator].missed_seat_count += 1
        for validator in leaf.reports:
            pay_units = LEAF_PAY_UNITS if validator in leaf.committee else 1
            self._registry.credit_report(validator, pay_units)
