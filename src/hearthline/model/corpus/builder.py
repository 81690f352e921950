"""Builds a data segment: selects the new documents, splits them and writes their files."""

import itertools
import math
import tempfile
import time
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path

import msgspec
import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from hearthline.model.corpus.documents import Document, DocumentKind
from hearthline.model.corpus.duplicates import DuplicateFilter
from hearthline.model.corpus.loader import read_documents
from hearthline.model.corpus.options import CorpusOptions, DataReport
from hearthline.model.corpus.other_jobs import OtherJobs
from hearthline.model.corpus.pool_text import PoolText
from hearthline.model.corpus.sources import Source, estimate_text_length
from hearthline.model.corpus.split import MIN_BATCH_COUNT, Splitter, fit_batch_size
from hearthline.model.corpus.split import SegmentPlan as SegmentPlan
from hearthline.model.corpus.spool import Mask, Spool
from hearthline.model.corpus.tokenizer import CorpusTokenizer
from hearthline.pool.directory import HELD_OUT_DIRECTORY, PUBLIC_DIRECTORY
from hearthline.pool.files import create_temporary_file, move_to_store
from hearthline.pool.held_out import write_held_out_file
from hearthline.pool.row_tree import write_row_tree
from hearthline.pool.segments import SegmentRecord, write_segment_record
from hearthline.pool.training_set import read_rows
from hearthline.protocol.arithmetic.tensors import build_tokens_header
from hearthline.protocol.crypto import derive_seed
from hearthline.protocol.errors import HearthlineError
from hearthline.protocol.genesis import BlobRef, DataSegment
from hearthline.protocol.sampling import compute_shuffle
from hearthline.protocol.tokens import Tokens, split_tokens

MAX_CHOSEN_SEQUENCE_LENGTH = 4096

_SEQUENCE_LENGTH_STEP = 16
_MAX_LOST_PERCENT = 5  # of a document's tokens; a document that loses more is dropped
_MAX_EXAMPLE_TOKEN_COUNT = 64  # of plain text; a conversation is shown whole
_DISCLOSED_REASON = "another job has held the document out, and has disclosed it"
_RESERVED_REASON = "another job has held the document out, so it is never training text"


class NoNewDocumentsError(HearthlineError):
    """Every document is blank or already in the pool."""

    def __init__(self) -> None:
        super().__init__("the data files contain no new text")


class BuiltSegment(msgspec.Struct, frozen=True):
    """A segment whose files and record are in the pool directory."""

    segment: DataSegment
    sequence_length: int
    evaluation_batches: list[Tokens]


def choose_sequence_length(lengths: NDArray[np.int32], max_length: int) -> int:
    """Return a length for all conversations but outliers, which would pad every sequence."""
    fitting = lengths[lengths <= 1.5 * np.percentile(lengths, 99)]
    return min(max_length, _SEQUENCE_LENGTH_STEP * math.ceil(fitting.max() / _SEQUENCE_LENGTH_STEP))


