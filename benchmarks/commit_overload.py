"""How late the commits close if all keys commit at send-by to servers that share one core.

Run from the repository root: python -m benchmarks.commit_overload DIRECTORY

Each key has its own TLS connections. The clients run on the other cores.
"""

import argparse
import asyncio
import contextlib
import os
import tempfile
import time
from pathlib import Path

import psutil
from nacl.signing import SigningKey

from benchmarks.reveal_overload import count_connections
from hearthline.client.coordinator import CoordinatorClient
from hearthline.client.home import HomeClient
from hearthline.client.reservations import reserve_slot
from hearthline.client.sessions import create_session
from hearthline.protocol.records import Phase
from hearthline.service.connections import raise_open_file_limit
from hearthline.worker.submission import sign_submission
from tests.support.homes import open_round
from tests.support.storage_cluster import PARAMETERS, run_cluster

_SETUP_MS_PER_KEY = 25


def run_client_process(**arguments):
    raise_open_file_limit()
    asyncio.run(run_clients(**arguments))


async def run_clients(pool, key_count):
    config, setup_slots = pool.config, asyncio.Semaphore(8)
    coordinator = CoordinatorClient(config.coordinator_urls, session=create_session(config.ca_file))
    info = await coordinator.get_pool()

    async def run_worker():
        async with setup_slots:
            home = HomeClient(info, coordinator, create_session(config.ca_file))
            status = await home.get_status()
            arguments = (SigningKey.generate(), pool.pool_id, home.opening)
            await reserve_slot(home, *arguments)
        count = home.opening.procedure.shard_sequence_count
        messages = sign_submission(*arguments, os.urandom(4 * count), count, salt="0" * 64)
        send_by_ms = status.commit_deadline_ms - PARAMETERS.failover_ms
        await asyncio.sleep(home.convert_to_local_s(send_by_ms) - time.monotonic())
        await home.submit_commit(messages.commit_request)

    await asyncio.gather(*(run_worker() for _ in range(key_count)), return_exceptions=True)
    await asyncio.Future()


async def run_round(path, options):
    async with run_cluster(path, value_count=10_000, uses_tls=True) as cluster:
        window_ms = 20_000 + _SETUP_MS_PER_KEY * options.workers
        opening = await open_round(cluster, await cluster.create_home(), commit_window_ms=window_ms)
        deadline_ms, server_names = opening.deadlines.commit_deadline_ms, [*cluster.processes.names]
        arguments = {"pool": cluster.pool, "key_count": options.workers // options.processes}
        client_names = [f"clients-{index}" for index in range(options.processes)]
        for name in client_names:
            cluster.processes.start_node(name, f"{__spec__.name}:run_client_process", arguments)
        await cluster.wait_for_status(lambda status: status.now_ms > deadline_ms - 8000)
        first_core, *other_cores = sorted(os.sched_getaffinity(0))
        for name in server_names + client_names:
            cores = [first_core] if name in server_names else other_cores
            for thread in psutil.Process(cluster.processes.get_pid(name)).threads():
                with contextlib.suppress(ProcessLookupError):
                    os.sched_setaffinity(thread.id, cores)
        initial_count, _ = await count_connections(cluster)
        while (status := await cluster.coordinator.get_status()).phase is Phase.COMMIT:
            if status.now_ms > deadline_ms + 1000 * options.timeout_s:
                break
            await asyncio.sleep(0.2)
        for name in client_names:
            cluster.processes.kill_node(name)
        print(
            f"{status.commit_count} of {options.workers} commits; phase {status.phase} after "
            f"{status.now_ms - deadline_ms} ms; "
            f"{(await count_connections(cluster))[0] - initial_count} new connections"
        )


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("directory", type=Path)
    parser.add_argument("--workers", type=int, default=2000)
    parser.add_argument("--processes", type=int, default=2)
    parser.add_argument("--timeout-s", type=int, default=170)
    options = parser.parse_args()
    raise_open_file_limit()
    with tempfile.TemporaryDirectory(dir=options.directory) as path:
        asyncio.run(run_round(Path(path), options))


if __name__ == "__main__":
    main()
