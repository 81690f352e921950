"""Opens connections to storage nodes before they are needed, and takes them past TCP's slow start.

Over 80 ms, 2.2 MB take 860 ms on a new connection and 125 ms on a warm one.
"""

import asyncio
import contextlib
import io
import math
import time
from collections.abc import Iterable
from typing import NamedTuple

from hearthline.client.failover import REQUEST_ERRORS
from hearthline.client.storage_transport import StorageTransport
from hearthline.timing import REQUEST_TIMEOUT_S

WARMUP_PATH = "/v1/warmup"
PEER_WARMUP_PATH = "/internal/v1/warmup"
MAX_WARMUP_SIZE = 2**21

_SMALL_WARMUP_SIZE = 2**18  # for the parts of sums, which any node may hold
MAX_CONNECTED_NODE_COUNT = 256  # in a larger pool, a reader connects only to one node per copyset
_CONNECTION_COUNT = 64  # in a small pool, for a reader's concurrent downloads
_MAX_CONNECTIONS_PER_NODE = 8
_CONCURRENT_NODE_COUNT = 32
_SAMPLES_PER_SITE = 3


class Warmup(NamedTuple):
    """The connections that a client keeps to the node `name`."""

    name: str
    connection_count: int = 1
    size: int = MAX_WARMUP_SIZE
    is_for_uploads: bool = False


async def warm_reader(transport: StorageTransport) -> None:
    """Find the nearest site, and warm connections to a member of each copyset."""
    transport.site = transport.site or await _find_nearest_site(transport)
    copysets = set(transport.placement.copysets.values())
    names = {transport.sort_by_distance(copyset)[0] for copyset in copysets}
    transport.warm_names = names
    count = min(_MAX_CONNECTIONS_PER_NODE, math.ceil(_CONNECTION_COUNT / len(transport.urls)))
    warmups = [Warmup(name, count) for name in names]
    if len(transport.urls) <= MAX_CONNECTED_NODE_COUNT:
        warmups += [
            Warmup(name, count, _SMALL_WARMUP_SIZE) for name in transport.urls.keys() - names
        ]
    # Waiting for a warm connection is faster than opening another, and costs the node nothing.
    transport.read_slots = {warmup.name: asyncio.Semaphore(count) for warmup in warmups}
    await run_warmups(transport, warmups)


async def run_warmups(transport: StorageTransport, warmups: Iterable[Warmup]) -> None:
    """Transfer bytes on those connections of `warmups` that are new. Failures are ignored."""
    slots = asyncio.Semaphore(_CONCURRENT_NODE_COUNT)

    async def warm_node(warmup: Warmup) -> None:
        async with slots:
            sizes = await _transfer_bytes(transport, warmup, None)
            if warmup.is_for_uploads and any(sizes):
                await _transfer_bytes(transport, warmup, max(sizes))

    skipped = transport.health.avoided_names
    await asyncio.gather(*(warm_node(item) for item in warmups if item.name not in skipped))


async def _transfer_bytes(
    transport: StorageTransport, warmup: Warmup, upload_size: int | None
) -> list[int]:
    """Send one request per connection at once, and return the sizes of the responses."""
    method, route = ("PUT", PEER_WARMUP_PATH) if upload_size else ("GET", WARMUP_PATH)
    path, sizes = f"{route}?size={warmup.size}", []

    async def send_request() -> None:
        data = io.BytesIO(bytes(upload_size)) if upload_size else None
        with contextlib.suppress(*REQUEST_ERRORS):
            async with (
                asyncio.timeout(REQUEST_TIMEOUT_S),
                transport.open_response(warmup.name, method, path, data=data) as response,
            ):
                sizes.append(sum([len(chunk) async for chunk in response.content.iter_any()]))

    await asyncio.gather(*(send_request() for _ in range(warmup.connection_count)))
    return sizes


async def _find_nearest_site(transport: StorageTransport) -> str | None:
    """Return the site with the shortest round trip; None unless nodes of every site answer."""

    async def measure_round_trip_s(name: str) -> float:
        for _ in range(2):  # the first request opens the connection
            start_s = time.monotonic()
            if not await _transfer_bytes(transport, Warmup(name, size=0), None):
                return math.inf
        return time.monotonic() - start_s

    async def measure_site(site: str) -> tuple[float, str]:
        names = [name for name, other in transport.placement.sites.items() if other == site]
        samples = transport.sort_by_distance(names)[:_SAMPLES_PER_SITE]
        return min(await asyncio.gather(*map(measure_round_trip_s, samples))), site

    if len(sites := set(transport.placement.sites.values())) == 1:
        return sites.pop()
    results = await asyncio.gather(*map(measure_site, sites))
    return min(results)[1] if max(results)[0] < math.inf else None
