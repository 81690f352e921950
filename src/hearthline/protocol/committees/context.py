"""What all tasks of a round share from the commit deadline on."""

from collections.abc import Collection, Sequence

import msgspec

from hearthline.protocol.committees.costs import MAX_UPDATES_PER_PASS, count_replay_tokens
from hearthline.protocol.committees.draws import Draws
from hearthline.protocol.committees.grace import Backlog
from hearthline.protocol.committees.input_digests import InputDigests
from hearthline.protocol.committees.precomputation import Precomputation
from hearthline.protocol.committees.registry import TaskRegistry
from hearthline.protocol.committees.tasks import UpdateRevealed, UpdateTask
from hearthline.protocol.crypto import Digest
from hearthline.protocol.genesis import BlobRef
from hearthline.protocol.records import BatchId, RoundChallenge
from hearthline.protocol.shards import Shard

UNUSED_CHECK_SEED = "0" * 64  # of an update in a `MeasureTask`


class RevealedUpdate(msgspec.Struct, frozen=True, gc=False):
    """A timely reveal, with what storage computed from its bytes."""

    update_index: int
    shard: Shard
    blob: BlobRef
    checksum: int
    sketch: bytes
    preview: BlobRef | None = None
    has_whole_row: bool = False  # it is among the first `whole_row_reveal_count`


def build_update_event(draws: Draws, update: RevealedUpdate, checker: int | None) -> UpdateRevealed:
    """Return `update` with the check seed of validator `checker`, if there is one."""
    index = update.update_index
    seed = UNUSED_CHECK_SEED if checker is None else draws.derive_check_seed(index, checker)
    return UpdateRevealed(
        index, update.shard, update.blob, seed, update.preview, update.has_whole_row
    )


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
        self.reviewed_leaf_indexes: set[int] = set()  # which the end of any review may lock
        self.changed_leaf_indexes: set[int] = set()  # since the leaves were last advanced
        self.download_ms = registry.costs.estimate_transfer_ms(registry.costs.update_size)
        self.read_ms = registry.costs.estimate_transfer_ms(registry.costs.read_size)
        token_count = self.rules.tokens_per_update + self.rules.row_tokens_per_update
        self.measure_ms = registry.costs.estimate_compute_ms(token_count)
        self._slice_ms = registry.costs.estimate_compute_ms(self.rules.tokens_per_update)
        self._row_ms = registry.costs.estimate_compute_ms(count_replay_tokens(registry.spec, 1))

    def estimate_measure_ms(self, update: RevealedUpdate) -> int:
        """Return the model time of `update`'s slice and row check, without precomputation."""
        return self._slice_ms + self._row_ms if update.has_whole_row else self.measure_ms

    def add_arrival(self, validators: Collection[int], update: RevealedUpdate) -> None:
        """Add the work on a revealed update to the backlog of each of `validators`."""
        backlog, clock_ms = self.backlog, self.registry.clock_ms
        candidates = () if update.has_whole_row else validators
        prepared = self.precomputation.record_arrival(candidates, update.update_index, backlog)
        unprepared_ms = self.estimate_measure_ms(update)
        for validator in validators:
            compute_ms = self._slice_ms if validator in prepared else unprepared_ms
            backlog.add_work(validator, clock_ms, self.read_ms, compute_ms)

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
