"""`hearthline bench`: real processes under load and faults, with the history checked."""

import re
import time
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any

import msgspec
import typer
from typer import Argument, Option

from hearthline.cli.options import JsonOption
from hearthline.cli.output import ExitCode, print_json, print_table

if TYPE_CHECKING:
    from hearthline.bench.machine import RunProgress

app = typer.Typer(rich_markup_mode=None)

RunArgument = Annotated[Path, Argument(metavar="RUN", help="The run directory.")]
ReportOption = Annotated[Path | None, Option(metavar="FILE", help="Write the JSON report here.")]
_OUTPUT_OPTIONS = ("scenario", "report", "work_directory", "is_json")
_ROUND_COLUMNS = {
    "Round": "round_number",
    "Deadline to final (s)": "deadline_to_final_s",
    "Reveal p99 (s)": "reveal_ack_p99_s",
    "Evaluations": "max_evaluations_per_validator",
    "Paid": "paid_count",
    "Merged": "accepted_count",
    "Juries": "jury_count",
    "Loss drop": "held_out_loss_drop",
}


@app.callback(invoke_without_command=True)
def run_bench(
    context: typer.Context,
    scenario: Annotated[
        Path | None, Option(metavar="FILE", help="A TOML scenario; other options override it.")
    ] = None,
    workers: Annotated[int | None, Option(help="Worker keys.  [default: 24]")] = None,
    validators: Annotated[int | None, Option(help="Validator processes.  [default: 8]")] = None,
    coordinators: Annotated[int | None, Option(help="1, 3 or 5.  [default: 1]")] = None,
    storage_nodes: Annotated[
        int | None, Option(help="Storage nodes.  [default: 1 per machine, at least 3]")
    ] = None,
    rounds: Annotated[int | None, Option(help="Consecutive rounds.  [default: 3]")] = None,
    model: Annotated[
        str | None, Option(help="A preset, a directory or a hub name.  [default: stand-in]")
    ] = None,
    scoring: Annotated[str | None, Option(metavar="exact|bounded", help="Scoring mode.")] = None,
    attackers: Annotated[float | None, Option(help="Share of keys that attack.")] = None,
    vetted: Annotated[
        bool | None, Option("--vetted/--no-vetted", help="Vet the honest keys before round 1.")
    ] = None,
    colluding: Annotated[float | None, Option(help="Share of validators that collude.")] = None,
    paused: Annotated[float | None, Option(help="Share of validators paused each round.")] = None,
    burst: Annotated[
        float | None, Option(help="Share of reveals in the window's last quarter.  [default: 0.7]")
    ] = None,
    crash_coordinators: Annotated[
        int | None, Option(metavar="COUNT", help="Coordinators to kill at one peak, leader first.")
    ] = None,
    crash_storage_nodes: Annotated[
        int | None, Option(metavar="COUNT", help="Storage nodes to kill at the same peak.")
    ] = None,
    evaluation_floor_s: Annotated[
        float | None, Option(help="Pad each evaluation to this duration.")
    ] = None,
    commit_window_s: Annotated[
        float | None, Option(help="Commit window.  [default: from measured training time]")
    ] = None,
    reveal_window_s: Annotated[float | None, Option(help="Reveal window.  [default: 120]")] = None,
    seed: Annotated[int | None, Option(help="Seeds keys, load and faults.  [default: 0]")] = None,
    tls: Annotated[
        bool | None, Option("--tls/--no-tls", help="Serve HTTPS.  [default: tls]")
    ] = None,
    work_directory: Annotated[
        Path | None, Option(help="Keep the pool, its data and its logs here.")
    ] = None,
    report: ReportOption = None,
    is_json: JsonOption = False,
) -> None:
    """Run real processes under load and faults, and check the recorded history.

    Without a command, prepare, run and merge on this machine. Exits with 5 on a violation.
    """
    from hearthline.bench.scenario import read_scenario

    overrides = {key: value for key, value in context.params.items() if key not in _OUTPUT_OPTIONS}
    accepted = {None: context.params, "prepare": {"scenario", *overrides}}
    for name, value in context.params.items():
        is_given = value if name == "is_json" else value is not None
        if is_given and name not in accepted.get(context.invoked_subcommand, ()):
            option = "--" + name.removeprefix("is_").replace("_", "-")
            raise typer.BadParameter(f"{option} has no effect before {context.invoked_subcommand}")
    context.obj = read_scenario(scenario, overrides)
    if context.invoked_subcommand is None:
        from hearthline.bench.runner import run_benchmark

        _emit_report(run_benchmark(context.obj, _print_progress, work_directory), report, is_json)


