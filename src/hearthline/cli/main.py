"""The `hearthline` command. Each command's module defers heavy imports to the command's body."""

import io
import sys

import typer

from hearthline.cli import (
    accounts,
    bench,
    data,
    demo,
    export,
    init,
    jobs,
    nodes,
    payouts,
    plan,
    pool,
    pool_nodes,
    restore,
    status,
    up,
    verify,
    watch,
)
from hearthline.cli.output import ExitCode, get_exit_code
from hearthline.protocol.errors import HearthlineError

app = typer.Typer(
    help="Run or join an open training pool that pays by held-out loss.",
    no_args_is_help=True,
    add_completion=False,
    pretty_exceptions_enable=False,
    rich_markup_mode=None,  # importing rich for --help would double its latency
)


def print_version(is_requested: bool) -> None:
    """Print the installed version and exit, if `is_requested`."""
    if is_requested:
        from importlib.metadata import version

        typer.echo(f"hearthline {version('hearthline')}")
        raise typer.Exit


@app.callback()
def parse_global_options(
    version: bool = typer.Option(
        False, "--version", callback=print_version, is_eager=True, help="Print the version."
    ),
) -> None:
    """Declare the options that precede a command."""


# Commands, in the order of --help.
app.command("demo")(demo.run_demo)
app.command("worker")(nodes.start_worker)
app.command("rewards")(accounts.show_rewards)
app.command("payout-address")(accounts.set_payout_address)
app.command("validator")(nodes.start_validator)
app.command("statement")(accounts.show_statement)
app.command("leave")(accounts.leave_pool)
app.command("status")(status.show_status)
app.command("verify")(verify.verify_pool)
app.command("export")(export.export_round)
app.command("watch")(watch.watch_pool)
app.command("init")(init.initialize_pool)
app.command("up")(up.start_pool)
app.command("coordinator")(nodes.start_coordinator)
app.command("storage")(nodes.start_storage)
app.command("balances")(payouts.show_balances)
app.command("settlement")(payouts.export_settlement)
app.command("settle")(payouts.settle_rewards)
pool.app.command("restore")(restore.restore_stopped_pool)
pool.app.command("start-job")(jobs.start_pool_job)
pool.app.command("add-data")(data.add_pool_data)
pool.app.command("list-data")(data.list_pool_data)
pool.app.command("withdraw-data")(data.withdraw_pool_data)
app.add_typer(pool.app, name="pool")
pool.app.add_typer(pool_nodes.app)
app.command("plan")(plan.plan_deployment)
app.add_typer(bench.app, name="bench")

_NODE_COMMANDS = {"coordinator", "storage", "validator", "worker"}


def main() -> None:
    """Run the command line; an expected error prints one line and sets the exit code."""
    if isinstance(sys.stdout, io.TextIOWrapper):  # its encoding may lack a character of a name
        sys.stdout.reconfigure(errors="backslashreplace")
    if not _NODE_COMMANDS.isdisjoint(sys.argv[1:2]):
        from hearthline.local.signals import exit_on_signal

        exit_on_signal()
    try:
        app()
    except HearthlineError as error:
        typer.echo(f"error: {error}", err=True)
        sys.exit(get_exit_code(error))
    except ModuleNotFoundError as error:
        typer.echo(
            f"error: this command needs the package {error.name}, which an installation for "
            "coordinators and storage nodes lacks; install Hearthline with its dependencies",
            err=True,
        )
        sys.exit(ExitCode.ERROR)
    except OSError as error:
        typer.echo(f"error: {error}", err=True)
        sys.exit(ExitCode.ERROR)
