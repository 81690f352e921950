"""A storage machine holds only its own token, which the operator can revoke."""

import shutil

import msgspec
import pytest
from msgspec.structs import replace

from hearthline.client.wire import CommitRequest
from hearthline.pool.directory import PoolDirectory
from hearthline.protocol.crypto import derive_storage_token
from hearthline.protocol.entries import SetStorageNodes
from hearthline.protocol.errors import RefusedError
from tests.support.refusals import get_refusal_code
from tests.support.storage_cluster import wait_until

NODE = "storage-0"


async def restart_with_token(cluster, directory, token_version):
    (directory / "tokens").mkdir(parents=True)
    for name in ("genesis.json", "pool.toml"):
        shutil.copy(cluster.pool.path / name, directory)
    token = derive_storage_token(cluster.pool.secret, NODE, token_version)
    (directory / "tokens" / NODE).write_text(token)
    cluster.processes.stop_node(NODE)
    cluster.processes.start_storage(
        NODE, pool=PoolDirectory(directory), data_directory=cluster.pool.get_node_directory(NODE)
    )
    await cluster.wait_until_healthy(NODE)


async def test_node_without_the_pool_secret_serves_a_whole_round(cluster, tmp_path):
    await restart_with_token(cluster, tmp_path / "machine", 0)
    cluster.client = cluster.create_client(NODE)
    await cluster.reveal_before_seal(2)
    assert (await cluster.finish_round()).accepted_count == 2


async def test_rotation_revokes_the_token_and_the_peer_token_without_failing_a_worker(
    cluster, tmp_path
):
    first, second = await cluster.open_reveal_window(2)
    old_peer = await cluster.create_operator_client()
    node, *other_nodes = cluster.pool.config.storage_nodes
    nodes = (replace(node, token_version=1), *other_nodes)
    await cluster.coordinator.append_entries([SetStorageNodes(nodes)])

    async def is_peer_token_revoked():
        request = old_peer.send_request("storage-1", "POST", "/internal/v1/inventory", list)
        return await get_refusal_code(request) == "unauthorized"

    await wait_until(is_peer_token_revoked)
    with pytest.raises(RefusedError, match="unavailable"):
        await cluster.put_message(NODE, "/v1/reveals", first.reveal, first.data)
    await cluster.upload_reveals([first])
    commit = CommitRequest(first.commit.body, first.commit.key, first.commit.signature, b"")
    data = msgspec.json.encode(commit)
    request = cluster.client.send_request(NODE, "POST", "/v1/commits", dict, data=data)
    assert await get_refusal_code(request) == "unavailable"
    await restart_with_token(cluster, tmp_path / "machine", 1)
    await cluster.upload_reveals([second], cluster.create_client(NODE))
