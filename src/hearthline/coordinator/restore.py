"""Copies a coordinator's database for a backup, and turns one into the start of an empty log."""

import copy
import secrets
import sqlite3
import time
from collections import Counter
from collections.abc import Collection, Mapping, Sequence
from contextlib import closing
from enum import Enum, auto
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
from hearthline.coordinator.log_archive_formats import OpenRound, Progress
from hearthline.coordinator.peers import Peers
from hearthline.coordinator.replica import Replica
from hearthline.coordinator.replication.log import LOG_START
from hearthline.coordinator.snapshots import fetch_ledger_changes, fetch_snapshot
from hearthline.pool.directory import PoolDirectory
from hearthline.pool.log_archive import STORAGE_VERSIONS_PER_ROUND
from hearthline.pool.operator_record import OperatorRecord
from hearthline.pool.settlement_files import check_settlement_files, read_settlement_files
from hearthline.protocol.batch_usage import BatchUsage
from hearthline.protocol.crypto import Digest, PublicKey
from hearthline.protocol.entries import Batch, SetPaused, SetStorageNodes, SkipRounds, WithdrawData
from hearthline.protocol.genesis import BlobRef, DataSegment, StorageNode
from hearthline.protocol.machine import VERSIONS_PER_ROUND
from hearthline.protocol.operator_entries import process_operator_entry
from hearthline.protocol.pool_state import PoolState
from hearthline.protocol.scoring.measurements import MAX_GRADIENT_BATCH_COUNT

# A key may have replaced its address after the backup, for example because it was compromised.
# Clients number their changes by the time, so the restore's time outranks each lost message.
_REVOKE_ADDRESSES = """
INSERT INTO address_changes
SELECT key, max(max(sequence_number) + 1, ?), NULL, ? FROM address_changes GROUP BY key
"""


class HeldOutPolicy(Enum):
    """What the operator states about the data and parameters of rounds that no record shows."""

    DISCARD = auto()  # nothing
    KEEP = auto()  # no restore or job has followed, and `gradient_batch_count` was not raised
    NO_LATER_DATA = auto()  # and no segment was added


class LostHistory(NamedTuple):
    """What can have followed the state that is restored."""

    last_opened_round: int
    is_complete: bool = False  # nothing was acknowledged, and only `open_round` disclosed batches
    is_unproven: bool = False  # a rolled-back disk or a lagging bucket could belie `is_complete`
    keeps_credentials: bool = False  # payout addresses, storage tokens and stakes
    held_out_policy: HeldOutPolicy = HeldOutPolicy.DISCARD
    open_round: OpenRound = OpenRound()  # of an archived state; a backup replays its own
    segments: Sequence[DataSegment] = ()  # all that the operator is known to have built
    job_batch_counts: Mapping[Digest, int] = {}  # per round, by the ID of each known job
    may_lack_records: bool = False  # of further segments and jobs
    withdrawn_roots: Collection[Digest] = ()
    operator_keys: Collection[PublicKey] = ()
    operator_record: OperatorRecord = OperatorRecord()
    may_lack_blobs: bool = False  # the storage nodes' disks may be lost
    outputs: tuple[BlobRef, BlobRef | None] | None = None  # replace a lost model and velocity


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


def rebase_database(pool: PoolDirectory, path: Path, history: LostHistory) -> PoolState:
    """Rewrite the database at `path` for an empty log, and return its state.

    Every round up to `history.last_opened_round` that is not final is skipped. Unless
    `history.keeps_credentials`, the pool is paused, and payout addresses, storage tokens and all
    stakes but the operator's are revoked. Settlements that the database lacks are read from the
    pool directory, so that they count as spent and are not paid again.
    Every coordinator of the restored pool starts from a copy of the result.
    """
    with (
        closing(Database(path, pool.pool_id)) as database,
        closing(sqlite3.connect(path)) as connection,
    ):
        replica = _replay_snapshot(pool, read_snapshot(connection), database)
        if replica.machine.is_round_decided:  # the next record may have made it final
            replica.finalize_round()
            replica.confirm_round()
            database.flush_changes()
        machine, state, open_round = replica.machine, replica.machine.pool, history.open_round
        if opening := machine.get_opening():
            open_round = OpenRound(machine.count_undisclosed_batches(), opening.validators)
        drawn_keys = open_round.validators
        drawn_keys += replica.frozen_replay.drawn_keys if replica.frozen_replay else ()
        check_settlement_files(pool, read_summaries(connection))
        settlements = read_settlement_files(pool, len(state.settled_rounds) + 1)
        state.settled_rounds += [
            min(item.last_round, state.final_round_number) for item in settlements
        ]
        was_paused = state.is_paused
        numbers = (history.last_opened_round, *(item.last_round for item in settlements))
        skip = SkipRounds(max(state.next_round_number, max(numbers) + 1))
        usage = compute_batch_usage(state, open_round.batch_count, skip.next_round_number, history)
        for index, segment in enumerate(state.data):
            if segment.held_out_root in history.withdrawn_roots:
                process_operator_entry(state, WithdrawData(index))
        machine.apply_batch(Batch(machine.time_ms, [SetPaused(True), skip]))  # opens no round
        # Without a skipped round, running clients would ignore versions that the lost log reached.
        state.status_version += (-state.status_version - 1) % VERSIONS_PER_ROUND // 2
        state.batch_usage = usage
        state.model, state.velocity = history.outputs or (state.model, state.velocity)
        drawn_keys += tuple(history.operator_record.restore_stakes(state))
        state.membership.grants = {}  # a lost entry may have redeemed or revoked one
        _replace_storage_nodes(state, pool.config.storage_nodes, history.keeps_credentials)
        if history.may_lack_blobs:
            state.storage_loss_round = state.final_round_number
        state.is_paused = was_paused or not history.keeps_credentials
        reward = state.parameters.round_reward
        state.restored_round_reward = max(state.restored_round_reward, reward)
        if (
            not history.keeps_credentials
        ):  # a retired key can still have been slashed in the open round
            keys = {key for key, stake in state.stakes.items() if stake.release_round is None}
            state.revoke_stakes(keys.union(drawn_keys).difference(history.operator_keys))
        with connection:
            lost_amounts: Counter[PublicKey] = Counter()
            refunds = state.vesting.refunds.restored_refunds
            for settlement in settlements:
                lost_amounts.update(insert_lost_settlement(connection, settlement, refunds))
            state.progress.spent_amount += lost_amounts.total()
            if state.next_round_number > state.final_round_number + 1:
                state.add_lost_payments(lost_amounts)
            for settlement in settlements:
                if settlement.covers_lost_exports:
                    state.count_lost_payouts(settlement.last_round)
            state.progress.prepaid_amounts = read_prepaid_amounts(connection)
            machine_state = machine.get_checkpoint()
            assert machine_state is not None
            is_certain = history.is_complete and not history.is_unproven
            may_lack_settlements = replica.may_lack_settlements or not is_certain
            checkpoint = Checkpoint(
                LOG_START, state.final_round_number, machine_state, {}, may_lack_settlements
            )
            connection.execute("DELETE FROM records")
            write_changes(connection, Changes(checkpoint=checkpoint, is_version_1=False))
            if not history.keeps_credentials:
                now_ms = time.time_ns() // 10**6
                connection.execute(_REVOKE_ADDRESSES, (now_ms, state.final_round_number))
        return state


