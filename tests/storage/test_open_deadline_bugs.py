"""Promises about deadlines that do not hold yet, with a real storage node."""

import pytest

from hearthline.protocol.records import Phase
from tests.support.storage_cluster import run_cluster

NODE = "storage-0"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="late-close-dates-timely-reveal")
async def test_unread_reveal_stays_timely_if_its_sender_closes_the_tls_connection(tmp_path):
    async with run_cluster(tmp_path, storage_count=1, value_count=10_000, uses_tls=True) as cluster:
        _, writer = await cluster.connect_to_node(NODE)
        (submission,) = await cluster.open_reveal_window(
            reveal_window_ms=8000, storage_timeout_ms=600_000
        )
        data = submission.data
        await cluster.wait_for_deadline(-4000)
        cluster.processes.pause_node(NODE)
        writer.write(cluster.encode_upload_head("/v1/reveals", submission.reveal, len(data)) + data)
        await cluster.wait_for_deadline(100)
        writer.close()
        await cluster.wait_for_deadline(300)
        cluster.processes.resume_node(NODE)
        status = await cluster.wait_for_status(lambda status: status.phase is not Phase.REVEAL)
        assert status.reveal_count == 1
