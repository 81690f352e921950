"""Compares a job's new documents with the text of the pool's other jobs.

A document keeps its side: training text is never held out, and held-out text is never trained on.
Another job's tokens cannot be compared with this one's, so the input is read again with that job's
tokenizer and chat template.
"""

import tempfile
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import suppress
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from hearthline.client.assets import link_base_directory
from hearthline.model.corpus.chat import ChatRenderer
from hearthline.model.corpus.duplicates import compute_document_fingerprint, derive_fingerprint_key
from hearthline.model.corpus.loader import read_documents
from hearthline.model.corpus.options import CorpusOptions, DataReport
from hearthline.model.corpus.pool_text import PoolText
from hearthline.model.corpus.sources import Source
from hearthline.model.corpus.spool import Mask, PendingDocument, Spool
from hearthline.model.corpus.tokenizer import CorpusTokenizer
from hearthline.pool.directory import CHAT_TEMPLATE_FILE, CORPUS_DIRECTORY, PoolDirectory
from hearthline.pool.jobs import read_job_records
from hearthline.pool.segments import SegmentRecord, has_segment_files, read_segment_records
from hearthline.protocol.arithmetic.tensors import decode_tokens
from hearthline.protocol.crypto import Digest
from hearthline.protocol.errors import HearthlineError
from hearthline.protocol.genesis import Job
from hearthline.protocol.tokens import Tokens

REUSE_HINT = (
    "with --set reuse_held_out=true, documents that rounds have disclosed are held out again"
)

Fingerprints = NDArray[np.uint64]
# Takes the `held_out_root` of a job's segments, and returns the private batches of the logged ones.
PrivateBatchCounter = Callable[[Sequence[Digest]], Mapping[Digest, int]]


class Sides(NamedTuple):
    """What other jobs imply for each document."""

    is_held_out: Mask  # it must not become training text
    is_public: Mask  # it must not be held out
    is_repetitive: Mask  # it must lose its passages of `OtherJobs.repeated_texts` to be held out


def load_job_tokenizer(
    pool: PoolDirectory, job: Job, template: str | None = None
) -> CorpusTokenizer:
    """Return the tokenizer of `job`, with its own chat template unless `template` is given."""
    path = pool.path / CHAT_TEMPLATE_FILE
    if template is None and job.number == 1 and path.exists():  # later jobs have it as a base file
        template = path.read_text(encoding="utf-8")
    return CorpusTokenizer(link_base_directory(job.model, pool.public_directory), template)


def read_evaluation_set(pool: PoolDirectory, job: Job) -> Tokens:
    """Return the evaluation set of `job` from the pool directory."""
    data = (pool.public_directory / job.evaluation_set.digest).read_bytes()
    return decode_tokens(job.model.batch_sequence_count, job.model.sequence_length, data)


