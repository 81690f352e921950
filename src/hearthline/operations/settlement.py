"""Settlement files: what to pay each key, with Merkle proofs."""

import re
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

from hearthline.operations.connection import PoolClients, archive_directory
from hearthline.pool.directory import PoolDirectory
from hearthline.pool.files import lock_file, sync_path, write_atomically
from hearthline.pool.settlement_files import (
    TRANSFER_SUFFIX,
    UNREPORTED_SUFFIX,
    find_last_settlement_file,
    get_settlement_path,
    write_settlement_file,
)
from hearthline.protocol.amounts import format_amount
from hearthline.protocol.entries import RecordSettlement
from hearthline.protocol.errors import ErrorCode, HearthlineError, RefusedError
from hearthline.protocol.ledger.settlements import (
    RecordedSettlement,
    Settlement,
    SettlementHistory,
    build_settlement,
    is_settlement_authentic,
)

_REPORT_ONLY_VERSION = 5  # a pool of this genesis format has never offered a range for payment
_SHARED_COLUMNS = ("first_round", "last_round", "pool_id", "payment_count", "root")
_DATE_WORDS = (
    "jan(uary)?|feb(ruary)?|mar(ch)?|apr(il)?|may|june?|july?|aug(ust)?|sep(t|tember)?|oct(ober)?|"
    "nov(ember)?|dec(ember)?|[ap]m|(?<=[0-9])[tz]"
)
# Text that a spreadsheet would evaluate, or convert to a number, a date or a truth value.
_CONVERTIBLE_PATTERN = re.compile(
    rf"(?is)[^a-z0-9].*|\d[\d\s.,:/%e+-]*|true|false|(?=.*\d)([\d\s.,:/+-]|{_DATE_WORDS})+"
)


class SettleResult(NamedTuple):
    """The settlement that `settle_vested_rewards` wrote to `csv_path`, if any, and what remains."""

    settlement: RecordedSettlement | None
    csv_path: Path | None
    is_new: bool  # False: an earlier command recorded it, and none here has reported it
    history: SettlementHistory
    unaddressed_amount: int  # newly recorded as paid from ranges, although its keys had no address


async def settle_vested_rewards(
    connection: PoolClients,
    pool: PoolDirectory,
    paid_through_round: int | None = None,
    last_settlement: int | None = None,
    report_result: Callable[[SettleResult], None] = lambda result: None,
    may_record: bool = True,
) -> SettleResult:
    """Record a settlement of everything that has vested and is unpaid, and write its files.

    The ledger cannot know what was paid from ranges (`paid_through_round`), or whether a restore
    lost a settlement (`last_settlement`), so the operator must state those once if they can apply.
    Until `report_result` has returned for a settlement, each call yields that settlement again.
    Without `may_record`, there must be such a settlement.
    """
    coordinator = connection.coordinator
    async with lock_file(pool.path / "settlements.lock"):
        history = await coordinator.get_settlement_history()
        _check_history(pool, history, paid_through_round, last_settlement)
        if not (may_record or _has_unreported_settlement(pool, history)):
            raise HearthlineError("no settlement awaits a payment; omit --retry and --transfer-id")
        if not history.settlements and paid_through_round:
            await connection.append_entry(RecordSettlement(1, paid_through_round, is_paid=True))
            history = await coordinator.get_settlement_history()
        number, is_new = len(history.settlements), False
        unaddressed_amount = 0
        for earlier_number in range(1, number):  # a backup's restore needs them without a gap
            if not (path := get_settlement_path(pool, earlier_number)).exists():
                earlier = await fetch_recorded_settlement(connection, earlier_number)
                write_settlement_file(path, earlier)
        if number and history.settlements[-1].is_paid:
            exported, _ = await _write_settlement(connection, pool, number)
            unaddressed_amount = sum(item.amount for item in exported.payments if not item.address)
        if not _has_unreported_settlement(pool, history):
            if not history.payable_amount:
                result = SettleResult(None, None, is_new, history, unaddressed_amount)
                report_result(result)
                return result
            await _check_budget(connection, history)
            number += 1
            is_new = await _log_settlement(connection, RecordSettlement(number, history.last_round))
        write_atomically(_get_unreported_path(pool, number), b"")
        settlement, csv_path = await _write_settlement(connection, pool, number)
        history = await coordinator.get_settlement_history()
        result = SettleResult(settlement, csv_path, is_new, history, unaddressed_amount)
        report_result(result)
        if csv_path.with_suffix(TRANSFER_SUFFIX).exists():
            await _archive_transfer(connection, pool, number)
        _get_unreported_path(pool, number).unlink()
        sync_path(csv_path.parent)
        return result


async def _archive_transfer(connection: PoolClients, pool: PoolDirectory, number: int) -> None:
    try:
        await archive_directory(connection, pool)
    except RefusedError as error:
        raise RefusedError(
            error.code,
            f"settlement {number} is paid, but its transfer ID is not archived yet "
            f"({error.refusal.message}); repeat `settle`, which will not pay it again",
        ) from error


def _get_unreported_path(pool: PoolDirectory, number: int) -> Path:
    return get_settlement_path(pool, number).with_suffix(UNREPORTED_SUFFIX)


def _has_unreported_settlement(pool: PoolDirectory, history: SettlementHistory) -> bool:
    if not (number := len(history.settlements)) or history.settlements[-1].is_paid:
        return False
    has_file = get_settlement_path(pool, number).exists()
    return not has_file or _get_unreported_path(pool, number).exists()


