"""A validator's part in one round: it follows its feed and answers each task."""

import asyncio
import logging
from collections.abc import Awaitable, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from hearthline.model.scorer import RoundScorer
from hearthline.pool.held_out import decode_held_out_batch
from hearthline.protocol.arithmetic.merge import apply_momentum, apply_step, compute_weighted_sum
from hearthline.protocol.arithmetic.tensors import (
    build_update_header,
    decode_mean,
    decode_sum,
    decode_update,
    encode_sum,
)
from hearthline.protocol.committees import tasks
from hearthline.protocol.crypto import compute_digest, sign_message
from hearthline.protocol.errors import OBSOLETE_ANSWER_CODES, RefusedError
from hearthline.protocol.genesis import BlobRef
from hearthline.protocol.messages import Report, SumClaim, encode_rows
from hearthline.protocol.records import BatchPurpose, RoundOpening
from hearthline.validator.context import ValidatorContext
from hearthline.validator.downloads import Downloads
from hearthline.validator.measurer import Measurer

ReportRows = Sequence[tuple[int, ...]]
SumValues = NDArray[np.signedinteger[Any]]
_StepInputs = tuple[NDArray[np.int32] | None, NDArray[np.int32]]  # the direction and the batch

_logger = logging.getLogger(__name__)


class ValidatorRound:
    """Runs from the close of commits until the round is final."""

    def __init__(
        self,
        context: ValidatorContext,
        opening: RoundOpening,
        adapter: NDArray[np.float32],
        velocity: NDArray[np.int32] | None,
    ) -> None:
        self.context = context
        self.opening = opening
        self.spec = context.pool.genesis.model
        self._adapter = adapter
        self._velocity = velocity
        self._initial_token_count = context.network.token_count
        self._downloads = Downloads(context.storage, context.directory)
        self._measurer = Measurer(context, self._downloads, opening.seed_digest)
        self._group = asyncio.TaskGroup()
        self._tasks: dict[int, tuple[tasks.Task, asyncio.Task[None]]] = {}
        self._updates: dict[int, tasks.UpdateRevealed] = {}
        self._step_inputs: dict[BlobRef | None, asyncio.Task[_StepInputs]] = {}

    async def run_until_final(self) -> None:
        """Process the feed from its start, which also resumes a round after a restart."""
        context, cursor = self.context, 0
        try:
            async with self._group:
                self._group.create_task(self.run_scorer())
                while True:
                    feed = await context.coordinator.get_feed(
                        self.opening.round_number, context.key, cursor
                    )
                    if feed.is_finished:
                        raise _RoundFinishedError
                    cursor += len(feed.events)
                    for event in feed.events:
                        self.process_event(event)
        except* _RoundFinishedError:
            pass
        finally:
            self._downloads.close()

    async def run_scorer(self) -> None:
        """Run the passes that all updates share, then measure updates until cancelled."""
        context = self.context
        challenge, tokens, training_set = await asyncio.gather(
            context.coordinator.get_challenge(self.opening.round_number),
            self._fetch_batch("score"),
            context.assets.fetch_training_set(self.opening.data),
        )
        scorer = await context.run_model(
            RoundScorer,
            context.network,
            self._adapter,
            tokens,
            challenge,
            self.opening.shard_seed,
            training_set,
        )
        await self._measurer.run_scorer(scorer)

    def process_event(self, event: tasks.Event) -> None:
        """Start or stop the work that `event` calls for."""
        match event:
            case tasks.LeafAssigned():
                self._measurer.add_leaf(event.commitments)
                _, size = build_update_header(self.spec, self.spec.shard_sequence_count)
                reservation = self._downloads.reserve_buffers(len(event.commitments), size)
                self._group.create_task(reservation)
            case tasks.UpdateRevealed():
                self._updates[event.update_index] = event
                self._measurer.add_update(event, self._group)
            case tasks.TaskClosed():
                self._cancel_task(event.task_id)
            case _:
                if isinstance(event, tasks.ScoreTask) and len(event.update_indexes) == 1:
                    self._measurer.prioritize_update(event.update_indexes[0])  # a jury seat
                self._cancel_task(event.task_id)  # a repeated task names new holders
                if isinstance(event, tasks.ScoreTask):
                    # A new attempt repeats no `UpdateRevealed`, and closed tasks cancel updates.
                    for update in filter(None, map(self._updates.get, event.update_indexes)):
                        self._measurer.add_update(update, self._group)
                self._tasks[event.task_id] = event, self._group.create_task(self.answer_task(event))

    async def answer_task(self, task: tasks.Task) -> None:
        """Compute and submit the answer to `task`."""
        if isinstance(task, tasks.SumTask):
            await self.submit_sum(task, await self.compute_sum(task))
        elif isinstance(task, tasks.ScoreTask):
            await self.submit_report(task.task_id, await self.compute_scores(task))
        else:
            await self.submit_report(task.task_id, [(await self.compute_loss(task),)])

    async def compute_scores(self, task: tasks.ScoreTask) -> ReportRows:
        """Return one measurement per update of `task`."""
        return await self._measurer.wait_for_measurements(task.update_indexes)

    async def compute_sum(self, task: tasks.SumTask) -> SumValues:
        """Return the weighted sum of the inputs of `task`."""
        inputs: list[SumValues]
        if task.level == 0:
            blobs = await asyncio.gather(*map(self._downloads.fetch_update, task.inputs))
            pairs = zip(task.sequence_counts, blobs, strict=True)
            inputs = [decode_update(self.spec, count, data)[0] for count, data in pairs]
        else:
            blobs = await asyncio.gather(*map(self._downloads.fetch_blob, task.inputs))
            inputs = [decode_sum(self.spec, data) for data in blobs]
        terms = list(zip(inputs, task.weights, strict=True))
        return await asyncio.to_thread(compute_weighted_sum, self.spec.value_count, terms)

    async def compute_loss(self, task: tasks.StepTask | tasks.EvaluationTask) -> int:
        """Return the loss that `task` asks for."""
        adapter = self._adapter
        if isinstance(task, tasks.EvaluationTask):
            tokens = await self.context.assets.fetch_evaluation_tokens()
        else:
            if task.mean not in self._step_inputs:
                fetch = self._group.create_task(self._fetch_step_inputs(task.mean))
                self._step_inputs[task.mean] = fetch
            direction, batch = await asyncio.shield(self._step_inputs[task.mean])
            tokens = np.split(batch, task.part_count)[task.part_index]
            if direction is not None:
                adapter = apply_step(self.spec, adapter, direction, task.step)
        return await self.context.run_model(self.context.network.compute_loss, adapter, tokens)

    async def submit_report(self, task_id: int, rows: ReportRows) -> None:
        """Sign and submit `rows` as the answer to `task_id`."""
        context = self.context
        token_count = context.network.token_count - self._initial_token_count
        report = Report(self.opening.round_number, task_id, encode_rows(rows), token_count)
        message = sign_message(context.signing_key, context.pool.pool_id, report)
        await _log_refusal(task_id, context.coordinator.submit_report(message))

    async def submit_sum(self, task: tasks.SumTask, values: SumValues) -> None:
        """Sign and upload `values` as the answer to `task`."""
        context, data = self.context, encode_sum(values)
        claim = SumClaim(
            self.opening.round_number, task.task_id, compute_digest(data), len(data), task.divisor
        )
        message = sign_message(context.signing_key, context.pool.pool_id, claim)
        await _log_refusal(task.task_id, context.storage.upload_sum(message, data))

    async def _fetch_batch(self, purpose: BatchPurpose) -> NDArray[np.int32]:
        batch = await self.context.coordinator.get_batch(self.opening.round_number, purpose)
        return decode_held_out_batch(self.spec, self.opening.data, batch)

    async def _fetch_step_inputs(self, mean: BlobRef | None) -> _StepInputs:
        if mean is None:
            return None, await self._fetch_batch("step")
        data, tokens = await asyncio.gather(
            self._downloads.fetch_blob(mean, is_popular=True), self._fetch_batch("step")
        )
        momentum = self.opening.parameters.momentum
        direction, _ = apply_momentum(decode_mean(self.spec, data), self._velocity, momentum)
        return direction, tokens

    def _cancel_task(self, task_id: int) -> None:
        if task_id not in self._tasks:
            return
        task, coroutine_task = self._tasks.pop(task_id)
        coroutine_task.cancel()
        if isinstance(task, tasks.ScoreTask):
            unneeded = set(task.update_indexes)
            for other, _ in self._tasks.values():
                if isinstance(other, tasks.ScoreTask):
                    unneeded.difference_update(other.update_indexes)
            self._measurer.cancel_updates(unneeded)


class _RoundFinishedError(Exception):
    """Cancels every task of the round's task group."""


async def _log_refusal(task_id: int, submission: Awaitable[object]) -> None:
    try:
        await submission
    except RefusedError as error:
        if error.code not in OBSOLETE_ANSWER_CODES:
            _logger.warning("the answer to task %d was refused: %s", task_id, error)
