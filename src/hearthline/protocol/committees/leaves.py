"""One leaf's reports: which conflict, which updates lack a quorum, and their medians."""

from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from hearthline.protocol.committees.task_registry import Rows
from hearthline.protocol.committees.votes import Verdict
from hearthline.protocol.messages import MAX_REPORT_VALUE


class Conflict(NamedTuple):
    """Two validators whose reports on one update differ by more than the tolerance."""

    position: int
    parties: tuple[int, int]


@dataclass(frozen=True, slots=True)
class LeafReport:
    """One validator's rows for a leaf; `mask` marks the positions that it reported."""

    rows: Rows
    mask: NDArray[np.bool_]


class Leaf:
    """The revealed updates of one leaf. A position is an index into `update_indexes`."""

    def __init__(
        self, index: int, update_indexes: list[int], committee: list[int], tolerance: Rows
    ) -> None:
        self.index = index
        self.update_indexes = update_indexes
        self.committee = committee
        self.reports: dict[int, LeafReport] = {}
        self.verdicts: dict[int, Verdict] = {}
        self.conflicts: list[Conflict] = []
        self.coverage = np.zeros(len(update_indexes), np.int64)  # reports per position
        self.task_ids: list[int] = []
        self.spares: dict[int, set[int]] = {}  # positions that each spare has been assigned
        self.spare_deadline_ms = 0
        self.no_quorum_ms = 0  # the last time at which its spares had not yet completed a quorum
        self._tolerance = tolerance
        # The extremes of all reported values, voided ones included.
        shape = (len(update_indexes), len(tolerance))
        self._minimums = np.full(shape, MAX_REPORT_VALUE)
        self._maximums = np.full(shape, -MAX_REPORT_VALUE)

    def add_report(self, validator: int, positions: list[int] | slice, rows: Rows) -> None:
        """Record `rows` as `validator`'s measurements at `positions`."""
        report = self.reports.pop(validator, None) or LeafReport(
            np.zeros(self._minimums.shape, np.int64), np.zeros(len(self.update_indexes), bool)
        )
        report.rows[positions] = rows
        report.mask[positions] = True
        self.coverage[positions] += 1
        minimums = self._minimums[positions] = np.minimum(self._minimums[positions], rows)
        maximums = self._maximums[positions] = np.maximum(self._maximums[positions], rows)
        if np.count_nonzero(maximums - minimums > self._tolerance):
            self.conflicts += self._find_conflicts(validator, report)
        self.reports[validator] = report

    def void_reports(self, validators: set[int]) -> None:
        """Discard the reports of `validators`."""
        for validator in validators.intersection(self.reports):
            self.coverage -= self.reports.pop(validator).mask
        self.conflicts = [item for item in self.conflicts if validators.isdisjoint(item.parties)]

    def add_verdict(self, position: int, verdict: Verdict) -> None:
        """Settle `position`, so that only conflicts at other positions remain."""
        self.verdicts[position] = verdict
        reports, self.reports, self.conflicts = self.reports, {}, []
        for validator, report in reports.items():
            self.conflicts += self._find_conflicts(validator, report)
            self.reports[validator] = report

    def compute_results(self) -> list[tuple[list[int], tuple[int, ...]]]:
        """Return the recorded row and the reporting validators of each position."""
        if not self.update_indexes:
            return []
        rows, masks = self._stack_reports()
        rows[~masks] = np.iinfo(np.int64).max
        medians = np.sort(rows, axis=0)[(self.coverage - 1) // 2, np.arange(rows.shape[1])]
        for position, verdict in self.verdicts.items():
            medians[position] = verdict.row
        if masks.all():
            scorers = [tuple(self.reports)] * len(medians)
        else:
            validators = np.array(list(self.reports))
            scorers = [tuple(validators[mask].tolist()) for mask in masks.T]
        return list(zip(medians.tolist(), scorers, strict=True))

    def _stack_reports(self) -> tuple[Rows, NDArray[np.bool_]]:
        reports = self.reports.values()
        return np.array([item.rows for item in reports]), np.array([item.mask for item in reports])

    def _find_conflicts(self, validator: int, report: LeafReport) -> list[Conflict]:
        """Return one conflict for each recorded report that `report` contradicts."""
        if not self.reports:
            return []
        rows, masks = self._stack_reports()
        differs = (np.abs(rows - report.rows) > self._tolerance).any(axis=2) & masks & report.mask
        if not differs.any():
            return []
        differs[:, list(self.verdicts)] = False
        return [
            Conflict(int(positions.argmax()), (other, validator))
            for other, positions in zip(self.reports, differs, strict=True)
            if positions.any()
        ]
