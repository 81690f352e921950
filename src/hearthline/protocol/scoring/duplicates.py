"""Limits the weight of updates with equal values. Only a replay decides their pay."""

from collections.abc import Hashable

from hearthline.protocol.records import RoundOpening
from hearthline.protocol.scoring.measurements import ScoringRules


def has_duplicate_check(opening: RoundOpening, rules: ScoringRules) -> bool:
    """Return whether all equal updates lose their weight, as before scoring revision 2."""
    is_revised = opening.parameters.scoring.is_revised
    return opening.protocol_rules.has_baseline and rules.min_excess is None and not is_revised


class DuplicateFinder:
    """Compares each reveal with all earlier ones, in constant time."""

    def __init__(self, opening: RoundOpening, rules: ScoringRules) -> None:
        self.equal_indexes: dict[int, int] = {}  # from an update's index to that of an equal one
        self._first_indexes: dict[Hashable, int] = {}
        self._is_enabled = has_duplicate_check(opening, rules)

    def add_update(self, update_index: int, fingerprint: Hashable) -> None:
        """Add an update whose values have `fingerprint`."""
        if not self._is_enabled:
            return
        first_index = self._first_indexes.setdefault(fingerprint, update_index)
        if first_index != update_index:
            self.equal_indexes[update_index] = first_index
            self.equal_indexes.setdefault(first_index, update_index)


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
