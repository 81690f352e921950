"""Known issues of storage nodes."""

from pathlib import Path

import pytest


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
