"""Keeps a local pool's nodes running and reports their health."""

import asyncio
import contextlib
import time
from collections import Counter
from collections.abc import AsyncIterator

import msgspec

from hearthline.client.coordinator import CoordinatorClient
from hearthline.client.sessions import create_session
from hearthline.client.wire import LOST_LOG_MESSAGE
from hearthline.local.health import check_health
from hearthline.local.pool import LocalPool
from hearthline.local.timing import STABLE_UPTIME_S
from hearthline.pool.config import read_config
from hearthline.protocol.errors import HearthlineError, RefusedError
from hearthline.protocol.records import Status
from hearthline.timing import CHECK_INTERVAL_S, NODE_TIMEOUT_S

RUNNING = "running"
_MAX_CONSECUTIVE_FAILURES = 3


class PoolHealth(msgspec.Struct, frozen=True):
    """The state of each node by name, and the pool's status if a coordinator answered."""

    nodes: dict[str, str]
    status: Status | None


class Supervisor:
    """Restarts the nodes of `local_pool` that exit, unless pool.toml no longer lists them."""

    def __init__(self, local_pool: LocalPool) -> None:
        self._local_pool = local_pool
        self._config = local_pool.pool.config  # the last valid content of pool.toml
        self._start_times_s = dict.fromkeys(local_pool.names, time.monotonic())
        self._failure_counts: Counter[str] = Counter()

    async def watch_pool(self) -> AsyncIterator[PoolHealth]:
        """Yield the pool's health repeatedly. Raise HearthlineError if the pool cannot run."""
        async with create_session(self._config.ca_file) as session:
            while True:
                # A node's removal precedes its exit, so pool.toml is read after the exit codes.
                exit_codes = dict(self._local_pool.get_exit_codes())
                with contextlib.suppress(HearthlineError):  # a restarted server reports it
                    self._config = read_config(self._local_pool.pool.config_path)
                names = {node.url: node.name for node in self._config.coordinators}
                names |= {node.url: node.name for node in self._config.storage}
                client = CoordinatorClient(
                    self._config.coordinator_urls, session=session, timeout_s=NODE_TIMEOUT_S
                )
                nodes, status = dict.fromkeys(self._local_pool.names, RUNNING), None
                for url, state in (await check_health(session, names)).items():
                    nodes[names[url]] = state
                with contextlib.suppress(RefusedError):
                    status = await client.get_status()
                    if not status.round_number:
                        await self._check_log(client)
                yield PoolHealth(nodes | self._restart_exited_nodes(exit_codes), status)
                await asyncio.sleep(CHECK_INTERVAL_S)

    async def _check_log(self, client: CoordinatorClient) -> None:
        """Coordinators with empty disks look like those of a new pool, but can open no round."""
        alerts = await client.send_request("/v1/alerts", list[dict[str, str]])
        if any(LOST_LOG_MESSAGE in alert["message"] for alert in alerts):
            pool = self._local_pool.pool
            paths = (str(pool.get_node_directory(node.name)) for node in pool.config.coordinators)
            raise HearthlineError(
                f"{LOST_LOG_MESSAGE}; move {', '.join(paths)} away, and run "
                f"`hearthline pool restore {pool.path}`"
            )

    def _list_removed_names(self) -> set[str]:
        initial_names, names = (
            {node.name for node in config.coordinators}
            | {node.name for node in config.storage_processes}
            for config in (self._local_pool.pool.config, self._config)
        )
        return initial_names - names

    def _restart_exited_nodes(self, exit_codes: dict[str, int]) -> dict[str, str]:
        states = {}
        for name, exit_code in exit_codes.items():
            if name in self._list_removed_names():
                states[name] = "stopped, and removed from pool.toml"
                continue
            if time.monotonic() - self._start_times_s[name] > STABLE_UPTIME_S:
                self._failure_counts[name] = 0
            self._failure_counts[name] += exit_code > 0
            if self._failure_counts[name] == _MAX_CONSECUTIVE_FAILURES:
                self._local_pool.check_exit_codes()
            self._local_pool.restart_exited_node(name, self._config.coordinator_urls)
            self._start_times_s[name] = time.monotonic()
            states[name] = f"restarted after exit code {exit_code}"
        return states
