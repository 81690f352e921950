"""A validator with another deviation in each round, and a gross error from `--gross-round` on."""

import argparse
import asyncio
import logging
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from hearthline.protocol.merge import CHECKSUM_MODULUS
from hearthline.protocol.scoring_rules import LOSS_TOLERANCE
from hearthline.validator.node import run_validator
from hearthline.validator.round import ValidatorRound

MODES = ("silent", "malformed", "within-tolerance", "one-wrong-score", "wrong-loss")


class DishonestRound(ValidatorRound):
    options: argparse.Namespace

    @property
    def mode(self):
        number, options = self.opening.round_number, self.options
        return options.gross_mode if number >= options.gross_round else MODES[number % len(MODES)]

    async def answer_task(self, task):
        if self.mode == "malformed":
            for rows in ([()], [(1, 2)], [(0,) * 6, (0,)]):
                await self.submit_report(task.task_id, rows)
            await self.submit_report(2**53, [(0,)])
        if self.mode != "silent":
            await super().answer_task(task)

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
