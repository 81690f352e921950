"""Checks of a round's public record that need no update bytes. Each yields its problems."""

from collections.abc import Iterator

import msgspec
from msgspec.structs import replace

from hearthline.compat.v4.answer_checks import check_penalties
from hearthline.compat.v4.baseline import compute_recorded_baseline
from hearthline.compat.v4.credit import Credit, compute_credit
from hearthline.compat.v4.evidence import find_evidence_problems
from hearthline.compat.v4.genesis import Genesis, ModelSpec, compute_pool_id, decode_genesis
from hearthline.compat.v4.messages import compute_commitment
from hearthline.compat.v4.parameters import Baseline, Reference, ScheduleState, ZeroReason
from hearthline.compat.v4.records import (
    Phase,
    RoundBody,
    RoundRecord,
    UpdateResult,
    derive_challenge_seed,
)
from hearthline.compat.v4.rules import (
    compute_capacity,
    compute_deadlines,
    compute_next_reference,
    compute_rules,
    has_duplicate_check,
)
from hearthline.compat.v4.schedule import advance_schedule, choose_step, compute_procedure
from hearthline.compat.v4.transfer_checks import (
    compare_values,
    find_transfer_problems,
    recompute_rewards,
)
from hearthline.protocol.crypto import Digest, hash_tagged, is_signature_valid


def find_problems(
    genesis_json: bytes, record: RoundRecord, previous: RoundRecord | None
) -> Iterator[str]:
    """Check all but the digests and the pool's signature. `previous` is None for round 1."""
    genesis, pool_id = decode_genesis(genesis_json), compute_pool_id(genesis_json)
    yield from _check_inheritance(genesis, record, previous)
    yield from _check_opening(genesis.model, record)
    yield from _check_deadlines(record, previous)
    yield from _check_updates(pool_id, genesis.model, record)
    yield from _check_rewards(record)
    yield from _check_totals(record)
    yield from _check_step(record)
    yield from find_transfer_problems(record.body)
    yield from check_penalties(pool_id, record).problems
    yield from find_evidence_problems(pool_id, genesis.model, record)


def compute_inheritance(record: RoundRecord) -> tuple[Reference, ScheduleState]:
    """Return the reference and the schedule of the round after `record`."""
    return compute_next_reference(record.body), advance_schedule(record.body.opening, record.header)


def list_equality_claims(body: RoundBody) -> tuple[list[tuple[int, int]], list[int]]:
    """Return the pairs of updates whose values must be equal, and the updates that must differ."""
    indexes = [index for index, update in enumerate(body.updates) if update.weight]
    is_revised = body.opening.parameters.scoring.is_revised
    return list(body.evidence.duplicates or ()), indexes if is_revised else []


def _check_inheritance(
    genesis: Genesis, record: RoundRecord, previous: RoundRecord | None
) -> Iterator[str]:
    """Check what the opening takes from the round before. Version 1 passes on no reference."""
    header, opening = record.header, record.body.opening
    model = previous.header.model if previous else genesis.initial_model
    expected: dict[str, object] = {
        "protocol_version": header.protocol_version,
        "round_number": header.round_number,
        "previous_digest": header.previous_digest,
        "velocity": previous.header.velocity if previous and opening.procedure.momentum else None,
    }
    if previous is None and genesis.configuration is not None:
        expected["reference"] = genesis.configuration.reference
    elif previous is not None and previous.header.protocol_version > 1:
        expected["reference"] = compute_next_reference(previous.body)
        expected["schedule"] = advance_schedule(previous.body.opening, previous.header)
    yield from compare_values("the opening's model", opening.model.digest, model.digest)
    for name, value in expected.items():
        yield from compare_values(f"the opening's {name}", getattr(opening, name), value)
    data = previous.body.opening.data if previous else (genesis.data,)
    if len(opening.data) < len(data) or any(
        replace(old, is_withdrawn=new.is_withdrawn, row_tree=old.row_tree or new.row_tree) != new
        for old, new in zip(data, opening.data, strict=False)
    ):
        yield "the opening changes an earlier data segment"
    for result in previous.body.validators if previous else ():
        if result.is_slashable and result.key in opening.validators:
            yield f"validator {result.key} is drawn, although it was ejected"


