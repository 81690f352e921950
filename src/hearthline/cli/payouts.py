"""Commands for paying out: balances, settle and settlement."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import msgspec
import typer

from hearthline.cli.connections import query_pool, run_as_operator, run_connected
from hearthline.cli.options import (
    JsonOption,
    PoolArgument,
    PoolIdOption,
    TimeoutOption,
    UrlArgument,
    get_default_directory,
)
from hearthline.cli.output import print_fields, print_json, print_table
from hearthline.protocol.amounts import format_amount, format_heading
from hearthline.protocol.errors import HearthlineError
from hearthline.timing import BULK_TIMEOUT_S, REQUEST_TIMEOUT_S

if TYPE_CHECKING:
    from hearthline.client.coordinator import CoordinatorClient
    from hearthline.operations.connection import PoolClients
    from hearthline.operations.settlement import SettleResult
    from hearthline.pool.directory import PoolDirectory
    from hearthline.protocol.ledger.accounts import Balance
    from hearthline.protocol.ledger.settlements import Settlement, SettlementHistory

_EXPORTS_DIRECTORY = "exported-ranges"


def show_balances(
    url: UrlArgument, timeout_s: TimeoutOption = REQUEST_TIMEOUT_S, as_json: JsonOption = False
) -> None:
    """List every key's pending, vested, forfeited and paid rewards."""

    async def fetch_balances(client: "CoordinatorClient") -> "tuple[list[Balance], str]":
        return await client.get_balances(), (await client.get_parameters()).reward_unit

    balances, unit = query_pool(url, timeout_s, fetch_balances)
    if as_json:
        print_json(balances)
        return
    rows = [
        (row.key, row.balance, row.pending, row.vested, row.forfeited, row.paid)
        for row in sorted(balances, key=lambda row: -row.balance)
    ]
    totals = [sum(row[1:][column] for row in rows) for column in range(5)]
    headings = ["Key", format_heading("Balance", unit), "Pending", "Vested", "Forfeited", "Paid"]
    lines = [
        [str(key), *map("{:,}".format, amounts)] for key, *amounts in (*rows, ("Total", *totals))
    ]
    widths = [max(map(len, column)) for column in zip(headings, *lines, strict=True)]
    for key, *cells in (headings, *lines):  # `print_table` would wrap the keys, and is too slow
        typer.echo("  ".join([key.ljust(widths[0]), *map(str.rjust, cells, widths[1:])]))


