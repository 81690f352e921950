"""Measures updates as they are revealed, in batches, and at most once across restarts."""

import asyncio
from collections.abc import Iterable
from pathlib import Path
from typing import Literal

import msgspec

from hearthline.model.scorer import RoundScorer
from hearthline.protocol.arithmetic.tensors import Buffer
from hearthline.protocol.committees.tasks import UpdateRevealed
from hearthline.protocol.crypto import Digest, PublicKey, hash_tagged
from hearthline.protocol.scoring.measurements import Measurement
from hearthline.validator.context import ValidatorContext
from hearthline.validator.downloads import Downloads
from hearthline.validator.usage import append_line

MAX_BATCH_SIZE = 3


class _SavedBatch(msgspec.Struct, frozen=True):
    """One line of the measurement file. `checksum` also covers the round's identity."""

    measurements: dict[int, Measurement]
    checksum: Digest
    format_version: Literal[1] = 1


class MeasurementFile:
    """One round's measurements on disk. A damaged line is skipped and measured again."""

    def __init__(self, path: Path, seed_digest: Digest) -> None:
        self._path = path
        self._seed_digest = seed_digest

    def load_measurements(self) -> dict[int, Measurement]:
        """Return this round's measurements by update index, and drop all other lines."""
        self._path.touch()
        measurements: dict[int, Measurement] = {}
        for line in self._path.read_bytes().splitlines():
            try:
                batch = msgspec.json.decode(line, type=_SavedBatch)
            except (msgspec.DecodeError, UnicodeDecodeError):
                continue
            if batch.checksum == self._compute_checksum(batch.measurements):
                measurements |= batch.measurements
        self._path.unlink()
        self.append_measurements(measurements)
        return measurements

    def append_measurements(self, measurements: dict[int, Measurement]) -> None:
        """Append `measurements`. They can be recomputed, so the file is not fsynced."""
        batch = _SavedBatch(measurements, self._compute_checksum(measurements))
        append_line(self._path, batch)

    def _compute_checksum(self, measurements: dict[int, Measurement]) -> Digest:
        return hash_tagged("saved-measurements", self._seed_digest, measurements)


class Measurer:
    """A pipeline from revealed updates, through downloads, to the model thread."""

    def __init__(
        self, context: ValidatorContext, downloads: Downloads, seed_digest: Digest
    ) -> None:
        self._context = context
        self._downloads = downloads
        self._file = MeasurementFile(context.directory / "measurements.jsonl", seed_digest)
        self._measurements = self._file.load_measurements()
        self._measured = asyncio.Condition()
        self._downloads_by_index: dict[int, asyncio.Task[None]] = {}
        self._downloaded: dict[int, tuple[PublicKey, int, int, Buffer]] = {}
        self._unprepared_leaves: list[tuple[tuple[PublicKey, int, int], ...]] = []
        self._urgent_indexes: set[int] = set()
        self._has_work = asyncio.Event()

    def add_leaf(self, commitments: tuple[tuple[PublicKey, int, int], ...]) -> None:
        """Queue the shard challenges of a leaf, which need no update."""
        self._unprepared_leaves.append(commitments)
        self._has_work.set()

    def add_update(self, update: UpdateRevealed, group: asyncio.TaskGroup) -> None:
        """Download and measure `update`, unless that has been started already."""
        index = update.update_index
        if index not in self._measurements and index not in self._downloads_by_index:
            self._downloads_by_index[index] = group.create_task(self._download_update(update))

    def prioritize_update(self, update_index: int) -> None:
        """Download and measure one update ahead of the backlog."""
        self._urgent_indexes.add(update_index)

    def cancel_updates(self, update_indexes: Iterable[int]) -> None:
        """Stop work on updates that no task needs any more."""
        for index in update_indexes:
            if download := self._downloads_by_index.pop(index, None):
                download.cancel()
            self._downloaded.pop(index, None)

    async def wait_for_measurements(self, update_indexes: tuple[int, ...]) -> list[Measurement]:
        """Return the measurements of updates that were passed to `add_update`."""
        required = set(update_indexes)
        async with self._measured:
            await self._measured.wait_for(lambda: self._measurements.keys() >= required)
        return [self._measurements[index] for index in update_indexes]

    async def run_scorer(self, scorer: RoundScorer) -> None:
        """Feed the model thread until cancelled."""
        while True:
            if self._unprepared_leaves:
                leaf = list(self._unprepared_leaves.pop())
                await self._context.run_model(scorer.prepare_challenges, leaf)
            elif self._downloaded:
                await self._measure_batch(scorer)
            else:
                self._has_work.clear()
                await self._has_work.wait()

    async def _download_update(self, update: UpdateRevealed) -> None:
        is_urgent = update.update_index in self._urgent_indexes
        data = await self._downloads.fetch_update(update.blob, is_urgent=is_urgent)
        shard = (update.worker, update.sequence_count, update.shard_nonce)
        self._downloaded[update.update_index] = (*shard, data)
        self._has_work.set()

    async def _measure_batch(self, scorer: RoundScorer) -> None:
        indexes = list(self._downloaded.keys() & self._urgent_indexes or self._downloaded)
        del indexes[MAX_BATCH_SIZE:]
        updates = [self._downloaded.pop(index) for index in indexes]
        results = await self._context.run_model(scorer.measure_updates, updates)
        measurements = dict(zip(indexes, results, strict=True))
        self._file.append_measurements(measurements)
        self._measurements |= measurements
        async with self._measured:
            self._measured.notify_all()
