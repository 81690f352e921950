"""Finalization: the round's record, its rewards and slashes, and the next pool state."""

from typing import NamedTuple

import msgspec

from hearthline.protocol.committees.attempt import Attempt, ScoredUpdate
from hearthline.protocol.crypto import Digest, PublicKey
from hearthline.protocol.pool_state import PoolState
from hearthline.protocol.records import (
    RoundBody,
    RoundHeader,
    RoundRecord,
    UpdateResult,
    ValidatorResult,
    compute_body_digest,
    compute_header_digest,
)
from hearthline.protocol.rounds.round import Round
from hearthline.protocol.scoring.duplicates import SKETCH_SIZE
from hearthline.protocol.scoring.measurements import Reference, ZeroReason
from hearthline.protocol.scoring.reference import advance_reference
from hearthline.protocol.scoring.rewards import choose_step, compute_reward_pools, split_reward

MIN_UPDATE_HISTORY_ROUNDS = 2  # rounds whose revealed updates a duplicate is compared with
UPDATE_HISTORY_SKETCH_COUNT = 2**14  # older rounds are kept while the total fits this count
MEAN_HISTORY_ROUNDS = 1024  # rounds of means, model differences and velocities


class WorkerResults(NamedTuple):
    """The results of all commitments according to `attempt`, and what is derived from them."""

    attempt: Attempt | None
    updates: list[UpdateResult]
    encoded: bytes  # the JSON of `updates`
    paid_workers: list[PublicKey]  # by descending credit
    sketches: bytes  # of the revealed updates


def build_worker_results(round_: Round) -> WorkerResults:
    """Return the costly part of the record of `round_`, which is fixed once its scores are."""
    updates = _pay_workers(round_)
    paid = sorted((item for item in updates if item.credit), key=lambda item: -item.credit)
    return WorkerResults(
        round_.attempt,
        updates,
        msgspec.json.encode(updates),
        [update.commit.key for update in paid],
        b"".join(update.entry.sketch for update in round_.submissions.reveals.values()),
    )


def finalize_round(pool: PoolState, round_: Round, results: WorkerResults | None) -> RoundRecord:
    """Return the record of `round_`, whose `final_model` is set, and apply it to `pool`.

    `results` may have been built in advance; they are used only if they still apply.
    """
    if not results or results.attempt is not round_.attempt or round_.abandon_reason is not None:
        results = build_worker_results(round_)
    assert round_.challenge is not None
    view = round_.build_tree_view()
    body = RoundBody(
        opening=round_.opening,
        challenge=round_.challenge,
        batches=round_.disclosed_batches,
        updates=results.updates,
        validators=_pay_and_slash_validators(pool, round_),
        juries=view.juries,
        reveals_per_second=view.reveals_per_second,
    )
    body_digest = compute_body_digest(body, results.encoded)
    header = _build_header(round_, body, body_digest, pool.time_ms)
    pool.final_round_number = round_.number
    pool.previous_digest = compute_header_digest(header)
    pool.model, pool.velocity = header.model, header.velocity
    _record_history(pool, round_, body, results)
    return RoundRecord(header, body)


def _pay_workers(round_: Round) -> list[UpdateResult]:
    commits, reveals = round_.submissions.commits, round_.submissions.reveals
    scored, unscored = round_.attempt.updates if round_.attempt else {}, ScoredUpdate()
    if round_.abandon_reason is not None:
        scored, unscored = {}, ScoredUpdate(zero_reason=ZeroReason.ROUND_ABANDONED)
    outcomes = [scored.get(index, unscored) for index in range(len(commits))]
    worker_pool, _ = compute_reward_pools(round_.opening.parameters)
    rewards = split_reward(worker_pool, [outcome.credit for outcome in outcomes])
    return [
        UpdateResult(
            commit,
            reveals[index].entry.message.body if index in reveals else None,
            *outcomes[index],
            rewards[index],
        )
        for index, commit in enumerate(commits)
    ]


