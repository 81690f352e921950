"""CPU time per reveal, and the rate at which one machine's storage processes receive reveals.

Run from the repository root: python -m benchmarks.storage_throughput DIRECTORY

Each reveal arrives over TLS on a new loopback connection, and gets its fsynced copies. Readers then
download it and its preview on open connections. The figures are medians of the phases that follow a
warm-up. The defaults are the reads of an unscreened update.
"""

import argparse
import asyncio
import contextlib
import http.client
import os
import re
import ssl
import statistics
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec
import numpy as np
import psutil
from blake3 import blake3
from msgspec.structs import replace

from hearthline.client.coordinator import CoordinatorClient
from hearthline.client.storage_transport import MESSAGE_HEADER
from hearthline.local.storage import run_storage_process
from hearthline.protocol.arithmetic.packed_updates import encode_smaller_update
from hearthline.protocol.arithmetic.preview_codec import encode_preview
from hearthline.protocol.arithmetic.previews import choose_preview_format
from hearthline.protocol.arithmetic.tensors import decode_update, encode_update, is_packed_update
from hearthline.protocol.crypto import compute_digest
from hearthline.protocol.genesis import BlobRef
from tests.support.storage_cluster import PARAMETERS, run_cluster

VALUE_DEVIATION = 340  # such values pack to 0.70 of their size, like trained ones


def build_suffix(index):
    """Return the last two values of update `index`, which are `index` and 0, and its row gains."""
    return index.to_bytes(4, "little") + bytes(4 * PARAMETERS.training.shard_sequence_count)


def run_node(pool, name, is_screened):
    """The pool's training is open, so it would screen every update."""
    get_storage_keys = CoordinatorClient.get_storage_keys

    async def get_keys_without_screening(client):
        return replace(await get_storage_keys(client), screened_workers=frozenset())

    if not is_screened:
        CoordinatorClient.get_storage_keys = get_keys_without_screening
    run_storage_process(pool, name)


class Client:
    """Uploads to one node and reads from it. Updates differ only in their suffix."""

    def __init__(self, address, context, prefix, keeps_connection):
        self._address, self._context, self._prefix = address, context, prefix
        self._keeps_connection = keeps_connection
        self.stages_ms = Counter()  # summed over its reveals
        self._reader = http.client.HTTPSConnection(address, timeout=60, context=context)

    def run_jobs(self, jobs):
        buffer = bytearray(2**20)
        for index, submission, blobs in jobs:
            headers = {
                MESSAGE_HEADER: msgspec.json.encode(submission.reveal),
                "Content-Length": submission.blob.size,
            }
            uploader = self._reader
            if not self._keeps_connection:
                uploader = http.client.HTTPSConnection(
                    self._address, timeout=60, context=self._context
                )
            uploader.request("PUT", "/v1/reveals", self._prefix + build_suffix(index), headers)
            response = uploader.getresponse()
            body = response.read()
            assert response.status == 200, body
            for name, text in re.findall(r"(\w+);dur=(\d+)", response.headers["Server-Timing"]):
                self.stages_ms[name] += int(text)
            if not self._keeps_connection:
                uploader.close()
            for blob in blobs:
                self._reader.request("GET", f"/v1/blobs/{blob.digest}")
                response, size = self._reader.getresponse(), 0
                while count := response.readinto(buffer):
                    size += count
                assert size == blob.size


