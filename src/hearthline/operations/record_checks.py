"""Checks of a round's public record that need no update bytes. Each yields its problems."""

from collections.abc import Iterator

import msgspec
from msgspec import Raw
from msgspec.structs import replace

from hearthline.compat import v5, views
from hearthline.compat.conversion import convert_value
from hearthline.compat.replay import load_initial_state
from hearthline.compat.v1 import views as frozen_views
from hearthline.compat.v1.checks import find_v1_problems
from hearthline.compat.v4 import record_checks as frozen_checks
from hearthline.compat.v4.transfer_checks import PendingAmounts as FrozenAmounts
from hearthline.compat.v4.transfer_checks import compare_values
from hearthline.compat.v5 import pay as frozen_pay
from hearthline.compat.v5 import reference as v5_reference
from hearthline.operations.credit_checks import find_credit_problems
from hearthline.operations.standing_checks import find_screening_problems
from hearthline.operations.transfer_checks import (
    PendingAmounts,
    find_transfer_problems,
    recompute_rewards,
)
from hearthline.protocol.committees.evidence import find_evidence_problems
from hearthline.protocol.committees.penalties import check_penalties
from hearthline.protocol.committees.sizes import fit_committee_size
from hearthline.protocol.committees.step_search import count_disjoint_parts
from hearthline.protocol.crypto import Digest, check_signatures, hash_tagged
from hearthline.protocol.genesis import Genesis, Job, ModelSpec, compute_pool_id, decode_genesis
from hearthline.protocol.ledger.refunds import RefundInputs
from hearthline.protocol.messages import HeaderStatement, compute_commitment
from hearthline.protocol.records import (
    ExtensionCause,
    Phase,
    RoundBody,
    RoundHeader,
    RoundRecord,
    UpdateResult,
    compute_body_digest,
    compute_header_digest,
    derive_challenge_seed,
    is_header_signed,
)
from hearthline.protocol.rounds.admission import compute_cutoff_ms
from hearthline.protocol.rounds.windows import compute_deadlines
from hearthline.protocol.scoring.decisions import Standing
from hearthline.protocol.scoring.measurements import Reference
from hearthline.protocol.scoring.reference import compute_next_reference
from hearthline.protocol.scoring.rules import (
    compute_capacity,
    compute_newcomer_capacity,
    compute_reference_limits,
    compute_rules,
    compute_vetted_quota,
)
from hearthline.protocol.training.procedure import ScheduleState
from hearthline.protocol.training.schedule import advance_schedule, choose_step, compute_procedure


class _HashedParts(msgspec.Struct):
    header: Raw
    body: Raw


class StoredRecord:
    """The JSON `data` of a record of any version, with its digests and its decoded view.

    A record of a version before 5 is checked in its `frozen` form.
    """

    def __init__(self, data: bytes) -> None:
        parts = msgspec.json.decode(data, type=_HashedParts)
        self.data = data
        self.header_digest = compute_header_digest(parts.header)
        self.body_digest = compute_body_digest(parts.body)
        self.view = views.decode_record(data)
        is_frozen = self.view.header.protocol_version < v5.VERSION
        self.frozen = frozen_views.decode_record(data) if is_frozen else None

    def is_authentic(self, pool_id: Digest, genesis: Genesis, round_number: int) -> bool:
        """Return whether the pool signed this header and body as round `round_number`."""
        statement = HeaderStatement(round_number, self.header_digest)
        is_signed = is_header_signed(pool_id, genesis.pool_key, statement, self.view.signature)
        return is_signed and self.view.header.body_digest == self.body_digest


class LedgerHistory:
    """Follows the pending amounts from round 1 on, each round under the rules of its version."""

    def __init__(self) -> None:
        self.pending: FrozenAmounts | PendingAmounts = FrozenAmounts()

    def add_round(self, stored: StoredRecord) -> list[str]:
        """Apply the next round's awards and transfers, and return their problems."""
        if isinstance(self.pending, FrozenAmounts):
            if stored.frozen:
                return self.pending.add_round(stored.frozen)
            self.pending = PendingAmounts.from_frozen(self.pending)
        return self.pending.add_round(stored.view)


