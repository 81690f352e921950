"""Plans the entries with which the writer keeps a round moving."""

import heapq
import math
import statistics

from hearthline.protocol.committees.agreement import Agreement
from hearthline.protocol.committees.attempt import Attempt, RevealStage
from hearthline.protocol.committees.audits import Audit
from hearthline.protocol.committees.committees import Committees
from hearthline.protocol.committees.entries import (
    AddAssignees,
    CloseWave,
    ReissueTask,
    SchedulerEntry,
)
from hearthline.protocol.committees.leaves import Leaf
from hearthline.protocol.committees.registry import OpenTask
from hearthline.protocol.committees.sums import Sum
from hearthline.protocol.committees.votes import Vote
from hearthline.protocol.machine import FAST_TICK_MS, StateMachine
from hearthline.protocol.records import Status
from hearthline.scheduler import hedging, late_sums
from hearthline.scheduler.losses import LossDetector
from hearthline.timing import CHECK_INTERVAL_S, LOG_TIMEOUT_S

# A wave closes when 1/divisor of the reveal window remains. Each wave costs a report per
# assignment and a sum per leaf, so none closes in the last seconds, when the load peaks.
WAVE_DIVISORS = (4, 24)
MIN_WAVE_SIZE = 32
MIN_LEAF_SIZE = 2  # on average; smaller leaves cost more in reports and sums than they save


class Scheduler:
    """Reads the state machine and never changes it. A new instance can take over at any time."""

    def __init__(self) -> None:
        self._round: _RoundScheduler | None = None

    def plan_entries(self, machine: StateMachine) -> list[SchedulerEntry]:
        """Return the entries to append after the last batch that `machine` applied."""
        if (committees := machine.committees) is None:
            return []
        if self._round is None or self._round.committees is not committees:
            self._round = _RoundScheduler(committees)
        return self._round.plan_entries(machine)


class _RoundScheduler:
    """Examines each task at growing intervals, so a plan does not cost time for every open task."""

    def __init__(self, committees: Committees) -> None:
        self.committees = committees
        self._registry = committees.registry
        self._number = committees.registry.opening.round_number
        self._next_plan_ms = self._task_count = 0
        self._last_wave_ms = 0  # from when new leaves are scored only after the deadline
        self._is_fast: bool | None = None  # than the backlog's model; known with the gradient
        self._overdue_ms = math.inf  # a grace period that ends later is replaced by backups
        self._timers: list[tuple[int, int]] = []  # a heap of (time, task ID)
        self._planned_ms: dict[SchedulerEntry, int] = {}
        self._backups = hedging.BackupPlanner()
        self._losses = LossDetector()
        self._silent_validators: set[int] = set()

    def plan_entries(self, machine: StateMachine) -> list[SchedulerEntry]:
        clock_ms, attempt = self._registry.clock_ms, self.committees.attempt
        if clock_ms < self._next_plan_ms:
            return []
        self._next_plan_ms = clock_ms + FAST_TICK_MS
        status = machine.get_status()
        lead_ms = self._registry.parameters.reveal_window_ms // WAVE_DIVISORS[-1]
        deadline_ms = clock_ms + status.reveal_deadline_ms - status.now_ms
        self._last_wave_ms = deadline_ms - lead_ms
        if self._is_fast is None and attempt and attempt.context.gradient:
            self._is_fast = _is_pool_fast(attempt)
        if self._is_fast:
            self._overdue_ms = deadline_ms + self._registry.parameters.task_timeout_ms
        self._silent_validators = late_sums.find_silent_validators(attempt) if attempt else set()
        entries = [entry for task in self._pop_due_tasks() if (entry := self._plan_task(task))]
        entries += self._losses.plan_recovery(machine)
        if attempt and _is_wave_due(attempt, status, bool(self._is_fast)):
            entries.append(CloseWave(self._number, attempt.waves.closed_count))
        expired_ms = clock_ms - round(1000 * LOG_TIMEOUT_S)
        entries = [item for item in entries if self._planned_ms.get(item, expired_ms) <= expired_ms]
        self._planned_ms.update(dict.fromkeys(entries, clock_ms))
        return entries

    def _pop_due_tasks(self) -> list[OpenTask]:
        registry, clock_ms = self._registry, self._registry.clock_ms
        task_ids = list(range(self._task_count, registry.task_count))
        self._task_count = registry.task_count
        while self._timers and self._timers[0][0] <= clock_ms:
            task_ids.append(heapq.heappop(self._timers)[1])
        tasks = list(filter(None, map(registry.open_tasks.get, task_ids)))
        max_delay_ms = round(1000 * CHECK_INTERVAL_S)
        for task in tasks:  # each is examined again after an eighth of its age
            start_ms = _get_start_ms(task)
            delay_ms = max_delay_ms if start_ms is None else (clock_ms - start_ms) // 8
            due_ms = clock_ms + min(delay_ms, max_delay_ms)
            heapq.heappush(self._timers, (due_ms, task.task_id))
        return tasks

    def _plan_task(self, task: OpenTask) -> SchedulerEntry | None:
        attempt, count, silent = self.committees.attempt, 0, self._silent_validators
        match task:
            case Leaf():
                count = self._backups.count_backups(task, silent)
                if min(task.assigned_ms.values(), default=0) >= self._last_wave_ms:
                    count = count or self._backups.count_standby_backups(task, silent)
                is_after_deadline = self.committees.reveal_stage > RevealStage.OPEN
                if is_after_deadline or task.next_check_ms > self._overdue_ms:
                    count = count or hedging.count_replacements(task)
            case Audit():
                count = hedging.count_auditors(task)
            case Vote() if attempt and task in attempt.step_votes:
                order = attempt.context.draws.iterate_loss_voters(attempt.step_votes.index(task))
                count = hedging.count_step_voters(task, order, silent)
            case Vote() if attempt and task is not attempt.evaluation:
                count = hedging.count_voters(task)
            case Sum():
                is_urgent = self._registry.clock_ms >= self._last_wave_ms
                count = late_sums.count_assignees(task, silent, is_urgent)
                if count and task.is_splittable:
                    return ReissueTask(self._number, task.task_id)
        if not count or task.draw_count == len(self._registry.keys):
            return None
        return AddAssignees(self._number, task.task_id, task.draw_count + count)