def compute_batch_usage(
    state: PoolState, open_batch_count: int, next_round_number: int, history: LostHistory
) -> BatchUsage:
    """Return a usage that includes all batches of the rounds before `next_round_number`.

    A round can take all of its batches from any one segment, so each segment skips them all.
    """
    usage, policy = copy.deepcopy(state.batch_usage), history.held_out_policy
    round_count = 0 if history.is_complete else next_round_number - state.next_round_number
    is_unbounded = policy is HeldOutPolicy.DISCARD and round_count > 0
    logged_ids = {job.data.held_out_digest for job in state.later_jobs}
    counts = [
        count for job_id, count in history.job_batch_counts.items() if job_id not in logged_ids
    ]
    counts.append(MAX_GRADIENT_BATCH_COUNT + 1 if is_unbounded else state.batches_per_round)
    batches_per_round = max(counts)
    lost_count = round_count * batches_per_round
    # A lost history may itself have been restored from an older state, and have skipped as much.
    min_count = (next_round_number - 1) * batches_per_round if is_unbounded else 0
    logged_roots = {segment.held_out_root for segment in state.data}
    added_count = usage.lost_batch_count
    known = {segment.held_out_root: segment for segment in (*state.data, *history.segments)}
    for root, segment in known.items():
        count = usage.used_counts.get(root, 0)
        count = count + open_batch_count if root in logged_roots else max(count, added_count)
        usage.raise_used_counts({root: max(count + lost_count, min_count)})
        if is_unbounded and history.may_lack_records:  # of a job that had its text in another order
            usage.raise_used_counts({root: segment.held_out_batch_count})
    if policy is not HeldOutPolicy.NO_LATER_DATA:
        usage.lost_batch_count += lost_count
    return usage


def compute_fence(progress: Progress) -> Progress:
    """Return a bound above each successor of the state at `progress`, and below its restores."""
    storage_version = progress.storage_version + STORAGE_VERSIONS_PER_ROUND
    return Progress(progress.next_round_number + 1, storage_version)


def _replace_storage_nodes(
    state: PoolState, nodes: Sequence[StorageNode], keep_tokens: bool
) -> None:
    """Set `nodes` under a `storage_version`, and thus a peer token, that no lost round had."""
    version = STORAGE_VERSIONS_PER_ROUND + max(
        state.next_round_number * STORAGE_VERSIONS_PER_ROUND,
        state.storage_version,
        *(node.token_version for node in (*nodes, *state.storage_nodes)),
    )
    if not keep_tokens:  # an unrecorded restore of the same backup may have issued tokens too
        version += secrets.randbits(32)
    logged = {node.name: node.token_version for node in state.storage_nodes}

    def get_token_version(node: StorageNode) -> int:
        return max(node.token_version, logged.get(node.name, 0)) if keep_tokens else version

    nodes = tuple(replace(node, token_version=get_token_version(node)) for node in nodes)
    process_operator_entry(state, SetStorageNodes(nodes))
    state.storage_version = version + 1  # it exceeds every token version


def _replay_snapshot(pool: PoolDirectory, snapshot: Snapshot, database: Database) -> Replica:
    replica = Replica(pool.genesis_json, pool.secret, database)
    replica.skips_outdated_round = True
    replica.apply_snapshot(snapshot)
    replica.confirm_round()
    database.flush_changes()
    return replica
