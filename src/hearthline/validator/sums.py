"""Computes the answers to sum tasks, and downloads their inputs as soon as they are announced."""

import asyncio
from collections import defaultdict
from typing import Any

import numpy as np
from numpy.typing import NDArray

from hearthline.client.storage import JOIN_NODE_COUNT, StorageClient
from hearthline.protocol.arithmetic.merge_kernels import WeightedSum
from hearthline.protocol.arithmetic.tensors import decode_sum, decode_update
from hearthline.protocol.committees.tasks import SumInput, SumTask, UploadTask
from hearthline.protocol.crypto import Digest
from hearthline.protocol.genesis import ModelSpec
from hearthline.validator.downloads import Downloads

SumValues = NDArray[np.signedinteger[Any]]

MAX_UPDATE_DOWNLOADS = 6  # enough to fill a link, also from other sites
MAX_HELD_SIZE = 3 * 2**29  # bytes of prefetched updates; further ones are read during their sum


def list_sum_nodes(
    storage: StorageClient, spec: ModelSpec, round_number: int, task: UploadTask
) -> list[str]:
    """Return the storage nodes of which the nearest should get the answer to `task`."""
    if not isinstance(task, SumTask):
        return []
    is_whole = task.value_count == spec.value_count and not task.part_length
    if task.part_length or not (is_whole or task.reissue_number):
        names = storage.placement.select_by_index(task.sum_index)
        lagging_names = set(names).intersection(storage.lagging_names)
        is_lagging = any(storage.placement.sites[name] == storage.site for name in lagging_names)
        return [] if is_lagging else names  # any near node is better than a distant one
    names = storage.rank_join_nodes(spec, round_number)[:JOIN_NODE_COUNT]
    if task.reissue_number and names:  # they may not reach each other, so each in turn gets all
        return [names[(task.reissue_number - 1) % len(names)]]
    return names


class SumComputer:
    """Holds the inputs of each sum task from their announcement until the task ends."""

    def __init__(self, spec: ModelSpec, downloads: Downloads, group: asyncio.TaskGroup) -> None:
        self._spec = spec
        self._downloads = downloads
        self._group = group
        self._update_slots = asyncio.Semaphore(MAX_UPDATE_DOWNLOADS)
        self._fetches: dict[int, dict[Digest, tuple[SumInput, asyncio.Task[SumValues]]]]
        self._fetches = defaultdict(dict)  # by task ID
        self._held_size = 0  # of the inputs in `_fetches`

    def prefetch_input(self, task_id: int, item: SumInput) -> None:
        """Download `item` for task `task_id`, unless it is an update and the memory is full."""
        is_known = item.blob.digest in self._fetches[task_id]
        if is_known or item.sequence_count is None or self._held_size < MAX_HELD_SIZE:
            self._start_fetch(task_id, item)

    def release_inputs(self, task_id: int) -> None:
        """Stop the downloads for task `task_id`, and free their memory."""
        for digest in list(self._fetches[task_id]):
            self._drop_fetch(task_id, digest)
        del self._fetches[task_id]

    async def compute_sum(self, task: SumTask) -> SumValues:
        """Return the weighted sum of the inputs of `task`, which are added as they arrive."""
        items: dict[Digest, list[SumInput]] = defaultdict(list)
        for item in task.inputs:
            items[item.blob.digest].append(item)
        fetches = self._fetches[task.task_id]
        for digest in fetches.keys() - items.keys():
            self._drop_fetch(task.task_id, digest)
        for first, *_ in items.values():
            self.prefetch_input(task.task_id, first)
        total, deferred = WeightedSum(task.value_count), list(items.keys() - fetches.keys())
        pending = {fetch: digest for digest, (_, fetch) in fetches.items()}
        is_full = bool(deferred)
        while pending or deferred:
            while deferred and len(pending) < MAX_UPDATE_DOWNLOADS:
                digest = deferred.pop()
                pending[self._start_fetch(task.task_id, items[digest][0])] = digest
            done, _ = await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
            arrived = {pending.pop(fetch): fetch.result() for fetch in done}
            terms = [(arrived[key], item.weight) for key in arrived for item in items[key]]
            await asyncio.to_thread(total.add_terms, terms)
            for digest in arrived if is_full else ():
                self._drop_fetch(task.task_id, digest)
        return total.get_values()

    def _drop_fetch(self, task_id: int, digest: Digest) -> None:
        if entry := self._fetches[task_id].pop(digest, None):
            self._held_size -= 2 * entry[0].value_count
            entry[1].cancel()

    def _start_fetch(self, task_id: int, item: SumInput) -> asyncio.Task[SumValues]:
        """Return the download of `item`. An unfinished one restarts if `item` has other holders."""
        fetches = self._fetches[task_id]
        if item.blob.digest in fetches:
            previous, fetch = fetches[item.blob.digest]
            if previous.blob == item.blob or fetch.done():
                return fetch
            self._drop_fetch(task_id, item.blob.digest)
        self._held_size += 2 * item.value_count
        fetch = self._group.create_task(self._fetch_input(item))
        fetches[item.blob.digest] = (item, fetch)
        return fetch

    async def _fetch_input(self, item: SumInput) -> SumValues:
        downloads = self._downloads
        if item.sequence_count is not None:
            async with self._update_slots:
                data = await downloads.fetch_blob(item.blob)
            arguments = (self._spec, item.sequence_count, data)
            return (await asyncio.to_thread(decode_update, *arguments))[0]
        if item.part is None:
            return decode_sum(item.value_count, await downloads.fetch_blob(item.blob))
        data = await downloads.fetch_part(item.blob, item.part)
        return np.frombuffer(data, f"<i{len(data) // item.value_count}")
