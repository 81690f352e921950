"""Finalization: the round's record, its rewards, transfers and slashes, and the next pool state."""

from collections.abc import Set

from msgspec.structs import replace

from hearthline.protocol.committees.audits import count_replays
from hearthline.protocol.committees.committees import CommitteeResults
from hearthline.protocol.committees.costs import count_replay_tokens
from hearthline.protocol.committees.records import ValidatorResult
from hearthline.protocol.crypto import (
    Digest,
    PublicKey,
    derive_signing_key,
    sign_message,
)
from hearthline.protocol.ledger.backlog import count_first_audits, describe_backlog
from hearthline.protocol.ledger.postings import Postings, RoundPay
from hearthline.protocol.ledger.refunds import RefundInputs
from hearthline.protocol.ledger.suspects import compute_max_credit, count_false_claims
from hearthline.protocol.ledger.transfers import Transfer, TransferReason
from hearthline.protocol.ledger.unaudited_claims import EndedClaims, end_unaudited_claims
from hearthline.protocol.messages import HeaderStatement
from hearthline.protocol.pool_state import PoolState
from hearthline.protocol.records import (
    RoundBody,
    RoundDiagnostics,
    RoundHeader,
    RoundRecord,
    compute_header_digest,
)
from hearthline.protocol.rounds.established import Renewal
from hearthline.protocol.rounds.finality_cache import FinalityCache, WorkerSettlement
from hearthline.protocol.rounds.round import Round
from hearthline.protocol.scoring.decisions import FallbackReason
from hearthline.protocol.scoring.reference import compute_next_reference
from hearthline.protocol.scoring.rewards import (
    compute_validator_rewards,
)
from hearthline.protocol.training.schedule import advance_schedule, choose_step


def finalize_round(
    pool_id: Digest,
    secret: bytes,
    pool: PoolState,
    round_: Round,
    cache: FinalityCache,
    unix_time_s: int | None,
) -> RoundRecord:
    """Return the record of `round_`, whose `final_model` is set, and apply it to `pool`."""
    results = round_.committees.build_results()
    if round_.abandon_reason is not None:
        results = _discard_outcomes(results)
    workers = cache.settle_workers(pool, round_, sum(_compute_validator_rewards(round_, results)))
    pay = cache.build_pay(pool, round_, results.audits, results.sample_disputes)
    disputed_keys = pool.vesting.list_disputed_keys()
    body, has_waived_dispute = _settle_round(pool, round_, results, workers, pay, cache.postings)
    header = replace(_build_header(round_, body, workers, results), unix_time_s=unix_time_s)
    pool.reference = compute_next_reference(body, workers.reference_indexes)
    _advance_pool(pool, round_, header, body, cache.renew_standings(pool, round_))
    disputed_keys.update(results.sample_disputes)
    _advance_fallback(pool, header, body, disputed_keys, has_waived_dispute=has_waived_dispute)
    statement = HeaderStatement(round_.number, pool.previous_digest)
    signature = sign_message(derive_signing_key(secret), pool_id, statement).signature
    token_counts = [
        result.token_count for result in body.validators if not result.suspension_reason
    ]
    diagnostics = RoundDiagnostics(
        timeline_ms=round_.timeline_ms | {"final": pool.time_ms},
        reveals_per_second=round_.reveals_per_second,
        max_token_count=max(token_counts, default=0),
        was_full=round_.submissions.admission.is_full,
    )
    return RoundRecord(header, body, signature, diagnostics)


def _discard_outcomes(results: CommitteeResults) -> CommitteeResults:
    """Remove whatever moves money: the fault that stopped the round may have falsified it.

    The audits continue in the next round, whose auditors could copy any published replay.
    """
    evidence = results.evidence
    digests = {audit.reports[0].body.input_digest for audit in evidence.audits}
    reports = tuple(x for x in evidence.penalized_reports if x.body.input_digest not in digests)
    results = results._replace(evidence=replace(evidence, audits=(), penalized_reports=reports))
    validators = [replace(item, pay_units=0, is_slashable=False) for item in results.validators]
    results = results._replace(validators=validators, audits=[], unfinished_audits=[])
    return results._replace(sample_disputes={}, fallback_reason=None, reference_limits=None)


