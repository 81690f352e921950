"""Runs one round's windows with the deadline logic of clients, storage nodes and state machine.

Only the network, the disks and the log are models. They advance in steps.
"""

import asyncio
import contextlib
import math
import random
from collections.abc import Mapping, Sequence
from typing import NamedTuple, get_args

from msgspec.structs import replace

from devtools.simulation import world
from devtools.simulation.invariants import apply_checked_batch
from devtools.simulation.storage_nodes import (
    STEP_MS,
    UPDATE_SIZE,
    Message,
    NodeAction,
    SimulatedNode,
)
from devtools.simulation.virtual_time import run_in_virtual_time
from devtools.simulation.workers import SimulatedWorker
from hearthline.client.transfer_rates import SLOWDOWN_FACTOR
from hearthline.protocol import entries
from hearthline.protocol.crypto import PublicKey
from hearthline.protocol.errors import Refusal, RefusedError
from hearthline.protocol.genesis import StorageNode
from hearthline.protocol.machine import StateMachine
from hearthline.protocol.parameters import Parameters, compute_write_quorum
from hearthline.protocol.records import Phase, Status
from hearthline.protocol.rounds.windows import compute_retry_margin_ms

LOG = "log"  # the target of an outage of the coordinators
MAX_ROUND_MS = 600_000

_REACHABLE_PEERS: dict[NodeAction | None, tuple[NodeAction | None, ...]] = {
    "cut": ("cut",),
    "drop": (),
}
_COPY_MS = 300
_PROBE_MS = 1400  # from a node's first missed heartbeat until the writer has probed its port
_PORT_PROBE_MS = 1000  # of which the probe takes this long
_LINK_PROBE_MS = 5000  # between the probes of a link, and between their reports
_LAST_LINK_PROBE_MS = 1000  # the same from send-by on


class Fault(NamedTuple):
    """`action` affects `target` from `start_ms` until before `end_ms`."""

    action: NodeAction
    target: str
    start_ms: int
    end_ms: int


class RoundResult(NamedTuple):
    """The status at the seal, and which messages are logged."""

    status: Status
    commits: dict[PublicKey, Message]
    reveals: dict[PublicKey, Message]


