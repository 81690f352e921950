"""Compares new documents with the training text and the held-out text of earlier segments."""

import itertools
import math
import tempfile
from collections.abc import Iterator, Sequence
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import IO, NamedTuple

import numpy as np

from hearthline.model.corpus.overlap import MAX_COPY_COUNT, BlockReader, OverlapFinder
from hearthline.model.corpus.packing import join_rows
from hearthline.model.corpus.spool import BLOCK_TOKEN_COUNT, Block, Mask, Spool
from hearthline.model.corpus.tokenizer import CorpusTokenizer
from hearthline.pool.directory import HELD_OUT_DIRECTORY, PUBLIC_DIRECTORY
from hearthline.pool.files import check_stored_file
from hearthline.pool.held_out import read_held_out_tokens
from hearthline.pool.segments import SegmentRecord, has_segment_files
from hearthline.pool.training_set import read_training_blocks
from hearthline.protocol.errors import HearthlineError
from hearthline.protocol.genesis import DataSegment
from hearthline.protocol.tokens import UNSCORED_FLAG, Tokens

# Limits on the share of a document's distinctive n-grams that training text has too.
_NEW_SHARE = 0.2
_PUBLIC_SHARE = 0.75
_PUBLIC_ANSWER_SHARE = 0.5  # the n-grams at an answer's ends differ from those of plain text


class Comparison(NamedTuple):
    """How each document relates to the pool's text."""

    is_exposing: Mask  # it would publish held-out text
    is_public: Mask
    is_clearly_new: Mask
    is_repetitive: Mask  # plain text that may have a public passage


