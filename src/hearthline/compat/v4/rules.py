"""What follows from a round's opening: deadlines, capacity, limits and tolerances."""

from math import isqrt
from statistics import median_high, median_low
from typing import NamedTuple

from msgspec import UNSET
from msgspec.structs import replace

from hearthline.compat.v4.credit import smooth_gain
from hearthline.compat.v4.flags import PROTOCOL_VERSION, get_rules
from hearthline.compat.v4.genesis import ModelSpec
from hearthline.compat.v4.parameters import (
    GRADIENT_PASS_COST,
    LOSS_SCALE,
    MIN_SEQUENCE_COUNT,
    NORM_LIMIT_PERCENT,
    Measurement,
    Parameters,
    Reference,
    RowCheck,
    ScoringRules,
    TrainingProcedure,
)
from hearthline.compat.v4.records import Deadlines, RoundBody, RoundOpening
from hearthline.protocol.crypto import PublicKey

MAX_ROW_MARGIN_PERCENT = 13  # about a quarter of the excess that the shard test requires
_MARGIN_FACTOR = 2400  # eight standard errors, in percent
# With fewer values, one int8 code that two processors round differently can exceed the tolerance.
MIN_INT8_VALUE_COUNT = 2**20
# Of a row per member and update. Declaring is up to half of a worker's compute, so skipping rows
# pays unless the committee draws over half a row uniformly.
MIN_UNIFORM_ROW_PERCENT = 10
Sample = tuple[Measurement, int]  # of an honest update, with its sequence count
_MAX_RELAXATION = 100
_MIN_GRADIENT_TASK_COUNT = 2  # per validator; the capacity leaves room for these
_MIN_SLICE_TOKEN_COUNT = 24
_MAX_SLICE_TOKEN_COUNT = 512
_VERSION_3_MIN_ROW_PERCENT = 15  # a committee of seven checked one row per update, on average
_MAX_STALE_ROUND_COUNT = 2  # with an older reference, the shard test is off
_MAX_ROW_COUNT = 6  # per update and member


