"""Checks that a URL belongs to the pool whose public records it serves."""

import secrets
from collections.abc import Iterable

from yarl import URL

from hearthline.client.coordinator import CoordinatorClient
from hearthline.client.wire import CurrentUrls
from hearthline.protocol.crypto import Digest, Signed, is_signature_valid
from hearthline.protocol.errors import HearthlineError
from hearthline.protocol.genesis import compute_pool_id
from hearthline.protocol.records import PoolInfo


def check_pool_id(pool: PoolInfo, expected_pool_id: Digest | None) -> None:
    """Raise unless the genesis record hashes to `pool.pool_id`, and to any `expected_pool_id`."""
    actual_id = compute_pool_id(pool.genesis_json.encode())
    for expected_id in (expected_pool_id, pool.pool_id):
        if expected_id not in (None, actual_id):
            raise HearthlineError(f"the pool's genesis has ID {actual_id}, expected {expected_id}")


async def fetch_authentic_pool(
    client: CoordinatorClient, expected_pool_id: Digest | None = None
) -> PoolInfo:
    """Return the pool's description if the pool key has signed one of the URLs of `client`.

    Call this before signing anything. Any server can copy a genesis record, collect signed answers
    to invented tasks, and replay them in the real pool.
    """
    given_urls, nonce = sorted(client.urls), secrets.token_hex(16)
    pool = await client.get_pool(nonce)
    check_pool_id(pool, expected_pool_id)
    urls = pool.coordinator_urls
    statement = Signed(CurrentUrls(urls, nonce), pool.genesis.pool_key, pool.urls_signature)
    if not is_signature_valid(pool.pool_id, statement):
        raise HearthlineError(
            f"{', '.join(given_urls)} serves the genesis record of pool {pool.pool_id}, but that "
            "pool has not signed its coordinator_urls"
        )
    if set(map(_normalize_url, urls)).isdisjoint(map(_normalize_url, given_urls)):
        raise HearthlineError(
            f"{', '.join(given_urls)} serves the records of pool {pool.pool_id}, but is not one of "
            f"its coordinators; if that is the pool that you mean, use {','.join(urls)}"
        )
    if not set(map(_normalize_url, given_urls)) <= set(map(_normalize_url, urls)):
        # An unsigned URL may have answered, with its own `internal_urls` or storage nodes.
        client.replace_urls(urls)
        check_pool_id(authentic_pool := await client.get_pool(), pool.pool_id)
        return authentic_pool
    return pool


def _normalize_url(text: str) -> tuple[object, ...]:
    url = URL(text)
    host = "127.0.0.1" if url.host == "localhost" else url.host
    return url.scheme, host, url.port, url.path.rstrip("/")


async def wait_for_pool(
    urls: str | Iterable[str], expected_pool_id: Digest | None = None
) -> tuple[PoolInfo, list[str]]:
    """Return the pool's description and the URLs of all its coordinators, once one answers.

    One of `urls` must be among them, and the pool must have the ID `expected_pool_id`, if given.
    """
    async with CoordinatorClient(urls) as client:
        pool = await fetch_authentic_pool(client, expected_pool_id)
    return pool, list(pool.coordinator_urls)
