"""Runs a benchmark's nodes on virtual hosts, each with its own address, disk and clocks."""

import asyncio
import errno
import itertools
import os
import pkgutil
import random
import re
import time
from collections.abc import AsyncIterator, Iterator, Mapping
from contextlib import (
    AbstractAsyncContextManager,
    AbstractContextManager,
    ExitStack,
    asynccontextmanager,
    contextmanager,
    suppress,
)
from pathlib import Path
from typing import Any, get_args
from unittest import mock

import msgspec

from devtools.faults.disk import VirtualDisk
from devtools.faults.namespaces import advance_monotonic_clock, enter_namespace, isolate_thread
from devtools.faults.network import CLIENTS, Direction, Link, VirtualNetwork
from devtools.faults.object_store import CREDENTIALS, run_object_store
from devtools.faults.pool_operator import PoolOperator
from devtools.faults.scenarios import REPLACEMENTS
from devtools.faults.sites import Sites
from devtools.faults.throttling import DiskQueue, set_disk_rate, throttle_reads, throttle_syncs
from hearthline.bench.addresses import build_config
from hearthline.bench.nodes import MachineNodes
from hearthline.bench.plan import MachineContext
from hearthline.bench.scenario import LEADER, Action, Fault, SiteAction
from hearthline.pool.files import write_atomically
from hearthline.protocol.errors import HearthlineError

_MAX_UPTIME_S = 100_000
_STALL_RANGE_S = (0.1, 2.0)
_STALL_GAP_S = 0.1
_MAX_CLOCK_STEP_S = 365 * 86_400
_PARTIAL_CUT_PROBABILITY = 0.3  # per direction, so about half of the hosts stay connected
_RESTART_TIMEOUT_S = 10  # another fault can cost the quorum during a rolling restart
_SLOWDOWN_FACTOR = 100
_BYTES_PER_MBIT = 125_000
_LINK_DIRECTIONS: dict[Action, Direction] = {
    "slow_uplink": "up",
    "slow_downlink": "down",
    "slow_to_clients": "clients",
}
_THROTTLES = ("throttle_writes", "throttle_reads")
_SQLITE_ERRORS = {
    errno.EIO: ["disk I/O error"],
    errno.ENOSPC: ["disk I/O error", "database or disk is full"],
}
# What a coordinator, a storage node, a validator and a reference worker log once they have started.
_STARTED_PATTERN = re.compile(
    r" listens on | serves \d+ blobs |self-test passed|key \w+ in .+ has "
)


