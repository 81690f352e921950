"""Builds a data segment: deduplicates and tokenizes documents, then splits them.

Tokens are spooled to disk, so memory grows with the number of documents and not their length.
"""

import itertools
import tempfile
import time
import unicodedata
from collections.abc import Callable, Iterable, Iterator, Sequence
from pathlib import Path
from typing import IO, NamedTuple

import msgspec
import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from hearthline.model.corpus_files import (
    CorpusOptions,
    Document,
    estimate_text_length,
    read_documents,
)
from hearthline.model.corpus_tokenizer import CorpusTokenizer
from hearthline.pool.directory import HELD_OUT_DIRECTORY, PUBLIC_DIRECTORY
from hearthline.pool.files import create_temporary_file, move_to_store
from hearthline.pool.held_out import write_held_out_file
from hearthline.pool.segments import SegmentRecord
from hearthline.protocol.arithmetic.tensors import build_tokens_header
from hearthline.protocol.crypto import derive_seed
from hearthline.protocol.errors import HearthlineError
from hearthline.protocol.genesis import BlobRef, DataSegment
from hearthline.protocol.pool_state import BATCHES_PER_ROUND
from hearthline.protocol.sampling import compute_shuffle


class NoNewDocumentsError(HearthlineError):
    """Every document is blank or already in the pool."""

    def __init__(self, duplicate_count: int) -> None:
        super().__init__("the data files contain no new text")
        self.duplicate_count = duplicate_count


class BuiltSegment(msgspec.Struct, frozen=True):
    """A segment whose files are in the pool directory."""

    segment: DataSegment
    fingerprints: NDArray[np.uint64]  # one per distinct new document
    duplicate_count: int
    evaluation_batches: list[NDArray[np.int32]]

    def build_record(self, segment_index: int, options: CorpusOptions) -> SegmentRecord:
        """Return the operator's record of this segment, which was built with `options`."""
        fingerprints = self.fingerprints.tobytes()
        return SegmentRecord(
            self.segment, fingerprints, segment_index, options.fields, options.text_unit
        )


class _Spool(NamedTuple):
    tokens: NDArray[np.int32]  # of all documents, concatenated
    lengths: NDArray[np.int64]

    def write_documents(self, mask: NDArray[np.bool_], file: IO[bytes]) -> None:
        """Append the tokens of the documents that `mask` selects to `file`."""
        for end, length in zip(self.lengths.cumsum()[mask], self.lengths[mask], strict=True):
            file.write(self.tokens[end - length : end].data)


def compute_fingerprint(key: bytes, text: str) -> int:
    """Return a keyed 64-bit hash of `text` that ignores case, whitespace and Unicode form."""
    normalized = " ".join(unicodedata.normalize("NFKC", text).casefold().split())
    return int.from_bytes(blake3(normalized.encode(), key=key).digest(8), "little")


def choose_held_out(
    fingerprints: NDArray[np.uint64], lengths: NDArray[np.int64], token_count: int
) -> NDArray[np.bool_]:
    """Select the documents with the lowest fingerprints until they have `token_count` tokens."""
    order = fingerprints.argsort()
    mask = np.zeros(len(order), np.bool_)
    mask[order[: np.searchsorted(lengths[order].cumsum(), token_count) + 1]] = True
    return mask


def _map_tokens(file: IO[bytes]) -> NDArray[np.int32]:
    file.flush()
    return np.asarray(np.memmap(file, np.int32, mode="r"))


