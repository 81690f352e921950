"""What the fault schedules share: the pool's status, and the log of injected outages."""

import asyncio
import contextlib
import itertools
import json
import time

import aiohttp

from benchmarks.independent.history import OUTAGES_FILE
from benchmarks.independent.nodes import list_node_names, read_urls
from benchmarks.independent.recorder import PROTOCOL_HEADERS, create_session
from benchmarks.independent.schedules import group_by_role

POLL_INTERVAL_S = 0.5


@contextlib.contextmanager
def record_outage(options, names):
    """Log the start and end of a fault of `names` if they are a majority of a role of servers."""
    coordinators, storage, _ = group_by_role(list_node_names(options))
    is_outage = any(2 * len(set(role) & set(names)) > len(role) for role in (coordinators, storage))
    start_s = time.monotonic()
    try:
        yield
    finally:
        if is_outage and options.command == "run":
            with (options.directory / OUTAGES_FILE).open("a") as file:
                print(json.dumps({"start_s": start_s, "end_s": time.monotonic()}), file=file)


async def poll_statuses(nodes, options):
    """Yield the statuses of the coordinators in rotation. Raise if a node has exited."""
    async with create_session() as session:
        for url in itertools.cycle(read_urls(options.pool_directory, "coordinators").values()):
            await asyncio.sleep(POLL_INTERVAL_S)
            nodes.require_running()
            try:
                request = session.get(
                    f"{url}/v1/status", headers=PROTOCOL_HEADERS, raise_for_status=True
                )
                async with asyncio.timeout(POLL_INTERVAL_S), request as response:
                    status = await response.json()
            except (aiohttp.ClientError, TimeoutError):
                continue
            yield status
