"""Validators' pay units, which follow from the signed answers in a round's evidence."""

from collections.abc import Iterable, Iterator

from hearthline.protocol.committees.costs import count_gradient_tokens, count_replay_tokens
from hearthline.protocol.committees.messages import Report, SumClaim
from hearthline.protocol.committees.records import Evidence
from hearthline.protocol.committees.step_search import compute_step_part_count
from hearthline.protocol.crypto import Signed
from hearthline.protocol.genesis import ModelSpec
from hearthline.protocol.records import RoundOpening
from hearthline.protocol.scoring.measurements import ScoringRules

SignedAnswer = Signed[Report] | Signed[SumClaim]


def iterate_paid_answers(
    spec: ModelSpec, opening: RoundOpening, rules: ScoringRules, evidence: Evidence
) -> Iterator[tuple[SignedAnswer, int]]:
    """Yield every answer in `evidence` with its pay units: the tokens that it took."""
    measure_tokens, row_tokens = rules.tokens_per_update, rules.row_tokens_per_update
    step_tokens = spec.batch_token_count // compute_step_part_count(spec, opening)
    groups: list[tuple[Iterable[SignedAnswer], int]] = [(evidence.sums, measure_tokens)]
    groups += [(claims, count_gradient_tokens(spec)) for claims in evidence.gradients]
    for leaf in evidence.leaves:
        token_count = len(leaf.update_indexes) * (measure_tokens + row_tokens)
        groups.append((leaf.answers.reports, token_count))
    for repeat in evidence.confirmations + evidence.disputes:
        token_count = measure_tokens if repeat.checker is None else row_tokens
        groups.append((repeat.answers.reports, len(repeat.update_indexes) * token_count))
    groups += [(answers.reports, step_tokens) for answers in evidence.steps]
    if evidence.evaluation:
        groups.append((evidence.evaluation.reports, spec.batch_token_count))
    for audit in evidence.audits:
        groups.append((audit.reports, count_replay_tokens(spec, audit.shard.sequence_count)))
    return ((answer, units) for answers, units in groups for answer in answers)
