"""Which row gradients each member computes between the commit deadline and the reveals."""

import bisect
from collections.abc import Container, Iterable, Sequence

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
    """Tells members their screened commitments, and predicts their progress."""

    def __init__(
        self,
        registry: TaskRegistry,
        draws: Draws,
        rules: ScoringRules,
        shards: Sequence[Shard],
        declarations: Sequence[BlobRef],
        established_workers: Container[PublicKey],
        screened_indexes: Iterable[int],
    ) -> None:
        self._registry = registry
        self._draws = draws
        self._shards = shards
        self._declarations = declarations
        self._limit = compute_precomputation_limit(registry.spec, registry.parameters, rules)
        self._positions: list[dict[int, int]] = [{} for _ in shards]  # by update, then by validator
        self._commit_counts = [0] * len(registry.keys)  # that each validator has been sent
        self._published_ms = 0
        self._is_new_key = [shard.worker not in established_workers for shard in shards]
        self._unpublished_indexes: dict[int, list[int]] = {}  # by validator
        committee_updates: list[list[int]] = [[] for _ in draws.committees]
        for index in screened_indexes:
            if rules.min_sequence_count <= shards[index].sequence_count:
                committee_updates[draws.committee_indexes[index]].append(index)
        for members, indexes in zip(draws.committees, committee_updates, strict=True):
            for validator in members if indexes else ():
                self._unpublished_indexes.setdefault(validator, []).extend(indexes)
        row_token_count = _SLOWDOWN_FACTOR * rules.row_tokens_per_update
        self._work_ms = [  # of the evaluation and each number of commitments
            registry.costs.estimate_compute_ms(
                registry.spec.batch_token_count + count * row_token_count
            )
            for count in range(max(map(len, self._unpublished_indexes.values()), default=0) + 1)
        ]

    def publish_assignments(self) -> None:
        """Send the next few validators their commitments. Call this in every batch."""
        seed_count = 0
        while self._unpublished_indexes and seed_count < _SEEDS_PER_BATCH:
            validator, indexes = self._unpublished_indexes.popitem()
            indexes = sorted(sorted(indexes), key=self._is_new_key.__getitem__)[: self._limit]
            self._commit_counts[validator] = len(indexes)
            for position, index in enumerate(indexes):
                self._positions[index][validator] = position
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

    def record_arrival(
        self, validators: Iterable[int], update_index: int, backlog: Backlog
    ) -> list[int]:
        """Return the `validators` that have the update's gradients by now, even if they are slow.

        For the others, these are work on arrival, and no longer delay the later commitments.
        """
        positions, prepared = self._positions[update_index], []
        for validator in validators:
            if (position := positions.get(validator)) is None:
                continue
            if self._has_computed(validator, position + 1, backlog):
                prepared.append(validator)
            else:
                bisect.insort(backlog.skipped_positions[validator], position)
        return prepared

    def may_be_running(self, validator: int, backlog: Backlog) -> bool:
        """Return whether an arrival may still have to wait for one commitment's gradients."""
        count = self._commit_counts[validator]
        return count > 0 and not self._has_computed(validator, count, backlog)

    def _has_computed(self, validator: int, commit_count: int, backlog: Backlog) -> bool:
        """The work starts after the pooled gradient and the evaluation, and yields to arrivals."""
        if backlog.start_ms is None:
            return False
        commit_count -= bisect.bisect_left(backlog.skipped_positions[validator], commit_count)
        work_ms = self._work_ms[commit_count] + backlog.total_compute_ms[validator]
        latest_start_ms = self._registry.clock_ms - work_ms
        return backlog.start_ms <= latest_start_ms and self._published_ms <= latest_start_ms
