"""Computes the answers to sum tasks, and downloads their inputs as soon as they are announced."""

import asyncio
import contextlib
from collections import defaultdict
from typing import Any

import numpy as np
from numpy.typing import NDArray

from hearthline.client.storage import JOIN_NODE_COUNT, StorageClient
from hearthline.protocol.arithmetic.merge import WeightedSum
from hearthline.protocol.arithmetic.tensors import decode_sum, decode_update
from hearthline.protocol.committees.tasks import SumInput, SumTask, UploadTask
from hearthline.protocol.crypto import Digest
from hearthline.protocol.genesis import BlobRef, ModelSpec
from hearthline.validator.downloads import Downloads

SumValues = NDArray[np.signedinteger[Any]]

# Enough to fill an idle link. Previews, which the leaves wait for, use many more connections.
MAX_UPDATE_DOWNLOADS = 3
_TERMS_PER_BATCH = 8  # bounds the memory of the updates that are read from the disk


def list_sum_nodes(
    storage: StorageClient, spec: ModelSpec, round_number: int, task: UploadTask
) -> list[str]:
    """Return the storage nodes of which the nearest should get the answer to `task`."""
    if not isinstance(task, SumTask):
        return []
    if task.part_length:  # the range sums wait for the node with the most such sums
        return storage.placement.select_by_index(task.sum_index)
    names = storage.rank_join_nodes(spec, round_number)[:JOIN_NODE_COUNT]
    if task.reissue_number and names:  # they may not reach each other, so each in turn gets all
        return [names[(task.reissue_number - 1) % len(names)]]
    return names


class SumComputer:
    """Holds the inputs of each sum task from their announcement until the task ends."""

    def __init__(
        self, spec: ModelSpec, downloads: Downloads, group: asyncio.TaskGroup, *, has_previews: bool
    ) -> None:
        self._spec = spec
        self._downloads = downloads
        self._group = group
        self._update_slots = asyncio.Semaphore(MAX_UPDATE_DOWNLOADS) if has_previews else None
        self._fetches: dict[int, dict[Digest, tuple[BlobRef, asyncio.Task[SumValues | None]]]]
        self._fetches = defaultdict(dict)  # by task ID

    def prefetch_input(self, task_id: int, item: SumInput) -> asyncio.Task[SumValues | None]:
        """Return the download of `item`. An unfinished one restarts if `item` has other holders."""
        fetches = self._fetches[task_id]
        if item.blob.digest in fetches:
            blob, fetch = fetches[item.blob.digest]
            if blob == item.blob or fetch.done():
                return fetch
            fetch.cancel()
        fetch = self._group.create_task(self._fetch_input(item))
        fetches[item.blob.digest] = (item.blob, fetch)
        return fetch

    def release_inputs(self, task_id: int) -> None:
        """Stop the downloads for task `task_id`, and free their memory."""
        for _, fetch in self._fetches.pop(task_id, {}).values():
            fetch.cancel()

    async def compute_sum(self, task: SumTask) -> SumValues:
        """Return the weighted sum of the inputs of `task`, which are added as they arrive."""
        items, fetches = {item.blob.digest: item for item in task.inputs}, self._fetches
        for digest in fetches[task.task_id].keys() - items.keys():
            fetches[task.task_id].pop(digest)[1].cancel()
        values = {digest: self.prefetch_input(task.task_id, item) for digest, item in items.items()}
        total, pending = WeightedSum(task.value_count), set(values.values())
        while pending:
            done, pending = await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
            arrived = [item for item in task.inputs if values[item.blob.digest] in done]
            for start in range(0, len(arrived), _TERMS_PER_BATCH):
                terms = [
                    (await self._read_input(item, values[item.blob.digest].result()), item.weight)
                    for item in arrived[start : start + _TERMS_PER_BATCH]
                ]
                await asyncio.to_thread(total.add_terms, terms)
        return total.compute_values()

    async def _read_input(self, item: SumInput, fetched: SumValues | None) -> SumValues:
        if fetched is not None:
            return fetched
        assert item.sequence_count is not None
        data = await self._downloads.fetch_update(item.blob)
        return decode_update(self._spec, item.sequence_count, data)[0]

    async def _fetch_input(self, item: SumInput) -> SumValues | None:
        """Return the values of a sum. An update stays in the buffers, whose memory is bounded."""
        downloads = self._downloads
        if item.sequence_count is not None:
            async with self._update_slots or contextlib.nullcontext():
                await downloads.fetch_update(item.blob)
            return None
        if item.part is None:
            return decode_sum(item.value_count, await downloads.fetch_blob(item.blob))
        data = await downloads.fetch_part(item.blob, item.part)
        return np.frombuffer(data, f"<i{len(data) // item.value_count}")
