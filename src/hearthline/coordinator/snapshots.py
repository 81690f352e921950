"""Trimming the log, and catching up from a peer when needed records were trimmed."""

import asyncio
import logging
from contextlib import suppress

import msgspec

from hearthline.coordinator import queries
from hearthline.coordinator.formats import Snapshot
from hearthline.coordinator.peers import Peers
from hearthline.coordinator.replica import Replica
from hearthline.coordinator.replication.log import LOG_START, Log, LogUnavailableError, check_page
from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.protocol.records import RoundRecord, compute_body_digest

TRIM_INTERVAL_S = 5.0
TRANSFER_IDLE_TIMEOUT_S = 15.0

_logger = logging.getLogger(__name__)


def compute_trim_index(durable_indexes: list[int], coordinator_count: int) -> int:
    """Return the highest index that a majority of `coordinator_count` holds durably."""
    majority_size = coordinator_count // 2 + 1
    return sorted(durable_indexes)[-majority_size] if len(durable_indexes) >= majority_size else 0


async def run_trimming(name: str, log: Log, replica: Replica, peers: Peers) -> None:
    """While coordinator `name` is the writer, trim what a majority held one interval earlier.

    This delay lets a briefly stalled coordinator catch up without a snapshot.
    """
    trim_index = 0
    while True:
        await asyncio.sleep(TRIM_INTERVAL_S)
        if replica.writer != name:
            trim_index = 0
            continue
        indexes = [replica.database.durable_index, *(await peers.fetch_durable_indexes()).values()]
        previous_index, trim_index = trim_index, compute_trim_index(indexes, len(peers.urls) + 1)
        if index := min(previous_index, trim_index):
            with suppress(LogUnavailableError):
                await log.trim(index)
                replica.trimmed_index = index


async def restore_from_peers(replica: Replica, peers: Peers) -> None:
    """Advance `replica` to the snapshot of the most advanced peer that can send one."""
    for name, index in (await peers.fetch_durable_indexes()).items():
        if index <= replica.position.index and replica.position != LOG_START:
            break
        try:
            await _restore_from_peer(replica, peers, name)
        except (RefusedError, msgspec.DecodeError) as error:
            _logger.warning("cannot restore the snapshot of %s: %s", name, error)
            continue
        if replica.position != LOG_START or replica.origin is not None:
            _logger.info("restored the snapshot of %s at index %d", name, replica.position.index)
            return


async def _restore_from_peer(replica: Replica, peers: Peers, name: str) -> None:
    data = await peers.send_request(name, "/internal/v1/snapshot", TRANSFER_IDLE_TIMEOUT_S)
    snapshot = msgspec.msgpack.decode(data, type=Snapshot)
    start = snapshot.checkpoint.position if snapshot.checkpoint else LOG_START
    if start.index <= replica.position.index:
        start = replica.position
    if records := [record for record in snapshot.records if record.position.index > start.index]:
        check_page(start, records, records[-1].position)
    if snapshot.checkpoint is not None:
        await _copy_rounds(replica, peers, name, snapshot.checkpoint.final_round_number)
    for change in snapshot.address_changes:
        replica.database.add_address_change(change)
    replica.apply_snapshot(snapshot)


async def _copy_rounds(replica: Replica, peers: Peers, name: str, last_round: int) -> None:
    """Store the missing rounds up to `last_round`. An interrupted copy resumes where it stopped."""
    while (stored := await replica.database.run_query(queries.read_last_round_number)) < last_round:
        path = f"/internal/v1/next-record?after_round={stored}"
        data = await peers.send_request(name, path, TRANSFER_IDLE_TIMEOUT_S)
        record = msgspec.json.decode(data, type=RoundRecord)
        if compute_body_digest(record.body) != record.header.body_digest:
            raise RefusedError(
                ErrorCode.UNAVAILABLE,
                f"the body of round {record.header.round_number} does not match its body_digest",
            )
        replica.archive.add_round(record)
