"""Commands for paying out: balances and settlement."""

from pathlib import Path
from typing import Annotated

import msgspec
import typer

from hearthline.cli.connections import query_pool, run_connected
from hearthline.cli.options import (
    BULK_TIMEOUT_S,
    DEFAULT_TIMEOUT_S,
    JsonOption,
    PoolIdOption,
    TimeoutOption,
    UrlArgument,
)
from hearthline.cli.output import print_fields, print_json


def show_balances(
    url: UrlArgument, timeout_s: TimeoutOption = DEFAULT_TIMEOUT_S, as_json: JsonOption = False
) -> None:
    """List what every key has earned in total."""
    balances = query_pool(url, timeout_s, lambda client: client.get_balances())
    if as_json:
        print_json(balances)
        return
    amounts = {row.key: row.balance for row in sorted(balances, key=lambda row: -row.balance)}
    print_fields(amounts | {"Total": sum(amounts.values())})


def export_settlement(
    url: UrlArgument,
    first_round: Annotated[int, typer.Option(min=1, help="The first round that is not yet paid.")],
    last_round: Annotated[
        int, typer.Option(min=1, help="The last round to pay. It must be final.")
    ],
    output: Annotated[
        Path | None, typer.Option(dir_okay=False, help="A .csv or .json file.  [default: stdout]")
    ] = None,
    allow_revoked_addresses: Annotated[
        bool,
        typer.Option(
            "--allow-revoked-addresses",
            help="Repeat an export from before a restore. Do not pay to its addresses.",
        ),
    ] = False,
    pool_id: PoolIdOption = None,
    timeout_s: TimeoutOption = BULK_TIMEOUT_S,
    as_json: Annotated[bool, typer.Option("--json", help="Write JSON instead of CSV.")] = False,
) -> None:
    """Export payments with Merkle proofs.

    The same range of rounds always gives the same bytes.
    """
    from hearthline.operations.settlement import fetch_settlement, format_settlement_csv
    from hearthline.pool.files import write_atomically

    settlement = run_connected(
        url,
        pool_id,
        timeout_s,
        lambda pool: fetch_settlement(pool, first_round, last_round, allow_revoked_addresses),
    )
    if as_json or (output and output.suffix.lower() == ".json"):
        data = msgspec.json.encode(settlement) + b"\n"
    else:
        data = format_settlement_csv(settlement).encode()
    if output is None:
        typer.echo(data, nl=False)
    elif output.exists() and output.read_bytes() != data:
        raise typer.BadParameter(f"{output} exists with other content", param_hint="--output")
    else:
        write_atomically(output, data)
    missing_count = sum(payment.address is None for payment in settlement.payments)
    typer.echo(
        f"{len(settlement.payments):,} payments ({missing_count:,} without an address), "
        f"total {settlement.total_amount:,}, root {settlement.root}",
        err=True,
    )
