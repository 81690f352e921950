"""The names by which files and records mark their split of a data set."""

import re
from typing import Any

SPLIT_FIELDS = ("split", "data_split", "partition")

_WORD_BOUNDARY = r"(?:(?<![A-Za-z])|(?![A-Za-z])|(?<=[a-z])(?=[A-Z]))"  # also in camel case
EVALUATION_SPLIT_PATTERN, TRAINING_SPLIT_PATTERN = (
    re.compile(rf"{_WORD_BOUNDARY}(?i:({names})(set|data)?){_WORD_BOUNDARY}")
    for names in (
        "(dev)?test(ing)?|val(id(ation)?)?|dev|eval(uation)?|h[eo]ld[-_ ]?out",
        "train(ing)?",
    )
)


def find_evaluation_field(record: Any) -> str | None:
    """Return the field that assigns `record` to a test or validation split, if one does."""
    for name, value in record.items() if isinstance(record, dict) else ():
        is_split = isinstance(value, str) and str(name).strip().casefold() in SPLIT_FIELDS
        if is_split and EVALUATION_SPLIT_PATTERN.search(value):
            return str(name)
    return None
