"""The ledger in a coordinator's database: entries, accounts and settlements."""

from collections import Counter
from collections.abc import Callable, Iterable
from sqlite3 import Connection

import msgspec

from hearthline.coordinator.formats import WriteOff
from hearthline.coordinator.round_tables import (
    ArchivedRound,
    insert_document,
    read_last_round_number,
    read_transfers,
)
from hearthline.protocol.crypto import Digest, PublicKey, Signature, hash_tagged
from hearthline.protocol.entries import RecordSettlement
from hearthline.protocol.ledger.accounts import Account, Balance, LedgerEntry
from hearthline.protocol.ledger.settlements import (
    PaymentRow,
    RecordedSettlement,
    SettlementHistory,
    SettlementSummary,
    build_settlement,
    summarize_settlement,
)
from hearthline.protocol.ledger.transfers import Transfer
from hearthline.protocol.messages import PayoutAddress
from hearthline.protocol.records import Stake

ACCOUNT_ENTRY_COUNT = 50
MAX_LISTED_ADDRESS_COUNT = 65_000  # of one `RecordSettlement`; a proposal holds 69,000 digests
_ADDRESS_DIGEST_SIZE = 8  # a collision would only delay a payment, or pay a key's own address

# Validator pay vests at once, and so did all pay before there were transfers.
_INSERT_ENTRIES = """
INSERT INTO ledger_entries
SELECT :round_number, key, sum(worker_reward), sum(validator_reward), sum(slashed), sum(vested),
    sum(forfeited), (SELECT last_round FROM accounts WHERE accounts.key = parts.key)
FROM (
    SELECT key, reward * (kind = 'updates') AS worker_reward,
        reward * (kind = 'validators') AS validator_reward, slashed,
        reward * (kind = 'validators' OR NOT :has_transfers) AS vested, 0 AS forfeited
    FROM results WHERE round_number = :round_number
    UNION ALL
    SELECT key, coalesce(json_extract(transfer, '$.refunded'), 0)
        + coalesce(json_extract(transfer, '$.released'), 0), 0, 0, vested, forfeited
    FROM transfers WHERE round_number = :round_number
) AS parts GROUP BY key
"""
_UPDATE_ACCOUNTS = """
INSERT INTO accounts
SELECT key, worker_reward + validator_reward, vested, forfeited, 0, round_number
FROM ledger_entries WHERE round_number = :round_number
ON CONFLICT (key) DO UPDATE SET awarded = awarded + excluded.awarded,
    vested = vested + excluded.vested, forfeited = forfeited + excluded.forfeited,
    last_round = excluded.last_round
"""
_ADD_PAID_AMOUNT = """
INSERT INTO accounts VALUES (?, 0, 0, 0, ?, 0)
ON CONFLICT (key) DO UPDATE SET paid = paid + excluded.paid
"""
_SELECT_BALANCES = """
SELECT key, awarded - forfeited, awarded - forfeited - vested, vested, forfeited, paid FROM accounts
"""
# The walk starts at the entry that `before` names, or else at the key's latest one.
_SELECT_ENTRIES = """
WITH RECURSIVE chain AS (
    SELECT * FROM ledger_entries WHERE key = :key AND round_number = coalesce(
        (SELECT round_number FROM ledger_entries WHERE round_number = :before AND key = :key),
        (SELECT last_round FROM accounts WHERE key = :key)
    )
    UNION ALL
    SELECT entry.* FROM chain
    JOIN ledger_entries AS entry ON entry.round_number = chain.previous_round AND entry.key = :key
)
SELECT round_number, worker_reward, validator_reward, slashed, vested, forfeited
FROM chain WHERE round_number < :before LIMIT :limit
"""
_ADDRESS = """(
    SELECT address FROM address_changes WHERE key = payee.key AND after_round < :address_round
    ORDER BY sequence_number DESC LIMIT 1
)"""
_SELECT_RANGE = f"""
SELECT key, {_ADDRESS}, sum(vested) AS amount
FROM ledger_entries AS payee WHERE round_number BETWEEN :first_round AND :last_round
GROUP BY key HAVING amount > 0 ORDER BY key
"""
_SELECT_UNPAID = f"""
SELECT key, {_ADDRESS}, payee.vested - coalesce(later.vested, 0) - paid AS amount
FROM accounts AS payee LEFT JOIN (
    SELECT key, sum(vested) AS vested FROM ledger_entries WHERE round_number > :last_round
    GROUP BY key
) AS later USING (key)
WHERE amount > 0 ORDER BY key
"""
_SELECT_AWARDED = """
SELECT key, sum(worker_reward + validator_reward - forfeited) AS amount
FROM ledger_entries WHERE round_number <= ? GROUP BY key HAVING amount > 0 ORDER BY key
"""
_END_OF_ROUNDS = 2**62