def _check_history(
    pool: PoolDirectory,
    history: SettlementHistory,
    paid_through_round: int | None,
    last_settlement: int | None,
) -> None:
    count = len(history.settlements)
    directory = get_settlement_path(pool, count).parent
    if (number := max(find_last_settlement_file(pool), last_settlement or 0)) > count:
        raise HearthlineError(
            f"the ledger has {count} settlements, so it would repeat the payments of settlement "
            f"{number}; put the missing JSON files into {directory}, and restore a backup again"
        )
    if not history.is_complete and last_settlement != count:
        raise HearthlineError(
            f"the pool was restored, and its ledger has {count} settlements; if you have paid no "
            f"later one, confirm that with --last-settlement {count}"
        )
    may_have_paid_ranges = pool.genesis.format_version < _REPORT_ONLY_VERSION
    if (
        not count
        and paid_through_round is None
        and (may_have_paid_ranges or not history.is_complete)
    ):
        raise HearthlineError(
            "this is the pool's first recorded settlement: pass --paid-through-round with the last "
            "round that you have paid from an export of a range, even if a restore lost it, or 0 "
            "if you have paid nothing. Amounts that you carry over from those exports stay yours "
            "to pay if `hearthline settlement URL --number 1` then lists their key"
        )
    if count and paid_through_round is not None:
        first = history.settlements[0]
        if paid_through_round != (recorded_round := first.last_round if first.is_paid else 0):
            raise HearthlineError(
                f"--paid-through-round is {paid_through_round}, but the ledger has already "
                f"recorded {recorded_round}; omit the option"
            )


async def _log_settlement(connection: PoolClients, entry: RecordSettlement) -> bool:
    """Return False if a command in another directory has logged `entry.number` first."""
    try:
        await connection.append_entry(entry)
    except RefusedError as error:
        if error.code is not ErrorCode.STALE_SEQUENCE_NUMBER:
            raise
        return False
    return True


async def _check_budget(connection: PoolClients, history: SettlementHistory) -> None:
    """Raise if a restored pool owes rewards whose budget has been paid out for lost rounds."""
    parameters = await connection.coordinator.get_parameters()
    budget, unit = parameters.total_budget, parameters.reward_unit
    amount = history.payable_amount + sum(item.total_amount for item in history.settlements)
    status = await connection.coordinator.get_status()
    if any(item.is_paid for item in history.settlements):
        amount = max(amount, status.spent_amount)  # after a restore, it may list only some exports
    if 0 < budget < amount and status.lost_rounds:
        raise HearthlineError(
            f"the restored pool has paid or owes up to {format_amount(amount, unit)}, more than "
            f"total_budget ({budget:,}); no new payment was recorded. To pay the rest, raise "
            "total_budget"
        )


async def _write_settlement(
    connection: PoolClients, pool: PoolDirectory, number: int
) -> tuple[RecordedSettlement, Path]:
    settlement = await fetch_recorded_settlement(connection, number)
    path = get_settlement_path(pool, number)
    if not settlement.is_paid:
        write_atomically(path.with_suffix(".csv"), format_settlement_csv(settlement).encode())
    write_settlement_file(path, settlement)
    return settlement, path.with_suffix(".csv")


async def fetch_recorded_settlement(connection: PoolClients, number: int) -> RecordedSettlement:
    """Return settlement `number`, after checking its signature, totals and proofs."""
    settlement, info = await connection.coordinator.get_recorded_settlement(number), connection.info
    is_authentic = is_settlement_authentic(settlement, info.pool_id, info.genesis.pool_key)
    if settlement.number != number or not is_authentic:
        raise HearthlineError(f"the response is not settlement {number} as the pool signed it")
    return settlement


async def fetch_settlement(
    connection: PoolClients, first_round: int, last_round: int, allow_revoked_addresses: bool
) -> Settlement:
    """Return the settlement of an inclusive range, after checking its total, root and proofs."""
    settlement = await connection.coordinator.get_settlement(
        first_round, last_round, allow_revoked_addresses
    )
    rows = settlement.rows
    if settlement != build_settlement(connection.info.pool_id, first_round, last_round, rows):
        raise HearthlineError("the settlement's total, root or proofs do not match its payments")
    return settlement


def escape_cell(text: str) -> str:
    """Prefix an apostrophe unless a spreadsheet reads `text` as text.

    Removing one leading apostrophe, if there is one, always restores `text`.
    """
    return f"'{text}" if _CONVERTIBLE_PATTERN.fullmatch(text) else text


def format_settlement_csv(settlement: Settlement) -> str:
    """Return one row per payment. Each row holds everything that its proof needs."""
    columns = list(_SHARED_COLUMNS)
    if isinstance(settlement, RecordedSettlement):
        columns += ["number", "reward_unit"] if settlement.reward_unit else ["number"]
    lines = [_format_cells("key", "address", "amount", "index", "proof", *columns)]
    shared = _format_cells(*(getattr(settlement, name) for name in columns))
    for item in settlement.payments:
        cells = (item.key, item.address or "", item.amount, item.index, " ".join(item.proof))
        lines.append(f"{_format_cells(*cells)},{shared}")
    return "\r\n".join([*lines, ""])


def _format_cells(*cells: str | int) -> str:
    """Equal `csv.QUOTE_NONNUMERIC`, whose writer copies each character of a proof separately."""
    return ",".join(
        '"' + escape_cell(cell).replace('"', '""') + '"' if isinstance(cell, str) else str(cell)
        for cell in cells
    )
