"""Checks a final round's measurements against the signed answers of its committees."""

import itertools
from collections.abc import Collection, Iterator, Mapping, Sequence

import numpy as np

from hearthline.protocol.committees.agreement import Rows, build_exact_tolerance, compute_medians
from hearthline.protocol.committees.answer_checks import (
    AnswerChecker,
    InvalidEvidenceError,
    require_evidence,
    run_checks,
    run_task_checks,
)
from hearthline.protocol.committees.context import RevealedUpdate, build_update_event
from hearthline.protocol.committees.leaves import MEASUREMENT_WIDTH
from hearthline.protocol.committees.lock import compute_quorum, decide_lock
from hearthline.protocol.committees.pay import SignedAnswer
from hearthline.protocol.committees.records import (
    LeafEvidence,
    RepeatEvidence,
)
from hearthline.protocol.committees.row_repeats import (
    ERROR_COLUMN,
    ROW_CHECK_WIDTH,
    decide_repeat,
    is_row_false,
)
from hearthline.protocol.committees.tasks import MeasureTask, RowTask, ScoreTask, UpdateTask
from hearthline.protocol.crypto import Digest
from hearthline.protocol.genesis import BlobRef, ModelSpec
from hearthline.protocol.records import RoundRecord
from hearthline.protocol.scoring.measurements import Measurement
from hearthline.protocol.shards import Shard, derive_shard_seed


class ScoreChecker(AnswerChecker):
    """Checks the gradient, the leaves, their repeated row checks and the disputes."""

    def __init__(self, spec: ModelSpec, record: RoundRecord) -> None:
        super().__init__(spec, record)
        self._void_checkers = {  # whose failed row checks a leaf may have ignored
            index for index, item in enumerate(self._body.validators) if item.suspension_reason
        }
        self._dispute_rows: dict[int, tuple[RepeatEvidence, list[int]]] = {}
        self._repeats: dict[int, tuple[int, bool | None]] = {}  # (checker, verdict) by update index
        self._scored_indexes: set[int] = set()

    def iterate_problems(self) -> Iterator[str]:
        """Yield each measurement that its committee has not signed."""
        evidence = self._evidence
        yield from run_task_checks("dispute", self._check_dispute, enumerate(evidence.disputes))
        yield from run_task_checks("confirmation", self._check_repeat, zip(evidence.confirmations))
        yield from run_task_checks("leaf", self._check_leaf, zip(evidence.leaves))
        yield from run_task_checks("gradient", self._check_gradient, enumerate(evidence.gradients))
        yield from run_checks(self._check_coverage)

    def _check_lock(
        self, drawn: list[int], reporters: Collection[int], conflict: str | None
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
            updates.append(RevealedUpdate(index, shard, blob, 0, b"", preview, result.is_screened))
        return updates

    def _compute_input_digest(
        self, task_type: type[UpdateTask], updates: list[RevealedUpdate], checker: int | None
    ) -> Digest:
        events = [build_update_event(self._draws, update, checker) for update in updates]
        gradient, batch = self._evidence.gradient, self._body.score_batches[0]
        return self._input_digests.compute_update_input_digest(task_type, gradient, batch, events)

    def _list_committee(self, task: LeafEvidence) -> list[int]:
        indexes = {self._draws.committee_indexes[index] for index in task.update_indexes}
        require_evidence(len(indexes) == 1, "its updates were drawn for different committees")
        order = self._draws.iterate_committee(indexes.pop())
        return self._list_draws(task.answers, order, self._draws.committee_size)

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

    def _list_overrides(self, leaf: LeafEvidence) -> dict[int, list[int]]:
        rows = {}
        for row_index, dispute_index in leaf.answers.overrides:
            require_evidence(
                dispute_index in self._dispute_rows, f"dispute {dispute_index} has no result"
            )
            dispute, rows[row_index] = self._dispute_rows[dispute_index]
            expected = (leaf.update_indexes[row_index : row_index + 1], None)
            is_relevant = row_index >= 0 and (dispute.update_indexes, dispute.checker) == expected
            require_evidence(is_relevant, f"dispute {dispute_index} is about another row")
        return rows

    def _check_repeat(self, repeat: RepeatEvidence) -> None:
        indexes, checker = repeat.update_indexes, repeat.checker
        updates = self._list_updates(indexes)
        scorers = self._body.updates[indexes[0]].scorers
        if checker is None or checker not in scorers:
            raise InvalidEvidenceError(f"its checker, {checker}, is not a scorer")
        input_digest = self._compute_input_digest(RowTask, updates, checker)
        drawn, shape = set(scorers) - {checker}, (len(indexes), ROW_CHECK_WIDTH)
        reports = self._decode_reports(repeat.answers, drawn, lambda _: input_digest, shape)
        for row_index, index in enumerate(indexes):
            is_own = index not in self._repeats and self._body.updates[index].scorers == scorers
            require_evidence(is_own, f"update {index} has other scorers or a second repetition")
            count = len(self._list_failed_checkers(reports, row_index))
            verdict = decide_repeat(count, len(reports) - count, len(scorers))
            self._repeats[index] = (checker, verdict)

    def _list_failed_checkers(self, checks: Mapping[int, Rows], row_index: int) -> set[int]:
        limit = self._rules.max_row_error
        return {item for item, rows in checks.items() if rows[row_index, ERROR_COLUMN] > limit}

    def _check_false_row(self, index: int, accusers: set[int]) -> None:
        """A penalized scorer's check counted if the penalty came after the update's last score."""
        result = self._body.updates[index]
        checker, verdict = self._repeats.get(index, (None, None))
        require_evidence(
            checker is None or checker in accusers, f"update {index} has no failed check to repeat"
        )
        remaining = accusers - {checker} if verdict is False else accusers
        outcomes = {
            is_row_false(bool(verdict), len(counted), len(result.scorers))
            for counted in (remaining, remaining - self._void_checkers)
        }
        require_evidence(
            result.has_false_row in outcomes, f"has_false_row of update {index} is wrong"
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
        measurements = np.array([rows[:, :MEASUREMENT_WIDTH] for rows in reports.values()])
        checks = {scorer: rows[:, MEASUREMENT_WIDTH:] for scorer, rows in reports.items()}
        medians, overrides = compute_medians(measurements).tolist(), self._list_overrides(leaf)
        do_match = (np.ptp(measurements, axis=0) <= build_exact_tolerance(self._rules)).all(axis=1)
        conflicts = (
            f"the reports on update {index} conflict"
            for row_index, index in enumerate(indexes)
            if not do_match[row_index] and row_index not in overrides
        )
        self._check_lock(drawn, reports, next(conflicts, None))
        scorers, screened_count = tuple(reports), sum(item.is_screened for item in updates)
        require_evidence(
            leaf.screened_count == screened_count, f"{screened_count} of its updates are screened"
        )
        for row_index, index in enumerate(indexes):
            result, name = self._body.updates[index], f"update {index}"
            expected = Measurement._make(overrides.get(row_index, medians[row_index]))
            accusers = self._list_failed_checkers(checks, row_index)
            if not result.is_screened:
                expected, accusers = expected._replace(divergence=0), set()
            require_evidence(
                result.measurement == expected,
                f"the signed measurement of {name} is {tuple(expected)}",
            )
            require_evidence(result.scorers == scorers, f"the scorers of {name} are {scorers}")
            self._check_false_row(index, accusers)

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
        if self._scored_indexes:
            has_gradients = len(self._evidence.gradients) == len(self._body.score_batches)
            require_evidence(self._evidence.gradient and has_gradients, "a gradient is missing")