def _get_start_ms(task: OpenTask) -> int | None:
    """Return since when the latest assignee of `task` can answer, if it can."""
    assigned_ms = max(task.assigned_ms.values(), default=0)
    if isinstance(task, Agreement):
        return None if task.progress.start_ms is None else max(task.progress.start_ms, assigned_ms)
    return None if isinstance(task, Sum) and not task.terms else assigned_ms


def _is_pool_fast(attempt: Attempt) -> bool:
    """Return whether most voters needed under half of the declared time for a gradient."""
    shares: dict[int, float] = {}
    for vote in attempt.gradients.votes:
        for validator, end_ms in vote.answered_ms.items():
            share = (end_ms - vote.assigned_ms[validator]) / max(1, vote.vote_spec.work_ms)
            shares[validator] = min(share, shares.get(validator, share))
    return statistics.median(shares.values()) < 1 / 2


def _is_wave_due(attempt: Attempt, status: Status, is_pool_fast: bool) -> bool:
    """Return whether one of the closing times has passed since the last wave closed."""
    context, waves = attempt.context, attempt.waves
    min_size = max(MIN_WAVE_SIZE, MIN_LEAF_SIZE * len(context.draws.committees))
    if context.gradient is None or waves.open_update_count < min_size:
        return False
    window_ms = context.registry.parameters.reveal_window_ms
    remaining_ms = status.reveal_deadline_ms - status.now_ms
    backlog_ms = statistics.median_low(context.backlog.end_ms) - context.registry.clock_ms
    if backlog_ms > 2 * remaining_ms and not is_pool_fast:
        return False  # the wave would end long after the deadline, and its sums add to the backlog
    age_ms = context.registry.clock_ms - waves.closed_ms
    return remaining_ms > window_ms // (2 * WAVE_DIVISORS[-1]) and any(
        remaining_ms <= window_ms // divisor < remaining_ms + age_ms for divisor in WAVE_DIVISORS
    )
