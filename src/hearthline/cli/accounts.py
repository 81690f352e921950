"""Commands about one key: rewards, payout-address, statement and leave."""

import itertools
import operator
from collections.abc import Awaitable, Callable
from typing import TYPE_CHECKING, Annotated, Any, TypeVar

import typer

from hearthline.cli.connections import query_pool
from hearthline.cli.options import (
    DirectoryOption,
    JsonOption,
    KeyOption,
    TimeoutOption,
    UrlArgument,
    find_key_directory,
    load_signing_key,
    resolve_public_key,
)
from hearthline.cli.output import escape_text, print_fields, print_json, print_table
from hearthline.protocol.amounts import format_amount
from hearthline.timing import REQUEST_TIMEOUT_S

if TYPE_CHECKING:
    from hearthline.client.accounts import Statement
    from hearthline.client.coordinator import CoordinatorClient
    from hearthline.protocol.committees.records import ValidatorResult
    from hearthline.protocol.ledger.accounts import Account
    from hearthline.protocol.records import Stake, UpdateResult

ResultT = TypeVar("ResultT")

RoundsOption = Annotated[
    int, typer.Option("--rounds", min=1, max=1000, help="How many of the latest rounds to cover.")
]
_TRANSFER_REASONS = {
    "audit_passed": "validators reproduced the update of round {}",
    "audit_failed": "the update of round {} differs from its replay",
    "audit_waived": "the operator waived the audit of round {}",
    "refund": "updates that had diluted its rewards failed their audits",
    "open_training": "round {} allowed any training, so it needs no audit",
}


def describe_stake(stake: "Stake", unit: str, minimum_stake: int = 0) -> str:
    amount = format_amount((stake.unconfirmed or stake).amount, unit)
    if stake.unconfirmed:
        return f"0, unconfirmed since a restore; the backup had {amount}"
    if stake.release_round is None and stake.amount < minimum_stake:
        return f"{amount}, below the minimum of {minimum_stake:,}; not drawn"
    if stake.release_round is None:
        return f"{amount}, eligible from round {stake.first_round}"
    state = "ejected" if stake.is_ejected else "retired"
    return f"{amount}, {state}, free from round {stake.release_round}"


def _print_account(account: "Account", minimum_stake: int = 0, is_worker: bool = False) -> None:
    from hearthline.client.accounts import REFUSED_ADDRESS_WARNING, describe_vetting

    unit = account.reward_unit
    print_fields(
        {
            "Key": account.key,
            "Standing": describe_vetting(account) if is_worker else None,
            "Balance": f"{format_amount(account.balance, unit)} after round {account.last_round}",
            "Pending": format_amount(account.pending, unit)
            + (", awaiting audits" if account.pending else ""),
            "Vested": f"{format_amount(account.vested, unit)}, of which settlements have paid "
            f"{account.paid:,}",
            "Forfeited": format_amount(account.forfeited, unit),
            "Deferred": f"{format_amount(account.deferred, unit)}, paid if its audits pass"
            if account.deferred
            else None,
            "Payout address": account.payout_address.address if account.payout_address else "none",
            "Not paid": REFUSED_ADDRESS_WARNING if account.is_address_refused else None,
            "Stake": account.stake and describe_stake(account.stake, unit, minimum_stake),
        }
    )


def _print_worker_rounds(statement: "Statement[UpdateResult]") -> None:
    from hearthline.protocol.scoring.explanations import explain_zero
    from hearthline.protocol.scoring.measurements import LOSS_SCALE

    rounds = statement.rounds
    rows = [
        (
            number,
            result.commit.body.sequence_count,
            result.measurement and f"{result.measurement.gain / LOSS_SCALE:.6f}",
            result.reward,
            result.deferred_reward or None,
            _describe_outcome(result),
        )
        if result
        else (number, None, None, 0, None, _describe_absence(statement, number, "no commitment"))
        for number, result in rounds.items()
    ]
    print_table(["Round", "Sequences", "Score (nats)", "Reward", "Deferred", "Outcome"], rows)
    reasons = {result.zero_reason for result in rounds.values() if result}
    for reason in sorted(filter(None, reasons)):
        typer.echo(f"{reason}: {explain_zero(reason)}")
    for absence in dict.fromkeys(statement.absences.values()):
        typer.echo(f"{absence.reason}: {escape_text(absence.explanation)}")
    if any(str(row[-1]).startswith("no_payout") for row in rows):
        typer.echo("no_payout: The update was accepted, but its reward rounds to 0.")
    for text, items in itertools.groupby(statement.explanations.items(), operator.itemgetter(1)):
        typer.echo(f"Round {', '.join(str(number) for number, _ in items)}: {escape_text(text)}")
    transfer_rows = [
        (
            entry.round_number,
            transfer.vested,
            transfer.forfeited,
            transfer.refunded,
            transfer.released,
            _TRANSFER_REASONS[transfer.reason].format(transfer.audited_round),
        )
        for entry in reversed(statement.account.entries)
        for transfer in entry.transfers
        if entry.round_number in rounds or transfer.forfeited
    ]
    if transfer_rows:
        columns = ["Round", "Vested", "Forfeited", "Refunded", "Released", "Reason"]
        print_table(columns, transfer_rows)


