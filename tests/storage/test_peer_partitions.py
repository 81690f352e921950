"""Storage nodes and validators that reach the coordinators, but not every storage node."""

import contextlib
from collections import Counter
from types import SimpleNamespace

from msgspec.structs import replace

from devtools.simulation import world
from hearthline.client.coordinator import CoordinatorClient
from hearthline.client.sessions import build_authorization_headers
from hearthline.client.wire import PROTOCOL_HEADER
from hearthline.coordinator.relay_api import has_relay_slot
from hearthline.protocol.arithmetic.tensors import encode_sum
from hearthline.protocol.committees.entries import SumPart
from hearthline.protocol.crypto import compute_digest
from hearthline.protocol.version import PROTOCOL_VERSION
from hearthline.storage.orphans import fetch_stamps_ms
from tests.support.refusals import get_refusal_code
from tests.support.storage_cluster import VALIDATOR, run_cluster, run_proxied_cluster, wait_until


async def test_node_without_a_write_quorum_does_not_hold_the_only_copy_of_a_sum(tmp_path):
    async with run_proxied_cluster(tmp_path) as cluster:
        await cluster.reveal_before_seal(1)
        task = await anext(cluster.answer_tasks())
        data = encode_sum(await cluster.compute_sum(task))
        proxies = [cluster.proxies[name] for name in cluster.names[1:]]
        for proxy in proxies:
            proxy.is_forwarding.clear()
        upload = cluster.put_message("storage-0", "/v1/sums", cluster.sign_sum(task, data), data)
        assert await get_refusal_code(upload) == "unavailable"
        proxies[0].is_forwarding.set()
        await cluster.put_message("storage-0", "/v1/sums", cluster.sign_sum(task, data), data)


def cut_direct_routes(cluster, names):
    """Leave the nodes `names` reachable only through the coordinator."""
    for name in names:
        cluster.proxies[name].exempt_marker = b"Via: 1.1 coordinator"
        cluster.proxies[name].is_forwarding.clear()


@contextlib.asynccontextmanager
async def connect_validator(cluster):
    """Yield a storage client with the validator's credentials."""
    async with (
        CoordinatorClient(cluster.processes.urls, role="validator") as coordinator,
        cluster.create_client(timeout_s=None) as client,
    ):
        await coordinator.get_feed(cluster.round_number, world.get_signing_key(VALIDATOR), 0)
        await client.follow_status(await coordinator.get_status(), coordinator)
        yield client


async def test_validators_of_each_live_site_can_read_an_acknowledged_reveal(tmp_path):
    async with run_proxied_cluster(tmp_path, 4, sites="aaab") as cluster:
        (submission,) = await cluster.open_reveal_window(reveal_window_ms=600_000)
        cut_direct_routes(cluster, ["storage-3"])
        await cluster.put_message("storage-0", "/v1/reveals", submission.reveal, submission.data)
        holders = tuple(cluster.list_holders(submission.blob))
        assert "storage-3" not in holders
        cluster.proxies["storage-3"].is_forwarding.set()
        cut_direct_routes(cluster, cluster.names[:3])
        blob, data = replace(submission.blob, holders=holders), submission.data
        async with connect_validator(cluster) as client:
            assert await client.fetch_blob(blob) == data
            part = SumPart(100, 50, compute_digest(data[100:150]))
            assert await client.fetch_part(blob, part) == data[100:150]
            assert await client.fetch_items(blob, 4, 2, [0, 3]) == data[4:6] + data[10:12]
            await wait_until(lambda: client.health.cut_names == set(cluster.names[:3]))
            for proxy in cluster.proxies.values():
                proxy.is_forwarding.set()
            await wait_until(lambda: not client.health.cut_names)


async def test_round_is_final_although_its_sums_are_on_a_node_that_is_cut_off(tmp_path):
    async with run_proxied_cluster(tmp_path, 3) as cluster:
        await cluster.reveal_before_seal(2)
        cut_direct_routes(cluster, ["storage-0"])
        # Only the validator still reaches that node, past the proxy.
        config = cluster.pool.config
        node = replace(config.storage_nodes[0], url=f"http://{config.storage[0].listen}")
        cluster.client.set_nodes([node])
        header = await cluster.finish_round()
        assert header.accepted_count == 2
        for name in cluster.names[1:]:
            await wait_until(lambda name=name: name in cluster.list_holders(header.model))

        async def is_cut_reported():
            alerts = await cluster.coordinator.send_request("/v1/alerts", list)
            return "Storage cut: storage-0 and storage-" in str(alerts)

        await wait_until(is_cut_reported)


async def test_stamp_crosses_a_cut_only_for_the_same_signed_reveal(tmp_path):
    async with run_proxied_cluster(tmp_path, 3) as cluster:
        (submission,) = await cluster.open_reveal_window()
        config, message = cluster.pool.config, submission.reveal
        cut_direct_routes(cluster, cluster.names)  # so the receiver cannot copy the reveal
        node = replace(config.storage_nodes[0], url=f"http://{config.storage[0].listen}")
        cluster.client.set_nodes([node])  # only the worker reaches it, past the proxy
        upload = cluster.put_message(node.name, "/v1/reveals", message, submission.data)
        assert await get_refusal_code(upload) == "unavailable"
        async with connect_validator(cluster) as client:
            context, names = SimpleNamespace(peers=client), [node.name]
            assert await wait_until(lambda: fetch_stamps_ms(context, message, names))
            other_message = replace(message, body=replace(message.body, salt="0" * 64))
            assert await fetch_stamps_ms(context, other_message, names) == []


async def test_coordinator_relays_only_for_staked_keys_and_tokens(tmp_path):
    async with run_cluster(tmp_path, 1) as cluster:
        url = cluster.processes.urls[0] + "/v1/relays/{}/reachable"
        token = build_authorization_headers(cluster.pool.get_storage_token("storage-0"))
        for name, headers, status in (
            ("storage-0", token, 200),
            ("storage-0", {}, 401),
            ("storage-9", token, 404),
        ):
            headers |= {PROTOCOL_HEADER: str(PROTOCOL_VERSION)}
            async with cluster.session.get(url.format(name), headers=headers) as response:
                assert response.status == status


def test_colluders_that_never_read_leave_relays_for_the_honest_validators():
    """Of 400 validators, 60 collude."""
    counts = Counter()
    for client in map(str, range(400)):
        while has_relay_slot(counts, client):
            counts[client] += 1
        assert counts[client] >= 4
        assert int(client) >= 60 or counts.total() <= 512
