"""The transfer of one reveal to one node: its requests, its resumption and its progress."""

import asyncio
import math
import re
import time
from abc import ABC, abstractmethod
from collections.abc import AsyncIterator
from dataclasses import dataclass, field

import aiohttp
import msgspec

from hearthline.client import timing
from hearthline.client.abortable_body import AbortableBody
from hearthline.client.failover import (
    REQUEST_ERRORS,
)
from hearthline.client.storage_transport import MESSAGE_HEADER, RECEIPT_HEADER, StorageTransport
from hearthline.client.timing import (
    compute_timeout_scale,
)
from hearthline.protocol.arithmetic.tensors import Buffer
from hearthline.protocol.crypto import Signed
from hearthline.protocol.errors import ErrorCode, Refusal, RefusedError
from hearthline.protocol.messages import Receipt, Reveal
from hearthline.timing import ABANDON_TIMEOUT_S, POLL_INTERVAL_S, STALL_TIMEOUT_S

REPORTS_CONTENT_TYPE = "application/x-ndjson"

_REPORT_INTERVAL_SHARE = 0.5  # of the least probe interval
_MAX_ONE_FLIGHT_SIZE = 2**17  # such an update arrives as soon as a request for its turn would
_MAX_TRACE_LENGTH = 16
_SERVER_TIMING_PATTERN = re.compile(r"(\w{1,20});dur=([0-9]{1,9})")


class UploadState(msgspec.Struct, frozen=True):
    """One node's state of a worker's reveal."""

    offset: int  # bytes received; an interrupted upload resumes here
    is_active: bool  # the node is serving a request for this reveal
    is_connected: bool  # the node's heartbeats reach the log, which does not have it as slow
    remaining_ms: int = 0  # at least, until the deadline of the open reveal window
    worker_contact_ms: int = 0  # for peers: the latest pool time with a worker and without the log
    has_allowance: bool = False  # storage delays it, so it may end past the deadline
    is_copied: bool = False  # its replicas can log it if the node fails
    start_proof: str = ""  # if the node fails, the next credits the lost time for this
    interrupted_ms: int = 0  # for peers: the latest pool time at which it had a fault


class Referral(msgspec.Struct, frozen=True):
    """A node that lags has not taken the body. Any node credits the move for `start_proof`."""

    node: str  # a less busy one
    start_proof: str


class UploadReport(msgspec.Struct, omit_defaults=True):
    """One line of a response of `REPORTS_CONTENT_TYPE`. The last has no `state`."""

    state: UploadState | None = None
    age_ms: int = 0  # since the node began to serve the request
    next_report_ms: int = 0
    receipt: Signed[Receipt] | None = None
    refusal: Refusal | None = None
    stages_ms: dict[str, int] = {}  # instead of the header `Server-Timing`
    referral: Referral | None = None  # only if the request has `may_move`


class ReferralError(Exception):
    """A node has not taken the body, and recommends the node `name`."""

    def __init__(self, name: str) -> None:
        super().__init__(name)
        self.name = name


@dataclass
class Transfer:
    """The progress of the upload to the node `name`."""

    name: str
    start_s: float = field(default_factory=lambda: time.monotonic())
    sent_size: int = 0  # passed to the socket
    probed_size: int = 0  # at the last probe
    resumption: tuple[float, int] | None = None  # the time and size when it last ended a silence
    is_silent: bool = False  # the node failed the last probe
    is_complete: bool = False  # the node answered the last probe, and had all bytes
    lacks_log: bool = False  # at the last probe, unlike the next node
    allowance_s: float = -math.inf  # when the node last confirmed `UploadState.has_allowance`
    start_proof: str = ""  # from the node's latest state of this transfer
    proof_s: float = -math.inf  # when that arrived
    body: AbortableBody | None = None  # of the pending request
    reported_state: UploadState | None = None  # the latest in the response to that request
    next_report_s: float = -math.inf  # when the next is due

    def record_proof(self, state: UploadState) -> None:
        """Keep the proof in `state`, if it has one."""
        if state.start_proof:
            self.start_proof, self.proof_s = state.start_proof, time.monotonic()


