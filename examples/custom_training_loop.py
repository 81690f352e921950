"""Work for a pool with your own PEFT training loop.

Usage: python examples/custom_training_loop.py URL DIRECTORY [--rounds COUNT]
"""

import argparse
import asyncio
import logging

import torch

from hearthline.worker.api import join_pool


async def train_rounds(url: str, directory: str, round_count: int) -> None:
    async with join_pool(url, directory) as worker:
        model = worker.load_peft_model()
        for _ in range(round_count):
            optimizer = torch.optim.AdamW(model.parameters(), lr=worker.spec.learning_rate)
            training_round = await worker.wait_for_round()
            training_round.load_adapter(model)
            with training_round.record_proof(model) as recorder:
                for batch in training_round.iterate_batches():
                    model(input_ids=batch, labels=batch).loss.backward()
                    optimizer.step()
                    optimizer.zero_grad()
            update = training_round.compute_update(model)
            outcome = await worker.submit_update(training_round, update, recorder.get_proof())
            print(f"round {outcome.round_number}: earned {outcome.reward}. {outcome.explanation}")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description="Work for a pool with a custom training loop.")
    parser.add_argument("url", help="a coordinator's URL")
    parser.add_argument("directory", help="holds the worker's key and state")
    parser.add_argument("--rounds", type=int, default=1)
    arguments = parser.parse_args()
    logging.basicConfig(level=logging.INFO, format="%(message)s")
    asyncio.run(train_rounds(arguments.url, arguments.directory, arguments.rounds))
