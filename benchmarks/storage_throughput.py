"""CPU time per reveal, and the rate at which one machine's storage processes receive reveals.

Run from the repository root: python -m benchmarks.storage_throughput DIRECTORY

Each reveal arrives over TLS on a new loopback connection, and gets its fsynced copies. Readers then
download it on open connections. The figures are medians of the phases that follow a warm-up.
"""

import argparse
import asyncio
import http.client
import os
import ssl
import statistics
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec
import psutil
from blake3 import blake3

from hearthline.client.storage_transport import MESSAGE_HEADER
from hearthline.protocol.genesis import BlobRef
from tests.support.storage_cluster import PARAMETERS, run_cluster


def build_suffix(index):
    """Return the last two values of update `index`, which are `index` and 0, and its row gains."""
    return index.to_bytes(4, "little") + bytes(4 * PARAMETERS.training.shard_sequence_count)


class Client:
    """Uploads to one node and reads from it. Updates differ only in their last two values."""

    def __init__(self, address, context, prefix, reader_count):
        self._address, self._context = address, context
        self._prefix, self._reader_count = prefix, reader_count
        self._reader = http.client.HTTPSConnection(address, timeout=60, context=context)

    def run_jobs(self, jobs):
        buffer = bytearray(2**20)
        for index, submission in jobs:
            headers = {
                MESSAGE_HEADER: msgspec.json.encode(submission.reveal),
                "Content-Length": submission.blob.size,
            }
            uploader = http.client.HTTPSConnection(self._address, timeout=60, context=self._context)
            uploader.request("PUT", "/v1/reveals", [self._prefix, build_suffix(index)], headers)
            response = uploader.getresponse()
            assert response.status == 200, response.read()
            uploader.close()
            for _ in range(self._reader_count):
                self._reader.request("GET", f"/v1/blobs/{submission.blob.digest}")
                response, size = self._reader.getresponse(), 0
                while count := response.readinto(buffer):
                    size += count
                assert size == submission.blob.size


async def measure_phases(directory, options):
    value_count, client_count = (
        int(options.update_mb * 500_000),
        options.processes * options.clients,
    )
    phase_length = client_count * options.reveals
    async with run_cluster(directory, options.processes, value_count, uses_tls=True) as cluster:
        prefix = cluster.build_update()[: -len(build_suffix(0))]
        hasher, indexes = blake3(prefix), range(phase_length * (options.phases + 1) + 1)
        digests = [hasher.copy().update(build_suffix(index)).hexdigest() for index in indexes]
        submissions = await cluster.open_reveal_window(
            [BlobRef(digest, len(prefix) + len(build_suffix(0))) for digest in digests],
            commit_window_ms=1000 + 8 * len(digests),
            replica_count=options.copies,
            min_preview_update_size=1 if options.previews else 10**9,
        )
        context = ssl.create_default_context(cafile=cluster.pool.config.ca_file)
        nodes = cluster.pool.config.storage * options.clients
        clients = [Client(node.listen, context, prefix, options.readers) for node in nodes]
        processes = [psutil.Process(cluster.processes.get_pid(name)) for name in cluster.names]
        processes += [child for process in processes for child in process.children()]
        for thread in (thread for process in processes for thread in process.threads()):
            os.sched_setaffinity(thread.id, sorted(os.sched_getaffinity(0))[: options.cores])
        jobs = enumerate(submissions)

        def run_phase():
            batches = [[next(jobs) for _ in range(options.reveals)] for _ in clients]
            start_s, cpu_s = time.monotonic(), -sum(sum(item.cpu_times()[:2]) for item in processes)
            with ThreadPoolExecutor(client_count) as executor:
                list(executor.map(Client.run_jobs, clients, batches))
            duration_s = time.monotonic() - start_s
            cpu_s += sum(sum(item.cpu_times()[:2]) for item in processes)
            for path in directory.glob("nodes/*/blobs-v1/[su]*/*"):
                path.unlink()
            return 1000 * cpu_s / phase_length, phase_length * options.update_mb / duration_s

        return [await asyncio.to_thread(run_phase) for _ in range(options.phases + 1)][1:]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", help="a directory for the nodes' data")
    parser.add_argument("--update-mb", type=float, default=2.2)
    parser.add_argument("--processes", type=int, default=3)
    parser.add_argument("--cores", type=int, help="that the processes share; default: all")
    parser.add_argument("--copies", type=int, default=3)
    parser.add_argument("--readers", type=int, default=7, help="of each whole update")
    parser.add_argument("--previews", action="store_true", help="also store a preview")
    parser.add_argument("--clients", type=int, default=2, help="per process")
    parser.add_argument("--reveals", type=int, default=8, help="per client and phase")
    parser.add_argument("--phases", type=int, default=5)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=options.directory) as directory:
        phases = asyncio.run(measure_phases(Path(directory).resolve(), options))
    for values, unit in zip(zip(*phases, strict=True), ["CPU ms per reveal", "MB/s"], strict=True):
        print(f"{statistics.median(values):.1f} {unit} ({min(values):.0f}-{max(values):.0f})")


if __name__ == "__main__":
    main()
