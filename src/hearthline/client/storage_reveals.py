"""The upload of one reveal: resumed on the same node, and repeated on the next after a fault."""

import asyncio
import contextlib
import math
import re
import time
from collections import deque
from collections.abc import AsyncIterator, Callable, Iterable
from dataclasses import dataclass, field
from urllib.parse import urlencode

import aiohttp
import msgspec

from hearthline.client.abortable_body import AbortableBody
from hearthline.client.failover import (
    REQUEST_ERRORS,
    FailoverOperation,
    FailoverPolicy,
    NodeHealth,
    NodeRequest,
    cancel_task,
)
from hearthline.client.retries import compute_backoff_s
from hearthline.client.storage_transport import MESSAGE_HEADER, StorageTransport
from hearthline.client.timing import (
    MAX_BACKLOG_MS,
    MAX_DUPLICATE_BACKLOG_MS,
    MIN_PROBE_INTERVAL_S,
    compute_timeout_scale,
)
from hearthline.protocol.arithmetic.tensors import Buffer
from hearthline.protocol.crypto import Signed
from hearthline.protocol.errors import ErrorCode, Refusal, RefusedError
from hearthline.protocol.messages import Receipt, Reveal
from hearthline.timing import ABANDON_TIMEOUT_S, POLL_INTERVAL_S, RESEND_TIMEOUT_S, STALL_TIMEOUT_S

REPORTS_CONTENT_TYPE = "application/x-ndjson"

_INTERVALS_UNTIL_SEND_BY = 4  # an early upload can wait longer for a busy node
_MAX_INTERVAL_FACTOR = 5
_COMPARISON_INTERVAL_FACTOR = 2  # two transfers may share the uplink, which costs half of that time
_SEARCH_POLICY = FailoverPolicy(  # a further node is probed after four stall timeouts
    stall_timeout_s=MIN_PROBE_INTERVAL_S / 16,
    retry_timeout_s=math.inf,
    is_urgent=True,
)
_REPORT_INTERVAL_SHARE = 0.5  # of the least probe interval
_MAX_FAST_ROTATION_COUNT = 4
_MAX_DOUBLING_COUNT = 3
_MAX_REDIRECT_COUNT = 4
_MAX_ONE_FLIGHT_SIZE = 2**17  # such an update arrives before a node could redirect it
_MAX_CORRUPTION_COUNT = 2
_MAX_TRACE_LENGTH = 16
_SERVER_TIMING_PATTERN = re.compile(r"(\w{1,20});dur=([0-9]{1,9})")
_CORRUPTION_CODES = (ErrorCode.REVEAL_MISMATCH, ErrorCode.MALFORMED)


class UploadState(msgspec.Struct, frozen=True):
    """One node's state of a worker's reveal."""

    offset: int  # bytes received; an interrupted upload resumes here
    is_active: bool  # the node is serving a request for this reveal
    is_connected: bool  # the node's heartbeats reach the log, which does not have it as slow
    remaining_ms: int = 0  # at least, until the deadline of the open reveal window
    worker_contact_ms: int = 0  # for peers: the latest pool time with a worker and without the log
    has_allowance: bool = False  # a fault of most storage hosts lets it end past the deadline
    backlog_ms: int = 0  # beyond that of the node's peers, while none of them has this reveal
    is_copied: bool = False  # its replicas can log it if the node fails


class UploadReport(msgspec.Struct, omit_defaults=True):
    """One line of a response of `REPORTS_CONTENT_TYPE`. The last has `receipt` or `refusal`."""

    state: UploadState | None = None
    age_ms: int = 0  # since the node began to serve the request
    next_report_ms: int = 0
    receipt: Signed[Receipt] | None = None
    refusal: Refusal | None = None
    stages_ms: dict[str, int] = {}  # instead of the header `Server-Timing`


@dataclass
class _Transfer:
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
    body: AbortableBody | None = None  # of the pending request
    reported_state: UploadState | None = None  # the latest in the response to that request
    next_report_s: float = -math.inf  # when the next is due


