"""A storage node whose heartbeats pass, but whose responses trickle."""

import asyncio
import contextlib
from collections import Counter
from types import SimpleNamespace

import msgspec
import pytest
from aiohttp.base_protocol import BaseProtocol
from aiohttp.http import StreamWriter
from aiohttp.test_utils import make_mocked_request
from msgspec.structs import replace
from yarl import URL

from hearthline.client.wire import SLOW_NODES_PATH, SlowNodeReport
from hearthline.pool.config import find_free_ports
from hearthline.protocol.genesis import StorageNode
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.placement import Placement
from hearthline.protocol.records import Phase
from hearthline.storage import link_probes, timing
from tests.support.refusals import get_refusal_code
from tests.support.storage_cluster import read_raw_response, run_proxied_cluster, wait_until
from tests.support.tcp_proxy import TcpProxy


async def test_pool_names_and_avoids_a_slow_node_until_it_recovers(proxied_cluster):
    cluster, name = proxied_cluster, "storage-0"
    (submission,) = await cluster.open_reveal_window()
    cluster.proxies[name].bytes_per_s = 50_000
    await cluster.wait_for_status(lambda status: status.slow_storage_nodes == (name,))
    async with cluster.session.get(f"{cluster.processes.urls[0]}/metrics") as response:
        assert f'hearthline_slow_storage_node{{node="{name}"}} 1' in await response.text()
    path = f"/v1/means/{cluster.round_number}?wait_ms=30000"
    assert (
        await get_refusal_code(cluster.client.send_request(name, "GET", path, dict)) == "overloaded"
    )

    home = await cluster.create_home(name)
    await home.get_status()
    assert home.list_nodes()[-1].name == name
    assert home.storage.rank_join_nodes(cluster.spec, 1)[-1] == name
    await home.run_upload(home.create_upload(submission.reveal, submission.data))

    cluster.proxies[name].bytes_per_s = None
    await cluster.wait_for_status(lambda status: not status.slow_storage_nodes)
    await wait_until(lambda: name in cluster.list_holders(submission.blob))


async def test_congested_links_let_only_an_early_upload_end_past_the_deadline(tmp_path):
    async with run_proxied_cluster(tmp_path, value_count=500_000) as cluster:
        await cluster.open_reveal_window(0)
        metric = f'hearthline_request_duration_seconds_count{{route="{link_probes.LINK_PROBE_PATH}'

        async def has_served_probes(name):  # its observers then know the idle latency
            return await cluster.read_metric(name, metric) >= 4

        for name in cluster.names:
            await wait_until(lambda name=name: has_served_probes(name))
        for proxy in cluster.proxies.values():
            proxy.bytes_per_s = 250_000  # a probe needs 2 s, and small requests still pass
        await cluster.wait_for_status(lambda status: len(status.congested_storage_nodes) == 3)
        alerts = await cluster.coordinator.send_request("/v1/alerts", list)
        assert "Storage congested: storage-" in str(alerts)

        early, late = await cluster.open_reveal_window(
            2,
            reveal_window_ms=15_000,
            storage_timeout_ms=600_000,  # so no stall of the machine moves the deadline
        )
        reader, writer = await cluster.send_prefix(early, size := 10_000)
        while (status := await cluster.coordinator.get_status()).phase == "reveal":
            if status.now_ms > status.reveal_deadline_ms + 500:
                break
            writer.write(early.data[size : (size := min(size + 10_000, len(early.data) - 1))])
            await asyncio.sleep(0.2)  # the upload's share of the link
        assert status.phase == "reveal"
        late_upload = asyncio.create_task(get_refusal_code(cluster.upload_reveals([late])))
        writer.write(early.data[size:])
        for proxy in cluster.proxies.values():
            proxy.bytes_per_s = None
        assert (await read_raw_response(reader))["body"]["kind"] == "reveal"
        writer.close()
        assert await late_upload == "reveal_late"
        assert (await cluster.finish_round()).reveal_count == 1


async def test_pool_names_a_node_that_is_slow_only_towards_workers(cluster):
    await cluster.open_reveal_window(0)
    (node, *others), (port,) = cluster.pool.config.storage_nodes, find_free_ports(1)
    async with TcpProxy(port, URL(node.url).port) as proxy:
        proxy.bytes_per_s = 10_000
        for _ in range(5):
            home = await cluster.create_home()
            status = await home.get_status()  # the first one replaces the nodes' URLs
            home.set_nodes([replace(node, url=f"http://127.0.0.1:{port}"), *others])
            home.set_home(node.name)
            await home.fetch_relayed_blob(status.model)
        status = await cluster.coordinator.get_status()
        end_ms = status.now_ms + 2000 * timing.LINK_PROBE_INTERVAL_S
        status = await cluster.wait_for_status(lambda status: status.now_ms > end_ms)
    assert status.slow_storage_nodes == (node.name,)


