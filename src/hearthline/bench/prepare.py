"""Writes a run directory: a new pool, and the plan that places it on machines."""

import pkgutil
import secrets
from collections.abc import Callable, Sequence
from pathlib import Path

import msgspec

from hearthline.bench.addresses import build_config
from hearthline.bench.plan import PLAN_FILE, REFERENCE_COUNT, RunPlan, assign_machines
from hearthline.bench.scenario import LEADER, Scenario
from hearthline.bench.tampering import TAMPERINGS
from hearthline.bench.workers.behavior import load_behavior
from hearthline.model.kernels import set_thread_count
from hearthline.model.presets import PRESETS, ModelOptions
from hearthline.operations.init import create_pool
from hearthline.pool.config import (
    PoolConfig,
)
from hearthline.pool.directory import PoolDirectory
from hearthline.pool.files import fill_empty_directory, write_atomically
from hearthline.protocol.errors import HearthlineError
from hearthline.protocol.scoring.rules import (
    compute_gradient_batch_count,
    compute_newcomer_capacity,
)


def prepare_run(
    run_directory: Path,
    scenario: Scenario,
    hosts: Sequence[str],
    report_message: Callable[[str], None],
) -> RunPlan:
    """Fill `run_directory`. Without `hosts`, the run has one machine, on free loopback ports."""
    machines = assign_machines(scenario, hosts or ["127.0.0.1"])
    plan = RunPlan(run_id=secrets.token_hex(8), scenario=scenario, machines=machines)
    _check_behaviors(scenario)
    parameters = scenario.build_parameters()
    set_thread_count(1)  # as validators run, so that the measured evaluation time is theirs
    with fill_empty_directory(run_directory):
        config = build_host_config(plan, run_directory, has_free_ports=not hosts)
        _check_fault_targets(plan, config)
        pool = create_pool(
            run_directory / "pool",
            model=scenario.model,
            data=[Path(path) for path in scenario.data],
            config=msgspec.structs.replace(config, parameters=parameters),
            reference_keys=plan.derive_reference_keys(),
            # The operator token derives from the secret, so a reachable pool gets a random one.
            secret=None if hosts else bytes(plan.derive_key("pool-secret")),
            evaluation_time_ms=scenario.parameters.get("evaluation_time_ms"),
            model_options=_build_model_options(scenario),
            fixed_parameters=[
                "quorum_size",
                *scenario.parameters,
                *scenario.parameters.get("scoring", ()),
            ],
            report_progress=report_message,
        )
        _check_pool_limits(scenario, pool, report_message)
        write_atomically(run_directory / PLAN_FILE, msgspec.json.encode(plan))
    return plan


def _check_pool_limits(
    scenario: Scenario, pool: PoolDirectory, report_message: Callable[[str], None]
) -> None:
    arguments = (pool.genesis.model, pool.config.parameters, scenario.validators)
    batches_per_round = compute_gradient_batch_count(*arguments) + 1
    max_rounds = pool.genesis.data.held_out_batch_count // batches_per_round
    if scenario.rounds > max_rounds:
        raise HearthlineError(
            f"rounds is {scenario.rounds}, but the held-out data serves {max_rounds}"
        )
    unvetted_count = scenario.attacker_count if scenario.vetted else scenario.workers
    if (capacity := compute_newcomer_capacity(*arguments)) < unvetted_count:
        report_message(
            f"{scenario.validators} validators admit {capacity} unvetted keys per round; "
            "the others will be refused with pool_full"
        )


def _build_model_options(scenario: Scenario) -> ModelOptions:
    fields = msgspec.structs.asdict(PRESETS.get(scenario.model, ModelOptions()))
    # A pool's own default fills the commit window, which a load generator shares among its keys.
    fields["shard_sequence_count"] = scenario.build_parameters().training.shard_sequence_count
    if unknown := scenario.init.keys() - fields.keys():
        raise HearthlineError(f"init has the key {min(unknown)!r}, expected {', '.join(fields)}")
    try:
        return msgspec.convert(fields | scenario.init, ModelOptions)
    except msgspec.ValidationError as error:
        raise HearthlineError(f"init: {error}") from error


def build_host_config(plan: RunPlan, run_directory: Path, has_free_ports: bool) -> PoolConfig:
    """Return the addresses of the servers of `plan`, and write their certificates."""
    machines, scenario = plan.machines, plan.scenario
    coordinators = sorted((i, share.host) for share in machines for i in share.coordinators)
    storage_nodes = sorted(
        (i, share.host, share.site) for share in machines for i in share.storage_nodes
    )
    return build_config(
        [host for _, host in coordinators],
        [(host, site) for _, host, site in storage_nodes],
        None if has_free_ports else scenario.placement.base_port,
        run_directory if scenario.tls else None,
    )


def _check_behaviors(scenario: Scenario) -> None:
    """Fail now, rather than on every machine."""
    for name in scenario.attacker_mix.keys() - TAMPERINGS.keys():
        load_behavior(name)
    coalition = scenario.coalition
    try:
        build_round_class = pkgutil.resolve_name(coalition.factory)
    except (ImportError, AttributeError, ValueError) as error:
        raise HearthlineError(f"cannot load factory {coalition.factory!r}: {error}") from error
    build_round_class(coalition.strategy, frozenset(), frozenset(), scenario.seed)


def _check_fault_targets(plan: RunPlan, config: PoolConfig) -> None:
    scenario = plan.scenario
    if scenario.crash_storage_nodes > len(config.storage):
        raise HearthlineError(
            f"crash_storage_nodes ({scenario.crash_storage_nodes}) exceeds "
            f"storage_nodes ({len(config.storage)})"
        )
    has_restarts = any(fault.action == "rolling_restart" for fault in scenario.faults)
    if (scenario.needs_virtual_hosts or has_restarts) and len(plan.machines) > 1:
        raise HearthlineError(
            "sites, rolling_restart and network, power, disk and clock faults need a run on one "
            "machine"
        )
    names = {LEADER, *(f"{LEADER}+{rank}" for rank in range(scenario.coordinators))}
    names |= {node.name for node in config.coordinators} | {node.name for node in config.storage}
    names |= {f"reference-{index}" for index in range(REFERENCE_COUNT)}
    for fault in scenario.faults:
        indexes = range(scenario.validators)
        validators = {plan.get_validator_name(index, fault.round_number) for index in indexes}
        if fault.target not in names | validators:
            raise HearthlineError(
                f"fault target {fault.target!r} is not a node of the run; expected a name such as "
                "leader, leader+1, coordinator-0, storage-0, validator-0 or reference-0"
            )
