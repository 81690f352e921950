"""Drive real coordinators through full-scale rounds with scripted storage nodes and validators.

Commits, reveals and reads are closed-loop, so their rates are the coordinators' limits. Every
message is signed and every response is checked. Run: python -m benchmarks.coordinator_load
"""

import argparse
import asyncio
import gc
import json
import math
import random
import shutil
import socket
import statistics
import tempfile
import time
from pathlib import Path

import msgspec
import psutil
from playwright.async_api import async_playwright
from yarl import URL

from hearthline.client.coordinator import MAX_WAIT_MS, STATEMENT_POLLS_PER_S, CoordinatorClient
from hearthline.protocol import entries
from hearthline.protocol.records import Phase, compute_body_digest
from hearthline.service.application import raise_open_file_limit
from tests.support import synthetic_pool as synthetic

WORKERS_PER_PROCESS = 10_000
STORAGE_NODE_COUNT = 100
MILESTONES = ("majority_reported", "scored", "leaves_summed", "merged", "step_chosen")
ENTRY_COUNT_METRIC = "hearthline_log_entries_total"
# One process hosts many validators, so its own queueing must not make tasks time out.
PARAMETERS = msgspec.structs.replace(synthetic.TEST_PARAMETERS, task_timeout_ms=60_000)


async def run_validators(urls, token, pool_id, indexes):
    async def run_validator(index):
        key, number = synthetic.derive_key("validator", index), 1
        async with CoordinatorClient(urls, operator_token=token) as client:
            while True:
                await synthetic.run_scripted_validator(client, pool_id, key, number)
                number += 1

    await asyncio.gather(*map(run_validator, indexes))


def encode_request(path, message=None, token=""):
    body = b"" if message is None else msgspec.json.encode(message)
    authorization = f"Authorization: Bearer {token}\r\n" if token else ""
    return (
        f"{'POST' if body else 'GET'} {path} HTTP/1.1\r\nHost: coordinator\r\n{authorization}"
        "Accept: */*\r\nAccept-Encoding: gzip, deflate\r\nUser-Agent: coordinator-load\r\n"
        f"Content-Type: application/json\r\nContent-Length: {len(body)}\r\n\r\n"
    ).encode() + body


async def read_body(reader, head):
    if b"Content-Length: " in head:
        return await reader.readexactly(int(head.split(b"Content-Length: ")[1].split()[0]))
    body = b""
    while chunk := (await reader.readexactly(int(await reader.readuntil(b"\r\n"), 16) + 2))[:-2]:
        body += chunk
    return body.lstrip()


async def exchange_request(reader, writer, request):
    while True:
        writer.write(request)
        head = await reader.readuntil(b"\r\n\r\n")
        body = await read_body(reader, head)
        if not head.startswith(b"HTTP/1.1 503"):
            return head, body
        await asyncio.sleep(0.25)


async def send_requests(urls, requests, connection_count, expected, reconnects=False):
    """Send pre-encoded `requests`; a full HTTP client would be slower than the server."""
    pending, latencies = iter(requests), []

    async def run_connection(url):
        writer = None
        for request in pending:
            start_time = time.monotonic()
            if writer is None or writer.is_closing():
                reader, writer = await asyncio.open_connection(url.host, url.port)
            _, body = await exchange_request(reader, writer, request)
            assert expected in body and b'"code":' not in body, body
            latencies.append(time.monotonic() - start_time)
            if reconnects:
                writer.close()
        if writer is not None:
            writer.close()

    await asyncio.gather(
        *(run_connection(URL(urls[i % len(urls)])) for i in range(connection_count))
    )
    return sorted(latencies)


async def run_waiting_workers(urls, keys):
    """Hold one long poll per worker, as `wait_for_statement` does, until the round is final."""
    raise_open_file_limit()
    gc.disable()
    async with CoordinatorClient(urls) as client:
        number = (await client.get_status()).round_number
        wait_ms = client.choose_wait_ms(STATEMENT_POLLS_PER_S)

    async def run_worker(index):
        query = f"wait_ms={wait_ms}&heartbeats=true"
        request = encode_request(f"/v1/rounds/{number}/statements/{keys[index]}?{query}")
        await asyncio.sleep(index / len(keys) * wait_ms / 1000)
        url, source = URL(urls[index % len(urls)]), (f"127.0.1.{index % 250 + 1}", 0)
        writer, body, backoff_s = None, b"", wait_ms / 128_000
        while not body.startswith(b'{"header":{'):
            try:
                if writer is None or writer.is_closing():
                    reader, writer = await asyncio.open_connection(
                        url.host, url.port, local_addr=source
                    )
                head, body = await exchange_request(reader, writer, request)
            except (OSError, asyncio.IncompleteReadError):
                head, backoff_s = b"", min(2 * backoff_s, wait_ms / 1600)
            if writer and (not head or b"Connection: close" in head):
                writer.close()
            if not head:
                await asyncio.sleep(backoff_s * random.uniform(0.5, 1))
            if b"Retry-After: " in head:
                delay_s = int(head.split(b"Retry-After: ")[1].split()[0])
                await asyncio.sleep(delay_s * random.uniform(0.5, 1.5))
        writer.close()
        assert keys[index].encode() in body and b"shard_seed" in body, body

    await asyncio.gather(*map(run_worker, range(len(keys))))