async def test_forged_reports_raise_only_an_alert(cluster):
    (submission,) = await cluster.open_reveal_window()
    name, receiver, _ = cluster.names

    def send_report(node):
        data = msgspec.json.encode(SlowNodeReport(node))
        return cluster.client.send_request(receiver, "POST", SLOW_NODES_PATH, dict, data=data)

    assert await get_refusal_code(send_report("unknown")) == "not_found"
    for _ in range(200):
        await send_report(name)
    await cluster.wait_for_status(lambda status: status.slow_storage_nodes == (name,))

    async def has_alert():
        alerts = await cluster.coordinator.send_request("/v1/alerts", list)
        return [item["severity"] for item in alerts if name in item["message"]] == ["warning"]

    await wait_until(has_alert)
    async with cluster.session.get(f"{cluster.processes.urls[0]}/metrics") as response:
        assert f'hearthline_slow_storage_node{{node="{name}"}} 1' in await response.text()
    home = await cluster.create_home(name)
    home.storage.health.adopt_status(await cluster.coordinator.get_status())
    assert home.list_nodes()[0].name == name and not home.storage.health.avoided_names
    path = "/v1/reveals"
    await cluster.put_message(name, path, submission.reveal, submission.data)
    await cluster.wait_for_status(lambda status: status.reveal_count == 1)


def test_each_live_node_has_two_observers_on_other_hosts():
    placement = Placement(
        StorageNode(f"node-{index}", "http://node", host=str(index // 2), site=str(index // 8))
        for index in range(16)
    )
    sources = {
        name: link_probes.list_probe_sources(placement, name, frozenset(["node-1"]))
        for name in placement.hosts.keys() - {"node-1"}
    }
    counts = Counter(source for names in sources.values() for source in names)
    assert counts == dict.fromkeys(sources, 2)
    for name, names in sources.items():
        assert len({placement.hosts[item] for item in (name, *names)}) == 3


def test_busy_link_sends_no_probe(monkeypatch):
    clock = SimpleNamespace(monotonic=lambda: time_s)
    monkeypatch.setattr(link_probes, "time", clock)
    monkeypatch.setattr(
        link_probes.psutil,
        "net_io_counters",
        lambda pernic: {"eth0": SimpleNamespace(bytes_sent=sent_size)},
    )
    context = SimpleNamespace(parameters=Parameters(), store=SimpleNamespace(disk=None))
    monitor, sizes = link_probes.LinkMonitor(context, None, float), []
    for time_s, sent_size in enumerate([0, 10**6, 10**8]):  # noqa: B007
        sizes.append(monitor.choose_probe_size())
    assert sizes == [500_000, 500_000, 0]


async def test_headers_of_a_probe_are_written_before_its_body(monkeypatch):
    monkeypatch.setattr(link_probes.psutil, "net_io_counters", lambda pernic: {})
    writes = []
    transport = SimpleNamespace(
        is_closing=lambda: False,
        write=lambda data: writes.append(bytes(data)),
        writelines=lambda chunks: writes.append(b"".join(chunks)),
    )
    protocol = BaseProtocol(asyncio.get_running_loop())
    protocol.transport = transport
    writer = StreamWriter(protocol, asyncio.get_running_loop())
    context = SimpleNamespace(parameters=Parameters(), store=SimpleNamespace(disk=None))
    request = make_mocked_request("GET", link_probes.LINK_PROBE_PATH, writer=writer)
    await link_probes.LinkMonitor(context, None, float).send_probe(request)
    headers, body = writes
    assert headers.startswith(b"HTTP/1.1 200") and headers.endswith(b"\r\n\r\n")
    assert body == bytes(500_000)


@pytest.mark.parametrize("delay_s", [0, 2])
async def test_source_is_slow_although_its_full_link_also_delays_the_headers(monkeypatch, delay_s):
    @contextlib.asynccontextmanager
    async def open_response(*arguments):
        await asyncio.sleep(delay_s)
        yield SimpleNamespace(read=asyncio.Event().wait, content=SimpleNamespace(total_bytes=0))

    monkeypatch.setattr(link_probes.psutil, "net_io_counters", lambda pernic: {})
    context = SimpleNamespace(
        parameters=Parameters(),
        peers=SimpleNamespace(open_response=open_response),
        status=SimpleNamespace(phase=Phase.COMMIT),
        store=SimpleNamespace(disk=None),
    )
    monitor = link_probes.LinkMonitor(context, None, float)
    monitor._latencies_s["storage-1"] = 0.0
    assert (await monitor._find_lag("storage-1")).is_link_idle


@pytest.mark.parametrize("is_known", [False, True])
async def test_lag_on_a_busy_downlink_neither_accuses_nor_clears_a_source(monkeypatch, is_known):
    @contextlib.asynccontextmanager
    async def open_response(*arguments):
        yield SimpleNamespace(read=asyncio.Event().wait, content=SimpleNamespace(total_bytes=0))

    context = SimpleNamespace(
        parameters=Parameters(),
        peers=SimpleNamespace(open_response=open_response),
        status=SimpleNamespace(phase=Phase.COMMIT),
        store=SimpleNamespace(disk=None),
    )
    monitor = link_probes.LinkMonitor(context, None, float)
    monkeypatch.setattr(monitor._received, "measure_rate", lambda: 0)
    monitor._lags[0] = await monitor._find_lag("storage-1") if is_known else None
    monkeypatch.setattr(monitor._received, "measure_rate", lambda: 10**9)
    assert (await monitor._find_lag("storage-1")).is_link_idle is is_known
