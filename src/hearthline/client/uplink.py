"""Measures the upload rate to a pool's storage nodes."""

import asyncio
import contextlib
import os
import time

from hearthline.client.failover import REQUEST_ERRORS
from hearthline.client.home_transport import HomeTransport
from hearthline.client.storage_transport import StorageTransport
from hearthline.client.timing import MIN_UPLINK_PROBE_S
from hearthline.timing import NODE_TIMEOUT_S, REQUEST_TIMEOUT_S

PROBE_PATH = "/v1/uplink-probes"
MAX_PROBE_SIZE = 2**22

_PROBE_SIZES = [1 << exponent for exponent in range(14, 23, 2)]
_MAX_ATTEMPT_COUNT = 3
_CONFIRMATION_COUNT = 2  # one low rate may be the storage node's fault


async def measure_uplink(home: HomeTransport, sufficient_rate: float) -> float | None:
    """Return the upload rate in bytes per second, or None if too few storage nodes answer.

    Measuring ends once the rate reaches `sufficient_rate`, so such a result is a lower bound.
    """
    storage, names = home.storage, [node.name for node in home.list_nodes()]
    rates: list[float] = []
    for name in (names * _MAX_ATTEMPT_COUNT)[:_MAX_ATTEMPT_COUNT]:
        with contextlib.suppress(*REQUEST_ERRORS):
            rates.append(await _measure_node(storage, name, sufficient_rate))
            if rates[-1] >= sufficient_rate or len(rates) == _CONFIRMATION_COUNT:
                return max(rates)
    return None


async def _measure_node(storage: StorageTransport, name: str, sufficient_rate: float) -> float:
    async with asyncio.timeout(NODE_TIMEOUT_S):
        await _send_probe(storage, name, 0)
    for size in _PROBE_SIZES:
        start_s = time.monotonic()
        with contextlib.suppress(TimeoutError):  # the rate is then an upper bound
            async with asyncio.timeout(REQUEST_TIMEOUT_S):
                await _send_probe(storage, name, size)
        duration_s = time.monotonic() - start_s
        if duration_s >= MIN_UPLINK_PROBE_S or size >= sufficient_rate * MIN_UPLINK_PROBE_S:
            return size / duration_s
    # The link is too fast for the largest probe to show a limit.
    return max(sufficient_rate, size / duration_s)


async def _send_probe(storage: StorageTransport, name: str, size: int) -> None:
    body = storage.split_upload(os.urandom(size))  # incompressible, like an update
    headers = {"Content-Length": str(size)}
    await storage.send_request(name, "PUT", PROBE_PATH, type(None), headers=headers, data=body)
