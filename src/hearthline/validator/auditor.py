"""Replays shards: the open round's beside its workers, and earlier ones in the time that is left.

A replay of an earlier shard that outlasts its round continues in the next. If the open round's
replays leave a whole round no time to finish one, it goes first, so that pay still vests.
"""

import asyncio
from collections import OrderedDict
from collections.abc import Container, Coroutine
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from hearthline.client.failover import cancel_task
from hearthline.model.network import Network
from hearthline.model.training import Checkpoint, TrainedUpdate, Trainer
from hearthline.protocol.arithmetic.sketch import compute_sketch
from hearthline.protocol.committees.tasks import AuditTask
from hearthline.protocol.committees.votes import Row, join_sketches
from hearthline.protocol.crypto import Seed
from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.protocol.genesis import count_training_sequences
from hearthline.protocol.records import RoundOpening
from hearthline.protocol.shards import Shard, compute_shard_indexes
from hearthline.validator.checkpoints import CheckpointStore, list_part_ends
from hearthline.validator.context import ValidatorContext
from hearthline.validator.jobs import EarlierJobs, ReplayModel
from hearthline.validator.replay_lock import Rank, ReplayLock, ReplayPriority

MAX_KEPT_REPLAY_COUNT = 64  # for audits whose report missed the end of a round


class ReplayInputs(NamedTuple):
    """What the replay of one shard downloads."""

    opening: RoundOpening
    shard: Shard
    tokens: NDArray[np.int32]
    adapter: NDArray[np.float32]
    model: ReplayModel


def _has_failed(task: asyncio.Task[Any]) -> bool:
    return task.done() and (task.cancelled() or task.exception() is not None)


def _sketch_update(seeds: tuple[Seed, Seed], update: TrainedUpdate) -> Row:
    return join_sketches(*map(compute_sketch, seeds, (update.values, update.state)))


def _start_sketch(
    seeds: tuple[Seed, Seed], training: asyncio.Task[TrainedUpdate]
) -> asyncio.Task[Row]:
    """Return a task that sketches the result of `training`, and whose cancellation stops that."""

    async def sketch_result() -> Row:
        return await asyncio.to_thread(_sketch_update, seeds, await training)

    task = asyncio.create_task(sketch_result())
    task.add_done_callback(lambda _: cancel_task(training))
    return task


