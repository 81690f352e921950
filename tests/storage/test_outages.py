"""Timely commits and reveals count through faults of storage nodes, and late ones stay late."""

import asyncio
from unittest.mock import patch

import msgspec
import pytest

from hearthline.client import home_transport
from hearthline.client.models import ModelFollower
from hearthline.protocol.errors import RefusedError
from hearthline.protocol.genesis import BlobRef
from hearthline.protocol.records import ExtensionCause, Phase
from hearthline.worker import delivery
from hearthline.worker.connection import PoolConnection
from hearthline.worker.state import PendingSubmission
from tests.support.homes import open_round, reserve_submission
from tests.support.storage_cluster import (
    read_raw_response,
    run_cluster,
    run_proxied_cluster,
    wait_until,
)

NODE = "storage-0"


async def test_restart_of_all_nodes_after_send_by_delays_the_round(cluster):
    submissions = await cluster.open_reveal_window(2, reveal_window_ms=10_000)
    await cluster.wait_for_deadline(-4000)
    for name in cluster.names:
        cluster.processes.kill_node(name)
    await cluster.wait_for_status(lambda status: len(status.down_storage_nodes) == 3)
    await asyncio.sleep(1.5)
    for name in cluster.names:
        cluster.processes.restart_node(name)
    await cluster.upload_reveals(submissions)
    header = await cluster.finish_round()
    assert header.reveal_count == 2
    assert ExtensionCause.NO_WRITE_QUORUM in {item.cause for item in header.extensions}


async def test_restarted_node_still_detects_that_its_proxy_hangs(proxied_cluster):
    cluster = proxied_cluster
    await cluster.open_reveal_window(reveal_window_ms=6000, drain_timeout_ms=600_000)
    await wait_until((cluster.pool.get_node_directory(NODE) / "reachable-url").exists)
    for proxy in cluster.proxies.values():
        proxy.is_forwarding.clear()
    cluster.processes.restart_node(NODE)
    await wait_until(lambda: "did not answer" in cluster.processes.get_log_path(NODE).read_text())


async def test_concurrent_repetitions_of_a_commit_are_copied_once(cluster):
    home = await cluster.create_home(NODE)
    await open_round(cluster, home)
    messages, _ = await reserve_submission(cluster, home)
    body = msgspec.json.encode(messages.commit_request)
    await asyncio.gather(
        *(
            cluster.client.send_request(NODE, "POST", "/v1/commits", dict, data=body)
            for _ in range(50)
        )
    )
    async with cluster.session.get(f"{cluster.client.urls['storage-1']}/metrics") as response:
        lines = (await response.text()).splitlines()
    counts = [
        float(line.split()[-1])
        for line in lines
        if "replicas" in line and "_sum" not in line and "_created" not in line
    ]
    assert 1 <= max(counts) < 10


async def test_round_waits_for_nodes_whose_proxies_hang_while_heartbeats_continue(proxied_cluster):
    cluster = proxied_cluster
    submissions = await cluster.open_reveal_window(reveal_window_ms=6000)
    deadline_ms = (await cluster.wait_for_deadline(-4000)).reveal_deadline_ms
    for proxy in cluster.proxies.values():
        proxy.is_forwarding.clear()
    status = await cluster.wait_for_status(lambda status: status.now_ms > deadline_ms + 3000)
    assert (status.phase, status.down_storage_nodes) == (Phase.REVEAL, ())
    for proxy in cluster.proxies.values():
        proxy.is_forwarding.set()
    await cluster.upload_reveals(submissions)
    assert (await cluster.finish_round()).reveal_count == 1


async def test_commit_survives_two_silent_homes_of_five(tmp_path):
    async with run_cluster(tmp_path, storage_count=5) as cluster:
        home = await cluster.create_home()
        await open_round(cluster, home, storage_timeout_ms=600_000)
        messages, _ = await reserve_submission(cluster, home)
        for node in home.list_nodes()[:2]:
            cluster.processes.pause_node(node.name)
        send_by_ms = home.latest_status.commit_deadline_ms - 5000
        with (
            patch.object(home_transport, "NODE_TIMEOUT_S", 600),
            patch.object(home, "get_pool_time_ms", return_value=send_by_ms),
        ):
            receipt = await asyncio.wait_for(home.submit_commit(messages.commit_request), 60)
        assert receipt.body.commitment == messages.commit.body.commitment


async def test_commits_do_not_wait_for_an_unreachable_node_that_sends_heartbeats(proxied_cluster):
    cluster = proxied_cluster
    home = await cluster.create_home(NODE)
    # Each commit is that of the last open slot, and would close the window.
    await open_round(cluster, home, storage_timeout_ms=600_000, early_close_ms=0)
    cluster.proxies["storage-2"].is_forwarding.clear()
    for index in range(12):
        messages, _ = await reserve_submission(cluster, home)
        receipt = await asyncio.wait_for(home.submit_commit(messages.commit_request), 60)
        assert receipt.body.update_index == index


async def test_stamp_outlasts_failed_copies(tmp_path):
    async with run_cluster(tmp_path) as cluster:
        (submission,) = await cluster.open_reveal_window()
        for name in cluster.names[1:]:
            cluster.processes.kill_node(name)
        with pytest.raises(RefusedError, match="unavailable"):
            await cluster.put_message(NODE, "/v1/reveals", submission.reveal, submission.data)
        cluster.processes.restart_node("storage-1")
        await cluster.wait_for_status(lambda status: status.reveal_count == 1)
        assert cluster.list_holders(submission.blob) == {NODE, "storage-1"}


