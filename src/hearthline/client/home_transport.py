"""Chooses a worker's home storage node, and moves to the next one when it fails or is slow."""

import asyncio
import contextlib
import itertools
import logging
import math
import time
from collections.abc import Awaitable, Callable, Coroutine, Sequence
from typing import Any, TypeVar

import aiohttp
import msgspec

from hearthline.client.concurrency import run_with_timeout
from hearthline.client.connector import keep_connections
from hearthline.client.coordinator import CoordinatorClient
from hearthline.client.failover import (
    REQUEST_ERRORS,
    FailoverOperation,
    FailoverPolicy,
    NodeRequest,
    cancel_task,
    describe_error,
)
from hearthline.client.node_order import NodeAttempts, NodeOrder
from hearthline.client.response_bodies import STALL_S_PER_BYTE, BodyBuffer, read_body
from hearthline.client.retries import compute_backoff_s
from hearthline.client.sessions import read_response
from hearthline.client.slow_node_reports import SlowNodeReporter
from hearthline.client.storage import StorageClient
from hearthline.client.storage_transport import CHUNK_SIZE
from hearthline.protocol.arithmetic.tensors import Buffer
from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.protocol.genesis import BlobRef, StorageNode
from hearthline.protocol.records import PoolInfo
from hearthline.timing import (
    ABANDON_TIMEOUT_S,
    LOG_CYCLE_S,
    NODE_TIMEOUT_S,
    REPORT_INTERVAL_S,
    REQUEST_TIMEOUT_S,
    RESEND_TIMEOUT_S,
    STALL_TIMEOUT_S,
)

ResultT = TypeVar("ResultT")

_MAX_DOUBLING_COUNT = 4  # of the timeout at one site
_MAX_FAST_HEDGE_COUNT = 6
_HEDGE_TIMEOUT_SHARE = 1 / 3  # a request without peers is hedged after four times its stall timeout
_HEDGED_NODE_COUNT = 3  # with the home; one of its successors may be down

_logger = logging.getLogger(__name__)


class _RefreshingStorageClient(StorageClient):
    """Retries a read until it is cancelled, and calls `refresh_nodes` while it fails."""

    def __init__(
        self,
        nodes: Sequence[StorageNode],
        session: aiohttp.ClientSession,
        refresh_nodes: Callable[[], Awaitable[None]],
    ) -> None:
        super().__init__(nodes, session=session, timeout_s=RESEND_TIMEOUT_S)
        self._refresh_nodes = refresh_nodes

    async def _search_blob(
        self,
        blob: BlobRef,
        run_attempt: Callable[[NodeRequest], Coroutine[Any, Any, ResultT]],
        relay_names: Sequence[str] = (),
    ) -> ResultT:
        while True:
            try:
                return await super()._search_blob(blob, run_attempt, relay_names)
            except RefusedError as error:
                if error.code is not ErrorCode.UNAVAILABLE:
                    raise
                if time.monotonic() >= self.health.last_warning_s + REPORT_INTERVAL_S:
                    self.health.last_warning_s = time.monotonic()
                    _logger.warning("retrying: %s", error.refusal.message)
            await self._refresh_nodes()


class _Polls:
    """The attempts of one long poll. Each site's first stays after its timeout: it may be busy.

    A worker that closed that connection would wait for a handshake at another node that is as busy.
    """

    def __init__(self, queue_delay_s: float) -> None:
        self._queue_delay_s = queue_delay_s  # extends the timeout of the first attempt
        self._nodes: dict[asyncio.Task[aiohttp.ClientResponse], StorageNode] = {}

    async def wait_for_response(
        self, node: StorageNode, poll: Coroutine[Any, Any, aiohttp.ClientResponse], timeout_s: float
    ) -> tuple[StorageNode, aiohttp.ClientResponse]:
        """Return the first response, to `poll` or to an earlier one, with its node."""
        is_first_of_site = all(other.site != node.site for other in self._nodes.values())
        with keep_connections():  # the next overload then costs no further handshake
            self._nodes[latest := asyncio.create_task(poll)] = node
        end_s, self._queue_delay_s = time.monotonic() + timeout_s + self._queue_delay_s, 0.0
        while True:
            done, _ = await asyncio.wait(
                self._nodes, timeout=end_s - time.monotonic(), return_when=asyncio.FIRST_COMPLETED
            )
            if not done:
                if not is_first_of_site:
                    self._cancel_poll(latest)
                raise TimeoutError
            node = self._nodes.pop(task := done.pop())
            if task is latest or not task.exception():
                response = task.result()
                self.close()
                return node, response

    def close(self) -> None:
        """Cancel all attempts."""
        for task in list(self._nodes):
            self._cancel_poll(task)

    def _cancel_poll(self, task: asyncio.Task[aiohttp.ClientResponse]) -> None:
        del self._nodes[task]
        task.cancel()
        task.add_done_callback(_close_response)


