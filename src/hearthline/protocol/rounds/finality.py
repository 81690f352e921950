"""Finalization: the round's record, its rewards, transfers and slashes, and the next pool state."""

from collections import Counter
from collections.abc import Iterable, Iterator, Mapping, Sequence, Set
from dataclasses import dataclass, field
from itertools import compress, repeat
from typing import Any

from msgspec.structs import replace

from hearthline.protocol.committees.committees import CommitteeResults
from hearthline.protocol.committees.records import AuditTarget, Evidence, ValidatorResult
from hearthline.protocol.committees.scores import ScoredUpdate
from hearthline.protocol.crypto import (
    Digest,
    PublicKey,
    Seed,
    derive_round_seed,
    derive_signing_key,
    sign_message,
)
from hearthline.protocol.entries import RevealEntry
from hearthline.protocol.ledger.backlog import describe_backlog, select_separate_keys
from hearthline.protocol.ledger.claim_periods import RoundShares
from hearthline.protocol.ledger.refunds import Award, RefundInputs
from hearthline.protocol.ledger.suspects import compute_max_credit, count_false_claims
from hearthline.protocol.ledger.transfers import Transfer, TransferReason
from hearthline.protocol.ledger.vesting import Deferral
from hearthline.protocol.messages import HeaderStatement
from hearthline.protocol.pool_state import PoolState
from hearthline.protocol.records import (
    RoundBody,
    RoundDiagnostics,
    RoundHeader,
    RoundRecord,
    UpdateResult,
    compute_header_digest,
)
from hearthline.protocol.rounds.body_hasher import BodyHasher
from hearthline.protocol.rounds.round import Round
from hearthline.protocol.scoring.credit import Credit
from hearthline.protocol.scoring.decisions import FallbackReason
from hearthline.protocol.scoring.measurements import ZeroReason
from hearthline.protocol.scoring.reference import compute_next_reference
from hearthline.protocol.scoring.rewards import (
    PayInput,
    compute_validator_rewards,
    compute_worker_rewards,
)
from hearthline.protocol.training.schedule import advance_schedule, choose_step

_UPDATES_PER_SLICE = 500  # about 2 ms


@dataclass
class _WorkerSettlement:
    """The parts of a round's record that depend only on its reveals and their scores."""

    body: RoundBody  # with the fields up to `updates`
    hasher: BodyHasher
    totals: Counter[str] = field(default_factory=Counter)  # by field of the header
    awards: list[Award] = field(default_factory=list)
    deferrals: list[Deferral] = field(default_factory=list)  # without their disputes
    shares: RoundShares | None = None
    credible_amount: int = 0


class FinalityCache:
    """Work that can be done before finality. Its content never changes a result."""

    def __init__(self) -> None:
        self._inputs: object = None
        self._settlement: _WorkerSettlement
        self._slices: Iterator[None] = iter(())

    def prepare_workers(self, round_: Round) -> Iterator[None]:
        """Return an iterator that runs the remaining slices of `settle_workers`."""
        attempt = round_.committees.attempt if round_.abandon_reason is None else None
        version = attempt and (round_.committees.attempt_index, attempt.scores.version)
        reveal_count = len(round_.submissions.reveals)
        inputs = (round_.number, round_.abandon_reason, round_.phase, reveal_count, version)
        if self._inputs != inputs:
            self._inputs, body = inputs, _build_empty_body(round_)
            self._settlement = _WorkerSettlement(body, BodyHasher(body))
            scores = attempt.updates if attempt else {}
            self._slices = _settle_workers(self._settlement, round_, scores)
        return self._slices

    def settle_workers(self, round_: Round) -> _WorkerSettlement:
        """Return the workers' results."""
        list(self.prepare_workers(round_))
        return self._settlement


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
    workers = cache.settle_workers(round_)
    sample_seed = derive_round_seed(
        secret, "audit-samples", round_.opening.job_number, round_.number
    )
    disputed_keys = pool.vesting.list_disputed_keys()
    body, has_waived_dispute = _settle_round(pool, round_, results, workers, sample_seed)
    header = replace(_build_header(round_, body, workers, results), unix_time_s=unix_time_s)
    _advance_pool(pool, round_, header, body)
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
    """Remove whatever moves money: the fault that stopped the round may have falsified it."""
    validators = [replace(item, pay_units=0, is_slashable=False) for item in results.validators]
    results = results._replace(validators=validators, audits=[], unfinished_audits=[])
    return results._replace(sample_disputes={}, fallback_reason=None, reference_limits=None)


