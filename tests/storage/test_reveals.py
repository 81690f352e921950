import asyncio

import pytest
from msgspec.structs import replace

from hearthline.client.storage_reveals import RevealUpload
from hearthline.protocol.crypto import is_signature_valid
from hearthline.protocol.errors import RefusedError
from hearthline.protocol.records import Phase
from hearthline.storage import node, reveal_copies, reveals
from tests.support.disk_faults import inject_fault
from tests.support.storage_cluster import read_raw_response, wait_until

NODE = "storage-0"


async def test_receipt_means_logged_and_stored_on_replica_count_nodes(cluster):
    submissions = await cluster.open_reveal_window(12)
    receipts = [(await cluster.upload_reveals([item]))[0] for item in submissions]
    for submission, receipt in zip(submissions, receipts, strict=True):
        assert is_signature_valid(cluster.pool.pool_id, receipt)
        assert (receipt.body.kind, receipt.body.worker) == ("reveal", submission.reveal.key)
        assert await cluster.client.fetch_blob(submission.blob) == submission.data
    assert min(len(cluster.list_holders(item.blob)) for item in submissions) == 3
    assert (await cluster.coordinator.get_status()).reveal_count == 12
    for name in cluster.names:
        assert await cluster.upload_reveals(submissions, cluster.create_client(name)) == receipts


async def test_upload_records_its_events_and_the_stages_at_its_node(cluster):
    (submission,) = await cluster.open_reveal_window()
    upload = RevealUpload(cluster.client, submission.reveal, submission.data, [NODE])
    await upload.obtain_receipt()
    assert list(upload.stages_ms) == ["body", "file", "queue", "copies", "log"]
    assert upload.trace[0].endswith(f" {NODE} started")


async def test_invalid_reveals_are_refused_and_leave_no_trace(single_node_cluster):
    cluster = single_node_cluster
    data = cluster.build_update()
    valid, bad_header, oversized, undersized = await cluster.open_reveal_window(
        [data, data.replace(b"I16", b"F16", 1), data + b"x", data[:-1]]
    )
    uncommitted = cluster.sign_submission(cluster.round_number, valid.blob, data)
    cases = [
        (replace(valid.reveal, signature="0" * 128), data, "bad_signature"),
        (replace(valid.reveal, key="xyz"), data, "malformed: invalid message"),
        (uncommitted.reveal, data, "no_commitment"),
        (valid.reveal, data[:-1] + b"x", "reveal_mismatch"),
        (valid.reveal, data + b"x", "too_large: Content-Length"),
        (valid.reveal, data[:-1], "malformed: Content-Length"),
        (bad_header.reveal, bad_header.data, "malformed: .* canonical safetensors header"),
        (oversized.reveal, oversized.data, "too_large"),
        (undersized.reveal, undersized.data, "malformed"),
    ]
    for message, body, expected in cases:
        with pytest.raises(RefusedError, match=expected):
            await cluster.client.upload_reveal(message, body)
    with pytest.raises(RefusedError, match="unsigned"):
        await cluster.client.send_request(NODE, "PUT", "/v1/reveals", dict, data=data)
    assert await cluster.read_metric(NODE, "hearthline_storage_blobs") == 0
    assert await cluster.read_metric(NODE, "hearthline_storage_uploads") == 0
    await cluster.upload_reveals([valid])


async def test_refusals_precede_the_body(single_node_cluster):
    cluster = single_node_cluster
    (submission,) = await cluster.open_reveal_window()
    uncommitted = cluster.sign_submission(cluster.round_number, submission.blob, submission.data)
    for message, length, code in [
        (submission.reveal, 10**15, "too_large"),
        (uncommitted.reveal, len(submission.data), "no_commitment"),
    ]:
        reader, writer = await cluster.open_upload(NODE, "/v1/reveals", message, length)
        assert (await read_raw_response(reader))["code"] == code
        writer.close()


@pytest.mark.parametrize("overlap", [0, 777])
async def test_upload_resumes_while_its_old_connection_is_still_open(single_node_cluster, overlap):
    cluster = single_node_cluster
    (submission,) = await cluster.open_reveal_window()
    reader, writer = await cluster.send_prefix(submission, 70_001)
    message, data, offset = submission.reveal, submission.data, 70_001 - overlap
    with pytest.raises(RefusedError, match=r"wrong_offset.* has 70001 bytes"):
        await cluster.put_message(NODE, "/v1/reveals?offset=70002", message, data[70_002:])
    receipt = await cluster.put_message(
        NODE, f"/v1/reveals?offset={offset}", message, data[offset:]
    )
    assert receipt["body"]["kind"] == "reveal"
    assert (await read_raw_response(reader))["code"] == "unavailable"
    assert cluster.list_holders(submission.blob) == {NODE}
    writer.close()


async def test_client_resumes_after_a_lost_connection(proxied_cluster):
    cluster = proxied_cluster
    (submission,) = await cluster.open_reveal_window(replica_count=1)  # no peer uploads warm-ups
    proxy = cluster.proxies[NODE]
    proxy.cut_after_size = len(submission.data) * 3 // 4
    proxy.bytes_per_s = 200_000
    await cluster.upload_reveals([submission], cluster.create_client(NODE))
    assert proxy.cut_after_size is None
    assert proxy.received_size < 1.3 * len(submission.data)


async def test_slow_and_stalled_uploads_time_out_without_blocking_others(single_node_cluster):
    cluster = single_node_cluster
    stalled, slow, normal = await cluster.open_reveal_window(3)
    connections = [await cluster.send_prefix(item, 1000) for item in (stalled, slow)]
    responses = asyncio.gather(*(read_raw_response(reader) for reader, _ in connections))
    await cluster.upload_reveals([normal])
    for offset in range(1000, len(slow.data)):
        connections[1][1].write(slow.data[offset : offset + 1])
        if (await asyncio.wait([responses], timeout=0.2))[0]:
            break
    assert [response["code"] for response in await responses] == ["request_timeout"] * 2
    await cluster.upload_reveals([stalled, slow])


