"""A validator's sums over files, byte ranges and coordinate ranges."""

import asyncio
from types import SimpleNamespace

import numpy as np
from msgspec.structs import replace

from devtools.simulation import world
from hearthline.protocol.arithmetic.merge_kernels import WeightedSum
from hearthline.protocol.arithmetic.tensors import encode_sum, encode_update
from hearthline.protocol.committees.entries import SumPart
from hearthline.protocol.committees.tasks import SumInput, SumTask
from hearthline.protocol.crypto import compute_digest
from hearthline.protocol.genesis import BlobRef, TensorSpec
from hearthline.validator.sums import SumComputer

SPEC = replace(world.SPEC, layout=(TensorSpec("adapter", (10,)),))


async def test_leaves_and_ranges_give_the_exact_weighted_sum():
    files = {}

    def store_file(data):
        files[compute_digest(data)] = data
        return BlobRef(compute_digest(data), len(data))

    async def fetch_file(blob, part=None):
        data = files[blob.digest]
        return data[part.offset : part.offset + part.size] if part else data

    async def run_task(inputs, start=0, count=10):
        downloads = SimpleNamespace(fetch_blob=fetch_file, fetch_part=fetch_file)
        async with asyncio.TaskGroup() as group:
            sums = SumComputer(SPEC, downloads, group)
            return await sums.compute_sum(SumTask(0, tuple(inputs), start, count, 0, 0))

    updates = np.random.default_rng(0).integers(-32768, 32768, (2, 10), np.int16)
    leaves = []  # with the bytes per value: the first sum fits int16
    for values, weight, item_size in zip(updates, (1, 1023), (2, 4), strict=True):
        blob = store_file(encode_update(SPEC, values, np.zeros(1, np.int32)))
        total = await run_task([SumInput(blob, 0, 10, weight, sequence_count=1)])
        leaves.append((store_file(encode_sum(total)), item_size))
    total = []
    for start, count in ((0, 6), (6, 4)):
        parts = [
            SumInput(
                blob, start, count, part=SumPart(blob.size - (10 - start) * size, count * size, "")
            )
            for blob, size in leaves
        ]
        total += (await run_task(parts, start, count)).tolist()
    assert total == ([1, 1023] @ updates.astype(int)).tolist()


async def test_announced_inputs_are_downloaded_once_unless_their_holder_changes():
    fetched = []

    async def fetch_blob(blob):
        fetched.append(blob)
        if blob.holders == ("dead",):
            await asyncio.Event().wait()
        return encode_sum(np.full(10, int(blob.digest)))

    kept, lost, omitted, replacement = (
        SumInput(BlobRef(digest, 0, (holder,)), 0, 10)
        for digest, holder in (("1", "live"), ("2", "dead"), ("4", "dead"), ("2", "live"))
    )
    async with asyncio.TaskGroup() as group:
        sums = SumComputer(SPEC, SimpleNamespace(fetch_blob=fetch_blob), group)
        for item in (kept, lost, omitted):
            sums.prefetch_input(0, item)
        await asyncio.sleep(0)
        total = await sums.compute_sum(SumTask(0, (kept, kept, replacement), 0, 10, 0, 0))
    assert total.tolist() == [4] * 10
    assert fetched == [item.blob for item in (kept, lost, omitted, replacement)]


async def test_only_the_last_input_is_added_after_its_download(monkeypatch):
    loop, is_first_added = asyncio.get_running_loop(), asyncio.Event()
    add_terms = WeightedSum.add_terms

    def record_terms(total, terms):
        add_terms(total, terms)
        loop.call_soon_threadsafe(is_first_added.set)

    async def fetch_blob(blob):
        if blob.digest == "2":
            await asyncio.wait_for(is_first_added.wait(), 60)
        return encode_sum(np.arange(10) * int(blob.digest))

    monkeypatch.setattr(WeightedSum, "add_terms", record_terms)
    monkeypatch.setattr("hearthline.protocol.arithmetic.merge_kernels._BLOCK_LENGTH", 4)
    inputs = tuple(SumInput(BlobRef(digest, 0), 0, 10, weight=5) for digest in "21")
    async with asyncio.TaskGroup() as group:
        sums = SumComputer(SPEC, SimpleNamespace(fetch_blob=fetch_blob), group)
        total = await sums.compute_sum(SumTask(0, inputs, 0, 10, 0, 0))
    assert total.tolist() == list(range(0, 150, 15))


async def test_updates_beyond_the_memory_limit_are_read_during_their_sum(monkeypatch):
    fetched = []

    async def fetch_blob(blob):
        fetched.append(blob.digest)
        return encode_update(SPEC, np.full(10, int(blob.digest), np.int16), np.zeros(1, np.int32))

    monkeypatch.setattr("hearthline.validator.sums.MAX_HELD_SIZE", 3 * 20)
    inputs = tuple(SumInput(BlobRef(str(index), 0), 0, 10, -2, 1) for index in range(20))
    async with asyncio.TaskGroup() as group:
        sums = SumComputer(SPEC, SimpleNamespace(fetch_blob=fetch_blob), group)
        for item in inputs:
            sums.prefetch_input(0, item)
        await asyncio.sleep(0)
        assert fetched == ["0", "1", "2"]
        total = await sums.compute_sum(SumTask(0, inputs, 0, 10, 0, 0))
    assert total.tolist() == [-380] * 10 and len(fetched) == 20
