"""A revoked storage token stays revoked."""

import asyncio

import pytest

from hearthline.cli.pool_nodes import add_storage_node, remove_storage_node, rotate_token
from hearthline.operations.administration import apply_config
from hearthline.operations.connection import connect_operator
from hearthline.pool.directory import PoolDirectory
from tests.support.synthetic_pool import create_synthetic_pool, start_cluster

NODE = "storage-1"


async def get_token_status(cluster, token):
    url = f"{cluster.urls['coordinator-0']}/internal/v1/storage-keys"
    async with cluster.session.get(url, headers={"Authorization": f"Bearer {token}"}) as response:
        return response.status


@pytest.mark.parametrize("command", ["apply", "add-storage"])
async def test_node_with_a_former_name_gets_a_new_token(tmp_path, command):
    async with start_cluster(create_synthetic_pool(tmp_path, storage_count=2)) as cluster:
        pool, text = cluster.pool, cluster.pool.config_path.read_text()
        tokens = [pool.get_storage_token(NODE)]
        await asyncio.to_thread(rotate_token, tmp_path, NODE)
        tokens.append(PoolDirectory(tmp_path).get_storage_token(NODE))
        await asyncio.to_thread(remove_storage_node, tmp_path, NODE)
        pool.config_path.write_text(text)
        if command == "apply":
            async with connect_operator(pool, timeout_s=240) as connection:
                await apply_config(connection, pool)
        else:
            await asyncio.to_thread(add_storage_node, tmp_path, NODE, pool.config.storage[1].url)
        tokens.append(PoolDirectory(tmp_path).get_storage_token(NODE))
        assert [await get_token_status(cluster, token) for token in tokens] == [401, 401, 200]