def settle_rewards(
    pool_path: PoolArgument,
    paid_through_round: Annotated[
        int | None,
        typer.Option(min=0, help="If settle asks: the last round that you have paid, or 0."),
    ] = None,
    last_settlement: Annotated[
        int | None,
        typer.Option(min=0, help="After a restore: the number of the last settlement, or 0."),
    ] = None,
    allow_overlap: Annotated[
        bool,
        typer.Option("--allow-overlap", help="Include rounds that you exported but did not pay."),
    ] = False,
    command: Annotated[
        str | None,
        typer.Option(
            "--exec",
            metavar="COMMAND",
            help="A shell command that pays HEARTHLINE_CSV_FILE, and prints the transfer ID last.",
        ),
    ] = None,
    retried_attempt: Annotated[
        str | None,
        typer.Option("--retry", metavar="ATTEMPT", help="Confirm that this attempt paid nothing."),
    ] = None,
    transfer_id: Annotated[
        str | None, typer.Option(help="Record the transfer of an interrupted or failed payment.")
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Record and export what has vested since the last settlement.

    No reward is in two settlements. That of a key without a valid address is carried forward.
    """
    from hearthline.operations.payment import PaymentRequest, pay_settlement
    from hearthline.operations.range_exports import check_paid_through_round
    from hearthline.operations.settlement import settle_vested_rewards

    if command is not None and not command.strip():
        raise typer.BadParameter("the command is empty", param_hint="--exec")
    if retried_attempt is not None and (command is None or transfer_id is not None):
        raise typer.BadParameter("--retry needs --exec, and excludes --transfer-id")
    request = PaymentRequest(command, retried_attempt, transfer_id)

    async def settle_pool(connection: "PoolClients", pool: "PoolDirectory") -> "SettleResult":
        def report_result(result: "SettleResult") -> None:
            recorded_id = None
            if result.settlement:
                recorded_id = pay_settlement(pool, result.settlement, result.is_new, request)
            _print_settle_result(as_json, result, recorded_id)

        is_checked = paid_through_round is not None and not allow_overlap
        if is_checked and not (await connection.coordinator.get_settlement_history()).settlements:
            directory = get_default_directory(_EXPORTS_DIRECTORY) / pool.pool_id
            check_paid_through_round(directory, paid_through_round or 0)
        return await settle_vested_rewards(
            connection,
            pool,
            paid_through_round,
            last_settlement,
            report_result,
            may_record=not request.is_resolution,
        )

    run_as_operator(pool_path, settle_pool)


def _print_settle_result(as_json: bool, result: "SettleResult", transfer_id: str | None) -> None:
    settlement, path, is_new, history, unaddressed_amount = result
    if unaddressed_amount:
        typer.echo(
            f"After a restore, the ledger cannot tell whether you paid {unaddressed_amount:,} to "
            "the keys without an address in settlements/settlement-0001.json. It counts that as "
            "paid: pay any part that you have carried over yourself.",
            err=True,
        )
    if as_json:
        summary = settlement and settlement.summary
        fields = {"settlement": summary, "path": path and str(path), "is_new": is_new}
        print_json(fields | {"refused_amount": history.refused_amount, "transfer_id": transfer_id})
        return
    if settlement is None:
        typer.echo("Nothing to pay: no key with a valid payout address has unpaid vested rewards.")
    else:
        typer.echo(f"Settlement {settlement.number}: {_describe_payments(settlement)}")
        earlier = "An earlier command recorded it. Unless you have paid it, pay"
        instruction = f"{'Pay' if is_new else earlier} {path}"
        typer.echo(f"Paid by the transfer {transfer_id}" if transfer_id else instruction)
    _print_unpaid_amounts(history)


def _describe_payments(settlement: "Settlement") -> str:
    missing_count = sum(payment.address is None for payment in settlement.payments)
    missing = f" ({missing_count:,} without an address)" if settlement.format_version == 1 else ""
    total = format_amount(settlement.total_amount, getattr(settlement, "reward_unit", "") or "")
    return f"{settlement.payment_count:,} payments{missing}, total {total}, root {settlement.root}"


def _print_unpaid_amounts(history: "SettlementHistory") -> None:
    payable, carried, refused, pending, forfeited = (
        format_amount(getattr(history, f"{name}_amount"), history.reward_unit)
        for name in ("payable", "carried", "refused", "pending", "forfeited")
    )
    print_fields(
        {
            "Payable": f"{payable} vested by round {history.last_round}",
            "Carried forward": f"{carried} vested, without a valid payout address",
            "Refused addresses": (
                f"{refused} of that: they do not match payout_address_pattern"
                if history.refused_amount
                else None
            ),
            "Pending": f"{pending} awaiting audits",
            "Forfeited": f"{forfeited} after failed audits",
        }
    )


def _print_history(history: "SettlementHistory") -> None:
    rows = [
        (item.number, item.last_round, item.payment_count, item.total_amount, item.root)
        for item in history.settlements
    ]
    total = format_heading("Total", history.reward_unit)
    print_table(["Settlement", "Last round", "Payments", total, "Root"], rows)
    _print_unpaid_amounts(history)


def export_settlement(
    url: UrlArgument,
    number: Annotated[int | None, typer.Option(min=1, help="A recorded settlement.")] = None,
    first_round: Annotated[int | None, typer.Option(min=1, help="The start of a range.")] = None,
    last_round: Annotated[
        int | None, typer.Option(min=1, help="The end of the range. It must be final.")
    ] = None,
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
    allow_overlap: Annotated[
        bool,
        typer.Option("--allow-overlap", help="Export a range, for a report. Do not pay it."),
    ] = False,
    pool_id: PoolIdOption = None,
    timeout_s: TimeoutOption = BULK_TIMEOUT_S,
    as_json: Annotated[bool, typer.Option("--json", help="Write JSON instead of CSV.")] = False,
) -> None:
    """List the recorded settlements, or export payments with Merkle proofs.

    The same --number, or range of rounds, always gives the same bytes. The ledger does not record
    a range, so it is only a report, and needs --allow-overlap.
    """
    from hearthline.operations.settlement import (
        fetch_recorded_settlement,
        fetch_settlement,
        format_settlement_csv,
    )
    from hearthline.pool.files import write_atomically

    settlement: Settlement
    if not (number or first_round or last_round or output):
        history = run_connected(
            url, pool_id, timeout_s, lambda pool: pool.coordinator.get_settlement_history()
        )
        (print_json if as_json else _print_history)(history)
        return
    if number and not (first_round or last_round):
        settlement = run_connected(
            url, pool_id, timeout_s, lambda pool: fetch_recorded_settlement(pool, number)
        )
    elif first_round and last_round and not number:
        if not (allow_overlap or allow_revoked_addresses):
            raise HearthlineError(
                "the ledger does not record a range, so paying it could pay twice; pay with "
                "`hearthline settle`, or pass --allow-overlap for a report that you will not pay"
            )
        settlement = run_connected(
            url,
            pool_id,
            timeout_s,
            lambda pool: fetch_settlement(pool, first_round, last_round, allow_revoked_addresses),
        )
        typer.echo("The ledger does not record a range; pay with `hearthline settle`.", err=True)
    else:
        raise typer.BadParameter("pass either --number, or both --first-round and --last-round")
    if as_json or (output and output.suffix.lower() == ".json"):
        data = msgspec.json.encode(settlement) + b"\n"
    else:
        data = format_settlement_csv(settlement).encode()
    if output and output.exists() and output.read_bytes() != data:
        raise typer.BadParameter(f"{output} exists with other content", param_hint="--output")
    if output is None:
        typer.echo(data, nl=False)
    else:
        write_atomically(output, data)
    typer.echo(_describe_payments(settlement), err=True)