def _check_opening(spec: ModelSpec, record: RoundRecord) -> Iterator[str]:
    """Check what follows from the round's parameters and seed."""
    header, body, opening = record.header, record.body, record.body.opening
    parameters, validator_count = opening.parameters, len(set(opening.validators))
    seeds = (opening.seed_digest, opening.public_seed, body.challenge.seed)
    hashes = (hash_tagged("round-seed", body.seed), hash_tagged("public-seed", body.seed))
    if seeds != (*hashes, derive_challenge_seed(body.seed)):
        yield "the seed does not match seed_digest, public_seed and the challenge"
    if validator_count < parameters.quorum_size:
        yield f"it has {validator_count} validators, but quorum_size is {parameters.quorum_size}"
    if opening.procedure != compute_procedure(parameters, opening.schedule):
        yield "the training procedure does not follow from the parameters and the schedule"
    if body.challenge.rules != compute_rules(spec, opening, len(body.updates)):
        yield "the scoring rules do not follow from the opening"
    capacity = opening.capacity and compute_capacity(
        spec, parameters, validator_count, opening.protocol_version
    )
    yield from compare_values("capacity", opening.capacity, capacity)
    if len(body.updates) > capacity:
        yield f"it has {len(body.updates)} commitments, but its capacity is {capacity}"
    if opening.reward_budget > parameters.round_reward:
        yield f"reward_budget is {opening.reward_budget}, more than round_reward"
    if header.reveal_count and header.abandon_reason is None:
        count = len(body.score_batches) + (body.step_batch is not None)
        expected_count = body.challenge.rules.gradient_batch_count + 1
        yield from compare_values("the number of held-out batches", count, expected_count)


def _check_deadlines(record: RoundRecord, previous: RoundRecord | None) -> Iterator[str]:
    """Check that the windows have their published lengths, plus the recorded extensions."""
    header, opening = record.header, record.body.opening
    opened_ms = opening.deadlines.commit_deadline_ms - opening.parameters.commit_window_ms
    commit_ms = sum(item.duration_ms for item in header.extensions if item.phase is Phase.COMMIT)
    published, of_commits, of_reveals = (
        compute_deadlines(opening.parameters, opened_ms + extension_ms)
        for extension_ms in (0, commit_ms, header.extension_ms)
    )
    yield from compare_values("opening.deadlines", opening.deadlines, published)
    deadline_ms = header.deadlines.reveal_deadline_ms
    yield from compare_values("the deadline", deadline_ms, of_reveals.reveal_deadline_ms)
    draw_deadline_ms = max(header.deadlines.draw_deadline_ms, published.draw_deadline_ms)
    expected = replace(
        of_reveals,
        draw_deadline_ms=min(draw_deadline_ms, of_commits.draw_deadline_ms),
        commit_deadline_ms=of_commits.commit_deadline_ms,
        reveal_deadline_ms=deadline_ms,
    )
    yield from compare_values("header.deadlines", header.deadlines, expected)
    if any(extension.duration_ms < 0 for extension in header.extensions):
        yield "an extension shortens its window"
    if previous and previous.header.protocol_version > 1 and previous.header.abandon_reason is None:
        end_ms = previous.header.deadlines.reveal_deadline_ms
        if opened_ms < end_ms:
            yield f"it opened at {opened_ms} ms, before the previous round's deadline, {end_ms}"


def _check_updates(pool_id: Digest, spec: ModelSpec, record: RoundRecord) -> Iterator[str]:
    body = record.body
    if len({update.commit.key for update in body.updates}) < len(body.updates):
        yield "a worker key has more than one commitment"
    audit_outcomes = {
        audit.target.shard.worker: audit.is_passed
        for audit in body.audits
        if audit.target.round_number == record.header.round_number
    }
    baseline = compute_recorded_baseline(spec, body)
    equal_indexes = dict(body.evidence.duplicates or ())
    is_revised = body.opening.parameters.scoring.is_revised
    if equal_indexes and not (
        is_revised or has_duplicate_check(body.opening, body.challenge.rules)
    ):
        yield "the evidence lists duplicates, although the round's rules do not check for them"
    revealed_indexes = {index for index, update in enumerate(body.updates) if update.reveal}
    for pair in equal_indexes.items():
        if len(revealed_indexes.intersection(pair)) < 2:
            yield f"the duplicates {pair} are not two revealed updates"
            return
    for index, update in enumerate(body.updates):
        is_audit_passed = audit_outcomes.get(update.commit.key)
        for problem in (
            *_check_submission(pool_id, record, update),
            *_check_credit(record, baseline, index, is_audit_passed, equal_indexes.get(index)),
        ):
            yield f"update {index}: {problem}"


def _check_submission(pool_id: Digest, record: RoundRecord, update: UpdateResult) -> Iterator[str]:
    commit, opening = update.commit, record.body.opening
    if not is_signature_valid(pool_id, commit):
        yield "the commit's signature is invalid"
    yield from compare_values("the commit's round", commit.body.round_number, opening.round_number)
    if update.reveal is None:
        return
    commitment = compute_commitment(pool_id, opening.model.digest, commit.key, update.reveal)
    if commit.body.commitment != commitment:
        yield "the reveal does not match the commitment"
    digests = (update.reveal.declarations_digest, commit.body.declarations_digest)
    yield from compare_values("the reveal's declarations_digest", *digests)
    deadline_ms = record.header.deadlines.reveal_deadline_ms
    if update.arrival_ms is None or update.arrival_ms > deadline_ms:
        yield f"the reveal arrived at {update.arrival_ms} ms, but the deadline was {deadline_ms}"


