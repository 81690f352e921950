"""A content-addressed disk cache of a pool's public files, shared by any number of processes."""

import asyncio
import itertools
import logging
import os
import re
import shutil
import threading
from collections import OrderedDict
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path

import numpy as np
from numpy.typing import ArrayLike, NDArray

from hearthline.client.home import HomeClient
from hearthline.client.storage import FileWriteError, StorageClient, remove_partial_files
from hearthline.pool.files import (
    compute_blob_ref,
    create_temporary_file,
    lock_file,
    replace_durably,
)
from hearthline.pool.row_tree import NODE_SIZE, compute_root, list_proof_nodes
from hearthline.pool.training_set import TrainingSet, locate_rows, map_training_tokens
from hearthline.protocol.arithmetic.tensors import (
    build_tokens_header,
    decode_model,
    decode_tokens,
    decode_velocity,
)
from hearthline.protocol.crypto import Digest, compute_digest, hash_tagged
from hearthline.protocol.errors import ErrorCode, HearthlineError, RefusedError
from hearthline.protocol.genesis import BlobRef, DataSegment, Job, ModelSpec, RowTree
from hearthline.protocol.placement import COPYSET_SIZE
from hearthline.protocol.tokens import Tokens

# Data files only: a pool can make its clients store neither code nor pickles.
BASE_FILE_PATTERN = re.compile(r"\w[\w.-]*\.(json|safetensors|txt|model|jinja|tiktoken)")

_ROWS_PER_REQUEST = 128
_MAX_CACHED_TOKEN_COUNT = 2**21

_logger = logging.getLogger(__name__)


def get_default_cache_directory() -> Path:
    """Return `hearthline` in the user's XDG cache directory."""
    return Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "hearthline"


def link_base_directory(spec: ModelSpec, cache_directory: Path) -> Path:
    """Return the directory of the base model of `spec`, without fetching its files."""
    return link_base_files(spec.base_files, cache_directory)


def link_base_files(base_files: dict[str, BlobRef], cache_directory: Path) -> Path:
    """Return a Hugging Face model directory of links to files in `cache_directory`."""
    digests = {name: blob.digest for name, blob in base_files.items()}
    directory = cache_directory / "models" / hash_tagged("base-files", digests)
    directory.mkdir(parents=True, exist_ok=True)
    for name, digest in digests.items():
        if not BASE_FILE_PATTERN.fullmatch(name):
            raise HearthlineError(f"the pool's base model has a disallowed file name: {name!r}")
        with suppress(FileExistsError):
            _link_file(directory / name, cache_directory / digest)
    return directory


def _link_file(path: Path, target: Path) -> None:
    try:
        path.symlink_to(os.path.relpath(target, path.parent))
    except OSError:  # it exists, or symbolic links need a privilege, as on Windows
        if target.exists() and not (path.exists() and path.samefile(target)):
            with create_temporary_file(path.parent) as temporary_path:
                temporary_path.unlink()
                try:
                    temporary_path.hardlink_to(target)
                except OSError:  # exFAT and many network file systems have no links at all
                    shutil.copyfile(target, temporary_path)
                temporary_path.replace(path)


def _is_file_valid(path: Path, blob: BlobRef) -> bool:
    return path.is_file() and compute_blob_ref(path).digest == blob.digest


