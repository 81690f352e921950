"""The defaults for audits and pay that follow from a pool's shards and validators."""

from collections.abc import Collection

from msgspec.structs import replace

from hearthline.operations.replay_defaults import fit_replay_count, fit_small_pool_replays
from hearthline.protocol.committees.audits import compute_audits_per_round, is_small_pool
from hearthline.protocol.committees.costs import count_replay_tokens
from hearthline.protocol.committees.replays import count_full_reward_replays
from hearthline.protocol.genesis import ModelSpec
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.scoring.measurements import GRADIENT_PASS_COST

WORKERS_PER_VALIDATOR = 50  # that a pool of several committees is expected to have


def fit_pay_defaults(
    spec: ModelSpec, parameters: Parameters, validator_count: int, fixed_names: Collection[str]
) -> Parameters:
    """Return the audit and pay parameters of a new pool, and keep those in `fixed_names`.

    `init` and `plan` both call this, so they agree.
    """
    if "full_reward_worker_count" not in fixed_names:
        parameters = fit_full_reward_count(parameters, validator_count)
    if "replays_per_validator" not in fixed_names:
        if "shard_sequence_count" not in fixed_names:
            parameters = fit_replay_count(spec, parameters, validator_count)
        parameters = fit_small_pool_replays(parameters, validator_count)
    if "validator_percent" not in fixed_names:
        worker_count = count_expected_workers(parameters, validator_count, fixed_names)
        parameters = fit_validator_percent(spec, parameters, max(1, validator_count), worker_count)
    return parameters


def count_expected_workers(
    parameters: Parameters, validator_count: int, fixed_names: Collection[str]
) -> int:
    """Return the number of workers to whose work `validator_percent` is fitted."""
    count = parameters.full_reward_worker_count
    if "max_workers" in fixed_names or not count:
        return parameters.max_workers
    if "full_reward_worker_count" in fixed_names or is_small_pool(parameters, validator_count):
        return count
    return min(parameters.max_workers, max(count, WORKERS_PER_VALIDATOR * validator_count))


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
    audit_tokens = count_full_reward_replays(parameters, validator_count) * replay_tokens
    validator_tokens = validator_count * (scoring_tokens + audit_tokens)
    worker_tokens = worker_count * (replay_tokens + declaration_tokens)
    percent = 100 * validator_tokens // (validator_tokens + worker_tokens)
    return replace(parameters, validator_percent=max(parameters.validator_percent, percent))
