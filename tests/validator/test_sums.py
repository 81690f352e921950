"""A validator's sums over files, byte ranges and coordinate ranges."""

from types import SimpleNamespace

import numpy as np
from msgspec.structs import replace

from devtools.simulation import world
from hearthline.protocol.arithmetic.tensors import encode_sum, encode_update
from hearthline.protocol.committees.entries import SumPart
from hearthline.protocol.committees.tasks import SumInput, SumTask
from hearthline.protocol.crypto import compute_digest
from hearthline.protocol.genesis import BlobRef, TensorSpec
from hearthline.validator.sums import compute_sum

SPEC = replace(world.SPEC, layout=(TensorSpec("adapter", (10,)),))


async def test_leaves_ranges_and_root_give_the_exact_weighted_sum():
    files = {}

    def store_file(data):
        files[compute_digest(data)] = data
        return BlobRef(compute_digest(data), len(data))

    async def fetch_file(blob, part=None):
        data = files[blob.digest]
        return data[part.offset : part.offset + part.size] if part else data

    async def run_task(inputs, start=0, count=10):
        downloads = SimpleNamespace(
            fetch_update=fetch_file, fetch_blob=fetch_file, fetch_part=fetch_file
        )
        return await compute_sum(SPEC, downloads, SumTask(0, tuple(inputs), start, count, 0, 0))

    updates = np.random.default_rng(0).integers(-32768, 32768, (2, 10), np.int16)
    leaves = []  # with the bytes per value: the first sum fits int16
    for values, weight, item_size in zip(updates, (1, 1023), (2, 4), strict=True):
        blob = store_file(encode_update(SPEC, values, np.zeros(1, np.int32)))
        total = await run_task([SumInput(blob, 0, 10, weight, sequence_count=1)])
        leaves.append((store_file(encode_sum(total)), item_size))
    root_inputs = [SumInput(leaves[0][0], 0, 10)]
    for start, count in ((0, 6), (6, 4)):
        parts = [
            SumInput(
                blob, start, count, part=SumPart(blob.size - (10 - start) * size, count * size, "")
            )
            for blob, size in leaves
        ]
        blob = store_file(encode_sum(await run_task(parts, start, count)))
        root_inputs.append(SumInput(blob, start, count))
    assert (await run_task(root_inputs)).tolist() == ([2, 1023] @ updates.astype(int)).tolist()