class RevealUpload:
    """Sends `data` to the first of `names`, and to the next if that one would fail or be late.

    `names` defaults to all nodes in rendezvous order. Both times are on `time.monotonic()`.
    `report_node` gets the node of each transfer that starts.
    """

    def __init__(
        self,
        transport: StorageTransport,
        message: Signed[Reveal],
        data: Buffer,
        names: Iterable[str] = (),
        send_by_s: float = -math.inf,
        deadline_s: float = math.inf,
        report_node: Callable[[str], None] = lambda name: None,
    ) -> None:
        self.last_refusal: Refusal | None = None  # the latest that led to a retry
        self.receipt_node = ""  # the node that returned the receipt
        self.stages_ms: dict[str, int] = {}  # the latest `Server-Timing` of a node
        self.trace: list[str] = []  # the first events, each with its ms since the start
        self._start_s = time.monotonic()
        self._transport = transport
        self._message = message
        self._report_node = report_node
        self._data = memoryview(data)
        self._names = deque(
            names
            or transport.health.sort_nodes(transport.placement.rank_nodes(message.body.digest))
        )
        self._send_by_s = send_by_s
        self._deadline_s = deadline_s
        self._transfers: dict[asyncio.Task[Signed[Receipt]], _Transfer] = {}
        self._timely_transfers = deque[_Transfer](maxlen=_MAX_TRACE_LENGTH)  # they may have a stamp
        self._transfer_count = self._corruption_count = 0
        self._connection_error_count = self._duplicate_count = self._disconnected_count = 0
        self._probe_latency_s = 0.0
        self._redirecting_name = ""  # the first node that was overloaded; its connection is open
        self._may_redirect = True
        self._next_duplicate_s = -math.inf  # the earliest time for an optional one
        self._comparisons: set[str | None] = set()  # their causes: a node without the log, or None

    async def obtain_receipt(self) -> Signed[Receipt]:
        """Return the receipt, or raise a refusal that is not retryable."""
        self._start_transfer()
        monitor = asyncio.create_task(self._wait_for_first_fault())
        try:
            while True:
                await asyncio.wait([monitor, *self._transfers], return_when=asyncio.FIRST_COMPLETED)
                for task in [task for task in self._transfers if task.done()]:
                    if receipt := self._finish_transfer(task):
                        return receipt
                if monitor.done() or not self._transfers:
                    cancel_task(monitor)
                    if (retry_count := self._transfer_count - _MAX_REDIRECT_COUNT) > 0:
                        await asyncio.sleep(compute_backoff_s(retry_count))
                    self._start_transfer()
                    monitor = asyncio.create_task(self._wait_for_replacement())
        finally:
            cancel_task(monitor)
            for task in self._transfers:
                cancel_task(task)

    def _record_event(self, name: str, event: str) -> None:
        if len(self.trace) < _MAX_TRACE_LENGTH:
            self.trace.append(f"{1000 * (time.monotonic() - self._start_s):.0f} {name} {event}")

    def _start_transfer(self) -> None:
        transfer = _Transfer(self._names[0])
        self._names.rotate(-1)
        if transfer.start_s < self._deadline_s + ABANDON_TIMEOUT_S and any(
            other.name == transfer.name and self._is_irreplaceable(other)
            for other in self._transfers.values()
        ):
            return  # a late copy would only add to the node's load
        self._record_event(transfer.name, "started")
        self._report_node(transfer.name)
        is_duplicate = any(other.is_complete for other in self._transfers.values())
        self._transfer_count += not is_duplicate
        count, query = self._transfer_count, ""
        is_optional = is_duplicate and not any(map(self._is_at_risk, self._transfers.values()))
        self._duplicate_count += is_duplicate
        if is_optional:  # it only saves time, and would cost time if all nodes lag
            query = "may_redirect=true&is_optional=true"
            delay_s = MIN_PROBE_INTERVAL_S * 2 ** min(
                self._duplicate_count - 1, _MAX_DOUBLING_COUNT
            )
            self._next_duplicate_s = transfer.start_s + delay_s
        elif is_duplicate and self._duplicate_count == 1:  # a second one must be accepted
            query = f"may_redirect=true&max_backlog_ms={MAX_DUPLICATE_BACKLOG_MS}"
        elif not is_duplicate and self._allows_redirect(transfer):
            query = "may_redirect=true"
            # On a congested network, each move can take half of the time for a failover.
            if (
                self._deadline_s - transfer.start_s
                > count * (self._deadline_s - self._send_by_s) / 2
            ):
                query += f"&max_backlog_ms={count * MAX_BACKLOG_MS}"
        if others := [item for item in self._timely_transfers if item.name != transfer.name]:
            previous = max(others, key=lambda item: (item.is_complete, item.sent_size))
            query = "&".join(filter(None, [query, urlencode({"previous_node": previous.name})]))
        if transfer.start_s <= self._deadline_s:
            self._timely_transfers.append(transfer)
        self._transfers[asyncio.create_task(self._send_data(transfer, query))] = transfer

    def _allows_redirect(self, transfer: _Transfer) -> bool:
        """A redirect leaves no stamp, and in an overload the next handshake can take seconds."""
        is_urgent = -math.inf < self._send_by_s <= transfer.start_s
        if is_urgent and len(self._data) <= _MAX_ONE_FLIGHT_SIZE:
            return False
        max_count = min(_MAX_REDIRECT_COUNT, len(self._names) - 1)
        return self._may_redirect and self._transfer_count <= max_count

    def _finish_transfer(self, task: asyncio.Task[Signed[Receipt]]) -> Signed[Receipt] | None:
        name = self._transfers.pop(task).name
        try:
            receipt, self.receipt_node = task.result(), name
            return receipt
        except RefusedError as error:
            if error.code in _CORRUPTION_CODES and self._corruption_count < _MAX_CORRUPTION_COUNT:
                self._corruption_count += 1  # the bytes may have changed in transit
            elif not error.code.is_retryable and error.code is not ErrorCode.NOT_FOUND:
                raise
            if error.code is ErrorCode.OVERLOADED:
                self._redirecting_name = self._redirecting_name or name
            self.last_refusal = error.refusal
            self._record_event(name, error.code)
        except REQUEST_ERRORS as error:
            self._connection_error_count += 1
            self._record_event(name, type(error).__name__)
        return None

    async def _wait_for_first_fault(self) -> None:
        """Wait for a fault. After silence, the next node is of another site: all may be silent."""
        (transfer,) = self._transfers.values()
        await self._wait_for_fault()
        if transfer.is_silent:
            sites = self._transport.placement.sites
            site = sites.get(transfer.name)
            remote_names = (name for name in self._names if sites.get(name) != site)
            self._names.remove(name := next(remote_names, self._names[0]))
            self._names.appendleft(name)

    async def _wait_for_replacement(self) -> None:
        """Wait for a further fault, and then for a node that answers, which becomes the next.

        If a redirect has led to no connection, the next is the overloaded node.
        """

        async def reach_node(request: NodeRequest) -> str:
            await self._fetch_state(request.name)
            return request.name

        if self._redirecting_name and self._may_redirect and not await self._wait_for_connection():
            self._may_redirect = False
            self._names.rotate(-self._names.index(self._redirecting_name))
            return
        await self._wait_for_fault()
        search = FailoverOperation(self._names, reach_node, _SEARCH_POLICY, NodeHealth())
        with contextlib.suppress(RefusedError):  # the transfer reports it
            name, *_ = await search.collect_results("the reveal")
            self._names.rotate(-self._names.index(name))

    async def _wait_for_connection(self) -> bool:
        """Return whether a transfer sends bytes within a third of the time until the deadline."""
        timeout_s = min((self._deadline_s - time.monotonic()) / 3, RESEND_TIMEOUT_S)
        end_s = time.monotonic() + max(timeout_s, STALL_TIMEOUT_S)
        while not any(transfer.sent_size for transfer in self._transfers.values()):
            if time.monotonic() > end_s:
                return False
            await asyncio.sleep(POLL_INTERVAL_S)
        return True

    async def _wait_for_fault(self) -> None:
        """Return when another node should be tried. Of several transfers, keep the best."""
        if not self._has_time_to_move():  # the first probe's new connection can wait for the peak
            remaining_s = self._deadline_s - time.monotonic()
            await asyncio.sleep(min(self._get_probe_interval_s(), remaining_s))
        while True:
            # Transfers share the uplink until their probes, so a slow answer must not delay those.
            is_shared = sum(not item.is_complete for item in self._transfers.values()) > 1
            await asyncio.sleep(
                self._get_probe_interval_s() - 2 * self._probe_latency_s * is_shared
            )
            tasks = list(self._transfers)
            silent = [item for item in self._transfers.values() if item.is_silent]
            ends_s = await asyncio.gather(*map(self._estimate_end_s, self._transfers.values()))
            if any(task.done() for task in tasks):
                continue
            best = self._transfers[tasks[ends_s.index(end_s := min(ends_s))]]
            if best.resumption and sum(item < math.inf for item in ends_s) > 1:
                self._comparisons.add(None)  # `end_s` is that of a shared uplink
            if end_s < math.inf and any(self._is_ahead(item, best) for item in silent):
                continue  # its rate since the silence is not known yet
            if end_s < math.inf:
                tasks.pop(ends_s.index(end_s))
            else:  # a slow node fails a probe like a dead one, so two stay: the newer at a tie
                tasks = sorted(tasks, key=lambda task: self._transfers[task].sent_size)[:-2]
            for task in tasks:
                transfer = self._transfers[task]
                if not (transfer.is_complete or self._is_irreplaceable(transfer)):
                    cancel_task(task)
                    body = self._transfers.pop(task).body
                    if body and end_s < math.inf and not best.is_complete:  # it needs the uplink
                        body.abort_connection()
            if end_s == math.inf or self._claim_comparison(best, end_s):
                return

    def _claim_comparison(self, transfer: _Transfer, end_s: float) -> bool:
        """Return whether to try another node beside `transfer`, which advances but is not safe.

        Each cause gets one: if a second node is no faster, the sender's own link is the limit.
        """
        cause = transfer.name if transfer.lacks_log else None
        is_hopeless = transfer.lacks_log and end_s > self._deadline_s
        if end_s < self._deadline_s or cause in self._comparisons:
            return False
        if not (is_hopeless or self._has_time_to_move()):
            return False
        self._comparisons.add(cause)
        return True

    def _is_ahead(self, transfer: _Transfer, other: _Transfer) -> bool:
        """Return whether the node of `transfer` answers, and is further than that of `other`."""
        return not transfer.is_silent and other.probed_size < transfer.probed_size < len(self._data)

    def _is_at_risk(self, transfer: _Transfer) -> bool:
        """Return whether `transfer` began by send-by, and must now survive its node's failure."""
        return transfer.start_s <= self._send_by_s <= time.monotonic() < self._deadline_s

    def _is_irreplaceable(self, transfer: _Transfer) -> bool:
        """Return whether a busy node may have timely bytes of `transfer`, and new ones are late."""
        return transfer.start_s <= self._deadline_s < time.monotonic()

    def _has_allowance(self, transfer: _Transfer) -> bool:
        return time.monotonic() < transfer.allowance_s + ABANDON_TIMEOUT_S

    def _has_time_to_move(self) -> bool:
        """Return whether the interval and the timeout of a probe end before the deadline."""
        scale = compute_timeout_scale(self._deadline_s - self._send_by_s)
        return time.monotonic() + 2 * scale * MIN_PROBE_INTERVAL_S < self._deadline_s

    async def _estimate_end_s(self, transfer: _Transfer) -> float:
        """Return when the node will have the last byte, or infinity if it cannot be relied on."""
        start_s, state = time.monotonic(), await self._get_transfer_state(transfer)
        was_silent, transfer.is_silent = transfer.is_silent, state is None
        transfer.is_complete = bool(
            state and state.is_connected and state.offset == len(self._data)
        )
        if state and state.is_active and state.offset < len(self._data):
            transfer.allowance_s = time.monotonic() if state.has_allowance else -math.inf
        # A move would forfeit the allowance, and congestion also stalls transfers and fails probes.
        if self._has_allowance(transfer) and (state is None or state.is_active):
            return transfer.start_s
        if state is None:
            return math.inf
        # A buffering proxy passes the request on only when it has the whole body.
        size, now_s = state.offset if state.is_active else transfer.sent_size, time.monotonic()
        has_progressed, transfer.probed_size = size > transfer.probed_size, size
        duration_s = (now_s - transfer.start_s) * len(self._data) / max(1, size)
        if was_silent or (not transfer.resumption and now_s - start_s > MIN_PROBE_INTERVAL_S):
            transfer.resumption = (now_s, size)
        elif transfer.resumption and (new_size := size - transfer.resumption[1]) > 0:
            remaining_s = (now_s - transfer.resumption[0]) * (len(self._data) - size) / new_size
            duration_s = min(duration_s, now_s - transfer.start_s + remaining_s)
        transfer.lacks_log = not state.is_connected and await self._is_next_node_connected()
        if transfer.lacks_log:
            # The node may reconnect, so an advancing upload stays unless another is surely timely.
            is_replaceable = now_s + duration_s + self._get_probe_interval_s() < self._deadline_s
            if is_replaceable or not has_progressed or size == len(self._data):
                return math.inf
            return max(transfer.start_s + duration_s, self._deadline_s)
        if has_progressed and state.backlog_ms <= MAX_BACKLOG_MS:
            return transfer.start_s + duration_s
        is_due = now_s >= max(self._send_by_s, self._next_duplicate_s)
        is_overdue = self._is_at_risk(transfer) or (state.backlog_ms > MAX_BACKLOG_MS and is_due)
        is_only_copy = sum(item.is_complete for item in self._transfers.values()) == 1
        is_overdue &= state.is_connected and is_only_copy and not state.is_copied
        if state.offset < len(self._data) or is_overdue:
            return math.inf
        return transfer.start_s

    async def _is_next_node_connected(self) -> bool:
        """An outage of the log affects every node, so a second upload would not help."""
        state = await self._probe_node(self._names[0])
        if state is not None and state.is_connected:
            return True
        self._disconnected_count = count = self._disconnected_count + 1
        if count <= _MAX_FAST_ROTATION_COUNT or count.bit_count() == 1:  # each costs a handshake
            self._names.rotate(-1)
        return False

    def _get_probe_interval_s(self) -> float:
        interval_s = (self._send_by_s - time.monotonic()) / _INTERVALS_UNTIL_SEND_BY
        if len(self._transfers) > 1:
            interval_s = min(interval_s, _COMPARISON_INTERVAL_FACTOR * MIN_PROBE_INTERVAL_S)
        slow_count = self._transfer_count - self._connection_error_count - 1
        factor = max(1, slow_count, interval_s / MIN_PROBE_INTERVAL_S)
        factor = min(factor, _MAX_INTERVAL_FACTOR)
        factor *= compute_timeout_scale(self._deadline_s - self._send_by_s)
        return MIN_PROBE_INTERVAL_S * factor + 2 * self._probe_latency_s

    async def _get_transfer_state(self, transfer: _Transfer) -> UploadState | None:
        """Return the node's latest report or its answer to a probe, or None if it is silent.

        A node without the log is probed too: requests prove to it that workers still reach it.
        """
        state, interval_s = transfer.reported_state, self._get_probe_interval_s()
        if state is None or not state.is_connected:
            state = await self._probe_node(transfer.name)
            if state is not None:
                return state
        poll_s, delay_s = interval_s / 16, 0.0
        while transfer.reported_state and time.monotonic() > transfer.next_report_s + 4 * poll_s:
            if delay_s > (2 - _REPORT_INTERVAL_SHARE) * interval_s - 2 * poll_s:
                self._record_event(transfer.name, "stopped reporting")
                return None
            delay_s = time.monotonic() - transfer.next_report_s
            await asyncio.sleep(poll_s)  # a blocked process reads its sockets before it decides
        return transfer.reported_state or state

    def _record_report(self, transfer: _Transfer, report: UploadReport, start_s: float) -> None:
        """Adopt the state in `report`, which answers a request that began at `start_s`."""
        if transfer.reported_state is None:
            self._record_event(transfer.name, "is busy")
        transfer.reported_state = report.state
        transfer.next_report_s = time.monotonic() + report.next_report_ms / 1000
        if report.state is not None:
            self._follow_deadline(report.state, start_s + report.age_ms / 1000)

    def _follow_deadline(self, state: UploadState, state_s: float) -> None:
        """Adopt an extension of the deadline. The node had `state` no earlier than `state_s`."""
        extension_s = state_s + state.remaining_ms / 1000 - self._deadline_s
        if state.remaining_ms and extension_s > MIN_PROBE_INTERVAL_S:  # less may be a clock's error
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

    async def _send_data(self, transfer: _Transfer, query: str) -> Signed[Receipt]:
        """Upload to one node, and resume for as long as each connection advances the offset."""
        offset = 0
        while True:
            try:
                return await self._put_data(transfer, offset, query)
            except aiohttp.ClientError:
                state = await self._probe_node(transfer.name)
                if state is None or state.offset <= offset:
                    raise
                offset = state.offset
            except RefusedError as error:
                if error.code == ErrorCode.REQUEST_TIMEOUT and self._has_allowance(transfer):
                    offset = (await self._fetch_state(transfer.name)).offset
                elif error.code == ErrorCode.WRONG_OFFSET and offset:
                    offset = 0
                else:
                    raise
            query = f"offset={offset}"

    async def _put_data(self, transfer: _Transfer, offset: int, query: str) -> Signed[Receipt]:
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
                    if report.refusal is not None:
                        raise RefusedError.from_refusal(report.refusal)
                    return msgspec.json.encode(report.receipt)
                self._record_report(transfer, report, start_s)
            raise aiohttp.ClientPayloadError("the reports end without a receipt or a refusal")

        start_s, scale = time.monotonic(), compute_timeout_scale(self._deadline_s - self._send_by_s)
        report_ms = round(1000 * _REPORT_INTERVAL_SHARE * scale * MIN_PROBE_INTERVAL_S)
        headers = {
            "Content-Length": str(len(self._data) - offset),
            MESSAGE_HEADER: msgspec.json.encode(self._message).decode(),
        }
        transfer.body = AbortableBody(generate_body())  # type: ignore[arg-type]
        try:
            return await self._transport.send_request(
                transfer.name,
                "PUT",
                f"/v1/reveals?report_ms={report_ms}&{query}",
                Signed[Receipt],
                read_body=read_body,
                headers=headers,
                data=transfer.body,
                middlewares=(record_server_timing,),
            )
        finally:
            transfer.body = transfer.reported_state = None
