"""Checks that a URL belongs to the pool whose public records it serves."""

import asyncio
import secrets
from collections.abc import Iterable
from pathlib import Path

import msgspec
from msgspec.structs import replace
from yarl import URL

from hearthline.client.coordinator import CoordinatorClient
from hearthline.client.wire import CurrentUrls
from hearthline.pool.files import write_atomically
from hearthline.pool.keys import read_pinned_pool_id
from hearthline.protocol.crypto import Digest, Signed, is_signature_valid
from hearthline.protocol.errors import HearthlineError
from hearthline.protocol.genesis import compute_pool_id
from hearthline.protocol.records import PoolInfo
from hearthline.timing import COORDINATOR_TIMEOUT_S

_SAVED_POOL_FILE = "pool.json"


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
    urls: str | Iterable[str],
    expected_pool_id: Digest | None = None,
    saved_pool: PoolInfo | None = None,
) -> tuple[PoolInfo, list[str]]:
    """Return the pool's description and the URLs of all its coordinators, once one answers.

    One of `urls` must be among them, and the pool must have the ID `expected_pool_id`, if given.
    If none of `urls` answers soon, the coordinators of `saved_pool` are asked too.
    """
    async with CoordinatorClient(urls) as client:
        try:
            async with asyncio.timeout(COORDINATOR_TIMEOUT_S if saved_pool else None):
                pool = await fetch_authentic_pool(client, expected_pool_id)
        except TimeoutError:
            assert saved_pool is not None
            client.add_urls(saved_pool.coordinator_urls)
            pool = await fetch_authentic_pool(client, expected_pool_id)
    return pool, list(pool.coordinator_urls)


def load_saved_pool(directory: Path) -> PoolInfo | None:
    """Return what `save_pool` has written, if the key in `directory` is still bound to it."""
    try:
        pool = msgspec.json.decode((directory / _SAVED_POOL_FILE).read_bytes(), type=PoolInfo)
    except (FileNotFoundError, msgspec.DecodeError, UnicodeError):
        return None
    return pool if pool.pool_id == read_pinned_pool_id(directory) else None


def save_pool(directory: Path, pool: PoolInfo) -> None:
    """Keep the authenticated `pool` for a restart at which the given URLs do not answer."""
    if (pool := replace(pool, internal_urls=())) != load_saved_pool(directory):
        write_atomically(directory / _SAVED_POOL_FILE, msgspec.json.encode(pool))
