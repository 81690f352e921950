"""Checks that each penalized validator signed an answer that the round's evidence contradicts."""

from collections import defaultdict
from typing import NamedTuple

import numpy as np

from hearthline.protocol.committees.agreement import compute_medians
from hearthline.protocol.committees.leaves import MEASUREMENT_WIDTH, Leaf
from hearthline.protocol.committees.messages import Report, SumClaim, decode_rows
from hearthline.protocol.committees.pay import SignedAnswer
from hearthline.protocol.committees.records import LeafEvidence, RepeatEvidence
from hearthline.protocol.crypto import Digest, PublicKey, Signed, is_signature_valid
from hearthline.protocol.records import RoundBody, RoundRecord


class PenaltyCheck(NamedTuple):
    """The false penalties of a round, and the keys whose penalty the record cannot show."""

    problems: list[str]
    unchecked_keys: list[PublicKey]


def list_suspended(body: RoundBody) -> set[int]:
    """Return the validators that the round's quorums and majorities omit."""
    return {index for index, result in enumerate(body.validators) if result.is_slashable}


def check_penalties(pool_id: Digest, record: RoundRecord) -> PenaltyCheck:
    """Compare the penalized validators' answers with the recorded answers to the same tasks.

    A task that the round discarded has none.
    """
    body, check = record.body, PenaltyCheck([], [])
    results = [result for result in body.validators if result.suspension_reason]
    if not results or record.header.abandon_reason is not None:
        return check
    answers: defaultdict[PublicKey, list[SignedAnswer]] = defaultdict(list)
    for group in (body.evidence.penalized_reports, body.evidence.penalized_claims):
        for answer in group:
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
        tasks: list[LeafEvidence | RepeatEvidence]
        tasks = [*evidence.leaves, *evidence.confirmations, *evidence.disputes]
        self._update_tasks = {
            report.body.task_id: task for task in tasks for report in task.answers.reports[:1]
        }
        losses = filter(None, (*evidence.steps, evidence.evaluation))
        votes: list[tuple[SignedAnswer, ...]] = [
            *evidence.gradients,
            *(item.reports for item in losses),
            *(item.answers.reports for item in evidence.divergence_votes),
        ]
        self._votes = {vote[0].body.task_id: vote for vote in votes if vote}
        replays = (audit.reports for audit in evidence.audits if audit.reports)
        self._replays = {reports[0].body.input_digest: reports for reports in replays}
        self._sample_reports = {item.body for sample in evidence.samples for item in sample.reports}

    def is_contradicted(self, answer: SignedAnswer, is_slashed: bool) -> bool | None:
        """Return whether `answer` is wrong, in an exact value if `is_slashed`; None if unknown."""
        body = answer.body
        if body in self._sample_reports:  # a sample penalizes nobody
            return False
        vote = self._replays.get(body.input_digest) or self._votes.get(body.task_id)
        if body.round_number != self._round_number and body.input_digest not in self._replays:
            return None if isinstance(body, Report) and not is_slashed else False  # as a replay
        if vote:
            contents = {_get_content(item) for item in vote if item.key not in self._penalized_keys}
            return not is_slashed and _get_content(answer) not in contents
        if isinstance(body, SumClaim):
            accepted = self._sums.get((body.task_id, body.input_digest))
            # Only storage's secret checksum shows which of two sums is wrong.
            return False if accepted and accepted.body.digest == body.digest else None
        if (task := self._update_tasks.get(body.task_id)) is None:
            return None
        if is_slashed:
            return self._loses_dispute(body, task)
        decided = (item for item in self._evidence.disputes if item.answers.reports)
        row_votes = (item for item in decided if item.checker is not None)
        return any(set(item.update_indexes) & set(task.update_indexes) for item in row_votes)

    def _loses_dispute(self, report: Report, task: LeafEvidence | RepeatEvidence) -> bool:
        width = Leaf.column_count if isinstance(task, LeafEvidence) else MEASUREMENT_WIDTH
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
