"""Samples the event-loop load and the accepted connections of one server from its metrics."""

import asyncio
import time
from collections import Counter
from contextlib import suppress

import aiohttp
from prometheus_client.parser import text_string_to_metric_families

from hearthline.bench.events import ServerSample
from hearthline.bench.history import Recorder
from hearthline.bench.plan import MachineContext
from hearthline.bench.timing import SAMPLE_INTERVAL_S
from hearthline.bench.watcher import PoolWatcher
from hearthline.client.sessions import create_session
from hearthline.protocol.records import Phase

_LOOP_METRIC = "hearthline_loop_cpu_seconds_total"
_METRICS = (
    _LOOP_METRIC,
    "hearthline_accepted_connections_total",
    "hearthline_first_requests_total",
)


async def sample_server(context: MachineContext, watcher: PoolWatcher, name: str, url: str) -> None:
    """Record a `ServerSample` of server `name` in each interval of an open round."""
    recorder, previous, previous_time_s = Recorder(context), Counter[str](), time.monotonic()
    async with create_session(context.pool.config.ca_file) as session:
        while True:
            await asyncio.sleep(SAMPLE_INTERVAL_S)
            status = watcher.status
            deadline_s = watcher.convert_to_local_s(status.reveal_deadline_ms)
            with suppress(aiohttp.ClientError, OSError):
                async with session.get(f"{url}/metrics", raise_for_status=True) as response:
                    counters, time_s = _parse_counters(await response.text()), time.monotonic()
                has_restarted = counters[_LOOP_METRIC] < previous[_LOOP_METRIC]
                increments = dict(counters if has_restarted else counters - previous)
                sample = ServerSample(
                    status.round_number,
                    name,
                    deadline_offset_s=round(time_s - deadline_s),
                    duration_ms=round((time_s - previous_time_s) * 1000),
                    loop_cpu_ms=increments.pop(_LOOP_METRIC, 0),
                    connection_counts=increments,
                )
                if status.phase is not Phase.FINAL:
                    recorder.record_event(sample)
                previous, previous_time_s = counters, time_s


def _parse_counters(text: str) -> Counter[str]:
    """Return the connection counts by port and route, and the loop's CPU ms under its metric."""
    lines = [line for line in text.splitlines() if line.startswith(_METRICS)]
    counters = Counter[str]()
    for family in text_string_to_metric_families("\n".join(lines)):
        for sample in family.samples:
            if sample.name == _LOOP_METRIC:
                counters[_LOOP_METRIC] = round(sample.value * 1000)
            else:
                counters[sample.labels.get("port") or sample.labels["route"]] += round(sample.value)
    return counters