def _compute_validator_rewards(
    round_: Round, results: CommitteeResults, max_amount: int | None = None
) -> list[int]:
    assert round_.challenge is not None
    pay_units = [validator.pay_units for validator in results.validators]
    return compute_validator_rewards(round_.opening, round_.challenge.rules, pay_units, max_amount)


def _estimate_audit_pay(round_: Round, audit_count: int) -> int:
    """Return what validators earn for `audit_count` passed audits, in rounds without updates."""
    assert round_.challenge is not None
    opening, size = round_.opening, round_.opening.parameters.first_audit_size
    spec, round_audit_count = round_.committees.registry.spec, count_first_audits(opening)
    pay_units = count_replay_tokens(spec, opening.procedure.shard_sequence_count)
    pay_units *= round_audit_count * count_replays(size, len(opening.validators))
    (round_amount,) = compute_validator_rewards(opening, round_.challenge.rules, [pay_units])
    return round_amount * audit_count // round_audit_count


def _settle_round(
    pool: PoolState,
    round_: Round,
    results: CommitteeResults,
    workers: WorkerSettlement,
    pay: RoundPay,
    prepared: Postings | None,
) -> tuple[RoundBody, bool]:
    """Apply the round's slashes, awards and audits to `pool`.

    Return its body, and whether a waiver has ended the audit of a disputed sample.
    """
    opening, vesting, progress = round_.opening, pool.vesting, pool.progress
    rewards = _compute_validator_rewards(round_, results, workers.max_validator_amount)
    progress.spent_amount += workers.totals["worker_reward"] + sum(rewards)
    if workers.credible_amount is not None:
        full_rewards = _compute_validator_rewards(round_, results)
        progress.last_payout = workers.credible_amount + sum(full_rewards)
        progress.last_award_count = max(0, len(pay.awards) - len(pay.replayed_keys))
    transfers = _settle_awards(pool, round_, results, workers, pay, prepared)
    vesting.false_claim_count = count_false_claims(
        vesting.false_claim_count, opening, transfers, pool.established.is_proven
    )
    refund_inputs, ended = RefundInputs(), EndedClaims()
    if round_.abandon_reason is None:
        audited_keys = {transfer.key for transfer in transfers if transfer.reason.is_proof}
        ended = end_unaudited_claims(
            vesting,
            opening,
            lambda key: key in audited_keys or pool.established.is_proven(key),
            paid_keys={transfer.key for transfer in transfers},
        )
        refund_inputs = _build_refund_inputs(pool, pay, ended)
        transfers += ended.transfers
        transfers += vesting.issue_refunds(round_.number, pay.sample_seed, refund_inputs)
    progress.add_transfers(transfers)
    body = replace(
        workers.body,
        validators=[
            _settle_validator(pool, result, reward, opening.parameters.slash_percent)
            for result, reward in zip(results.validators, rewards, strict=True)
        ],
        juries=results.disputes,
        audits=results.audits,
        transfers=transfers,
        refund_inputs=refund_inputs,
        evidence=results.evidence,
        vetted_keys=tuple(pool.established.named_keys),
    )
    return body, ended.has_waived_dispute


def _build_refund_inputs(pool: PoolState, pay: RoundPay, ended: EndedClaims) -> RefundInputs:
    deferred_keys = (item.target.shard.worker for item in pay.deferrals)
    return replace(
        pool.vesting.build_refund_inputs(),
        expired_keys=tuple(ended.expired_amounts),
        expired_amounts=tuple(ended.expired_amounts.values()),
        waived_claims=tuple(ended.waived_claims),
        has_separate_claims=not pay.separate_keys.isdisjoint(deferred_keys),
    )


def _settle_validator(
    pool: PoolState, result: ValidatorResult, reward: int, slash_percent: int
) -> ValidatorResult:
    slashed = pool.slash_validator(result.key, slash_percent) if result.is_slashable else 0
    return replace(result, slashed=slashed, reward=reward)


def _settle_awards(
    pool: PoolState,
    round_: Round,
    results: CommitteeResults,
    workers: WorkerSettlement,
    pay: RoundPay,
    prepared: Postings | None,
) -> list[Transfer]:
    number, opening, vesting = round_.number, round_.opening, pool.vesting
    transfers = []
    if opening.procedure.mode == "open":
        reason = TransferReason.OPEN_TRAINING
        transfers = [
            Transfer(award.target.shard.worker, award.amount, 0, reason, number)
            for award in workers.awards
        ]
    transfers += vesting.settle_round(
        number,
        pay.sample_seed,
        pay.awards,
        results.audits,
        results.unfinished_audits,
        separate_keys=pay.separate_keys,
        deferrals=pay.deferrals,
        max_suspect_percent=pay.max_suspect_percent,
        max_suspect_credit=compute_max_credit(opening),
        prepared=prepared,
    )
    if round_.abandon_reason is None:
        transfers += vesting.waive_audits(opening.parameters.last_waived_round)
    return transfers