def _build_empty_body(round_: Round) -> RoundBody:
    assert round_.challenge is not None
    return RoundBody(
        opening=round_.opening,
        seed=round_.seed,
        challenge=round_.challenge,
        score_batches=round_.disclosed_batches.score,
        step_batch=round_.disclosed_batches.step,
        updates=[],
        validators=[],
        juries=[],
        audits=[],
        transfers=[],
        evidence=Evidence(),
        reused_batches=round_.reused_batches,
    )


def _settle_workers(
    settlement: _WorkerSettlement, round_: Round, scores: Mapping[int, ScoredUpdate]
) -> Iterator[None]:
    """Fill `settlement`, and yield after each slice of the work.

    The objects of an update are not in the processor's cache. A short loop per column overlaps
    those misses, and takes half the time of one loop that builds each update.
    """
    submissions, body = round_.submissions, settlement.body
    is_abandoned = round_.abandon_reason is not None
    zero_reason = ZeroReason.ROUND_ABANDONED if is_abandoned else ZeroReason.NOT_REVEALED
    unscored, count = ScoredUpdate(Credit(zero_reason)), len(submissions.commits)
    yield
    outcomes = list(map(scores.get, range(count), repeat(unscored)))
    results = [outcome.result for outcome in outcomes]
    inputs = map(
        PayInput,
        [result.credit for result in results],
        [shard.sequence_count for shard in submissions.shards],
        submissions.standings,
        [result.deferral_reason for result in results],
    )
    yield
    rewards = compute_worker_rewards(body.opening, body.challenge.rules, list(inputs))
    pending, deferred, shortfalls = rewards.pending, rewards.deferred, rewards.shortfalls
    targets: list[AuditTarget] = []
    for start in range(0, count, _UPDATES_PER_SLICE):
        yield
        part = slice(start, start + _UPDATES_PER_SLICE)
        reveals = list(map(submissions.reveals.get, range(count)[part]))
        updates = _build_updates(
            round_, part, reveals, outcomes[part], pending[part], deferred[part]
        )
        settlement.hasher.add_updates(updates)
        settlement.totals.update(_sum_updates(updates))
        body.updates.extend(updates)
        sketches = [entry.sketch if entry else b"" for entry in reveals]
        targets += map(AuditTarget, repeat(round_.number), submissions.shards[part], sketches)
        awards = map(Award, targets[part], pending[part], shortfalls[part])
        settlement.awards += compress(awards, pending[part])
        for target, update in zip(targets[part], updates, strict=True):
            is_contradicted = update.replay and update.replay.is_contradicted and not update.reward
            if update.deferred_reward or is_contradicted:
                is_suspect = bool(update.deferral_reason and update.deferral_reason.is_failed_test)
                settlement.deferrals.append(Deferral(target, update.deferred_reward, is_suspect))
    yield
    settlement.shares = rewards.build_shares(targets)
    settlement.credible_amount = rewards.credible_amount


def _build_updates(
    round_: Round,
    part: slice,
    reveals: Sequence[RevealEntry | None],
    outcomes: Sequence[ScoredUpdate],
    rewards: Sequence[int],
    deferred_rewards: Sequence[int],
) -> list[UpdateResult]:
    """Return the updates whose indexes are in `part`."""
    submissions, results = round_.submissions, [outcome.result for outcome in outcomes]
    columns: dict[str, Iterable[Any]] = {
        "commit": submissions.commits[part],
        "reveal": [entry and entry.message.body for entry in reveals],
        "arrival_ms": [entry and entry.arrival_ms for entry in reveals],
        "measurement": [outcome.measurement for outcome in outcomes],
        "has_false_row": [outcome.has_false_row for outcome in outcomes],
        "scorers": [outcome.scorers for outcome in outcomes],
        "zero_reason": [result.zero_reason for result in results],
        "credit": [result.credit for result in results],
        "weight": [result.weight for result in results],
        "reward": rewards,
        "preview_digest": [entry and entry.preview and entry.preview.digest for entry in reveals],
        "standing": submissions.standings[part],
        "is_screened": map(round_.screened_indexes.__contains__, range(part.start, part.stop)),
        "replay": [outcome.verdict for outcome in outcomes],
        "no_weight_reason": [result.no_weight_reason for result in results],
        "deferral_reason": [result.deferral_reason for result in results],
        "deferred_reward": deferred_rewards,
        "has_accused_row": [outcome.has_accused_row for outcome in outcomes],
    }
    return list(map(UpdateResult, *(columns[name] for name in UpdateResult.__struct_fields__)))


def _sum_updates(updates: Sequence[UpdateResult]) -> dict[str, int]:
    """Return the fields of a header that are totals of its round's `updates`."""
    rewards = [update.reward for update in updates if update.reward]
    claims = [update.deferred_reward for update in updates if update.deferral_reason]
    return {
        "accepted_count": len([update for update in updates if update.weight]),
        "paid_count": len(rewards),
        "worker_reward": sum(rewards),
        "deferred_count": len(claims),
        "deferred_amount": sum(claims),
    }


