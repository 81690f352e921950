"""Functions that tests run as nodes of a ProcessGroup."""

import asyncio
import random
import subprocess
import time


async def run_with_child(directory):
    """Start a child that this node never stops; create `cancelled` on an orderly shutdown."""
    child = subprocess.Popen(["sleep", "600"])
    (directory / "child.tmp").write_text(str(child.pid))
    (directory / "child.tmp").rename(directory / "child")
    try:
        await asyncio.Event().wait()
    finally:
        (directory / "cancelled").touch()


def raise_error(message):
    raise RuntimeError(message)


def run_group_owner(directory):
    """Own a group with one node until this process is killed."""
    from hearthline.local.processes import ProcessGroup

    with ProcessGroup(directory) as group:
        group.start_node("inner", f"{__name__}:run_with_child", {"directory": directory})
        time.sleep(600)


async def run_worker_with_wrong_clock(**options):
    """Run a worker whose wall clock jumps by up to a year in either direction at every read."""
    from hearthline.worker.node import run_worker

    start_s, year_s = time.time(), 365 * 86_400
    time.time = lambda: start_s + random.uniform(-year_s, year_s)
    time.time_ns = lambda: int(time.time() * 1e9)
    await run_worker(**options)


async def run_coordinator_without_archive(pool, name):
    """Run a coordinator that reaches no storage node's log archive."""
    from hearthline.client.log_archive import ArchiveClient
    from hearthline.coordinator.node import run_coordinator

    async def refuse_connection(*_, **__):
        raise ConnectionRefusedError

    ArchiveClient.list_objects = refuse_connection
    await run_coordinator(pool, name)


async def run_coordinator_with_only_required_uploads(pool, name):
    """Run a coordinator that archives nothing unless a round or a request waits for it."""
    from hearthline.coordinator.log_archiver import LogArchiver
    from hearthline.coordinator.log_uploads import LogUploader
    from hearthline.coordinator.node import run_coordinator

    LogArchiver._is_progress_outdated = lambda _: False
    LogUploader.is_checkpoint_due = False
    await run_coordinator(pool, name)


async def run_coordinator_with_slow_archive(pool, name, delay_s):
    """Run a coordinator whose writes of a head take `delay_s`, and fail while it is the writer."""
    from hearthline.client.log_archive import ArchiveClient
    from hearthline.coordinator.log_archiver import LogArchiver
    from hearthline.coordinator.node import run_coordinator
    from hearthline.pool.log_archive import STATE_SLOT

    run_uploads, write_object = LogArchiver.run_uploads, ArchiveClient.write_object

    async def run_slow_uploads(archiver):
        async def write_slowly(client, node_name, object_name, *arguments, **options):
            if archiver._is_writer():
                raise ConnectionRefusedError
            await asyncio.sleep(delay_s if object_name.slot == STATE_SLOT else 0)
            await write_object(client, node_name, object_name, *arguments, **options)

        ArchiveClient.write_object = write_slowly
        await run_uploads(archiver)

    LogArchiver.run_uploads = run_slow_uploads
    await run_coordinator(pool, name)
