"""Checks a round's measurements against the signed answers of its committees."""

import itertools
from collections.abc import Collection, Iterator, Sequence

import numpy as np

from hearthline.compat.v4.answer_checks import (
    AnswerChecker,
    InvalidEvidenceError,
    SignedAnswer,
    require_evidence,
    run_checks,
    run_task_checks,
)
from hearthline.compat.v4.committees import (
    MAX_LEAF_UPDATE_COUNT,
    MEASUREMENT_WIDTH,
    ROW_CHECK_WIDTH,
    ROW_ERROR_COLUMN,
    Rows,
    apply_review,
    compute_medians,
    compute_quorum,
    compute_review_margin,
    decide_lock,
    get_tolerance,
    list_inexact_conflicts,
)
from hearthline.compat.v4.genesis import BlobRef, ModelSpec
from hearthline.compat.v4.input_digests import (
    MeasureTask,
    RevealedUpdate,
    RowTask,
    ScoreTask,
    UpdateTask,
    build_update_event,
)
from hearthline.compat.v4.messages import LeafEvidence, RepeatEvidence, Shard, derive_shard_seed
from hearthline.compat.v4.records import RoundRecord
from hearthline.protocol.crypto import Digest


class ScoreChecker(AnswerChecker):
    """Checks the gradient, the leaves and their repeats, and the baseline's updates."""

    def __init__(self, spec: ModelSpec, record: RoundRecord) -> None:
        super().__init__(spec, record)
        self._void_checkers: set[int] = set()  # whose failed row checks a leaf may have ignored
        if self._opening.protocol_rules.slashes_only_exact_errors:
            results = enumerate(self._body.validators)
            self._void_checkers = {index for index, item in results if item.suspension_reason}
        self._reviewed_rows: dict[tuple[int | None, int], list[int]] = {}
        self._dispute_rows: dict[int, tuple[RepeatEvidence, list[int]]] = {}
        self._confirmed_rows: dict[tuple[int | None, int], Rows | None] = {}  # None: overridden
        self._scored_indexes: set[int] = set()
        self._leaves: list[tuple[int, tuple[int, ...]]] = []  # (signed task ID, update indexes)
        self._whole_row_indexes = set(self._evidence.whole_row_indexes or ())

    def iterate_problems(self) -> Iterator[str]:
        """Yield each measurement that its committee has not signed."""
        evidence = self._evidence
        yield from run_task_checks("dispute", self._check_dispute, enumerate(evidence.disputes))
        yield from run_task_checks("review", self._check_review, zip(evidence.reviews or ()))
        yield from run_task_checks(
            "confirmation", self._check_confirmation, zip(evidence.confirmations)
        )
        yield from run_task_checks("leaf", self._check_leaf, zip(evidence.leaves))
        yield from run_task_checks("gradient", self._check_gradient, enumerate(evidence.gradients))
        yield from run_checks(self._check_coverage, self._check_baseline)

    def _check_lock(
        self, drawn: list[int], reporters: Collection[int], conflict: str | None = None
    ) -> None:
        """Require that the rule of the state machine locks a committee with `reporters`."""
        size = self._draws.committee_size
        lock = decide_lock(
            self._opening,
            drawn[:size],
            drawn[size:],
            reporters=reporters,
            suspended=self._suspended,
            has_dissent=conflict is not None,
        )
        count = compute_quorum(self._parameters, len(set(drawn) - self._suspended))
        require_evidence(lock, conflict or f"{len(reporters)} validators signed, expected {count}")

    def _list_updates(self, update_indexes: Sequence[int]) -> list[RevealedUpdate]:
        require_evidence(update_indexes, "it has no update")
        updates = []
        for index in update_indexes:
            require_evidence(0 <= index < len(self._body.updates), f"update {index} does not exist")
            result = self._body.updates[index]
            if result.reveal is None:
                raise InvalidEvidenceError(f"update {index} was not revealed")
            key, blob = result.commit.key, BlobRef(result.reveal.digest, result.reveal.size)
            shard = Shard(
                key, derive_shard_seed(self._body.seed, key), result.commit.body.sequence_count
            )
            preview = BlobRef(result.preview_digest, 0) if result.preview_digest else None
            has_whole_row = index in self._whole_row_indexes
            updates.append(RevealedUpdate(index, shard, blob, 0, b"", preview, has_whole_row))
        return updates

    def _compute_input_digest(
        self, task_type: type[UpdateTask], updates: list[RevealedUpdate], checker: int | None
    ) -> Digest:
        events = [build_update_event(self._draws, update, checker) for update in updates]
        gradient, batch = self._evidence.gradient, self._body.score_batches[0]
        return self._input_digests.compute_update_input_digest(task_type, gradient, batch, events)

    def _list_committee(self, task: LeafEvidence | RepeatEvidence, min_count: int = 0) -> list[int]:
        indexes = {self._draws.committee_indexes[index] for index in task.update_indexes}
        require_evidence(len(indexes) == 1, "its updates were drawn for different committees")
        order = self._draws.iterate_committee(indexes.pop())
        return self._list_draws(task.answers, order, min_count or self._draws.committee_size)

    def _check_dispute(self, index: int, dispute: RepeatEvidence) -> None:
        if not dispute.answers.reports:
            return
        is_row = dispute.checker is not None
        updates = self._list_updates(dispute.update_indexes)
        require_evidence(len(updates) == 1, "it has several updates")
        input_digest = self._compute_input_digest(
            RowTask if is_row else MeasureTask, updates, dispute.checker
        )
        shape = (1, ROW_CHECK_WIDTH if is_row else MEASUREMENT_WIDTH)
        order = self._draws.iterate_dispute_voters(index)
        medians = self._decode_vote(dispute.answers, order, input_digest, shape)
        self._dispute_rows[index] = (dispute, medians[0].tolist())

    def _check_review(self, review: RepeatEvidence) -> None:
        require_evidence(
            self._opening.protocol_rules.slashes_only_exact_errors, "version 2 has none"
        )
        indexes, checker = review.update_indexes, review.checker
        task_type = MeasureTask if checker is None else RowTask
        input_digest = self._compute_input_digest(task_type, self._list_updates(indexes), checker)
        margin = compute_review_margin(self._parameters, review.answers.draw_count)
        drawn = self._list_committee(review, compute_review_margin(self._parameters))
        shape = (len(indexes), len(get_tolerance(self._rules, checker)))
        reports = self._decode_reports(review.answers, drawn, lambda _: input_digest, shape)
        count = min(self._majority, (len(set(drawn) - self._suspended) + margin + 1) // 2)
        require_evidence(
            len(reports) >= count, f"{len(reports)} validators signed, expected {count}"
        )
        for index, row in zip(indexes, compute_medians(reports.values()).tolist(), strict=True):
            require_evidence((checker, index) not in self._reviewed_rows, f"update {index} has two")
            self._reviewed_rows[checker, index] = row

    def _list_overrides(
        self, task: LeafEvidence | RepeatEvidence, checker: int | None
    ) -> dict[int, list[int]]:
        rows = {}
        for row_index, dispute_index in task.answers.overrides:
            require_evidence(
                dispute_index in self._dispute_rows, f"dispute {dispute_index} has no result"
            )
            dispute, rows[row_index] = self._dispute_rows[dispute_index]
            expected = (task.update_indexes[row_index : row_index + 1], checker)
            is_relevant = row_index >= 0 and (dispute.update_indexes, dispute.checker) == expected
            require_evidence(is_relevant, f"dispute {dispute_index} is about another row")
        return rows

    def _check_confirmation(self, confirmation: RepeatEvidence) -> None:
        indexes, checker = confirmation.update_indexes, confirmation.checker
        input_digest = self._compute_input_digest(RowTask, self._list_updates(indexes), checker)
        drawn, shape = self._list_committee(confirmation), (len(indexes), ROW_CHECK_WIDTH)
        reports = self._decode_reports(confirmation.answers, drawn, lambda _: input_digest, shape)
        self._check_lock(drawn, [item for item in drawn if item in reports or item == checker])
        require_evidence(checker not in reports, "the checker confirms its own rows")
        overrides = self._list_overrides(confirmation, checker)
        for row_index, index in enumerate(indexes):
            rows = np.array([report[row_index] for report in reports.values()])
            is_compared = reports and row_index not in overrides
            self._confirmed_rows[checker, index] = rows if is_compared else None

    def _is_confirmed(self, checker: int, update_index: int, row: Rows) -> bool:
        if (checker, update_index) not in self._confirmed_rows:
            return False
        rows = self._confirmed_rows[checker, update_index]
        reviewed = self._reviewed_rows.get((checker, update_index))
        return rows is None or any(
            (np.abs(row - expected) <= self._rules.row_tolerance).all()
            for expected in (rows, np.array(reviewed) if reviewed else rows)
        )

    def _check_leaf(self, leaf: LeafEvidence) -> None:
        indexes, updates = leaf.update_indexes, self._list_updates(leaf.update_indexes)
        is_distinct = len(set(indexes) - self._scored_indexes) == len(indexes)
        require_evidence(is_distinct, "an update is scored twice")
        self._scored_indexes.update(indexes)
        drawn = self._list_committee(leaf)
        reports = self._decode_reports(
            leaf.answers,
            drawn,
            lambda signer: self._compute_input_digest(ScoreTask, updates, signer),
            (len(indexes), MEASUREMENT_WIDTH + ROW_CHECK_WIDTH),
        )
        require_evidence(reports, "no validator signed")
        self._leaves.append((leaf.answers.reports[0].body.task_id, indexes))
        values, scorers = np.array(list(reports.values())), tuple(reports)
        measurements = values[..., :MEASUREMENT_WIDTH]
        medians, overrides = (
            compute_medians(measurements).tolist(),
            self._list_overrides(leaf, None),
        )
        tolerance, ranges = self._rules.tolerance, np.ptp(measurements, axis=0)
        for row_index in list_inexact_conflicts(list(measurements), tolerance):
            if reviewed := self._reviewed_rows.get((None, indexes[row_index])):
                medians[row_index] = apply_review(medians[row_index], reviewed, tolerance)
                ranges[row_index, np.flatnonzero(tolerance)] = 0
        do_match = (ranges <= tolerance).all(axis=1)
        conflicts = (
            f"the reports on update {index} conflict"
            for row_index, index in enumerate(indexes)
            if not do_match[row_index] and row_index not in overrides
        )
        self._check_lock(drawn, reports, next(conflicts, None))
        are_failed = (values[..., ROW_ERROR_COLUMN] > self._rules.max_row_error).T.tolist()
        for row_index, index in enumerate(indexes):
            result, name = self._body.updates[index], f"update {index}"
            expected = tuple(overrides.get(row_index, medians[row_index]))
            require_evidence(
                result.measurement == expected, f"the signed measurement of {name} is {expected}"
            )
            require_evidence(result.scorers == scorers, f"the scorers of {name} are {scorers}")
            checkers = list(itertools.compress(scorers, are_failed[row_index]))
            if not result.has_false_row:
                checkers = [item for item in checkers if item not in self._void_checkers]
            require_evidence(
                result.has_false_row == bool(checkers), f"has_false_row of {name} is wrong"
            )
            is_confirmed = len(checkers) in (0, len(scorers)) or any(
                self._is_confirmed(item, index, reports[item][row_index, MEASUREMENT_WIDTH:])
                for item in checkers
            )
            require_evidence(is_confirmed, f"the false row of {name} is not confirmed")

    def _check_gradient(self, index: int, claims: Sequence[SignedAnswer]) -> None:
        batches = self._body.score_batches
        require_evidence(index < len(batches), "it has no score batch")
        if not claims and self._evidence.gradient is None:
            return
        input_digest = self._input_digests.compute_gradient_input_digest(batches[index])
        signers = set(
            self._check_signers(claims, set(self._indexes.values()), lambda _: input_digest)
        )
        order = self._draws.iterate_gradient_voters(index, len(batches))
        changes = (1 if item in signers else -(item not in self._suspended) for item in order)
        # An inconclusive vote ends with a majority of `jury_size` draws.
        is_decided = len(signers) >= self._majority or any(
            margin
            >= (1 if count >= self._parameters.jury_size else self._parameters.committee_size)
            for count, margin in enumerate(itertools.accumulate(changes), 1)
        )
        require_evidence(is_decided, "too few of the drawn validators signed an upload")

    def _check_coverage(self) -> None:
        for index, update in enumerate(self._body.updates):
            needs_report = (
                update.reveal or update.measurement or update.scorers or update.has_false_row
            )
            is_covered = index in self._scored_indexes or not needs_report
            require_evidence(is_covered, f"no committee signed a measurement of update {index}")
        count = min(len(self._scored_indexes), self._rules.whole_row_reveal_count or 0)
        checked_indexes = self._whole_row_indexes & self._scored_indexes
        require_evidence(
            len(checked_indexes) == count, f"{count} updates must have whole row checks"
        )
        if self._scored_indexes:
            has_gradients = len(self._evidence.gradients) == len(self._body.score_batches)
            require_evidence(self._evidence.gradient and has_gradients, "a gradient is missing")

    def _check_baseline(self) -> None:
        """Require all reference updates; before version 4, those of one leaf per committee."""
        recorded, updates = list(self._evidence.baseline_indexes or ()), self._body.updates
        keys, committees = set(self._parameters.reference_workers), set()
        expected: list[int] = []
        if self._opening.protocol_rules.uses_all_references:
            for index, update in enumerate(updates):
                if update.commit.key in keys and update.measurement and not update.has_false_row:
                    expected.append(index)
            require_evidence(expected == recorded, "baseline_indexes are not the reference updates")
            return
        for _, indexes in sorted(self._leaves) if self._opening.protocol_rules.has_baseline else ():
            if (committee := self._draws.committee_indexes[indexes[0]]) in committees:
                break
            if len(indexes) != MAX_LEAF_UPDATE_COUNT:  # else its wave may have another
                committees.add(committee)
            references = (index for index in indexes if updates[index].commit.key in keys)
            expected += [index for index in references if not updates[index].has_false_row]
            if len(expected) >= len(recorded):
                break
        require_evidence(
            sorted(expected) == recorded, "baseline_indexes are not those of the first wave"
        )
