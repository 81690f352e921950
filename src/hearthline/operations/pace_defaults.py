"""Fits a pool's windows to its shard and its update. journal/small-pool.md has the measurements."""

import math
from collections.abc import Callable, Collection

from msgspec.structs import replace

from hearthline.operations.progress import format_duration
from hearthline.operations.replay_defaults import (
    MIN_REPLAY_COUNT,
    compute_default_shard_limit,
    limit_small_pool,
    list_replay_warnings,
)
from hearthline.protocol.committees.audits import is_small_pool
from hearthline.protocol.committees.costs import estimate_shard_replay_ms
from hearthline.protocol.committees.replays import count_announced_replays, count_covered_updates
from hearthline.protocol.genesis import ModelSpec
from hearthline.protocol.machine import FAST_TICK_MS
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.rounds.admission import compute_cutoff_ms

# Of a gradient's time: a replay costs 1.15, and the rest is for load and for earlier audits.
REPLAY_TIME_FACTOR = 1.6
EVALUATION_TIME_FACTOR = 3  # how much slower than this machine a supported validator may be

_NEW_TASK_STEPS = (1000, 1500, 2000)
# How much slower than this machine a small pool's worker may be. `up` on four cores needs about 6.
_WINDOW_TIME_FACTOR = 8
_MIN_COMMIT_WINDOW_MS, _MIN_REVEAL_WINDOW_MS = 60_000, 30_000
# An uplink that a shortened reveal window still admits, and one for which a window is lengthened.
_SLOW_UPLINK_BYTES_PER_S, _TYPICAL_UPLINK_BYTES_PER_S = 250_000, 1_250_000


def has_exact_commit_window(parameters: Parameters, fixed_names: Collection[str]) -> bool:
    """Return whether the operator's settings keep the commit window from growing for a sample."""
    is_fixed = "commit_window_ms" in fixed_names or "sequence_replay_us" in fixed_names
    return is_fixed and not parameters.sequence_replay_us


def fit_replay_time(
    parameters: Parameters, gradient_time_s: float, fixed_names: Collection[str]
) -> Parameters:
    """Set `sequence_replay_us` from `gradient_time_s`, the measured time of one sequence."""
    is_fixed = "sequence_replay_us" in fixed_names
    if is_fixed or has_exact_commit_window(parameters, fixed_names):
        return parameters
    time_us = math.ceil(1e6 * REPLAY_TIME_FACTOR * gradient_time_s)
    return replace(parameters, sequence_replay_us=time_us)


