"""Logs when each task of a round was assigned, answered and closed."""

import asyncio

from hearthline.coordinator.components import Coordinator
from hearthline.coordinator.timing import MAINTENANCE_INTERVAL_S
from hearthline.protocol.committees.agreement import Agreement
from hearthline.protocol.committees.registry import OpenTask
from hearthline.protocol.committees.sums import Sum, SumTerm
from hearthline.protocol.committees.votes import Vote
from hearthline.service.logs import are_timings_logged, log_timing


async def log_task_timings(coordinator: Coordinator) -> None:
    """On the writer, log the tasks of each round's last seconds once its clients are served."""
    replica = coordinator.replica
    while are_timings_logged():
        committees, status = replica.machine.committees, replica.get_status()
        offset_ms = replica.machine.time_ms - committees.clock_ms if committees else 0
        await replica.waiters.wait_for_topic("status")
        is_writer = replica.writer == coordinator.name
        if not (is_writer and committees) or committees is replica.machine.committees:
            continue
        await asyncio.sleep(MAINTENANCE_INTERVAL_S)
        for task, closed_ms in committees.registry.closed_ms.items():
            if closed_ms + offset_ms > status.send_by_ms:
                _log_task(task, closed_ms, offset_ms)


def _log_task(task: OpenTask, closed_ms: int, offset_ms: int) -> None:
    """`offset_ms` converts the round's clock to pool time after the last outage of the log."""
    registry = task.registry
    kind, start_ms = type(task).__name__, min(task.assigned_ms.values(), default=closed_ms)
    match task:
        case Agreement() if task.progress.start_ms is not None:
            kind += f" of wave {task.progress.start_ms + offset_ms}"
            start_ms = max(start_ms, task.progress.start_ms)
        case Sum() if task.terms and task.entry:
            kind = "Range sum" if isinstance(task.terms[0], SumTerm) else "Leaf sum"
            kind += f" of cohort {id(task.cohort):x}"
        case Vote():
            kind += f" on {type(task.vote_spec.build_task(task.task_id)).__name__}"
    times_ms = {
        "opened": start_ms,
        "last_draw": max([start_ms, *task.assigned_ms.values()]),
        "first_answer": min(task.answered_ms.values(), default=closed_ms),
        "closed": closed_ms,
    }
    log_timing(
        registry.opening.round_number,
        kind,
        {name: time_ms + offset_ms for name, time_ms in times_ms.items()},
        task_id=task.task_id,
        assignees=" ".join(_describe_assignee(task, item, start_ms) for item in task.assigned_ms),
    )


def _describe_assignee(task: OpenTask, validator: int, start_ms: int) -> str:
    """Return "index:assigned-answered" in ms after `start_ms`, with "!" if it is suspended."""
    answer = task.answered_ms[validator] - start_ms if validator in task.answered_ms else ""
    flag = "!" if validator in task.registry.suspended else ""
    return f"{validator}{flag}:{max(0, task.assigned_ms[validator] - start_ms)}-{answer}"
