"""Fault schedules. They derive from the seed, so machines follow them without communicating."""

import random
from typing import NamedTuple

from benchmarks.independent.hosts import get_host_index
from benchmarks.independent.nodes import list_node_names

PARTITION_KINDS = ("isolate", "partition", "drop-inbound", "drop-outbound")


class DeadlineFault(NamedTuple):
    """A fault that starts `offset_s` after the time in the status field `deadline_name`."""

    kind: str
    names: list[str]
    duration_s: float
    deadline_name: str
    offset_s: float
    is_minority: bool = True
    keeps_stragglers: bool = False  # reveals that arrive after the send-by time must count too


def group_by_role(names):
    roles = ("coordinator", "storage", "validator")
    return [[name for name in names if name.startswith(role)] for role in roles]


def generate_periodic_faults(options):
    """Yield (kind, node names, duration in seconds). Only one node of each role loses data."""
    rng = random.Random(options.seed)
    coordinators, storage, validators = group_by_role(list_node_names(options))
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


def get_deadline_fault(options, round_number):
    """Return the fault of a round, or None. Each occurs once before any is repeated."""
    last_round = min(options.fault_count, options.round_count)
    if options.schedule != "deadlines" or round_number > last_round:
        return None
    rng = random.Random(f"{options.seed}/{round_number}")
    faults = [
        fault
        for fault in list_deadline_faults(list_node_names(options), rng)
        if options.virtual_hosts or fault.kind not in (*PARTITION_KINDS, "power-loss")
    ]
    random.Random(options.seed).shuffle(faults)
    return faults[(options.first_fault_index + round_number - 1) % len(faults)]


def list_deadline_faults(names, rng):
    coordinators, storage, _ = group_by_role(names)
    host_index = rng.randrange(len(coordinators))
    host = [name for name in names if get_host_index(name, len(storage)) == host_index]
    # Of five hosts, these two share a copyset. No others lose their disks.
    minority, majority = storage[: len(storage) // 2], storage[len(storage) // 2 :]
    before_commit = "commit_deadline_ms", -rng.uniform(0.5, 6)
    at_send_by = "send_by_ms", rng.uniform(-0.5, 0)
    before_deadline = "reveal_deadline_ms", -rng.uniform(0.6, 1)
    at_seal = "reveal_deadline_ms", rng.uniform(-0.1, 0.3)
    before_send_by = "send_by_ms", -rng.uniform(0.5, 2)
    return [
        DeadlineFault("pause", minority, 18, *before_commit),
        DeadlineFault("isolate", host, 18, *before_commit),
        DeadlineFault("wipe", minority, 8, *before_commit),
        *(DeadlineFault(kind, minority, 9, *at_send_by) for kind in ("pause", "wipe")),
        *(
            DeadlineFault(kind, host, 9, *at_send_by)
            for kind in ("pause", "power-loss", *PARTITION_KINDS)
        ),
        DeadlineFault("pause", minority, 6, *before_deadline, keeps_stragglers=True),
        DeadlineFault("pause", storage, 2, *before_deadline, False, keeps_stragglers=True),
        DeadlineFault("pause", coordinators, 4, *before_deadline, False, keeps_stragglers=True),
        DeadlineFault("wipe", minority, 5, *at_seal),
        *(DeadlineFault(kind, host, 5, *at_seal) for kind in ("crash", "drop-inbound")),
        DeadlineFault("power-loss", names, 2, *at_seal, is_minority=False),
        DeadlineFault("power-loss", names, 2, *before_send_by, is_minority=False),
        DeadlineFault("pause", majority, 9, *before_send_by, is_minority=False),
    ]
