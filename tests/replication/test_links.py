"""Slow and cut links of real etcd members."""

import asyncio
import shlex

import msgspec
import psutil
import pytest
from yarl import URL

from hearthline.coordinator.replication.etcd_client import EtcdClient
from hearthline.coordinator.replication.etcd_log import EtcdLog
from hearthline.coordinator.replication.etcd_process import find_binary
from hearthline.coordinator.replication.log import LOG_START
from hearthline.pool.config import EtcdConfig, build_local_config
from tests.replication import test_log
from tests.replication.test_log import RetryingLog, append_records
from tests.support.log_cluster import LogCluster
from tests.support.tcp_proxy import TcpProxy

config, logs = test_log.config, test_log.logs

PARTITION_DURATION_S = 22  # a member without a leader is examined after 14 s


def allocate_port():
    return URL(build_local_config().coordinators[0].url).port


class PeerProxy(TcpProxy):
    """Takes the advertised peer port of a member."""

    def __init__(self, port, target_port):
        super().__init__(port, target_port)
        self.accepts_connections = True
        self.writers = {}  # by the client's port

    async def _serve_connection(self, reader, writer):
        if self.accepts_connections:
            self.writers[writer.get_extra_info("peername")[1]] = writer
            await super()._serve_connection(reader, writer)
        writer.close()

    def disconnect_node(self, pid):
        """Close the connections of the member of node `pid`, and refuse all new ones."""
        self.accepts_connections = False
        for member in psutil.Process(pid).children():
            for connection in member.net_connections():
                if writer := self.writers.get(connection.laddr.port):
                    writer.transport.abort()


def start_proxied_members(cluster, tmp_path):
    proxies = {}
    for coordinator in cluster.config.coordinators:
        name, port = coordinator.name, allocate_port()
        proxies[name] = PeerProxy(URL(coordinator.etcd_peer_url).port, port)
        (wrapper := tmp_path / f"{name}.sh").write_text(
            f"#!/bin/bash\nexec {shlex.quote(find_binary('etcd'))} "
            f'"${{@/listen-peer-urls=https*/listen-peer-urls=https://127.0.0.1:{port}}}"\n'
        )
        wrapper.chmod(0o700)
        etcd = EtcdConfig(str(wrapper))
        cluster.start_members([name], msgspec.structs.replace(cluster.config, etcd=etcd))
    return proxies


async def test_voter_without_a_link_to_the_leader_votes_after_the_leader_crashes(tmp_path):
    with LogCluster(tmp_path, 3) as cluster:
        proxies = start_proxied_members(cluster, tmp_path)
        first, second, third = proxies.values()
        async with first, second, third:
            await asyncio.to_thread(cluster.wait_for_appends, cluster.member_names, 20)
            leader, *followers = cluster.sort_leader_first()
            proxies[leader].disconnect_node(cluster.get_pid(followers[0]))
            proxies[followers[0]].disconnect_node(cluster.get_pid(leader))
            await asyncio.sleep(PARTITION_DURATION_S)
            cluster.kill_node(leader)
            proxies[followers[0]].accepts_connections = True
            await asyncio.to_thread(cluster.wait_for_appends, followers)
    cluster.check_history()
    for name in cluster.names:
        cluster.erase_disk(name)


@pytest.mark.parametrize("config", [3], indirect=True)
async def test_page_that_exceeds_the_timeout_is_read_in_parts(logs):
    expected, client = await append_records(logs[0], 64, 40_000), logs[0].log._client
    async with TcpProxy(port := allocate_port(), URL(client.url).port) as proxy:
        proxy.bytes_per_s = 500_000  # 64 records take 7 s
        log = EtcdLog(EtcdClient(client.session, str(URL(client.url).with_port(port))), 400)
        log.set_leader("coordinator-0", 1)
        records = await RetryingLog(log).read_records(LOG_START)
    assert records and records == expected[: len(records)]


@pytest.mark.parametrize("config", [3], indirect=True)
async def test_watch_ends_when_its_revision_is_compacted(logs):
    await append_records(logs[0], 3)
    client = logs[0].log._client
    await client.compact_history((await client.get_status()).header.revision)
    body = msgspec.json.encode({"create_request": {"key": b"key", "start_revision": 1}})
    async with client.session.post(f"{client.url}/v3/watch", data=body) as response:
        reader = asyncio.create_task(logs[0].log._read_watch_stream(response.content))
        await asyncio.wait([reader], timeout=60)
        assert not reader.cancel() and reader.exception() is None
