"""Finalization: the round's record, its rewards, transfers and slashes, and the next pool state."""

from collections.abc import Iterable, Iterator, Mapping, Set
from dataclasses import dataclass, field

import msgspec
from msgspec.structs import replace

from hearthline.protocol.committees.committees import CommitteeResults, ScoredUpdate
from hearthline.protocol.committees.records import AuditTarget, ValidatorResult
from hearthline.protocol.crypto import (
    Digest,
    PublicKey,
    Seed,
    derive_round_seed,
    derive_signing_key,
    sign_message,
)
from hearthline.protocol.ledger.backlog import describe_backlog, select_separate_keys
from hearthline.protocol.ledger.claim_periods import RoundShares
from hearthline.protocol.ledger.refunds import Award, RefundInputs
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
    compute_body_digest,
    compute_header_digest,
)
from hearthline.protocol.rounds.established import count_accepted_sequences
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

_UPDATES_PER_SLICE = 500  # about 4 ms


@dataclass
class _WorkerSettlement:
    """The parts of a round's record that depend only on its reveals and their scores."""

    updates: list[UpdateResult] = field(default_factory=list)
    encoded_updates: list[msgspec.Raw] = field(default_factory=list)
    awards: list[Award] = field(default_factory=list)
    deferrals: list[Deferral] = field(default_factory=list)  # without their disputes
    shares: RoundShares | None = None
    body_buffer: bytearray = field(default_factory=bytearray)


class FinalityCache:
    """Work that can be done before finality. Its content never changes a result."""

    def __init__(self) -> None:
        self._inputs: object = None
        self._settlement = _WorkerSettlement()
        self._slices: Iterator[None] = iter(())

    def prepare_workers(self, round_: Round, scores: Mapping[int, ScoredUpdate]) -> Iterator[None]:
        """Return an iterator that runs the remaining slices of `settle_workers`."""
        reveal_count = len(round_.submissions.reveals)
        if self._inputs != (round_.number, round_.abandon_reason, reveal_count, scores):
            scores, self._settlement = {**scores}, _WorkerSettlement()
            self._inputs = (round_.number, round_.abandon_reason, reveal_count, scores)
            self._slices = _settle_workers(self._settlement, round_, scores)
        return self._slices

    def settle_workers(
        self, round_: Round, scores: Mapping[int, ScoredUpdate]
    ) -> _WorkerSettlement:
        """Return the workers' results for `scores`."""
        list(self.prepare_workers(round_, scores))
        return self._settlement


def finalize_round(
    pool_id: Digest, secret: bytes, pool: PoolState, round_: Round, cache: FinalityCache
) -> RoundRecord:
    """Return the record of `round_`, whose `final_model` is set, and apply it to `pool`."""
    results = round_.committees.build_results()
    if round_.abandon_reason is not None:
        results = _discard_outcomes(results)
    workers = cache.settle_workers(round_, results.updates)
    sample_seed = derive_round_seed(
        secret, "audit-samples", round_.opening.job_number, round_.number
    )
    disputed_keys = pool.vesting.list_disputed_keys()
    body, has_waived_dispute = _settle_round(pool, round_, results, workers, sample_seed)
    digest = compute_body_digest(
        replace(body, updates=workers.encoded_updates), workers.body_buffer
    )
    header = _build_header(round_, body, digest, results)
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
    results = results._replace(updates={}, validators=validators, audits=[], unfinished_audits=[])
    return results._replace(sample_disputes={}, fallback_reason=None)


