import asyncio
import contextlib

import numpy as np
import pytest
from aiohttp import web

from hearthline.client import storage, storage_transport
from hearthline.protocol.crypto import compute_digest
from hearthline.protocol.errors import RefusedError
from hearthline.protocol.genesis import BlobRef, StorageNode
from hearthline.service import create_application, serve_application

DATA = np.random.default_rng(0).bytes(300_000)
BLOB = BlobRef(compute_digest(DATA), len(DATA))


@contextlib.asynccontextmanager
async def connect_to_faulty_node(fault, supports_range=True):
    """Yield a client of a node whose responses stall or break after 100,000 bytes."""

    async def send_blob(request):
        offset = (request.http_range.start or 0) * supports_range
        response = web.StreamResponse(status=206 if offset else 200)
        response.content_length = len(DATA) - offset
        await response.prepare(request)
        await response.write(DATA[offset : offset + 100_000])
        if offset + 100_000 < len(DATA):
            await asyncio.sleep(3600 if fault == "stall" else 0.05)
            request.transport.close()
        return response

    application = create_application("storage")
    application.router.add_get("/v1/blobs/{digest}", send_blob)
    async with (
        serve_application(application, "127.0.0.1:0") as port,
        storage.StorageClient(
            [StorageNode("node", f"http://127.0.0.1:{port}")], timeout_s=0
        ) as client,
    ):
        yield client


@pytest.mark.parametrize("fault", ["stall", "disconnect"])
async def test_interrupted_read_resumes_at_its_offset(fault, monkeypatch, tmp_path):
    monkeypatch.setattr(storage_transport, "RESEND_TIMEOUT_S", 0.1)
    async with connect_to_faulty_node(fault) as client:
        assert await client.fetch_blob(BLOB) == DATA
        await client.download_blob(BLOB, tmp_path / "blob")
        assert (tmp_path / "blob").read_bytes() == DATA
        assert client.byte_count == 2 * len(DATA)


async def test_response_that_ignores_the_range_is_not_appended():
    async with connect_to_faulty_node("disconnect", supports_range=False) as client:
        with pytest.raises(RefusedError, match="ignored the Range header"):
            await client.fetch_blob(BLOB)