class WindowSimulation:
    """One round with a worker for each `(commit lead, reveal lead)` in `leads_ms`.

    A reveal needs a worker's whole uplink for `upload_ms`. A node in `max_shares` receives at
    only that part of an uplink's rate, during `slow_span_ms`; its link probes get the same rate.
    """

    def __init__(
        self,
        parameters: Parameters,
        node_count: int,
        faults: Sequence[Fault],
        leads_ms: Sequence[tuple[int, int]],
        seed: int = 0,
        upload_ms: int = 0,
        max_shares: Mapping[str, float] | None = None,
        slow_span_ms: entries.Interval = (0, MAX_ROUND_MS),
    ) -> None:
        keys, self._rng = world.build_keys("worker", len(leads_ms)), random.Random(seed)
        self._parameters = replace(parameters, reference_workers=tuple(keys))
        genesis = world.build_genesis(parameters.quorum_size, self._parameters)
        self.machine = machine = StateMachine(world.encode_genesis(genesis), world.SECRET)
        names = list_node_names(node_count)
        storage_nodes = tuple(StorageNode(name, "") for name in names)
        apply_checked_batch(machine, entries.Batch(0, [entries.SetStorageNodes(storage_nodes)]))
        opening = machine.get_opening()
        assert opening is not None
        reservations = [world.build_reservation(machine.pool_id, opening, key) for key in keys]
        apply_checked_batch(machine, entries.Batch(0, [*reservations]))
        self._status, self._faults, self._now_ms = machine.get_status(), faults, 0
        self._published, self._upload_ms = opening.deadlines, upload_ms
        self._max_shares, self._slow_span_ms = max_shares or {}, slow_span_ms
        self._nodes: dict[str, SimulatedNode] = {}
        for name in names:
            self._nodes[name] = SimulatedNode(name, self._status, parameters, self._nodes)
        self._commits: dict[PublicKey, Message] = {}
        self._reveals: dict[PublicKey, Message] = {}
        for key, (commit_lead_ms, reveal_lead_ms) in zip(keys, leads_ms, strict=True):
            commit, reveal = world.build_submission(machine.pool_id, opening, key)
            self._commits[key] = Message(commit, commit_lead_ms)
            self._reveals[key] = Message(reveal, reveal_lead_ms)

    def run_until_seal(self) -> RoundResult:
        """Return the result, or raise `TimeoutError` after `MAX_ROUND_MS`."""
        run_in_virtual_time(self._run_round(), self._rng)
        return RoundResult(self._status, self._commits, self._reveals)

    async def _run_round(self) -> None:
        workers = [
            SimulatedWorker(self._nodes, commit, self._reveals[key], self._upload_ms, self._rng)
            for key, commit in self._commits.items()
        ]
        async with asyncio.TaskGroup() as group:
            tasks = [group.create_task(self._run_worker(worker)) for worker in workers]
            is_sealed = False
            while not is_sealed and self._now_ms < MAX_ROUND_MS:
                self._now_ms += STEP_MS
                await _sleep_until(self._now_ms)
                is_sealed = self._run_step(workers)
            for task in tasks:
                task.cancel()
        if not is_sealed:
            raise TimeoutError(f"the round waits for {self._status.waiting_for}")

    async def _run_worker(self, worker: SimulatedWorker) -> None:
        """Each message starts just before the step that its lead names."""
        deadline_ms, parameters = self._published.commit_deadline_ms, self._parameters
        margin_ms = compute_retry_margin_ms(parameters, parameters.commit_window_ms)
        with contextlib.suppress(RefusedError):
            await _sleep_until(deadline_ms - worker.commit.lead_ms - 1)
            await worker.send_commit(deadline_ms - margin_ms, margin_ms)
            while self._status.phase is Phase.COMMIT:
                await asyncio.sleep(STEP_MS / 1000)
            status = self._status
            shift_ms = status.commit_deadline_ms - deadline_ms
            start_ms = self._published.reveal_deadline_ms + shift_ms - worker.reveal.lead_ms
            await _sleep_until(start_ms - 1)
            await worker.send_reveal(status.send_by_ms, status.reveal_deadline_ms)

    def _run_step(self, workers: Sequence[SimulatedWorker]) -> bool:
        """Return whether the round is sealed."""
        faults = [item for item in self._faults if item.start_ms <= self._now_ms < item.end_ms]
        actions = {fault.target: fault.action for fault in faults}
        for node in self._nodes.values():
            node.action = actions.get(node.name)
        is_slow = self._slow_span_ms[0] <= self._now_ms < self._slow_span_ms[1]
        max_shares = self._max_shares if is_slow else {}
        for worker in workers:
            worker.advance_transfers(max_shares)
        is_ending = self._now_ms >= self._status.send_by_ms
        interval_ms = _LAST_LINK_PROBE_MS if is_ending else _LINK_PROBE_MS
        reports = self._probe_links(max_shares) if self._now_ms % interval_ms == 0 else []
        for node in self._nodes.values():
            self._run_node(node)
        return LOG not in actions and self._append_batch(reports)

    def _probe_links(self, max_shares: Mapping[str, float]) -> list[entries.Entry]:
        reports: list[entries.Entry] = []
        for name in self._max_shares:
            share, node = max_shares.get(name, 1), self._nodes[name]
            bytes_per_s = 1000 * share * UPDATE_SIZE / max(1, self._upload_ms)
            is_congested = share * SLOWDOWN_FACTOR < 1
            node.link_bytes_per_s = bytes_per_s if is_congested else math.inf
            if node.reaches_log:
                reports.append(entries.SlowLinksEntry(name, (), is_congested=is_congested))
        return reports

    def _run_node(self, node: SimulatedNode) -> None:
        node.process_answers(self._status, self._now_ms)
        node.serve_requests(self._now_ms)
        if node.action == "kill":
            self._nodes[node.name] = SimulatedNode(
                node.name, node.status, self._parameters, self._nodes
            )
            self._nodes[node.name].action = "kill"
        if not node.is_running:
            return
        if node.planner.needs_peer_answer:
            peers = [peer for peer in self._list_peers(node) if peer is not node]
            if peers or len(self._nodes) == 1:
                peer = self._rng.choice(peers or [node])
                node.planner.record_peer_answer(peer.planner.worker_contact_ms)
        node.process_tick(self._now_ms)

    def _list_peers(self, node: SimulatedNode) -> list[SimulatedNode]:
        """Return `node` and the nodes that answer it."""
        actions = _REACHABLE_PEERS.get(node.action, (None, "log_cut"))
        return [peer for peer in self._nodes.values() if peer is node or peer.action in actions]

    def _append_batch(self, reports: Sequence[entries.Entry]) -> bool:
        """Log what has reached the writer, and return whether that seals the round."""
        machine, health = self.machine, self.machine.pool.storage_health
        quorum = compute_write_quorum(self._parameters.replica_count, len(self._nodes))
        uploads = [
            (node, message, arrival_ms)
            for node in self._nodes.values()
            if node.reaches_log and node.arrivals_ms and len(self._list_peers(node)) >= quorum
            for message, arrival_ms in node.arrivals_ms.items()
            if self._now_ms >= arrival_ms + _COPY_MS
            and (message.is_commit or arrival_ms <= node.status.reveal_deadline_ms)
        ]
        batch: list[entries.Entry] = [replace(item.entry, arrival_ms=ms) for _, item, ms in uploads]
        heartbeats = [
            (node, node.unsent.pop(0))
            for node in self._nodes.values()
            for _ in range(len(node.unsent) * node.reaches_log)
        ]
        batch += [*(heartbeat.entry for _, heartbeat in heartbeats), *reports]
        batch += [
            entries.StorageStopped(name, self._now_ms - _PORT_PROBE_MS)
            for name in health.get_down_nodes(_PROBE_MS)
            if self._nodes[name].action in ("kill", "drop", "cut", "log_cut")
        ]
        outcomes = apply_checked_batch(machine, entries.Batch(self._now_ms, batch)).outcomes
        for (node, message, _), outcome in zip(uploads, outcomes, strict=False):
            refusal = outcome if isinstance(outcome, Refusal) else None
            message.is_acknowledged |= refusal is None
            node.decide_message(message, refusal)
        for node, heartbeat in heartbeats:
            node.answers.append((heartbeat, machine.time_ms, health.uptime_ms))
        previous, status = self._status, machine.get_status()
        # A round without reveals is final at its seal, and then has no deadlines in its status.
        self._status = previous if status.phase is Phase.FINAL else status
        return status.phase not in (Phase.COMMIT, Phase.REVEAL)


async def _sleep_until(time_ms: int) -> None:
    await asyncio.sleep(time_ms / 1000 - asyncio.get_running_loop().time())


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
