"""The first request of a worker or validator, which waits for an unavailable pool and says why."""

from collections.abc import Iterable

from hearthline.client.authentication import fetch_authentic_pool
from hearthline.client.coordinator import CoordinatorClient
from hearthline.protocol.crypto import Digest
from hearthline.protocol.records import PoolInfo


async def wait_for_pool(
    urls: str | Iterable[str], expected_pool_id: Digest | None = None
) -> tuple[PoolInfo, list[str]]:
    """Return the pool's description and the URLs of all its coordinators, once one answers.

    One of `urls` must be among them, and the pool must have the ID `expected_pool_id`, if given.
    """
    async with CoordinatorClient(urls) as client:
        pool = await fetch_authentic_pool(client, expected_pool_id)
    return pool, list(pool.coordinator_urls)
