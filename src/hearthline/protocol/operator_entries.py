"""The operator's log entries, which change the state that outlasts a round."""

from functools import partial

import msgspec
from msgspec.structs import replace

from hearthline.protocol import entries
from hearthline.protocol.batch_usage import BatchUsage
from hearthline.protocol.committees.costs import CostModel, count_replay_tokens
from hearthline.protocol.crypto import PublicKey
from hearthline.protocol.errors import ErrorCode, Refusal
from hearthline.protocol.genesis import (
    DataSegment,
    ModelSpec,
)
from hearthline.protocol.pool_state import PoolState
from hearthline.protocol.records import Stake
from hearthline.protocol.scoring.decisions import FallbackReason
from hearthline.protocol.stakes import check_deposit
from hearthline.protocol.version import PROTOCOL_VERSION

_CONCURRENT_CHANGE = Refusal(
    ErrorCode.STALE_SEQUENCE_NUMBER, "another command changed the pool first; repeat this one"
)


def process_operator_entry(
    pool: PoolState, entry: entries.OperatorEntry | entries.MembershipEntry
) -> Refusal | None:
    """Apply one of the operator's entries to the state that outlasts a round."""
    match entry:
        case entries.SetParameters():
            return _set_parameters(pool, entry)
        case entries.SetPaused():
            return _set_paused(pool, entry.is_paused)
        case entries.SetStorageNodes():
            return _set_storage_nodes(pool, entry)
        case entries.SetCoordinators():
            return pool.membership.set_coordinators(entry)
        case entries.SetJoinGrant():
            pool.membership.set_grant(entry)
        case entries.RedeemJoinGrant():
            return pool.membership.redeem_grant(entry, partial(process_operator_entry, pool))
        case entries.RegisterValidator():
            return _register_validator(pool, entry)
        case entries.RetireValidator():
            return pool.retire_validator(entry.key)
        case entries.ConfirmStakes():
            return _confirm_stakes(pool, entry.keys)
        case entries.VetWorkers():
            pool.established.vet_workers(entry.keys)
        case entries.AwaitJob():
            pool.awaits_job = entry.is_waiting
        case entries.AddData() | entries.WithdrawData() if entry.job_number != pool.job_number:
            return _CONCURRENT_CHANGE
        case entries.AddData():
            _add_data(pool, entry.segment, entry.skipped_batch_count)
        case entries.WithdrawData():
            return _withdraw_data(pool, entry.segment_index)
        case entries.RecordSettlement():
            return _record_settlement(pool, entry)
        case entries.UpgradeProtocol() | entries.SetProtocolVersion():
            return _upgrade_protocol(pool, entry)
        case entries.SkipRounds():
            _skip_rounds(pool, entry.next_round_number)
        case entries.SkipMixedBatches():
            roots = (segment.held_out_root for segment in pool.data[1:])
            pool.batch_usage.raise_used_counts(dict.fromkeys(roots, entry.batch_count))
    return None


def start_job(
    pool: PoolState, entry: entries.StartJob, spec: ModelSpec, open_batch_count: int
) -> Refusal | None:
    """End the job of `spec`. An open round keeps its opening and its `BatchUsage`."""
    job, latest = entry.job, pool.list_job_progress(open_batch_count)[-1]
    if pool.protocol_version != PROTOCOL_VERSION:
        return Refusal(ErrorCode.UPGRADE_REQUIRED, "run `hearthline pool upgrade` first")
    if job.reference is None or job.replay_test is None:
        return Refusal(ErrorCode.MALFORMED, "a job needs a reference and a replay_test")
    if job.number != latest.number + 1 or len(entry.min_private_counts) != len(latest.data):
        return _CONCURRENT_CHANGE
    if any(map(int.__lt__, latest.private_batch_counts, entry.min_private_counts)):
        message = "rounds have used held-out text that the job needs; repeat the command"
        return Refusal(ErrorCode.STALE_SEQUENCE_NUMBER, message)
    parameters = entries.SetParameters(entry.parameters, previous=entry.previous)
    if refusal := _set_parameters(pool, parameters):
        return refusal
    pool.ended_jobs += (replace(latest, last_round=pool.next_round_number - 1),)
    pool.later_jobs += (job,)
    time_ms = CostModel(spec, entry.previous).estimate_compute_ms(count_replay_tokens(spec, 1))
    pool.sequence_times_ms += (time_ms,)
    usage = pool.batch_usage
    pool.batch_usage = BatchUsage(dict(usage.used_counts), usage.lost_batch_count)
    pool.data, pool.awaits_job = (), False
    _add_data(pool, job.data, entry.skipped_batch_count)
    pool.reset_training()
    return None


