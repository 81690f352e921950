"""Checks a final round's measurements, audits, losses and pay against validators' signatures."""

import itertools
from collections import Counter
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence

import numpy as np
from msgspec import UNSET

from hearthline.protocol.committees import audits, reviews, step_search
from hearthline.protocol.committees.agreement import Rows, compute_medians
from hearthline.protocol.committees.committees import compute_max_suspended_count
from hearthline.protocol.committees.context import RevealedUpdate, build_update_event
from hearthline.protocol.committees.draws import Draws
from hearthline.protocol.committees.input_digests import InputDigests, compute_audit_input_digest
from hearthline.protocol.committees.leaves import (
    MEASUREMENT_WIDTH,
    ROW_CHECK_WIDTH,
    ROW_ERROR_COLUMN,
)
from hearthline.protocol.committees.lock import compute_quorum, decide_lock
from hearthline.protocol.committees.messages import Report, decode_rows
from hearthline.protocol.committees.pay import SignedAnswer, iterate_paid_answers
from hearthline.protocol.committees.penalties import list_suspended
from hearthline.protocol.committees.records import (
    Answers,
    AuditEvidence,
    Evidence,
    LeafEvidence,
    RepeatEvidence,
)
from hearthline.protocol.committees.tasks import MeasureTask, RowTask, ScoreTask, UpdateTask
from hearthline.protocol.committees.waves import MAX_LEAF_UPDATE_COUNT
from hearthline.protocol.crypto import Digest, PublicKey, Signed, is_signature_valid
from hearthline.protocol.genesis import BlobRef, ModelSpec
from hearthline.protocol.records import RoundRecord
from hearthline.protocol.shards import Shard, derive_shard_seed


class _InvalidEvidenceError(Exception):
    """The answers to one task do not support the record."""


def _require(condition: object, message: str) -> None:
    if not condition:
        raise _InvalidEvidenceError(message)


def _decode_report(report: Signed[Report], shape: tuple[int, int]) -> Rows:
    if (rows := decode_rows(report.body.values, shape)) is None:
        raise _InvalidEvidenceError(f"the report of {report.key} does not have the shape {shape}")
    return rows


def find_evidence_problems(pool_id: Digest, spec: ModelSpec, record: RoundRecord) -> list[str]:
    """Return each result of `record` that the validators drawn for it have not signed."""
    body = record.body
    if [result.key for result in body.validators] != list(body.opening.validators):
        return ["the validators' results are not those of the opening's validators"]
    if record.header.abandon_reason is None and body.validators:
        return list(_EvidenceChecker(spec, record).iterate_problems(pool_id))
    has_outcomes = (
        body.audits
        or record.header.step_losses
        or any(update.measurement for update in body.updates)
        or any(result.pay_units for result in body.validators)
    )
    return ["an abandoned round has measurements, audits, losses or pay"] if has_outcomes else []


