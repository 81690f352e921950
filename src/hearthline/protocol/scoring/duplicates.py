"""Search for near-duplicate sketches by bit-sampling locality-sensitive hashing.

Two sketches are compared only if they agree on all sampled bits of some band. Every verdict rests
on the full Hamming distance of an actual pair. All arithmetic is in integers.
"""

from functools import cache

import numpy as np
from numpy.typing import NDArray

from hearthline.protocol.sampling import compute_shuffle

SKETCH_SIZE = 128
MAX_DUPLICATE_DISTANCE = 147  # differing bits expected at cosine 0.9: 1024 * acos(0.9) / pi

_WORD_COUNT = SKETCH_SIZE // 8
_BAND_COUNT = 128
_WORDS_PER_BAND = 3
_BITS_PER_WORD = 8
_BATCH_SIZE = 256
# A pair is dropped early if its first words differ by 4.6 standard deviations more than they do
# at MAX_DUPLICATE_DISTANCE.
_PREFIX_WORD_COUNT = 3
_MAX_PREFIX_DISTANCE = 48
# A table is a sorted array of entries: 8 bits of band, 32 bits of key hash, 24 bits of position.
_POSITION_MASK = np.uint64(2**24 - 1)
_HISTORY_INDEX = -1

_Words = NDArray[np.uint64]  # shape (_WORD_COUNT, sketch count)
_Table = NDArray[np.uint64]
_Positions = NDArray[np.int64]


class DuplicateIndex:
    """Finds the updates that nearly equal a sketch in `history` or one of a lower update index.

    Sketches are searched in batches as they are added, so `find_duplicates` has at most one batch
    left to process.
    """

    def __init__(self, history: bytes = b"") -> None:
        self._words = _decode_words(history)
        self._history_count = self._count = self._words.shape[1]
        self._update_indexes = np.full(self._count, _HISTORY_INDEX, np.int64)
        self._is_duplicate = np.zeros(self._count, np.bool_)
        self._history_table: _Table = np.empty(0, np.uint64)
        self._round_buffer: _Table = np.empty(0, np.uint64)
        self._round_table = self._round_buffer  # the used prefix of `_round_buffer`
        self._unmerged_entries: _Table = np.empty(0, np.uint64)
        self._pending: dict[int, bytes] = {}

    def add_sketch(self, update_index: int, sketch: bytes) -> None:
        """Add the `sketch` of the update at `update_index`, in any order."""
        if len(sketch) != SKETCH_SIZE:
            raise ValueError(f"sketch has {len(sketch)} bytes, expected {SKETCH_SIZE}")
        if self._history_count and not len(self._history_table):
            # Deferred to the first reveal, so that it delays neither the opening nor the seal.
            self._history_table = _build_table(self._words, 0)
        self._pending[update_index] = sketch
        if len(self._pending) == _BATCH_SIZE:
            self._process_pending()
            self._merge_entries()

    def find_duplicates(self) -> set[int]:
        """Return the update indexes of all duplicates. Call it after the last `add_sketch`."""
        if self._pending:
            self._process_pending()
        return set(self._update_indexes[self._is_duplicate].tolist())

    def _process_pending(self) -> None:
        start = self._count
        self._append_pending()
        left, right = np.triu_indices(self._count - start, 1)
        self._compare_pairs(left + start, right + start)
        entries = _build_table(self._words[:, start : self._count], start)
        self._search_table(self._history_table, entries, stop_at_match=True)
        is_new_bucket = self._search_table(self._round_table, entries, stop_at_match=False) == 0
        is_new_bucket[1:] &= (entries[1:] ^ entries[:-1]) > _POSITION_MASK
        # A known duplicate enters only empty buckets, so copies of one update never lengthen one.
        self._unmerged_entries = entries[
            is_new_bucket | ~self._is_duplicate[_get_positions(entries)]
        ]

    def _merge_entries(self) -> None:
        start = len(self._round_table)
        end = start + len(self._unmerged_entries)
        if end > len(self._round_buffer):
            self._round_buffer = np.empty(2 * end, np.uint64)
            self._round_buffer[:start] = self._round_table
        self._round_table = self._round_buffer[:end]
        self._round_table[start:] = self._unmerged_entries
        self._round_table.sort(kind="stable")  # merges sorted runs in linear time
        self._unmerged_entries = np.empty(0, np.uint64)

    def _append_pending(self) -> None:
        start, self._count = self._count, self._count + len(self._pending)
        if self._count > self._words.shape[1]:
            self._words = np.pad(self._words, ((0, 0), (0, self._count - self._history_count)))
        self._words[:, start : self._count] = _decode_words(b"".join(self._pending.values()))
        self._update_indexes = np.append(self._update_indexes, list(self._pending))
        self._is_duplicate = np.append(self._is_duplicate, [False] * len(self._pending))
        self._pending.clear()

    def _search_table(self, table: _Table, entries: _Table, *, stop_at_match: bool) -> _Positions:
        """Compare each of `entries` with its bucket in `table`, and return the bucket sizes."""
        starts = _count_lower_entries(table, entries & ~_POSITION_MASK)
        ends = starts.copy()
        if len(table):
            hits = np.flatnonzero((table.take(starts, mode="clip") ^ entries) <= _POSITION_MASK)
            ends[hits] = _count_lower_entries(table, entries[hits] | _POSITION_MASK)
        bucket_sizes = ends - starts
        positions = _get_positions(entries)
        depth = 1
        while True:
            is_active = starts < ends
            if stop_at_match:
                is_active &= ~self._is_duplicate[positions]
            if not is_active.any():
                return bucket_sizes
            positions, starts, ends = positions[is_active], starts[is_active], ends[is_active]
            counts = np.minimum(ends - starts, depth)
            offsets = np.repeat(starts + counts - counts.cumsum(), counts) + np.arange(counts.sum())
            self._compare_pairs(np.repeat(positions, counts), _get_positions(table[offsets]))
            starts = starts + counts
            depth = min(4 * depth, 256)

    def _compare_pairs(self, left: _Positions, right: _Positions) -> None:
        """Mark the sketch with the higher update index of each near pair as a duplicate."""
        is_near = _count_differences(self._words[:_PREFIX_WORD_COUNT], left, right) <= (
            _MAX_PREFIX_DISTANCE
        )
        left, right = left[is_near], right[is_near]
        later = np.where(self._update_indexes[left] > self._update_indexes[right], left, right)
        is_open = ~self._is_duplicate[later]
        if is_open.any():
            distances = _count_differences(self._words, left[is_open], right[is_open])
            self._is_duplicate[later[is_open][distances <= MAX_DUPLICATE_DISTANCE]] = True


