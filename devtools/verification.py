"""`hearthline verify` as one call, for benchmarks and tests."""

from collections.abc import Sequence

from hearthline.operations.connection import connect_pool
from hearthline.operations.verify import RoundVerifier, VerificationResult


async def verify_rounds(
    urls: Sequence[str], first_round: int = 1, last_round: int | None = None
) -> list[VerificationResult]:
    """Verify the pool at `urls` from `first_round` to `last_round` (default: the latest)."""
    async with connect_pool(urls) as connection:
        last_round = last_round or await connection.find_latest_round()
        results = RoundVerifier(*connection).verify_range(first_round, last_round)
        return [result async for result in results]
