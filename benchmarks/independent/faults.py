"""A fault schedule that derives from the seed, so machines follow it without communicating."""

import asyncio
import contextlib
import itertools
import random
import shutil
import signal
import sys
import time

from benchmarks.independent.nodes import Nodes, list_node_names


def generate_faults(options):
    """Yield (kind, node names, duration in seconds). Only one node of each role loses data."""
    rng, names = random.Random(options.seed), list_node_names(options)
    coordinators, storage, validators = (
        [name for name in names if name.startswith(role)]
        for role in ("coordinator", "storage", "validator")
    )
    lossy_nodes = [rng.choice(coordinators), rng.choice(storage)]
    if options.short:
        yield "crash", [rng.choice(coordinators), rng.choice(storage), validators[-1]], 1
        yield "pause", rng.sample(coordinators, 2), 3
        yield "wipe", lossy_nodes, 1
    while not options.short:
        faults = [("wipe", lossy_nodes), ("rollback", lossy_nodes)]
        faults += [
            ("pause", rng.sample(role, len(role) // 2 + 1))
            for role in (coordinators, storage, validators)
        ]
        faults += [("crash", coordinators + storage), ("crash", [*validators, "worker-0"])]
        for kind in ("pause", "crash", "pause", "crash"):
            faults.append(
                (kind, [rng.choice(role) for role in (coordinators, storage, validators)])
            )
        for kind, targets in rng.sample(faults, len(faults)):
            yield kind, targets, rng.uniform(1, 9)


async def inject_fault(nodes, directory, kind, names, duration_s):
    if kind == "pause":
        nodes.send_signal(signal.SIGSTOP, names)
        await asyncio.sleep(duration_s)
        nodes.send_signal(signal.SIGCONT, names)
        return
    if kind == "rollback":
        nodes.send_signal(signal.SIGSTOP, names)
        for name in names:
            await asyncio.to_thread(shutil.copytree, directory / name, directory / f"{name}.old")
        nodes.send_signal(signal.SIGCONT, names)
        await asyncio.sleep(duration_s)
    nodes.kill_nodes(names)
    for name in names if kind != "crash" else ():
        shutil.rmtree(directory / name)
        if kind == "rollback":
            (directory / f"{name}.old").rename(directory / name)
    await asyncio.sleep(0 if kind == "rollback" else duration_s)
    nodes.start_nodes(names)


async def run_nodes(options, wait_for_start):
    """Run this machine's nodes until cancelled. `wait_for_start` returns the schedule's origin."""
    local_names = options.names or list_node_names(options)
    with contextlib.closing(Nodes(options)) as nodes:
        nodes.start_nodes(local_names)
        start_s, faults = await wait_for_start(), generate_faults(options)
        for index, fault in enumerate(itertools.islice(faults, options.fault_count), 1):
            await asyncio.sleep(start_s + index * options.fault_interval_s - time.time())
            nodes.require_running()
            print(time.strftime("%T"), *fault, file=sys.stderr, flush=True)
            kind, names, duration_s = fault
            names = [name for name in names if name in local_names]
            await inject_fault(nodes, options.pool_directory / "nodes", kind, names, duration_s)
        while True:
            nodes.require_running()
            await asyncio.sleep(1)
