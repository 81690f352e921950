"""`hearthline demo`: a small benchmark scenario with live progress and closing tables."""

import sys
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from hearthline.cli.options import JsonOption
from hearthline.cli.output import ExitCode, print_json, print_table
from hearthline.cli.progress import open_progress_line
from hearthline.cli.status import describe_progress

if TYPE_CHECKING:
    from hearthline.bench.load_report import Report
    from hearthline.bench.machine import RunProgress

HONEST_COUNT = 2  # beside the pool's three reference workers
ATTACKERS = ("noise", "sign-flip", "replay-disguised", "backdoor", "stolen-commitment")
VALIDATOR_COUNT = 3
UNFINISHED_REPLAY_NOTE = (
    "This machine did not finish every replay in its round. Such rewards stay pending until a "
    "later replay, and an attacker's never vest."
)
# Ten workers and three validators share as few as two cores.
_STAND_IN_OPTIONS = {"shard_sequence_count": 8, "batch_sequence_count": 16}
_PARAMETERS = {
    "round_reward": 1_000_000,
    "full_reward_worker_count": 10,
    "scoring": {"gradient_batch_count": 2, "evaluation_budget": 12},
}


def run_demo(
    rounds: Annotated[int, typer.Option(min=1, max=30, help="Rounds to run.")] = 3,
    model: Annotated[str, typer.Option(help="stand-in, or the faster tiny.")] = "stand-in",
    seed: Annotated[int, typer.Option(min=0, help="Seed of keys, data split and attacks.")] = 0,
    work_directory: Annotated[
        Path | None, typer.Option(help="Keep the pool and its logs in this new directory.")
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Run a whole pool with attackers on this machine."""
    typer.echo(
        f"Fine-tuning the {model} model with 1 coordinator, 3 storage nodes, {VALIDATOR_COUNT} "
        f"validators (1 colludes),\n3 reference workers, {HONEST_COUNT} other honest workers and "
        f"{len(ATTACKERS)} attackers. Ctrl-C stops every process.",
        err=True,
    )
    from hearthline.bench.runner import run_benchmark
    from hearthline.bench.scenario import CoalitionOptions, PlacementOptions, Scenario

    worker_count = HONEST_COUNT + len(ATTACKERS)
    scenario = Scenario(
        workers=worker_count,
        attackers=len(ATTACKERS) / worker_count,
        attacker_mix=dict.fromkeys(ATTACKERS, 1.0),
        validators=VALIDATOR_COUNT,
        colluding=1 / VALIDATOR_COUNT,
        coalition=CoalitionOptions(strategy="lie_always"),
        storage_nodes=3,
        rounds=rounds,
        model=model,
        seed=seed,
        init=_STAND_IN_OPTIONS if model == "stand-in" else {},
        parameters=_PARAMETERS,
        scoring="bounded",
        in_round_audits=True,
        reveal_window_s=6.0,
        audit_fraction=0.0,
        placement=PlacementOptions(generators_per_machine=2),
    )
    with open_progress_line(stderr=True) as show_progress:

        def report_progress(progress: "RunProgress") -> None:
            message, status, header = progress
            if header is not None:
                print(message, file=sys.stderr)
            elif status is None:
                show_progress(message, message)
            elif status.round_number == 0:
                show_progress("start", "Starting the nodes; validators run their self-test")
            elif status.phase != "final":
                show_progress((status.round_number, status.phase), describe_progress(status))
            elif status.round_number == rounds:
                show_progress("verify", "Recomputing every round from its public record")

        report = run_benchmark(scenario, report_progress, work_directory)
    (print_json if as_json else _print_report)(report)
    if report["violations"]:
        raise typer.Exit(ExitCode.CHECK_FAILED)


def _print_report(report: "Report") -> None:
    typer.echo()
    _print_rounds(report["rounds"])
    _print_workers(report["rounds"])
    _print_validators(report["rounds"])
    for kind in ("warning", "violation"):
        for message in report[f"{kind}s"]:
            typer.echo(f"{kind}: {message}")
    if not report["violations"]:
        typer.echo("Every round was recomputed from its public record, and no check failed.")


def _print_rounds(rounds: "list[Report]") -> None:
    columns = {
        "Round": "round_number",
        "Loss at start": "evaluation_loss",
        "Drop on fresh batch": "held_out_loss_drop",
        "Merged": "accepted_count",
        "Juries": "jury_count",
    }
    rows = [
        [*(summary[field] for field in columns.values()), f"{summary['deadline_to_final_s']:.1f} s"]
        for summary in rounds
    ]
    print_table([*columns, "Final in"], rows, "Held-out loss by round, in nats per token")


def _print_workers(rounds: "list[Report]") -> None:
    rows = []
    for kind in ("reference", "honest", *ATTACKERS):
        groups = [summary["behaviors"][kind] for summary in rounds if kind in summary["behaviors"]]
        totals = [
            sum(group[name] for group in groups)
            for name in ("count", "weighted_count", "reward", "vested")
        ]
        causes = {cause for group in groups for cause in group["refusals"] or group["zero_reasons"]}
        rows.append([kind, *totals, ", ".join(sorted(causes)) or None])
    columns = ["Worker", "Sent", "Merged", "Reward", "Vested", "Zero reason"]
    print_table(columns, rows, "Reward by kind of worker")
    if any(kind in ATTACKERS and reward for kind, _, _, reward, *_ in rows):
        typer.echo(UNFINISHED_REPLAY_NOTE)


def _print_validators(rounds: "list[Report]") -> None:
    rows = []
    for kind in ("honest", "colluding"):
        groups = [summary["validators"][kind] for summary in rounds]
        counts = [sum(group[name] for group in groups) for name in ("count", "convicted_count")]
        amounts = [
            round(sum(group[name] * group["count"] for group in groups))
            for name in ("mean_reward", "mean_slashed")
        ]
        rows.append([kind, *counts, *amounts])
    columns = ["Validator", "Rounds served", "Convicted", "Reward", "Stake slashed"]
    print_table(columns, rows, "Reward by kind of validator")