def _check_credit(
    record: RoundRecord,
    baseline: Baseline | None,
    index: int,
    is_audit_passed: bool | None,
    equal_index: int | None,
) -> Iterator[str]:
    updates, is_revised = record.body.updates, record.body.opening.parameters.scoring.is_revised
    update = updates[index]
    expected = Credit(ZeroReason.NOT_REVEALED)
    if record.header.abandon_reason is not None:
        expected = Credit(ZeroReason.ROUND_ABANDONED)
    elif (update.reveal is None) != (update.measurement is None):
        yield "it must have a measurement exactly if it has a reveal"
    elif update.measurement is not None:
        expected = compute_credit(
            record.body.challenge.rules,
            update.measurement,
            update.commit.body.sequence_count,
            has_false_row=update.has_false_row,
            has_failed_audit=is_audit_passed is False,
            is_audited=is_audit_passed is True,
            baseline=baseline,
            is_duplicate=equal_index is not None and not is_revised,
        )
    if equal_index is not None and is_revised and record.header.abandon_reason is None:
        if (updates[equal_index].weight, -equal_index) < (expected.weight, -index):
            yield f"the equal update {equal_index} has neither more weight nor an earlier commit"
        expected = expected._replace(weight=0)
    for name, value in expected._asdict().items():
        yield from compare_values(name, getattr(update, name), value)


def _check_rewards(record: RoundRecord) -> Iterator[str]:
    body, parameters = record.body, record.body.opening.parameters
    if tuple(result.key for result in body.validators) != body.opening.validators:
        yield "the validator statements do not match the opening's validators"
    has_transfers = body.transfers and body.opening.protocol_rules.waives_by_round
    if record.header.abandon_reason is not None and (
        body.audits
        or has_transfers
        or record.header.refunded_amount
        or any(result.reward or result.slashed for result in body.validators)
    ):
        yield "a key is audited, paid or slashed, although the round was abandoned"
    rewards = recompute_rewards(body)
    for index, (update, reward) in enumerate(zip(body.updates, rewards.workers, strict=True)):
        yield from compare_values(f"update {index}: reward", update.reward, reward)
    # A record does not hold the stakes, but a validator is drawn only with the minimum.
    min_slashed = parameters.minimum_stake * parameters.slash_percent // 100
    for result, reward in zip(body.validators, rewards.validators, strict=True):
        yield from compare_values(f"validator {result.key}: reward", result.reward, reward)
        if result.slashed and not (result.is_slashable and result.suspension_reason):
            yield f"validator {result.key} is slashed without a slashable error"
        if result.is_slashable and result.slashed < min_slashed:
            yield f"validator {result.key} lost {result.slashed}, less than slash_percent"


def _check_totals(record: RoundRecord) -> Iterator[str]:
    body = record.body
    totals = {
        "commit_count": len(body.updates),
        "reveal_count": sum(update.reveal is not None for update in body.updates),
        "accepted_count": sum(update.weight > 0 for update in body.updates),
        "jury_count": len(body.juries),
        "worker_reward": sum(update.reward for update in body.updates),
        "validator_reward": sum(result.reward for result in body.validators),
        "passed_audit_count": sum(audit.is_passed for audit in body.audits),
        "failed_audit_count": sum(not audit.is_passed for audit in body.audits),
        "vested_amount": sum(transfer.vested for transfer in body.transfers),
        "forfeited_amount": sum(transfer.forfeited for transfer in body.transfers),
        "refunded_amount": sum(transfer.refunded for transfer in body.transfers) or msgspec.UNSET,
        "extension_ms": sum(extension.duration_ms for extension in record.header.extensions),
    }
    for name, total in totals.items():
        yield from compare_values(name, getattr(record.header, name), total)


def _check_step(record: RoundRecord) -> Iterator[str]:
    header, opening = record.header, record.body.opening
    steps = sorted({0, *opening.procedure.step_candidates}) if header.accepted_count else []
    yield from compare_values("the list of steps", [step for step, _ in header.step_losses], steps)
    yield from compare_values("step", header.step, choose_step(header.step_losses))
    if (header.velocity is not None) != bool(header.step and opening.procedure.momentum):
        yield "the header must name a velocity exactly if neither step nor momentum is 0"
    if header.step == 0:
        yield from compare_values("the model at step 0", header.model.digest, opening.model.digest)
