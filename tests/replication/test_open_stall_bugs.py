"""Open bugs that halt the log. See journal/bugs/open-stall-bugs.md."""

import asyncio
import ssl
import time
from unittest.mock import AsyncMock, Mock, call

import pytest
from msgspec.structs import replace

from hearthline.coordinator.replication.etcd_client import Member
from hearthline.coordinator.replication.membership import remove_unlisted_members
from hearthline.coordinator.replication.peers import PeerGroup, Stage
from hearthline.coordinator.replication.uplink import UplinkMonitor
from hearthline.pool.config import build_local_config


def create_peers(coordinators, serving_count, directory):
    """Return the leader's view, in which the first `serving_count` of `coordinators` answer."""
    peers = PeerGroup(Mock(), coordinators, coordinators[0], directory)
    peers.state.stage, peers.state.leader_name = Stage.SERVING, peers.own.name
    states = {node.name: replace(peers.state) for node in coordinators[:serving_count]}
    peers.fetch_states = AsyncMock(return_value=states)
    return peers


REMOVAL_BUG = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="removed-coordinator-stays-voter"
)


@pytest.mark.parametrize("serving_count", [5, pytest.param(4, marks=REMOVAL_BUG)])
async def test_replaced_coordinator_loses_its_vote_while_a_quorum_serves(tmp_path, serving_count):
    nodes = build_local_config(6).coordinators
    members = [Member(index, node.name, [node.etcd_peer_url]) for index, node in enumerate(nodes)]
    client = AsyncMock(**{"list_members.return_value": members})
    peers = create_peers(nodes[:5], serving_count, tmp_path)
    peers.get_client = lambda name: client
    await remove_unlisted_members(peers)
    assert client.remove_member.await_args_list == [call(members[5].id)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="leader-mtu-black-hole-stalls-log")
async def test_probes_lag_if_serving_peers_never_complete_a_tls_handshake(tmp_path):
    """The server acknowledges the ClientHello and sends nothing, as if its answer were dropped."""
    writers = []
    server = await asyncio.start_server(lambda _, writer: writers.append(writer), "127.0.0.1")
    async with server:
        url = f"https://127.0.0.1:{server.sockets[0].getsockname()[1]}"
        nodes = [replace(node, supervisor_url=url) for node in build_local_config(3).coordinators]
        peers = create_peers(nodes, 3, tmp_path)
        monitor = UplinkMonitor(peers, ssl.create_default_context(), lambda: True)
        monitor.record_states(await peers.fetch_states(), time.monotonic())
        has_lagging_probes = await monitor._probe_peers()
        for writer in writers:
            writer.transport.abort()
    assert has_lagging_probes