class SegmentBuilder:
    """Writes segments into the pool directory `pool_path`. Equal input gives equal files.

    `batch_shape` is (sequences per held-out batch, sequence length). `report_progress` receives the
    share of the input that has been read, and the seconds spent on it.
    """

    def __init__(
        self,
        pool_path: Path,
        secret: bytes,
        tokenizer: CorpusTokenizer,
        batch_shape: tuple[int, int],
        known_fingerprints: Iterable[int] = (),
        report_progress: Callable[[float, float], None] = lambda share, elapsed_s: None,
    ) -> None:
        self._report_progress = report_progress
        self._pool_path = pool_path
        self._secret = secret
        self._tokenizer = tokenizer
        self._batch_sequence_count, self._sequence_length = batch_shape
        self._known_fingerprints = set(known_fingerprints)
        self._new_fingerprints: list[int] = []
        self._duplicate_count = 0

    def build_segment(
        self, files: Sequence[Path], options: CorpusOptions, evaluation_batch_count: int = 0
    ) -> BuiltSegment:
        """Write the training file and the held-out file for the new documents in `files`."""
        self._new_fingerprints, self._duplicate_count = [], 0
        spool = self._spool_documents(self._read_new_documents(files, options))
        fingerprints = np.array(self._new_fingerprints, np.uint64)
        is_held_out = self._split_documents(
            fingerprints, spool.lengths, options, evaluation_batch_count + BATCHES_PER_ROUND
        )
        training, sequence_count = self._write_training_file(spool, ~is_held_out)
        sequences, batches = self._shuffle_held_out(spool, is_held_out)
        evaluation_batches = [sequences[rows] for rows in batches[:evaluation_batch_count]]
        batches = batches[evaluation_batch_count:]
        directory = self._pool_path / HELD_OUT_DIRECTORY
        with create_temporary_file(directory) as path:
            root = write_held_out_file(path, (sequences[rows] for rows in batches))
            held_out = move_to_store(path, directory, mode=0o600)
        segment = DataSegment(training, sequence_count, held_out.digest, root, len(batches))
        return BuiltSegment(segment, fingerprints, self._duplicate_count, evaluation_batches)

    def _read_new_documents(
        self, files: Sequence[Path], options: CorpusOptions
    ) -> Iterator[Document]:
        key = bytes.fromhex(derive_seed(self._secret, "document-fingerprint"))
        for document in self._read_all_documents(files, options):
            fingerprint = compute_fingerprint(key, document.text)
            if fingerprint in self._known_fingerprints:
                self._duplicate_count += 1
                continue
            self._known_fingerprints.add(fingerprint)
            self._new_fingerprints.append(fingerprint)
            yield document

    def _read_all_documents(
        self, files: Sequence[Path], options: CorpusOptions
    ) -> Iterator[Document]:
        ends = list(itertools.accumulate(map(estimate_text_length, files)))
        position, start_s = 0, time.monotonic()
        for path, end in zip(files, ends, strict=True):
            for document in read_documents(path, options, self._tokenizer.render_chat):
                position = min(end, position + len(document.text))
                self._report_progress(position / max(1, ends[-1]), time.monotonic() - start_s)
                yield document
            position = end

    def _spool_documents(self, documents: Iterable[Document]) -> _Spool:
        with tempfile.TemporaryFile(dir=self._pool_path) as file:
            lengths = []
            for tokens in self._tokenizer.encode_documents(documents):
                file.write(tokens.data)
                lengths.append(len(tokens))
            if not any(lengths):
                raise NoNewDocumentsError(self._duplicate_count)
            return _Spool(_map_tokens(file), np.array(lengths, np.int64))

    def _split_documents(
        self,
        fingerprints: NDArray[np.uint64],
        lengths: NDArray[np.int64],
        options: CorpusOptions,
        min_batch_count: int,
    ) -> NDArray[np.bool_]:
        batch_token_count = self._batch_sequence_count * self._sequence_length
        token_count, min_token_count = int(lengths.sum()), min_batch_count * batch_token_count
        target_count = max(min_token_count, token_count * options.held_out_percent // 100)
        is_held_out = choose_held_out(fingerprints, lengths, target_count)
        if lengths[~is_held_out].sum() < batch_token_count:
            raise HearthlineError(
                f"too little data: {len(lengths):,} distinct new documents with {token_count:,} "
                f"tokens cannot be split into {target_count:,} held-out tokens and "
                f"{batch_token_count:,} training tokens; add more documents"
            )
        return is_held_out

    def _write_training_file(self, spool: _Spool, mask: NDArray[np.bool_]) -> tuple[BlobRef, int]:
        sequence_count = int(spool.lengths[mask].sum()) // self._sequence_length
        header, size = build_tokens_header(sequence_count, self._sequence_length)
        directory = self._pool_path / PUBLIC_DIRECTORY
        with create_temporary_file(directory) as path:
            with path.open("wb") as file:
                file.write(header)
                spool.write_documents(mask, file)
                file.truncate(size)
            return move_to_store(path, directory), sequence_count

    def _shuffle_held_out(
        self, spool: _Spool, mask: NDArray[np.bool_]
    ) -> tuple[NDArray[np.int32], NDArray[np.int64]]:
        """Return the held-out sequences, and one row of sequence indexes per batch."""
        with tempfile.TemporaryFile(dir=self._pool_path) as file:
            spool.write_documents(mask, file)
            tokens = _map_tokens(file)
        count = len(tokens) // self._sequence_length
        sequences = tokens[: count * self._sequence_length].reshape(count, -1)
        order = compute_shuffle(derive_seed(self._secret, "held-out-shuffle"), count, len(tokens))
        usable_order = np.array(order[: count - count % self._batch_sequence_count], np.int64)
        return sequences, usable_order.reshape(-1, self._batch_sequence_count)
