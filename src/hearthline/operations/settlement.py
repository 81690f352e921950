"""Settlement files: what to pay each key for a range of rounds, with Merkle proofs."""

import csv
import io
import re

from hearthline.operations.connection import Connection
from hearthline.protocol.errors import HearthlineError
from hearthline.protocol.ledger.accounts import Settlement, build_settlement

_SHARED_COLUMNS = ("first_round", "last_round", "pool_id", "payment_count", "root")
# Text that a spreadsheet would evaluate, or convert to a number, a date or a truth value.
_CONVERTIBLE_PATTERN = re.compile(r"(?is)[^a-z0-9].*|\d[\d\s.,:/%e+-]*|true|false")


async def fetch_settlement(
    connection: Connection, first_round: int, last_round: int, allow_revoked_addresses: bool
) -> Settlement:
    """Return the settlement of an inclusive range, after checking its total, root and proofs."""
    settlement = await connection.coordinator.get_settlement(
        first_round, last_round, allow_revoked_addresses
    )
    rows = [(payment.key, payment.address, payment.amount) for payment in settlement.payments]
    if settlement != build_settlement(connection.info.pool_id, first_round, last_round, rows):
        raise HearthlineError("the settlement's total, root or proofs do not match its payments")
    return settlement


def escape_cell(text: str) -> str:
    """Prefix an apostrophe unless a spreadsheet reads `text` as text.

    Removing one leading apostrophe, if there is one, always restores `text`.
    """
    return f"'{text}" if _CONVERTIBLE_PATTERN.fullmatch(text) else text


def format_settlement_csv(settlement: Settlement) -> str:
    """Return one row per payment. Each row holds everything that its proof needs."""
    output = io.StringIO()
    writer = csv.writer(output, quoting=csv.QUOTE_NONNUMERIC)
    writer.writerow(["key", "address", "amount", "index", "proof", *_SHARED_COLUMNS])
    shared = [getattr(settlement, name) for name in _SHARED_COLUMNS]
    for payment in settlement.payments:
        proof = " ".join(payment.proof)
        row = [payment.key, payment.address or "", payment.amount, payment.index, proof, *shared]
        writer.writerow(escape_cell(cell) if isinstance(cell, str) else cell for cell in row)
    return output.getvalue()
