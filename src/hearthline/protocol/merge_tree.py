"""The tree of checksummed sum tasks that ends in the round's mean update."""

import functools
from collections import Counter, deque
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
INNER_SEAT_COUNT = 2  # at the start of an inner task; leaf tasks are many, and start with one


@dataclass(slots=True, eq=False)
class _Node:
    level: int
    children: list["_Node"]
    parent: "_Node | None" = None
    updates: list[tuple[RevealedUpdate, int]] = field(default_factory=list)  # with weights
    holders: list[int] = field(default_factory=list)  # validators that have the updates already
    seats: dict[int, int] = field(default_factory=dict)  # with the time of their assignment
    weight: int = 0
    checksum: int = 0
    is_done: bool = False
    blob: BlobRef | None = None  # stays None in a done node without accepted updates
    task_id: int | None = None  # while the task is open
    task: SumTask | None = None  # as last published
    hedge_delay_ms: int = 0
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
        self._latencies_ms: deque[int] = deque(maxlen=15)  # of the latest accepted sums
        self._last_sum_ms = 0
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
        node.holders = sorted(holders, key=self._first_seat_counts.__getitem__)
        node.weight = sum(weight for _, weight in updates)
        node.checksum = combine_checksums((item.entry.checksum, weight) for item, weight in updates)
        if updates:
            self._first_seat_counts.update(node.holders[:1])
            self._issue_task(node)
        else:
            self._complete_node(node, None)

    def advance(self, down_storage_nodes: tuple[str, ...]) -> None:
        """Give slow tasks more seats, and recompute the inputs that are probably lost.

        Recomputing every input at every timeout would multiply the load of a merely slow pool.
        """
        clock_ms = self._registry.clock_ms
        is_busy = 3 * len(self._open_nodes) > len(self._levels[0])
        if is_busy and clock_ms < self._last_sum_ms + self._parameters.hedge_delay_ms:
            return  # slow tasks cannot yet be told from silent seats
        latencies_ms = sorted(self._latencies_ms) or [self._parameters.task_timeout_ms // 3]
        slow_ms = latencies_ms[len(latencies_ms) // 2] * 3 // 2
        for node in list(self._open_nodes):
            if clock_ms < node.deadline_ms:
                idle_ms = clock_ms - max(node.seats.values(), default=0)
                if idle_ms >= max(slow_ms, node.hedge_delay_ms):
                    free_count = self._parameters.committee_size - len(node.seats)
                    self._add_seats(node, min(len(node.seats) + 1, free_count))
                continue
            node.timeout_count += 1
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
        """Open the task of `node` or repeat it with its current inputs, and add seats."""
        registry, parameters, costs = self._registry, self._parameters, self._costs
        if node.task_id is None:
            handle_sum = functools.partial(self._check_sum, node)
            node.task_id = registry.open_task(OpenSumTask(self._get_divisor(node), handle_sum))
            node.seats = {}
            self._open_nodes[node] = None
        task = self._build_task(node)
        if task != node.task:
            node.task = task
            registry.publish_event(node.seats, task)
        self._add_seats(node, INNER_SEAT_COUNT if node.level or node.timeout_count else 1)
        work_ms = costs.estimate_transfer_ms(costs.sum_size + sum(b.size for b in task.inputs))
        holder_work_ms = work_ms if node.level else costs.estimate_transfer_ms(costs.sum_size)
        node.hedge_delay_ms = parameters.hedge_delay_ms + holder_work_ms
        timeout_ms = compute_backoff_ms(parameters.task_timeout_ms + work_ms, node.timeout_count)
        node.deadline_ms = registry.clock_ms + timeout_ms

    def _add_seats(self, node: _Node, count: int) -> None:
        """Seat up to `count` validators. Downloading a whole leaf again is the last resort."""
        assert node.task is not None
        registry = self._registry
        holders = [holder for holder in node.holders if holder not in registry.suspended]
        added = [holder for holder in holders if holder not in node.seats][: max(0, count)]
        if node.timeout_count or not holders:
            added += registry.draw_spares(count - len(added), [*node.seats, *added])
        node.seats.update(dict.fromkeys(added, registry.clock_ms))
        registry.assign_task(node.task.task_id, added, node.task)

    def _get_divisor(self, node: _Node) -> int:
        return node.weight if node is self._root else 0

    def _build_task(self, node: _Node) -> SumTask:
        assert node.task_id is not None
        sums = [child.blob for child in node.children if child.blob]
        return SumTask(
            task_id=node.task_id,
            level=node.level,
            inputs=(*sums, *(update.event.blob for update, _ in node.updates)),
            weights=(1,) * len(sums) + tuple(weight for _, weight in node.updates),
            sequence_counts=tuple(update.event.sequence_count for update, _ in node.updates),
            divisor=self._get_divisor(node),
        )

    def _check_sum(self, node: _Node, validator: int, entry: SumEntry) -> None:
        if entry.checksum != node.checksum:
            reason = f"uploaded a sum with a wrong checksum for task {node.task_id}"
            self._registry.suspend_validator(validator, reason, is_error_gross=True)
            self._add_seats(node, 1)
            return
        self._registry.credit_report(validator)
        self._last_sum_ms = self._registry.clock_ms
        self._latencies_ms.append(self._last_sum_ms - node.seats[validator])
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
