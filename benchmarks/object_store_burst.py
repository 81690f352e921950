"""The burst of three storage nodes, sent to three SeaweedFS volume servers instead.

Run from the repository root: python -m benchmarks.object_store_burst DIRECTORY [none|kill|pause]

This is the best case for an object store as the primary store: plain HTTP on loopback, reused
connections, and no gateway that verifies, sketches and logs. Each object has three fsynced copies,
and a fourth server can replace a failed one.
"""

import asyncio
import contextlib
import os
import random
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import psutil
from obstore.store import S3Store

from tests.support.object_store import CREDENTIALS

REVEAL_COUNT, READER_COUNT, BURST_S, FAULT_LEAD_S, SIZE = 840, 7, 30, 5, 2_200_000


def start_servers(directory, stack):
    def start_server(name, *arguments):
        (directory / name).mkdir()
        log = stack.enter_context((directory / f"{name}.log").open("w"))
        command = ["weed", *arguments, "-ip=127.0.0.1"]
        process = subprocess.Popen(command, cwd=directory / name, stdout=log, stderr=log)
        stack.callback(process.wait)
        stack.callback(process.kill)
        return process

    master = "-master=127.0.0.1:9333"
    options = [
        "-peers=none",
        "-telemetry=false",
        "-defaultReplication=002",
        "-volumeSizeLimitMB=2000",
    ]
    processes = [start_server("master", "master", "-mdir=.", *options)]
    for index in range(4):
        options = ["-dir=.", "-max=50", f"-port={8080 + index}", master]
        processes.append(start_server(f"volume-{index}", "volume", *options))
    processes.append(start_server("filer", "filer", "-s3", master))
    time.sleep(8)
    script = "s3.bucket.create -name pool\nfs.configure -locationPrefix=/buckets/ -fsync -apply\n"
    subprocess.run(
        ["weed", "shell", master], input=script, text=True, check=True, capture_output=True
    )
    return processes


async def run_burst(processes, fault):
    store = S3Store("pool", endpoint="http://127.0.0.1:8333", client_options={"allow_http": True})
    data = os.urandom(SIZE)
    await store.put_async("warm-up", data)
    await asyncio.sleep(15)

    def read_cpu_s():
        return sum(sum(psutil.Process(process.pid).cpu_times()[:2]) for process in processes)

    async def send_reveal(index):
        await asyncio.sleep(BURST_S - random.triangular(1, BURST_S, 1))
        start_s, latency_s = time.monotonic(), np.inf
        with contextlib.suppress(Exception):
            async with asyncio.timeout(30):
                await store.put_async(f"blobs/{index}", data)
                latency_s = time.monotonic() - start_s
                for _ in range(READER_COUNT):
                    await (await store.get_async(f"blobs/{index}")).bytes_async()
        return latency_s

    if fault != "none":
        number = signal.SIGKILL if fault == "kill" else signal.SIGSTOP
        asyncio.get_running_loop().call_later(
            BURST_S - FAULT_LEAD_S, processes[1].send_signal, number
        )
    initial_cpu_s = read_cpu_s()
    latencies_s = np.array(await asyncio.gather(*map(send_reveal, range(REVEAL_COUNT))))
    p50, p99 = np.percentile(np.minimum(latencies_s, 30), [50, 99])
    print(
        f"{fault}: acknowledged p50 {p50:.2f} s, p99 {p99:.2f} s; {np.isinf(latencies_s).sum()} "
        f"not within 30 s; {(read_cpu_s() - initial_cpu_s) / 3:.1f} CPU s per replaced node"
    )


if __name__ == "__main__":
    os.environ.update(CREDENTIALS)
    with tempfile.TemporaryDirectory(dir=sys.argv[1]) as path, contextlib.ExitStack() as exit_stack:
        asyncio.run(run_burst(start_servers(Path(path), exit_stack), sys.argv[2]))
