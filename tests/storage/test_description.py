"""The checksum, sketch and preview that a node derives while it writes an update."""

import asyncio
import contextlib
import itertools
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import numpy as np
import pytest
from msgspec.structs import replace

from devtools.simulation import world
from hearthline.protocol.arithmetic.preview_codec import encode_preview
from hearthline.protocol.arithmetic.previews import PreviewFormat
from hearthline.protocol.arithmetic.sketch import compute_sketch
from hearthline.protocol.arithmetic.tensors import encode_update
from hearthline.protocol.crypto import compute_digest
from hearthline.protocol.entries import RevealEntry
from hearthline.protocol.errors import RefusedError
from hearthline.protocol.genesis import BlobRef, TensorSpec
from hearthline.protocol.messages import Reveal
from hearthline.storage import description
from hearthline.storage.context import RoundSeeds
from hearthline.storage.description import PreviewCache, UpdateDescriber
from hearthline.storage.store import BlobKind, BlobStore, Location
from tests.support.checksums import compute_checksum
from tests.support.storage_cluster import PARAMETERS

SPEC = replace(world.SPEC, layout=(TensorSpec("adapter", (2_500_001,)),))
VALUES = np.random.default_rng(0).normal(0, 400, SPEC.value_count).astype(np.int16)
ROW_GAINS = np.arange(5, dtype=np.int32)
DATA = encode_update(SPEC, VALUES, ROW_GAINS)
SCREENED, UNSCREENED = "a" * 64, "b" * 64
SEEDS = RoundSeeds("1" * 64, "2" * 64, frozenset([SCREENED]))
FORMATS = {SCREENED: PreviewFormat.ROUNDED, UNSCREENED: PreviewFormat.FOLDED}


@pytest.fixture
async def context(tmp_path, monkeypatch):
    monkeypatch.setattr(description, "MAX_SMALL_PREVIEW_SIZE", 2**18)  # a rounded one is larger
    store = BlobStore(tmp_path, tmp_path / "public", 0)
    with contextlib.closing(store.disk):
        yield SimpleNamespace(
            spec=SPEC,
            store=store,
            parameters=PARAMETERS,
            status=Mock(final_round_number=0),
            start_task=asyncio.create_task,
            wait_for_seeds=AsyncMock(return_value=SEEDS),
        )


def sign_reveal(key, data=DATA):
    return world.wrap_message(key, Reveal(1, compute_digest(data), len(data), "c" * 64, "d" * 64))


async def describe_update(context, previews, key, start, damage_file=lambda path: None):
    """Write `DATA` in uneven chunks, and describe it from the first write at or after `start`."""
    with context.store.disk.create_partial_file(len(DATA)) as file:
        describer = UpdateDescriber(context, SEEDS, sign_reveal(key), file.path)
        for offset, end in itertools.pairwise([0, 3, 1_100_001, 3_000_000, len(DATA) - 7, None]):
            if offset >= start and file.consume_chunks is None:
                await file.flush()
                damage_file(file.path)
                file.consume_chunks = describer.add_chunks
            file.append(DATA[offset:end])
            await file.drain()
            await describer.drain_preview()
        await context.store.add_file(file, Location(BlobKind.UPDATE, 1))
        return await describer.finish_description(previews)


async def read_preview(context, previews, blob):
    data = await previews.fetch_preview(blob.digest)
    return data or context.store.get_whole_file(blob.digest).read_bytes()


@pytest.mark.parametrize("start", [0, 2_000_000, len(DATA) - 7])
@pytest.mark.parametrize("key", FORMATS)
async def test_description_does_not_depend_on_when_it_begins(context, key, start):
    result = await describe_update(context, PreviewCache(context), key, start)
    expected = encode_preview(SEEDS.challenge, FORMATS[key], VALUES, ROW_GAINS)
    assert result == (
        compute_checksum(SEEDS.checksum, VALUES),
        compute_sketch(SEEDS.challenge, VALUES),
        BlobRef(compute_digest(expected), len(expected)),
    )


@pytest.mark.parametrize("size", [1000, 3_000_000], ids=["truncated", "changed"])
async def test_bytes_that_the_disk_changed_are_not_described(context, size):
    def damage_file(path):
        with path.open("r+b") as file:
            file.truncate(1000)
            file.truncate(size)

    with pytest.raises(RefusedError, match="unavailable: the node's disk corrupted"):
        await describe_update(context, PreviewCache(context), UNSCREENED, 2_000_000, damage_file)


@pytest.mark.parametrize("key", FORMATS)
async def test_lost_preview_is_derived_again_until_its_round_is_final(context, key, monkeypatch):
    monkeypatch.setattr(description, "MAX_CACHED_SIZE", 2**18)
    result = await describe_update(context, previews := PreviewCache(context), key, 0)
    previews.record_source(RevealEntry(sign_reveal(key), 0, (), *result))
    expected = await read_preview(context, previews, result.preview)

    async def lose_preview():
        previews.add_preview(bytes(2**18))
        await context.store.remove_blob(result.preview.digest, Location(BlobKind.SUM, 1))

    await lose_preview()
    assert await read_preview(context, previews, result.preview) == expected
    assert context.wait_for_seeds.await_count == 1
    await lose_preview()
    context.status.final_round_number = 1
    with pytest.raises(RefusedError, match="not_found"):
        await read_preview(context, previews, result.preview)
