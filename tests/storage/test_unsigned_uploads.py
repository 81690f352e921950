"""A burst of unsigned uploads takes bounded memory, and displaces no signed one."""

from pathlib import Path

import pytest

from devtools.simulation import world
from hearthline.client.log_archive import (
    ARCHIVE_SIGNATURE_HEADER,
    LOG_ARCHIVE_PATH,
    ArchiveClient,
    format_target,
)
from tests.support.storage_cluster import read_raw_response, run_cluster

NODE = "storage-0"


@pytest.mark.parametrize(
    ("route", "uses_tls", "is_head_first"),
    [
        ("PUT /v1/reveals", False, False),
        ("PUT /v1/reveals", True, False),
        ("PUT /v1/reveals", False, True),
        ("POST /v1/reservations", False, False),
    ],
)
async def test_memory_of_unsigned_uploads_does_not_grow_with_their_count(
    tmp_path, route, uses_tls, is_head_first
):
    async with run_cluster(tmp_path, storage_count=1, uses_tls=uses_tls) as cluster:
        status_path = Path(f"/proc/{cluster.processes.get_pid(NODE)}/status")

        def read_peak_mib():
            return int(status_path.read_text().split("VmHWM:")[1].split()[0]) // 1024

        (item,) = await cluster.open_reveal_window(storage_timeout_ms=600_000)
        connections = [await cluster.connect_to_node(NODE) for _ in range(1000)]
        reveal_reader, reveal_writer = await cluster.connect_to_node(NODE)
        initial_mib = read_peak_mib()
        head = f"{route} HTTP/1.1\r\nHost: test\r\nContent-Length: 100000\r\n\r\n".encode()
        for reader, writer in connections if is_head_first else ():
            writer.write(head)
            assert "code" in await read_raw_response(reader)
        cluster.processes.pause_node(NODE)
        for _, writer in connections:
            writer.write(bytes(100_000) if is_head_first else head + bytes(100_000))
        head = cluster.encode_upload_head("/v1/reveals", item.reveal, len(item.data))
        reveal_writer.write(head + item.data)
        cluster.processes.resume_node(NODE)
        assert "signature" in await read_raw_response(reveal_reader)
        reveal_writer.close()
        for reader, writer in connections:
            assert is_head_first or "code" in await read_raw_response(reader)
            writer.close()
        assert read_peak_mib() - initial_mib < 32 + 32 * uses_tls  # with 32 KiB of buffer each


async def test_burst_of_unsigned_uploads_displaces_no_write_of_the_log_archive(single_node_cluster):
    cluster = single_node_cluster
    client = ArchiveClient(cluster.client, world.SECRET)
    target = format_target((await client.list_objects(NODE)).process_id, "invalid-name")
    options = client._build_options("PUT", target)
    header = f"{ARCHIVE_SIGNATURE_HEADER}: {options['headers'][ARCHIVE_SIGNATURE_HEADER]}\r\n"
    head = (
        f"PUT {LOG_ARCHIVE_PATH}/invalid-name HTTP/1.1\r\nHost: test\r\nContent-Length: 60000\r\n"
    )
    connections = [await cluster.connect_to_node(NODE) for _ in range(300)]
    cluster.processes.pause_node(NODE)
    for index, (_, writer) in enumerate(connections):
        writer.write(f"{head}{header * (index % 50 == 49)}\r\n".encode() + bytes(60_000))
    cluster.processes.resume_node(NODE)
    codes = [(await read_raw_response(reader))["code"] for reader, _ in connections]
    for _, writer in connections:
        writer.close()
    assert set(codes[49::50]) == {"malformed"}  # the name is checked after the signature
