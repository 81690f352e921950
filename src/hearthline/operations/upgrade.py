"""Moves a paused pool of an earlier release to the current protocol version."""

import math
from collections.abc import Callable, Iterable, Sequence
from itertools import pairwise

import msgspec
import numpy as np
from msgspec.structs import replace

from hearthline.client.assets import AssetCache
from hearthline.compat.conversion import remove_dropped_settings
from hearthline.model.calibration import calibrate_pool
from hearthline.model.network import Network
from hearthline.model.presets import ModelOptions
from hearthline.operations.add_data import publish_row_trees
from hearthline.operations.administration import (
    Change,
    apply_assignments,
    check_new_parameters,
    list_parameter_changes,
)
from hearthline.operations.connection import PoolClients, archive_directory
from hearthline.operations.init import (
    FORECAST_ROUND_COUNT,
    fit_gradient_batch_count,
    fit_quorum_size,
)
from hearthline.operations.pace_defaults import EVALUATION_TIME_FACTOR
from hearthline.operations.progress import ProgressReporter
from hearthline.operations.replay_defaults import (
    MAX_BUSY_PERCENT,
    MAX_SCORING_EVALUATION_COUNT,
    compute_default_shard_limit,
    list_replay_warnings,
)
from hearthline.pool.config_editing import (
    list_assigned_names,
    locate_parameter,
    override_parameters,
    upgrade_config,
    write_parameters,
)
from hearthline.pool.directory import PoolDirectory
from hearthline.pool.files import write_atomically
from hearthline.pool.segments import stamp_data_source
from hearthline.pool.toml_file import read_table
from hearthline.protocol.entries import (
    SetParameters,
    SetProtocolVersion,
    SkipMixedBatches,
    UpgradeProtocol,
)
from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.protocol.genesis import Configuration, ModelSpec, count_training_sequences
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.records import RoundHeader, Stake, Status
from hearthline.protocol.scoring.measurements import GRADIENT_PASS_COST, MAX_GRADIENT_BATCH_COUNT
from hearthline.protocol.stakes import count_staked_validators
from hearthline.protocol.version import PROTOCOL_VERSION

_SAMPLE_TOKEN_COUNT = 2**21
_RECENT_ROUND_COUNT = 100
_FIRST_UPGRADE_FILE = "first-upgrade-round"
_TUNED_NAMES = ("shard_sequence_count", "training_batch_size", "learning_rate", "update_rms")
_GENERATED_VALIDATOR_COUNT = 3  # by `init` of release 0.1.0
_VERSION_2_AUDIT_TOLERANCE = 0.003  # the default
_EVALUATION_BUDGET_FACTOR = 32 / 25  # of the defaults: a row check costs 3 passes instead of 2


class UpgradeResult(msgspec.Struct, frozen=True):
    """The parameters that an upgrade changed, and what the operator should know or do."""

    protocol_version: int
    changes: list[Change]
    notes: list[str]


async def upgrade_pool(
    connection: PoolClients,
    pool: PoolDirectory,
    assignments: Sequence[str] = (),
    report_line: Callable[[str], None] = lambda line: None,
) -> UpgradeResult:
    """Log the pool's upgrade, with the parameter `assignments`. The pool stays paused.

    An interrupted upgrade can be repeated.
    """
    coordinator = connection.coordinator
    status = await coordinator.get_status()
    if status.protocol_version == PROTOCOL_VERSION:
        changes = await apply_assignments(connection, pool, assignments)
        await archive_directory(connection, pool)
        return UpgradeResult(PROTOCOL_VERSION, changes, ["The pool is already upgraded."])
    previous, notes = await coordinator.get_parameters(), []
    _check_assignments(previous, status, assignments)
    stamp_data_source(pool.path)  # earlier releases did not
    if status.protocol_version < 4:
        await _skip_rolled_back_batches(connection, pool, status)
    if status.protocol_version == 1:
        notes = await _upgrade_version_1(connection, pool, status, assignments, report_line)
    else:
        # The upgrade is refused while `total_budget` is below what the pool owes.
        budgets = [item for item in assignments if "total_budget" in list_assigned_names([item])]
        if budgets:
            await apply_assignments(connection, pool, budgets)
        await _upgrade_later_version(connection, pool, await coordinator.get_parameters(), status)
        await apply_assignments(connection, pool, assignments)
    await archive_directory(connection, pool)  # no coordinator has the records of added data
    names = remove_dropped_settings(read_table(pool.config_path).get("parameters", {}))
    notes += [f"{name} no longer has an effect; delete it from pool.toml." for name in names]
    parameters, stakes = await coordinator.get_parameters(), await coordinator.get_stakes()
    notes += list_upgrade_warnings(pool.genesis.model, parameters, stakes.values())
    notes.append("Upgraded. Review pool.toml, then run `hearthline pool resume`.")
    changes = list_parameter_changes(previous, parameters)
    return UpgradeResult(PROTOCOL_VERSION, changes, notes)


