"""Chooses the held-out documents of a segment.

Each document has a key, a hash under the pool secret. The first segment holds out the lowest keys
up to a token count, which fixes the pool's held-out share. A later segment holds out the keys below
that share of their range, so the side of a document does not depend on the files beside it.
"""

from functools import partial

import msgspec
import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from hearthline.model.corpus.options import DataReport
from hearthline.model.corpus.overlap import MAX_COPY_COUNT, OverlapFinder
from hearthline.model.corpus.spool import Mask, Spool
from hearthline.model.corpus.tokenizer import CorpusTokenizer
from hearthline.protocol.errors import HearthlineError

MIN_HELD_OUT_PERCENT, MAX_HELD_OUT_PERCENT = 10, 25  # unless the operator sets the share
MIN_BATCH_COUNT = 2  # one round: a batch for the gradient and one for the step
MIN_FITTED_BATCH_SIZE = 16  # the smallest for which the step search and the scores are measured

_NEAR_DUPLICATE_SHARE = 0.5  # of a document's distinctive n-grams that training text has too
_KEY_LIMIT = 2**63  # higher keys belong to documents that are held out only if no others are left


class SegmentPlan(msgspec.Struct, frozen=True, kw_only=True):
    """The shape of a segment's sequences and batches."""

    batch_sequence_count: int
    sequence_length: int
    is_length_fixed: bool = True  # otherwise `sequence_length` applies only to plain text
    forecast_batch_count: int = 0  # held-out batches that the pool is expected to use
    evaluation_batch_count: int = 0
    is_batch_size_fixed: bool = True  # otherwise batches shrink to make `min_batch_count`
    min_batch_count: int = 0


def fit_batch_size(plan: SegmentPlan, row_count: int, percent: int | None) -> SegmentPlan:
    """Halve the batches until the held-out `percent` of `row_count` rows make `min_batch_count`."""
    held_out_count, size = (
        row_count * (percent or MAX_HELD_OUT_PERCENT) // 100,
        plan.batch_sequence_count,
    )
    while size >= 2 * MIN_FITTED_BATCH_SIZE and held_out_count < size * plan.min_batch_count:
        size //= 2
    return plan if plan.is_batch_size_fixed else replace(plan, batch_sequence_count=size)


def _select_lowest(
    sizes: NDArray[np.int32], mask: Mask, keys: NDArray[np.uint64 | np.float32], token_count: int
) -> Mask:
    """Select the documents in `mask` with the lowest `keys` up to `token_count` tokens."""
    order = np.flatnonzero(mask)[keys[mask].argsort(kind="stable")]
    selected = np.zeros_like(mask)
    selected[order[: np.searchsorted(sizes[order].cumsum(), token_count) + 1]] = True
    return selected


class Splitter:
    """Splits the documents `usable` of `spool`, or a subset of them."""

    def __init__(
        self,
        spool: Spool,
        tokenizer: CorpusTokenizer,
        plan: SegmentPlan,
        report: DataReport,
        usable: Mask,
    ) -> None:
        self._spool, self._plan, self._report = spool, plan, report
        self._finder = OverlapFinder(spool, tokenizer)
        self._keys = self._finder.share_keys_by_answer(
            usable & ~spool.is_text, spool.fingerprints, MAX_COPY_COUNT
        ) >> np.uint64(1)
        if (texts := usable & spool.is_text).any():  # these may publish an answer
            shares = self._finder.measure_answer_shares(
                usable & ~texts, spool.read_blocks(texts), MAX_COPY_COUNT
            )
            self.defer_documents(shares >= _NEAR_DUPLICATE_SHARE)

    def defer_documents(self, mask: Mask) -> None:
        """Hold out the documents in `mask` only after all others."""
        self._keys[mask] |= np.uint64(_KEY_LIMIT)

    def choose_held_out(
        self,
        kept: Mask,
        eligible: Mask,
        sizes: NDArray[np.int32],
        percent: int | None,
        pool_share: float | None,
    ) -> tuple[Mask, float]:
        """Return the held-out documents among `eligible`, and their intended share of `kept`.

        `sizes` has the number of tokens that each document would give the held-out data.
        `percent` overrides `pool_share`, which is None before the first segment has fixed it.
        """
        spool, plan = self._spool, self._plan
        total_size = int(sizes[kept].sum())
        batch_size = plan.batch_sequence_count * spool.sequence_length
        min_size = (plan.evaluation_batch_count + MIN_BATCH_COUNT) * batch_size
        if pool_share is None:
            size = (plan.evaluation_batch_count + plan.forecast_batch_count) * batch_size
            size = min(size, total_size * (percent or MAX_HELD_OUT_PERCENT) // 100)
            size = max(size, total_size * (percent or MIN_HELD_OUT_PERCENT) // 100)
            share = size / max(1, total_size)
        else:
            share = percent / 100 if percent else pool_share
            size = int(sizes[eligible & (self._keys < int(share * _KEY_LIMIT))].sum())
            if 2 * size < share * total_size:  # there are few documents, or most are public
                size = int(share * total_size)
        size = max(size, min_size)
        held_out = _select_lowest(sizes, eligible, self._keys, size)
        held_out = self._release_near_duplicates(kept, held_out, sizes, max(min_size, size // 2))
        held_out_size = int(sizes[held_out].sum())
        if held_out_size < min_size or total_size - held_out_size < batch_size:
            raise HearthlineError(
                f"too little data: {eligible.sum():,} distinct new documents with "
                f"{sizes[eligible].sum():,} tokens cannot be split into {size:,} held-out "
                f"tokens and {batch_size:,} training tokens; add more documents that were never "
                "public"
            )
        return held_out, share

    def _release_near_duplicates(
        self, kept: Mask, held_out: Mask, sizes: NDArray[np.int32], min_size: int
    ) -> Mask:
        """Remove from `held_out` what the training text repeats, down to `min_size` tokens."""
        # More frequent n-grams are boilerplate. A text can have many revisions, whereas
        # conversations share templates, system prompts and class labels.
        spool, finder, held_out_count = self._spool, self._finder, int(held_out.sum())
        max_count = np.full(len(kept), max(1, held_out_count // 100), np.int32)
        max_count[spool.is_text] = max(MAX_COPY_COUNT, held_out_count // 4)
        read_training = partial(spool.read_blocks, kept & ~held_out)
        shares = np.nan_to_num(
            finder.measure_public_shares(held_out, read_training(), max_count)[0]
        )
        shares[
            finder.find_public_answers(kept & ~spool.is_text, read_training(), MAX_COPY_COUNT)
        ] = 1
        is_repeated = shares >= _NEAR_DUPLICATE_SHARE
        size = max(min_size, int(sizes[held_out & ~is_repeated].sum()))
        selected = _select_lowest(sizes, held_out, shares, size)
        if count := (selected & is_repeated).sum():
            self._report.notes.append(
                f"The data is repetitive: {count:,} of {selected.sum():,} held-out documents "
                "resemble training text, so the held-out loss overstates progress"
            )
        return selected
