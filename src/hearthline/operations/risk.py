"""Exact probabilities that sampled committees fail."""

from math import comb

from hearthline.protocol.committees.agreement import EXTRA_SPARE_COUNT, SPARE_PART_COUNT
from hearthline.protocol.parameters import Parameters, compute_score_quorum


def compute_leaf_risk(
    parameters: Parameters, validator_count: int, colluder_count: int, silent_count: int
) -> float:
    """Return the probability that a leaf locks an update on which no honest validator reported."""
    size = min(parameters.committee_size, validator_count)
    quorum = compute_score_quorum(parameters, validator_count)
    hostile_spare_share = colluder_count / max(1, validator_count - silent_count)
    risk = 0.0
    for hostile_count in range(size + 1):
        ways = comb(colluder_count, hostile_count) * comb(silent_count, size - hostile_count)
        spare_count = quorum - hostile_count + EXTRA_SPARE_COUNT
        if hostile_count >= quorum:
            risk += ways
        else:  # colluders must also hold every spare seat of one part
            risk += ways * min(1.0, SPARE_PART_COUNT * hostile_spare_share**spare_count)
    return risk / comb(validator_count, size)


def compute_vote_risk(parameters: Parameters, validator_count: int, colluder_count: int) -> float:
    """Return the probability that colluders hold at least half of a jury or step vote."""
    size = min(parameters.jury_size, validator_count)
    ways = sum(
        comb(colluder_count, count) * comb(validator_count - colluder_count, size - count)
        for count in range((size + 1) // 2, size + 1)
    )
    return ways / comb(validator_count, size)
