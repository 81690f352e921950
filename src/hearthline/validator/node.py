"""The validator process: it joins a pool and serves every round in which its key is drawn."""

import asyncio
import contextlib
import logging
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from hearthline.client.assets import AssetCache
from hearthline.client.coordinator import CoordinatorClient
from hearthline.client.retries import RETRY_DELAY_S, wait_for_pool
from hearthline.client.storage import StorageClient
from hearthline.model.network import Network, set_thread_count
from hearthline.pool.files import lock_directory
from hearthline.pool.keys import load_or_create_key
from hearthline.protocol.crypto import Digest, get_public_key
from hearthline.protocol.errors import RefusedError
from hearthline.protocol.records import Phase, Status
from hearthline.service import METRICS_REGISTRY, create_application, serve_application
from hearthline.validator.context import ValidatorContext
from hearthline.validator.preflight import run_preflight
from hearthline.validator.round import ValidatorRound
from hearthline.validator.usage import UsageRecorder

_logger = logging.getLogger(__name__)


async def run_validator(
    urls: Sequence[str],
    directory: Path,
    *,
    cache_directory: Path | None = None,
    pool_id: Digest | None = None,
    evaluation_floor_s: float = 0.0,
    thread_count: int = 1,
    listen: str | None = None,
    round_class: type[ValidatorRound] = ValidatorRound,
) -> None:
    """Validate for the pool at `urls` until cancelled, with the key and state in `directory`.

    With `pool_id`, any other pool is refused. `listen` ("host:port") serves health and metrics.
    `evaluation_floor_s` pads each evaluation, to emulate a larger model in benchmarks.
    """
    signing_key = load_or_create_key(directory / "key")
    key = get_public_key(signing_key)
    _logger.info("validator key %s is connecting to %s", key, ", ".join(urls))
    async with contextlib.AsyncExitStack() as stack:
        stack.enter_context(lock_directory(directory))
        pool, known_urls = await wait_for_pool(urls, pool_id)
        coordinator = await stack.enter_async_context(CoordinatorClient(known_urls))
        storage = await stack.enter_async_context(StorageClient(pool.storage_nodes))
        follower = _StatusFollower(coordinator, storage, await coordinator.get_status())
        stack.callback(asyncio.create_task(follower.follow_status()).cancel)
        assets = AssetCache(storage, pool.genesis, cache_directory)
        base_directory = await assets.fetch_base_directory()
        set_thread_count(thread_count)
        network = Network(pool.genesis.model, base_directory, evaluation_floor_s=evaluation_floor_s)
        model_thread = stack.enter_context(
            ThreadPoolExecutor(1, initializer=set_thread_count, initargs=(thread_count,))
        )
        context = ValidatorContext(
            pool, signing_key, key, directory, coordinator, storage, assets, network, model_thread
        )
        await run_preflight(context)
        application = create_application("validator")
        recorder = UsageRecorder(context, application[METRICS_REGISTRY])
        if listen is not None:
            await stack.enter_async_context(serve_application(application, listen, None))
        await _serve_rounds(context, follower, recorder, round_class)


class _StatusFollower:
    """Keeps the latest status, and the storage client's view of which nodes are up."""

    def __init__(
        self, coordinator: CoordinatorClient, storage: StorageClient, status: Status
    ) -> None:
        self._coordinator = coordinator
        self._storage = storage
        self._status = status
        self._changed = asyncio.Condition()

    async def follow_status(self) -> None:
        while True:
            try:
                self._status = await self._coordinator.get_status(self._status.version)
                await self._storage.follow_status(self._status, self._coordinator)
            except RefusedError as error:
                _logger.warning("cannot read the pool's status: %s", error)
                await asyncio.sleep(RETRY_DELAY_S)
            async with self._changed:
                self._changed.notify_all()

    async def wait_for_open_round(self, after_round_number: int) -> int:
        async with self._changed:
            while self._status.round_number <= after_round_number or self._is_phase(Phase.FINAL):
                await self._changed.wait()
        return self._status.round_number

    async def wait_for_commit_close(self, round_number: int) -> None:
        async with self._changed:
            while self._status.round_number == round_number and self._is_phase(Phase.COMMIT):
                await self._changed.wait()

    def has_commits(self, round_number: int) -> bool:
        return self._status.round_number == round_number and self._status.commit_count > 0

    def _is_phase(self, phase: Phase) -> bool:
        return self._status.phase is phase


async def _serve_rounds(
    context: ValidatorContext,
    follower: _StatusFollower,
    recorder: UsageRecorder,
    round_class: type[ValidatorRound],
) -> None:
    served_number = 0
    while True:
        number = await follower.wait_for_open_round(served_number)
        try:
            opening = await context.coordinator.get_opening(number)
            if context.key in opening.validators:
                with recorder.record_round(number):
                    adapter = await context.assets.fetch_adapter(opening.model)
                    velocity = await context.assets.fetch_velocity(opening.velocity)
                    await context.assets.fetch_training_set(opening.data)
                    await follower.wait_for_commit_close(number)
                    if follower.has_commits(number):
                        await round_class(context, opening, adapter, velocity).run_until_final()
                _logger.info("served round %d", number)
            else:
                _logger.info("key %s has no active stake in round %d", context.key, number)
            served_number = number
        except* (RefusedError, OSError) as errors:
            _logger.warning("restarting round %d after: %s", number, errors.exceptions[0])
            await asyncio.sleep(RETRY_DELAY_S)
