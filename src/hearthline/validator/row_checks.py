"""Computes the gradients of the checked rows: before the reveal if possible, else on arrival."""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Collection, Iterator

import numpy as np
from numpy.typing import NDArray

from hearthline.model.adapter import Adapter
from hearthline.model.scorer import CheckInputs, compute_row_gradients
from hearthline.protocol.arithmetic.previews import PreviewFormat
from hearthline.protocol.arithmetic.tensors import Buffer
from hearthline.protocol.committees.tasks import AssignedCommit, UpdateRevealed
from hearthline.protocol.crypto import Seed
from hearthline.protocol.errors import RefusedError
from hearthline.protocol.records import RoundOpening
from hearthline.protocol.scoring.declarations import RowSelection, read_update, select_rows
from hearthline.protocol.scoring.measurements import ScoringRules
from hearthline.protocol.tokens import Tokens
from hearthline.validator.buffers import BufferStore
from hearthline.validator.context import ValidatorContext
from hearthline.validator.threads import JobPriority

# Commitments whose declarations and rows are being fetched, or that wait for the model.
MAX_CONCURRENT_COMMITS = 16
# Each concurrent fetch opens its own connections, so it must have enough commitments to reuse them.
COMMITS_PER_FETCHER = 16

_logger = logging.getLogger(__name__)


class RowChecks:
    """The inputs of one round's row checks. They do not depend on the pooled gradient."""

    def __init__(
        self,
        context: ValidatorContext,
        opening: RoundOpening,
        buffers: BufferStore,
        fetch_inputs: Callable[[], Awaitable[tuple[Adapter, ScoringRules]]],
    ) -> None:
        self._context = context
        self._opening = opening
        self._buffers = buffers
        self._fetch_inputs = fetch_inputs
        self._revealed_seeds: set[Seed] = set()
        self._precomputations: dict[Seed, asyncio.Event] = {}  # once started; set when finished

    async def precompute_gradients(self, commits: Collection[AssignedCommit]) -> None:
        """Store the gradients for `commits`, in their order, while the model has no other job."""
        remaining = iter(commits)
        fetcher_count = len(self._context.threads.executors) + len(commits) // COMMITS_PER_FETCHER
        async with asyncio.TaskGroup() as group:
            for _ in range(min(fetcher_count, MAX_CONCURRENT_COMMITS)):
                group.create_task(self._precompute_remaining(remaining))

    def skip_precomputation(self, update: UpdateRevealed) -> None:
        """Leave the gradients of `update` to `prepare_check`, unless they have been started."""
        self._revealed_seeds.add(update.check_seed)

    async def prepare_check(
        self,
        update: UpdateRevealed,
        data: Buffer,
        priority: JobPriority,
        preview_format: PreviewFormat | None = None,
    ) -> CheckInputs | None:
        """Return the inputs of the row check of the file `data`; None if it selects no row."""
        if not update.has_row_check:
            return None
        (adapter, rules), seed = await self._fetch_inputs(), update.check_seed
        spec, shard = self._context.job.model, update.shard
        _, row_gains = read_update(spec, rules, shard.sequence_count, data, preview_format)
        if (selection := select_rows(self._opening, rules, shard, row_gains, seed)) is None:
            return None
        if seed in self._precomputations:
            await self._precomputations[seed].wait()
        if (stored := await self._buffers.get_buffer(selection)) is not None:
            self._buffers.remove_buffer(selection)
            return CheckInputs(selection, np.frombuffer(stored, np.uint8))
        arguments = (adapter, await self._fetch_tokens(selection), seed)
        async with self._context.threads.reserve_executor(priority) as executor:
            gradients = await executor.call_with_network(compute_row_gradients, *arguments)
        return CheckInputs(selection, gradients)

    async def _fetch_tokens(self, selection: RowSelection) -> Tokens:
        return await self._context.assets.fetch_rows(self._opening.data, selection.training_indexes)

    async def _precompute_remaining(self, commits: Iterator[AssignedCommit]) -> None:
        for commit in commits:
            try:
                if commit.check_seed not in self._revealed_seeds:
                    await self._precompute_commit(commit)
            except (RefusedError, TimeoutError) as error:
                _logger.warning("checking %s only on arrival: %r", commit.shard.worker, error)
            except OSError as error:
                _logger.warning("cannot keep row gradients, so checks start on arrival: %s", error)
                return

    async def _precompute_commit(self, commit: AssignedCommit) -> None:
        (adapter, rules), seed = await self._fetch_inputs(), commit.check_seed
        async with asyncio.timeout(self._opening.parameters.task_timeout_ms / 1000):
            declarations = await self._context.storage.fetch_blob(commit.declarations)
        row_gains: NDArray[np.int32] = np.frombuffer(declarations, "<i4")
        if (selection := select_rows(self._opening, rules, commit.shard, row_gains, seed)) is None:
            return
        arguments, is_finished = (
            (adapter, await self._fetch_tokens(selection), seed),
            asyncio.Event(),
        )
        try:
            async with self._context.threads.reserve_executor(
                JobPriority.PRECOMPUTATION
            ) as executor:
                if seed in self._revealed_seeds:
                    return
                self._precomputations[seed] = is_finished
                gradients = await executor.call_with_network(compute_row_gradients, *arguments)
            await self._buffers.add_buffer(selection, gradients.data)
        finally:
            is_finished.set()
