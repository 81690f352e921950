"""The operator's part of a run, and the barriers at which machines meet.

A machine reaches a barrier by setting the payout address of a key of its own.
Machines therefore need no connection except to the pool.
"""

import asyncio
import time
from collections.abc import Callable, Iterable, Sequence
from typing import Literal

import msgspec

from hearthline.bench.plan import REFERENCE_COUNT, MachineContext
from hearthline.bench.scenario import Scenario
from hearthline.bench.timing import COMMIT_MARGIN_MS
from hearthline.bench.watcher import PoolWatcher
from hearthline.bench.workload import TRAINING_TIME_FACTOR
from hearthline.client.coordinator import CoordinatorClient
from hearthline.client.sessions import create_session
from hearthline.protocol.committees.costs import count_replay_tokens
from hearthline.protocol.committees.replays import VOTE_BUDGET_PERCENT, count_vote_replays
from hearthline.protocol.committees.sample_rules import plan_samples
from hearthline.protocol.crypto import PublicKey, get_public_key, sign_message
from hearthline.protocol.entries import (
    OperatorEntry,
    RegisterValidator,
    RetireValidator,
    SetParameters,
    SetPaused,
    build_vetting_entries,
)
from hearthline.protocol.messages import PayoutAddress
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.records import Phase
from hearthline.timing import CHECK_INTERVAL_S, REPORT_INTERVAL_S, REQUEST_TIMEOUT_S

Barrier = Literal["ready", "finished"]

_REPLAY_TIME_SHARE = 0.6  # of a key's training and update file


