"""Trimming the log, and catching up from a peer when needed records were trimmed."""

import asyncio
import logging
from collections.abc import AsyncIterator, Callable
from contextlib import suppress

import msgspec

from hearthline.client.failover import FailoverOperation, FailoverPolicy, NodeHealth, NodeRequest
from hearthline.coordinator.changes import LedgerChange
from hearthline.coordinator.critical_path import is_round_ending
from hearthline.coordinator.database import Database
from hearthline.coordinator.formats import Snapshot
from hearthline.coordinator.ledger_tables import count_settlements, read_summaries
from hearthline.coordinator.peers import Peers
from hearthline.coordinator.replica import OutdatedRoundError, Replica
from hearthline.coordinator.replication.log import (
    LOG_START,
    Log,
    LogDivergedError,
    LogUnavailableError,
    check_page,
)
from hearthline.coordinator.round_tables import ArchivedRound, read_headers, read_last_round_number
from hearthline.coordinator.timing import MAINTENANCE_INTERVAL_S
from hearthline.protocol.crypto import compute_digest
from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.protocol.ledger.settlements import RecordedSettlement
from hearthline.timing import ABANDON_TIMEOUT_S, STALL_TIMEOUT_S

_logger = logging.getLogger(__name__)


def compute_trim_index(durable_indexes: list[int], coordinator_count: int) -> int:
    """Return the highest index that a majority of `coordinator_count` holds durably."""
    majority_size = coordinator_count // 2 + 1
    return sorted(durable_indexes)[-majority_size] if len(durable_indexes) >= majority_size else 0


async def run_trimming(name: str, log: Log, replica: Replica, peers: Peers) -> None:
    """While coordinator `name` is the writer, trim what a majority held one interval earlier.

    This delay lets a briefly stalled coordinator catch up without a snapshot. Around the reveal
    deadline, coordinators lag most and a snapshot costs most, so nothing is trimmed.
    """
    trim_index = 0
    while True:
        await asyncio.sleep(MAINTENANCE_INTERVAL_S)
        if replica.writer != name or is_round_ending(replica):
            trim_index = 0
            continue
        indexes = [replica.database.durable_index, *(await peers.fetch_durable_indexes()).values()]
        previous_index, trim_index = trim_index, compute_trim_index(indexes, len(peers.urls) + 1)
        if index := min(previous_index, trim_index):
            with suppress(LogUnavailableError):
                await log.trim_records(index)
                replica.trimmed_index = index


async def check_origin(replica: Replica, peers: Peers) -> None:
    """Raise `LogUnavailableError` unless the state of `replica` may start an empty log.

    A majority must hold the same restored state, or else all must confirm that they hold no other.
    """
    origins: dict[str, str | None] = {}

    async def fetch_origin(name: str) -> None:
        with suppress(RefusedError, msgspec.DecodeError):
            checkpoint = (await fetch_snapshot(peers, name)).checkpoint
            origins[name] = None if checkpoint is None else compute_digest(checkpoint.machine_state)

    await asyncio.gather(*map(fetch_origin, peers.urls))
    copy_count = 1 + list(origins.values()).count(replica.origin)
    if replica.origin is not None and copy_count > (len(peers.urls) + 1) // 2:
        return
    if names := [
        name for name in peers.urls if origins.get(name, "") not in (None, replica.origin)
    ]:
        raise LogUnavailableError(
            f"the log is empty, and {', '.join(names)} may hold another restored database"
        )


async def restore_from_peers(replica: Replica, peers: Peers) -> None:
    """Advance `replica` to the snapshot of the most advanced peer that sends one at a fair rate."""
    indexes = await peers.fetch_durable_indexes()
    names = [name for name, index in indexes.items() if index > replica.position.index]
    while names:
        try:
            name, snapshot = await fetch_first_snapshot(peers, names, replica.position.index)
        except RefusedError as error:
            _logger.warning("cannot restore a snapshot: %s", error)
            return
        try:
            await _restore_from_peer(replica, peers, name, snapshot)
        except (RefusedError, msgspec.DecodeError, OutdatedRoundError) as error:
            _logger.warning("cannot restore the snapshot of %s: %s", name, error)
            names.remove(name)
            continue
        _logger.info("restored the snapshot of %s at index %d", name, replica.position.index)
        return


