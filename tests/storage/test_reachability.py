"""Which peers a node asks whether its network works."""

from unittest.mock import AsyncMock, Mock

import pytest

from hearthline.client.storage import StorageClient
from hearthline.protocol.genesis import StorageNode
from hearthline.storage.reachability import probe_remote_peer


@pytest.mark.parametrize(
    ("sites", "down_names", "expected"),
    [("aab", (), ["2"]), ("aab", ("2",), ["1"]), ("aa", (), ["1"]), ("a", (), [])],
)
async def test_node_asks_another_site_if_one_is_up(sites, down_names, expected):
    nodes = [StorageNode(str(index), "http://a", site=site) for index, site in enumerate(sites)]
    context = Mock(peers=StorageClient(nodes, session=Mock()))
    context.name, context.status.down_storage_nodes = "0", down_names
    context.peers.send_request = AsyncMock()
    await probe_remote_peer(context)
    assert [call.args[0] for call in context.peers.send_request.call_args_list] == expected