class OtherJobs:
    """The segments of `pool` whose `job_id` is not among `own_ids`, logged or not.

    With `may_reuse`, a disclosed batch counts as private, as under the parameter `reuse_held_out`.
    """

    def __init__(
        self,
        pool: PoolDirectory,
        own_ids: Sequence[Digest | None],
        count_private_batches: PrivateBatchCounter,
        *,
        may_reuse: bool,
    ) -> None:
        self.shared_batch_counts: dict[Digest, int] = {}  # see `JobRecord`
        self.shared_roots: list[Digest] = []  # see `SegmentRecord`
        self.repeated_texts: list[PoolText] = []  # see `Sides`
        self.has_disclosed_documents = False  # that `may_reuse` would have kept
        self._pool = pool
        self._count_private_batches = count_private_batches
        self.may_reuse = may_reuse
        self._jobs: dict[Digest | None, Job] = {None: pool.first_job}
        self._jobs |= {job_id: item.job for job_id, item in read_job_records(pool.path).items()}
        self._records: dict[Digest | None, list[SegmentRecord]] = {}
        for record in read_segment_records(pool.path, ()):
            if record.job_id not in self._jobs:
                path = pool.path / CORPUS_DIRECTORY / f"{record.job_id}.job"
                raise HearthlineError(f"{path} is missing; copy it from a backup")
            if record.job_id not in own_ids:
                self._records.setdefault(record.job_id, []).append(record)

    def find_sides(
        self,
        fingerprints: Fingerprints,
        sources: Sequence[Source],
        options: CorpusOptions,
        chat: ChatRenderer,
    ) -> Sides:
        """Compare the documents with `fingerprints`, which `chat` has rendered from `sources`."""
        sides = Sides(*np.zeros((len(Sides._fields), len(fingerprints)), np.bool_))
        for job_id, records in self._records.items():
            tokenizer = load_job_tokenizer(self._pool, job := self._jobs[job_id])
            documents = self._read_documents(fingerprints, sources, options, tokenizer.chat, chat)
            with tempfile.TemporaryFile(dir=self._pool.path) as file:
                spool = Spool(file, tokenizer, documents)
                found = self._compare_job(job, records, tokenizer, spool)
            for total, mask in zip(sides, found, strict=True):
                total |= np.isin(fingerprints, spool.fingerprints[mask])
        return sides

    def _read_documents(
        self,
        fingerprints: Fingerprints,
        sources: Sequence[Source],
        options: CorpusOptions,
        their_chat: ChatRenderer,
        own_chat: ChatRenderer,
    ) -> Iterator[PendingDocument]:
        """Yield each document once: from `their_chat`, or from `own_chat` if that refuses it."""
        key, values = derive_fingerprint_key(self._pool.secret), np.unique(fingerprints)
        is_missing = np.ones(len(values), np.bool_)

        def read_source(source: Source, chat: ChatRenderer) -> Iterator[PendingDocument]:
            for location, document in read_documents(source, options, chat, DataReport()):
                fingerprint = compute_document_fingerprint(key, document)
                index = values.searchsorted(np.uint64(fingerprint))
                if index < len(values) and values[index] == fingerprint and is_missing[index]:
                    is_missing[index] = False
                    yield PendingDocument(location, document, fingerprint)

        for source in sources:
            with suppress(HearthlineError):
                yield from read_source(source, their_chat)
        for source in sources if is_missing.any() else ():
            yield from read_source(source, own_chat)

    def _compare_job(
        self, job: Job, records: Sequence[SegmentRecord], tokenizer: CorpusTokenizer, spool: Spool
    ) -> Sides:
        pool, mask = self._pool, np.ones(len(spool.fingerprints), np.bool_)
        shape = job.model.batch_sequence_count, job.model.sequence_length
        # A job that was never logged may not have uploaded it before a restore.
        has_evaluation_set = (pool.public_directory / job.evaluation_set.digest).exists()
        evaluation = [read_evaluation_set(pool, job)] if has_evaluation_set else []

        def build_text(items: Sequence[SegmentRecord]) -> PoolText:
            return PoolText(pool.path, tokenizer, shape, items, (), evaluation)

        active = [
            _set_withdrawn(item, not has_segment_files(pool.path, item.segment)) for item in records
        ]
        is_held_out = build_text(active).find_exposing_documents(spool, mask)
        is_trained = np.zeros_like(mask)
        for record in records:  # n-grams miss a document that only recombines public ones
            if record.held_out_fingerprints is not None:
                is_own = _find_fingerprints(spool, record.held_out_fingerprints)
                is_trained |= _find_fingerprints(spool, record.fingerprints) & ~is_own
                is_held_out |= is_own
        if old_records := [item for item in active if item.held_out_fingerprints is None]:
            is_own, is_stored = build_text(old_records).find_stored_conversations(spool)
            is_trained |= is_stored
            is_held_out |= is_own

        # To its successor, a job is a set of withdrawn segments with a public evaluation set.
        counts = self._count_batches(records, is_shared=bool(is_held_out.any()))
        text = build_text(
            [
                replace(_set_withdrawn(record, True), private_batch_count=count)
                for record, count in zip(records, counts, strict=True)
            ]
        )
        comparison = text.compare_documents(spool, mask)
        is_public = comparison.is_public | comparison.is_exposing | is_trained
        is_private = text.select_private_documents(spool, mask, is_public)
        if not self.may_reuse:
            self.has_disclosed_documents |= bool((is_held_out & ~is_public & ~is_private).any())
        if (is_repetitive := is_private & comparison.is_repetitive).any():
            self.repeated_texts.append(text)
        return Sides(is_held_out, ~is_private, is_repetitive)

    def _count_batches(self, records: Sequence[SegmentRecord], *, is_shared: bool) -> list[int]:
        """Return how many of each segment's last batches count as private."""
        segments = [record.segment for record in records]
        roots = [segment.held_out_root for segment in segments]
        self.shared_roots += roots if is_shared else ()
        if self.may_reuse or not is_shared:
            return [segment.held_out_batch_count for segment in segments]
        logged = self._count_private_batches(roots)
        # Rounds that a restore has lost may have used any batch of a segment that is not pending.
        counts = [
            logged.get(
                segment.held_out_root,
                segment.held_out_batch_count if record.publication == "pending" else 0,
            )
            for record, segment in zip(records, segments, strict=True)
        ]
        self.shared_batch_counts.update(zip(roots, counts, strict=True))
        return counts


def _set_withdrawn(record: SegmentRecord, is_withdrawn: bool) -> SegmentRecord:
    return replace(record, segment=replace(record.segment, is_withdrawn=is_withdrawn))


def _find_fingerprints(spool: Spool, fingerprints: bytes) -> Mask:
    return np.isin(spool.fingerprints, np.frombuffer(fingerprints, "<u8"))
