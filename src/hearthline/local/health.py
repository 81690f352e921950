"""Health checks of coordinators and storage nodes."""

import asyncio
from collections.abc import Iterable

import aiohttp

from hearthline.client.failover import describe_error
from hearthline.client.sessions import read_response
from hearthline.protocol.errors import RefusedError
from hearthline.timing import COORDINATOR_TIMEOUT_S

HEALTHY = "healthy"


async def check_health(session: aiohttp.ClientSession, urls: Iterable[str]) -> dict[str, str]:
    """Return, for each of `urls`, HEALTHY or the reason why its node is not."""

    async def check_node(url: str) -> tuple[str, str]:
        try:
            async with (
                asyncio.timeout(COORDINATOR_TIMEOUT_S),
                session.get(f"{url}/healthz") as response,
            ):
                await read_response(response)
        except RefusedError as error:
            return url, error.refusal.message
        except TimeoutError:
            return url, f"no response within {COORDINATOR_TIMEOUT_S:g} s"
        except aiohttp.ClientConnectorCertificateError as error:
            return url, describe_error(error)
        except aiohttp.ClientError as error:
            return url, f"unreachable ({type(error).__name__})"
        return url, HEALTHY

    return dict(await asyncio.gather(*map(check_node, urls)))
