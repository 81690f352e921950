"""Records which nodes the coordinators report as slow, silent or absent."""

import asyncio
import re
from collections.abc import Iterator, Mapping
from contextlib import suppress
from typing import Any

import aiohttp
from prometheus_client.parser import text_string_to_metric_families

from hearthline.bench.events import NodesReported
from hearthline.bench.history import Recorder
from hearthline.bench.plan import MachineContext
from hearthline.bench.timing import SAMPLE_INTERVAL_S
from hearthline.bench.watcher import PoolWatcher
from hearthline.client.coordinator import CoordinatorClient
from hearthline.client.failover import REQUEST_ERRORS
from hearthline.client.sessions import create_session
from hearthline.pool.config import CoordinatorConfig
from hearthline.timing import REQUEST_TIMEOUT_S

_SERVER_PATTERN = re.compile(r"\b(?:coordinator|storage)-\d+\b")
_KEY_PREFIX_PATTERN = re.compile(r"\b[0-9a-f]{8}\b")
_FAULT_PREFIXES = ("down_", "slow_")


async def read_reported_nodes(
    context: MachineContext, watcher: PoolWatcher, coordinator: CoordinatorConfig
) -> None:
    """Record each change of the nodes that `coordinator` reports, until cancelled."""
    recorder, plan = Recorder(context), context.plan
    keys = plan.derive_validator_keys(1)[: plan.honest_validator_count]
    validator_names = {key[:8]: plan.get_validator_name(i, 1) for i, key in enumerate(keys)}
    previous: dict[str, dict[str, str]] = {}

    async def fetch_reports(session: aiohttp.ClientSession) -> dict[str, dict[str, str]]:
        client = CoordinatorClient(coordinator.url, session=session, timeout_s=REQUEST_TIMEOUT_S)
        names = dict(find_status_names(await client.send_request("/v1/status", dict[str, Any])))
        alerts = await client.send_request("/v1/alerts", list[dict[str, str]])
        names |= find_alert_names(alerts, coordinator.name, validator_names)
        async with session.get(f"{coordinator.url}/metrics", raise_for_status=True) as response:
            return {"status": names, "metrics": dict(find_metric_names(await response.text()))}

    async with create_session(context.pool.config.ca_file) as session:
        await watcher.wait_until(lambda: watcher.status.round_number > 0)
        while True:
            with suppress(*REQUEST_ERRORS):
                async with asyncio.timeout(REQUEST_TIMEOUT_S):
                    reports = await fetch_reports(session)
                for source, texts in reports.items():
                    if texts.keys() != previous.get(source, {}).keys():
                        time_ms = recorder.get_time_ms()
                        recorder.record_event(
                            NodesReported(coordinator.name, source, time_ms, texts)
                        )
                previous = reports
            await asyncio.sleep(SAMPLE_INTERVAL_S)


def find_status_names(status: Mapping[str, Any]) -> Iterator[tuple[str, str]]:
    """Yield each node that `status` lists as down or slow, with the field."""
    for field, names in status.items():
        if field.startswith(_FAULT_PREFIXES):
            yield from ((name, field) for name in names)


def find_alert_names(
    alerts: list[dict[str, str]], own_name: str, validator_names: Mapping[str, str]
) -> Iterator[tuple[str, str]]:
    """Yield each node that an error of coordinator `own_name` blames, with the message."""
    for text in [alert["message"] for alert in alerts if alert["severity"] == "error"]:
        for name in _SERVER_PATTERN.findall(text.replace(f"does not answer {own_name}", "")):
            yield name, text
        for prefix in validator_names.keys() & _KEY_PREFIX_PATTERN.findall(text):
            yield validator_names[prefix], text


def find_metric_names(text: str) -> Iterator[tuple[str, str]]:
    """Yield each node that the Prometheus `text` labels as down or slow, with the metric."""
    for family in text_string_to_metric_families(text):
        if family.name.removeprefix("hearthline_").startswith(_FAULT_PREFIXES):
            for sample in family.samples:
                if sample.value:
                    yield from ((name, family.name) for name in sample.labels.values())
