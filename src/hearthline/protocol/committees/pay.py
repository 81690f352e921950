"""Validators' pay units, which follow from the signed answers in a round's evidence."""

from collections import Counter
from collections.abc import Callable, Iterable, Iterator

from msgspec.structs import replace

from hearthline.protocol.committees.audits import AUDIT_VALUE_COUNT, decode_replay
from hearthline.protocol.committees.costs import (
    PRODUCT_TOKEN_COUNT,
    count_gradient_tokens,
    count_replay_tokens,
)
from hearthline.protocol.committees.messages import Report, SumClaim, are_rows_valid
from hearthline.protocol.committees.records import Evidence, SampleEvidence
from hearthline.protocol.committees.sample_rules import find_agreeing_rows
from hearthline.protocol.committees.step_search import list_steps
from hearthline.protocol.crypto import PublicKey, Signed
from hearthline.protocol.genesis import ModelSpec
from hearthline.protocol.records import RoundOpening
from hearthline.protocol.scoring.measurements import ScoringRules

SignedAnswer = Signed[Report] | Signed[SumClaim]
PayRule = Callable[
    [ModelSpec, RoundOpening, ScoringRules, Evidence], Iterator[tuple[SignedAnswer, int]]
]
_Totals = tuple[Counter[PublicKey], Counter[PublicKey]]  # of answers and of pay units


def list_paid_replays(opening: RoundOpening, sample: SampleEvidence) -> list[Signed[Report]]:
    """Return the agreeing reports of `sample`, if they are most of its reports."""
    parameters, shape = opening.parameters, (1, AUDIT_VALUE_COUNT)
    reports = [item for item in sample.reports if are_rows_valid(item.body.values, shape)]
    indexes = find_agreeing_rows(parameters.audit_tolerance, list(map(decode_replay, reports)))
    return [reports[index] for index in indexes] if 2 * len(indexes) > len(reports) else []


def iterate_paid_answers(
    spec: ModelSpec, opening: RoundOpening, rules: ScoringRules, evidence: Evidence
) -> Iterator[tuple[SignedAnswer, int]]:
    """Yield every answer in `evidence` with its pay units: the tokens that it took.

    A sum takes none. The number of sums follows from timing, so no record could justify their pay.
    """
    measure_tokens, row_tokens = rules.tokens_per_update, rules.row_tokens_per_update
    part_count = max(1, len(evidence.steps) // len(list_steps(opening)))
    step_tokens = spec.batch_token_count // part_count
    groups: list[tuple[Iterable[SignedAnswer], int]] = [(evidence.sums, 0)]
    groups += [(claims, count_gradient_tokens(spec)) for claims in evidence.gradients]
    for leaf in evidence.leaves:
        token_count = leaf.screened_count * (measure_tokens + row_tokens)
        token_count += (len(leaf.update_indexes) - leaf.screened_count) * PRODUCT_TOKEN_COUNT
        groups.append((leaf.answers.reports, token_count))
    for task in evidence.confirmations + evidence.disputes + evidence.divergence_votes:
        token_count = measure_tokens if task.checker is None else row_tokens
        groups.append((task.answers.reports, token_count * len(task.update_indexes)))
    for sample in evidence.samples:  # the whole shard is trained before its commitment is known
        token_count = count_replay_tokens(spec, opening.procedure.shard_sequence_count)
        groups.append((list_paid_replays(opening, sample), token_count))
    for vote in evidence.confirmed_votes:
        groups.append((vote.reports, count_replay_tokens(spec, vote.shard.sequence_count)))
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
            samples=evidence.samples,
        )
        if scoring != self._scoring:
            self._scoring, self._scoring_totals = scoring, self._sum_answers(rules, scoring)
        remainder = replace(evidence, leaves=(), confirmations=(), disputes=(), samples=())
        answer_counts, pay_units = self._sum_answers(rules, remainder)
        return answer_counts + self._scoring_totals[0], pay_units + self._scoring_totals[1]

    def _sum_answers(self, rules: ScoringRules, evidence: Evidence) -> _Totals:
        answer_counts: Counter[PublicKey] = Counter()
        pay_units: Counter[PublicKey] = Counter()
        for answer, units in iterate_paid_answers(self._spec, self._opening, rules, evidence):
            answer_counts[answer.key] += 1
            pay_units[answer.key] += units
        return answer_counts, pay_units
