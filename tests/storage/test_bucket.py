"""`Bucket` against a mock of an S3 server that differs from Amazon's."""

import asyncio
from datetime import timedelta
from pathlib import Path

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from hearthline.pool.object_store import ObjectStoreConfig
from hearthline.protocol.errors import HearthlineError, RefusedError
from hearthline.storage.bucket import Bucket
from tests.support.object_store import CREDENTIALS


class MockS3Server(RawTestServer):
    """Has no DeleteObjects, answers 404 to the deletion of an absent key, and refuses parts."""

    def __init__(self):
        super().__init__(self.handle_request, host="127.0.0.1")
        self.keys, self.part_sizes = set(), []

    async def handle_request(self, request):
        key, body = request.path.removeprefix("/bucket/"), await request.content.read()
        if "prefix" in request.query:
            return web.Response(text=self.format_listing(request.query))
        if "uploads" in request.query:
            return web.Response(text="<Result><UploadId>0</UploadId></Result>")
        if "partNumber" in request.query:
            self.part_sizes.append(len(body))
        elif request.method == "PUT":
            self.keys.add(key)
            return web.Response(headers={"ETag": "0"})
        elif request.method == "HEAD":
            headers = {"ETag": "0", "Content-Length": "0"}
            return web.Response(status=200 if key in self.keys else 404, headers=headers)
        elif request.method == "DELETE" and key in self.keys:
            self.keys.remove(key)
            return web.Response(status=204)
        return web.Response(status=404 if request.method == "DELETE" else 400)

    def format_listing(self, query):
        keys = sorted(key for key in self.keys if key.startswith(query["prefix"]))
        template = (
            "<Contents><Key>{}</Key><Size>0</Size>"
            "<LastModified>2026-01-01T00:00:00Z</LastModified></Contents>"
        )
        if "delimiter" in query:
            keys = {key.rpartition("/")[0] for key in keys}
            template = "<CommonPrefixes><Prefix>{}/</Prefix></CommonPrefixes>"
        return f"<ListBucketResult>{''.join(map(template.format, keys))}</ListBucketResult>"


def open_bucket(server):
    return Bucket(ObjectStoreConfig("bucket", f"http://127.0.0.1:{server.port}"), "pool")


@pytest.fixture(autouse=True)
def credentials(monkeypatch):
    for name, value in CREDENTIALS.items():
        monkeypatch.setenv(name, value)


@pytest.fixture
async def server():
    async with MockS3Server() as server:
        yield server


@pytest.mark.parametrize("variable", ["AWS_ENDPOINT", "AWS_ENDPOINT_URL", "AWS_ENDPOINT_URL_S3"])
async def test_environment_cannot_redirect_uploads(server, monkeypatch, variable):
    async with MockS3Server() as other_server:
        monkeypatch.setenv(variable, f"http://127.0.0.1:{other_server.port}")
        monkeypatch.setenv("AWS_VIRTUAL_HOSTED_STYLE_REQUEST", "true")
        await open_bucket(server).upload_blob(Path(__file__), "a", 0)
    assert (server.keys, other_server.keys) == ({"pool/blobs/a/0"}, set())
    with pytest.raises(HearthlineError, match=f"{variable} is set"):
        Bucket(ObjectStoreConfig("bucket"), "pool")


async def test_server_that_never_responds_is_unavailable(monkeypatch):
    monkeypatch.setattr("hearthline.storage.bucket._RESPONSE_TIMEOUT", timedelta(seconds=0.1))
    async with RawTestServer(lambda _: asyncio.Event().wait(), host="127.0.0.1") as server:
        with pytest.raises(RefusedError, match="the object store failed"):
            await asyncio.wait_for(open_bucket(server).find_object("a"), 120)


async def test_large_file_stays_within_the_part_limit(server, tmp_path, monkeypatch):
    monkeypatch.setattr("hearthline.storage.bucket._MAX_PART_COUNT", 2)
    file_size = (tmp_path / "blob").write_bytes(bytes(12 * 2**20))
    with pytest.raises(RefusedError):
        await open_bucket(server).upload_blob(tmp_path / "blob", "a", 0)
    assert server.part_sizes[0] == pytest.approx(file_size / 2, abs=1)


async def test_retention_needs_no_bulk_deletion_and_ignores_foreign_keys(server):
    bucket, foreign_keys = open_bucket(server), {"pool/rounds/.trash/x", "pool/blobs/a/"}
    await bucket.upload_blob(Path(__file__), "a", 7)
    server.keys |= {"pool/rounds/7/interrupted", *foreign_keys}
    assert await bucket.list_round_numbers() == [7]
    await bucket.delete_round(7)
    assert server.keys == foreign_keys
    assert await bucket.find_object("a") is None