def _settle_round(
    pool: PoolState,
    round_: Round,
    results: CommitteeResults,
    workers: _WorkerSettlement,
    sample_seed: Seed,
) -> tuple[RoundBody, bool]:
    """Apply the round's slashes, awards and audits to `pool`.

    Return its body, and whether a waiver has dropped a disputed sample.
    """
    assert round_.challenge is not None
    opening = round_.opening
    pay_units = [validator.pay_units for validator in results.validators]
    rewards = compute_validator_rewards(opening, round_.challenge.rules, pay_units)
    pool.progress.spent_amount += workers.totals["worker_reward"] + sum(rewards)
    if workers.credible_amount:
        pool.progress.last_payout = workers.credible_amount + sum(rewards)
    transfers = _settle_awards(pool, round_, results, workers, sample_seed)
    pool.vesting.false_claim_count = count_false_claims(
        pool.vesting.false_claim_count, opening, transfers, pool.established.is_proven
    )
    refund_inputs, expired = RefundInputs(), {}
    if round_.abandon_reason is None:
        audited_keys = {transfer.key for transfer in transfers}
        expired = pool.vesting.expire_claims(
            opening, lambda key: key in audited_keys or pool.established.is_proven(key)
        )
        pool.vesting.refunds.update_shares(transfers, expired)
        remaining_budget = pool.progress.compute_unspent_budget(opening.parameters)
        refund_inputs = pool.vesting.build_refund_inputs(remaining_budget)
        refund_inputs = replace(refund_inputs, expired_keys=tuple(expired))
        refunds = pool.vesting.issue_refunds(round_.number, sample_seed, refund_inputs)
        pool.progress.add_transfers(refunds)
        pool.progress.reserved_amount = pool.vesting.refunds.reserved_amount
        transfers += refunds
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
        idle_slots=tuple(
            item
            for item in round_.submissions.admission.standings.items()
            if item[0] not in round_.submissions.indexes
        ),
    )
    return body, any(expired.values())


def _settle_validator(
    pool: PoolState, result: ValidatorResult, reward: int, slash_percent: int
) -> ValidatorResult:
    slashed = pool.slash_validator(result.key, slash_percent) if result.is_slashable else 0
    return replace(result, slashed=slashed, reward=reward)


def _settle_awards(
    pool: PoolState,
    round_: Round,
    results: CommitteeResults,
    workers: _WorkerSettlement,
    sample_seed: Seed,
) -> list[Transfer]:
    number, opening, vesting = round_.number, round_.opening, pool.vesting
    transfers, awards = [], workers.awards
    if opening.procedure.mode == "open":
        reason = TransferReason.OPEN_TRAINING
        transfers = [
            Transfer(award.target.shard.worker, award.amount, 0, reason, number) for award in awards
        ]
        awards = []
    deferrals = [
        replace(item, dispute=results.sample_disputes.get(item.target.shard.worker))
        for item in workers.deferrals
    ]
    max_released_amount = vesting.deferred_amount
    if (unspent_budget := pool.progress.compute_unspent_budget(opening.parameters)) is not None:
        max_released_amount = max(0, unspent_budget - pool.progress.reserved_amount)
    transfers += vesting.settle_round(
        number,
        sample_seed,
        awards,
        results.audits,
        results.unfinished_audits,
        separate_keys=select_separate_keys(opening, workers.body.updates, len(vesting.accounts)),
        deferrals=deferrals,
        shares=workers.shares,
        max_suspect_credit=compute_max_credit(opening),
        max_released_amount=max_released_amount,
    )
    if round_.abandon_reason is None:
        transfers += vesting.waive_audits(opening.parameters.last_waived_round)
    pool.progress.add_transfers(transfers)
    return transfers


def _build_header(
    round_: Round, body: RoundBody, workers: _WorkerSettlement, results: CommitteeResults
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


def _advance_pool(pool: PoolState, round_: Round, header: RoundHeader, body: RoundBody) -> None:
    pool.final_round_number = round_.number
    pool.previous_digest = compute_header_digest(header)
    pool.model, pool.velocity = header.model, header.velocity
    pool.reference = compute_next_reference(body)
    pool.schedule = advance_schedule(body.opening, header)
    pool.progress.add_round(body.opening.parameters, header, body.refund_inputs.claim_amount)
    if header.job_number != pool.job_number:  # the next job was logged during this round
        pool.reset_training()
    accepted_keys = pool.established.add_round(body, header)
    refund_amount = pool.vesting.refunds.sum_claim_refunds()
    pool.progress.claimed_amount = pool.vesting.deferred_amount + refund_amount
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
