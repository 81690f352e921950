"""Forwards reads to a storage node, for validators and storage nodes that are cut off from it."""

import asyncio
import time
from collections import Counter
from contextlib import suppress

import aiohttp
import msgspec
from aiohttp import hdrs, web

from hearthline.client.connector import keep_connections
from hearthline.client.routes import CONFIRMATION_GAP_S
from hearthline.client.storage import MAX_ITEM_COUNT, ItemsRequest
from hearthline.client.storage_transport import HEALTH_DETAILS_PATH
from hearthline.client.wire import REACHABILITY_PATH, RELAY_PATH, STAMP_PATH
from hearthline.coordinator.components import Coordinator
from hearthline.coordinator.endpoints import EndpointTable
from hearthline.coordinator.streams import authenticate_validator
from hearthline.protocol.crypto import Count, Digest, PublicKey
from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.timing import ABANDON_TIMEOUT_S, RESEND_TIMEOUT_S

ENDPOINTS = EndpointTable()

MAX_RELAYS_PER_CLIENT = 64  # twice a validator's concurrent downloads
MAX_RELAYS = 2048
MAX_SHARED_RELAYS = 256  # beyond these, each client gets only `RESERVED_RELAYS_PER_CLIENT`
RESERVED_RELAYS_PER_CLIENT = 4

_PROBE_PERIOD_S = 0.8 * CONFIRMATION_GAP_S  # in which all callers share one probe of a node
_FORWARDED_HEADERS = (hdrs.CONTENT_TYPE, hdrs.CONTENT_LENGTH, hdrs.CONTENT_RANGE)
_TIMEOUT = aiohttp.ClientTimeout(sock_connect=RESEND_TIMEOUT_S, sock_read=ABANDON_TIMEOUT_S)


class _NodeQuery(msgspec.Struct):
    name: str


class _BlobQuery(_NodeQuery):
    digest: Digest
    size: Count | None = None


class _StampQuery(_NodeQuery):
    round_number: Count
    worker: PublicKey
    digest: Digest


@ENDPOINTS.add_endpoint("GET", REACHABILITY_PATH, bool, caller="validator")
async def probe_storage_node(
    coordinator: Coordinator,
    parameters: _NodeQuery,
    request: web.Request,
    principal: str | None,
    is_streamed: bool,
) -> bool:
    """Return whether this coordinator reaches a storage node. Needs the credentials of a stream."""
    if principal is None and not is_streamed:
        authenticate_validator(coordinator, request)
    url = _get_node_url(coordinator, parameters.name) + HEALTH_DETAILS_PATH

    async def send_probe() -> bool:
        session, headers = coordinator.peers.session, {hdrs.VIA: f"1.1 {coordinator.name}"}
        with suppress(aiohttp.ClientError, OSError), keep_connections():
            async with (
                asyncio.timeout(RESEND_TIMEOUT_S),
                session.get(url, headers=headers) as reply,
            ):
                await reply.read()
                return reply.ok
        return False

    key = (url, time.monotonic() // _PROBE_PERIOD_S)
    return await coordinator.relay_probe_cache.get_value(key, send_probe)


@ENDPOINTS.add_endpoint("GET", RELAY_PATH + "/v1/blobs/{digest}", bytes, caller="validator")
async def relay_blob(
    coordinator: Coordinator, parameters: _BlobQuery, request: web.Request, principal: str | None
) -> web.StreamResponse:
    """Download a blob through this coordinator. Needs the credentials of a stream."""
    query = "" if parameters.size is None else f"?size={parameters.size}"
    path = f"/v1/blobs/{parameters.digest}{query}"
    return await _forward_request(coordinator, request, principal, parameters.name, path)


@ENDPOINTS.add_endpoint(
    "POST",
    RELAY_PATH + "/v1/blobs/{digest}/items",
    bytes,
    caller="validator",
    max_size=20 * MAX_ITEM_COUNT,
)
async def relay_items(
    coordinator: Coordinator,
    parameters: _BlobQuery,
    message: ItemsRequest,
    request: web.Request,
    principal: str | None,
) -> web.StreamResponse:
    """Download parts of a blob through this coordinator. Needs the credentials of a stream."""
    path, body = f"/v1/blobs/{parameters.digest}/items", msgspec.json.encode(message)
    return await _forward_request(coordinator, request, principal, parameters.name, path, body)


@ENDPOINTS.add_endpoint("GET", RELAY_PATH + STAMP_PATH, bytes, caller="validator")
async def relay_stamp(
    coordinator: Coordinator, parameters: _StampQuery, request: web.Request, principal: str | None
) -> web.StreamResponse:
    """Read when a storage node received a reveal. Needs the credentials of a stream."""
    path = STAMP_PATH.format(**msgspec.structs.asdict(parameters))
    return await _forward_request(coordinator, request, principal, parameters.name, path)


def has_relay_slot(counts: Counter[str], client: str) -> bool:
    """Return whether `client` may start a relay. One that it does not read holds up to 1 MiB."""
    total = counts.total()
    limit = MAX_RELAYS_PER_CLIENT if total < MAX_SHARED_RELAYS else RESERVED_RELAYS_PER_CLIENT
    return counts[client] < limit and total < MAX_RELAYS


def _get_node_url(coordinator: Coordinator, name: str) -> str:
    for node in coordinator.replica.machine.pool.storage_nodes:
        if node.name == name:
            return node.url.rstrip("/")
    raise RefusedError(ErrorCode.NOT_FOUND, f"the pool has no storage node {name[:100]!a}")


async def _forward_request(
    coordinator: Coordinator,
    request: web.Request,
    principal: str | None,
    name: str,
    path: str,
    body: bytes | None = None,
) -> web.StreamResponse:
    """Answer `request` with the response of the node `name` to `path`, which is sent no token."""
    if request.headers.get(hdrs.UPGRADE):
        raise RefusedError(ErrorCode.MALFORMED, "a relay is only served over plain HTTP")
    client = authenticate_validator(coordinator, request) if principal is None else principal
    url, counts = _get_node_url(coordinator, name), coordinator.relay_counts
    if not has_relay_slot(counts, client):
        raise RefusedError(ErrorCode.OVERLOADED, f"{coordinator.name} relays too many reads")
    headers = {hdrs.VIA: f"1.1 {coordinator.name}"}
    if hdrs.RANGE in request.headers:
        headers[hdrs.RANGE] = request.headers[hdrs.RANGE]
    counts[client] += 1
    try:
        async with coordinator.peers.session.request(
            request.method,
            url + path,
            data=body,
            headers=headers,
            timeout=_TIMEOUT,
            allow_redirects=False,
        ) as source:
            return await _copy_response(source, request)
    except (aiohttp.ClientError, OSError) as error:
        message = f"{coordinator.name} cannot reach {name}: {type(error).__name__}"
        raise RefusedError(ErrorCode.UNAVAILABLE, message) from error
    finally:
        counts[client] -= 1


async def _copy_response(
    source: aiohttp.ClientResponse, request: web.Request
) -> web.StreamResponse:
    """A failure after the headers closes the connection."""
    response = web.StreamResponse(status=source.status, headers={hdrs.CACHE_CONTROL: "no-store"})
    response.headers.update(
        (name, source.headers[name]) for name in _FORWARDED_HEADERS if name in source.headers
    )
    with suppress(aiohttp.ClientError, OSError):
        await response.prepare(request)
        async for chunk in source.content.iter_any():
            await response.write(chunk)
        return response
    if request.transport is not None:
        request.transport.abort()
    return response
