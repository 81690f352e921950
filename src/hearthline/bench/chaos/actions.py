"""What each fault action does to a node, and how it is undone."""

import asyncio
import shutil
import tempfile
from collections import defaultdict
from collections.abc import AsyncIterator
from contextlib import AbstractAsyncContextManager, asynccontextmanager, suppress
from pathlib import Path

from hearthline.bench.chaos.hosts import VirtualHostPool
from hearthline.bench.chaos.namespaces import run_command
from hearthline.bench.chaos.network import Link
from hearthline.bench.plan import MachineContext
from hearthline.bench.scenario import Action
from hearthline.local.processes import ProcessGroup

BLOB_PATTERN = "blobs-v1/*/*"
_STALL_RANGE_S = (0.1, 2.0)
_STALL_GAP_S = 0.1
_MAX_CLOCK_STEP_S = 365 * 86_400


class FaultActions:
    """Applies actions to the nodes of `group`. A killed node is in `stopped_names`."""

    def __init__(
        self, context: MachineContext, group: ProcessGroup, stopped_names: set[str]
    ) -> None:
        self._directory = context.data_directory
        self._group = group
        self._stopped_names = stopped_names
        self._rng = context.plan.create_rng("fault-actions")
        # Process and disk faults of one node run one after another; the other faults overlap.
        self._locks: dict[str, asyncio.Lock] = defaultdict(asyncio.Lock)

    @property
    def _hosts(self) -> VirtualHostPool:
        assert isinstance(self._group, VirtualHostPool)
        return self._group

    def apply_action(
        self, action: Action, name: str, disk_copy: Path | None = None
    ) -> AbstractAsyncContextManager[None]:
        """Return a context during which `action` applies to node `name`."""
        match action:
            case "kill" | "power_loss" | "empty_disk" | "old_disk" | "destroy":
                return self._crash_node(action, name, disk_copy)
            case "pause":
                return self._pause_node(name)
            case "isolate" | "partition" | "partition_inbound" | "partition_outbound":
                return self._partition_node(action, name)
            case "full_disk":
                return self._fill_disk(name)
            case "slow_disk":
                return self._slow_disk(name)
            case "clock_step":
                return self._step_clock(name)
            case "corrupt_blobs" | "delete_blobs":
                return self._damage_blobs(action, name)

    async def copy_disk(self, name: str) -> Path:
        """Return a point-in-time copy of the data directory of node `name`, for `old_disk`."""
        copy = Path(tempfile.mkdtemp(prefix=f"copy-of-{name}-", dir=self._directory))
        async with self._pause_node(name):
            await asyncio.sleep(0.02)  # system calls in progress finish before the process stops
            await asyncio.to_thread(_copy_contents, self._directory / name, copy)
        return copy

    @asynccontextmanager
    async def _pause_node(self, name: str) -> AsyncIterator[None]:
        async with self._locks[name]:
            self._group.pause(name)
            yield
            self._group.resume(name)

    @asynccontextmanager
    async def _crash_node(
        self, action: Action, name: str, disk_copy: Path | None
    ) -> AsyncIterator[None]:
        async with self._locks[name]:
            if not self._group.is_running(name):  # a restart would hide an unexpected exit
                yield
                return
            self._stopped_names.add(name)
            self._group.pause(name)
            await asyncio.sleep(0)  # nodes that crash together all stop before the first is killed
            if action == "power_loss":
                self._hosts.disks[name].drop_unsynced_writes()
            self._group.kill(name)
            yield
            await asyncio.to_thread(self._prepare_disk, action, name, disk_copy)
            if action != "destroy":
                self._group.restart(name)
                self._stopped_names.discard(name)

    def _prepare_disk(self, action: Action, name: str, disk_copy: Path | None) -> None:
        if action == "power_loss":
            self._hosts.disks[name].remount()
        elif action != "kill":
            shutil.rmtree(self._directory / name, ignore_errors=True)  # a mount point remains
        if disk_copy is not None:
            _copy_contents(disk_copy, self._directory / name)

    @asynccontextmanager
    async def _partition_node(self, action: Action, name: str) -> AsyncIterator[None]:
        """Cut node `name` off from all hosts (`isolate`), or else from the coordinators."""
        network = self._hosts.network
        others = [
            other
            for other in network.host_names
            if other != name and (action == "isolate" or other.startswith("coordinator"))
        ]
        links: list[Link] = []
        if action != "partition_inbound":
            links += [(name, other) for other in others]
        if action != "partition_outbound":
            links += [(other, name) for other in others]
        with network.cut_links(links):
            yield

    @asynccontextmanager
    async def _fill_disk(self, name: str) -> AsyncIterator[None]:
        async with self._locks[name]:
            with self._hosts.disks[name].occupy_free_space():
                yield

    @asynccontextmanager
    async def _slow_disk(self, name: str) -> AsyncIterator[None]:
        is_over = asyncio.Event()

        async def stall_repeatedly() -> None:
            while not is_over.is_set():
                duration_s = self._rng.uniform(*_STALL_RANGE_S)
                await asyncio.to_thread(self._hosts.disks[name].stall_writes, duration_s)
                await asyncio.sleep(_STALL_GAP_S)

        async with self._locks[name], asyncio.TaskGroup() as tasks:
            tasks.create_task(stall_repeatedly())
            yield
            is_over.set()

    @asynccontextmanager
    async def _step_clock(self, name: str) -> AsyncIterator[None]:
        self._hosts.set_clock_offset(name, self._rng.uniform(-1, 1) * _MAX_CLOCK_STEP_S)
        yield
        self._hosts.set_clock_offset(name, 0)

    @asynccontextmanager
    async def _damage_blobs(self, action: Action, name: str) -> AsyncIterator[None]:
        """Flip a bit in, or delete, every blob of a running storage node."""
        async with self._locks[name]:
            for path in list((self._directory / name).glob(BLOB_PATTERN)):
                with suppress(FileNotFoundError), path.open("r+b") as file:
                    if action == "delete_blobs":
                        path.unlink()
                    elif data := file.read():
                        file.seek(offset := int(self._rng.integers(len(data))))
                        file.write(bytes([data[offset] ^ 1]))
        yield


def _copy_contents(source: Path, destination: Path) -> None:
    # etcd preallocates 128 MB, which a sparse copy skips.
    run_command("cp", "--archive", "--sparse=always", "--no-target-directory", source, destination)
