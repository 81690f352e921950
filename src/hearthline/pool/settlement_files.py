"""The operator's copies of recorded settlements, which outlast a loss of the ledger."""

from collections.abc import Iterable
from pathlib import Path

import msgspec

from hearthline.pool.directory import PoolDirectory
from hearthline.pool.files import write_atomically
from hearthline.protocol.errors import HearthlineError
from hearthline.protocol.ledger.settlements import (
    RecordedSettlement,
    SettlementSummary,
    is_settlement_authentic,
)

SETTLEMENTS_DIRECTORY = "settlements"
UNREPORTED_SUFFIX = ".unreported"  # of a marker that exists until `settle` has printed its result
TRANSFER_SUFFIX = ".transfer"  # of the record of the payment


def get_settlement_path(pool: PoolDirectory, number: int) -> Path:
    """Return the path of the signed JSON file of settlement `number`."""
    return pool.path / SETTLEMENTS_DIRECTORY / f"settlement-{number:04}.json"


def write_settlement_file(path: Path, settlement: RecordedSettlement) -> None:
    """Write the signed JSON file of `settlement` to `path`."""
    write_atomically(path, msgspec.json.encode(settlement) + b"\n")


def find_last_settlement_file(pool: PoolDirectory) -> int:
    """Return the highest number among the settlement files, or 0."""
    return find_last_settlement_number(pool.path)


def find_last_settlement_number(path: Path) -> int:
    """Like `find_last_settlement_file`, for a backup or a directory that is no pool's yet."""
    paths = (path / SETTLEMENTS_DIRECTORY).glob("settlement-*.json")
    suffixes = (path.stem.removeprefix("settlement-") for path in paths)
    return max((int(suffix) for suffix in suffixes if suffix.isdecimal()), default=0)


def check_settlement_files(pool: PoolDirectory, summaries: Iterable[SettlementSummary]) -> None:
    """Raise if a file has another settlement than the one of its number in `summaries`."""
    for summary in summaries:
        path = get_settlement_path(pool, summary.number)
        name = path.relative_to(pool.path)
        try:
            if msgspec.json.decode(path.read_bytes(), type=SettlementSummary) == summary:
                continue
        except FileNotFoundError:
            continue
        except (OSError, msgspec.DecodeError) as error:
            raise HearthlineError(
                f"cannot compare {name} with the backup: {error}; replace it with an intact copy, "
                f"or move it away if the root that you paid is {summary.root}"
            ) from error
        raise HearthlineError(
            f"{name} differs from the backup's settlement {summary.number}, so its payments would "
            "be repeated; restore a backup that has that file, or one from before settlement "
            f"{summary.number}"
        )


def read_settlement_files(pool: PoolDirectory, first_number: int) -> list[RecordedSettlement]:
    """Return the settlements from `first_number` on. A gap or a modified file is an error."""
    settlements = []
    for number in range(first_number, find_last_settlement_file(pool) + 1):
        path = get_settlement_path(pool, number)
        try:
            settlement = msgspec.json.decode(path.read_bytes(), type=RecordedSettlement)
        except (OSError, msgspec.DecodeError) as error:
            raise HearthlineError(
                f"cannot read {path}, without which its payments would be repeated: {error}"
            ) from error
        is_authentic = is_settlement_authentic(settlement, pool.pool_id, pool.genesis.pool_key)
        if settlement.number != number or not is_authentic:
            raise HearthlineError(f"{path} is not settlement {number} as this pool signed it")
        settlements.append(settlement)
    return settlements
