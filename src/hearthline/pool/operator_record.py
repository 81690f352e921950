"""What the operator's commands have seen of the pool, with which a restore checks its source."""

from collections.abc import Iterable, Mapping
from pathlib import Path

import msgspec

from hearthline.pool.files import acquire_lock, write_atomically
from hearthline.protocol.crypto import PublicKey
from hearthline.protocol.entries import ConfirmStakes, RegisterValidator
from hearthline.protocol.errors import HearthlineError
from hearthline.protocol.operator_entries import process_operator_entry
from hearthline.protocol.pool_state import PoolState
from hearthline.protocol.records import Stake

OPERATOR_RECORD_FILE = "operator-record.json"

_LOCK_FILE = "operator-record.lock"


class RecordedDeposit(msgspec.Struct, frozen=True):
    """An acknowledged `register-validator`."""

    key: PublicKey
    amount: int


class RecordedRound(msgspec.Struct, frozen=True, order=True):
    """A final round. A pool that has started again from empty disks has another of its number."""

    number: int = 0
    body_digest: str = ""


class OperatorRecord(msgspec.Struct, frozen=True):
    """Lower bounds only: an outdated copy lacks facts, but has no false ones."""

    log_version: str = ""  # that a write quorum of the log archive has held
    deposits: dict[str, RecordedDeposit] = {}  # by deposit ID
    ended_stakes: dict[PublicKey, Stake] = {}  # of keys that have left, retired or been ejected
    final_round: RecordedRound = RecordedRound()

    def merge_record(self, other: "OperatorRecord") -> "OperatorRecord":
        """Return the facts of both records. A stake ends once, but a slash can follow."""
        ejected = {key: stake for key, stake in self.ended_stakes.items() if stake.is_ejected}
        return OperatorRecord(
            max(self.log_version, other.log_version),
            self.deposits | other.deposits,
            self.ended_stakes | other.ended_stakes | ejected,
            max(self.final_round, other.final_round),
        )

    def restore_stakes(self, state: PoolState) -> list[PublicKey]:
        """Give `state` the deposits and the ends of stakes that it lacks; return the ends' keys."""
        # The pool accepted each deposit, under a minimum and after confirmations that may be lost.
        parameters = state.parameters
        state.parameters = msgspec.structs.replace(parameters, minimum_stake=1)
        for deposit_id, deposit in self.deposits.items():
            if deposit_id not in state.deposit_ids and deposit.key in state.stakes:
                process_operator_entry(state, ConfirmStakes((deposit.key,)))
            entry = RegisterValidator(deposit.key, deposit.amount, deposit_id)
            process_operator_entry(state, entry)
        state.parameters = parameters
        ended_stakes = select_ended_stakes(state.stakes)
        later_stakes = {
            key: stake
            for key, stake in self.ended_stakes.items()
            if key not in ended_stakes or stake.is_ejected > ended_stakes[key].is_ejected
        }
        state.stakes.update(later_stakes)
        return list(later_stakes)


def select_ended_stakes(stakes: Mapping[PublicKey, Stake]) -> dict[PublicKey, Stake]:
    """Return the `stakes` that have a `release_round`, other than through a restore."""
    confirmed = {key: stake.unconfirmed or stake for key, stake in stakes.items()}
    return {key: stake for key, stake in confirmed.items() if stake.release_round is not None}


def read_operator_record(directories: Iterable[Path]) -> OperatorRecord:
    """Return the union of the records in `directories`, which need not have one."""
    record = OperatorRecord()
    for path in filter(Path.exists, (item / OPERATOR_RECORD_FILE for item in directories)):
        try:
            record = record.merge_record(
                msgspec.json.decode(path.read_bytes(), type=OperatorRecord)
            )
        except msgspec.DecodeError as error:
            message = f"{path} is corrupt ({error}); copy it from a backup, or delete it"
            raise HearthlineError(message) from error
    return record


def write_operator_record(pool_path: Path, record: OperatorRecord) -> None:
    """Replace the record in `pool_path`."""
    write_atomically(pool_path / OPERATOR_RECORD_FILE, msgspec.json.encode(record) + b"\n")


def extend_operator_record(pool_path: Path, addition: OperatorRecord) -> OperatorRecord:
    """Add the facts of `addition` to the record in `pool_path`, and return the result."""
    with acquire_lock(pool_path / _LOCK_FILE):
        previous = read_operator_record([pool_path])
        if (record := previous.merge_record(addition)) != previous:
            write_operator_record(pool_path, record)
    return record
