"""Builds each round's model from its recipe."""

import logging
from collections.abc import AsyncIterator
from functools import partial
from pathlib import Path

import numpy as np
from blake3 import blake3

from hearthline.protocol.entries import ModelEntry
from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.protocol.genesis import BlobRef
from hearthline.protocol.merge import apply_step
from hearthline.protocol.records import ModelRecipe, Status
from hearthline.protocol.tensors import build_mean_header, build_model_header
from hearthline.storage.appender import EntryAppender
from hearthline.storage.context import NodeContext
from hearthline.storage.replication import Replicator
from hearthline.storage.store import PERMANENT

BUILDER_COUNT = 3

_SUBSTITUTE_DELAY_S = 1.0  # between the starts of further builders
_MIN_BUILD_BYTES_PER_S = 20_000_000
_RETRY_DELAY_S = 0.2
_VALUES_PER_READ = 2**18

logger = logging.getLogger(__name__)


class ModelBuilder:
    """Builds, replicates and logs the model when this node is among a recipe's builders."""

    def __init__(
        self, context: NodeContext, replicator: Replicator, appender: EntryAppender
    ) -> None:
        self._context = context
        self._replicator = replicator
        self._appender = appender

    async def follow_recipes(self) -> None:
        """Run until cancelled."""
        context, recipe = self._context, None
        while True:
            status = context.status
            # Any node may become a builder, and every node relays the model to workers.
            context.start_task(self._replicator.cache_popular_blob(status.model))
            if status.recipe is not None and status.recipe != recipe:
                context.start_task(self._serve_recipe(status.round_number, status.recipe))
            recipe = status.recipe
            await context.wait_for_change(status.version)

    async def _serve_recipe(self, round_number: int, recipe: ModelRecipe) -> None:
        def is_obsolete(status: Status) -> bool:
            return (status.round_number, status.recipe) != (round_number, recipe)

        context = self._context
        if delay_s := self._compute_delay_s(recipe):
            await context.wait_for_status(is_obsolete, delay_s)
        while not is_obsolete(context.status):
            try:
                model = await self._build_model(recipe)
                model = await self._replicator.store_on_quorum(model, PERMANENT)
                await self._appender.append_entry(ModelEntry(round_number, recipe, model))
                await context.wait_for_status(is_obsolete, _SUBSTITUTE_DELAY_S)
            except RefusedError as error:
                logger.warning("cannot build the model of round %d: %s", round_number, error)
                await context.wait_for_status(is_obsolete, _RETRY_DELAY_S + delay_s)

    def _compute_delay_s(self, recipe: ModelRecipe) -> float:
        """Return 0 for the mean's holder and the next nodes, and growing delays for the others."""
        name, peers = self._context.name, self._context.peers
        names = dict.fromkeys(
            [*recipe.mean.holders, *peers.placement.rank_nodes(recipe.mean.digest)]
        )
        live_names = [other for other in names if other not in peers.health.down_names]
        rank = [*live_names, name].index(name)
        interval_s = _SUBSTITUTE_DELAY_S + recipe.model.size / _MIN_BUILD_BYTES_PER_S
        return max(0, rank + 1 - BUILDER_COUNT) * interval_s

    async def _build_model(self, recipe: ModelRecipe) -> BlobRef:
        store, spec = self._context.store, self._context.genesis.model
        for blob in (recipe.mean, recipe.model):
            await self._replicator.cache_popular_blob(blob, searches_all_nodes=True)
        header, size = build_model_header(spec)
        mean_chunks = self._read_values(recipe.mean, len(build_mean_header(spec)[0]), 2)
        with store.disk.create_partial_file(size) as file:
            file.append(header)
            async for chunk in self._read_values(recipe.model, len(header), 4):
                mean = np.frombuffer(await anext(mean_chunks), "<i2")
                adapter = apply_step(spec, np.frombuffer(chunk, "<f4"), mean, recipe.step)
                file.append(adapter.tobytes())
                await file.drain()
            return await store.add_file(file, PERMANENT)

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
