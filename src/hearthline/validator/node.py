"""The validator process: it joins a pool and serves every round in which its key is drawn."""

import asyncio
import contextlib
import functools
import gc
import logging
from collections.abc import Callable, Sequence
from pathlib import Path

from hearthline.client.authentication import (
    fetch_authentic_pool,
    load_saved_pool,
    save_pool,
    wait_for_pool,
)
from hearthline.client.coordinator import CoordinatorClient
from hearthline.client.failover import cancel_task
from hearthline.client.storage import StorageClient
from hearthline.model.kernels import set_thread_count
from hearthline.model.loading import explain_job_errors
from hearthline.model.memory import keep_freed_memory
from hearthline.model.network import Network
from hearthline.pool.files import lock_directory
from hearthline.pool.keys import load_or_create_key, pin_pool_id
from hearthline.protocol.committees.costs import estimate_delivery_s
from hearthline.protocol.crypto import Digest, get_public_key
from hearthline.protocol.errors import HearthlineError, RefusedError
from hearthline.protocol.genesis import Job
from hearthline.protocol.records import Phase, PoolInfo, RoundOpening, Status
from hearthline.service import METRICS_REGISTRY, create_application, serve_application
from hearthline.service.connections import raise_open_file_limit
from hearthline.timing import MAX_PUBLICATION_S, MAX_RETRY_DELAY_S
from hearthline.validator.auditor import AuditRunner
from hearthline.validator.context import ValidatorContext
from hearthline.validator.heartbeats import HeartbeatSender, evaluate_models
from hearthline.validator.jobs import JobLoader
from hearthline.validator.preflight import run_preflight
from hearthline.validator.round import ValidatorRound
from hearthline.validator.threads import ModelThreads
from hearthline.validator.usage import UsageRecorder

_logger = logging.getLogger(__name__)


async def run_validator(
    urls: Sequence[str],
    directory: Path,
    *,
    cache_directory: Path | None = None,
    pool_id: Digest | None = None,
    device: str = "cpu",
    thread_count: int = 1,
    listen: str | None = None,
    site: str = "",
    round_class: type[ValidatorRound] = ValidatorRound,
    network_class: Callable[..., Network] = Network,
) -> None:
    """Validate for the pool at `urls` until cancelled, with the key and state in `directory`.

    The key signs only for `pool_id`, by default the first pool that it joins. `listen`
    ("host:port") serves health and metrics. `site` is its data center, for the pool's warnings.
    """
    keep_freed_memory()  # before any thread has its own arena
    raise_open_file_limit()  # a connection to each storage node stays open
    signing_key = load_or_create_key(directory / "key")
    key = get_public_key(signing_key)
    _logger.info("validator key %s is connecting to %s", key, ", ".join(urls))
    async with contextlib.AsyncExitStack() as stack:
        stack.enter_context(lock_directory(directory))
        pool, known_urls = await wait_for_pool(urls, pool_id, load_saved_pool(directory))
        pin_pool_id(directory, pool.pool_id)
        save_pool(directory, pool)
        coordinator = await stack.enter_async_context(
            CoordinatorClient(known_urls, role="validator", pool=pool)
        )
        if pool.replay_test is None:
            pool = await _wait_for_upgrade(coordinator, pool.pool_id)
        storage = await stack.enter_async_context(StorageClient(pool.storage_nodes, timeout_s=None))
        follower = _StatusFollower(coordinator, storage, await coordinator.get_status())
        stack.callback(follower.task.cancel)
        sender = HeartbeatSender(coordinator, signing_key, pool.pool_id, site)
        stack.callback(cancel_task, asyncio.create_task(sender.send_heartbeats()))
        loader = JobLoader(pool, coordinator, storage, cache_directory, network_class, device)
        application = create_application("validator")
        recorder = UsageRecorder(application[METRICS_REGISTRY])
        set_thread_count(thread_count)

        async def serve_job(job: Job) -> None:
            nonlocal listen
            async with contextlib.AsyncExitStack() as job_stack:
                sender.is_starting, sender.loss = True, None
                with explain_job_errors(job):
                    assets, network, create_network = await loader.load_model(job)
                    threads = ModelThreads(
                        network, thread_count, create_network, assets.fetch_base_directory
                    )
                    job_stack.callback(threads.close)
                    context = ValidatorContext(
                        pool,
                        job,
                        signing_key,
                        key,
                        directory,
                        coordinator,
                        storage,
                        assets,
                        threads,
                        loader,
                    )
                    is_exact = await run_preflight(context)
                await threads.release_memory()
                gc.freeze()  # full collections then skip the modules that the model has imported
                job_stack.callback(gc.unfreeze)  # the next job needs the model's memory
                follower.set_threads(threads)  # any earlier, a sealed round would pause the test
                job_stack.callback(follower.set_threads, None)
                sender.is_starting = False
                job_stack.callback(
                    cancel_task, asyncio.create_task(evaluate_models(context, sender))
                )
                if listen is not None:
                    await stack.enter_async_context(serve_application(application, listen, None))
                    listen = None
                auditor = AuditRunner(context, is_exact=is_exact)
                job_stack.push_async_callback(auditor.close)
                await _serve_rounds(
                    context, follower, recorder, functools.partial(round_class, context, auditor)
                )

        while True:
            await serve_job(await _wait_for_job(loader, follower))


