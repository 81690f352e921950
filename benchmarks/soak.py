"""Run many short rounds, print memory and disk use, then replace a coordinator by an empty one."""

import argparse
import asyncio
import shutil
import tempfile
import time
from pathlib import Path

import msgspec
import psutil

from devtools.verification import verify_rounds
from hearthline.client.coordinator import CoordinatorClient
from hearthline.local.pool import LocalPool
from hearthline.model.corpus.options import CorpusOptions
from hearthline.model.presets import PRESETS
from hearthline.operations.init import create_pool
from hearthline.pool.config import build_local_config
from hearthline.protocol.entries import SetPaused
from hearthline.protocol.parameters import Parameters

SAMPLE_INTERVAL = 25  # rounds


def measure_sizes(group: LocalPool) -> dict[str, float]:
    """Return the largest resident set of each role and the largest files, in MiB."""
    sizes: dict[str, list[int]] = {}
    for name in group.names:
        process, directory = (
            psutil.Process(group.get_pid(name)),
            group.pool.get_node_directory(name),
        )
        sizes.setdefault(name.split("-")[0], []).append(process.memory_info().rss)
        for child in process.children():
            sizes.setdefault("etcd", []).append(child.memory_info().rss)
        for label, pattern in (("etcd_db", "log/*/member/snap/db"), ("sqlite", "coordinator.db")):
            sizes.setdefault(label, []).extend(
                path.stat().st_size for path in directory.glob(pattern)
            )
    return {label: round(max(values) / 2**20, 1) for label, values in sizes.items()}


async def run_soak(group: LocalPool, round_count: int) -> None:
    async with CoordinatorClient(group.urls, operator_token=group.pool.operator_token) as client:
        for number in range(SAMPLE_INTERVAL, round_count + 1, SAMPLE_INTERVAL):
            while (await client.get_status()).round_number <= number:
                group.check_exit_codes()
                await asyncio.sleep(1)
            print(f"round {number}: {measure_sizes(group)}", flush=True)
        await client.append_entries([SetPaused(True)])
        last_header = await client.get_header((await client.get_status()).round_number, wait=True)
        balances = await client.get_balances()

    node = group.pool.config.coordinators[0]
    group.kill_node(node.name)
    shutil.rmtree(group.pool.get_node_directory(node.name))
    group.get_log_path(node.name).unlink()
    start_s = time.monotonic()
    group.restart_node(node.name)
    async with CoordinatorClient(node.url) as client:
        assert await client.get_balances() == balances
        print(f"an empty coordinator served the ledger after {time.monotonic() - start_s:.1f} s")
        headers = [await client.get_header(n + 1) for n in range(last_header.round_number)]
    assert headers[-1] == last_header
    assert "restored the snapshot" in group.get_log_path(node.name).read_text()
    verdicts = await verify_rounds([node.url])
    assert not any(verdict.problems for verdict in verdicts)
    merged_count = sum(header.accepted_count > 0 for header in headers)
    print(f"verified {len(verdicts)} rounds, of which {merged_count} accepted updates")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rounds", type=int, default=300)
    round_count = parser.parse_args().rounds
    parameters = Parameters(
        commit_window_ms=2500,
        reveal_window_ms=1000,
        plateau_rounds=0,
        max_rounds=round_count + SAMPLE_INTERVAL,
    )
    model_options = msgspec.structs.replace(
        PRESETS["tiny"], batch_sequence_count=16, shard_sequence_count=16
    )
    with tempfile.TemporaryDirectory() as directory:
        pool = create_pool(
            Path(directory),
            model="tiny",
            config=build_local_config(3, 3, parameters),
            validator_count=3,
            reference_count=6,
            model_options=model_options,
            corpus_options=CorpusOptions(held_out_percent=40),
        )
        with LocalPool(pool) as group:
            group.start_all()
            asyncio.run(run_soak(group, round_count))


if __name__ == "__main__":
    main()