def _get_last_opened_round(status: Status) -> int:
    return max([status.round_number, *(last for _, last in status.lost_rounds)])


async def _skip_rolled_back_batches(
    connection: PoolClients, pool: PoolDirectory, status: Status
) -> None:
    """Record the pool's first upgrade, or skip the batches of the rounds lost since then."""
    if not (path := pool.path / _FIRST_UPGRADE_FILE).exists():
        write_atomically(path, b"%d\n" % _get_last_opened_round(status))
    first_round = int(path.read_text()) + 1
    round_count = sum(
        len(range(max(first, first_round), last + 1)) for first, last in status.lost_rounds
    )
    if round_count:
        batch_count = MAX_GRADIENT_BATCH_COUNT + 1  # the lost rounds' value is unknown
        await connection.append_entry(SkipMixedBatches(round_count * batch_count))


def _check_assignments(previous: Parameters, status: Status, assignments: Sequence[str]) -> None:
    """Refuse bad `assignments` before the upgrade, which cannot be undone, is logged."""
    parameters = override_parameters(previous, assignments)
    check_new_parameters(previous, parameters)
    if (number := parameters.last_waived_round) > _get_last_opened_round(status):
        raise RefusedError(ErrorCode.WRONG_ROUND, f"last_waived_round ({number}) has not opened")


