"""`hearthline verify`: recompute final rounds."""

from typing import TYPE_CHECKING, Annotated

import typer

from hearthline.cli.connections import run_connected
from hearthline.cli.options import JsonOption, PoolIdOption, TimeoutOption, UrlArgument
from hearthline.cli.output import ExitCode, escape_text, print_json
from hearthline.protocol.amounts import format_amount
from hearthline.protocol.errors import HearthlineError
from hearthline.timing import BULK_TIMEOUT_S

if TYPE_CHECKING:
    from hearthline.operations.connection import PoolClients
    from hearthline.operations.verify import VerificationResult


def verify_pool(
    url: UrlArgument,
    round_number: Annotated[
        int | None, typer.Option("--round", min=1, help="The round.  [default: the latest]")
    ] = None,
    first_round: Annotated[
        int | None, typer.Option(min=1, help="Verify every round from this one up to --round.")
    ] = None,
    records_only: Annotated[
        bool, typer.Option("--records-only", help="Download no updates and recompute no model.")
    ] = False,
    pool_id: PoolIdOption = None,
    timeout_s: TimeoutOption = BULK_TIMEOUT_S,
    as_json: JsonOption = False,
) -> None:
    """Recompute models and rewards from recorded scores."""
    from hearthline.operations.verify import RoundVerifier

    async def collect_results(connection: "PoolClients") -> list["VerificationResult"]:
        last_round = round_number or await connection.find_latest_round()
        if not last_round:
            raise HearthlineError("the pool has no final round yet")
        if (first_round or 0) > last_round:
            raise HearthlineError(f"--first-round {first_round} is after round {last_round}")
        results, unit = [], (await connection.coordinator.get_parameters()).reward_unit
        async for result in RoundVerifier(*connection).verify_range(
            first_round or last_round, last_round, checks_model=not records_only
        ):
            results.append(result)
            if not as_json:
                _print_result(result, unit)
        return results

    results = run_connected(url, pool_id, timeout_s, collect_results)
    if as_json:
        print_json(results)
    if any(result.problems for result in results):
        raise typer.Exit(ExitCode.CHECK_FAILED)


def _print_result(result: "VerificationResult", unit: str) -> None:
    if result.problems:
        outcome = "\n  ".join(["FAILED", *map(escape_text, result.problems)])
    elif result.abandon_reason is not None:
        outcome = f"verified; abandoned without pay ({escape_text(result.abandon_reason)})"
    elif result.is_model_checked:
        outcome = f"verified; {result.accepted_count:,} updates give model {result.model_digest}"
    else:
        outcome = "record verified; model not recomputed"
    job = f" (job {result.job_number})" if result.job_number > 1 else ""
    typer.echo(f"Round {result.round_number}{job}: {outcome}")
    if not result.problems and result.protocol_version > 1:
        pending = "" if result.pending_amount is None else f"; {result.pending_amount:,} pending"
        others = f", {result.refunded_amount:,} refunded" if result.refunded_amount else ""
        others += f", {result.released_amount:,} released" if result.released_amount else ""
        others += f", {result.deferred_amount:,} deferred" if result.deferred_amount else ""
        typer.echo(
            f"  {format_amount(result.awarded_amount, unit)} awarded, "
            f"{result.vested_amount:,} vested "
            f"({result.passed_audit_count:,} audits passed), {result.forfeited_amount:,} forfeited "
            f"({result.failed_audit_count:,} failed){others}{pending}"
        )
    for check in () if result.problems else result.skipped_checks:
        typer.echo(f"  not checked: {check}")
