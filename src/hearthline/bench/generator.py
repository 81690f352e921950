"""A load generator: one process that trains and submits the updates of many worker keys."""

import asyncio
import secrets
import time
from collections.abc import AsyncIterator, Iterator, Sequence
from contextlib import AsyncExitStack
from dataclasses import replace
from functools import partial
from itertools import groupby

import aiohttp
import numpy as np
from numpy.typing import NDArray

from hearthline.bench.delivery import fetch_final_round, record_stages
from hearthline.bench.events import NOT_TRAINED, HeaderRead
from hearthline.bench.history import Recorder
from hearthline.bench.hosted_worker import HostedWorker
from hearthline.bench.plan import MachineContext
from hearthline.bench.schedule import compute_reveal_schedule
from hearthline.bench.tampering import TAMPERINGS, SubmissionPlan
from hearthline.bench.watcher import PoolWatcher, watch_pool
from hearthline.bench.workers.behavior import (
    HONEST,
    BehaviorContext,
    PastRound,
    Submission,
    load_behavior,
)
from hearthline.bench.workload import estimate_update_count, list_behaviors
from hearthline.client.accounts import fetch_optional
from hearthline.client.assets import AssetCache
from hearthline.client.models import HeldModel, ModelFollower
from hearthline.client.sessions import create_session
from hearthline.model.kernels import set_thread_count
from hearthline.model.memory import keep_freed_memory, release_freed_memory
from hearthline.model.network import Network
from hearthline.model.training import ProcedureTrainer, count_public_sequences
from hearthline.model.updates import build_update_file
from hearthline.pool.files import write_atomically
from hearthline.pool.training_set import TrainingSet
from hearthline.protocol.arithmetic.tensors import decode_update
from hearthline.protocol.crypto import PublicKey, Seed
from hearthline.protocol.messages import Receipt
from hearthline.protocol.records import Phase, RoundOpening
from hearthline.protocol.training.procedure import ScheduleState
from hearthline.protocol.training.schedule import compute_procedure
from hearthline.timing import POLL_INTERVAL_S

_PAST_ROUND_COUNT = 2
_PAST_UPDATE_COUNT = 8

_Reservations = dict[HostedWorker, asyncio.Task[Seed | None]]
_Commits = dict[PublicKey, asyncio.Task[Receipt | None]]


async def run_generator(context: MachineContext, generator_index: int) -> None:
    """Run one load generator through every round, then read its keys' balances."""
    genesis = context.pool.genesis
    set_thread_count(1)
    keep_freed_memory()  # as the standard worker does; each key's model is a new buffer
    async with (
        # Hundreds of generators would add a load on the coordinators that real workers do not.
        watch_pool(context, uses_home=len(context.plan.machines) > 1) as watcher,
        AsyncExitStack() as stack,
    ):
        sessions = {
            index: await stack.enter_async_context(create_session(context.pool.config.ca_file))
            for index in context.plan.get_worker_indexes(generator_index)
        }
        assets = AssetCache(watcher.storage, context.pool.first_job, context.cache_directory)
        network = Network(genesis.model, await assets.fetch_base_directory())
        training_set = await assets.fetch_training_set([genesis.data])
        generator = LoadGenerator(
            context, generator_index, watcher, sessions, network, training_set
        )
        await generator.connect_homes()
        adapter = await assets.fetch_adapter(genesis.initial_model)
        estimate_ms = await asyncio.to_thread(generator.estimate_training_ms, adapter)
        write_atomically(context.get_estimate_path(generator_index), b"%d" % estimate_ms)
        await generator.run_rounds()
        await asyncio.sleep(context.check_delay_s)
        await generator.record_balances()


