"""Faults of the coordinators delay a round, and leave late reveals late."""

import asyncio
import contextlib

import aiohttp
import pytest
from msgspec.structs import replace

from hearthline.pool.config import build_local_config
from hearthline.protocol.records import Phase
from tests.support.storage_cluster import PARAMETERS, read_raw_response, run_cluster, wait_until
from tests.support.tcp_proxy import TcpProxy

OUTAGE_S = 8


@pytest.fixture
async def cluster(tmp_path):
    config = build_local_config(3, 3, PARAMETERS)
    async with run_cluster(tmp_path, value_count=10_000, config=config) as cluster:
        yield cluster


@pytest.mark.parametrize(
    ("fault", "recovery", "count", "lead_ms"),
    [
        ("pause_node", "resume_node", 2, 500),
        ("kill_node", "restart_node", 2, 500),
        ("kill_node", "restart_node", 3, 8000),
    ],
)
async def test_lost_quorum_keeps_a_late_reveal_late(cluster, fault, recovery, count, lead_ms):
    timely, late = await cluster.open_reveal_window(
        2, reveal_window_ms=15_000, storage_timeout_ms=8000
    )
    timely_reader, timely_writer = await cluster.send_prefix(timely, len(timely.data) - 1)
    names = [f"coordinator-{index}" for index in range(count)]
    if not (is_sent_in_outage := lead_ms > 5000):
        timely_writer.write(timely.data[-1:])
    status = await cluster.wait_for_deadline(-lead_ms)
    for name in names:
        getattr(cluster.processes, fault)(name)
    if is_sent_in_outage:
        timely_writer.write(timely.data[-1:])
    await asyncio.sleep(lead_ms / 1000 + 1)
    late_reader, late_writer = await cluster.send_prefix(late, len(late.data))
    await asyncio.sleep(OUTAGE_S)
    for name in names:
        getattr(cluster.processes, recovery)(name)
    responses = [await read_raw_response(reader) for reader in (timely_reader, late_reader)]
    timely_writer.close()
    late_writer.close()
    assert ["signature" in response for response in responses] == [True, False]
    sealed = await cluster.wait_for_status(lambda status: status.phase is not Phase.REVEAL)
    assert (sealed.reveal_count, sealed.reveal_deadline_ms) == (1, status.reveal_deadline_ms)


async def test_cut_between_storage_and_a_running_log_keeps_a_late_reveal_late(tmp_path):
    """Workers reach only one node, so the others must learn of them from it."""
    config = build_local_config(1, 4, PARAMETERS)
    (node,), spare = config.coordinators, config.storage[3]
    coordinator = replace(node, url=spare.url, internal_url="", internal_listen="")
    config = replace(config, coordinators=(coordinator,), storage=config.storage[:3])
    async with (
        TcpProxy(*(int(item.listen.split(":")[1]) for item in (spare, node))) as proxy,
        run_cluster(tmp_path, value_count=10_000, config=config) as cluster,
    ):
        timely, late = await cluster.open_reveal_window(
            2, reveal_window_ms=12_000, storage_timeout_ms=8000
        )
        status = await cluster.wait_for_deadline(-8000)
        timely_reader, timely_writer = await cluster.send_prefix(timely, len(timely.data) - 1)
        late_reader, late_writer = await cluster.send_prefix(late, 1000)
        await cluster.wait_for_deadline(-4000)
        proxy.is_forwarding.clear()
        timely_writer.write(timely.data[-1:])
        for offset in range(1000, 13_000, 1000):
            late_writer.write(late.data[offset : offset + 1000])
            await asyncio.sleep(1)
        late_writer.write(late.data[13_000:])
        proxy.is_forwarding.set()
        responses = [await read_raw_response(reader) for reader in (timely_reader, late_reader)]
        timely_writer.close()
        late_writer.close()
        assert ["signature" in response for response in responses] == [True, False]
        sealed = await cluster.wait_for_status(lambda status: status.phase is not Phase.REVEAL)
        assert (sealed.reveal_count, sealed.reveal_deadline_ms) == (1, status.reveal_deadline_ms)


async def test_rolling_restart_of_all_servers_moves_no_deadline(cluster):
    async def is_healthy(url):
        with contextlib.suppress(aiohttp.ClientError):
            async with cluster.session.get(f"{url}/healthz") as response:
                return response.ok

    submissions = await cluster.open_reveal_window(storage_timeout_ms=20_000, early_close_ms=0)
    deadline_ms = (await cluster.coordinator.get_status()).reveal_deadline_ms
    for coordinator, name in zip(cluster.pool.config.coordinators, cluster.names, strict=True):
        cluster.processes.restart_node(coordinator.name)
        cluster.processes.restart_node(name)
        await wait_until(lambda url=coordinator.url: is_healthy(url))
        await cluster.wait_until_healthy(name)
        end_ms = (await cluster.coordinator.get_status()).now_ms + 2000
        await cluster.wait_for_status(lambda status, end_ms=end_ms: status.now_ms > end_ms)
    await cluster.upload_reveals(submissions)
    assert (await cluster.coordinator.get_status()).reveal_deadline_ms == deadline_ms
