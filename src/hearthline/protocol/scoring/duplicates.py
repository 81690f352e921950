"""Limits the weight of updates with equal values. Only a replay decides their pay."""

from collections.abc import Hashable


class DuplicateWeights:
    """Merges equal values once, with the largest weight. The earliest commit wins a tie.

    A sum does not depend on which of the equal files it reads, so a finished one stays valid.
    """

    def __init__(self) -> None:
        self._holders: dict[Hashable, tuple[int, int]] = {}  # (weight, negated update index)
        self._duplicates: dict[int, Hashable] = {}

    def compute_added_weight(self, fingerprint: Hashable, weight: int) -> int:
        """Return the part of `weight` that the values with `fingerprint` do not have yet."""
        return max(0, weight - self._holders.get(fingerprint, (0, 0))[0])

    def add_weight(self, update_index: int, fingerprint: Hashable, weight: int) -> int | None:
        """Add a final, positive `weight`. Return the index of the update that now has none."""
        rank = (weight, -update_index)
        if (holder := self._holders.setdefault(fingerprint, rank)) == rank:
            return None
        self._holders[fingerprint], index = max(holder, rank), -min(holder, rank)[1]
        self._duplicates[index] = fingerprint
        return index

    def list_pairs(self) -> list[tuple[int, int]]:
        """Return (index, index of the equal update that has the weight) of each duplicate."""
        return sorted((index, -self._holders[item][1]) for index, item in self._duplicates.items())
