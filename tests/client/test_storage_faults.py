"""A worker's and a validator's reads from storage nodes that have moved or have corrupt rows."""

import asyncio
import contextlib
import itertools
import socket
from types import SimpleNamespace
from unittest.mock import AsyncMock

import numpy as np
import pytest
from aiohttp import web
from msgspec.structs import replace

from hearthline.client.assets import AssetCache
from hearthline.client.home import HomeClient
from hearthline.client.sessions import create_session
from hearthline.pool.files import write_to_store
from hearthline.protocol.genesis import BlobRef, StorageNode
from hearthline.service import create_application, serve_application
from tests.client.test_rows import SEQUENCE_LENGTH, DirectoryStorage, generate_rows


@contextlib.asynccontextmanager
async def serve_storage(storage, name):
    async def send_items(request):
        blob = BlobRef(request.match_info["digest"], 0)
        return web.Response(body=await storage.fetch_items(blob, **await request.json()))

    async def send_blob(request):
        return web.Response(body=(storage.directory / request.match_info["digest"]).read_bytes())

    application = create_application("storage")
    application.router.add_post("/v1/{collection}/{digest}/items", send_items)
    application.router.add_get("/v1/blobs/{digest}", send_blob)
    async with serve_application(application, "127.0.0.1:0") as port:
        yield StorageNode(name, f"http://127.0.0.1:{port}", site=name, host=name)


@pytest.mark.parametrize("has_home", [True, False])
async def test_one_intact_copy_of_the_rows_and_one_of_the_tree_suffice(tmp_path, has_home):
    stores = [DirectoryStorage(tmp_path) for _ in range(3)]
    segment = stores[0].store_segment(tokens := generate_rows(10))
    genesis = SimpleNamespace(model=SimpleNamespace(sequence_length=SEQUENCE_LENGTH))
    async with contextlib.AsyncExitStack() as stack, create_session() as session:
        servers = map(serve_storage, stores, "abc")
        nodes = [await stack.enter_async_context(server) for server in servers]
        home = HomeClient(SimpleNamespace(storage_nodes=nodes), None, session)
        home.storage.site = "a"
        assets = AssetCache(home.storage, genesis, tmp_path / "cache", home if has_home else None)
        for index, intact_stores in enumerate(itertools.product(stores, stores)):
            for store in stores:
                pairs = zip(segment.public_blobs, intact_stores, strict=True)
                store.corrupt_digests = 99 * [blob.digest for blob, item in pairs if item != store]
            assert np.array_equal(await assets.fetch_rows([segment], [index]), tokens[[index]])


@pytest.mark.parametrize("new_name", ["old", "new"])
async def test_download_follows_a_moved_or_replaced_node(tmp_path, new_name):
    storage, blob = DirectoryStorage(tmp_path), write_to_store(b"data", tmp_path)
    async with serve_storage(storage, new_name) as node, create_session() as session:
        coordinator = AsyncMock()
        coordinator.get_pool.return_value.storage_nodes = [node]
        coordinator.send_request.side_effect = TimeoutError
        with socket.socket() as closed_socket:
            closed_socket.bind(("127.0.0.1", 0))
            url = f"http://127.0.0.1:{closed_socket.getsockname()[1]}"
            pool = SimpleNamespace(storage_nodes=[replace(node, name="old", url=url)])
            download = HomeClient(pool, coordinator, session).fetch_relayed_blob(blob)
            assert await asyncio.wait_for(download, 60) == b"data"
