"""Exact probabilities that sampled committees fail."""

from math import comb

from msgspec.structs import replace

from hearthline.protocol.committees.draws import compute_committee_count
from hearthline.protocol.committees.lock import compute_quorum
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.scoring.rules import MAX_WEIGHT_PERCENT

MAX_ROUND_RISK = 1 / 5000
_COLLUDING_SHARE, _UNRESPONSIVE_SHARE = 0.15, 0.05


def compute_leaf_risk(
    parameters: Parameters, validator_count: int, colluder_count: int, unresponsive_count: int
) -> float:
    """Return the probability that colluders reach a quorum before an honest validator is drawn.

    Assignments are secret, so it does not matter who chooses the unresponsive validators.
    """
    risk, probabilities = 0.0, [1.0]  # by colluder count, of draws without an honest validator
    for drawn_count in range(min(validator_count, colluder_count + unresponsive_count)):
        previous, probabilities = probabilities, [0.0] * (len(probabilities) + 1)
        for count, probability in enumerate(previous):
            share = probability / (validator_count - drawn_count)
            probabilities[count + 1] += share * max(0, colluder_count - count)
            probabilities[count] += share * max(0, unresponsive_count - (drawn_count - count))
        if drawn_count + 1 >= min(parameters.committee_size, validator_count):
            quorum = compute_quorum(parameters, drawn_count + 1)
            risk += sum(probabilities[quorum:])
            del probabilities[quorum:]
            if sum(probabilities) <= 1e-12 * risk:
                break
    return risk


def fit_committee_size(parameters: Parameters, validator_count: int) -> Parameters:
    """Enlarge committee and quorum until colluders decide a leaf in at most MAX_ROUND_RISK."""
    counts = [round(share * validator_count) for share in (_COLLUDING_SHARE, _UNRESPONSIVE_SHARE)]
    while (
        validator_count
        and compute_leaf_risk(parameters, validator_count, *counts)
        * compute_committee_count(parameters, validator_count)
        > MAX_ROUND_RISK
    ):
        size, quorum_size = parameters.committee_size + 2, parameters.quorum_size + 1
        parameters = replace(parameters, committee_size=size, quorum_size=quorum_size)
    return parameters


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