class VirtualHostNodes(MachineNodes):
    """Gives a virtual host to each server, each target of a fault and each node of a site."""

    def __init__(self, context: MachineContext) -> None:
        super().__init__(context)
        self._directory = context.data_directory / "hosts"
        self._directory.mkdir()
        config, scenario = self.pool.config, context.plan.scenario
        names = {node.name for node in config.coordinators} | {node.name for node in config.storage}
        names |= {fault.target for fault in scenario.faults if not fault.target.startswith(LEADER)}
        self._sites = Sites(context.plan, config)
        names.update(self._sites.node_names)
        self._throttles = {fault.action for fault in scenario.faults}.intersection(_THROTTLES)
        # Each role has one spare host, which is named like a further node.
        self._spare_hosts = {
            role: f"{role}-{len(nodes)}"
            for role, nodes in (("storage", config.storage), ("coordinator", config.coordinators))
            if any(fault.action in REPLACEMENTS for fault in scenario.faults)
        }
        spare_hosts = list(self._spare_hosts.values())
        self.network = VirtualNetwork(self._directory, sorted(names) + spare_hosts)
        if scenario.link_mbit_s:
            self.network.limit_links(scenario.link_mbit_s * _BYTES_PER_MBIT)
        names.update(spare_hosts)
        self._hosts = {name: name for name in names}  # by node name
        self._log_offsets: dict[str, int] = {}  # at each node's latest start
        self.disks = {
            name: VirtualDisk(self._directory / f"{name}.ext4", context.data_directory / name)
            for name in names
        }
        for name in names:
            self.set_clock_offset(name, 0)
            for action in self._throttles:
                set_disk_rate(self._directory / f"{name}.{action}", 0)
        storage_hosts = [node.name for node in config.storage] + spare_hosts  # for the certificate
        host_config = build_config(
            [str(self.network.get_address(node.name)) for node in config.coordinators],
            [
                (str(self.network.get_address(host)), self._sites.get_site(host))
                for host in storage_hosts
            ],
            scenario.placement.base_port,
            context.run_directory if scenario.tls else None,
        )
        storage = host_config.storage[: len(config.storage)]
        self._spare_storage = host_config.storage[len(storage) :]
        self._operator = PoolOperator(self.pool)
        self._operator.write_config(
            msgspec.structs.replace(host_config, storage=storage, parameters=config.parameters)
        )

    def apply_fault(
        self, fault: Fault, name: str, disk_copy: Path | None = None
    ) -> AbstractAsyncContextManager[None]:
        """Return a context during which `fault` applies to node `name`."""
        action, host = fault.action, self._hosts.get(name, name)
        bytes_per_s = self.pool.config.parameters.storage_bytes_per_s // _SLOWDOWN_FACTOR
        if fault.rate_mbit_s is not msgspec.UNSET:
            bytes_per_s = round(fault.rate_mbit_s * _BYTES_PER_MBIT)
        if action in _LINK_DIRECTIONS:
            return _hold_context(
                self.network.slow_link(host, _LINK_DIRECTIONS[action], bytes_per_s)
            )
        if action in get_args(SiteAction):
            node_names = {host: name for name, host in self._hosts.items()}
            links = [
                (source, destination)
                for source, destination in itertools.permutations(self.network.host_names, 2)
                if self._sites.is_cut(
                    action, name, node_names.get(source, ""), node_names.get(destination, "")
                )
            ]
            return _hold_context(self.network.cut_links(links))
        if action.startswith(("isolate", "partition", "partial_partition")):
            return self._partition_node(action, name)
        match action:
            case "drop_large_packets":
                return _hold_context(self.network.drop_large_packets(host))
            case "throttle_writes" | "throttle_reads":
                return self._throttle_disk(action, name, bytes_per_s)
            case "hung_disk":
                return self._hang_disk(name)
            case "failing_disk":
                return self._fail_disk(name)
            case "replace_host":
                return self._replace_host(name)
            case "migrate_storage":
                return self._migrate_storage(name)
            case "full_disk":
                return self._fill_disk(name)
            case "slow_disk":
                return self._stall_disk(name)
            case "clock_step":
                return self._step_clock(name)
        return super().apply_fault(fault, name, disk_copy)

    def list_affected_nodes(self, action: Action, name: str) -> list[str]:
        """Return the nodes that `action` makes faulty if its target is node `name`."""
        if action in get_args(SiteAction):
            return self._sites.list_affected_nodes(action, name)
        return super().list_affected_nodes(action, name)

    def start_node(
        self, name: str, target: str, arguments: Mapping[str, object] | None = None, **options: Any
    ) -> None:
        """Start node `name`, on its virtual host if it has one."""
        if name in self.disks:
            arguments = {
                "namespace_path": self.network.get_namespace_path(self._hosts[name]),
                "clock_path": self._directory / f"{name}.clock",
                "rate_paths": {
                    item: self._directory / f"{name}.{item}" for item in self._throttles
                },
                "disk_directory": self._data_directory / name,
                "target": target,
                "arguments": arguments or {},
            }
            target = f"{__name__}:run_on_host"
        super().start_node(name, target, arguments, **options)

    def restart_node(self, name: str) -> None:
        """Start node `name` with its last arguments, and record where its new log lines begin."""
        path = self.get_log_path(name)
        self._log_offsets[name] = path.stat().st_size if path.exists() else 0
        super().restart_node(name)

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
        """Cut node `name` off from the coordinators (`partition`), or else from all hosts.

        `partial_partition` cuts a random part of those links, each direction separately.
        """
        host, prefix = self._hosts[name], "coordinator" if action.startswith("partition") else ""
        others = [
            other for other in self.network.host_names if other != host and other.startswith(prefix)
        ]
        links: list[Link] = []
        if not action.endswith("_inbound"):
            links += [(host, other) for other in others]
        if not action.endswith("_outbound"):
            links += [(other, host) for other in others]
        if action == "partial_partition":
            links = [link for link in links if self._rng.random() < _PARTIAL_CUT_PROBABILITY]
            with self.get_log_path(name).open("a") as log:
                print(f"partial_partition cuts {links}", file=log)
        with self.network.cut_links(links):
            yield

    @asynccontextmanager
    async def _fill_disk(self, name: str) -> AsyncIterator[None]:
        """A node that has started must keep running. One that is starting may exit with ENOSPC."""
        async with self._locks[name]:
            is_starting = self._mark_stopped_if_starting(name)
            with self.disks[name].occupy_free_space():
                yield
            if is_starting:
                exit_code = self.get_exit_codes().get(name)
                if is_error_at_start(exit_code, self._read_log(name), errno.ENOSPC):
                    self.restart_node(name)
                self.stopped_names.discard(name)  # so that any other exit fails the run

    def _mark_stopped_if_starting(self, name: str) -> bool:
        """Return whether node `name` is still starting; if so, the caller checks its exit."""
        if is_starting := self.is_running(name) and not has_started(self._read_log(name)):
            self.stopped_names.add(name)
        return is_starting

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
    async def _throttle_disk(
        self, action: Action, name: str, bytes_per_s: int
    ) -> AsyncIterator[None]:
        async with self._locks[name]:
            set_disk_rate(rate_path := self._directory / f"{name}.{action}", bytes_per_s)
            yield
            set_disk_rate(rate_path, 0)

    @asynccontextmanager
    async def _hang_disk(self, name: str) -> AsyncIterator[None]:
        async with self._locks[name]:
            with ExitStack() as stack:
                await asyncio.to_thread(stack.enter_context, self.disks[name].block_writes())
                yield

    @asynccontextmanager
    async def _fail_disk(self, name: str) -> AsyncIterator[None]:
        """Fail the reads and writes of the running node `name` with EIO, then reboot its host.

        A node that has started must keep running. One that is still starting may exit with EIO.
        """
        async with self._locks[name]:
            is_starting = self._mark_stopped_if_starting(name)
            self.disks[name].drop_unsynced_writes()
            yield
            exit_code = self.get_exit_codes().get(name)  # a restart would hide an unexpected exit
            if exit_code is None or (
                is_starting and is_error_at_start(exit_code, self._read_log(name), errno.EIO)
            ):
                self.stopped_names.add(name)
                self.kill_node(name)
                await asyncio.to_thread(self.disks[name].remount)
                self.restart_node(name)
                self.stopped_names.discard(name)
            else:
                if is_starting:
                    self.stopped_names.discard(name)  # so that its exit fails the run
                await asyncio.to_thread(self.disks[name].remount)

    def _read_log(self, name: str) -> str:
        """Return what node `name` has logged since its latest start."""
        with self.get_log_path(name).open("a+b") as file:  # a new process may have no log yet
            file.seek(self._log_offsets[name])
            return file.read().decode(errors="replace")

    @asynccontextmanager
    async def _replace_host(self, name: str) -> AsyncIterator[None]:
        """Destroy server `name`, then start it with an empty disk at a new address."""
        async with self._crash_node("destroy", name, None):
            yield
        role = name.partition("-")[0]
        async with self._locks[name]:
            self._hosts[name] = self._take_spare_host(role)
            address = str(self.network.get_address(self._hosts[name]))
            await self._operator.change_address(name, address)
            start_server = self.start_storage if role == "storage" else self.start_coordinator
            start_server(name, data_directory=self._data_directory / name)
            self.stopped_names.discard(name)
        if role == "storage":
            await self._operator.run_pool_command("apply")
            return
        others = [node for node in self.pool.config.coordinators if node.name != name]
        for node in others:
            async with self._crash_node("kill", node.name, None):
                pass
            if len(others) > 2:  # with three coordinators, the pool pauses until all have restarted
                with suppress(TimeoutError):
                    await asyncio.wait_for(self.wait_for_health(node.url), _RESTART_TIMEOUT_S)

    @asynccontextmanager
    async def _migrate_storage(self, name: str) -> AsyncIterator[None]:
        """Add a storage node, then remove `name`, and destroy it after its handover."""
        new_name = self._take_spare_host("storage")
        url = next(node.url for node in self.pool.config.storage if node.name == name)
        await self._operator.run_pool_command("add-storage", new_name, self._spare_storage[0].url)
        self.start_storage(new_name, data_directory=self._data_directory / new_name)
        yield
        await self._operator.run_pool_command("remove-storage", name)
        await self._operator.wait_for_handover(url)
        async with self._crash_node("destroy", name, None):
            pass

    def _take_spare_host(self, role: str) -> str:
        if role not in self._spare_hosts:
            raise HearthlineError("a run can replace only one coordinator and one storage node")
        return self._spare_hosts.pop(role)

    @asynccontextmanager
    async def _step_clock(self, name: str) -> AsyncIterator[None]:
        self.set_clock_offset(name, self._rng.uniform(-1, 1) * _MAX_CLOCK_STEP_S)
        yield
        self.set_clock_offset(name, 0)


