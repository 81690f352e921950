"""Lets an empty member join a cluster in which another member's host name no longer resolves.

An empty member fetches the member list from the first of its sorted `--initial-cluster` URLs that
answers. It resolves every URL of both lists to compare them, and exits if one has no address. So
such a member gets a loopback URL in both lists, and the server at that URL supplies the edited
list. Member IDs and the replicated list do not change.
"""

import asyncio
import logging
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress

import aiohttp
from aiohttp import web
from yarl import URL

from hearthline.coordinator.replication.peers import PeerGroup
from hearthline.coordinator.timing import ETCD_TIMEOUT_S

_CLUSTER_ID_HEADER = "X-Etcd-Cluster-ID"

_logger = logging.getLogger(__name__)


@asynccontextmanager
async def replace_unresolvable_urls(
    peers: PeerGroup, peer_urls: dict[str, str], contact_name: str
) -> AsyncIterator[dict[str, str]]:
    """Yield `peer_urls` with placeholders. The member of `contact_name` must be running."""
    names = sorted(peer_urls.keys() - {peers.own.name, contact_name})
    results = await asyncio.gather(*(_is_resolvable(peer_urls[name]) for name in names))
    names = [name for name, is_resolvable in zip(names, results, strict=True) if not is_resolvable]
    if not names:
        yield peer_urls
        return
    _logger.warning("joining although the host name of %s does not resolve", ", ".join(names))
    placeholders: dict[str, str] = {}

    async def list_members(request: web.Request) -> web.Response:
        members_url = f"{peers.get_coordinator(contact_name).etcd_peer_url}/members"
        with suppress(aiohttp.ClientError, OSError):
            async with (
                asyncio.timeout(ETCD_TIMEOUT_S),
                peers.session.get(members_url, raise_for_status=True) as response,
            ):
                members = await response.json()
            for member in members:
                member["peerURLs"] = [placeholders.get(url, url) for url in member["peerURLs"]]
            headers = {_CLUSTER_ID_HEADER: response.headers[_CLUSTER_ID_HEADER]}
            return web.json_response(members, headers=headers)
        raise web.HTTPBadGateway

    application = web.Application()
    application.router.add_get("/members", list_members)
    runner = web.AppRunner(application, access_log=None)
    await runner.setup()
    try:
        await web.TCPSite(runner, "127.0.0.1", 0).start()
        for index, name in enumerate(names):  # "http:" sorts before the members' "https:"
            placeholders[peer_urls[name]] = f"http://{index}@127.0.0.1:{runner.addresses[0][1]}"
        yield {name: placeholders.get(url, url) for name, url in peer_urls.items()}
    finally:
        await runner.cleanup()


async def _is_resolvable(url: str) -> bool:
    with suppress(OSError, UnicodeError):
        async with asyncio.timeout(ETCD_TIMEOUT_S):
            return bool(await asyncio.get_running_loop().getaddrinfo(URL(url).raw_host, None))
    return False
