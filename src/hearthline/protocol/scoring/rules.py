"""Derives how many updates a round screens, and its evidence, limits and tolerances.

Whatever sets an honest update's credit is fixed at the opening. The number of commitments, which
anyone can inflate, only divides the tokens of the slice and of the row checks, down to a floor.
That floor is a whole row per member. An update that is not screened costs no model pass.
"""

from collections.abc import Iterable
from math import isqrt
from typing import NamedTuple

from msgspec.structs import replace

from hearthline.protocol.arithmetic.previews import (
    choose_preview_format,
    compute_row_margin_percent,
)
from hearthline.protocol.committees.costs import count_validator_tasks
from hearthline.protocol.committees.partial_replays import can_outlast_report_delay
from hearthline.protocol.committees.replays import (
    count_announced_replays,
    count_full_reward_replays,
)
from hearthline.protocol.genesis import ModelSpec
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.records import RoundOpening
from hearthline.protocol.scoring.credit import smooth_gain
from hearthline.protocol.scoring.declarations import MIN_INT8_VALUE_COUNT, add_uniform_checks
from hearthline.protocol.scoring.measurements import (
    GRADIENT_PASS_COST,
    LOSS_SCALE,
    MIN_SEQUENCE_COUNT,
    Measurement,
    PayLimits,
    Reference,
    ReferenceLimits,
    RowCheck,
    ScoringRules,
)
from hearthline.protocol.scoring.reference import (
    Sample,
    has_unmeasured_data,
    relax_reference,
    summarize_samples,
)

LOSS_TOLERANCE = 100_000  # of a loss vote, unless the model's rounding error needs more
MAX_WEIGHT_PERCENT = 125  # of a typical credit; it multiplies the bound on false weight
_VETTED_QUOTA_DIVISOR = 10  # vetted keys get this share of the screening
_MIN_GRADIENT_TASK_COUNT = 2  # per validator; the capacity leaves room for these
_MIN_SLICE_TOKEN_COUNT = 24
_MAX_SLICE_TOKEN_COUNT = 512
_MAX_STALE_ROUND_COUNT = 2  # with an older reference, the shard test is off
# While the model learns a new script, honest divergences reached 10 times `max_divergence`.
_NEW_DATA_CEILING_FACTOR = 64
_MAX_ROW_COUNT = 6  # per update and member


class EvidencePlan(NamedTuple):
    """How a validator's evaluation budget is divided."""

    gradient_batch_count: int
    slice_sequence_count: int
    slice_length: int
    row_check_percent: int
    tokens_per_update: int  # for the slice and the row check
    tokens_per_validator: int  # for gradients and updates, if every commitment is revealed


class _UpdateCosts(NamedTuple):
    """The evidence per update and seat, in tokens."""

    row_tokens: int  # for checking one row
    floor: int  # the smallest slice and row check
    target: int  # one whole row, and a slice of two thirds of a sequence


def _count_committees(parameters: Parameters, validator_count: int, task_count: int) -> int:
    """Return how many committees can be filled if each validator sits in `task_count`."""
    return task_count * validator_count // min(parameters.committee_size, validator_count)