async def measure_phases(directory, options):
    value_count, receiver_count = (
        int(options.update_mb * 500_000),
        options.receivers or options.processes,
    )
    client_count = receiver_count * options.clients
    phase_length = client_count * options.reveals

    def start_storage(processes, name):
        arguments = {"pool": processes.pool, "name": name, "is_screened": options.screened}
        processes.start_node(name, f"{__spec__.name}:run_node", arguments)

    async with run_cluster(
        directory, options.processes, value_count, uses_tls=True, start_storage=start_storage
    ) as cluster:
        values = np.random.default_rng(0).normal(0, VALUE_DEVIATION, value_count).astype(np.int16)
        encode = encode_update if options.plain else encode_smaller_update
        prefix = cluster.build_update(values, encode)[: -len(build_suffix(0))]
        hasher, indexes = blake3(prefix), range(phase_length * (options.phases + 1) + 1)
        digests = [hasher.copy().update(build_suffix(index)).hexdigest() for index in indexes]
        submissions = await cluster.open_reveal_window(
            [BlobRef(digest, len(prefix) + len(build_suffix(0))) for digest in digests],
            are_packed=is_packed_update(prefix),
            commit_window_ms=1000 + 8 * len(digests),
            replica_count=options.copies,
            min_preview_update_size=1 if options.preview_readers else 10**9,
        )
        seed = (await cluster.coordinator.get_challenge(cluster.round_number)).seed
        preview_format = choose_preview_format(
            PARAMETERS, value_count, is_screened=options.screened
        )

        def list_read_blobs(index):
            blobs = [submissions[index].blob] * options.readers
            if options.preview_readers:
                count, data = PARAMETERS.training.shard_sequence_count, prefix + build_suffix(index)
                data = encode_preview(
                    seed, preview_format, *decode_update(cluster.spec, count, data)
                )
                blobs += [BlobRef(compute_digest(data), len(data))] * options.preview_readers
            return blobs

        context = ssl.create_default_context(cafile=cluster.pool.config.ca_file)
        nodes = cluster.pool.config.storage[:receiver_count] * options.clients
        clients = [Client(node.listen, context, prefix, options.keep_alive) for node in nodes]
        processes = [psutil.Process(cluster.processes.get_pid(name)) for name in cluster.names]
        processes += [child for process in processes for child in process.children()]
        for thread in (thread for process in processes for thread in process.threads()):
            os.sched_setaffinity(thread.id, sorted(os.sched_getaffinity(0))[: options.cores])
        jobs = ((index, item, list_read_blobs(index)) for index, item in enumerate(submissions))

        def measure_usage():
            """Return the CPU ms of the processes and of their event loops, and context switches."""
            usage = np.zeros(3)
            for process in processes:
                for thread in process.threads():
                    with contextlib.suppress(FileNotFoundError):  # the thread has exited
                        text = Path(f"/proc/{process.pid}/task/{thread.id}/schedstat").read_text()
                        cpu_ns, _, switch_count = map(int, text.split())
                        cpu_ms = cpu_ns / 1e6
                        usage += (cpu_ms, cpu_ms * (thread.id == process.pid), switch_count)
            return usage

        def run_phase():
            batches = [[next(jobs) for _ in range(options.reveals)] for _ in clients]
            start_s, usage = time.monotonic(), -measure_usage()
            with ThreadPoolExecutor(client_count) as executor:
                list(executor.map(Client.run_jobs, clients, batches))
            duration_s = time.monotonic() - start_s
            usage += measure_usage()
            return *(usage / phase_length), phase_length * options.update_mb / duration_s

        phases = [await asyncio.to_thread(run_phase) for _ in range(options.phases + 1)]
        stages_ms = sum((client.stages_ms for client in clients), Counter())
        count = phase_length * len(phases)
        print("mean ms:", ", ".join(f"{name} {ms / count:.0f}" for name, ms in stages_ms.items()))
        return phases[1:]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", help="a directory for the nodes' data")
    parser.add_argument("--update-mb", type=float, default=2.2)
    parser.add_argument("--processes", type=int, default=3)
    parser.add_argument("--receivers", type=int, help="processes that get reveals; default: all")
    parser.add_argument("--cores", type=int, help="that the processes share; default: all")
    parser.add_argument("--copies", type=int, default=3)
    parser.add_argument("--readers", type=int, default=1, help="of each whole update")
    parser.add_argument("--preview-readers", type=int, default=5, help="0: derive no preview")
    parser.add_argument("--plain", action="store_true", help="updates are not packed")
    parser.add_argument("--keep-alive", action="store_true", help="reveals need no handshake")
    parser.add_argument("--screened", action="store_true", help="previews are rounded, not folded")
    parser.add_argument("--clients", type=int, default=2, help="per receiver")
    parser.add_argument("--reveals", type=int, default=8, help="per client and phase")
    parser.add_argument("--phases", type=int, default=5)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=options.directory) as directory:
        phases = asyncio.run(measure_phases(Path(directory).resolve(), options))
    units = ["CPU ms per reveal", "of them on event loops", "context switches per reveal", "MB/s"]
    for values, unit in zip(zip(*phases, strict=True), units, strict=True):
        print(f"{statistics.median(values):.1f} {unit} ({min(values):.0f}-{max(values):.0f})")


if __name__ == "__main__":
    main()
