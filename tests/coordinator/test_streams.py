"""The streams of storage nodes and validators, against real coordinators."""

import asyncio
import contextlib
import re

import aiohttp
import msgspec
import pytest
from msgspec.structs import replace
from yarl import URL

from hearthline.client.coordinator import CoordinatorClient
from hearthline.client.wire import CREDENTIAL_HEADER, STREAM_PATH, Call, CallFrame, ReplyFrame
from hearthline.coordinator.log_reader import MAX_LONG_POLLS
from hearthline.coordinator.pool_api import MAX_POLLS_PER_FEED
from hearthline.coordinator.streams import MAX_STREAMS_PER_KEY, MAX_VALIDATOR_CALLS
from hearthline.pool.config import find_free_ports
from hearthline.protocol.committees.messages import FeedRequest
from hearthline.protocol.crypto import get_public_key, sign_message
from hearthline.protocol.entries import HeartbeatEntry, RetireValidator
from tests.support.refusals import get_refusal_code
from tests.support.storage_cluster import wait_until
from tests.support.synthetic_pool import (
    VERSION_HEADERS,
    create_synthetic_pool,
    derive_key,
    start_cluster,
)
from tests.support.tcp_proxy import TcpProxy

NODE = "storage-0"


def list_streams(client):
    return list(client._transport.streams._streams.values())


async def wait_for_streams(client):
    await wait_until(lambda: all(stream.failure is None for stream in list_streams(client)))


def get_active_name(cluster, client):
    urls = client._transport.streams._active.urls
    return next(name for name, url in cluster.urls.items() if url in urls)


@contextlib.asynccontextmanager
async def connect_storage_node(cluster):
    token = cluster.pool.get_storage_token(NODE)
    async with CoordinatorClient(
        cluster.urls.values(), operator_token=token, role="storage"
    ) as client:
        await client.get_pool()
        await wait_for_streams(client)
        yield client


async def count_connections(cluster, names):
    """Return how many connections the internal ports of the coordinators `names` accepted."""
    metric = 'hearthline_accepted_connections_total{port="internal"}'
    return sum([await cluster.read_metric(metric, name) for name in names])


def open_socket(cluster, key, name="coordinator-0"):
    credential = msgspec.json.encode(sign_message(key, cluster.pool.pool_id, FeedRequest(1)))
    headers = {**VERSION_HEADERS, CREDENTIAL_HEADER: credential.decode()}
    return cluster.session.ws_connect(
        cluster.urls[name] + STREAM_PATH, headers=headers, max_msg_size=0
    )


async def test_timeouts_and_a_pause_of_all_coordinators_open_no_connection(cluster):
    async with connect_storage_node(cluster) as client:
        connection_count = await count_connections(cluster, cluster.urls)
        entry_count = await cluster.read_metric("hearthline_log_entries_total")
        cluster.processes.pause_node("coordinator-0")
        calls = [
            asyncio.create_task(client.append_entries([HeartbeatEntry(NODE, 0)]))
            for _ in range(1000)
        ]
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(client.get_status(), 3)
        cluster.processes.resume_node("coordinator-0")
        assert all(outcome.time_ms for (outcome,) in await asyncio.gather(*calls))
        assert await cluster.read_metric("hearthline_log_entries_total") == entry_count + 1000
        assert await count_connections(cluster, cluster.urls) == connection_count


@pytest.mark.parametrize("fault", ["kill_node", "pause_node"])
async def test_calls_move_to_an_idle_stream_and_the_clock_stays_bounded(replicated_cluster, fault):
    cluster = replicated_cluster
    async with connect_storage_node(cluster) as client:
        await client.append_entries([HeartbeatEntry(NODE, 0)])
        others = cluster.urls.keys() - {name := get_active_name(cluster, client)}
        getattr(cluster.processes, fault)(name)
        _, *results = await asyncio.gather(
            client.get_status(),  # unlike a heartbeat, it waits for the failover
            *(client.append_entries([HeartbeatEntry(NODE, 0)]) for _ in range(100)),
        )
        assert client.get_max_pool_time_ms() >= max(outcome.time_ms for (outcome,) in results)
        assert get_active_name(cluster, client) in others
        metric = 'hearthline_accepted_streams_total{role="storage"}'
        assert [await cluster.read_metric(metric, other) for other in others] == [1, 1]
        assert await count_connections(cluster, others) < 50


async def test_feed_resumes_from_its_cursor_when_the_coordinator_pauses(replicated_cluster):
    cluster, key, events = replicated_cluster, replicated_cluster.validator_keys[0], []
    submissions, _ = await cluster.commit_round(3)
    number = submissions[0].commit.body.round_number
    async with CoordinatorClient(cluster.urls.values(), role="validator") as client:
        events += (await client.get_feed(number, key, 0)).events
        await wait_for_streams(client)
        poll = asyncio.create_task(client.get_feed(number, key, len(events)))
        cluster.processes.pause_node(get_active_name(cluster, client))
        await cluster.client.append_entries([item.build_entry() for item in submissions])
        expected = (await cluster.client.get_feed(number, key, 0)).events
        assert len(expected) > len(events)
        events += (await poll).events
        while len(events) < len(expected):
            events += (await client.get_feed(number, key, len(events))).events
    assert events[: len(expected)] == expected


