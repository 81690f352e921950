"""Recovery from the loss of sums and gradients, of which storage keeps one copy."""

from collections import Counter

from hearthline.protocol.committees.attempt import Attempt
from hearthline.protocol.committees.committees import Committees
from hearthline.protocol.committees.entries import ReissueTask, RestartAttempt, SchedulerEntry
from hearthline.protocol.committees.sums import Sum, SumTerm
from hearthline.protocol.genesis import BlobRef
from hearthline.protocol.machine import StateMachine
from hearthline.scheduler.hedging import estimate_sum_ms

UNEXPLAINED_TIMEOUT_COUNT = 4  # after which a sum is recomputed although its holder seems healthy
MAX_BACKOFF_EXPONENT = 5


def _get_last_answer_ms(task: Sum) -> int:
    """Return when any validator last answered any task in the round of `task`."""
    return max(item.last_answer_ms or 0 for item in task.registry.statistics)


class LossDetector:
    """Recomputes the inputs of stalled work, sooner if their storage node has failed."""

    def __init__(self) -> None:
        self._clock_ms = 0
        self._lost_upload_counts: Counter[str] = Counter()
        self._failure_ms: dict[str, int] = {}  # when each storage node last failed
        self._reissued_ids: dict[Sum, set[int]] = {}

    def plan_recovery(self, machine: StateMachine, committees: Committees) -> list[SchedulerEntry]:
        """Return the entries that replace lost results."""
        self._clock_ms, down_nodes = committees.clock_ms, machine.get_down_storage_nodes()
        for name, node in machine.pool.storage_health.nodes.items():
            if name in down_nodes or node.lost_upload_count > self._lost_upload_counts[name]:
                self._failure_ms[name] = self._clock_ms
                self._lost_upload_counts[name] = node.lost_upload_count
        if (attempt := committees.attempt) is None:
            return []
        number = committees.registry.opening.round_number
        if self._are_gradients_lost(attempt):
            return [RestartAttempt(number, committees.attempt_index)]
        sums = [task for task in committees.registry.open_tasks.values() if isinstance(task, Sum)]
        lost = self._list_lost_inputs(sums) + self._list_lost_results(attempt)
        lost += filter(self._are_uploads_lost, sums)
        for task in lost:
            self._reissued_ids.setdefault(task, set()).add(task.task_id)
        return [ReissueTask(number, task.task_id) for task in dict.fromkeys(lost)]

    def _has_holder_failed(self, blob: BlobRef, since_ms: int) -> bool:
        return all(self._failure_ms.get(name, -1) >= since_ms for name in blob.holders)

    def _is_lost(self, task: Sum, needed_ms: int, timeout_ms: int) -> bool:
        """Return whether the result of `task`, needed since `needed_ms`, is probably lost."""
        if task.is_open or task.entry is None:
            return False
        if not self._has_holder_failed(task.entry.blob, task.entry_ms):
            timeout_ms += task.registry.parameters.task_timeout_ms
            timeout_ms *= UNEXPLAINED_TIMEOUT_COUNT
        reissue_count = len(self._reissued_ids.get(task, set()) - {task.task_id})
        timeout_ms <<= min(reissue_count, MAX_BACKOFF_EXPONENT)
        return self._clock_ms >= max(needed_ms, task.entry_ms) + timeout_ms

    def _are_uploads_lost(self, task: Sum) -> bool:
        """Return whether every validator has been drawn for `task` long ago."""
        if task.draw_count < len(task.registry.keys):
            return False
        timeout_ms = task.registry.parameters.task_timeout_ms + estimate_sum_ms(task)
        idle_ms = self._clock_ms - max(task.assigned_ms.values(), default=0)
        return idle_ms >= UNEXPLAINED_TIMEOUT_COUNT**2 * timeout_ms

    def _list_lost_inputs(self, open_sums: list[Sum]) -> list[Sum]:
        lost = []
        for task in (item for item in open_sums if item.assigned_ms and not item.holders):
            needed_ms = min(task.assigned_ms.values())
            timeout_ms = task.registry.parameters.hedge_delay_ms + estimate_sum_ms(task)
            if self._clock_ms >= needed_ms + timeout_ms:
                sources = (term.source for term in task.terms if isinstance(term, SumTerm))
                lost += [item for item in sources if self._is_lost(item, needed_ms, timeout_ms)]
        return lost

    def _list_lost_results(self, attempt: Attempt) -> list[Sum]:
        """Return the mean or the pooled gradient if the sealed round has stalled on it."""
        task = attempt.tree.root if attempt.is_scored else attempt.gradients.total
        if task is None or not attempt.tree.is_sealed:
            return []
        parameters = task.registry.parameters
        timeout_ms = parameters.task_timeout_ms + 4 * attempt.context.download_ms
        timeout_ms += (
            len(task.registry.opening.procedure.step_candidates) * parameters.evaluation_time_ms
        )
        return (
            [task]
            if self._is_lost(
                task, max(attempt.waves.closed_ms, _get_last_answer_ms(task)), timeout_ms
            )
            else []
        )

    def _are_gradients_lost(self, attempt: Attempt) -> bool:
        task = attempt.gradients.total
        if task is None or not task.is_open or not task.assigned_ms or attempt.is_scored:
            return False
        timeout_ms = task.registry.parameters.task_timeout_ms + estimate_sum_ms(task)
        opened_ms = min(attempt.gradients.votes[0].assigned_ms.values())
        if not any(self._has_holder_failed(item.blob, opened_ms) for item in task.task.inputs):
            if task.entry is not None:
                return False
            timeout_ms *= UNEXPLAINED_TIMEOUT_COUNT**2
        return (
            self._clock_ms
            >= max(_get_last_answer_ms(task), min(task.assigned_ms.values())) + timeout_ms
        )
