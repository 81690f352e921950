import asyncio
import io
import resource
import shutil

import pytest

from hearthline.pool.config import build_local_config
from hearthline.protocol import entries
from hearthline.protocol.errors import RefusedError
from hearthline.storage.store import BlobKind
from tests.support.operations import destroy_log_archive
from tests.support.storage_cluster import PARAMETERS, read_raw_response, run_cluster, wait_until


@pytest.mark.parametrize("fault", ["kill_node", "pause_node"])
async def test_reveals_and_reads_pass_a_failed_node(sized_cluster, fault):
    cluster = sized_cluster
    submissions = await cluster.open_reveal_window(24)
    await cluster.upload_reveals(submissions[:12])
    getattr(cluster.processes, fault)("storage-0")
    await cluster.upload_reveals(submissions[12:])
    live_names = {"storage-1", "storage-2"}
    assert all(cluster.list_holders(item.blob) == live_names for item in submissions[12:])
    reads = [cluster.create_client().fetch_blob(item.blob) for item in submissions]
    assert await asyncio.gather(*reads) == [item.data for item in submissions]


async def test_round_survives_the_loss_of_any_two_disks_right_after_its_receipts(tmp_path):
    async with run_cluster(tmp_path, storage_count=5) as cluster:
        # With two nodes dead, a third that is descheduled for `storage_timeout_ms` is an outage.
        submissions = await cluster.reveal_before_seal(
            30, window_ms=5000, storage_timeout_ms=20_000
        )
        assert min(len(cluster.list_holders(item.blob)) for item in submissions) >= 3
        for name in sorted(cluster.list_holders(submissions[0].blob))[:2]:
            cluster.processes.kill_node(name)
            shutil.rmtree(cluster.pool.get_node_directory(name))
        header = await cluster.finish_round()
        assert (header.accepted_count, header.extension_ms) == (30, 0)
        for submission in submissions:
            assert await cluster.client.fetch_blob(submission.blob) == submission.data
        for blob in (header.model, header.velocity):
            holders = cluster.list_holders(blob, "candidate-*")
            assert len(holders | cluster.list_holders(blob, "permanent-0")) == 3


async def test_receipt_needs_three_copies_with_four_hosts(tmp_path):
    async with run_cluster(tmp_path, storage_count=4) as cluster:
        (submission,) = await cluster.open_reveal_window()
        for name in cluster.names[2:]:
            cluster.processes.kill_node(name)
        with pytest.raises(RefusedError, match="unavailable"):
            await cluster.put_message(
                "storage-0", "/v1/reveals", submission.reveal, submission.data
            )


async def test_reveal_passes_two_unresponsive_nodes_in_a_row(tmp_path):
    async with run_cluster(tmp_path, storage_count=5) as cluster:
        (submission,) = await cluster.open_reveal_window(storage_timeout_ms=600_000)
        names = cluster.rank_nodes(submission.blob)
        for name in names[:2]:
            cluster.processes.pause_node(name)
        await cluster.upload_reveals([submission])
        assert cluster.list_holders(submission.blob) == set(names[2:])


async def test_reveal_at_the_deadline_survives_a_paused_coordinator(tmp_path):
    async with run_cluster(tmp_path, config=build_local_config(3, 3, PARAMETERS)) as cluster:
        submissions = await cluster.open_reveal_window(12, reveal_window_ms=3000)
        await cluster.wait_for_deadline(-1000)
        health = await cluster.coordinator.send_request("/healthz", dict)
        cluster.processes.pause_node(health["writer"])
        await cluster.upload_reveals(submissions)
        assert (await cluster.finish_round()).reveal_count == 12


async def test_no_receipt_without_a_write_quorum(sized_cluster):
    cluster = sized_cluster
    (submission,) = await cluster.open_reveal_window()
    for name in cluster.names[1:]:
        cluster.processes.kill_node(name)
    with pytest.raises(RefusedError, match=r"unavailable.*2 copies"):
        await cluster.put_message("storage-0", "/v1/reveals", submission.reveal, submission.data)
    upload = asyncio.ensure_future(cluster.upload_reveals([submission]))
    status = await cluster.wait_for_status(lambda status: len(status.down_storage_nodes) >= 2)
    assert status.reveal_count == 0
    cluster.processes.restart_node("storage-2")
    await upload
    assert cluster.list_holders(submission.blob) == {"storage-0", "storage-2"}


@pytest.fixture(params=[10_000, 100_000], ids=["batched", "large"])
async def sized_cluster(tmp_path, request):
    async with run_cluster(tmp_path, value_count=request.param) as cluster:
        yield cluster


async def test_acknowledged_reveals_survive_the_crash_of_all_nodes(sized_cluster):
    cluster = sized_cluster
    submissions = await cluster.open_reveal_window(60)
    uploads = [asyncio.ensure_future(cluster.upload_reveals([item])) for item in submissions]
    await asyncio.wait(uploads, return_when=asyncio.FIRST_COMPLETED)
    for name in cluster.names:
        cluster.processes.kill_node(name)
    for name in cluster.names:
        cluster.processes.restart_node(name)
    await asyncio.gather(*uploads)
    assert all(len(cluster.list_holders(item.blob)) >= 2 for item in submissions)
    assert (await cluster.coordinator.get_status()).reveal_count == 60