def _describe_outcome(result: "UpdateResult") -> str:
    if result.zero_reason:
        return result.zero_reason
    pay = "accepted" if result.reward else "no_payout"
    pay = f"deferred ({result.deferral_reason})" if result.deferral_reason else pay
    return f"{pay}, not merged ({result.no_weight_reason})" if result.no_weight_reason else pay


def _describe_absence(statement: "Statement[ResultT]", round_number: int, default: str) -> str:
    if absence := statement.absences.get(round_number):
        return f"{default} ({absence.reason})"
    return "lost in a restore" if round_number in statement.lost_rounds else default


def _print_validator_rounds(statement: "Statement[ValidatorResult]") -> None:
    rows = [
        (
            number,
            result.valid_report_count,
            result.missed_task_count,
            result.dispute_count,
            result.reward,
            result.slashed,
            result.suspension_reason,
        )
        if result
        else (number, None, None, None, 0, 0, _describe_absence(statement, number, "not drawn"))
        for number, result in statement.rounds.items()
    ]
    print_table(["Round", "Reports", "Missed", "Disputes", "Reward", "Slashed", "Note"], rows)


def _build_statement_command(
    role: str,
    description: str,
    select_query: "Callable[[CoordinatorClient], Callable[[int, str], Awaitable[ResultT]]]",
    print_rounds: "Callable[[Statement[ResultT]], None]",
) -> Callable[..., None]:
    """Return the command that prints the account of a key of `role`, and its latest rounds."""

    def show_account(
        url: UrlArgument,
        key: KeyOption = None,
        directory: DirectoryOption = None,
        round_count: RoundsOption = 10,
        timeout_s: TimeoutOption = REQUEST_TIMEOUT_S,
        as_json: JsonOption = False,
    ) -> None:
        from hearthline.client.accounts import add_explanations, fetch_statement

        public_key = resolve_public_key(key, directory, role)

        async def fetch_rounds(client: "CoordinatorClient") -> "Statement[Any]":
            statement: Statement[Any]
            statement = await fetch_statement(client, public_key, round_count, select_query(client))
            return await add_explanations(client, statement) if role == "worker" else statement

        statement = query_pool(url, timeout_s, fetch_rounds)
        if as_json:
            print_json(statement)
            return
        _print_account(statement.account, statement.minimum_stake, role == "worker")
        print_rounds(statement)

    show_account.__doc__ = description
    return show_account


show_rewards = _build_statement_command(
    "worker",
    "Show a worker's balance and explain zeros, deferred pay and unmerged updates.",
    lambda client: client.get_update_result,
    _print_worker_rounds,
)
show_statement = _build_statement_command(
    "validator",
    "Show a validator's pay, misses and disputes.",
    lambda client: client.get_validator_result,
    _print_validator_rounds,
)


def set_payout_address(
    url: UrlArgument,
    address: Annotated[str, typer.Argument(metavar="ADDRESS", help="Where rewards are settled.")],
    directory: DirectoryOption = None,
    timeout_s: TimeoutOption = REQUEST_TIMEOUT_S,
    as_json: JsonOption = False,
) -> None:
    """Set the payout address of a key.

    The default key is the worker's or the validator's, if only one of them exists.
    """
    from hearthline.client.accounts import change_payout_address

    directory = find_key_directory(directory, "worker", "validator")
    signing_key = load_signing_key(directory)
    account = query_pool(
        url,
        timeout_s,
        lambda client: change_payout_address(client, signing_key, address.strip(), directory),
    )
    (print_json if as_json else _print_account)(account)


def leave_pool(
    url: UrlArgument,
    directory: DirectoryOption = None,
    wait: Annotated[bool, typer.Option(help="Wait until the open round is final.")] = True,
    timeout_s: TimeoutOption = 60.0,
    as_json: JsonOption = False,
) -> None:
    """Drain a validator and release its stake.

    Keep the validator running until this command returns.
    """
    from hearthline.client.accounts import retire_validator

    directory = find_key_directory(directory, "validator")
    signing_key = load_signing_key(directory)
    if wait:
        typer.echo("Keep the validator running until the open round is final.", err=True)
    account = query_pool(
        url, timeout_s, lambda client: retire_validator(client, signing_key, wait, directory)
    )
    (print_json if as_json else _print_account)(account)
    if wait:
        typer.echo("The validator has no more tasks and can be stopped.", err=True)
