"""The assignment of commitments to leaves and committees, made when commits close."""

from hearthline.protocol.committees.grace import Backlog, CostModel
from hearthline.protocol.crypto import Seed
from hearthline.protocol.genesis import ModelSpec
from hearthline.protocol.records import RoundOpening
from hearthline.protocol.sampling import compute_leaf_count, deal_committees, deal_leaves
from hearthline.protocol.scoring.measurements import ScoringRules
from hearthline.protocol.scoring.rules import compute_rules


def compute_updates_per_validator(
    commitment_count: int, validator_count: int, committee_size: int
) -> int:
    """Return the mean number of updates that a validator scores, rounded up, and at least 1."""
    return max(1, -(-commitment_count * min(committee_size, validator_count) // validator_count))


def compute_round_rules(
    spec: ModelSpec, opening: RoundOpening, commitment_count: int
) -> ScoringRules:
    """Return the scoring rules of a round with `commitment_count` commitments."""
    return compute_rules(
        opening.parameters.scoring,
        opening.reference,
        sequence_length=spec.sequence_length,
        batch_sequence_count=spec.batch_sequence_count,
        shard_sequence_count=spec.shard_sequence_count,
        updates_per_validator=compute_updates_per_validator(
            commitment_count, len(opening.validators), opening.parameters.committee_size
        ),
    )


class Assignment:
    """Who scores which commitments, under which rules, and how long that may take."""

    def __init__(
        self,
        spec: ModelSpec,
        opening: RoundOpening,
        seed: Seed,
        commitment_count: int,
        clock_ms: int,
    ) -> None:
        parameters, validator_count = opening.parameters, len(opening.validators)
        size = parameters.committee_size
        leaf_count = compute_leaf_count(validator_count, size, parameters.seats_per_validator)
        self.spec, self.reference = spec, opening.reference
        self.leaves = deal_leaves(seed, commitment_count, leaf_count)
        self.committees = deal_committees(seed, validator_count, leaf_count, size)
        self.committee_by_update: dict[int, list[int]] = {}
        commitment_counts = [0] * validator_count
        for update_indexes, committee in zip(self.leaves, self.committees, strict=True):
            self.committee_by_update.update(dict.fromkeys(update_indexes, committee))
            for validator in committee:
                commitment_counts[validator] += len(update_indexes)
        self.rules = compute_round_rules(spec, opening, commitment_count)
        self.costs = CostModel(spec, parameters, self.rules)
        self.backlog = Backlog(self.costs, commitment_counts, clock_ms)
