"""A reveal counts exactly if its last byte arrives by the deadline, whatever else happens."""

import asyncio
import contextlib

import aiohttp
import pytest

from hearthline.protocol.errors import RefusedError
from hearthline.protocol.records import Phase
from tests.support.storage_cluster import read_raw_response, run_cluster

NODE = "storage-0"


async def list_revealed_keys(cluster):
    await cluster.finish_round()
    updates = (await cluster.coordinator.get_record(cluster.round_number)).body.updates
    return [update.commit.key for update in updates if update.reveal]


@pytest.mark.parametrize("uses_tls", [False, True])
async def test_flood_neither_admits_a_late_body_nor_delays_a_timely_one(tmp_path, uses_tls):
    async with run_cluster(tmp_path, storage_count=1, uses_tls=uses_tls) as cluster:
        timely, only_head, almost_whole, *others = await cluster.open_reveal_window(
            70, reveal_window_ms=5000, drain_timeout_ms=600_000, storage_timeout_ms=600_000
        )

        async def send_mismatched_bodies(submission):
            while True:
                with contextlib.suppress(RefusedError, aiohttp.ClientError):
                    await cluster.put_message(NODE, "/v1/reveals", submission.reveal, timely.data)

        stalled = await asyncio.gather(*(cluster.send_prefix(item, 50_000) for item in others[8:]))
        late_sizes = [(only_head, 0), (almost_whole, len(almost_whole.data) - 1)]
        late = [await cluster.send_prefix(item, size) for item, size in late_sizes]
        flood = [asyncio.create_task(send_mismatched_bodies(item)) for item in others[:8]]
        timely_reader, timely_writer = await cluster.send_prefix(timely, len(timely.data) - 1000)
        await cluster.wait_for_deadline(-700)
        timely_writer.write(timely.data[-1000:])
        await cluster.wait_for_deadline(1)
        for (submission, size), (_, writer) in zip(late_sizes, late, strict=True):
            writer.write(submission.data[size:])
        assert await list_revealed_keys(cluster) == [timely.reveal.key]
        assert "signature" in await read_raw_response(timely_reader)
        timely_writer.close()
        for task in flood:
            task.cancel()
        for reader, writer in late + stalled:
            assert "code" in await read_raw_response(reader)
            writer.transport.abort()


@pytest.mark.parametrize(
    ("fault", "drain_timeout_ms"), [("kill_node", 600_000), ("pause_node", 10_000)]
)
async def test_minority_fault_moves_no_deadline_and_only_a_pause_awaits_the_drain_timeout(
    tmp_path, fault, drain_timeout_ms
):
    async with run_cluster(tmp_path, storage_count=5, uses_tls=fault == "pause_node") as cluster:
        timely, late = await cluster.open_reveal_window(
            2, reveal_window_ms=3000, drain_timeout_ms=drain_timeout_ms
        )
        await cluster.upload_reveals([timely])
        await cluster.wait_for_deadline(-500)
        *live_names, first_name, second_name = cluster.names
        for name in (first_name, second_name):
            getattr(cluster.processes, fault)(name)
        await cluster.wait_for_deadline(1)
        cluster.client = cluster.create_client(*live_names)
        with pytest.raises(RefusedError, match="reveal_late"):
            await cluster.upload_reveals([late])
        assert await list_revealed_keys(cluster) == [timely.reveal.key]
        assert (await cluster.coordinator.get_header(cluster.round_number)).extension_ms == 0
        assert not cluster.list_holders(late.blob)


@pytest.mark.parametrize("recovery", [None, "resume_node", "restart_node"])
async def test_reveal_at_the_send_by_time_survives_the_failure_of_its_node(cluster, recovery):
    (submission,) = await cluster.open_reveal_window(reveal_window_ms=6000)
    name = cluster.rank_nodes(submission.blob)[0]
    await cluster.wait_for_status(lambda status: status.now_ms >= status.send_by_ms)
    cluster.processes.pause_node(name)
    upload = asyncio.ensure_future(cluster.upload_reveals([submission]))
    await cluster.wait_for_deadline(100)
    if recovery:
        getattr(cluster.processes, recovery)(name)
    await upload
    header = await cluster.finish_round()
    assert (header.accepted_count, header.extension_ms) == (1, 0)


async def test_copies_wait_while_a_reveal_arrives_shortly_before_the_deadline(single_node_cluster):
    cluster = single_node_cluster
    (submission,) = await cluster.open_reveal_window(
        reveal_window_ms=4000, storage_bytes_per_s=1000
    )
    peer, path = (
        await cluster.create_operator_client(),
        f"/internal/v1/replicas/{submission.blob.digest}",
    )
    _, writer = await cluster.send_prefix(submission, 1000)
    await cluster.wait_for_deadline(-1500)
    await peer.send_request(NODE, "PUT", path, type(None), data=submission.data)
    status = await cluster.coordinator.get_status()
    assert status.now_ms > status.reveal_deadline_ms - 500  # the node's clock is an upper bound
    writer.close()