def compute_unextended_shard_limit(
    parameters: Parameters, validator_count: int, fixed_names: Collection[str]
) -> int | None:
    """Return the longest shard whose sample does not extend the commit window.

    A small pool has no limit: it draws no sample for the few workers that it is sized for.
    """
    if not parameters.sequence_replay_us or is_small_pool(parameters, validator_count):
        return None
    if "replays_per_validator" not in fixed_names:  # `fit_replay_count` lowers it later
        parameters = replace(parameters, replays_per_validator=MIN_REPLAY_COUNT)
    replay_count = count_announced_replays(parameters, validator_count, parameters.max_workers)
    window_ms = parameters.commit_window_ms - compute_cutoff_ms(parameters)
    return max(1, 1000 * window_ms // (max(1, replay_count) * parameters.sequence_replay_us))


def fit_windows(
    spec: ModelSpec,
    parameters: Parameters,
    training_time_ms: int,
    validator_count: int,
    fixed_names: Collection[str],
) -> Parameters:
    """Shorten a small pool's windows to its shard and update, and lengthen one for a large update.

    Windows close early, so their lengths matter when a key with a slot fails to deliver. A large
    pool also needs them to spread its load.
    """
    is_small = validator_count > 0 and is_small_pool(parameters, validator_count)
    commit_ms, reveal_ms = parameters.commit_window_ms, parameters.reveal_window_ms
    if is_small and "commit_window_ms" not in fixed_names:
        required_ms = _round_to_seconds(_WINDOW_TIME_FACTOR * training_time_ms)
        commit_ms = min(commit_ms, max(_MIN_COMMIT_WINDOW_MS, required_ms))
    if "reveal_window_ms" not in fixed_names:
        slow_ms, typical_ms = (
            _round_to_seconds(parameters.failover_ms + 2000 * spec.value_count // rate)
            for rate in (_SLOW_UPLINK_BYTES_PER_S, _TYPICAL_UPLINK_BYTES_PER_S)
        )
        if is_small:
            reveal_ms = min(reveal_ms, max(_MIN_REVEAL_WINDOW_MS, slow_ms))
        reveal_ms = max(reveal_ms, typical_ms)
    return replace(parameters, commit_window_ms=commit_ms, reveal_window_ms=reveal_ms)


def fit_new_task_steps(parameters: Parameters, fixed_names: Collection[str]) -> Parameters:
    """Replace momentum by longer steps. It would repeat the first update, which is a format's."""
    if "momentum" in fixed_names or "step_candidates" in fixed_names:
        return parameters
    return replace(parameters, momentum=0, step_candidates=_NEW_TASK_STEPS)


def reset_new_task_steps(parameters: Parameters) -> Parameters:
    """Undo `fit_new_task_steps` for a further job."""
    if (parameters.momentum, parameters.step_candidates) != (0, _NEW_TASK_STEPS):
        return parameters
    defaults = Parameters()
    return replace(parameters, momentum=defaults.momentum, step_candidates=defaults.step_candidates)


def drop_extra_evidence(
    parameters: Parameters, validator_count: int, fixed_names: Collection[str]
) -> Parameters:
    """Screen a small pool's updates like a full pool's, since their replays override the tests."""
    is_small = validator_count > 0 and is_small_pool(parameters, validator_count)
    if (
        not is_small
        or parameters.training.mode == "open"
        or "extra_evidence_percent" in fixed_names
    ):
        return parameters
    return replace(parameters, scoring=replace(parameters.scoring, extra_evidence_percent=0))


def compute_extended_window_ms(
    spec: ModelSpec, parameters: Parameters, validator_count: int, worker_count: int
) -> int:
    """Return the commit window of a round with `worker_count` workers, with its extension."""
    is_replayed = parameters.training.mode == "replayed"
    is_covered = worker_count <= count_covered_updates(parameters, max(1, validator_count))
    if is_covered or not (is_replayed and parameters.sequence_replay_us):
        return parameters.commit_window_ms
    replay_count = count_announced_replays(parameters, validator_count, worker_count)
    replay_ms = replay_count * estimate_shard_replay_ms(spec, parameters)
    return max(parameters.commit_window_ms, compute_cutoff_ms(parameters) + replay_ms)


def describe_extended_window(
    spec: ModelSpec, parameters: Parameters, validator_count: int
) -> str | None:
    """Return how far a sample can extend the commit window, with the remedies, if it can."""
    window_ms = compute_extended_window_ms(
        spec, parameters, validator_count, parameters.max_workers
    )
    if not validator_count or window_ms == parameters.commit_window_ms:
        return None
    return (
        f"With over {count_covered_updates(parameters, validator_count):,} workers, the commit "
        f"window grows from {parameters.commit_window_ms // 1000:,} s to up to "
        f"{window_ms // 1000:,} s, in which {validator_count:,} validator(s) replay a sample. More "
        "validators shorten it; with --set commit_window_ms=N, the shards are shortened instead"
    )


def _round_to_seconds(duration_ms: int) -> int:
    return -(-duration_ms // 1000) * 1000


def choose_commit_window_ms(
    window_ms: int, is_fixed: bool, training_time_ms: int, report_line: Callable[[str], None]
) -> int:
    """Return `window_ms`, lengthened if no shard fits in it, unless it `is_fixed`.

    The pool's limits follow only reference workers that train their whole shard.
    """
    estimate = f"A shard takes about {format_duration(training_time_ms / 1000)} on one core here"
    required_ms = EVALUATION_TIME_FACTOR * training_time_ms
    if not is_fixed and window_ms < training_time_ms:
        report_line(f"{estimate}, so commit_window_ms is raised to {required_ms}")
        return required_ms
    if window_ms < training_time_ms:
        report_line(
            f"{estimate}, but commit_window_ms is {window_ms}; run the reference workers on "
            "faster hardware, or raise it"
        )
    return window_ms


def fit_evaluation_time(
    parameters: Parameters, measured_time_ms: int, fixed_names: Collection[str]
) -> Parameters:
    """Derive `evaluation_time_ms` from `measured_time_ms`, unless it is in `fixed_names`."""
    if "evaluation_time_ms" in fixed_names:
        return parameters
    # The log's clock cannot measure less than one tick.
    time_ms = max(FAST_TICK_MS, EVALUATION_TIME_FACTOR * measured_time_ms)
    return replace(parameters, evaluation_time_ms=time_ms)


def choose_shard_limit(
    spec: ModelSpec,
    parameters: Parameters,
    validator_count: int,
    fixed_names: Collection[str],
    report_line: Callable[[str], None],
) -> int | None:
    """Return the longest shard that `validator_count` validators replay in the commit window."""
    if parameters.training.mode != "replayed" or not validator_count:
        return None
    if not has_exact_commit_window(parameters, fixed_names):
        return compute_unextended_shard_limit(parameters, validator_count, fixed_names)
    size = compute_default_shard_limit(spec, parameters, validator_count, fixed_names)
    report_line(
        f"Shards are limited to about {size:,} sequences, so that {validator_count:,} validator(s) "
        "finish their replays beside the workers; more validators or a lower "
        f"evaluation_time_ms ({parameters.evaluation_time_ms}) allow longer ones"
    )
    return size


def report_replay_limits(
    spec: ModelSpec,
    parameters: Parameters,
    validator_count: int,
    fixed_names: Collection[str],
    report_line: Callable[[str], None],
) -> None:
    """Report what happens when the pool has more workers than its validators replay in time."""
    if line := describe_extended_window(spec, parameters, validator_count):
        report_line(line)
    sized = limit_small_pool(parameters, validator_count, fixed_names)
    if sized != parameters and list_replay_warnings(spec, parameters, validator_count):
        report_line(
            f"With over {sized.max_workers:,} workers, slow validators can make rounds fall back; "
            "to size the shards for more, use --set max_workers=N, or more validators"
        )
    for warning in list_replay_warnings(spec, sized, validator_count):
        report_line(f"Warning: {warning}")