def _compute_update_costs(spec: ModelSpec) -> _UpdateCosts:
    row_tokens = GRADIENT_PASS_COST * spec.sequence_length
    return _UpdateCosts(
        row_tokens,
        _MIN_SLICE_TOKEN_COUNT + row_tokens,
        row_tokens + max(_MIN_SLICE_TOKEN_COUNT, 2 * spec.sequence_length // 3),
    )


def _count_affordable_updates(spec: ModelSpec, parameters: Parameters, validator_count: int) -> int:
    """Return how many updates the validators can screen with the least evidence each."""
    config = parameters.scoring
    if config.mode == "exact":
        return _VETTED_QUOTA_DIVISOR * parameters.max_workers
    evaluation_count = config.evaluation_budget - _MIN_GRADIENT_TASK_COUNT * GRADIENT_PASS_COST
    floor = _compute_update_costs(spec).floor
    update_count = evaluation_count * spec.batch_token_count // floor
    return _count_committees(parameters, max(1, validator_count), update_count)


def compute_screening_capacity(
    spec: ModelSpec, parameters: Parameters, validator_count: int
) -> int:
    """Return the most updates that a round screens."""
    count = _count_affordable_updates(spec, parameters, validator_count)
    return max(1, min(parameters.max_workers, count))


def compute_vetted_quota(spec: ModelSpec, parameters: Parameters, validator_count: int) -> int:
    """Return the most updates of vetted keys that a round screens: all if training is open."""
    if parameters.training.mode == "open":
        return compute_capacity(spec, parameters, validator_count)
    return _count_affordable_updates(spec, parameters, validator_count) // _VETTED_QUOTA_DIVISOR


def compute_newcomer_capacity(spec: ModelSpec, parameters: Parameters, validator_count: int) -> int:
    """Return the slots for keys that are not vetted, all of whose updates are screened."""
    count = _count_affordable_updates(spec, parameters, validator_count)
    return max(1, min(parameters.max_workers, count - count // _VETTED_QUOTA_DIVISOR))


def compute_capacity(spec: ModelSpec, parameters: Parameters, validator_count: int) -> int:
    """Return the slots of a round. Open training has no check but screening, which limits them."""
    if parameters.training.mode == "open":
        return compute_newcomer_capacity(spec, parameters, validator_count)
    return parameters.max_workers


def compute_gradient_batch_count(
    spec: ModelSpec, parameters: Parameters, validator_count: int
) -> int:
    """Return the batches per pooled gradient. They get what a full pool's updates leave."""
    config, validator_count = parameters.scoring, max(1, validator_count)
    capacity = compute_screening_capacity(spec, parameters, validator_count)
    budget = config.evaluation_budget * spec.batch_token_count
    update_count = count_validator_tasks(parameters, validator_count, capacity)
    remaining = budget - update_count * _compute_update_costs(spec).target
    task_count = min(budget // 2, remaining) // (GRADIENT_PASS_COST * spec.batch_token_count)
    task_count = max(_MIN_GRADIENT_TASK_COUNT, task_count)
    batch_count = _count_committees(parameters, validator_count, task_count)
    return min(config.gradient_batch_count, batch_count)


def plan_evidence(
    spec: ModelSpec,
    parameters: Parameters,
    validator_count: int,
    screened_count: int,
    unscreened_count: int = 0,
) -> EvidencePlan:
    """Divide each validator's budget among its gradient tasks and its share of the updates.

    Beyond `target`, the share of an unscreened update is saved instead of spent on the others.
    """
    config, length = parameters.scoring, spec.sequence_length
    row_tokens, floor, target = _compute_update_costs(spec)
    validator_count = max(1, validator_count)
    batch_count = compute_gradient_batch_count(spec, parameters, validator_count)
    gradient_tokens = GRADIENT_PASS_COST * spec.batch_token_count
    gradient_tokens *= count_validator_tasks(parameters, validator_count, batch_count)
    update_count = max(1, count_validator_tasks(parameters, validator_count, screened_count))
    budget = config.evaluation_budget * spec.batch_token_count
    seat_count = max(
        1, count_validator_tasks(parameters, validator_count, screened_count + unscreened_count)
    )
    share = max(budget * config.extra_evidence_percent // (100 * seat_count), target)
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
    row_percent = add_uniform_checks(row_percent)
    update_tokens = slice_tokens + row_percent * row_tokens // 100
    total = gradient_tokens + slice_tokens + update_count * update_tokens
    return EvidencePlan(batch_count, slice_count, slice_length, row_percent, update_tokens, total)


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


def compute_reference_limits(
    spec: ModelSpec, opening: RoundOpening, rules: ScoringRules, samples: Iterable[Sample]
) -> ReferenceLimits | None:
    """Return the limits that follow from the round's reference updates without a false row.

    Only open training needs them, since it cannot defer pay while `rules` has no shard test, or
    while its limits do not fit the text.
    """
    if not rules.is_training_open:
        return None
    samples = [
        (row, count)
        for row, count in samples
        if 0 < row.norm <= rules.max_update_norm and 4 * count >= 3 * rules.reference_sequence_count
    ]
    if not samples:
        return None
    typical = summarize_samples(opening.reference, samples)
    counts = (typical.sequence_count, rules.gradient_batch_count * spec.batch_sequence_count)
    pay_limits = None
    if has_unmeasured_data(opening) or 2 * typical.divergence > rules.max_divergence:
        limit = typical.divergence * opening.parameters.scoring.max_divergence_percent // 100
        min_row_gain = min(row.gain + row.excess for row, _ in samples) // 2
        pay_limits = PayLimits(typical.gain, min(limit, rules.divergence_ceiling - 1), min_row_gain)
    has_excess = typical.excess > compute_excess_error(typical, *counts)
    if not (pay_limits or (has_excess and rules.min_excess is None)):
        return None
    if not has_excess:
        return ReferenceLimits(None, None, pay_limits)
    # A few updates can miss the rows that make an excess vary.
    typical = replace(typical, spread=max(typical.spread, opening.reference.spread))
    return ReferenceLimits(choose_excess_limit(typical, *counts), typical.excess // 2, pay_limits)


def list_scoring_warnings(spec: ModelSpec, opening: RoundOpening) -> list[str]:
    """Return what an operator should know about the limits of the round of `opening`."""
    warnings = []
    if count := opening.reference.stale_round_count:
        warnings.append(
            f"no reference worker or replayed update was measured in {count} scored rounds, "
            "so limits and pay rates no longer follow the model; start a key of reference_workers"
        )
    if compute_rules(spec, opening, 0).min_excess is None:
        effect = "a key that is not vetted is paid only once it passes an audit"
        if opening.procedure.mode == "open":
            effect = "only the round's own updates of reference_workers can set a limit"
        warnings.append(
            "the statistical shard test is off, because honest updates are not known to pass it; "
            f"{effect}"
        )
    return warnings


def _compute_rounding_tolerance(reference: Reference, token_count: int) -> int:
    return 128 * reference.rounding_error // isqrt(token_count) + 32


def compute_loss_tolerance(reference: Reference, token_count: int) -> int:
    """Return the tolerance of a vote on the mean loss of `token_count` tokens."""
    return max(LOSS_TOLERANCE, _compute_rounding_tolerance(reference, token_count))


def compute_rules(
    spec: ModelSpec, opening: RoundOpening, screened_count: int, unscreened_count: int = 0
) -> ScoringRules:
    """Return the rules of the round of `opening`, for those numbers of commitments."""
    shard_count, validator_count = opening.procedure.shard_sequence_count, len(opening.validators)
    reference = relax_reference(opening.reference, opening.procedure)
    if opening.procedure.mode == "replayed" and has_unmeasured_data(opening):
        reference = replace(reference, excess=0)  # which switches the shard test off
    parameters = opening.parameters
    counts = (shard_count, validator_count, screened_count, unscreened_count)
    rules = build_rules(spec, parameters, reference, *counts)
    if rules.is_training_open and (has_unmeasured_data(opening) or rules.min_excess is None):
        rules = replace(rules, ceiling_factor=_NEW_DATA_CEILING_FACTOR)
    replay_count = count_announced_replays(parameters, validator_count, parameters.max_workers)
    requires_replay = not rules.is_training_open and can_outlast_report_delay(opening, replay_count)
    return replace(rules, requires_partial_shard_replay=requires_replay)


def build_rules(
    spec: ModelSpec,
    parameters: Parameters,
    reference: Reference,
    shard_sequence_count: int,
    validator_count: int,
    screened_count: int,
    unscreened_count: int = 0,
) -> ScoringRules:
    """Return the rules for the given parts of an opening."""
    config = parameters.scoring
    plan = plan_evidence(spec, parameters, validator_count, screened_count, unscreened_count)
    slice_tokens = plan.slice_sequence_count * plan.slice_length
    typical_count = min(shard_sequence_count, reference.sequence_count or shard_sequence_count)
    held_out_count = plan.gradient_batch_count * spec.batch_sequence_count
    min_excess = choose_excess_limit(reference, typical_count, held_out_count)
    # Gains vary about half as much among held-out rows as among a shard's own.
    gain_margin = 0 if min_excess is None else reference.spread // isqrt(held_out_count)
    typical_credit = smooth_gain(reference.gain, gain_margin)
    base_credit = max(1, typical_credit)
    capacity = compute_screening_capacity(spec, parameters, validator_count)
    replay_tokens = GRADIENT_PASS_COST * shard_sequence_count * spec.sequence_length
    budget = config.evaluation_budget * spec.batch_token_count
    budget += count_full_reward_replays(parameters, validator_count) * replay_tokens
    max_divergence = reference.divergence * config.max_divergence_percent // 100
    rounding = _compute_rounding_tolerance(reference, slice_tokens)
    row_tolerance = 4 * _compute_rounding_tolerance(reference, spec.sequence_length)
    row_tolerance += reference.spread // 1000
    row_margin_percent = 2
    if choose_preview_format(parameters, spec.value_count, is_screened=True):
        row_margin_percent += compute_row_margin_percent(parameters, spec.value_count)
    max_row_error = row_tolerance * 5 // 4 + reference.spread * row_margin_percent // 100
    if spec.value_count >= MIN_INT8_VALUE_COUNT:
        # Processors round a few int8 codes differently, and an update can put 32767 on each.
        row_tolerance += reference.spread * 7 // 1000
    return ScoringRules(
        is_training_open=parameters.training.mode == "open",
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
        max_weighted_credit=base_credit * MAX_WEIGHT_PERCENT // 100,
        full_reward_credit=(parameters.full_reward_worker_count or capacity) * typical_credit,
        full_reward_pay_units=validator_count * budget,
        tolerance=Measurement(norm=0, divergence=reference.divergence // 20 + rounding),
        row_tolerance=RowCheck(row_tolerance, row_tolerance),
        gradient_tolerance=min(0.25, 0.01 + 256 * reference.rounding_error / LOSS_SCALE),
        tokens_per_update=slice_tokens,
        row_tokens_per_update=plan.tokens_per_update - slice_tokens,
        shared_token_count=slice_tokens,
    )
