"""Measure the CPU time that one live validator and its children spend per update, with TLS.

All updates are near copies of one, so they are checked and rejected, and no sum follows.
"""

import argparse
import asyncio
import multiprocessing
import os
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from itertools import pairwise
from pathlib import Path

import psutil
from msgspec.structs import replace

from hearthline.coordinator.replication.certificates import write_credentials
from hearthline.model.kernels import set_thread_count
from hearthline.operations.init import create_pool
from hearthline.pool.config import PoolConfig, TlsConfig, build_local_config
from hearthline.protocol.arithmetic.tensors import decode_update, encode_update
from hearthline.protocol.entries import SetPaused
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.scoring.measurements import ScoringConfig
from hearthline.worker.connection import connect_pool
from tests.support.live_pool import LivePool
from tests.support.scripted_round import ScriptedRound

VALIDATOR_NAME = "validator-0"


def create_tls_pool(directory, tls, arguments):
    parameters = Parameters(
        early_close_ms=0,
        committee_size=1,
        quorum_size=1,
        commit_window_ms=1000 * arguments.commit_window_s,
        reveal_window_ms=round(1000 * (arguments.idle_s + arguments.updates / arguments.rate + 2)),
        min_ticket_bits=0,
        stake_delay_rounds=0,
        scoring=ScoringConfig(gradient_batch_count=1, evaluation_budget=arguments.budget),
    )
    local = build_local_config(1, 1)
    nodes = (
        tuple(replace(node, url=node.url.replace("http:", "https:")) for node in group)
        for group in (local.coordinators, local.storage)
    )
    return create_pool(
        directory / "pool",
        model="stand-in",
        config=PoolConfig(*nodes, tls, parameters=parameters),
        model_options={"shard_sequence_count": 16, "rank": arguments.rank, "learning_rate": 0.002},
    )


def get_cpu_s(process):
    """Return the CPU time of `process`, and that of its children."""
    children = process.children(recursive=True)
    return sum(process.cpu_times()[:2]), sum(sum(child.cpu_times()[:2]) for child in children)


async def measure_round(live_pool, arguments):
    process = psutil.Process(live_pool.get_pid(VALIDATOR_NAME))
    async with connect_pool(live_pool.urls) as connection:
        round_ = await ScriptedRound(live_pool, connection).prepare_training()
        values = round_.add_worker("original").copy()
        _, row_gains = decode_update(round_.spec, 16, round_.files.pop("original"))
        for index in range(arguments.updates):
            values[index] += 1
            round_.files[f"worker-{index}"] = encode_update(round_.spec, values, row_gains)
        await round_.open_round()
        await asyncio.gather(*map(round_.send_commit, round_.files))
        samples = [get_cpu_s(process)]
        status = await connection.coordinator.get_status()
        while status.phase == "commit":
            status = await connection.coordinator.get_status(status.version)
        await asyncio.sleep(arguments.idle_s)
        samples.append(get_cpu_s(process))
        start_s = time.monotonic()
        async with asyncio.TaskGroup() as group:
            for index, name in enumerate(round_.files):
                await asyncio.sleep(start_s + index / arguments.rate - time.monotonic())
                group.create_task(round_.send_reveal(name))
        await round_.wait_for_record()
        samples.append(get_cpu_s(process))
    if refusals := set(filter(None, round_.refusals.values())):
        raise SystemExit(f"raise --commit-window-s or lower --rate: {refusals.pop()}")
    return round_.record, samples


def run_benchmark(directory, tls, arguments):
    set_thread_count(1)
    with LivePool(create_tls_pool(directory, tls, arguments)) as live_pool:
        live_pool.start_servers()
        key_directory = live_pool.create_key_directory(VALIDATOR_NAME)
        live_pool.start_validator(
            VALIDATOR_NAME, directory=key_directory, thread_count=arguments.threads
        )
        live_pool.wait_for_log(VALIDATOR_NAME, "self-test passed")
        deposit = live_pool.build_deposit(VALIDATOR_NAME)
        asyncio.run(live_pool.append_entries(SetPaused(True), deposit))
        record, samples = asyncio.run(measure_round(live_pool, arguments))
    count, rules = record.header.reveal_count, record.body.challenge.rules
    print(
        f"{count} updates, {rules.tokens_per_update} slice tokens, {rules.row_check_percent}% rows"
    )
    for name, (start, end) in zip(("before reveals", "on arrival"), pairwise(samples), strict=True):
        own_ms, child_ms = (1000 * (end[index] - start[index]) / count for index in range(2))
        print(f"{name}: {own_ms + child_ms:.1f} CPU ms per update, {child_ms:.1f} in children")
    timeline_ms = record.diagnostics.timeline_ms
    print(f"scored {timeline_ms['scored'] - timeline_ms['sealed']} ms after the seal")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--updates", type=int, default=350)
    parser.add_argument("--budget", type=int, default=32, help="scoring.evaluation_budget")
    parser.add_argument("--rate", type=float, default=16, help="reveals per second")
    parser.add_argument("--commit-window-s", type=int, default=10)
    parser.add_argument("--idle-s", type=float, default=25, help="before the first reveal")
    parser.add_argument("--rank", type=int, default=56, help="1016 gives 40 MB updates")
    parser.add_argument("--threads", type=int, default=2)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        files = write_credentials(bytes(32), {"127.0.0.1"}, Path(name))
        tls = TlsConfig(str(files.certificate_file), str(files.key_file), str(files.authority_file))
        os.environ["SSL_CERT_FILE"] = tls.ca_file  # aiohttp reads it on import, in a new process
        with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as executor:
            executor.submit(run_benchmark, Path(name), tls, arguments).result()


if __name__ == "__main__":
    main()
