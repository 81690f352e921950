"""Real etcd members in network namespaces, of which one has a slow or lossy uplink."""

import asyncio
import ssl
import time
from contextlib import contextmanager
from types import SimpleNamespace

import pytest
from msgspec.structs import replace
from yarl import URL

from devtools.faults.namespaces import enter_namespace, isolate_thread
from devtools.faults.network import VirtualNetwork
from hearthline.bench.addresses import build_config
from hearthline.coordinator.replication import uplink
from hearthline.coordinator.replication.certificates import write_credentials
from hearthline.coordinator.replication.peers import UPLINK_PROBE_PATH, PeerState, Stage
from hearthline.coordinator.replication.supervisor import SLOW_UPLINK_REASON
from hearthline.pool.config import EtcdConfig, find_free_ports
from tests.support.liveness import wait_until
from tests.support.log_cluster import SECRET, LogCluster, run_log_node
from tests.support.markers import requires_virtual_hosts
from tests.support.tcp_proxy import TcpProxy

FAULTS = {
    "slow": lambda network, name: network.slow_link(name, "up", 4000),
    "large packets": VirtualNetwork.drop_large_packets,
}


def run_in_namespace(namespace_path, **arguments):
    with namespace_path.open() as namespace:
        enter_namespace(namespace.fileno())
    return run_log_node(**arguments, record_size=2000)


@contextmanager
def run_networked_cluster(directory):
    cluster = LogCluster(directory, 3)
    with isolate_thread(), cluster:
        network = VirtualNetwork(directory, cluster.member_names)
        hosts = [str(network.get_address(name)) for name in cluster.member_names]
        config = build_config(hosts, [(hosts[0], "")], 12_000, None)
        # The long election timeout excludes an election by chance.
        config = replace(config, etcd=EtcdConfig(heartbeat_ms=200, election_ms=2000))
        for name in cluster.member_names:
            arguments = {"config": config, "name": name, "directory": directory}
            arguments["namespace_path"] = network.get_namespace_path(name)
            cluster.start_node(name, f"{__name__}:run_in_namespace", arguments)
        cluster.wait_for_appends(cluster.member_names)
        yield cluster, network
    cluster.check_history()
    for name in cluster.names:
        cluster.erase_disk(name)


@requires_virtual_hosts
@pytest.mark.parametrize("fault", FAULTS)
def test_followers_keep_appending_when_the_uplink_of_the_leader_fails(tmp_path, fault):
    with run_networked_cluster(tmp_path) as (cluster, network):
        leader, *followers = cluster.sort_leader_first()
        with FAULTS[fault](network, leader):
            wait_until(lambda: cluster.read_observations(followers[0])[-1].leader in followers, 120)
            cluster.wait_for_appends(followers, 20)
        cluster.wait_for_appends([leader])
        for name in followers:
            assert SLOW_UPLINK_REASON not in cluster.get_log_path(name).read_text()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="proxy-hides-slow-leader")
async def test_probe_measures_a_slow_uplink_behind_a_proxy(tmp_path):
    with LogCluster(tmp_path, 3) as cluster:
        cluster.start_members(cluster.member_names)
        await asyncio.to_thread(cluster.wait_for_appends, cluster.member_names)
        url, (port,) = URL(cluster.config.coordinators[0].supervisor_url), find_free_ports(1)
        credentials = write_credentials(SECRET, {url.host}, tmp_path)
        context = credentials.create_context(ssl.Purpose.SERVER_AUTH)
        probe_url = str(url.with_port(port).with_path(UPLINK_PROBE_PATH))
        async with TcpProxy(port, url.port) as proxy, asyncio.timeout(120):
            while await uplink.measure_upload_s(probe_url, context, 1.0) is None:
                await asyncio.sleep(0.1)
            proxy.bytes_per_s = 30_000  # a probe then takes 9 s
            wait_s = await uplink.measure_upload_s(probe_url, context, 3.0)
    for name in cluster.names:
        cluster.erase_disk(name)
    assert wait_s is not None and wait_s >= 3.0


async def test_peer_that_stops_reading_adds_no_network_time(tmp_path):
    credentials, writers = write_credentials(SECRET, {"127.0.0.1"}, tmp_path), []

    def accept_connection(reader, writer):
        writer.transport.pause_reading()
        writers.append(writer)

    context = credentials.create_context(ssl.Purpose.CLIENT_AUTH)
    async with await asyncio.start_server(accept_connection, "127.0.0.1", ssl=context) as server:
        url = f"https://127.0.0.1:{server.sockets[0].getsockname()[1]}/"
        context = credentials.create_context(ssl.Purpose.SERVER_AUTH)
        assert await uplink.measure_upload_s(url, context, 1.0) is None
        for writer in writers:
            writer.transport.abort()


HEALTHY, STOPPED = PeerState({}, stage=Stage.SERVING), PeerState({})


def create_monitor(leader_name="a"):
    peers = SimpleNamespace(
        coordinators=dict.fromkeys("abc"),
        own=SimpleNamespace(name="a"),
        state=PeerState({}, leader_name=leader_name, has_lagging_probes=True),
        fetch_states=asyncio.Event().wait,
    )
    return uplink.UplinkMonitor(peers, None, bool), peers.state


@pytest.mark.parametrize(
    ("states", "is_slow"),
    [
        ({"b": HEALTHY, "c": replace(HEALTHY, stage=Stage.JOINING)}, True),
        ({}, True),  # no request passes the uplink
        ({"b": HEALTHY, "c": replace(HEALTHY, has_lagging_probes=True)}, False),
        ({"b": HEALTHY, "c": STOPPED}, False),
        ({"b": HEALTHY}, False),
    ],
)
def test_uplink_is_slow_only_if_the_others_can_form_a_quorum(states, is_slow):
    monitor, _ = create_monitor()
    monitor.record_states({"b": STOPPED}, time.monotonic())  # as at the start
    monitor.record_states(states, time.monotonic() + 60)
    assert monitor.is_slow == is_slow


async def test_member_without_a_leader_is_not_slow():
    monitor, state = create_monitor(leader_name=None)
    task = asyncio.create_task(monitor.monitor_uplink())
    while state.has_lagging_probes:
        await asyncio.wait([task], timeout=0.01)
        assert not task.done()
    assert not monitor.is_slow and task.cancel()
