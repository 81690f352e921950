"""Loads base models: that of the current job, and those of earlier jobs that audits replay."""

import asyncio
import functools
import logging
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

from hearthline.client.assets import AssetCache
from hearthline.client.coordinator import CoordinatorClient
from hearthline.client.failover import cancel_task
from hearthline.client.storage import StorageClient
from hearthline.model.loading import check_memory, explain_job_errors
from hearthline.model.network import Network
from hearthline.model.replay_test import check_replay_test
from hearthline.protocol.errors import ErrorCode, HearthlineError, RefusedError
from hearthline.protocol.genesis import Job
from hearthline.protocol.records import PoolInfo, RoundOpening, Status
from hearthline.validator.threads import ModelThreads

MAX_UNUSED_ROUND_COUNT = 3  # after which the model of an earlier job is freed

_logger = logging.getLogger(__name__)


class LoadedModel(NamedTuple):
    """A job's files and network. `create_network` is picklable."""

    assets: AssetCache
    network: Network
    create_network: Callable[[], Network]


@dataclass(frozen=True)
class JobLoader:
    """Downloads and loads any job of `pool`."""

    pool: PoolInfo
    coordinator: CoordinatorClient
    storage: StorageClient
    cache_directory: Path | None
    network_class: Callable[..., Network]
    device: str

    async def fetch_job(self, source: RoundOpening | Status) -> Job:
        """Return the job that `source` names."""
        return await self.coordinator.get_named_job(source, self.pool.first_job)

    async def load_model(self, job: Job) -> LoadedModel:
        """Download, verify and load the base model of `job`."""
        _logger.info("loading job %d: %s, rank %d", job.number, job.model.name, job.model.rank)
        assets = AssetCache(self.storage, job, self.cache_directory)
        directory = await assets.fetch_base_directory()
        await asyncio.to_thread(check_memory, directory)
        create = functools.partial(self.network_class, job.model, directory, device=self.device)
        return LoadedModel(assets, await asyncio.to_thread(create), create)


class ReplayModel(NamedTuple):
    """What replays the shards of one job."""

    assets: AssetCache
    network: Network | None  # None: the replay network of `ModelThreads`
    is_exact: bool  # whether this machine reproduced the job's known answer bit for bit


class EarlierJobs:
    """Holds the model of an earlier job from its first audit until audits no longer need it."""

    def __init__(self) -> None:
        self._loads: dict[int, asyncio.Task[ReplayModel]] = {}  # by job number
        self._unused_counts: dict[int, int] = {}  # of rounds, by job number

    async def fetch_model(
        self, loader: JobLoader, threads: ModelThreads, opening: RoundOpening
    ) -> ReplayModel:
        """Return the model of the job of `opening`. Loading it outlasts a cancellation."""
        if (number := opening.job_number) not in self._loads:
            self._loads[number] = asyncio.create_task(_load_checked_model(loader, threads, opening))
        self._unused_counts[number] = 0
        return await asyncio.shield(self._loads[number])

    def start_round(self, has_replays: bool) -> bool:
        """Forget failed loads and, without `has_replays`, unused models. Return whether any was."""
        count = len(self._loads)
        for number, load in list(self._loads.items()):
            self._unused_counts[number] += 1
            is_unused = self._unused_counts[number] > MAX_UNUSED_ROUND_COUNT and not has_replays
            if load.done() and (load.exception() or is_unused):
                del self._loads[number]
        return len(self._loads) < count

    def close(self) -> None:
        """Stop loading."""
        for load in self._loads.values():
            cancel_task(load)


async def _load_checked_model(
    loader: JobLoader, threads: ModelThreads, opening: RoundOpening
) -> ReplayModel:
    """A machine that cannot run an earlier job skips its audits, and still serves the others."""
    job, tolerance = await loader.fetch_job(opening), opening.parameters.audit_tolerance
    test = job.replay_test
    assert test is not None
    try:
        with explain_job_errors(job):
            assets, network, _ = await loader.load_model(job)
            threads.add_pause_hooks(network)
            adapter = await assets.fetch_adapter(job.initial_model)
            tokens = await assets.fetch_evaluation_tokens()
            is_exact = await threads.run_replay(
                lambda _: check_replay_test(network, test, adapter, tokens, tolerance)
            )
    except (HearthlineError, OSError) as error:
        raise RefusedError(ErrorCode.UNAVAILABLE, str(error)) from error
    return ReplayModel(assets, network, is_exact)
