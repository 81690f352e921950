import asyncio
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import AsyncMock

import numpy as np
import pytest
from msgspec.structs import replace

from hearthline.client.assets import AssetCache
from hearthline.client.storage import FileWriteError
from hearthline.pool.files import write_to_store
from hearthline.pool.row_tree import NODE_SIZE, list_proof_nodes, write_row_tree
from hearthline.protocol.arithmetic.tensors import encode_tokens
from hearthline.protocol.errors import RefusedError
from hearthline.protocol.genesis import DataSegment

SEQUENCE_LENGTH = 8


class DirectoryStorage:
    """Serves the blobs in `directory`. Each entry of `corrupt_digests` corrupts one read."""

    def __init__(self, directory):
        self.directory, self.byte_count, self.corrupt_digests = directory, 0, []

    def store_segment(self, tokens):
        blob = write_to_store(encode_tokens(tokens), self.directory)
        segment = DataSegment(blob, len(tokens), "0" * 64, "0" * 64, 0)
        return replace(segment, row_tree=write_row_tree(self.directory, segment, SEQUENCE_LENGTH))

    async def fetch_items(self, blob, offset, item_size, indexes, holder_index=None):
        data = np.fromfile(self.directory / blob.digest, np.uint8, offset=offset)
        items = data.reshape(-1, item_size)[list(indexes)]
        if blob.digest in self.corrupt_digests:
            self.corrupt_digests.remove(blob.digest)
            items[-1, 0] ^= 1
        self.byte_count += items.size
        return items.tobytes()

    async def download_blob(self, blob, path):
        path.write_bytes((self.directory / blob.digest).read_bytes())


@pytest.fixture
def storage(tmp_path):
    return DirectoryStorage(tmp_path / "public")


@pytest.fixture
def assets(storage, tmp_path):
    genesis = SimpleNamespace(model=SimpleNamespace(sequence_length=SEQUENCE_LENGTH))
    return AssetCache(storage, genesis, tmp_path / "cache")


def generate_rows(row_count):
    return np.random.default_rng(row_count).integers(
        2**31, size=(row_count, SEQUENCE_LENGTH), dtype=np.int32
    )


@pytest.mark.parametrize("row_count", [1, 2, 3, 11, 16, 301])
async def test_every_row_verifies_alone_and_together(storage, assets, row_count):
    tokens = generate_rows(row_count)
    segments = [storage.store_segment(tokens)]
    for indexes in ([row_count - 1], [0, 0], [], range(row_count)[::-1]):
        assert np.array_equal(await assets.fetch_rows(segments, indexes), tokens[list(indexes)])


async def test_indexes_skip_withdrawn_segments_and_reach_those_without_a_tree(storage, assets):
    arrays = [generate_rows(count) for count in (5, 6, 7)]
    first, second, third = map(storage.store_segment, arrays)
    segments = [replace(first, row_tree=None), replace(second, is_withdrawn=True), third]
    indexes, read_rows = [11, 4, 5, 4], assets.build_row_reader(segments)
    expected = np.concatenate(arrays[::2])[indexes]
    assert np.array_equal(await asyncio.to_thread(read_rows, indexes), expected)
    byte_count = storage.byte_count
    assert np.array_equal(await assets.fetch_rows(segments, indexes), expected)
    assert storage.byte_count == byte_count
    assert np.array_equal(
        (await assets.fetch_training_set(segments)).get_sequences(indexes), expected
    )
    with pytest.raises(IndexError):
        await assets.fetch_rows(segments, [12])


async def test_corrupt_rows_and_proofs_are_never_returned(storage, assets):
    tokens = generate_rows(100)
    segment = storage.store_segment(tokens)
    for index, blob in enumerate(segment.public_blobs):
        storage.corrupt_digests = [blob.digest] * 100
        with pytest.raises(RefusedError, match="corrupt rows"):
            await assets.fetch_rows([segment], [index])
        storage.corrupt_digests = [blob.digest]
        assert np.array_equal(await assets.fetch_rows([segment], [index]), tokens[[index]])


async def test_cached_file_that_changes_after_its_check_is_not_used(storage, assets):
    tokens = generate_rows(100)
    segment = storage.store_segment(tokens)
    path = await assets.fetch_file(segment.training)
    path.write_bytes(encode_tokens(tokens ^ 1))
    for index in (3, 4):
        assert np.array_equal(await assets.fetch_rows([segment], [index]), tokens[[index]])
    assert path.read_bytes() == encode_tokens(tokens)


async def test_base_directory_needs_no_symbolic_links(storage, tmp_path, monkeypatch):
    def refuse_link(path, target):
        raise PermissionError

    monkeypatch.setattr(Path, "symlink_to", refuse_link)
    spec = SimpleNamespace(base_files={"config.json": write_to_store(b"{}", storage.directory)})
    for _ in range(2):
        assets = AssetCache(storage, SimpleNamespace(model=spec), tmp_path / "cache")
        path = await assets.fetch_base_directory() / "config.json"
        assert path.read_bytes() == b"{}"
        path.write_bytes(b"corrupt")


def test_proof_of_a_shard_is_smaller_than_its_rows_in_a_large_corpus():
    row_count, row_size = 10**8, 4 * 128
    indexes = np.random.default_rng(0).integers(row_count, size=32).tolist()
    assert NODE_SIZE * len(list_proof_nodes(row_count, indexes)) < row_size * len(indexes)


async def test_base_files_are_verified_before_each_load(storage, tmp_path):
    spec = SimpleNamespace(base_files={"config.json": write_to_store(b"{}", storage.directory)})
    assets = AssetCache(storage, SimpleNamespace(model=spec), tmp_path / "cache")
    (await assets.fetch_base_directory() / "config.json").write_bytes(b"[]")
    assert (await assets.fetch_base_directory() / "config.json").read_bytes() == b"{}"


@pytest.mark.parametrize("has_training_file", [False, True])
async def test_full_disk_costs_one_download_attempt(storage, assets, has_training_file):
    segments = [storage.store_segment(tokens := generate_rows(10))]
    if has_training_file:  # but not its row tree
        await assets.fetch_file(segments[0].training)
    storage.download_blob = AsyncMock(side_effect=FileWriteError("No space left on device"))
    if not has_training_file:
        await assets.prefetch_segments(segments)
    for index in range(3):
        assert np.array_equal(await assets.fetch_rows(segments, [index]), tokens[[index]])
    assert storage.download_blob.await_count == 1


async def test_download_removes_the_partial_file_of_a_killed_one(storage, assets, tmp_path):
    blob = write_to_store(b"data", storage.directory)
    (directory := tmp_path / "cache/downloads").mkdir(parents=True)
    (path := directory / f".{blob.digest}.0123.partial").touch()
    await assets.fetch_file(blob)
    assert not path.exists()
