"""Validators' pay units in version 5, which paid sums, and no replay of a minority of auditors."""

from collections.abc import Iterator

from msgspec.structs import replace

from hearthline.protocol.committees import pay
from hearthline.protocol.committees.records import Evidence
from hearthline.protocol.committees.sample_rules import plan_samples
from hearthline.protocol.genesis import ModelSpec
from hearthline.protocol.records import RoundOpening
from hearthline.protocol.scoring.measurements import ScoringRules


def iterate_paid_answers(
    spec: ModelSpec, opening: RoundOpening, rules: ScoringRules, evidence: Evidence
) -> Iterator[tuple[pay.SignedAnswer, int]]:
    """Yield every answer in `evidence` with its pay units."""
    auditor_count = plan_samples(opening.parameters, len(opening.validators)).auditor_count
    samples = tuple(
        sample
        for sample in evidence.samples
        if 2 * len(pay.list_paid_replays(opening, sample)) > auditor_count
    )
    yield from ((claim, rules.tokens_per_update) for claim in evidence.sums)
    yield from pay.iterate_paid_answers(
        spec, opening, rules, replace(evidence, sums=(), samples=samples)
    )
