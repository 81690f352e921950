"""Who may read and write what: storage tokens, feeds, slots and protocol versions."""

import asyncio

import pytest
from msgspec.structs import replace

from hearthline.client.coordinator import CoordinatorClient
from hearthline.client.sessions import create_session
from hearthline.client.wire import SIGNATURE_HEADER
from hearthline.coordinator.node import ENDPOINTS
from hearthline.local.pool import LocalPool
from hearthline.pool.config import build_local_config, write_config
from hearthline.pool.directory import PoolDirectory
from hearthline.protocol import entries
from hearthline.protocol.committees.messages import FeedRequest
from hearthline.protocol.crypto import derive_storage_token, get_public_key, sign_message
from hearthline.protocol.errors import RefusedError
from tests.support.fixtures import extract_fixture
from tests.support.refusals import get_refusal_code
from tests.support.synthetic_pool import VERSION_HEADERS, Cluster, build_submission


def create_storage_client(cluster, token_version):
    token = derive_storage_token(cluster.pool.secret, "storage-0", token_version)
    return CoordinatorClient(cluster.urls.values(), operator_token=token, session=cluster.session)


async def test_storage_token_allows_only_the_calls_of_its_node(cluster):
    client = create_storage_client(cluster, 0)
    (outcome,) = await client.append_entries([entries.HeartbeatEntry("storage-0", 0)])
    assert outcome.refusal is None
    for entry in (entries.HeartbeatEntry("storage-1", 0), entries.SetPaused(False)):
        assert await get_refusal_code(client.append_entries([entry])) == "unauthorized"
    for endpoint in ENDPOINTS:
        if any(word in endpoint.path for word in ("held-out", "snapshot", "proposals")):
            path = endpoint.path.format(digest=cluster.pool.genesis.data.held_out_digest)
            request = client.send_request(path, dict, [] if endpoint.method == "POST" else None)
            assert await get_refusal_code(request) == "unauthorized"


async def test_rotation_revokes_the_token_and_the_peer_token(cluster):
    old_client, new_client = (create_storage_client(cluster, version) for version in (0, 1))
    old_keys = await old_client.get_storage_keys()
    assert await get_refusal_code(new_client.get_storage_keys()) == "unauthorized"
    node = replace(cluster.pool.config.storage_nodes[0], token_version=1)
    await cluster.client.append_entries([entries.SetStorageNodes((node,))])
    assert await get_refusal_code(old_client.get_storage_keys()) == "unauthorized"
    assert (await new_client.get_storage_keys()).peer_token != old_keys.peer_token


async def test_feed_needs_the_signature_of_its_key_for_its_pool_and_round(cluster):
    (submission,), _ = await cluster.commit_round(1)
    number, pool_id = submission.commit.body.round_number, cluster.pool.pool_id
    key, other_key = cluster.validator_keys[:2]
    url = f"{cluster.urls['coordinator-0']}/v1/rounds/{number}/feeds/{get_public_key(key)}"
    for signature, expected_status in (
        (sign_message(key, pool_id, FeedRequest(number)).signature, 200),
        (sign_message(other_key, pool_id, FeedRequest(number)).signature, 403),
        (sign_message(key, "0" * 64, FeedRequest(number)).signature, 403),
        (sign_message(key, pool_id, FeedRequest(number + 1)).signature, 403),
        ("0" + "z" * 126 + "0", 403),
        ("", 403),
    ):
        headers = {**VERSION_HEADERS, SIGNATURE_HEADER: signature}
        async with cluster.session.get(url, headers=headers) as response:
            assert response.status == expected_status


async def test_draw_gives_scarce_slots_to_some_keys_and_refuses_the_others(cluster):
    await cluster.change_parameters(max_workers=2, min_ticket_bits=6, draw_percent=1)
    opening = await cluster.open_round(commit_window_ms=100_000)
    requests = (cluster.reserve_slot(opening, index) for index in range(4))
    results = await asyncio.gather(*requests, return_exceptions=True)
    assert len({result for result in results if isinstance(result, str)}) == 2
    for index, result in enumerate(results):
        commit = build_submission(cluster.pool.pool_id, opening, index).commit
        if isinstance(result, RefusedError):
            assert result.code == "pool_full"
            assert await get_refusal_code(cluster.client.submit_commit(commit)) == "no_reservation"
        else:
            assert await cluster.reserve_slot(opening, index) == result
            assert (await cluster.client.submit_commit(commit)).body.worker == commit.key


@pytest.mark.parametrize("version", ["2", "5", "7"])
async def test_client_of_another_version_gets_a_final_refusal(cluster, version):
    url = f"{cluster.urls['coordinator-0']}/v1/pool"
    async with cluster.session.get(url, headers={"Hearthline-Protocol": version}) as response:
        refusal = await response.json()
    assert refusal["code"] == "upgrade_required"
    assert "upgrade Hearthline" in refusal["message"]
    for headers in ({}, {"User-Agent": "curl/8"}):
        async with cluster.session.get(url, headers=headers) as response:
            assert (await response.json())["genesis"]["pool_key"] == cluster.pool.genesis.pool_key


async def test_old_client_keeps_retrying_until_the_pool_is_upgraded(tmp_path):
    extract_fixture("history-0.1.0", tmp_path)
    write_config(tmp_path / "pool" / "pool.toml", config := build_local_config())
    with LocalPool(pool := PoolDirectory(tmp_path / "pool")) as processes:
        processes.start_coordinator("coordinator-0")
        async with create_session() as session:
            await Cluster(pool, processes, session, 0).wait_for_health("coordinator-0")
            async with session.post(f"{config.coordinator_urls[0]}/v1/commits") as response:
                assert (await response.json())["code"] == "unavailable"
