"""Plans the entries with which the writer keeps a round moving."""

import statistics

from hearthline.protocol.committees.attempt import Attempt
from hearthline.protocol.committees.entries import AddAssignees, CloseWave, SchedulerEntry
from hearthline.protocol.machine import StateMachine
from hearthline.protocol.records import Status
from hearthline.scheduler.hedging import plan_draws
from hearthline.scheduler.losses import LossDetector

PLAN_INTERVAL_MS = 200  # a plan takes time linear in the open tasks
FINALIZING_PLAN_INTERVAL_MS = 50
REPEAT_INTERVAL_MS = 1000  # before an entry that has not taken effect is planned again
# A wave closes when 1/divisor of the reveal window remains. The last one is then small.
WAVE_DIVISORS = (4, 12, 40)
MIN_WAVE_SIZE = 32
MIN_LEAF_SIZE = 2  # on average; smaller leaves cost more in reports and sums than they save


class Scheduler:
    """Reads the state machine and never changes it. A new instance can take over at any time."""

    def __init__(self) -> None:
        self._round_number = 0
        self._next_plan_ms = 0
        self._planned_ms: dict[SchedulerEntry, int] = {}
        self._losses = LossDetector()

    def plan_entries(self, machine: StateMachine) -> list[SchedulerEntry]:
        """Return the entries to append after the last batch that `machine` applied."""
        if (committees := machine.committees) is None:
            return []
        number, clock_ms = committees.registry.opening.round_number, committees.clock_ms
        if number != self._round_number:
            self._round_number, self._next_plan_ms = number, 0
            self._planned_ms, self._losses = {}, LossDetector()
        if clock_ms < self._next_plan_ms:
            return []
        interval_ms = FINALIZING_PLAN_INTERVAL_MS if machine.is_finalizing else PLAN_INTERVAL_MS
        self._next_plan_ms = clock_ms + interval_ms
        entries: list[SchedulerEntry] = [
            AddAssignees(number, task.task_id, task.draw_count + count)
            for task, count in plan_draws(committees)
        ]
        entries += self._losses.plan_recovery(machine, committees)
        if (attempt := committees.attempt) and _is_wave_due(attempt, machine.get_status()):
            entries.append(CloseWave(number, attempt.waves.closed_count))
        expired_ms = clock_ms - REPEAT_INTERVAL_MS
        entries = [item for item in entries if self._planned_ms.get(item, expired_ms) <= expired_ms]
        self._planned_ms.update(dict.fromkeys(entries, clock_ms))
        return entries


def _is_wave_due(attempt: Attempt, status: Status) -> bool:
    """Return whether one of the closing times has passed since the last wave closed."""
    context, waves = attempt.context, attempt.waves
    min_size = max(MIN_WAVE_SIZE, MIN_LEAF_SIZE * len(context.draws.committees))
    if context.gradient is None or waves.open_update_count < min_size:
        return False
    window_ms = context.registry.parameters.reveal_window_ms
    remaining_ms = status.reveal_deadline_ms - status.now_ms
    if statistics.median_low(context.backlog.end_ms) - context.registry.clock_ms > 2 * remaining_ms:
        return False  # the wave would end long after the deadline, and its sums add to the backlog
    age_ms = context.registry.clock_ms - waves.closed_ms
    return remaining_ms > window_ms // (2 * WAVE_DIVISORS[-1]) and any(
        remaining_ms <= window_ms // divisor < remaining_ms + age_ms for divisor in WAVE_DIVISORS
    )
