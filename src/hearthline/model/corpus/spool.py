"""Keeps tokenized documents on disk, so that memory grows with their number and not their size."""

import copy
import itertools
from array import array
from collections.abc import Iterable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from typing import IO, NamedTuple

import numpy as np
from numpy.typing import NDArray

from hearthline.model.corpus.documents import Document, DocumentKind
from hearthline.model.corpus.packing import pack_rows
from hearthline.model.corpus.tokenizer import CorpusTokenizer
from hearthline.protocol.errors import HearthlineError
from hearthline.protocol.tokens import split_tokens

Mask = NDArray[np.bool_]

BLOCK_TOKEN_COUNT = 2**16  # the 64-bit hashes of a block fit in a core's cache

_BATCH_LENGTH = 2**21  # characters per call of the tokenizer


class PendingDocument(NamedTuple):
    """A document that waits for the tokenizer."""

    location: str
    document: Document
    fingerprint: int


class Block(NamedTuple):
    """The concatenated tokens of some documents or rows."""

    tokens: NDArray[np.int32]
    lengths: NDArray[np.int32]
    indexes: NDArray[np.int64]


class Spool:
    """Tokenizes `documents` into `file`, while the next ones are being read."""

    def __init__(
        self, file: IO[bytes], tokenizer: CorpusTokenizer, documents: Iterable[PendingDocument]
    ) -> None:
        self._file, self._tokenizer = file, tokenizer
        self._columns = array("Q"), array("i"), array("b"), array("i"), array("b")
        with ThreadPoolExecutor(1) as executor:
            pending: list[Future[None]] = []
            for batch in _batch_documents(documents):
                pending.append(executor.submit(self._append_batch, batch))
                if len(pending) > 1:
                    pending.pop(0).result()
            for future in pending:
                future.result()
        self.fingerprints = np.frombuffer(self._columns[0], np.uint64)
        self.lengths = np.frombuffer(self._columns[1], np.int32)
        self.kinds = np.frombuffer(self._columns[2], np.int8)
        self.lost_counts = np.frombuffer(self._columns[3], np.int32)  # see `TokenInspector`
        self.has_special_tokens = np.frombuffer(self._columns[4], np.bool_)
        self.is_text: Mask = self.kinds == DocumentKind.TEXT
        self.sequence_length = 0  # the caller sets it from `lengths`

    @property
    def sizes(self) -> NDArray[np.int32]:
        """The number of tokens that each document occupies in sequences, with padding."""
        return np.where(self.is_text, self.lengths, self.sequence_length)

    @property
    def _packed_length(self) -> int:
        """The number of tokens of plain text in one sequence."""
        return self.sequence_length - len(self._tokenizer.prefix)

    def _append_batch(self, batch: list[PendingDocument]) -> None:
        documents = [item.document for item in batch]
        encoded = self._tokenizer.encode_documents(documents)
        tokens, lengths = np.concatenate(encoded), list(map(len, encoded))
        token_ids, limit = split_tokens(tokens)[0], self._tokenizer.embedding_count
        for position in np.flatnonzero(token_ids >= limit)[:1]:
            location = batch[np.searchsorted(np.cumsum(lengths), position, "right")].location
            text = self._tokenizer.describe_tokens(token_ids[position : position + 1])[0].text
            raise HearthlineError(
                f"{location}: the tokenizer produced token {token_ids[position]} ({text!r}), but "
                f"the model has only {limit} embeddings; remove that text from the data"
            )
        self._file.write(tokens.data)
        self._columns[0].extend(item.fingerprint for item in batch)
        self._columns[1].extend(lengths)
        self._columns[2].extend(document.kind for document in documents)
        results = self._tokenizer.inspector.inspect_documents(documents, token_ids, lengths)
        for column, values in zip(self._columns[3:], results, strict=True):
            column.frombytes(values.tobytes())

    def replace_tokens(self, file: IO[bytes], blocks: Iterable[Block]) -> "Spool":
        """Return a spool in the empty `file` whose documents have the tokens of `blocks`."""
        spool = copy.copy(self)
        spool._file, spool.lengths = file, np.zeros_like(self.lengths)
        for block in blocks:
            file.write(block.tokens.data)
            spool.lengths[block.indexes] = block.lengths
        return spool

    def count_tokens(self, mask: Mask) -> int:
        """Return the number of tokens in the documents that `mask` selects."""
        return int(self.lengths.sum(dtype=np.int64, where=mask))

    def read_blocks(self, mask: Mask) -> Iterator[Block]:
        """Yield the documents that `mask` selects, in order."""
        offsets = np.zeros(len(mask) + 1, np.int64)
        np.cumsum(self.lengths, dtype=np.int64, out=offsets[1:])
        starts = np.searchsorted(offsets, np.arange(0, offsets[-1], BLOCK_TOKEN_COUNT))
        for start, end in itertools.pairwise([*starts.tolist(), len(mask)]):
            selected, lengths = mask[start:end], self.lengths[start:end]
            if selected.any():
                self._file.seek(4 * offsets[start])
                tokens = np.frombuffer(self._file.read(4 * lengths.sum()), np.int32)
                indexes = start + np.flatnonzero(selected)
                yield Block(tokens[selected.repeat(lengths)], lengths[selected], indexes)

    def count_rows(self, mask: Mask) -> int:
        """Return the number of sequences that `write_rows` writes."""
        text_row_count = self.count_tokens(mask & self.is_text) // self._packed_length
        return int((mask & ~self.is_text).sum()) + text_row_count

    def count_leftover_tokens(self, mask: Mask) -> int:
        """Return the number of tokens that `write_rows` omits, since they fill no sequence."""
        return self.count_tokens(mask & self.is_text) % self._packed_length

    def write_rows(self, mask: Mask, file: IO[bytes]) -> None:
        """Append one padded sequence per conversation to `file`, and then the packed text."""
        length, padding_token = self.sequence_length, self._tokenizer.padding_token
        for block in self.read_blocks(mask & ~self.is_text):
            is_content = np.arange(length) < block.lengths[:, None]
            rows = np.full(is_content.shape, padding_token, np.int32)
            rows[is_content] = block.tokens
            file.write(rows.data)
        parts = (split_tokens(block.tokens)[0] for block in self.read_blocks(mask & self.is_text))
        for rows in pack_rows(parts, length, self._tokenizer.prefix, padding_token):
            file.write(rows.tobytes())
        file.flush()


def _batch_documents(documents: Iterable[PendingDocument]) -> Iterator[list[PendingDocument]]:
    batch, length = [], 0
    for item in documents:
        batch.append(item)
        length += len(item.document.text)
        if length >= _BATCH_LENGTH:
            yield batch
            batch, length = [], 0
    if batch:
        yield batch