def insert_entries(connection: Connection, final_round: ArchivedRound) -> None:
    """Derive the entries of a round that has just been stored, and add them to the accounts."""
    has_transfers = "transfers" in final_round.body
    values = {"round_number": final_round.round_number, "has_transfers": has_transfers}
    connection.execute(_INSERT_ENTRIES, values)
    connection.execute(_UPDATE_ACCOUNTS, values)


def hash_address(address: str) -> bytes:
    """Return the short digest that stands for `address` in a `RecordSettlement`."""
    return bytes.fromhex(hash_tagged("refused-address", address))[:_ADDRESS_DIGEST_SIZE]


def close_settlement(
    connection: Connection,
    entry: RecordSettlement,
    restored_refunds: Iterable[tuple[int, PublicKey, int]],
    pool_id: Digest,
    reward_unit: str,
    sign_summary: Callable[[SettlementSummary], Signature],
) -> None:
    """Compute and store the settlement of `entry` from the ledger as it is now."""
    summaries = read_summaries(connection)
    if entry.number <= len(summaries):
        return
    first_round = summaries[-1].last_round + 1 if summaries else 1
    if is_paid := entry.is_paid and not summaries:
        rows, payable_rows = _read_exported_amounts(connection, entry.last_round, restored_refunds)
    else:
        rows, refused = (
            read_unpaid_amounts(connection, entry.last_round),
            {*entry.refused_addresses},
        )
        payable_rows = [row for row in rows if row[1] and hash_address(row[1]) not in refused]
        if entry.accepted_addresses is not msgspec.UNSET:
            accepted = {*entry.accepted_addresses}
            payable_rows = [row for row in rows if row[1] and hash_address(row[1]) in accepted]
    settlement = build_settlement(pool_id, first_round, entry.last_round, payable_rows)
    carried_amount = sum(amount for _, _, amount in rows) - settlement.total_amount
    fields = msgspec.structs.asdict(settlement)
    del fields["format_version"]
    unit = reward_unit or msgspec.UNSET
    signature = sign_summary(
        summarize_settlement(settlement, entry.number, carried_amount, is_paid, unit)
    )
    recorded = RecordedSettlement(
        **fields,
        number=entry.number,
        carried_amount=carried_amount,
        is_paid=is_paid,
        signature=signature,
        reward_unit=unit,
    )
    insert_settlement(connection, recorded)


def _read_awarded_amounts(
    connection: Connection, last_round: int, restored_refunds: Iterable[tuple[int, PublicKey, int]]
) -> Counter[PublicKey]:
    """Return the stored awards that a lost history can also have vested up to `last_round`."""
    amounts = Counter(dict(connection.execute(_SELECT_AWARDED, (last_round,))))
    for round_number, key, amount in restored_refunds:
        if round_number > last_round:
            amounts[key] += amount
    return amounts