def _build_header(
    round_: Round, body: RoundBody, workers: WorkerSettlement, results: CommitteeResults
) -> RoundHeader:
    assert round_.final_model is not None
    step_losses = round_.committees.step_losses if round_.abandon_reason is None else ()
    passed_audit_count = sum(audit.is_passed for audit in body.audits)
    return RoundHeader(
        job_number=round_.opening.job_number,
        round_number=round_.number,
        previous_digest=round_.opening.previous_digest,
        body_digest=workers.hasher.finish_digest(body),
        model=round_.final_model.model,
        velocity=round_.final_model.velocity,
        step=choose_step(step_losses),
        step_losses=step_losses,
        evaluation_loss=results.evaluation_loss,
        commit_count=len(body.updates),
        reveal_count=len(round_.submissions.reveals),
        accepted_count=workers.totals["accepted_count"],
        paid_count=workers.totals["paid_count"],
        deferred_count=workers.totals["deferred_count"],
        fallback_reason=results.fallback_reason,
        reference_limits=results.reference_limits,
        jury_count=len(body.juries),
        worker_reward=workers.totals["worker_reward"],
        validator_reward=sum(result.reward for result in body.validators),
        passed_audit_count=passed_audit_count,
        failed_audit_count=len(body.audits) - passed_audit_count,
        vested_amount=sum(transfer.vested for transfer in body.transfers),
        forfeited_amount=sum(transfer.forfeited for transfer in body.transfers),
        deadlines=round_.windows.deadlines,
        extension_ms=round_.windows.extension_ms,
        extensions=round_.windows.extensions,
        abandon_reason=round_.abandon_reason,
        refunded_amount=sum(transfer.refunded for transfer in body.transfers),
        deferred_amount=workers.totals["deferred_amount"],
        released_amount=sum(transfer.released for transfer in body.transfers),
    )


def _advance_pool(
    pool: PoolState, round_: Round, header: RoundHeader, body: RoundBody, renewal: Renewal
) -> None:
    pool.final_round_number = round_.number
    pool.previous_digest = compute_header_digest(header)
    pool.model, pool.velocity = header.model, header.velocity
    pool.final_mean = round_.committees.mean
    pool.schedule = advance_schedule(body.opening, header)
    pool.progress.add_round(body.opening.parameters, header)
    if header.job_number != pool.job_number:  # the next job was logged during this round
        pool.reset_training()
    accepted_keys = pool.established.add_round(body, header, renewal)
    pool.progress.reserved_amount = pool.vesting.refunds.reserved_amount
    pool.progress.claimed_amount = pool.vesting.deferred_amount
    audit_count = len(pool.vesting.accounts) + pool.progress.last_award_count
    pool.progress.audit_amount = _estimate_audit_pay(round_, audit_count)
    pool.ticket_bits = round_.submissions.admission.next_ticket_bits
    departed_count = pool.vesting.count_departed_accounts(accepted_keys)
    backlog_warning = describe_backlog(body.opening, departed_count)
    pool.audit_warning = pool.vesting.describe_stalled_audits() or backlog_warning


def _advance_fallback(
    pool: PoolState,
    header: RoundHeader,
    body: RoundBody,
    disputed_keys: Set[PublicKey],
    *,
    has_waived_dispute: bool,
) -> None:
    """Start a lasting fallback if a key with a disputed sample has failed."""
    if header.abandon_reason is not None:
        return
    accusers = (key for audit in body.audits for key in audit.false_accusers)
    pool.fallback.finish_round(has_reveals=header.reveal_count > 0, false_accusers=accusers)
    failed_keys = (audit.target.shard.worker for audit in body.audits if not audit.is_passed)
    if has_waived_dispute or not disputed_keys.isdisjoint(failed_keys):
        pool.fallback.start_fallback(body.opening.parameters, FallbackReason.FAILED_AUDIT)