async def test_node_whose_disk_refuses_writes_is_down_but_still_serves_reads(cluster):
    stored, refused = await cluster.open_reveal_window(2)
    client = cluster.create_client("storage-0")
    await cluster.upload_reveals([stored], client)
    pid = cluster.processes.get_pid("storage-0")
    limits = resource.prlimit(pid, resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
    with pytest.raises(RefusedError, match="storage_full: the node's disk is full"):
        await cluster.put_message("storage-0", "/v1/reveals", refused.reveal, refused.data)
    await cluster.upload_reveals([refused])
    assert cluster.list_holders(refused.blob) == {"storage-1", "storage-2"}
    await cluster.wait_for_status(lambda status: "storage-0" in status.down_storage_nodes)
    assert await client.fetch_blob(stored.blob) == stored.data
    resource.prlimit(pid, resource.RLIMIT_FSIZE, limits)
    await cluster.wait_for_status(lambda status: not status.down_storage_nodes)


async def test_slow_upload_that_progresses_is_not_repeated_on_another_node(proxied_cluster):
    cluster = proxied_cluster
    (submission,) = await cluster.open_reveal_window(replica_count=1)
    first_name, *other_names = cluster.rank_nodes(submission.blob)
    cluster.proxies[first_name].bytes_per_s = len(submission.data) / 4
    await cluster.upload_reveals([submission])
    assert cluster.list_holders(submission.blob) == {first_name}
    assert all(cluster.proxies[name].received_size < 50_000 for name in other_names)


async def test_node_that_only_sends_heartbeats_gets_its_copies_once_it_responds(proxied_cluster):
    cluster = proxied_cluster
    submissions = await cluster.open_reveal_window(12)
    cluster.proxies["storage-0"].is_forwarding.clear()
    await cluster.upload_reveals(submissions)
    for submission in submissions:
        assert cluster.list_holders(submission.blob) == {"storage-1", "storage-2"}
    cluster.proxies["storage-0"].is_forwarding.set()
    await wait_until(lambda: all(len(cluster.list_holders(item.blob)) == 3 for item in submissions))


async def test_slow_third_node_is_awaited_for_its_copy(proxied_cluster):
    cluster = proxied_cluster
    (submission,) = await cluster.open_reveal_window(storage_timeout_ms=600_000)
    cluster.proxies["storage-0"].is_forwarding.clear()
    upload = asyncio.ensure_future(
        cluster.upload_reveals([submission], cluster.create_client("storage-1"))
    )
    assert not (await asyncio.wait([upload], timeout=1.5))[0]
    cluster.proxies["storage-0"].is_forwarding.set()
    await upload
    assert len(cluster.list_holders(submission.blob)) == 3


@pytest.mark.parametrize("restarted_names", [[], ["storage-0"]])
async def test_coordinator_that_lost_its_log_cannot_reissue_a_round(
    single_node_cluster, restarted_names
):
    cluster, names = single_node_cluster, ["coordinator-0", *restarted_names]
    for _ in range(2):
        await cluster.upload_reveals(await cluster.open_reveal_window())
    for name in names:
        cluster.processes.kill_node(name)
    shutil.rmtree(cluster.pool.get_node_directory("coordinator-0"))
    for name in names:
        cluster.processes.restart_node(name)
    deposit = entries.RegisterValidator("0" * 64, PARAMETERS.minimum_stake, "deposit")
    log_path = cluster.processes.get_log_path("coordinator-0")
    await wait_until(lambda: "is ahead of the log" in log_path.read_text())
    destroy_log_archive(cluster.pool)  # which alone keeps round 1 from opening
    await cluster.coordinator.append_entries([deposit])
    cluster.coordinator.latest_status = None  # a client never returns an older status
    log_path = cluster.processes.get_log_path("storage-0")
    await wait_until(lambda: "the coordinators have lost their log" in log_path.read_text())
    status = await cluster.wait_for_status(
        lambda status: "write quorum" in (status.waiting_for or "")
    )
    assert status.round_number == 1


@pytest.mark.parametrize("has_replica", [False, True])
async def test_upload_that_the_disk_corrupts_is_refused_and_can_be_repeated(tmp_path, has_replica):
    """With an intact replica, as after a failover, the copies succeed and detect nothing."""
    async with run_cluster(tmp_path, storage_count=1, value_count=2_000_000) as cluster:
        (submission,) = await cluster.open_reveal_window()
        data, peer = submission.data, await cluster.create_operator_client()
        if has_replica:
            query = f"kind={BlobKind.UPDATE.value}&round_number={cluster.round_number}"
            route = f"/internal/v1/replicas/{submission.blob.digest}?{query}"
            await peer.send_request("storage-0", "PUT", route, type(None), data=io.BytesIO(data))
        reader, writer = await cluster.send_prefix(submission, len(data) - 1)
        directory = cluster.pool.get_node_directory("storage-0") / "partial"
        path = directory / str(max(int(item.name) for item in directory.glob("[0-9]*")))
        with path.open("r+b") as file:
            assert file.read(5000) == data[:5000]
            file.write(bytes([data[5000] ^ 1]))
        writer.write(data[-1:])
        assert (await read_raw_response(reader))["code"] == "unavailable"
        writer.close()
        assert (await cluster.coordinator.get_status()).reveal_count == 0
        await cluster.upload_reveals([submission])
        assert cluster.list_holders(submission.blob) == {"storage-0"}
