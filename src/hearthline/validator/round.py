"""A validator's part in one round: it follows its feed and answers each task."""

import asyncio
import functools
import logging
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable, Coroutine, Sequence
from typing import Any, TypeVar, TypeVarTuple

import numpy as np
from numpy.typing import NDArray

from hearthline.model.adapter import Adapter
from hearthline.model.gains import GainMeter
from hearthline.model.network import compute_merged_loss, count_targets, quantize_loss
from hearthline.model.scorer import UpdateScorer, compute_batch_gradient
from hearthline.pool.held_out import decode_held_out_batch
from hearthline.protocol.arithmetic.merge_kernels import apply_mean
from hearthline.protocol.arithmetic.tensors import decode_mean, encode_sum
from hearthline.protocol.committees import tasks
from hearthline.protocol.committees.costs import count_validator_tasks
from hearthline.protocol.committees.input_digests import FeedState, InputDigests, build_claim
from hearthline.protocol.committees.messages import Report, encode_rows
from hearthline.protocol.committees.votes import Row
from hearthline.protocol.crypto import Digest, compute_digest, sign_message
from hearthline.protocol.errors import OBSOLETE_ANSWER_CODES, ErrorCode, RefusedError
from hearthline.protocol.genesis import BlobRef, ModelSpec
from hearthline.protocol.records import BatchId, RoundChallenge, RoundOpening
from hearthline.protocol.scoring.measurements import ScoringRules
from hearthline.protocol.tokens import Tokens
from hearthline.service.logs import log_timing
from hearthline.validator.auditor import AuditRunner
from hearthline.validator.buffers import BufferStore
from hearthline.validator.context import ValidatorContext
from hearthline.validator.downloads import Downloads
from hearthline.validator.measurer import MeasurementFile, Measurer
from hearthline.validator.read_batches import ReadBatches
from hearthline.validator.row_checks import RowChecks
from hearthline.validator.sums import SumComputer, SumValues, list_sum_nodes
from hearthline.validator.threads import JobPriority

ResultT = TypeVar("ResultT")
ArgumentTs = TypeVarTuple("ArgumentTs")

# Training files below this share of a round's updates cost less whole than row by row.
WHOLE_TRAINING_SET_DIVISOR = 4
MIN_BATCHED_UPDATE_COUNT = 500  # per validator; with fewer, reads from one node rarely coincide
# A report waits for at most one job of a step's loss. Each job merges the adapter, which costs as
# much as one token per unit of rank.
MIN_STEP_JOB_TOKEN_COUNT = 512
STEP_JOB_TOKENS_PER_RANK = 8

_logger = logging.getLogger(__name__)


def count_step_jobs(spec: ModelSpec, sequence_count: int) -> int:
    """Return into how many jobs the loss of `sequence_count` sequences can be divided."""
    token_count = max(MIN_STEP_JOB_TOKEN_COUNT, STEP_JOB_TOKENS_PER_RANK * spec.rank)
    return sequence_count * spec.sequence_length // token_count


