"""The protocol records that the product's pure functions read, without digests or signatures."""

from collections.abc import Sequence

from devtools.study.pool import StudyPool, StudyState
from devtools.study.results import RoundOutcome, UpdateOutcome
from hearthline.protocol.committees.records import AuditResult, Evidence
from hearthline.protocol.crypto import PublicKey, Seed, Signed, hash_tagged
from hearthline.protocol.genesis import BlobRef, DataSegment
from hearthline.protocol.messages import Commit, Reveal
from hearthline.protocol.records import (
    Deadlines,
    RoundBody,
    RoundChallenge,
    RoundHeader,
    RoundOpening,
    UpdateResult,
)
from hearthline.protocol.scoring.decisions import Standing
from hearthline.protocol.scoring.rules import compute_newcomer_capacity
from hearthline.protocol.training.schedule import compute_procedure

_NO_BLOB = BlobRef("", 0)
_NO_DEADLINES = Deadlines(0, 0, 0, 0)


def build_opening(
    pool: StudyPool, state: StudyState, round_seed: Seed, validator_count: int
) -> RoundOpening:
    """Return the opening of the round that starts from `state`."""
    validators = tuple(f"{index:064x}" for index in range(validator_count))
    sequence_counts = (pool.training_set.sequence_count, *pool.added_segment_count * [0])
    spec, fallback = pool.network.spec, state.ledger.fallback
    return RoundOpening(
        round_number=state.round_number,
        previous_digest="",
        model=_NO_BLOB,
        velocity=None,
        public_seed=hash_tagged("public-seed", round_seed),
        seed_digest="",
        deadlines=_NO_DEADLINES,
        capacity=pool.parameters.max_workers,
        newcomer_capacity=compute_newcomer_capacity(spec, pool.parameters, validator_count),
        fallback_reason=state.ledger.get_fallback_reason(),
        excluded_auditors=fallback.list_excluded_indexes(validators),
        ticket_bits=0,
        reward_budget=pool.parameters.round_reward,
        validators=validators,
        data=tuple(DataSegment(_NO_BLOB, count, "", "", 0) for count in sequence_counts),
        parameters=pool.parameters,
        reference=state.reference,
        schedule=state.schedule,
        procedure=compute_procedure(pool.parameters, state.schedule),
    )


def build_body(
    opening: RoundOpening,
    seed: Seed,
    challenge: RoundChallenge,
    outcomes: Sequence[UpdateOutcome],
    audits: list[AuditResult],
    idle_slots: tuple[tuple[PublicKey, Standing], ...] = (),
) -> RoundBody:
    """Return the body of the round of `opening`, without transfers."""
    number = opening.round_number
    updates = [
        UpdateResult(
            commit=Signed(Commit(number, "", outcome.sequence_count), outcome.key, ""),
            reveal=Reveal(number, "", 0, "", ""),
            arrival_ms=None,
            measurement=outcome.measurement,
            has_false_row=outcome.has_false_row,
            scorers=(),
            zero_reason=outcome.zero_reason,
            credit=outcome.credit,
            weight=outcome.weight,
            reward=outcome.reward,
            standing=outcome.standing,
            is_screened=outcome.is_screened,
            replay=outcome.verdict,
            deferral_reason=outcome.deferral_reason,
            deferred_reward=outcome.deferred_reward,
        )
        for outcome in outcomes
    ]
    return RoundBody(
        opening=opening,
        seed=seed,
        challenge=challenge,
        score_batches=(),
        step_batch=None,
        updates=updates,
        validators=[],
        juries=[],
        audits=audits,
        transfers=[],
        evidence=Evidence(),
        idle_slots=idle_slots,
    )


def build_header(outcome: RoundOutcome) -> RoundHeader:
    """Return the header of the round that ended with `outcome`."""
    return RoundHeader(
        round_number=outcome.round_number,
        previous_digest="",
        body_digest="",
        model=_NO_BLOB,
        step=outcome.step,
        step_losses=tuple(outcome.step_losses.items()),
        evaluation_loss=outcome.evaluation_loss,
        commit_count=len(outcome.updates),
        reveal_count=len(outcome.updates),
        accepted_count=sum(update.weight > 0 for update in outcome.updates),
        jury_count=0,
        worker_reward=sum(update.reward for update in outcome.updates),
        validator_reward=0,
        passed_audit_count=0,
        failed_audit_count=0,
        vested_amount=0,
        forfeited_amount=0,
        deadlines=_NO_DEADLINES,
        extension_ms=0,
    )
