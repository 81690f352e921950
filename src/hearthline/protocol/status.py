"""The public status of a pool."""

from hearthline.protocol.genesis import ModelSpec
from hearthline.protocol.pool_state import PoolState
from hearthline.protocol.records import (
    Deadlines,
    Phase,
    Status,
)
from hearthline.protocol.rounds.round import Round


def build_status(
    pool: PoolState, spec: ModelSpec, round_: Round | None, down_nodes: tuple[str, ...]
) -> Status:
    """Return the status of `pool` and its open round, with the storage nodes `down_nodes` down."""
    deadlines = round_.windows.deadlines if round_ else Deadlines(0, 0, 0, 0)
    is_training = round_ is not None and round_.opening.capacity > 0
    slow_names, worker_count = set(pool.get_slow_storage_nodes()), len(pool.established.standings)
    reported = pool.slow_links.list_reported_nodes(pool.storage_nodes, worker_count, pool.time_ms)
    reported_names = set(reported).difference(slow_names, down_nodes)
    validator_count = len(round_.opening.validators) if round_ else None
    return Status(
        protocol_version=pool.protocol_version,
        version=pool.status_version,
        now_ms=pool.time_ms,
        round_number=round_.number if round_ else pool.final_round_number,
        phase=round_.phase if round_ else Phase.FINAL,
        model=round_.opening.model if round_ else pool.model,
        job_number=(round_.opening if round_ else pool).job_number,
        job_digest=(round_.opening if round_ else pool).job_digest,
        next_job_number=pool.job_number,
        draw_deadline_ms=deadlines.draw_deadline_ms,
        commit_deadline_ms=deadlines.commit_deadline_ms,
        send_by_ms=deadlines.send_by_ms,
        reveal_deadline_ms=deadlines.reveal_deadline_ms,
        extension_ms=round_.windows.extension_ms if round_ else 0,
        commit_count=len(round_.submissions.commits) if round_ else 0,
        reveal_count=len(round_.submissions.reveals) if round_ else 0,
        ticket_bits=round_.submissions.admission.ticket_bits if round_ else 0,
        recipe=round_.recipe if round_ else None,
        mean=round_.committees.mean if round_ else None,
        final_mean=pool.final_mean,
        gradient=round_.committees.gradient if round_ else None,
        storage_version=pool.storage_version,
        coordinators_version=pool.membership.coordinators_version,
        down_storage_nodes=down_nodes,
        slow_storage_nodes=tuple(sorted(slow_names | reported_names)),
        reported_storage_nodes=tuple(sorted(reported_names)),
        congested_storage_nodes=pool.get_congested_storage_nodes(),
        upload_grace_ms=round_.windows.upload_grace_ms if round_ else 0,
        is_paused=pool.is_paused,
        stop_reason=None if is_training else pool.get_stop_reason(),
        spent_amount=pool.progress.spent_amount,
        pending_amount=pool.vesting.pending_amount,
        deferred_amount=pool.vesting.deferred_amount,
        fallback_round_count=pool.fallback.round_count,
        audit_warning=pool.audit_warning,
        lost_rounds=pool.lost_rounds,
        remaining_round_count=pool.forecast_round_count(spec, validator_count),
        waiting_for=round_.describe_delay() if round_ else pool.get_opening_blocker(),
        extensions=round_.windows.extensions if round_ else (),
        is_overdue=round_ is not None and round_.overdue_ms >= 0,
    )


def build_status_key(
    pool: PoolState, round_: Round | None, down_nodes: tuple[str, ...]
) -> tuple[object, ...]:
    """Return the values whose change raises `Status.version`, and so wakes the long polls."""
    storage_key = (down_nodes, pool.get_slow_storage_nodes())
    versions = (pool.storage_version, pool.membership.coordinators_version)
    key = (pool.is_paused, pool.awaits_job, pool.job_number, *versions, *storage_key)
    if round_ is None:
        return (*key, pool.protocol_version, pool.awaits_evaluation, pool.lost_rounds)
    progress = (round_.next_deadline_ms, round_.phase, round_.committees.mean, round_.recipe)
    allowances = (pool.get_congested_storage_nodes(), round_.windows.upload_grace_ms)
    return (*key, round_.number, round_.committees.gradient, *progress, *allowances)
