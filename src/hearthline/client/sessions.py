"""HTTP sessions, credentials and error responses that all clients share."""

import asyncio
import logging
import socket
import sys
import urllib.request
from functools import lru_cache
from pathlib import Path
from typing import Any

import aiohttp
import msgspec
from yarl import URL

from hearthline.client.connector import PersistentConnector, PersistentResponse
from hearthline.pool.config import is_loopback_url
from hearthline.pool.tls import create_client_context
from hearthline.protocol.errors import ErrorCode, HearthlineError, Refusal, RefusedError
from hearthline.timing import IDLE_CONNECTION_TIMEOUT_S, REQUEST_TIMEOUT_S, STALL_TIMEOUT_S

if sys.platform == "darwin":
    _TCP_KEEPIDLE = socket.TCP_KEEPALIVE
else:
    _TCP_KEEPIDLE = socket.TCP_KEEPIDLE

_TRANSIENT_STATUSES = (408, 429, 500, 502, 503, 504)
_REMEDIES = {
    407: "put the proxy's user name and password into its URL",
    413: "a proxy limits the size of request bodies; for nginx, set client_max_body_size 0",
}
_DEFAULT_REMEDY = "check the URL, and any proxy between this machine and the node"

_logger = logging.getLogger(__name__)


def create_session(ca_file: str | Path | None = None) -> aiohttp.ClientSession:
    """Return a session without a connection limit that trusts `ca_file`, or the system's CAs.

    It uses the proxies that `http_proxy`, `https_proxy`, `all_proxy` and `no_proxy` select.
    """
    context = create_client_context(ca_file) if ca_file else True
    return aiohttp.ClientSession(
        connector=PersistentConnector(
            limit=0,
            ssl=context,
            socket_factory=_create_socket,
            keepalive_timeout=IDLE_CONNECTION_TIMEOUT_S,
        ),
        headers={"Accept-Encoding": "identity"},  # compression hides sizes, and breaks ranges
        cookie_jar=aiohttp.DummyCookieJar(),
        request_class=_create_request_class(urllib.request.getproxies()),
        response_class=PersistentResponse,
    )


def _create_request_class(proxies: dict[str, str]) -> type[aiohttp.ClientRequest]:
    """aiohttp's `trust_env` ignores `all_proxy`, and reads ~/.netrc on a thread in each request."""
    if not proxies.keys() & {"http", "https", "all"}:
        return aiohttp.ClientRequest

    @lru_cache(maxsize=1024)
    def find_proxy(origin: URL, has_token: bool) -> URL | None:
        address = proxies.get(origin.scheme) or proxies.get("all")
        if not address or urllib.request.proxy_bypass(origin.authority):
            return None
        if has_token and (origin.scheme == "http" or is_loopback_url(str(origin))):
            return None  # the proxy would see the token, or cannot reach the node
        variable = f"{origin.scheme if origin.scheme in proxies else 'all'}_proxy"
        try:
            proxy = URL(address if "://" in address else f"http://{address}")
        except ValueError:  # its text can contain the proxy's credentials
            raise HearthlineError(
                f"{variable} is not a valid URL; expected http://[USER:PASSWORD@]HOST:PORT with a "
                "numeric PORT up to 65535, and a percent-encoded USER and PASSWORD"
            ) from None
        if proxy.scheme not in ("http", "https"):
            raise HearthlineError(
                f"{variable} has the unsupported scheme {proxy.scheme}; set {origin.scheme}_proxy "
                f"to an HTTP proxy, or add {origin.host} to no_proxy to connect directly"
            )
        return proxy

    class ProxiedRequest(aiohttp.ClientRequest):
        def __init__(self, method: str, url: URL, **options: Any) -> None:
            options["proxy"] = find_proxy(url.origin(), "Authorization" in options["headers"])
            super().__init__(method, url, **options)

    return ProxiedRequest


def _create_socket(address: aiohttp.AddrInfoType) -> socket.socket:
    """Enable TCP keepalive, which ends a long poll within 6 s of its peer losing power."""
    connection = socket.socket(*address[:3])
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    connection.setsockopt(socket.IPPROTO_TCP, _TCP_KEEPIDLE, 2)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 1)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPCNT, 4)
    return connection


def build_authorization_headers(token: str | None) -> dict[str, str]:
    """Return the request headers that carry `token`, if it is set."""
    return {"Authorization": f"Bearer {token}"} if token else {}


async def is_node_running(session: aiohttp.ClientSession, url: str) -> bool:
    """Return whether a node answers at `url`, healthy or not."""
    try:
        timeout = aiohttp.ClientTimeout(total=REQUEST_TIMEOUT_S)
        async with session.get(f"{url}/healthz", timeout=timeout) as response:
            return response.content_type == "application/json"  # unlike a proxy's error
    except (aiohttp.ClientError, OSError):
        return False


async def is_port_open(url: str) -> bool:
    """Return whether the host of `url` accepts TCP. That needs no CPU time of its process."""
    try:
        async with asyncio.timeout(STALL_TIMEOUT_S):
            _, writer = await asyncio.open_connection(URL(url).host, URL(url).port)
    except OSError:
        return False
    writer.close()
    return True


async def read_response(response: aiohttp.ClientResponse) -> bytes:
    """Return the body of a successful `response`, or raise its refusal.

    An error without a `Refusal` body, such as a proxy's, is `unavailable`, because another node
    may work. If no retry at this node can fix it, its cause is also logged once.
    """
    body = await response.read()
    if response.ok:
        return body
    try:
        refusal = msgspec.json.decode(body, type=Refusal)
    except (msgspec.DecodeError, UnicodeError):
        server = response.headers.get("Server", "unknown")[:50]
        message = f"HTTP status {response.status} from {response.url.origin()} (server {server!a})"
        if response.status not in _TRANSIENT_STATUSES:
            message += f": {_REMEDIES.get(response.status, _DEFAULT_REMEDY)}"
            _log_once(message)
        refusal = Refusal(ErrorCode.UNAVAILABLE, message)
    raise RefusedError.from_refusal(refusal)


@lru_cache(maxsize=256)
def _log_once(message: str) -> None:
    _logger.error("%s", message)