def _decode_words(sketches: bytes) -> _Words:
    return np.frombuffer(sketches, "<u8").reshape(-1, _WORD_COUNT).T.copy()


def _get_positions(entries: _Table) -> _Positions:
    return (entries & _POSITION_MASK).view(np.int64)


def _count_lower_entries(table: _Table, values: _Table) -> _Positions:
    """Return `table.searchsorted(values)`, but bisect all `values` in lockstep.

    Their cache misses then overlap, which is several times faster on a table of megabytes.
    """
    counts, length = np.zeros(len(values), np.int64), len(table)
    while length:
        step = (length + 1) // 2
        counts += (table[step - 1 :].take(counts) < values) * step
        length -= step
    return counts


def _count_differences(words: _Words, left: _Positions, right: _Positions) -> NDArray[np.uint16]:
    distances = np.zeros(len(left), np.uint16)
    for word in words:
        distances += np.bitwise_count(word.take(left) ^ word.take(right))
    return distances


@cache
def _draw_bands() -> tuple[_Positions, NDArray[np.uint64]]:
    """Return the word indexes that each band samples, and their disjoint bit masks."""
    seed = "0" * 64
    word_indexes, masks = [], []
    for band in range(_BAND_COUNT):
        word_indexes.append(compute_shuffle(seed, _WORD_COUNT, "words", band)[:_WORDS_PER_BAND])
        bits = compute_shuffle(seed, 64, "bits", band)[: _WORDS_PER_BAND * _BITS_PER_WORD]
        groups = [bits[index::_WORDS_PER_BAND] for index in range(_WORDS_PER_BAND)]
        masks.append([sum(1 << bit for bit in group) for group in groups])
    return np.array(word_indexes), np.array(masks, np.uint64)


def _build_table(words: _Words, first_position: int) -> _Table:
    """Return one entry per band and sketch, sorted."""
    word_indexes, masks = _draw_bands()
    count = words.shape[1]
    table: _Table = np.arange(_BAND_COUNT, dtype=np.uint64)[:, None] << np.uint64(56)
    table = table | np.arange(first_position, first_position + count, dtype=np.uint64)
    step = max(1, 2**14 // count)  # bands per pass, so that temporaries stay in the CPU cache
    for band in range(0, _BAND_COUNT, step):
        bands = slice(band, band + step)
        keys = np.bitwise_or.reduce(words[word_indexes[bands]] & masks[bands, :, None], axis=1)
        keys ^= keys >> np.uint64(29)
        table[bands] |= (keys * np.uint64(0x9E3779B97F4A7C15) >> np.uint64(8)) & ~_POSITION_MASK
    table.sort()
    return table.ravel()
