"""Changes to a running pool: pausing, parameters, storage nodes and validators."""

import asyncio
from collections.abc import Iterable, Iterator, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any

import msgspec

from hearthline.client.failover import REQUEST_ERRORS
from hearthline.client.storage import StorageClient
from hearthline.client.storage_transport import HEALTH_DETAILS_PATH
from hearthline.coordinator.addresses import compile_address_pattern
from hearthline.operations.connection import PoolClients, archive_directory
from hearthline.pool.config import get_configured_name, read_config
from hearthline.pool.config_editing import (
    check_parameters,
    override_parameters,
    write_parameters,
    write_token_version,
)
from hearthline.pool.directory import PoolDirectory
from hearthline.pool.operator_record import OperatorRecord, RecordedDeposit, extend_operator_record
from hearthline.protocol import entries
from hearthline.protocol.amounts import format_amount
from hearthline.protocol.crypto import PublicKey
from hearthline.protocol.errors import ErrorCode, HearthlineError, RefusedError
from hearthline.protocol.genesis import StorageNode
from hearthline.protocol.parameters import Parameters, compute_write_quorum
from hearthline.protocol.records import Phase, Stake, Status
from hearthline.protocol.stakes import count_staked_validators
from hearthline.timing import REQUEST_TIMEOUT_S


class Forecast(msgspec.Struct, frozen=True):
    """How long the unused held-out data lasts."""

    remaining_round_count: int
    remaining_s: int
    round_s: float
    is_measured: bool  # False: `round_s` is only the two windows
    reuses_batches: bool = False  # once the unused ones run out


class Change(msgspec.Struct, frozen=True):
    """One differing setting. None stands for an absent storage node."""

    name: str
    old: Any
    new: Any


class Deposit(msgspec.Struct, frozen=True):
    """A validator's stake after a registration."""

    stake: Stake
    is_new: bool  # False if the deposit ID had already been recorded
    advised_quorum_size: int | None  # once the stake is drawn; None if `quorum_size` suffices


class StorageReport(msgspec.Struct, frozen=True):
    """Part of a storage node's health response."""

    round_number: int
    pending_repair_count: int
    is_connected: bool = True
    highest_round_number: int = 0  # on the node's disk


async def fetch_forecast(connection: PoolClients) -> Forecast:
    """Return when the pool's held-out data runs out."""
    client = connection.coordinator
    round_count = (await client.get_status()).remaining_round_count
    overhead_ms = await client.get_round_overhead_ms()
    return compute_forecast(round_count, await client.get_parameters(), overhead_ms)


def compute_forecast(
    round_count: int, parameters: Parameters, overhead_ms: int | None = None
) -> Forecast:
    """Return the forecast for `round_count` rounds that exceed their windows by `overhead_ms`."""
    round_ms = parameters.commit_window_ms + parameters.reveal_window_ms + (overhead_ms or 0)
    remaining_s = round_count * round_ms // 1000
    is_measured, may_reuse = overhead_ms is not None, parameters.reuse_held_out
    return Forecast(round_count, remaining_s, round_ms / 1000, is_measured, may_reuse)


async def set_paused(connection: PoolClients, is_paused: bool, *, wait: bool = False) -> Status:
    """Stop or resume opening rounds. With `wait`, a pause returns once no round is open."""
    await connection.append_entry(entries.SetPaused(is_paused))
    status = await connection.coordinator.get_status()
    while wait and status.is_paused and status.phase is not Phase.FINAL:
        status = await connection.coordinator.get_status(status.version)
    return status


async def vet_workers(connection: PoolClients, keys: Sequence[PublicKey]) -> None:
    """Vet `keys` without an audit. A repetition changes nothing."""
    for entry in entries.build_vetting_entries(keys):
        await connection.append_entry(entry)


async def register_validator(
    connection: PoolClients,
    key: PublicKey,
    amount: int | None = None,
    deposit_id: str | None = None,
    pool_path: Path | None = None,
) -> Deposit:
    """Record a deposit of `amount` (default: the minimum stake) once per `deposit_id`.

    It is also recorded in `pool_path`, from which the restore of an earlier state repeats it.
    """
    coordinator = connection.coordinator
    parameters, stakes = await coordinator.get_parameters(), await coordinator.get_stakes()
    amount, previous = amount or parameters.minimum_stake, stakes.get(key)
    validator_count = count_staked_validators(stakes.values())
    if previous is None:
        check_quorum_for_newcomer(parameters, validator_count)
        validator_count += 1
    await connection.append_entry(entries.RegisterValidator(key, amount, deposit_id or key))
    stake = (await coordinator.get_account(key)).stake
    if stake is None:
        raise HearthlineError(f"deposit ID {deposit_id!r} is already recorded for another key")
    if pool_path and stake != previous:
        deposits = {deposit_id or key: RecordedDeposit(key, amount)}
        extend_operator_record(pool_path, OperatorRecord(deposits=deposits))
    size = compute_min_quorum_size(parameters, validator_count)
    return Deposit(stake, stake != previous, size if size > parameters.quorum_size else None)