def list_version_3_assignments(previous: Parameters, batch_sequence_count: int) -> list[str]:
    """Return the changes that keep a version 2 pool's capacity and leave validators time free."""
    budget = math.ceil(previous.scoring.evaluation_budget * _EVALUATION_BUDGET_FACTOR)
    assignments = [f"scoring.evaluation_budget={budget}"]
    if previous.audit_tolerance == _VERSION_2_AUDIT_TOLERANCE:
        assignments.append(f"audit_tolerance={Parameters().audit_tolerance}")
    measured_time_ms = math.ceil(previous.evaluation_time_ms / EVALUATION_TIME_FACTOR)  # by `init`
    round_ms = previous.commit_window_ms + previous.reveal_window_ms
    evaluation_count = round_ms * MAX_BUSY_PERCENT // (100 * measured_time_ms)
    evaluation_count -= max(MAX_SCORING_EVALUATION_COUNT, previous.scoring.evaluation_budget)
    replay_cost = GRADIENT_PASS_COST * previous.training.shard_sequence_count
    count = max(1, evaluation_count * batch_sequence_count // replay_cost)
    if count < previous.replays_per_validator == Parameters().replays_per_validator:
        assignments.append(f"replays_per_validator={count}")
    return assignments


def list_upgrade_warnings(
    spec: ModelSpec, parameters: Parameters, stakes: Iterable[Stake]
) -> list[str]:
    """Return the settings of an upgraded pool that certification makes unsuitable."""
    warnings = list_replay_warnings(
        spec, parameters, count_staked_validators(stakes, parameters.minimum_stake)
    )
    if (budget := parameters.scoring.evaluation_budget) > MAX_SCORING_EVALUATION_COUNT:
        warnings.append(
            f"scoring.evaluation_budget ({budget}) now limits only the keys that are not vetted; "
            f"once most workers are vetted, {Parameters().scoring.evaluation_budget} is enough"
        )
    return [f"Warning: {warning}." for warning in warnings]


async def _upgrade_later_version(
    connection: PoolClients, pool: PoolDirectory, previous: Parameters, status: Status
) -> None:
    """Log the upgrade, with its parameter changes."""
    assignments = []
    if status.protocol_version == 2:
        assignments = list_version_3_assignments(previous, pool.genesis.model.batch_sequence_count)
    parameters = override_parameters(previous, assignments)
    write_parameters(pool.config_path, assignments)
    upgrade = (SetProtocolVersion(PROTOCOL_VERSION), SetParameters(parameters))
    for outcome in await connection.coordinator.append_entries(upgrade):
        outcome.raise_refusal()


async def _upgrade_version_1(
    connection: PoolClients,
    pool: PoolDirectory,
    status: Status,
    assignments: Sequence[str],
    report_line: Callable[[str], None],
) -> list[str]:
    """Calibrate what version 1 lacks, log the upgrade, and return notes for the operator."""
    coordinator = connection.coordinator
    previous, stakes = await coordinator.get_parameters(), await coordinator.get_stakes()
    headers = await coordinator.get_headers(1, status.round_number)
    parameters = _fit_parameters(previous, status, headers, stakes.values(), report_line)
    parameters = override_parameters(parameters, assignments)
    report_line("Publishing the hash trees of the training data")
    row_trees = await publish_row_trees(connection, pool)
    report_line("Calibrating with reference training runs")
    names = {locate_parameter(text.partition("=")[0].strip())[-1] for text in assignments}
    options = {name: getattr(parameters.training, name) for name in _TUNED_NAMES if name in names}
    max_shard_size = compute_default_shard_limit(
        pool.genesis.model,
        parameters,
        count_staked_validators(stakes.values(), parameters.minimum_stake),
        fixed_names=["replays_per_validator"],
    )
    configuration = await _calibrate_current_model(
        connection, pool, parameters, ModelOptions(**options), max_shard_size, report_line
    )
    numbers = [0, *(header.round_number for header in headers)]
    gaps = [(first + 1, last - 1) for first, last in pairwise(numbers) if last - first > 1]
    awarded_amount = sum(item.worker_reward + item.validator_reward for item in headers)
    dropped_values = upgrade_config(pool.config_path, configuration.parameters)
    await connection.append_entry(
        UpgradeProtocol(
            PROTOCOL_VERSION,
            configuration,
            spent_amount=awarded_amount + status.spent_amount,  # the latter is pay for lost rounds
            row_trees=row_trees,
            lost_rounds=(*gaps, *status.lost_rounds),
        )
    )
    round_count = (await coordinator.get_status()).remaining_round_count
    notes = [f"{name} = {value} no longer exists." for name, value in dropped_values.items()]
    return [*notes, f"Rounds now use more held-out batches: the data lasts {round_count:,} rounds."]


def _fit_parameters(
    parameters: Parameters,
    status: Status,
    headers: Sequence[RoundHeader],
    stakes: Iterable[Stake],
    report_line: Callable[[str], None],
) -> Parameters:
    """Return the parameters under which a version 1 pool continues at its present size."""
    defaults, recent_headers = Parameters(), headers[-_RECENT_ROUND_COUNT:]
    parameters = replace(
        parameters,
        step_candidates=defaults.step_candidates,  # these two depend on the inner optimizer
        momentum=defaults.momentum,
        # The default, the capacity, would cut the pay of a small pool's workers a thousandfold.
        full_reward_worker_count=max((item.accepted_count for item in recent_headers), default=0),
    )
    batch_count = status.remaining_round_count * (parameters.scoring.gradient_batch_count + 1)
    batches_per_round = batch_count // FORECAST_ROUND_COUNT
    parameters = fit_gradient_batch_count(parameters, batches_per_round, report_line)
    validator_count = count_staked_validators(stakes, parameters.minimum_stake)
    if validator_count < _GENERATED_VALIDATOR_COUNT:  # a pool that has shrunk must wait for more
        return parameters
    return fit_quorum_size(parameters, validator_count, report_line)


async def _calibrate_current_model(
    connection: PoolClients,
    pool: PoolDirectory,
    parameters: Parameters,
    options: ModelOptions,
    max_shard_size: int,
    report_line: Callable[[str], None],
) -> Configuration:
    assets = AssetCache(connection.storage, pool.first_job, pool.public_directory)
    spec, segments = pool.genesis.model, await connection.coordinator.get_segments()
    row_count = count_training_sequences(segments)
    sample_size = min(row_count, _SAMPLE_TOKEN_COUNT // spec.sequence_length)
    indexes = np.random.default_rng(0).choice(row_count, sample_size, replace=False)
    return calibrate_pool(
        Network(spec, await assets.fetch_base_directory()),
        parameters,
        adapter=await assets.fetch_adapter((await connection.coordinator.get_status()).model),
        initial_adapter=await assets.fetch_adapter(pool.genesis.initial_model),
        training_tokens=await assets.fetch_rows(segments, indexes),
        training_sequence_count=row_count,
        evaluation_tokens=await assets.fetch_evaluation_tokens(),
        options=options,
        max_shard_size=max_shard_size,
        report_progress=ProgressReporter("Calibrating", report_line).report_share,
    )