def _settle_workers(
    settlement: _WorkerSettlement, round_: Round, scores: Mapping[int, ScoredUpdate]
) -> Iterator[None]:
    """Fill `settlement`, and yield after each slice of the work."""
    assert round_.challenge is not None
    opening, submissions = round_.opening, round_.submissions
    commits, shards, reveals = submissions.commits, submissions.shards, submissions.reveals
    is_abandoned = round_.abandon_reason is not None
    zero_reason = ZeroReason.ROUND_ABANDONED if is_abandoned else ZeroReason.NOT_REVEALED
    unscored = ScoredUpdate(Credit(zero_reason))
    outcomes = [scores.get(index, unscored) for index in range(len(commits))]
    standings = submissions.admission.standings
    inputs = [
        PayInput(
            result.credit, shard.sequence_count, standings[shard.worker], result.deferral_reason
        )
        for shard, (result, *_) in zip(shards, outcomes, strict=True)
    ]
    rewards = compute_worker_rewards(opening, round_.challenge.rules, inputs)
    rows = zip(commits, shards, outcomes, rewards.pending, rewards.deferred, strict=True)
    targets = {}
    for index, (commit, shard, outcome, reward, deferred) in enumerate(rows):
        if index % _UPDATES_PER_SLICE == 0:
            yield
        entry, reason = reveals.get(index), outcome.result.deferral_reason
        result = UpdateResult(
            commit=commit,
            reveal=entry.message.body if entry else None,
            arrival_ms=entry.arrival_ms if entry else None,
            measurement=outcome.measurement,
            has_false_row=outcome.has_false_row,
            scorers=outcome.scorers,
            zero_reason=outcome.result.zero_reason,
            credit=outcome.result.credit,
            weight=outcome.result.weight,
            reward=reward,
            preview_digest=entry.preview.digest if entry and entry.preview else None,
            standing=standings[commit.key],
            is_screened=index in round_.screened_indexes,
            replay=outcome.verdict,
            no_weight_reason=outcome.result.no_weight_reason,
            deferral_reason=reason,
            deferred_reward=deferred,
            has_accused_row=outcome.has_accused_row,
        )
        if entry is not None:
            target = targets[index] = AuditTarget(round_.number, shard, entry.sketch)
            if reward:
                settlement.awards.append(Award(target, reward, rewards.get_shortfall(index)))
            elif deferred or (outcome.verdict and outcome.verdict.is_contradicted):
                is_suspect = reason is not None and reason.is_failed_test
                settlement.deferrals.append(Deferral(target, deferred, is_suspect))
        settlement.updates.append(result)
        settlement.encoded_updates.append(msgspec.Raw(encoded := msgspec.json.encode(result)))
        # The body's page faults then happen now. Its other fields are smaller than `updates`.
        settlement.body_buffer += 2 * encoded
    yield
    settlement.shares = rewards.build_shares(targets.__getitem__)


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
    opening, awards = round_.opening, workers.awards
    pay_units = [validator.pay_units for validator in results.validators]
    rewards = compute_validator_rewards(opening, round_.challenge.rules, pay_units)
    pool.progress.spent_amount += sum(award.amount for award in awards) + sum(rewards)
    transfers = _settle_awards(pool, round_, results, workers, sample_seed)
    refund_inputs, expired = RefundInputs(), {}
    if round_.abandon_reason is None:
        expired = pool.vesting.expire_claims(opening, _list_proven_keys(pool, transfers))
        pool.vesting.refunds.update_shares(transfers, expired)
        remaining_budget = pool.progress.compute_unspent_budget(opening.parameters)
        refund_inputs = pool.vesting.build_refund_inputs(remaining_budget)
        refund_inputs = replace(refund_inputs, expired_keys=tuple(expired))
        refunds = pool.vesting.issue_refunds(round_.number, sample_seed, refund_inputs)
        pool.progress.add_transfers(refunds)
        pool.progress.reserved_amount = pool.vesting.refunds.reserved_amount
        transfers += refunds
    body = RoundBody(
        opening=opening,
        seed=round_.seed,
        challenge=round_.challenge,
        score_batches=round_.disclosed_batches.score,
        step_batch=round_.disclosed_batches.step,
        reused_batches=round_.reused_batches,
        updates=workers.updates,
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


def _list_proven_keys(pool: PoolState, transfers: Iterable[Transfer]) -> set[PublicKey]:
    """Return the keys whose claims do not expire with the round of `transfers`."""
    if not pool.vesting.claims:
        return set()
    return pool.established.list_proven_keys().union(item.key for item in transfers)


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
        separate_keys=select_separate_keys(opening, workers.updates, len(vesting.accounts)),
        deferrals=deferrals,
        shares=workers.shares,
        max_released_amount=max_released_amount,
    )
    if round_.abandon_reason is None:
        transfers += vesting.waive_audits(opening.parameters.last_waived_round)
    pool.progress.add_transfers(transfers)
    return transfers


def _build_header(
    round_: Round, body: RoundBody, body_digest: Digest, results: CommitteeResults
) -> RoundHeader:
    assert round_.final_model is not None
    step_losses = round_.committees.step_losses if round_.abandon_reason is None else ()
    passed_audit_count = sum(audit.is_passed for audit in body.audits)
    return RoundHeader(
        job_number=round_.opening.job_number,
        round_number=round_.number,
        previous_digest=round_.opening.previous_digest,
        body_digest=body_digest,
        model=round_.final_model.model,
        velocity=round_.final_model.velocity,
        step=choose_step(step_losses),
        step_losses=step_losses,
        evaluation_loss=results.evaluation_loss,
        commit_count=len(body.updates),
        reveal_count=len(round_.submissions.reveals),
        accepted_count=sum(update.weight > 0 for update in body.updates),
        paid_count=sum(update.reward > 0 for update in body.updates),
        deferred_count=sum(update.deferral_reason is not None for update in body.updates),
        fallback_reason=results.fallback_reason,
        jury_count=len(body.juries),
        worker_reward=sum(update.reward for update in body.updates),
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
        deferred_amount=sum(update.deferred_reward for update in body.updates),
        released_amount=sum(transfer.released for transfer in body.transfers),
    )


def _advance_pool(pool: PoolState, round_: Round, header: RoundHeader, body: RoundBody) -> None:
    pool.final_round_number = round_.number
    pool.previous_digest = compute_header_digest(header)
    pool.model, pool.velocity = header.model, header.velocity
    pool.reference = compute_next_reference(body)
    pool.schedule = advance_schedule(body.opening, header)
    pool.progress.add_round(body.opening.parameters, header, body.refund_inputs.claim_amount)
    pool.progress.update_last_payout(header, body.updates)
    if header.job_number != pool.job_number:  # the next job was logged during this round
        pool.reset_training()
    pool.established.add_round(body, header)
    proven_keys = pool.established.list_proven_keys()
    pool.progress.claimed_amount = pool.vesting.sum_credible_claims(proven_keys)
    pool.ticket_bits = round_.submissions.admission.next_ticket_bits
    departed_count = pool.vesting.count_departed_accounts(count_accepted_sequences(body).keys())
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
