"""Runs a benchmark's nodes on virtual hosts, each with its own address, disk and clocks."""

import asyncio
import pkgutil
import random
import time
from collections.abc import AsyncIterator, Iterator, Mapping
from contextlib import AbstractAsyncContextManager, asynccontextmanager, contextmanager
from pathlib import Path
from typing import Any

import msgspec

from devtools.faults.disk import VirtualDisk
from devtools.faults.namespaces import advance_monotonic_clock, enter_namespace, isolate_thread
from devtools.faults.network import Link, VirtualNetwork
from hearthline.bench.addresses import build_config
from hearthline.bench.nodes import MachineNodes
from hearthline.bench.plan import MachineContext
from hearthline.bench.scenario import LEADER, Action
from hearthline.pool.config import write_config
from hearthline.pool.files import write_atomically

_MAX_UPTIME_S = 100_000
_STALL_RANGE_S = (0.1, 2.0)
_STALL_GAP_S = 0.1
_MAX_CLOCK_STEP_S = 365 * 86_400


class VirtualHostNodes(MachineNodes):
    """Gives a virtual host to each server, and to each other node that a fault targets."""

    def __init__(self, context: MachineContext) -> None:
        super().__init__(context)
        self._directory = context.data_directory / "hosts"
        self._directory.mkdir()
        config, scenario = self.pool.config, context.plan.scenario
        names = {node.name for node in config.coordinators} | {node.name for node in config.storage}
        names |= {fault.target for fault in scenario.faults if not fault.target.startswith(LEADER)}
        self.network = VirtualNetwork(self._directory, sorted(names))
        self.disks = {
            name: VirtualDisk(self._directory / f"{name}.ext4", context.data_directory / name)
            for name in names
        }
        for name in names:
            self.set_clock_offset(name, 0)
        host_config = build_config(
            [str(self.network.get_address(node.name)) for node in config.coordinators],
            [(str(self.network.get_address(node.name)), "") for node in config.storage],
            scenario.placement.base_port,
            context.run_directory if scenario.tls else None,
        )
        host_config = msgspec.structs.replace(host_config, parameters=config.parameters)
        write_config(self.pool.config_path, host_config)
        del self.pool.config  # the cached content of the previous file

    def apply_action(
        self, action: Action, name: str, disk_copy: Path | None = None
    ) -> AbstractAsyncContextManager[None]:
        """Return a context during which `action` applies to node `name`."""
        match action:
            case "isolate" | "partition" | "partition_inbound" | "partition_outbound":
                return self._partition_node(action, name)
            case "full_disk":
                return self._fill_disk(name)
            case "slow_disk":
                return self._stall_disk(name)
            case "clock_step":
                return self._step_clock(name)
        return super().apply_action(action, name, disk_copy)

    def start_node(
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
        super().start_node(name, target, arguments, **options)

    def set_clock_offset(self, name: str, offset_s: float) -> None:
        """Step the wall clock of the Python process of node `name` to real time plus `offset_s`."""
        write_atomically(self._directory / f"{name}.clock", b"%f" % offset_s)

    def _kill_paused_node(self, action: Action, name: str) -> None:
        if action == "power_loss":
            self.disks[name].drop_unsynced_writes()
        self.kill_node(name)

    def _prepare_disk(self, action: Action, name: str, disk_copy: Path | None) -> None:
        if action == "power_loss":
            self.disks[name].remount()
        else:
            super()._prepare_disk(action, name, disk_copy)

    @asynccontextmanager
    async def _partition_node(self, action: Action, name: str) -> AsyncIterator[None]:
        """Cut node `name` off from all hosts (`isolate`), or else from the coordinators."""
        others = [
            other
            for other in self.network.host_names
            if other != name and (action == "isolate" or other.startswith("coordinator"))
        ]
        links: list[Link] = []
        if action != "partition_inbound":
            links += [(name, other) for other in others]
        if action != "partition_outbound":
            links += [(other, name) for other in others]
        with self.network.cut_links(links):
            yield

    @asynccontextmanager
    async def _fill_disk(self, name: str) -> AsyncIterator[None]:
        async with self._locks[name]:
            with self.disks[name].occupy_free_space():
                yield

    @asynccontextmanager
    async def _stall_disk(self, name: str) -> AsyncIterator[None]:
        is_over = asyncio.Event()

        async def stall_repeatedly() -> None:
            while not is_over.is_set():
                duration_s = self._rng.uniform(*_STALL_RANGE_S)
                await asyncio.to_thread(self.disks[name].stall_writes, duration_s)
                await asyncio.sleep(_STALL_GAP_S)

        async with self._locks[name], asyncio.TaskGroup() as tasks:
            tasks.create_task(stall_repeatedly())
            yield
            is_over.set()

    @asynccontextmanager
    async def _step_clock(self, name: str) -> AsyncIterator[None]:
        self.set_clock_offset(name, self._rng.uniform(-1, 1) * _MAX_CLOCK_STEP_S)
        yield
        self.set_clock_offset(name, 0)


def run_on_host(
    namespace_path: Path, clock_path: Path, target: str, arguments: Mapping[str, object]
) -> object:
    """Call `target` in a network namespace. The monotonic clock has a new origin at each start."""
    with namespace_path.open() as namespace:
        enter_namespace(namespace.fileno())
    advance_monotonic_clock(random.SystemRandom().randint(1, _MAX_UPTIME_S))
    get_wall_time = time.time
    time.time = lambda: get_wall_time() + float(clock_path.read_bytes())
    time.time_ns = lambda: round(time.time() * 1e9)
    return pkgutil.resolve_name(target)(**arguments)


@contextmanager
def open_virtual_hosts(context: MachineContext) -> Iterator[MachineNodes]:
    """Yield the nodes of a run. This is the `launcher` of a scenario with host faults."""
    with isolate_thread(), VirtualHostNodes(context) as nodes:
        yield nodes
