"""The entry point of a coordinator's process."""

from pathlib import Path

import uvloop

from hearthline.coordinator.node import run_coordinator
from hearthline.local.signals import run_until_signal
from hearthline.pool.directory import PoolDirectory


def run_coordinator_process(
    pool: PoolDirectory, name: str, data_directory: Path | None = None
) -> None:
    """Run the coordinator `name` until a termination signal.

    Only coordinators use uvloop. It has no `sendfile`, which storage nodes need.
    """
    run_until_signal(run_coordinator(pool, name, data_directory), uvloop.new_event_loop)
