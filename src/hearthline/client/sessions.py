"""HTTP sessions, credentials and error responses that all clients share."""

import socket
import ssl
import sys
from pathlib import Path

import aiohttp
import msgspec

from hearthline.protocol.errors import ErrorCode, Refusal, RefusedError

if sys.platform == "darwin":
    _TCP_KEEPIDLE = socket.TCP_KEEPALIVE
else:
    _TCP_KEEPIDLE = socket.TCP_KEEPIDLE


def create_session(ca_file: str | Path | None = None) -> aiohttp.ClientSession:
    """Return a session without a connection limit that trusts `ca_file`, or the system's CAs."""
    context = ssl.create_default_context(cafile=ca_file) if ca_file else True
    connector = aiohttp.TCPConnector(limit=0, ssl=context, socket_factory=_create_socket)
    return aiohttp.ClientSession(connector=connector, cookie_jar=aiohttp.DummyCookieJar())


def _create_socket(address: aiohttp.AddrInfoType) -> socket.socket:
    """Enable TCP keepalive, which ends a long poll within 6 s of its peer losing power."""
    connection = socket.socket(*address[:3])
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    connection.setsockopt(socket.IPPROTO_TCP, _TCP_KEEPIDLE, 2)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 1)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPCNT, 4)
    return connection


def build_authorization_headers(operator_token: str | None) -> dict[str, str]:
    """Return the request headers that carry `operator_token`, if it is set."""
    return {"Authorization": f"Bearer {operator_token}"} if operator_token else {}


async def read_response(response: aiohttp.ClientResponse) -> bytes:
    """Return the body of a successful `response`, or raise its refusal.

    An error without a `Refusal` body, such as a proxy's, is reported as `unavailable`.
    """
    body = await response.read()
    if response.ok:
        return body
    try:
        refusal = msgspec.json.decode(body, type=Refusal)
    except (msgspec.DecodeError, UnicodeError):
        refusal = Refusal(ErrorCode.UNAVAILABLE, f"HTTP status {response.status}")
    raise RefusedError.from_refusal(refusal)