class RevealSender(ABC):
    """Sends `data` to the node of a `Transfer`. Both times are on `time.monotonic()`."""

    def __init__(
        self,
        transport: StorageTransport,
        message: Signed[Reveal],
        data: Buffer,
        send_by_s: float,
        deadline_s: float,
        commit_receipt: Signed[Receipt] | None,
    ) -> None:
        self.stages_ms: dict[str, int] = {}  # the latest `Server-Timing` of a node
        self.trace: list[str] = []  # the first events, each with its ms since the start
        self._start_s = time.monotonic()
        self._transport = transport
        self._message = message
        self._data = memoryview(data)
        self._send_by_s = send_by_s
        self._deadline_s = deadline_s
        self._commit_receipt = commit_receipt
        self._probe_latency_s = 0.0
        self._may_queue = True  # until a node never asks for the body, as behind an old proxy

    @abstractmethod
    def _get_probe_interval_s(self) -> float:
        """Return the time between two probes, which is also the timeout of each."""

    def _record_event(self, name: str, event: str) -> None:
        if len(self.trace) < _MAX_TRACE_LENGTH:
            self.trace.append(f"{1000 * (time.monotonic() - self._start_s):.0f} {name} {event}")

    def _has_allowance(self, transfer: Transfer, max_age_s: float = ABANDON_TIMEOUT_S) -> bool:
        return time.monotonic() < transfer.allowance_s + max_age_s

    async def _get_transfer_state(self, transfer: Transfer) -> UploadState | None:
        """Return the node's latest report or its answer to a probe, or None if it is silent.

        A node without the log is probed too: requests prove to it that workers still reach it.
        """
        state, interval_s = transfer.reported_state, self._get_probe_interval_s()
        if state is None or not state.is_connected:
            state = await self._probe_node(transfer.name)
            if state is not None:
                transfer.record_proof(state)
                return state
        poll_s, delay_s = interval_s / 16, 0.0
        while transfer.reported_state and time.monotonic() > transfer.next_report_s + 4 * poll_s:
            if delay_s > (2 - _REPORT_INTERVAL_SHARE) * interval_s - 2 * poll_s:
                self._record_event(transfer.name, "stopped reporting")
                return None
            delay_s = time.monotonic() - transfer.next_report_s
            await asyncio.sleep(poll_s)  # a blocked process reads its sockets before it decides
        return transfer.reported_state or state

    def _record_report(self, transfer: Transfer, report: UploadReport, start_s: float) -> None:
        """Adopt the state in `report`, which answers a request that began at `start_s`."""
        if transfer.reported_state is None:
            self._record_event(transfer.name, "is busy")
        transfer.reported_state = report.state
        transfer.next_report_s = time.monotonic() + report.next_report_ms / 1000
        if report.state is not None:
            transfer.record_proof(report.state)
            self._follow_deadline(report.state, start_s + report.age_ms / 1000)

    def _follow_deadline(self, state: UploadState, state_s: float) -> None:
        """Adopt an extension of the deadline. The node had `state` no earlier than `state_s`."""
        extension_s = state_s + state.remaining_ms / 1000 - self._deadline_s
        if (
            state.remaining_ms and extension_s > timing.MIN_PROBE_INTERVAL_S
        ):  # less may be a clock's error
            self._send_by_s += extension_s
            self._deadline_s += extension_s

    async def _fetch_state(self, name: str) -> UploadState:
        path = f"/v1/reveals/{self._message.body.round_number}/{self._message.key}"
        return await self._transport.send_request(name, "GET", path, UploadState)

    async def _probe_node(self, name: str) -> UploadState | None:
        """Ask the node for its progress, which socket buffers hide from the sender."""
        start_s = time.monotonic()
        try:
            async with asyncio.timeout(self._get_probe_interval_s()):
                state = await self._fetch_state(name)
        except REQUEST_ERRORS:
            self._record_event(name, "failed a probe")
            return None
        self._record_event(name, f"has {state.offset} bytes")
        self._probe_latency_s = time.monotonic() - start_s
        self._follow_deadline(state, start_s)
        return state

    async def _send_data(self, transfer: Transfer, query: str, may_resume: bool) -> Signed[Receipt]:
        """Upload to one node, and resume while each connection advances or is delayed."""
        offset = (await self._fetch_state(transfer.name)).offset if may_resume else 0
        while True:
            try:
                return await self._put_data(transfer, offset, query)
            except aiohttp.ClientError:
                state = await self._probe_node(transfer.name)
                if state is None or not (state.offset > offset or state.has_allowance):
                    raise
                await asyncio.sleep(POLL_INTERVAL_S * (state.offset <= offset))
                offset = state.offset
            except RefusedError as error:
                if error.code == ErrorCode.REQUEST_TIMEOUT and self._has_allowance(transfer):
                    offset = (await self._fetch_state(transfer.name)).offset
                elif error.code == ErrorCode.WRONG_OFFSET and offset:
                    offset = 0
                else:
                    raise

    async def _put_data(self, transfer: Transfer, offset: int, query: str) -> Signed[Receipt]:
        async def generate_body() -> AsyncIterator[Buffer]:
            transfer.sent_size = offset
            async for chunk in self._transport.split_upload(self._data[offset:]):
                transfer.sent_size += len(chunk)
                yield chunk
            self._record_event(transfer.name, "sent")

        async def record_server_timing(
            request: aiohttp.ClientRequest, handler: aiohttp.ClientHandlerType
        ) -> aiohttp.ClientResponse:
            response = await handler(request)
            if stages := _SERVER_TIMING_PATTERN.findall(response.headers.get("Server-Timing", "")):
                self.stages_ms = {stage: int(duration_ms) for stage, duration_ms in stages}
            return response

        async def read_body(response: aiohttp.ClientResponse) -> bytes:
            if response.content_type != REPORTS_CONTENT_TYPE:
                return await response.read()
            while line := await response.content.readline():
                report = msgspec.json.decode(line, type=UploadReport)
                if report.state is None:
                    self.stages_ms = report.stages_ms
                    await response.read()  # the connection is reusable only after the last chunk
                    if report.referral is not None:
                        transfer.start_proof = report.referral.start_proof
                        transfer.proof_s = time.monotonic()
                        raise ReferralError(report.referral.node)
                    if report.refusal is not None:
                        raise RefusedError.from_refusal(report.refusal)
                    return msgspec.json.encode(report.receipt)
                self._record_report(transfer, report, start_s)
            raise aiohttp.ClientPayloadError("the reports end without a receipt or a refusal")

        start_s, scale = time.monotonic(), compute_timeout_scale(self._deadline_s - self._send_by_s)
        report_ms = round(1000 * _REPORT_INTERVAL_SHARE * scale * timing.MIN_PROBE_INTERVAL_S)
        headers = {
            "Content-Length": str(len(self._data) - offset),
            MESSAGE_HEADER: msgspec.json.encode(self._message).decode(),
        }
        if self._commit_receipt is not None:
            headers[RECEIPT_HEADER] = msgspec.json.encode(self._commit_receipt).decode()
        # Asking for a turn costs a round trip, for which the last moments have no time.
        is_small = len(self._data) <= _MAX_ONE_FLIGHT_SIZE and self._send_by_s > -math.inf
        last_s = self._send_by_s if is_small else self._deadline_s - STALL_TIMEOUT_S
        is_last_moment = last_s < start_s < self._deadline_s and "start_proof" not in query
        transfer.body = AbortableBody(generate_body())  # type: ignore[arg-type]
        try:
            return await self._transport.send_request(
                transfer.name,
                "PUT",
                f"/v1/reveals?report_ms={report_ms}&offset={offset}&{query}",
                Signed[Receipt],
                read_body=read_body,
                headers=headers,
                data=transfer.body,
                expect100=self._may_queue and not (offset or is_last_moment),
                middlewares=(record_server_timing,),
            )
        finally:
            transfer.body = transfer.reported_state = None
