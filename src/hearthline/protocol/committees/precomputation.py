"""Which row gradients each member computes between the commit deadline and the reveals."""

import bisect
from collections import defaultdict
from collections.abc import Container, Sequence

from hearthline.protocol.committees.costs import compute_row_gradients_size
from hearthline.protocol.committees.draws import Draws
from hearthline.protocol.committees.grace import Backlog
from hearthline.protocol.committees.registry import TaskRegistry
from hearthline.protocol.committees.tasks import AssignedCommit, CommitsAssigned
from hearthline.protocol.crypto import PublicKey
from hearthline.protocol.genesis import BlobRef, ModelSpec
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.scoring.measurements import ScoringRules
from hearthline.protocol.shards import Shard

MAX_PRECOMPUTED_SIZE = 2**33  # bytes of gradients per validator and round
_SEEDS_PER_BATCH = 10_000  # deriving all check seeds in one batch would stall the coordinators
# A pass over one row costs up to this much more per token than an evaluation.
_SLOWDOWN_FACTOR = 2


def compute_precomputation_limit(
    spec: ModelSpec, parameters: Parameters, rules: ScoringRules
) -> int:
    """Return for how many commitments a validator computes gradients ahead, at most."""
    token_budget = parameters.scoring.evaluation_budget * spec.batch_token_count
    return min(
        token_budget // max(1, rules.row_tokens_per_update),
        MAX_PRECOMPUTED_SIZE // compute_row_gradients_size(spec, rules),
    )


class Precomputation:
    """Tells members their commitments, established keys first, and predicts their progress.

    A version 2 round has no `declarations`, so nothing is computed ahead.
    """

    def __init__(
        self,
        registry: TaskRegistry,
        draws: Draws,
        rules: ScoringRules,
        shards: Sequence[Shard],
        declarations: Sequence[BlobRef],
        established_workers: Container[PublicKey],
    ) -> None:
        self._registry = registry
        self._draws = draws
        self._shards = shards
        self._declarations = declarations
        self._row_token_count = rules.row_tokens_per_update
        self._limit = compute_precomputation_limit(registry.spec, registry.parameters, rules)
        self._positions: dict[int, dict[int, int]] = {}  # by validator, then by update index
        # Sorted, and by attempt, each of which has its own backlog.
        self._skipped_positions: dict[tuple[Backlog, int], list[int]] = defaultdict(list)
        self._published_ms = 0
        self._is_new_key = [shard.worker not in established_workers for shard in shards]
        self._unpublished_indexes: dict[int, list[int]] = {}  # by validator
        committee_updates: list[list[int]] = [[] for _ in draws.committees]
        for index, shard in enumerate(shards[: len(declarations)]):
            if rules.min_sequence_count <= shard.sequence_count <= rules.shard_sequence_count:
                committee_updates[draws.committee_indexes[index]].append(index)
        for members, indexes in zip(draws.committees, committee_updates, strict=True):
            for validator in members if indexes else ():
                self._unpublished_indexes.setdefault(validator, []).extend(indexes)

    def publish_assignments(self) -> None:
        """Send the next few validators their commitments. Call this in every batch."""
        seed_count = 0
        while self._unpublished_indexes and seed_count < _SEEDS_PER_BATCH:
            validator, indexes = self._unpublished_indexes.popitem()
            indexes = sorted(sorted(indexes), key=self._is_new_key.__getitem__)[: self._limit]
            self._positions[validator] = {index: position for position, index in enumerate(indexes)}
            commits = tuple(
                AssignedCommit(
                    self._shards[index],
                    self._declarations[index],
                    self._draws.derive_check_seed(index, validator),
                )
                for index in indexes
            )
            self._registry.publish_event((validator,), CommitsAssigned(commits))
            self._published_ms = self._registry.clock_ms
            seed_count += len(commits)

    def record_arrival(self, validator: int, update_index: int, backlog: Backlog) -> bool:
        """Return whether even the slowest supported validator has the update's gradients by now.

        If not, they are work on arrival, and no longer delay the later commitments.
        """
        position = self._positions.get(validator, {}).get(update_index)
        if position is None:
            return False
        if not (is_computed := self._has_computed(validator, position + 1, backlog)):
            bisect.insort(self._skipped_positions[backlog, validator], position)
        return is_computed

    def may_be_running(self, validator: int, backlog: Backlog) -> bool:
        """Return whether an arrival may still have to wait for one commitment's gradients."""
        count = len(self._positions.get(validator, ()))
        return count > 0 and not self._has_computed(validator, count, backlog)

    def _has_computed(self, validator: int, commit_count: int, backlog: Backlog) -> bool:
        """The work starts after the pooled gradient and the evaluation, and yields to arrivals."""
        if backlog.start_ms is None:
            return False
        commit_count -= bisect.bisect_left(
            self._skipped_positions[backlog, validator], commit_count
        )
        registry = self._registry
        token_count = _SLOWDOWN_FACTOR * commit_count * self._row_token_count
        work_ms = registry.costs.estimate_compute_ms(registry.spec.batch_token_count + token_count)
        start_ms = max(backlog.start_ms, self._published_ms)
        return registry.clock_ms >= start_ms + work_ms + backlog.total_compute_ms[validator]
