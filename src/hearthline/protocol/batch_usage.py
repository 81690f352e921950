"""Which held-out batches are used, when rounds draw from all segments at once.

A segment with n training sequences is due at the times 1/n, 2/n, ..., and the next batch is of the
segment that is due next.
"""

from collections.abc import Container, Mapping, Sequence
from fractions import Fraction

import msgspec

from hearthline.protocol.crypto import Digest, Seed
from hearthline.protocol.genesis import DataSegment
from hearthline.protocol.records import BatchId
from hearthline.protocol.sampling import compute_shuffle

# The measurements are in journal/bugs/small-segments-zero-honest-updates.md.
_SMALL_SEGMENT_PERCENT = 33  # of the training sequences
_MAX_SORTED_BATCH_COUNT = 3  # with more, one score batch is under half of the gradient


def _get_weight(segment: DataSegment) -> int:
    return max(1, segment.training_sequence_count)


def _find_next_numerator(
    segments: Sequence[DataSegment], index: int, time: Fraction, last_index: int
) -> int:
    """Return the numerator at which segment `index` is due, after `last_index` was at `time`."""
    numerator, remainder = divmod(time.numerator * _get_weight(segments[index]), time.denominator)
    return numerator + (bool(remainder) or index <= last_index)


def _list_latest_segments(segments: Sequence[DataSegment]) -> list[int]:
    """Return the indexes of the fewest latest segments that are not small together."""
    weights = [0 if segment.is_withdrawn else _get_weight(segment) for segment in segments]
    missing_weight, indexes = _SMALL_SEGMENT_PERCENT * sum(weights), []
    for index in reversed(range(len(segments))):
        if missing_weight > 0:
            indexes.append(index)
        missing_weight -= 100 * weights[index]
    return indexes


def sort_round_batches(
    segments: Sequence[DataSegment], batches: Sequence[BatchId]
) -> tuple[BatchId, ...]:
    """Move the batches of small segments back. The first supplies the slice, the last the step.

    A shard has few rows of a small segment. If that is in another script, an honest update's gain
    and divergence on it depend on those rows, and differ a hundredfold among updates.
    """
    weights = {
        index: _get_weight(segment)
        for index, segment in enumerate(segments)
        if not segment.is_withdrawn
    }
    total_weight = sum(weights.values())
    small_weights = {
        index: weight
        for index, weight in weights.items()
        if 100 * weight < _SMALL_SEGMENT_PERCENT * total_weight
    }
    # Small segments get the step batch only if large ones keep at least half of the step batches.
    is_rare = 2 * len(batches) * sum(small_weights.values()) <= total_weight
    count = len(batches) if is_rare and len(batches) <= _MAX_SORTED_BATCH_COUNT else -1
    ordered = sorted(batches[:count], key=lambda batch: batch[0] in small_weights)
    return (*ordered, *batches[count:])


class BatchUsage(msgspec.Struct):
    """The number of used batches of each segment. A segment's batches are used in order."""

    used_counts: dict[Digest, int] = {}  # by `held_out_root`, also of unlogged segments
    lost_batch_count: int = 0  # that each added segment skips: lost rounds may have had it
    last_due_time: tuple[int, int] = (0, 0)  # (numerator, segment index) of the last batch

    def get_used_count(self, segment: DataSegment) -> int:
        """Return the index of the next batch of `segment`."""
        return self.used_counts.get(segment.held_out_root, 0)

    def count_unused_batches(self, segment: DataSegment) -> int:
        """Return how many batches of `segment` further rounds can use."""
        unused_count = segment.held_out_batch_count - self.get_used_count(segment)
        return 0 if segment.is_withdrawn else max(0, unused_count)

    def count_usable_batches(self, segments: Sequence[DataSegment]) -> int:
        """Return how many batches rounds can take until the latest data has none.

        Further rounds would train on that data, but be scored only on the earlier data.
        """
        schedule = self._list_next_numerators(segments)
        counts = {index: self.count_unused_batches(segments[index]) for index in schedule}
        end_time, end_index = max(
            (
                (Fraction(schedule[index] + counts[index] - 1, _get_weight(segments[index])), index)
                for index in _list_latest_segments(segments)
                if index in schedule
            ),
            default=(Fraction(0), -1),
        )
        return sum(
            min(
                counts[index],
                max(0, _find_next_numerator(segments, index, end_time, end_index) - numerator),
            )
            for index, numerator in schedule.items()
        )

    def raise_used_counts(self, used_counts: Mapping[Digest, int]) -> None:
        """Mark at least `used_counts` batches as used."""
        for root, count in used_counts.items():
            self.used_counts[root] = max(count, self.used_counts.get(root, 0))

    def take_batches(
        self, segments: Sequence[DataSegment], count: int, seed: Seed, *, may_reuse: bool = False
    ) -> tuple[BatchId, ...]:
        """Mark up to `count` further batches as used, and return them.

        `seed` shuffles their segments; otherwise, one segment could supply every step batch. With
        `may_reuse`, a segment without unused batches supplies random ones that earlier rounds used.
        """
        spare_batches = {
            index: compute_shuffle(seed, self._count_used_batches(segment), "reused", index)
            for index, segment in enumerate(segments)
            if may_reuse and not segment.is_withdrawn and self.count_unused_batches(segment) < count
        }
        batches = [
            item for _ in range(count) if (item := self._take_batch(segments, spare_batches))
        ]
        order = compute_shuffle(seed, len(batches), "batch-order")
        segment_indexes = [batches[index][0] for index in order]
        by_segment = {
            index: iter([batch for batch in batches if batch[0] == index])
            for index in set(segment_indexes)
        }
        return tuple(next(by_segment[index]) for index in segment_indexes)

    def _count_used_batches(self, segment: DataSegment) -> int:
        return min(self.get_used_count(segment), segment.held_out_batch_count)

    def _list_next_numerators(
        self, segments: Sequence[DataSegment], reusable_indexes: Container[int] = ()
    ) -> dict[int, int]:
        """Return the numerator of the next due time, by the index of each segment with batches."""
        last_numerator, last_index = self.last_due_time
        last_time = Fraction(last_numerator, _get_weight(segments[last_index]))
        return {
            index: _find_next_numerator(segments, index, last_time, last_index)
            for index, segment in enumerate(segments)
            if self.count_unused_batches(segment) or index in reusable_indexes
        }

    def _take_batch(
        self, segments: Sequence[DataSegment], spare_batches: Mapping[int, list[int]]
    ) -> BatchId | None:
        reusable_indexes = {index for index, batches in spare_batches.items() if batches}
        due_times = [
            (Fraction(numerator, _get_weight(segments[index])), index, numerator)
            for index, numerator in self._list_next_numerators(segments, reusable_indexes).items()
        ]
        if not due_times:
            return None
        _, index, numerator = min(due_times)
        self.last_due_time, batch_index = (numerator, index), self.get_used_count(segments[index])
        if not self.count_unused_batches(segments[index]):
            return index, spare_batches[index].pop()
        self.used_counts[segments[index].held_out_root] = batch_index + 1
        return index, batch_index
