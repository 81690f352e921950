"""Reads the Raft state in an etcd member's write-ahead log.

etcd documents the format under "etcd persistent storage files". A file is a sequence of frames: a
64-bit length, a `walpb.Record` in Protocol Buffers encoding, and padding to 8 bytes.
"""

from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import Any, NamedTuple

_METADATA, _ENTRY, _HARD_STATE, _SNAPSHOT = 1, 2, 3, 5  # record types
_LENGTH_SIZE = 8  # its last byte describes the padding


class RaftPosition(NamedTuple):
    """The last entry of a member's Raft log. A greater position is a more advanced log."""

    term: int
    entry_index: int


EMPTY_POSITION = RaftPosition(0, 0)


class WalState(NamedTuple):
    """What a member has recorded about itself."""

    member_id: int
    position: RaftPosition  # committed or not
    commit_index: int
    snapshot_index: int


def read_wal_state(directory: Path) -> WalState:
    """Read the log in the member `directory`. etcd must have opened it, which cuts a torn end."""
    member_id, commit_index, position, snapshots = 0, 0, EMPTY_POSITION, [EMPTY_POSITION]
    for path in sorted(directory.glob("member/wal/*.wal")):
        for record_type, fields in _read_records(path):
            if record_type == _METADATA:
                member_id = fields.get(1, 0)
            elif record_type == _ENTRY:  # it replaces all entries from its index on
                position = RaftPosition(fields.get(2, 0), fields.get(3, 0))
            elif record_type == _HARD_STATE:
                commit_index = fields.get(3, 0)
            elif record_type == _SNAPSHOT:
                snapshots.append(RaftPosition(fields.get(2, 0), fields.get(1, 0)))
    snapshot = max(item for item in snapshots if item.entry_index <= commit_index)
    return WalState(member_id, max(position, snapshot), commit_index, snapshot.entry_index)


def _read_records(path: Path) -> Iterator[tuple[int, dict[int, Any]]]:
    with suppress(FileNotFoundError), path.open("rb") as file:  # etcd purges obsolete files
        while size := int.from_bytes(file.read(_LENGTH_SIZE)[:-1], "little"):
            record = _decode_message(file.read(size + -size % _LENGTH_SIZE)[:size])
            yield record.get(1, 0), _decode_message(record.get(3, b""))


def _decode_message(data: bytes) -> dict[int, Any]:
    """Return the fields by number. These messages have only integers and byte strings."""
    fields: dict[int, Any] = {}
    offset = 0
    while offset < len(data):
        tag, offset = _decode_varint(data, offset)
        value, offset = _decode_varint(data, offset)
        is_integer = tag % 8 == 0
        fields[tag // 8] = value if is_integer else data[offset : offset + value]
        offset += 0 if is_integer else value
    return fields


def _decode_varint(data: bytes, offset: int) -> tuple[int, int]:
    value = shift = 0
    while data[offset] >= 0x80:
        value |= (data[offset] - 0x80) << shift
        offset, shift = offset + 1, shift + 7
    return value | data[offset] << shift, offset + 1