def compute_min_quorum_size(parameters: Parameters, validator_count: int) -> int:
    """Return the default `quorum_size`, or a majority of a committee that is smaller."""
    majority = min(validator_count, parameters.committee_size) // 2 + 1
    return min(majority, Parameters().quorum_size)


def check_quorum_for_newcomer(parameters: Parameters, validator_count: int) -> None:
    """Raise if `quorum_size` is too low for one more than `validator_count` validators.

    New stake is drawn only after further rounds, which the present validators must be able to run.
    """
    required_size = min(compute_min_quorum_size(parameters, validator_count + 1), validator_count)
    if parameters.quorum_size < required_size:
        raise HearthlineError(
            f"with quorum_size {parameters.quorum_size}, less than a majority of "
            f"{validator_count + 1} validators could decide a score; once {required_size} are "
            f"drawn and running, run `hearthline pool set POOL quorum_size={required_size}`"
        )


async def retire_validator(connection: PoolClients, key: PublicKey) -> Stake:
    """Stop drawing `key` from the next round on, and return its stake."""
    await connection.append_entry(entries.RetireValidator(key))
    return (await connection.coordinator.get_stakes())[key]


async def confirm_stakes(
    connection: PoolClients, keys: Sequence[PublicKey]
) -> dict[PublicKey, Stake]:
    """Reinstate the stakes that `keys` had in a restored backup, and return them."""
    await connection.append_entry(entries.ConfirmStakes(tuple(keys)))
    stakes = await connection.coordinator.get_stakes()
    return {key: stakes[key] for key in keys}


async def apply_config(
    connection: PoolClients, pool: PoolDirectory, *, is_dry_run: bool = False
) -> list[Change]:
    """Log the parameters and storage nodes of pool.toml, and return how they differed."""
    config = pool.config
    changes, storage_entries = await _plan_storage_nodes(connection, config.storage_nodes)
    previous = await connection.coordinator.get_parameters()
    if not is_dry_run:  # the parameters come first, because only the pool can check them
        await _log_parameters(connection, previous, config.parameters)
        for entry in storage_entries:
            await connection.append_entry(entry)
        await write_token_versions(connection, pool)
        await _archive_applied_directory(connection, pool, bool(storage_entries))
    return changes + list_parameter_changes(previous, config.parameters)


async def _archive_applied_directory(
    connection: PoolClients, pool: PoolDirectory, has_new_nodes: bool
) -> None:
    try:
        await archive_directory(connection, pool)
    except RefusedError as error:
        if not has_new_nodes:
            raise
        raise RefusedError(
            error.code,
            f"the pool has the new storage nodes, but {pool.path} is not archived yet "
            f"({error.refusal.message}); start them, and repeat `hearthline pool apply`",
        ) from error


async def apply_assignments(
    connection: PoolClients, pool: PoolDirectory, assignments: Sequence[str]
) -> list[Change]:
    """Apply the NAME=VALUE `assignments` to the pool and to pool.toml, and return the changes."""
    previous = await connection.coordinator.get_parameters()
    parameters = override_parameters(previous, assignments)
    check_parameters(pool.config_path, assignments)
    await _log_parameters(connection, previous, parameters)
    if parameters == previous:
        await connection.wait_for_archive()
    write_parameters(pool.config_path, assignments)
    return list_parameter_changes(previous, parameters)


def check_new_parameters(previous: Parameters, parameters: Parameters) -> None:
    """Raise if a value that differs from `previous` cannot work."""
    if parameters.payout_address_pattern != previous.payout_address_pattern:
        compile_address_pattern(parameters.payout_address_pattern)
    reward, budget = parameters.round_reward, parameters.total_budget
    if reward != previous.round_reward and 0 < budget < reward:
        raise HearthlineError(
            f"round_reward ({format_amount(reward, parameters.reward_unit)}) exceeds total_budget "
            f"({budget:,}); lower it, or raise both"
        )


async def _log_parameters(
    connection: PoolClients, previous: Parameters, parameters: Parameters
) -> None:
    """Replace `previous` by `parameters` from the next round on."""
    check_new_parameters(previous, parameters)
    if parameters != previous:
        await connection.append_entry(entries.SetParameters(parameters, previous=previous))


def list_parameter_changes(previous: Parameters, parameters: Parameters) -> list[Change]:
    """Return how `parameters` differ from `previous`."""
    return list(list_changes("parameters", *msgspec.to_builtins([previous, parameters])))


async def apply_storage_nodes(
    connection: PoolClients, nodes: Sequence[StorageNode]
) -> list[Change]:
    """Make `nodes` the pool's storage nodes, and return how they differed."""
    changes, storage_entries = await _plan_storage_nodes(connection, nodes)
    for entry in storage_entries:
        await connection.append_entry(entry)
    return changes


async def write_token_versions(connection: PoolClients, pool: PoolDirectory) -> None:
    """Copy the pool's token versions to pool.toml, from which the nodes' tokens derive."""
    written = {node.name: node.token_version for node in read_config(pool.config_path).storage}
    for node in (await connection.coordinator.get_pool()).storage_nodes:
        if written.get(node.name, node.token_version) < node.token_version:
            write_token_version(pool.config_path, node.name, node.token_version)


