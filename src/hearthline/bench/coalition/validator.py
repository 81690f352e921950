"""A real validator that follows a coalition's strategy."""

import asyncio
import contextlib
import time
from collections import deque
from typing import ClassVar

import numpy as np
from numpy.typing import NDArray

from hearthline.bench.coalition.knowledge import Coalition, RoundKnowledge, distort_loss
from hearthline.bench.coalition.strategies import Action
from hearthline.protocol.committees import tasks
from hearthline.protocol.committees.assignment import Assignment
from hearthline.protocol.crypto import PublicKey, sign_message
from hearthline.protocol.errors import RefusedError
from hearthline.protocol.messages import Report, encode_rows
from hearthline.protocol.records import RoundOpening
from hearthline.validator.context import ValidatorContext
from hearthline.validator.round import ReportRows, ValidatorRound


class ColludingRound(ValidatorRound):
    """Computes the honest answer where its action needs it, then delays or distorts it."""

    coalition: ClassVar[Coalition]
    _sent_reports: ClassVar[deque[Report]] = deque(maxlen=4)

    def __init__(
        self,
        context: ValidatorContext,
        opening: RoundOpening,
        adapter: NDArray[np.float32],
        velocity: NDArray[np.int32] | None,
    ) -> None:
        super().__init__(context, opening, adapter, velocity)
        self._index = opening.validators.index(context.key)
        self._workers: dict[int, PublicKey] = {}

    async def run_until_final(self) -> None:
        """Derive the round's committees, then take part in it."""
        coordinator = self.context.coordinator
        challenge = await coordinator.get_challenge(self.opening.round_number)
        commit_count = (await coordinator.get_status()).commit_count
        assignment = Assignment(self.spec, self.opening, challenge.seed, commit_count, 0)
        self._knowledge = RoundKnowledge(self.coalition, self.opening, assignment)
        await super().run_until_final()

    def process_event(self, event: tasks.Event) -> None:
        """Note whose update each index is."""
        if isinstance(event, tasks.UpdateRevealed):
            self._workers[event.update_index] = event.worker
        super().process_event(event)

    async def answer_task(self, task: tasks.Task) -> None:
        """Answer `task` as the strategy says."""
        action = self._knowledge.choose_action(self._index, task)
        if action.is_silent:
            return
        if isinstance(task, tasks.SumTask):
            await self._answer_sum(task, action)
            return
        started = time.monotonic()
        honest_rows, rows = await self._compute_rows(task, action)
        elapsed_s = time.monotonic() - started
        await asyncio.sleep(action.delay_ms / 1000 + action.delay_factor * elapsed_s)
        await self.submit_report(task.task_id, rows)
        if action.is_equivocation:
            number = self.opening.round_number
            self._sent_reports.append(Report(number, task.task_id, encode_rows(honest_rows), 0))
            await self._replay_reports()

    async def _answer_sum(self, task: tasks.SumTask, action: Action) -> None:
        await asyncio.sleep(action.delay_ms / 1000)
        values = await self.compute_sum(task)
        # The two errors cancel in any checksum that weighs both coordinates equally.
        values[task.task_id % len(values)] += int(action.error)
        values[(task.task_id + 1) % len(values)] -= int(action.error)
        await self.submit_sum(task, values)

    async def _compute_rows(
        self, task: tasks.ScoreTask | tasks.StepTask | tasks.EvaluationTask, action: Action
    ) -> tuple[ReportRows, ReportRows]:
        if not isinstance(task, tasks.ScoreTask):
            loss = await self.compute_loss(task)
            return [(loss,)], [(distort_loss(action, loss),)]
        workers = [self._workers[index] for index in task.update_indexes]
        guesses = [self._knowledge.typical_measurement] * len(workers)
        rows = guesses if action.is_guess else await self.compute_scores(task)
        return rows, self._knowledge.distort_scores(self._index, action, rows, workers)

    async def _replay_reports(self) -> None:
        context = self.context
        for report in list(self._sent_reports):
            with contextlib.suppress(RefusedError):
                message = sign_message(context.signing_key, context.pool.pool_id, report)
                await context.coordinator.submit_reports([message])


def build_round_class(
    strategy: str,
    validator_keys: frozenset[PublicKey],
    worker_keys: frozenset[PublicKey],
    seed: int,
) -> type[ValidatorRound]:
    """Return the `round_class` with which `run_validator` joins the coalition."""

    class MemberRound(ColludingRound):
        coalition = Coalition(strategy, validator_keys, worker_keys, seed)

    return MemberRound
