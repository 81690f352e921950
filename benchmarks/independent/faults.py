"""Runs one machine's nodes, and applies the fault schedule to them."""

import asyncio
import contextlib
import itertools
import math
import shutil
import signal
import sys
import time

from benchmarks.independent.episodes import inject_episodes
from benchmarks.independent.history import OUTAGES_FILE
from benchmarks.independent.nodes import Nodes
from benchmarks.independent.outages import POLL_INTERVAL_S, poll_statuses, record_outage
from benchmarks.independent.schedules import (
    PARTITION_KINDS,
    generate_periodic_faults,
    get_deadline_fault,
)


async def inject_fault(nodes, kind, names, duration_s):
    nodes.require_running()
    print(time.strftime("%T"), kind, names, duration_s, file=sys.stderr, flush=True)
    names = [name for name in names if name in nodes.local_names]
    directories = list(map(nodes.get_data_directory, names))
    if kind in PARTITION_KINDS:
        with nodes.virtual_hosts.cut_links(kind, names):
            await asyncio.sleep(duration_s)
        return
    nodes.send_signal(signal.SIGSTOP, names)
    if kind == "pause":
        await asyncio.sleep(duration_s)
        nodes.send_signal(signal.SIGCONT, names)
        return
    if kind == "rollback":
        for directory in directories:
            await asyncio.to_thread(shutil.copytree, directory, directory.with_suffix(".old"))
        nodes.send_signal(signal.SIGCONT, names)
        await asyncio.sleep(duration_s)
    disks = nodes.virtual_hosts.list_disks(names) if kind == "power-loss" else []
    for disk in disks:
        disk.drop_unsynced_writes()
    nodes.kill_nodes(names)
    for directory in directories if kind in ("wipe", "rollback") else ():
        shutil.rmtree(directory)
        if kind == "rollback":
            directory.with_suffix(".old").rename(directory)
    await asyncio.sleep(0 if kind == "rollback" else duration_s)
    for disk in disks:
        disk.remount()
    nodes.start_nodes(names)


async def inject_periodic_faults(nodes, options):
    start_s = options.start_time
    while options.command == "run" and not (options.output_directory / "base-1").exists():
        await asyncio.sleep(0.2)  # until the pool has answered
        start_s = time.time()
    faults = itertools.islice(generate_periodic_faults(options), options.fault_count)
    for index, fault in enumerate(faults, 1):
        await asyncio.sleep(start_s + index * options.fault_interval_s - time.time())
        with record_outage(options, fault[1]):
            await inject_fault(nodes, *fault)


async def inject_deadline_faults(nodes, options):
    last_round = 0
    async for status in poll_statuses(nodes, options):
        number, delay_s = status["round_number"], math.inf
        if number > last_round and (fault := get_deadline_fault(options, number)):
            delay_s = (status[fault.deadline_name] - status["now_ms"]) / 1000 + fault.offset_s
        if delay_s < 4 * POLL_INTERVAL_S:
            last_round = number
            await asyncio.sleep(delay_s)
            with record_outage(options, fault.names):
                await inject_fault(nodes, fault.kind, fault.names, fault.duration_s)


async def run_nodes(options, virtual_hosts):
    """Run this machine's nodes until cancelled."""
    schedules = {"periodic": inject_periodic_faults, "deadlines": inject_deadline_faults}
    schedules["matrix"] = inject_episodes
    with contextlib.closing(Nodes(options, virtual_hosts)) as nodes:
        if options.command == "run":  # elsewhere, the recorder has another clock
            (options.directory / OUTAGES_FILE).touch()
        nodes.start_nodes(nodes.local_names)
        await schedules[options.schedule](nodes, options)
        while True:
            nodes.require_running()
            await asyncio.sleep(1)
