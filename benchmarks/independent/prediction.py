"""Measures, on a recorded history, what public information gives a worker.

It compares the standard update with updates from a private training order and from held-out
batches of earlier rounds.
"""

import argparse
from pathlib import Path

import numpy as np
from history import History
from peft_model import PeftModel
from wire import decode_model

ORDER_COUNT = 5


def compute_cosine(left, right):
    return left @ right / np.linalg.norm(left) / np.linalg.norm(right)


def measure_round(history, model, number, disclosed_tokens):
    spec, body, random = (
        history.spec,
        history.records[number]["body"],
        np.random.default_rng(number),
    )
    adapter = decode_model(spec, history.read_blob(body["opening"]["model"]["digest"]))
    training_tokens = history.read_tensor(history.genesis["data"]["training"]["digest"], "tokens")
    shard = random.choice(training_tokens, spec["shard_sequence_count"])
    factor = body["challenge"]["rules"]["beta"] / 1e6 / 2 ** spec["scale_exponent"]
    batch = history.read_batch(number, "score")

    def train_update(tokens):
        return model.train_update(adapter, tokens, "", "")[0]

    def compute_score(update):
        trained_loss = model.compute_loss(adapter + factor * update, batch)
        return model.compute_loss(adapter, batch) - trained_loss

    standard = train_update(shard)
    private, *guesses = (train_update(random.permutation(shard)) for _ in range(ORDER_COUNT))
    disclosed = train_update(random.choice(disclosed_tokens, len(shard)))
    print(
        f"round {number}: a private order has cosine {compute_cosine(private, standard):.2f} with "
        f"one guess and {compute_cosine(private, standard + sum(guesses)):.2f} with the mean of "
        f"{ORDER_COUNT}; training on disclosed batches scores "
        f"{compute_score(disclosed) / compute_score(standard):.2f} times the standard update"
    )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    recorded = History(parser.parse_args().output_directory)
    peft_model, batches = PeftModel(recorded.spec, recorded.directory / "base"), []
    for round_number, record in recorded.records.items():
        if batches and record["body"]["batches"]:
            measure_round(recorded, peft_model, round_number, np.concatenate(batches))
        batches += [recorded.read_batch(round_number, name) for name in record["body"]["batches"]]
