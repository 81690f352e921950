"""Runs the storage nodes' `HeartbeatPlanner` and the state machine through one round's windows.

Time advances in steps. A worker repeats its message on a further node each second.
"""

import random
from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import Literal, NamedTuple, get_args

from msgspec.structs import replace

from devtools.simulation import world
from hearthline.protocol import entries
from hearthline.protocol.crypto import PublicKey
from hearthline.protocol.errors import Refusal
from hearthline.protocol.genesis import StorageNode
from hearthline.protocol.machine import Outcome, StateMachine
from hearthline.protocol.parameters import Parameters, compute_write_quorum
from hearthline.protocol.records import Phase, Status
from hearthline.storage.closing import Heartbeat, HeartbeatPlanner, Tick

STEP_MS = 100
LOG = "log"  # the target of an outage of the coordinators
MAX_ROUND_MS = 600_000

# pause, busy: the process reads nothing, but its kernel receives; only a busy one uses the CPU.
# drop: no packet passes. cut: the node reaches only its peers. proxy: nobody can connect to it.
# log_cut: everybody but the coordinators reaches it.
NodeAction = Literal["kill", "pause", "busy", "drop", "cut", "proxy", "disk", "log_cut"]

_REACHABLE_PEERS: dict[NodeAction | None, tuple[NodeAction | None, ...]] = {
    "cut": ("cut",),
    "drop": (),
}
_RETRY_INTERVAL_MS = 1000
_COPY_MS = 300
_COMMIT_TIMEOUT_MS = 10_000
_PROBE_MS = 1400  # from a node's first missed heartbeat until the writer has probed its port


class Fault(NamedTuple):
    """`action` affects `target` from `start_ms` until before `end_ms`."""

    action: NodeAction
    target: str
    start_ms: int
    end_ms: int


@dataclass
class Message:
    """A worker's commit or reveal, which it first sends `lead_ms` before the published deadline."""

    entry: entries.CommitEntry | entries.RevealEntry
    lead_ms: int
    node_names: list[str]
    retry_ms: int = 0
    is_acknowledged: bool = False
    is_refused: bool = False


class RoundResult(NamedTuple):
    """The status at the seal, and what each worker was told."""

    status: Status
    commits: dict[PublicKey, Message]
    reveals: dict[PublicKey, Message]


@dataclass
class _Node:
    name: str
    planner: HeartbeatPlanner
    status: Status
    action: NodeAction | None = None
    cpu_ms: int = 0
    has_clock: bool = False
    is_probing: bool = False
    received: dict[tuple[bool, PublicKey], tuple[Message, int]] = field(default_factory=dict)
    unsent: list[Heartbeat] = field(default_factory=list)
    answers: list[tuple[Heartbeat, int, int]] = field(default_factory=list)

    @property
    def is_running(self) -> bool:
        return self.action not in ("kill", "pause", "busy")

    @property
    def reaches_log(self) -> bool:
        return self.action in (None, "proxy", "disk")


