"""Copies a coordinator's database for a backup, and turns that into the start of an empty log."""

import copy
import sqlite3
from collections import Counter
from collections.abc import Collection, Sequence
from contextlib import closing
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from hearthline.coordinator.changes import Changes, read_snapshot, write_changes
from hearthline.coordinator.database import Database
from hearthline.coordinator.formats import Checkpoint, Snapshot
from hearthline.coordinator.ledger_tables import (
    insert_lost_settlement,
    read_prepaid_amounts,
    read_summaries,
)
from hearthline.coordinator.peers import Peers
from hearthline.coordinator.replica import Replica
from hearthline.coordinator.replication.log import LOG_START
from hearthline.coordinator.snapshots import fetch_ledger_changes, fetch_snapshot
from hearthline.pool.directory import PoolDirectory
from hearthline.pool.settlement_files import check_settlement_files, read_settlement_files
from hearthline.pool.usage_limits import RestorePoint
from hearthline.protocol.batch_usage import BatchUsage, LostBatches
from hearthline.protocol.crypto import Digest, PublicKey
from hearthline.protocol.entries import Batch, SetPaused, SetStorageNodes, SkipRounds, WithdrawData
from hearthline.protocol.errors import HearthlineError
from hearthline.protocol.genesis import DataSegment, StorageNode
from hearthline.protocol.pool_state import PoolState
from hearthline.protocol.records import RoundOpening

_STORAGE_VERSIONS_PER_ROUND = 2**20  # more changes of the storage nodes than a round can have
# A key may have replaced its address after the backup, for example because it was compromised.
_REVOKE_ADDRESSES = """
INSERT INTO address_changes
SELECT key, max(sequence_number) + 1, NULL, ? FROM address_changes GROUP BY key
"""


class LaterChanges(NamedTuple):
    """The operator's changes after a backup that affect which held-out batches were used."""

    gradient_batch_count: int = 0  # the highest value
    segments: Sequence[DataSegment] = ()  # all that the operator has built, in their last state
    is_complete: bool = False  # otherwise, further segments may have existed
    are_batches_lost: bool = False  # lost rounds may have used any batch of `segments`
    is_round_estimated: bool = False  # only the backup's age bounds the lost rounds
    restore_points: Sequence[RestorePoint] = ()  # the latest in the directory and of the backup


_UNKNOWN_CHANGES = LaterChanges()


async def copy_database(pool: PoolDirectory, peers: Peers, name: str, path: Path) -> PoolState:
    """Copy the database of coordinator `name` to the new file `path`; return its latest state."""
    snapshot = await fetch_snapshot(peers, name)
    path.touch(0o600)
    with closing(Database(path, pool.pool_id)) as database:
        async for change in fetch_ledger_changes(peers, name, snapshot, 0, 0):
            database.add_ledger_change(change)
            database.flush_changes()
        database.add_snapshot_rows(snapshot)
        return _replay_snapshot(pool, snapshot, database).machine.pool


