"""Replays shards for audits. A replay that outlasts its round continues in the next."""

import asyncio
from collections import OrderedDict
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from hearthline.client.failover import cancel_task
from hearthline.model.network import Network
from hearthline.model.training import Trainer
from hearthline.protocol.arithmetic.sketch import compute_sketch
from hearthline.protocol.committees.tasks import AuditTask
from hearthline.protocol.committees.votes import Row, join_sketches
from hearthline.protocol.crypto import Seed
from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.protocol.genesis import count_training_sequences
from hearthline.protocol.records import RoundOpening
from hearthline.protocol.shards import Shard, compute_shard_indexes
from hearthline.validator.context import ValidatorContext

MAX_KEPT_REPLAY_COUNT = 64  # for audits whose report missed the end of a round


class ReplayInputs(NamedTuple):
    """What the replay of one shard downloads."""

    opening: RoundOpening
    sketch_seed: Seed
    tokens: NDArray[np.int32]
    adapter: NDArray[np.float32]


def _has_failed(task: asyncio.Task[Any]) -> bool:
    return task.done() and (task.cancelled() or task.exception() is not None)


class AuditRunner:
    """Runs one replay at a time, and `replays_per_validator` of earlier updates per round."""

    def __init__(self, context: ValidatorContext, *, is_exact: bool = True) -> None:
        self._is_exact = is_exact  # whether this machine reproduced the known answer bit for bit
        self._context = context
        self._replays: OrderedDict[tuple[int, Shard], asyncio.Task[Row]] = OrderedDict()
        self._lock = asyncio.Lock()  # held from the start of a replay until its end
        self._budget = asyncio.Semaphore(0)
        self._round_number = 0
        self._trainers: dict[int, Trainer] = {}  # of the last replay's round
        self._adapters: dict[int, asyncio.Task[NDArray[np.float32]]] = {}  # by round
        self._audited_rounds: set[int] = set()  # by the tasks of this round

    def start_round(self, opening: RoundOpening) -> None:
        """Renew the budget, unless the round is only being restarted."""
        if opening.round_number != self._round_number:
            self._round_number = opening.round_number
            self._budget = asyncio.Semaphore(opening.parameters.replays_per_validator)
            for number in self._adapters.keys() - self._audited_rounds:
                cancel_task(self._adapters.pop(number))
            self._audited_rounds.clear()

    async def replay_shard(self, task: AuditTask) -> Row:
        """Return the answer to `task`. Cancelling this call leaves a started replay running."""
        key = (task.round_number, task.shard)
        replay = self._replays.get(key)
        if replay is None or _has_failed(replay):
            inputs = await self.fetch_inputs(*key)  # without the lock: a lost blob never arrives
            is_in_round = task.round_number == self._round_number
            budget = asyncio.Semaphore() if is_in_round else self._budget
            await budget.acquire()  # without the lock, which in-round replays need
            try:
                await self._lock.acquire()
            except asyncio.CancelledError:
                budget.release()
                raise
            replay = asyncio.create_task(self.compute_replay(task.round_number, inputs))
            self._replays[key] = replay
            replay.add_done_callback(lambda _: self._lock.release())
            if len(self._replays) > MAX_KEPT_REPLAY_COUNT:
                self._replays.popitem(last=False)
        return await asyncio.shield(replay)

    def cancel_replay(self, task: AuditTask) -> None:
        """Stop the replay of `task`, whose audit has ended."""
        if replay := self._replays.pop((task.round_number, task.shard), None):
            replay.cancel()

    async def close(self) -> None:
        """Stop the running replay and all downloads."""
        tasks = [*self._replays.values(), *self._adapters.values()]
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)

    async def fetch_inputs(self, round_number: int, shard: Shard) -> ReplayInputs:
        """Download the inputs of a replay. The model's download outlasts a cancellation."""
        coordinator, assets = self._context.coordinator, self._context.assets
        self._audited_rounds.add(round_number)
        opening = await coordinator.get_worker_opening(round_number)
        seed = (await coordinator.get_challenge(round_number)).seed
        indexes = compute_shard_indexes(shard, count_training_sequences(opening.data))
        tokens = await assets.fetch_rows(opening.data, indexes)
        if round_number not in self._adapters or _has_failed(self._adapters[round_number]):
            self._adapters[round_number] = asyncio.create_task(assets.fetch_adapter(opening.model))
        adapter = await asyncio.shield(self._adapters[round_number])
        return ReplayInputs(opening, seed, tokens, adapter)

    async def compute_replay(self, round_number: int, inputs: ReplayInputs) -> Row:
        """Train with the model and procedure of `round_number`, and sketch the result."""
        opening, seed, tokens, adapter = inputs
        if round_number not in self._trainers:
            for number in self._trainers.keys() & self._adapters.keys():
                if self._adapters[number].done():
                    cancel_task(self._adapters.pop(number))
            self._trainers.clear()
            read_rows = self._context.assets.build_row_reader(opening.data)
            self._trainers[round_number] = await self._context.threads.run_replay(
                lambda network: Trainer(network, opening, adapter, read_rows)
            )
        trainer = self._trainers[round_number]

        def train_shard(_: Network) -> Row:
            update = trainer.train_shard(tokens)
            tolerance = opening.parameters.audit_tolerance
            if not (self._is_exact or trainer.is_result_stable(tokens, update, tolerance)):
                message = f"this machine's rounding errors exceed audit_tolerance ({tolerance})"
                raise RefusedError(ErrorCode.UNAVAILABLE, message)
            return join_sketches(
                compute_sketch(seed, update.values), compute_sketch(seed, update.state)
            )

        return await self._context.threads.run_replay(train_shard)
