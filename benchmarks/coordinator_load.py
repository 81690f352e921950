"""Measure what one full-size round costs real coordinators and their etcd members.

Workers, validators and storage nodes are scripted and move no update bytes, but each has its own
real client, signs its messages and keeps the round's real pace.
Run: python -m benchmarks.coordinator_load
"""

import argparse
import asyncio
import gc
import json
import random
import tempfile
import time
from contextlib import AsyncExitStack, suppress
from pathlib import Path

import psutil

from hearthline.client.batching import RequestBatcher
from hearthline.client.coordinator import STATEMENT_POLLS_PER_S, CoordinatorClient
from hearthline.client.reservations import reserve_slot
from hearthline.protocol import entries
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.records import Phase
from hearthline.service import create_application, serve_application
from hearthline.service.connections import raise_open_file_limit
from hearthline.service.relay import PublicationRelay
from tests.support import synthetic_pool as synthetic

PROCESS_COUNTS = {"storage": 5, "validator": 4, "worker": 8}
BURST_SHARE = 0.7  # of the reveals, in the last quarter of the window
HEARTBEAT_INTERVAL_S = 0.5
HEARTBEAT_TIMEOUT_S = 3.0


async def sleep_until(client, time_ms):
    await asyncio.sleep((time_ms - client.get_pool_time_ms()) / 1000)


async def follow_status(client):
    await synthetic.wait_for_status(client, lambda status: False)


async def run_storage(pool, info, index, options):
    config = pool.config.storage[index]
    token = pool.get_storage_token(config.name)
    client = CoordinatorClient(info.coordinator_urls, operator_token=token, pool=info)
    appender, application = RequestBatcher(client.append_entries, 2, 500), create_application("")
    PublicationRelay(client).add_routes(application)

    async def send_heartbeat():
        entry = entries.HeartbeatEntry(config.name, client.get_pool_time_ms())
        with suppress(TimeoutError):
            await asyncio.wait_for(client.append_entries([entry]), HEARTBEAT_TIMEOUT_S)

    async def send_heartbeats():
        while True:
            tasks.create_task(send_heartbeat())
            await asyncio.sleep(HEARTBEAT_INTERVAL_S)

    async def log_reveal(worker_index):
        await asyncio.sleep(random.uniform(0, options.commit_window_s / 2))
        submission = synthetic.build_submission(pool.pool_id, opening, worker_index)
        share = random.uniform(*((0, 0.25) if random.random() < BURST_SHARE else (0.25, 0.95)))
        lead_ms = 500 + share * 1000 * options.reveal_window_s
        await sleep_until(client, status.reveal_deadline_ms - lead_ms)
        if (await client.check_reveal(submission.reveal)).refusal is None:
            await appender.submit_item(submission.build_entry(client.get_pool_time_ms()))

    async with AsyncExitStack() as stack:
        await stack.enter_async_context(serve_application(application, config.listen))
        tasks = await stack.enter_async_context(asyncio.TaskGroup())
        await asyncio.sleep(random.uniform(0, HEARTBEAT_INTERVAL_S))
        tasks.create_task(send_heartbeats())
        status = await synthetic.wait_for_status(client, lambda status: status.round_number)
        opening = await client.get_opening(1)
        for worker_index in range(index, options.workers, options.storage_nodes):
            tasks.create_task(log_reveal(worker_index))
        await synthetic.store_model(client, 1)
        await follow_status(client)


async def run_validator(pool, info, index, options):
    client = CoordinatorClient(info.coordinator_urls, role="validator", pool=info)
    storage = CoordinatorClient(
        info.coordinator_urls, operator_token=pool.operator_token, pool=info
    )

    async def send_answer(client, entry):
        await synthetic.send_answer(storage if hasattr(entry, "blob") else client, entry)

    await synthetic.wait_for_status(client, lambda status: status.round_number)
    key = synthetic.derive_key("validator", index)
    answers = synthetic.run_scripted_validator(client, pool, key, 1, send_answer)
    await asyncio.gather(follow_status(client), answers)


async def run_worker(pool, info, index, options):
    """Return the time from the reveal deadline until the worker has its statement."""
    await asyncio.sleep(random.uniform(0, options.workers / 2000))
    client = CoordinatorClient(info.coordinator_urls, role="worker", pool=info)
    status = await synthetic.wait_for_status(client, lambda status: status.round_number)
    opening = await client.get_worker_opening(1)
    await reserve_slot(client, synthetic.derive_key("worker", index), pool.pool_id, opening)
    lead_ms = random.uniform(0.05, 0.5) * 1000 * options.commit_window_s
    await sleep_until(client, status.commit_deadline_ms - lead_ms)
    submission = synthetic.build_submission(pool.pool_id, opening, index)
    await client.submit_commit(submission.commit)
    while (await client.get_status()).phase is Phase.COMMIT:
        remaining_ms = status.commit_deadline_ms - client.get_pool_time_ms()
        delay_ms = remaining_ms + random.uniform(10, options.workers / 5)
        await asyncio.sleep(min(delay_ms, client.choose_wait_ms(STATEMENT_POLLS_PER_S)) / 1000)
    statement = await client.wait_for_statement(1, submission.key)
    assert statement.result.commit == submission.commit
    delay_ms = client.get_pool_time_ms() - status.reveal_deadline_ms
    await asyncio.sleep(5)  # closing would delay the other workers of this process
    await client.close()
    return delay_ms


