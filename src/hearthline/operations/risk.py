"""Exact probabilities that sampled committees fail."""

from math import comb

from hearthline.protocol.parameters import Parameters
from hearthline.protocol.scoring.rules import MAX_WEIGHT_PERCENT


def compute_vote_risk(parameters: Parameters, validator_count: int, colluder_count: int) -> float:
    """Return the probability that colluders hold at least half of a jury or step vote."""
    size = min(parameters.jury_size, validator_count)
    ways = sum(
        comb(colluder_count, count) * comb(validator_count - colluder_count, size - count)
        for count in range((size + 1) // 2, size + 1)
    )
    return ways / comb(validator_count, size)


def compute_false_weight_bound(parameters: Parameters) -> float:
    """Return the largest long-run share of false weight; journal/certification.md derives it."""

    def compute_share(false_share: float) -> float:
        escape_probability = (1 - false_share) ** parameters.certification_size
        round_count = 1 + parameters.fallback_rounds * (1 - escape_probability)
        return MAX_WEIGHT_PERCENT / 100 * false_share * escape_probability / round_count

    return max(compute_share(0.99**exponent) for exponent in range(2000))
