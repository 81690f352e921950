"""Validators' pay units, which follow from the signed answers in a round's evidence."""

import itertools
from collections import Counter
from collections.abc import Iterable, Iterator

from msgspec.structs import replace

from hearthline.protocol.committees.costs import count_gradient_tokens, count_replay_tokens
from hearthline.protocol.committees.leaves import Leaf
from hearthline.protocol.committees.messages import Report, SumClaim, decode_rows
from hearthline.protocol.committees.records import Evidence, RepeatEvidence
from hearthline.protocol.committees.reviews import get_tolerance
from hearthline.protocol.committees.step_search import compute_step_part_count
from hearthline.protocol.committees.votes import (
    PENALTY_DISTANCE,
    Row,
    build_comparator,
    compute_median,
)
from hearthline.protocol.crypto import PublicKey, Signed
from hearthline.protocol.genesis import ModelSpec
from hearthline.protocol.records import RoundOpening
from hearthline.protocol.scoring.measurements import ScoringRules

SignedAnswer = Signed[Report] | Signed[SumClaim]
_ReviewResults = dict[tuple[int | None, int], Row]  # by (checker, update index)
_Totals = tuple[Counter[PublicKey], Counter[PublicKey]]  # of answers and of pay units


def _list_rows(rules: ScoringRules, task: RepeatEvidence, report: Signed[Report]) -> list[Row]:
    """Return the reviewable columns of `report`; zeros if it is malformed, which `verify` finds."""
    count, width = len(task.update_indexes), len(get_tolerance(rules, task.checker))
    for column_count in (width, Leaf.column_count):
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
    whole_rows = dict.fromkeys(evidence.whole_row_indexes, count_replay_tokens(spec, 1))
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


class PayCounter:
    """Counts each key's paid answers and their units. It reuses the totals of unchanged scoring."""

    def __init__(self, spec: ModelSpec, opening: RoundOpening) -> None:
        self._spec = spec
        self._opening = opening
        self._scoring = Evidence()
        self._scoring_totals: _Totals = (Counter(), Counter())

    def count_pay(self, rules: ScoringRules, evidence: Evidence) -> _Totals:
        """Return the answer counts and the pay units of `evidence`."""
        scoring = Evidence(
            leaves=evidence.leaves,
            confirmations=evidence.confirmations,
            disputes=evidence.disputes,
            reviews=evidence.reviews,
            whole_row_indexes=evidence.whole_row_indexes,
        )
        if scoring != self._scoring:
            self._scoring, self._scoring_totals = scoring, self._sum_answers(rules, scoring)
        remainder = replace(evidence, leaves=(), confirmations=(), disputes=(), reviews=())
        answer_counts, pay_units = self._sum_answers(rules, remainder)
        return answer_counts + self._scoring_totals[0], pay_units + self._scoring_totals[1]

    def _sum_answers(self, rules: ScoringRules, evidence: Evidence) -> _Totals:
        answer_counts: Counter[PublicKey] = Counter()
        pay_units: Counter[PublicKey] = Counter()
        for answer, units in iterate_paid_answers(self._spec, self._opening, rules, evidence):
            answer_counts[answer.key] += 1
            pay_units[answer.key] += units
        return answer_counts, pay_units
