"""Ingest and read rates of one storage node, beside the rates of its disk and link.

Run from the repository root: python -m benchmarks.storage_throughput DIRECTORY

On two machines, add `--node-host A --sender-host B` and the same other options on both, with
`--role node` on A and `--role sender` on B. The sender also runs the coordinator. The pool's secret
is a public test constant, so use a private network.

To limit the link of one machine, use a network namespace (`unshare -n`) and
`ip link set lo up && tc qdisc add dev lo root tbf rate 2gbit burst 1mb latency 50ms`.
"""

import argparse
import asyncio
import contextlib
import os
import socket
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from hearthline.client.sessions import create_session
from hearthline.local.pool import LocalPool
from hearthline.pool.config import build_local_config
from hearthline.pool.files import write_atomically
from tests.support.storage_cluster import PARAMETERS, StorageCluster, create_pool_directory

NODE = "storage-0"
LINK_STREAM_COUNT = 4
LINK_DURATION_S = 2.0
CONNECT_TIMEOUT_S = 300.0


def create_pool(directory, options):
    """Both roles derive the same pool from `options`."""
    config = replace(build_local_config(1, 1, PARAMETERS), allow_cleartext=True)

    def relocate(nodes, host, port):
        return (replace(nodes[0], url=f"http://{host}:{port}", listen=f"{host}:{port}"),)

    config = replace(
        config,
        coordinators=relocate(config.coordinators, options.sender_host, options.port + 1),
        storage=relocate(config.storage, options.node_host, options.port + 2),
    )
    return create_pool_directory(directory, config, int(options.update_mb * 500_000))


def measure_disk(directory, options):
    """Return the MB/s at which threads write, fsync and rename files of an update's size."""
    data = os.urandom(int(options.update_mb * 1e6))
    paths = [directory / str(index) for index in range(int(options.total_mb / options.update_mb))]
    start = time.perf_counter()
    with ThreadPoolExecutor(options.concurrency) as executor:
        list(executor.map(lambda path: write_atomically(path, data), paths))
    rate = len(paths) * len(data) / (time.perf_counter() - start) / 1e6
    for path in paths:
        path.unlink()
    os.sync()
    return rate


def receive_stream(connection):
    buffer = bytearray(2**20)
    with connection:
        while connection.recv_into(buffer):
            pass


def send_stream(address):
    """Send for `LINK_DURATION_S`, and return the size once the receiver has all of it."""
    data, size, end = os.urandom(2**20), 0, time.perf_counter() + LINK_DURATION_S
    with socket.create_connection(address) as connection:
        while time.perf_counter() < end:
            size += connection.send(data)
        connection.shutdown(socket.SHUT_WR)
        connection.recv(1)
    return size


def measure_link(address):
    """Return the MB/s of plain TCP streams to `address`."""
    start = time.perf_counter()
    with ThreadPoolExecutor(LINK_STREAM_COUNT) as executor:
        size = sum(executor.map(send_stream, [address] * LINK_STREAM_COUNT))
    return size / (time.perf_counter() - start) / 1e6


def serve_run(directory, options, listener):
    """Measure the disk, receive the link's streams, and run the node until the sender is done."""
    with listener.accept()[0] as control:
        control.sendall(b"%f\n" % measure_disk(directory / "disk", options))
        with ThreadPoolExecutor(LINK_STREAM_COUNT) as executor:
            for _ in range(LINK_STREAM_COUNT):
                executor.submit(receive_stream, listener.accept()[0])
        with LocalPool(create_pool(directory, options)) as processes:
            processes.start_storage(NODE)
            control.recv(1)
            status = Path(f"/proc/{processes.get_pid(NODE)}/status").read_text()
        control.sendall(status.split("VmHWM:")[1].split()[0].encode() + b"\n")


