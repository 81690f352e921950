"""Derives a pool's capacity, and one round's evidence, limits and tolerances.

Whatever sets an honest update's credit is fixed at the opening. The number of commitments, which
anyone can inflate, only divides the tokens of the slice and of the row checks, down to a floor.
"""

from math import isqrt
from typing import NamedTuple

from hearthline.protocol.genesis import ModelSpec
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.records import RoundOpening
from hearthline.protocol.scoring.measurements import (
    GRADIENT_PASS_COST,
    LOSS_SCALE,
    RATIO_SCALE,
    ROW_PASS_COUNT,
    Measurement,
    Reference,
    RowCheck,
    ScoringRules,
)

LOSS_TOLERANCE = 100_000  # of a loss vote, unless the model's rounding error needs more
_MIN_GRADIENT_TASK_COUNT = 2  # per validator; the capacity leaves room for these
_MIN_SLICE_TOKEN_COUNT = 32
_MAX_SLICE_TOKEN_COUNT = 512
_MAX_ROW_COUNT = 8  # per update and member


class EvidencePlan(NamedTuple):
    """How a validator's evaluation budget is divided."""

    gradient_batch_count: int
    slice_sequence_count: int
    slice_length: int
    row_check_percent: int
    tokens_per_update: int
    tokens_per_validator: int  # for gradients and updates, if every commitment is revealed


