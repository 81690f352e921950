"""Checks of signed answers: their pay, their penalties and their signers."""

import itertools
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import partial
from typing import NamedTuple

import numpy as np

from hearthline.compat.v4.committees import (
    MEASUREMENT_WIDTH,
    PENALTY_DISTANCE,
    ROW_CHECK_WIDTH,
    Draws,
    Row,
    Rows,
    build_comparator,
    compute_median,
    compute_medians,
    compute_step_part_count,
    count_gradient_tokens,
    count_replay_tokens,
    get_tolerance,
)
from hearthline.compat.v4.genesis import ModelSpec
from hearthline.compat.v4.input_digests import InputDigests
from hearthline.compat.v4.messages import (
    Answers,
    Evidence,
    LeafEvidence,
    RepeatEvidence,
    Report,
    SumClaim,
    decode_rows,
)
from hearthline.compat.v4.parameters import ScoringRules
from hearthline.compat.v4.records import RoundBody, RoundOpening, RoundRecord
from hearthline.protocol.crypto import Digest, PublicKey, Signed, is_signature_valid

SignedAnswer = Signed[Report] | Signed[SumClaim]
_ReviewResults = dict[tuple[int | None, int], Row]  # by (checker, update index)


def _list_rows(rules: ScoringRules, task: RepeatEvidence, report: Signed[Report]) -> list[Row]:
    """Return the reviewable columns of `report`; zeros if it is malformed, which `verify` finds."""
    count, width = len(task.update_indexes), len(get_tolerance(rules, task.checker))
    for column_count in (width, MEASUREMENT_WIDTH + ROW_CHECK_WIDTH):
        if (rows := decode_rows(report.body.values, (count, column_count))) is not None:
            return list(map(tuple, rows[:, :width].tolist()))
    return [(0,) * width] * count


def _compute_review_results(
    rules: ScoringRules, reviews: Iterable[RepeatEvidence]
) -> _ReviewResults:
    results = {}
    for review in reviews:
        reports = [_list_rows(rules, review, report) for report in review.answers.reports]
        for index, *rows in zip(review.update_indexes, *reports, strict=True):
            if rows:
                results[review.checker, index] = compute_median(rows)
    return results


def _pay_rows(
    rules: ScoringRules, task: RepeatEvidence, results: _ReviewResults, token_counts: list[int]
) -> Iterator[tuple[Iterable[SignedAnswer], int]]:
    """Pay the `token_counts` of those rows of `task` that no review contradicts."""
    expected_rows = [results.get((task.checker, index)) for index in task.update_indexes]
    if not any(expected_rows):
        yield task.answers.reports, sum(token_counts)
        return
    is_close = build_comparator(get_tolerance(rules, task.checker))
    for report in task.answers.reports:
        pairs = zip(_list_rows(rules, task, report), expected_rows, strict=True)
        are_paid = (not item or is_close(row, item, PENALTY_DISTANCE) for row, item in pairs)
        yield [report], sum(itertools.compress(token_counts, are_paid))


def iterate_paid_answers(
    spec: ModelSpec, opening: RoundOpening, rules: ScoringRules, evidence: Evidence
) -> Iterator[tuple[SignedAnswer, int]]:
    """Yield every answer in `evidence` with its pay units: the tokens that it took."""
    measure_tokens, row_tokens = rules.tokens_per_update, rules.row_tokens_per_update
    step_tokens = spec.batch_token_count // compute_step_part_count(spec, opening)
    groups: list[tuple[Iterable[SignedAnswer], int]] = [(evidence.sums, measure_tokens)]
    groups += [(claims, count_gradient_tokens(spec)) for claims in evidence.gradients]
    reviews = evidence.reviews or ()
    results = _compute_review_results(rules, reviews)
    whole_rows = dict.fromkeys(evidence.whole_row_indexes or (), count_replay_tokens(spec, 1))
    for leaf in evidence.leaves:
        task = RepeatEvidence(leaf.update_indexes, None, leaf.answers)
        counts = [measure_tokens + whole_rows.get(item, row_tokens) for item in task.update_indexes]
        groups += _pay_rows(rules, task, results, counts)
    for task in evidence.confirmations + evidence.disputes + reviews:
        token_count = measure_tokens if task.checker is None else row_tokens
        groups += _pay_rows(rules, task, results, [token_count] * len(task.update_indexes))
    groups += [(answers.reports, step_tokens) for answers in evidence.steps]
    if evidence.evaluation:
        groups.append((evidence.evaluation.reports, spec.batch_token_count))
    for audit in evidence.audits:
        groups.append((audit.reports, count_replay_tokens(spec, audit.shard.sequence_count)))
    return ((answer, units) for answers, units in groups for answer in answers)


