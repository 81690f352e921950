"""Measures and checks updates as they are revealed. A restart repeats no model pass."""

import asyncio
from collections.abc import Iterable, Sequence
from pathlib import Path

import msgspec
import numpy as np

from hearthline.model.gains import GainMeter
from hearthline.model.scorer import CheckInputs, ScoringRequest, UpdateScorer
from hearthline.protocol.arithmetic.preview_codec import derive_measured_file
from hearthline.protocol.arithmetic.previews import PreviewFormat, choose_preview_format
from hearthline.protocol.arithmetic.tensors import Buffer
from hearthline.protocol.committees.costs import MAX_UPDATES_PER_PASS
from hearthline.protocol.committees.tasks import ScoringStarted, UpdateRevealed
from hearthline.protocol.committees.votes import Row
from hearthline.protocol.crypto import Digest, hash_tagged
from hearthline.protocol.records import RoundOpening
from hearthline.protocol.scoring.measurements import Measurement, RowCheck
from hearthline.protocol.shards import Shard
from hearthline.validator.context import ValidatorContext
from hearthline.validator.downloads import Downloads
from hearthline.validator.executors import ScorerFactory
from hearthline.validator.row_checks import RowChecks
from hearthline.validator.threads import JobPriority
from hearthline.validator.usage import append_line

# A larger file takes longer to measure than to hand to a thread.
_MAX_INLINE_SIZE = 2**18


class _SavedRow(msgspec.Struct, frozen=True):
    """One line of the measurement file. `checksum` also covers the inputs of the measurement."""

    key: Digest
    row: Row
    checksum: Digest


class MeasurementFile:
    """The rows under one pooled gradient. A damaged line is skipped and measured again."""

    def __init__(self, path: Path, inputs_digest: Digest) -> None:
        self._path = path
        self._inputs_digest = inputs_digest

    def load_rows(self) -> dict[Digest, Row]:
        """Return the valid rows by key, and drop all other lines."""
        self._path.touch()
        rows: dict[Digest, Row] = {}
        for line in self._path.read_bytes().splitlines():
            try:
                saved = msgspec.json.decode(line, type=_SavedRow)
            except (msgspec.DecodeError, UnicodeDecodeError):
                continue
            if saved == self._build_line(saved.key, saved.row):
                rows[saved.key] = saved.row
        self._path.write_bytes(b"")
        for key, row in rows.items():
            self.append_row(key, row)
        return rows

    def append_row(self, key: Digest, row: Row) -> None:
        """Append `row`. It can be recomputed, so the file is not fsynced."""
        append_line(self._path, self._build_line(key, row))

    def _build_line(self, key: Digest, row: Row) -> _SavedRow:
        return _SavedRow(key, row, hash_tagged("saved-row", self._inputs_digest, key, row))