def _count_tasks(parameters: Parameters, validator_count: int, committee_count: int) -> int:
    """Return in how many of `committee_count` committees one validator sits."""
    return -(-committee_count * min(parameters.committee_size, validator_count) // validator_count)


def _count_committees(parameters: Parameters, validator_count: int, task_count: int) -> int:
    """Return how many committees can be filled if each validator sits in `task_count`."""
    return task_count * validator_count // min(parameters.committee_size, validator_count)


def compute_capacity(spec: ModelSpec, parameters: Parameters, validator_count: int) -> int:
    """Return how many updates the validators can measure with `min_tokens_per_update` each."""
    config = parameters.scoring
    if config.mode == "exact":
        return parameters.max_workers
    evaluation_count = config.evaluation_budget - _MIN_GRADIENT_TASK_COUNT * GRADIENT_PASS_COST
    update_count = evaluation_count * spec.batch_token_count // config.min_tokens_per_update
    capacity = _count_committees(parameters, max(1, validator_count), update_count)
    return max(1, min(parameters.max_workers, capacity))


def compute_gradient_batch_count(
    spec: ModelSpec, parameters: Parameters, validator_count: int
) -> int:
    """Return the batches per pooled gradient. They get up to half of the budget of a full pool."""
    config, validator_count = parameters.scoring, max(1, validator_count)
    capacity = compute_capacity(spec, parameters, validator_count)
    budget = config.evaluation_budget * spec.batch_token_count
    floor = _count_tasks(parameters, validator_count, capacity) * config.min_tokens_per_update
    task_count = min(budget // 2, budget - floor) // (GRADIENT_PASS_COST * spec.batch_token_count)
    task_count = max(_MIN_GRADIENT_TASK_COUNT, task_count)
    batch_count = _count_committees(parameters, validator_count, task_count)
    return min(config.gradient_batch_count, batch_count)


def plan_evidence(
    spec: ModelSpec, parameters: Parameters, validator_count: int, commit_count: int
) -> EvidencePlan:
    """Divide each validator's budget among its gradient tasks and its share of the updates."""
    config, length = parameters.scoring, spec.sequence_length
    validator_count = max(1, validator_count)
    batch_count = compute_gradient_batch_count(spec, parameters, validator_count)
    gradient_tokens = GRADIENT_PASS_COST * spec.batch_token_count
    gradient_tokens *= _count_tasks(parameters, validator_count, batch_count)
    update_count = max(1, _count_tasks(parameters, validator_count, commit_count))
    share = (config.evaluation_budget * spec.batch_token_count - gradient_tokens) // update_count
    share = max(config.min_tokens_per_update, share)
    slice_share = max(_MIN_SLICE_TOKEN_COUNT, min(_MAX_SLICE_TOKEN_COUNT, share // 4))
    if config.mode == "exact":
        slice_share = spec.batch_token_count
        share += slice_share
    slice_count = max(1, min(spec.batch_sequence_count, slice_share // length))
    slice_length = min(length, slice_share)
    slice_tokens, row_tokens = slice_count * slice_length, ROW_PASS_COUNT * length
    row_percent = max(1, min(100 * _MAX_ROW_COUNT, 100 * (share - slice_tokens) // row_tokens))
    update_tokens = slice_tokens + row_percent * row_tokens // 100
    total = gradient_tokens + slice_tokens + update_count * update_tokens
    return EvidencePlan(batch_count, slice_count, slice_length, row_percent, update_tokens, total)


def compute_min_separation(opening: RoundOpening) -> int | None:
    """Return the separation that an update needs, or None if honest ones might not reach any."""
    reference = opening.reference
    if reference.stale_round_count > 2 or reference.separation < 8 * RATIO_SCALE:
        return None
    return reference.separation * 2 // 5


def list_scoring_warnings(opening: RoundOpening) -> list[str]:
    """Return what an operator should know about the limits of the round of `opening`."""
    warnings = []
    if count := opening.reference.stale_round_count:
        warnings.append(
            f"no reference worker or audited key was measured in the last {count} scored rounds, "
            "so the limits no longer follow the model; start a key of reference_workers"
        )
    if compute_min_separation(opening) is None:
        warnings.append(
            "the statistical shard test is off, because honest updates are not known to pass it; "
            "copies can get weight and pending rewards until an audit rejects them"
        )
    return warnings


def _compute_rounding_tolerance(reference: Reference, token_count: int) -> int:
    return 128 * reference.rounding_error // isqrt(token_count) + 32


def compute_loss_tolerance(reference: Reference, token_count: int) -> int:
    """Return the tolerance of a vote on the mean loss of `token_count` tokens."""
    return max(LOSS_TOLERANCE, _compute_rounding_tolerance(reference, token_count))


def compute_rules(spec: ModelSpec, opening: RoundOpening, commit_count: int) -> ScoringRules:
    """Return the rules of the round of `opening`, once it has `commit_count` commitments."""
    parameters, reference = opening.parameters, opening.reference
    config, validator_count = parameters.scoring, len(opening.validators)
    plan = plan_evidence(spec, parameters, validator_count, commit_count)
    slice_tokens = plan.slice_sequence_count * plan.slice_length
    shard_count = opening.procedure.shard_sequence_count
    rounding = _compute_rounding_tolerance(reference, slice_tokens)
    row_tolerance = reference.gain // 100 + 8 * _compute_rounding_tolerance(
        reference, spec.sequence_length
    )
    return ScoringRules(
        gradient_batch_count=plan.gradient_batch_count,
        gradient_exponent=reference.gradient_exponent,
        slice_sequence_count=plan.slice_sequence_count,
        slice_length=plan.slice_length,
        row_check_percent=plan.row_check_percent,
        shard_sequence_count=shard_count,
        max_update_norm=reference.max_update_norm,
        max_divergence=reference.divergence * config.max_divergence_percent // 100,
        max_row_error=2 * row_tolerance,
        min_separation=compute_min_separation(opening),
        reference_credit=reference.gain,
        reference_sequence_count=min(shard_count, reference.sequence_count or shard_count),
        max_credit=reference.gain * config.max_score_percent // 100,
        full_reward_worker_count=parameters.full_reward_worker_count
        or compute_capacity(spec, parameters, validator_count),
        tolerance=Measurement(norm=0, divergence=reference.divergence // 20 + rounding),
        row_tolerance=RowCheck(row_tolerance, row_tolerance),
        gradient_tolerance=min(0.25, 0.01 + 64 * reference.rounding_error / LOSS_SCALE),
        tokens_per_update=plan.tokens_per_update,
        tokens_per_gradient=GRADIENT_PASS_COST * spec.batch_token_count,
        shared_token_count=slice_tokens,
    )