class PenaltyCheck(NamedTuple):
    """The false penalties of a round, and the keys whose penalty the record cannot show."""

    problems: list[str]
    unchecked_keys: list[PublicKey]


def list_suspended(body: RoundBody) -> set[int]:
    """Return the validators that the round's quorums and majorities omit."""
    is_exact = body.opening.protocol_rules.slashes_only_exact_errors
    return {
        index
        for index, result in enumerate(body.validators)
        if (result.is_slashable if is_exact else result.suspension_reason)
    }


def check_penalties(pool_id: Digest, record: RoundRecord) -> PenaltyCheck:
    """Compare the penalized validators' answers with the recorded answers to the same tasks.

    A task that the round discarded has none, and neither has any penalty before version 4.
    """
    body, check = record.body, PenaltyCheck([], [])
    results = [result for result in body.validators if result.suspension_reason]
    if not results or record.header.abandon_reason is not None:
        return check
    if not body.opening.protocol_rules.records_penalized_answers:
        return PenaltyCheck([], [result.key for result in results])
    answers: defaultdict[PublicKey, list[SignedAnswer]] = defaultdict(list)
    for group in (body.evidence.penalized_reports, body.evidence.penalized_claims):
        for answer in group or ():
            answers[answer.key].append(answer)
    index = _AnswerIndex(body)
    for result in results:
        verdicts = {
            index.is_contradicted(answer, result.is_slashable)
            for answer in answers[result.key]
            if is_signature_valid(pool_id, Signed(answer.body, answer.key, answer.signature))
        }
        if verdicts <= {False}:
            check.problems.append(f"validator {result.key} is penalized without a wrong answer")
        elif True not in verdicts:
            check.unchecked_keys.append(result.key)
    return check


def _get_content(answer: SignedAnswer) -> bytes | Digest:
    return answer.body.values if isinstance(answer.body, Report) else answer.body.digest


class _AnswerIndex:
    """The answers in a round's evidence, by task."""

    def __init__(self, body: RoundBody) -> None:
        self._evidence = evidence = body.evidence
        self._round_number = body.opening.round_number
        self._exact_columns = np.flatnonzero(np.array(body.challenge.rules.tolerance) == 0)
        self._penalized_keys = {item.key for item in body.validators if item.suspension_reason}
        self._sums = {(item.body.task_id, item.body.input_digest): item for item in evidence.sums}
        self._repeats = (*evidence.disputes, *(evidence.reviews or ()))
        tasks: list[LeafEvidence | RepeatEvidence]
        tasks = [*evidence.leaves, *evidence.confirmations, *self._repeats]
        self._update_tasks = {
            report.body.task_id: task for task in tasks for report in task.answers.reports[:1]
        }
        losses = filter(None, (*evidence.steps, evidence.evaluation))
        votes: list[tuple[SignedAnswer, ...]] = [
            *evidence.gradients,
            *(item.reports for item in losses),
        ]
        self._votes = {vote[0].body.task_id: vote for vote in votes if vote}
        replays = (audit.reports for audit in evidence.audits if audit.reports)
        self._replays = {reports[0].body.input_digest: reports for reports in replays}

    def is_contradicted(self, answer: SignedAnswer, is_slashed: bool) -> bool | None:
        """Return whether `answer` is wrong, in an exact value if `is_slashed`; None if unknown."""
        body = answer.body
        vote = self._replays.get(body.input_digest) or self._votes.get(body.task_id)
        if body.round_number != self._round_number and body.input_digest not in self._replays:
            return None if isinstance(body, Report) and not is_slashed else False  # as a replay
        if vote:
            contents = {_get_content(item) for item in vote if item.key not in self._penalized_keys}
            return not is_slashed and _get_content(answer) not in contents
        if isinstance(body, SumClaim):
            accepted = self._sums.get((body.task_id, body.input_digest))
            return accepted.body.digest != body.digest if accepted else None
        if (task := self._update_tasks.get(body.task_id)) is None:
            return None
        if is_slashed:
            return self._loses_dispute(body, task)
        row_votes = (item for item in self._repeats if item.checker is not None)
        return any(set(item.update_indexes) & set(task.update_indexes) for item in row_votes)

    def _loses_dispute(self, report: Report, task: LeafEvidence | RepeatEvidence) -> bool:
        width = (
            MEASUREMENT_WIDTH + ROW_CHECK_WIDTH
            if isinstance(task, LeafEvidence)
            else MEASUREMENT_WIDTH
        )
        if (rows := decode_rows(report.values, (len(task.update_indexes), width))) is None:
            return False
        rows_by_update = dict(zip(zip(task.update_indexes), rows, strict=True))
        for dispute in self._evidence.disputes:
            if dispute.checker is None and dispute.update_indexes in rows_by_update:
                reports = dispute.answers.reports
                votes = [decode_rows(item.body.values, (1, MEASUREMENT_WIDTH)) for item in reports]
                if valid_votes := [vote for vote in votes if vote is not None]:
                    row, columns = rows_by_update[dispute.update_indexes], self._exact_columns
                    if (row[columns] != compute_medians(valid_votes)[0, columns]).any():
                        return True
        return False


