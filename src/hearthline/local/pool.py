"""All nodes of a pool as processes on this machine."""

import asyncio
import os
import urllib.request
from collections.abc import Collection, Sequence
from pathlib import Path
from urllib.parse import urlsplit

from hearthline.client.sessions import create_session
from hearthline.local.health import HEALTHY, check_health
from hearthline.local.processes import ProcessGroup
from hearthline.pool.config import CoordinatorConfig, PoolConfig, StorageConfig
from hearthline.pool.directory import PoolDirectory
from hearthline.protocol.errors import HearthlineError

# Many model processes would starve the coordinators and storage nodes that share their cores. A few
# keep the normal priority, because any other program on the machine would starve them in turn.
_MAX_NORMAL_PRIORITY_COUNT = 8
_MODEL_NICENESS = 10


def list_joined_names(pool: PoolDirectory) -> list[str]:
    """Return the servers that got a join token, and so run from another directory."""
    names = [node.name for node in pool.config.coordinators]
    names += (node.name for node in pool.config.storage)
    return [name for name in names if pool.get_joined_marker(name).exists()]


def check_single_machine(config: PoolConfig, joined_names: Collection[str] = ()) -> None:
    """Refuse the copy of a deployed pool: its nodes and keys would then run twice."""
    advice = "start each node on its own machine with `hearthline coordinator` or `storage`"
    names: dict[str, str] = {}
    nodes: list[CoordinatorConfig | StorageConfig] = [*config.coordinators, *config.storage]
    nodes = [node for node in nodes if node.name not in joined_names]
    for node in nodes:
        if (name := names.setdefault(node.listen, node.name)) != node.name:
            raise HearthlineError(f"{name} and {node.name} both listen on {node.listen}; {advice}")

    async def check_coordinators() -> dict[str, str]:
        async with create_session(config.ca_file) as session:
            urls = (node.url for node in config.coordinators if node in nodes)
            return await check_health(session, urls)

    for url, state in asyncio.run(check_coordinators()).items():
        if state == HEALTHY:
            raise HearthlineError(f"a coordinator is already running at {url}; stop it first")


def bypass_proxies(config: PoolConfig) -> None:
    """Add the pool's hosts to `no_proxy`, for this process and the nodes that it starts."""
    urls = (*config.coordinator_urls, *(node.url for node in config.storage))
    hosts = sorted({urlsplit(url).hostname or "" for url in urls})
    if (previous := urllib.request.getproxies().get("no", "")) != "*":
        os.environ["no_proxy"] = ",".join(filter(None, [previous, *hosts]))


class LocalPool(ProcessGroup):
    """Starts the nodes of `pool` by name. Logs go to `log_directory`, by default `POOL/logs`."""

    def __init__(self, pool: PoolDirectory, log_directory: Path | None = None) -> None:
        # Validators and workers do not read pool.toml, so they get its authority this way.
        environment = {"SSL_CERT_FILE": pool.config.ca_file} if pool.config.ca_file else {}
        super().__init__(log_directory or pool.path / "logs", environment)
        self.pool = pool
        self.model_niceness = 0
        self._clients: dict[str, tuple[str, dict[str, object]]] = {}

    @property
    def urls(self) -> list[str]:
        """The URLs of the coordinators."""
        return list(self.pool.config.coordinator_urls)

    def set_model_process_count(self, count: int) -> None:
        """Set `model_niceness` for a machine that will run `count` validators and workers."""
        self.model_niceness = _MODEL_NICENESS if count > _MAX_NORMAL_PRIORITY_COUNT else 0

    def start_all(self, worker_count: int = 0) -> None:
        """Start the servers, the pool's validators and references, and `worker_count` workers."""
        validators = self.pool.list_node_names("validator")
        workers = self.pool.list_node_names("reference")
        workers += [f"worker-{index}" for index in range(worker_count)]
        self.set_model_process_count(len(validators) + len(workers))
        self.preload_torch()
        self.start_servers()
        for name in validators:
            self.start_validator(name)
        for name in workers:
            self.start_worker(name)

    def start_servers(self) -> None:
        """Start every coordinator and storage node of the configuration, but no joined one."""
        joined_names = list_joined_names(self.pool)
        for coordinator in self.pool.config.coordinators:
            if coordinator.name not in joined_names:
                self.start_coordinator(coordinator.name)
        for table in self.pool.config.storage:
            for process in () if table.name in joined_names else table.list_processes():
                self.start_storage(process.name)

    def start_coordinator(self, name: str, **options: object) -> None:
        """Start coordinator `name`; `options` are keyword arguments of `run_coordinator`."""
        self._start_server(name, "hearthline.local.coordinator:run_coordinator_process", options)

    def start_storage(self, name: str, **options: object) -> None:
        """Start storage node `name`; `options` are keyword arguments of `run_storage`."""
        self._start_server(name, "hearthline.local.storage:run_storage_process", options)

    def start_validator(self, name: str, **options: object) -> None:
        """Start validator `name`; `options` are keyword arguments of `run_validator`."""
        self._start_client(name, "hearthline.validator.node:run_validator", options)

    def start_worker(self, name: str, **options: object) -> None:
        """Start worker `name`; `options` are keyword arguments of `run_worker`."""
        self._start_client(name, "hearthline.worker.node:run_worker", options)

    def restart_exited_node(self, name: str, urls: Sequence[str]) -> None:
        """Start node `name` again. A validator or worker gets the coordinators' current `urls`."""
        if name in self._clients:
            target, options = self._clients[name]
            self._start_client(name, target, options | {"urls": list(urls)})
        else:
            self.restart_node(name)

    def _start_server(self, name: str, target: str, options: dict[str, object]) -> None:
        self.start_node(
            name, target, {"pool": PoolDirectory(self.pool.path), "name": name} | options
        )

    def _start_client(self, name: str, target: str, options: dict[str, object]) -> None:
        self._clients[name] = (target, options)
        defaults = {
            "urls": self.urls,
            "directory": self.pool.get_node_directory(name),
            "cache_directory": self.pool.public_directory,
        }
        self.start_node(
            name, target, defaults | options, uses_torch=True, niceness=self.model_niceness
        )
