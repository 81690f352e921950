"""The tree of checksummed sum tasks that ends in the round's mean update."""

import functools
from collections import Counter, deque
from dataclasses import dataclass, field

from hearthline.protocol.arithmetic.merge import combine_checksums
from hearthline.protocol.committees.grace import CostModel, compute_backoff_ms
from hearthline.protocol.committees.task_registry import OpenSumTask, TaskRegistry
from hearthline.protocol.committees.tasks import SumTask
from hearthline.protocol.entries import SumEntry
from hearthline.protocol.genesis import BlobRef
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.rounds.submissions import RevealedUpdate

LOST_INPUT_TIMEOUT_COUNT = 3
INNER_SEAT_COUNT = 2  # at the start of a task; most leaf tasks have slack, and start with one
LATE_LEAF_DIVISOR = 10  # the last tenth of the leaves to lock start like inner tasks


@dataclass(slots=True, eq=False)
class _Node:
    level: int
    children: list["_Node"]
    updates: list[tuple[RevealedUpdate, int]] = field(default_factory=list)  # with weights
    holders: list[int] = field(default_factory=list)  # validators that have the updates already
    seats: dict[int, int] = field(default_factory=dict)  # with the time of their assignment
    weight: int = 0
    checksum: int = 0
    is_done: bool = False
    blob: BlobRef | None = None  # stays None in a done node without accepted updates
    is_blob_suspect: bool = False  # its storage node has restarted, perhaps with an empty disk
    task_id: int | None = None  # while the task is open
    task: SumTask | None = None  # as last published
    hedge_delay_ms: int = 0
    deadline_ms: int = 0
    timeout_count: int = 0


class MergeTree:
    """Sums each leaf as soon as it locks. A task closes on its first correct checksum.

    Inner tasks take whichever sums are done, so the last leaves to lock are inputs of the root.
    """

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
        self._leaves = [_Node(0, []) for _ in range(leaf_count)]
        self._inner_nodes: list[_Node] = []
        self._root = self._leaves[0] if leaf_count == 1 else _Node(1, [])
        self._unlocked_count = leaf_count
        self._pending_count = leaf_count  # nodes below the root that are not done
        self._parents: dict[_Node, _Node] = {}  # a field of `_Node` would form reference cycles
        self._unmerged: list[_Node] = []  # nodes that have a sum and no parent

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
        node = self._leaves[index]
        self._unlocked_count -= 1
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
        """Open the inner tasks that are due, and repeat slow tasks."""
        self._merge_sums()
        self._repeat_slow_tasks(down_storage_nodes)

    def suspect_sums(self, storage_node: str) -> None:
        """Recompute the sums on `storage_node` as soon as a task that needs them times out."""
        for node in self._leaves + self._inner_nodes:
            node.is_blob_suspect |= node.blob is not None and storage_node in node.blob.holders

    def recompute_mean(self) -> None:
        """Issue the root task again, since the only copy of the mean may be lost."""
        if self._root.task_id is None:
            self._issue_task(self._root)

    def describe_progress(self) -> str:
        """Return what the tree is waiting for."""
        return f"validators to upload {len(self._open_nodes)} sums"

    def build_view(self) -> list[list[bool]]:
        """Return whether each sum is done: the leaves, the inner tasks so far, and the root."""
        rows = [self._leaves, self._inner_nodes, [self._root] * (len(self._leaves) > 1)]
        return [[node.is_done for node in row] for row in rows if row]

    def _merge_sums(self) -> None:
        """Merge full groups, and a smaller one if all that then remains fits into the root."""
        fan_in, unmerged = self._parameters.merge_fan_in, self._unmerged
        while self._pending_count + len(unmerged) > fan_in:
            if len(unmerged) < fan_in <= self._pending_count:
                return
            self._inner_nodes.append(_Node(1, []))
            self._pending_count += 1
            self._adopt_sums(self._inner_nodes[-1])
        if self._pending_count or self._root.is_done or self._root.task_id is not None:
            return
        if unmerged:
            self._adopt_sums(self._root)
        else:
            self._complete_node(self._root, None)

    def _adopt_sums(self, parent: _Node) -> None:
        parent.children = self._unmerged[: self._parameters.merge_fan_in]
        del self._unmerged[: len(parent.children)]
        self._parents |= dict.fromkeys(parent.children, parent)
        parent.level = 1 + max(child.level for child in parent.children)
        parent.weight = sum(child.weight for child in parent.children)
        parent.checksum = combine_checksums((child.checksum, 1) for child in parent.children)
        self._issue_task(parent)

    def _repeat_slow_tasks(self, down_storage_nodes: tuple[str, ...]) -> None:
        """Give slow tasks more seats, and recompute the inputs that are probably lost.

        Recomputing every input at every timeout would multiply the load of a merely slow pool.
        """
        clock_ms = self._registry.clock_ms
        is_busy = 3 * len(self._open_nodes) > len(self._leaves)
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
                is_overdue = node.timeout_count >= LOST_INPUT_TIMEOUT_COUNT
                if is_down or is_overdue or child.is_blob_suspect:
                    self._issue_task(child)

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
        is_late = LATE_LEAF_DIVISOR * (self._unlocked_count + 1) <= len(self._leaves)
        has_slack = not (node.level or node.timeout_count or is_late)
        self._add_seats(node, 1 if has_slack else INNER_SEAT_COUNT)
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
        if not node.is_done and node is not self._root:
            self._pending_count -= 1
            self._unmerged += [node] if blob else []
        node.is_done, node.blob, node.is_blob_suspect = True, blob, False
        self._close_subtree(node)
        parent = self._parents.get(node)  # is set only if this node has been recomputed
        if parent is None or parent.task_id is None:
            return
        if all(child.task_id is None for child in parent.children):
            self._issue_task(parent)

    def _close_subtree(self, node: _Node) -> None:
        if node.task_id is not None:
            self._registry.close_task(node.task_id)
            node.task_id = None
            del self._open_nodes[node]
            for child in node.children:
                self._close_subtree(child)