def _set_parameters(pool: PoolState, entry: entries.SetParameters) -> Refusal | None:
    if entry.is_initial and pool.storage_nodes:
        return None
    if entry.previous not in (msgspec.UNSET, pool.parameters):
        return _CONCURRENT_CHANGE
    if (number := entry.parameters.last_waived_round) >= pool.next_round_number:
        return Refusal(ErrorCode.WRONG_ROUND, f"last_waived_round ({number}) has not opened")
    tolerance = pool.parameters.audit_tolerance
    if entry.parameters.audit_tolerance != tolerance:
        pool.vesting.past_tolerances.append((pool.next_round_number - 1, tolerance))
    if pool.restored_round_reward:  # the operator repeats the lost changes
        reward = entry.parameters.round_reward
        pool.restored_round_reward = max(pool.restored_round_reward, reward)
    pool.parameters = entry.parameters
    return None


def _set_paused(pool: PoolState, is_paused: bool) -> Refusal | None:
    if not is_paused:
        if pool.protocol_version != PROTOCOL_VERSION:
            return Refusal(
                ErrorCode.UPGRADE_REQUIRED,
                f"the pool has protocol version {pool.protocol_version}; run "
                "`hearthline pool upgrade` before resuming it",
            )
        pool.awaits_validators = pool.awaits_job = False
        if pool.progress.plateau_round_count >= pool.parameters.plateau_rounds:
            pool.progress.plateau_round_count = 0
    pool.is_paused = is_paused
    return None


def _add_data(
    pool: PoolState, segment: DataSegment, skipped_count: int | msgspec.UnsetType
) -> None:
    if all(segment.held_out_root != known.held_out_root for known in pool.data):
        usage = pool.batch_usage
        count = usage.lost_batch_count if skipped_count is msgspec.UNSET else skipped_count
        usage.raise_used_counts({segment.held_out_root: count})
        pool.data += (segment,)
        pool.progress.defer_plateau(pool.parameters)


def _withdraw_data(pool: PoolState, index: int) -> Refusal | None:
    if index >= len(pool.data):
        message = f"segment_index is {index}, expected 0 to {len(pool.data) - 1}"
        return Refusal(ErrorCode.NOT_FOUND, message)
    segment = replace(pool.data[index], is_withdrawn=True)
    pool.data = (*pool.data[:index], segment, *pool.data[index + 1 :])
    return None


def _record_settlement(pool: PoolState, entry: entries.RecordSettlement) -> Refusal | None:
    count = len(pool.settled_rounds)
    if 1 <= entry.number <= count:
        return _CONCURRENT_CHANGE
    if entry.number != count + 1:
        return Refusal(ErrorCode.MALFORMED, f"number is {entry.number}, expected {count + 1}")
    settled_round = pool.settled_rounds[-1] if count else 0
    last_round = entry.last_round
    is_export = entry.is_paid and not count
    is_lost = any(first <= last_round <= last for first, last in pool.lost_rounds)
    if is_export and is_lost:
        last_round = min(last_round, pool.final_round_number)
    if not settled_round <= last_round <= pool.final_round_number:
        return Refusal(
            ErrorCode.WRONG_ROUND,
            f"last_round is {entry.last_round}, but rounds up to {settled_round} are settled "
            f"and rounds up to {pool.final_round_number} are final",
        )
    pool.settled_rounds.append(last_round)
    if is_export:
        pool.count_lost_payouts(entry.last_round)
    pool.vesting.refunds.restored_refunds = []
    return None


