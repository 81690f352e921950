#!/usr/bin/env python3
"""Run init, rounds, verify and export on a Hugging Face model, through the command line.

The corpus is the English text of Python's language reference. Unknown options go to `init`.
"""

import argparse
import asyncio
import json
import subprocess
import tempfile
import time
from pathlib import Path
from pydoc_data.topics import topics

import pyarrow.parquet
import torch
from peft import AutoPeftModelForCausalLM
from transformers import AutoModelForCausalLM, AutoTokenizer

from hearthline.client.assets import AssetCache
from hearthline.model.network import Network
from hearthline.operations.administration import set_paused
from hearthline.operations.connection import connect_operator
from hearthline.pool.directory import PoolDirectory
from hearthline.protocol.scoring.measurements import LOSS_SCALE

LOAD_OPTIONS = {"dtype": torch.float32, "attn_implementation": "eager"}


def run_command(*arguments: object) -> None:
    start_s = time.monotonic()
    subprocess.run(["hearthline", *map(str, arguments)], check=True)
    print(f"[{arguments[0]}: {time.monotonic() - start_s:.1f} s]", flush=True)


def write_corpus(directory: Path) -> None:
    """Write half of the topics as JSON Lines and half as Parquet."""
    records = [{"title": title, "body": text} for title, text in topics.items()]
    directory.mkdir()
    (directory / "even.jsonl").write_text("\n".join(map(json.dumps, records[::2])))
    pyarrow.parquet.write_table(pyarrow.Table.from_pylist(records[1::2]), directory / "odd.parquet")


async def wait_for_rounds(pool: PoolDirectory, round_count: int) -> None:
    """Print final rounds until `round_count` of them have had reveals, and pause the pool."""
    async with connect_operator(pool, timeout_s=120) as connection:
        round_number = 0
        while round_count:
            round_number += 1
            if round_number > 1:  # resuming opens the round if it is not open yet
                await set_paused(connection, False)
                await set_paused(connection, round_count == 1)
            header = await connection.coordinator.get_header(round_number, wait=True)
            body = (await connection.coordinator.get_record(round_number)).body
            round_count -= header.reveal_count > 0
            summary = {
                "round": round_number,
                "outcomes": [update.zero_reason or "paid" for update in body.updates],
                "step": header.step,
                "jury_count": header.jury_count,
                "loss_at_start": header.evaluation_loss and header.evaluation_loss / LOSS_SCALE,
            }
            print(json.dumps(summary), flush=True)


async def compare_exports(pool: PoolDirectory, directory: Path) -> None:
    """Print the evaluation loss, and how far the exports' logits are from a validator's."""
    async with connect_operator(pool) as connection:
        assets = AssetCache(connection.storage, pool.first_job, pool.public_directory)
        network = Network(pool.genesis.model, await assets.fetch_base_directory())
        tokens = await assets.fetch_evaluation_tokens()
        initial = await assets.fetch_adapter(pool.genesis.initial_model)
        adapter = await assets.fetch_adapter((await connection.coordinator.get_status()).model)
    losses = [network.compute_loss(values, tokens) / LOSS_SCALE for values in (initial, adapter)]
    print(f"evaluation loss: {losses[0]:.4f} -> {losses[1]:.4f}")
    AutoTokenizer.from_pretrained(directory / "merged")
    with torch.no_grad():
        expected = network.compute_logits(network.split_adapter(torch.tensor(adapter)), tokens[:2])
        loaders = {"adapter": AutoPeftModelForCausalLM, "merged": AutoModelForCausalLM}
        for name, loader in loaders.items():
            model = loader.from_pretrained(directory / name, **LOAD_OPTIONS)
            error = (model(torch.tensor(tokens[:2]).long()).logits - expected).abs().max()
            print(f"{name}: largest logit difference {error:.2g} of {expected.abs().max():.0f}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rounds", type=int, default=3)
    arguments, init_options = parser.parse_known_args()
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        write_corpus(directory / "data")
        data_options = ("--data", directory / "data", "--field=body", "--held-out-percent=60")
        run_command("init", directory / "pool", *data_options, *init_options)
        pool = PoolDirectory(directory / "pool")
        url = pool.config.coordinator_urls[0]
        with subprocess.Popen(["hearthline", "up", pool.path], stdout=subprocess.DEVNULL) as nodes:
            try:
                asyncio.run(wait_for_rounds(pool, arguments.rounds))
                run_command("pool", "pause", pool.path, "--wait")
                run_command("verify", url, "--first-round", 1)
                cache_options = ("--cache-directory", directory / "cache")
                run_command("export", url, directory / "adapter", *cache_options)
                run_command("export", url, directory / "merged", "--merged", *cache_options)
                asyncio.run(compare_exports(pool, directory))
            finally:
                nodes.terminate()


if __name__ == "__main__":
    main()