class InvalidEvidenceError(Exception):
    """The answers to one task do not support the record."""


def require_evidence(condition: object, message: str) -> None:
    """Raise InvalidEvidenceError with `message` unless `condition` holds."""
    if not condition:
        raise InvalidEvidenceError(message)


def decode_report(report: Signed[Report], shape: tuple[int, int]) -> Rows:
    """Return the rows of `report`, which must have `shape`."""
    if (rows := decode_rows(report.body.values, shape)) is None:
        raise InvalidEvidenceError(f"the report of {report.key} does not have the shape {shape}")
    return rows


def run_checks(*checks: Callable[[], None], label: str = "evidence") -> Iterator[str]:
    """Yield the first problem of each of `checks`."""
    for check in checks:
        try:
            check()
        except InvalidEvidenceError as error:
            yield f"{label}: {error}"


def run_task_checks(
    name: str, check: Callable[..., None], argument_lists: Iterable[tuple[object, ...]]
) -> Iterator[str]:
    """Yield the first problem that `check` finds with each of `argument_lists`."""
    for index, arguments in enumerate(argument_lists):
        yield from run_checks(partial(check, *arguments), label=f"evidence of {name} {index}")


class AnswerChecker:
    """Base class that repeats the draws of the round in `record`."""

    def __init__(self, spec: ModelSpec, record: RoundRecord) -> None:
        self._spec, self._header, self._body = spec, record.header, record.body
        self._opening, self._evidence = record.body.opening, record.body.evidence
        self._parameters, self._rules = self._opening.parameters, record.body.challenge.rules
        keys = self._opening.validators
        self._indexes = {key: index for index, key in enumerate(keys)}
        self._draws = Draws(self._body.seed, self._parameters, len(keys), len(self._body.updates))
        self._input_digests = InputDigests(self._opening, self._body.challenge)
        self._suspended = list_suspended(self._body)
        self._majority = (len(keys) - len(self._suspended)) // 2 + 1

    def _check_signers(
        self,
        answers: Sequence[SignedAnswer],
        drawn: set[int],
        get_input_digest: Callable[[int], Digest],
    ) -> list[int]:
        """Return the signer of each of `answers`."""
        signers = [self._indexes.get(answer.key, -1) for answer in answers]
        require_evidence(len(set(signers)) == len(signers), "a validator has two answers")
        for signer, answer in zip(signers, answers, strict=True):
            require_evidence(signer in drawn, f"{answer.key} was not drawn for the task")
            require_evidence(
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
            signer: decode_report(report, shape)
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
        require_evidence(
            len(reports) >= count, f"{len(reports)} validators signed, expected {count}"
        )
        return compute_medians(reports.values())