async def _wait_for_job(loader: JobLoader, follower: "_StatusFollower") -> Job:
    while True:
        try:
            return await loader.fetch_job(follower.status)
        except RefusedError as error:  # a restore may have lost it
            _logger.warning("cannot read job %d: %s", follower.status.job_number, error)
            await asyncio.sleep(MAX_RETRY_DELAY_S)


async def _wait_for_upgrade(coordinator: CoordinatorClient, pool_id: Digest) -> PoolInfo:
    _logger.info("waiting for the operator to run `hearthline pool upgrade`")
    status = await coordinator.get_status()
    while status.protocol_version == 1:
        status = await coordinator.get_status(status.version)
    return await fetch_authentic_pool(coordinator, pool_id)


class _StatusFollower:
    """Keeps the latest status, tells the storage client which nodes are up, and pauses replays."""

    def __init__(
        self, coordinator: CoordinatorClient, storage: StorageClient, status: Status
    ) -> None:
        self._threads: ModelThreads | None = None
        self.task = asyncio.create_task(self._follow_status(coordinator, storage))
        self.task.add_done_callback(lambda _: self._changed.set())
        self.status = status
        self.commit_count = 0  # of the latest round; a final status has none
        self._changed = asyncio.Event()
        self._are_replays_paused = False

    def set_threads(self, threads: ModelThreads | None) -> None:
        self._threads, self._are_replays_paused = threads, False

    async def wait_for_open_round(self, job: Job, after_round_number: int) -> int | None:
        """Return the number of the next open round of `job`, or None once the job has ended."""
        while (status := self.status).job_digest == job.digest:
            if status.round_number > after_round_number and status.phase is not Phase.FINAL:
                return status.round_number
            if self.task.done():
                self.task.result()  # raises, for example if the pool has been upgraded
            self._changed.clear()
            await self._changed.wait()
        return None

    async def _follow_status(self, coordinator: CoordinatorClient, storage: StorageClient) -> None:
        while True:
            try:
                self.status = await coordinator.get_status(self.status.version)
                await storage.follow_status(self.status, coordinator)
                if self.status.phase in (Phase.COMMIT, Phase.FINAL):  # off the critical path
                    await coordinator.refresh_pool()
            except RefusedError as error:
                _logger.warning("cannot read the pool's status: %s", error)
                await asyncio.sleep(MAX_RETRY_DELAY_S)
            self._changed.set()
            if self.status.phase is not Phase.FINAL:
                self.commit_count = self.status.commit_count
            # Sums and transfers need the processor even while the model is idle.
            is_merging = self.status.phase is Phase.MERGE
            if self._threads is not None:
                self._threads.change_pause_count(is_merging - self._are_replays_paused)
                self._are_replays_paused = is_merging


async def wait_for_delivery(
    context: ValidatorContext, opening: RoundOpening, commit_count: int
) -> None:
    """Leave the processor to storage nodes and workers. The next opening waits at least as long."""
    node_count = len(context.storage.urls)
    delay_s = estimate_delivery_s(context.job.model, opening.parameters, commit_count, node_count)
    with context.threads.pause_replays():
        await asyncio.sleep(min(delay_s, MAX_PUBLICATION_S))


async def _serve_rounds(
    context: ValidatorContext,
    follower: _StatusFollower,
    recorder: UsageRecorder,
    create_round: Callable[[RoundOpening], ValidatorRound],
) -> None:
    """Return when the job of `context` has ended."""
    served_number = 0
    while number := await follower.wait_for_open_round(context.job, served_number):
        try:
            opening = await context.coordinator.get_opening(number)
            context.storage.set_declared_rate(opening.parameters, len(opening.validators))
            if context.key in opening.validators:
                async with context.round_lock:
                    with recorder.record_round(context, number):
                        await create_round(opening).run_until_final()
                    _logger.info("served round %d", number)
                    await wait_for_delivery(context, opening, follower.commit_count)
                await context.threads.release_memory()
            else:
                _logger.info("key %s has no active stake in round %d", context.key, number)
            served_number = number
        except* (RefusedError, OSError) as errors:
            _logger.warning("restarting round %d after: %s", number, errors.exceptions[0])
            await asyncio.sleep(MAX_RETRY_DELAY_S)
        except* HearthlineError as errors:
            raise errors.exceptions[0] from None
