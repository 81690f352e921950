"""The order in which the source of a recovery invites empty voters, against scripted peer ports."""

import asyncio
from contextlib import AsyncExitStack

import aiohttp
from aiohttp import web
from aiohttp.test_utils import RawTestServer
from msgspec.structs import replace

from hearthline.coordinator.replication import recovery
from hearthline.coordinator.replication.peers import BootstrapConfig, PeerGroup
from hearthline.pool.config import build_local_config

STARTUP_POLL_COUNT = 3


class PeerPort:
    """A member that serves its peers only after `STARTUP_POLL_COUNT` requests have failed."""

    def __init__(self, members):
        self.request_count = 0
        self._members = members

    @property
    def is_serving(self):
        return self.request_count > STARTUP_POLL_COUNT

    async def handle_request(self, request):
        self.request_count += 1
        return web.json_response(self._members, status=200 if self.is_serving else 503)


async def test_each_empty_voter_is_invited_once_the_previous_member_serves_its_peers():
    members, ports, coordinators = [], {}, []
    async with AsyncExitStack() as stack:
        for config in build_local_config(5).coordinators:
            ports[config.name] = port = PeerPort(members)
            server = await stack.enter_async_context(RawTestServer(port.handle_request))
            coordinators.append(replace(config, etcd_peer_url=str(server.make_url(""))))
            members.append({"peerURLs": [coordinators[-1].etcd_peer_url]})
        session = await stack.enter_async_context(aiohttp.ClientSession())
        source, first, second = (PeerGroup(session, coordinators, own) for own in coordinators[:3])
        urls = {config.name: config.etcd_peer_url for config in coordinators}
        bootstrap = BootstrapConfig([first.own.name, second.own.name], urls, is_new_cluster=False)
        publication = asyncio.create_task(recovery.publish_bootstrap(source, bootstrap))

        for previous, voter in ((source, first), (first, second)):
            voter.state.reserved_by = source.state.attempt_id
            while not recovery.find_bootstrap(voter, {source.own.name: source.state}):
                await asyncio.sleep(0.01)
            assert ports[previous.own.name].is_serving
        await publication
