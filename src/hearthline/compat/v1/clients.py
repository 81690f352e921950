"""Recognizes the programs of release 0.1.0, which send no protocol version."""

from aiohttp import web


def is_version_1_request(request: web.Request, first_version: int, pool_version: int) -> bool:
    """Return whether to treat `request`, which has no version header, as one of release 0.1.0.

    Such programs send aiohttp's User-Agent, and run only in a pool whose `first_version` is 1.
    After its upgrade, only a node's first request and its long polls count, so that readers of the
    ledger continue. The node would retry them without a message.
    """
    if first_version != 1 or " aiohttp/" not in request.headers.get("User-Agent", ""):
        return False
    return pool_version == 1 or request.path == "/v1/pool" or "wait_ms" in request.query
