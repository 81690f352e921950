"""The simulated workers, and the pay that the promises allow each category."""

from typing import NamedTuple

from benchmarks.independent.wire import Identity

HONEST = "honest"  # passes every audit and never forfeits
COPY = "copy"  # has no gradient of its own shard: no weight, and no vested pay
FORGED = "forged"  # has such gradients, but is not the procedure's result: no vested pay
MIXED = "mixed"  # honest in some rounds only
REFUSED = "refused"  # breaks the commit-reveal protocol: no recorded reveal
NOISE = "noise"  # no weight
VETTED = "vetted"  # trusted by the operator, but never trains: no vested pay
VETTED_CHEATER_COUNT = 30  # per episode; most eligible keys, so that the sample has one


class Behavior(NamedTuple):
    category: str
    key_count: int = 1
    is_in_short_run: bool = False
    large_key_count: int = 0  # with 40 MB updates


BEHAVIORS = {
    "reference": Behavior(HONEST, 2, True, 2),
    "equivocator": Behavior(HONEST, 1, True),  # sends every node another commitment at once
    "step-skipper": Behavior(FORGED, 1, True),
    "honest": Behavior(HONEST, 3, True),
    "splitter": Behavior(HONEST, 2),
    "tolerance-user": Behavior(HONEST, 2),
    "gap-copier": Behavior(COPY, 2),
    "prefix-copier": Behavior(COPY, 2),
    "forward-fitter": Behavior(COPY),
    "stale-trainer": Behavior(FORGED),
    "shared-trainer": Behavior(FORGED, 2),
    "norm-shrinker": Behavior(MIXED, 2),
    "defector": Behavior(MIXED, 3),  # trains in the first rounds, then skips the last step
    "vetted-cheater": Behavior(VETTED, 0),  # copies a public update in one round of an episode
    "late-committer": Behavior(REFUSED, 1, True),
    "late-last-byte": Behavior(REFUSED, 3, True, 1),
    "late-resumer": Behavior(REFUSED, 3, True, 1),
    "blob-restorer": Behavior(REFUSED, 1, True),  # offers its late reveal as a lost blob
    "byte-swapper": Behavior(REFUSED, 1, True),
    "declaration-swapper": Behavior(REFUSED, 3, True, 2),
    "straggler": Behavior(NOISE, 40, False, 3),  # sends its last byte around the deadline
    "http-worker": Behavior(NOISE, 30, False, 2),  # starts its upload by the send-by time
    "library-worker": Behavior(NOISE, 60, False, 5),  # the same, with the standard client
    "flood": Behavior(NOISE, 0),
}


def list_vetted_cheaters(options, episode_index):
    seed = f"{options.seed}/{episode_index}"
    return [Identity(seed, "vetted-cheater", index) for index in range(VETTED_CHEATER_COUNT)]


def count_keys(options, behavior):
    if options.schedule == "matrix" and behavior.category == NOISE:
        return behavior.key_count // 3  # one client process also has the vetted cheaters
    return behavior.large_key_count if options.large else behavior.key_count


def list_identities(options):
    return [
        Identity(options.seed, name, index)
        for name, behavior in BEHAVIORS.items()
        if behavior.is_in_short_run or not options.short
        for index in range(count_keys(options, behavior))
    ]
