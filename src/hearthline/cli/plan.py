"""`hearthline plan`."""

from typing import Annotated

import typer

from hearthline.cli.options import JsonOption
from hearthline.cli.output import print_fields, print_json


def plan_deployment(
    workers: Annotated[int, typer.Option(min=1, help="Updates per round.")] = 20_000,
    validators: Annotated[int, typer.Option(min=1, max=100_000, help="Staked validators.")] = 400,
    update_mb: Annotated[float, typer.Option(min=0.001, max=1e6, help="Update size in MB.")] = 40,
    hostile: Annotated[float, typer.Option(min=0, max=1, help="Share of colluders.")] = 0.15,
    silent: Annotated[float, typer.Option(min=0, max=1, help="Share of silent validators.")] = 0.05,
    storage_nodes: Annotated[int, typer.Option(min=1, help="Storage nodes.")] = 100,
    committee_size: Annotated[
        int | None, typer.Option(min=4, max=64, help="Seats per leaf, if not the default.")
    ] = None,
    evaluation_s: Annotated[
        float, typer.Option(min=0.001, max=1e6, help="Seconds per evaluation.")
    ] = 2,
    validator_mbit: Annotated[int, typer.Option(min=1, help="Mbit/s per validator.")] = 10_000,
    storage_mbit: Annotated[int, typer.Option(min=1, help="Mbit/s per storage node.")] = 25_000,
    as_json: JsonOption = False,
) -> None:
    """Size a deployment: failure probabilities, load per node and time to finality."""
    from hearthline.operations.plan import Deployment, compute_plan
    from hearthline.protocol.parameters import Parameters

    plan = compute_plan(
        Deployment(
            worker_count=workers,
            validator_count=validators,
            storage_count=storage_nodes,
            update_size=round(update_mb * 1e6),
            hostile_share=hostile,
            silent_share=silent,
            storage_bytes_per_s=storage_mbit * 125_000,
            parameters=Parameters(
                committee_size=committee_size or Parameters().committee_size,
                evaluation_time_ms=round(evaluation_s * 1000),
                validator_bytes_per_s=validator_mbit * 125_000,
            ),
        )
    )
    if as_json:
        print_json(plan)
        return
    print_fields(
        {
            "Leaf tasks": plan.leaf_count,
            "Probability of a wrong score": (
                f"{plan.wrong_score_probability_per_task:.2g} per task, "
                f"{plan.wrong_score_probability_per_round:.2g} per round"
            ),
            "Validator work": (
                f"{plan.evaluations_per_validator:.1f} evaluations for "
                f"{plan.updates_per_validator:,} updates"
            ),
            "Evidence": f"{plan.tokens_per_update:,} tokens through each update",
            "Validator download": (
                f"{plan.bytes_per_validator / 1e9:,.2f} GB per round, "
                f"{plan.peak_bytes_per_s_per_validator / 125e3:,.0f} Mbit/s at the peak"
            ),
            "Storage node upload": (
                f"{plan.peak_bytes_per_s_per_storage_node / 125e3:,.0f} Mbit/s at the peak"
            ),
            "Stored updates": (
                f"{plan.stored_bytes_per_storage_node / 1e9:,.2f} GB per node and round, "
                f"{plan.stored_bytes_per_day / 1e12:,.2f} TB per day in all"
            ),
            "Reveal deadline to a client": f"about {plan.deadline_to_final_s:.1f} s",
        }
    )