def _read_exported_amounts(
    connection: Connection, last_round: int, restored_refunds: Iterable[tuple[int, PublicKey, int]]
) -> tuple[list[PaymentRow], list[PaymentRow]]:
    """Return the amounts in exports of ranges up to `last_round`, and those that may be paid.

    A restore loses which keys had an address, and what lost rounds vested or refunded.
    """
    count, last_stored = connection.execute(
        "SELECT count(*), max(round_number) FROM rounds WHERE round_number <= ?", (last_round,)
    ).fetchone()
    if last_stored != last_round:
        amounts = _read_awarded_amounts(connection, last_round, restored_refunds)
        rows: list[PaymentRow] = [(key, None, amount) for key, amount in sorted(amounts.items())]
    else:
        rows = read_range_payments(connection, 1, last_round)
    query = "SELECT 1 FROM address_changes WHERE address IS NULL AND after_round < ?"
    is_restored = count < last_round or connection.execute(query, (last_round,)).fetchone()
    return rows, [row for row in rows if is_restored or row[1] is not None]


def insert_settlement(connection: Connection, settlement: RecordedSettlement) -> None:
    """Store `settlement`, unless it is stored, and mark its payments as paid."""
    values = (settlement.number, msgspec.json.encode(settlement.summary).decode())
    if connection.execute("INSERT OR IGNORE INTO settlements VALUES (?, ?)", values).rowcount:
        name = f"settlements/{settlement.number}"
        insert_document(connection, name, msgspec.json.encode(settlement))
        payments = ((payment.key, payment.amount) for payment in settlement.payments)
        connection.executemany(_ADD_PAID_AMOUNT, payments)


def insert_lost_settlement(
    connection: Connection,
    settlement: RecordedSettlement,
    restored_refunds: Iterable[tuple[int, PublicKey, int]],
) -> dict[PublicKey, int]:
    """Store a settlement from after the backup; write off and return its pay for lost rounds."""
    insert_settlement(connection, settlement)
    if settlement.covers_lost_exports:  # it lists only the awards of the backup that it was made on
        listed_amounts = {payment.key: payment.amount for payment in settlement.payments}
        _, rows = _read_exported_amounts(connection, settlement.last_round, restored_refunds)
        for key, _, amount in rows:
            if (unlisted_amount := amount - listed_amounts.get(key, 0)) > 0:
                insert_write_off(connection, WriteOff(0, key, -unlisted_amount))
    # The ledger has later awards if an earlier restore lacked the file of `settlement`.
    excesses = Counter(dict(connection.execute("SELECT key, paid FROM accounts")))
    excesses -= _read_awarded_amounts(connection, settlement.last_round, restored_refunds)
    for key, excess in excesses.items():
        insert_write_off(connection, WriteOff(settlement.number, key, excess))
    return excesses


def read_prepaid_amounts(connection: Connection) -> dict[PublicKey, int]:
    """Return what each key was paid although a restore has made it pending again."""
    return dict(connection.execute("SELECT key, paid - vested FROM accounts WHERE paid > vested"))


def insert_write_off(connection: Connection, write_off: WriteOff) -> None:
    """Store `write_off`, unless it is stored, and subtract it from what its key was paid."""
    values = msgspec.structs.astuple(write_off)
    if connection.execute("INSERT OR IGNORE INTO write_offs VALUES (?, ?, ?)", values).rowcount:
        connection.execute(_ADD_PAID_AMOUNT, (write_off.key, -write_off.amount))


def read_summaries(connection: Connection) -> list[SettlementSummary]:
    """Return the totals of the stored settlements, in order."""
    rows = connection.execute("SELECT summary FROM settlements ORDER BY number")
    return [msgspec.json.decode(summary, type=SettlementSummary) for (summary,) in rows]


def read_unpaid_amounts(
    connection: Connection, last_round: int = _END_OF_ROUNDS
) -> list[PaymentRow]:
    """Return what had vested by `last_round` and is unpaid, with the current addresses."""
    values = {"last_round": last_round, "address_round": _END_OF_ROUNDS}
    return connection.execute(_SELECT_UNPAID, values).fetchall()