def find_stored_problems(
    genesis_json: bytes,
    stored: StoredRecord,
    previous: StoredRecord | None,
    job: Job | None = None,
    resumed: RoundHeader | None = None,
) -> Iterator[str]:
    """Check a record under the rules of its own version. Its `job` is job 1 by default.

    `resumed` is the earlier round whose model the record starts from, if a restore has lost the
    model of `previous`.
    """
    genesis, pool_id = decode_genesis(genesis_json), compute_pool_id(genesis_json)
    record, header, body = stored.view, stored.view.header, stored.view.body
    yield from compare_values("body_digest", header.body_digest, stored.body_digest)
    previous_digest = previous.header_digest if previous else pool_id
    yield from compare_values("previous_digest", header.previous_digest, previous_digest)
    previous_version = previous.view.header.protocol_version if previous else genesis.format_version
    if header.protocol_version < previous_version:  # it would escape the signatures of version 2
        yield f"protocol_version is {header.protocol_version}, after {previous_version}"
        return
    if header.protocol_version == 1:
        yield from find_v1_problems(genesis_json, stored.data, previous.data if previous else None)
        return
    statement = HeaderStatement(header.round_number, stored.header_digest)
    if not is_header_signed(pool_id, genesis.pool_key, statement, record.signature):
        yield "the pool key did not sign the header"
    if stored.frozen:
        frozen_previous = previous.frozen if previous else None
        yield from frozen_checks.find_problems(genesis_json, stored.frozen, frozen_previous)
        return
    if Standing.UNRECORDED in body.list_standings().values():
        yield "a key has no recorded standing"
        return
    job = job or genesis.build_first_job()
    if job.number == (previous.view.header.job_number if previous else 1):
        inherited = _compute_inheritance(genesis_json, previous)
    else:
        inherited = {"reference": job.reference, "schedule": ScheduleState()}
    previous_record = previous.view if previous else None
    yield from _check_inheritance(job, record, previous_record, inherited, resumed)
    yield from _check_opening(job.model, record)
    yield from _check_slots(job.model, body)
    yield from _check_deadlines(record, previous.view if previous else None)
    yield from _check_reference_limits(job.model, record)
    yield from _check_updates(pool_id, record)
    yield from find_credit_problems(record)
    yield from _check_rewards(record)
    yield from _check_totals(record)
    yield from _check_step(record)
    yield from find_transfer_problems(body)
    yield from check_penalties(pool_id, record).problems
    if header.protocol_version == v5.VERSION:
        frozen_rules = (frozen_pay.iterate_paid_answers, count_disjoint_parts)
        yield from find_evidence_problems(pool_id, job.model, record, *frozen_rules)
    else:
        yield from find_evidence_problems(pool_id, job.model, record)


def _compute_inheritance(genesis_json: bytes, previous: StoredRecord | None) -> dict[str, object]:
    """Return the reference and schedule after `previous`. Version 1 passes on neither."""
    if previous is None:
        state, _ = load_initial_state(genesis_json)
        return {"reference": state.reference} if state.protocol_version > 1 else {}
    header, body = previous.view.header, previous.view.body
    if previous.frozen is None:
        schedule = advance_schedule(body.opening, header)
        if header.protocol_version == v5.VERSION:
            return {"reference": v5_reference.compute_next_reference(body), "schedule": schedule}
        return {"reference": compute_next_reference(body), "schedule": schedule}
    if header.protocol_version == 1:
        return {}
    reference, frozen_schedule = frozen_checks.compute_inheritance(previous.frozen)
    return {
        "reference": convert_value(reference, Reference),
        "schedule": convert_value(frozen_schedule, ScheduleState),
    }


def follows_restore(header: RoundHeader, previous: RoundHeader | None) -> bool:
    """Return whether a restore precedes `header`, and may have replaced lost outputs."""
    is_skipped = previous is not None and header.round_number > previous.round_number + 1
    return is_skipped and header.protocol_version > v5.VERSION