def rebase_database(
    pool: PoolDirectory,
    path: Path,
    next_round_number: int,
    keep_addresses: bool,
    changes: LaterChanges = _UNKNOWN_CHANGES,
    operator_keys: Collection[PublicKey] = (),
) -> PoolState:
    """Rewrite the database at `path` for an empty log, and return its state.

    A round that was open is abandoned, and so is every later one below `next_round_number`.
    Unless `keep_addresses`, which marks a planned move, the pool is paused, and payout addresses,
    storage tokens and all stakes but those of `operator_keys` are revoked. Settlements that were
    recorded after the backup are read from the pool directory, so that they count as spent and are
    not paid again.
    Every coordinator of the restored pool starts from a copy of the result.
    """
    with (
        closing(Database(path, pool.pool_id)) as database,
        closing(sqlite3.connect(path)) as connection,
    ):
        replica = _replay_snapshot(pool, read_snapshot(connection), database)
        machine, state = replica.machine, replica.machine.pool
        drawn_keys = opening.validators if (opening := machine.get_opening()) else ()
        drawn_keys += replica.frozen_replay.drawn_keys if replica.frozen_replay else ()
        check_settlement_files(pool, read_summaries(connection))
        settlements = read_settlement_files(pool, len(state.settled_rounds) + 1)
        state.settled_rounds += [
            min(item.last_round, state.final_round_number) for item in settlements
        ]
        was_paused, round_count = state.is_paused, state.remaining_round_count
        settled_numbers = (item.last_round + 1 for item in settlements)
        skip = SkipRounds(max(next_round_number, state.next_round_number, *settled_numbers))
        # A backup that was taken after a restore includes its effects.
        points = [
            point
            for point in changes.restore_points
            if point.storage_version > state.storage_version
        ]
        added = {segment.held_out_root: segment for segment in changes.segments}
        for index, segment in enumerate(state.data):
            if added.pop(segment.held_out_root, segment).is_withdrawn:
                state.process_operator_entry(WithdrawData(index))
        changes = changes._replace(restore_points=points)
        usage = _compute_batch_usage(state, opening, skip.next_round_number, changes)
        machine.apply_batch(Batch(machine.time_ms, [SetPaused(True), skip]))  # opens no round
        state.batch_usage = usage
        if changes.is_round_estimated and 2 * state.remaining_round_count < round_count:
            last_round = skip.next_round_number - 1
            raise HearthlineError(
                f"by the backup's age, rounds up to {last_round} may have opened, and skipping "
                f"them would leave held-out data for {state.remaining_round_count} of "
                f"{round_count} rounds; too few storage nodes are still running to tell. Pass "
                "--last-opened-round with the last round number in the logs of the lost pool's "
                f"nodes plus 1, or with {last_round} if there are none"
            )
        _replace_storage_nodes(state, pool.config.storage_nodes, points, keep_addresses)
        state.is_paused = was_paused or not keep_addresses
        reward = state.parameters.round_reward
        state.restored_round_reward = max(state.restored_round_reward, reward)
        if not keep_addresses:  # a retired key can still have been slashed in the open round
            keys = {key for key, stake in state.stakes.items() if stake.release_round is None}
            state.revoke_stakes(keys.union(drawn_keys).difference(operator_keys))
        with connection:
            lost_amounts: Counter[PublicKey] = Counter()
            refunds = state.vesting.refunds.restored_refunds
            for settlement in settlements:
                lost_amounts.update(insert_lost_settlement(connection, settlement, refunds))
            state.progress.spent_amount += lost_amounts.total()
            if state.next_round_number > state.final_round_number + 1:
                state.vesting.refunds.add_lost_payments(lost_amounts)
            for settlement in settlements:
                if settlement.covers_lost_exports:
                    state.count_lost_payouts(settlement.last_round)
            state.progress.prepaid_amounts = read_prepaid_amounts(connection)
            machine_state = machine.get_checkpoint()
            assert machine_state is not None
            may_lack_settlements = True
            checkpoint = Checkpoint(
                LOG_START, state.final_round_number, machine_state, {}, may_lack_settlements
            )
            connection.execute("DELETE FROM records")
            write_changes(connection, Changes(checkpoint=checkpoint, is_version_1=False))
            if not keep_addresses:
                connection.execute(_REVOKE_ADDRESSES, (state.final_round_number,))
        return state


def build_restore_point(state: PoolState, unix_time_ms: int) -> RestorePoint:
    """Return the restore point of `state`, which `rebase_database` has returned."""
    return RestorePoint(
        unix_time_ms,
        state.next_round_number,
        state.storage_version,
        state.batch_usage.used_counts,
        extra_batch_count=0,
        logged_roots=tuple(segment.held_out_root for segment in state.data),
        lost_batches=tuple(state.batch_usage.lost_batches),
    )


def _list_future_segments(
    state: PoolState, built_segments: Sequence[DataSegment]
) -> list[DataSegment]:
    """Return the segments of `state` once `add-data` has published the unlogged ones."""
    roots = {segment.held_out_root for segment in state.data}
    unlogged = (segment for segment in built_segments if segment.held_out_root not in roots)
    return [*state.data, *(segment for segment in unlogged if not segment.is_withdrawn)]


