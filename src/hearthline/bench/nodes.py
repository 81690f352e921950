"""The nodes of one machine, and the faults that need no privileges."""

import asyncio
import itertools
import os
import shutil
import signal
import subprocess
import tempfile
from collections import defaultdict
from collections.abc import AsyncIterator
from contextlib import AbstractAsyncContextManager, asynccontextmanager, suppress
from pathlib import Path

from hearthline.bench.plan import MachineContext
from hearthline.bench.scenario import Action, Fault
from hearthline.client.sessions import create_session
from hearthline.local.health import HEALTHY, check_health
from hearthline.local.pool import LocalPool
from hearthline.service.logs import TIMINGS_VARIABLE
from hearthline.timing import POLL_INTERVAL_S

BLOB_PATTERN = "blobs-v1/*/*"


class MachineNodes(LocalPool):
    """Starts nodes and applies faults to them. A node killed on purpose is in `stopped_names`."""

    def __init__(self, context: MachineContext) -> None:
        super().__init__(context.pool, context.data_directory / "logs")
        self._environment = {**self._environment, TIMINGS_VARIABLE: "1"}
        self.stopped_names: set[str] = set()
        self._data_directory = context.data_directory
        self._rng = context.plan.create_rng("fault-actions")
        # Process and disk faults of one node run one after another; the other faults overlap.
        self._locks: dict[str, asyncio.Lock] = defaultdict(asyncio.Lock)

    def apply_fault(
        self, fault: Fault, name: str, disk_copy: Path | None = None
    ) -> AbstractAsyncContextManager[None]:
        """Return a context during which `fault` applies to node `name`."""
        if (action := fault.action) == "pause":
            return self._suspend_node(name)
        if action == "rolling_restart":
            return self._restart_servers_in_turn(name)
        if action in ("corrupt_blobs", "delete_blobs"):
            return self._damage_blobs(action, name)
        return self._crash_node(action, name, disk_copy)

    def list_affected_nodes(self, action: Action, name: str) -> list[str]:
        """Return the nodes that `action` makes faulty if its target is node `name`."""
        return list(self._get_server_urls()) if action == "rolling_restart" else [name]

    async def wait_for_health(self, url: str) -> None:
        """Wait until the server at `url` is healthy."""
        async with create_session(self.pool.config.ca_file) as session:
            while (await check_health(session, [url]))[url] != HEALTHY:
                await asyncio.sleep(POLL_INTERVAL_S)

    async def copy_disk(self, name: str) -> Path:
        """Return a point-in-time copy of the data directory of node `name`, for `old_disk`."""
        copy = Path(tempfile.mkdtemp(prefix=f"copy-of-{name}-", dir=self._data_directory))
        async with self._suspend_node(name):
            await asyncio.sleep(0.02)  # system calls in progress finish before the process stops
            await asyncio.to_thread(_copy_contents, self._data_directory / name, copy)
        return copy

    @asynccontextmanager
    async def _suspend_node(self, name: str) -> AsyncIterator[None]:
        async with self._locks[name]:
            self.pause_node(name)
            yield
            self.resume_node(name)

    @asynccontextmanager
    async def _crash_node(
        self, action: Action, name: str, disk_copy: Path | None
    ) -> AsyncIterator[None]:
        async with self._locks[name]:
            if not self.is_running(name):  # a restart would hide an unexpected exit
                yield
                return
            self.stopped_names.add(name)
            self.pause_node(name)
            await asyncio.sleep(0)  # nodes that crash together all stop before the first is killed
            self._kill_paused_node(action, name)
            yield
            await asyncio.to_thread(self._prepare_disk, action, name, disk_copy)
            if action != "destroy":
                self.restart_node(name)
                self.stopped_names.discard(name)

    def _get_server_urls(self) -> dict[str, str]:
        config = self.pool.config
        urls = {node.name: node.url for node in config.coordinators}
        return urls | {node.name: node.url for node in config.storage}

    @asynccontextmanager
    async def _restart_servers_in_turn(self, first_name: str) -> AsyncIterator[None]:
        """Restart the coordinator and the storage node of each index together, as for an upgrade.

        It begins at the index of `first_name`, and repeats until the context closes after a pass.
        """
        urls, is_over = self._get_server_urls(), asyncio.Event()
        count = max(len(self.pool.config.coordinators), len(self.pool.config.storage))

        async def restart_server(name: str) -> None:
            async with self._locks[name]:
                if not self.is_running(name):
                    return
                self.stopped_names.add(name)
                os.kill(self.get_pid(name), signal.SIGTERM)
                while self.is_running(name):
                    await asyncio.sleep(POLL_INTERVAL_S)
                self.restart_node(name)
                self.stopped_names.discard(name)
            await self.wait_for_health(urls[name])

        async def restart_repeatedly() -> None:
            for step in itertools.count():
                if step >= count and is_over.is_set():
                    return
                index = (int(first_name.rpartition("-")[2]) + step) % count
                names = urls.keys() & {f"coordinator-{index}", f"storage-{index}"}
                await asyncio.gather(*map(restart_server, names), asyncio.sleep(POLL_INTERVAL_S))

        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(restart_repeatedly())
            yield
            is_over.set()

    def _kill_paused_node(self, action: Action, name: str) -> None:
        self.kill_node(name)

    def _prepare_disk(self, action: Action, name: str, disk_copy: Path | None) -> None:
        if action != "kill":
            shutil.rmtree(self._data_directory / name, ignore_errors=True)  # a mount point remains
        if disk_copy is not None:
            _copy_contents(disk_copy, self._data_directory / name)

    @asynccontextmanager
    async def _damage_blobs(self, action: Action, name: str) -> AsyncIterator[None]:
        """Flip a bit in, or delete, every blob of a running storage node."""
        async with self._locks[name]:
            for path in list((self._data_directory / name).glob(BLOB_PATTERN)):
                with suppress(FileNotFoundError), path.open("r+b") as file:
                    if action == "delete_blobs":
                        path.unlink()
                    elif data := file.read():
                        file.seek(offset := int(self._rng.integers(len(data))))
                        file.write(bytes([data[offset] ^ 1]))
        yield


def _copy_contents(source: Path, destination: Path) -> None:
    # etcd preallocates 128 MB, which a sparse copy skips.
    options = ("--archive", "--sparse=always", "--no-target-directory")
    subprocess.run(["cp", *options, source, destination], check=True)
