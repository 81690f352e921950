"""A simulated storage node: the real `HeartbeatPlanner`, and a model of its sockets."""

import asyncio
import math
from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import Literal

from hearthline.client.reveal_sender import UploadState
from hearthline.protocol import entries
from hearthline.protocol.crypto import PublicKey
from hearthline.protocol.errors import ErrorCode, Refusal, RefusedError
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.records import Phase, Status
from hearthline.protocol.rounds.storage_health import compute_connection_timeout_ms
from hearthline.storage.allowances import UploadStart, UploadTick
from hearthline.storage.closing import Heartbeat, HeartbeatPlanner, Tick

STEP_MS = 100
UPDATE_SIZE = 100_000

# pause, busy: the process reads nothing, but its kernel receives; only a busy one uses the CPU.
# drop: no packet passes. cut: the node reaches only its peers. proxy: nobody can connect to it.
# log_cut: everybody but the coordinators reaches it.
NodeAction = Literal["kill", "pause", "busy", "drop", "cut", "proxy", "disk", "log_cut"]

_COMMIT_TIMEOUT_MS = 10_000
_UNAVAILABLE = Refusal(ErrorCode.UNAVAILABLE, "the node cannot store or log the message")


@dataclass(eq=False)
class Message:
    """A worker's commit or reveal, which it first sends `lead_ms` before the published deadline."""

    entry: entries.CommitEntry | entries.RevealEntry
    lead_ms: int
    is_acknowledged: bool = False
    sent_size: float = 0.0  # of all its transfers

    @property
    def key(self) -> PublicKey:
        """The worker."""
        return self.entry.message.key

    @property
    def is_commit(self) -> bool:
        """Whether this is no reveal."""
        return isinstance(self.entry, entries.CommitEntry)


@dataclass(eq=False)
class Request:
    """A request of a worker. Without `message`, it asks for the state of the upload of `key`."""

    key: PublicKey
    message: Message | None
    missing_size: float = 0.0
    response: asyncio.Future[object] = field(default_factory=asyncio.Future)
    is_decided: bool = False
    refusal: Refusal | None = None
    start_proof: str = ""
    asks_for_turn: bool = False  # it sends no body until the node has read its head
    head_ms: int = 0  # when that reached the kernel
    is_open: bool = False  # the node has read the head of its reveal