def _compute_batch_usage(
    state: PoolState, opening: RoundOpening | None, next_round_number: int, changes: LaterChanges
) -> BatchUsage:
    """Return a usage that includes all batches of the rounds before `next_round_number`."""
    segments = _list_future_segments(state, changes.segments)
    round_batch_count = max(state.batches_per_round, changes.gradient_batch_count + 1)
    batch_count = (next_round_number - state.next_round_number) * round_batch_count
    if opening:
        batch_count += opening.parameters.scoring.gradient_batch_count + 1
    usage = copy.deepcopy(state.batch_usage)
    usage.raise_used_counts({segment.held_out_root: 0 for segment in state.data})
    if changes.are_batches_lost:
        usage.raise_used_counts(
            {item.held_out_root: item.held_out_batch_count for item in segments}
        )
    roots = [segment.held_out_root for segment in (opening or state).data]
    is_mixed = state.protocol_version >= 4  # earlier rounds used the segments in order
    _skip_lost_batches(usage, segments, roots, batch_count, is_mixed)
    for point in changes.restore_points:
        later = BatchUsage(dict(point.used_batch_counts), list(point.lost_batches))
        if point.extra_batch_count:
            later.lost_batches.append(LostBatches(point.extra_batch_count, {}))
        batch_count = (next_round_number - point.next_round_number) * round_batch_count
        _skip_lost_batches(later, segments, point.logged_roots, batch_count, is_mixed=True)
        usage.raise_used_counts(later.used_counts)
        usage.lost_batches += later.lost_batches
    if changes.is_complete:  # no lost round has used data that is built from now on
        del usage.lost_batches[len(state.batch_usage.lost_batches) :]
    return usage


def _skip_lost_batches(
    usage: BatchUsage,
    segments: Sequence[DataSegment],
    logged_roots: Collection[Digest],
    batch_count: int,
    is_mixed: bool,
) -> None:
    """Skip the most of each segment that `batch_count` batches after `usage` can include.

    All of their rounds had the segments of `logged_roots`. Unless `is_mixed`, a segment may have
    been used up before any later one.
    """
    for index, segment in enumerate(segments):
        if segment.held_out_root not in logged_roots:
            # A copy, because only the log tells in which order unlogged segments are added.
            added = BatchUsage({}, list(usage.lost_batches))
            added.add_segment(segment, segments[:index])
            usage.raise_used_counts(added.used_counts)
    logged = (segment for segment in segments if segment.held_out_root in logged_roots)
    counts = {segment.held_out_root: usage.count_unused_batches(segment) for segment in logged}
    lost = LostBatches(batch_count, counts)
    skip_counts = dict.fromkeys(usage.used_counts, batch_count)  # for segments without a record
    for index, segment in enumerate(segments):
        others = segments if is_mixed else segments[:index]
        skip_counts[segment.held_out_root] = lost.compute_max_count(segment, others)
    usage.raise_used_counts({root: usage.used_counts[root] + n for root, n in skip_counts.items()})
    if batch_count > 0:
        usage.lost_batches.append(lost)


def _replace_storage_nodes(
    state: PoolState,
    nodes: Sequence[StorageNode],
    points: Sequence[RestorePoint],
    keep_tokens: bool,
) -> None:
    """Set `nodes` under a `storage_version`, and thus a peer token, that no lost round had."""
    version = _STORAGE_VERSIONS_PER_ROUND + max(
        state.next_round_number * _STORAGE_VERSIONS_PER_ROUND,
        *(point.storage_version for point in points),
        state.storage_version,
        *(node.token_version for node in (*nodes, *state.storage_nodes)),
    )
    logged = {node.name: node.token_version for node in state.storage_nodes}

    def get_token_version(node: StorageNode) -> int:
        return max(node.token_version, logged.get(node.name, 0)) if keep_tokens else version

    nodes = tuple(replace(node, token_version=get_token_version(node)) for node in nodes)
    state.process_operator_entry(SetStorageNodes(nodes))
    state.storage_version = version + 1  # it exceeds every token version


def _replay_snapshot(pool: PoolDirectory, snapshot: Snapshot, database: Database) -> Replica:
    replica = Replica(pool.genesis_json, pool.secret, database)
    replica.skips_outdated_round = True
    replica.apply_snapshot(snapshot)
    replica.confirm_round()
    database.flush_changes()
    return replica
