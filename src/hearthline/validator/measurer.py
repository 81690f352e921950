"""Measures and checks updates as they are revealed, at most once across restarts."""

import asyncio
from collections.abc import Iterable
from pathlib import Path

import msgspec
import numpy as np

from hearthline.model.scorer import RoundScorer
from hearthline.protocol.arithmetic.tensors import Buffer
from hearthline.protocol.committees.tasks import ScoringStarted, UpdateRevealed
from hearthline.protocol.committees.votes import Row
from hearthline.protocol.crypto import Digest, hash_tagged
from hearthline.protocol.records import RoundOpening
from hearthline.protocol.tokens import Tokens
from hearthline.validator.context import ValidatorContext
from hearthline.validator.downloads import Downloads
from hearthline.validator.processes import score_in_child, score_update
from hearthline.validator.usage import append_line

MAX_PREPARED_COUNT = 16  # updates whose training rows are being fetched, or wait for the model
MAX_QUEUED_COUNT = 2  # per thread or process: it never idles, and other tasks wait for only these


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
    """A pipeline from revealed updates, through downloads, to the model thread.

    It serves one pooled gradient. Downloads start before that gradient exists.
    """

    def __init__(
        self,
        context: ValidatorContext,
        opening: RoundOpening,
        downloads: Downloads,
        group: asyncio.TaskGroup,
    ) -> None:
        self._context = context
        self._opening = opening
        self._downloads = downloads
        self._group = group
        self._scorer: asyncio.Future[tuple[RoundScorer, MeasurementFile]] = asyncio.Future()
        self._saved_rows: dict[Digest, Row] = {}
        self._rows: dict[int, asyncio.Task[Row]] = {}  # by update index
        queued_count = MAX_QUEUED_COUNT * (len(context.threads.processes or ()) or 1)
        self._preparation_slots = asyncio.Semaphore(MAX_PREPARED_COUNT + queued_count)
        self._model_slots = asyncio.Semaphore(queued_count)

    @property
    def has_scorer(self) -> bool:
        """Whether `set_scorer` has been called."""
        return self._scorer.done()

    def load_file(self, scoring: ScoringStarted) -> MeasurementFile:
        """Load the rows that an earlier process measured with the inputs of `scoring`."""
        inputs_digest = hash_tagged(
            "saved-inputs", self._opening, scoring.gradient.digest, scoring.batch
        )
        file = MeasurementFile(self._context.directory / "measurements.jsonl", inputs_digest)
        self._saved_rows = file.load_rows()
        return file

    def set_scorer(self, scorer: RoundScorer, file: MeasurementFile) -> None:
        """Start measuring with `scorer`, and save the rows in `file`."""
        self._scorer.set_result((scorer, file))

    def add_update(self, update: UpdateRevealed) -> "asyncio.Task[Row]":
        """Return the task that yields the measurement and the row check of `update`."""
        if update.update_index not in self._rows:
            self._rows[update.update_index] = self._group.create_task(self._score_update(update))
        return self._rows[update.update_index]

    def cancel_updates(self, update_indexes: Iterable[int]) -> None:
        """Stop the unfinished work on updates that no task needs any more."""
        for index in update_indexes:
            if index in self._rows and self._rows[index].cancel():
                del self._rows[index]

    async def measure_update(self, update: UpdateRevealed) -> Row:
        """Return the measurement of `update`, ahead of the backlog."""
        data = await self._downloads.fetch_update(update.measured_blob, is_high_priority=True)
        scorer, _ = await asyncio.shield(self._scorer)
        return await self._context.threads.run_task(scorer.measure_update, update.shard, data)

    async def check_rows(self, update: UpdateRevealed) -> Row:
        """Return the row check of `update`, ahead of the backlog."""
        scorer, _ = await asyncio.shield(self._scorer)
        data, _ = await self._fetch_inputs(scorer, update)
        arguments = (update.shard, data, update.check_seed)
        return await self._context.threads.run_task(scorer.check_rows, *arguments)

    async def _fetch_inputs(
        self, scorer: RoundScorer, update: UpdateRevealed
    ) -> tuple[Buffer, Tokens]:
        """Return the update file and its checked rows, which the model thread finds cached."""
        data = await self._downloads.fetch_update(update.measured_blob, is_high_priority=True)
        indexes = await asyncio.to_thread(scorer.select_rows, update.shard, data, update.check_seed)
        if indexes:
            return data, await self._context.assets.fetch_rows(self._opening.data, indexes)
        return data, np.empty((0, 0), np.int32)

    async def _score_update(self, update: UpdateRevealed) -> Row:
        shard, seed = update.shard, update.check_seed
        key = hash_tagged("saved-update", shard, update.measured_blob.digest, seed)
        if key not in self._saved_rows:
            await self._downloads.fetch_update(update.measured_blob)
        scorer, file = await asyncio.shield(self._scorer)
        if key in self._saved_rows:
            return self._saved_rows[key]
        threads = self._context.threads
        async with self._preparation_slots:
            data, rows = await self._fetch_inputs(scorer, update)
            async with self._model_slots:
                if threads.processes:
                    row = await threads.run_job(score_in_child, update, bytes(data), rows)
                else:
                    row = await threads.run_task(score_update, scorer, update, data)
        file.append_row(key, row)
        return row
