"""Work for a pool with your own PEFT training loop, wherever the pool allows one.

Usage: python examples/custom_training_loop.py URL DIRECTORY [--rounds COUNT]
"""

import argparse
import asyncio
import logging

import torch
from peft import PeftModel

from hearthline.worker.api import JobChangedError, TrainingRound, join_pool


def train_with_adamw(model: PeftModel, training_round: TrainingRound, learning_rate: float) -> int:
    """Train `model` on the round's shard, and return the number of trained sequences."""
    optimizer = torch.optim.AdamW(model.parameters(), lr=learning_rate)
    training_round.load_adapter(model)
    with training_round.record_proof(model) as recorder:
        for inputs in training_round.iterate_inputs():
            model(**inputs).loss.backward()
            optimizer.step()
            optimizer.zero_grad()
    return recorder.get_proof()


async def train_rounds(url: str, directory: str, round_count: int) -> None:
    async with join_pool(url, directory) as worker:
        model = worker.load_peft_model()
        for _ in range(round_count):
            try:
                training_round = await worker.wait_for_round()
            except JobChangedError:  # the pool has another base model or rank
                model = worker.load_peft_model()
                training_round = await worker.wait_for_round()
            if training_round.opening.procedure.mode == "open":
                proof = train_with_adamw(model, training_round, worker.spec.learning_rate)
                update = training_round.compute_update(model)
            else:  # auditors repeat the pool's own procedure
                update, proof = await worker.train_update(training_round)
            outcome = await worker.submit_update(training_round, update, proof)
            print(f"round {outcome.round_number}: earned {outcome.reward}. {outcome.explanation}")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description="Work for a pool with a custom training loop.")
    parser.add_argument("url", help="a coordinator's URL")
    parser.add_argument("directory", help="holds the worker's key and state")
    parser.add_argument("--rounds", type=int, default=1)
    arguments = parser.parse_args()
    logging.basicConfig(level=logging.INFO, format="%(message)s")
    asyncio.run(train_rounds(arguments.url, arguments.directory, arguments.rounds))
