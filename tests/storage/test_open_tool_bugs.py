"""Open bugs of a storage node's refusals and of its saved list of coordinators."""

import asyncio
import errno
from contextlib import closing
from unittest.mock import Mock, PropertyMock

import psutil
import pytest

from hearthline.client.wire import PROTOCOL_HEADER
from hearthline.pool.files import write_atomically
from hearthline.protocol.arithmetic.tensors import build_update_header
from hearthline.protocol.genesis import BlobRef
from hearthline.protocol.version import PROTOCOL_VERSION
from hearthline.storage import coordinator_urls
from tests.support.liveness import is_stopped
from tests.support.storage_cluster import read_raw_response, wait_until

NODE = "storage-0"


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="full-disk-keeps-stale-coordinator-urls"
)
async def test_failed_save_of_the_coordinator_urls_is_repeated(tmp_path, monkeypatch):
    urls, errors = ("https://coordinator.invalid",), [OSError(errno.ENOSPC, "the disk is full")]

    def write_after_errors(*arguments):
        if errors:
            raise errors.pop()
        write_atomically(*arguments)

    monkeypatch.setattr(coordinator_urls, "write_atomically", write_after_errors)
    monkeypatch.setattr(coordinator_urls, "CHECK_INTERVAL_S", 0)
    coordinator = Mock()
    type(coordinator).logged_urls = PropertyMock(side_effect=[*[urls] * 10, asyncio.CancelledError])
    with pytest.raises(asyncio.CancelledError):
        await coordinator_urls.save_coordinator_urls(coordinator, tmp_path)
    assert coordinator_urls.read_coordinator_urls(tmp_path) == list(urls)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="oversized-reveal-reports-full-disk")
async def test_reveal_that_exceeds_every_shard_gets_a_final_refusal(single_node_cluster):
    cluster, name = single_node_cluster, "coordinator-0"
    _, size = build_update_header(cluster.spec, 2**48)
    model = cluster.pool.genesis.initial_model
    reveal = cluster.sign_submission(1, model, BlobRef("0" * 64, size)).reveal
    # The coordinator's refusal would race with `storage_full`. A fix makes the pause unnecessary.
    cluster.processes.pause_node(name)
    await wait_until(lambda: is_stopped(psutil.Process(cluster.processes.get_pid(name))))
    reader, writer = await cluster.open_upload(NODE, "/v1/reveals", reveal, size)
    with closing(writer):
        response = asyncio.create_task(read_raw_response(reader))
        await asyncio.wait([response], timeout=120)
        cluster.processes.resume_node(name)
        refusal = await response
    assert refusal["code"] in ("too_large", "malformed", "wrong_round"), refusal


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="storage-ignores-protocol-header")
async def test_request_of_another_protocol_version_is_refused(single_node_cluster):
    url = f"{single_node_cluster.client.urls[NODE]}/v1/commits"
    headers = {PROTOCOL_HEADER: str(PROTOCOL_VERSION + 1)}
    async with single_node_cluster.session.post(url, json={}, headers=headers) as response:
        assert (await response.json())["code"] == "upgrade_required"