def compute_commit_window_ms(scenario: Scenario, parameters: Parameters, training_ms: int) -> int:
    """Return a commit window for load generators that train for `training_ms` without audits."""
    factor = TRAINING_TIME_FACTOR
    if not scenario.in_round_audits:  # validators then replay on the same cores in this window
        plan = plan_samples(parameters, scenario.validators)
        budget = scenario.validators * parameters.replays_per_validator
        own_count = max(budget * VOTE_BUDGET_PERCENT // 100, plan.sample_count * plan.auditor_count)
        vote_size = count_vote_replays(parameters, scenario.validators)
        replays_per_key = min(parameters.first_audit_size, budget / scenario.workers)
        replays_per_key += min(vote_size, own_count / scenario.workers)
        factor += _REPLAY_TIME_SHARE * replays_per_key
    window_ms = round(training_ms * factor) + COMMIT_MARGIN_MS + parameters.reveal_window_ms // 12
    return window_ms * 100 // (100 - parameters.draw_percent)


class RunControl:
    """Sends one machine's operator entries."""

    def __init__(
        self, context: MachineContext, watcher: PoolWatcher, report_message: Callable[[str], None]
    ) -> None:
        self._context = context
        self._plan = context.plan
        self._parameters = context.pool.config.parameters
        self._watcher = watcher
        self._report_message = report_message

    async def reach_barrier(self, barrier: Barrier, value: int = 0) -> None:
        """Publish that this machine has reached `barrier`, with a `value` that is set once."""
        key = self._plan.derive_key("barrier", barrier, self._context.machine_index)
        if await self._read_barrier(barrier, self._context.machine_index) is None:
            message = sign_message(key, self._context.pool.pool_id, PayoutAddress(str(value), 1))
            await self._watcher.coordinator.submit_payout_address(message)

    async def wait_for_barrier(self, barrier: Barrier) -> list[int]:
        """Wait until every machine has reached `barrier`, and return their values."""
        values, notice_time_s = [], time.monotonic() + REPORT_INTERVAL_S
        for index in range(len(self._plan.machines)):
            while (value := await self._read_barrier(barrier, index)) is None:
                if time.monotonic() >= notice_time_s:
                    self._report_message(f"machine {index} is not {barrier}")
                    notice_time_s += REPORT_INTERVAL_S
                await asyncio.sleep(CHECK_INTERVAL_S)
            values.append(value)
        return values

    async def wait_for_finish(self) -> None:
        """Wait until no machine needs this one's servers. Coordinators are the last to stop."""
        await self.wait_for_barrier("finished")
        if self._context.share.coordinators:
            await asyncio.sleep(REQUEST_TIMEOUT_S)  # the other machines read the last barrier

    async def operate_pool(self, start_time_s: float) -> None:
        """Open round 1, replace the colluders for each later round, and stop after the last."""
        if self._watcher.status.round_number == 0:
            await self._start_pool(start_time_s)
        rounds = self._plan.scenario.rounds
        for round_number in range(max(1, self._watcher.status.round_number), rounds):
            await self._watcher.wait_for_phase(round_number, Phase.COMMIT)
            leaving = self._plan.derive_colluder_keys(round_number)
            joining = self._plan.derive_colluder_keys(round_number + 1)
            deposits = self._build_deposits(joining)
            await self._append_entries([*map(RetireValidator, leaving), *deposits])
        await self._watcher.wait_for_phase(rounds, Phase.COMMIT)
        await self._append_entries([SetPaused(True)])

    async def _start_pool(self, start_time_s: float) -> None:
        """The genesis record has no validators, so no round opens before these entries."""
        deposits = self._build_deposits(self._plan.derive_validator_keys(1))
        await self._append_entries([SetPaused(True), *deposits])
        indexes = range(self._plan.honest_worker_count if self._plan.scenario.vetted else 0)
        for entry in build_vetting_entries([self._plan.derive_worker_key(i) for i in indexes]):
            await self._append_entries([entry])
        training_ms = max(await self.wait_for_barrier("ready"))
        scenario, parameters = self._plan.scenario, self._parameters
        time_ms = max(parameters.evaluation_time_ms, round(scenario.evaluation_floor_s * 1000))
        parameters = msgspec.structs.replace(parameters, evaluation_time_ms=time_ms)
        if scenario.in_round_audits:
            parameters = self._fit_in_round_audits(parameters, training_ms)
        if scenario.commit_window_s is None and "commit_window_ms" not in scenario.parameters:
            window_ms = compute_commit_window_ms(scenario, parameters, training_ms)
            parameters = msgspec.structs.replace(parameters, commit_window_ms=window_ms)
        self._report_message(
            f"the slowest load generator trains for {training_ms / 1000:.1f} s; "
            f"the commit window is {parameters.commit_window_ms / 1000:.1f} s"
        )
        await asyncio.sleep(start_time_s - time.time())
        await self._append_entries([SetParameters(parameters), SetPaused(False)])

    def _fit_in_round_audits(self, parameters: Parameters, training_ms: int) -> Parameters:
        """Return `parameters` with the budget and time for each validator to replay every key."""
        spec, key_count = self._context.pool.genesis.model, self._plan.scenario.workers
        key_count += REFERENCE_COUNT
        token_count = count_replay_tokens(spec, parameters.training.shard_sequence_count)
        window_ms = (
            key_count * token_count * parameters.evaluation_time_ms // spec.batch_token_count
        )
        return msgspec.structs.replace(
            parameters,
            replays_per_validator=2 * key_count,
            # `training_ms` was measured while the processes competed for this machine's cores.
            reveal_window_ms=max(parameters.reveal_window_ms, window_ms, 2 * training_ms),
        )

    def _build_deposits(self, keys: Iterable[PublicKey]) -> list[RegisterValidator]:
        return [RegisterValidator(key, self._parameters.minimum_stake, key) for key in keys]

    async def _read_barrier(self, barrier: Barrier, machine_index: int) -> int | None:
        key = get_public_key(self._plan.derive_key("barrier", barrier, machine_index))
        address = (await self._watcher.coordinator.get_account(key)).payout_address
        return None if address is None else int(address.address)

    async def _append_entries(self, entries: Sequence[OperatorEntry]) -> None:
        pool = self._context.pool
        async with create_session(pool.config.ca_file) as session:
            client = CoordinatorClient(
                pool.config.coordinator_urls, operator_token=pool.operator_token, session=session
            )
            for outcome in await client.append_entries(entries):
                outcome.raise_refusal()
