"""The parts of a worker that belong to one job, and are replaced when the pool starts another."""

import asyncio
import logging
import math
from pathlib import Path

from msgspec.structs import asdict

from hearthline.client.assets import AssetCache
from hearthline.client.coordinator import CoordinatorClient
from hearthline.client.home import HomeClient
from hearthline.client.models import ModelFollower
from hearthline.model.loading import check_memory, explain_job_errors
from hearthline.model.network import Network
from hearthline.protocol.errors import HearthlineError
from hearthline.protocol.genesis import Job, ModelSpec
from hearthline.protocol.parameters import Parameters
from hearthline.worker.computation import UpdateBuilder
from hearthline.worker.timing import TimeBudget
from hearthline.worker.uplink import UplinkMonitor

_logger = logging.getLogger(__name__)


class JobChangedError(HearthlineError):
    """The pool has started another job, so a model from `load_peft_model` is outdated."""


class WorkerSpec(ModelSpec, frozen=True, kw_only=True):
    """A job's model, and its `training.learning_rate` when the worker loaded it."""

    learning_rate: float


class WorkerJob:
    """The files, model and measurements of `job`. It trains only after `load_model`."""

    base_directory: Path
    builder: UpdateBuilder

    def __init__(
        self,
        job: Job,
        parameters: Parameters,
        home: HomeClient,
        cache_directory: Path | None,
        device: str,
    ) -> None:
        self.job = job
        self.spec = WorkerSpec(**asdict(job.model), learning_rate=parameters.training.learning_rate)
        self.assets = AssetCache(home.storage, job, cache_directory, home)
        self.models = ModelFollower(home, self.spec)
        limiter = home.storage.upload_limiter
        self.uplink = UplinkMonitor(
            home, self.spec, limiter.max_bytes_per_s if limiter else math.inf
        )
        self.budget = TimeBudget()
        self.is_loaded = False
        self._training_batch_size = parameters.training.training_batch_size
        self._options = (home, cache_directory, device)

    def create_successor(self, job: Job, parameters: Parameters) -> "WorkerJob":
        """Return `job` with the same home, cache and device."""
        self.models.cancel_download()
        return WorkerJob(job, parameters, *self._options)

    async def load_model(self) -> None:
        """Download, verify and load the base model, unless that is done."""
        if self.is_loaded:
            return
        spec, device = self.spec, self._options[-1]
        size_mb = sum(blob.size for blob in spec.base_files.values()) / 1e6
        _logger.info(
            "job %d: fetching and verifying the base model %s (%.1f MB)",
            *(self.job.number, spec.name, size_mb),
        )
        self.base_directory = directory = await self.assets.fetch_base_directory()
        with explain_job_errors(self.job):
            await asyncio.to_thread(check_memory, directory)
            network = await asyncio.to_thread(Network, spec, directory, device=device)
        batch = (await self.assets.fetch_evaluation_tokens())[: self._training_batch_size]
        self.budget.expect_shorter_steps(network.compute_position_share(batch))
        self.builder, self.is_loaded = UpdateBuilder(network), True

    async def check_machine(self, parameters: Parameters, coordinator: CoordinatorClient) -> None:
        """Raise unless this machine reproduces the job's training, if `parameters` need that."""
        if not self.builder.needs_machine_check(parameters):
            return
        # A version 1 pool has no known answer until it is upgraded, and opens no round before.
        job = self.job
        test = job.replay_test or (await coordinator.get_pool()).replay_test
        if test is not None:
            adapter = await self.assets.fetch_adapter(job.initial_model)
            tokens = await self.assets.fetch_evaluation_tokens()
            with explain_job_errors(job):
                await asyncio.to_thread(
                    self.builder.check_machine,
                    test,
                    adapter,
                    tokens,
                    parameters.audit_tolerance,
                )
            if self.builder.is_exact:
                _logger.info("this machine reproduces the pool's training exactly")
            else:
                _logger.warning("this machine rounds differently, so it trains each shard twice")
                self.budget.expect_second_training()
