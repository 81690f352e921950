"""Fits shards and `replays_per_validator` to the slowest supported validator.

A sample's answers close when its update is scored, which can be right after the commits close. So
the replays of a round's own shards must fit between the cutoff and the commit deadline.
"""

from collections.abc import Collection

from msgspec.structs import replace

from hearthline.protocol.committees.audits import is_small_pool
from hearthline.protocol.committees.costs import CostModel, count_replay_tokens
from hearthline.protocol.committees.replays import (
    VOTE_BUDGET_PERCENT,
    count_announced_replays,
    count_covered_updates,
)
from hearthline.protocol.genesis import ModelSpec
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.rounds.admission import compute_cutoff_ms
from hearthline.protocol.scoring.measurements import GRADIENT_PASS_COST

MAX_BUSY_PERCENT = 80  # of a round, and of the time for its own replays
MAX_SCORING_EVALUATION_COUNT = 64  # per round, with votes, disputes and backups
SMALL_POOL_WORKER_COUNT = 12
MIN_REPLAY_COUNT = 2  # for which the shard is shortened; with 1, pay takes twice as long to vest


def estimate_replay_ms(spec: ModelSpec, parameters: Parameters) -> int:
    """Return the time that the slowest supported validator needs to replay a whole shard."""
    token_count = count_replay_tokens(spec, parameters.training.shard_sequence_count)
    return CostModel(spec, parameters).estimate_compute_ms(token_count)


def _count_own_replays(parameters: Parameters, validator_count: int) -> int:
    return count_announced_replays(parameters, validator_count, parameters.max_workers)


def _count_sequences(spec: ModelSpec, parameters: Parameters, duration_ms: int) -> int:
    """Return the sequences that the slowest supported validator replays in `duration_ms`."""
    batch_ms = GRADIENT_PASS_COST * parameters.evaluation_time_ms
    return duration_ms * spec.batch_sequence_count // batch_ms


def compute_certified_shard_size(
    spec: ModelSpec, parameters: Parameters, validator_count: int
) -> int:
    """Return the longest shard whose announced replays end before the commits close."""
    window_ms = parameters.commit_window_ms - compute_cutoff_ms(parameters)
    count = _count_sequences(spec, parameters, window_ms * MAX_BUSY_PERCENT // 100)
    return count // _count_own_replays(parameters, validator_count)


def compute_certified_window_ms(
    spec: ModelSpec, parameters: Parameters, validator_count: int
) -> int:
    """Return a `commit_window_ms` before whose end the announced replays end."""
    work_ms = _count_own_replays(parameters, validator_count) * estimate_replay_ms(spec, parameters)
    work_ms = -(-100 * work_ms // MAX_BUSY_PERCENT)
    window_ms = parameters.commit_window_ms
    while (missing_ms := work_ms + compute_cutoff_ms(parameters) - window_ms) > 0:
        window_ms += missing_ms
        parameters = replace(parameters, commit_window_ms=window_ms)
    return window_ms


def _compute_max_shard_size(spec: ModelSpec, parameters: Parameters, validator_count: int) -> int:
    """Return the longest shard that also leaves time for scoring, and for the earlier audits."""
    certified_size = compute_certified_shard_size(spec, parameters, validator_count)
    if parameters.max_workers <= count_covered_updates(parameters, validator_count):
        return certified_size  # each update is audited in its own round
    busy_ms = (parameters.commit_window_ms + parameters.reveal_window_ms) * MAX_BUSY_PERCENT // 100
    evaluation_count = max(MAX_SCORING_EVALUATION_COUNT, parameters.scoring.evaluation_budget)
    scoring_ms = min(busy_ms // 2, evaluation_count * parameters.evaluation_time_ms)
    replay_count = parameters.replays_per_validator
    replay_count += _count_own_replays(parameters, validator_count)
    size = _count_sequences(spec, parameters, busy_ms - scoring_ms) // replay_count
    return min(size, certified_size)


def limit_small_pool(
    parameters: Parameters, validator_count: int, fixed_names: Collection[str]
) -> Parameters:
    """Return `parameters` with the `max_workers` for which the default shard is sized.

    A small pool is sized for the workers that its votes cover. Its sample would need far shorter
    shards, and too long a shard only causes fallbacks (journal/replay-defaults.md).
    """
    if "max_workers" in fixed_names or not is_small_pool(parameters, validator_count):
        return parameters
    count = max(1, count_covered_updates(parameters, validator_count))
    return replace(parameters, max_workers=min(parameters.max_workers, count))


def compute_default_shard_limit(
    spec: ModelSpec, parameters: Parameters, validator_count: int, fixed_names: Collection[str]
) -> int:
    """Return the longest default shard. `fit_replay_count` then gives a shorter one more audits."""
    if "replays_per_validator" not in fixed_names:
        parameters = replace(parameters, replays_per_validator=MIN_REPLAY_COUNT)
        parameters = fit_small_pool_replays(parameters, validator_count)
    parameters = limit_small_pool(parameters, validator_count, fixed_names)
    return max(1, _compute_max_shard_size(spec, parameters, validator_count))


def fit_replay_count(spec: ModelSpec, parameters: Parameters, validator_count: int) -> Parameters:
    """Lower `replays_per_validator` until the slowest supported validator keeps up."""
    size = parameters.training.shard_sequence_count
    min_count = MIN_REPLAY_COUNT if parameters.sequence_replay_us else 1  # the window can grow
    while (count := parameters.replays_per_validator) > min_count:
        if size <= _compute_max_shard_size(spec, parameters, validator_count):
            break
        parameters = replace(parameters, replays_per_validator=count - 1)
    return parameters


def fit_small_pool_replays(parameters: Parameters, validator_count: int) -> Parameters:
    """Raise `replays_per_validator` until in-round audits cover SMALL_POOL_WORKER_COUNT workers."""
    if not (validator_count and is_small_pool(parameters, validator_count)):
        return parameters
    total_count = SMALL_POOL_WORKER_COUNT * (validator_count // 2 + 1)
    count = -(-100 * total_count // (VOTE_BUDGET_PERCENT * validator_count))
    return replace(parameters, replays_per_validator=max(parameters.replays_per_validator, count))


def list_replay_warnings(
    spec: ModelSpec, parameters: Parameters, validator_count: int
) -> list[str]:
    """Return a warning with its remedies if the sample does not fit an exact commit window."""
    if parameters.sequence_replay_us:
        return []
    size = compute_certified_shard_size(spec, parameters, validator_count)
    shard_size = parameters.training.shard_sequence_count
    if parameters.training.mode == "open" or not validator_count or shard_size <= size:
        return []
    return [
        f"shards of {shard_size:,} sequences are too long for {validator_count:,} validator(s): "
        f"each replays up to {_count_own_replays(parameters, validator_count):,} per round, of "
        f"{estimate_replay_ms(spec, parameters) / 1000:,.1f} s each at evaluation_time_ms, so "
        "rounds with many workers can fall back or wait; "
        + (f"lower shard_sequence_count to {size:,}, " if size else "")
        + "raise commit_window_ms to "
        f"{compute_certified_window_ms(spec, parameters, validator_count)}, or add validators"
    ]
