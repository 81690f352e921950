"""Decides when a task's awaited assignees are probably absent, and how many more to draw.

Lateness is measured against the assignees that have answered, and against the pool's parameters
only until some have. Drawing more validators in a pool that is merely slow would slow it further.
"""

import itertools
import statistics
from collections import defaultdict
from collections.abc import Iterable, Iterator

from hearthline.protocol.committees.agreement import Agreement
from hearthline.protocol.committees.audits import Audit
from hearthline.protocol.committees.committees import Committees
from hearthline.protocol.committees.grace import Progress
from hearthline.protocol.committees.gradients import GradientVote
from hearthline.protocol.committees.registry import OpenTask
from hearthline.protocol.committees.sums import Sum
from hearthline.protocol.committees.votes import Vote

SHORT_LEAF_DIVISOR = 16  # backups for a sixteenth of the leaves add about 3% to the work
BACKUP_DIVISOR = 32  # a wave's first limit on backups, as a share of its assignments
MAX_DOUBLING_COUNT = 20
LATENCY_SAMPLE_COUNT = 15


def plan_draws(committees: Committees) -> Iterator[tuple[OpenTask, int]]:
    """Yield each task that needs further draws, with their number."""
    registry, attempt = committees.registry, committees.attempt
    counts: dict[OpenTask, int] = {}
    agreements: dict[Progress, list[Agreement]] = defaultdict(list)
    for task in registry.open_tasks.values():
        if isinstance(task, Agreement):
            agreements[task.progress].append(task)
        elif isinstance(task, Audit):
            counts[task] = _count_auditors(task)
        elif isinstance(task, Vote) and attempt and task is not attempt.evaluation:
            counts[task] = _count_voters(task)
    for progress, tasks in agreements.items():
        counts |= _count_backups(progress, tasks)
    if attempt is not None:
        open_tasks = set(registry.open_tasks.values())
        gradient_sums = [attempt.gradients.total] if attempt.gradients.total else []
        for sums in (gradient_sums, *attempt.tree.levels):
            counts |= _count_sum_assignees(sums, open_tasks)
    return (item for item in counts.items() if item[1] and item[0].draw_count < len(registry.keys))


def estimate_sum_ms(task: Sum, *, has_inputs: bool = False) -> int:
    """Return the transfer time of `task`; its output has up to 4 bytes per value."""
    sizes = ((item.part or item.blob).size for item in task.task.inputs if not has_inputs)
    return task.registry.costs.estimate_transfer_ms(4 * task.layout.value_count + sum(sizes))


def _compute_idle_ms(task: OpenTask, validator: int) -> int:
    """Return for how long `validator` has had `task` without answering any task."""
    registry, start_ms = task.registry, task.assigned_ms[validator]
    answer_ms = registry.statistics[validator].last_answer_ms
    return registry.clock_ms - (start_ms if answer_ms is None else max(start_ms, answer_ms))


def _compute_latency_ms(tasks: Iterable[OpenTask]) -> int | None:
    """Return the median latency of the answers to `tasks`."""
    samples = [
        answered_ms - task.assigned_ms[validator]
        for task in tasks
        for validator, answered_ms in task.answered_ms.items()
    ]
    return statistics.median_high(samples) if samples else None


def _count_auditors(audit: Audit) -> int:
    registry, parameters = audit.registry, audit.registry.parameters
    if not audit.has_budget:
        return 0
    idle_ms = parameters.task_timeout_ms + 2 * audit.question.work_ms
    # An auditor that only answers other tasks is never idle.
    oldest_ms = registry.clock_ms - parameters.replays_per_validator * idle_ms
    absent = {
        validator
        for validator in audit.awaited
        if _compute_idle_ms(audit, validator) > idle_ms or audit.assigned_ms[validator] < oldest_ms
    }
    return audit.count_missing(absent) if absent else 0


def _count_voters(vote: Vote) -> int:
    parameters, is_gradient = vote.registry.parameters, isinstance(vote, GradientVote)
    timeout_ms = parameters.task_timeout_ms + 2 * vote.question.work_ms
    if 3 * len(vote.answered_ms) >= len(vote.assigned_ms):
        latency_ms = _compute_latency_ms([vote]) or 0
        timeout_ms = min(timeout_ms, parameters.hedge_delay_ms + 2 * latency_ms)
    absent = {item for item in vote.awaited if _compute_idle_ms(vote, item) > timeout_ms}
    if not (count := vote.count_missing(absent)):
        return 0
    return count + count // 2 if is_gradient else max(count, vote.draw_count // 2)