async def test_sender_is_told_of_a_reveal_that_died_with_its_node_after_send_by(proxied_cluster):
    cluster = proxied_cluster
    (submission,) = await cluster.open_reveal_window(
        reveal_window_ms=4000, storage_timeout_ms=20_000, failover_ms=20_000, drain_timeout_ms=5000
    )
    reader, writer = await cluster.send_prefix(submission, len(submission.data) - 1)
    cluster.processes.pause_node(NODE)
    await cluster.wait_for_deadline(-1500)
    writer.write(submission.data[-1:])
    await cluster.wait_for_deadline(1)
    cluster.processes.kill_node(NODE)
    assert await reader.read() == b""
    writer.close()
    with pytest.raises(RefusedError, match="reveal_late"):
        await cluster.upload_reveals([submission])


async def test_timely_reveals_in_the_accept_queue_of_a_paused_node_count(tmp_path):
    async with run_cluster(tmp_path, 1, value_count=10_000) as cluster:
        (submission,) = await cluster.open_reveal_window(
            reveal_window_ms=8000, storage_timeout_ms=600_000
        )
        cluster.processes.pause_node(NODE)
        idle = await asyncio.gather(*(cluster.connect_to_node(NODE) for _ in range(600)))
        data = submission.data
        reader, writer = await cluster.open_upload(
            NODE, "/v1/reveals", submission.reveal, len(data)
        )
        writer.write(data)
        await cluster.wait_for_deadline(500)
        cluster.processes.resume_node(NODE)
        response = await read_raw_response(reader)
        for _, connection in [*idle, (reader, writer)]:
            connection.close()
        assert "signature" in response


async def test_stamp_of_a_resumed_upload_covers_the_bytes_of_all_its_requests(single_node_cluster):
    """The final byte arrives in time, pipelined behind another request; an earlier one is late."""
    cluster = single_node_cluster
    (submission,) = await cluster.open_reveal_window(
        reveal_window_ms=5000, storage_timeout_ms=600_000
    )
    data, path = submission.data, f"/v1/reveals?offset={len(submission.data) - 1}"
    _, first_writer = await cluster.send_prefix(submission, len(data) - 2)
    _, writer = await cluster.connect_to_node(NODE)
    cluster.processes.pause_node(NODE)
    poll = b"GET /healthz HTTP/1.1\r\nHost: test\r\n\r\n"
    writer.write(poll + cluster.encode_upload_head(path, submission.reveal, 1) + data[-1:])
    await cluster.wait_for_deadline(500)
    first_writer.write(data[-2:-1])
    cluster.processes.resume_node(NODE)
    status = await cluster.wait_for_status(lambda status: status.phase is not Phase.REVEAL)
    assert status.reveal_count == 0
    header = await cluster.coordinator.get_header(cluster.round_number, wait=True)
    first_writer.close()
    writer.close()
    assert header.reveal_count == 0


async def test_lost_reveal_can_be_restored_in_its_open_round(tmp_path):
    async with run_cluster(tmp_path, storage_count=7) as cluster:
        (submission,) = await cluster.reveal_before_seal(1)
        blob, holders = submission.blob, cluster.list_holders(submission.blob)
        for path in (path for name in holders for path in cluster.find_files(name, blob)):
            path.unlink()
        name, route = min(set(cluster.names) - holders), f"/v1/blobs/{blob.digest}"
        route += f"?round_number={cluster.round_number}&worker="
        with pytest.raises(RefusedError, match="not_found"):
            await cluster.put_message(name, route + "0" * 64, None, submission.data)
        await cluster.put_message(name, route + submission.reveal.key, None, submission.data)
        assert (await cluster.finish_round()).accepted_count == 1


async def test_worker_restores_its_lost_update_once_the_round_is_overdue(cluster, monkeypatch):
    monkeypatch.setattr(delivery, "OVERDUE_POLL_INTERVAL_S", 0.2, raising=False)
    home = await cluster.create_home()
    await open_round(
        cluster,
        home,
        commit_window_ms=8000,
        reveal_window_ms=8000,
        task_timeout_ms=100,
        evaluation_time_ms=1,
    )
    messages, data = await reserve_submission(cluster, home)
    connection = PoolConnection(await cluster.coordinator.get_pool(), cluster.coordinator, home)
    pending = PendingSubmission(pool_id=cluster.pool.pool_id, messages=messages, data=data)
    sender = delivery.SubmissionSender(connection, ModelFollower(home, cluster.spec), pending)
    task = asyncio.create_task(sender.run_until_final())
    await cluster.wait_for_status(lambda status: status.reveal_count)
    blob = BlobRef(messages.reveal.body.digest, len(data))
    for path in (path for name in cluster.names for path in cluster.find_files(name, blob)):
        path.unlink()
    await wait_until(lambda: len(cluster.list_holders(blob)) >= 2)
    task.cancel()


async def test_copy_for_a_crashed_node_stays_in_its_site(tmp_path):
    async with run_proxied_cluster(tmp_path, 6, sites="aabbcc") as cluster:
        placement = cluster.client.placement
        for crashed_name in ("storage-2", "storage-4"):
            (submission,) = await cluster.open_reveal_window(storage_timeout_ms=600_000)
            cluster.processes.kill_node(crashed_name)
            name = min(placement.copysets[crashed_name])
            await cluster.put_message(name, "/v1/reveals", submission.reveal, submission.data)
            holders = cluster.list_holders(submission.blob)
            assert {placement.sites[holder] for holder in holders} == set("abc")
            cluster.processes.restart_node(crashed_name)
            await cluster.wait_until_healthy(crashed_name)
