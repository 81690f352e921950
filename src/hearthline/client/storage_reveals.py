"""Chooses the nodes for one reveal: the next one follows a fault, or one referral."""

import asyncio
import contextlib
import math
import time
from collections import deque
from collections.abc import Callable, Iterable
from urllib.parse import urlencode

from hearthline.client import timing
from hearthline.client.failover import (
    REQUEST_ERRORS,
    FailoverOperation,
    FailoverPolicy,
    NodeHealth,
    NodeRequest,
    cancel_task,
)
from hearthline.client.retries import compute_backoff_s
from hearthline.client.reveal_sender import ReferralError, RevealSender, Transfer
from hearthline.client.storage_transport import StorageTransport
from hearthline.client.timing import compute_timeout_scale
from hearthline.protocol.arithmetic.tensors import Buffer
from hearthline.protocol.crypto import Signed
from hearthline.protocol.errors import ErrorCode, Refusal, RefusedError
from hearthline.protocol.messages import Receipt, Reveal
from hearthline.timing import ABANDON_TIMEOUT_S, RESEND_TIMEOUT_S

_INTERVALS_UNTIL_SEND_BY = 4  # an early upload can wait longer for a busy node
_MAX_INTERVAL_FACTOR = 5
_MAX_EARLY_INTERVAL_FACTOR = 3  # two silent nodes in a row fit into the lifetime of a start proof
_COMPARISON_INTERVAL_FACTOR = 2  # two transfers may share the uplink, which costs half of that time
_SEARCH_POLICY = FailoverPolicy(  # a further node is probed after four stall timeouts
    stall_timeout_s=timing.MIN_PROBE_INTERVAL_S / 16,
    retry_timeout_s=math.inf,
    is_urgent=True,
)
_MAX_FAST_ROTATION_COUNT = 4
_MAX_IMMEDIATE_TRANSFER_COUNT = 4
_MAX_CORRUPTION_COUNT = 2
_CORRUPTION_CODES = (ErrorCode.REVEAL_MISMATCH, ErrorCode.MALFORMED)


