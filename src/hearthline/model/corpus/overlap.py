"""Finds shared passages by comparing the hashes of token n-grams.

Fingerprints recognize a document only if it was cut and selected in the same way before. This
comparison with the stored tokens also holds under another field, text unit or chat template.
"""

import itertools
import math
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import IO, TypeVar

import numpy as np
from numpy.typing import NDArray

from hearthline.model.corpus.spool import BLOCK_TOKEN_COUNT, Block, Mask, Spool
from hearthline.model.corpus.tokenizer import CorpusTokenizer
from hearthline.protocol.tokens import UNSCORED_FLAG, split_tokens

Hashes = NDArray[np.uint64]
BlockReader = Callable[[], Iterator[Block]]
ItemT = TypeVar("ItemT")
ResultT = TypeVar("ResultT")

MAX_COPY_COUNT = 8  # a passage or answer in so few documents is no boilerplate or class label

_NGRAM_LENGTH = 8  # about six words; a power of two
_CHARACTER_NGRAM_LENGTH = 32
_MAX_CHARACTER_VOCABULARY_SIZE = 512
_MAX_INDEX_SIZE = 2**25  # n-grams, which take under 2 GB while they are indexed
_MAX_FILTER_BITS = 30  # of an index into a filter, which then takes 1 GiB
_THREAD_COUNT = 4
_NGRAMS_PER_SHARE = 64  # on average per document; these estimate a share well enough
_MAX_SHARE_STRIDE = 4  # unless the index would be too large, since some documents are short
_EXPOSING_SHARE = 1 / 3
_MULTIPLIER = 0x9E3779B97F4A7C15


class _Filter:
    """A Bloom filter with two probes, for about `hash_count` hashes."""

    def __init__(self, hash_count: int) -> None:
        self._flags = np.zeros(1 << min(_MAX_FILTER_BITS, (4 * hash_count).bit_length()), np.bool_)

    def _select_flags(self, hashes: Hashes, probe_index: int) -> NDArray[np.int64]:
        shift = 64 - _MAX_FILTER_BITS * (probe_index + 1)
        return (hashes.view(np.int64) >> shift) & (len(self._flags) - 1)

    def add_hashes(self, hashes: Hashes) -> None:
        for probe_index in range(2):
            self._flags[self._select_flags(hashes, probe_index)] = True

    def find_candidates(self, hashes: Hashes) -> NDArray[np.int64]:
        """Return the positions in `hashes` of all added values, and of a few others."""
        positions = np.flatnonzero(self._flags.take(self._select_flags(hashes, 0)))
        return positions.compress(self._flags.take(self._select_flags(hashes[positions], 1)))


class _Index:
    """Sorted distinct hashes, with a filter that answers most misses."""

    def __init__(self, hashes: Hashes) -> None:
        self.hashes = hashes
        self._filter = _Filter(len(hashes))
        self._filter.add_hashes(hashes)

    def find_hashes(self, hashes: Hashes) -> tuple[NDArray[np.int64], NDArray[np.int64]]:
        """Return the positions of the shared values in `hashes`, and those in the index."""
        candidates = self._filter.find_candidates(hashes)
        candidates = candidates[hashes[candidates].argsort()]  # ordered searches share cache lines
        slots = np.searchsorted(self.hashes, hashes[candidates]).clip(max=len(self.hashes) - 1)
        is_found = self.hashes[slots] == hashes[candidates]
        return candidates[is_found], slots[is_found]


