"""Builds each round's velocity and candidate models, while validators vote on the step.

The result is deterministic and every node has the inputs, so all build it and none transfers it.
"""

import asyncio
import contextlib
import logging
from collections.abc import Iterator
from functools import partial
from typing import Any

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from hearthline.client.retries import compute_backoff_s
from hearthline.client.storage import JOIN_NODE_COUNT
from hearthline.protocol.arithmetic.merge_kernels import apply_mean
from hearthline.protocol.arithmetic.sketch import BLOCK_LENGTH
from hearthline.protocol.arithmetic.tensors import (
    build_mean_header,
    build_model_header,
    build_velocity_header,
)
from hearthline.protocol.crypto import Digest
from hearthline.protocol.entries import ModelEntry
from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.protocol.genesis import BlobRef
from hearthline.protocol.records import (
    ModelBuildInputs,
    Phase,
    RoundOpening,
    Status,
    build_model_inputs,
)
from hearthline.service.logs import log_timing
from hearthline.storage.bodies import VectorParser
from hearthline.storage.context import NodeContext
from hearthline.storage.relay import BlobRelay
from hearthline.storage.replication import Replicator
from hearthline.storage.store import BlobKind, Location
from hearthline.storage.vectors import iterate_blocks
from hearthline.timing import LOG_TIMEOUT_S

EARLY_CANDIDATE_COUNT = 2  # the largest steps, whose models are stored before the vote ends

_logger = logging.getLogger(__name__)


