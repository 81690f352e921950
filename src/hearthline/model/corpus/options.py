"""The operator's choices about the data, and the report of what became of it."""

from collections.abc import Iterable
from typing import Literal

import msgspec

from hearthline.protocol.errors import HearthlineError

TextUnit = Literal["file", "paragraph", "line"]

_MAX_REASON_COUNT = 20
_MAX_NAME_LENGTH = 40


class CorpusOptions(msgspec.Struct, frozen=True, kw_only=True):
    """How files become documents, and which share of their tokens is held out."""

    fields: tuple[str, ...] = ()  # empty: those of a known layout
    answer_field: str | None = None  # `fields` are then the prompt
    text_unit: TextUnit | None = None  # None: "file", for files that cannot be meant as records
    held_out_percent: int | None = None  # None: sized from the forecast

    def __post_init__(self) -> None:
        if self.answer_field and not set(self.fields) - {self.answer_field}:
            raise HearthlineError("--answer-field needs the prompt's fields; add them with --field")


class Omission(msgspec.Struct):
    """Input that was left out for one reason."""

    reason: str
    count: int
    first_location: str | None

    @property
    def location_suffix(self) -> str:
        """The end of the report's line."""
        return f" (first: {self.first_location})" if self.first_location else ""


def _add_count(items: list[Omission], added: Omission, overflow_reason: str) -> None:
    by_reason = {item.reason: item for item in items}
    if added.reason not in by_reason and len(items) >= _MAX_REASON_COUNT:
        added.reason = overflow_reason
    if added.reason in by_reason:
        by_reason[added.reason].count += added.count
    elif added.count:
        items.append(added)


class ExamplePart(msgspec.Struct, frozen=True):
    """Consecutive tokens of an example that all count toward the loss, or all do not."""

    text: str
    is_scored: bool


class DataReport(msgspec.Struct):
    """What was kept and what was left out."""

    document_count: int = 0
    conversation_count: int = 0  # included in `document_count`
    duplicate_count: int = 0
    fields: list[str] = []  # whose values are published
    unused_fields: dict[str, int] = {}  # the number of kept records that have each
    omissions: list[Omission] = []
    changes: list[Omission] = []  # parts of kept records that were left out or replaced
    notes: list[str] = []
    example: list[ExamplePart] = []  # from the training data

    def record_omission(self, reason: str, location: str | None = None, count: int = 1) -> None:
        """Count `count` records, documents or files as left out for `reason`."""
        _add_count(self.omissions, Omission(reason, count, location), "other reasons")

    def record_unused_fields(self, names: Iterable[str]) -> None:
        """Count one record whose fields `names` are left out."""
        counts = self.unused_fields
        for name in names:
            name = name[:_MAX_NAME_LENGTH]
            if name not in counts and len(counts) >= _MAX_REASON_COUNT:
                name = "others"
            counts[name] = counts.get(name, 0) + 1

    def record_change(self, description: str, location: str | None = None, count: int = 1) -> None:
        """Add `count` to what `description` names, such as "Tokens left out"."""
        _add_count(self.changes, Omission(description, count, location), "Other changes")

    def list_lines(self) -> list[str]:
        """Return the report as lines of text."""
        lines = [
            f"Kept {self.document_count:,} documents and removed "
            f"{self.duplicate_count:,} duplicates"
        ]
        if self.fields:
            lines.append(f"Fields used: {', '.join(self.fields)}")
        if self.unused_fields:
            counts = (f"{name} ({count:,} records)" for name, count in self.unused_fields.items())
            lines.append(f"Fields left out: {', '.join(counts)}")
        for omission in self.omissions:
            lines.append(f"Dropped {omission.count:,}: {omission.reason}{omission.location_suffix}")
        lines += [f"{item.reason}: {item.count:,}{item.location_suffix}" for item in self.changes]
        lines += self.notes
        if self.example:
            parts = (f">>>{part.text}<<<" if part.is_scored else part.text for part in self.example)
            lines.append("Example; the loss covers the text between >>> and <<<:")
            lines += [f"  | {line}" for line in "".join(parts).split("\n")]
        return lines
