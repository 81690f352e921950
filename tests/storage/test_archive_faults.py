"""Storage nodes whose bucket is slow, or confirms uploads that it cannot return."""

import asyncio
import os
import shutil
from pathlib import Path

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer
from msgspec.structs import replace

from hearthline.pool.config import build_local_config
from hearthline.pool.object_store import ObjectStoreConfig
from hearthline.protocol.crypto import compute_digest
from hearthline.protocol.errors import HearthlineError, RefusedError
from hearthline.storage.bucket import Bucket
from hearthline.timing import NODE_TIMEOUT_S
from tests.support.disk_faults import inject_fault, run_faulty_storage
from tests.support.object_store import CREDENTIALS
from tests.support.storage_cluster import PARAMETERS, run_cluster, wait_until

HEADERS = {"ETag": "0", "Last-Modified": "Thu, 01 Jan 2026 00:00:00 GMT"}
ENTRY = (
    "<Contents><Key>{}</Key><Size>{}</Size>"
    "<LastModified>2026-01-01T00:00:00Z</LastModified></Contents>"
)


class FaultyS3Server(RawTestServer):
    def __init__(self):
        super().__init__(self.handle_request, host="127.0.0.1")
        self.objects, self.fault, self.refused_access_key = {}, None, None

    async def handle_request(self, request):
        key, body = request.path.removeprefix("/bucket/"), await request.content.read()
        if request.path == "/maintenance":
            return web.Response(text="<html></html>", headers=HEADERS)
        if self.fault == "redirect":
            return web.Response(status=303, headers={"Location": "/maintenance"})
        operation = "list" if "prefix" in request.query else request.method.lower()
        is_refused = f"={self.refused_access_key}/" in request.headers["Authorization"]
        if is_refused or self.fault == f"deny-{operation}":
            return web.Response(status=403)
        if operation == "list":
            if self.fault == "slow-list":
                await asyncio.sleep(2 * NODE_TIMEOUT_S)
            while self.fault == "block-list":
                await asyncio.sleep(0.02)
            keys = [item for item in self.objects if item.startswith(request.query["prefix"])]
            text = "".join(ENTRY.format(item, len(self.objects[item])) for item in keys)
            for prefix in {
                item.rpartition("/")[0] for item in keys if "delimiter" in request.query
            }:
                text += f"<CommonPrefixes><Prefix>{prefix}/</Prefix></CommonPrefixes>"
            return web.Response(text=f"<ListBucketResult>{text}</ListBucketResult>")
        return await self.access_object(operation, key, body)

    async def access_object(self, operation, key, body):
        if operation == "put":
            while self.fault == "block-put":
                await asyncio.sleep(0.02)
            self.objects[key] = bytes(len(body)) if self.fault == "corrupt" else body
            return web.Response(headers=HEADERS)
        if (data := self.objects.get(key)) is None:
            return web.Response(status=404)
        if operation == "delete":
            del self.objects[key]
            return web.Response(status=204)
        headers = HEADERS | {"Content-Range": f"bytes 0-{len(data) - 1}/{len(data)}"}
        headers["Content-Length"] = str(len(data))  # aiohttp omits 0 in the answer to HEAD
        return web.Response(status=206 if operation == "get" else 200, body=data, headers=headers)

    def build_config(self, storage_count):
        object_store = ObjectStoreConfig("bucket", f"http://127.0.0.1:{self.port}")
        return replace(build_local_config(1, storage_count, PARAMETERS), object_store=object_store)


@pytest.fixture
async def server(monkeypatch):
    for name, value in CREDENTIALS.items():
        monkeypatch.setenv(name, value)
    async with FaultyS3Server() as server:
        yield server
        server.fault = None


def start_storage(processes, name):
    processes.start_node(name, f"{__name__}:run_storage", {"pool": processes.pool, "name": name})


def run_storage(pool, name):
    os.environ["AWS_ACCESS_KEY_ID"] = name
    run_faulty_storage(pool, name)


@pytest.mark.parametrize("fault", ["redirect", "deny-list", "deny-get", "corrupt"])
async def test_update_stays_until_the_bucket_returns_it(tmp_path, server, fault):
    server.fault = fault
    async with run_cluster(tmp_path, config=server.build_config(1)) as cluster:
        (submission,) = await cluster.reveal_before_seal(1)
        await cluster.finish_round()
        metric = "hearthline_storage_archive_failures"
        initial_count = await cluster.read_metric("storage-0", metric)
        if fault == "deny-get":
            metric, initial_count = "hearthline_storage_unreadable_updates", 0

        async def has_finished_pass():
            has_failed = await cluster.read_metric("storage-0", metric) > initial_count
            return has_failed or not cluster.list_holders(submission.blob)

        await wait_until(has_finished_pass)
        assert cluster.list_holders(submission.blob)
        server.fault = None
        await wait_until(lambda: not cluster.list_holders(submission.blob))
        assert await cluster.client.fetch_blob(submission.blob) == submission.data


async def test_update_that_waits_for_the_bucket_is_repaired(tmp_path, server):
    server.fault = "block-put"
    async with run_cluster(tmp_path, config=server.build_config(3)) as cluster:
        (submission,) = await cluster.reveal_before_seal(1)
        await cluster.finish_round()
        cluster.processes.kill_node("storage-0")
        shutil.rmtree(cluster.pool.get_node_directory("storage-0"))
        cluster.processes.restart_node("storage-0")
        await cluster.wait_until_healthy("storage-0")

        async def is_repaired():
            for name in 2 * cluster.names:  # the nodes learn of the restart at different times
                if await cluster.read_metric(name, "hearthline_storage_repairs"):
                    return False
                await asyncio.sleep(0.2)
            return True

        await wait_until(is_repaired)
        assert len(cluster.list_holders(submission.blob)) == 3


