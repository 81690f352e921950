"""The entry point of a coordinator's process."""

from pathlib import Path

from hearthline.coordinator.node import run_coordinator
from hearthline.local.event_loop import create_server_loop
from hearthline.local.signals import run_until_signal
from hearthline.pool.directory import PoolDirectory


def run_coordinator_process(
    pool: PoolDirectory, name: str, data_directory: Path | None = None
) -> None:
    """Run the coordinator `name` until a termination signal."""
    run_until_signal(run_coordinator(pool, name, data_directory), create_server_loop)