def _check_inheritance(
    job: Job,
    record: RoundRecord,
    previous: RoundRecord | None,
    inherited: dict[str, object],
    resumed: RoundHeader | None,
) -> Iterator[str]:
    """Check what the opening takes from the round before, or from the start of its job."""
    header, opening = record.header, record.body.opening
    for result in previous.body.validators if previous else ():
        if result.is_slashable and result.key in opening.validators:
            yield f"validator {result.key} is drawn, although it was ejected"
    yield from compare_values("job_number", header.job_number, job.number)
    if previous and previous.header.job_number < job.number:
        previous = None
    if previous and previous.body.opening.job_digest != job.digest:
        yield f"its job is neither that of round {previous.header.round_number} nor a later one"
    source = previous.header if previous else None
    is_restored = follows_restore(header, source)
    if is_restored and source and source.model.digest != opening.model.digest:
        source = resumed
    model = source.model if source else job.initial_model
    has_velocity = opening.procedure.momentum and (opening.velocity or not is_restored)
    expected: dict[str, object] = {
        "protocol_version": header.protocol_version,
        "job_number": header.job_number,
        "job_digest": job.digest,
        "round_number": header.round_number,
        "previous_digest": header.previous_digest,
        "velocity": source.velocity if source and has_velocity else None,
    }
    yield from compare_values("the opening's model", opening.model.digest, model.digest)
    for name, value in (expected | inherited).items():
        yield from compare_values(f"the opening's {name}", getattr(opening, name), value)
    data = previous.body.opening.data if previous else (job.data,)
    if len(opening.data) < len(data) or any(
        replace(old, is_withdrawn=new.is_withdrawn, row_tree=old.row_tree or new.row_tree) != new
        for old, new in zip(data, opening.data, strict=False)
    ):
        yield "the opening changes an earlier data segment"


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
    if header.protocol_version > v5.VERSION:
        size = fit_committee_size(parameters, validator_count).committee_size
        yield from compare_values("committee_size", parameters.committee_size, size)
    if opening.procedure != compute_procedure(parameters, opening.schedule):
        yield "the training procedure does not follow from the parameters and the schedule"
    screened_count = sum(update.is_screened for update in body.updates)
    unscreened_count = len(body.updates) - screened_count
    if opening.protocol_version == v5.VERSION:
        opening = v5_reference.relax_opening(opening)
    if body.challenge.rules != compute_rules(spec, opening, screened_count, unscreened_count):
        yield "the scoring rules do not follow from the opening"
    if opening.reward_budget > parameters.round_reward:
        yield f"reward_budget is {opening.reward_budget}, more than round_reward"
    if body.reused_batches and not parameters.reuse_held_out:
        yield "it reuses held-out batches, but reuse_held_out is off"
    if len({*body.score_batches, body.step_batch}) <= len(body.score_batches):
        yield "it uses a held-out batch twice"
    if header.reveal_count and header.abandon_reason is None:
        count = len(body.score_batches) + (body.step_batch is not None)
        expected_count = body.challenge.rules.gradient_batch_count + 1
        yield from compare_values("the number of held-out batches", count, expected_count)


def _check_slots(spec: ModelSpec, body: RoundBody) -> Iterator[str]:
    """Check the capacities, the standings and the screening, as far as one round shows them."""
    opening, standings = body.opening, body.list_standings()
    parameters, validator_count = opening.parameters, len(opening.validators)
    capacity = opening.capacity and compute_capacity(spec, parameters, validator_count)
    newcomer_capacity = min(capacity, compute_newcomer_capacity(spec, parameters, validator_count))
    yield from compare_values("capacity", opening.capacity, capacity)
    yield from compare_values("newcomer_capacity", opening.newcomer_capacity, newcomer_capacity)
    if len(standings) < len(body.updates) + len(body.idle_slots):
        yield "a worker key has more than one commitment or slot"
    if len(standings) > capacity:
        yield f"it has {len(standings)} slots, but its capacity is {capacity}"
    if (count := sum(not item.is_vetted for item in standings.values())) > newcomer_capacity:
        yield f"it has {count} unvetted keys, but its newcomer_capacity is {newcomer_capacity}"
    reference_keys = set(parameters.reference_workers)
    for key, standing in standings.items():
        if (standing is Standing.REFERENCE) != (key in reference_keys):
            yield f"the standing of {key} is {standing}, which contradicts reference_workers"
    # Only the earlier rounds show which keys are flagged, and any screened one may be.
    screened_keys = {update.commit.key for update in body.updates if update.is_screened}
    quota = compute_vetted_quota(spec, parameters, validator_count)
    yield from find_screening_problems(body, screened_keys, quota)