async def test_worker_results_are_held_until_the_round_is_final(cluster):
    submissions, _ = await cluster.commit_round(3)
    number = submissions[0].commit.body.round_number
    keys = [item.key for item in submissions] * 200 + ["0" * 64]
    async with connect_storage_node(cluster) as client:
        publication, _ = await client.wait_for_publication(None)
        request = asyncio.create_task(client.wait_for_worker_results(number, keys))
        await cluster.client.append_entries([item.build_entry() for item in submissions])
        assert not request.done()
        header = await cluster.finish_round()
        *results, last = [msgspec.json.decode(item)["result"] for item in await request]
        assert [result["commit"]["key"] for result in results] == keys[:-1] and last is None
        publication, _ = await client.wait_for_publication(publication.status.version)
        assert publication.header == header
        assert await get_refusal_code(client.wait_for_worker_results(0, keys)) == "not_found"


async def test_stream_needs_a_staked_key_and_each_key_has_few(cluster):
    async with contextlib.AsyncExitStack() as stack:
        for _ in range(MAX_STREAMS_PER_KEY):
            await stack.enter_async_context(open_socket(cluster, cluster.validator_keys[0]))
        for key, status in ((derive_key("unstaked"), 401), (cluster.validator_keys[0], 429)):
            with pytest.raises(aiohttp.WSServerHandshakeError, match=re.escape(f"{status},")):
                await open_socket(cluster, key)


async def send_calls(socket, paths, signature=""):
    """Send a GET of each of `paths`, and return the first reply."""
    calls = [Call(index, path, None, signature) for index, path in enumerate(paths)]
    await socket.send_bytes(msgspec.msgpack.encode(CallFrame(calls, False)))
    while True:
        for reply in msgspec.msgpack.decode(await socket.receive_bytes(), type=ReplyFrame).replies:
            return reply


async def test_key_whose_stake_is_free_gets_no_stream(cluster):
    await cluster.change_parameters(stake_delay_rounds=0, quorum_size=2)
    key = cluster.validator_keys.pop()
    await cluster.client.append_entries([RetireValidator(get_public_key(key))])
    await cluster.run_round(1)
    with pytest.raises(aiohttp.WSServerHandshakeError, match="401,"):
        await open_socket(cluster, key)


async def test_long_polls_end_with_their_stream(cluster):
    key = cluster.validator_keys[0]
    signature = sign_message(key, cluster.pool.pool_id, FeedRequest(1)).signature
    path = f"/v1/rounds/1/feeds/{get_public_key(key)}"
    for _ in range(3):
        async with open_socket(cluster, key) as socket:
            paths = [f"{path}?wait_ms=30000"] * (MAX_POLLS_PER_FEED - 1) + [path]
            assert (await send_calls(socket, paths, signature)).refusal is None
        await cluster.client.get_status()  # the coordinator has then processed the close


async def test_validators_cannot_use_up_the_long_polls_of_others(tmp_path):
    paths = [f"/v1/status?after_version={2**53}&wait_ms=30000"] * (MAX_VALIDATOR_CALLS - 1)
    key_count = MAX_LONG_POLLS // (MAX_STREAMS_PER_KEY * len(paths)) + 2
    async with (
        start_cluster(create_synthetic_pool(tmp_path), key_count) as cluster,
        contextlib.AsyncExitStack() as stack,
    ):
        honest_key, *other_keys = cluster.validator_keys
        for key in other_keys * MAX_STREAMS_PER_KEY:
            socket = await stack.enter_async_context(open_socket(cluster, key))
            await send_calls(socket, [*paths, "/v1/unknown"])
        async with open_socket(cluster, honest_key) as socket:
            reply = await send_calls(socket, [f"/v1/status?after_version={2**53}&wait_ms=100"])
        assert reply.refusal is None


async def test_stream_holds_few_large_replies_at_once(cluster):
    await cluster.change_parameters(payout_address_pattern=f"(?#{'x' * 900_000})")
    replies = []
    async with open_socket(cluster, cluster.validator_keys[0]) as socket:
        calls = [Call(index, "/v1/parameters", None, "") for index in range(MAX_VALIDATOR_CALLS)]
        await socket.send_bytes(msgspec.msgpack.encode(CallFrame(calls, False)))
        while len(replies) < len(calls):
            frame = await socket.receive_bytes()
            assert len(frame) < 6_000_000
            replies += msgspec.msgpack.decode(frame, type=ReplyFrame).replies
    assert {reply.refusal and reply.refusal.code for reply in replies} <= {None, "overloaded"}
    assert replies[0].refusal is None


