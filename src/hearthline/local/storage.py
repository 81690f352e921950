"""Runs the processes of one storage machine, which start and exit together."""

import asyncio
import multiprocessing
import sys
from collections.abc import Sequence
from multiprocessing.process import BaseProcess
from pathlib import Path

from hearthline.local.event_loop import create_server_loop
from hearthline.local.signals import run_until_signal
from hearthline.pool.directory import PoolDirectory
from hearthline.protocol.errors import HearthlineError
from hearthline.service.logs import configure_logging
from hearthline.storage.node import run_storage

# After each system call and each kernel, a thread waits this long for the GIL of a busy event loop.
_SWITCH_INTERVAL_S = 0.0005
# glibc reuses freed buffers up to the size of the largest mapping that the process has freed. It
# returns larger ones to the kernel, which costs page faults and interrupts on all cores.
_MAX_REUSED_BUFFER_SIZE = 2**23


def run_storage_processes(pool: PoolDirectory, name: str, data_directory: Path | None) -> None:
    """Run the node `name` until a signal. Its further processes use subdirectories."""
    children: list[BaseProcess] = []
    try:
        for node in pool.config.get_storage_config(name).list_processes()[1:]:
            directory = data_directory and data_directory / node.name
            child = multiprocessing.get_context("spawn").Process(
                target=_run_child, args=(pool.path, node.name, directory), name=node.name
            )
            child.start()
            children.append(child)
        run_storage_process(pool, name, data_directory, children)
    finally:
        for process in children:
            process.terminate()
        for process in children:
            process.join()


def run_storage_process(
    pool: PoolDirectory,
    name: str,
    data_directory: Path | None = None,
    linked_processes: Sequence[BaseProcess] = (),
) -> None:
    """Run the one process `name` until a signal, or until one of `linked_processes` exits."""

    async def run_node() -> None:
        loop = asyncio.get_running_loop()
        task = loop.create_task(run_storage(pool, name, data_directory))
        exited_names: list[str] = []

        def stop_node(process: BaseProcess) -> None:
            exited_names.append(process.name)
            for other in linked_processes:
                loop.remove_reader(other.sentinel)
            task.cancel()

        for process in linked_processes:
            loop.add_reader(process.sentinel, stop_node, process)
        try:
            await task
        except asyncio.CancelledError:
            if task.cancelling() == len(exited_names):  # no signal has asked for the exit
                raise HearthlineError(f"process {exited_names[0]} exited") from None
            raise

    bytes(_MAX_REUSED_BUFFER_SIZE)  # freed at once, and never touched
    sys.setswitchinterval(_SWITCH_INTERVAL_S)
    run_until_signal(run_node(), create_server_loop)


def _run_child(pool_path: Path, name: str, data_directory: Path | None) -> None:
    parent = multiprocessing.parent_process()
    assert parent is not None
    configure_logging("storage")
    try:
        run_storage_process(PoolDirectory(pool_path), name, data_directory, [parent])
    except HearthlineError as error:
        raise SystemExit(f"{name}: {error}") from None
