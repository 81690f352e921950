"""Finds updates with equal values, in a round whose rules have no shard test to reject copies."""

from collections.abc import Hashable

from hearthline.protocol.records import RoundOpening
from hearthline.protocol.scoring.measurements import ScoringRules


def has_duplicate_check(opening: RoundOpening, rules: ScoringRules) -> bool:
    """Return whether equal updates lose their weight in the round of `opening`."""
    return opening.protocol_rules.has_baseline and rules.min_excess is None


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
