"""This user's record of exported ranges of rounds.

Anyone may export a range, so the ledger cannot record that. Each range is an empty file instead.
"""

from pathlib import Path

from hearthline.pool.files import lock_file, write_atomically
from hearthline.protocol.crypto import Digest
from hearthline.protocol.errors import HearthlineError


class ExportedRanges:
    """The ranges of pool `pool_id` that are recorded under `directory`."""

    def __init__(self, directory: Path, pool_id: Digest) -> None:
        self._directory = directory / pool_id

    def _list_ranges(self) -> list[tuple[int, int]]:
        names = (path.name.split("-") for path in self._directory.glob("rounds-*-*"))
        return sorted((int(first), int(last)) for _, first, last in names)

    async def add_range(self, first_round: int, last_round: int) -> None:
        """Record a range, or raise if it shares a round with a different recorded one."""
        self._directory.mkdir(parents=True, exist_ok=True)
        async with lock_file(self._directory / "lock"):
            ranges = self._list_ranges()
            for first, last in set(ranges) - {(first_round, last_round)}:
                if first <= last_round and first_round <= last:
                    raise HearthlineError(
                        f"rounds {first_round} to {last_round} overlap your export of rounds "
                        f"{first} to {last}, so paying both would pay twice; start at "
                        f"--first-round {ranges[-1][1] + 1}, or pass --allow-overlap for an export "
                        "that you will not pay"
                    )
            write_atomically(self._directory / f"rounds-{first_round}-{last_round}", b"")

    def check_paid_through_round(self, paid_through_round: int) -> None:
        """Raise if a first settlement after `paid_through_round` would repeat an export."""
        first, last = max(self._list_ranges(), default=(0, 0))
        if last > paid_through_round:
            raise HearthlineError(
                f"--paid-through-round is {paid_through_round}, but you have exported rounds "
                f"{first} to {last}; pass {last} if you have paid them, or else --allow-overlap"
            )