async def fetch_first_snapshot(
    peers: Peers, names: list[str], after_index: int = 0
) -> tuple[str, Snapshot]:
    """Return the first of `names` with its snapshot, or the next if that transfer fails or lags."""

    async def run_attempt(attempt: NodeRequest) -> tuple[str, Snapshot]:
        try:
            snapshot = await fetch_snapshot(peers, attempt.name, attempt.record_bytes, after_index)
            return attempt.name, snapshot
        except RefusedError as error:
            raise RefusedError(ErrorCode.UNAVAILABLE, str(error)) from error

    operation = FailoverOperation(names, run_attempt, FailoverPolicy(STALL_TIMEOUT_S), NodeHealth())
    return (await operation.collect_results("a snapshot"))[0]


async def _restore_from_peer(replica: Replica, peers: Peers, name: str, snapshot: Snapshot) -> None:
    database = replica.database
    start = snapshot.checkpoint.position if snapshot.checkpoint else LOG_START
    if start.index <= replica.position.index:
        start = replica.position
    if records := [record for record in snapshot.records if record.position.index > start.index]:
        check_page(start, records, records[-1].position)
    elif start == replica.position:  # the peer has restarted with an older disk since it was chosen
        raise RefusedError(ErrorCode.UNAVAILABLE, f"it ends at or before index {start.index}")
    if difference := await _find_ledger_difference(database, peers, name, snapshot):
        raise LogDivergedError(
            f"this coordinator's database holds {difference} that {name} does not; if its data "
            "directory is from before the last restore, move it away and restart this coordinator"
        )
    # An interrupted copy resumes after what the database holds.
    last_round = await database.run_query(read_last_round_number)
    settlement_count = await database.run_query(count_settlements)
    async for change in fetch_ledger_changes(peers, name, snapshot, last_round, settlement_count):
        database.add_ledger_change(change)
        await database.run_query(count_settlements)  # waits for the disk, which bounds the memory
    database.add_snapshot_rows(snapshot)
    replica.apply_snapshot(snapshot)


async def _find_ledger_difference(
    database: Database, peers: Peers, name: str, snapshot: Snapshot
) -> str | None:
    """Describe a part of `database` that peer `name`, whose `snapshot` is later, does not hold."""

    async def fetch_document(path: str) -> bytes:
        try:
            return await peers.send_request(name, path, ABANDON_TIMEOUT_S)
        except RefusedError as error:
            if error.code is not ErrorCode.NOT_FOUND:
                raise
            return b"null"

    # A header covers all earlier rounds, and a settlement starts where its predecessor ends.
    number = await database.run_query(read_last_round_number)
    for header in await database.run_query(read_headers, number, 1):
        if await fetch_document(f"/v1/rounds/{number}") != bytes(header):
            return f"a header of round {number}"
    for summary in (await database.run_query(read_summaries))[-1:]:
        data = await fetch_document(f"/v1/settlements/{summary.number}")
        settlement = msgspec.json.decode(data, type=RecordedSettlement | None)
        if settlement is None or settlement.summary != summary:
            return f"a settlement {summary.number}"
    own = await database.read_snapshot(after_index=2**62)
    if {*own.address_changes, *own.write_offs} - {*snapshot.address_changes, *snapshot.write_offs}:
        return "a payout address or a write-off"
    return None


async def fetch_snapshot(
    peers: Peers,
    name: str,
    record_bytes: Callable[[int, int], None] = lambda *_: None,
    after_index: int = 0,
) -> Snapshot:
    """Return the snapshot of coordinator `name`. `record_bytes` is that of a `NodeRequest`."""
    path = f"/internal/v1/snapshot?after_index={after_index}"
    data = await peers.send_request(name, path, ABANDON_TIMEOUT_S, record_bytes=record_bytes)
    return msgspec.msgpack.decode(data, type=Snapshot)


async def fetch_ledger_changes(
    peers: Peers, name: str, snapshot: Snapshot, last_round: int, settlement_count: int
) -> AsyncIterator[LedgerChange]:
    """Yield the rounds of `snapshot` after `last_round`, then its further settlements."""
    while snapshot.checkpoint is not None and last_round < snapshot.checkpoint.final_round_number:
        path = f"/internal/v1/next-record?after_round={last_round}"
        data = await peers.send_request(name, path, ABANDON_TIMEOUT_S)
        yield (final_round := ArchivedRound.from_json(data))
        last_round = final_round.round_number
    for number in range(settlement_count + 1, snapshot.settlement_count + 1):
        path = f"/v1/settlements/{number}"
        data = await peers.send_request(name, path, ABANDON_TIMEOUT_S)
        yield msgspec.json.decode(data, type=RecordedSettlement)
