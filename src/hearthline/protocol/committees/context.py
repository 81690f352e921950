"""What all tasks of a round share from the commit deadline on."""

from collections import Counter
from collections.abc import Collection, Sequence

import msgspec

from hearthline.protocol.committees.costs import MAX_UPDATES_PER_PASS
from hearthline.protocol.committees.draws import Draws
from hearthline.protocol.committees.grace import Backlog
from hearthline.protocol.committees.input_digests import InputDigests
from hearthline.protocol.committees.precomputation import Precomputation
from hearthline.protocol.committees.registry import TaskRegistry
from hearthline.protocol.committees.tasks import UNUSED_CHECK_SEED, UpdateRevealed, UpdateTask
from hearthline.protocol.crypto import Digest
from hearthline.protocol.genesis import BlobRef
from hearthline.protocol.records import BatchId, RoundChallenge
from hearthline.protocol.scoring.decisions import Standing
from hearthline.protocol.shards import Shard


class RevealedUpdate(msgspec.Struct, frozen=True, gc=False):
    """A timely reveal, with what storage computed from its bytes."""

    update_index: int
    shard: Shard
    blob: BlobRef
    checksum: int
    sketch: bytes
    preview: BlobRef | None = None
    is_screened: bool = True
    standing: Standing = Standing.UNVETTED


def build_update_event(draws: Draws, update: RevealedUpdate, checker: int | None) -> UpdateRevealed:
    """Return `update` with the check seed of validator `checker`, if there is one."""
    if checker is not None and update.is_screened:
        return build_checker_events(draws, update, [checker])[0]
    index, seed = update.update_index, UNUSED_CHECK_SEED
    return UpdateRevealed(
        index, update.shard, update.blob, seed, update.preview, update.is_screened
    )


def build_checker_events(
    draws: Draws, update: RevealedUpdate, validators: Collection[int]
) -> list[UpdateRevealed]:
    """Return the screened `update` with the check seed of each of `validators`."""
    index, shard, blob, preview = update.update_index, update.shard, update.blob, update.preview
    checkers, derive_seed = draws.list_checkers(index, validators), draws.derive_check_seed
    seeds = [
        derive_seed(index, item) if item in checkers else UNUSED_CHECK_SEED for item in validators
    ]
    return [UpdateRevealed(index, shard, blob, seed, preview) for seed in seeds]


class AttemptContext:
    """The draws, rules and pooled gradient of one attempt."""

    def __init__(
        self,
        registry: TaskRegistry,
        draws: Draws,
        challenge: RoundChallenge,
        score_batches: Sequence[BatchId],
        precomputation: Precomputation,
    ) -> None:
        self.registry = registry
        self.draws = draws
        self.rules = challenge.rules
        self.score_batches = score_batches
        self.precomputation = precomputation
        self.input_digests = InputDigests(registry.opening, challenge)
        self.backlog = Backlog(len(registry.keys))
        self.gradient: BlobRef | None = None
        self.repeated_leaf_indexes: set[int] = set()  # whose row repeats have new answers
        self.repeated_row_counts: Counter[int] = Counter()  # that each validator has yet to check
        self.changed_leaf_indexes: set[int] = set()  # since the leaves were last advanced
        self.download_ms = registry.costs.estimate_transfer_ms(registry.costs.update_size)
        self._screened_read_ms = registry.costs.estimate_transfer_ms(registry.costs.read_size)
        self._unscreened_read_ms = registry.costs.estimate_transfer_ms(registry.costs.min_read_size)
        token_count = self.rules.tokens_per_update + self.rules.row_tokens_per_update
        self.measure_ms = registry.costs.estimate_compute_ms(token_count)
        self._slice_ms = registry.costs.estimate_compute_ms(self.rules.tokens_per_update)

    def add_arrival(self, validators: Collection[int], update: RevealedUpdate) -> None:
        """Add the work on a revealed update to the backlog of each of `validators`."""
        backlog, clock_ms = self.backlog, self.registry.clock_ms
        if not update.is_screened:
            compute_ms = self.registry.costs.product_ms
            backlog.add_work(validators, clock_ms, self._unscreened_read_ms, compute_ms)
            return
        checkers = self.draws.list_checkers(update.update_index, validators)
        prepared = self.precomputation.record_arrival(checkers, update.update_index, backlog)
        if unprepared := [item for item in checkers if item not in prepared]:
            backlog.add_work(unprepared, clock_ms, self._screened_read_ms, self.measure_ms)
            validators = [item for item in validators if item not in unprepared]
        backlog.add_work(validators, clock_ms, self._screened_read_ms, self._slice_ms)

    def estimate_report_ms(self, validator: int) -> int:
        """Return when `validator` has worked off its backlog, including an incomplete pass."""
        deferred_ms = (MAX_UPDATES_PER_PASS - 1) * self._slice_ms
        if self.precomputation.may_be_running(validator, self.backlog):
            deferred_ms += self.measure_ms
        return max(self.registry.clock_ms, self.backlog.end_ms[validator]) + deferred_ms

    def compute_input_digest(
        self,
        task_type: type[UpdateTask],
        updates: Sequence[UpdateRevealed],
        updates_digest: Digest | None = None,
    ) -> Digest:
        """Return the input digest of a task on `updates`."""
        gradient, batch = self.gradient.digest if self.gradient else None, self.score_batches[0]
        return self.input_digests.compute_update_input_digest(
            task_type, gradient, batch, updates, updates_digest
        )
