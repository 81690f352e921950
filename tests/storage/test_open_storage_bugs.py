"""Known issues of storage nodes."""

import asyncio
from pathlib import Path

import msgspec
import pytest

from hearthline.protocol.records import Phase
from hearthline.storage.replication import Replicator
from tests.support.disk_faults import run_faulty_storage
from tests.support.homes import open_round, reserve_submission
from tests.support.storage_cluster import run_cluster


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="all sockets are read at once")
async def test_memory_of_unsigned_uploads_does_not_grow_with_their_count(single_node_cluster):
    cluster = single_node_cluster
    status_path = Path(f"/proc/{cluster.processes.get_pid('storage-0')}/status")

    def read_peak_mib():
        return int(status_path.read_text().split("VmHWM:")[1].split()[0]) // 1024

    connections = [await cluster.connect_to_node("storage-0") for _ in range(1000)]
    initial_mib = read_peak_mib()
    cluster.processes.pause_node("storage-0")
    for _, writer in connections:
        writer.write(b"PUT /v1/reveals HTTP/1.1\r\nHost: test\r\nContent-Length: 100000\r\n\r\n")
        writer.write(bytes(100_000))
    cluster.processes.resume_node("storage-0")
    for reader, writer in connections:
        await reader.readline()
        writer.close()
    assert read_peak_mib() - initial_mib < 32


def run_slow_storage(pool, name):
    run_copies = Replicator._run_copies

    async def delay_copies(*arguments, **options):
        await asyncio.sleep(3.5)
        return await run_copies(*arguments, **options)

    Replicator._run_copies = delay_copies
    run_faulty_storage(pool, name)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="slow copies count as an outage")
async def test_slow_copies_of_commits_move_no_deadline(tmp_path):
    def start_storage(processes, name):
        arguments = {"pool": processes.pool, "name": name}
        processes.start_node(name, f"{__name__}:run_slow_storage", arguments)

    async with run_cluster(tmp_path, storage_count=1, start_storage=start_storage) as cluster:
        home = await cluster.create_home()
        await open_round(cluster, home, commit_window_ms=12_000)
        messages, _ = await reserve_submission(cluster, home)
        await cluster.wait_for_status(lambda item: item.now_ms > item.commit_deadline_ms - 5000)
        body = msgspec.json.encode(messages.commit_request)
        await cluster.client.send_request("storage-0", "POST", "/v1/commits", dict, data=body)
        status = await cluster.wait_for_status(lambda item: item.phase is not Phase.COMMIT)
        assert status.extension_ms == 0
