"""A validator with another deviation in each round, and a gross error from `--gross-round` on."""

import argparse
import asyncio
import contextlib
import logging
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from hearthline.protocol.arithmetic.merge import CHECKSUM_MODULUS
from hearthline.protocol.crypto import sign_message
from hearthline.protocol.errors import RefusedError
from hearthline.protocol.messages import Report
from hearthline.protocol.scoring.rules import LOSS_TOLERANCE
from hearthline.validator.node import run_validator
from hearthline.validator.round import ValidatorRound

MODES = ("silent", "malformed", "within-tolerance", "one-wrong-score", "wrong-loss")


class DishonestRound(ValidatorRound):
    options: argparse.Namespace

    @property
    def mode(self):
        number, options = self.opening.round_number, self.options
        return options.gross_mode if number >= options.gross_round else MODES[number % len(MODES)]

    async def _submit_values(self, task_id, values):
        context, report = self.context, Report(self.opening.round_number, task_id, values, 0)
        message = sign_message(context.signing_key, context.pool.pool_id, report)
        with contextlib.suppress(RefusedError):
            await context.coordinator.submit_reports([message])

    async def answer_task(self, task):
        if self.mode == "malformed":
            for size in (0, 3, 16, 28):
                await self._submit_values(task.task_id, bytes(size))
            await self._submit_values(2**53, bytes(4))
        if self.mode != "silent":
            await super().answer_task(task)

    async def submit_report(self, task_id, rows):
        """In the mode `malformed`, first send the right number of values, but out of range."""
        if self.mode == "malformed":
            for value in (2**53 + 1, -(2**63)):
                await self._submit_values(task_id, np.full(np.shape(rows), value, "<i8").tobytes())
        await super().submit_report(task_id, rows)

    async def compute_scores(self, task):
        challenge = await self.context.coordinator.get_challenge(self.opening.round_number)
        tolerance = np.array(challenge.rules.tolerance)
        rows = np.array(await super().compute_scores(task), np.int64).reshape(-1, len(tolerance))
        if self.mode == "within-tolerance":
            rows += tolerance * 9 // 10
        elif self.mode == "one-wrong-score":
            rows[-1:, 1] += 2 * tolerance[1]
        elif self.mode == "extreme-scores":
            rows[:, ::2], rows[:, 1::2] = -(2**53), 2**53
        return [tuple(row) for row in rows.tolist()]

    async def compute_loss(self, task):
        return await super().compute_loss(task) - 3 * LOSS_TOLERANCE * (self.mode == "wrong-loss")

    async def submit_sum(self, task, values):
        values = values.astype(np.int64)
        if self.mode == "malformed":
            await super().submit_sum(replace(task, divisor=task.divisor + 1), values)
            await super().submit_sum(task, values[:-1])
        if self.mode == "wrong-sum":
            congruent_values = values.copy()
            congruent_values[0] += CHECKSUM_MODULUS
            await super().submit_sum(task, congruent_values)
            values[[0, -1]] += [100_000, -100_000]
        await super().submit_sum(task, values)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("urls")
    parser.add_argument("--directory", type=Path, required=True)
    parser.add_argument("--cache-directory", type=Path, required=True)
    parser.add_argument("--gross-mode", choices=["extreme-scores", "wrong-sum"], required=True)
    parser.add_argument("--gross-round", type=int, default=8)
    options = DishonestRound.options = parser.parse_args()
    logging.basicConfig(level=logging.INFO)
    asyncio.run(
        run_validator(
            options.urls.split(","),
            options.directory,
            cache_directory=options.cache_directory,
            round_class=DishonestRound,
        )
    )
