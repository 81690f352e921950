"""Computes the answer to a sum task."""

import asyncio
from collections import defaultdict
from typing import Any

import numpy as np
from numpy.typing import NDArray

from hearthline.protocol.arithmetic.merge import compute_weighted_sum
from hearthline.protocol.arithmetic.tensors import decode_sum, decode_update
from hearthline.protocol.committees.tasks import SumInput, SumTask
from hearthline.protocol.genesis import ModelSpec
from hearthline.validator.downloads import Downloads

SumValues = NDArray[np.signedinteger[Any]]


async def compute_sum(spec: ModelSpec, downloads: Downloads, task: SumTask) -> SumValues:
    """Return the weighted sum of the inputs of `task`."""
    inputs = await asyncio.gather(*(_fetch_input(spec, downloads, item) for item in task.inputs))
    return await asyncio.to_thread(_add_inputs, task, inputs)


async def _fetch_input(spec: ModelSpec, downloads: Downloads, item: SumInput) -> SumValues:
    if item.sequence_count is not None:
        return decode_update(spec, item.sequence_count, await downloads.fetch_update(item.blob))[0]
    if item.part is None:
        return decode_sum(item.value_count, await downloads.fetch_blob(item.blob))
    data = await downloads.fetch_part(item.blob, item.part)
    return np.frombuffer(data, f"<i{len(data) // item.value_count}")


def _add_inputs(task: SumTask, inputs: list[SumValues]) -> SumValues:
    terms_by_range: dict[tuple[int, int], list[tuple[SumValues, int]]] = defaultdict(list)
    for item, values in zip(task.inputs, inputs, strict=True):
        terms_by_range[item.start - task.start, item.value_count].append((values, item.weight))
    total = compute_weighted_sum(task.value_count, terms_by_range.pop((0, task.value_count), []))
    for (offset, count), terms in terms_by_range.items():
        total[offset : offset + count] += compute_weighted_sum(count, terms)
    return total