def _upgrade_protocol(
    pool: PoolState, entry: entries.UpgradeProtocol | entries.SetProtocolVersion
) -> Refusal | None:
    if entry.protocol_version != PROTOCOL_VERSION:
        return Refusal(
            ErrorCode.UPGRADE_REQUIRED,
            f"the coordinators support protocol version {PROTOCOL_VERSION}, "
            f"not {entry.protocol_version}",
        )
    if pool.protocol_version == 1:
        if isinstance(entry, entries.SetProtocolVersion):
            return Refusal(ErrorCode.MALFORMED, "a version 1 pool needs `UpgradeProtocol`")
        _convert_version_1(pool, entry)
    if pool.protocol_version < PROTOCOL_VERSION:
        pool.protocol_version, pool.is_paused = PROTOCOL_VERSION, True
    return None


def _convert_version_1(pool: PoolState, entry: entries.UpgradeProtocol) -> None:
    configuration = entry.configuration
    pool.parameters, pool.reference = configuration.parameters, configuration.reference
    pool.self_test, pool.replay_test = configuration.self_test, configuration.replay_test
    pool.progress.spent_amount = entry.spent_amount
    pool.lost_rounds = entry.lost_rounds
    row_trees = dict(enumerate(entry.row_trees))
    pool.data = tuple(
        replace(segment, row_tree=row_trees.get(index, segment.row_tree))
        for index, segment in enumerate(pool.data)
    )


def _skip_rounds(pool: PoolState, next_round_number: int) -> None:
    skipped_count = max(0, next_round_number - pool.next_round_number)
    pool.next_round_number += skipped_count
    pool.skip_batches(skipped_count * pool.batches_per_round)
    first = max([pool.final_round_number, *(last for _, last in pool.lost_rounds)]) + 1
    if first < next_round_number:
        pool.lost_rounds += ((first, next_round_number - 1),)
        pool.final_mean = None
        # A lost round may have refuted a sample.
        pool.fallback.start_fallback(pool.parameters, FallbackReason.RESTORE)


def _set_storage_nodes(pool: PoolState, entry: entries.SetStorageNodes) -> Refusal | None:
    if not entry.nodes or len({node.name for node in entry.nodes}) < len(entry.nodes):
        return Refusal(ErrorCode.MALFORMED, "nodes must be non-empty and have unique names")
    if entry.previous not in (msgspec.UNSET, pool.storage_nodes):
        return _CONCURRENT_CHANGE
    if entry.nodes != pool.storage_nodes and not (entry.is_initial and pool.storage_nodes):
        pool.membership.revoke_storage_grants(pool.storage_nodes, entry.nodes)
        pool.storage_nodes = entry.nodes
        pool.storage_version += 1
        pool.storage_health.set_nodes(entry.nodes)
    return None


def _register_validator(pool: PoolState, entry: entries.RegisterValidator) -> Refusal | None:
    if entry.deposit_id in pool.deposit_ids:
        key = pool.deposit_keys.get(entry.deposit_id)
        if entry.key == (key or entry.deposit_id):
            return None
        owner = f"another key, {key}" if key else "a key that an earlier release did not store"
        message = f"deposit ID {entry.deposit_id!r} is already recorded for {owner}"
        return Refusal(ErrorCode.MALFORMED, f"{message}; a new deposit needs a new ID")
    stake = pool.stakes.get(entry.key, Stake(0, 0))
    if refusal := check_deposit(stake, entry, pool.parameters):
        return refusal
    pool.deposit_ids.append(entry.deposit_id)
    pool.deposit_keys[entry.deposit_id] = entry.key
    if pool.is_stake_active(stake):
        first_round = stake.first_round
    elif _count_serving_validators(pool) >= pool.parameters.quorum_size:
        first_round = pool.get_delayed_round()
    else:  # without a serving quorum no round would pass, so a delay would never end
        first_round = pool.next_round_number
    pool.stakes[entry.key] = Stake(stake.amount + entry.amount, first_round)
    return None


def _confirm_stakes(pool: PoolState, keys: tuple[PublicKey, ...]) -> Refusal | None:
    if unknown_keys := set(keys) - pool.stakes.keys():
        return Refusal(ErrorCode.NOT_FOUND, f"key {min(unknown_keys)} has no stake")
    for key in keys:
        pool.stakes[key] = pool.stakes[key].unconfirmed or pool.stakes[key]
    return None


def _count_serving_validators(pool: PoolState) -> int:
    stakes = filter(pool.is_stake_active, pool.stakes.values())
    return sum(stake.first_round < pool.next_round_number for stake in stakes)
