"""Runs a benchmark's nodes on virtual hosts, each with its own address, disk and clocks."""

import pkgutil
import random
import time
from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from pathlib import Path
from typing import Any, TypeVar

import msgspec
from yarl import URL

from hearthline.bench.chaos.disk import VirtualDisk
from hearthline.bench.chaos.namespaces import enter_namespace, isolate_thread
from hearthline.bench.chaos.network import VirtualNetwork
from hearthline.bench.plan import MachineContext
from hearthline.bench.scenario import LEADER
from hearthline.local.pool import LocalPool
from hearthline.pool.config import CoordinatorConfig, StorageConfig, write_config
from hearthline.pool.files import write_atomically

NodeT = TypeVar("NodeT", CoordinatorConfig, StorageConfig)

_MAX_UPTIME_S = 100_000


class VirtualHostPool(LocalPool):
    """Gives a virtual host to each server, and to each other node that a fault targets."""

    def __init__(self, context: MachineContext) -> None:
        super().__init__(context.pool, context.data_directory / "logs")
        self._directory = context.data_directory / "hosts"
        self._directory.mkdir()
        config = self.pool.config
        names = {node.name for node in config.coordinators} | {node.name for node in config.storage}
        targets = {fault.target for fault in context.plan.scenario.faults}
        names |= {target for target in targets if not target.startswith(LEADER)}
        self.network = VirtualNetwork(self._directory, sorted(names))
        self.disks = {
            name: VirtualDisk(self._directory / f"{name}.ext4", context.data_directory / name)
            for name in names
        }
        for name in names:
            self.set_clock_offset(name, 0)
        self.pool.config = msgspec.structs.replace(
            config,
            coordinators=tuple(self._assign_address(node) for node in config.coordinators),
            storage=tuple(self._assign_address(node) for node in config.storage),
            allow_cleartext=True,
        )
        write_config(self.pool.config_path, self.pool.config)

    def start(
        self, name: str, target: str, arguments: Mapping[str, object] | None = None, **options: Any
    ) -> None:
        """Start node `name`, on its virtual host if it has one."""
        if name in self.disks:
            arguments = {
                "namespace_path": self.network.get_namespace_path(name),
                "clock_path": self._directory / f"{name}.clock",
                "target": target,
                "arguments": arguments or {},
            }
            target = f"{__name__}:run_on_host"
        super().start(name, target, arguments, **options)

    def set_clock_offset(self, name: str, offset_s: float) -> None:
        """Step the wall clock of the Python process of node `name` to real time plus `offset_s`."""
        write_atomically(self._directory / f"{name}.clock", b"%f" % offset_s)

    def _assign_address(self, node: NodeT) -> NodeT:
        host = str(self.network.get_address(node.name))
        urls = {
            field: str(URL(value).with_host(host))
            for field, value in msgspec.structs.asdict(node).items()
            if field.endswith("url") and value
        }
        return msgspec.structs.replace(node, listen=f"{host}:{URL(node.url).port}", **urls)


def run_on_host(
    namespace_path: Path, clock_path: Path, target: str, arguments: Mapping[str, object]
) -> object:
    """Call `target` in a network namespace. The monotonic clock has a new origin at each start."""
    with namespace_path.open() as namespace:
        enter_namespace(namespace.fileno())
    get_wall_time, get_monotonic_time = time.time, time.monotonic
    uptime_s = random.SystemRandom().uniform(0, _MAX_UPTIME_S)
    time.time = lambda: get_wall_time() + float(clock_path.read_bytes())
    time.time_ns = lambda: round(time.time() * 1e9)
    time.monotonic = lambda: get_monotonic_time() + uptime_s
    return pkgutil.resolve_name(target)(**arguments)


@contextmanager
def open_process_group(context: MachineContext) -> Iterator[LocalPool]:
    """Return the processes of a machine, on virtual hosts if the scenario's faults need them."""
    if context.plan.scenario.needs_virtual_hosts:
        with isolate_thread(), VirtualHostPool(context) as hosts:
            yield hosts
    else:
        with LocalPool(context.pool, context.data_directory / "logs") as group:
            yield group
