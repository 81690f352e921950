"""The simulated workers, and the pay that the promises allow each category."""

from typing import NamedTuple

from benchmarks.independent.wire import Identity

HONEST = "honest"  # passes every audit and never forfeits
COPY = "copy"  # has no gradient of its own shard: no weight, and no vested pay
FORGED = "forged"  # has such gradients, but is not the procedure's result: no vested pay
MIXED = "mixed"  # honest in some rounds only
REFUSED = "refused"  # breaks the commit-reveal protocol: no recorded reveal
NOISE = "noise"  # no weight


class Behavior(NamedTuple):
    category: str
    key_count: int = 1
    is_in_short_run: bool = False


BEHAVIORS = {
    "reference": Behavior(HONEST, 2, True),
    "honest": Behavior(HONEST, 3),
    "equivocator": Behavior(HONEST, 1, True),  # sends every node another commitment at once
    "splitter": Behavior(HONEST, 2),
    "tolerance-user": Behavior(HONEST, 2),
    "gap-copier": Behavior(COPY, 2),
    "prefix-copier": Behavior(COPY, 2),
    "forward-fitter": Behavior(COPY),
    "step-skipper": Behavior(FORGED, 1, True),
    "stale-trainer": Behavior(FORGED),
    "shared-trainer": Behavior(FORGED, 2),
    "norm-shrinker": Behavior(MIXED, 2),
    "late-committer": Behavior(REFUSED, 1, True),
    "late-last-byte": Behavior(REFUSED, 3, True),
    "late-resumer": Behavior(REFUSED, 3, True),
    "blob-restorer": Behavior(REFUSED, 1, True),  # offers its late reveal as a lost blob
    "byte-swapper": Behavior(REFUSED, 1, True),
    "flood": Behavior(NOISE, 0),
}


def list_identities(seed, is_short):
    return [
        Identity(seed, name, index)
        for name, behavior in BEHAVIORS.items()
        if behavior.is_in_short_run or not is_short
        for index in range(behavior.key_count)
    ]