async def test_paused_node_does_not_backdate_what_it_reads_afterwards(single_node_cluster):
    cluster = single_node_cluster
    (late,) = await cluster.open_reveal_window(reveal_window_ms=2000, storage_timeout_ms=600_000)
    reader, writer = await cluster.send_prefix(late, len(late.data) - 1)
    cluster.processes.pause_node(NODE)
    await cluster.wait_for_deadline(1)
    writer.write(late.data[-1:])
    cluster.processes.resume_node(NODE)
    assert "code" in await read_raw_response(reader)
    await cluster.wait_for_status(lambda status: status.phase is Phase.FINAL)
    assert await list_revealed_keys(cluster) == []
    writer.close()


@pytest.mark.parametrize("uses_tls", [False, True])
async def test_bytes_that_a_paused_node_received_in_time_are_timely(tmp_path, uses_tls):
    async with run_cluster(tmp_path, 1, value_count=10_000, uses_tls=uses_tls) as cluster:
        started, unseen, _ = await cluster.open_reveal_window(
            3, reveal_window_ms=3000, storage_timeout_ms=600_000
        )
        connections = [
            await cluster.send_prefix(started, 1000),
            await cluster.connect_to_node(NODE),
        ]
        head = cluster.encode_upload_head("/v1/reveals", unseen.reveal, len(unseen.data))
        cluster.processes.pause_node(NODE)
        connections[0][1].write(started.data[1000:])
        connections[1][1].write(head + unseen.data)
        await cluster.wait_for_deadline(500)
        cluster.processes.resume_node(NODE)
        for reader, writer in connections:
            assert "signature" in await read_raw_response(reader)
            writer.close()


async def test_reveal_is_stamped_without_the_log_and_uploaded_once(proxied_cluster):
    cluster = proxied_cluster
    timely, late = await cluster.open_reveal_window(2, reveal_window_ms=5000, replica_count=1)
    status = await cluster.wait_for_deadline(-2000)
    cluster.processes.pause_node("coordinator-0")
    timely_upload = asyncio.ensure_future(cluster.upload_reveals([timely]))
    await asyncio.sleep((status.reveal_deadline_ms - status.now_ms) / 1000 + 2)
    received_size = sum(proxy.received_size for proxy in cluster.proxies.values())
    assert len(timely.data) < received_size < 1.1 * len(timely.data)
    reader, writer = await cluster.send_prefix(late, len(late.data))
    cluster.processes.resume_node("coordinator-0")
    await timely_upload
    assert (await read_raw_response(reader))["code"] == "reveal_late"
    assert (await cluster.finish_round()).extensions == ()
    updates = (await cluster.coordinator.get_record(cluster.round_number)).body.updates
    (update,) = [item for item in updates if item.reveal]
    assert update.commit.key == timely.reveal.key
    assert update.arrival_ms <= status.reveal_deadline_ms
    writer.close()


async def test_seal_waits_for_timely_reveals_whose_copies_are_late(proxied_cluster):
    cluster = proxied_cluster
    submissions = await cluster.open_reveal_window(3, reveal_window_ms=3000)
    for name in cluster.names[1:]:
        cluster.proxies[name].exempt_marker = b"GET /v1/reveals/0/"  # its probe of its own URL
        cluster.proxies[name].is_forwarding.clear()
    upload = asyncio.ensure_future(cluster.upload_reveals(submissions, cluster.create_client(NODE)))
    assert (await cluster.wait_for_deadline(1000)).phase is Phase.REVEAL
    for name in cluster.names[1:]:
        cluster.proxies[name].is_forwarding.set()
    await upload
    assert len(await list_revealed_keys(cluster)) == 3


async def test_stamped_reveal_counts_although_its_node_is_down_at_the_deadline(proxied_cluster):
    cluster = proxied_cluster
    (submission,) = await cluster.open_reveal_window(reveal_window_ms=5000, failover_ms=10_000)
    for name in cluster.names[1:]:
        cluster.proxies[name].is_forwarding.clear()  # without copies, the reveal is not logged
    reader, writer = await cluster.send_prefix(submission, len(submission.data))
    await cluster.wait_for_deadline(-1500)
    cluster.processes.pause_node(NODE)
    await cluster.wait_for_status(lambda status: NODE in status.down_storage_nodes)
    for name in cluster.names[1:]:
        cluster.proxies[name].is_forwarding.set()
    cluster.processes.resume_node(NODE)
    assert "signature" in await read_raw_response(reader)
    assert await list_revealed_keys(cluster) == [submission.reveal.key]
    writer.close()


async def test_seal_does_not_wait_for_a_node_that_refuses_connections(cluster):
    await cluster.open_reveal_window(
        reveal_window_ms=3000, failover_ms=600_000, drain_timeout_ms=600_000
    )
    cluster.processes.kill_node(NODE)
    await cluster.wait_for_status(lambda status: status.phase is not Phase.REVEAL)
