"""Compare the CPU seconds of a small live pool with one plain PEFT process at the same loss.

The pool's seconds cover every role, from the first opening until the round after the last trained
one is final, so each trained round has its audits. Neither side counts start-up or tuning.
Unknown options go to `init`. Importing `hearthline.model` here would pin, and slow, PEFT's kernels.
"""

import argparse
import asyncio
import itertools
import multiprocessing
import subprocess
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np
import psutil
import torch
from peft import LoraConfig, PeftModel, get_peft_model
from transformers import AutoModelForCausalLM, get_linear_schedule_with_warmup

from hearthline.client.assets import AssetCache
from hearthline.operations.connection import connect_operator
from hearthline.pool.directory import PoolDirectory
from hearthline.pool.training_set import map_training_tokens
from hearthline.protocol.tokens import split_tokens

COMMAND = (sys.executable, "-m", "hearthline")


def compute_peft_loss(model, tokens):
    ids, is_target = map(torch.tensor, split_tokens(tokens))
    ids = ids[:, : is_target.nonzero()[:, 1].max() + 1].long()  # without the padding
    return model(input_ids=ids, labels=ids.where(is_target[:, : ids.shape[1]], -100)).loss


def train_with_peft(pool, base_directory, evaluation_tokens, sequence_count, batch_size, rate):
    """Return the evaluation loss and the CPU seconds of AdamW with warm-up and linear decay."""
    torch.set_num_threads(1)
    spec = pool.genesis.model
    config = LoraConfig(r=spec.rank, lora_alpha=spec.alpha, target_modules=[*spec.target_modules])
    base_model = AutoModelForCausalLM.from_pretrained(base_directory, dtype=torch.float32)
    model = get_peft_model(base_model, config)
    tokens = map_training_tokens(pool.public_directory, pool.genesis.data, spec.sequence_length)
    step_count = sequence_count // batch_size
    batches = np.resize(np.random.default_rng().permutation(len(tokens)), (step_count, batch_size))
    optimizer = torch.optim.AdamW([item for item in model.parameters() if item.requires_grad], rate)
    schedule = get_linear_schedule_with_warmup(optimizer, step_count // 30, step_count)
    start_s = time.process_time()
    for indexes in batches:
        compute_peft_loss(model, tokens[indexes]).backward()
        torch.nn.utils.clip_grad_norm_(model.parameters(), 1)
        optimizer.step()
        schedule.step()
        optimizer.zero_grad()
    cpu_s = time.process_time() - start_s
    with torch.no_grad():
        return float(compute_peft_loss(model.eval(), evaluation_tokens)), cpu_s


@torch.no_grad()
def measure_pool_losses(pool, base_directory, tokens):
    """Return the loss of the base model, and of the exported adapter."""
    directory = pool.path.parent / "adapter"
    options = (pool.config.coordinator_urls[0], directory, f"--cache-directory={directory}-cache")
    subprocess.run([*COMMAND, "export", *options], check=True, stdout=subprocess.DEVNULL)
    model = AutoModelForCausalLM.from_pretrained(base_directory, dtype=torch.float32)
    initial_loss = float(compute_peft_loss(model, tokens))
    model = PeftModel.from_pretrained(model, directory)
    return initial_loss, float(compute_peft_loss(model, tokens))


def measure_cpu_s(pool, supervisor):
    """Return the CPU seconds of each role so far. A process's log file names its role."""
    totals = Counter(supervisor=sum(supervisor.cpu_times()[:2]))
    for process in supervisor.children(recursive=True):
        paths = (Path(file.path) for file in process.open_files() if file.fd == 2)
        names = (path.stem for path in paths if path.is_relative_to(pool.path))
        totals[next(names, "supervisor").partition("-")[0]] += sum(process.cpu_times()[:4])
    return totals


async def compare_runs(pool, supervisor, executor, arguments):
    loop = asyncio.get_running_loop()
    async with connect_operator(pool, timeout_s=120) as connection:
        coordinator = connection.coordinator
        assets = AssetCache(connection.storage, pool.first_job, pool.public_directory)
        base_directory = await assets.fetch_base_directory()
        tokens = np.array(await assets.fetch_evaluation_tokens())
        status = await coordinator.get_status()
        while status.phase != "commit":
            status = await coordinator.get_status(status.version)
        start_cpu_s = measure_cpu_s(pool, supervisor)
        shard_size = pool.genesis.configuration.parameters.training.shard_sequence_count
        counts = [round(factor * arguments.rounds * shard_size) for factor in arguments.lengths]
        inputs = (pool, base_directory, tokens)
        runs = {
            settings: loop.run_in_executor(executor, train_with_peft, *inputs, *settings)
            for settings in itertools.product(counts, arguments.batch_sizes, arguments.rates)
        }
        for number in range(1, arguments.rounds + 2):
            header = await coordinator.get_header(number, wait=True)
            updates = (await coordinator.get_record(number)).body.updates
            sizes = [item.commit.body.sequence_count for item in updates if item.weight]
            print(f"round {number}: {sizes} of {shard_size}, {header.passed_audit_count} audits")
        cpu_s = measure_cpu_s(pool, supervisor) - start_cpu_s
    losses = measure_pool_losses(pool, base_directory, tokens)
    print_comparison(*losses, cpu_s, {settings: await run for settings, run in runs.items()})


def print_comparison(initial_loss, loss, cpu_s, runs):
    curve = []
    for count, group in itertools.groupby(sorted(runs), lambda settings: settings[0]):
        best = min(group, key=runs.get)
        curve.append(runs[best])
        print(f"PEFT, {count} sequences, batch and rate {best[1:]}:", end=" ")
        print("loss {:.4f} in {:.1f} CPU s".format(*runs[best]))
    roles = ", ".join(f"{role} {seconds:.1f}" for role, seconds in cpu_s.most_common())
    print(f"pool: loss {initial_loss:.4f} to {loss:.4f} in {cpu_s.total():.1f} CPU s ({roles})")
    losses, times_s = zip(*sorted(curve), strict=True)
    if not losses[0] <= loss <= losses[-1]:
        sys.exit("the pool's loss is outside the range of the PEFT runs; change --lengths")
    peft_s = np.exp(np.interp(loss, losses, np.log(times_s)))
    print(f"PEFT needs {peft_s:.1f} CPU s; the pool costs {cpu_s.total() / peft_s:.2f} times that")


def main():
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--workers", type=int, default=4, help="with the 3 reference workers")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument(
        "--lengths",
        type=float,
        nargs="+",
        default=[0.5, 1, 2, 4],
        help="of PEFT runs, in one worker's sequences",
    )
    parser.add_argument("--batch-sizes", type=int, nargs="+", default=[4])
    parser.add_argument("--rates", type=float, nargs="+", default=[1e-3, 3e-3, 1e-2])
    arguments, init_options = parser.parse_known_args()
    run_count = len(arguments.lengths) * len(arguments.batch_sizes) * len(arguments.rates)
    with tempfile.TemporaryDirectory() as name:
        path = Path(name) / "pool"
        init_options.append(f"--set=max_rounds={arguments.rounds}")
        subprocess.run([*COMMAND, "init", path, *init_options], check=True)
        up_command = [*COMMAND, "up", path, f"--workers={arguments.workers - 3}"]
        with (
            ProcessPoolExecutor(run_count, multiprocessing.get_context("spawn")) as executor,
            psutil.Popen(up_command, stdout=subprocess.DEVNULL) as supervisor,
        ):
            try:
                asyncio.run(compare_runs(PoolDirectory(path), supervisor, executor, arguments))
            finally:
                supervisor.terminate()


if __name__ == "__main__":
    main()
