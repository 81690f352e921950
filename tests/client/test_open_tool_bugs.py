"""Open bugs of clients that meet another pool."""

import asyncio
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from hearthline.client.assets import AssetCache
from hearthline.client.coordinator import CoordinatorClient
from hearthline.protocol.crypto import compute_digest
from hearthline.protocol.errors import HearthlineError
from hearthline.protocol.genesis import BlobRef


@pytest.mark.xfail(
    strict=True, raises=HearthlineError, reason="former-coordinator-address-stops-nodes"
)
async def test_url_that_now_serves_another_pool_is_skipped():
    async def send_pool_id(request):
        pool_id = ("b" if str(request.url.origin()) in former_urls else "a") * 64
        return web.json_response(pool_id, headers={"Hearthline-Pool": pool_id})

    former_urls = []
    async with (
        RawTestServer(send_pool_id) as first,
        RawTestServer(send_pool_id) as second,
        CoordinatorClient([f"http://127.0.0.1:{item.port}" for item in (first, second)]) as client,
    ):
        await client.send_request("/value", str)
        former_urls.append(client.urls[0])
        assert await client.send_request("/value", str) == "a" * 64


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="cache-lock-blocks-other-pools")
async def test_stalled_download_does_not_block_another_pool_that_shares_the_cache(tmp_path):
    content, is_stalled = b"base model", asyncio.Event()
    blob = BlobRef(compute_digest(content), len(content))

    async def stall_download(blob, path):
        is_stalled.set()
        await asyncio.Event().wait()

    async def download_blob(blob, path):
        path.write_bytes(content)

    stalled_cache, healthy_cache = (
        AssetCache(SimpleNamespace(download_blob=function), Mock(), tmp_path)
        for function in (stall_download, download_blob)
    )
    task = asyncio.create_task(stalled_cache.fetch_file(blob))
    await is_stalled.wait()
    try:
        path = await asyncio.wait_for(healthy_cache.fetch_file(blob), 5)
    finally:
        task.cancel()
        await asyncio.wait([task])
    assert path.read_bytes() == content
