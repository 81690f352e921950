"""`hearthline verify`: recompute final rounds."""

from typing import TYPE_CHECKING, Annotated

import typer

from hearthline.cli.connections import run_connected
from hearthline.cli.options import (
    BULK_TIMEOUT_S,
    JsonOption,
    PoolIdOption,
    TimeoutOption,
    UrlArgument,
)
from hearthline.cli.output import ExitCode, escape_text, print_json
from hearthline.protocol.errors import HearthlineError

if TYPE_CHECKING:
    from hearthline.operations.connection import Connection
    from hearthline.operations.verify import RoundVerdict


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

    async def collect_verdicts(connection: "Connection") -> list["RoundVerdict"]:
        last_round = round_number or await connection.find_latest_round()
        if not last_round:
            raise HearthlineError("the pool has no final round yet")
        if (first_round or 0) > last_round:
            raise HearthlineError(f"--first-round {first_round} is after round {last_round}")
        verdicts = []
        async for verdict in RoundVerifier(*connection).verify_range(
            first_round or last_round, last_round, checks_model=not records_only
        ):
            verdicts.append(verdict)
            if not as_json:
                _print_verdict(verdict)
        return verdicts

    verdicts = run_connected(url, pool_id, timeout_s, collect_verdicts)
    if as_json:
        print_json(verdicts)
    if any(verdict.problems for verdict in verdicts):
        raise typer.Exit(ExitCode.CHECK_FAILED)


def _print_verdict(verdict: "RoundVerdict") -> None:
    if verdict.problems:
        outcome = "\n  ".join(["FAILED", *map(escape_text, verdict.problems)])
    elif verdict.abandon_reason is not None:
        outcome = f"verified; abandoned without pay ({escape_text(verdict.abandon_reason)})"
    elif verdict.is_model_checked:
        outcome = f"verified; {verdict.accepted_count:,} updates give model {verdict.model_digest}"
    else:
        outcome = "record verified; model not recomputed"
    typer.echo(f"Round {verdict.round_number}: {outcome}")