@app.command("prepare")
def prepare_run_directory(
    context: typer.Context,
    run: RunArgument,
    hosts: Annotated[
        str, Option(help="HOST or HOST@SITE for each machine, separated by commas or spaces.")
    ] = "",
) -> None:
    """Write a run directory to copy to every machine. Scenario options precede `prepare`."""
    from hearthline.bench.prepare import prepare_run

    names = hosts.replace(",", " ").split()
    if invalid := [name for name in names if not re.fullmatch(r"[\w.-]+(@[\w.-]+)?", name)]:
        raise typer.BadParameter(f"{invalid[0]!r} is not a host name", param_hint="--hosts")
    plan = prepare_run(run, context.obj, names, _print_message)
    print_table(
        ["Index", "Host", "Servers", "Validators", "Generators"],
        [
            (
                index,
                share.host,
                " ".join(
                    [f"coordinator-{number}" for number in share.coordinators]
                    + [f"storage-{number}" for number in share.storage_nodes]
                ),
                len(share.validators),
                len(share.generators),
            )
            for index, share in enumerate(plan.machines)
        ],
    )


@app.command("machine")
def run_machine_share(
    run: RunArgument,
    index: Annotated[int, Option(help="This machine's position in --hosts, from 0.")],
    data_directory: Annotated[Path, Option(help="Holds the nodes' data and full logs.")],
    output_directory: Annotated[Path, Option(help="Receives the history and the logs' tails.")],
    start_time: Annotated[float, Option(help="Unix time before which round 1 stays closed.")] = 0.0,
) -> None:
    """Run one machine's share of a run, and exit. Run it again to resume the machine's nodes."""
    from hearthline.bench.machine import run_machine

    run_machine(run, index, data_directory, output_directory, _print_progress, start_time)


@app.command("merge")
def merge_outputs(
    directories: Annotated[list[Path], Argument(help="Output directories, or their parent.")],
    report: ReportOption = None,
    is_json: JsonOption = False,
) -> None:
    """Check the machines' histories and write the report. Exits with 5 on a violation."""
    from hearthline.bench.history import read_history
    from hearthline.bench.report import build_report

    _emit_report(build_report(read_history(directories)), report, is_json)


def _print_message(message: str) -> None:
    typer.echo(f"{time.strftime('%H:%M:%S')} {message}", err=True)


def _print_progress(progress: "RunProgress") -> None:
    if progress.message:
        _print_message(progress.message)


def _emit_report(report: dict[str, Any], path: Path | None, is_json: bool) -> None:
    from hearthline.pool.files import write_atomically

    if is_json:
        print_json(report)
    else:
        rows = [[summary[key] for key in _ROUND_COLUMNS.values()] for summary in report["rounds"]]
        print_table(list(_ROUND_COLUMNS), rows)
        for summary in report["rounds"]:
            if reason := summary["fallback_reason"]:
                typer.echo(f"round {summary['round_number']} fell back: {reason}")
        for kind in ("warning", "violation"):
            for message in report[f"{kind}s"]:
                typer.echo(f"{kind}: {message}")
        if not report["violations"]:
            typer.echo("No violations.")
    if path is not None:
        write_atomically(path, msgspec.json.format(msgspec.json.encode(report)) + b"\n")
    if report["violations"]:
        raise typer.Exit(ExitCode.CHECK_FAILED)
