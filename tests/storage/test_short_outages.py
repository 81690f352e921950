"""A short outage over a deadline loses no message, and a busy node moves no deadline."""

import asyncio

import msgspec
import pytest

from hearthline.client.reveal_sender import UploadState
from hearthline.protocol.errors import RefusedError
from hearthline.protocol.records import Phase
from tests.support.homes import open_round, reserve_submission
from tests.support.storage_cluster import (
    read_raw_response,
    run_cluster,
    run_proxied_cluster,
    wait_until,
)

NODE = "storage-0"


async def test_flood_at_the_deadline_does_not_reopen_the_window(single_node_cluster):
    cluster = single_node_cluster
    flood = [await cluster.connect_to_node(NODE) for _ in range(800)]
    timely, late = await cluster.open_reveal_window(2, reveal_window_ms=6000)
    timely_reader, timely_writer = await cluster.send_prefix(timely, len(timely.data) - 1)
    late_reader, late_writer = await cluster.send_prefix(late, len(late.data) - 1)
    await cluster.wait_for_deadline(-2000)
    for _, writer in flood:
        writer.write(b"GET /metrics HTTP/1.1\r\nHost: test\r\n\r\n" * 6)
    await cluster.wait_for_deadline(-1000)
    timely_writer.write(timely.data[-1:])
    await cluster.wait_for_deadline(1)
    late_writer.write(late.data[-1:])
    status = await cluster.wait_for_status(lambda status: status.phase is not Phase.REVEAL)
    responses = [await read_raw_response(reader) for reader in (timely_reader, late_reader)]
    for writer in (timely_writer, late_writer, *(writer for _, writer in flood)):
        writer.close()
    assert (status.extension_ms, status.reveal_count) == (0, 1)
    assert ["signature" in response for response in responses] == [True, False]


async def test_reveal_counts_after_a_pause_of_two_seconds_over_the_deadline(tmp_path):
    """The update exceeds the socket buffers, so its last byte cannot arrive during the pause."""
    async with run_cluster(tmp_path, storage_count=1, value_count=5_000_000) as cluster:
        submissions = await cluster.open_reveal_window(reveal_window_ms=8000)
        await cluster.wait_for_deadline(-1000)
        cluster.processes.pause_node(NODE)
        upload = asyncio.create_task(cluster.upload_reveals(submissions))
        await asyncio.sleep(2)
        cluster.processes.resume_node(NODE)
        (receipt,) = await upload
        assert receipt.body.worker == submissions[0].reveal.key


async def test_commit_counts_by_its_arrival_during_a_short_log_gap(cluster):
    home = await cluster.create_home(NODE)
    await open_round(cluster, home, commit_window_ms=20_000, failover_ms=10_000)
    (timely, _), (late, _) = [await reserve_submission(cluster, home) for _ in range(2)]

    def post_commit(messages):
        body = msgspec.json.encode(messages.commit_request)
        request = cluster.client.send_request(NODE, "POST", "/v1/commits", dict, data=body)
        return asyncio.create_task(request)

    await cluster.wait_for_status(lambda status: status.now_ms > status.commit_deadline_ms - 2000)
    cluster.processes.pause_node("coordinator-0")
    timely_request = post_commit(timely)
    await asyncio.sleep(2.1)
    late_request = post_commit(late)
    await asyncio.sleep(0.4)
    cluster.processes.resume_node("coordinator-0")
    with pytest.raises(RefusedError, match=r"unavailable|commit_late"):
        await late_request
    assert "signature" in await timely_request
    status = await cluster.wait_for_status(lambda status: status.phase is Phase.REVEAL)
    assert (status.commit_count, status.extension_ms) == (1, 0)


async def test_node_tells_an_upload_the_time_until_the_deadline(single_node_cluster):
    cluster = single_node_cluster
    (submission,) = await cluster.open_reveal_window(reveal_window_ms=600_000)
    await cluster.upload_reveals([submission])
    path = f"/v1/reveals/{cluster.round_number}/{submission.reveal.key}"
    state = await cluster.client.send_request(NODE, "GET", path, UploadState)
    assert 300_000 < state.remaining_ms <= 600_000