async def test_late_last_byte_is_refused_and_unfinished_upload_does_not_delay_seal(cluster):
    late, unfinished = await cluster.open_reveal_window(
        2, reveal_window_ms=4000, drain_timeout_ms=600_000, storage_timeout_ms=5000
    )
    late_reader, late_writer = await cluster.send_prefix(late, len(late.data) - 1)
    unfinished_reader, _writer = await cluster.send_prefix(unfinished, 1000)
    await cluster.wait_for_status(lambda status: status.phase is Phase.FINAL)
    late_writer.write(late.data[-1:])
    for reader, submission in [(late_reader, late), (unfinished_reader, unfinished)]:
        assert "code" in await read_raw_response(reader)
        with pytest.raises(RefusedError, match="reveal_late"):
            await cluster.upload_reveals([submission])
    assert (await cluster.coordinator.get_header(cluster.round_number)).reveal_count == 0
    assert await cluster.read_metric(NODE, "hearthline_storage_uploads") == 0


async def test_equal_updates_of_many_keys_are_all_acknowledged(cluster):
    submissions = await cluster.open_reveal_window([cluster.build_update()] * 40)
    receipts = await cluster.upload_reveals(submissions)
    assert len({receipt.body.update_index for receipt in receipts}) == 40
    assert cluster.list_holders(submissions[0].blob) == set(cluster.names)


def run_storage_with_low_limits(pool, name):
    reveals.MAX_INTERRUPTED_UPLOADS = reveals.MAX_UNCHECKED_UPLOADS = 4
    reveal_copies.MAX_CONCURRENT_COPIES = 2
    return node.run_storage(pool, name)


async def restart_with_low_limits(cluster):
    target = f"{__name__}:run_storage_with_low_limits"
    cluster.processes.stop_node(NODE)
    cluster.processes.start_node(NODE, target, {"pool": cluster.pool, "name": NODE})
    await cluster.wait_until_healthy(NODE)


async def test_unchecked_uploads_are_limited_while_no_coordinator_answers(single_node_cluster):
    await restart_with_low_limits(cluster := single_node_cluster)
    *accepted, refused, proven = await cluster.open_reveal_window(6)
    receipt = await cluster.coordinator.submit_commit(proven.commit)
    cluster.processes.pause_node("coordinator-0")
    connections = [await cluster.send_prefix(item, len(item.data)) for item in accepted]
    with pytest.raises(RefusedError, match="overloaded: 4 uploads"):
        await cluster.put_message(NODE, "/v1/reveals", refused.reveal, refused.data)
    uploads = [
        RevealUpload(cluster.client, item.reveal, item.data, commit_receipt=receipt)
        for item in (proven, refused)
    ]
    tasks = [asyncio.create_task(upload.obtain_receipt()) for upload in uploads]
    await wait_until(lambda: uploads[1].last_refusal and "is busy" in str(uploads[0].trace))
    assert uploads[0].last_refusal is None  # only its own commit's receipt exempts an upload
    cluster.processes.resume_node("coordinator-0")
    await asyncio.gather(*tasks)
    for reader, writer in connections:
        assert "signature" in await read_raw_response(reader)
        writer.close()


async def test_node_sends_a_bounded_number_of_copies_to_each_peer(faulty_cluster):
    await restart_with_low_limits(cluster := faulty_cluster)
    submissions = await cluster.open_reveal_window(6, storage_timeout_ms=600_000)
    fault = inject_fault(cluster, "storage-2", "block-fsync", "update-")
    upload = asyncio.gather(
        *(cluster.put_message(NODE, "/v1/reveals", item.reveal, item.data) for item in submissions)
    )

    def count_copies(name):
        return sum(name in cluster.list_holders(item.blob) for item in submissions)

    await wait_until(lambda: count_copies("storage-1") == 6 and count_copies("storage-2") >= 2)
    await asyncio.sleep(0.3)
    assert count_copies("storage-2") == 2
    fault.unlink()
    await upload


async def test_node_whose_copies_lag_still_accepts_reveals(faulty_cluster):
    cluster = faulty_cluster
    submissions = await cluster.open_reveal_window(2, storage_timeout_ms=600_000)
    faults = [inject_fault(cluster, name, "block-fsync", "update-") for name in cluster.names[1:]]
    uploads = []
    for item in submissions:
        uploads.append(RevealUpload(cluster.client, item.reveal, item.data, [NODE]))
        uploads[-1].task = asyncio.create_task(uploads[-1].obtain_receipt())
        await wait_until(lambda item=item: NODE in cluster.list_holders(item.blob))
    assert [upload.last_refusal for upload in uploads] == [None, None]
    for fault in faults:
        fault.unlink()
    await asyncio.gather(*(upload.task for upload in uploads))


async def test_abandoned_uploads_displace_only_each_other(single_node_cluster):
    await restart_with_low_limits(cluster := single_node_cluster)
    oldest, newest, *abandoned = await cluster.open_reveal_window(12)
    reader, writer = await cluster.send_prefix(oldest, 1)
    for submission in abandoned:
        (await cluster.send_prefix(submission, 1000))[1].close()
    await cluster.put_message(NODE, "/v1/reveals", newest.reveal, newest.data)
    writer.write(oldest.data[1:])
    assert "signature" in await read_raw_response(reader)
    assert await cluster.read_metric(NODE, "hearthline_storage_uploads") == 4
    writer.close()