class _EvidenceChecker:
    def __init__(self, spec: ModelSpec, record: RoundRecord) -> None:
        self._spec, self._header, self._body = spec, record.header, record.body
        self._opening, self._evidence = record.body.opening, record.body.evidence
        self._parameters, self._rules = self._opening.parameters, record.body.challenge.rules
        keys = self._opening.validators
        self._indexes = {key: index for index, key in enumerate(keys)}
        self._draws = Draws(self._body.seed, self._parameters, len(keys), len(self._body.updates))
        self._input_digests = InputDigests(self._opening, self._body.challenge)
        self._suspended = list_suspended(self._body)
        self._void_checkers: set[int] = set()  # whose failed row checks a leaf may have ignored
        if self._opening.protocol_rules.slashes_only_exact_errors:
            results = enumerate(self._body.validators)
            self._void_checkers = {index for index, item in results if item.suspension_reason}
        self._reviewed_rows: dict[tuple[int | None, int], list[int]] = {}
        self._majority = (len(keys) - len(self._suspended)) // 2 + 1
        self._dispute_rows: dict[int, tuple[RepeatEvidence, list[int]]] = {}
        self._confirmed_rows: dict[tuple[int | None, int], Rows | None] = {}  # None: overridden
        self._scored_indexes: set[int] = set()
        self._leaves: list[tuple[int, tuple[int, ...]]] = []  # (signed task ID, update indexes)
        self._whole_row_indexes = set(self._evidence.whole_row_indexes or ())
        self._replays: dict[tuple[int, Shard], tuple[int, list[int]]] = {}

    def iterate_problems(self, pool_id: Digest) -> Iterator[str]:
        evidence = self._evidence
        of_audits = Evidence(audits=evidence.audits, penalized_reports=evidence.penalized_reports)
        if not self._body.score_batches and evidence != of_audits:
            yield "the round has no score batch, but evidence other than of audits"
            return
        yield from self._run_checks("dispute", self._check_dispute, enumerate(evidence.disputes))
        yield from self._run_checks("review", self._check_review, zip(evidence.reviews or ()))
        yield from self._run_checks(
            "confirmation", self._check_confirmation, zip(evidence.confirmations)
        )
        yield from self._run_checks("leaf", self._check_leaf, zip(evidence.leaves))
        yield from self._run_checks("gradient", self._check_gradient, enumerate(evidence.gradients))
        yield from self._run_checks("replay", self._check_replays, zip(evidence.audits))
        for check in (
            self._check_coverage,
            self._check_baseline,
            self._check_audit_results,
            self._check_step_losses,
            self._check_evaluation_loss,
            lambda: self._check_pay(pool_id),
        ):
            try:
                check()
            except _InvalidEvidenceError as error:
                yield f"evidence: {error}"

    @staticmethod
    def _run_checks(
        name: str, check: Callable[..., None], argument_lists: Iterable[tuple[object, ...]]
    ) -> Iterator[str]:
        for index, arguments in enumerate(argument_lists):
            try:
                check(*arguments)
            except _InvalidEvidenceError as error:
                yield f"evidence of {name} {index}: {error}"

    def _check_signers(
        self,
        answers: Sequence[SignedAnswer],
        drawn: set[int],
        get_input_digest: Callable[[int], Digest],
    ) -> list[int]:
        """Return the signer of each of `answers`."""
        signers = [self._indexes.get(answer.key, -1) for answer in answers]
        _require(len(set(signers)) == len(signers), "a validator has two answers")
        for signer, answer in zip(signers, answers, strict=True):
            _require(signer in drawn, f"{answer.key} was not drawn for the task")
            _require(
                answer.body.input_digest == get_input_digest(signer),
                f"{answer.key} signed other inputs",
            )
        return signers

    def _decode_reports(
        self,
        answers: Answers,
        drawn: Iterable[int],
        get_input_digest: Callable[[int], Digest],
        shape: tuple[int, int],
    ) -> dict[int, Rows]:
        """Return the rows of each signer."""
        signers = self._check_signers(answers.reports, set(drawn), get_input_digest)
        return {
            signer: _decode_report(report, shape)
            for signer, report in zip(signers, answers.reports, strict=True)
        }

    def _list_draws(self, answers: Answers, order: Iterator[int], min_count: int) -> list[int]:
        count = min(max(answers.draw_count, min_count), len(self._indexes))
        return list(itertools.islice(order, count))

    def _decode_vote(
        self, answers: Answers, order: Iterator[int], input_digest: Digest, shape: tuple[int, int]
    ) -> Rows:
        """Return the medians of a majority vote."""
        drawn = self._list_draws(answers, order, self._parameters.jury_size)
        reports = self._decode_reports(answers, drawn, lambda _: input_digest, shape)
        count = len(set(drawn) - self._suspended) // 2 + 1
        _require(len(reports) >= count, f"{len(reports)} validators signed, expected {count}")
        return compute_medians(reports.values())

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
        _require(lock, conflict or f"{len(reporters)} validators signed, expected {count}")

    def _list_updates(self, update_indexes: Sequence[int]) -> list[RevealedUpdate]:
        _require(update_indexes, "it has no update")
        updates = []
        for index in update_indexes:
            _require(0 <= index < len(self._body.updates), f"update {index} does not exist")
            result = self._body.updates[index]
            if result.reveal is None:
                raise _InvalidEvidenceError(f"update {index} was not revealed")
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
        _require(len(indexes) == 1, "its updates were drawn for different committees")
        order = self._draws.iterate_committee(indexes.pop())
        return self._list_draws(task.answers, order, min_count or self._draws.committee_size)

    def _check_dispute(self, index: int, dispute: RepeatEvidence) -> None:
        if not dispute.answers.reports:
            return
        is_row = dispute.checker is not None
        updates = self._list_updates(dispute.update_indexes)
        _require(len(updates) == 1, "it has several updates")
        input_digest = self._compute_input_digest(
            RowTask if is_row else MeasureTask, updates, dispute.checker
        )
        shape = (1, ROW_CHECK_WIDTH if is_row else MEASUREMENT_WIDTH)
        order = self._draws.iterate_dispute_voters(index)
        medians = self._decode_vote(dispute.answers, order, input_digest, shape)
        self._dispute_rows[index] = (dispute, medians[0].tolist())

    def _check_review(self, review: RepeatEvidence) -> None:
        _require(self._opening.protocol_rules.slashes_only_exact_errors, "version 2 has none")
        indexes, checker = review.update_indexes, review.checker
        task_type = MeasureTask if checker is None else RowTask
        input_digest = self._compute_input_digest(task_type, self._list_updates(indexes), checker)
        margin = reviews.compute_review_margin(self._parameters, review.answers.draw_count)
        drawn = self._list_committee(review, reviews.compute_review_margin(self._parameters))
        shape = (len(indexes), len(reviews.get_tolerance(self._rules, checker)))
        reports = self._decode_reports(review.answers, drawn, lambda _: input_digest, shape)
        count = min(self._majority, (len(set(drawn) - self._suspended) + margin + 1) // 2)
        _require(len(reports) >= count, f"{len(reports)} validators signed, expected {count}")
        for index, row in zip(indexes, compute_medians(reports.values()).tolist(), strict=True):
            _require((checker, index) not in self._reviewed_rows, f"update {index} has two")
            self._reviewed_rows[checker, index] = row

    def _list_overrides(
        self, task: LeafEvidence | RepeatEvidence, checker: int | None
    ) -> dict[int, list[int]]:
        rows = {}
        for row_index, dispute_index in task.answers.overrides:
            _require(dispute_index in self._dispute_rows, f"dispute {dispute_index} has no result")
            dispute, rows[row_index] = self._dispute_rows[dispute_index]
            expected = (task.update_indexes[row_index : row_index + 1], checker)
            is_relevant = row_index >= 0 and (dispute.update_indexes, dispute.checker) == expected
            _require(is_relevant, f"dispute {dispute_index} is about another row")
        return rows

    def _check_confirmation(self, confirmation: RepeatEvidence) -> None:
        indexes, checker = confirmation.update_indexes, confirmation.checker
        input_digest = self._compute_input_digest(RowTask, self._list_updates(indexes), checker)
        drawn, shape = self._list_committee(confirmation), (len(indexes), ROW_CHECK_WIDTH)
        reports = self._decode_reports(confirmation.answers, drawn, lambda _: input_digest, shape)
        self._check_lock(drawn, [item for item in drawn if item in reports or item == checker])
        _require(checker not in reports, "the checker confirms its own rows")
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
        _require(is_distinct, "an update is scored twice")
        self._scored_indexes.update(indexes)
        drawn = self._list_committee(leaf)
        reports = self._decode_reports(
            leaf.answers,
            drawn,
            lambda signer: self._compute_input_digest(ScoreTask, updates, signer),
            (len(indexes), MEASUREMENT_WIDTH + ROW_CHECK_WIDTH),
        )
        _require(reports, "no validator signed")
        self._leaves.append((leaf.answers.reports[0].body.task_id, indexes))
        values, scorers = np.array(list(reports.values())), tuple(reports)
        measurements = values[..., :MEASUREMENT_WIDTH]
        medians, overrides = (
            compute_medians(measurements).tolist(),
            self._list_overrides(leaf, None),
        )
        tolerance, ranges = self._rules.tolerance, np.ptp(measurements, axis=0)
        for row_index in reviews.list_inexact_conflicts(list(measurements), tolerance):
            if reviewed := self._reviewed_rows.get((None, indexes[row_index])):
                medians[row_index] = reviews.apply_review(medians[row_index], reviewed, tolerance)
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
            _require(
                result.measurement == expected, f"the signed measurement of {name} is {expected}"
            )
            _require(result.scorers == scorers, f"the scorers of {name} are {scorers}")
            checkers = list(itertools.compress(scorers, are_failed[row_index]))
            if not result.has_false_row:
                checkers = [item for item in checkers if item not in self._void_checkers]
            _require(result.has_false_row == bool(checkers), f"has_false_row of {name} is wrong")
            is_confirmed = len(checkers) in (0, len(scorers)) or any(
                self._is_confirmed(item, index, reports[item][row_index, MEASUREMENT_WIDTH:])
                for item in checkers
            )
            _require(is_confirmed, f"the false row of {name} is not confirmed")

    def _check_gradient(self, index: int, claims: Sequence[SignedAnswer]) -> None:
        batches = self._body.score_batches
        _require(index < len(batches), "it has no score batch")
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
        _require(is_decided, "too few of the drawn validators signed an upload")

    def _check_replays(self, audit: AuditEvidence) -> None:
        key, input_digest = (
            (audit.round_number, audit.shard),
            compute_audit_input_digest(audit.round_number, audit.shard),
        )
        _require(audit.reports and key not in self._replays, "it is empty or repeated")
        self._check_signers(audit.reports, set(self._indexes.values()), lambda _: input_digest)
        rows = [_decode_report(item, (1, audits.AUDIT_VALUE_COUNT)) for item in audit.reports]
        self._replays[key] = (len(rows), compute_medians(rows)[0].tolist())

    def _check_coverage(self) -> None:
        for index, update in enumerate(self._body.updates):
            needs_report = (
                update.reveal or update.measurement or update.scorers or update.has_false_row
            )
            is_covered = index in self._scored_indexes or not needs_report
            _require(is_covered, f"no committee signed a measurement of update {index}")
        count = min(len(self._scored_indexes), self._rules.whole_row_reveal_count or 0)
        checked_indexes = self._whole_row_indexes & self._scored_indexes
        _require(len(checked_indexes) == count, f"{count} updates must have whole row checks")
        if self._scored_indexes:
            has_gradients = len(self._evidence.gradients) == len(self._body.score_batches)
            _require(self._evidence.gradient and has_gradients, "a gradient is missing")

    def _check_baseline(self) -> None:
        """Require all reference updates; before version 4, those of one leaf per committee."""
        recorded, updates = list(self._evidence.baseline_indexes or ()), self._body.updates
        keys, committees = set(self._parameters.reference_workers), set()
        expected: list[int] = []
        if self._opening.protocol_rules.uses_all_references:
            for index, update in enumerate(updates):
                if update.commit.key in keys and update.measurement and not update.has_false_row:
                    expected.append(index)
            _require(expected == recorded, "baseline_indexes are not the reference updates")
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
        _require(sorted(expected) == recorded, "baseline_indexes are not those of the first wave")

    def _check_audit_results(self) -> None:
        parameters = self._parameters
        for result in self._body.audits:
            target = result.target
            name = f"the audit of {target.shard.worker} in round {target.round_number}"
            count, row = self._replays.pop((target.round_number, target.shard), (0, []))
            margin = audits.compute_failure_margin(parameters)
            if result.is_passed and target.round_number < self._opening.round_number:
                margin = min(parameters.audit_size, parameters.first_audit_size)
            _require(
                count >= min(margin, self._majority), f"{name} has only {count} signed replays"
            )
            tolerance = (
                parameters.audit_tolerance if result.tolerance is UNSET else result.tolerance
            )
            is_passed = audits.is_replay_matching(tolerance, tuple(row), target.sketch)
            _require(is_passed == result.is_passed, f"{name} contradicts its signed replays")
        revealed_keys = {update.commit.key for update in self._body.updates if update.reveal}
        for number, shard in self._replays:
            is_unrevealed = (
                number == self._opening.round_number and shard.worker not in revealed_keys
            )
            _require(
                is_unrevealed, f"the replays of {shard.worker} in round {number} have no result"
            )

    def _decode_loss(self, answers: Answers, vote_index: int, input_digest: Digest) -> int:
        order = self._draws.iterate_loss_voters(vote_index)
        return int(self._decode_vote(answers, order, input_digest, (1, 1))[0, 0])

    def _check_step_losses(self) -> None:
        evidence, steps = self._evidence, step_search.list_steps(self._opening)
        part_count = step_search.compute_step_part_count(self._spec, self._opening)
        count = len(steps) * part_count if any(item.weight for item in self._body.updates) else 0
        _require(
            len(evidence.steps) == count, f"{len(evidence.steps)} step votes, expected {count}"
        )
        losses = []
        for index, answers in enumerate(evidence.steps):
            step, part = steps[index // part_count], (index % part_count, part_count)
            input_digest = self._input_digests.compute_step_input_digest(
                self._body.step_batch, evidence.mean, step, part
            )
            losses.append(self._decode_loss(answers, index, input_digest))
        expected = step_search.compute_step_losses(steps, losses) if losses else ()
        _require(self._header.step_losses == expected, f"the signed step losses are {expected}")

    def _check_evaluation_loss(self) -> None:
        loss = None
        if answers := self._evidence.evaluation:
            input_digest = self._input_digests.compute_evaluation_input_digest()
            loss = self._decode_loss(answers, step_search.EVALUATION_VOTE_INDEX, input_digest)
        _require(self._header.evaluation_loss == loss, f"the signed evaluation loss is {loss}")

    def _check_pay(self, pool_id: Digest) -> None:
        number = self._opening.round_number
        is_current = all(claim.body.round_number == number for claim in self._evidence.sums)
        _require(is_current, "a sum belongs to another round")
        pay_units: Counter[PublicKey] = Counter()
        seen = set()
        for answer, units in iterate_paid_answers(
            self._spec, self._opening, self._rules, self._evidence
        ):
            identity = (answer.key, answer.body.round_number, answer.body.task_id)
            name = f"the answer of {answer.key} to task {answer.body.task_id}"
            _require(identity not in seen, f"{name} is counted twice")
            message = Signed(answer.body, answer.key, answer.signature)
            _require(is_signature_valid(pool_id, message), f"{name} has an invalid signature")
            seen.add(identity)
            pay_units[answer.key] += units
        for result in self._body.validators:
            expected = 0 if result.suspension_reason else pay_units[result.key]
            _require(result.pay_units == expected, f"{result.key} has earned {expected} pay units")
        limit = compute_max_suspended_count(len(self._indexes))
        _require(len(self._suspended) <= limit, f"more than {limit} validators are suspended")
