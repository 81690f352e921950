"""Open bugs of storage nodes that stall a round. See journal/bugs/open-stall-bugs.md."""

import asyncio
import errno
from contextlib import closing, suppress
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from hearthline.client.coordinator import CoordinatorClient
from hearthline.client.wire import REACHABILITY_PATH
from hearthline.pool.config import build_local_config
from hearthline.pool.files import write_to_store
from hearthline.protocol.errors import RefusedError
from hearthline.storage import blob_files, disk
from tests.support.storage_cluster import PARAMETERS, run_cluster, run_proxied_cluster, wait_until
from tests.support.tcp_proxy import TcpProxy

MAX_PACKET_SIZE = 1400
DESCRIPTOR_ERROR = OSError(errno.EMFILE, "Too many open files")
DESCRIPTOR_BUG = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="descriptor-limit-counts-as-disk-fault"
)


@DESCRIPTOR_BUG
def test_descriptor_limit_does_not_mark_an_intact_file_as_damaged(tmp_path, monkeypatch):
    path = tmp_path / write_to_store(b"intact", tmp_path).digest
    monkeypatch.setattr(blob_files, "compute_blob_ref", Mock(side_effect=DESCRIPTOR_ERROR))
    with suppress(OSError):  # the caller may repeat the inspection
        assert not blob_files.inspect_file(path)[0].is_damaged


@DESCRIPTOR_BUG
async def test_descriptor_limit_is_no_disk_error(tmp_path, monkeypatch):
    monkeypatch.setattr(disk, "_write_and_read", probe := Mock(side_effect=DESCRIPTOR_ERROR))
    with closing(disk.Disk(tmp_path, 0)) as device:
        monitor = asyncio.create_task(device.monitor_health())
        await wait_until(lambda: probe.call_count > 1)  # the first result has been handled
        monitor.cancel()
        assert device.error is None


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="site-behind-its-coordinator-hangs-round"
)
async def test_each_coordinator_relays_to_a_node_that_only_one_of_them_reaches(tmp_path):
    config = replace(build_local_config(3, 2, PARAMETERS), disable_log_archive=True)
    node, spare = config.storage
    config = replace(config, storage=(replace(node, url=spare.url),))
    async with (
        TcpProxy(*(int(item.listen.split(":")[1]) for item in (spare, node))) as proxy,
        run_cluster(tmp_path, config=config) as cluster,
    ):
        proxy.exempt_marker = b"Via: 1.1 coordinator-0"
        proxy.is_forwarding.clear()

        async def probe_node(coordinator):
            options = {"operator_token": cluster.pool.operator_token, "session": cluster.session}
            client = CoordinatorClient([coordinator.url], timeout_s=240, **options)
            return await client.send_request(REACHABILITY_PATH.format(name=node.name), bool)

        await wait_until(lambda: probe_node(config.coordinators[0]))
        assert await probe_node(config.coordinators[1])


def drop_large_packets(proxy):
    """Stall each new connection of `proxy` at its first chunk over MAX_PACKET_SIZE."""
    forward_bytes = proxy._forward_bytes

    async def forward_small_chunks(reader, *arguments):
        async def read_chunk(size):
            chunk = await reader.read(size)
            if len(chunk) > MAX_PACKET_SIZE:
                await asyncio.Event().wait()
            return chunk

        await forward_bytes(SimpleNamespace(read=read_chunk), *arguments)

    proxy._forward_bytes = forward_small_chunks
    for task in proxy._tasks:  # closes the open connections
        task.cancel()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="site-mtu-black-hole-hangs-round")
async def test_minority_site_acknowledges_no_reveal_that_cannot_leave_it(tmp_path):
    """The coordinator is in site a, and only small packets reach the nodes of sites b and c."""
    async with run_proxied_cluster(tmp_path, 7, sites="aaabbcc") as cluster:
        (submission,) = await cluster.open_reveal_window()
        for name in cluster.names[3:]:
            drop_large_packets(cluster.proxies[name])

        async def request_receipt():
            with suppress(RefusedError):
                message, data = submission.reveal, submission.data
                return await cluster.put_message("storage-0", "/v1/reveals", message, data)

        with suppress(TimeoutError):  # repeats, since a loaded node may refuse for another reason
            receipt = await wait_until(request_receipt, 120)
            assert not receipt, f"only {cluster.list_holders(submission.blob)} have a copy"
