"""A key signs nothing for a server that only copies a pool's public records."""

import msgspec
import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer
from msgspec.structs import replace
from nacl.signing import SigningKey

from hearthline.client.accounts import change_payout_address, retire_validator
from hearthline.client.authentication import wait_for_pool
from hearthline.client.coordinator import CoordinatorClient
from hearthline.protocol.errors import HearthlineError
from tests.support.synthetic_pool import create_synthetic_pool, start_cluster


async def test_only_a_url_that_the_pool_has_signed_is_accepted(tmp_path):
    pool = create_synthetic_pool(tmp_path / "pool")
    (url,) = pool.config.coordinator_urls
    changes, is_replayed, key = {}, False, SigningKey.generate()

    async def serve_copy(request):
        info = await cluster.client.get_pool("old" if is_replayed else request.query["nonce"])
        return web.json_response(body=msgspec.json.encode(replace(info, **changes)))

    application = web.Application()
    application.router.add_get("/v1/pool", serve_copy)
    async with start_cluster(pool) as cluster, TestServer(application, host="127.0.0.1") as server:
        _, urls = await wait_for_pool(url.replace("http://127.0.0.1", "HTTP://LocalHost") + "/")
        assert urls == [url]
        copy_url = f"http://127.0.0.1:{server.port}"
        with pytest.raises(HearthlineError, match="is not one of its coordinators"):
            await wait_for_pool(copy_url, pool.pool_id)
        async with CoordinatorClient(copy_url) as client:
            with pytest.raises(HearthlineError, match="is not one of its coordinators"):
                await retire_validator(client, key)
        async with CoordinatorClient(copy_url) as client:
            with pytest.raises(HearthlineError, match="is not one of its coordinators"):
                await change_payout_address(client, key, "address")
        changes = {"internal_urls": (copy_url,)}
        for _ in range(20):  # the client orders the URLs at random
            assert await wait_for_pool([copy_url, url]) == (await cluster.client.get_pool(), [url])

        changes = {"coordinator_urls": (copy_url,)}
        with pytest.raises(HearthlineError, match="has not signed its coordinator_urls"):
            await wait_for_pool(copy_url, pool.pool_id)
        changes, is_replayed = {}, True  # what the new owner of a retired host name can serve
        with pytest.raises(HearthlineError, match="has not signed its coordinator_urls"):
            await wait_for_pool(copy_url, pool.pool_id)
