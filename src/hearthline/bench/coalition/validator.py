"""A real validator that follows a coalition's strategy."""

import asyncio
import contextlib
import time
from collections import deque
from collections.abc import Sequence
from typing import ClassVar

from hearthline.bench.coalition.strategies import HONEST, Action
from hearthline.bench.coalition.view import Coalition, CoalitionView, distort_loss
from hearthline.protocol.arithmetic.sketch import compute_sketch
from hearthline.protocol.arithmetic.tensors import decode_update
from hearthline.protocol.committees import tasks
from hearthline.protocol.committees.messages import Report
from hearthline.protocol.committees.votes import Row, split_sketches
from hearthline.protocol.crypto import PublicKey, derive_seed, sign_message
from hearthline.protocol.errors import RefusedError
from hearthline.protocol.records import RoundOpening
from hearthline.validator.auditor import AuditRunner
from hearthline.validator.context import ValidatorContext
from hearthline.validator.round import ValidatorRound


class ColludingRound(ValidatorRound):
    """Computes the honest answer where its action needs it, then delays or distorts it."""

    coalition: ClassVar[Coalition]
    pool_secret: ClassVar[bytes] = b""  # without it, a member does not know the others' committees
    _sent_reports: ClassVar[deque[Report]] = deque(maxlen=4)

    def __init__(
        self, context: ValidatorContext, auditor: AuditRunner, opening: RoundOpening
    ) -> None:
        super().__init__(context, auditor, opening)
        self._index = opening.validators.index(context.key)
        round_seed = derive_seed(self.pool_secret, "round", opening.round_number)
        self._view = CoalitionView(self.coalition, opening, round_seed)

    async def answer_task(self, task: tasks.Task) -> None:
        """Answer `task` as the strategy says."""
        is_after_deadline = False
        if isinstance(task, tasks.UpdateTask):
            status = await self.context.coordinator.get_status()
            if status.round_number != self.opening.round_number or not status.commit_count:
                return
            self._view.set_commit_count(status.commit_count)
            is_after_deadline = status.now_ms > status.reveal_deadline_ms
        action = self._view.choose_action(self._index, task, is_after_deadline=is_after_deadline)
        if action == HONEST:
            await super().answer_task(task)
        elif isinstance(task, tasks.UploadTask) and not action.is_silent:
            await self._answer_upload(task, action)
        elif isinstance(task, tasks.ReportTask) and not action.is_silent:
            await self._answer_report(task, action)

    async def _answer_upload(self, task: tasks.UploadTask, action: Action) -> None:
        await asyncio.sleep(action.delay_ms / 1000)
        values = await self.compute_upload(task)
        if isinstance(task, tasks.SumTask):
            # The two errors cancel in any checksum that weighs both coordinates equally.
            values[task.task_id % len(values)] += int(action.error)
            values[(task.task_id + 1) % len(values)] -= int(action.error)
        elif action.error:
            values = -values
        await self.submit_upload(task, values)

    async def _answer_report(self, task: tasks.ReportTask, action: Action) -> None:
        started = time.monotonic()
        honest_rows, rows = await self._compute_rows(task, action)
        elapsed_s = time.monotonic() - started
        await asyncio.sleep(action.delay_ms / 1000 + action.delay_factor * elapsed_s)
        if rows:
            await self.submit_report(await self.build_report(task, rows))
        if action.is_equivocation:
            self._sent_reports.append(await self.build_report(task, honest_rows))
            await self._replay_reports()

    async def _compute_rows(
        self, task: tasks.ReportTask, action: Action
    ) -> tuple[Sequence[Row], Sequence[Row]]:
        """Return the honest rows, unless they are guessed, and the rows to send."""
        if isinstance(task, tasks.AuditTask):
            sketches = await self._list_published_sketches(task)
            return [], [self._view.guess_replay(action, task.shard, item) for item in sketches]
        if not isinstance(task, tasks.UpdateTask):
            rows = await self.compute_rows(task)
            return rows, [(distort_loss(action, rows[0][0]),)]
        shards = [update.shard for update in self.feed.list_updates(task)]
        rows = [()] * len(shards) if action.is_guess else await self.compute_rows(task)
        rules, pairs = (await self.fetch_challenge()).rules, list(zip(shards, rows, strict=True))
        return rows, self._view.distort_rows(self._index, action, task, rules, pairs)

    async def _list_published_sketches(self, task: tasks.AuditTask) -> list[bytes]:
        """Return the audited update's sketch; that of the open round is known only by a replay."""
        coordinator, number, shard = self.context.coordinator, task.round_number, task.shard
        if number == self.opening.round_number:
            return [split_sketches(row)[0] for row in await self.compute_rows(task)]
        result = await coordinator.get_update_result(number, shard.worker)
        assert result.reveal is not None
        data = await self.context.storage.fetch_final_update(result.reveal)
        values = decode_update(self.spec, shard.sequence_count, data)[0]
        return [compute_sketch((await coordinator.get_challenge(number)).seed, values)]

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