def _pay_and_slash_validators(pool: PoolState, round_: Round) -> list[ValidatorResult]:
    parameters, registry = round_.opening.parameters, round_.registry
    _, validator_pool = compute_reward_pools(parameters)
    shares = [0 if conduct.conviction else conduct.pay_units for conduct in registry.conduct]
    is_settled = round_.abandon_reason is None  # else its convictions may be wrong
    rewards = split_reward(validator_pool * is_settled, shares)
    return [
        ValidatorResult(
            key=key,
            valid_report_count=conduct.valid_report_count,
            missed_seat_count=conduct.missed_seat_count,
            dispute_count=conduct.dispute_count,
            token_count=conduct.token_count,
            conviction=conduct.conviction,
            slashed=(
                pool.slash_validator(key, parameters.slash_percent)
                if is_settled and conduct.is_error_gross
                else 0
            ),
            reward=reward,
        )
        for key, conduct, reward in zip(registry.keys, registry.conduct, rewards, strict=True)
    ]


def _build_header(round_: Round, body: RoundBody, body_digest: Digest, now_ms: int) -> RoundHeader:
    assert round_.final_model is not None
    attempt = round_.attempt if round_.abandon_reason is None else None
    step_losses = attempt.step_losses if attempt else ()
    evaluation = round_.evaluation_vote.verdict if round_.evaluation_vote else None
    token_counts = [result.token_count for result in body.validators if not result.conviction]
    return RoundHeader(
        round_number=round_.number,
        previous_digest=round_.opening.previous_digest,
        body_digest=body_digest,
        model=round_.final_model.model,
        velocity=round_.final_model.velocity,
        step=choose_step(step_losses),
        step_losses=step_losses,
        evaluation_loss=int(evaluation.row[0]) if evaluation else None,
        commit_count=len(body.updates),
        reveal_count=len(round_.submissions.reveals),
        accepted_count=sum(update.weight > 0 for update in body.updates),
        jury_count=len(body.juries),
        worker_reward=sum(update.reward for update in body.updates),
        validator_reward=sum(result.reward for result in body.validators),
        max_token_count=max(token_counts, default=0),
        extension_ms=round_.windows.extension_ms,
        extensions=round_.windows.extensions,
        timeline_ms=round_.timeline_ms | {"final": now_ms},
        abandon_reason=round_.abandon_reason,
    )


def compute_next_reference(body: RoundBody) -> Reference:
    """Return the reference with which the round after `body` opens."""
    parameters, rules = body.opening.parameters, body.challenge.rules
    measurements = [
        update.measurement
        for update in body.updates
        if update.measurement
        and update.commit.key in parameters.reference_workers
        and update.commit.body.sequence_count == rules.shard_sequence_count
    ]
    return advance_reference(body.opening.reference, rules, measurements)


def _trim_update_history(rounds: list[bytes]) -> list[bytes]:
    """Drop the oldest of `rounds`, each a concatenation of sketches, that exceed the limits."""
    excess_size, start = sum(map(len, rounds)) - UPDATE_HISTORY_SKETCH_COUNT * SKETCH_SIZE, 0
    while excess_size > 0 and len(rounds) - start > MIN_UPDATE_HISTORY_ROUNDS:
        excess_size -= len(rounds[start])
        start += 1
    return rounds[start:]


def _record_history(
    pool: PoolState, round_: Round, body: RoundBody, results: WorkerResults
) -> None:
    """Keep what later rounds need: the reference, the paid keys and the sketches."""
    if not round_.submissions.reveals:
        return
    pool.reference = compute_next_reference(body)
    pool.paid_workers = results.paid_workers or pool.paid_workers
    pool.update_sketches = _trim_update_history([*pool.update_sketches, results.sketches])
    assert round_.final_model is not None
    mean_sketch = round_.attempt.tree.mean_sketch if round_.attempt else b""
    published = b"".join([mean_sketch, *round_.final_model.sketches])
    pool.mean_sketches = [*pool.mean_sketches, published][-MEAN_HISTORY_ROUNDS:]
