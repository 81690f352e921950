"""`hearthline plan`."""

from typing import Annotated

import typer

from hearthline.cli.options import JsonOption
from hearthline.cli.output import print_fields, print_json


def plan_deployment(
    workers: Annotated[int, typer.Option(min=1, max=10**6, help="Updates per round.")] = 20_000,
    validators: Annotated[int, typer.Option(min=1, max=100_000, help="Staked validators.")] = 400,
    update_mb: Annotated[float, typer.Option(min=0.001, max=1e6, help="Update size in MB.")] = 40,
    hostile: Annotated[float, typer.Option(min=0, max=1, help="Share of colluders.")] = 0.15,
    silent: Annotated[float, typer.Option(min=0, max=1, help="Share of silent validators.")] = 0.05,
    storage_nodes: Annotated[
        int | None, typer.Option(min=1, help="Storage nodes.  [default: as needed]")
    ] = None,
    committee_size: Annotated[
        int | None, typer.Option(min=4, max=64, help="Seats per leaf, if not the default.")
    ] = None,
    evaluation_s: Annotated[
        float, typer.Option(min=0.001, max=1e6, help="Seconds per evaluation.")
    ] = 2,
    validator_mbit: Annotated[int, typer.Option(min=1, help="Mbit/s per validator.")] = 10_000,
    storage_mbit: Annotated[int, typer.Option(min=1, help="Mbit/s per storage node.")] = 25_000,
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
    """Size a deployment: capacity, risk, load per node and the wait for pay."""
    from hearthline.operations.pay_defaults import fit_replay_count
    from hearthline.operations.plan import Deployment, compute_plan, estimate_shard_size
    from hearthline.pool.config_editing import override_parameters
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
    shard_size = estimate_shard_size(
        override_parameters(parameters, assignments or []), batch_sequence_count
    )
    assignments = [f"shard_sequence_count={shard_size}", *(assignments or [])]
    chosen = override_parameters(parameters, assignments)
    parameters = fit_replay_count(chosen, batch_sequence_count, chosen.evaluation_time_ms)
    plan = compute_plan(
        Deployment(
            worker_count=workers,
            validator_count=validators,
            storage_count=storage_nodes,
            update_size=round(update_mb * 1e6),
            hostile_share=hostile,
            unresponsive_share=silent,
            sequence_length=sequence_length,
            batch_sequence_count=batch_sequence_count,
            parameters=override_parameters(parameters, assignments),
        )
    )
    if as_json:
        print_json(plan)
        return
    print_fields(
        {
            "Capacity": f"{plan.capacity:,} workers",
            "Leaf tasks": plan.leaf_count,
            "Probability of a wrong score": (
                f"{plan.wrong_score_probability_per_task:.2g} per task, "
                f"{plan.wrong_score_probability_per_round:.2g} per round"
            ),
            "Validator work": (
                f"{plan.evaluations_per_validator:.1f} evaluations for "
                f"{plan.updates_per_validator:,} updates and audits of "
                f"{plan.shard_sequence_count:,}-sequence shards"
            ),
            "Evidence": f"{plan.tokens_per_update:,} tokens through each update",
            "Held-out data": f"{plan.held_out_batch_count} batches per round",
            "First pay vests": (
                f"after about {plan.newcomer_vesting_rounds:,} rounds for a newcomer; if all start "
                f"at once, the last waits at least {plan.launch_vesting_rounds:,}"
            ),
            "Validator download": (
                f"{plan.bytes_per_validator / 1e9:,.2f} GB per round, "
                f"{plan.peak_bytes_per_s_per_validator / 125e3:,.0f} Mbit/s at the peak"
            ),
            "Storage nodes needed": plan.required_storage_node_count,
            "Storage node link": (
                f"{plan.peak_bytes_per_s_per_storage_node / 125e3:,.0f} Mbit/s at the peak"
            ),
            "Stored updates": (
                f"{plan.stored_bytes_per_storage_node / 1e9:,.2f} GB per node and round, "
                f"{plan.stored_bytes_per_day / 1e12:,.2f} TB per day in all"
            ),
        }
    )