class RoundDriver:
    def __init__(self, cluster, arguments):
        self.cluster, self.arguments, self.report = cluster, arguments, {}
        self.urls = list(cluster.urls.values())
        self.processes = [psutil.Process(cluster.processes.get_pid(name)) for name in cluster.urls]

    def read_cpu_times(self):
        return [sum(process.cpu_times()[:2]) for process in self.processes]

    def measure_cpu_s(self, start_cpu_times):
        return max(map(float.__sub__, self.read_cpu_times(), start_cpu_times))

    async def measure_rate(self, name, item_count, *request_arguments):
        entry_count = await self.cluster.read_metric(ENTRY_COUNT_METRIC)
        cpu_times, start_time = self.read_cpu_times(), time.monotonic()
        latencies = await send_requests(self.urls, *request_arguments)
        cpu_s = self.measure_cpu_s(cpu_times)
        self.report[name] = {
            "per_s": round(item_count / (time.monotonic() - start_time)),
            "cpu_us": round(cpu_s / item_count * 1e6),
            "p99_ms": round(latencies[len(latencies) * 99 // 100] * 1000),
            "logged": int(await self.cluster.read_metric(ENTRY_COUNT_METRIC) - entry_count),
        }

    async def submit_updates(self):
        cluster, count = self.cluster, self.arguments.workers
        opening = await cluster.open_round(self.arguments.commit_window_s * 1000)
        # The round after this one opens at once, for the statements, and ends without commits.
        parameters = msgspec.structs.replace(opening.parameters, commit_window_ms=20_000)
        await cluster.client.append_entries(
            [entries.SetParameters(parameters), entries.SetPaused(False)]
        )
        items = [synthetic.build_submission(cluster.pool.pool_id, opening, i) for i in range(count)]
        requests = [encode_request("/v1/commits", item.commit) for item in items]
        await self.measure_rate(
            "commits", count, requests, 500, b"signature", self.arguments.reconnect
        )
        await synthetic.wait_for_status(cluster.client, lambda status: status.phase is Phase.REVEAL)
        token, requests = cluster.pool.operator_token, []
        for start in range(0, count, self.arguments.reveals_per_request):
            batch = items[start : start + self.arguments.reveals_per_request]
            message = [item.reveal for item in batch]
            requests.append(encode_request("/internal/v1/reveal-checks", message, token))
            message = [item.build_entry() for item in batch]
            requests.append(encode_request("/internal/v1/entries", message, token))
        await self.measure_rate(
            "reveals", count, requests, 4 * STORAGE_NODE_COUNT, b'"refusal":null'
        )
        return opening.round_number, [item.key for item in items]

    async def finalize_round(self, number, keys):
        cluster, client, key = self.cluster, self.cluster.client, keys[0]
        waiting_keys = keys[: self.arguments.waiting_workers]
        process_count = math.ceil(len(waiting_keys) / WORKERS_PER_PROCESS)
        worker_names = [f"workers-{index}" for index in range(process_count)]
        for index, name in enumerate(worker_names):
            options = {"urls": self.urls, "keys": waiting_keys[index::process_count]}
            cluster.processes.start(name, f"{__spec__.name}:run_waiting_workers", options)
        if waiting_keys:
            await asyncio.sleep(2 + min(len(keys) / STATEMENT_POLLS_PER_S, MAX_WAIT_MS / 1000))
        names = [node.name for node in cluster.pool.config.storage]
        cpu_times, seal_time = self.read_cpu_times(), time.monotonic()
        await client.append_entries([entries.HeartbeatEntry(name, 2**53) for name in names])
        await synthetic.wait_for_status(client, lambda status: status.recipe)
        model_time = time.monotonic()
        self.report["seal_to_recipe_cpu_ms"] = round(self.measure_cpu_s(cpu_times) * 1000)
        await synthetic.store_model(client, number)
        await client.get_update_result(number, key)
        self.report["seal_to_recipe_ms"] = round((model_time - seal_time) * 1000)
        self.report["model_to_result_ms"] = round((time.monotonic() - model_time) * 1000)
        assert (await client.get_account(key)).last_round == number
        self.report["model_to_account_ms"] = round((time.monotonic() - model_time) * 1000)
        status_latencies = [0.0]
        async with CoordinatorClient(self.urls) as reader:
            while any(map(cluster.processes.is_running, worker_names)):
                start_time = time.monotonic()
                await reader.get_status()
                status_latencies.append(time.monotonic() - start_time)
                await asyncio.sleep(0.02)
        if self.arguments.waiting_workers:
            cluster.processes.check_exit_codes()
            self.report["model_to_all_headers_ms"] = round((time.monotonic() - model_time) * 1000)
            self.report["slowest_status_ms"] = round(max(status_latencies) * 1000)

    async def measure_dashboard(self, key):
        async with async_playwright() as playwright:
            browser = await playwright.chromium.launch(executable_path=shutil.which("chromium"))
            page = await browser.new_page()
            await page.goto(f"{self.urls[0]}/#{key}")
            for selector in ("#tree .cell", "#account table"):
                await page.wait_for_selector(selector)
            self.report["dashboard_ms"] = round(await page.evaluate("performance.now()"))
            sizes = await page.evaluate("performance.getEntries().map(e => e.transferSize ?? 0)")
            self.report["dashboard_kb"] = sum(sizes) // 1000
            await page.screenshot(path=self.arguments.screenshot, full_page=True)

    def append_heartbeat(self):
        """Use a blocking socket, so that the load on this event loop is not part of the latency."""
        url, token = URL(self.urls[0]), self.cluster.pool.operator_token
        request = encode_request("/internal/v1/entries", [entries.HeartbeatEntry("", 0)], token)
        while True:
            with socket.create_connection((url.host, url.port)) as connection:
                connection.sendall(request)
                if connection.recv(4096).startswith(b"HTTP/1.1 200"):
                    return

    async def run_round(self):
        number, keys = await self.submit_updates()
        await self.finalize_round(number, keys)
        await self.cluster.client.append_entries([entries.SetPaused(True)])
        if self.arguments.screenshot:
            await self.measure_dashboard(keys[0])
        paths = ("/v1/status", f"/v1/rounds/{number}/opening", f"/v1/rounds/{number}/updates/{{}}")
        requests = [encode_request(path.format(key)) for key in keys for path in paths]
        reads = asyncio.create_task(
            self.measure_rate(
                "reads", len(requests), requests, self.arguments.readers, b"round_number"
            )
        )
        latencies = []
        while not reads.done():
            start_time = time.monotonic()
            await asyncio.to_thread(self.append_heartbeat)
            latencies.append(round((time.monotonic() - start_time) * 1000))
            await asyncio.sleep(0.05)
        self.report["append_during_reads_ms"] = [statistics.median(latencies), max(latencies)]
        record = await self.cluster.client.get_record(number)
        timeline_ms = record.header.timeline_ms
        self.report["after_seal_ms"] = {
            name: timeline_ms[name] - timeline_ms["sealed"] for name in MILESTONES
        }
        assert compute_body_digest(record.body) == record.header.body_digest
        assert record.header.accepted_count == len(keys) - len(keys) // 5
        await synthetic.wait_for_status(
            self.cluster.client, lambda item: item.phase is Phase.REVEAL
        )
        await self.cluster.finish_round()
        statuses = [Path(f"/proc/{process.pid}/status").read_text() for process in self.processes]
        peak_kib = max(int(status.split("VmHWM:")[1].split()[0]) for status in statuses)
        return self.report | {"peak_rss_mib": peak_kib // 1024}


async def run_benchmark(arguments, directory):
    max_workers = max(PARAMETERS.max_workers, 2 * arguments.workers)
    parameters = msgspec.structs.replace(PARAMETERS, max_workers=max_workers)
    pool = synthetic.create_synthetic_pool(
        directory, arguments.coordinators, STORAGE_NODE_COUNT, parameters
    )
    async with synthetic.start_cluster(pool, arguments.validators) as cluster:
        for first_index in range(arguments.validator_processes):
            options = {
                "urls": list(cluster.urls.values()),
                "token": pool.operator_token,
                "pool_id": pool.pool_id,
                "indexes": range(first_index, arguments.validators, arguments.validator_processes),
            }
            cluster.processes.start(
                f"validators-{first_index}", f"{__spec__.name}:run_validators", options
            )
        for _ in range(arguments.rounds):
            print(json.dumps(await RoundDriver(cluster, arguments).run_round()), flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--coordinators", type=int, default=1)
    parser.add_argument("--workers", type=int, default=20_000)
    parser.add_argument("--validators", type=int, default=400)
    parser.add_argument("--validator-processes", type=int, default=3)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--commit-window-s", type=int, default=25)
    parser.add_argument("--reveals-per-request", type=int, default=4)
    parser.add_argument("--readers", type=int, default=4000, help="concurrent reads after a round")
    parser.add_argument("--screenshot", help="time the dashboard and save its image here")
    parser.add_argument("--reconnect", action="store_true", help="one connection per commit")
    parser.add_argument("--waiting-workers", type=int, default=0, help="statement polls")
    with tempfile.TemporaryDirectory() as directory:
        asyncio.run(run_benchmark(parser.parse_args(), Path(directory)))


if __name__ == "__main__":
    main()