def _close_response(task: asyncio.Task[aiohttp.ClientResponse]) -> None:
    if not (task.cancelled() or task.exception()):
        task.result().close()


class HomeTransport:
    """Sends every request to the home. Sequential requests therefore share one connection."""

    def __init__(
        self, pool: PoolInfo, coordinator: CoordinatorClient, session: aiohttp.ClientSession
    ) -> None:
        self.storage = _RefreshingStorageClient(pool.storage_nodes, session, self._refresh_nodes)
        self._reporter = SlowNodeReporter(self.storage)
        self._coordinator = coordinator
        self._session = session
        self._order = NodeOrder(pool.storage_nodes, self.storage.health)
        self._probes: list[asyncio.Task[None]] = []
        self._has_chosen_home = False  # a caller of `set_home` alone keeps its choice
        self._refresh: asyncio.Task[None] | None = None
        self.overload_delay_s = 0.0  # a decaying maximum of the delay of responses to GET requests

    def list_nodes(self) -> list[StorageNode]:
        """Return the home and its successors, with those that the log has as slow or down last."""
        return self._order.list_nodes()

    def set_nodes(self, nodes: Sequence[StorageNode]) -> None:
        """Adopt the pool's `nodes`. A change gives new nodes their share of the workers."""
        if nodes and set(nodes) != set(self._order.nodes):
            self.storage.set_nodes(nodes, self.storage.health.down_names)
            self._order.set_nodes(nodes)

    def set_home(self, name: str) -> None:
        """Make the node `name` the home."""
        self._order.set_home(name)

    async def choose_home(self) -> None:
        """Move to the preferred node of the nearest site once it answers. Call this in each round.

        That node gets no request if it is the home. A silent one delays no reservation for long.
        """
        timeout_s = LOG_CYCLE_S if self._order.has_latencies else NODE_TIMEOUT_S
        self._has_chosen_home = True
        for task in self._probes:
            cancel_task(task)
        nodes = self._order.list_probed_nodes()
        self._probes = [asyncio.create_task(self._probe_node(node)) for node in nodes]
        for task in self._probes:
            task.add_done_callback(cancel_task)  # which discards a failure
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout_s):
                pending = set(self._probes)
                while pending:
                    done, pending = await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
                    if any(not (task.cancelled() or task.exception()) for task in done):
                        return

    async def _probe_node(self, node: StorageNode) -> None:
        start_s = time.monotonic()
        await self._fetch_body(node, "/healthz", None, 0, RESEND_TIMEOUT_S)
        self._order.record_probe(node, time.monotonic() - start_s)

    async def send_request(
        self,
        path: str,
        decode: Callable[[Buffer], ResultT],
        message: object = None,
        wait_ms: int = 0,
        queue_delay_s: float = 0.0,
        is_obsolete: Callable[[], bool] = lambda: False,
        first_timeouts_s: Sequence[float] = (),
        body_buffer: BodyBuffer | None = None,
    ) -> ResultT:
        """GET `path`, or POST `message` to it, until a node answers or refuses for good.

        All attempts of a long poll share `wait_ms`, so a second silent node costs only its timeout.
        `queue_delay_s` extends the timeout of a request that all workers send at the same time.
        `first_timeouts_s` replace the doubling timeouts of the first attempts.
        This raises `unavailable` if `is_obsolete` holds after a cycle of failures and its refresh.
        `body_buffer` receives a body that does not arrive with the head of its response.
        """
        body = None if message is None else msgspec.json.encode(message)
        warning_s = time.monotonic() + REPORT_INTERVAL_S
        wait_end_s = time.monotonic() + wait_ms / 1000
        attempts, first_timeouts = NodeAttempts(self._order), iter(first_timeouts_s)
        polls, delay_s = (_Polls(queue_delay_s), 0.0) if wait_ms else (None, queue_delay_s)
        with contextlib.closing(polls) if polls else contextlib.nullcontext():
            while True:
                node = attempts.choose_node()
                if attempts.failure_count:
                    self.set_home(node.name)
                factor = 2 ** min(attempts.count_timeouts(node), _MAX_DOUBLING_COUNT)
                timeout_s = next(first_timeouts, factor * NODE_TIMEOUT_S)
                timeout_s += delay_s + 2 * self.overload_delay_s
                wait_s = max(0.0, wait_end_s - time.monotonic())
                try:
                    request = self._fetch_body(
                        node, path, body, wait_s, timeout_s, None, body_buffer, polls
                    )
                    data = await request
                    self._reporter.record_response(path, self.list_nodes()[0].name, len(data))
                    return decode(data)
                except REQUEST_ERRORS as error:
                    if not _is_fault_of_node(error):
                        raise
                    if time.monotonic() >= warning_s:
                        warning_s = time.monotonic() + REPORT_INTERVAL_S
                        _logger.warning(
                            "retrying after %s failed: %s", node.url, describe_error(error)
                        )
                    has_timed_out = isinstance(error, TimeoutError)
                if not has_timed_out:
                    await asyncio.sleep(compute_backoff_s(attempts.failure_count))
                elif wait_ms:
                    self._reporter.record_timeout(path, node.name, timeout_s)
                if attempts.record_failure(node, has_timed_out):
                    await self._refresh_nodes()
                    if is_obsolete():
                        raise RefusedError(ErrorCode.UNAVAILABLE, "no storage node answers")

    async def _refresh_nodes(self) -> None:
        """Ask a coordinator, since the operator may have moved all nodes.

        Storage works without the log, so a slow answer is adopted in the background.
        """
        if (previous := self._refresh) is None or previous.done():
            request = run_with_timeout(self._ask_coordinator(), REQUEST_TIMEOUT_S)
            self._refresh = asyncio.create_task(request)
            self._refresh.add_done_callback(cancel_task)
        assert self._refresh is not None
        await asyncio.wait([self._refresh], timeout=STALL_TIMEOUT_S)
        for task in (previous, self._refresh):
            if task and task.done():
                with contextlib.suppress(*REQUEST_ERRORS):
                    task.result()  # may raise the instruction to upgrade

    async def _ask_coordinator(self) -> None:
        self.set_nodes((await self._coordinator.get_pool()).storage_nodes)

    async def send_hedged_request(
        self,
        path: str,
        decode: Callable[[Buffer], ResultT],
        message: object,
        queue_delay_s: float,
        send_by_s: float,
        margin_s: float,
    ) -> ResultT:
        """Like `send_request`, for a `message` that is late `margin_s` after `send_by_s`.

        Within that margin, more nodes get a copy than a minority has. Further copies follow
        slowly, so that one arrives soon after an outage. A node that has accepted a connection
        gets none for `ABANDON_TIMEOUT_S`: their TLS handshakes would keep a busy node overloaded.
        """

        async def send_copy(node: StorageNode) -> ResultT:
            body = msgspec.json.encode(message)
            data = await self._fetch_body(node, path, body, 0, ABANDON_TIMEOUT_S, RESEND_TIMEOUT_S)
            result = decode(data)
            self.set_home(node.name)
            return result

        nodes, interval_s = self.list_nodes(), margin_s / (_MAX_FAST_HEDGE_COUNT + 3)
        fast_count = min(len(nodes) // 2, _MAX_FAST_HEDGE_COUNT)
        hedge_s = max(send_by_s, time.monotonic()) + 2 * interval_s
        request = asyncio.create_task(
            self.send_request(path, decode, message, queue_delay_s=queue_delay_s)
        )
        tasks, indexes = {request}, itertools.count(1)
        copies: dict[StorageNode, asyncio.Task[ResultT]] = {}
        try:
            while True:
                done, _ = await asyncio.wait(
                    tasks, timeout=hedge_s - time.monotonic(), return_when=asyncio.FIRST_COMPLETED
                )
                for task in done:
                    if task is request or not _is_fault_of_node(task.exception()):
                        return task.result()
                    tasks.remove(task)
                if not done:
                    node = nodes[(index := next(indexes)) % len(nodes)]
                    if copies.get(node) not in tasks:
                        copies[node] = asyncio.create_task(send_copy(node))
                        tasks.add(copies[node])
                    delay_s = interval_s if index < fast_count else NODE_TIMEOUT_S
                    hedge_s = time.monotonic() + delay_s
        finally:
            for task in tasks:
                cancel_task(task)

    async def _fetch_body(
        self,
        node: StorageNode,
        path: str,
        body: bytes | None,
        wait_s: float,
        timeout_s: float,
        connect_timeout_s: float | None = None,
        body_buffer: BodyBuffer | None = None,
        polls: _Polls | None = None,
    ) -> Buffer:
        if polls is None:
            response = await self._open_response(
                node, path, body, wait_s, timeout_s, connect_timeout_s
            )
        else:
            poll = self._open_response(node, path, body, wait_s, timeout_s + ABANDON_TIMEOUT_S)
            winner, response = await polls.wait_for_response(node, poll, wait_s + timeout_s)
            if winner != node:
                self.set_home((node := winner).name)
        async with response:
            if response.content.is_eof():
                return await response.read()
            buffer = body_buffer.acquire_buffer() if body_buffer else bytearray()
            return await self._read_hedged_body(node, response, path, body, timeout_s, buffer)

    async def _read_hedged_body(
        self,
        node: StorageNode,
        response: aiohttp.ClientResponse,
        path: str,
        body: bytes | None,
        timeout_s: float,
        buffer: bytearray,
    ) -> Buffer:
        """Read `response`. If it lags, also ask the next node, and move there if it wins."""
        nodes = {item.name: item for item in (node, *self.list_nodes())}
        errors: dict[str, Exception] = {}

        async def fetch_body(attempt: NodeRequest) -> bytearray:
            if attempt.name == node.name:
                return await read_body(attempt, response, timeout_s, buffer)
            data, wait_s = bytearray(), 0.0
            while not data:  # a long poll has expired
                request = self._open_response(nodes[attempt.name], path, body, wait_s, timeout_s)
                async with await request as other_response:
                    await read_body(attempt, other_response, timeout_s, data)
                wait_s = timeout_s
            return data

        async def run_attempt(attempt: NodeRequest) -> tuple[str, bytearray | Exception]:
            try:
                return attempt.name, await fetch_body(attempt)
            except REQUEST_ERRORS as error:
                if not _is_fault_of_node(error):
                    return attempt.name, error
                errors[attempt.name] = error
                raise RefusedError(ErrorCode.UNAVAILABLE, describe_error(error)) from error

        silence_s = timeout_s + (response.content_length or 0) * STALL_S_PER_BYTE
        policy = FailoverPolicy(_HEDGE_TIMEOUT_SHARE * silence_s, abandon_timeout_s=math.inf)
        names = list(nodes)[:_HEDGED_NODE_COUNT]
        operation = FailoverOperation(names, run_attempt, policy, self.storage.health)
        try:
            name, result = (await operation.collect_results(f"the response to {path}"))[0]
        except RefusedError:
            raise errors[node.name] from None
        if name != node.name:
            _logger.info("%s is slow or has failed; moving to %s", node.url, nodes[name].url)
            self.set_home(name)
        if isinstance(result, Exception):
            raise result
        return result

    async def _open_response(
        self,
        node: StorageNode,
        path: str,
        body: bytes | None,
        wait_s: float,
        timeout_s: float,
        connect_timeout_s: float | None = None,
    ) -> aiohttp.ClientResponse:
        if wait_s:
            path += f"{'&' if '?' in path else '?'}wait_ms={round(1000 * wait_s)}"
        request = self._session.request(
            "GET" if body is None else "POST",
            node.url.rstrip("/") + path,
            data=body,
            timeout=aiohttp.ClientTimeout(connect=connect_timeout_s),
            read_bufsize=CHUNK_SIZE,
        )
        due_s = time.monotonic() + wait_s + STALL_TIMEOUT_S
        async with asyncio.timeout(wait_s + timeout_s):
            response = await request
            if body is None:
                delay_s = min(time.monotonic() - due_s, RESEND_TIMEOUT_S)
                self.overload_delay_s = max(delay_s, self.overload_delay_s / 2)
            if not response.ok:
                async with response:
                    await read_response(response)
            return response


def _is_fault_of_node(error: BaseException | None) -> bool:
    if not isinstance(error, RefusedError):
        return isinstance(error, REQUEST_ERRORS)
    return error.code.is_retryable or error.code is ErrorCode.UNAUTHORIZED  # its token is revoked