class ModelBuilder:
    """Builds the model of every step candidate, and logs it unless another node is faster."""

    def __init__(self, context: NodeContext, relay: BlobRelay, replicator: Replicator) -> None:
        self._context = context
        self._job = context.job  # of the last round with a mean
        self._relay = relay
        self._replicator = replicator
        self._velocities: dict[tuple[int, Digest], BlobRef] = {}  # of the latest round and mean

    async def follow_means(self) -> None:
        """Run until cancelled."""
        context = self._context
        while True:
            await context.wait_for_status(lambda status: status.mean and context.is_member)
            status, opening = context.status, context.opening
            if opening is not None and opening.round_number == status.round_number:
                self._job = context.job
                await self._serve_round(opening)
            await context.wait_for_change(status.version)

    async def _serve_round(self, opening: RoundOpening) -> None:
        """Serve the models that may win until the round is over."""
        context, number = self._context, opening.round_number
        tasks: dict[ModelBuildInputs, asyncio.Task[None]] = {}
        while (status := context.status).final_round_number < number:
            candidates = _list_candidates(opening, status)
            for candidate in tasks.keys() - candidates:
                tasks.pop(candidate).cancel()
            for candidate in (item for item in candidates if item not in tasks):
                tasks[candidate] = context.start_task(self._serve_candidate(number, candidate))
            await context.wait_for_change(status.version)

    async def _serve_candidate(self, round_number: int, candidate: ModelBuildInputs) -> None:
        """Build, store and log the outputs of `candidate`."""

        def is_over(status: Status) -> bool:
            return status.final_round_number >= round_number

        context, retry_count = self._context, 0
        while not is_over(context.status):
            try:
                times_ms = {"started": context.coordinator.get_pool_time_ms()}
                blobs = await self._build_from_inputs(round_number, candidate)
                times_ms["built"] = context.coordinator.get_pool_time_ms()
                log_timing(round_number, "candidate", times_ms, step=candidate.step)
                if delay_s := self._compute_delay_s(round_number):
                    await context.wait_for_status(
                        lambda status: is_over(status) or _needs_model(status)
                    )
                    await context.wait_for_status(is_over, delay_s)
                if not is_over(context.status):
                    await self._publish_outputs(round_number, candidate, blobs)
                return
            except (RefusedError, OSError) as error:
                _logger.warning("cannot build the model of round %d: %s", round_number, error)
                await asyncio.sleep(compute_backoff_s(retry_count := retry_count + 1))

    async def _build_from_inputs(
        self, round_number: int, candidate: ModelBuildInputs
    ) -> list[BlobRef]:
        """Return the outputs, or none if the round is final and no worker needs them from here."""
        context, inputs = self._context, list(filter(None, (candidate.model, candidate.velocity)))
        for blob in inputs:
            await self._relay.cache_blob(blob)
        async with context.build_lock:
            status = context.status
            is_over = status.final_round_number >= round_number
            if is_over and (
                context.job is not self._job or context.store.get_path(status.model.digest)
            ):
                return []
            context.is_build_awaited = not self._compute_delay_s(round_number)
            try:
                return await self._build_outputs(round_number, candidate)
            except (RefusedError, OSError):
                for blob in (*inputs, candidate.mean):
                    await context.store.verify_blob(blob.digest)
                raise
            finally:
                context.is_build_awaited = False

    def _compute_delay_s(self, round_number: int) -> float:
        """Return 0 for the nodes that derive the mean, and growing delays for the others."""
        context = self._context
        names = context.peers.rank_join_nodes(context.spec, round_number)
        rank = [*names, context.name].index(context.name)
        return max(0, rank + 1 - JOIN_NODE_COUNT) * LOG_TIMEOUT_S

    async def _publish_outputs(
        self, round_number: int, candidate: ModelBuildInputs, blobs: list[BlobRef]
    ) -> None:
        location = Location(BlobKind.CANDIDATE, round_number)
        model, *velocities = await asyncio.gather(
            *(self._replicator.store_copies(blob, location, is_cached=True) for blob in blobs)
        )
        await self._context.append_entry(ModelEntry(round_number, candidate, model, *velocities))

    async def _build_outputs(self, round_number: int, candidate: ModelBuildInputs) -> list[BlobRef]:
        """Cache and return the model and, with momentum, the velocity, while the mean arrives."""
        store, spec, mean = self._context.store, self._context.spec, candidate.mean

        def read_blocks(blob: BlobRef, dtype: str) -> Iterator[NDArray[Any]]:
            path = store.get_whole_file(blob.digest)
            return iterate_blocks(path, blob, dtype, spec.value_count, BLOCK_LENGTH)

        def append_outputs(mean_block: NDArray[np.int16]) -> None:
            previous_velocity = next(velocities) if velocities else None
            adapter, velocity = apply_mean(
                spec,
                next(adapters),
                previous_velocity,
                mean_block,
                candidate.momentum,
                candidate.step,
            )
            model_file.append(adapter.tobytes())
            if velocity_file in files:
                velocity_file.append(velocity.tobytes())

        velocity = self._velocities.get(key := (round_number, mean.digest))  # equal for all steps
        stored_blobs = [velocity] if velocity and store.get_path(velocity.digest) else []
        adapters = read_blocks(candidate.model, "<f4")
        velocities = read_blocks(candidate.velocity, "<i4") if candidate.velocity else None
        parser = VectorParser(build_mean_header(spec)[0], "<i2", spec.value_count, append_outputs)
        with (
            store.disk.create_partial_file(candidate.model.size) as model_file,
            store.disk.create_partial_file(candidate.model.size) as velocity_file,
        ):
            model_file.append(build_model_header(spec)[0])
            velocity_file.append(build_velocity_header(spec)[0])
            needs_velocity = candidate.momentum and not stored_blobs
            files = [model_file, velocity_file] if needs_velocity else [model_file]
            hasher = blake3()
            async with contextlib.aclosing(self._relay.read_blob(mean, 0, mean.size)) as chunks:
                async for chunk in chunks:
                    hasher.update(chunk)
                    await store.disk.run_computation(partial(parser.parse_chunk, bytes(chunk)))
                    for file in files:
                        await file.drain()
            if hasher.hexdigest() != mean.digest:
                raise RefusedError(ErrorCode.UNAVAILABLE, f"the copy of {mean.digest} is corrupt")
            location = Location(BlobKind.RELAYED, round_number)
            blobs = [await store.add_file(file, location) for file in files] + stored_blobs
        self._velocities = {key: blobs[1]} if candidate.momentum else {}
        return blobs


def _list_candidates(opening: RoundOpening, status: Status) -> list[ModelBuildInputs]:
    """Return the build inputs that may become the round's, the likeliest first."""
    if status.recipe is not None or status.mean is None:
        return [status.recipe] if status.recipe else []
    steps = sorted(set(opening.procedure.step_candidates), reverse=True)[:EARLY_CANDIDATE_COUNT]
    return [build_model_inputs(opening, status.mean, step) for step in steps]


def _needs_model(status: Status) -> bool:
    return status.recipe is not None and status.phase is Phase.MERGE
