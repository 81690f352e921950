"""Checks a final round's measurements against the signed answers of its committees."""

import itertools
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence

import numpy as np

from hearthline.protocol.committees.agreement import (
    Rows,
    agree_on_measurements,
    build_exact_tolerance,
    compute_medians,
)
from hearthline.protocol.committees.answer_checks import (
    AnswerChecker,
    InvalidEvidenceError,
    require_evidence,
    run_checks,
    run_task_checks,
)
from hearthline.protocol.committees.context import RevealedUpdate, build_update_event
from hearthline.protocol.committees.divergence_votes import list_dissenters, list_outvoted
from hearthline.protocol.committees.input_digests import compute_updates_digest
from hearthline.protocol.committees.leaves import MEASUREMENT_WIDTH
from hearthline.protocol.committees.lock import compute_quorum, decide_lock
from hearthline.protocol.committees.pay import SignedAnswer
from hearthline.protocol.committees.records import (
    LeafEvidence,
    RepeatEvidence,
)
from hearthline.protocol.committees.row_confirmations import is_check_confirmed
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
from hearthline.protocol.scoring.measurements import DIVERGENCE_COLUMN, Measurement
from hearthline.protocol.shards import Shard, derive_shard_seed


class ScoreChecker(AnswerChecker):
    """Checks the gradient, the leaves, their repeated row checks and the disputes."""

    def __init__(self, spec: ModelSpec, record: RoundRecord) -> None:
        super().__init__(spec, record)
        self._void_checkers = {  # whose failed row checks a leaf may have ignored
            index for index, item in enumerate(self._body.validators) if item.suspension_reason
        }
        self._dispute_rows: dict[int, tuple[RepeatEvidence, list[int]]] = {}
        # By update index and checker: whether each scorer that repeated the check failed it.
        self._repeats: dict[int, dict[int, dict[int, bool]]] = {}
        self._voted_divergences: dict[int, int] = {}  # by update index
        self._dissenters: dict[int, set[int]] = {}  # by the index of an update without a vote
        self._outvoted: set[int] = set()
        self._scored_indexes: set[int] = set()

    def iterate_problems(self) -> Iterator[str]:
        """Yield each measurement that its committee has not signed."""
        evidence = self._evidence
        yield from run_task_checks("dispute", self._check_dispute, enumerate(evidence.disputes))
        yield from run_task_checks("confirmation", self._check_repeat, zip(evidence.confirmations))
        votes = zip(evidence.divergence_votes)
        yield from run_task_checks("divergence vote", self._check_divergence_vote, votes)
        yield from run_task_checks("leaf", self._check_leaf, zip(evidence.leaves))
        yield from run_task_checks("gradient", self._check_gradient, enumerate(evidence.gradients))
        yield from run_checks(self._check_coverage, self._check_dissent)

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

    def _bind_input_digest(
        self, task_type: type[UpdateTask], updates: list[RevealedUpdate]
    ) -> Callable[[int | None], Digest]:
        """Return the function from a checker to the input digest with its seeds."""
        draws, screened = self._draws, [update for update in updates if update.is_screened]
        digest = compute_updates_digest(build_update_event(draws, item, None) for item in updates)
        gradient, batch = self._evidence.gradient, self._body.score_batches[0]

        def compute_input_digest(checker: int | None) -> Digest:
            events = [build_update_event(draws, update, checker) for update in screened]
            return self._input_digests.compute_update_input_digest(
                task_type, gradient, batch, events, digest
            )

        return compute_input_digest

    def _list_committee(self, task: LeafEvidence) -> list[int]:
        indexes = {self._draws.committee_indexes[index] for index in task.update_indexes}
        require_evidence(len(indexes) == 1, "its updates were drawn for different committees")
        order = self._draws.iterate_committee(indexes.pop())
        return self._list_draws(task.answers, order, self._draws.committee_size)

    def _check_dispute(self, index: int, dispute: RepeatEvidence) -> None:
        if dispute.answers.reports:
            self._dispute_rows[index] = (dispute, self._decode_dispute(index, dispute))

    def _check_divergence_vote(self, vote: RepeatEvidence) -> None:
        is_valid = self._rules.is_training_open and vote.checker is None and vote.update_indexes
        require_evidence(is_valid, "it is not about a divergence under open training")
        row = self._decode_dispute(index := vote.update_indexes[0], vote)
        require_evidence(index not in self._voted_divergences, f"update {index} has two votes")
        self._voted_divergences[index] = row[DIVERGENCE_COLUMN]

    def _decode_dispute(self, index: int, dispute: RepeatEvidence) -> list[int]:
        """Return the result of a vote among the dispute voters of `index`."""
        is_row = dispute.checker is not None
        updates = self._list_updates(dispute.update_indexes)
        require_evidence(len(updates) == 1, "it has several updates")
        input_digest = self._bind_input_digest(RowTask if is_row else MeasureTask, updates)(
            dispute.checker
        )
        shape = (1, ROW_CHECK_WIDTH if is_row else MEASUREMENT_WIDTH)
        order = self._draws.iterate_dispute_voters(index)
        row: list[int] = self._decode_vote(dispute.answers, order, input_digest, shape)[0].tolist()
        return row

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
        input_digest = self._bind_input_digest(RowTask, updates)(checker)
        drawn, shape = set(scorers) - {checker}, (len(indexes), ROW_CHECK_WIDTH)
        reports = self._decode_reports(repeat.answers, drawn, lambda _: input_digest, shape)
        for row_index, index in enumerate(indexes):
            repeats = self._repeats.setdefault(index, {})
            is_first = checker not in repeats if self._rules.is_training_open else not repeats
            is_own = is_first and self._body.updates[index].scorers == scorers
            require_evidence(is_own, f"update {index} has other scorers or a second repetition")
            failed = self._list_failed_checkers(reports, row_index)
            repeats[checker] = {item: item in failed for item in reports}

    def _list_failed_checkers(self, checks: Mapping[int, Rows], row_index: int) -> set[int]:
        limit = self._rules.max_row_error
        return {item for item, rows in checks.items() if rows[row_index, ERROR_COLUMN] > limit}

    def _check_false_row(self, index: int, accusers: set[int]) -> None:
        """A penalized scorer's check counted if the penalty came after the update's last score."""
        result, repeats = self._body.updates[index], self._repeats.get(index, {})
        require_evidence(
            accusers.issuperset(repeats), f"update {index} has no failed check to repeat"
        )
        if self._rules.is_training_open:
            outcomes = self._list_open_outcomes(set(result.scorers), accusers, repeats)
            accusations = {False}
        else:
            verdict = None
            for checker, failures in repeats.items():
                count = sum(failures.values())
                verdict = decide_repeat(count, len(failures) - count, len(result.scorers))
                accusers = accusers - {checker} if verdict is False else accusers
            counts = range(len(accusers - self._void_checkers), len(accusers) + 1)
            outcomes = {is_row_false(bool(verdict), count, len(result.scorers)) for count in counts}
            accusations = {count == 1 and not result.has_false_row for count in counts}
        require_evidence(
            result.has_false_row in outcomes, f"has_false_row of update {index} is wrong"
        )
        require_evidence(
            result.has_accused_row in accusations, f"has_accused_row of update {index} is wrong"
        )

    def _list_open_outcomes(
        self, scorers: set[int], accusers: set[int], repeats: Mapping[int, Mapping[int, bool]]
    ) -> set[bool]:
        """Return `has_false_row` with the earliest penalties for either side of each check."""
        void = self._void_checkers
        may_be_false = bool(accusers) and scorers - void <= accusers
        must_be_false = bool(accusers - void) and scorers == accusers
        for checker, failures in repeats.items():
            confirmers = {checker, *(item for item in failures if failures[item])}
            may_be_false |= is_check_confirmed(checker, failures, scorers, void - confirmers)
            must_be_false |= is_check_confirmed(checker, failures, scorers, void & confirmers)
        return {may_be_false, must_be_false}

    def _apply_divergence_vote(
        self, index: int, median: Measurement, divergences: Mapping[int, int]
    ) -> Measurement:
        """Return the measurement of update `index`, and note who has contested or lost a vote."""
        if (result := self._voted_divergences.get(index)) is not None:
            self._outvoted |= list_outvoted(self._rules, divergences, result)
            return median._replace(divergence=result)
        self._dissenters[index] = list_dissenters(self._rules, divergences, median.divergence)
        return median

    def _check_dissent(self) -> None:
        for index, dissenters in self._dissenters.items():
            require_evidence(
                dissenters <= self._outvoted, f"the divergence of update {index} lacks a vote"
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
            self._bind_input_digest(ScoreTask, updates),
            (len(indexes), MEASUREMENT_WIDTH + ROW_CHECK_WIDTH),
        )
        require_evidence(reports, "no validator signed")
        measurements = np.array([rows[:, :MEASUREMENT_WIDTH] for rows in reports.values()])
        checks = {scorer: rows[:, MEASUREMENT_WIDTH:] for scorer, rows in reports.items()}
        agreed = agree_on_measurements(self._rules, measurements)
        if self._body.opening.protocol_version < 6:  # which counted impossible divergences
            agreed = compute_medians(measurements)
        medians, overrides = agreed.tolist(), self._list_overrides(leaf)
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
            accusers = self._list_failed_checkers(checks if result.is_screened else {}, row_index)
            if not result.is_screened:
                expected = expected._replace(divergence=0)
            elif self._rules.is_training_open:
                column = measurements[:, row_index, DIVERGENCE_COLUMN].tolist()
                divergences = dict(zip(scorers, column, strict=True))
                expected = self._apply_divergence_vote(index, expected, divergences)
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
        changes = [1 if item in signers else -(item not in self._suspended) for item in order]
        last_count = max((i for i, change in enumerate(changes, 1) if change > 0), default=0)
        # An inconclusive vote ends with a majority of `jury_size` draws.
        is_decided = len(signers) >= self._majority or any(
            margin
            >= (1 if count >= self._parameters.jury_size else self._parameters.committee_size)
            for count, margin in enumerate(itertools.accumulate(changes), 1)
            if count >= last_count
        )
        require_evidence(is_decided, "too few of the drawn validators signed an upload")

    def _check_coverage(self) -> None:
        for index, update in enumerate(self._body.updates):
            is_accused = update.has_false_row or update.has_accused_row
            needs_report = update.reveal or update.measurement or update.scorers or is_accused
            is_covered = index in self._scored_indexes or not needs_report
            require_evidence(is_covered, f"no committee signed a measurement of update {index}")
        if self._scored_indexes:
            has_gradients = len(self._evidence.gradients) == len(self._body.score_batches)
            require_evidence(self._evidence.gradient and has_gradients, "a gradient is missing")
