"""`hearthline plan`."""

import functools
import math
from typing import TYPE_CHECKING, Annotated

import typer
from msgspec.structs import replace
from rich.filesize import decimal

from hearthline.cli.options import JsonOption
from hearthline.cli.output import print_fields, print_json, print_note, print_table
from hearthline.protocol.amounts import format_amount
from hearthline.protocol.errors import HearthlineError

if TYPE_CHECKING:
    from hearthline.operations.plan import Plan
    from hearthline.protocol.parameters import Parameters


def plan_deployment(
    workers: Annotated[int, typer.Option(min=1, max=10**6, help="Updates per round.")] = 20_000,
    validators: Annotated[int, typer.Option(min=1, max=100_000, help="Staked validators.")] = 400,
    update_mb: Annotated[float, typer.Option(min=0.001, max=1e6, help="Update size in MB.")] = 40,
    hostile: Annotated[float, typer.Option(min=0, max=1, help="Share of colluders.")] = 0.15,
    silent: Annotated[float, typer.Option(min=0, max=1, help="Share of silent validators.")] = 0.05,
    storage_nodes: Annotated[
        int | None, typer.Option(min=1, help="Storage machines.  [default: as needed]")
    ] = None,
    sites: Annotated[int, typer.Option(min=1, help="Data centers that share each role.")] = 3,
    site_validators: Annotated[
        list[int] | None,
        typer.Option(
            min=0,
            max=100_000,
            help="Validators in a site; repeat it for further sites.  [default: even]",
        ),
    ] = None,
    committee_size: Annotated[
        int | None, typer.Option(min=4, max=64, help="Minimum seats per leaf.")
    ] = None,
    evaluation_s: Annotated[
        float, typer.Option(min=0.001, max=1e6, help="Seconds per evaluation.")
    ] = 2,
    validator_mbit: Annotated[int, typer.Option(min=1, help="Mbit/s per validator.")] = 10_000,
    storage_mbit: Annotated[int, typer.Option(min=1, help="Mbit/s per machine.")] = 25_000,
    storage_cores: Annotated[int, typer.Option(min=1, help="Cores per machine.")] = 16,
    storage_disk_mb_s: Annotated[
        int, typer.Option(min=1, help="MB/s that a machine's disks write and sync.")
    ] = 1000,
    storage_disk_tb: Annotated[
        float | None, typer.Option(min=0.001, max=1e6, help="TB per machine.  [default: as needed]")
    ] = None,
    validator_cores: Annotated[int, typer.Option(min=1, help="Cores per validator.")] = 8,
    model_billions: Annotated[
        float, typer.Option(min=0, max=1e4, help="Parameters of the base model, in billions.")
    ] = 1.3,
    sequence_length: Annotated[int, typer.Option(min=2, help="Tokens per sequence.")] = 128,
    batch_sequence_count: Annotated[
        int, typer.Option(min=1, help="Sequences per held-out batch.")
    ] = 64,
    assignments: Annotated[
        list[str] | None,
        typer.Option("--set", metavar="NAME=VALUE", help="Such as shard_sequence_count=1024."),
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Size a deployment: machines, round length, risk and pay.

    Exits with 1 if the given hardware cannot carry the load.
    """
    from hearthline.operations.pay_defaults import count_expected_workers, fit_pay_defaults
    from hearthline.operations.plan import compute_plan, estimate_shard_size
    from hearthline.operations.plan_loads import Deployment
    from hearthline.pool.config_editing import list_assigned_names, override_parameters
    from hearthline.protocol.committees.sizes import fit_committee_size
    from hearthline.protocol.parameters import Parameters

    defaults = Parameters()
    parameters = Parameters(
        committee_size=committee_size or defaults.committee_size,
        quorum_size=min(defaults.quorum_size, validators // 2 + 1),  # as `init` sets it
        max_workers=max(workers, defaults.max_workers),
        evaluation_time_ms=round(evaluation_s * 1000),
        validator_bytes_per_s=validator_mbit * 125_000,
        storage_bytes_per_s=storage_mbit * 125_000,
    )
    deployment = Deployment(
        worker_count=workers,
        validator_count=validators,
        update_size=round(update_mb * 1e6),
        storage_count=storage_nodes,
        site_count=sites,
        validator_site_counts=tuple(site_validators or ()),
        storage_core_count=storage_cores,
        storage_disk_bytes_per_s=storage_disk_mb_s * 10**6,
        storage_disk_size=round(storage_disk_tb * 1e12) if storage_disk_tb else None,
        validator_core_count=validator_cores,
        model_parameter_count=round(model_billions * 1e9),
        hostile_share=hostile,
        unresponsive_share=silent,
        sequence_length=sequence_length,
        batch_sequence_count=batch_sequence_count,
    )
    parameters = fit_committee_size(override_parameters(parameters, assignments or []), validators)
    fixed_names = list_assigned_names(assignments or [])
    if "shard_sequence_count" not in fixed_names:
        shard_size = estimate_shard_size(deployment.spec, parameters, validators, fixed_names)
        parameters = override_parameters(parameters, [f"shard_sequence_count={shard_size}"])
    parameters = fit_pay_defaults(deployment.spec, parameters, validators, fixed_names)
    plan = compute_plan(replace(deployment, parameters=parameters))
    if as_json:
        print_json(plan)
    else:
        _print_machines(plan)
        expected_count = count_expected_workers(parameters, validators, fixed_names)
        _print_details(plan, parameters, expected_count)
        for warning in plan.warnings:
            print_note(f"warning: {warning}")
    if plan.exceeded_limits:
        lines = ["this deployment cannot carry the load:", *plan.exceeded_limits]
        raise HearthlineError("\n- ".join(lines))


def _print_machines(plan: "Plan") -> None:
    rows = [
        (
            name,
            role.machine_count,
            math.ceil(role.peak_core_count),
            decimal(role.memory_bytes),
            decimal(role.disk_bytes),
            decimal(role.disk_bytes_per_day) if role.disk_bytes_per_day else None,
            math.ceil(role.peak_bytes_per_s / 125e3),
        )
        for name, role in plan.roles.items()
    ]
    columns = ("Role", "Machines", "Cores", "Memory", "Disk", "+ per day", "Mbit/s")
    print_table(columns, rows, "Peak load of each machine, without spares")


def _describe_speed(core_count: float) -> str:
    return f"{math.ceil(core_count):,} CPU core(s), or an accelerator that is as fast"


def _describe_certification(plan: "Plan", parameters: "Parameters") -> dict[str, str]:
    if (certification := plan.certification) is None:
        return {
            "False weight": (
                "unbounded: open training has no certification, so an update that passes the "
                "statistical tests is merged, also with a backdoor"
            )
        }
    return {
        "False weight": (
            f"up to {certification.max_false_weight_share:.2%} in the long run for the best known "
            "attack, with 30% of the keys, and 15% colluding and 5% silent validators; none for "
            "keys that always cheat"
        ),
        "Sample": (
            f"{certification.sample_count:,} updates with {certification.auditors_per_sample} "
            f"auditors each; up to {certification.covered_worker_count:,} workers, every update is "
            f"replayed instead. A failed sample costs {parameters.fallback_rounds} rounds that "
            "merge only replayed updates"
        ),
        "Replays beside the workers": (
            f"{certification.replays_per_validator:,} per validator, "
            f"{certification.replay_s_per_validator:,.0f} s of the commit window"
        ),
        "Vetting all workers": (
            f"at least {_format_rounds(plan, certification.vetting_rounds)}; until then, a key is "
            "paid but has no weight. `pool vet-workers` vets the keys that you trust"
        ),
    }


def _format_rounds(plan: "Plan", count: int) -> str:
    return f"{count:,} round(s), {count * plan.round_s / 3600:,.1f} hours"


def _print_details(plan: "Plan", parameters: "Parameters", expected_worker_count: int) -> None:
    from hearthline.operations.plan_loads import SECONDS_PER_DAY

    format_rounds = functools.partial(_format_rounds, plan)
    counts = sorted(plan.storage_node_counts_by_limit.items(), key=lambda item: -item[1])
    rounds_per_day = SECONDS_PER_DAY / plan.round_s
    has_slow_link = plan.peak_bytes_per_s_per_validator > parameters.validator_bytes_per_s
    print_fields(
        {
            "Round": (
                f"{plan.round_s:,.0f} s, of which {plan.finalization_s:,.0f} s follow the reveal "
                f"deadline; {rounds_per_day:,.0f} per day"
            ),
            "Accuracy": (
                "in large runs, the first client waited up to 1.5 times as long as this predicts; "
                "loads were off by up to a factor of 4"
            ),
            "Capacity": (
                f"{plan.capacity:,} workers, of which {plan.newcomer_capacity:,} per round may be "
                "newcomers that are not vetted"
            ),
            **_describe_certification(plan, parameters),
            "Storage nodes needed": ", ".join(f"{count:,} for {name}" for name, count in counts),
            "Storage processes": f"{plan.processes_per_storage_node} per machine",
            "Synced disk writes": (
                f"{decimal(plan.peak_disk_bytes_per_s_per_storage_node)}/s per machine at the peak"
            ),
            "Stored updates": f"{decimal(plan.stored_bytes_per_day)} per day, with all copies",
            "Retention": (
                f"at most {decimal(plan.retained_bytes)}"
                if plan.retained_bytes
                else f"forever, {decimal(30 * plan.stored_bytes_per_day)} after 30 days; "
                "limit it with --set retention_rounds=N"
            ),
            "Validator work": (
                f"{plan.busy_s_per_validator:,.0f} s, "
                f"{plan.busy_s_per_validator / plan.round_s:.0%} of a round: "
                f"{plan.evaluations_per_validator:.1f} evaluations, with audits of "
                f"{plan.shard_sequence_count:,}-sequence shards"
            ),
            "Worker training": (
                f"{plan.shard_sequence_count:,} sequences per round: "
                f"{_describe_speed(plan.roles['worker'].peak_core_count)}. "
                "A slower worker trains and earns part of a shard"
            ),
            "Validator model passes": (
                f"one evaluation in {parameters.evaluation_time_ms / 1000:g} s: "
                f"{_describe_speed(plan.validator_model_core_count)}. "
                "The table counts that device as one core"
            ),
            "Validator download": (
                f"{decimal(plan.bytes_per_validator)} per round, for sums and "
                f"{plan.updates_per_validator:,} "
                + ("previews" if plan.has_previews else "whole updates")
                + ("; its link lengthens the round" if has_slow_link else "")
            ),
            "Evidence": f"{plan.tokens_per_update:,} tokens through each update",
            "Held-out data": f"{plan.held_out_batch_count} batches per round",
            "Leaf tasks": plan.leaf_count,
            "Probability of a wrong score": (
                f"{plan.wrong_score_probability_per_task:.2g} per task, "
                f"{plan.wrong_score_probability_per_round:.2g} per round"
            ),
            "Pay per worker": (
                f"{format_amount(plan.reward_per_worker, parameters.reward_unit)} per round, "
                f"of round_reward {parameters.round_reward:,}"
            ),
            "Pay per validator": (
                f"up to {format_amount(plan.max_reward_per_validator, parameters.reward_unit)} "
                f"per round, with validator_percent {plan.validator_percent}, which `init` fits to "
                f"{expected_worker_count:,} workers, or to --set max_workers=N"
            ),
            "A newcomer's pay vests": f"after about {format_rounds(plan.newcomer_vesting_rounds)}",
            "Later pay vests": f"about every {format_rounds(plan.vesting_interval_rounds)}",
            "If all workers start at once": (
                f"the last waits at least {format_rounds(plan.launch_vesting_rounds)}"
            ),
        }
    )