class RevealUpload(RevealSender):
    """Sends `data` to the first of `names`, and to the next if that one would fail or be late.

    `names` defaults to all nodes in rendezvous order. Both times are on `time.monotonic()`.
    `report_node` gets the node of each transfer that starts. With `may_move`, a node that lags may
    name another one, once, and before any byte has been sent.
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
        commit_receipt: Signed[Receipt] | None = None,
        may_move: bool = False,
    ) -> None:
        super().__init__(transport, message, data, send_by_s, deadline_s, commit_receipt)
        self.last_refusal: Refusal | None = None  # the latest that led to a retry
        self.receipt_node = ""  # the node that returned the receipt
        self._report_node = report_node
        self._may_move = may_move
        self._is_node_untested = False  # a referral has named it, and no probe has ended since
        self._names = deque(
            names
            or transport.health.sort_nodes(transport.placement.rank_nodes(message.body.digest))
        )
        self._transfers: dict[asyncio.Task[Signed[Receipt]], Transfer] = {}
        self._history: list[Transfer] = []  # they may have a stamp or a proof
        self._transfer_count = self._corruption_count = 0
        self._connection_error_count = self._disconnected_count = 0
        self._comparisons: set[str | None] = set()  # their causes: a node without the log, or None
        self._monitor: asyncio.Task[None] | None = None  # ends when the next transfer is due
        self._transfer_started = asyncio.Event()

    def set_nodes(self, names: list[str]) -> None:
        """Continue with `names`, and at once if every running transfer's node is down or gone."""
        self._names = deque(names)
        up_names = set(names) - self._transport.health.down_names
        running_names = {transfer.name for transfer in self._transfers.values()}
        if self._monitor and up_names and up_names.isdisjoint(running_names):
            self._monitor.cancel()
        elif names[0] in running_names:
            self._names.rotate(-1)

    async def wait_for_transfers(self, count: int) -> None:
        """Wait until `count` further transfers have started."""
        for _ in range(count):
            self._transfer_started.clear()
            await self._transfer_started.wait()

    async def obtain_receipt(self) -> Signed[Receipt]:
        """Return the receipt, or raise a refusal that is not retryable."""
        self._start_transfer()
        self._monitor = monitor = asyncio.create_task(self._wait_for_first_fault())
        try:
            while True:
                await asyncio.wait([monitor, *self._transfers], return_when=asyncio.FIRST_COMPLETED)
                for task in [task for task in self._transfers if task.done()]:
                    if receipt := self._finish_transfer(task):
                        return receipt
                if monitor.done() or not self._transfers:
                    cancel_task(monitor)
                    if (retry_count := self._transfer_count - _MAX_IMMEDIATE_TRANSFER_COUNT) > 0:
                        await asyncio.sleep(compute_backoff_s(retry_count))
                    self._start_transfer()
                    is_first = self._transfer_count == 1 == len(self._transfers)
                    wait = self._wait_for_first_fault if is_first else self._wait_for_replacement
                    self._monitor = monitor = asyncio.create_task(wait())
        finally:
            cancel_task(monitor)
            for task in self._transfers:
                cancel_task(task)

    def _start_transfer(self) -> None:
        transfer = Transfer(self._names[0])
        self._names.rotate(-1)
        if transfer.start_s < self._deadline_s + ABANDON_TIMEOUT_S and any(
            other.name == transfer.name and self._is_irreplaceable(other)
            for other in self._transfers.values()
        ):
            return  # a late copy would only add to the node's load
        self._record_event(transfer.name, "started")
        self._report_node(transfer.name)
        self._transfer_started.set()
        is_duplicate = any(other.is_complete for other in self._transfers.values())
        self._transfer_count += not is_duplicate
        query = self._build_query(transfer.name)
        may_resume = any(item.name == transfer.name and item.sent_size for item in self._history)
        if transfer.start_s <= self._deadline_s or "start_proof" in query:
            self._history = [*filter(self._may_have_credit, self._history), transfer]
        task = asyncio.create_task(self._send_data(transfer, urlencode(query), may_resume))
        self._transfers[task] = transfer

    def _may_have_credit(self, transfer: Transfer) -> bool:
        is_running = any(other is transfer for other in self._transfers.values())
        return is_running or bool(transfer.sent_size or transfer.start_proof)

    def _build_query(self, name: str) -> dict[str, str]:
        """Return what the node `name` needs to credit the earlier transfers."""
        query, oldest_s = {}, time.monotonic() - ABANDON_TIMEOUT_S
        if others := [item for item in self._history if item.name != name]:
            previous = max(others, key=lambda item: (item.is_complete, item.sent_size))
            query["previous_node"] = previous.name
        if proven := [
            item for item in self._history if item.start_proof and item.proof_s > oldest_s
        ]:
            query["start_proof"] = max(proven, key=lambda item: item.proof_s).start_proof
        if self._may_move and not (proven or any(item.sent_size for item in self._history)):
            query["may_move"] = "true"
        return query

    def _finish_transfer(self, task: asyncio.Task[Signed[Receipt]]) -> Signed[Receipt] | None:
        name = self._transfers.pop(task).name
        try:
            receipt, self.receipt_node = task.result(), name
            return receipt
        except ReferralError as referral:  # not a fault, so the first node stays the second choice
            self._record_event(name, f"refers to {referral.name}")
            self._transfer_count, self._may_move = self._transfer_count - 1, False
            self._is_node_untested = True
            names = [referral.name] if referral.name in self._names else []
            self._names = deque(dict.fromkeys([*names, name, *self._names]))
        except RefusedError as error:
            if error.code in _CORRUPTION_CODES and self._corruption_count < _MAX_CORRUPTION_COUNT:
                self._corruption_count += 1  # the bytes may have changed in transit
            elif not error.code.is_retryable and error.code is not ErrorCode.NOT_FOUND:
                raise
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
        """Wait for a further fault, and then for a node that answers, which becomes the next."""

        async def reach_node(request: NodeRequest) -> str:
            await self._fetch_state(request.name)
            return request.name

        await self._wait_for_fault()
        search = FailoverOperation(self._names, reach_node, _SEARCH_POLICY, NodeHealth())
        with contextlib.suppress(RefusedError):  # the transfer reports it
            name, *_ = await search.collect_results("the reveal")
            self._names.rotate(-self._names.index(name))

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
            self._is_node_untested = False
            best = self._transfers[tasks[ends_s.index(end_s := min(ends_s))]]
            if best.resumption and sum(item < math.inf for item in ends_s) > 1:
                self._comparisons.add(None)  # `end_s` is that of a shared uplink
            if end_s < math.inf and any(self._is_ahead(item, best) for item in silent):
                continue  # its rate since the silence is not known yet
            if end_s < math.inf:
                tasks.pop(ends_s.index(end_s))
            else:  # a slow node fails a probe like a dead one, so two stay: the newer at a tie
                tasks = sorted(tasks, key=lambda task: self._transfers[task].sent_size)[:-2]
            is_safe = end_s < math.inf and best.start_proof and not best.is_silent
            for task in tasks:
                transfer = self._transfers[task]
                if not transfer.is_complete and (is_safe or not self._is_irreplaceable(transfer)):
                    cancel_task(task)
                    if end_s < math.inf:
                        transfer.start_proof = ""  # that of `best` counts
                    body = self._transfers.pop(task).body
                    if body and end_s < math.inf and not best.is_complete:  # it needs the uplink
                        body.abort_connection()
            if end_s == math.inf or self._claim_comparison(best, end_s):
                return

    def _claim_comparison(self, transfer: Transfer, end_s: float) -> bool:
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

    def _is_ahead(self, transfer: Transfer, other: Transfer) -> bool:
        """Return whether the node of `transfer` answers, and is further than that of `other`."""
        return not transfer.is_silent and other.probed_size < transfer.probed_size < len(self._data)

    def _is_at_risk(self, transfer: Transfer) -> bool:
        """Return whether `transfer` began by send-by, and must now survive its node's failure."""
        return transfer.start_s <= self._send_by_s <= time.monotonic() < self._deadline_s

    def _is_irreplaceable(self, transfer: Transfer) -> bool:
        """Return whether a busy node may have timely bytes of `transfer`, and new ones are late."""
        return transfer.start_s <= self._deadline_s < time.monotonic()

    def _has_time_to_move(self) -> bool:
        """Return whether the interval and the timeout of a probe end before the deadline."""
        scale = compute_timeout_scale(self._deadline_s - self._send_by_s)
        return time.monotonic() + 2 * scale * timing.MIN_PROBE_INTERVAL_S < self._deadline_s

    async def _estimate_end_s(self, transfer: Transfer) -> float:
        """Return when the node will have the last byte, or infinity if it cannot be relied on."""
        start_s, state = time.monotonic(), await self._get_transfer_state(transfer)
        was_silent, transfer.is_silent = transfer.is_silent, state is None
        transfer.is_complete = bool(
            state and state.is_connected and state.offset == len(self._data)
        )
        if state and state.is_active:
            transfer.allowance_s = time.monotonic() if state.has_allowance else -math.inf
        if state is None:  # a full link also fails probes
            return transfer.start_s if self._has_allowance(transfer, RESEND_TIMEOUT_S) else math.inf
        transfer.lacks_log = not state.is_connected and await self._lacks_log_alone(transfer.name)
        if state.has_allowance and state.is_active:
            return math.inf if transfer.lacks_log else transfer.start_s
        self._may_queue &= bool(transfer.sent_size or state.is_active)
        # A buffering proxy passes the request on only when it has the whole body.
        size, now_s = state.offset if state.is_active else transfer.sent_size, time.monotonic()
        has_progressed, transfer.probed_size = size > transfer.probed_size, size
        duration_s = (now_s - transfer.start_s) * len(self._data) / max(1, size)
        if was_silent or (
            not transfer.resumption and now_s - start_s > timing.MIN_PROBE_INTERVAL_S
        ):
            transfer.resumption = (now_s, size)
        elif transfer.resumption and (new_size := size - transfer.resumption[1]) > 0:
            remaining_s = (now_s - transfer.resumption[0]) * (len(self._data) - size) / new_size
            duration_s = min(duration_s, now_s - transfer.start_s + remaining_s)
        if transfer.lacks_log:
            # The node may reconnect, so an advancing upload stays unless another is surely timely.
            is_replaceable = now_s + duration_s + self._get_probe_interval_s() < self._deadline_s
            if is_replaceable or not has_progressed or size == len(self._data):
                return math.inf
            return max(transfer.start_s + duration_s, self._deadline_s)
        if has_progressed:
            return transfer.start_s + duration_s
        is_only_copy = sum(item.is_complete for item in self._transfers.values()) == 1
        is_overdue = self._is_at_risk(transfer) and is_only_copy
        is_overdue &= state.is_connected and not state.is_copied
        if state.offset < len(self._data) or is_overdue:
            return math.inf
        return transfer.start_s

    async def _lacks_log_alone(self, name: str) -> bool:
        """An outage of the log affects every node, so a second upload would not help."""
        if self._names[0] == name:
            self._names.rotate(-1)
        state = await self._probe_node(self._names[0])
        if state is not None and state.is_connected:  # the outage may have ended meanwhile
            state = await self._probe_node(name)
            return not (state and state.is_connected)
        self._disconnected_count = count = self._disconnected_count + 1
        if count <= _MAX_FAST_ROTATION_COUNT or count.bit_count() == 1:  # each costs a handshake
            self._names.rotate(-1)
        return False

    def _get_probe_interval_s(self) -> float:
        interval_s = (self._send_by_s - time.monotonic()) / _INTERVALS_UNTIL_SEND_BY
        interval_s = min(interval_s, _MAX_EARLY_INTERVAL_FACTOR * timing.MIN_PROBE_INTERVAL_S)
        if any(
            self._has_allowance(item) and not item.sent_size for item in self._transfers.values()
        ):
            interval_s = _MAX_EARLY_INTERVAL_FACTOR * timing.MIN_PROBE_INTERVAL_S  # it is queued
        if self._is_node_untested:  # the worker may not reach it, and gets no credit for the wait
            interval_s = timing.MIN_PROBE_INTERVAL_S
        if len(self._transfers) > 1:
            interval_s = min(interval_s, _COMPARISON_INTERVAL_FACTOR * timing.MIN_PROBE_INTERVAL_S)
        slow_count = self._transfer_count - self._connection_error_count - 1
        factor = max(1, slow_count, interval_s / timing.MIN_PROBE_INTERVAL_S)
        factor = min(factor, _MAX_INTERVAL_FACTOR)
        factor *= compute_timeout_scale(self._deadline_s - self._send_by_s)
        return timing.MIN_PROBE_INTERVAL_S * factor + 2 * self._probe_latency_s
