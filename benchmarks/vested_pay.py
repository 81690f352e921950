"""Vested pay by worker strategy, through the real state machine with colluding validators.

No model runs. Every dishonest update is given the best case that `scoring_study` leaves
it: it gains as much as an honest one, passes the statistical tests, and fails a replay.
"""

import argparse
import random
from collections import Counter, defaultdict

import numpy as np

from devtools.simulation import world
from devtools.simulation.pool import SimulatedPool
from hearthline.bench.coalition.view import Coalition
from hearthline.protocol.entries import RegisterValidator
from hearthline.protocol.parameters import Parameters

# Strategy: (share of a round's keys, probability of cheating per round).
STRATEGIES = {
    "honest": (0.36, 0),
    "honest-new-keys": (0.01, 0),
    "cheats-1%": (0.1, 0.01),
    "cheats-10%": (0.1, 0.1),
    "cheats-50%": (0.1, 0.5),
    "cheats-after-vesting": (0.1, 0),
    "always-cheats": (0.1, 1),
    "false-rows": (0.1, 1),
    "cheats-new-keys": (0.03, 1),
}
NEWCOMER_COUNT = 16
NEWCOMER_INTERVAL_ROUNDS = 4


def draw_workers(arguments, round_number, vested_keys, rng, replacements):
    """Yield the key, the strategy and the update's content of each worker of a round."""
    newcomer_count = (round_number - arguments.newcomer_round) // NEWCOMER_INTERVAL_ROUNDS + 1
    for key in world.build_keys("newcomer", min(NEWCOMER_COUNT, max(0, newcomer_count))):
        yield key, "honest-newcomers", "update"
    for key in world.build_keys(f"noise-{round_number}", arguments.noise):
        yield key, "noise-new-keys", "false-row"
    scale = (1 - arguments.honest) / (1 - STRATEGIES["honest"][0])
    for name, (default_share, probability) in STRATEGIES.items():
        share = arguments.honest if name == "honest" else scale * default_share
        role = f"{name}-{round_number}" if name.endswith("new-keys") else name
        for key in world.build_keys(role, round(share * arguments.workers)):
            while key in replacements:
                key = replacements[key]
            cheats = rng.random() < probability
            cheats |= name == "cheats-after-vesting" and key in vested_keys
            content = "false-row" if name == "false-rows" else "copy"
            yield key, name, content if cheats else "update"


def print_totals(totals, strategies, waits, intervals):
    honest = totals["honest"]
    print("strategy, keys, keys with vested pay, awarded, vested, forfeited, per trained update,")
    print("share of the updates with pending pay")
    for name, total in totals.items():
        keys = [key for key, strategy in strategies.items() if strategy == name]
        ratio = total["vested"] / max(1, total["trained"])
        ratio /= max(1, honest["vested"]) / honest["trained"]
        amounts = [total[field] for field in ("awarded", "vested", "forfeited")]
        print(name, len(keys), sum(key in waits for key in keys), *amounts, f"{ratio:.3f}", end=" ")
        print(f"{total['pending'] / total['updates']:.4f}")
    for name in ("honest", "honest-newcomers", "honest-new-keys"):
        if rounds := [wait for key, wait in waits.items() if strategies[key] == name]:
            statistics = f"median {np.median(rounds)}, mean {np.mean(rounds):.1f}"
            print(f"{name}: rounds to first vesting: {statistics}, max {max(rounds)}")
    if intervals:
        rounds = list(intervals.values())
        print(f"rounds between the last two vestings: median {np.median(rounds)}")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=10_000)
    parser.add_argument("--validators", type=int, default=200)
    parser.add_argument("--rounds", type=int, default=20, help="before only audits continue")
    parser.add_argument("--strategy", default="falsify_audits", help="of the colluding validators")
    parser.add_argument("--colluding", type=float, default=0.15, help="share of the validators")
    parser.add_argument("--honest", type=float, default=STRATEGIES["honest"][0], help="key share")
    parser.add_argument("--replays", type=int, default=8, help="default shards allow 2")
    parser.add_argument("--newcomer-round", type=int, default=10**6, help="from which keys join")
    parser.add_argument("--noise", type=int, default=0, help="new keys per round that fail a test")
    parser.add_argument("--replace-keys", action="store_true", help="after each failed audit")
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()
    parameters = Parameters(
        commit_window_ms=60_000,
        reveal_window_ms=60_000,
        min_ticket_bits=0,
        stake_delay_rounds=0,
        plateau_rounds=0,
        replays_per_validator=arguments.replays,
    )
    pool = SimulatedPool(arguments.validators, parameters, arguments.seed)
    rng = random.Random(arguments.seed)
    totals, strategies, first_rounds, waits = defaultdict(Counter), {}, {}, {}
    vesting_rounds, intervals, replacements = {}, {}, {}
    number, ejected_count, colluders = 0, 0, frozenset()
    while (number := number + 1) <= arguments.rounds or pool.machine.pool.vesting.needs_audits:
        workers = []
        if number <= arguments.rounds:
            workers += draw_workers(arguments, number, waits, rng, replacements)
        strategies |= {key: name for key, name, _ in workers}
        contents = {key: content for key, _, content in workers}
        active = pool.machine.pool.get_active_validators()
        colluders = colluders.intersection(active)
        count = max(0, round(arguments.colluding * len(active)) - len(colluders))
        colluders |= frozenset(rng.sample([key for key in active if key not in colluders], count))
        allies = frozenset(key for key, name in strategies.items() if "honest" not in name)
        pool.coalition = Coalition(arguments.strategy, colluders, allies, arguments.seed)
        pool.machine.pool.ticket_bits = 0  # tickets cost nothing
        pool.start_round(list(contents), contents)
        # Ejected colluders are replaced, so that the pool keeps its size and its 15%.
        for key in world.build_keys(
            f"validator-{number}", max(0, arguments.validators - len(active) + ejected_count)
        ):
            pool.propose_entry(RegisterValidator(key, parameters.minimum_stake, key))
        record = pool.run_until_final()
        ejected_count = sum(result.is_slashable for result in record.body.validators)
        pool.log.clear()
        for update in record.body.updates:
            total = totals[strategies[update.commit.key]]
            total.update(
                awarded=update.reward + update.deferred_reward,
                updates=1,
                pending=update.reward > 0,
                trained=contents[update.commit.key] == "update",
            )
            first_rounds.setdefault(update.commit.key, number)
        for transfer in record.body.transfers:
            totals[strategies[transfer.key]].update(
                vested=transfer.vested, forfeited=transfer.forfeited
            )
            if arguments.replace_keys and transfer.reason == "audit_failed":
                (replacements[transfer.key],) = world.build_keys(f"after-{transfer.key}", 1)
            if transfer.vested:
                waits.setdefault(transfer.key, number - first_rounds[transfer.key])
                if transfer.key in vesting_rounds and number <= arguments.rounds:
                    intervals[transfer.key] = number - vesting_rounds[transfer.key]
                vesting_rounds[transfer.key] = number
        header = record.header
        print(
            f"round {number}: {len(active)} validators, {header.passed_audit_count} audits passed, "
            f"{header.failed_audit_count} failed",
            flush=True,
        )
    print_totals(totals, strategies, waits, intervals)


if __name__ == "__main__":
    main()