async def test_validator_stream_grants_nothing_else_and_closes_on_a_malformed_frame(cluster):
    own_key, other_key = cluster.validator_keys[:2]
    signature = sign_message(own_key, cluster.pool.pool_id, FeedRequest(1)).signature
    cases = [
        ("/internal/v1/storage-keys", None, "unauthorized"),
        ("/internal/v1/entries", b"[]", "unauthorized"),
        (f"/v1/rounds/1/feeds/{get_public_key(other_key)}", None, "bad_signature"),
        ("/v1/status?wait_ms=x", None, "malformed"),
        ("/v1/leave-requests", b" " * 5000, "too_large"),
        ("/v1/status", b"{}", "not_found"),
        ("/v1/commits", b"{}", "malformed"),
    ]
    async with open_socket(cluster, own_key) as socket:
        for path, body, expected_code in cases:
            frame = CallFrame([Call(7, path, body, signature)], False)
            await socket.send_bytes(msgspec.msgpack.encode(frame))
            (reply,) = msgspec.msgpack.decode(await socket.receive_bytes(), type=ReplyFrame).replies
            assert (reply.id, reply.refusal.code) == (7, expected_code)
        await socket.send_bytes(b"\xc1")
        assert (await socket.receive()).type is aiohttp.WSMsgType.CLOSE


async def test_round_does_not_wait_for_a_validator_without_a_stream(cluster):
    await cluster.change_parameters(quorum_size=3, grace_ms=3_600_000)
    cluster.validator_keys.pop()
    async with contextlib.AsyncExitStack() as stack:
        for key in cluster.validator_keys:
            client = CoordinatorClient(cluster.urls.values(), role="validator")
            await (await stack.enter_async_context(client)).get_feed(1, key, 0)
            await wait_for_streams(client)
        submissions, _ = await cluster.commit_round(3, commit_window_ms=2000)
        await cluster.client.append_entries([item.build_entry() for item in submissions])
        assert (await asyncio.wait_for(cluster.finish_round(), 120)).accepted_count


async def test_validator_stream_passes_the_configured_http_proxy(cluster, monkeypatch):
    (port,), url = find_free_ports(1), URL(cluster.urls["coordinator-0"])
    monkeypatch.setenv("http_proxy", f"http://127.0.0.1:{port}")
    monkeypatch.setenv("no_proxy", "")
    direct_count = await count_connections(cluster, cluster.urls)
    async with (
        TcpProxy(port, url.port),  # to the public port, which accepts absolute URLs
        CoordinatorClient(str(url), role="validator") as client,
    ):
        await client.get_feed(1, cluster.validator_keys[0], 0)
        await wait_for_streams(client)
        assert (await client.get_status()).round_number == 0
    assert await count_connections(cluster, cluster.urls) == direct_count


async def test_reveal_that_a_failover_repeats_is_logged_once(cluster):
    (submission,), _ = await cluster.commit_round(1)
    entry_count = await cluster.read_metric("hearthline_log_entries_total")
    async with connect_storage_node(cluster) as client:
        results = await asyncio.gather(
            *(client.append_entries([submission.build_entry()]) for _ in range(2000))
        )
    assert len({outcome.receipt.signature for (outcome,) in results}) == 1
    assert await cluster.read_metric("hearthline_log_entries_total") == entry_count + 1


async def test_overlapping_batches_of_reveals_are_answered_in_order_and_logged_once(cluster):
    submissions, _ = await cluster.commit_round(4)
    entries = [item.build_entry() for item in submissions]
    message = replace(entries[3].message, body=replace(entries[3].message.body, salt="1" * 64))
    entries[3] = replace(entries[3], message=message)
    entry_count = await cluster.read_metric("hearthline_log_entries_total")
    index_lists = ([0, 1, 0], [3, 2, 1], [2, 0])
    async with connect_storage_node(cluster) as client:
        calls = [client.append_entries([entries[i] for i in indexes]) for indexes in index_lists]
        for indexes, outcomes in zip(index_lists, await asyncio.gather(*calls), strict=True):
            expected = [None if index == 3 else submissions[index].key for index in indexes]
            assert [item.receipt and item.receipt.body.worker for item in outcomes] == expected
    assert await cluster.read_metric("hearthline_log_entries_total") == entry_count + 3


async def test_calls_wait_for_a_coordinator_that_stops_and_restarts(cluster):
    async with connect_storage_node(cluster) as client:
        cluster.processes.stop_node("coordinator-0")
        calls = asyncio.gather(*(client.get_status() for _ in range(200)))
        cluster.processes.restart_node("coordinator-0")
        await calls
        assert await count_connections(cluster, cluster.urls) <= 2
