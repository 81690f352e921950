"""Builds a data segment: selects the new documents, splits them and writes their files."""

import itertools
import math
import tempfile
import time
from array import array
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import suppress
from functools import partial
from pathlib import Path

import msgspec
import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from hearthline.model.corpus.documents import (
    Document,
    DocumentKind,
    SectionHasher,
    compute_fingerprint,
)
from hearthline.model.corpus.loader import read_documents
from hearthline.model.corpus.options import CorpusOptions, DataReport
from hearthline.model.corpus.overlap import BlockReader, OverlapFinder
from hearthline.model.corpus.sources import Source, estimate_text_length
from hearthline.model.corpus.spool import BLOCK_TOKEN_COUNT, Block, Mask, PendingDocument, Spool
from hearthline.model.corpus.tokenizer import CorpusTokenizer
from hearthline.pool.directory import HELD_OUT_DIRECTORY, PUBLIC_DIRECTORY
from hearthline.pool.files import check_stored_file, create_temporary_file, move_to_store
from hearthline.pool.held_out import read_held_out_tokens, write_held_out_file
from hearthline.pool.row_tree import write_row_tree
from hearthline.pool.segments import SegmentRecord, has_segment_files, write_segment_record
from hearthline.pool.training_set import read_rows, read_training_blocks
from hearthline.protocol.arithmetic.tensors import build_tokens_header
from hearthline.protocol.crypto import derive_seed
from hearthline.protocol.errors import HearthlineError
from hearthline.protocol.genesis import BlobRef, DataSegment
from hearthline.protocol.sampling import compute_shuffle
from hearthline.protocol.tokens import Tokens, split_tokens

MIN_HELD_OUT_PERCENT, MAX_HELD_OUT_PERCENT = 10, 25  # unless the operator sets the share
MAX_CHOSEN_SEQUENCE_LENGTH = 4096

_MIN_BATCH_COUNT = 2  # one round: a batch for the gradient and one for the step
_SEQUENCE_LENGTH_STEP = 16
# Limits on the share of a document's distinctive n-grams that training text has too.
_NEW_SHARE = 0.2
_NEAR_DUPLICATE_SHARE = 0.5
_PUBLIC_SHARE = 0.75
_MAX_COPY_COUNT = 8  # a passage or answer in so few documents is no boilerplate or class label
_MAX_EXAMPLE_TOKEN_COUNT = 64  # of plain text; a conversation is shown whole


class NoNewDocumentsError(HearthlineError):
    """Every document is blank or already in the pool."""

    def __init__(self) -> None:
        super().__init__("the data files contain no new text")


class SegmentPlan(msgspec.Struct, frozen=True, kw_only=True):
    """The shape of a segment's sequences and batches."""

    batch_sequence_count: int
    sequence_length: int
    is_length_fixed: bool = True  # otherwise `sequence_length` applies only to plain text
    forecast_batch_count: int = 0  # held-out batches that the pool is expected to use
    evaluation_batch_count: int = 0


class BuiltSegment(msgspec.Struct, frozen=True):
    """A segment whose files and record are in the pool directory."""

    segment: DataSegment
    sequence_length: int
    evaluation_batches: list[Tokens]


class _FingerprintSet:
    def __init__(self, records: Iterable[SegmentRecord]) -> None:
        self._values = np.sort(
            np.frombuffer(b"".join(item.fingerprints for item in records), "<u8")
        )

    def __contains__(self, fingerprint: int) -> bool:
        index = self._values.searchsorted(np.uint64(fingerprint))
        return bool(index < len(self._values) and self._values[index] == fingerprint)


def choose_sequence_length(lengths: NDArray[np.int32], max_length: int) -> int:
    """Return a length for all conversations but outliers, which would pad every sequence."""
    fitting = lengths[lengths <= 1.5 * np.percentile(lengths, 99)]
    return min(max_length, _SEQUENCE_LENGTH_STEP * math.ceil(fitting.max() / _SEQUENCE_LENGTH_STEP))