def connect_to_node(address):
    end = time.monotonic() + CONNECT_TIMEOUT_S
    while time.monotonic() < end:
        with contextlib.suppress(ConnectionRefusedError):
            return socket.create_connection(address)
        time.sleep(0.2)
    raise TimeoutError(f"nothing listens on {address}; start --role node there")


async def measure_requests(cluster, send_request, submissions, concurrency):
    """Return the MB/s of a closed-loop run of `send_request`, and a description of it."""
    remaining, latencies = iter(submissions), []

    async def send_requests():
        for submission in remaining:
            start = time.perf_counter()
            await send_request(submission)
            latencies.append(1000 * (time.perf_counter() - start))

    initial_cpu_s = await cluster.read_metric(NODE, "process_cpu_seconds_total")
    start = time.perf_counter()
    await asyncio.gather(*(send_requests() for _ in range(concurrency)))
    elapsed_s = time.perf_counter() - start
    cpu_s = await cluster.read_metric(NODE, "process_cpu_seconds_total") - initial_cpu_s
    megabytes = sum(len(submission.data) for submission in submissions) / 1e6
    return megabytes / elapsed_s, (
        f"{megabytes / elapsed_s:.0f} MB/s ({megabytes / cpu_s:.0f} per CPU second, "
        f"p50 {np.median(latencies):.0f} ms, p99 {np.percentile(latencies, 99):.0f} ms)"
    )


async def measure_node(directory, options):
    """Return the results of `measure_requests` for uploads and for reads."""
    pool = create_pool(directory, options)
    with LocalPool(pool) as processes:
        processes.start_coordinator("coordinator-0")
        async with create_session() as session:
            cluster = StorageCluster(pool, processes, session)
            await cluster.prepare_pool()
            updates = cluster.build_distinct_updates(int(options.total_mb / options.update_mb))
            submissions = await cluster.open_reveal_window(updates, commit_window_ms=1500)
            return [
                await measure_requests(cluster, send_request, submissions, options.concurrency)
                for send_request in (
                    lambda item: cluster.client.upload_reveal(item.reveal, item.data),
                    lambda item: cluster.read_blob(item.blob),
                )
            ]


def send_run(directory, options):
    address = (options.node_host, options.port)
    with connect_to_node(address) as control, control.makefile() as lines:
        disk_rate, link_rate = float(lines.readline()), measure_link(address)
        (ingest_rate, ingest), (_, read) = asyncio.run(measure_node(directory, options))
        control.shutdown(socket.SHUT_WR)
        print(
            f"disk {disk_rate:.0f} MB/s; link {link_rate:.0f} MB/s; ingest {ingest}, "
            f"{ingest_rate / min(disk_rate, link_rate):.0%} of the lower rate; read {read}; "
            f"peak memory {int(lines.readline()) / 1024:.0f} MiB",
            flush=True,
        )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", help="a directory on the disk to measure")
    parser.add_argument("--update-mb", type=float, default=2.2)
    parser.add_argument("--total-mb", type=float, default=2000)
    parser.add_argument("--concurrency", type=int, default=16)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--role", choices=["node", "sender"], help="by default, both")
    parser.add_argument("--node-host", default="127.0.0.1")
    parser.add_argument("--sender-host", default="127.0.0.1")
    parser.add_argument("--port", type=int, default=7600, help="the first of three")
    options = parser.parse_args()
    os.makedirs(options.directory, exist_ok=True)
    with contextlib.ExitStack() as stack:
        if options.role is None:
            command = [sys.executable, "-m", __spec__.name, *sys.argv[1:], "--role=node"]
            node = stack.enter_context(subprocess.Popen(command))
            stack.push(lambda error_type, *_: error_type and node.terminate())
        if options.role == "node":
            listener = stack.enter_context(socket.create_server((options.node_host, options.port)))
        for _ in range(options.repeats):
            with tempfile.TemporaryDirectory(dir=options.directory) as directory:
                if options.role == "node":
                    serve_run(Path(directory), options, listener)
                else:
                    send_run(Path(directory), options)


if __name__ == "__main__":
    main()