class WindowSimulation:
    """One round with a worker for each `(commit lead, reveal lead)` in `leads_ms`."""

    def __init__(
        self,
        parameters: Parameters,
        node_count: int,
        faults: Sequence[Fault],
        leads_ms: Sequence[tuple[int, int]],
        seed: int = 0,
    ) -> None:
        keys, rng = world.build_keys("worker", len(leads_ms)), random.Random(seed)
        self._parameters = replace(parameters, reference_workers=tuple(keys))
        genesis = world.build_genesis(parameters.quorum_size, self._parameters)
        self.machine = machine = StateMachine(world.encode_genesis(genesis), world.SECRET)
        names = list_node_names(node_count)
        storage_nodes = tuple(StorageNode(name, "") for name in names)
        machine.apply_batch(entries.Batch(0, [entries.SetStorageNodes(storage_nodes)]))
        opening = machine.get_opening()
        assert opening is not None
        reservations = [world.build_reservation(machine.pool_id, opening, key) for key in keys]
        machine.apply_batch(entries.Batch(0, [*reservations]))
        self._status, self._faults, self._now_ms = machine.get_status(), faults, 0
        self._rng = rng
        self._published = opening.deadlines
        self._nodes = {name: _Node(name, HeartbeatPlanner(name), self._status) for name in names}
        self._commits: dict[PublicKey, Message] = {}
        self._reveals: dict[PublicKey, Message] = {}
        for key, (commit_lead_ms, reveal_lead_ms) in zip(keys, leads_ms, strict=True):
            commit, reveal = world.build_submission(machine.pool_id, opening, key)
            self._commits[key] = Message(commit, commit_lead_ms, rng.sample(names, len(names)))
            self._reveals[key] = Message(reveal, reveal_lead_ms, rng.sample(names, len(names)))

    def run_until_seal(self) -> RoundResult:
        """Return the result, or raise `TimeoutError` after `MAX_ROUND_MS`."""
        while self._now_ms < MAX_ROUND_MS:
            self._now_ms += STEP_MS
            faults = [item for item in self._faults if item.start_ms <= self._now_ms < item.end_ms]
            actions = {fault.target: fault.action for fault in faults}
            for node in self._nodes.values():
                node.action = actions.get(node.name)
            self._send_messages()
            for node in self._nodes.values():
                self._run_node(node)
            if LOG not in actions and self._append_batch():
                return RoundResult(self._status, self._commits, self._reveals)
        raise TimeoutError(f"the round waits for {self._status.waiting_for}")

    def _send_messages(self) -> None:
        shift_ms = self._status.commit_deadline_ms - self._published.commit_deadline_ms
        for key, commit in self._commits.items():
            self._send_message(commit, self._published.commit_deadline_ms)
            if commit.is_acknowledged and self._status.phase is Phase.REVEAL:
                deadline_ms = self._published.reveal_deadline_ms + shift_ms
                self._send_message(self._reveals[key], deadline_ms)

    def _send_message(self, message: Message, deadline_ms: int) -> None:
        due_ms = max(message.retry_ms, deadline_ms - message.lead_ms)
        if message.is_acknowledged or message.is_refused or self._now_ms < due_ms:
            return
        node = self._nodes[message.node_names[0]]
        message.node_names.append(message.node_names.pop(0))
        is_refused = node.action in ("kill", "disk") or not node.has_clock
        message.retry_ms = self._now_ms + (STEP_MS if is_refused else _RETRY_INTERVAL_MS)
        if not is_refused and node.action in (None, "pause", "busy", "log_cut"):
            key = (isinstance(message.entry, entries.CommitEntry), message.entry.message.key)
            node.received.setdefault(key, (message, self._now_ms))
            node.planner.record_worker_contact()

    def _run_node(self, node: _Node) -> None:
        now_ms = self._now_ms
        node.cpu_ms += STEP_MS * (node.action == "busy")
        if node.action == "kill":
            self._nodes[node.name] = _Node(node.name, HeartbeatPlanner(node.name), node.status)
            self._nodes[node.name].action = "kill"
        if not node.is_running:
            return
        planner = node.planner
        if node.reaches_log:
            node.status = self._status
            while node.answers:
                planner.process_acknowledgement(*node.answers.pop(0))
                node.has_clock = True
        if planner.needs_contact and self._count_copies(node) >= min(2, len(self._nodes)):
            planner.record_contact()
        if planner.needs_worker_contact:
            peer = self._rng.choice(self._list_reachable_nodes(node))
            planner.record_worker_contact(peer.planner.worker_contact_ms)
        if node.is_probing != (node.action == "proxy"):
            node.is_probing = not node.is_probing
            (planner.start_operation if node.is_probing else planner.finish_operation)("probe")
        node.received = {
            key: (message, arrival_ms)
            for key, (message, arrival_ms) in node.received.items()
            if node.action != "disk" and not (key[0] and now_ms > arrival_ms + _COMMIT_TIMEOUT_MS)
        }
        arrivals_ms = {key: arrival_ms for key, (_, arrival_ms) in node.received.items()}
        planner.commit_arrivals_ms = {key: ms for key, ms in arrivals_ms.items() if key[0]}
        planner.reveal_arrivals_ms = {
            (1, key[1]): ms for key, ms in arrivals_ms.items() if not key[0]
        }
        status = node.status
        is_commit = status.phase is Phase.COMMIT
        deadline_ms = status.commit_deadline_ms if is_commit else status.reveal_deadline_ms
        pool_ms, can_store = now_ms * node.has_clock, node.action != "disk"
        state = (1, status.phase, deadline_ms, self._parameters, can_store)
        if heartbeat := planner.process_tick(Tick(now_ms, node.cpu_ms, pool_ms, now_ms, *state)):
            node.unsent.append(heartbeat)

    def _count_copies(self, node: _Node) -> int:
        return len(self._list_reachable_nodes(node))

    def _list_reachable_nodes(self, node: _Node) -> list[_Node]:
        actions = _REACHABLE_PEERS.get(node.action, (None, "log_cut"))
        return [peer for peer in self._nodes.values() if peer is node or peer.action in actions]

    def _append_batch(self) -> bool:
        """Log what has reached the writer, and return whether that seals the round."""
        machine, health = self.machine, self.machine.pool.storage_health
        uploads: list[tuple[_Node, tuple[bool, PublicKey]]] = []
        batch: list[entries.Entry] = []
        quorum = compute_write_quorum(self._parameters.replica_count, len(self._nodes))
        for node in self._nodes.values():
            for key, (message, arrival_ms) in node.received.items():
                is_due = key[0] or arrival_ms <= node.status.reveal_deadline_ms
                is_copied = self._now_ms >= arrival_ms + _COPY_MS
                if node.reaches_log and is_due and is_copied and self._count_copies(node) >= quorum:
                    uploads.append((node, key))
                    batch.append(replace(message.entry, arrival_ms=arrival_ms))
        heartbeats = [
            (node, node.unsent.pop(0))
            for node in self._nodes.values()
            for _ in range(len(node.unsent) * node.reaches_log)
        ]
        batch += [heartbeat.entry for _, heartbeat in heartbeats]
        batch += [
            entries.StorageStopped(name)
            for name in health.get_down_nodes(_PROBE_MS)
            if self._nodes[name].action in ("kill", "drop", "cut", "log_cut")
        ]
        outcomes = machine.apply_batch(entries.Batch(self._now_ms, batch)).outcomes
        for (node, key), outcome in zip(uploads, outcomes, strict=False):
            _answer_worker(node.received.pop(key)[0], outcome)
        for node, heartbeat in heartbeats:
            node.answers.append((heartbeat, machine.time_ms, health.uptime_ms))
        previous, status = self._status, machine.get_status()
        # A round without reveals is final at its seal, and then has no deadlines in its status.
        self._status = previous if status.phase is Phase.FINAL else status
        return status.phase not in (Phase.COMMIT, Phase.REVEAL)


def _answer_worker(message: Message, outcome: Outcome) -> None:
    if isinstance(outcome, Refusal):
        message.is_refused = not outcome.code.is_retryable
    else:
        message.is_acknowledged = True


def list_node_names(node_count: int) -> list[str]:
    """Return the names of a simulation's storage nodes."""
    return [f"storage-{index}" for index in range(node_count)]


def draw_faults(
    rng: random.Random, names: Sequence[str], deadline_ms: int, max_duration_ms: int = 40_000
) -> list[Fault]:
    """Return one fault for each of `names`, which all start within 2 s near `deadline_ms`."""
    start_ms = deadline_ms - rng.choice([rng.randint(-1000, 3000), rng.randint(0, 12_000)])
    actions = rng.choice([get_args(NodeAction), [rng.choice(get_args(NodeAction))]])
    max_duration_ms = rng.choice([3000, 8000, max_duration_ms])
    faults = []
    for name in names:
        first_ms = start_ms + rng.choice([0, 0, rng.randint(0, 2000)])
        end_ms = first_ms + rng.randint(200, max_duration_ms)
        faults.append(Fault(rng.choice(actions), name, first_ms, end_ms))
    return faults