class AssetCache:
    """Fetches the base model, tokens and adapters of `job`, and checks their digests before use.

    With `home`, single rows come through that node.
    """

    def __init__(
        self,
        storage_client: StorageClient,
        job: Job,
        cache_directory: Path | None = None,
        home: HomeClient | None = None,
    ) -> None:
        self._row_source = home or storage_client
        self._storage = storage_client
        self._job = job
        self._directory = cache_directory or get_default_cache_directory()
        self._verified_digests: set[Digest] = set()
        self._uncached_digests: set[Digest] = set()  # of training files that could not be stored
        self._recent_rows: OrderedDict[tuple[Digest, int], Tokens] = OrderedDict()

    async def fetch_file(self, blob: BlobRef) -> Path:
        """Return the cached file of `blob`; download it first if it is missing or corrupt."""
        path = self._directory / blob.digest
        has_size = path.exists() and path.stat().st_size == blob.size
        if blob.digest not in self._verified_digests or not has_size:
            if not await asyncio.to_thread(_is_file_valid, path, blob):
                await self._download_file(blob, path)
            self._verified_digests.add(blob.digest)
        return path

    async def _download_file(self, blob: BlobRef, path: Path) -> None:
        download_directory = self._directory / "downloads"
        download_directory.mkdir(parents=True, exist_ok=True)
        async with lock_file(download_directory / f"{blob.digest}.lock"):
            if not await asyncio.to_thread(_is_file_valid, path, blob):
                remove_partial_files(download_directory / blob.digest)
                await self._storage.download_blob(blob, download_directory / blob.digest)
                await asyncio.to_thread(replace_durably, download_directory / blob.digest, path)

    async def fetch_base_directory(self) -> Path:
        """Return a Hugging Face directory with the base model and its tokenizer, hashed anew."""
        spec = self._job.model
        link_base_directory(spec, self._directory)  # refuses disallowed files before any download
        self._verified_digests -= {blob.digest for blob in spec.base_files.values()}
        await asyncio.gather(*map(self.fetch_file, spec.base_files.values()))
        return link_base_directory(spec, self._directory)

    async def fetch_training_set(self, segments: Sequence[DataSegment]) -> TrainingSet:
        """Download and map all sequences of `segments`. `fetch_rows` then needs no request."""
        segments = [segment for segment in segments if not segment.is_withdrawn]
        await asyncio.gather(*(self.fetch_file(segment.training) for segment in segments))
        length = self._job.model.sequence_length
        return TrainingSet(
            [map_training_tokens(self._directory, segment, length) for segment in segments]
        )

    async def prefetch_segments(self, segments: Sequence[DataSegment]) -> None:
        """Cache the files of `segments` if they fit, so that `fetch_rows` needs no request."""
        for segment in (segment for segment in segments if not segment.is_withdrawn):
            with self._suppress_disk_errors(segment):
                for blob in segment.public_blobs:
                    await self.fetch_file(blob)
                self._uncached_digests.discard(segment.training.digest)

    @contextmanager
    def _suppress_disk_errors(self, segment: DataSegment) -> Iterator[None]:
        """After a disk error, download single rows of `segment` instead of using its files."""
        try:
            yield
        except (FileWriteError, OSError) as error:
            if segment.row_tree is None:
                raise
            _logger.warning("cannot cache a training file; downloading single rows: %s", error)
            self._uncached_digests.add(segment.training.digest)

    async def fetch_rows(self, segments: Sequence[DataSegment], indexes: ArrayLike) -> Tokens:
        """Return the verified sequences at `indexes` of those `segments` that are not withdrawn."""
        segments = [segment for segment in segments if not segment.is_withdrawn]
        counts = [segment.training_sequence_count for segment in segments]
        tokens = np.empty((np.size(indexes), self._job.model.sequence_length), np.int32)
        for segment_index, mask, rows in locate_rows(counts, indexes):
            tokens[mask] = await self._fetch_segment_rows(segments[segment_index], rows.tolist())
        return tokens

    def build_row_reader(self, segments: Sequence[DataSegment]) -> Callable[[ArrayLike], Tokens]:
        """Return a blocking `fetch_rows` for threads other than the running event loop's."""
        loop, loop_thread = asyncio.get_running_loop(), threading.current_thread()

        def read_rows(indexes: ArrayLike) -> Tokens:
            if threading.current_thread() is loop_thread:
                raise RuntimeError("read_rows would block its own event loop; await fetch_rows")
            request = self.fetch_rows(segments, indexes)
            return asyncio.run_coroutine_threadsafe(request, loop).result()

        return read_rows

    async def _fetch_segment_rows(self, segment: DataSegment, indexes: list[int]) -> Tokens:
        digest, length = segment.training.digest, self._job.model.sequence_length
        is_cached = digest not in self._uncached_digests and (self._directory / digest).exists()
        if segment.row_tree is None or is_cached:
            with self._suppress_disk_errors(segment):
                await self.fetch_file(segment.training)
                tokens = map_training_tokens(self._directory, segment, length)[indexes]
                if await self._check_cached_rows(segment, indexes, tokens):
                    return tokens
        assert segment.row_tree is not None
        rows = {
            index: row
            for index in set(indexes)
            if (row := self._recent_rows.get((digest, index))) is not None
        }
        missing = sorted(set(indexes) - rows.keys())
        for start in range(0, len(missing), _ROWS_PER_REQUEST):
            page = missing[start : start + _ROWS_PER_REQUEST]
            downloaded = await self._download_rows(segment, segment.row_tree, page)
            for index, row in zip(page, downloaded, strict=True):
                rows[index] = self._recent_rows[digest, index] = row
        while len(self._recent_rows) * length > _MAX_CACHED_TOKEN_COUNT:
            self._recent_rows.popitem(last=False)
        return np.stack([rows[index] for index in indexes])

    async def _check_cached_rows(
        self, segment: DataSegment, indexes: list[int], tokens: Tokens
    ) -> bool:
        """Return whether the rows `tokens` are intact. If not, their files are hashed again."""
        if (tree := segment.row_tree) is None:  # of a version 1 pool, which opens no round
            return True
        distinct, positions = np.unique(indexes, return_index=True)
        node_indexes = list_proof_nodes(segment.training_sequence_count, distinct.tolist())
        proof = bytearray()
        with (await self.fetch_file(tree.nodes)).open("rb") as file:
            for index in node_indexes:
                file.seek(index * NODE_SIZE)
                proof += file.read(NODE_SIZE)
        if compute_root(segment, distinct.tolist(), tokens[positions], proof) == tree.root:
            return True
        self._verified_digests -= {segment.training.digest, tree.nodes.digest}
        return False

    async def _read_file(self, blob: BlobRef) -> bytes:
        while compute_digest(data := (await self.fetch_file(blob)).read_bytes()) != blob.digest:
            self._verified_digests.discard(blob.digest)
        return data

    async def _download_rows(
        self, segment: DataSegment, tree: RowTree, indexes: list[int]
    ) -> Tokens:
        """Fetch rows with their proof. After a mismatch, try all pairs of the files' holders."""
        row_count, length = segment.training_sequence_count, self._job.model.sequence_length
        header, _ = build_tokens_header(row_count, length)
        node_indexes, fetch_items = list_proof_nodes(row_count, indexes), self._storage.fetch_items
        holders = [partial(fetch_items, holder_index=index) for index in range(COPYSET_SIZE)]
        nearest = partial(self._row_source.fetch_items)
        for fetch_data, fetch_proof in [(nearest, nearest), *itertools.product(holders, holders)]:
            data = await fetch_data(segment.training, len(header), 4 * length, indexes)
            proof = await fetch_proof(tree.nodes, 0, NODE_SIZE, node_indexes)
            rows = np.frombuffer(data, "<i4").reshape(len(indexes), length)
            if compute_root(segment, indexes, rows, proof) == tree.root:
                return rows
        message = f"storage nodes sent corrupt rows of training file {segment.training.digest}"
        raise RefusedError(ErrorCode.UNAVAILABLE, message)

    async def fetch_evaluation_tokens(self) -> NDArray[np.int32]:
        """Return the job's fixed evaluation batch."""
        spec = self._job.model
        data = await self._read_file(self._job.evaluation_set)
        return decode_tokens(spec.batch_sequence_count, spec.sequence_length, data)

    async def fetch_velocity(self, blob: BlobRef | None) -> NDArray[np.int32] | None:
        """Return the velocity in `blob`, if there is one. It is not cached."""
        if blob is None:
            return None
        data = await self._storage.fetch_blob(blob, is_relayed=True)
        return decode_velocity(self._job.model, data)

    async def fetch_adapter(self, blob: BlobRef) -> NDArray[np.float32]:
        """Return the flat adapter in the model file `blob`.

        Only the initial model is cached: any other is replaced after one round.
        """
        spec = self._job.model
        if blob.digest == self._job.initial_model.digest:
            return decode_model(spec, await self._read_file(blob))
        return decode_model(spec, await self._storage.fetch_blob(blob, is_relayed=True))
