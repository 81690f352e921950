"""Open bugs of `restore`."""

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from hearthline.client.sessions import create_session
from hearthline.operations.archive_search import ArchiveSearch
from hearthline.pool.object_store import ObjectStoreConfig
from hearthline.protocol.errors import HearthlineError
from tests.support.object_store import CREDENTIALS


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="restore-lists-bucket-root")
async def test_denied_listing_of_the_bucket_asks_for_the_pool_id(monkeypatch):
    async def deny_request(request):
        return web.Response(status=403, text="<Error><Code>AccessDenied</Code></Error>")

    for name, value in CREDENTIALS.items():
        monkeypatch.setenv(name, value)
    async with RawTestServer(deny_request) as server, create_session() as session:
        config = ObjectStoreConfig("bucket", f"http://127.0.0.1:{server.port}")
        with pytest.raises(HearthlineError) as raised:
            await ArchiveSearch(bytes(32), session).add_bucket(config, None)
    assert "pool id" in str(raised.value).lower().replace("_", " ")
