"""Time from a round's mean until its voters, and then its workers, hold their bytes.

Run as root from the repository root: python -m benchmarks.model_delivery DIRECTORY

Each machine is a network namespace whose link is limited in both directions. As in the storm, it
has a storage node, two step voters and 100 worker keys. The defaults divide the storm's blob sizes
and link rate by 8, so transfers take as long. The voters sleep instead of evaluating. Three
machines need about two cores.
"""

import argparse
import asyncio
import json
import os
import tempfile
import time
from pathlib import Path
from unittest import mock

import numpy as np
from msgspec.structs import replace

from hearthline.bench.chaos.namespaces import enter_namespace, isolate_thread
from hearthline.bench.chaos.network import CLIENTS, VirtualNetwork
from hearthline.client.coordinator import CoordinatorClient
from hearthline.client.models import ModelFollower
from hearthline.client.sessions import create_session
from hearthline.client.storage import StorageClient
from hearthline.local.pool import LocalPool
from hearthline.pool.config import CoordinatorConfig, PoolConfig, StorageConfig
from hearthline.pool.directory import PoolDirectory
from hearthline.pool.files import write_atomically
from hearthline.protocol.committees import tasks
from hearthline.protocol.crypto import get_public_key
from hearthline.protocol.records import Phase
from hearthline.storage.node import run_storage
from tests.support import storage_cluster
from tests.support.storage_cluster import PARAMETERS, VALIDATOR_KEY, wait_until

STORM_BYTES_PER_S_PER_KEY = 320_000_000 // 100
VOTERS_PER_MACHINE = 2
MAX_VOTER_DELAY_S = 0.2  # busy coordinators tell voters later than storage nodes
VOTER_QUORUM = 0.75  # the share of voters that the slowest step vote waits for


def join_namespace(pool_path, name):
    with open(pool_path.parent / f"{name}.net") as namespace:
        enter_namespace(namespace.fileno())


def run_storage_node(pool, name):
    join_namespace(pool.path, name)
    return run_storage(pool, name)


def run_clients(pool_path, name, options):
    join_namespace(pool_path, name)
    return MachineClients(PoolDirectory(pool_path), name, options).run_rounds()


class MachineClients:
    """Appends one line per event to the pool's `events` file. All machines share one clock."""

    def __init__(self, pool, name, options):
        self.pool, self.name, self.options = pool, name, options
        self.spec = pool.genesis.model

    def record_event(self, round_number, kind, **fields):
        with (self.pool.path / f"events-{round_number}").open("a") as file:
            file.write(json.dumps({"kind": kind, "time_s": time.monotonic(), **fields}) + "\n")

    def create_client(self):
        return CoordinatorClient(self.pool.config.coordinator_urls, session=self.session)

    async def wait_for_status(self, client, predicate):
        status = await client.get_status()
        while not predicate(status):
            status = await client.get_status(status.version)
        return status

    async def run_rounds(self):
        async with create_session() as self.session:
            self.storage = StorageClient(self.pool.config.storage_nodes, session=self.session)
            client, probe_models = self.create_client(), ModelFollower(self.storage, self.spec)
            while True:
                status = await self.wait_for_status(client, lambda item: item.phase is Phase.REVEAL)
                opening = await client.get_opening(status.round_number)
                await probe_models.fetch_adapter(opening.model)
                keys_path = self.pool.path / f"keys-{opening.round_number}"
                await wait_until(keys_path.exists)
                await asyncio.gather(
                    self.run_voters(client, opening.round_number),
                    self.run_probe(client, opening, probe_models),
                    *(
                        self.run_worker(key, status, opening, probe_models.held_model)
                        for key in json.loads(keys_path.read_bytes())[self.name]
                    ),
                )

    async def run_voters(self, client, number):
        async def run_voter(mean):
            await asyncio.sleep(np.random.default_rng().uniform(0, MAX_VOTER_DELAY_S))
            await self.storage.fetch_blob(mean, is_popular=True)
            self.record_event(number, "voter")
            await asyncio.sleep(self.options.evaluation_s)
            await client.get_status()  # stands for the report, which crosses the same link
            self.record_event(number, "report")

        cursor, means = 0, []
        while not means:
            feed = await client.get_feed(number, get_public_key(VALIDATOR_KEY), cursor)
            cursor += len(feed.events)
            means = [item.mean for item in feed.events if getattr(item, "mean", None)]
        await asyncio.gather(*(run_voter(means[0]) for _ in range(VOTERS_PER_MACHINE)))

    async def run_probe(self, client, opening, models):
        """Follow the status, as the probe of `hearthline bench` does, ahead of the statements."""
        number = opening.round_number
        if self.options.prefetch:
            models.start_prefetch(opening)
        await self.wait_for_status(client, lambda status: status.final_round_number >= number)
        header = await client.get_header(number)
        await asyncio.gather(models.fetch_adapter(header.model, header.step), client.get_status())
        self.record_event(number, "probe")

    async def run_worker(self, key, status, opening, held_model):
        client, models = self.create_client(), ModelFollower(self.storage, self.spec, held_model)
        client.latest_status = replace(status, commit_count=20_000)  # sets the duration of polls
        await asyncio.sleep(np.random.default_rng().uniform(0, 2))
        if self.options.prefetch:
            models.start_prefetch(opening)
        statement = await client.wait_for_statement(opening.round_number, key)
        self.record_event(opening.round_number, "statement")
        await models.fetch_adapter(statement.header.model, statement.header.step)
        is_computed = models.held_model.velocity is not None
        self.record_event(opening.round_number, "worker", is_computed=is_computed)