class AuditRunner:
    """Runs one replay at a time, and `replays_per_validator` of earlier updates per round."""

    def __init__(self, context: ValidatorContext, *, is_exact: bool = True) -> None:
        self._is_exact = is_exact  # whether this machine reproduced the known answer bit for bit
        self._context = context
        self._earlier_jobs = EarlierJobs()
        self._replays: OrderedDict[tuple[int, Shard, Seed | None], asyncio.Task[Row]] = (
            OrderedDict()
        )
        self._announced: dict[Seed, tuple[Shard, asyncio.Task[TrainedUpdate]]] = {}  # by shard seed
        self._checkpoints: CheckpointStore | None = None  # of the announced replays
        self._lock = ReplayLock()
        self._has_finished_audit = False  # of an earlier round, in this round
        self._overdue_replays: list[asyncio.Task[Row]] = []  # that precede the announced ones
        self._budget = asyncio.Semaphore(0)
        self._round_number = 0
        self._trainers: dict[int, Trainer] = {}  # of the open round, and of the last earlier one
        self._adapters: dict[int, asyncio.Task[NDArray[np.float32]]] = {}  # by round
        self._audited_rounds: set[int] = set()  # by the tasks of this round

    def start_round(self, opening: RoundOpening) -> None:
        """Renew the budget, unless the round is only being restarted."""
        if opening.round_number != self._round_number:
            self._drop_announcements()
            unfinished = [replay for replay in self._replays.values() if not replay.done()]
            self._overdue_replays = [] if self._has_finished_audit else unfinished[:1]
            self._has_finished_audit = False
            if self._earlier_jobs.start_round(has_replays=bool(unfinished)):
                self._trainers.clear()  # one may hold a freed model
            self._round_number = opening.round_number
            self._budget = asyncio.Semaphore(opening.parameters.replays_per_validator)
            for number in self._adapters.keys() - self._audited_rounds:
                cancel_task(self._adapters.pop(number))
            self._audited_rounds.clear()

    def announce_replay(self, shard: Shard) -> None:
        """Train the open round's `shard` ahead of the audits of earlier rounds."""
        if shard.seed not in self._announced:
            self._checkpoints = self._checkpoints or CheckpointStore(self._context.directory)
            rank = self._lock.create_rank(ReplayPriority.ANNOUNCED)
            training = asyncio.create_task(self._run_announced(shard, rank))
            self._announced[shard.seed] = shard, training

    def end_announcements(self, requested_seeds: Container[Seed]) -> None:
        """Stop the announced replays whose shard seeds are not among `requested_seeds`."""
        for seed in [item for item in self._announced if item not in requested_seeds]:
            self._cancel_announced(seed)

    async def replay_shard(self, task: AuditTask) -> Row:
        """Return the answer to `task`. Cancelling this call leaves a started replay running."""
        key = (task.round_number, task.shard, task.state_seed)
        replay = self._replays.get(key)
        if replay is None or _has_failed(replay):
            replay = self._replays[key] = await self._start_replay(*key)
            if len(self._replays) > MAX_KEPT_REPLAY_COUNT:
                self._replays.popitem(last=False)
        row = await asyncio.shield(replay)
        self._has_finished_audit |= task.round_number < self._round_number
        return row

    def cancel_replay(self, task: AuditTask) -> None:
        """Stop the replay of `task`, whose audit has ended."""
        self._cancel_announced(task.shard.seed)
        if replay := self._replays.pop((task.round_number, task.shard, task.state_seed), None):
            replay.cancel()

    async def close(self) -> None:
        """Stop the running replay and all downloads."""
        tasks: list[asyncio.Task[Any]] = [*self._replays.values(), *self._adapters.values()]
        tasks += (training for _, training in self._announced.values())
        for task in tasks:
            task.cancel()
        self._earlier_jobs.close()
        await asyncio.gather(*tasks, return_exceptions=True)
        self._drop_announcements()

    async def fetch_sketch_seed(self, round_number: int) -> Seed:
        """Return the seed that the close of the round's commits has disclosed."""
        return (await self._context.coordinator.get_challenge(round_number)).seed

    async def fetch_inputs(self, round_number: int, shard: Shard) -> ReplayInputs:
        """Download the inputs of a replay. The model's download outlasts a cancellation."""
        context = self._context
        self._audited_rounds.add(round_number)
        opening = await context.coordinator.get_worker_opening(round_number)
        model = ReplayModel(context.assets, None, self._is_exact)
        if opening.job_number != context.job.number:
            model = await self._earlier_jobs.fetch_model(context.loader, context.threads, opening)
        assets = model.assets
        indexes = compute_shard_indexes(shard, count_training_sequences(opening.data))
        tokens = await assets.fetch_rows(opening.data, indexes)
        if round_number not in self._adapters or _has_failed(self._adapters[round_number]):
            self._adapters[round_number] = asyncio.create_task(assets.fetch_adapter(opening.model))
        adapter = await asyncio.shield(self._adapters[round_number])
        return ReplayInputs(opening, shard, tokens, adapter, model)

    async def train_shard(self, inputs: ReplayInputs, rank: Rank) -> TrainedUpdate:
        """Train with the model and procedure of the shard's round. `rank` holds the lock."""
        opening, shard, tokens, _, model = inputs
        threads, trainer = self._context.threads, await self._get_trainer(inputs)
        store = self._checkpoints if opening.round_number == self._round_number else None
        checkpoint = await store.find_checkpoint(shard) if store else None

        def train_part(end: int, start: Checkpoint | None) -> Coroutine[Any, Any, Checkpoint]:
            return threads.run_replay(
                lambda _: trainer.compute_difference(tokens[:end], start=start)
            )

        start_count = checkpoint.sequence_count if checkpoint else 0
        for end in list_part_ends(start_count, len(tokens), opening):
            await self._lock.acquire(rank)
            checkpoint = await train_part(end, checkpoint)
            if store and rank[0] == ReplayPriority.ANNOUNCED and end < len(tokens):
                await store.add_checkpoint(shard, checkpoint)

        def finish_training(_: Network) -> TrainedUpdate:
            assert checkpoint is not None
            if model.network is not None:
                threads.earlier_job_token_count += model.network.token_count
                model.network.token_count = 0
            update, tolerance = trainer.build_update(checkpoint), opening.parameters.audit_tolerance
            if not (model.is_exact or trainer.is_result_stable(tokens, update, tolerance)):
                message = f"this machine's rounding errors exceed audit_tolerance ({tolerance})"
                raise RefusedError(ErrorCode.UNAVAILABLE, message)
            return update

        return await threads.run_replay(finish_training)

    async def _run_announced(self, shard: Shard, rank: Rank) -> TrainedUpdate:
        inputs = await self.fetch_inputs(self._round_number, shard)
        if self._overdue_replays:
            await asyncio.wait(self._overdue_replays)
        await self._lock.acquire(rank)
        try:
            return await self.train_shard(inputs, rank)
        finally:
            self._lock.release(rank)

    async def _start_replay(
        self, round_number: int, shard: Shard, state_seed: Seed | None
    ) -> asyncio.Task[Row]:
        """Return the task of a replay that is running or finished."""
        seed = await self.fetch_sketch_seed(round_number)
        seeds = (seed, state_seed or seed)
        announced = self._announced.get(shard.seed)
        if announced and announced[0] == shard and not _has_failed(announced[1]):
            return _start_sketch(seeds, self._announced.pop(shard.seed)[1])
        self._cancel_announced(shard.seed)  # a partial shard continues from a checkpoint
        inputs = await self.fetch_inputs(round_number, shard)  # unlocked: a lost blob never arrives
        is_in_round = round_number == self._round_number
        budget = asyncio.Semaphore() if is_in_round else self._budget
        await budget.acquire()
        priority = ReplayPriority.REQUESTED if is_in_round else ReplayPriority.EARLIER
        rank = self._lock.create_rank(priority)
        try:
            await self._lock.acquire(rank)
        except asyncio.CancelledError:
            budget.release()
            raise
        training = asyncio.create_task(self.train_shard(inputs, rank))
        training.add_done_callback(lambda _: self._lock.release(rank))
        return _start_sketch(seeds, training)

    def _cancel_announced(self, seed: Seed) -> None:
        if announced := self._announced.pop(seed, None):
            cancel_task(announced[1])

    async def _get_trainer(self, inputs: ReplayInputs) -> Trainer:
        opening, adapter, number = inputs.opening, inputs.adapter, inputs.opening.round_number
        if number not in self._trainers:
            for unused in self._trainers.keys() - {self._round_number}:
                del self._trainers[unused]
                if unused in self._adapters and self._adapters[unused].done():
                    cancel_task(self._adapters.pop(unused))
            read_rows = inputs.model.assets.build_row_reader(opening.data)
            self._trainers[number] = await self._context.threads.run_replay(
                lambda network: Trainer(
                    inputs.model.network or network, opening, adapter, read_rows
                )
            )
        return self._trainers[number]

    def _drop_announcements(self) -> None:
        self.end_announcements(())
        for key, replay in list(self._replays.items()):
            if key[0] == self._round_number and not replay.done():
                cancel_task(self._replays.pop(key))
        if self._checkpoints is not None:
            self._checkpoints.close()
            self._checkpoints = None
