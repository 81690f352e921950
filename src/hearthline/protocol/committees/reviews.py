"""Reviews: votes on floating-point values about which a committee's reports conflict.

A crafted update amplifies rounding errors without limit, so such a conflict proves no report wrong.
A review therefore sets the value and excludes no validator. An update has at most one review of
its measurement, and one for each confirmation of its row checks.
"""

import functools
from collections.abc import Mapping, Sequence

import numpy as np
from numpy.typing import NDArray

from hearthline.protocol.committees.context import (
    AttemptContext,
    RevealedUpdate,
    build_update_event,
)
from hearthline.protocol.committees.entries import ReportEntry, SumEntry
from hearthline.protocol.committees.records import RepeatEvidence
from hearthline.protocol.committees.registry import Penalty
from hearthline.protocol.committees.tasks import MeasureTask, RowTask
from hearthline.protocol.committees.votes import (
    MATCH_DISTANCE,
    Row,
    Vote,
    VoteResult,
    VoteSpec,
    build_comparator,
    compute_penalty_margin,
)
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.scoring.measurements import ScoringRules

# Colluders are a majority of that many draws as rarely as they reach the margin.
_DRAWS_PER_MARGIN = 4


def get_tolerance(rules: ScoringRules, checker: int | None) -> Row:
    """Return the tolerance of a row check if there is a `checker`, else that of a measurement."""
    return rules.tolerance if checker is None else rules.row_tolerance


def compute_review_margin(parameters: Parameters, draw_count: int = 0) -> int:
    """Return the margin that decides a row of a review with `draw_count` draws."""
    margin = max(parameters.committee_size, compute_penalty_margin(parameters.jury_size))
    return margin if draw_count < _DRAWS_PER_MARGIN * margin else 1


def build_update_vote_spec(
    context: AttemptContext, updates: Sequence[RevealedUpdate], checker: int | None
) -> VoteSpec:
    """Ask for the row checks of `updates` under the seeds of `checker`, or their measurements."""
    events = tuple(build_update_event(context.draws, update, checker) for update in updates)
    task_type: type[MeasureTask | RowTask] = MeasureTask if checker is None else RowTask
    name = "the measurement" if checker is None else "a row check"
    tolerance = get_tolerance(context.rules, checker) * len(updates)
    return VoteSpec(
        description=f"{name} of update {updates[0].update_index}",
        build_task=functools.partial(task_type, updates=events),
        input_digest=context.compute_input_digest(task_type, events),
        value_count=len(tolerance),
        is_close=build_comparator(tolerance),
        work_ms=len(updates) * (context.download_ms + context.measure_ms),
        penalty=Penalty.NONE,
    )


class Review(Vote):
    """A vote on one row per update, which ends when each row is decided or has no majority.

    It follows the committee's own order, so further reviews give colluders no further chance.
    """

    def __init__(
        self, context: AttemptContext, updates: Sequence[RevealedUpdate], checker: int | None
    ) -> None:
        draws, parameters = context.draws, context.registry.parameters
        self.update_indexes = tuple(update.update_index for update in updates)
        self.checker = checker
        self._tolerance = np.array(get_tolerance(context.rules, checker))
        self._clusters: list[list[int]] = []  # the largest of each row
        self._clustered_voters: list[int] = []
        order = draws.iterate_committee(draws.committee_indexes[self.update_indexes[0]])
        super().__init__(context.registry, order, build_update_vote_spec(context, updates, checker))
        # A small review gets about a dispute's work, so that absence and dissent do not delay it.
        spare_count = parameters.jury_size // len(updates)
        if checker is not None:  # a row check costs more than a measurement
            spare_count = 2 * parameters.jury_size // (len(updates) + 2)
        self.extend_draws(max(compute_review_margin(parameters), spare_count))

    def get_row(self, update_index: int) -> Row | None:
        """Return the median for an update, once the review has ended."""
        width = len(self._tolerance)
        start = width * self.update_indexes.index(update_index)
        return self.result.row[start : start + width] if self.result else None

    def get_max_draw_count(self) -> int:
        """Return the draws from which a majority decides a row."""
        return _DRAWS_PER_MARGIN * compute_review_margin(self.registry.parameters)

    def get_required_margin(self, cluster: list[int]) -> int:
        """Return the margin for the draws so far."""
        return compute_review_margin(self.registry.parameters, self.draw_count)

    def add_answer(self, validator: int, entry: ReportEntry | SumEntry) -> None:
        """Keep the answer. Rows are matched separately."""
        self.rows[validator], self.entries[validator] = self.decode_answer(entry), entry

    def _find_cluster(self) -> list[int]:
        """Return the smallest cluster of the rows that can still be decided, if there are any."""
        if not (voters := self._list_voters()):
            return []
        if voters != self._clustered_voters:
            self._clustered_voters, self._clusters = voters, self._match_rows(voters)
        clusters = sorted(self._clusters, key=len)
        return next((item for item in clusters if not self._is_split(item)), clusters[0])

    def _match_rows(self, voters: list[int]) -> list[list[int]]:
        values = np.array([self.rows[validator] for validator in voters])
        clusters = []
        for rows in np.split(values, len(self.update_indexes), axis=1):
            do_match = (np.abs(rows - rows[:, None]) <= MATCH_DISTANCE * self._tolerance).all(2)
            clusters.append(np.array(voters)[max(do_match, key=np.count_nonzero)].tolist())
        return clusters

    def _set_result(self, voters: list[int], *, is_conclusive: bool) -> None:
        super()._set_result(self._list_voters(), is_conclusive=is_conclusive)


