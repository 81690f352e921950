"""A healthy pool acknowledges a reveal with `replica_count` copies, not with a write quorum."""

import asyncio
import time

import pytest

from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.timing import STALL_TIMEOUT_S
from tests.support.storage_cluster import DURABLE, run_proxied_cluster

COPY_S = 0.15  # on the two distant hosts; much longer than the append that follows a write quorum


async def count_copies_at_receipt(cluster, window_ms):
    """Return None if this machine stalled for so long that the pool may rightly use two copies."""
    (submission,) = await cluster.open_reveal_window(reveal_window_ms=window_ms)
    status, start_s = await cluster.coordinator.get_status(), time.monotonic()
    try:
        await cluster.put_message("storage-0", "/v1/reveals", submission.reveal, submission.data)
    except RefusedError as error:
        assert error.code in (ErrorCode.REVEAL_LATE, ErrorCode.UNAVAILABLE)
        return None
    has_stalled = time.monotonic() - start_s >= STALL_TIMEOUT_S
    count = len(cluster.list_holders(submission.blob, DURABLE))
    is_healthy = not (has_stalled or status.down_storage_nodes or status.slow_storage_nodes)
    return count if is_healthy or count >= 3 else None


@pytest.mark.parametrize("window_ms", [600_000, 1000], ids=["early", "near-the-deadline"])
async def test_each_reveal_has_three_copies_at_its_receipt(tmp_path, window_ms):
    async with run_proxied_cluster(tmp_path, storage_count=4) as cluster, asyncio.timeout(300):
        for name in cluster.names[2:]:  # any three hosts include one of them
            cluster.proxies[name].bytes_per_s = len(cluster.build_update()) / COPY_S
            cluster.proxies[name].throttles_downloads = False
        counts = []
        while len(counts) < 4:
            if (count := await count_copies_at_receipt(cluster, window_ms)) is not None:
                counts.append(count)
        assert min(counts) >= 3


async def test_reveal_waits_past_the_deadline_for_a_third_host_that_is_not_down(cluster):
    (item,) = await cluster.open_reveal_window(reveal_window_ms=6000, storage_timeout_ms=600_000)
    cluster.processes.pause_node("storage-2")
    upload = asyncio.create_task(
        cluster.put_message("storage-0", "/v1/reveals", item.reveal, item.data)
    )
    await cluster.wait_for_deadline(2500)
    assert not upload.done()
    cluster.processes.resume_node("storage-2")
    await upload
    assert len(cluster.list_holders(item.blob, DURABLE)) == 3