class ValidatorRound:
    """Runs from the opening until the round is final."""

    def __init__(
        self, context: ValidatorContext, auditor: AuditRunner, opening: RoundOpening
    ) -> None:
        self.context = context
        self.opening = opening
        self.spec = context.job.model
        self.feed = FeedState()
        self._buffers = BufferStore(context.directory)
        self.downloads = Downloads(context.storage, self._buffers)
        self._row_checks = RowChecks(context, opening, self._buffers, self._fetch_check_inputs)
        self._auditor = auditor
        self._initial_token_count = context.threads.token_count
        self._group = asyncio.TaskGroup()
        self._sums = SumComputer(self.spec, self.downloads, self._group)
        self._measurer = self._create_measurer()
        self._scorer_task: asyncio.Task[None] | None = None
        self._tasks: dict[int, tuple[tasks.Task, asyncio.Task[None]]] = {}
        self._shared_calls: dict[tuple[object, ...], asyncio.Task[Any]] = {}
        # A restarted attempt repeats these tasks. Unlike a shared call, they end with their task.
        self._gradients: dict[BatchId, SumValues] = {}
        self._evaluation_loss: int | None = None
        self._stage_times_ms: dict[int, dict[str, int]] = defaultdict(dict)  # by task ID

    async def run_until_final(self) -> None:
        """Process the feed from its start, which also resumes a round after a restart."""
        context, number, cursor = self.context, self.opening.round_number, 0
        self._auditor.start_round(self.opening)
        try:
            async with self._group:
                if self.opening.capacity:
                    self._group.create_task(self._call_once(self._fetch_model))
                while True:
                    feed = await context.coordinator.get_feed(number, context.signing_key, cursor)
                    if feed.is_finished:
                        raise _RoundFinishedError
                    cursor += len(feed.events)
                    for event in feed.events:
                        self.process_event(event)
        except* _RoundFinishedError:
            pass
        finally:
            await asyncio.to_thread(self._buffers.close)

    def process_event(self, event: tasks.Event) -> None:
        """Start or stop the work that `event` calls for."""
        match event:
            case tasks.CommitsAssigned():
                self._group.create_task(self._prepare_burst(event.commits))
            case tasks.ScoringStarted():
                self._start_scoring(event)
            case tasks.UpdateRevealed():
                self._measurer.add_update(event)
            case tasks.SumInputAnnounced():
                self._sums.prefetch_input(event.task_id, event.input)
            case tasks.ReplayAnnounced():
                self._auditor.announce_replay(event.shard)
            case tasks.AnnouncementsEnded():
                audits = (
                    item for item, _ in self._tasks.values() if isinstance(item, tasks.AuditTask)
                )
                self._auditor.end_announcements({audit.shard.seed for audit in audits})
            case tasks.TaskClosed():
                self._sums.release_inputs(event.task_id)
                self._cancel_task(event.task_id)
            case _:
                self._cancel_task(event.task_id)  # a repeated task names new holders
                self._tasks[event.task_id] = event, self._group.create_task(self._run_task(event))
        self.feed.add_event(event)

    async def answer_task(self, task: tasks.Task) -> None:
        """Compute and submit the answer to `task`."""
        if isinstance(task, tasks.UploadTask):
            await self.submit_upload(task, await self.compute_upload(task))
        elif rows := await self.compute_rows(task):
            await self.submit_report(await self.build_report(task, rows))

    async def compute_upload(self, task: tasks.UploadTask) -> SumValues:
        """Return the sum or the gradient that `task` asks for."""
        if isinstance(task, tasks.SumTask):
            return await self._sums.compute_sum(task)
        if task.batch not in self._gradients:
            adapter, _ = await self._call_once(self._fetch_model)
            tokens = await self._call_once(self._fetch_batch, task.batch, task.batch_index)
            rules = (await self.fetch_challenge()).rules
            self._gradients[task.batch] = await self.context.threads.run_job(
                compute_batch_gradient, adapter, tokens, rules
            )
        return self._gradients[task.batch]

    async def compute_rows(self, task: tasks.ReportTask) -> Sequence[Row]:
        """Return the rows that `task` asks for, or none if an audit's inputs are gone."""
        measurer = self._measurer
        match task:
            case tasks.ScoreTask():
                return await measurer.score_updates(self.feed.list_updates(task))
            case tasks.MeasureTask():
                return await asyncio.gather(*map(measurer.measure_update, task.updates))
            case tasks.RowTask():
                return await asyncio.gather(*map(measurer.check_rows, task.updates))
            case tasks.AuditTask():
                return await self._replay_shard(task)
            case tasks.EvaluationTask():
                if (loss := self.context.model_losses.get(self.opening.model.digest)) is not None:
                    return [(loss,)]
                if self._evaluation_loss is None:
                    self._evaluation_loss = await self._compute_loss(task)
                return [(self._evaluation_loss,)]
        return [(await self._compute_loss(task),)]

    async def build_report(self, task: tasks.ReportTask, rows: Sequence[Row]) -> Report:
        """Return `rows` as the answer to `task`."""
        token_count = self.context.threads.token_count - self._initial_token_count
        input_digest, values = await self._compute_input_digest(task), encode_rows(rows)
        return Report(self.opening.round_number, task.task_id, input_digest, values, token_count)

    async def submit_report(self, report: Report) -> None:
        """Sign and submit `report`."""
        context = self.context
        self._record_stage(report.task_id, "computed")
        message = sign_message(context.signing_key, context.pool.pool_id, report)
        await _log_refusal(report.task_id, context.coordinator.submit_report(message))

    async def submit_upload(self, task: tasks.UploadTask, values: SumValues) -> None:
        """Sign and upload `values` as the answer to `task`."""
        self._record_stage(task.task_id, "computed")
        context, input_digest = self.context, await self._compute_input_digest(task)
        data, digest = await asyncio.to_thread(_encode_upload, values)
        claim = build_claim(
            self.spec, self.opening.round_number, task, input_digest, digest, len(data)
        )
        message = sign_message(context.signing_key, context.pool.pool_id, claim)
        self._record_stage(task.task_id, "encoded")
        names = list_sum_nodes(context.storage, self.spec, claim.round_number, task)
        await _log_refusal(task.task_id, context.storage.upload_sum(message, data, names))

    async def fetch_challenge(self) -> RoundChallenge:
        """Return the round's challenge. Any task other than an audit implies that it exists."""
        get_challenge = self.context.coordinator.get_challenge
        return await self._call_once(get_challenge, self.opening.round_number)

    async def _replay_shard(self, task: tasks.AuditTask) -> list[Row]:
        report_time_s = time.monotonic() + task.min_delay_ms / 1000
        try:
            row = await self._auditor.replay_shard(task)
        except RefusedError as error:
            _logger.warning("cannot audit round %d: %s", task.round_number, error)
            return []
        await asyncio.sleep(report_time_s - time.monotonic())
        return [row]

    async def _run_task(self, task: tasks.Task) -> None:
        kind, task_id = f"validator's {type(task).__name__}", task.task_id
        if isinstance(task, tasks.SumTask):
            kind += " of a range" if task.inputs[0].part else " of a leaf"
        elif isinstance(task, tasks.StepTask) and not task.step:
            kind += " at step 0"
        self._record_stage(task_id, "received")
        try:
            await self.answer_task(task)
            self._sums.release_inputs(task_id)  # until now, the task could be repeated
            self._record_stage(task_id, "logged")
        except asyncio.CancelledError:
            self._record_stage(task_id, "cancelled")
            raise
        finally:
            times_ms = self._stage_times_ms.pop(task_id, {})
            log_timing(self.opening.round_number, kind, times_ms, task_id=task_id)

    def _record_stage(self, task_id: int, stage: str) -> None:
        self._stage_times_ms[task_id][stage] = self.context.coordinator.get_pool_time_ms()

    async def _call_once(
        self,
        function: Callable[[*ArgumentTs], Coroutine[Any, Any, ResultT]],
        *arguments: *ArgumentTs,
    ) -> ResultT:
        """Return the result of the round's only call of `function` with `arguments`."""
        key = (function, *arguments)
        if key not in self._shared_calls:
            self._shared_calls[key] = self._group.create_task(function(*arguments))
        result: ResultT = await asyncio.shield(self._shared_calls[key])
        return result

    async def _compute_input_digest(self, task: tasks.Task) -> Digest:
        is_audit = isinstance(task, tasks.AuditTask)
        input_digests = None if is_audit else await self._call_once(self._build_input_digests)
        return self.feed.compute_input_digest(input_digests, task)

    async def _build_input_digests(self) -> InputDigests:
        return InputDigests(self.opening, await self.fetch_challenge())

    async def _fetch_model(self) -> tuple[Adapter, NDArray[np.int32] | None]:
        assets, opening = self.context.assets, self.opening
        return await assets.fetch_adapter(opening.model), await assets.fetch_velocity(
            opening.velocity
        )

    async def _fetch_check_inputs(self) -> tuple[Adapter, ScoringRules]:
        adapter, _ = await self._call_once(self._fetch_model)
        return adapter, (await self.fetch_challenge()).rules

    async def _fetch_batch(self, batch_id: BatchId, score_index: int | None) -> Tokens:
        """Return the score batch with `score_index`, else the step batch."""
        batch = await self.context.coordinator.get_batch(
            self.opening.round_number, "step" if score_index is None else "score", score_index or 0
        )
        if (actual_id := (batch.segment_index, batch.batch_index)) != batch_id:
            raise RefusedError(ErrorCode.MALFORMED, f"got batch {actual_id}, expected {batch_id}")
        return decode_held_out_batch(self.spec, self.opening.data, batch)

    async def _fetch_mean(self, mean: BlobRef) -> NDArray[np.int16]:
        return decode_mean(self.spec, await self.downloads.fetch_blob(mean, is_relayed=True))

    async def _compute_loss(self, task: tasks.StepTask | tasks.EvaluationTask) -> int:
        adapter, velocity = await self._call_once(self._fetch_model)
        threads = self.context.threads
        if isinstance(task, tasks.EvaluationTask):
            tokens = await self.context.assets.fetch_evaluation_tokens()
        else:
            batch = self._group.create_task(self._call_once(self._fetch_batch, task.batch, None))
            if task.mean is not None:
                mean = await self._call_once(self._fetch_mean, task.mean)
                self._record_stage(task.task_id, "downloaded")
                momentum = self.opening.procedure.momentum
                adapter, _ = await asyncio.to_thread(
                    apply_mean, self.spec, adapter, velocity, mean, momentum, task.step
                )
            tokens = np.split(await batch, task.part_count)[task.part_index]
        count, priority, rank = len(threads.executors), JobPriority.VOTE, 0
        if isinstance(task, tasks.StepTask):
            priority, rank = JobPriority.BASELINE, task.seat_index
            count = max(count, count_step_jobs(self.spec, len(tokens)))
        parts = np.array_split(tokens, min(len(tokens), count))
        jobs = [
            threads.run_job(compute_merged_loss, adapter, part, priority=priority, rank=rank)
            for part in parts
        ]
        total = np.dot(await asyncio.gather(*jobs), [count_targets(part) for part in parts])
        return quantize_loss(float(total) / count_targets(tokens))

    async def _prepare_burst(self, commits: Sequence[tasks.AssignedCommit]) -> None:
        """Do everything for the share of the commitments that needs no update's bytes."""
        context, opening = self.context, self.opening
        commit_count = (await context.coordinator.get_status()).commit_count
        count = count_validator_tasks(opening.parameters, len(opening.validators), commit_count)
        if count >= MIN_BATCHED_UPDATE_COUNT:
            self.downloads.batches = ReadBatches(context.storage, self._group)
        training_size = sum(item.training.size for item in opening.data if not item.is_withdrawn)
        if WHOLE_TRAINING_SET_DIVISOR * training_size <= count * 2 * self.spec.value_count:
            await context.assets.prefetch_segments(opening.data)
        await self._row_checks.precompute_gradients(commits)

    def _create_measurer(self) -> Measurer:
        return Measurer(self.context, self.opening, self.downloads, self._row_checks, self._group)

    def _start_scoring(self, event: tasks.ScoringStarted) -> None:
        previous = self.feed.scoring
        if previous is None:  # any earlier, and it would compete with the pooled gradient
            self._group.create_task(self.context.storage.warm_connections())
        elif (previous.gradient.digest, previous.batch) != (event.gradient.digest, event.batch):
            # No answer may combine rows from the old inputs with the input digest of the new ones.
            for task, _ in list(self._tasks.values()):
                if isinstance(task, tasks.UpdateTask):
                    self._cancel_task(task.task_id)
            self._measurer.cancel_updates(self.feed.updates)
            self._measurer = self._create_measurer()
        if self._scorer_task is not None:
            self._scorer_task.cancel()
        if not self._measurer.has_scorer:
            file = self._measurer.load_file(event)
            self._scorer_task = self._group.create_task(self._build_scorer(event, file))

    async def _build_scorer(self, event: tasks.ScoringStarted, file: MeasurementFile) -> None:
        (adapter, _), challenge, tokens, data = await asyncio.gather(
            self._call_once(self._fetch_model),
            self.fetch_challenge(),
            self._call_once(self._fetch_batch, event.batch, 0),
            self.downloads.fetch_blob(event.gradient, is_relayed=True),
        )
        gradient = decode_mean(self.spec, data)
        self._measurer.set_meter(await asyncio.to_thread(GainMeter, self.spec, challenge, gradient))
        create_scorer = functools.partial(
            UpdateScorer,
            adapter=adapter,
            challenge=challenge,
            batch_tokens=tokens,
            gradient=gradient,
        )
        await self._measurer.set_scorer(create_scorer, file)

    def _cancel_task(self, task_id: int) -> None:
        if task_id not in self._tasks:
            return
        task, coroutine_task = self._tasks.pop(task_id)
        if isinstance(task, tasks.ScoreTask):
            self._measurer.cancel_updates(task.update_indexes)
        elif isinstance(task, tasks.AuditTask):
            self._auditor.cancel_replay(task)
        coroutine_task.cancel()


class _RoundFinishedError(Exception):
    """Cancels every task of the round's task group."""


def _encode_upload(values: SumValues) -> tuple[bytes, Digest]:
    data = encode_sum(values)
    return data, compute_digest(data)


async def _log_refusal(task_id: int, submission: Awaitable[object]) -> None:
    try:
        await submission
    except RefusedError as error:
        if error.code not in OBSOLETE_ANSWER_CODES:
            _logger.warning("the answer to task %d was refused: %s", task_id, error)
