"""Real etcd members in network namespaces, of which one has a slow or lossy uplink."""

import asyncio
import os
import ssl
import sys
from contextlib import contextmanager
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from devtools.faults.namespaces import enter_namespace, isolate_thread
from devtools.faults.network import VirtualNetwork
from hearthline.bench.addresses import build_config
from hearthline.coordinator.replication import uplink
from hearthline.coordinator.replication.certificates import write_credentials
from hearthline.coordinator.replication.peers import PeerState, Stage
from hearthline.coordinator.replication.supervisor import SLOW_UPLINK_REASON
from hearthline.pool.config import EtcdConfig
from tests.support.liveness import wait_until
from tests.support.log_cluster import SECRET, LogCluster, run_log_node

needs_root = pytest.mark.skipif(
    sys.platform != "linux" or os.geteuid() != 0, reason="virtual hosts need root on Linux"
)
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


@needs_root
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


@pytest.mark.parametrize(
    ("peer_states", "is_slow"),
    [
        ([(Stage.SERVING, False), (Stage.JOINING, False)], True),
        ([(Stage.SERVING, False), (Stage.SERVING, True)], False),
        ([(Stage.SERVING, False), (Stage.STOPPED, False)], False),
        ([(Stage.SERVING, False)], False),
    ],
)
async def test_uplink_is_slow_only_if_the_others_can_form_a_quorum(peer_states, is_slow):
    async def fetch_states():
        was_fetched.set()
        return {
            str(index): PeerState({}, stage=stage, has_lagging_probes=is_lagging)
            for index, (stage, is_lagging) in enumerate(peer_states)
        }

    was_fetched, own_state = asyncio.Event(), PeerState({}, has_lagging_probes=True)
    peers = SimpleNamespace(
        coordinators="abc",
        own=SimpleNamespace(name="a"),
        state=own_state,
        fetch_states=fetch_states,
    )
    monitor = uplink.UplinkMonitor(peers, None, bool)
    task = asyncio.create_task(monitor._follow_states())
    await was_fetched.wait()
    assert monitor.is_slow == is_slow
    task.cancel()
