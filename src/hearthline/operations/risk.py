"""Exact probabilities that sampled committees fail."""

from math import comb

from hearthline.protocol.committees.sample_rules import COLLUDING_PERCENT, plan_samples
from hearthline.protocol.parameters import Parameters

_ATTACKER_KEY_PERCENT = 30
_FALSE_WEIGHT_RATIO = 1.5  # of the largest weight to the mean one, as measured
_LARGE_VALIDATOR_COUNT = 400  # colluders among fewer validators capture fewer samples


def compute_vote_risk(parameters: Parameters, validator_count: int, colluder_count: int) -> float:
    """Return the probability that colluders hold at least half of a jury or step vote."""
    size = min(parameters.jury_size, validator_count)
    ways = sum(
        comb(colluder_count, count) * comb(validator_count - colluder_count, size - count)
        for count in range((size + 1) // 2, size + 1)
    )
    return ways / comb(validator_count, size)


def compute_false_weight_bound(parameters: Parameters) -> float:
    """Return the long-run share of false weight of the best known attack.

    The attacker's other keys send short shards, which take samples but add no weight, and cheat
    when all of their auditors collude. journal/bugs/plan-understates-false-weight.md checks this.
    """

    def compute_share(false_share: float) -> float:
        escape_probability = (1 - false_share) ** parameters.certification_size
        round_count = 1 + parameters.fallback_rounds * (1 - escape_probability)
        return _FALSE_WEIGHT_RATIO * false_share * escape_probability / round_count

    share = max(compute_share(0.99**exponent) for exponent in range(2000))
    key_share = _ATTACKER_KEY_PERCENT / 100
    auditor_count = plan_samples(parameters, _LARGE_VALIDATOR_COUNT).auditor_count
    capture_probability = (COLLUDING_PERCENT / 100) ** auditor_count
    return (share + _FALSE_WEIGHT_RATIO * key_share * capture_probability) / (1 - key_share)
