import asyncio
import contextlib
import random

import msgspec
import psutil
import pytest
from msgspec.structs import replace

from hearthline.client.storage_transport import MESSAGE_HEADER
from hearthline.protocol.committees.tasks import SumTask
from hearthline.protocol.errors import RefusedError
from tests.support.storage_cluster import read_raw_response, run_cluster

NODE = "storage-0"
MUTATIONS = [b"", b"0", b"-1", b"9" * 30, b"1e9", b"%00", b"%ff", b"\xff", b"../", b'"', b"[" * 999]


def get_peak_memory(cluster):
    with open(f"/proc/{cluster.processes.get_pid(NODE)}/status") as file:
        return next(1024 * int(line.split()[1]) for line in file if line.startswith("VmHWM"))


async def test_internal_endpoints_need_the_peer_token(single_node_cluster):
    routes = [("PUT", f"{path}/{'0' * 64}") for path in ("files", "replicas")]
    routes += [("PUT", "reveals")]
    routes += [("POST", path) for path in ("replicas/" + "0" * 64, "inventory", "losses")]
    for token in (None, "0" * 64, single_node_cluster.pool.get_storage_token(NODE)):
        client = single_node_cluster.create_client(peer_token=token)
        for method, path in routes:
            with pytest.raises(RefusedError, match="unauthorized"):
                await client.send_request(NODE, method, f"/internal/v1/{path}", dict, data=b"{}")


async def test_private_files_of_the_pool_are_not_served(single_node_cluster):
    digest = single_node_cluster.pool.genesis.data.held_out_digest
    for path in (digest, f"{digest}?size=1", "..%2Fsecret", f"..%2Fheld-out%2F{digest}"):
        with pytest.raises(RefusedError, match=r"not_found|malformed"):
            await single_node_cluster.client.send_request(NODE, "GET", f"/v1/blobs/{path}", dict)


async def test_mutated_requests_never_cause_a_server_error(single_node_cluster):
    cluster, rng = single_node_cluster, random.Random(0)
    (submission,) = await cluster.open_reveal_window()
    digest, worker = submission.blob.digest, submission.reveal.key
    claim = cluster.sign_sum(SumTask(1, (), 0, 1, 0, 0), b"sum")
    requests = [
        (f"PUT /v1/reveals?offset={len(submission.data) - 3}", submission.reveal),
        ("PUT /v1/sums", claim),
        (f"GET /v1/reveals/1/{worker}", None),
        (f"GET /v1/blobs/{digest}?size=5", None),
        (f"GET /v1/blobs/{cluster.pool.genesis.initial_model.digest}", None),
        (f"PUT /v1/blobs/{digest}?round_number=1&worker={worker}", None),
        (f"PUT /v1/blobs/{digest}?round_number=1", None),
        (f"POST /v1/blobs/{digest}/scrub", None),
        (f"POST /v1/blobs/{digest}/items", None),
    ]
    host, port = cluster.pool.config.storage[0].listen.split(":")
    statuses = set()
    for _ in range(3000):
        line, message = rng.choice(requests)
        parts = [line.encode(), msgspec.json.encode(message), b"bytes=1-5"]
        index = rng.randrange(len(parts))
        start = rng.randrange(len(parts[index]) + 1)
        end = start + rng.randrange(3)
        parts[index] = parts[index][:start] + rng.choice(MUTATIONS) + parts[index][end:]
        reader, writer = await asyncio.open_connection(host, port)
        with contextlib.closing(writer):
            writer.write(
                b"%s HTTP/1.1\r\nHost: x\r\n%s: %s\r\nRange: %s\r\nContent-Length: 3\r\n\r\nsum"
                % (parts[0], MESSAGE_HEADER.encode(), parts[1], parts[2])
            )
            statuses.add(status := int((await reader.readline()).split()[1]))
            assert status != 500, parts
    assert statuses >= {200, 206, 400, 403, 404, 409}
    await cluster.upload_reveals([submission])


async def test_flood_of_invalid_uploads_is_refused_in_bounded_memory(tmp_path):
    async with run_cluster(tmp_path, storage_count=1, value_count=2**20) as cluster:
        (submission,) = await cluster.open_reveal_window()
        size = len(submission.data)
        uncommitted = cluster.sign_submission(
            cluster.round_number, submission.blob, submission.data
        )
        forged = replace(submission.reveal, signature="0" * 128)
        requests = [(uncommitted.reveal, size), (forged, size), (submission.reveal, 2**40)]
        initial_memory = get_peak_memory(cluster)
        codes = set()

        async def send_requests(message, length):
            answer_count = 0
            while answer_count < 8:
                reader, writer = await cluster.open_upload(NODE, "/v1/reveals", message, length)
                with contextlib.closing(writer):
                    writer.write(submission.data[: 2**20])
                    code = (await read_raw_response(reader))["code"]
                if (message, code) != (forged, "overloaded"):  # repeated beyond MAX_UNSIGNED_SIZE
                    codes.add(code)
                    answer_count += 1

        flood = asyncio.gather(*(send_requests(*request) for request in requests * 40))
        await cluster.upload_reveals([submission])
        await flood
        # A request is `unavailable` if the next one of its key restarts the upload.
        assert codes - {"unavailable"} == {"no_commitment", "bad_signature", "too_large"}
        assert get_peak_memory(cluster) - initial_memory < 150 * 2**20  # of 960 MiB sent


@pytest.fixture
def released_buffers(monkeypatch):
    """Otherwise glibc keeps freed buffers, in an amount that depends on the timing of threads."""
    monkeypatch.setenv("MALLOC_MMAP_THRESHOLD_", "65536")


@pytest.mark.parametrize("has_default_allocator", [False, True])
async def test_memory_of_a_whole_round_is_less_than_one_update(
    tmp_path, request, has_default_allocator
):
    if not has_default_allocator:
        request.getfixturevalue("released_buffers")
    value_count = 50_000_000 if has_default_allocator else 20_000_000
    async with run_cluster(tmp_path, storage_count=2, value_count=value_count) as cluster:
        initial_memory = psutil.Process(cluster.processes.get_pid(NODE)).memory_info().rss
        (submission,) = await cluster.reveal_before_seal(1)
        cluster.client = cluster.create_client(NODE)
        assert (await cluster.finish_round()).step > 0
        assert get_peak_memory(cluster) - initial_memory < 0.7 * len(submission.data)


@pytest.mark.usefixtures("released_buffers")
async def test_memory_of_a_whole_round_does_not_depend_on_the_update_size(tmp_path):
    peak_sizes = []
    for value_count in (5_000_000, 25_000_000):
        (path := tmp_path / str(value_count)).mkdir()
        async with run_cluster(path, storage_count=2, value_count=value_count) as cluster:
            await cluster.reveal_before_seal(1, min_preview_update_size=1)
            cluster.client = cluster.create_client(NODE)
            assert (await cluster.finish_round()).step > 0
            peak_sizes.append(get_peak_memory(cluster))
    assert (
        peak_sizes[1] - peak_sizes[0] < 8_000_000
    )  # the preview, the smallest blob, grew by 10 MB