def _compute_copy_limit(mask: Mask) -> int:
    """Return in how many documents of `mask` public text can be without counting as boilerplate."""
    return max(MAX_COPY_COUNT, int(mask.sum()) // 100)


def _convert_rows(rows: Tokens) -> Block:
    return Block(rows.ravel(), np.full(len(rows), rows.shape[1], np.int32), np.arange(len(rows)))


class PoolText:
    """The tokens of the segments in `records`, whose batches have the shape `batch_shape`.

    `open_segments` are those of the open round, whose batches stay private despite a withdrawal.
    """

    def __init__(
        self,
        pool_path: Path,
        tokenizer: CorpusTokenizer,
        batch_shape: tuple[int, int],
        records: Sequence[SegmentRecord],
        open_segments: Sequence[DataSegment],
        evaluation_batches: Sequence[Tokens],
    ) -> None:
        self._pool_path = pool_path
        self._tokenizer = tokenizer
        self._batch_shape = batch_shape
        self._records = records
        self._open_digests = {segment.held_out_digest for segment in open_segments}
        self._evaluation_batches = evaluation_batches

    def find_exposing_documents(self, spool: Spool, mask: Mask) -> Mask:
        """Return only `Comparison.is_exposing`."""
        finder = OverlapFinder(spool, self._tokenizer)
        return self._find_repeating_documents(finder, mask, self._read_held_out)

    def find_stored_conversations(self, spool: Spool) -> tuple[Mask, Mask]:
        """Return the conversations that are held-out rows, and those that are training rows."""
        finder = OverlapFinder(spool, self._tokenizer)
        training_rows = map(_convert_rows, self._read_training_rows())
        return (
            finder.find_stored_conversations(~spool.is_text, self._read_held_out()),
            finder.find_stored_conversations(~spool.is_text, training_rows),
        )

    def compare_documents(self, spool: Spool, mask: Mask) -> Comparison:
        """Compare the documents in `mask` with the held-out text and the training text."""
        finder = OverlapFinder(spool, self._tokenizer)
        is_exposing = self._find_repeating_documents(finder, mask, self._read_held_out)
        limits = np.where(spool.is_text, _compute_copy_limit(mask), 1).astype(np.int32)
        shares, total_shares = finder.measure_public_shares(
            mask, self._read_public(), limits, counts_rare_passages=spool.is_text
        )
        total_shares[~spool.is_text] = 0  # conversations share templates and system prompts
        is_public = shares >= _PUBLIC_SHARE
        for record in self._records:
            if record.segment.is_withdrawn and not record.is_cancelled:
                is_repeated = np.isin(spool.fingerprints, np.frombuffer(record.fingerprints, "<u8"))
                is_lost = not has_segment_files(self._pool_path, record.segment)
                is_public |= is_repeated & (np.isnan(shares) | is_lost)
        is_clearly_new = (shares < _NEW_SHARE) & (total_shares < _PUBLIC_SHARE)
        return Comparison(is_exposing, is_public, is_clearly_new, total_shares > 0)

    def select_private_documents(self, spool: Spool, kept: Mask, is_public: Mask) -> Mask:
        """Return the documents in `kept` without public text, public answers or disclosed text."""
        finder, conversations = OverlapFinder(spool, self._tokenizer), kept & ~spool.is_text
        is_private = kept & ~is_public
        limit = _compute_copy_limit(conversations)
        is_private &= ~finder.find_public_answers(conversations, self._read_public(), limit)
        shares = finder.measure_answer_shares(conversations, self._read_unanswered(), limit)
        is_private &= shares < _PUBLIC_ANSWER_SHARE
        for record in self._records:
            if record.segment.is_withdrawn:
                is_private &= ~self._find_disclosed_documents(spool, finder, is_private, record)
        return is_private

    def remove_public_passages(
        self, spool: Spool, mask: Mask, other_texts: Sequence["PoolText"], file: IO[bytes]
    ) -> Spool:
        """Return a copy of `spool` in `file`, whose documents in `mask` have no public passage.

        Counts cannot tell a page with many variants from a template, and neither may be held out.
        The training text of `other_texts`, which have other tokenizers, is public too.
        """
        finder = OverlapFinder(spool, self._tokenizer)
        converted = (
            _convert_rows(self._tokenizer.convert_tokens(block.tokens, text._tokenizer)[None])
            for text in other_texts
            for block in text._read_public()
        )
        public = itertools.chain(self._read_public(), converted)
        with tempfile.TemporaryFile(dir=self._pool_path) as hash_file:
            blocks = finder.remove_public_passages(mask, public, hash_file)
            return spool.replace_tokens(file, blocks)

    def _find_repeating_documents(
        self, finder: OverlapFinder, mask: Mask, read_batches: BlockReader
    ) -> Mask:
        with tempfile.TemporaryFile(dir=self._pool_path) as file:
            return finder.find_exposing_documents(mask, read_batches, self._read_public(), file)

    def _find_disclosed_documents(
        self, spool: Spool, finder: OverlapFinder, mask: Mask, record: SegmentRecord
    ) -> Mask:
        """Return the documents with text that rounds may have disclosed before a withdrawal."""
        batch_count = record.segment.held_out_batch_count - record.private_batch_count
        try:
            check_stored_file(self._get_held_out_path(record.segment))
        except (FileNotFoundError, HearthlineError):  # which may be why it was withdrawn
            return np.isin(spool.fingerprints, np.frombuffer(record.fingerprints, "<u8"))
        read_batches = partial(self._read_batches, record.segment, batch_count)
        return self._find_repeating_documents(finder, mask, read_batches)

    def _read_public(self) -> Iterator[Block]:
        for rows in self._read_training_rows():
            yield _convert_rows(join_rows(rows, self._tokenizer.prefix)[None])

    def _read_unanswered(self) -> Iterator[Block]:
        """Yield the public plain text and prompts. Answers are compared whole."""
        prefix, padding_token = self._tokenizer.prefix, self._tokenizer.padding_token
        for rows in self._read_training_rows():
            is_answer = (rows < UNSCORED_FLAG) & (rows[:, len(prefix), None] >= UNSCORED_FLAG)
            yield _convert_rows(join_rows(np.where(is_answer, padding_token, rows), prefix)[None])

    def _read_training_rows(self) -> Iterator[Tokens]:
        directory, length = self._pool_path / PUBLIC_DIRECTORY, self._batch_shape[1]
        for record in self._records:
            path = directory / record.segment.training.digest
            if record.segment.is_withdrawn and not path.exists():
                continue
            row_count = math.ceil(BLOCK_TOKEN_COUNT / length)
            yield from read_training_blocks(directory, record.segment, length, row_count)

    def _read_held_out(self) -> Iterator[Block]:
        yield from map(_convert_rows, self._evaluation_batches)
        for record in self._records:
            if not (segment := record.segment).is_withdrawn:
                check_stored_file(self._get_held_out_path(segment))
                yield from self._read_batches(segment, segment.held_out_batch_count)
            elif segment.held_out_digest in self._open_digests:
                with suppress(FileNotFoundError, HearthlineError):  # may be why it was withdrawn
                    check_stored_file(self._get_held_out_path(segment))
                    count = segment.held_out_batch_count - record.private_batch_count
                    batches = self._read_batches(segment, count)
                    yield from itertools.islice(batches, record.final_batch_count, None)

    def _get_held_out_path(self, segment: DataSegment) -> Path:
        return self._pool_path / HELD_OUT_DIRECTORY / segment.held_out_digest

    def _read_batches(self, segment: DataSegment, batch_count: int) -> Iterator[Block]:
        path = self._get_held_out_path(segment)
        return map(_convert_rows, read_held_out_tokens(path, batch_count, self._batch_shape))
