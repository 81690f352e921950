"""The end of a round under TLS: from the logged mean until every key holds the model and a result.

Run as root from the repository root: python -m benchmarks.model_delivery DIRECTORY

Each storage node has a rate-limited link without delay. On four cores, the defaults are the load
of one machine of storm.toml. Times are seconds after the mean appears in the status.
"""

import argparse
import asyncio
import contextlib
import json
import tempfile
import time
from pathlib import Path

import numpy as np
import psutil

from benchmarks.storage_burst import run_storage_cluster
from devtools.faults.namespaces import isolate_thread
from devtools.faults.network import VirtualNetwork
from hearthline.client.coordinator import CoordinatorClient
from hearthline.client.home import HomeClient
from hearthline.client.models import ModelFollower
from hearthline.client.sessions import create_session
from hearthline.model.memory import keep_freed_memory
from hearthline.protocol.arithmetic.packing import pack_block, unpack_blocks
from tests.support.storage_cluster import wait_until

MEAN_RMS = 130  # of the values of the stand-in model's means


async def run_keys(pool, round_number, keys, result_path):
    """Write when each of `keys`, a mapping to its home, held the mean, its result and the model."""
    keep_freed_memory()
    config, spec = pool.config, pool.genesis.model
    async with contextlib.AsyncExitStack() as stack:
        session = await stack.enter_async_context(create_session(config.ca_file))
        coordinator = CoordinatorClient(config.coordinator_urls, session=session)
        info, opening = await coordinator.get_pool(), await coordinator.get_opening(round_number)
        base = ModelFollower(HomeClient(info, coordinator, session), spec)
        await base.fetch_adapter(opening.model)
        list(unpack_blocks(4, pack_block(np.zeros(4, np.int16))))  # numba's lazy imports
        held_model, homes = await base.fetch_velocity(opening), {}
        for key, name in keys.items():
            own_session = await stack.enter_async_context(create_session(config.ca_file))
            homes[key] = HomeClient(info, coordinator, own_session)
            homes[key].set_home(name)
            await homes[key].get_status()

        async def fetch_model(key):
            follower = ModelFollower(homes[key], spec, held_model)
            await follower.wait_for_mean(opening)
            mean_s = time.monotonic()
            header = (await homes[key].wait_for_statement(round_number, key)).header
            result_s = time.monotonic()
            await follower.fetch_adapter(header.model, header.step)
            has_moved = homes[key].list_nodes()[0].name != keys[key]
            return mean_s, result_s, time.monotonic(), follower.download_count, has_moved

        rows = await asyncio.gather(*map(fetch_model, keys))
        result_path.write_text(json.dumps([rows, time.process_time()]))


def start_clients(cluster, options, submissions):
    """Return the result path of each process."""
    rng = np.random.default_rng(cluster.round_number)
    names = rng.permutation(np.resize(cluster.names, len(submissions))).tolist()
    homes = [(item.commit.key, name) for item, name in zip(submissions, names, strict=True)]
    paths = {}
    for index in range(options.processes):
        name = f"clients-{cluster.round_number}-{index}"
        paths[name] = cluster.pool.path / f"{name}.json"
        arguments = {
            "pool": cluster.pool,
            "round_number": cluster.round_number,
            "keys": dict(homes[index :: options.processes]),
            "result_path": paths[name],
        }
        cluster.processes.start_node(name, f"{__spec__.name}:run_keys", arguments)
    return paths


async def run_round(cluster, options):
    def measure_cpu_s(names):
        nodes = (psutil.Process(cluster.processes.get_pid(name)) for name in names)
        return sum(sum(node.cpu_times()[:2]) for node in nodes)

    processes, slow_names = cluster.processes, cluster.names[: options.slow_nodes]
    rng = np.random.default_rng(cluster.round_number)
    values = rng.normal(0, MEAN_RMS, cluster.spec.value_count).astype(np.int16)
    submissions = await cluster.open_reveal_window(
        [cluster.build_update(values)] * options.keys,
        commit_window_ms=2000,
        reveal_window_ms=round(4000 + 400 * options.update_mb),
        storage_bytes_per_s=options.declared_mb_s * 10**6,
    )
    await cluster.upload_reveals(submissions[:1])
    paths = start_clients(cluster, options, submissions)
    async for task in cluster.answer_tasks():
        await cluster.upload_sum(task, await cluster.compute_sum(task))
        mean = (await cluster.wait_for_status(lambda status: status.mean)).mean
        start_s, start_cpu_s = time.monotonic(), measure_cpu_s(cluster.names)
        keys_cpu_s = measure_cpu_s(paths)
        quotas = dict.fromkeys(map(processes.get_pid, slow_names), options.slow_cores)
        processes.start_node(
            "quotas", "benchmarks.unequal_sites:enforce_quotas", {"quotas": quotas}
        )
        await asyncio.gather(
            *(cluster.client.fetch_blob(mean, is_relayed=True) for _ in range(options.voters))
        )
        await asyncio.sleep(options.vote_s)
        voted_s = time.monotonic() - start_s
    final_s = time.monotonic() - start_s
    await wait_until(lambda: not any(map(cluster.processes.is_running, paths)))
    processes.kill_node("quotas")
    for name in slow_names:
        processes.resume_node(name)
    results = [json.loads(path.read_text()) for path in paths.values()]
    *times_s, download_counts, moves = np.concatenate([rows for rows, _ in results]).T
    stages = [
        f"{name} p50 {np.median(values) - start_s:.2f}, last {values.max() - start_s:.2f}"
        for name, values in zip(("mean", "result", "model"), times_s, strict=True)
    ]
    print(
        f"voted {voted_s:.2f}; final {final_s:.2f}; {'; '.join(stages)}; "
        f"{download_counts.sum():.0f} downloads; {moves.sum():.0f} moved; CPU s: storage "
        f"{measure_cpu_s(cluster.names) - start_cpu_s:.2f}, "
        f"keys {sum(cpu for _, cpu in results) - keys_cpu_s:.2f}",
        flush=True,
    )


async def run_rounds(directory, options):
    network = VirtualNetwork(directory, [f"storage-{index}" for index in range(options.nodes)])
    network.limit_links(options.link_mb_s * 10**6)
    async with run_storage_cluster(directory, network, options) as cluster:
        for name in cluster.names[: options.slow_nodes] if options.slow_link_mb_s else ():
            network.limit_link(name, "up", int(options.slow_link_mb_s * 10**6))
        for _ in range(options.rounds):
            await run_round(cluster, options)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", help="an existing directory for the nodes' data")
    parser.add_argument("--nodes", type=int, default=1)
    parser.add_argument("--link-mb-s", type=int, default=320, help="of each node, each way")
    parser.add_argument("--slow-nodes", type=int, default=0)
    parser.add_argument("--slow-link-mb-s", type=float, help="of their uplinks")
    parser.add_argument("--slow-cores", type=float, default=1, help="of each, from the mean on")
    parser.add_argument("--declared-mb-s", type=int, default=300, help="storage_bytes_per_s")
    parser.add_argument("--keys", type=int, default=100)
    parser.add_argument("--processes", type=int, default=4, help="that host the keys")
    parser.add_argument("--update-mb", type=float, default=2.2)
    parser.add_argument("--voters", type=int, default=1, help="that fetch the mean at once")
    parser.add_argument("--vote-s", type=float, default=0.4, help="that they then need")
    parser.add_argument("--rounds", type=int, default=3)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=options.directory) as directory, isolate_thread():
        asyncio.run(run_rounds(Path(directory), options))


if __name__ == "__main__":
    main()
