"""Time the ledger's writes and reads after many rounds. Run: python -m benchmarks.ledger_reads

Earlier rounds have only their ledger entries, about 90 bytes per key and round. The last is whole.
"""

import argparse
import secrets
import sqlite3
import tempfile
import time
from pathlib import Path

from hearthline.coordinator import ledger_tables, round_tables
from hearthline.coordinator.changes import Changes, write_changes
from hearthline.coordinator.schema import prepare_schema
from hearthline.protocol.entries import RecordSettlement

POOL_ID = "0" * 64
INSERT_ENTRIES = "INSERT INTO ledger_entries SELECT ?, key, 9, 0, 0, 9, 0, ? FROM accounts"


def build_round(number, keys):
    updates = [{"commit": {"key": key}, "reward": 9, "other_fields": "0" * 600} for key in keys]
    transfer = {"vested": 9, "forfeited": 0, "reason": "audit_passed", "audited_round": number}
    body = {
        "updates": updates,
        "validators": [],
        "transfers": [{"key": k, **transfer} for k in keys],
    }
    return round_tables.ArchivedRound(number, b"{}", body, {})


def measure_ledger(connection, keys, round_count):
    def time_call(name, function, *arguments):
        start_s = time.monotonic()
        with connection:
            function(connection, *arguments)
        print(f"{name}: {1000 * (time.monotonic() - start_s):.1f} ms", flush=True)

    with connection:
        rows = [(key, 9 * (round_count - 1), round_count - 1) for key in keys]
        connection.executemany("INSERT INTO accounts VALUES (?1, ?2, ?2, 0, 0, ?3)", rows)
        connection.execute("INSERT INTO address_changes SELECT key, 1, 'account', 0 FROM accounts")
    for number in range(1, round_count):
        with connection:
            connection.execute(INSERT_ENTRIES, (number, number - 1))
    changes = Changes(ledger_changes=[build_round(round_count, keys)])
    time_call("store a round", write_changes, changes)
    time_call("account", ledger_tables.read_account, keys[0], None)
    time_call("1,000 old entries", ledger_tables.read_entries, keys[1], round_count // 2, 1000)
    time_call("1,000 participants", round_tables.read_results, round_count, "updates", "8", 1000)
    time_call("1,000 balances", ledger_tables.read_balances, "8", 1000)
    time_call("unpaid totals", ledger_tables.read_settlement_history, True)
    entry = RecordSettlement(1, round_count)
    time_call(
        "settle", ledger_tables.close_settlement, entry, (), POOL_ID, "", lambda summary: "0" * 128
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=20_000)
    parser.add_argument("--rounds", type=int, default=10_000)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        connection = sqlite3.connect(Path(directory) / "database")
        prepare_schema(connection, POOL_ID)
        keys = [secrets.token_hex(32) for _ in range(options.workers)]
        measure_ledger(connection, keys, options.rounds)


if __name__ == "__main__":
    main()
