"""Which of a round's equal updates open training pays and merges. No replay identifies it."""

from collections.abc import Sequence
from typing import NamedTuple

from hearthline.protocol.scoring.decisions import Standing
from hearthline.protocol.scoring.measurements import Measurement

_MIN_ERROR_COUNT = 4  # standard errors by which a later commitment's excess must be larger


class EqualUpdate(NamedTuple):
    """One of several updates that have equal values, and would each earn credit."""

    measurement: Measurement
    sequence_count: int
    standing: Standing


def choose_original(updates: Sequence[EqualUpdate]) -> int:
    """Return the index of the paid one of `updates`, which are in the order of their commitments.

    A copier needs the values to commit, so the first commitment is paid. A later one is paid
    instead if it is a reference worker's, or if the values clearly help its shard more.
    """
    index = 0
    for later_index, later in enumerate(updates):
        if updates[index].standing is Standing.REFERENCE:
            break
        if later.standing is Standing.REFERENCE or _has_larger_excess(later, updates[index]):
            index = later_index
    return index


def _has_larger_excess(later: EqualUpdate, earlier: EqualUpdate) -> bool:
    """The error assumes two shards as short as `later`, so a short copy cannot enlarge it."""
    difference = max(0, later.measurement.excess - earlier.measurement.excess)
    spread = max(later.measurement.spread, earlier.measurement.spread)
    return difference**2 * later.sequence_count > 2 * (_MIN_ERROR_COUNT * spread) ** 2
