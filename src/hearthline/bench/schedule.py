"""The open-loop schedule of a round's reveals."""

import asyncio

import numpy as np
from numpy.typing import NDArray

from hearthline.bench.coalition.knowledge import Coalition, RoundKnowledge
from hearthline.bench.plan import MachineContext, RunPlan
from hearthline.bench.watcher import PoolWatcher
from hearthline.protocol.committees.assignment import Assignment
from hearthline.protocol.crypto import PublicKey
from hearthline.protocol.messages import Receipt
from hearthline.protocol.records import Phase, RoundOpening

BURST_SHARE = 0.25  # of the reveal window
_STARVING_STRATEGIES = ("starve_honest", "mixed")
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
    return schedule


class RevealTiming:
    """Chooses when the `keys` of one load generator reveal in one round."""

    def __init__(
        self,
        context: MachineContext,
        watcher: PoolWatcher,
        opening: RoundOpening,
        keys: frozenset[PublicKey],
    ) -> None:
        self._context = context
        self._watcher = watcher
        self._opening = opening
        self._keys = keys
        self._window_ms = opening.parameters.reveal_window_ms
        self._schedule = compute_reveal_schedule(
            context.plan, opening.round_number, self._window_ms
        )
        self._knowledge: asyncio.Task[RoundKnowledge] | None = None

    async def choose_lead_time_ms(self, worker_index: int, receipt: Receipt) -> int:
        """Follow the schedule, unless the coalition delays the update to starve its scorers."""
        plan = self._context.plan
        if (
            worker_index >= plan.honest_worker_count
            and plan.scenario.colluder_count
            and self._opening.round_number >= plan.scenario.coalition.first_starving_round
            and plan.scenario.coalition.strategy in _STARVING_STRATEGIES
        ):
            self._knowledge = self._knowledge or asyncio.create_task(self._build_knowledge())
            if (await self._knowledge).list_late_updates({receipt.update_index: receipt.worker}):
                return compute_last_send_margin_ms(self._window_ms)
        return int(self._schedule[worker_index])

    async def _build_knowledge(self) -> RoundKnowledge:
        plan, opening = self._context.plan, self._opening
        await self._watcher.wait_for_phase(opening.round_number, Phase.REVEAL)
        commit_count = self._watcher.status.commit_count
        if self._watcher.status.round_number > opening.round_number:
            header = await self._watcher.coordinator.get_header(opening.round_number)
            commit_count = header.commit_count
        seed = (await self._watcher.coordinator.get_challenge(opening.round_number)).seed
        assignment = Assignment(self._context.pool.genesis.model, opening, seed, commit_count, 0)
        colluders = frozenset(plan.derive_colluder_keys(opening.round_number))
        coalition = Coalition(plan.scenario.coalition.strategy, colluders, self._keys)
        return RoundKnowledge(coalition, opening, assignment)
