"""Estimates what this machine would train and earn in a pool, without a key or a slot."""

import asyncio
import math
import statistics
from collections.abc import Sequence
from pathlib import Path

import msgspec
import psutil

from hearthline.client.coordinator import CoordinatorClient
from hearthline.client.uplink import measure_uplink
from hearthline.model.training import count_public_sequences
from hearthline.protocol.committees.audits import compute_audits_per_round
from hearthline.protocol.committees.replays import count_covered_updates
from hearthline.protocol.crypto import Digest
from hearthline.protocol.errors import HearthlineError, RefusedError
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.records import RoundHeader, count_paid_updates
from hearthline.protocol.rounds.admission import compute_cutoff_ms
from hearthline.protocol.scoring.measurements import MIN_SEQUENCE_COUNT
from hearthline.protocol.scoring.rewards import PARTIAL_SHARD_PERCENT, compute_reward_pools
from hearthline.protocol.stakes import count_staked_validators
from hearthline.protocol.training.procedure import ScheduleState
from hearthline.protocol.training.schedule import compute_procedure
from hearthline.worker.connection import connect_pool
from hearthline.worker.explanations import compute_upload_time_s, describe_upload_limit
from hearthline.worker.jobs import WorkerJob
from hearthline.worker.timing import compute_commit_margin_s
from hearthline.worker.uplink import estimate_update_size

_RECENT_ROUND_COUNT = 10
_TIMED_PASS_COUNT = 3
_ROUND_TIME_FACTOR = 2  # over a worker's time: replays and scoring follow (`benchmarks.pace`)


class MachineCheck(msgspec.Struct, kw_only=True):
    """The machine qualifies if it has no `problems`. None stands for what was not measured."""

    pool_id: Digest
    job_number: int
    model: str
    problems: list[str] = []
    pool_notice: str | None  # why no round trains at present
    shard_sequence_count: int
    trained_sequence_count: int | None = None  # of a shard, within the commit window
    is_exact: bool | None = None  # it gives the job's known answer bit for bit
    memory_size: int | None = None  # of this process after a gradient
    available_memory_size: int
    required_uplink_bytes_per_s: float
    uplink_bytes_per_s: float | None = None  # a lower bound once it suffices
    max_bytes_per_s: float | None = None  # from `max_mbit`
    round_s: float
    is_round_measured: bool  # if not, `round_s` follows from this machine's time for a shard
    reward_unit: str
    full_reward: int  # of a typical whole shard
    reward_per_hour: int = 0
    vesting_round_count: int  # after the update's own round


