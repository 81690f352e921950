"""Collects the measurements that set a round's baseline."""

from hearthline.protocol.committees.context import AttemptContext, RevealedUpdate
from hearthline.protocol.committees.leaves import Leaf
from hearthline.protocol.committees.waves import Waves
from hearthline.protocol.scoring.baseline import compute_baseline
from hearthline.protocol.scoring.measurements import Baseline


class BaselineCollector:
    """Uses all revealed reference updates."""

    def __init__(self, context: AttemptContext, waves: Waves, reference_count: int) -> None:
        self._unrevealed_count = reference_count
        self.baseline: Baseline | None = None
        self.update_indexes: tuple[int, ...] = ()
        self._context = context
        self._waves = waves
        self._keys = set(context.registry.parameters.reference_workers)
        self._leaves: list[Leaf] = []  # with reference updates
        self._is_final = False

    def add_update(self, update: RevealedUpdate, leaf: Leaf) -> None:
        """Record that `update` is in `leaf`."""
        if update.shard.worker in self._keys:
            self._unrevealed_count -= 1
            self._leaves.append(leaf)

    def advance_baseline(self, *, is_sealed: bool) -> bool:
        """Set the baseline once its leaves are locked, and return whether weights can be fixed."""
        if self._is_final or not self._waves.closed_count:
            return self._is_final
        if self._unrevealed_count and not is_sealed:
            return False
        if not all(leaf.results for leaf in self._leaves):
            return False
        samples = {
            item.update.update_index: (item.measurement, item.update.shard.sequence_count)
            for leaf in self._leaves
            for item in leaf.results
            if item.update.shard.worker in self._keys and not item.has_false_row
        }
        registry, rules = self._context.registry, self._context.rules
        self.baseline = compute_baseline(registry.spec, registry.opening, rules, samples.values())
        self.update_indexes, self._is_final = tuple(sorted(samples)), True
        return True
