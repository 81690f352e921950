"""Which answers to the writer's probe mark a storage node as stopped."""

from unittest.mock import AsyncMock, Mock

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from hearthline.client.sessions import create_session
from hearthline.coordinator.storage_probes import _probe_node
from hearthline.protocol.genesis import StorageNode


@pytest.mark.parametrize(
    ("headers", "expected"),
    [({}, True), ({"Hearthline-Pool": "0" * 64}, False)],
    ids=["proxy", "node"],
)
async def test_node_that_reports_its_own_error_has_not_stopped(headers, expected):
    async def answer_probe(request):
        return web.Response(status=503, headers=headers)

    async with RawTestServer(answer_probe) as server, create_session() as session:
        coordinator = Mock(writer=AsyncMock(), peers=Mock(session=session))
        await _probe_node(coordinator, StorageNode("storage-0", str(server.make_url("/"))))
    assert coordinator.writer.propose_entries.called is expected
