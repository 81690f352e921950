"""Stores final rounds in parts that can be read alone, and joins them into the hashed bytes."""

from collections.abc import Iterator
from sqlite3 import Connection
from typing import Any, Literal, NamedTuple, Self

import msgspec
from msgspec import Raw

from hearthline.coordinator.replication.log import LogDivergedError
from hearthline.protocol.crypto import PublicKey
from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.protocol.records import RoundRecord, compute_body_digest

ResultKind = Literal["updates", "validators"]
ChunkQuery = tuple[str, tuple[object, ...]]  # SQL whose rows, joined by commas, are some JSON text

CHUNK_SIZE = 2**18
# `executemany` would reacquire the GIL for every row, and one statement would copy the whole round.
_ROWS_PER_STATEMENT = 500
_ROW_FIELDS = ("updates", "validators", "transfers")
_DOCUMENT_FIELDS = ("audits", "evidence")
_UNHASHED_FIELDS = ("signature", "diagnostics")

_INSERT_RESULTS = """
INSERT INTO results
SELECT :round_number, :kind,
    coalesce(json_extract(value, '$.commit.key'), json_extract(value, '$.key')), :start + key,
    json_extract(value, '$.reward'), coalesce(json_extract(value, '$.slashed'), 0), value
FROM json_each(CAST(:rows AS TEXT))
"""
_INSERT_TRANSFERS = """
INSERT INTO transfers
SELECT :round_number, json_extract(value, '$.key'), :start + key,
    json_extract(value, '$.vested'), json_extract(value, '$.forfeited'), value
FROM json_each(CAST(:rows AS TEXT))
"""


class ArchivedRound(NamedTuple):
    """A record of any protocol version, as fields that encode to the bytes that were hashed."""

    round_number: int
    header: bytes
    body: dict[str, Any]
    unhashed_fields: dict[str, Any]

    @classmethod
    def from_record(cls, record: RoundRecord) -> Self:
        """Wrap the state machine's `record`. Its large fields are encoded when they are stored."""
        fields = msgspec.structs.asdict(record.body)
        return cls(
            record.header.round_number,
            msgspec.json.encode(record.header),
            {name: value for name, value in fields.items() if value is not msgspec.UNSET},
            {name: getattr(record, name) for name in _UNHASHED_FIELDS},
        )

    @classmethod
    def from_json(cls, data: bytes) -> Self:
        """Split the record `data` that a coordinator sent, after checking its `body_digest`."""
        fields = msgspec.json.decode(data, type=dict[str, Raw])
        header_json, body_json = bytes(fields.pop("header")), fields.pop("body")
        header = msgspec.json.decode(header_json)
        if compute_body_digest(body_json) != header["body_digest"]:
            raise RefusedError(
                ErrorCode.UNAVAILABLE,
                f"the body of round {header['round_number']} does not match its body_digest",
            )
        body = {
            name: msgspec.json.decode(value, type=list[Raw]) if name in _ROW_FIELDS else value
            for name, value in msgspec.json.decode(body_json, type=dict[str, Raw]).items()
        }
        return cls(header["round_number"], header_json, body, fields)

    def encode_metadata(self) -> bytes:
        """Return the body with empty lists for the fields that grow with the worker count."""
        large_fields = self.body.keys() & {*_ROW_FIELDS, *_DOCUMENT_FIELDS}
        return msgspec.json.encode(self.body | {name: [] for name in large_fields})


class RoundMetadata(NamedTuple):
    """The stored JSON of a final round's small parts."""

    header: Raw
    body: dict[str, Raw]  # as `ArchivedRound.encode_metadata` returns it
    unhashed_fields: dict[str, Any]


class IndexedResult(NamedTuple):
    """An encoded `UpdateResult` or `ValidatorResult`, and its index in the round's record."""

    result_index: int
    result: Raw


def insert_round(connection: Connection, final_round: ArchivedRound) -> bool:
    """Store `final_round` and return True, or return False if it is stored already."""
    number, body = final_round.round_number, final_round.body
    if (stored := read_metadata(connection, number)) is not None:
        if bytes(stored.header) != final_round.header:
            raise LogDivergedError(f"the database already holds another header of round {number}")
        return False
    connection.execute(
        "INSERT INTO rounds VALUES (?, CAST(? AS TEXT), CAST(? AS TEXT))",
        (number, final_round.header, final_round.encode_metadata()),
    )
    for name in _ROW_FIELDS:
        statement = _INSERT_TRANSFERS if name == "transfers" else _INSERT_RESULTS
        for start in range(0, len(body.get(name, ())), _ROWS_PER_STATEMENT):
            rows = msgspec.json.encode(body[name][start : start + _ROWS_PER_STATEMENT])
            values = {"round_number": number, "kind": name, "start": start, "rows": rows}
            connection.execute(statement, values)
    documents = {name: body[name] for name in _DOCUMENT_FIELDS if name in body}
    for name, value in (documents | final_round.unhashed_fields).items():
        insert_document(connection, f"rounds/{number}/{name}", msgspec.json.encode(value))
    return True


def insert_document(connection: Connection, name: str, content: bytes | memoryview) -> None:
    """Store `content` under `name`."""
    starts = range(0, len(content), CHUNK_SIZE)
    connection.executemany(
        "INSERT INTO documents VALUES (?, ?, ?)",
        ((name, index, content[start : start + CHUNK_SIZE]) for index, start in enumerate(starts)),
    )


def list_document_chunks(connection: Connection, name: str) -> list[bytes | ChunkQuery]:
    """Return the chunks of document `name` for `read_chunk`; none if it does not exist."""
    rows = connection.execute(
        "SELECT rowid FROM documents WHERE name = ? ORDER BY chunk_index", (name,)
    )
    return [("SELECT content FROM documents WHERE rowid = ?", row) for row in rows]


