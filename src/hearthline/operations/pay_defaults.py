"""The defaults for audits and pay that follow from a pool's shards and validators."""

from collections.abc import Collection

from msgspec.structs import replace

from hearthline.protocol.committees.audits import (
    compute_audits_per_round,
    is_small_pool,
)
from hearthline.protocol.committees.costs import count_replay_tokens
from hearthline.protocol.committees.replays import VOTE_BUDGET_PERCENT
from hearthline.protocol.genesis import ModelSpec
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.scoring.measurements import GRADIENT_PASS_COST
from hearthline.protocol.scoring.rules import compute_screening_capacity

MAX_BUSY_PERCENT = 80  # of a round, for a validator's scoring and audits together
SMALL_POOL_WORKER_COUNT = 12
MIN_WORKERS_PER_VALIDATOR = 60  # that a pool admits: 50, even if a sixth of them are absent
MAX_SCORING_EVALUATION_COUNT = 64  # per round, with votes, disputes and backups


def fit_pay_defaults(
    spec: ModelSpec,
    parameters: Parameters,
    validator_count: int,
    evaluation_time_ms: int,
    fixed_names: Collection[str],
) -> Parameters:
    """Return the audit and pay parameters of a new pool, and keep those in `fixed_names`.

    `init` and `plan` both call this, so they agree.
    """
    if "full_reward_worker_count" not in fixed_names:
        parameters = fit_full_reward_count(parameters, validator_count)
    if "evaluation_budget" not in fixed_names:
        parameters = fit_evaluation_budget(spec, parameters, validator_count)
    if "replays_per_validator" not in fixed_names:
        if "shard_sequence_count" not in fixed_names:
            parameters = fit_replay_count(parameters, spec.batch_sequence_count, evaluation_time_ms)
        parameters = fit_small_pool_replays(parameters, validator_count)
    if "validator_percent" not in fixed_names:
        worker_count = parameters.full_reward_worker_count
        if "max_workers" in fixed_names or not worker_count:
            worker_count = parameters.max_workers
        parameters = fit_validator_percent(spec, parameters, max(1, validator_count), worker_count)
    return parameters


def fit_evaluation_budget(
    spec: ModelSpec, parameters: Parameters, validator_count: int, worker_count: int = 0
) -> Parameters:
    """Raise `evaluation_budget` until the pool admits `worker_count` workers.

    Unless the pool is small, it also admits MIN_WORKERS_PER_VALIDATOR workers per validator.
    """
    if not is_small_pool(parameters, validator_count):
        worker_count = max(worker_count, MIN_WORKERS_PER_VALIDATOR * validator_count)
    worker_count = min(parameters.max_workers, worker_count)
    while compute_screening_capacity(spec, parameters, validator_count) < worker_count:
        budget = parameters.scoring.evaluation_budget + 1
        scoring = replace(parameters.scoring, evaluation_budget=budget)
        parameters = replace(parameters, scoring=scoring)
    return parameters


def fit_replay_count(
    parameters: Parameters, batch_sequence_count: int, evaluation_time_ms: int
) -> Parameters:
    """Lower `replays_per_validator` to what leaves a validator of that speed part of each round."""
    round_ms = parameters.commit_window_ms + parameters.reveal_window_ms
    evaluation_count = round_ms * MAX_BUSY_PERCENT // (100 * evaluation_time_ms)
    evaluation_count -= max(MAX_SCORING_EVALUATION_COUNT, parameters.scoring.evaluation_budget)
    replay_cost = GRADIENT_PASS_COST * parameters.training.shard_sequence_count
    count = max(1, evaluation_count * batch_sequence_count // replay_cost)
    return replace(parameters, replays_per_validator=min(parameters.replays_per_validator, count))


def fit_small_pool_replays(parameters: Parameters, validator_count: int) -> Parameters:
    """Raise `replays_per_validator` until in-round audits cover SMALL_POOL_WORKER_COUNT workers."""
    if not (validator_count and is_small_pool(parameters, validator_count)):
        return parameters
    total_count = SMALL_POOL_WORKER_COUNT * (validator_count // 2 + 1)
    count = -(-100 * total_count // (VOTE_BUDGET_PERCENT * validator_count))
    return replace(parameters, replays_per_validator=max(parameters.replays_per_validator, count))


def fit_full_reward_count(parameters: Parameters, validator_count: int) -> Parameters:
    """Pay the workers in full from the number of short shards that the validators can audit.

    The validators reach their full pay at about that number too. With the far larger capacity
    instead, they would receive most of a small pool's payout.
    """
    count = compute_audits_per_round(
        parameters, max(1, validator_count), parameters.first_audit_size
    )
    return replace(parameters, full_reward_worker_count=min(count, parameters.max_workers))


def fit_validator_percent(
    spec: ModelSpec, parameters: Parameters, validator_count: int, worker_count: int
) -> Parameters:
    """Raise `validator_percent` to the validators' share of a round's tokens."""
    sequence_count = parameters.training.shard_sequence_count
    replay_tokens = count_replay_tokens(spec, sequence_count)
    declaration_tokens = GRADIENT_PASS_COST * sequence_count * spec.sequence_length
    scoring_tokens = parameters.scoring.evaluation_budget * spec.batch_token_count
    audit_tokens = parameters.replays_per_validator * replay_tokens
    validator_tokens = validator_count * (scoring_tokens + audit_tokens)
    worker_tokens = worker_count * (replay_tokens + declaration_tokens)
    percent = 100 * validator_tokens // (validator_tokens + worker_tokens)
    return replace(parameters, validator_percent=max(parameters.validator_percent, percent))
