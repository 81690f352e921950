"""Run one round on a 1.3B model with random weights and 40 MB updates; print each role's use.

The standard validator and a standard worker each load the model, so this needs about 30 GiB.
"""

import argparse
import asyncio
import json
import re
import resource
import shutil
import subprocess
import sys
import time
from pathlib import Path

from devtools.verification import verify_rounds
from hearthline.local.pool import LocalPool
from hearthline.model.presets import get_preset_directory
from hearthline.operations.connection import connect_operator
from hearthline.pool.directory import PoolDirectory
from hearthline.pool.keys import load_or_create_key
from hearthline.protocol.crypto import get_public_key
from hearthline.protocol.entries import RegisterValidator, SetPaused

MODEL_SOURCE = """
import sys, torch, transformers
config = transformers.LlamaConfig(
    hidden_size=2048, intermediate_size=5504, num_hidden_layers=24, num_attention_heads=16
)
model = transformers.AutoModelForCausalLM.from_config(config, dtype=torch.bfloat16)
model.save_pretrained(sys.argv[1])
"""
INIT_OPTIONS = [
    *("--rank=22", "--sequence-length=64", "--batch-sequence-count=8"),
    *("--shard-sequence-count=16", "--validators=0", "--set=quorum_size=1"),
    *("--set=scoring.gradient_batch_count=2", "--set=commit_window_ms=480000"),
]
WORKER_NAMES = ("reference-0",)


def create_pool(directory):
    model_directory, start_s = directory / "model", time.monotonic()
    subprocess.run([sys.executable, "-c", MODEL_SOURCE, model_directory], check=True)
    for path in get_preset_directory("stand-in").glob("tokenizer*"):
        shutil.copy(path, model_directory)
    command = [sys.executable, "-m", "hearthline", "init", directory / "pool"]
    subprocess.run([*command, "--model", model_directory, *INIT_OPTIONS], check=True)
    shutil.rmtree(model_directory)
    peak_mib = resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss // 1024
    print(f"init: {time.monotonic() - start_s:.0f} s, peak {peak_mib} MiB", flush=True)


async def run_round(nodes):
    log_path = nodes.get_log_path("validator-0")
    while not log_path.exists() or "self-test passed" not in log_path.read_text():
        nodes.check_exit_codes()
        await asyncio.sleep(1)
    key = get_public_key(load_or_create_key(nodes.pool.get_node_directory("validator-0") / "key"))
    async with connect_operator(nodes.pool) as connection:
        stake = nodes.pool.config.parameters.minimum_stake
        await connection.append_entry(RegisterValidator(key, stake, key))
        for is_paused in (False, True):
            await connection.append_entry(SetPaused(is_paused))
        number = (await connection.coordinator.get_status()).round_number
        while (await connection.coordinator.get_status()).final_round_number < number:
            assert not nodes.get_exit_codes(), nodes.get_exit_codes()
            await asyncio.sleep(1)
        record = await connection.coordinator.get_record(number)
        return record, await verify_rounds(nodes.urls, number)


def measure_node(nodes, name):
    status = Path(f"/proc/{nodes.get_pid(name)}/status").read_text()
    paths = nodes.pool.get_node_directory(name).rglob("*")
    return {
        "peak_rss_mib": int(re.search(r"VmHWM:\s+(\d+)", status)[1]) // 1024,
        "disk_mib": sum(path.lstat().st_size for path in paths) // 2**20,
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="needs 20 GB; a second run adds a round")
    parser.add_argument("--threads", type=int, default=4, help="per worker and validator")
    options = parser.parse_args()
    if not (options.directory / "pool").exists():
        create_pool(options.directory)
    with LocalPool(PoolDirectory(options.directory / "pool")) as nodes:
        nodes.start_servers()
        for name in ("validator-0", *WORKER_NAMES):
            start_node = nodes.start_worker if name in WORKER_NAMES else nodes.start_validator
            cache_directory = nodes.pool.get_node_directory(name) / "cache"
            start_node(name, cache_directory=cache_directory, thread_count=options.threads)
        record, verifications = asyncio.run(run_round(nodes))
        summary = {
            "updates": [
                (
                    item.commit.body.sequence_count,
                    item.reveal and item.reveal.size,
                    item.measurement,
                    item.zero_reason,
                    item.reward,
                )
                for item in record.body.updates
            ],
            "step_losses": record.header.step_losses,
            "timeline_ms": record.diagnostics.timeline_ms,
            "problems": verifications[0].problems,
            "nodes": {name: measure_node(nodes, name) for name in nodes.names},
        }
        print(json.dumps(summary))


if __name__ == "__main__":
    main()
