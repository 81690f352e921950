"""The size of a round's committees, which follows its number of validators."""

import math

from msgspec.structs import replace

from hearthline.protocol.committees.draws import compute_committee_count
from hearthline.protocol.committees.lock import compute_quorum
from hearthline.protocol.parameters import Parameters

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
            risk += math.fsum(probabilities[quorum:])
            del probabilities[quorum:]
            if math.fsum(probabilities) <= 1e-12 * risk:
                break
    return risk


def fit_committee_size(parameters: Parameters, validator_count: int) -> Parameters:
    """Enlarge committee and quorum until colluders decide a leaf in at most MAX_ROUND_RISK.

    An operator who has set `committee_size` below its default has chosen speed, and keeps it.
    """
    if parameters.committee_size < Parameters().committee_size:
        return parameters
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
