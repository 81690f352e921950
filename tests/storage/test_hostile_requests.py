"""What a storage node answers while anonymous clients occupy it."""

from hearthline.protocol.version import PROTOCOL_VERSION

NODE = "storage-0"


async def test_responses_and_refusals_name_the_protocol_and_the_pool(single_node_cluster):
    cluster = single_node_cluster
    for path in ("/healthz", "/unknown"):
        async with cluster.session.get(cluster.client.urls[NODE] + path) as response:
            assert response.headers["Hearthline-Protocol"] == str(PROTOCOL_VERSION)
            assert response.headers["Hearthline-Pool"] == cluster.pool.pool_id
