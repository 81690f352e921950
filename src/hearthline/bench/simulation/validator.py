"""A modelled validator: when it answers each task of one round, and with what."""

import functools
import random
from collections.abc import Callable
from dataclasses import dataclass

from hearthline.bench.coalition.knowledge import RoundKnowledge, distort_loss
from hearthline.bench.coalition.strategies import HONEST, Action
from hearthline.bench.simulation import world
from hearthline.bench.simulation.events import EventQueue, ModelPass, ModelThread
from hearthline.bench.simulation.timing import Timing
from hearthline.protocol import entries
from hearthline.protocol.committees import tasks
from hearthline.protocol.committees.assignment import Assignment
from hearthline.protocol.records import RoundOpening


@dataclass(frozen=True)
class RoundContext:
    """What all modelled validators of a round share."""

    opening: RoundOpening
    assignment: Assignment
    knowledge: RoundKnowledge
    timing: Timing
    events: EventQueue
    rng: random.Random
    propose_entries: Callable[[list[entries.Entry]], None]


class SimulatedValidator:
    """The validator with `index` in the round's opening."""

    def __init__(self, context: RoundContext, index: int, *, is_colluding: bool) -> None:
        evaluation_ms = context.opening.parameters.evaluation_time_ms
        evaluation_ms_here = evaluation_ms * context.rng.uniform(*context.timing.speed_range)
        self.cursor = 0
        self.thread = ModelThread(context.events, evaluation_ms_here / world.SPEC.batch_token_count)
        self._context = context
        self._index = index
        self._is_colluding = is_colluding
        self._updates: dict[int, tuple[tasks.UpdateRevealed, ModelPass]] = {}
        self._closed_task_ids: set[int] = set()
        self._unsent_reports: list[entries.Entry] = []
        self.thread.submit_pass(ModelPass(context.assignment.rules.shared_token_count))

    def process_events(self, events: list[tasks.Event]) -> None:
        """Start or stop the work that `events` call for."""
        context, rules = self._context, self._context.assignment.rules
        for event in events:
            match event:
                case tasks.LeafAssigned():
                    token_count = len(event.commitments) * rules.challenge_tokens_per_update
                    self.thread.submit_pass(ModelPass(token_count))
                case tasks.UpdateRevealed():
                    self._add_update(event)
                case tasks.TaskClosed():
                    self._closed_task_ids.add(event.task_id)
                case _ if self._is_colluding:
                    self._start_task(event, context.knowledge.choose_action(self._index, event))
                case _:
                    self._start_task(event, HONEST)

    def _add_update(self, update: tasks.UpdateRevealed) -> None:
        if update.update_index in self._updates:
            return
        assignment = self._context.assignment
        model_pass = ModelPass(assignment.rules.tokens_per_update)
        self._updates[update.update_index] = (update, model_pass)
        if self._index in assignment.committee_by_update[update.update_index]:
            self.thread.submit_pass(model_pass)
        else:  # a spare's or a juror's, which the task that follows submits
            model_pass.token_count += assignment.rules.challenge_tokens_per_update

    def _start_task(self, task: tasks.Task, action: Action) -> None:
        if action.is_silent:
            return
        events, start_ms = self._context.events, self._context.events.now_ms
        passes = [] if action.is_guess else self._list_passes(task)
        transfer_ms = self._estimate_transfer_ms(task, passes)
        is_urgent = isinstance(task, tasks.ScoreTask) and len(task.update_indexes) == 1

        def finish_task() -> None:
            if all(model_pass.is_done for model_pass in passes):
                delay_ms = (events.now_ms - start_ms) * action.delay_factor + action.delay_ms
                events.schedule_call(delay_ms, functools.partial(self._send_answer, task, action))

        for model_pass in passes:
            model_pass.waiters.append((lambda: task.task_id in self._closed_task_ids, finish_task))
            submit = functools.partial(self.thread.submit_pass, model_pass, is_urgent=is_urgent)
            events.schedule_call(transfer_ms, submit)
        if not passes:
            events.schedule_call(transfer_ms, finish_task)

    def _list_passes(self, task: tasks.Task) -> list[ModelPass]:
        """Return the unfinished passes that `task` needs."""
        if isinstance(task, tasks.SumTask):
            return []
        if not isinstance(task, tasks.ScoreTask):
            part_count = task.part_count if isinstance(task, tasks.StepTask) else 1
            return [ModelPass(world.SPEC.batch_token_count // part_count)]
        passes = (self._updates[index][1] for index in task.update_indexes)
        return [model_pass for model_pass in passes if not model_pass.is_done]

    def _estimate_transfer_ms(self, task: tasks.Task, passes: list[ModelPass]) -> float:
        timing = self._context.timing
        if isinstance(task, tasks.SumTask):
            blobs = task.inputs
            if task.level == 0:
                held = {update.blob.digest for update, _ in self._updates.values()}
                blobs = tuple(blob for blob in blobs if blob.digest not in held)
            download_ms = timing.estimate_transfer_ms(sum(blob.size for blob in blobs))
            return download_ms + timing.estimate_transfer_ms(2 * world.UPDATE_SIZE)
        if isinstance(task, tasks.StepTask) and task.mean:
            return timing.relay_hop_count * timing.estimate_transfer_ms(task.mean.size)
        return timing.estimate_transfer_ms(world.UPDATE_SIZE) if passes else 0

    def _send_answer(self, task: tasks.Task, action: Action) -> None:
        if task.task_id in self._closed_task_ids:
            return
        if isinstance(task, tasks.SumTask):
            self._send_entries([self._build_answer(task, action)])
            return
        if not self._unsent_reports:  # reports that are ready together share a request
            self._context.events.schedule_call(0, self._send_reports)
        self._unsent_reports.append(self._build_answer(task, action))

    def _send_reports(self) -> None:
        self._send_entries(self._unsent_reports)
        self._unsent_reports = []

    def _send_entries(self, answers: list[entries.Entry]) -> None:
        propose = functools.partial(self._context.propose_entries, answers)
        self._context.events.schedule_call(self._context.timing.hop_ms, propose)

    def _build_answer(self, task: tasks.Task, action: Action) -> entries.Entry:
        context, opening = self._context, self._context.opening
        key, number = opening.validators[self._index], opening.round_number
        if isinstance(task, tasks.SumTask):
            return world.build_sum(key, number, task, int(action.error))
        if not isinstance(task, tasks.ScoreTask):
            loss = distort_loss(action, world.compute_true_loss(task))
            return world.build_report(key, number, task.task_id, [(loss,)])
        rules = context.assignment.rules
        updates = [self._updates[index][0] for index in task.update_indexes]
        rows = [
            world.add_rounding_error(
                world.compute_true_measurement(opening, rules, update.blob.digest),
                rules,
                context.rng,
            )
            for update in updates
        ]
        if action.is_guess:
            rows = [context.knowledge.typical_measurement] * len(rows)
        if action.error:
            workers = [update.worker for update in updates]
            rows = context.knowledge.distort_scores(self._index, action, rows, workers)
        return world.build_report(key, number, task.task_id, [tuple(row) for row in rows])
