"""A storage token cannot act for a worker, and a revoked one stays revoked."""

import asyncio

import pytest
from msgspec.structs import replace

from hearthline.cli.pool_nodes import add_storage_node, remove_storage_node, rotate_token
from hearthline.client.coordinator import CoordinatorClient
from hearthline.operations.administration import apply_config
from hearthline.operations.connection import connect_operator
from hearthline.pool.directory import PoolDirectory
from hearthline.protocol.crypto import Signed
from hearthline.protocol.messages import Reservation
from tests.support.refusals import get_refusal_code
from tests.support.synthetic_pool import build_submission, create_synthetic_pool, start_cluster

NODE = "storage-1"


async def get_token_status(cluster, token):
    url = f"{cluster.urls['coordinator-0']}/internal/v1/storage-keys"
    async with cluster.session.get(url, headers={"Authorization": f"Bearer {token}"}) as response:
        return response.status


async def test_storage_token_does_not_replace_the_signature_of_a_worker(cluster):
    commit = build_submission(cluster.pool.pool_id, await cluster.open_reserved_round(1), 0).commit
    reservation = Signed(Reservation(commit.body.round_number, 0), commit.key, "0" * 128)
    token = cluster.pool.get_storage_token("storage-0")
    async with CoordinatorClient(cluster.urls.values(), operator_token=token) as client:
        assert await get_refusal_code(client.submit_reservation(reservation)) == "bad_signature"
        forged = replace(commit, signature="0" * 128)
        assert await get_refusal_code(client.submit_commit(forged)) == "bad_signature"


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
