"""Documents: the units of deduplication and of the held-out split."""

import itertools
import re
import unicodedata
import zlib
from collections.abc import Iterable, Iterator
from enum import IntEnum
from typing import NamedTuple

from blake3 import blake3

MAX_RECORD_LENGTH = 2**24  # characters in one line or record
MAX_UNSPLIT_LENGTH = 2**15

# Stored fingerprints depend on these, and on MAX_UNSPLIT_LENGTH.
_MIN_SECTION_LENGTH = 2**11
_MEAN_BOUNDARY_DISTANCE = 2**13

_WHITESPACE_PATTERN = re.compile(r"\s+")
_TAIL_LENGTH = 32  # characters whose normal form can depend on the next section


class InvalidRecordError(Exception):
    """One record cannot be used. The message has none of its content, so equal causes add up."""


class RejectedAnswerError(InvalidRecordError):
    """A record of preference data is well-formed, but marks its answer as undesirable."""


class AmbiguousRow(dict[str, str]):
    """A CSV row that may be several rows, so that one cell may contain other columns."""

    REASON = "quotes enclose lines that may be separate rows"


class DocumentKind(IntEnum):
    """Plain text is packed into sequences; a conversation has a sequence of its own."""

    TEXT = 0
    CONVERSATION = 1
    UNANSWERED = 2  # a conversation without an assistant message


class Document(NamedTuple):
    """Text that is ready for the tokenizer."""

    text: str
    is_first: bool = True  # whether the model's begin token precedes it
    is_last: bool = True  # whether the model's end token follows it
    kind: DocumentKind = DocumentKind.TEXT
    scored_spans: tuple[tuple[int, int], ...] = ()  # character ranges of a conversation
    content: str = ""  # of a conversation: its messages without template and system prompt
    basic_content: str = ""  # `content` without reasoning and other extra keys, if it has any
    changes: tuple[str, ...] = ()  # what the chat template omits or edits, for the report


def compute_fingerprint(key: bytes, text: str) -> int:
    """Return a keyed 64-bit hash of `text` that ignores case, whitespace and Unicode form."""
    normalized = " ".join(unicodedata.normalize("NFKC", text).casefold().split())
    return int.from_bytes(blake3(normalized.encode(), key=key).digest(8), "little")


class SectionHasher:
    """Computes `compute_fingerprint` of a long text from its sections, in constant memory."""

    def __init__(self, key: bytes) -> None:
        self._hasher, self._tail = blake3(key=key), ""

    def add_section(self, section: str) -> None:
        """Append `section` to the text."""
        text = _WHITESPACE_PATTERN.sub(" ", unicodedata.normalize("NFKC", self._tail + section))
        text = text if self._tail else text.lstrip()
        self._hasher.update(text[:-_TAIL_LENGTH].casefold().encode())
        self._tail = text[-_TAIL_LENGTH:]

    def compute_fingerprint(self) -> int:
        """Return the fingerprint of the concatenated sections."""
        hasher = self._hasher.copy().update(self._tail.rstrip().casefold().encode())
        return int.from_bytes(hasher.digest(8), "little")


def split_sections(lines: Iterable[str]) -> Iterator[Document]:
    """Yield `lines` as one document or, if they are long, as sections.

    A boundary depends on the content of its line, so a passage that occurs twice is cut at the
    same lines and its sections are recognized as duplicates.
    """
    remaining = itertools.dropwhile(str.isspace, lines)
    head, head_length = [], 0
    while head_length <= MAX_UNSPLIT_LENGTH and (line := next(remaining, "")):
        head.append(line)
        head_length += len(line)
    is_long = head_length > MAX_UNSPLIT_LENGTH
    section, is_first = "", True
    for line in itertools.chain(head, remaining):
        if is_long and _is_section_start(line.strip(), len(section)):
            yield Document(section, is_first, is_last=False)
            section, is_first = "", False
        section += line
    yield Document(section.rstrip(), is_first)


def _is_section_start(line: str, section_length: int) -> bool:
    if not line or section_length < _MIN_SECTION_LENGTH:
        return False
    is_boundary = zlib.crc32(line.encode()) % _MEAN_BOUNDARY_DISTANCE < len(line)
    return is_boundary or section_length >= MAX_UNSPLIT_LENGTH
