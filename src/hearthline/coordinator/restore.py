"""Turns a backup of a coordinator's database into the start of a new, empty log."""

import sqlite3
from contextlib import closing
from pathlib import Path

from hearthline.coordinator import queries
from hearthline.coordinator.database import Database
from hearthline.coordinator.formats import Checkpoint
from hearthline.coordinator.replica import Replica
from hearthline.coordinator.replication.log import LOG_START
from hearthline.coordinator.schema import Changes, write_changes
from hearthline.pool.directory import PoolDirectory
from hearthline.protocol.entries import Batch, SetPaused, SetStorageNodes, SkipRounds

# A key may have replaced its address after the backup, for example because it was compromised.
_REVOKE_ADDRESSES = """
INSERT INTO address_changes
SELECT key, max(sequence_number) + 1, NULL, ? FROM address_changes GROUP BY key
"""


def rebase_database(
    pool: PoolDirectory, path: Path, next_round_number: int, keep_addresses: bool
) -> int:
    """Rewrite the database at `path` for an empty log, and return the next round's number.

    A round that was open is abandoned, and so is every later one below `next_round_number`.
    Payout addresses are revoked unless `keep_addresses`. Every coordinator of the restored pool
    starts from a copy of the result.
    """
    with (
        closing(Database(path, pool.pool_id)) as database,
        closing(sqlite3.connect(path)) as connection,
    ):
        replica = Replica(pool.genesis, pool.secret, database)
        replica.apply_snapshot(queries.read_snapshot(connection))
        machine, state = replica.machine, replica.machine.pool
        was_paused = state.is_paused
        skip = SkipRounds(max(next_round_number, state.next_round_number))
        machine.apply_batch(Batch(machine.time_ms, [SetPaused(True), skip]))  # opens no round
        state.process_operator_entry(SetStorageNodes(pool.config.storage_nodes))
        state.is_paused = was_paused
        machine_state = machine.get_checkpoint()
        assert machine_state is not None
        checkpoint = Checkpoint(LOG_START, state.final_round_number, machine_state, {})
        with connection:
            connection.execute("DELETE FROM records")
            write_changes(connection, Changes(checkpoint=checkpoint))
            if not keep_addresses:
                connection.execute(_REVOKE_ADDRESSES, (state.final_round_number,))
        return state.next_round_number