def _compute_copy_limit(mask: Mask) -> int:
    """Return in how many documents of `mask` public text can be without counting as boilerplate."""
    return max(_MAX_COPY_COUNT, int(mask.sum()) // 100)


def _select_lowest(
    spool: Spool, mask: Mask, keys: NDArray[np.uint64 | np.float32], token_count: int
) -> Mask:
    """Select the documents in `mask` with the lowest `keys` up to `token_count` tokens."""
    order = np.flatnonzero(mask)[keys[mask].argsort(kind="stable")]
    selected = np.zeros_like(mask)
    selected[order[: np.searchsorted(spool.sizes[order].cumsum(), token_count) + 1]] = True
    return selected


def _convert_rows(rows: Tokens) -> Block:
    return Block(rows.ravel(), np.full(len(rows), rows.shape[1], np.int32), np.arange(len(rows)))


class SegmentBuilder:
    """Writes one segment into the pool directory `pool_path`, after those in `records`.

    `report` receives what is kept and dropped, and `report_progress` the share of the input that
    has been read, with the seconds spent on it. `report_line` announces later steps.
    `open_segments` are those of the open round, whose batches stay private despite a withdrawal.
    `pending_records` are the unpublished `records`, all of whose documents the input must have.
    """

    def __init__(
        self,
        pool_path: Path,
        secret: bytes,
        tokenizer: CorpusTokenizer,
        plan: SegmentPlan,
        report: DataReport,
        *,
        records: Sequence[SegmentRecord] = (),
        pending_records: Sequence[SegmentRecord] = (),
        open_segments: Sequence[DataSegment] = (),
        evaluation_batches: Sequence[Tokens] = (),
        report_progress: Callable[[float, float], None] = lambda share, elapsed_s: None,
        report_line: Callable[[str], None] = lambda line: None,
    ) -> None:
        self._pool_path = pool_path
        self._secret = secret
        self._tokenizer = tokenizer
        self._plan = plan
        self._report = report
        self._records = records
        self._pending_records = pending_records
        self._input_fingerprints = array("Q")  # for the comparison with `pending_records`
        self._open_digests = {segment.held_out_digest for segment in open_segments}
        self._evaluation_batches = evaluation_batches
        self._report_progress = report_progress
        self._report_line = report_line
        self._has_answers = False
        self._known = _FingerprintSet(item for item in records if item.excludes_documents)
        self._known_in_version_2 = _FingerprintSet(
            item for item in records if item.format_version == 2 and item.excludes_documents
        )
        self._long_texts: list[tuple[int, slice]] = []  # a fingerprint, and sections in the spool
        self._has_version_1_data = any(record.format_version == 1 for record in records)

    def build_segment(self, sources: Sequence[Source], options: CorpusOptions) -> BuiltSegment:
        """Write the files and the record for the new documents in `sources`."""
        with tempfile.TemporaryFile(dir=self._pool_path) as file:
            spool = Spool(file, self._tokenizer, self._read_new_documents(sources, options))
            self._check_pending_records()
            distinct, long_fingerprints = self._find_distinct_documents(spool)
            kept = eligible = usable = self._select_documents(spool, distinct)
            finder = OverlapFinder(spool, self._tokenizer)
            keys = finder.share_keys_by_answer(
                usable & ~spool.is_text, spool.fingerprints, _MAX_COPY_COUNT
            )
            if self._records:
                self._report_line("Comparing the new documents with the pool's data")
                kept, eligible, keys = self._compare_with_pool(spool, usable, keys)
            held_out = self._choose_held_out(spool, kept, eligible, keys, options.held_out_percent)
            built = self._write_files(spool, kept & ~held_out, held_out)
            self._describe_documents(spool, kept, kept & ~held_out)
        record = SegmentRecord(
            built.segment,
            # Repeating the call then adds nothing.
            spool.fingerprints[usable].tobytes() + long_fingerprints.tobytes(),
            len(self._records),
            options.fields,
            options.text_unit or "file",
            options.answer_field,
            publication="pending" if self._records else "complete",  # the genesis has segment 0
        )
        write_segment_record(self._pool_path, record)
        return built

    def _check_pending_records(self) -> None:
        """Raise unless the input repeats the interrupted additions, which may be cancelled ones."""
        self._input_fingerprints.extend(fingerprint for fingerprint, _ in self._long_texts)
        for record in self._pending_records:
            fingerprints = np.frombuffer(record.fingerprints, "<u8")
            if not np.isin(fingerprints, np.asarray(self._input_fingerprints)).all():
                index = record.segment_index
                raise HearthlineError(
                    f"an interrupted add-data left segment {index}, which has documents that are "
                    "not in these files; nothing was published. Repeat that command, or discard "
                    f"the segment with `hearthline pool withdraw-data {self._pool_path} {index}`"
                )

    def _read_new_documents(
        self, sources: Sequence[Source], options: CorpusOptions
    ) -> Iterator[PendingDocument]:
        key = bytes.fromhex(derive_seed(self._secret, "document-fingerprint"))
        hasher, first_index, document_count = SectionHasher(key), 0, 0
        for location, document in self._read_all_documents(sources, options):
            self._has_answers |= document.kind == DocumentKind.CONVERSATION
            if document.is_first:
                first_index = document_count
            fingerprint = compute_fingerprint(key, document.content or document.text)
            if self._pending_records:
                self._input_fingerprints.append(fingerprint)
            if self._records and (
                fingerprint in self._known or self._has_legacy_fingerprint(key, document)
            ):
                self._report.duplicate_count += 1
            else:
                document_count += 1
                yield PendingDocument(location, document, fingerprint)
            if document.kind == DocumentKind.TEXT and not (document.is_first and document.is_last):
                hasher.add_section(document.text)
                if document.is_last:
                    sections = slice(first_index, document_count)
                    self._long_texts.append((hasher.compute_fingerprint(), sections))
                    hasher = SectionHasher(key)

    def _has_legacy_fingerprint(self, key: bytes, document: Document) -> bool:
        """Return whether a record of an earlier `format_version` has `document`."""
        content = document.basic_content
        if content and compute_fingerprint(key, content) in self._known_in_version_2:
            return True
        may_be_known = self._has_version_1_data and bool(document.content)
        return may_be_known and compute_fingerprint(key, document.text) in self._known

    def _read_all_documents(
        self, sources: Sequence[Source], options: CorpusOptions
    ) -> Iterator[tuple[str, Document]]:
        ends = list(itertools.accumulate(map(estimate_text_length, sources)))
        position, start_s = 0, time.monotonic()
        for source, end in zip(sources, ends, strict=True):
            for item in read_documents(source, options, self._tokenizer.chat, self._report):
                position = min(end, position + len(item[1].text))
                self._report_progress(position / max(1, ends[-1]), time.monotonic() - start_s)
                yield item
            position = end

    def _find_distinct_documents(self, spool: Spool) -> tuple[Mask, NDArray[np.uint64]]:
        """Return the distinct documents of `spool`, and the fingerprints of their long texts.

        Variants of a long text are cut at different lines, so they are also compared whole.
        """
        distinct = np.zeros(len(spool.lengths), np.bool_)
        distinct[np.unique(spool.fingerprints, return_index=True)[1]] = True
        fingerprints = np.array([fingerprint for fingerprint, _ in self._long_texts], np.uint64)
        seen, added = set(np.intersect1d(fingerprints, spool.fingerprints).tolist()), []
        for fingerprint, sections in self._long_texts:
            if fingerprint in seen or fingerprint in self._known:
                distinct[sections] = False
            elif sections.start < sections.stop:
                added.append(fingerprint)
            seen.add(fingerprint)
        return distinct, np.array(added, np.uint64)

    def _select_documents(self, spool: Spool, kept: Mask) -> Mask:
        """Fix the sequence length of `spool`, and return the usable documents in `kept`."""
        known_count = self._report.duplicate_count
        self._report.duplicate_count += int((~kept).sum())
        if not spool.lengths[kept].any():
            raise NoNewDocumentsError
        is_unanswered = spool.kinds == DocumentKind.UNANSWERED
        if self._has_answers:
            kept = self._drop_documents(kept, is_unanswered, "the conversation has no answer")
        elif is_unanswered.any():
            self._report.notes.append("No message is an answer, so the loss covers the others")
        length, lengths = self._plan.sequence_length, spool.lengths[kept & ~spool.is_text]
        if len(lengths) and not self._plan.is_length_fixed:
            limit = min(MAX_CHOSEN_SEQUENCE_LENGTH, self._tokenizer.max_sequence_length)
            length = max(choose_sequence_length(lengths, limit), length * bool(spool.is_text.any()))
        if 2 * (lengths > length).sum() > len(kept) + known_count:
            problem = f"most conversations do not fit in sequence_length {length}"
            if not self._has_version_1_data:
                median = int(np.median(lengths))
                raise HearthlineError(
                    f"{problem}, and none is cut; the median is {median:,} tokens"
                )
            # That version chose the length for cut conversations, and the pool cannot change it.
            spool.is_text[:] = True
            self._report.notes.append(
                f"Since {problem}, they are cut and scored whole, like the pool's earlier data"
            )
        spool.sequence_length = length
        is_long = ~spool.is_text & (spool.lengths > length)
        return self._drop_documents(kept, is_long, f"the conversation has over {length} tokens")

    def _drop_documents(self, kept: Mask, dropped: Mask, reason: str) -> Mask:
        self._report.record_omission(reason, count=int((kept & dropped).sum()))
        return kept & ~dropped

    def _compare_with_pool(
        self, spool: Spool, kept: Mask, keys: NDArray[np.uint64]
    ) -> tuple[Mask, Mask, NDArray[np.uint64]]:
        """Return the documents that expose no held-out text, and those of them that are private.

        The third result orders them for holding out: those that are clearly new come first.
        """
        finder = OverlapFinder(spool, self._tokenizer)
        exposing = self._find_repeating_documents(finder, kept, self._read_held_out)
        limits = np.where(spool.is_text, _compute_copy_limit(kept), 1).astype(np.int32)
        shares = finder.measure_public_shares(kept, self._read_public(), limits)
        is_public = shares >= _PUBLIC_SHARE
        for record in self._records:
            if record.segment.is_withdrawn:
                is_repeated = np.isin(spool.fingerprints, np.frombuffer(record.fingerprints, "<u8"))
                is_lost = not has_segment_files(self._pool_path, record.segment)
                is_public |= is_repeated & (np.isnan(shares) | is_lost)
        is_known = kept & (exposing | is_public)
        is_new = kept & ~is_known
        # Known files always leave some text that is in neither split: it filled no whole batch.
        min_row_count = _MIN_BATCH_COUNT * self._plan.batch_sequence_count
        if spool.count_rows(is_new) < min_row_count and is_known.sum() >= is_new.sum():
            self._report.duplicate_count += int(is_known.sum())
            self._drop_documents(kept, is_new, "too few new documents for a segment")
            raise NoNewDocumentsError
        kept = self._drop_documents(kept, exposing, "the document repeats held-out text")
        keys = keys >> np.uint64(1)
        keys[~(shares < _NEW_SHARE)] |= np.uint64(2**63)
        eligible = kept & ~is_public
        conversations = kept & ~spool.is_text
        eligible &= ~finder.find_public_answers(
            conversations, self._read_public(), _compute_copy_limit(conversations)
        )
        for record in self._records:
            if record.segment.is_withdrawn:
                eligible &= ~self._find_disclosed_documents(spool, finder, eligible, record)
        return kept, eligible, keys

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
        directory, length = self._pool_path / PUBLIC_DIRECTORY, self._plan.sequence_length
        for record in self._records:
            path = directory / record.segment.training.digest
            if record.segment.is_withdrawn and not path.exists():
                continue
            row_count = math.ceil(BLOCK_TOKEN_COUNT / length)
            for rows in read_training_blocks(directory, record.segment, length, row_count):
                yield _convert_rows(rows.reshape(1, -1))  # text continues in the next row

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
        shape = self._plan.batch_sequence_count, self._plan.sequence_length
        batches = read_held_out_tokens(self._get_held_out_path(segment), batch_count, shape)
        return map(_convert_rows, batches)

    def _choose_held_out(
        self,
        spool: Spool,
        kept: Mask,
        eligible: Mask,
        keys: NDArray[np.uint64],
        percent: int | None,
    ) -> Mask:
        plan, total_size = self._plan, int(spool.sizes[kept].sum())
        batch_size = plan.batch_sequence_count * spool.sequence_length
        min_size = (plan.evaluation_batch_count + _MIN_BATCH_COUNT) * batch_size
        size = (plan.evaluation_batch_count + plan.forecast_batch_count) * batch_size
        size = min(size, total_size * (percent or MAX_HELD_OUT_PERCENT) // 100)
        size = max(size, total_size * (percent or MIN_HELD_OUT_PERCENT) // 100, min_size)
        held_out = _select_lowest(spool, eligible, keys, size)
        held_out = self._release_near_duplicates(spool, kept, held_out, max(min_size, size // 2))
        held_out_size = int(spool.sizes[held_out].sum())
        if held_out_size < min_size or total_size - held_out_size < batch_size:
            raise HearthlineError(
                f"too little data: {eligible.sum():,} distinct new documents with "
                f"{spool.sizes[eligible].sum():,} tokens cannot be split into {size:,} held-out "
                f"tokens and {batch_size:,} training tokens; add more documents that were never "
                "public"
            )
        return held_out

    def _release_near_duplicates(
        self, spool: Spool, kept: Mask, held_out: Mask, min_size: int
    ) -> Mask:
        """Remove from `held_out` what the training text repeats, down to `min_size` tokens."""
        # More frequent n-grams are boilerplate. A text can have many revisions, whereas
        # conversations share templates, system prompts and class labels.
        held_out_count = int(held_out.sum())
        max_count = np.full(len(kept), max(1, held_out_count // 100), np.int32)
        max_count[spool.is_text] = max(_MAX_COPY_COUNT, held_out_count // 4)
        finder = OverlapFinder(spool, self._tokenizer)
        read_training = partial(spool.read_blocks, kept & ~held_out)
        shares = np.nan_to_num(finder.measure_public_shares(held_out, read_training(), max_count))
        shares[
            finder.find_public_answers(kept & ~spool.is_text, read_training(), _MAX_COPY_COUNT)
        ] = 1
        is_repeated = shares >= _NEAR_DUPLICATE_SHARE
        size = max(min_size, int(spool.sizes[held_out & ~is_repeated].sum()))
        selected = _select_lowest(spool, held_out, shares, size)
        if count := (selected & is_repeated).sum():
            self._report.notes.append(
                f"The data is repetitive: {count:,} of {selected.sum():,} held-out documents "
                "resemble training text, so the held-out loss overstates progress"
            )
        return selected

    def _write_files(self, spool: Spool, training: Mask, held_out: Mask) -> BuiltSegment:
        plan, length = self._plan, spool.sequence_length
        blob, directory = (
            self._write_training_file(spool, training),
            self._pool_path / HELD_OUT_DIRECTORY,
        )
        row_count = spool.count_rows(held_out)
        seed = derive_seed(self._secret, "held-out-shuffle", len(self._records))
        order = compute_shuffle(seed, row_count)[
            : row_count - row_count % plan.batch_sequence_count
        ]
        batch_rows = np.reshape(order, (-1, plan.batch_sequence_count))
        with (
            tempfile.TemporaryFile(dir=self._pool_path) as file,
            create_temporary_file(directory) as path,
        ):
            spool.write_rows(held_out, file)
            batches = (read_rows(file, 0, length, rows) for rows in batch_rows)
            evaluation_batches = list(itertools.islice(batches, plan.evaluation_batch_count))
            root = write_held_out_file(path, batches)
            digest = move_to_store(path, directory, mode=0o600).digest
        batch_count = len(batch_rows) - len(evaluation_batches)
        segment = DataSegment(blob, spool.count_rows(training), digest, root, batch_count)
        tree = write_row_tree(self._pool_path / PUBLIC_DIRECTORY, segment, length)
        return BuiltSegment(replace(segment, row_tree=tree), length, evaluation_batches)

    def _write_training_file(self, spool: Spool, mask: Mask) -> BlobRef:
        directory = self._pool_path / PUBLIC_DIRECTORY
        with create_temporary_file(directory) as path:
            with path.open("wb") as file:
                file.write(build_tokens_header(spool.count_rows(mask), spool.sequence_length)[0])
                spool.write_rows(mask, file)
            return move_to_store(path, directory)

    def _describe_documents(self, spool: Spool, kept: Mask, training: Mask) -> None:
        self._report.document_count = int(kept.sum())
        self._report.conversation_count = int((kept & ~spool.is_text).sum())
        conversations = training & ~spool.is_text
        block = next(spool.read_blocks(conversations if conversations.any() else training))
        tokens = block.tokens[: block.lengths[0]]
        example = (
            tokens if conversations.any() else split_tokens(tokens[:_MAX_EXAMPLE_TOKEN_COUNT])[0]
        )
        self._report.example = self._tokenizer.describe_tokens(example)
