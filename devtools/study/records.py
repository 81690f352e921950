"""The protocol records that the product's pure functions read, without digests or signatures."""

from collections.abc import Sequence

from msgspec.structs import replace

from devtools.study.pool import StudyPool, StudyState
from devtools.study.results import RoundOutcome, UpdateOutcome
from hearthline.protocol.committees.records import Evidence
from hearthline.protocol.crypto import Seed, Signed, hash_tagged
from hearthline.protocol.genesis import BlobRef, DataSegment
from hearthline.protocol.messages import Commit
from hearthline.protocol.records import (
    Deadlines,
    RoundBody,
    RoundChallenge,
    RoundHeader,
    RoundOpening,
    UpdateResult,
)
from hearthline.protocol.scoring.rules import compute_capacity
from hearthline.protocol.shards import Shard
from hearthline.protocol.training.schedule import compute_procedure

_NO_BLOB = BlobRef("", 0)
_NO_DEADLINES = Deadlines(0, 0, 0, 0)


def build_opening(
    pool: StudyPool, state: StudyState, round_seed: Seed, validator_count: int
) -> RoundOpening:
    """Return the opening of the round that starts from `state`."""
    return RoundOpening(
        round_number=state.round_number,
        previous_digest="",
        model=_NO_BLOB,
        velocity=None,
        public_seed=hash_tagged("public-seed", round_seed),
        seed_digest="",
        deadlines=_NO_DEADLINES,
        capacity=compute_capacity(pool.network.spec, pool.parameters, validator_count),
        ticket_bits=0,
        reward_budget=pool.parameters.round_reward,
        validators=("",) * validator_count,
        data=(DataSegment(_NO_BLOB, pool.training_set.sequence_count, "", "", 0),),
        parameters=pool.parameters,
        reference=state.reference,
        schedule=state.schedule,
        procedure=compute_procedure(pool.parameters, state.schedule),
    )


def build_body(
    opening: RoundOpening,
    challenge: RoundChallenge,
    references: Sequence[tuple[Shard, UpdateOutcome]],
) -> RoundBody:
    """Return a body with only the updates of the reference workers."""
    keys = tuple(shard.worker for shard, _ in references)
    updates = [
        UpdateResult(
            commit=Signed(Commit(opening.round_number, "", shard.sequence_count), shard.worker, ""),
            reveal=None,
            arrival_ms=None,
            measurement=outcome.measurement,
            has_false_row=outcome.has_false_row,
            scorers=(),
            zero_reason=outcome.zero_reason,
            credit=outcome.credit,
            weight=outcome.weight,
            reward=outcome.reward,
        )
        for shard, outcome in references
    ]
    return RoundBody(
        opening=replace(opening, parameters=replace(opening.parameters, reference_workers=keys)),
        seed="",
        challenge=challenge,
        score_batches=(),
        step_batch=None,
        updates=updates,
        validators=[],
        juries=[],
        audits=[],
        transfers=[],
        evidence=Evidence(),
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
