"""A validator that attacks the audits in another way in each round, and finally lies grossly."""

import asyncio
import contextlib

import numpy as np
from msgspec.structs import replace

from hearthline.protocol.committees.tasks import AuditTask, ScoreTask
from hearthline.protocol.crypto import sign_message
from hearthline.protocol.errors import RefusedError
from hearthline.protocol.messages import LeaveRequest
from hearthline.validator.node import run_validator
from hearthline.validator.round import ValidatorRound

# Relative errors of a replay, in units of `audit_tolerance`.
AUDIT_ERRORS = {
    "matching-bias": 0.95,  # is counted, and moves the median
    "unpunished-dissent": 3,  # is not counted, but too close to suspend its author
    "unslashed-dissent": 20,  # raises the lead that the audit needs
}
MODES = (*AUDIT_ERRORS, "audit-silence", "replayed-answer")


class DishonestRound(ValidatorRound):
    gross_round = 0

    @property
    def mode(self):
        number = self.opening.round_number
        return "lie-and-leave" if number >= self.gross_round else MODES[number % len(MODES)]

    async def compute_rows(self, task):
        if self.mode == "lie-and-leave" and isinstance(task, ScoreTask):
            return [(norm + 1, *row) for norm, *row in await super().compute_rows(task)]
        if not isinstance(task, AuditTask):
            return await super().compute_rows(task)
        if self.mode == "audit-silence":
            return []
        if self.mode == "lie-and-leave":
            context, request = self.context, LeaveRequest(self.opening.round_number)
            with contextlib.suppress(RefusedError):
                message = sign_message(context.signing_key, context.pool.pool_id, request)
                await context.coordinator.submit_leave(message)
            return [(2**53, -(2**53)) * 16]
        factor = 1 + AUDIT_ERRORS.get(self.mode, 0) * self.opening.parameters.audit_tolerance
        return (np.array(await super().compute_rows(task)) * factor).astype(np.int64).tolist()

    async def submit_report(self, report):
        if self.mode == "replayed-answer":
            report = replace(report, token_count=2**53)
            for offset in (1, 2):
                await super().submit_report(replace(report, task_id=report.task_id + offset))
            await super().submit_report(report)
        await super().submit_report(report)


def run_dishonest_validator(urls, directory, cache_directory, options):
    DishonestRound.gross_round = options.round_count
    asyncio.run(
        run_validator(
            urls,
            directory,
            cache_directory=cache_directory,
            thread_count=options.thread_count,
            round_class=DishonestRound,
        )
    )