def estimate_full_reward(parameters: Parameters, headers: Sequence[RoundHeader]) -> int:
    """Return what one more typical update would have earned in the rounds of `headers`."""
    budget, _ = compute_reward_pools(parameters, parameters.round_reward)
    rewards = [
        min((item.worker_reward + item.deferred_amount) // count, budget // (count + 1))
        for item in headers
        if (count := count_paid_updates(item) + item.deferred_count)
    ]
    nominal_count = parameters.full_reward_worker_count or parameters.max_workers
    return round(statistics.fmean(rewards)) if rewards else budget // nominal_count


def estimate_vesting_rounds(parameters: Parameters, validator_count: int, worker_count: int) -> int:
    """Return the rounds until a new key's first audit, if all `worker_count` keys take turns."""
    is_open, validator_count = parameters.training.mode == "open", max(1, validator_count)
    if is_open or worker_count <= count_covered_updates(parameters, validator_count):
        return 0
    audit_count = compute_audits_per_round(parameters, validator_count, parameters.first_audit_size)
    return math.ceil(worker_count / audit_count)


def estimate_first_round_s(parameters: Parameters, update_time_s: float) -> float:
    """Return the length of a round whose workers need `update_time_s` for their update files."""
    windows_s = (parameters.commit_window_ms + parameters.reveal_window_ms) / 1000
    if not parameters.early_close_ms:
        return windows_s
    earliest_close_s = max(parameters.early_close_ms, compute_cutoff_ms(parameters)) / 1000
    return min(windows_s, max(earliest_close_s, _ROUND_TIME_FACTOR * update_time_s))


async def assess_machine(
    urls: Sequence[str],
    *,
    cache_directory: Path | None = None,
    pool_id: Digest | None = None,
    device: str = "cpu",
    max_mbit: float | None = None,
    process_count: int = 1,
    core_count: int = 1,
) -> MachineCheck:
    """Download the current job's base model, and run the checks of a joining worker.

    The result is that of each of `process_count` workers that share `core_count` cores.
    """
    async with connect_pool(urls, pool_id, max_mbit) as connection:
        coordinator, home = connection.coordinator, connection.home
        status, parameters = await home.get_status(), await coordinator.get_parameters()
        named_job = await coordinator.get_named_job(status, connection.pool.first_job)
        parameters = home.opening.parameters if home.opening else parameters
        job = WorkerJob(named_job, parameters, home, cache_directory, device)
        first_round = max(1, status.round_number - _RECENT_ROUND_COUNT)
        headers = await coordinator.get_headers(first_round, _RECENT_ROUND_COUNT + 1)
        headers = [item for item in headers if item.job_number == named_job.number]
        stakes = (await coordinator.get_stakes()).values()
        overhead_ms = await coordinator.get_round_overhead_ms() if headers else None
        round_ms = parameters.commit_window_ms + parameters.reveal_window_ms + (overhead_ms or 0)
        shard_size = parameters.training.shard_sequence_count
        update_size = estimate_update_size(job.spec, parameters)
        result = MachineCheck(
            pool_id=connection.pool.pool_id,
            job_number=named_job.number,
            model=job.spec.name,
            pool_notice=status.stop_reason or ("the pool is paused" if status.is_paused else None),
            shard_sequence_count=shard_size,
            available_memory_size=psutil.virtual_memory().available,
            required_uplink_bytes_per_s=update_size / compute_upload_time_s(parameters),
            round_s=max(1, round_ms) / 1000,
            is_round_measured=overhead_ms is not None,
            reward_unit=parameters.reward_unit,
            full_reward=estimate_full_reward(parameters, headers),
            vesting_round_count=estimate_vesting_rounds(
                parameters,
                count_staked_validators(stakes, parameters.minimum_stake),
                1 + max((item.commit_count for item in headers), default=status.commit_count),
            ),
        )
        rate = await measure_uplink(home, 2 * result.required_uplink_bytes_per_s)
        result.max_bytes_per_s = max_rate = max_mbit and max_mbit * 1e6 / 8
        result.uplink_bytes_per_s = rate and min(rate, max_rate or rate)
        if max_rate and (problem := describe_upload_limit(update_size, parameters, max_rate)):
            result.problems.append(problem)
        elif rate is not None and update_size > rate * parameters.reveal_window_ms / 1000:
            result.problems.append("an update would miss the reveal deadline on this uplink")
        try:
            slowdown = max(1, process_count / core_count)
            await _measure_training(job, parameters, coordinator, result, slowdown)
            _check_memory(result, process_count)
        except RefusedError:
            raise
        except HearthlineError as error:
            result.problems.append(str(error))
    if not result.problems and result.trained_sequence_count:
        share = result.trained_sequence_count / shard_size
        share *= 1 if share == 1 else PARTIAL_SHARD_PERCENT / 100
        result.reward_per_hour = round(result.full_reward * share * 3600 / result.round_s)
    return result


def _check_memory(result: MachineCheck, process_count: int) -> None:
    """Add a problem unless the other processes fit beside this one. They share its libraries."""
    memory = psutil.Process().memory_info()
    size = (process_count - 1) * (memory.rss - getattr(memory, "shared", 0))
    if size > (available_size := psutil.virtual_memory().available):
        result.problems.append(
            f"{process_count - 1} further processes need {size / 1e9:.1f} GB of memory, but only "
            f"{available_size / 1e9:.1f} GB is available"
        )


async def _measure_training(
    job: WorkerJob,
    parameters: Parameters,
    coordinator: CoordinatorClient,
    result: MachineCheck,
    slowdown: float,
) -> None:
    await job.load_model()
    await job.check_machine(parameters, coordinator)
    adapter = await job.assets.fetch_adapter(job.job.initial_model)
    tokens = await job.assets.fetch_evaluation_tokens()
    times_s = [
        await asyncio.to_thread(job.builder.measure_sequence_time_s, adapter, tokens)
        for _ in range(_TIMED_PASS_COUNT)
    ]
    sequence_s, procedure = (
        slowdown * statistics.median(times_s),
        compute_procedure(parameters, ScheduleState()),
    )
    window_ms, step_size = parameters.commit_window_ms, procedure.training_batch_size
    time_left_s = window_ms / 1000 - compute_commit_margin_s(window_ms)
    setup_s = sequence_s * count_public_sequences(procedure)
    time_left_s -= job.budget.estimate_work_s(setup_s, 0)
    step_count = max(0, int(time_left_s / job.budget.estimate_work_s(0, sequence_s * step_size)))
    result.trained_sequence_count = count = min(result.shard_sequence_count, step_count * step_size)
    result.is_exact, result.memory_size = job.builder.is_exact, psutil.Process().memory_info().rss
    if not result.is_round_measured:
        work_s = job.budget.estimate_work_s(setup_s, sequence_s * result.shard_sequence_count)
        result.round_s = estimate_first_round_s(parameters, work_s)
    if count < min(MIN_SEQUENCE_COUNT, result.shard_sequence_count):
        result.problems.append(
            f"it trains {count} sequences in a window; an update needs {MIN_SEQUENCE_COUNT}"
        )