@pytest.mark.parametrize("uses_tls", [False, True])
async def test_burst_loses_no_reveal_that_arrived_or_was_sent_in_time(tmp_path, uses_tls):
    async with run_cluster(tmp_path, value_count=10_000, uses_tls=uses_tls) as cluster:
        connections = [await cluster.connect_to_node(NODE) for _ in range(400)]
        submissions = await cluster.open_reveal_window(
            500, commit_window_ms=4000, reveal_window_ms=10_000
        )
        requests = [
            cluster.encode_upload_head("/v1/reveals", item.reveal, len(item.data)) + item.data
            for item in submissions[100:]
        ]
        await cluster.wait_for_deadline(-5000)
        uploads = asyncio.create_task(cluster.upload_reveals(submissions[:100]))
        await cluster.wait_for_deadline(-1000)
        timely_count = 0
        for count, (request, (_, writer)) in enumerate(zip(requests, connections, strict=True), 1):
            writer.write(request)  # on loopback, the node's kernel then has all of it
            if count % 50 == 0:
                status = await cluster.coordinator.get_status()
                if status.now_ms + 200 < status.reveal_deadline_ms:  # a stamp is an upper bound
                    timely_count = count
        responses = [await read_raw_response(reader) for reader, _ in connections]
        for _, writer in connections:
            writer.close()
        assert len(await uploads) == 100
        assert timely_count
        assert [item for item in responses[:timely_count] if "signature" not in item] == []


async def test_busy_node_does_not_refuse_a_timely_reveal_after_the_deadline(tmp_path):
    async with run_proxied_cluster(tmp_path, value_count=10_000) as cluster:
        first, second = await cluster.open_reveal_window(
            2, reveal_window_ms=8000, storage_timeout_ms=600_000
        )
        reader, writer = await cluster.connect_to_node(NODE)
        for name in cluster.names[1:]:
            cluster.proxies[name].is_forwarding.clear()  # so `first` waits for its copies
        await cluster.wait_for_deadline(-2500)
        _, first_writer = await cluster.send_prefix(first, len(first.data))
        await wait_until(lambda: cluster.list_holders(first.blob))
        cluster.processes.pause_node(NODE)
        path = "/v1/reveals"
        writer.write(
            cluster.encode_upload_head(path, second.reveal, len(second.data)) + second.data
        )
        await cluster.wait_for_deadline(1)
        cluster.processes.resume_node(NODE)
        response = asyncio.create_task(read_raw_response(reader))
        await wait_until(lambda: response.done() or cluster.list_holders(second.blob))
        for proxy in cluster.proxies.values():
            proxy.is_forwarding.set()
        assert "signature" in await response
        first_writer.close()
        writer.close()


@pytest.mark.parametrize("paused_name", [NODE, "coordinator-0"])
async def test_pause_that_begins_after_the_deadline_keeps_a_reveal_late(tmp_path, paused_name):
    """Held copies keep the node from confirming the deadline before the pause."""
    async with run_proxied_cluster(tmp_path, storage_count=2, value_count=10_000) as cluster:
        timely, late = await cluster.open_reveal_window(2, reveal_window_ms=6000)
        proxy = cluster.proxies["storage-1"]
        proxy.exempt_marker = b"GET /v1/reveals/0/"  # the node's probe of its own URL
        proxy.is_forwarding.clear()
        _, writer = await cluster.send_prefix(timely, len(timely.data))
        await cluster.wait_for_deadline(1000)
        _, late_writer = await cluster.send_prefix(late, len(late.data))
        assert (await cluster.coordinator.get_status()).reveal_count == 0
        cluster.processes.pause_node(paused_name)
        await asyncio.sleep(8)
        cluster.processes.resume_node(paused_name)
        proxy.is_forwarding.set()
        status = await cluster.wait_for_status(lambda status: status.phase is not Phase.REVEAL)
        writer.close()
        late_writer.close()
        assert (status.extension_ms, status.reveal_count) == (0, 1)
        assert await cluster.upload_reveals([timely])


