"""The results that a home requests for keys that did not commit there."""

import asyncio
from unittest.mock import AsyncMock, Mock

from aiohttp import web
from aiohttp.test_utils import TestClient, TestServer
from msgspec import Raw

from hearthline.protocol.records import Phase
from hearthline.service import relay


async def test_a_bounded_number_of_other_keys_results_is_requested_before_finality():
    status = Mock(round_number=1, final_round_number=0, lost_rounds=(), phase=Phase.MERGE)

    async def wait_for_publication(version):
        if version is not None:
            await asyncio.Event().wait()
        return Mock(status=status), Raw(b"{}")

    coordinator = Mock(
        wait_for_publication=wait_for_publication,
        wait_for_worker_results=AsyncMock(return_value=[Raw(b"{}")]),
        get_pool_time_ms=lambda: 0,
    )
    application = web.Application()
    relay.PublicationRelay(coordinator).add_routes(application)
    async with TestClient(TestServer(application)) as client:
        for index in range(200):
            query = {"round_number": 1, "key": f"{index // 2:064x}", "wait_ms": 1}
            assert (await client.get(relay.PUBLICATION_PATH, params=query)).status == 200
    assert [call.args for call in coordinator.wait_for_worker_results.await_args_list] == [
        (1, [f"{index:064x}"]) for index in range(relay._MAX_CONCURRENT_LOOKUPS + 1)
    ]