def list_record_chunks(connection: Connection, round_number: int) -> list[bytes | ChunkQuery]:
    """Return the chunks of a stored round's record for `read_chunk`."""
    metadata = read_metadata(connection, round_number)
    assert metadata is not None
    chunks: list[bytes | ChunkQuery] = [b'{"header":%s,"body":' % bytes(metadata.header)]
    for index, (name, value) in enumerate(metadata.body.items()):
        chunks.append(f'{"," if index else "{"}"{name}":'.encode())
        if name in _ROW_FIELDS:
            chunks += [b"[", *_list_row_chunks(connection, round_number, name), b"]"]
        elif name in _DOCUMENT_FIELDS:
            chunks += list_document_chunks(connection, f"rounds/{round_number}/{name}")
        else:
            chunks.append(bytes(value))
    unhashed = metadata.unhashed_fields
    return [*chunks, b"}," + msgspec.json.encode(unhashed)[1:] if unhashed else b"}}"]


def _list_row_chunks(
    connection: Connection, number: int, name: str
) -> Iterator[bytes | ChunkQuery]:
    """The rows of one list are inserted in order and never deleted, so they are adjacent."""
    table, column, condition = ("results", "result", f"kind = '{name}'")
    if name == "transfers":
        table, column, condition = ("transfers", "transfer", "TRUE")
    first, last = connection.execute(
        f"SELECT min(rowid), max(rowid) FROM {table} WHERE round_number = ? AND {condition}",
        (number,),
    ).fetchone()
    query = f"SELECT CAST({column} AS BLOB) FROM {table} WHERE rowid BETWEEN ? AND ? ORDER BY rowid"
    for start in () if first is None else range(first, last + 1, _ROWS_PER_STATEMENT):
        if start > first:
            yield b","
        yield query, (start, min(last, start + _ROWS_PER_STATEMENT - 1))


def read_chunk(connection: Connection, chunk: bytes | ChunkQuery) -> bytes:
    """Return the bytes of `chunk`."""
    if isinstance(chunk, bytes):
        return chunk
    return b",".join(value for (value,) in connection.execute(*chunk))


def read_last_round_number(connection: Connection, max_number: int = 2**62) -> int:
    """Return the number of the latest stored round up to `max_number`, or 0."""
    query = "SELECT max(round_number) FROM rounds WHERE round_number <= ?"
    return connection.execute(query, (max_number,)).fetchone()[0] or 0


def read_next_round_number(connection: Connection, after_round: int) -> int:
    """Return the number of the first stored round after `after_round`, or 0."""
    query = "SELECT min(round_number) FROM rounds WHERE round_number > ?"
    return connection.execute(query, (after_round,)).fetchone()[0] or 0


def read_headers(connection: Connection, first: int, limit: int) -> list[Raw]:
    """Return up to `limit` encoded headers from round `first` on."""
    rows = connection.execute(
        "SELECT header FROM rounds WHERE round_number >= ? ORDER BY round_number LIMIT ?",
        (first, limit),
    )
    return [Raw(header) for (header,) in rows]


def read_metadata(connection: Connection, round_number: int) -> RoundMetadata | None:
    """Return the small parts of a round, if it is stored."""
    row = connection.execute(
        "SELECT CAST(header AS BLOB), CAST(body AS BLOB) FROM rounds WHERE round_number = ?",
        (round_number,),
    ).fetchone()
    if row is None:
        return None
    unhashed_fields = {
        name: Raw(b"".join(read_chunk(connection, chunk) for chunk in chunks))
        for name in _UNHASHED_FIELDS
        if (chunks := list_document_chunks(connection, f"rounds/{round_number}/{name}"))
    }
    body = msgspec.json.decode(row[1], type=dict[str, Raw])
    return RoundMetadata(Raw(row[0]), body, unhashed_fields)


def read_result(
    connection: Connection, round_number: int, kind: ResultKind, key: PublicKey
) -> IndexedResult | None:
    """Return the encoded result of `key` in a round."""
    row = connection.execute(
        "SELECT result_index, result FROM results WHERE round_number = ? AND kind = ? AND key = ?",
        (round_number, kind, key),
    ).fetchone()
    return IndexedResult(row[0], Raw(row[1])) if row else None


def read_results(
    connection: Connection, round_number: int, kind: ResultKind, after: str, limit: int
) -> list[Raw]:
    """Return up to `limit` encoded results of a round whose keys sort after `after`."""
    rows = connection.execute(
        "SELECT result FROM results WHERE round_number = ? AND kind = ? AND key > ? "
        "ORDER BY key LIMIT ?",
        (round_number, kind, after, limit),
    )
    return [Raw(result) for (result,) in rows]


def read_transfers(connection: Connection, round_number: int, key: PublicKey) -> list[Raw]:
    """Return the encoded transfers of `key` in a round."""
    rows = connection.execute(
        "SELECT transfer FROM transfers WHERE round_number = ? AND key = ? ORDER BY transfer_index",
        (round_number, key),
    )
    return [Raw(transfer) for (transfer,) in rows]


def count_zero_reasons(connection: Connection, round_number: int) -> dict[str, int]:
    """Return how many updates of a round earned zero for each reason."""
    rows = connection.execute(
        "SELECT json_extract(result, '$.zero_reason') AS reason, count(*) FROM results "
        "WHERE round_number = ? AND kind = 'updates' AND reward = 0 AND reason IS NOT NULL "
        "GROUP BY reason",
        (round_number,),
    )
    return dict(rows)
