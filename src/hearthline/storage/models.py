"""Builds each round's model and velocity from its recipe.

The result is deterministic and every node has the inputs, so all build it and none transfers it.
"""

import asyncio
import logging
from collections.abc import AsyncIterator
from functools import partial
from pathlib import Path

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from hearthline.client.hedging import compute_backoff_s
from hearthline.protocol.arithmetic.merge import apply_momentum, apply_step
from hearthline.protocol.arithmetic.sketch import BLOCK_LENGTH
from hearthline.protocol.arithmetic.tensors import (
    build_mean_header,
    build_model_header,
    build_velocity_header,
)
from hearthline.protocol.entries import ModelEntry
from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.protocol.genesis import BlobRef
from hearthline.protocol.records import ModelRecipe, Status
from hearthline.storage.context import NodeContext
from hearthline.storage.relay import BlobRelay
from hearthline.storage.replication import Replicator
from hearthline.storage.store import PERMANENT, BlobKind, Location

PUBLISHER_COUNT = 3  # nodes that make the model durable and log it at once

_SUBSTITUTE_DELAY_S = 1.0  # between the starts of further publishers
_VALUES_PER_READ = 2 * BLOCK_LENGTH

_logger = logging.getLogger(__name__)


class ModelBuilder:
    """Builds the model of every recipe, and logs it unless another node is faster."""

    def __init__(self, context: NodeContext, relay: BlobRelay, replicator: Replicator) -> None:
        self._context = context
        self._relay = relay
        self._replicator = replicator

    async def follow_recipes(self) -> None:
        """Run until cancelled."""
        context, recipe = self._context, None
        while True:
            status = context.status
            if status.recipe is not None and status.recipe != recipe and context.is_member:
                context.start_task(self._serve_recipe(status.round_number, status.recipe))
            recipe = status.recipe
            await context.wait_for_change(status.version)

    async def _serve_recipe(self, round_number: int, recipe: ModelRecipe) -> None:
        def is_obsolete(status: Status) -> bool:
            return (status.round_number, status.recipe) != (round_number, recipe)

        context, retry_count = self._context, 0
        while not is_obsolete(context.status):
            try:
                for blob in filter(None, (recipe.mean, recipe.model, recipe.velocity)):
                    await self._relay.cache_blob(blob)
                async with context.build_lock:
                    blobs = await self._build_outputs(round_number, recipe)
                await context.wait_for_status(is_obsolete, self._compute_delay_s(recipe))
                if not is_obsolete(context.status):
                    await self._publish_outputs(round_number, recipe, blobs)
                    await context.wait_for_status(is_obsolete, _SUBSTITUTE_DELAY_S)
            except RefusedError as error:
                _logger.warning("cannot build the model of round %d: %s", round_number, error)
                await asyncio.sleep(compute_backoff_s(retry_count := retry_count + 1))

    def _compute_delay_s(self, recipe: ModelRecipe) -> float:
        """Return 0 for the mean's holder and the next nodes, and growing delays for the others."""
        name, peers = self._context.name, self._context.peers
        names = dict.fromkeys(
            [*recipe.mean.holders, *peers.placement.rank_nodes(recipe.mean.digest)]
        )
        live_names = [other for other in names if other not in peers.health.down_names]
        rank = [*live_names, name].index(name)
        return max(0, rank + 1 - PUBLISHER_COUNT) * _SUBSTITUTE_DELAY_S

    async def _publish_outputs(
        self, round_number: int, recipe: ModelRecipe, blobs: list[BlobRef]
    ) -> None:
        model, *velocities = await asyncio.gather(
            *(self._replicator.store_copies(blob, PERMANENT, is_cached=True) for blob in blobs)
        )
        await self._context.append_entry(ModelEntry(round_number, recipe, model, *velocities))

    async def _build_outputs(self, round_number: int, recipe: ModelRecipe) -> list[BlobRef]:
        """Cache and return the model and, with momentum, the velocity."""
        store, spec = self._context.store, self._context.genesis.model
        with (
            store.disk.create_partial_file(0) as model_file,
            store.disk.create_partial_file(0) as velocity_file,
        ):
            model_file.append(build_model_header(spec)[0])
            velocity_file.append(build_velocity_header(spec)[0])
            async for adapter, mean, previous_velocity in self._read_inputs(recipe):
                direction, velocity = apply_momentum(mean, previous_velocity, recipe.momentum)
                model_file.append(apply_step(spec, adapter, direction, recipe.step).tobytes())
                await model_file.drain()
                if recipe.momentum:
                    velocity_file.append(velocity.tobytes())
                    await velocity_file.drain()
            location = Location(BlobKind.RELAYED, round_number)
            files = [model_file, velocity_file] if recipe.momentum else [model_file]
            return [await store.add_file(file, location) for file in files]

    async def _read_inputs(
        self, recipe: ModelRecipe
    ) -> AsyncIterator[tuple[NDArray[np.float32], NDArray[np.int16], NDArray[np.int32] | None]]:
        """Yield aligned chunks of the adapter, mean and velocity of `recipe`."""
        spec = self._context.genesis.model
        means = self._read_values(recipe.mean, len(build_mean_header(spec)[0]), 2)
        velocities = None
        if recipe.velocity is not None:
            velocities = self._read_values(recipe.velocity, len(build_velocity_header(spec)[0]), 4)
        async for chunk in self._read_values(recipe.model, len(build_model_header(spec)[0]), 4):
            yield (
                np.frombuffer(chunk, "<f4"),
                np.frombuffer(await anext(means), "<i2"),
                np.frombuffer(await anext(velocities), "<i4") if velocities else None,
            )

    async def _read_values(
        self, blob: BlobRef, header_size: int, value_size: int
    ) -> AsyncIterator[bytes]:
        """Yield the values of the local `blob`. The last chunk follows the check of its digest."""
        store = self._context.store
        path, hasher = store.get_path(blob.digest), blake3()
        hasher.update(await store.disk.run_operation(partial(_read_range, path, 0, header_size)))
        for offset in range(header_size, blob.size, _VALUES_PER_READ * value_size):
            size = min(_VALUES_PER_READ * value_size, blob.size - offset)
            chunk = await store.disk.run_operation(partial(_read_range, path, offset, size))
            hasher.update(chunk)
            is_last = offset + size == blob.size
            if len(chunk) != size or (is_last and hasher.hexdigest() != blob.digest):
                await store.verify_blob(blob.digest)
                raise RefusedError(ErrorCode.UNAVAILABLE, f"the copy of {blob.digest} was corrupt")
            yield chunk


def _read_range(path: Path | None, offset: int, size: int) -> bytes:
    if path is None or not path.exists():
        return b""
    with path.open("rb") as file:
        file.seek(offset)
        return file.read(size)
