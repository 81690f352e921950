"""Runs the operator's payment command for a settlement, and records its transfer ID once.

The command starts by itself only in the process that logged the settlement. Any later process
cannot know whether money has moved, so it needs the operator's answer.
"""

from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import IO, NamedTuple

import msgspec

from hearthline.operations.user_commands import run_user_command
from hearthline.pool.directory import PoolDirectory
from hearthline.pool.files import write_atomically
from hearthline.pool.settlement_files import TRANSFER_SUFFIX, get_settlement_path
from hearthline.protocol.amounts import format_amount
from hearthline.protocol.crypto import Digest
from hearthline.protocol.errors import HearthlineError
from hearthline.protocol.ledger.settlements import RecordedSettlement

_OUTPUT_SUFFIX = ".output"
_MAX_TRANSFER_ID_LENGTH = 256


class PaymentRequest(NamedTuple):
    """The payment options of `settle`."""

    command: str | None = None
    retried_attempt: str | None = None  # the name of an attempt that moved no money
    transfer_id: str | None = None  # of a payment that the operator has looked up or made

    @property
    def is_resolution(self) -> bool:
        """Whether this concerns an earlier settlement, so that no new one may be recorded."""
        return self.retried_attempt is not None or self.transfer_id is not None


class _TransferRecord(msgspec.Struct):
    root: Digest  # of the settlement
    attempt_count: int = 0  # of payment commands that may have started
    transfer_id: str | None = None


def pay_settlement(
    pool: PoolDirectory, settlement: RecordedSettlement, is_new: bool, request: PaymentRequest
) -> str | None:
    """Return the transfer ID of `settlement`, or None if the operator pays its file.

    `is_new` says that this process logged it. The caller holds the lock of the settlements, and
    keeps `settlement` unreported if this raises.
    """
    json_path = get_settlement_path(pool, settlement.number).absolute()
    path = json_path.with_suffix(TRANSFER_SUFFIX)
    record = _read_record(path) if path.exists() else _TransferRecord(settlement.root)
    if record.root != settlement.root:
        raise HearthlineError(
            f"{path} is for another settlement {settlement.number}, which a restore has lost; if "
            "that was paid, the new one repeats its payments"
        )
    if record.transfer_id is not None:
        if request.transfer_id not in (None, record.transfer_id):
            raise HearthlineError(f"{path} already has the transfer ID {record.transfer_id!r}")
        return record.transfer_id
    if request.transfer_id is not None:
        return _record_transfer(path, record, request.transfer_id)
    if request.command is None and not record.attempt_count:
        return None
    is_unpaid = is_new and not record.attempt_count
    is_unpaid |= request.retried_attempt == _name_attempt(settlement, record)
    variables = {
        "csv_file": json_path.with_suffix(".csv"),
        "json_file": json_path,
        "settlement": settlement.number,
        "total_amount": settlement.total_amount,
        "reward_unit": settlement.reward_unit or "",
        "root": settlement.root,
    }
    output_path = json_path.with_suffix(_OUTPUT_SUFFIX)
    with _lock_output_file(output_path) as output_file:
        if request.command is None or not is_unpaid:
            raise _build_unknown_error("an earlier command recorded it", settlement, record)
        record.attempt_count += 1
        _write_record(path, record)
        offset = output_file.tell()
        try:
            run_user_command(request.command, variables, output_file)
            lines = output_path.read_bytes()[offset:].decode(errors="replace").strip().splitlines()
            return _record_transfer(path, record, lines[-1].strip() if lines else "")
        except HearthlineError as error:
            raise _build_unknown_error(str(error), settlement, record) from error


@contextmanager
def _lock_output_file(path: Path) -> Iterator[IO[bytes]]:
    """Open `path` for appending, unless a process of an earlier payment command has it open.

    The command inherits the lock, and can outlive `settle`. `filelock` would unlock it on exit.
    """
    import fcntl  # only `--exec` needs a POSIX system

    path.touch(mode=0o600)
    with path.open("ab") as file:
        try:
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise HearthlineError(
                f"an earlier --exec command is still running, and may yet pay {path.stem}; wait "
                f"for the processes that have {path} open, or end them"
            ) from None
        yield file


def _name_attempt(settlement: RecordedSettlement, record: _TransferRecord) -> str:
    """Return a name that changes with each attempt, so that a repeated retry is refused."""
    return f"{settlement.number}-{record.attempt_count}"


def _build_unknown_error(
    cause: str, settlement: RecordedSettlement, record: _TransferRecord
) -> HearthlineError:
    total = format_amount(settlement.total_amount, settlement.reward_unit or "")
    return HearthlineError(
        f"settlement {settlement.number} (total {total}, root "
        f"{settlement.root}) may have been paid: {cause}. Look it up; the command's output is in "
        f"settlement-{settlement.number:04}{_OUTPUT_SUFFIX}. "
        "If it is paid, or after you have paid the rest, run `settle --transfer-id ID`; if "
        f"nothing is paid, add `--retry {_name_attempt(settlement, record)}` to `settle --exec`"
    )


def _record_transfer(path: Path, record: _TransferRecord, transfer_id: str) -> str:
    if not (0 < len(transfer_id.strip()) <= _MAX_TRANSFER_ID_LENGTH and transfer_id.isprintable()):
        raise HearthlineError(
            f"a transfer ID has 1 to {_MAX_TRANSFER_ID_LENGTH} printable characters, unlike "
            f"{transfer_id!r:.80}"
        )
    for other_path in path.parent.glob(f"settlement-*{TRANSFER_SUFFIX}"):
        if _read_record(other_path).transfer_id == transfer_id:
            raise HearthlineError(f"the transfer ID {transfer_id!r} is that of {other_path.stem}")
    record.transfer_id = transfer_id
    _write_record(path, record)
    return transfer_id


def _read_record(path: Path) -> _TransferRecord:
    try:
        return msgspec.json.decode(path.read_bytes(), type=_TransferRecord)
    except msgspec.DecodeError as error:
        raise HearthlineError(f"cannot read {path}, which records a payment: {error}") from error


def _write_record(path: Path, record: _TransferRecord) -> None:
    write_atomically(path, msgspec.json.encode(record) + b"\n")
