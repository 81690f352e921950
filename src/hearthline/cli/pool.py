"""`hearthline pool`: the operator's commands on a running pool."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from hearthline.cli import data_options
from hearthline.cli.accounts import describe_stake
from hearthline.cli.connections import change_config, run_as_operator
from hearthline.cli.options import JsonOption, PoolArgument, parse_digest, read_key_file
from hearthline.cli.output import print_fields, print_json, print_note, print_result
from hearthline.protocol.errors import HearthlineError

if TYPE_CHECKING:
    from hearthline.operations.administration import Change
    from hearthline.operations.connection import PoolClients
    from hearthline.operations.recovery import RebuiltBlob
    from hearthline.pool.directory import PoolDirectory
    from hearthline.protocol.parameters import Parameters
    from hearthline.protocol.records import Stake


KeyArgument = Annotated[str, typer.Argument(metavar="KEY", help="The validator's public key.")]

app = typer.Typer(help="Administer a pool.", no_args_is_help=True, rich_markup_mode=None)


def print_changes(changes: list["Change"], as_json: bool) -> None:
    """Print one line per changed setting."""
    print_result(changes, "\n".join(map(format_change, changes)) or "No changes.", as_json)


def format_change(change: "Change") -> str:
    """Return one line with the old and the new value."""
    return f"{change.name}: {change.old} -> {change.new}"


@app.command("forecast")
def show_forecast(pool_path: PoolArgument, as_json: JsonOption = False) -> None:
    """Show when the held-out data runs out."""
    from hearthline.operations.administration import fetch_forecast

    forecast = run_as_operator(pool_path, lambda connection, _: fetch_forecast(connection))
    text = f"Held-out data lasts {data_options.describe_forecast(forecast)}."
    print_result(forecast, text, as_json)


@app.command("upgrade")
def upgrade_protocol(
    pool_path: PoolArgument,
    assignments: Annotated[
        list[str] | None,
        typer.Option("--set", metavar="NAME=VALUE", help="A parameter, instead of a tuned value."),
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Move a pool of an earlier release to the current protocol.

    First run `pool pause --wait` with it, then install and start this release on every node.
    """
    from hearthline.operations.upgrade import upgrade_pool

    result = change_config(
        pool_path,
        lambda connection, pool: upgrade_pool(connection, pool, assignments or [], print_note),
    )
    lines = [*map(format_change, result.changes), *result.notes]
    print_result(result, "\n".join(lines), as_json)


@app.command("pause")
def pause_pool(
    pool_path: PoolArgument,
    wait: Annotated[bool, typer.Option(help="Wait until the open round is final.")] = False,
    as_json: JsonOption = False,
) -> None:
    """Open no more rounds. An open round still finishes."""
    from hearthline.operations.administration import set_paused
    from hearthline.protocol.records import Phase

    status = run_as_operator(
        pool_path, lambda connection, _: set_paused(connection, True, wait=wait)
    )
    suffix = "." if status.phase is Phase.FINAL else ", which is still open."
    print_result(status, f"Paused after round {status.round_number}{suffix}", as_json)


@app.command("resume")
def resume_pool(pool_path: PoolArgument, as_json: JsonOption = False) -> None:
    """Open rounds again."""
    from hearthline.operations.recovery import resume_rounds

    status = run_as_operator(pool_path, resume_rounds)
    suffix = f"; waiting for {status.waiting_for}." if status.waiting_for else "."
    print_result(status, f"Resumed{suffix}", as_json)


@app.command("abandon-round")
def abandon_open_round(
    pool_path: PoolArgument,
    round_number: Annotated[
        int, typer.Argument(metavar="ROUND", min=1, max=2**53, help="The open round.")
    ],
    as_json: JsonOption = False,
) -> None:
    """End an overdue round unpaid, and pause the pool.

    The round becomes final with the model unchanged. Nobody is paid or slashed.
    """
    from hearthline.operations.recovery import abandon_round

    result = run_as_operator(
        pool_path, lambda connection, _: abandon_round(connection, round_number)
    )
    lines = [
        f"Abandoned round {round_number} ({result.header.abandon_reason}).",
        *(f"Sent no report: {key}" for key in result.silent_validators),
        *(f"Suspended: {key}" for key in result.suspended_validators),
        "The pool is paused. Remove the cause, for example with `hearthline pool "
        "retire-validator`, then run `hearthline pool resume`.",
    ]
    print_result(result, "\n".join(lines), as_json)


