"""The operator's choices about the data, and the report of what became of it."""

from typing import Literal

import msgspec

from hearthline.protocol.errors import HearthlineError

TextUnit = Literal["file", "paragraph", "line"]

_MAX_REASON_COUNT = 20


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
    omissions: list[Omission] = []
    notes: list[str] = []
    example: list[ExamplePart] = []  # from the training data

    def record_omission(self, reason: str, location: str | None = None, count: int = 1) -> None:
        """Count `count` records, documents or files as left out for `reason`."""
        omissions = {omission.reason: omission for omission in self.omissions}
        if reason not in omissions and len(omissions) >= _MAX_REASON_COUNT:
            reason = "other reasons"
        if reason in omissions:
            omissions[reason].count += count
        elif count:
            self.omissions.append(Omission(reason, count, location))

    def list_lines(self) -> list[str]:
        """Return the report as lines of text."""
        lines = [
            f"Kept {self.document_count:,} documents and removed "
            f"{self.duplicate_count:,} duplicates"
        ]
        if self.fields:
            lines.append(f"Fields used: {', '.join(self.fields)}")
        for omission in self.omissions:
            location = f" (first: {omission.first_location})" if omission.first_location else ""
            lines.append(f"Dropped {omission.count:,}: {omission.reason}{location}")
        lines += self.notes
        if self.example:
            parts = (f">>>{part.text}<<<" if part.is_scored else part.text for part in self.example)
            lines.append("Example; the loss covers the text between >>> and <<<:")
            lines += [f"  | {line}" for line in "".join(parts).split("\n")]
        return lines