class Measurer:
    """A pipeline from revealed updates, through downloads, to the model.

    It serves one pooled gradient. Downloads start before that gradient exists. Updates wait to
    share a pass until they fill it, or until a report needs one of them.
    """

    def __init__(
        self,
        context: ValidatorContext,
        opening: RoundOpening,
        downloads: Downloads,
        row_checks: RowChecks,
        group: asyncio.TaskGroup,
    ) -> None:
        self._context = context
        self._opening = opening
        self._downloads = downloads
        self._row_checks = row_checks
        self._group = group
        self._scorer: asyncio.Future[tuple[ScorerFactory, MeasurementFile]] = asyncio.Future()
        self._meter: asyncio.Future[GainMeter] = asyncio.Future()
        self._batch_size = 1
        self._saved_rows: dict[Digest, Row] = {}
        self._rows: dict[int, asyncio.Task[Row]] = {}  # by update index
        self._rows_by_file: dict[tuple[Shard, Digest], Row] = {}
        self._queue: dict[int, tuple[ScoringRequest, asyncio.Future[Row]]] = {}  # ready for a pass
        self._requested_indexes: set[int] = set()
        # Bounds the memory of the gradients that are computed on arrival.
        batch_count = len(context.threads.executors) + 2
        self._request_slots = asyncio.Semaphore(batch_count * MAX_UPDATES_PER_PASS)

    @property
    def has_scorer(self) -> bool:
        """Whether `set_scorer` has finished."""
        return self._scorer.done()

    def load_file(self, scoring: ScoringStarted) -> MeasurementFile:
        """Load the rows that an earlier process measured with the inputs of `scoring`."""
        inputs_digest = hash_tagged(
            "saved-inputs", self._opening, scoring.gradient.digest, scoring.batch
        )
        file = MeasurementFile(self._context.directory / "measurements.jsonl", inputs_digest)
        self._saved_rows = file.load_rows()
        return file

    def set_meter(self, meter: GainMeter) -> None:
        """Start measuring the updates that are not screened."""
        if not self._meter.done():
            self._meter.set_result(meter)

    async def set_scorer(self, create_scorer: ScorerFactory, file: MeasurementFile) -> None:
        """Build the scorer in every executor, start measuring, and save the rows in `file`."""
        jobs = [
            executor.call_with_scorer(create_scorer, UpdateScorer.get_batch_size)
            for executor in self._context.threads.executors
        ]
        self._batch_size = min(await asyncio.gather(*jobs))
        self._scorer.set_result((create_scorer, file))

    def add_update(self, update: UpdateRevealed) -> "asyncio.Task[Row]":
        """Return the task that yields the measurement and the row check of `update`."""
        if update.update_index not in self._rows:
            self._row_checks.skip_precomputation(update)
            self._rows[update.update_index] = self._group.create_task(self._score_update(update))
        return self._rows[update.update_index]

    def cancel_updates(self, update_indexes: Iterable[int]) -> None:
        """Stop the unfinished work on updates that no task needs any more."""
        for index in update_indexes:
            if index in self._rows and self._rows[index].cancel():
                del self._rows[index]
                self._queue.pop(index, None)

    async def score_updates(self, updates: Sequence[UpdateRevealed]) -> list[Row]:
        """Return the measurement and the row check of each of `updates`."""
        self._requested_indexes.update(update.update_index for update in updates)
        if self._downloads.batches:
            self._downloads.batches.flush_batches()
        self._group.create_task(self._score_batches())
        return await asyncio.gather(*map(self.add_update, updates))

    async def measure_update(self, update: UpdateRevealed) -> Row:
        """Return the measurement of `update`, ahead of the backlog."""
        if row := self._rows_by_file.get((update.shard, update.measured_blob.digest)):
            return row[: len(Measurement._fields)]
        data = await self._fetch_file(update, is_high_priority=True)
        if not update.is_screened:
            return await self._measure_gain(update, data)
        requests = [self._build_request(update, data)]
        create_scorer, _ = await asyncio.shield(self._scorer)
        async with self._context.threads.reserve_executor(JobPriority.VOTE) as executor:
            rows = await executor.call_with_scorer(
                create_scorer, UpdateScorer.score_updates, requests
            )
        return rows[0][0]

    async def check_rows(self, update: UpdateRevealed) -> Row:
        """Return the row check of `update`, behind the backlog."""
        create_scorer, _ = await asyncio.shield(self._scorer)
        request = await self._prepare_request(update, JobPriority.REPEAT)
        async with self._context.threads.reserve_executor(JobPriority.REPEAT) as executor:
            return await executor.call_with_scorer(
                create_scorer, UpdateScorer.check_update, request
            )

    def _get_format(self, update: UpdateRevealed) -> PreviewFormat | None:
        if update.preview is None:
            return None
        arguments = (self._opening.parameters, self._context.job.model.value_count)
        return choose_preview_format(*arguments, is_screened=update.is_screened)

    def _build_request(
        self, update: UpdateRevealed, data: Buffer, check: CheckInputs | None = None
    ) -> ScoringRequest:
        array, preview_format = np.frombuffer(data, np.uint8), self._get_format(update)
        return ScoringRequest(update.shard, array, check, preview_format=preview_format)

    async def _fetch_file(self, update: UpdateRevealed, is_high_priority: bool = False) -> Buffer:
        context = self._context

        async def compute_preview() -> Buffer:
            seed = (await context.coordinator.get_challenge(self._opening.round_number)).seed
            data = await self._downloads.fetch_blob(update.blob)
            inputs = (self._get_format(update), context.job.model, update.shard.sequence_count)
            return await asyncio.to_thread(derive_measured_file, seed, *inputs, data)

        return await self._downloads.fetch_update(
            update.measured_blob,
            is_high_priority=is_high_priority,
            compute_preview=compute_preview if update.preview else None,
        )

    async def _prepare_request(
        self, update: UpdateRevealed, priority: JobPriority
    ) -> ScoringRequest:
        data = await self._fetch_file(update, priority is not JobPriority.REPEAT)
        check = await self._row_checks.prepare_check(
            update, data, priority, self._get_format(update)
        )
        return self._build_request(update, data, check)

    async def _measure_gain(self, update: UpdateRevealed, data: Buffer) -> Measurement:
        meter = await asyncio.shield(self._meter)
        arguments = (update.shard.sequence_count, data, self._get_format(update))
        if len(data) <= _MAX_INLINE_SIZE:
            return meter.measure_file(*arguments).measurement
        return (await asyncio.to_thread(meter.measure_file, *arguments)).measurement

    async def _score_update(self, update: UpdateRevealed) -> Row:
        if update.preview is None:
            is_urgent = update.update_index in self._requested_indexes
            await self._downloads.prefetch_in_batch(update.blob, is_urgent=is_urgent)
        if update.is_screened:
            return await self._screen_update(update)
        if not self._meter.done():  # until then, only the bounded buffers may hold the file
            await self._fetch_file(update)
            await asyncio.shield(self._meter)
        data = await self._fetch_file(update)
        self._downloads.release_update(update.measured_blob)
        row = (*await self._measure_gain(update, data), *RowCheck())
        self._rows_by_file[update.shard, update.measured_blob.digest] = row
        return row

    async def _screen_update(self, update: UpdateRevealed) -> Row:
        key = hash_tagged(
            "saved-update", update.shard, update.measured_blob.digest, update.check_seed
        )
        if key not in self._saved_rows:
            with self._context.threads.pause_replays():
                await self._fetch_file(update)
        _, file = await asyncio.shield(self._scorer)
        if key in self._saved_rows:
            return self._saved_rows[key]
        async with self._request_slots:
            request = await self._prepare_request(update, JobPriority.ARRIVAL)
            result: asyncio.Future[Row] = asyncio.Future()
            self._queue[update.update_index] = request, result
            self._group.create_task(self._score_batches())
            row = await result
        self._rows_by_file[update.shard, update.measured_blob.digest] = row
        self._downloads.retire_update(update.measured_blob)
        file.append_row(key, row)
        return row

    def _is_batch_due(self) -> bool:
        is_requested = not self._requested_indexes.isdisjoint(self._queue)
        return is_requested or len(self._queue) >= self._batch_size

    async def _score_batches(self) -> None:
        """Score the oldest queued updates, which are chosen only when an executor is free."""
        while self._is_batch_due():
            async with self._context.threads.reserve_executor(JobPriority.SLICE) as executor:
                if not self._is_batch_due():
                    return
                batch = [self._queue.pop(index) for index in list(self._queue)[: self._batch_size]]
                create_scorer, requests = self._scorer.result()[0], [item[0] for item in batch]
                rows = await executor.call_with_scorer(
                    create_scorer, UpdateScorer.score_updates, requests
                )
            for (_, result), (measurement, row_check) in zip(batch, rows, strict=True):
                if not result.done():
                    result.set_result((*measurement, *row_check))
