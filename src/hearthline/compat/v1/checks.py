"""The frozen checks of a version 1 record. Each yields its problems."""

from collections.abc import Iterator

import msgspec

from hearthline.compat.v1.records import (
    Genesis,
    ModelSpec,
    Reference,
    RoundBody,
    RoundOpening,
    RoundRecord,
    UpdateResult,
)
from hearthline.compat.v1.rules import advance_reference, compute_credit, compute_rules
from hearthline.compat.v4.genesis import compute_pool_id
from hearthline.compat.v4.transfer_checks import compare_values
from hearthline.protocol.crypto import Digest, hash_tagged, is_signature_valid

MAX_WEIGHT = 1023


def find_v1_problems(
    genesis_json: bytes, record_json: bytes, previous_json: bytes | None
) -> Iterator[str]:
    """Check all but the digests of a record. `previous_json` is None for the first round."""
    pool_id, genesis = (
        compute_pool_id(genesis_json),
        msgspec.json.decode(genesis_json, type=Genesis),
    )
    record = msgspec.json.decode(record_json, type=RoundRecord)
    previous = msgspec.json.decode(previous_json, type=RoundRecord) if previous_json else None
    body = record.body
    yield from _check_chain(genesis, record, previous)
    yield from _check_challenge(genesis.model, body)
    if len({update.commit.key for update in body.updates}) < len(body.updates):
        yield "a worker key has more than one commitment"
    is_abandoned = record.header.abandon_reason is not None
    yield from _check_abandonment(body) if is_abandoned else _check_batches(body)
    for index, update in enumerate(body.updates):
        score_problems = () if is_abandoned else _check_score(body, update)
        for problem in (*_check_commit(pool_id, body.opening, update), *score_problems):
            yield f"update {index}: {problem}"
    yield from _check_rewards(body)
    yield from _check_totals(record)
    yield from _check_step(record)


def _check_chain(
    genesis: Genesis, record: RoundRecord, previous: RoundRecord | None
) -> Iterator[str]:
    header, opening = record.header, record.body.opening
    digest = header.previous_digest
    model = previous.header.model if previous else genesis.initial_model
    velocity = previous.header.velocity if previous and opening.parameters["momentum"] else None
    reference = _compute_next_reference(previous.body) if previous else genesis.reference
    data = previous.body.opening.data if previous else (genesis.data,)
    yield from compare_values("the opening's previous_digest", opening.previous_digest, digest)
    yield from compare_values("the opening's round", opening.round_number, header.round_number)
    yield from compare_values("the opening's model", opening.model.digest, model.digest)
    yield from compare_values("the opening's velocity", opening.velocity, velocity)
    yield from compare_values("the opening's reference", opening.reference, reference)
    if opening.data[: len(data)] != data:
        yield "the opening changes an earlier data segment"