class Reviews:
    """The reviews of one attempt."""

    def __init__(self, context: AttemptContext) -> None:
        self._context = context
        self._reviews: dict[tuple[int | None, int], Review] = {}  # by (checker, update index)
        self._open_reviews: dict[Review, Mapping[int, Row]] = {}  # with the checker's rows

    def request_review(
        self,
        updates: Sequence[RevealedUpdate],
        checker: int | None,
        checker_rows: Mapping[int, Row],
    ) -> None:
        """Review those of `updates` that have no review. `checker_rows` is by update index."""
        updates = [item for item in updates if (checker, item.update_index) not in self._reviews]
        if updates:
            review = Review(self._context, updates, checker)
            self._open_reviews[review] = checker_rows
            self._reviews |= {(checker, index): review for index in review.update_indexes}

    def get_row(self, checker: int | None, update_index: int) -> Row | None:
        """Return the result for an update, if its review has ended."""
        review = self._reviews.get((checker, update_index))
        return review.get_row(update_index) if review else None

    def advance_reviews(self) -> None:
        """Count the answers, and penalize each checker whose rows a result contradicts."""
        for review in [item for item in self._open_reviews if item.advance_vote()]:
            checker_rows = self._open_reviews.pop(review)
            self._context.changed_leaf_indexes |= self._context.reviewed_leaf_indexes
            if review.checker is None:
                continue
            is_close = build_comparator(self._context.rules.row_tolerance)
            for index in review.update_indexes:
                description, row = f"a row check of update {index}", review.get_row(index) or ()
                VoteResult(description, row, is_close, Penalty.PAY).penalize_if_deviating(
                    review.registry, review.checker, checker_rows[index]
                )

    def build_evidence(self) -> tuple[RepeatEvidence, ...]:
        """Return the answers of the reviews that have ended."""
        return tuple(
            RepeatEvidence(review.update_indexes, review.checker, review.build_answers())
            for review in dict.fromkeys(self._reviews.values())
            if review.result
        )


def list_inexact_conflicts(reports: Sequence[NDArray[np.int64]], tolerance: Row) -> list[int]:
    """Return the indexes of the rows in which floating-point values of `reports` conflict."""
    if len(reports) < 2:
        return []
    limits = np.array(tolerance)
    ranges = np.ptp(np.array(reports)[..., : len(limits)], axis=0)
    indexes: list[int] = np.flatnonzero(((ranges > limits) & (limits > 0)).any(axis=1)).tolist()
    return indexes


def apply_review(median: Sequence[int], reviewed: Sequence[int], tolerance: Row) -> list[int]:
    """Return the exact values of a committee's `median`, and the other values of `reviewed`."""
    columns = zip(median, reviewed, tolerance, strict=True)
    return [reviewed_value if limit else value for value, reviewed_value, limit in columns]
