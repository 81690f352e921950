"""The schema of log records is fixed per protocol version: a peer halts on what it cannot decode.

`python -m tests.protocol.test_log_schema` writes the file of the current version.
"""

import re
from pathlib import Path

import msgspec

from hearthline.coordinator.formats import LogBatch, Proposal
from hearthline.protocol.entries import Entry
from hearthline.protocol.version import PROTOCOL_VERSION

SCHEMA_PATH = Path(__file__).with_name(f"log_schema_{PROTOCOL_VERSION}.txt")


def format_schema(schema):
    values = {key: value for key, value in schema.items() if key not in ("description", "title")}
    text = msgspec.json.encode(values, order="sorted").decode()
    return text.replace('"', "").replace("#/$defs/", "")


def list_schema_lines():
    """Return one line for each type in a log record, and one for each of its fields."""
    lines, (_, schemas) = [], msgspec.json.schema_components([LogBatch, Proposal, Entry])
    for name, schema in schemas.items():
        fields = schema.pop("properties", {})
        lines += (f"{name}.{field} {format_schema(value)}" for field, value in fields.items())
        lines.append(f"{name} {format_schema(schema)}")
    return sorted(re.sub(r"hearthline(\.[a-z_]+)+\.", "", line) for line in lines)


def test_log_schema_is_that_of_its_protocol_version():
    assert set(list_schema_lines()) == set(SCHEMA_PATH.read_text().splitlines()), (
        f"the log schema differs from {SCHEMA_PATH.name}, so other coordinators of protocol "
        f"version {PROTOCOL_VERSION} would halt or diverge. Raise PROTOCOL_VERSION, unless no "
        "release has it yet; then run `python -m tests.protocol.test_log_schema`"
    )


if __name__ == "__main__":
    SCHEMA_PATH.write_text("\n".join(list_schema_lines()) + "\n")