class OverlapFinder:
    """Compares the documents in `spool` with other tokens of the same `tokenizer`."""

    def __init__(self, spool: Spool, tokenizer: CorpusTokenizer) -> None:
        self._spool, self._end_token = spool, tokenizer.end_token
        self._prefix_length, self._padding_token = len(tokenizer.prefix), tokenizer.padding_token
        has_characters = tokenizer.embedding_count <= _MAX_CHARACTER_VOCABULARY_SIZE
        self._ngram_length = _CHARACTER_NGRAM_LENGTH if has_characters else _NGRAM_LENGTH

    def find_exposing_documents(
        self, mask: Mask, read_held_out: BlockReader, public: Iterator[Block], file: IO[bytes]
    ) -> Mask:
        """Return which documents in `mask` would publish text of `held_out`.

        Only n-grams that are not public are secret, which excludes templates and boilerplate.
        A document exposes text if a third of it is secret, or if it has a third of the secret
        n-grams of a passage: a prompt, an answer, or text between two end tokens. Sampling would
        miss short documents, so large held-out data is indexed part by part. The empty temporary
        `file` keeps the few n-grams of `public` that those parts need, so `public` is read once.
        """
        self._write_candidates(read_held_out, public, file)
        held_out = read_held_out()
        is_exposing, secret_counts = np.zeros_like(mask), np.zeros(len(mask), np.int32)
        other_counts = self._spool.lengths - (self._ngram_length - 1)
        for first_block in held_out:
            index, passages = self._index_passages(itertools.chain([first_block], held_out))
            is_secret = _count_found(index, _read_hashes(file), np.asarray) == 0
            # A few n-grams of a short passage match by chance.
            limits = np.maximum(
                _EXPOSING_SHARE * np.bincount(passages[is_secret]), self._ngram_length / 2
            )
            for block in self._spool.read_blocks(mask):
                hashes, _, documents = self._list_ngrams(block)
                found, slots = index.find_hashes(hashes)
                np.subtract.at(other_counts, documents[found], np.int32(1))
                documents, slots = documents[found[is_secret[slots]]], slots[is_secret[slots]]
                np.add.at(secret_counts, documents, np.int32(1))
                # A key has a document in its upper half, and an n-gram or a passage in its lower.
                keys = np.unique(documents << 32 | slots)
                keys = keys >> 32 << 32 | passages[keys & 0xFFFFFFFF]
                keys, counts = np.unique(keys, return_counts=True)
                is_exposing[keys[counts >= limits[keys & 0xFFFFFFFF]] >> 32] = True
        is_exposing |= secret_counts > _EXPOSING_SHARE * (secret_counts + other_counts.clip(0))
        return is_exposing

    def measure_public_shares(
        self,
        mask: Mask,
        public: Iterator[Block],
        limits: NDArray[np.int32],
        counts_rare_passages: Mask | None = None,
    ) -> tuple[NDArray[np.float32], NDArray[np.float32]]:
        """Return each document's shares in `public`: of its distinctive n-grams, and of all.

        An n-gram is distinctive if the documents in `mask` have it at most as often as its
        document's entry in `limits`. In a document of `counts_rare_passages`, so is one that
        `public` has at most `MAX_COPY_COUNT` times: unlike a page, boilerplate is frequent on both
        sides. A share is NaN for documents outside `mask`, and for those without such an n-gram.
        """
        token_count = self._spool.count_tokens(mask)
        stride = min(_MAX_SHARE_STRIDE, token_count // (_NGRAMS_PER_SHARE * int(mask.sum()) or 1))
        stride = max(1, stride, math.ceil(2 * token_count / _MAX_INDEX_SIZE))
        hash_parts, owner_parts = [np.empty(0, np.uint64)], [np.empty(0, np.int32)]
        for block in self._spool.read_blocks(mask):
            hashes, _, owners = self._list_ngrams(block, stride)
            hash_parts.append(hashes)
            owner_parts.append(owners.astype(np.int32))
        index, documents, starts = _sort_hashes(hash_parts, owner_parts)
        counts = np.diff(starts, append=len(documents))
        is_distinctive = counts.repeat(counts) <= limits[documents]

        public = self._overlap_blocks(public)
        public_counts = _count_found(index, public, partial(self._sample_ngrams, stride))
        is_public = (public_counts > 0).repeat(counts)
        if counts_rare_passages is not None:
            is_rare = (public_counts <= MAX_COPY_COUNT).repeat(counts)
            is_distinctive |= is_public & is_rare & counts_rare_passages[documents]

        def compute_shares(is_counted: Mask) -> NDArray[np.float32]:
            shares = np.bincount(documents[is_counted & is_public], minlength=len(mask)).astype("f")
            with np.errstate(invalid="ignore"):
                shares /= np.bincount(documents[is_counted], minlength=len(mask))
            return shares

        return compute_shares(is_distinctive), compute_shares(np.ones_like(is_public))

    def measure_answer_shares(
        self, mask: Mask, public: Iterator[Block], max_count: int
    ) -> NDArray[np.float64]:
        """Return the share of each conversation's scored n-grams that `public` has.

        Those that `mask` has over `max_count` times, or `public` over `MAX_COPY_COUNT` times, are
        parts of a format and do not count.
        """
        stride = max(1, math.ceil(2 * self._spool.count_tokens(mask) / _MAX_INDEX_SIZE))
        hash_parts, owner_parts = [np.empty(0, np.uint64)], [np.empty(0, np.int32)]
        for block in self._spool.read_blocks(mask):
            hashes, positions, owners = self._list_ngrams(block, stride)
            totals = np.append(0, split_tokens(block.tokens)[1].cumsum())
            scored_counts = totals[positions + self._ngram_length] - totals[positions]
            hash_parts.append(hashes[is_scored := scored_counts == self._ngram_length])
            owner_parts.append(owners[is_scored].astype(np.int32))
        index, documents, starts = _sort_hashes(hash_parts, owner_parts)
        if not len(documents):
            return np.zeros(len(mask))
        counts = np.diff(starts, append=len(documents))
        public = self._overlap_blocks(public)
        public_counts = _count_found(index, public, partial(self._sample_ngrams, stride))
        is_counted = ((counts <= max_count) & (public_counts <= MAX_COPY_COUNT)).repeat(counts)
        is_public = is_counted & (public_counts > 0).repeat(counts)
        shares = np.bincount(documents[is_public], minlength=len(mask)).astype(np.float64)
        shares /= np.bincount(documents[is_counted], minlength=len(mask)).clip(1)
        return shares

    def find_stored_conversations(self, mask: Mask, rows: Iterator[Block]) -> Mask:
        """Return which conversations in `mask` are one of the padded `rows`."""
        hashes, is_stored = np.zeros(len(mask), np.uint64), np.zeros_like(mask)
        for block in self._spool.read_blocks(mask):
            hashes[block.indexes] = self._hash_documents(block)
        if mask.any():
            index = _Index(np.unique(hashes[mask]))
            is_found = _count_found(index, rows, self._hash_documents) > 0
            is_stored = mask & np.isin(hashes, index.hashes[is_found])
        return is_stored

    def remove_public_passages(
        self, mask: Mask, public: Iterator[Block], file: IO[bytes]
    ) -> Iterator[Block]:
        """Yield all documents, those in `mask` without the passages that `public` has.

        A passage has at least the length of two n-grams. `file` is an empty temporary file.
        """
        self._write_candidates(partial(self._spool.read_blocks, mask), public, file)
        blocks = self._spool.read_blocks(np.ones_like(mask))
        while part := list(itertools.islice(blocks, 1 + _MAX_INDEX_SIZE // BLOCK_TOKEN_COUNT)):
            hashes = np.sort(np.concatenate([self._hash_ngrams(block) for block in part]))
            index = _Index(hashes[_mark_first(hashes)])
            index = _Index(index.hashes[_count_found(index, _read_hashes(file), np.asarray) > 0])
            for block in part:
                yield self._remove_passages(block, index, mask[block.indexes])

    def _remove_passages(self, block: Block, index: _Index, mask: Mask) -> Block:
        """Remove runs of n-grams of `index` from the documents `mask` of `block`."""
        is_found = np.zeros(len(block.tokens), np.bool_)
        is_found[index.find_hashes(self._hash_ngrams(block))[0]] = True
        runs = np.flatnonzero(np.diff(is_found, prepend=False, append=False)).reshape(-1, 2)
        is_removed = np.zeros_like(is_found)
        for start, end in runs[runs[:, 1] - runs[:, 0] > self._ngram_length]:
            is_removed[start : end + self._ngram_length - 1] = True
        owners = np.arange(len(mask)).repeat(block.lengths)
        offsets = np.arange(len(owners)) - (block.lengths.cumsum() - block.lengths)[owners]
        # Begin and end tokens still separate the documents.
        is_removed &= mask[owners] & (offsets >= self._prefix_length)
        is_removed &= (block.tokens & ~UNSCORED_FLAG) != self._end_token
        lengths = np.bincount(owners[~is_removed], minlength=len(mask)).astype(np.int32)
        return Block(block.tokens[~is_removed], lengths, block.indexes)

    def find_public_answers(self, mask: Mask, public: Iterator[Block], max_count: int) -> Mask:
        """Return which conversations in `mask` have an answer of `public` that is no class label.

        Answers are compared whole: a new one in a fixed format can consist of public n-grams.
        One that `mask` has over `max_count` times is a class label.
        """
        index, documents, counts = self._index_answers(mask)
        has_public_answer = np.zeros_like(mask)
        if len(documents):
            is_public = _count_found(index, public, lambda block: self._hash_answers(block)[0]) > 0
            has_public_answer[documents[(is_public & (counts <= max_count)).repeat(counts)]] = True
        return has_public_answer

    def share_keys_by_answer(self, mask: Mask, keys: Hashes, max_count: int) -> Hashes:
        """Return `keys`, with one key for the conversations in `mask` that share an answer.

        Answers with over `max_count` copies are ignored. Of several shared answers, one counts.
        """
        _, documents, counts = self._index_answers(mask)
        is_shared = ((counts > 1) & (counts <= max_count)).repeat(counts)
        sums = np.add.reduceat(keys[documents], counts.cumsum() - counts)
        keys = keys.copy()
        keys[documents[is_shared]] = sums.repeat(counts)[is_shared]
        return keys

    def _index_answers(self, mask: Mask) -> tuple[_Index, NDArray[np.int32], NDArray[np.int64]]:
        """Return the index, the documents in its order, and the count of each answer."""
        hash_parts, owner_parts = [np.empty(0, np.uint64)], [np.empty(0, np.int32)]
        for hashes, owners in map(self._hash_answers, self._spool.read_blocks(mask)):
            hash_parts.append(hashes)
            owner_parts.append(owners.astype(np.int32))
        index, documents, starts = _sort_hashes(hash_parts, owner_parts)
        return index, documents, np.diff(starts, append=len(documents))

    def _hash_answers(self, block: Block) -> tuple[Hashes, NDArray[np.int64]]:
        """Return the hash and the document of each run of scored tokens that has an n-gram."""
        edges = np.flatnonzero(np.diff(split_tokens(block.tokens)[1], prepend=False, append=False))
        starts, ends = edges[::2], edges[1::2] - (self._ngram_length - 1)
        starts, ends = starts[starts < ends], ends[starts < ends]
        hashes = self._hash_ngrams(block)
        # The shift makes the sum of these linear hashes depend on the order of the tokens.
        sums = np.append(np.uint64(0), (hashes ^ hashes >> np.uint64(29)).cumsum())
        owners = np.searchsorted(block.lengths.cumsum(), starts, "right")
        return sums[ends] - sums[starts], block.indexes[owners]

    def _index_passages(self, blocks: Iterable[Block]) -> tuple[_Index, NDArray[np.int32]]:
        """Consume `blocks` until the index is full. Return it, and a passage for each n-gram."""
        hash_parts, passage_parts, token_count = [], [], 0
        passage_count = 0
        for block in blocks:
            hashes, positions, _ = self._list_ngrams(block)
            is_start = (block.tokens & ~UNSCORED_FLAG) == self._end_token
            is_start[1:] |= np.diff(split_tokens(block.tokens)[1])
            is_start[block.lengths.cumsum() - block.lengths] = True
            numbers = passage_count + is_start.cumsum(dtype=np.int32)
            hash_parts.append(hashes)
            passage_parts.append(numbers[positions])
            passage_count = int(numbers[-1])
            if (token_count := token_count + len(block.tokens)) >= _MAX_INDEX_SIZE:
                break
        index, passages, starts = _sort_hashes(hash_parts, passage_parts)
        return index, passages[starts]

    def _write_candidates(
        self, read_held_out: BlockReader, public: Iterator[Block], file: IO[bytes]
    ) -> None:
        """Write to `file` the n-grams of `public` that the held-out data may have."""
        held_out_filter = _Filter(sum(len(block.tokens) for block in read_held_out()))
        for block in read_held_out():
            held_out_filter.add_hashes(self._hash_ngrams(block))

        def filter_block(block: Block) -> Hashes:
            hashes = self._hash_ngrams(block)
            hashes = np.sort(hashes[held_out_filter.find_candidates(hashes)])
            return hashes[_mark_first(hashes)]

        for hashes in _map_in_threads(filter_block, self._overlap_blocks(public)):
            file.write(hashes.data)

    def _overlap_blocks(self, blocks: Iterator[Block]) -> Iterator[Block]:
        """Start each block with the end of the previous one, so that no n-gram is between them."""
        tail = np.empty(0, np.int32)
        for block in blocks:
            tokens = np.concatenate([tail, block.tokens])
            tail = tokens[1 - self._ngram_length :]
            yield Block(tokens, np.array([len(tokens)], np.int32), np.arange(1))

    def _hash_ngrams(self, block: Block) -> Hashes:
        """Return the hash of the n-gram at each position, by repeatedly doubling its length."""
        hashes = (block.tokens | UNSCORED_FLAG).astype(np.uint64) * np.uint64(_MULTIPLIER)
        hashes ^= hashes >> np.uint64(29)
        width = 1
        while width < self._ngram_length:
            hashes = hashes[:-width] * np.uint64(pow(_MULTIPLIER, width, 2**64)) + hashes[width:]
            width *= 2
        return hashes

    def _sample_ngrams(self, stride: int, block: Block) -> Hashes:
        hashes = self._hash_ngrams(block)
        return hashes[_sample_hashes(hashes, stride)]

    def _hash_documents(self, block: Block) -> Hashes:
        """Return a hash of each whole document or row, to which padding adds nothing."""
        tokens, starts = block.tokens | UNSCORED_FLAG, block.lengths.cumsum() - block.lengths
        offsets = np.arange(len(tokens)) - starts.repeat(block.lengths)
        hashes = (offsets << 32 | tokens).astype(np.uint64)
        for _ in range(2):
            hashes *= np.uint64(_MULTIPLIER)
            hashes ^= hashes >> np.uint64(29)
        hashes[tokens == self._padding_token | UNSCORED_FLAG] = 0
        return np.add.reduceat(hashes, starts)

    def _list_ngrams(
        self, block: Block, stride: int = 1
    ) -> tuple[Hashes, NDArray[np.int64], NDArray[np.int64]]:
        """Return one in `stride` n-grams of `block`: their hashes, positions and documents."""
        hashes, ends = self._hash_ngrams(block), block.lengths.cumsum()
        positions = np.flatnonzero(_sample_hashes(hashes, stride))
        owners = np.searchsorted(ends, positions, "right")
        is_inside = positions + self._ngram_length <= ends[owners]
        return hashes[positions[is_inside]], positions[is_inside], block.indexes[owners[is_inside]]


def _map_in_threads(
    function: Callable[[ItemT], ResultT], items: Iterator[ItemT]
) -> Iterator[ResultT]:
    with ThreadPoolExecutor(_THREAD_COUNT) as executor:
        while group := list(itertools.islice(items, 16 * _THREAD_COUNT)):
            yield from executor.map(function, group)


def _count_found(
    index: _Index, items: Iterator[ItemT], get_hashes: Callable[[ItemT], Hashes]
) -> NDArray[np.uint32]:
    """Return how often `items` have each hash of `index`."""
    counts = np.zeros(len(index.hashes), np.uint32)
    for slots in _map_in_threads(lambda item: index.find_hashes(get_hashes(item))[1], items):
        np.add.at(counts, slots, np.uint32(1))
    return counts


def _read_hashes(file: IO[bytes]) -> Iterator[Hashes]:
    file.seek(0)
    while data := file.read(8 * BLOCK_TOKEN_COUNT):
        yield np.frombuffer(data, np.uint64)


def _mark_first(sorted_hashes: Hashes) -> Mask:
    is_first = np.ones(len(sorted_hashes), np.bool_)
    is_first[1:] = sorted_hashes[1:] != sorted_hashes[:-1]
    return is_first


def _sample_hashes(hashes: Hashes, stride: int) -> Mask:
    return hashes <= np.uint64((2**64 - 1) // stride)


def _sort_hashes(
    hash_parts: list[Hashes], label_parts: list[NDArray[np.int32]]
) -> tuple[_Index, NDArray[np.int32], NDArray[np.int64]]:
    """Return the index, the labels in its order, and where the labels of each hash start.

    Both lists are emptied, to free their memory early.
    """
    hashes, labels = np.concatenate(hash_parts), np.concatenate(label_parts)
    hash_parts.clear()
    label_parts.clear()
    labels = labels[hashes.argsort()]
    hashes.sort()
    is_first = _mark_first(hashes)
    hashes = hashes[is_first]
    return _Index(hashes), labels, np.flatnonzero(is_first)
