"""Reads of a coordinator's database. Each runs in one transaction on a reader thread."""

from sqlite3 import Connection
from typing import Literal, NamedTuple

import msgspec
from msgspec import Raw

from hearthline.coordinator.formats import AddressChange, Checkpoint, Snapshot
from hearthline.coordinator.replication.log import LogPosition, LogRecord
from hearthline.protocol.crypto import Digest, PublicKey
from hearthline.protocol.ledger.accounts import Account, Balance, LedgerEntry, build_settlement
from hearthline.protocol.messages import PayoutAddress
from hearthline.protocol.records import RoundBody, RoundHeader, RoundRecord, Stake

ResultKind = Literal["updates", "validators"]

ACCOUNT_ROUND_COUNT = 50  # an account lists its entries in this many latest final rounds


class IndexedResult(NamedTuple):
    """An encoded `UpdateResult` or `ValidatorResult`, and its index in the round's record."""

    result_index: int
    result: Raw


def read_snapshot(connection: Connection) -> Snapshot:
    """Return the checkpoint, the log records after it and every payout address."""
    (checkpoint,) = connection.execute("SELECT checkpoint FROM pool").fetchone()
    records = connection.execute("SELECT log_index, digest, data FROM records ORDER BY log_index")
    return Snapshot(
        msgspec.msgpack.decode(checkpoint, type=Checkpoint) if checkpoint else None,
        [LogRecord(LogPosition(index, digest), data) for index, digest, data in records],
        [AddressChange(*row) for row in connection.execute("SELECT * FROM address_changes")],
    )


def read_last_round_number(connection: Connection) -> int:
    """Return the number of the latest stored round, or 0."""
    return connection.execute("SELECT max(round_number) FROM rounds").fetchone()[0] or 0


def read_headers(connection: Connection, first: int, limit: int) -> list[Raw]:
    """Return up to `limit` encoded headers from round `first` on."""
    rows = connection.execute(
        "SELECT header FROM rounds WHERE round_number >= ? ORDER BY round_number LIMIT ?",
        (first, limit),
    )
    return [Raw(header) for (header,) in rows]


def read_summary(connection: Connection, round_number: int) -> RoundRecord | None:
    """Return a round's record with empty lists of updates and validators."""
    row = connection.execute(
        "SELECT header, body FROM rounds WHERE round_number = ?", (round_number,)
    ).fetchone()
    if row is None:
        return None
    return RoundRecord(
        msgspec.json.decode(row[0], type=RoundHeader), msgspec.json.decode(row[1], type=RoundBody)
    )


def read_record(connection: Connection, round_number: int) -> bytes:
    """Return the encoded record of a stored round."""
    header, summary = connection.execute(
        "SELECT header, body FROM rounds WHERE round_number = ?", (round_number,)
    ).fetchone()
    body: dict[str, Raw | list[Raw]] = {**msgspec.json.decode(summary, type=dict[str, Raw])}
    for kind in ("updates", "validators"):
        rows = connection.execute(
            "SELECT result_index, result FROM results WHERE round_number = ? AND kind = ?",
            (round_number, kind),
        )
        body[kind] = [Raw(result) for _, result in sorted(rows)]
    return msgspec.json.encode({"header": Raw(header), "body": body})


def read_result(
    connection: Connection, round_number: int, kind: ResultKind, key: PublicKey
) -> IndexedResult | None:
    """Return the encoded result of `key` in a round."""
    row = connection.execute(
        "SELECT result_index, result FROM results WHERE round_number = ? AND kind = ? AND key = ?",
        (round_number, kind, key),
    ).fetchone()
    return IndexedResult(row[0], Raw(row[1])) if row else None


def read_account(connection: Connection, key: PublicKey, stake: Stake | None) -> Account:
    """Return the account of `key`. The state machine, not the database, holds `stake`."""
    balance = connection.execute("SELECT balance FROM balances WHERE key = ?", (key,)).fetchone()
    address, sequence_number = connection.execute(
        "SELECT address, max(sequence_number) FROM address_changes WHERE key = ?", (key,)
    ).fetchone()
    entries = connection.execute(
        "SELECT round_number, worker_reward, validator_reward, slashed FROM ledger "
        "WHERE key = ? AND round_number IN "
        "(SELECT round_number FROM rounds ORDER BY round_number DESC LIMIT ?) "
        "ORDER BY round_number DESC",
        (key, ACCOUNT_ROUND_COUNT),
    ).fetchall()
    return Account(
        key=key,
        last_round=read_last_round_number(connection),
        balance=balance[0] if balance else 0,
        payout_address=PayoutAddress(address, sequence_number) if address else None,
        address_sequence_number=sequence_number,
        stake=stake,
        entries=[LedgerEntry(*entry) for entry in entries],
    )


def read_balances(connection: Connection, after: str, limit: int) -> list[Balance]:
    """Return up to `limit` balances whose keys sort after `after`."""
    rows = connection.execute(
        "SELECT key, balance FROM balances WHERE key > ? ORDER BY key LIMIT ?", (after, limit)
    )
    return [Balance(*row) for row in rows]


def read_revocation_round(connection: Connection) -> int:
    """Return the last final round before a restore revoked the payout addresses, or 0."""
    query = "SELECT max(after_round) FROM address_changes WHERE address IS NULL"
    return connection.execute(query).fetchone()[0] or 0


def read_settlement(
    connection: Connection, pool_id: Digest, first_round: int, last_round: int
) -> bytes:
    """Return the encoded settlement of an inclusive range of final rounds."""
    rows = connection.execute(
        """
        SELECT
            key,
            (SELECT address FROM address_changes WHERE key = ledger.key AND after_round < :last
                ORDER BY sequence_number DESC LIMIT 1),
            sum(worker_reward + validator_reward) AS amount
        FROM ledger WHERE round_number BETWEEN :first AND :last
        GROUP BY key HAVING amount > 0 ORDER BY key
        """,
        {"first": first_round, "last": last_round},
    ).fetchall()
    return msgspec.json.encode(build_settlement(pool_id, first_round, last_round, rows))