async def test_full_disk_is_archived_in_the_reveal_window(tmp_path, server):
    server.fault, config = "deny-put", server.build_config(1)
    async with run_cluster(tmp_path, config=config, start_storage=start_storage) as cluster:
        (submission,) = await cluster.reveal_before_seal(1)
        await cluster.finish_round()
        await cluster.open_reveal_window()
        inject_fault(cluster, "storage-0", "full")
        await cluster.wait_for_status(lambda status: status.down_storage_nodes)
        server.fault = None
        await wait_until(lambda: not cluster.list_holders(submission.blob))
        assert await cluster.client.fetch_blob(submission.blob) == submission.data


async def test_retention_covers_the_bucket_while_the_first_node_cannot_use_it(tmp_path, server):
    config = server.build_config(2)
    async with run_cluster(tmp_path, config=config, start_storage=start_storage) as cluster:
        server.refused_access_key = cluster.client.rank_live_nodes(cluster.pool.pool_id)[0]
        (submission,) = await cluster.reveal_before_seal(1)
        number = (await cluster.finish_round()).round_number
        key = f"{cluster.pool.pool_id}/blobs/{submission.blob.digest}/{number}"
        await wait_until(lambda: key in server.objects)
        assert server.objects[key] == submission.data
        for _ in range(2):
            await cluster.reveal_before_seal(1, retention_rounds=1)
            await cluster.finish_round()
        await wait_until(lambda: key not in server.objects)


@pytest.mark.parametrize("is_truncated", [False, True])
async def test_corrupt_copy_of_an_archived_update_is_deleted(tmp_path, server, is_truncated):
    server.fault, config = "deny-put", server.build_config(1)
    async with run_cluster(tmp_path, config=config, start_storage=start_storage) as cluster:
        (submission,) = await cluster.reveal_before_seal(1)
        number, blob = (await cluster.finish_round()).round_number, submission.blob
        (path,) = cluster.find_files("storage-0", blob)
        path.write_bytes(bytes(blob.size - is_truncated))
        if is_truncated:  # the index then has the wrong size
            cluster.processes.kill_node("storage-0")
            cluster.processes.restart_node("storage-0")
            await cluster.wait_until_healthy("storage-0")
        server.fault = None
        await wait_until(lambda: cluster.read_metric("storage-0", "hearthline_storage_corrupt"))
        server.objects[f"{cluster.pool.pool_id}/blobs/{blob.digest}/{number}"] = submission.data
        await wait_until(lambda: not path.exists(), 30)


async def test_retention_frees_a_bucket_that_refuses_uploads(tmp_path, server):
    config = server.build_config(1)
    async with run_cluster(tmp_path, config=config, start_storage=start_storage) as cluster:
        (submission,) = await cluster.reveal_before_seal(1)
        number = (await cluster.finish_round()).round_number
        key = f"{cluster.pool.pool_id}/blobs/{submission.blob.digest}/{number}"
        await wait_until(lambda: key in server.objects)
        server.fault = "deny-put"
        await cluster.reveal_before_seal(1, retention_rounds=1)
        await cluster.finish_round()
        await wait_until(lambda: key not in server.objects, 60)


async def test_unreadable_update_holds_back_no_later_upload_or_deletion(tmp_path, server):
    server.fault = "deny-get"
    async with run_cluster(tmp_path, config=server.build_config(1)) as cluster:
        keys = []
        for _ in range(3):
            (submission,) = await cluster.reveal_before_seal(1)
            number = (await cluster.finish_round()).round_number
            keys.append(f"{cluster.pool.pool_id}/blobs/{submission.blob.digest}/{number}")
        await wait_until(lambda: server.objects.keys() >= set(keys))
        await cluster.reveal_before_seal(1, retention_rounds=1)
        await cluster.finish_round()
        await wait_until(lambda: server.objects.keys().isdisjoint(keys))


@pytest.mark.parametrize("name", [*CREDENTIALS, "AWS_SESSION_TOKEN"])
async def test_line_ending_in_a_credential_is_named(server, monkeypatch, name):
    monkeypatch.setenv(name, "secret\n")
    with pytest.raises(HearthlineError, match=rf"^{name} contains the character '\\n'"):
        Bucket(server.build_config(1).object_store, "pool")


async def test_panic_of_the_s3_library_is_a_refusal(server):
    bucket = Bucket(ObjectStoreConfig("bucket", f"http://127.0.0.1:{server.port}/<"), "pool")
    with pytest.raises(RefusedError, match="the object store failed"):
        await bucket.upload_blob(Path(__file__), "a", 0)


async def test_silent_bucket_holds_no_reader_and_a_slow_one_is_still_read(tmp_path, server):
    async with run_cluster(tmp_path, config=server.build_config(1)) as cluster:
        digest, url = compute_digest(b"update"), cluster.client.urls["storage-0"]
        server.objects[f"{cluster.pool.pool_id}/blobs/{digest}/1"] = b"update"
        server.fault = "block-list"
        async with cluster.session.get(f"{url}/v1/blobs/{'0' * 64}") as response:
            assert response.status == 503 and "did not answer" in await response.text()
        server.fault = "slow-list"

        async def is_served():
            async with cluster.session.get(f"{url}/v1/blobs/{digest}") as response:
                assert response.status != 404
                return await response.read() == b"update"

        await wait_until(is_served)
