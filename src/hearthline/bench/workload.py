"""Which behavior each hosted key has, and how long a load generator needs for its keys."""

from collections.abc import Sequence
from itertools import chain, groupby

from hearthline.bench.scenario import Scenario
from hearthline.bench.tampering import DEFAULT_TAMPERING_MIX, TAMPERINGS
from hearthline.bench.workers.behavior import DEFAULT_ATTACKER_MIX, HONEST, assign_behaviors

TRAINING_TIME_FACTOR = 1.4  # of the commit window over the slowest load generator's estimate

# Each of these optimizes a payload once per load generator and round.
FITTING_BEHAVIORS = frozenset(
    {
        "rare-token-poison",
        "rare-sequence-poison",
        "atypical-sequence-poison",
        "fitted-backdoor",
        "scaled-backdoor",
    }
)
FITTING_UPDATE_COUNT = 20  # the measured cost of that optimization, in honest updates

_SHARED_WORK_UPDATE_COUNT = 5  # allowance for other work that attackers do once for all their keys
_FITTING_STRIDE = 5  # behaviors from one that fits a payload to the next


def list_behaviors(scenario: Scenario) -> list[str]:
    """Return the behavior of each worker index, with those that fit a payload far apart."""
    mix = scenario.attacker_mix or {**DEFAULT_ATTACKER_MIX, **DEFAULT_TAMPERING_MIX}
    groups = [list(group) for _, group in groupby(assign_behaviors(mix, scenario.attacker_count))]
    ordered_groups = [group for group in groups if group[0] not in FITTING_BEHAVIORS]
    for index, group in enumerate(item for item in groups if item[0] in FITTING_BEHAVIORS):
        ordered_groups.insert(index * _FITTING_STRIDE, group)
    return [HONEST] * (scenario.workers - scenario.attacker_count) + [*chain(*ordered_groups)]


def estimate_update_count(behaviors: Sequence[str]) -> float:
    """Return for how many honest updates a load generator with `behaviors` asks for time.

    Few load generators fit a payload, so that work may use up `TRAINING_TIME_FACTOR`.
    """
    has_attackers = not {HONEST, *TAMPERINGS}.issuperset(behaviors)
    fitting_count = len(FITTING_BEHAVIORS.intersection(behaviors))
    return max(
        len(behaviors) + _SHARED_WORK_UPDATE_COUNT * has_attackers,
        (len(behaviors) + FITTING_UPDATE_COUNT * fitting_count) / TRAINING_TIME_FACTOR,
    )