@asynccontextmanager
async def _hold_context(context: AbstractContextManager[None]) -> AsyncIterator[None]:
    with context:
        yield


def has_started(log_text: str) -> bool:
    """Return whether the process that logged `log_text` has finished its start."""
    return _STARTED_PATTERN.search(log_text) is not None


def is_error_at_start(exit_code: int | None, log_text: str, error_number: int) -> bool:
    """Return whether a process exited with the message of `error_number` while it started."""
    last_line = log_text.rstrip().rpartition("\n")[2]
    messages = [os.strerror(error_number), *_SQLITE_ERRORS[error_number]]
    has_message = any(message in last_line for message in messages)
    return exit_code == 1 and has_message and not has_started(log_text)


def run_on_host(
    namespace_path: Path,
    clock_path: Path,
    rate_paths: Mapping[str, Path],  # by action
    disk_directory: Path,
    target: str,
    arguments: Mapping[str, object],
) -> object:
    """Call `target` in a network namespace. The monotonic clock has a new origin at each start."""
    with namespace_path.open() as namespace:
        enter_namespace(namespace.fileno())
    advance_monotonic_clock(random.SystemRandom().randint(1, _MAX_UPTIME_S))
    get_wall_time = time.time
    time.time = lambda: get_wall_time() + float(clock_path.read_bytes())
    time.time_ns = lambda: round(time.time() * 1e9)
    if rate_path := rate_paths.get("throttle_writes"):
        throttle_syncs(DiskQueue(rate_path))
    if rate_path := rate_paths.get("throttle_reads"):
        throttle_reads(DiskQueue(rate_path), disk_directory)
    return pkgutil.resolve_name(target)(**arguments)


@contextmanager
def open_virtual_hosts(context: MachineContext) -> Iterator[MachineNodes]:
    """Yield the nodes of a run. This is the `launcher` of a scenario with host faults."""
    with isolate_thread(), VirtualHostNodes(context) as nodes:
        yield nodes


@contextmanager
def open_hosts_with_bucket(context: MachineContext) -> Iterator[MachineNodes]:
    """Like `open_virtual_hosts`, with an object store on the clients' host."""
    with (
        mock.patch.dict(os.environ, CREDENTIALS),
        isolate_thread(),
        VirtualHostNodes(context) as nodes,
    ):
        address = str(nodes.network.get_address(CLIENTS))
        with run_object_store(context.data_directory / "bucket", address) as (_, object_store):
            config = msgspec.structs.replace(nodes.pool.config, object_store=object_store)
            PoolOperator(nodes.pool).write_config(config)
            yield nodes
