"""Decides when a task's awaited assignees are probably absent, and how many more to draw.

An assignee is late only in comparison with its peers. Drawing more validators in a pool that is
merely slow would slow it further, so without progress the draws grow only slowly.
"""

import itertools
import math
import statistics
from collections import defaultdict
from collections.abc import Iterator, Set

from hearthline.protocol.committees.agreement import Agreement
from hearthline.protocol.committees.audits import Audit, is_small_pool
from hearthline.protocol.committees.grace import Progress
from hearthline.protocol.committees.gradients import GradientVote
from hearthline.protocol.committees.leaves import Leaf
from hearthline.protocol.committees.registry import OpenTask
from hearthline.protocol.committees.votes import Vote
from hearthline.protocol.parameters import Parameters

BACKUP_DIVISOR = 16  # a wave's budget of backups grows in this share of a full wave's assignments
SPARE_BACKUP_COUNT = 3  # beyond twice the missing ones, since backups may be absent too
TOLERATED_FAILURE_COUNT = 2  # assignees that a leaf of the last waves can lose without a new draw
DRAWS_PER_AVOIDED_SEAT = 4  # by which the budget grows: the quorum grows with the backups


def _compute_idle_ms(task: OpenTask, validator: int) -> int:
    """Return for how long `validator` has had `task` without answering any task."""
    registry, start_ms = task.registry, task.assigned_ms[validator]
    answer_ms = registry.statistics[validator].last_answer_ms
    return registry.clock_ms - (start_ms if answer_ms is None else max(start_ms, answer_ms))


def count_auditors(audit: Audit) -> int:
    """Return the further draws that `audit` needs."""
    registry, parameters = audit.registry, audit.registry.parameters
    if not audit.has_budget:
        return 0
    idle_ms = parameters.task_timeout_ms + 2 * audit.vote_spec.work_ms
    # An auditor that only answers other tasks is never idle.
    oldest_ms = registry.clock_ms - parameters.replays_per_validator * idle_ms
    absent = set()
    for validator in audit.awaited:
        # Announced replays come first, and have no answer before the commits close.
        count = registry.statistics[validator].announced_count if audit.request else 0
        busy_ms = count * audit.vote_spec.work_ms
        is_idle = _compute_idle_ms(audit, validator) > idle_ms + busy_ms
        if is_idle or audit.assigned_ms[validator] < oldest_ms - busy_ms:
            absent.add(validator)
    if audit.request is None and is_small_pool(parameters, len(registry.keys)):
        absent |= audit.awaited & registry.unresponsive  # the round waits for this audit
    return audit.count_missing(absent) if absent else 0


def count_voters(vote: Vote) -> int:
    """Return the further draws that the gradient's or a dispute's `vote` needs."""
    absent = _list_late_voters(vote) | (vote.awaited & vote.registry.unresponsive)
    if not (count := vote.count_missing(absent)):
        return vote.count_missing(absent | (vote.awaited & vote.registry.avoided))
    is_gradient = isinstance(vote, GradientVote)
    return count + count // 2 if is_gradient else max(count, vote.draw_count // 2)