class SimulatedNode:
    """One process of the node `name`. A restart replaces it."""

    def __init__(
        self,
        name: str,
        status: Status,
        parameters: Parameters,
        peers: Mapping[str, "SimulatedNode"],
    ) -> None:
        self.name, self.status, self.peers = name, status, peers
        self.planner = HeartbeatPlanner(name)
        self.action: NodeAction | None = None
        self.link_bytes_per_s = math.inf  # of its probes, once it has found that they lag
        self.requests: list[Request] = []
        self.arrivals_ms: dict[Message, int] = {}  # of complete messages that are not logged
        self.unsent: list[Heartbeat] = []
        self.answers: list[tuple[Heartbeat, int, int]] = []
        self._parameters = parameters
        self._cpu_ms = self._acknowledged_ms = 0
        self._is_probing = False

    @property
    def is_running(self) -> bool:
        """Whether the process reads its sockets."""
        return self.action not in ("kill", "pause", "busy")

    @property
    def reaches_log(self) -> bool:
        """Whether the process can append entries."""
        return self.action in (None, "proxy", "disk")

    @property
    def is_reachable(self) -> bool:
        """Whether the packets of workers reach the node's kernel."""
        return self.action not in ("drop", "cut", "proxy")

    def decide_message(self, message: Message, refusal: Refusal | None) -> None:
        """Forget `message`, and give its complete requests the outcome."""
        self.arrivals_ms.pop(message, None)
        for request in self.requests:
            if request.message is message and request.missing_size <= 0:
                request.is_decided, request.refusal = True, refusal

    def serve_requests(self, now_ms: int) -> None:
        """Stamp the messages that are complete, and send the responses that are due."""
        self.requests = [item for item in self.requests if not item.response.done()]
        for request in self.requests if self.is_reachable else ():
            message = request.message
            if self.action == "kill":
                request.response.set_exception(ConnectionResetError())
                continue
            if message and (self.action == "disk" or not self._acknowledged_ms):
                request.is_decided, request.refusal = True, _UNAVAILABLE
            if message and not request.is_decided and message not in self.arrivals_ms:
                self._receive_message(request, message, now_ms)
            if not self.is_running:
                continue
            if message is None:
                self.planner.record_worker_contact()
                request.response.set_result(self._get_upload_state(request.key, now_ms))
            elif request.refusal:
                request.response.set_exception(RefusedError.from_refusal(request.refusal))
            elif request.is_decided:
                request.response.set_result("receipt")

    def _receive_message(self, request: Request, message: Message, now_ms: int) -> None:
        allowances, key, stamp_ms = self.planner.allowances, (1, request.key), now_ms
        request.head_ms = request.head_ms or now_ms
        if not message.is_commit and self.is_running:
            if not request.is_open:
                request.is_open = True
                allowances.open_upload(
                    key, UPDATE_SIZE, request.head_ms if request.asks_for_turn else now_ms
                )
                if request.asks_for_turn:
                    allowances.start_wait(key, request.head_ms, has_asked=True)
                allowances.confirm_upload(key)
                self._redeem_proof(request, now_ms)
            allowances.record_progress(key, int(UPDATE_SIZE - max(0, request.missing_size)), now_ms)
        if request.missing_size <= 0:
            if not message.is_commit:
                allowances.finish_upload(key, now_ms)
                stamp_ms = allowances.get_stamp_ms(key, now_ms)
            self.arrivals_ms[message] = stamp_ms

    def _redeem_proof(self, request: Request, now_ms: int) -> None:
        if request.start_proof:
            start_ms, issued_ms, name = request.start_proof.split(".")
            start, key = UploadStart(int(start_ms), int(issued_ms)), (1, request.key)
            if self.planner.allowances.claim_start(key, start):
                peer = self.peers[name]
                lacks_log = self._is_connected(now_ms) and not peer._is_connected(now_ms)
                has_failed = peer.action not in (None, "log_cut") or lacks_log
                has_failed |= peer.planner.interrupted_ms >= start.issued_ms
                self.planner.allowances.decide_claim(key, has_failed)

    def _is_connected(self, now_ms: int) -> bool:
        return 0 < self._acknowledged_ms > now_ms - compute_connection_timeout_ms(self._parameters)

    def process_answers(self, status: Status, now_ms: int) -> None:
        """Receive `status` and the acknowledgements, if the node reaches the log."""
        self._cpu_ms += STEP_MS * (self.action == "busy")
        if self.reaches_log:
            self.status = status
            while self.answers:
                self.planner.process_acknowledgement(*self.answers.pop(0))
                self._acknowledged_ms = now_ms

    def process_tick(self, now_ms: int) -> None:
        """Let the planner see the node's state, and queue its heartbeat."""
        planner, status = self.planner, self.status
        if self._is_probing != (self.action == "proxy"):
            self._is_probing = not self._is_probing
            (planner.start_operation if self._is_probing else planner.finish_operation)("probe")
        for message, arrival_ms in list(self.arrivals_ms.items()):
            has_expired = message.is_commit and now_ms > arrival_ms + _COMMIT_TIMEOUT_MS
            if has_expired or self.action == "disk":
                self.decide_message(message, _UNAVAILABLE)
        arrivals_ms = self.arrivals_ms.items()
        planner.commit_arrivals_ms = {item: ms for item, ms in arrivals_ms if item.is_commit}
        planner.reveal_arrivals_ms = {
            (1, item.key): ms for item, ms in arrivals_ms if not item.is_commit
        }
        is_commit = status.phase is Phase.COMMIT
        deadline_ms = status.commit_deadline_ms if is_commit else status.reveal_deadline_ms
        pool_ms = now_ms if self._acknowledged_ms else 0
        state = (1, status.phase, deadline_ms, self._parameters, self.action != "disk")
        tick = Tick(now_ms, self._cpu_ms, pool_ms, now_ms, *state, self._read_uploads())
        if heartbeat := planner.process_tick(tick):
            self.unsent.append(heartbeat)
        for message in self.arrivals_ms:
            if not message.is_commit:
                self.arrivals_ms[message] = planner.reveal_arrivals_ms[1, message.key]

    def _read_uploads(self) -> UploadTick:
        is_congested = self.name in self.status.congested_storage_nodes
        link_bytes_per_s = self.link_bytes_per_s if is_congested else math.inf
        return UploadTick(self.status.upload_grace_ms, link_bytes_per_s)

    def _get_upload_state(self, key: PublicKey, now_ms: int) -> UploadState:
        missing_sizes = [
            max(0, item.missing_size)
            for item in self.requests
            if item.key == key and item.message and not item.message.is_commit
        ]
        is_complete = any(item.key == key and not item.is_commit for item in self.arrivals_ms)
        offset = UPDATE_SIZE if is_complete else UPDATE_SIZE - min([UPDATE_SIZE, *missing_sizes])
        remaining_ms = max(0, self.status.reveal_deadline_ms - now_ms) * bool(self._acknowledged_ms)
        has_allowance = self.planner.allowances.has_allowance((1, key))
        is_active = bool(missing_sizes)
        start = self.planner.allowances.get_start((1, key), now_ms)
        return UploadState(
            int(offset),
            is_active,
            self._is_connected(now_ms),
            remaining_ms,
            has_allowance=has_allowance,
            start_proof=f"{start.start_ms}.{start.issued_ms}.{self.name}" if start else "",
        )