def _count_backups(progress: Progress, tasks: list[Agreement]) -> dict[OpenTask, int]:
    """Replace members that are known to be absent at once, even while their wave is open."""
    registry = tasks[0].registry
    parameters, clock_ms = registry.parameters, registry.clock_ms
    unresponsive = registry.unresponsive
    backup_count = sum(
        max(0, len(task.assigned_ms.keys() - registry.suspended) - parameters.committee_size)
        for task in tasks
        if task.draw_count > parameters.committee_size
    )
    tasks = [
        task
        for task in tasks
        if (task.due_ms or not unresponsive.isdisjoint(task.assigned_ms)) and not task.has_quorum
    ]
    leaf_count = progress.assignment_count // parameters.committee_size
    # Members may be replaced before they are due only if few leaves wait for them.
    is_wave_over, replaced_ms = False, -1
    if progress.start_ms is not None and progress.end_ms is not None:
        is_wave_over = clock_ms >= max(
            progress.end_ms, progress.start_ms + parameters.hedge_delay_ms
        )
        if is_wave_over and SHORT_LEAF_DIVISOR * len(tasks) <= leaf_count:
            replaced_ms = progress.start_ms
    delay_ms = parameters.task_timeout_ms // (2 if is_wave_over else 1)
    due_ms = clock_ms - (parameters.hedge_delay_ms if replaced_ms >= 0 else delay_ms)
    if progress.end_ms is not None and not is_wave_over:
        due_ms = -1  # the wave's own pace overrides the estimates
    counts: dict[Agreement, int] = {}
    for task in tasks:
        absent = {
            item
            for item in task.awaited
            if item in unresponsive
            or task.assigned_ms[item] <= replaced_ms
            or task.due_ms.get(item, clock_ms) < due_ms
        }
        if count := task.count_missing(absent):
            counts[task] = count + 2 * is_wave_over  # so that one of the backups may be absent too
    budget = _compute_backup_limit(progress, tasks) - backup_count if counts else 0
    allowed_counts: dict[OpenTask, int] = {}
    for task in sorted(counts, key=lambda task: task.draw_count):
        if budget > 0:
            allowed_counts[task] = min(counts[task], parameters.committee_size)
            budget -= allowed_counts[task]
    return allowed_counts


def _compute_backup_limit(progress: Progress, tasks: list[Agreement]) -> int:
    """Return how many backups the open tasks of one wave may have.

    Slow members look absent, and their backups make further members slow. The limit therefore
    starts low, and doubles only as the wave takes multiples of the time that its majority needed.
    """
    registry = tasks[0].registry
    parameters, clock_ms = registry.parameters, registry.clock_ms
    limit = -(-parameters.seats_per_validator * len(registry.keys) // BACKUP_DIVISOR)
    if progress.start_ms is None:
        return limit
    if (end_ms := progress.end_ms) is None:  # no majority has reported, and perhaps none will
        end_ms = max(progress.start_ms, *(item.last_answer_ms or 0 for item in registry.statistics))
    period_ms = max(1, parameters.hedge_delay_ms, (end_ms - progress.start_ms) // 2)
    if progress.end_ms is None:
        period_ms += 2 * parameters.task_timeout_ms
    return limit << min(MAX_DOUBLING_COUNT, max(0, clock_ms - end_ms) // period_ms)


def _count_sum_assignees(sums: list[Sum], open_tasks: set[OpenTask]) -> dict[OpenTask, int]:
    """Double the assignees of the slow ones among `sums`, which are of one kind."""
    open_sums = [task for task in sums if task in open_tasks]
    done_sums = (task for task in reversed(sums) if task not in open_tasks)
    latency_ms = _compute_latency_ms(itertools.islice(done_sums, LATENCY_SAMPLE_COUNT))
    counts: dict[OpenTask, int] = {}
    for task in open_sums:
        parameters, unused_count = task.registry.parameters, len(task.holders) - task.draw_count
        idle_ms = min((_compute_idle_ms(task, item) for item in task.awaited), default=None)
        if idle_ms is not None and idle_ms < parameters.hedge_delay_ms:
            continue
        work_ms = estimate_sum_ms(task, has_inputs=unused_count > 0)
        slow_ms = parameters.task_timeout_ms // 3 if latency_ms is None else latency_ms * 3 // 2
        timeout_ms = max(slow_ms, parameters.hedge_delay_ms + work_ms)
        if task.draw_count >= (len(task.holders) or parameters.committee_size):
            timeout_ms = (parameters.task_timeout_ms + work_ms) * -(-task.draw_count // 8)
        if idle_ms is None or idle_ms >= timeout_ms:
            count = min(task.draw_count + 1, parameters.committee_size)
            counts[task] = min(count, unused_count) if unused_count > 0 else count
    return counts