def count_step_voters(vote: Vote, order: Iterator[int], silent_validators: Set[int]) -> int:
    """Return the further draws from `order` with which `vote` survives some more failures.

    A voter that is drawn after a failure starts when the others have finished.
    """
    registry, awaited = vote.registry, vote.awaited
    absent = _list_late_voters(vote) | (awaited & silent_validators)
    present = [item for item in vote.assigned_ms if item in awaited - absent]
    if vote.answered_ms and len(vote.answered_ms) >= 3 * len(present):
        start_ms, end_ms = min(vote.assigned_ms.values()), max(vote.answered_ms.values())
        if registry.clock_ms > end_ms + _compute_gap_ms(registry.parameters, end_ms - start_ms):
            absent.update(item for item in present if vote.assigned_ms[item] == start_ms)
            present = [item for item in present if item not in absent]
    if not absent:
        return 0
    count = vote.count_missing(absent.union(present[:TOLERATED_FAILURE_COUNT]))
    if count and vote.count_missing(absent - silent_validators):
        count = max(count, vote.draw_count // 2)  # as many of the next may be absent
    return count and _count_draws_past(vote, order, count, silent_validators)


def _list_late_voters(vote: Vote) -> set[int]:
    parameters = vote.registry.parameters
    timeout_ms = parameters.task_timeout_ms + 2 * vote.vote_spec.work_ms
    if vote.answered_ms and 3 * len(vote.answered_ms) >= len(vote.assigned_ms):
        latencies_ms = (end_ms - vote.assigned_ms[v] for v, end_ms in vote.answered_ms.items())
        timeout_ms = min(
            timeout_ms, parameters.hedge_delay_ms + 2 * statistics.median_high(latencies_ms)
        )
    return {item for item in vote.awaited if _compute_idle_ms(vote, item) > timeout_ms}


def count_replacements(leaf: Leaf) -> int:
    """Return the backups whose reports let `leaf` lock before the grace period ends.

    They replace only a wait for an overestimated backlog. In a slow pool, they would add to it.
    """
    registry, parameters, progress = leaf.registry, leaf.registry.parameters, leaf.progress
    work_ms = registry.costs.estimate_transfer_ms(len(leaf.updates) * registry.costs.read_size)
    clock_ms, timeout_ms = registry.clock_ms, 2 * parameters.hedge_delay_ms + work_ms
    paced_end_ms = max(clock_ms, progress.joint_end_ms + progress.extra_grace_ms)
    awaits_backlog = paced_end_ms + timeout_ms < leaf.next_check_ms < math.inf
    if clock_ms < progress.short_grace_start_ms or not awaits_backlog:
        return 0
    is_reporting = clock_ms < progress.report_ms + parameters.hedge_delay_ms
    if is_reporting and leaf.next_check_ms < clock_ms + 2 * progress.active_ms:
        return 0  # the bound keeps colluders from preventing replacements by spacing their reports
    recent_ms = clock_ms - timeout_ms - progress.active_ms // 2
    expected = {item for item in leaf.backups if leaf.assigned_ms[item] > recent_ms}
    expected -= registry.unresponsive | registry.avoided
    if not (count := leaf.count_missing_lead(expected | set(leaf.reports))):
        return 0
    count += 2 * SPARE_BACKUP_COUNT  # an absent backup lowers the lead
    return max(0, min(count, 5 * parameters.committee_size - leaf.draw_count))


class BackupPlanner:
    """Draws backups for the committees without a quorum, within a budget for each wave."""

    def __init__(self) -> None:
        self._counts: dict[Progress, dict[int, int]] = defaultdict(dict)  # planned, by task ID

    def count_backups(self, task: Agreement, silent_validators: Set[int]) -> int:
        """Return the further draws that `task` needs and its wave can afford.

        No report is expected from `silent_validators`, whether they are assigned yet or not.
        """
        if task.has_quorum:
            return 0
        registry, parameters, progress = task.registry, task.registry.parameters, task.progress
        budget = _compute_backup_budget(task)
        awaited, overdue_ms = task.awaited, _compute_overdue_ms(task)
        if overdue_ms is None:
            absent = {item for item in awaited if registry.statistics[item].missed_count}
        elif progress.end_ms is None:  # no majority has reported, and perhaps none will
            budget += overdue_ms // (parameters.task_timeout_ms + progress.work_ms)
            absent = {item for item in awaited if _is_absent(task, item)}
        else:
            gap_ms = _compute_gap_ms(parameters, progress.active_ms)
            idle_count = (registry.clock_ms - progress.report_ms) // gap_ms  # draws delay nobody
            period_ms = max(1, parameters.hedge_delay_ms, progress.active_ms)
            budget *= 1 + max(overdue_ms // period_ms, idle_count)
            absent = {item for item in awaited if _is_absent(task, item)}
        absent |= awaited & silent_validators
        if not (absent and (count := task.count_missing(absent))):
            return 0
        is_late = overdue_ms is not None and progress.end_ms is not None
        draw_count = _count_draws_past(
            task, task.iterate_order(), count + is_late, silent_validators
        )
        draw_count = max(draw_count, is_late * (2 * count + SPARE_BACKUP_COUNT))
        budget += DRAWS_PER_AVOIDED_SEAT * parameters.seats_per_validator * len(registry.avoided)
        return self._reserve_backups(task, draw_count, budget)

    def count_standby_backups(self, task: Agreement, silent_validators: Set[int]) -> int:
        """Return the draws with which a leaf of an open wave survives further failures.

        A backup that is drawn after a failure must first download the whole leaf.
        """
        if task.progress.start_ms is not None:
            return 0
        awaited = task.awaited
        absent = {item for item in awaited if task.registry.statistics[item].missed_count}
        absent |= awaited & silent_validators
        present = [item for item in task.assigned_ms if item in awaited - absent]
        count = task.count_missing(absent.union(present[:TOLERATED_FAILURE_COUNT]))
        return count and self._reserve_backups(task, count, _compute_backup_budget(task) // 2)

    def _reserve_backups(self, task: Agreement, count: int, budget: int) -> int:
        """Return up to `count` draws, or 0 if the wave of `task` has used `budget`."""
        registry, counts = task.registry, self._counts[task.progress]
        count = min(count, 2 * registry.parameters.committee_size)
        total = len(task.assigned_ms.keys() - registry.suspended) + count - len(task.members)
        if total > counts.get(task.task_id, 0):
            if sum(counts.values()) >= budget:
                return 0
            counts[task.task_id] = total
        return count


def _count_draws_past(
    task: OpenTask, order: Iterator[int], count: int, silent_validators: Set[int]
) -> int:
    """Return the further draws from `order` that advance `task` as far as `count` answers.

    In a leaf and in a vote, each silent assignee cancels one that answers.
    """
    missing_count = count
    for draw_count, validator in enumerate(itertools.islice(order, task.draw_count, None), 1):
        if validator not in task.registry.suspended:
            missing_count += 1 if validator in silent_validators else -1
        if not missing_count:
            return draw_count
    return count


def _compute_gap_ms(parameters: Parameters, active_ms: int) -> int:
    """Return the time without an answer that ends answers which have arrived for `active_ms`."""
    return max(1, parameters.hedge_delay_ms, active_ms // 8)


def _compute_backup_budget(task: Agreement) -> int:
    registry = task.registry
    return -(-registry.parameters.seats_per_validator * len(registry.keys) // BACKUP_DIVISOR)


def _compute_overdue_ms(task: Agreement) -> int | None:
    """Return for how long the wave of `task` has been over or stalled, if it has."""
    progress, parameters = task.progress, task.registry.parameters
    if progress.start_ms is None:
        return None
    if progress.late_ms is None:
        end_ms = progress.report_ms + progress.work_ms + parameters.task_timeout_ms
    else:
        gap_ms = _compute_gap_ms(parameters, progress.active_ms)
        late_ms = min(progress.late_ms, progress.report_ms + gap_ms)
        end_ms = max(late_ms, progress.start_ms + parameters.hedge_delay_ms)
    return task.registry.clock_ms - end_ms if task.registry.clock_ms >= end_ms else None


def _is_absent(task: Agreement, validator: int) -> bool:
    """Return whether `validator` has had as long as the other assignees of an overdue wave."""
    registry, progress, assigned_ms = task.registry, task.progress, task.assigned_ms[validator]
    assert progress.start_ms is not None
    if assigned_ms <= progress.start_ms or validator in registry.unresponsive:
        return True
    has_majority = progress.end_ms is not None
    peer_ms = progress.active_ms if has_majority else registry.parameters.task_timeout_ms
    due_ms = max(task.due_ms[validator], assigned_ms + peer_ms)
    return registry.clock_ms > due_ms + registry.parameters.hedge_delay_ms
