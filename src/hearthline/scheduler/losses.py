"""Recovery from the loss of sums and gradients, of which storage keeps one copy."""

from collections import Counter

from hearthline.protocol.committees.attempt import Attempt
from hearthline.protocol.committees.entries import ReissueTask, RestartAttempt, SchedulerEntry
from hearthline.protocol.committees.range_merge import RangeMerge
from hearthline.protocol.committees.sums import Sum, SumTerm
from hearthline.protocol.genesis import BlobRef
from hearthline.protocol.machine import StateMachine
from hearthline.scheduler.late_sums import estimate_sum_ms
from hearthline.timing import LOG_TIMEOUT_S

STALL_TIMEOUT_COUNT = 4  # without any answer, after which inputs on healthy nodes count as lost


class LossDetector:
    """Recomputes a needed sum at once if its storage node fails, and else when the round stalls."""

    def __init__(self) -> None:
        self._lost_upload_counts: Counter[str] | None = None
        self._failure_ms: dict[str, int] = {}  # when each storage node last failed
        self._stall_ms = self._stall_count = 0

    def plan_recovery(self, machine: StateMachine) -> list[SchedulerEntry]:
        """Return the entries that replace lost results."""
        committees = machine.committees
        if not (committees and (attempt := committees.attempt) and (merge := committees.merge)):
            return []
        self._record_failures(machine, committees.clock_ms)
        number, gradient = committees.registry.opening.round_number, attempt.gradients.total
        if gradient is None:
            return []
        restart = RestartAttempt(number, committees.attempt_index)
        if needs_gradient := gradient.is_open and not attempt.is_scored:
            opened_ms = min(attempt.gradients.votes[0].assigned_ms.values())
            is_lost = any(self._has_failed(item.blob, opened_ms) for item in gradient.task.inputs)
            if is_lost and self._is_stalled(attempt, [gradient], 1):
                return [restart]
            if not gradient.entry and self._is_stalled(attempt, [gradient], STALL_TIMEOUT_COUNT**2):
                return [restart]
        lost = self._list_lost_sums(attempt, merge) + self._list_stalled_sums(attempt, merge)
        reissues = [ReissueTask(number, task.task_id) for task in dict.fromkeys(lost)]
        # If a reissue has not helped, an input of the pooled gradient is lost.
        is_input_lost = needs_gradient and gradient in lost and self._stall_count > 1
        return [*reissues, restart] if is_input_lost else [*reissues]

    def _record_failures(self, machine: StateMachine, clock_ms: int) -> None:
        health = machine.pool.storage_health
        counts = Counter({name: node.lost_upload_count for name, node in health.nodes.items()})
        restarted = counts - (self._lost_upload_counts or counts)
        removed = (self._lost_upload_counts or counts).keys() - counts.keys()
        silent = health.get_silent_nodes(machine.parameters.storage_timeout_ms)
        failed = silent.union(restarted, removed, machine.pool.get_slow_storage_nodes())
        self._failure_ms |= dict.fromkeys(failed, clock_ms)
        self._lost_upload_counts = counts

    def _has_failed(self, blob: BlobRef, since_ms: int) -> bool:
        return all(self._failure_ms.get(name, -1) >= since_ms for name in blob.holders)

    def _is_lost(self, task: Sum) -> bool:
        entry = None if task.is_open else task.entry
        return entry is not None and self._has_failed(entry.blob, task.entry_ms)

    def _is_stalled(self, attempt: Attempt, sums: list[Sum], timeout_count: int) -> bool:
        """Return whether no validator has answered for `timeout_count` times the work in `sums`."""
        registry = attempt.context.registry
        start_ms = max(attempt.assigner.progress_ms, attempt.waves.closed_ms, self._stall_ms)
        idle_ms = registry.clock_ms - max(start_ms, registry.last_answer_ms)
        work_ms = max(map(estimate_sum_ms, sums), default=0) + 4 * attempt.context.download_ms
        timeout_ms = registry.parameters.task_timeout_ms + work_ms
        return idle_ms >= timeout_count * (1 + self._stall_count) * timeout_ms

    def _list_lost_sums(self, attempt: Attempt, merge: RangeMerge) -> list[Sum]:
        """Return the sums on failed nodes that a range sum or the mean waits for."""
        lost = [
            task
            for name in sorted(self._failure_ms)
            for task in attempt.assigner.stored.get(name, ())
            if self._is_lost(task)
        ]
        # The nodes that join the sums have usually copied them already, and then need no validator.
        progress_ms = attempt.assigner.progress_ms
        join_ms = 1000 * LOG_TIMEOUT_S + 4 * attempt.context.download_ms
        is_mean_late = bool(lost and merge.inputs.total_weight) and (
            attempt.context.registry.clock_ms >= progress_ms + join_ms
            if merge.mean is None
            # A logged mean shows that the copies were made, so another join node gets more time.
            else self._has_failed(merge.mean, progress_ms) and self._is_stalled(attempt, [], 1)
        )
        return [
            task
            for task in lost
            if any(item.is_open for item in task.consumers)
            or (is_mean_late and task in merge.outputs)
        ]

    def _list_stalled_sums(self, attempt: Attempt, merge: RangeMerge) -> list[Sum]:
        """Return every sum that a stalled round may wait for: a healthy node can lose a file."""
        registry, gradient = attempt.context.registry, attempt.gradients.total
        assert gradient is not None
        needed = [gradient] if attempt.waves.unlocked_count else []
        count = 1 if needed and self._is_lost(gradient) else STALL_TIMEOUT_COUNT
        if not self._is_stalled(attempt, [], count):
            return []
        sums = [task for task in registry.open_tasks.values() if isinstance(task, Sum)]
        if not self._is_stalled(attempt, sums, count):
            return []
        needed += [item.source for task in sums for item in task.terms if isinstance(item, SumTerm)]
        needed += merge.outputs if merge.inputs.total_weight else ()
        stalled = [task for task in needed if not task.is_open]
        stalled += [task for task in sums if task.draw_count == len(registry.keys) and task.terms]
        if stalled:
            self._stall_ms, self._stall_count = registry.clock_ms, self._stall_count + 1
        return stalled