def _check_deadlines(record: RoundRecord, previous: RoundRecord | None) -> Iterator[str]:
    """Check that the windows have their published lengths, plus the recorded extensions.

    A window may be shorter only if every slot has delivered.
    """
    header, opening = record.header, record.body.opening
    opened_ms = opening.deadlines.commit_deadline_ms - opening.parameters.commit_window_ms
    commit_ms = sum(item.duration_ms for item in header.extensions if item.phase is Phase.COMMIT)
    published, of_commits, of_reveals = (
        compute_deadlines(opening.parameters, opened_ms + extension_ms)
        for extension_ms in (0, commit_ms, header.extension_ms)
    )
    yield from compare_values("opening.deadlines", opening.deadlines, published)
    deadline_ms, updates = header.deadlines.reveal_deadline_ms, record.body.updates
    parameters, commit_deadline_ms = opening.parameters, header.deadlines.commit_deadline_ms
    if parameters.early_close_ms and updates:
        min_ms = opened_ms + max(parameters.early_close_ms, compute_cutoff_ms(parameters))
        if not record.body.idle_slots and min_ms <= commit_deadline_ms:
            commit_deadline_ms = min(commit_deadline_ms, of_commits.commit_deadline_ms)
            of_commits = replace(of_commits, commit_deadline_ms=commit_deadline_ms)
        if all(item.reveal for item in updates) and max(min_ms, commit_deadline_ms) <= deadline_ms:
            shift_ms = min(0, deadline_ms - of_reveals.reveal_deadline_ms)
            of_reveals = compute_deadlines(parameters, opened_ms + header.extension_ms + shift_ms)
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
    causes = {extension.cause for extension in header.extensions}
    if ExtensionCause.REPLAYS in causes and not parameters.sequence_replay_us:
        yield "replays extended the commit window, but sequence_replay_us is 0"
    if previous and previous.header.protocol_version > 1 and previous.header.abandon_reason is None:
        end_ms = previous.header.deadlines.reveal_deadline_ms
        if opened_ms < end_ms:
            yield f"it opened at {opened_ms} ms, before the previous round's deadline, {end_ms}"


def _check_reference_limits(spec: ModelSpec, record: RoundRecord) -> Iterator[str]:
    body = record.body
    samples = (
        (item.measurement, item.commit.body.sequence_count)
        for item in body.updates
        if item.standing is Standing.REFERENCE and item.measurement and not item.has_false_row
    )
    expected = compute_reference_limits(spec, body.opening, body.challenge.rules, samples)
    yield from compare_values("reference_limits", record.header.reference_limits, expected)


def _check_updates(pool_id: Digest, record: RoundRecord) -> Iterator[str]:
    are_signed = check_signatures(pool_id, [update.commit for update in record.body.updates])
    for index, update in enumerate(record.body.updates):
        if not are_signed[index]:
            yield f"update {index}: the commit's signature is invalid"
        for problem in _check_submission(pool_id, record, update):
            yield f"update {index}: {problem}"


def _check_submission(pool_id: Digest, record: RoundRecord, update: UpdateResult) -> Iterator[str]:
    commit, opening = update.commit, record.body.opening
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


def _check_rewards(record: RoundRecord) -> Iterator[str]:
    body, parameters = record.body, record.body.opening.parameters
    if tuple(result.key for result in body.validators) != body.opening.validators:
        yield "the validator statements do not match the opening's validators"
    if record.header.abandon_reason is not None and (
        body.audits
        or body.transfers
        or body.refund_inputs != RefundInputs()
        or record.header.refunded_amount
        or any(result.reward or result.slashed for result in body.validators)
    ):
        yield "a key is audited, paid or slashed, although the round was abandoned"
    workers, rewards = recompute_rewards(body)
    rows = zip(body.updates, workers.pending, workers.deferred, strict=True)
    for index, (update, reward, deferred) in enumerate(rows):
        yield from compare_values(f"update {index}: reward", update.reward, reward)
        name = f"update {index}: deferred_reward"
        yield from compare_values(name, update.deferred_reward, deferred)
    # A record does not hold the stakes, but a validator is drawn only with the minimum.
    min_slashed = parameters.minimum_stake * parameters.slash_percent // 100
    for result, reward in zip(body.validators, rewards, strict=True):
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
        "paid_count": sum(update.reward > 0 for update in body.updates),
        "deferred_count": sum(update.deferral_reason is not None for update in body.updates),
        "deferred_amount": sum(update.deferred_reward for update in body.updates),
        "released_amount": sum(transfer.released for transfer in body.transfers),
        "jury_count": len(body.juries),
        "worker_reward": sum(update.reward for update in body.updates),
        "validator_reward": sum(result.reward for result in body.validators),
        "passed_audit_count": sum(audit.is_passed for audit in body.audits),
        "failed_audit_count": sum(not audit.is_passed for audit in body.audits),
        "vested_amount": sum(transfer.vested for transfer in body.transfers),
        "forfeited_amount": sum(transfer.forfeited for transfer in body.transfers),
        "refunded_amount": sum(transfer.refunded for transfer in body.transfers),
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