@app.command("rebuild")
def rebuild_lost_outputs(
    pool_path: PoolArgument,
    round_number: Annotated[
        int | None, typer.Option("--round", min=1, help="A final round.  [default: the latest]")
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Upload lost files from public/, or recompute a lost model or velocity from the updates."""
    from hearthline.operations.recovery import rebuild_outputs, upload_missing_files

    lines = []

    async def rebuild_blobs(
        connection: "PoolClients", pool: "PoolDirectory"
    ) -> "list[RebuiltBlob]":
        if count := len(await upload_missing_files(connection, pool)):
            lines.append(f"Uploaded {count:,} file(s) from {pool.public_directory}.")
        return await rebuild_outputs(connection, round_number)

    blobs = run_as_operator(pool_path, rebuild_blobs)
    lines += (f"Rebuilt the {blob.name} of round {blob.round_number}." for blob in blobs)
    print_result(blobs, "\n".join(lines) or "Nothing is lost.", as_json)


@app.command("apply")
def apply_pool_config(
    pool_path: PoolArgument,
    dry_run: Annotated[bool, typer.Option("--dry-run", help="Only list the changes.")] = False,
    as_json: JsonOption = False,
) -> None:
    """Apply pool.toml's parameters and storage nodes.

    Parameters take effect when the next round opens.
    """
    from hearthline.operations.administration import apply_config

    changes = change_config(
        pool_path,
        lambda connection, pool: apply_config(connection, pool, is_dry_run=dry_run),
    )
    print_changes(changes, as_json)


@app.command("set")
def set_parameters(
    pool_path: PoolArgument,
    assignments: Annotated[
        list[str], typer.Argument(metavar="NAME=VALUE...", help="Such as retention_rounds=1000.")
    ],
    as_json: JsonOption = False,
) -> None:
    """Set parameters in the pool and in pool.toml, also before the first `up`."""
    from hearthline.operations.administration import apply_assignments
    from hearthline.operations.first_start import write_initial_parameters

    changes = change_config(
        pool_path,
        lambda connection, pool: apply_assignments(connection, pool, assignments),
        lambda pool: write_initial_parameters(pool, assignments),
    )
    print_changes(changes, as_json)


def _fetch_unit(pool_path: Path) -> str:
    parameters = run_as_operator(pool_path, lambda clients, _: clients.coordinator.get_parameters())
    return parameters.reward_unit


@app.command("validators")
def list_validators(pool_path: PoolArgument, as_json: JsonOption = False) -> None:
    """List every validator's stake, and whether it is connected."""

    async def fetch_stakes(
        connection: "PoolClients", _: object
    ) -> "tuple[dict[str, Stake], Parameters, list[str]]":
        client = connection.coordinator
        running_keys = await client.list_running_validators()
        return await client.get_stakes(), await client.get_parameters(), running_keys

    stakes, parameters, running_keys = run_as_operator(pool_path, fetch_stakes)
    if as_json:
        print_json(stakes)
    else:
        details = (parameters.reward_unit, parameters.minimum_stake)
        descriptions = {key: describe_stake(stake, *details) for key, stake in stakes.items()}
        for key in stakes.keys() - running_keys:
            descriptions[key] += "; not connected"
        print_fields({"Key": "Stake"} | descriptions)


@app.command("register-validator")
def register_deposit(
    pool_path: PoolArgument,
    key: KeyArgument,
    amount: Annotated[
        int | None, typer.Option(min=1, max=2**53, help="The deposit.  [default: minimum_stake]")
    ] = None,
    deposit_id: Annotated[
        str | None, typer.Option(help="A deposit counts once per ID.  [default: KEY]")
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Record a validator's stake deposit."""
    from hearthline.operations.administration import register_validator

    key = parse_digest(key, "KEY")
    deposit = change_config(
        pool_path,
        lambda connection, pool: register_validator(connection, key, amount, deposit_id, pool.path),
    )
    text = f"Stake: {describe_stake(deposit.stake, _fetch_unit(pool_path))}"
    if not deposit.is_new:
        text += "\nThis deposit was already recorded. A further one needs a new --deposit-id."
    if deposit.advised_quorum_size:
        text += f"\nOnce this stake is drawn, raise quorum_size to {deposit.advised_quorum_size}."
    print_result(deposit, text, as_json)


@app.command("retire-validator")
def retire_stake(pool_path: PoolArgument, key: KeyArgument, as_json: JsonOption = False) -> None:
    """Stop drawing a validator and release its stake."""
    from hearthline.operations.administration import retire_validator

    key = parse_digest(key, "KEY")
    stake = run_as_operator(pool_path, lambda connection, _: retire_validator(connection, key))
    print_result(stake, f"Stake: {describe_stake(stake, _fetch_unit(pool_path))}", as_json)


@app.command("confirm-stakes")
def confirm_restored_stakes(
    pool_path: PoolArgument,
    keys: Annotated[list[str], typer.Argument(metavar="KEY...", help="Validators' public keys.")],
    as_json: JsonOption = False,
) -> None:
    """After a restore, reinstate the stakes that you still hold.

    Omit each key that has left, retired or been slashed since the backup.
    """
    from hearthline.operations.administration import confirm_stakes

    keys = [parse_digest(key, "KEY") for key in keys]
    stakes = run_as_operator(pool_path, lambda connection, _: confirm_stakes(connection, keys))
    unit = _fetch_unit(pool_path)
    lines = (f"{key}: {describe_stake(stake, unit)}" for key, stake in stakes.items())
    print_result(stakes, "\n".join(lines), as_json)


@app.command("vet-workers")
def vet_worker_keys(
    pool_path: PoolArgument,
    keys: Annotated[
        list[str] | None, typer.Argument(metavar="KEY...", help="Workers' public keys.")
    ] = None,
    path: Annotated[
        Path | None,
        typer.Option(
            "--file",
            exists=True,
            dir_okay=False,
            help="A file of keys, separated by whitespace or commas.",
        ),
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Let the updates of workers that you trust be merged before their first audit.

    They are sampled and audited like all others, and a failed audit ends their standing.
    """
    from hearthline.operations.administration import vet_workers

    all_keys = [parse_digest(key, "KEY") for key in keys or ()]
    all_keys += read_key_file(path, "--file") if path else ()
    if not (unique_keys := list(dict.fromkeys(all_keys))):
        raise typer.BadParameter("give at least one KEY, or a --file that has one")
    run_as_operator(pool_path, lambda connection, _: vet_workers(connection, unique_keys))
    text = f"{len(unique_keys):,} key(s) are vetted, from their next reservation on."
    print_result(unique_keys, text, as_json)


@app.command("backup")
def back_up_pool(
    pool_path: PoolArgument,
    backup_path: Annotated[Path, typer.Argument(metavar="BACKUP", help="The directory to create.")],
    as_json: JsonOption = False,
) -> None:
    """Back up a running pool, including its secret."""
    from hearthline.operations.backup import create_backup

    manifest = run_as_operator(
        pool_path, lambda connection, pool: create_backup(connection, pool, backup_path)
    )
    text = f"Backed up the pool through round {manifest.final_round_number} to {backup_path}."
    print_result(manifest, text, as_json)
    if manifest.unauditable_rounds:
        print_note(
            f"warning: the starting models of rounds {manifest.unauditable_rounds} are missing, so "
            "their pending pay needs `hearthline pool rebuild --round` or last_waived_round"
        )
    if manifest.missing_jobs:
        print_note(
            f"warning: no storage node returned the last models of jobs {manifest.missing_jobs}; "
            "keep your older backups"
        )
    if not manifest.has_latest_model:
        raise HearthlineError(
            "the backup has the ledger, but no storage node returned the latest model or velocity. "
            "Keep your older backups; start the storage nodes or run `hearthline pool rebuild`, "
            "and back up again"
        )