async def test_late_retry_does_not_replace_a_timely_reveal_that_is_unread(tmp_path):
    async with run_cluster(tmp_path, storage_count=1, value_count=10_000) as cluster:
        _, retry_writer = await cluster.connect_to_node(NODE)
        (submission,) = await cluster.open_reveal_window(
            reveal_window_ms=8000, storage_timeout_ms=600_000
        )
        data = submission.data
        request = cluster.encode_upload_head("/v1/reveals", submission.reveal, len(data)) + data
        await cluster.wait_for_deadline(-2000)
        cluster.processes.pause_node(NODE)
        reader, writer = await cluster.connect_to_node(NODE)  # not accepted yet, so it is read last
        writer.write(request)
        await cluster.wait_for_deadline(100)
        retry_writer.write(request)
        cluster.processes.resume_node(NODE)
        response = await read_raw_response(reader)
        status = await cluster.wait_for_status(lambda status: status.phase is not Phase.REVEAL)
        writer.close()
        retry_writer.close()
        assert "signature" in response
        assert status.extension_ms == 0


@pytest.mark.parametrize("late_bytes", ["none", "duplicate", "missing", "all"])
async def test_resumed_reveal_is_timely_although_its_prefix_is_read_late(tmp_path, late_bytes):
    async with run_cluster(tmp_path, storage_count=1, value_count=10_000) as cluster:
        reader, writer = await cluster.connect_to_node(NODE)
        (submission,) = await cluster.open_reveal_window(
            reveal_window_ms=8000, storage_timeout_ms=600_000, failover_ms=60_000
        )
        _, prefix_writer = await cluster.send_prefix(submission, 5000)
        path, rest = "/v1/reveals?offset=5000", submission.data[5000:]
        await cluster.wait_for_deadline(-2000)
        cluster.processes.pause_node(NODE)
        prefix_writer.write(rest[:1000])
        body = rest[:1000] + bytes(1000) + rest[2000:] if late_bytes == "missing" else rest
        writer.write(cluster.encode_upload_head(path, submission.reveal, len(rest)) + body)
        await cluster.wait_for_deadline(100)
        if late_bytes != "none":
            prefix_writer.write(rest[1000 : None if late_bytes == "all" else 2000])
        await cluster.wait_for_deadline(300)
        cluster.processes.resume_node(NODE)
        response = await read_raw_response(reader)
        writer.close()
        prefix_writer.close()
        assert ("signature" in response) is (late_bytes != "missing")


async def test_split_resumption_is_timely_although_its_old_connection_completes_late(tmp_path):
    async with run_cluster(tmp_path, storage_count=1, value_count=10_000) as cluster:
        connections = [await cluster.connect_to_node(NODE) for _ in range(2)]
        (submission,) = await cluster.open_reveal_window(
            reveal_window_ms=8000, storage_timeout_ms=600_000, failover_ms=60_000
        )
        _, prefix_writer = await cluster.send_prefix(submission, 5000)
        data = submission.data
        await cluster.wait_for_deadline(-4000)
        cluster.processes.pause_node(NODE)
        for (_, writer), start, end in zip(connections, (5000, 9000), (9000, None), strict=True):
            path = f"/v1/reveals?offset={start}"
            head = cluster.encode_upload_head(path, submission.reveal, len(data) - start)
            writer.write(head + data[start:end])
        await cluster.wait_for_deadline(100)
        prefix_writer.write(data[5000:])
        cluster.processes.resume_node(NODE)
        response = await read_raw_response(connections[1][0])
        for writer in (prefix_writer, *(writer for _, writer in connections)):
            writer.close()
        assert "signature" in response


async def test_unread_reveal_is_dated_by_the_last_byte_of_its_connection(tmp_path):
    async with run_cluster(tmp_path, storage_count=1, value_count=10_000, uses_tls=True) as cluster:
        connections = [await cluster.connect_to_node(NODE) for _ in range(2)]
        (reader, open_writer), (_, late_writer) = connections
        submissions = await cluster.open_reveal_window(
            2, reveal_window_ms=8000, storage_timeout_ms=600_000
        )
        timely, late = (
            cluster.encode_upload_head("/v1/reveals", item.reveal, len(item.data)) + item.data
            for item in submissions
        )
        await cluster.wait_for_deadline(-4000)
        cluster.processes.pause_node(NODE)
        open_writer.write(timely)
        late_writer.write(late[:-1])
        await cluster.wait_for_deadline(100)
        late_writer.write(late[-1:])
        late_writer.close()
        await cluster.wait_for_deadline(300)
        cluster.processes.resume_node(NODE)
        assert "signature" in await read_raw_response(reader)
        open_writer.close()
        status = await cluster.wait_for_status(lambda status: status.phase is not Phase.REVEAL)
        assert status.reveal_count == 1