def count_settlements(connection: Connection) -> int:
    """Return the number of stored settlements."""
    return int(connection.execute("SELECT count(*) FROM settlements").fetchone()[0])


def read_settlement_history(
    connection: Connection, is_complete: bool
) -> tuple[SettlementHistory, list[PaymentRow]]:
    """Return the history as if every address were valid, and the rows that are left to pay."""
    rows = read_unpaid_amounts(connection)
    pending_amount, forfeited_amount = connection.execute(
        "SELECT sum(awarded - forfeited - vested), sum(forfeited) FROM accounts"
    ).fetchone()
    history = SettlementHistory(
        settlements=read_summaries(connection),
        is_complete=is_complete,
        last_round=read_last_round_number(connection),
        payable_amount=sum(amount for _, address, amount in rows if address is not None),
        carried_amount=sum(amount for _, address, amount in rows if address is None),
        pending_amount=pending_amount or 0,
        forfeited_amount=forfeited_amount or 0,
    )
    return history, rows


def read_range_payments(
    connection: Connection, first_round: int, last_round: int
) -> list[PaymentRow]:
    """Return what vested in a range, with the addresses from when `last_round` became final."""
    values = {"first_round": first_round, "last_round": last_round, "address_round": last_round}
    return connection.execute(_SELECT_RANGE, values).fetchall()


def read_revocation_round(connection: Connection) -> int:
    """Return the last final round before a restore revoked the payout addresses, or 0."""
    query = "SELECT max(after_round) FROM address_changes WHERE address IS NULL"
    return connection.execute(query).fetchone()[0] or 0


def read_account(connection: Connection, key: PublicKey, stake: Stake | None) -> Account:
    """Return the account of `key`. The state machine, not the database, holds `stake`."""
    row = connection.execute(f"{_SELECT_BALANCES} WHERE key = ?", (key,)).fetchone()
    address, sequence_number = connection.execute(
        "SELECT address, max(sequence_number) FROM address_changes WHERE key = ?", (key,)
    ).fetchone()
    return Account(
        **msgspec.structs.asdict(Balance(*row) if row else Balance(key, 0, 0, 0, 0, 0)),
        last_round=read_last_round_number(connection),
        payout_address=PayoutAddress(address, sequence_number) if address else None,
        address_sequence_number=sequence_number,
        stake=stake,
        entries=read_entries(connection, key, _END_OF_ROUNDS, ACCOUNT_ENTRY_COUNT),
    )


def read_entries(
    connection: Connection, key: PublicKey, before: int, limit: int
) -> list[LedgerEntry]:
    """Return the latest `limit` entries of `key` in rounds before `before`, newest first."""
    entries = []
    for row in connection.execute(_SELECT_ENTRIES, {"key": key, "before": before, "limit": limit}):
        transfers = read_transfers(connection, row[0], key)
        decoded = tuple(msgspec.json.decode(item, type=Transfer) for item in transfers)
        entries.append(msgspec.structs.replace(LedgerEntry(*row), transfers=decoded))
    return entries


def read_keys(connection: Connection, prefix: str) -> list[PublicKey]:
    """Return the keys with entries or a payout address that start with `prefix`."""
    query = "SELECT key FROM {} WHERE key BETWEEN :prefix AND :prefix || 'g'"
    union = " UNION ".join(map(query.format, ("accounts", "address_changes")))
    return [key for (key,) in connection.execute(union, {"prefix": prefix})]


def read_balances(connection: Connection, after: str, limit: int) -> list[Balance]:
    """Return the totals of up to `limit` rewarded keys that sort after `after`."""
    query = f"{_SELECT_BALANCES} WHERE key > ? AND awarded > 0 ORDER BY key LIMIT ?"
    return [Balance(*row) for row in connection.execute(query, (after, limit))]
