import contextlib

from msgspec.structs import replace

from hearthline.client.coordinator import CoordinatorClient
from hearthline.client.home import HomeClient
from hearthline.pool.config import build_local_config
from hearthline.protocol.genesis import StorageNode
from tests.client.test_home import start_node


async def test_worker_learns_a_new_coordinator_address_from_its_home(cluster):
    old_urls = build_local_config().coordinator_urls
    async with contextlib.AsyncExitStack() as stack:
        nodes = (StorageNode("home", await start_node(stack, cluster.client)),)
        pool = replace(
            await cluster.client.get_pool(), coordinator_urls=old_urls, storage_nodes=nodes
        )
        client = CoordinatorClient(old_urls, session=cluster.session, pool=pool, timeout_s=30)
        await HomeClient(pool, client, cluster.session).get_status()
        assert await client.get_parameters() == await cluster.client.get_parameters()