def _check_challenge(spec: ModelSpec, body: RoundBody) -> Iterator[str]:
    if hash_tagged("round-seed", body.challenge.seed) != body.opening.seed_digest:
        yield "the seed does not match the opening's seed_digest"
    parameters, validator_count = body.opening.parameters, len(body.opening.validators)
    committee_size = min(parameters["committee_size"], validator_count)
    if body.challenge.rules != compute_rules(
        parameters["scoring"],
        body.opening.reference,
        **msgspec.structs.asdict(spec),
        updates_per_validator=max(1, -(-len(body.updates) * committee_size // validator_count)),
    ):
        yield "the scoring rules do not follow from the opening"


def _check_batches(body: RoundBody) -> Iterator[str]:
    if any(update.reveal for update in body.updates) and body.batches.keys() != {"score", "step"}:
        yield "updates were revealed, but the record does not name both held-out batches"


def _check_abandonment(body: RoundBody) -> Iterator[str]:
    """Without a weight or a credit, the other checks demand step 0 and no worker's reward."""
    for index, update in enumerate(body.updates):
        outcome = (update.measurement, update.zero_reason, update.credit, update.weight)
        if outcome != (None, "round_abandoned", 0, 0):
            yield f"update {index} is scored, although the round was abandoned"
    for result in body.validators:
        if result.reward or result.slashed:
            yield f"validator {result.key} is paid or slashed, although the round was abandoned"


def _check_commit(pool_id: Digest, opening: RoundOpening, update: UpdateResult) -> Iterator[str]:
    commit = update.commit
    if not is_signature_valid(pool_id, commit):
        yield "the commit's signature is invalid"
    yield from compare_values("the commit's round", commit.body.round_number, opening.round_number)
    if update.reveal is not None and commit.body.commitment != hash_tagged(
        "commitment", pool_id, opening.model.digest, commit.key, update.reveal
    ):
        yield "the reveal does not match the commitment"


def _check_score(body: RoundBody, update: UpdateResult) -> Iterator[str]:
    rules, validator_count = body.challenge.rules, len(body.opening.validators)
    reason: str | None
    credit, reason = 0, "not_revealed"
    if (update.reveal is None) != (update.measurement is None):
        yield "it must have a measurement exactly if it has a reveal"
    elif update.measurement is not None:
        quorum = min(body.opening.parameters["quorum_size"], validator_count // 2 + 1)
        scorers = {index for index in update.scorers if 0 <= index < validator_count}
        if len(scorers) < quorum:
            yield f"{len(scorers)} distinct validators scored it, but the quorum is {quorum}"
        credit, reason = compute_credit(
            rules,
            update.measurement,
            update.commit.body.sequence_count,
            is_duplicate=update.zero_reason == "duplicate",
        )
    yield from compare_values("zero_reason", update.zero_reason, reason)
    yield from compare_values("credit", update.credit, credit)
    yield from compare_values(
        "weight", update.weight, credit and -(-credit * MAX_WEIGHT // rules.max_credit)
    )


def _check_rewards(body: RoundBody) -> Iterator[str]:
    parameters = body.opening.parameters
    validator_pool = parameters["round_reward"] * parameters["validator_percent"] // 100
    total_credit = sum(update.credit for update in body.updates) or 1
    for index, update in enumerate(body.updates):
        reward = (parameters["round_reward"] - validator_pool) * update.credit // total_credit
        yield from compare_values(f"update {index}: reward", update.reward, reward)
    if tuple(result.key for result in body.validators) != body.opening.validators:
        yield "the validator statements do not match the opening's validators"
    if (total := sum(result.reward for result in body.validators)) > validator_pool:
        yield f"validators are paid {total}, more than their share of {validator_pool}"
    for result in body.validators:
        if result.reward < 0 or (result.suspension_reason and result.reward):
            yield f"validator {result.key} must not have the reward {result.reward}"
        if result.slashed and not result.suspension_reason:
            yield f"validator {result.key} is slashed without a conviction"


def _check_totals(record: RoundRecord) -> Iterator[str]:
    body = record.body
    totals = {
        "commit_count": len(body.updates),
        "reveal_count": sum(update.reveal is not None for update in body.updates),
        "accepted_count": sum(update.weight > 0 for update in body.updates),
        "jury_count": len(body.juries),
        "worker_reward": sum(update.reward for update in body.updates),
        "validator_reward": sum(result.reward for result in body.validators),
        "extension_ms": sum(extension.duration_ms for extension in record.header.extensions),
    }
    for name, total in totals.items():
        yield from compare_values(name, getattr(record.header, name), total)


def _check_step(record: RoundRecord) -> Iterator[str]:
    header, opening = record.header, record.body.opening
    steps = sorted({0, *opening.parameters["step_candidates"]}) if header.accepted_count else []
    yield from compare_values("the list of steps", [step for step, _ in header.step_losses], steps)
    losses = dict(header.step_losses)
    step = max((step for step, loss in losses.items() if loss < losses.get(0, 0)), default=0)
    yield from compare_values("step", header.step, step)
    if (header.velocity is not None) != bool(header.step and opening.parameters["momentum"]):
        yield "the header must name a velocity exactly if neither step nor momentum is 0"
    if header.step == 0:
        yield from compare_values("the model at step 0", header.model.digest, opening.model.digest)


def _compute_next_reference(body: RoundBody) -> Reference:
    """Return the reference with which the round after `body` opens."""
    parameters, rules = body.opening.parameters, body.challenge.rules
    measurements = [
        update.measurement
        for update in body.updates
        if update.measurement
        and update.commit.key in parameters["reference_workers"]
        and update.commit.body.sequence_count == rules.shard_sequence_count
    ]
    return advance_reference(body.opening.reference, rules, measurements)