class LoadGenerator:
    """Trains its keys' updates one after another in a thread, and submits them concurrently."""

    def __init__(
        self,
        context: MachineContext,
        index: int,
        watcher: PoolWatcher,
        sessions: dict[int, aiohttp.ClientSession],  # by worker index
        network: Network,
        training_set: TrainingSet,
    ) -> None:
        self._context = context
        self._index = index
        self._watcher = watcher
        self._network = network
        self._training_set = training_set
        self._plan = plan = context.plan
        self._spec = context.pool.genesis.model
        self._recorder = Recorder(context)
        self._assets = AssetCache(watcher.storage, context.pool.first_job, context.cache_directory)
        self._past_rounds: list[PastRound] = []
        self._previous_adapter: NDArray[np.float32] | None = None
        behaviors = list_behaviors(plan.scenario)
        create_worker = partial(HostedWorker, context, watcher, self._recorder)
        self._workers = [create_worker(sessions[i], i, behaviors[i]) for i in sessions]
        self._model_owner = self._workers[0]  # whose home serves the model for training
        self._models = ModelFollower(self._model_owner.home, self._spec)
        self._round_tasks: dict[HostedWorker, asyncio.Task[None]] = {}  # each key's latest
        self._header_reads: set[HeaderRead] = set()

    async def connect_homes(self) -> None:
        """Connect one key at a time, so that the others do not distort its latencies."""
        for worker in self._workers:
            await worker.connect_home()

    def estimate_training_ms(self, adapter: NDArray[np.float32]) -> int:
        """Train one update, and return the time that all keys would need at that rate."""
        network = self._network
        procedure = compute_procedure(self._context.pool.config.parameters, ScheduleState())
        tokens, public_tokens = (
            self._training_set.get_sequences(np.arange(count) % self._training_set.sequence_count)
            for count in (procedure.shard_sequence_count, count_public_sequences(procedure))
        )
        network.compute_gradient(adapter, tokens[:1])  # lazy imports
        start_s = time.monotonic()
        trainer = ProcedureTrainer(network, procedure, adapter, public_tokens)
        shared_s = time.monotonic() - start_s
        build_update_file(network, adapter, trainer.train_shard(tokens).values, tokens)
        update_s = time.monotonic() - start_s - shared_s
        update_count = estimate_update_count([worker.behavior for worker in self._workers])
        return round(1000 * (shared_s + update_s * update_count))

    async def run_rounds(self) -> None:
        """Take every key through every round. A key that falls behind delays no other."""
        async with asyncio.TaskGroup() as tasks:
            for round_number in range(1, self._plan.scenario.rounds + 1):
                await self._watcher.wait_for_phase(round_number, Phase.COMMIT)
                opening = await self._watcher.coordinator.get_opening(round_number)
                tasks.create_task(record_stages(self._watcher, self._recorder, opening))
                await self._start_round(tasks, opening)
                await asyncio.to_thread(release_freed_memory)

    async def _start_round(self, tasks: asyncio.TaskGroup, opening: RoundOpening) -> None:
        """Train the keys that get a slot, and give each key a task for the rest of its round."""
        number, window_ms = opening.round_number, opening.parameters.reveal_window_ms
        lead_times_ms = compute_reveal_schedule(self._plan, number, window_ms)
        reservations = {
            worker: tasks.create_task(
                self._reserve_slot(worker, opening, self._round_tasks.get(worker))
            )
            for worker in self._workers
        }
        commits: _Commits = {}
        context = held_model = victim = None

        async def finish_round(worker: HostedWorker, plan: SubmissionPlan | None) -> None:
            models = self._models if worker is self._model_owner else None
            if plan is None and await reservations[worker]:
                worker.record_missing_commit(number, NOT_TRAINED)
            elif plan and await commits[worker.key]:
                await worker.send_reveal(plan, int(lead_times_ms[worker.index]))
            await self._fetch_result(worker, opening, models, held_model)

        idle_workers = set(self._workers)
        async for shard_seeds in self._iterate_slots(opening, reservations):
            if context is None:
                self._replace_delayed_model_owner(reservations)
                context = await self._build_behavior_context(opening)
                held_model = await self._models.fetch_velocity(opening)  # shared, to save memory
            workers = {worker.key: worker for worker in self._workers}
            submissions = self._generate_submissions(replace(context, shard_seeds=shard_seeds))
            while not self._watcher.has_reached(number, Phase.REVEAL) and (
                submission := await asyncio.to_thread(next, submissions, None)
            ):
                idle_workers.remove(worker := workers[submission.key])
                plan = self._plan_submission(worker, opening, submission, victim)
                victim = plan if worker.behavior == HONEST else victim
                predecessor = commits.get(submission.commit_after or "")
                commit = self._send_commit(worker, submission, plan, predecessor)
                commits[worker.key] = tasks.create_task(commit)
                self._round_tasks[worker] = tasks.create_task(finish_round(worker, plan))
        for worker in idle_workers:
            self._round_tasks[worker] = tasks.create_task(finish_round(worker, None))

    async def _fetch_result(
        self,
        worker: HostedWorker,
        opening: RoundOpening,
        models: ModelFollower | None,
        held_model: HeldModel | None,
    ) -> None:
        if models is None and self._plan.scenario.fetch_model_per_key:
            models = ModelFollower(worker.home, self._spec, held_model)
        await worker.home.wait_for_commit_close(opening.round_number)
        statement, fetch = await fetch_final_round(
            self._watcher, self._context.machine_index, worker.home, models, opening, worker.key
        )
        del models  # the next key reuses its pages, whose faults cost more than the model
        header_read = await worker.record_round(opening, statement, fetch)
        if header_read not in self._header_reads:
            self._header_reads.add(header_read)
            self._recorder.record_event(header_read)

    async def record_balances(self) -> None:
        """Read every key's balance."""
        for worker in self._workers:
            await worker.record_balance()

    def _has_attackers(self) -> bool:
        return any(_get_training_behavior(worker) != HONEST for worker in self._workers)

    async def _reserve_slot(
        self, worker: HostedWorker, opening: RoundOpening, previous_round: asyncio.Task[None] | None
    ) -> Seed | None:
        if previous_round is not None:
            await previous_round
        return await worker.reserve_slot(opening)

    async def _iterate_slots(
        self, opening: RoundOpening, reservations: _Reservations
    ) -> AsyncIterator[dict[PublicKey, Seed]]:
        """Yield the shard seeds that the draw brings, and then later ones until the commits close.

        Attackers share work among the keys of one batch, so the first one waits for the draw.
        """
        watcher, parameters, pending = self._watcher, opening.parameters, dict(reservations)
        margin_ms = min(parameters.failover_ms, parameters.commit_window_ms // 4)
        end_s = watcher.convert_to_local_s(opening.deadlines.draw_deadline_ms + margin_ms)
        await asyncio.wait(pending.values(), timeout=max(0, end_s - time.monotonic()))
        while pending and not watcher.has_reached(opening.round_number, Phase.REVEAL):
            ready_workers = [worker for worker, task in pending.items() if task.done()]
            if not ready_workers:
                await asyncio.sleep(POLL_INTERVAL_S)
                continue
            seeds = {worker.key: pending.pop(worker).result() for worker in ready_workers}
            yield {key: seed for key, seed in seeds.items() if seed is not None}

    def _replace_delayed_model_owner(self, reservations: _Reservations) -> None:
        if not reservations[self._model_owner].done():
            self._model_owner = next(worker for worker, task in reservations.items() if task.done())
            held_model = self._models.held_model
            self._models = ModelFollower(self._model_owner.home, self._spec, held_model)

    async def _build_behavior_context(self, opening: RoundOpening) -> BehaviorContext:
        if self._previous_adapter is not None and self._has_attackers():
            updates = await self._fetch_public_updates(opening.round_number - 1)
            self._past_rounds.append(PastRound(self._previous_adapter, updates))
            del self._past_rounds[:-_PAST_ROUND_COUNT]
        adapter = await self._models.fetch_adapter(opening.model)
        self._previous_adapter = adapter
        velocity_blob = opening.velocity if self._has_attackers() else None
        return BehaviorContext(
            network=self._network,
            spec=self._spec,
            opening=opening,
            adapter=adapter,
            velocity=await self._assets.fetch_velocity(velocity_blob),
            read_rows=self._training_set.get_sequences,
            keys=(),
            shard_seeds={},
            rng=self._plan.create_rng("behavior", self._index, opening.round_number),
            sequence_count=opening.procedure.shard_sequence_count,
            history=self._past_rounds,
        )

    async def _fetch_public_updates(self, round_number: int) -> Sequence[NDArray[np.int16]]:
        """Download accepted updates of randomly chosen honest workers."""
        rng = self._plan.create_rng("public-updates", self._index, round_number)
        updates = []
        for index in rng.permutation(self._plan.honest_worker_count)[:_PAST_UPDATE_COUNT].tolist():
            key = self._plan.derive_worker_key(index)
            request = self._watcher.coordinator.get_update_result(round_number, key)
            result = await fetch_optional(request)
            if result and result.reveal and result.weight:
                data = await self._watcher.storage.fetch_final_update(result.reveal)
                sequence_count = result.commit.body.sequence_count
                updates.append(decode_update(self._spec, sequence_count, data)[0])
        return updates

    def _generate_submissions(self, context: BehaviorContext) -> Iterator[Submission]:
        for name, workers in groupby(self._workers, _get_training_behavior):
            if keys := [worker.key for worker in workers if worker.key in context.shard_seeds]:
                yield from load_behavior(name)(replace(context, keys=keys))

    def _plan_submission(
        self,
        worker: HostedWorker,
        opening: RoundOpening,
        submission: Submission,
        victim: SubmissionPlan | None,
    ) -> SubmissionPlan:
        submission_plan = SubmissionPlan(
            worker.signing_key,
            self._context.pool.pool_id,
            opening,
            submission.data,
            submission.sequence_count,
            salt=secrets.token_hex(32),
        )
        if worker.behavior not in TAMPERINGS:
            return submission_plan
        unused_key = self._plan.derive_key("victim", worker.index)
        victim = victim or replace(submission_plan, signing_key=unused_key)
        return TAMPERINGS[worker.behavior](submission_plan, victim)

    async def _send_commit(
        self,
        worker: HostedWorker,
        submission: Submission,
        submission_plan: SubmissionPlan,
        predecessor: asyncio.Task[Receipt | None] | None,
    ) -> Receipt | None:
        if predecessor is not None:
            await predecessor
        label = worker.behavior if worker.behavior in TAMPERINGS else submission.label
        return await worker.send_commit(submission_plan, label)


def _get_training_behavior(worker: HostedWorker) -> str:
    return HONEST if worker.behavior in TAMPERINGS else worker.behavior
