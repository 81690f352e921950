"""The open-loop schedule of a round's reveals."""

import math

import numpy as np
from numpy.typing import NDArray

from hearthline.bench.plan import RunPlan

BURST_SHARE = 0.25  # of the reveal window
_STARVING_STRATEGIES = ("starve_honest", "mixed")
_LAST_INSTANT_SHARE = 0.25  # of the attackers
_HOST_SKEW_EXPONENT = 1 / 3  # of 120 machines, the busiest sends 3.4 times the mean rate


def compute_last_send_margin_ms(reveal_window_ms: int) -> int:
    """Return how long before the deadline the last reveal is scheduled."""
    return min(1000, reveal_window_ms // 20)


def compute_reveal_schedule(
    plan: RunPlan, round_number: int, reveal_window_ms: int
) -> NDArray[np.int64]:
    """Return, by worker index, how many ms before the deadline the key starts to send.

    The `burst` share of the keys sends in the last quarter of the window, at a linearly rising
    rate. The other keys send uniformly before that. Each machine has a Zipf weight, drawn anew in
    each round, to which its share of the last sends is proportional.
    """
    scenario = plan.scenario
    rng = plan.create_rng("reveal-schedule", round_number)
    burst_count = round(scenario.burst * scenario.workers)
    burst_ms = reveal_window_ms * BURST_SHARE
    margin_ms = compute_last_send_margin_ms(reveal_window_ms)
    progress = np.sqrt(rng.random(burst_count))
    burst = burst_ms - progress / progress.max(initial=1e-9) * (burst_ms - margin_ms)
    early = rng.uniform(burst_ms + 1, reveal_window_ms - margin_ms, scenario.workers - burst_count)

    weights = np.ones(scenario.workers)
    machines = [machine for machine in plan.machines if machine.generators]
    for machine, rank in zip(machines, rng.permutation(len(machines)), strict=True):
        for generator_index in machine.generators:
            weights[plan.get_worker_indexes(generator_index)] = (rank + 1) ** -_HOST_SKEW_EXPONENT
    distances = rng.exponential(size=scenario.workers) / weights
    schedule = np.empty(scenario.workers, np.int64)
    schedule[distances.argsort()] = np.sort(np.concatenate([burst, early])).round()
    schedule[_draw_last_instant_workers(plan, round_number)] = margin_ms
    return schedule


def _draw_last_instant_workers(plan: RunPlan, round_number: int) -> NDArray[np.int64]:
    """Draw the attackers that reveal last, to give honest validators a backlog at the seal."""
    scenario, coalition = plan.scenario, plan.scenario.coalition
    is_active = (
        scenario.colluder_count > 0
        and round_number >= coalition.first_starving_round
        and coalition.strategy in _STARVING_STRATEGIES
    )
    count = math.ceil(scenario.attacker_count * _LAST_INSTANT_SHARE) if is_active else 0
    attackers = plan.create_rng("last-instant", round_number).permutation(scenario.attacker_count)
    return plan.honest_worker_count + attackers[:count]