async def _plan_storage_nodes(
    connection: PoolClients, nodes: Sequence[StorageNode]
) -> tuple[list[Change], list[entries.SetStorageNodes]]:
    """Return how `nodes` differ from those in `connection.info`, and the entry to log, if any.

    No pool.toml can restore a revoked token: a token version never falls, and an added node gets
    one that no removed node of its name has had.
    """
    coordinator, storage = connection.coordinator, connection.storage
    await storage.follow_status(status := await coordinator.get_status(), coordinator)
    urls = {node.name: node.url for node in nodes}
    changes = list(list_changes("storage", storage.urls, urls))
    old_nodes = connection.info.storage_nodes
    if len({node.host for node in nodes}) == 1:  # on the only host, each node counts as a host
        nodes = [msgspec.structs.replace(node, host=msgspec.UNSET) for node in nodes]
    for field_name in ("host", "site"):
        values = (
            {node.name: getattr(node, field_name) or None for node in version}
            for version in (old_nodes, nodes)
        )
        changes += list_changes(field_name, *values)
    old = {node.name: node.token_version for node in old_nodes}
    requested = {node.name: node.token_version for node in nodes}
    versions = {
        node.name: max(
            node.token_version, old.get(get_configured_name(node), status.storage_version)
        )
        for node in nodes
    }
    nodes = [msgspec.structs.replace(node, token_version=versions[node.name]) for node in nodes]
    changes += list_changes("token_version", requested | old, old | versions)
    if removed_names := storage.urls.keys() - urls.keys():
        await _check_removal(
            storage, await _fetch_replica_count(connection), old_nodes, removed_names
        )
    return changes, [entries.SetStorageNodes(tuple(nodes), previous=old_nodes)] if changes else []


def list_changes(name: str, old: Any, new: Any) -> Iterator[Change]:
    """Yield the differences between the nested dictionaries `old` and `new`."""
    if isinstance(old, dict):
        for key in old | new:
            yield from list_changes(f"{name}.{key}", old.get(key), new.get(key))
    elif old != new:
        yield Change(name, old, new)


async def _fetch_replica_count(connection: PoolClients) -> int:
    """Return the `replica_count` that storage nodes apply. A higher one needs a round first."""
    coordinator = connection.coordinator
    count = (await coordinator.get_parameters()).replica_count
    if number := (await coordinator.get_status()).round_number:
        count = min(count, (await coordinator.get_opening(number)).parameters.replica_count)
    return count


async def _check_removal(
    storage: StorageClient,
    replica_count: int,
    nodes: Sequence[StorageNode],
    removed_names: set[str],
) -> None:
    """Raise if running nodes among `removed_names` may hold the only copies of a blob."""
    reports = await fetch_storage_reports(storage, storage.urls)
    # A node with a full or failing disk is unhealthy, but it runs and serves reads.
    unhealthy_names = removed_names - reports.keys()
    reports |= await fetch_storage_reports(storage, unhealthy_names, HEALTH_DETAILS_PATH)
    if removed_names.isdisjoint(reports):
        return
    hosts = {node.name: node.host or node.name for node in nodes}
    quorum = compute_write_quorum(replica_count, len(set(hosts.values())))
    if len({hosts.get(name, name) for name in removed_names}) >= quorum:
        raise HearthlineError(
            f"removing {', '.join(sorted(removed_names))} could lose a blob that has only {quorum} "
            "acknowledged copies; add the new nodes first, then remove one node at a time. "
            "A raised replica_count applies once a round has opened"
        )
    problems = [
        f"{name} is not healthy" for name in storage.urls.keys() - removed_names - reports.keys()
    ]
    for name, report in reports.items():
        if report.pending_repair_count:
            problems.append(
                f"{name} has pending repairs"
                if report.is_connected
                else f"{name} is not connected, so its repairs may not end (if its token is "
                "revoked, install the new one, or stop the node and remove it)"
            )
    if problems:
        raise RefusedError(
            ErrorCode.UNAVAILABLE,
            f"{', '.join(sorted(problems))}; a running node can be removed only when the other "
            "nodes have their copies",
        )


async def fetch_seen_round(storage: StorageClient) -> int:
    """Return the highest round that a running storage node of any release has seen."""
    # Without a coordinator, every node is unhealthy. Earlier releases have only `/healthz`.
    reports = await fetch_storage_reports(storage, storage.urls, HEALTH_DETAILS_PATH)
    reports |= await fetch_storage_reports(storage, storage.urls.keys() - reports.keys())
    numbers = (max(item.round_number, item.highest_round_number) for item in reports.values())
    return max(numbers, default=0)


async def fetch_storage_reports(
    storage: StorageClient, names: Iterable[str], path: str = "/healthz"
) -> dict[str, StorageReport]:
    """Return the health of each of the storage nodes `names` that answers."""
    reports = {}

    async def fetch_report(name: str) -> None:
        with suppress(*REQUEST_ERRORS):
            async with asyncio.timeout(REQUEST_TIMEOUT_S):
                reports[name] = await storage.send_request(name, "GET", path, StorageReport)

    await asyncio.gather(*map(fetch_report, names))
    return reports
