"""The tree of checksummed sum tasks that ends in the round's mean update."""

import functools
from collections import Counter
from dataclasses import dataclass, field

from hearthline.protocol.entries import SumEntry
from hearthline.protocol.genesis import BlobRef
from hearthline.protocol.grace import CostModel, compute_backoff_ms
from hearthline.protocol.merge import combine_checksums
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.submissions import RevealedUpdate
from hearthline.protocol.task_registry import OpenSumTask, TaskRegistry
from hearthline.protocol.tasks import SumTask

LOST_INPUT_TIMEOUT_COUNT = 3


@dataclass(slots=True, eq=False)
class _Node:
    level: int
    children: list["_Node"]
    parent: "_Node | None" = None
    updates: list[tuple[RevealedUpdate, int]] = field(default_factory=list)  # with weights
    seats: list[int] = field(default_factory=list)
    weight: int = 0
    checksum: int = 0
    is_done: bool = False
    blob: BlobRef | None = None  # stays None in a done node without accepted updates
    task_id: int | None = None
    deadline_ms: int = 0
    timeout_count: int = 0


class MergeTree:
    """Sums each leaf as soon as it locks. A task closes on its first correct checksum."""

    def __init__(
        self, registry: TaskRegistry, parameters: Parameters, costs: CostModel, leaf_count: int
    ) -> None:
        self.mean_sketch = b""
        self._registry = registry
        self._parameters = parameters
        self._costs = costs
        self._open_nodes: dict[_Node, None] = {}
        self._first_seat_counts: Counter[int] = Counter()
        self._levels = [[_Node(0, []) for _ in range(leaf_count)]]
        while len(children := self._levels[-1]) > 1:
            count = -(-len(children) // parameters.merge_fan_in)
            parents = [_Node(len(self._levels), children[index::count]) for index in range(count)]
            for index, child in enumerate(children):
                child.parent = parents[index % count]
            self._levels.append(parents)
        self._root = self._levels[-1][0]

    @property
    def is_complete(self) -> bool:
        """Whether the root is done."""
        return self._root.is_done

    @property
    def mean(self) -> BlobRef | None:
        """The weighted mean, once the tree is complete and unless no update was accepted."""
        return self._root.blob

    def set_leaf(
        self, index: int, updates: list[tuple[RevealedUpdate, int]], holders: list[int]
    ) -> None:
        """Start the sum of leaf `index`; the validators `holders` already have its `updates`."""
        node = self._levels[0][index]
        node.updates = updates
        node.seats = sorted(holders, key=self._first_seat_counts.__getitem__)
        node.weight = sum(weight for _, weight in updates)
        node.checksum = combine_checksums((item.entry.checksum, weight) for item, weight in updates)
        if updates:
            self._first_seat_counts.update(node.seats[:1])
            self._issue_task(node)
        else:
            self._complete_node(node, None)

    def advance(self, down_storage_nodes: tuple[str, ...]) -> None:
        """Give timed-out tasks more seats, and recompute the inputs that are probably lost.

        Recomputing every input at every timeout would multiply the load of a merely slow pool.
        """
        clock_ms = self._registry.clock_ms
        for node in [node for node in self._open_nodes if clock_ms >= node.deadline_ms]:
            node.timeout_count += 1
            node.seats += self._registry.draw_spares(self._parameters.committee_size, node.seats)
            self._issue_task(node)
            for child in node.children:
                if child.blob is None or child.task_id is not None:
                    continue
                is_down = any(name in down_storage_nodes for name in child.blob.holders)
                if is_down or node.timeout_count >= LOST_INPUT_TIMEOUT_COUNT:
                    self._issue_task(child)

    def recompute_mean(self) -> None:
        """Issue the root task again, since the only copy of the mean may be lost."""
        if self._root.task_id is None:
            self._issue_task(self._root)

    def describe_progress(self) -> str:
        """Return what the tree is waiting for."""
        return f"validators to upload {len(self._open_nodes)} sums"

    def build_view(self) -> list[list[bool]]:
        """Return, per level, whether each sum is done."""
        return [[node.is_done for node in level] for level in self._levels]

    def _issue_task(self, node: _Node) -> None:
        registry, parameters = self._registry, self._parameters
        divisor = node.weight if node is self._root else 0
        if node.task_id is None:
            handle_sum = functools.partial(self._check_sum, node)
            node.task_id = registry.open_task(OpenSumTask(divisor, handle_sum))
            self._open_nodes[node] = None
        node.seats = [seat for seat in node.seats if seat not in registry.suspended]
        node.seats += registry.draw_spares(parameters.committee_size - len(node.seats), node.seats)
        sums = [child.blob for child in node.children if child.blob]
        inputs = (*sums, *(update.event.blob for update, _ in node.updates))
        weights = (1,) * len(sums) + tuple(weight for _, weight in node.updates)
        sequence_counts = tuple(update.event.sequence_count for update, _ in node.updates)
        # A leaf's first seats have its inputs already; only later ones download them.
        transfer_size = self._costs.sum_size + sum(blob.size for blob in sums)
        hedge_ms = parameters.hedge_delay_ms + self._costs.estimate_transfer_ms(transfer_size) // 2
        for rank, seat in enumerate(node.seats):
            delay_ms = rank % parameters.committee_size * hedge_ms
            task = SumTask(
                node.task_id, node.level, inputs, weights, sequence_counts, divisor, delay_ms
            )
            registry.assign_task(node.task_id, [seat], task)
        total_size = self._costs.sum_size + sum(blob.size for blob in inputs)
        timeout_ms = parameters.task_timeout_ms + self._costs.estimate_transfer_ms(total_size)
        node.deadline_ms = registry.clock_ms + compute_backoff_ms(timeout_ms, node.timeout_count)

    def _check_sum(self, node: _Node, validator: int, entry: SumEntry) -> None:
        if entry.checksum != node.checksum:
            reason = f"uploaded a sum with a wrong checksum for task {node.task_id}"
            self._registry.suspend_validator(validator, reason, is_error_gross=True)
            return
        self._registry.credit_report(validator)
        if node is self._root:
            self.mean_sketch = entry.sketch
        self._complete_node(node, entry.blob)

    def _complete_node(self, node: _Node, blob: BlobRef | None) -> None:
        node.is_done, node.blob = True, blob
        self._close_subtree(node)
        parent = node.parent
        if parent is None or (parent.is_done and parent.task_id is None):
            return
        if not all(child.is_done and child.task_id is None for child in parent.children):
            return
        parent.weight = sum(child.weight for child in parent.children)
        parent.checksum = combine_checksums((child.checksum, 1) for child in parent.children)
        if parent.weight:
            self._issue_task(parent)
        else:
            self._complete_node(parent, None)

    def _close_subtree(self, node: _Node) -> None:
        if node.task_id is not None:
            self._registry.close_task(node.task_id)
            node.task_id = None
            del self._open_nodes[node]
            for child in node.children:
                self._close_subtree(child)
