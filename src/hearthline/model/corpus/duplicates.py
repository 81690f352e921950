"""Recognizes repeated and known documents by their fingerprints."""

from array import array
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from hearthline.model.corpus.documents import (
    Document,
    DocumentKind,
    SectionHasher,
    compute_fingerprint,
)
from hearthline.model.corpus.options import DataReport
from hearthline.model.corpus.spool import Mask, PendingDocument, Spool
from hearthline.pool.segments import SegmentRecord
from hearthline.protocol.crypto import derive_seed
from hearthline.protocol.errors import HearthlineError


def derive_fingerprint_key(secret: bytes) -> bytes:
    """Return the key of the fingerprints of all of a pool's jobs."""
    return bytes.fromhex(derive_seed(secret, "document-fingerprint"))


def compute_document_fingerprint(key: bytes, document: Document) -> int:
    """Return the fingerprint of `document`, which depends on no tokenizer."""
    return compute_fingerprint(key, document.content or document.text)


class _FingerprintSet:
    def __init__(self, records: Iterable[SegmentRecord]) -> None:
        self._values = np.sort(
            np.frombuffer(b"".join(item.fingerprints for item in records), "<u8")
        )

    def __contains__(self, fingerprint: int) -> bool:
        index = self._values.searchsorted(np.uint64(fingerprint))
        return bool(index < len(self._values) and self._values[index] == fingerprint)


class DuplicateFilter:
    """Compares the documents of one input with `records`, and with each other.

    `pending_records` are the unpublished `records`, all of whose documents the input must have.
    """

    def __init__(
        self,
        secret: bytes,
        records: Sequence[SegmentRecord],
        pending_records: Sequence[SegmentRecord],
        report: DataReport,
    ) -> None:
        self.has_answers = False  # whether any conversation of the input has an assistant message
        self.has_version_1_data = any(record.format_version == 1 for record in records)
        self._key = derive_fingerprint_key(secret)
        self._has_records = bool(records)
        self._pending_records = pending_records
        self._report = report
        self._input_fingerprints = array("Q")  # for the comparison with `pending_records`
        self._known = _FingerprintSet(item for item in records if item.excludes_documents)
        self._known_in_version_2 = _FingerprintSet(
            item for item in records if item.format_version == 2 and item.excludes_documents
        )
        self._long_texts: list[tuple[int, slice]] = []  # a fingerprint, and sections in the spool

    def select_new_documents(
        self, documents: Iterable[tuple[str, Document]]
    ) -> Iterator[PendingDocument]:
        """Yield those of `documents`, each after its location, that no record has."""
        key = self._key
        hasher, first_index, document_count = SectionHasher(key), 0, 0
        for location, document in documents:
            self.has_answers |= document.kind == DocumentKind.CONVERSATION
            if document.is_first:
                first_index = document_count
            fingerprint = compute_document_fingerprint(key, document)
            if self._pending_records:
                self._input_fingerprints.append(fingerprint)
            if self._has_records and (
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
        may_be_known = self.has_version_1_data and bool(document.content)
        return may_be_known and compute_fingerprint(key, document.text) in self._known

    def check_pending_records(self, pool_path: Path) -> None:
        """Raise unless the input repeats the interrupted additions, which may be cancelled ones."""
        self._input_fingerprints.extend(fingerprint for fingerprint, _ in self._long_texts)
        for record in self._pending_records:
            fingerprints = np.frombuffer(record.fingerprints, "<u8")
            if not np.isin(fingerprints, np.asarray(self._input_fingerprints)).all():
                index = record.segment_index
                raise HearthlineError(
                    f"an interrupted add-data left segment {index}, which has documents that are "
                    "not in these files; nothing was published. Repeat that command, or discard "
                    f"the segment with `hearthline pool withdraw-data {pool_path} {index}`"
                )

    def find_distinct_documents(self, spool: Spool) -> tuple[Mask, NDArray[np.uint64]]:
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