def compute_retry_margin_ms(parameters: Parameters, window_ms: int) -> int:
    """Return the time from the send-by time of a window of `window_ms` to its deadline."""
    return min(parameters.failover_ms, window_ms // 2)


def compute_deadlines(parameters: Parameters, opened_ms: int) -> Deadlines:
    """Return the deadlines that a round publishes when it opens at `opened_ms`."""
    commit_ms = opened_ms + parameters.commit_window_ms
    reveal_ms = commit_ms + parameters.reveal_window_ms
    return Deadlines(
        draw_deadline_ms=opened_ms + parameters.commit_window_ms * parameters.draw_percent // 100,
        commit_deadline_ms=commit_ms,
        send_by_ms=reveal_ms - compute_retry_margin_ms(parameters, parameters.reveal_window_ms),
        reveal_deadline_ms=reveal_ms,
    )


def compute_row_margin_percent(parameters: Parameters, value_count: int) -> int:
    """Return how far rounding may move a row's gain, in percent of the spread of row gains.

    The measured RMS error is 1 to 3 times sqrt(shard_sequence_count / value_count) spreads.
    """
    return 1 + isqrt(_MARGIN_FACTOR**2 * parameters.training.shard_sequence_count // value_count)


def has_previews(parameters: Parameters, value_count: int) -> bool:
    """Return whether committees measure previews: only if that leaves row checks useful."""
    return (
        2 * value_count >= parameters.min_preview_update_size
        and compute_row_margin_percent(parameters, value_count) <= MAX_ROW_MARGIN_PERCENT
    )


def add_uniform_checks(row_check_percent: int) -> int:
    """Return `row_check_percent` with its uniform fifth raised to MIN_UNIFORM_ROW_PERCENT."""
    return row_check_percent + max(0, MIN_UNIFORM_ROW_PERCENT - row_check_percent // 5)


def compute_path_length(procedure: TrainingProcedure) -> float:
    """Return the learning rate times the steps of a whole shard."""
    return procedure.learning_rate * procedure.shard_sequence_count / procedure.training_batch_size


def relax_reference(reference: Reference, procedure: TrainingProcedure) -> Reference:
    """Return a reference whose limits admit honest updates of a changed `procedure`.

    A longer path forgets more of each row. A shorter one corrects less of its own overshoot.
    """
    if not reference.path_length:
        return reference
    ratio = compute_path_length(procedure) / reference.path_length
    change = min(_MAX_RELAXATION, max(ratio, 1 / ratio))
    excess, divergence = int(reference.excess / change), int(reference.divergence * change)
    return replace(reference, excess=excess, divergence=divergence)


def _select_samples(body: RoundBody, keys: set[PublicKey]) -> list[Sample]:
    return [
        (update.measurement, update.commit.body.sequence_count)
        for update in body.updates
        if update.commit.key in keys
        and update.measurement is not None
        and 0 < update.measurement.norm <= body.challenge.rules.max_update_norm
        and not update.has_false_row
    ]


def summarize_samples(reference: Reference, samples: list[Sample]) -> Reference:
    """Return `reference` with the typical values of the longer half of `samples`."""
    sequence_count = median_high(count for _, count in samples)
    rows = [row for row, count in samples if count >= sequence_count]
    return replace(
        reference,
        max_update_norm=median_high(row.norm for row in rows) * NORM_LIMIT_PERCENT // 100 + 1,
        gain=max(1, median_high(row.gain for row in rows)),
        divergence=max(1, median_high(row.divergence for row in rows)),
        excess=median_low(row.excess for row in rows),
        spread=max(0, sum(row.spread for row in rows) // len(rows)),
        sequence_count=sequence_count,
        stale_round_count=0,
    )


def compute_next_reference(body: RoundBody) -> Reference:
    """Return the reference for the round after `body`.

    Without reference workers, it follows updates of typical length whose own replay has passed. A
    key that passed an audit of an earlier update can still choose this one freely.
    """
    reference = body.opening.reference
    if not any(update.measurement for update in body.updates):
        return reference
    audits = [item for item in body.audits if item.target.round_number == body.opening.round_number]
    failed = {audit.target.shard.worker for audit in audits if not audit.is_passed}
    shards = [audit.target.shard for audit in audits if audit.is_passed]
    typical_count = body.challenge.rules.reference_sequence_count
    replayed = {shard.worker for shard in shards if shard.sequence_count >= typical_count}
    samples = _select_samples(body, set(body.opening.parameters.reference_workers) - failed)
    samples = samples or _select_samples(body, replayed)
    if not samples:
        return replace(reference, stale_round_count=reference.stale_round_count + 1)
    latest = summarize_samples(reference, samples)
    gain = min(2 * reference.gain + 2, max(reference.gain // 4, latest.gain))
    if body.opening.protocol_rules.relaxes_limits_by_baseline:
        latest = replace(latest, added_segment_count=len(body.opening.data[1:]) or UNSET)
    return replace(
        latest,
        max_update_norm=max(reference.max_update_norm // 2, latest.max_update_norm),
        path_length=compute_path_length(body.opening.procedure),
        # A geometric mean follows the steep fall of the first rounds.
        gain=isqrt(reference.gain * gain),
        divergence=(reference.divergence + latest.divergence) // 2,
        excess=min(latest.excess, (reference.excess + latest.excess) // 2),
        spread=(reference.spread + latest.spread) // 2,
    )


class EvidencePlan(NamedTuple):
    """How a validator's evaluation budget is divided."""

    gradient_batch_count: int
    slice_sequence_count: int
    slice_length: int
    row_check_percent: int
    tokens_per_update: int  # for the slice and the row check
    tokens_per_validator: int  # for gradients and updates, if every commitment is revealed
    whole_row_reveal_count: int  # 0 unless `row_check_percent` is below 100


class _UpdateCosts(NamedTuple):
    """The evidence per update and seat, in tokens."""

    row_tokens: int  # for checking one row
    floor: int  # the smallest slice and row check
    target: int  # one whole row, and a slice of two thirds of a sequence
    # Work on an update can delay the round. It gets more than this share of the budget only as far
    # as `target` needs it.
    budget_percent: int


def _count_tasks(parameters: Parameters, validator_count: int, committee_count: int) -> int:
    """Return in how many of `committee_count` committees one validator sits."""
    return -(-committee_count * min(parameters.committee_size, validator_count) // validator_count)


def _count_committees(parameters: Parameters, validator_count: int, task_count: int) -> int:
    """Return how many committees can be filled if each validator sits in `task_count`."""
    return task_count * validator_count // min(parameters.committee_size, validator_count)


def _compute_update_costs(spec: ModelSpec, version: int) -> _UpdateCosts:
    """Version 2 checked a row by two forward passes, and had a smaller default budget."""
    rules = get_rules(version)
    pass_cost, budget_percent = (
        (GRADIENT_PASS_COST, 62) if rules.has_gradient_row_checks else (2, 57)
    )
    row_tokens = pass_cost * spec.sequence_length
    row_percent = 100 if rules.checks_rows_of_all_updates else _VERSION_3_MIN_ROW_PERCENT
    return _UpdateCosts(
        row_tokens,
        _MIN_SLICE_TOKEN_COUNT + -(-row_tokens * row_percent // 100),
        row_tokens + max(_MIN_SLICE_TOKEN_COUNT, 2 * spec.sequence_length // 3),
        budget_percent,
    )


def compute_capacity(
    spec: ModelSpec, parameters: Parameters, validator_count: int, version: int = PROTOCOL_VERSION
) -> int:
    """Return how many updates the validators can measure with the least evidence each."""
    config = parameters.scoring
    if config.mode == "exact":
        return parameters.max_workers
    evaluation_count = config.evaluation_budget - _MIN_GRADIENT_TASK_COUNT * GRADIENT_PASS_COST
    floor = _compute_update_costs(spec, version).floor
    update_count = evaluation_count * spec.batch_token_count // floor
    capacity = _count_committees(parameters, max(1, validator_count), update_count)
    return max(1, min(parameters.max_workers, capacity))


def compute_gradient_batch_count(
    spec: ModelSpec, parameters: Parameters, validator_count: int, version: int = PROTOCOL_VERSION
) -> int:
    """Return the batches per pooled gradient. They get what a full pool's updates leave."""
    config, validator_count = parameters.scoring, max(1, validator_count)
    capacity = compute_capacity(spec, parameters, validator_count, version)
    budget = config.evaluation_budget * spec.batch_token_count
    update_count = _count_tasks(parameters, validator_count, capacity)
    remaining = budget - update_count * _compute_update_costs(spec, version).target
    task_count = min(budget // 2, remaining) // (GRADIENT_PASS_COST * spec.batch_token_count)
    task_count = max(_MIN_GRADIENT_TASK_COUNT, task_count)
    batch_count = _count_committees(parameters, validator_count, task_count)
    return min(config.gradient_batch_count, batch_count)


def plan_evidence(
    spec: ModelSpec,
    parameters: Parameters,
    validator_count: int,
    commit_count: int,
    version: int = PROTOCOL_VERSION,
) -> EvidencePlan:
    """Divide each validator's budget among its gradient tasks and its share of the updates."""
    config, length = parameters.scoring, spec.sequence_length
    row_tokens, floor, target, budget_percent = _compute_update_costs(spec, version)
    validator_count = max(1, validator_count)
    batch_count = compute_gradient_batch_count(spec, parameters, validator_count, version)
    gradient_tokens = GRADIENT_PASS_COST * spec.batch_token_count
    gradient_tokens *= _count_tasks(parameters, validator_count, batch_count)
    update_count = max(1, _count_tasks(parameters, validator_count, commit_count))
    budget = config.evaluation_budget * spec.batch_token_count
    share = max(budget * budget_percent // (100 * update_count), target)
    share = max(floor, min(share, (budget - gradient_tokens) // update_count))
    slice_share = share * 2 * length // (2 * length + 3 * row_tokens)  # as in `target`
    slice_share = min(_MAX_SLICE_TOKEN_COUNT, slice_share, _MIN_SLICE_TOKEN_COUNT + share - floor)
    slice_share = max(_MIN_SLICE_TOKEN_COUNT, slice_share)
    if config.mode == "exact":
        slice_share = spec.batch_token_count
        share += slice_share
    slice_count = max(1, min(spec.batch_sequence_count, slice_share // length))
    slice_length = min(length, slice_share)
    slice_tokens = slice_count * slice_length
    row_percent = max(1, min(100 * _MAX_ROW_COUNT, 100 * (share - slice_tokens) // row_tokens))
    if get_rules(version).has_gradient_row_checks:
        row_percent = add_uniform_checks(row_percent)
    update_tokens = slice_tokens + row_percent * row_tokens // 100
    whole_row_count = 0
    if row_percent < 100 and get_rules(version).has_gradient_row_checks:
        whole_row_tokens = min(target, row_tokens + min(length, _MAX_SLICE_TOKEN_COUNT))
        whole_row_count = max(0, budget - gradient_tokens) // whole_row_tokens
    total = gradient_tokens + slice_tokens + update_count * update_tokens
    total += whole_row_count * (100 - row_percent) * row_tokens // 100
    reveal_count = _count_committees(parameters, validator_count, whole_row_count)
    return EvidencePlan(
        batch_count, slice_count, slice_length, row_percent, update_tokens, total, reveal_count
    )


def compute_excess_error(reference: Reference, row_count: int, held_out_count: int) -> int:
    """Return the standard error of an excess."""
    return isqrt(reference.spread**2 // row_count + reference.spread**2 // held_out_count)


def choose_excess_limit(reference: Reference, row_count: int, held_out_count: int) -> int | None:
    """Return the excess that a typical update needs, or None if honest ones might not have any."""
    error = compute_excess_error(reference, row_count, held_out_count)
    limit = min(reference.excess // 2, reference.excess - 4 * error)
    if reference.stale_round_count > _MAX_STALE_ROUND_COUNT:
        return None
    # In a short shard, most of the spread is the upper tail of the rows' own excess.
    if 4 * reference.excess > max(3 * reference.spread, 14 * error):
        return max(limit, reference.excess // 3)
    return limit if limit > error else None


def _compute_rounding_tolerance(reference: Reference, token_count: int) -> int:
    return 128 * reference.rounding_error // isqrt(token_count) + 32


def compute_rules(spec: ModelSpec, opening: RoundOpening, commit_count: int) -> ScoringRules:
    """Return the rules of the round of `opening`, once it has `commit_count` commitments."""
    shard_count, validator_count = opening.procedure.shard_sequence_count, len(opening.validators)
    reference = relax_reference(opening.reference, opening.procedure)
    counts = (shard_count, validator_count, commit_count)
    return build_rules(spec, opening.parameters, reference, *counts, opening.protocol_version)


def build_rules(
    spec: ModelSpec,
    parameters: Parameters,
    reference: Reference,
    shard_sequence_count: int,
    validator_count: int,
    commit_count: int,
    version: int = PROTOCOL_VERSION,
) -> ScoringRules:
    """Return the rules for the given parts of an opening."""
    config = parameters.scoring
    plan = plan_evidence(spec, parameters, validator_count, commit_count, version)
    slice_tokens = plan.slice_sequence_count * plan.slice_length
    typical_count = min(shard_sequence_count, reference.sequence_count or shard_sequence_count)
    held_out_count = plan.gradient_batch_count * spec.batch_sequence_count
    min_excess = choose_excess_limit(reference, typical_count, held_out_count)
    # Gains vary about half as much among held-out rows as among a shard's own.
    gain_margin = 0 if min_excess is None else reference.spread // isqrt(held_out_count)
    typical_credit = smooth_gain(reference.gain, gain_margin)
    is_cap_relative = get_rules(version).caps_credit_by_reference
    base_credit = max(1, typical_credit) if is_cap_relative else reference.gain + gain_margin
    capacity = compute_capacity(spec, parameters, validator_count, version)
    replay_tokens = GRADIENT_PASS_COST * shard_sequence_count * spec.sequence_length
    budget = config.evaluation_budget * spec.batch_token_count
    budget += parameters.replays_per_validator * replay_tokens
    max_divergence = reference.divergence * config.max_divergence_percent // 100
    rounding = _compute_rounding_tolerance(reference, slice_tokens)
    row_tolerance = 4 * _compute_rounding_tolerance(reference, spec.sequence_length)
    row_tolerance += reference.spread // 1000
    row_margin_percent = 2
    if has_previews(parameters, spec.value_count):
        row_margin_percent += compute_row_margin_percent(parameters, spec.value_count)
    max_row_error = row_tolerance * 5 // 4 + reference.spread * row_margin_percent // 100
    if get_rules(version).has_gradient_row_checks and spec.value_count >= MIN_INT8_VALUE_COUNT:
        # Processors round a few int8 codes differently, and an update can put 32767 on each.
        row_tolerance += reference.spread * 7 // 1000
    return ScoringRules(
        gradient_batch_count=plan.gradient_batch_count,
        gradient_exponent=reference.gradient_exponent,
        slice_sequence_count=plan.slice_sequence_count,
        slice_length=plan.slice_length,
        row_check_percent=plan.row_check_percent,
        min_sequence_count=min(MIN_SEQUENCE_COUNT, shard_sequence_count),
        shard_sequence_count=shard_sequence_count,
        max_update_norm=reference.max_update_norm,
        # An honest update's divergence varies more on fewer tokens.
        max_divergence=max_divergence
        + max_divergence * _MIN_SLICE_TOKEN_COUNT // (3 * slice_tokens),
        max_row_error=max_row_error,
        min_excess=min_excess,
        gain_margin=gain_margin,
        reference_credit=typical_credit,
        reference_sequence_count=typical_count,
        max_credit=base_credit * config.max_score_percent // 100,
        full_reward_credit=(parameters.full_reward_worker_count or capacity) * typical_credit,
        full_reward_pay_units=validator_count * budget,
        tolerance=Measurement(norm=0, divergence=reference.divergence // 20 + rounding),
        row_tolerance=RowCheck(row_tolerance, row_tolerance),
        gradient_tolerance=min(0.25, 0.01 + 256 * reference.rounding_error / LOSS_SCALE),
        tokens_per_update=slice_tokens,
        row_tokens_per_update=plan.tokens_per_update - slice_tokens,
        shared_token_count=slice_tokens,
        whole_row_reveal_count=plan.whole_row_reveal_count or UNSET,
    )


def has_duplicate_check(opening: RoundOpening, rules: ScoringRules) -> bool:
    """Return whether all equal updates lose their weight, as before scoring revision 2."""
    is_revised = opening.parameters.scoring.is_revised
    return opening.protocol_rules.has_baseline and rules.min_excess is None and not is_revised