async def run_host(role, pool, info, indexes, options):
    raise_open_file_limit()
    gc.disable()
    function = {"storage": run_storage, "validator": run_validator, "worker": run_worker}[role]
    delays_ms = await asyncio.gather(*(function(pool, info, index, options) for index in indexes))
    (pool.path / f"delay-{indexes[0]}").write_text(str(max(delays_ms)))


def read_cpu_times(cluster):
    """Return the CPU seconds of each coordinator, and of its etcd member."""
    processes = [psutil.Process(cluster.processes.get_pid(name)) for name in cluster.urls]
    return [
        (sum(item.cpu_times()[:2]), sum(sum(child.cpu_times()[:2]) for child in item.children()))
        for item in processes
    ]


async def measure_round(cluster, options):
    pool, client, info = cluster.pool, cluster.client, await cluster.client.get_pool()

    def start_hosts(role, count):
        for first in range(PROCESS_COUNTS[role]):
            indexes = range(first, count, PROCESS_COUNTS[role])
            arguments = {"role": role, "pool": pool, "info": info, "indexes": indexes}
            target = f"{__spec__.name}:run_host"
            cluster.processes.start_node(
                f"{role}s-{first}", target, arguments | {"options": options}
            )

    def measure_cpu_s():
        pairs = zip(read_cpu_times(cluster), start_times, strict=True)
        return [(round(now[0] - start[0]), round(now[1] - start[1])) for now, start in pairs]

    start_hosts("storage", options.storage_nodes)
    start_hosts("validator", options.validators)
    await asyncio.sleep(5)
    start_times, cpu_s, slowest_read_s = read_cpu_times(cluster), {}, {}
    await client.append_entries([entries.SetPaused(False)])
    start_hosts("worker", options.workers)
    async with CoordinatorClient(info.coordinator_urls) as reader:
        while len(paths := list(pool.path.glob("delay-*"))) < PROCESS_COUNTS["worker"]:
            cluster.processes.check_exit_codes()
            start_time, status = time.monotonic(), await reader.get_status()
            phase = status.phase if status.round_number == 1 else Phase.FINAL
            read_s = round(time.monotonic() - start_time, 2)
            slowest_read_s[phase] = max(read_s, slowest_read_s.get(phase, 0))
            cpu_s[phase] = measure_cpu_s()
            await asyncio.sleep(0.25)
    record = await client.get_record(1)
    timeline_ms = record.diagnostics.timeline_ms
    return {
        "reveals": record.header.reveal_count,
        "cumulative_cpu_s": cpu_s,
        "slowest_status_read_s": slowest_read_s,
        "final_after_deadline_ms": timeline_ms["final"] - timeline_ms["reveal_deadline"],
        "last_statement_after_deadline_ms": max(int(path.read_text()) for path in paths),
        "max_cpu_s": max(map(sum, measure_cpu_s())),
    }


async def run_benchmark(options, directory):
    parameters = Parameters(
        commit_window_ms=1000 * options.commit_window_s,
        reveal_window_ms=1000 * options.reveal_window_s,
        max_workers=options.workers * 5 // 4,
        min_ticket_bits=0,
        task_timeout_ms=60_000,  # one process hosts many validators, which wait for each other
    )
    counts = (options.coordinators, options.storage_nodes)
    pool = synthetic.create_synthetic_pool(directory, *counts, parameters)
    async with synthetic.start_cluster(pool, options.validators) as cluster:
        async with asyncio.timeout(options.commit_window_s + options.reveal_window_s + 120):
            print(json.dumps(await measure_round(cluster, options)), flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--coordinators", type=int, default=5)
    parser.add_argument("--workers", type=int, default=20_000)
    parser.add_argument("--validators", type=int, default=400)
    parser.add_argument("--storage-nodes", type=int, default=50)
    parser.add_argument("--commit-window-s", type=int, default=420)
    parser.add_argument("--reveal-window-s", type=int, default=120)
    with tempfile.TemporaryDirectory() as directory:
        asyncio.run(run_benchmark(parser.parse_args(), Path(directory)))


if __name__ == "__main__":
    main()