async def measure_round(cluster, options):
    """Return seconds from the mean's log entry to each event."""
    key_count = options.machines * options.keys_per_machine
    submissions = await cluster.open_reveal_window(
        [cluster.build_update()] * key_count,
        commit_window_ms=1000 + 2 * key_count,
        reveal_window_ms=4500,
    )
    await cluster.upload_reveals(submissions[:1])
    keys = np.reshape([item.commit.key for item in submissions], (options.machines, -1)).tolist()
    keys_by_machine = json.dumps(dict(zip(cluster.names, keys, strict=True))).encode()
    write_atomically(cluster.pool.path / f"keys-{cluster.round_number}", keys_by_machine)
    path = cluster.pool.path / f"events-{cluster.round_number}"
    path.touch()
    submit_report = cluster._submit_report

    async def wait_for_events(kind, count):
        def has_events():
            cluster.processes.check_exit_codes()
            return path.read_text().count(f'"{kind}"') >= count

        await wait_until(has_events)

    async def submit_after_voters(task, rows):
        if isinstance(task, tasks.StepTask) and task.mean:
            await wait_for_events("report", VOTER_QUORUM * VOTERS_PER_MACHINE * options.machines)
        await submit_report(task, rows)

    with mock.patch.object(cluster, "_submit_report", submit_after_voters):
        header = await cluster.finish_round()
    await wait_for_events("worker", key_count)
    await wait_for_events("probe", options.machines)
    events = [json.loads(line) for line in path.read_text().splitlines()]
    await cluster.coordinator.get_status()
    elapsed_ms = cluster.coordinator.get_pool_time_ms() - header.timeline_ms["merged"]
    start_s = time.monotonic() - elapsed_ms / 1000
    result = {
        name: (header.timeline_ms[name] - header.timeline_ms["merged"]) / 1000
        for name in ("step_chosen", "final")
    }
    for kind in ("voter", "statement", "probe", "worker"):
        delays_s = [item["time_s"] - start_s for item in events if item["kind"] == kind]
        result[kind] = np.percentile(delays_s, [50, 75, 100]).round(2).tolist()
    return result | {"downloads": sum(item.get("is_computed") is False for item in events)}


async def measure_rounds(directory, options):
    names = [f"storage-{index}" for index in range(options.machines)]
    network = VirtualNetwork(directory, names)
    network.limit_links(STORM_BYTES_PER_S_PER_KEY * options.keys_per_machine // options.scale)
    listen = {name: f"{network.get_address(name)}:7400" for name in network.host_names}
    config = PoolConfig(
        (CoordinatorConfig("coordinator-0", f"http://{listen[CLIENTS]}", listen[CLIENTS]),),
        tuple(StorageConfig(name, f"http://{listen[name]}", listen[name]) for name in names),
        parameters=PARAMETERS,
        allow_cleartext=True,
    )
    value_count = 1_100_000 // options.scale
    pool = storage_cluster.create_pool_directory(directory / "pool", config, value_count)
    with LocalPool(pool) as processes:
        processes.start_coordinator("coordinator-0")
        for name in names:
            processes.start(name, f"{__spec__.name}:run_storage_node", {"pool": pool, "name": name})
            arguments = {"pool_path": pool.path, "name": name, "options": options}
            processes.start(f"clients-of-{name}", f"{__spec__.name}:run_clients", arguments)
        async with create_session() as session:
            cluster = storage_cluster.StorageCluster(pool, processes, session)
            await cluster.prepare_pool()
            for _ in range(options.rounds):
                print(json.dumps(await measure_round(cluster, options)), flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", help="a directory for the nodes' data")
    parser.add_argument("--machines", type=int, default=12)
    parser.add_argument("--keys-per-machine", type=int, default=100)
    parser.add_argument("--scale", type=int, default=8, help="divisor of blob sizes and link rate")
    parser.add_argument("--evaluation-s", type=float, default=0.4)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--prefetch", action=argparse.BooleanOptionalAction, default=True)
    options = parser.parse_args()
    os.makedirs(options.directory, exist_ok=True)
    print("Seconds from the mean; lists are the median, the 75th percentile and the maximum.")
    with tempfile.TemporaryDirectory(dir=options.directory) as directory, isolate_thread():
        asyncio.run(measure_rounds(Path(directory), options))


if __name__ == "__main__":
    main()
