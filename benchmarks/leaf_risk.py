"""Count captured committees in real draws, for colluders that choose which validators to pause.

With secret draws they can only guess. With public ones, they pause the honest members of the
committees in which they have the most members.
"""

import argparse

from devtools.simulation.checks import is_captured
from hearthline.protocol.committees.draws import Draws
from hearthline.protocol.committees.sizes import compute_leaf_risk
from hearthline.protocol.crypto import hash_tagged
from hearthline.protocol.parameters import Parameters


def choose_paused(committees, colluders, count):
    """Return at most `count` validators that include all honest members of some `committees`."""
    paused = set()
    for honest in sorted((set(members) - colluders for members in committees), key=len):
        if len(paused | honest) > count:
            break
        paused |= honest
    return paused


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--validators", type=int, default=400)
    parser.add_argument("--rounds", type=int, default=40_000)
    parser.add_argument("--seats", type=int, default=Parameters().seats_per_validator)
    options = parser.parse_args()
    parameters = Parameters(seats_per_validator=options.seats)
    colluder_count, paused_count = options.validators * 15 // 100, options.validators // 20
    colluders = set(range(colluder_count))
    guessed = set(range(colluder_count, colluder_count + paused_count))
    counts, total_count = {"secret": 0, "public": 0}, 0
    for index in range(options.rounds):
        draws = Draws(hash_tagged("leaf-risk", index), parameters, options.validators, 1)
        chosen = choose_paused(draws.committees, colluders, paused_count)
        total_count += len(draws.committees)
        for name, paused in (("secret", guessed), ("public", chosen)):
            orders = map(draws.iterate_committee, range(len(draws.committees)))
            counts[name] += sum(is_captured(parameters, item, colluders, paused) for item in orders)
    risk = compute_leaf_risk(parameters, options.validators, colluder_count, paused_count)
    print(f"exact risk with secret draws: {risk:.2e}")
    for name, count in counts.items():
        print(f"{name} draws: {count} of {total_count} captured ({count / total_count:.2e})")


if __name__ == "__main__":
    main()