class SegmentBuilder:
    """Writes one segment into the pool directory `pool_path`, after those in `records`.

    `report` receives what is kept and dropped, and `report_progress` the share of the input that
    has been read, with the seconds spent on it. `report_line` announces later steps.
    `open_segments` are those of the open round, whose batches stay private despite a withdrawal.
    `pending_records` are the unpublished `records`, all of whose documents the input must have.
    With `may_be_public`, a lost segment may have had the new documents, so they are refused.
    `other_jobs` is None only for the first segment of job 1.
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
        other_jobs: OtherJobs | None = None,
        evaluation_batches: Sequence[Tokens] = (),
        report_progress: Callable[[float, float], None] = lambda share, elapsed_s: None,
        report_line: Callable[[str], None] = lambda line: None,
        may_be_public: bool = False,
    ) -> None:
        self._pool_path = pool_path
        self._secret = secret
        self._tokenizer = tokenizer
        self._plan = plan
        self._report = report
        self._records = records
        self._other_jobs = other_jobs
        self._report_progress = report_progress
        self._report_line = report_line
        self._may_be_public = may_be_public
        self._duplicates = DuplicateFilter(secret, records, pending_records, report)
        shape = plan.batch_sequence_count, plan.sequence_length
        self._pool_text = PoolText(
            pool_path, tokenizer, shape, records, open_segments, evaluation_batches
        )

    def build_segment(self, sources: Sequence[Source], options: CorpusOptions) -> BuiltSegment:
        """Write the files and the record for the new documents in `sources`."""
        with (
            tempfile.TemporaryFile(dir=self._pool_path) as file,
            tempfile.TemporaryFile(dir=self._pool_path) as private_file,
        ):
            documents = self._read_all_documents(sources, options)
            spool = Spool(file, self._tokenizer, self._duplicates.select_new_documents(documents))
            self._duplicates.check_pending_records(self._pool_path)
            distinct, long_fingerprints = self._duplicates.find_distinct_documents(spool)
            kept = eligible = usable = self._select_documents(spool, distinct)
            row_count = spool.count_rows(usable)
            self._plan = fit_batch_size(self._plan, row_count, options.held_out_percent)
            splitter = Splitter(spool, self._tokenizer, self._plan, self._report, usable)
            pool_share, private_spool = None, spool
            is_reserved = is_repetitive = np.zeros_like(kept)
            if self._records:
                self._report_line("Comparing the new documents with the pool's data")
                kept, eligible, is_repetitive = self._compare_with_pool(spool, usable, splitter)
                pool_share = self._records[0].held_out_share
            if self._other_jobs:
                is_reserved, is_public, repeats_job = self._other_jobs.find_sides(
                    spool.fingerprints, sources, options, self._tokenizer.chat
                )
                kept = self._drop_documents(kept, is_reserved & is_public, _DISCLOSED_REASON)
                eligible = eligible & ~is_public
                is_repetitive = is_repetitive | eligible & repeats_job
            if is_repetitive.any():
                other_texts = self._other_jobs.repeated_texts if self._other_jobs else ()
                private_spool = self._pool_text.remove_public_passages(
                    spool, is_repetitive, other_texts, private_file
                )
            held_out, share = splitter.choose_held_out(
                kept, eligible, private_spool.sizes, options.held_out_percent, pool_share
            )
            kept = self._drop_documents(kept, is_reserved & ~held_out, _RESERVED_REASON)
            if not (kept & ~held_out).any():
                raise HearthlineError(f"no training text is left: {_RESERVED_REASON}")
            built = self._write_files(spool, kept & ~held_out, private_spool, held_out)
            self._describe_documents(spool, kept, kept & ~held_out)
        job_id = built.segment.held_out_digest if self._other_jobs else None
        may_reuse = self._other_jobs is not None and self._other_jobs.may_reuse
        record = SegmentRecord(
            built.segment,
            # Repeating the call then adds nothing.
            spool.fingerprints[usable].tobytes() + long_fingerprints.tobytes(),
            len(self._records),
            options.fields,
            options.text_unit or "file",
            options.answer_field,
            publication="pending" if self._records or job_id else "complete",  # in the genesis
            held_out_share=None if self._records else share,
            held_out_fingerprints=spool.fingerprints[held_out].tobytes(),
            job_id=self._records[0].job_id if self._records else job_id,
            shared_roots=tuple(self._other_jobs.shared_roots) if self._other_jobs else (),
            has_reused_text=may_reuse and bool((held_out & is_reserved).any()),
        )
        write_segment_record(self._pool_path, record)
        return built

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

    def _select_documents(self, spool: Spool, kept: Mask) -> Mask:
        """Fix the sequence length of `spool`, and return the usable documents in `kept`."""
        known_count = self._report.duplicate_count
        self._report.duplicate_count += int((~kept).sum())
        if not spool.lengths[kept].any():
            raise NoNewDocumentsError
        kept = self._drop_unrepresentable_documents(spool, kept, known_count)
        is_unanswered = spool.kinds == DocumentKind.UNANSWERED
        if self._duplicates.has_answers:
            kept = self._drop_documents(kept, is_unanswered, "the conversation has no answer")
        elif is_unanswered.any():
            self._report.notes.append("No message is an answer, so the loss covers the others")
        length, lengths = self._plan.sequence_length, spool.lengths[kept & ~spool.is_text]
        if len(lengths) and not self._plan.is_length_fixed:
            limit = min(MAX_CHOSEN_SEQUENCE_LENGTH, self._tokenizer.max_sequence_length)
            length = max(choose_sequence_length(lengths, limit), length * bool(spool.is_text.any()))
        if 2 * (lengths > length).sum() > len(kept) + known_count:
            problem = f"most conversations do not fit in sequence_length {length}"
            if not self._duplicates.has_version_1_data:
                median = int(np.median(lengths))
                raise HearthlineError(
                    f"{problem}, and none is cut; the median is {median:,} tokens"
                )
            # That version chose the length for cut conversations, and the pool cannot change it.
            spool.is_text[:] = True
            self._report.notes.append(
                f"Since {problem}, they are cut and scored whole, like the pool's earlier data: "
                f"{len(lengths):,} conversations"
            )
        spool.sequence_length = length
        is_long = ~spool.is_text & (spool.lengths > length)
        return self._drop_documents(kept, is_long, f"the conversation has over {length} tokens")

    def _drop_unrepresentable_documents(self, spool: Spool, kept: Mask, known_count: int) -> Mask:
        """Drop the documents of which the tokenizer loses much. Raise if those are most of them."""
        is_damaged = spool.lost_counts > spool.lengths * (_MAX_LOST_PERCENT / 100)
        problem = (
            f"over {_MAX_LOST_PERCENT}% of the text is unknown to the model's tokenizer, which "
            "drops or replaces it"
        )
        if 2 * (count := int((kept & is_damaged).sum())) > kept.sum() + known_count:
            raise HearthlineError(
                f"in {count:,} of {kept.sum():,} new documents, {problem}; choose another --model"
            )
        return self._drop_documents(kept, is_damaged, problem)

    def _drop_documents(self, kept: Mask, dropped: Mask, reason: str) -> Mask:
        self._report.record_omission(reason, count=int((kept & dropped).sum()))
        return kept & ~dropped

    def _compare_with_pool(
        self, spool: Spool, kept: Mask, splitter: Splitter
    ) -> tuple[Mask, Mask, Mask]:
        """Return the documents that expose no held-out text, and two subsets of them.

        The first can be held out. The second has those of the first that are partly public.
        """
        comparison = self._pool_text.compare_documents(spool, kept)
        is_exposing, is_public, is_clearly_new, is_repetitive = comparison
        is_known = kept & (is_exposing | is_public)
        is_new = kept & ~is_known
        # Known files always leave some text that is in neither split: it filled no whole batch.
        min_row_count = MIN_BATCH_COUNT * self._plan.batch_sequence_count
        if spool.count_rows(is_new) < min_row_count and is_known.sum() >= is_new.sum():
            self._report.duplicate_count += int(is_known.sum())
            self._drop_documents(kept, is_new, "too few new documents for a segment")
            raise NoNewDocumentsError
        if self._may_be_public:
            raise HearthlineError(
                f"a restore may have lost additions, so {is_new.sum():,} documents that the pool "
                "has no record of may be public or disclosed; nothing was published. Omit every "
                "file whose text was added after the restored backup, and pass --never-added"
            )
        kept = self._drop_documents(kept, is_exposing, "the document repeats held-out text")
        splitter.defer_documents(~is_clearly_new)
        eligible = self._pool_text.select_private_documents(spool, kept, is_public)
        return kept, eligible, eligible & is_repetitive

    def _write_files(
        self, spool: Spool, training: Mask, private_spool: Spool, held_out: Mask
    ) -> BuiltSegment:
        """Write the documents `training` of `spool`, and `held_out` of `private_spool`."""
        plan, length = self._plan, spool.sequence_length
        blob, directory = (
            self._write_training_file(spool, training),
            self._pool_path / HELD_OUT_DIRECTORY,
        )
        row_count = private_spool.count_rows(held_out)
        seed = derive_seed(self._secret, "held-out-shuffle", len(self._records))
        order = compute_shuffle(seed, row_count)[
            : row_count - row_count % plan.batch_sequence_count
        ]
        batch_rows = np.reshape(order, (-1, plan.batch_sequence_count))
        with (
            tempfile.TemporaryFile(dir=self._pool_path) as file,
            create_temporary_file(directory) as path,
        ):
            private_spool.write_rows(held_out, file)
            batches = (read_rows(file, 0, length, rows) for rows in batch_rows)
            evaluation_batches = list(itertools.islice(batches, plan.evaluation_batch_count))
            root = write_held_out_file(path, batches)
            digest = move_to_store(path, directory, mode=0o600).digest
        self._report.record_change(
            "Held-out sequences left out because they fill no whole batch",
            count=row_count - len(order),
        )
        self._report.record_change(
            "Tokens left out because they fill no whole sequence",
            count=spool.count_leftover_tokens(training)
            + private_spool.count_leftover_tokens(held_out),
        )
        self._report.record_change(
            "Tokens left out of held-out documents because the pool has published them",
            count=spool.count_tokens(held_out) - private_spool.count_tokens(held_out),
        )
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
        self._report.record_change(
            "Words or characters that the model's tokenizer drops or replaces",
            count=int(spool.lost_counts[kept].sum()),
        )
        self._report.record_change(
            "Documents of plain text with special tokens, which keep their token IDs",
            count=int(spool.has_special_tokens[kept].sum()),
        )
        conversations = training & ~spool.is_text
        block = next(spool.read_blocks(conversations if conversations.any() else training))
        tokens = block.tokens[: block.lengths[0]]
        example = (
            tokens if conversations.any() else split_tokens(tokens[:_MAX_EXAMPLE_TOKEN_COUNT])[0]
        )
        self._report.example = self._tokenizer.describe_tokens(example)
