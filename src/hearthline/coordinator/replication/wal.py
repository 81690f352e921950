"""Reads the Raft state in an etcd member's write-ahead log, and advances its commit index.

etcd documents the format under "etcd persistent storage files". A file is a sequence of frames: a
64-bit length, a `walpb.Record` in Protocol Buffers encoding, and padding to 8 bytes.
"""

import os
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import Any, NamedTuple

_METADATA, _ENTRY, _HARD_STATE, _SNAPSHOT = 1, 2, 3, 5  # record types
_LENGTH_SIZE = 8  # its last byte describes the padding
_CRC_POLYNOMIAL, _CRC_MASK = 0x82F63B78, 0xFFFFFFFF  # CRC-32C


class RaftPosition(NamedTuple):
    """The last entry of a member's Raft log. A greater position is a more advanced log."""

    term: int
    entry_index: int


EMPTY_POSITION = RaftPosition(0, 0)


class WalState(NamedTuple):
    """What a member has recorded about itself."""

    member_id: int
    cluster_id: int
    term: int
    position: RaftPosition  # committed or not
    commit_index: int
    snapshot_index: int


class _Record(NamedTuple):
    record_type: int
    checksum: int  # of the data of this record and all earlier ones
    data: bytes
    end_offset: int


def read_wal_state(directory: Path) -> WalState:
    """Read the log in the member `directory`. etcd must have opened it, which cuts a torn end."""
    member_id = cluster_id = term = commit_index = 0
    position, snapshots = EMPTY_POSITION, [EMPTY_POSITION]
    for path in list_wal_files(directory):
        for record in _read_records(path):
            fields = _decode_message(record.data)
            if record.record_type == _METADATA:
                member_id, cluster_id = fields.get(1, 0), fields.get(2, 0)
            elif record.record_type == _ENTRY:  # it replaces all entries from its index on
                position = RaftPosition(fields.get(2, 0), fields.get(3, 0))
            elif record.record_type == _HARD_STATE:
                term, commit_index = fields.get(1, 0), fields.get(3, 0)
            elif record.record_type == _SNAPSHOT:
                snapshots.append(RaftPosition(fields.get(2, 0), fields.get(1, 0)))
    snapshot = max(item for item in snapshots if item.entry_index <= commit_index)
    position = max(position, snapshot)
    term = max(term, position.term)
    return WalState(member_id, cluster_id, term, position, commit_index, snapshot.entry_index)


def commit_all_entries(directory: Path, min_term: int = 0) -> None:
    """Append a `raftpb.HardState` that commits the last entry in the member `directory`.

    etcd saves its commit index lazily, so the entries after it can include acknowledged writes.
    The member continues in `min_term`, or in its own term if that is higher.
    """
    state, path = read_wal_state(directory), list_wal_files(directory)[-1]
    if state.commit_index >= state.position.entry_index and state.term >= min_term:
        return
    last = max(_read_records(path), key=lambda record: record.end_offset)
    data = _encode_message({1: max(state.term, min_term), 3: state.position.entry_index})
    record = _encode_message({1: _HARD_STATE, 2: _update_checksum(last.checksum, data), 3: data})
    padding_size = -len(record) % _LENGTH_SIZE
    length = len(record) | (padding_size and 0x80 | padding_size) << 56
    with path.open("r+b") as file:
        file.seek(last.end_offset)
        file.write(length.to_bytes(_LENGTH_SIZE, "little") + record + bytes(padding_size))
        file.flush()
        os.fsync(file.fileno())


def list_wal_files(directory: Path) -> list[Path]:
    """Return the log files in the member `directory`, the oldest first."""
    return sorted(directory.glob("member/wal/*.wal"))


def _read_records(path: Path) -> Iterator[_Record]:
    with suppress(FileNotFoundError), path.open("rb") as file:  # etcd purges obsolete files
        while size := int.from_bytes(file.read(_LENGTH_SIZE)[:-1], "little"):
            fields = _decode_message(file.read(size + -size % _LENGTH_SIZE)[:size])
            yield _Record(fields.get(1, 0), fields.get(2, 0), fields.get(3, b""), file.tell())


def _update_checksum(checksum: int, data: bytes) -> int:
    checksum ^= _CRC_MASK
    for byte in data:
        checksum ^= byte
        for _ in range(8):
            checksum = checksum >> 1 ^ _CRC_POLYNOMIAL * (checksum & 1)
    return checksum ^ _CRC_MASK


def _encode_message(fields: dict[int, int | bytes]) -> bytes:
    return b"".join(
        _encode_varint(8 * number) + _encode_varint(value)
        if isinstance(value, int)
        else _encode_varint(8 * number + 2) + _encode_varint(len(value)) + value
        for number, value in fields.items()
    )


def _encode_varint(value: int) -> bytes:
    rest, digit = divmod(value, 0x80)
    return bytes([digit | 0x80]) + _encode_varint(rest) if rest else bytes([digit])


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
