"""A storage node that reaches coordinators and validators, but no other storage node."""

import pytest

from hearthline.protocol.arithmetic.tensors import encode_sum
from tests.support.refusals import get_refusal_code
from tests.support.storage_cluster import run_proxied_cluster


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="one site forms a write quorum")
async def test_validators_of_each_live_site_can_read_an_acknowledged_reveal(tmp_path):
    async with run_proxied_cluster(tmp_path, 4, sites="aaab") as cluster:
        (submission,) = await cluster.open_reveal_window(reveal_window_ms=60_000)
        cluster.proxies["storage-3"].is_forwarding.clear()
        await cluster.put_message("storage-0", "/v1/reveals", submission.reveal, submission.data)
        assert "storage-3" in cluster.list_holders(submission.blob)
