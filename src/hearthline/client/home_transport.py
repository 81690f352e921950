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

from hearthline.client.coordinator import CoordinatorClient
from hearthline.client.failover import (
    REQUEST_ERRORS,
    FailoverOperation,
    FailoverPolicy,
    NodeRequest,
    cancel_task,
    describe_error,
)
from hearthline.client.retries import SYSTEM_RANDOM, compute_backoff_s
from hearthline.client.sessions import read_response
from hearthline.client.slow_node_reports import SlowNodeReporter
from hearthline.client.storage import StorageClient
from hearthline.client.storage_transport import CHUNK_SIZE
from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.protocol.genesis import BlobRef, StorageNode
from hearthline.protocol.placement import interleave_groups
from hearthline.protocol.records import PoolInfo
from hearthline.timing import (
    ABANDON_TIMEOUT_S,
    NODE_TIMEOUT_S,
    REPORT_INTERVAL_S,
    RESEND_TIMEOUT_S,
    STALL_TIMEOUT_S,
)

ResultT = TypeVar("ResultT")

_MAX_DOUBLING_COUNT = 4
_MAX_FAST_HEDGE_COUNT = 6
_STALL_S_PER_BYTE = 1e-7  # extends the timeout of a body, whose received bytes a retry discards
_HEDGE_TIMEOUT_SHARE = 1 / 3  # a request without peers is hedged after four times its stall timeout
_HEDGED_NODE_COUNT = 3  # with the home; one of its successors may be down
_RACED_NODES_PER_SITE = 2  # one of them may be down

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
    """The attempts of one long poll. The first that times out stays: its node may only be busy.

    A worker that closed that connection would wait for a handshake at another node that is as busy.
    """

    def __init__(self, queue_delay_s: float) -> None:
        self._queue_delay_s = queue_delay_s  # extends the timeout of the first attempt
        self._nodes: dict[asyncio.Task[aiohttp.ClientResponse], StorageNode] = {}

    async def wait_for_response(
        self, node: StorageNode, poll: Coroutine[Any, Any, aiohttp.ClientResponse], timeout_s: float
    ) -> tuple[StorageNode, aiohttp.ClientResponse]:
        """Return the first response, to `poll` or to an earlier one, with its node."""
        self._nodes[latest := asyncio.create_task(poll)] = node
        end_s, self._queue_delay_s = time.monotonic() + timeout_s + self._queue_delay_s, 0.0
        while True:
            done, _ = await asyncio.wait(
                self._nodes, timeout=end_s - time.monotonic(), return_when=asyncio.FIRST_COMPLETED
            )
            if not done:
                if len(self._nodes) > 1:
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
    """Sends every request to the home. Sequential requests therefore share one connection.

    The order of the nodes is random and private, so nobody can predict the second home.
    """

    def __init__(
        self, pool: PoolInfo, coordinator: CoordinatorClient, session: aiohttp.ClientSession
    ) -> None:
        self.storage = _RefreshingStorageClient(pool.storage_nodes, session, self._refresh_nodes)
        self._reporter = SlowNodeReporter(self.storage)
        self._coordinator = coordinator
        self._session = session
        self._nodes = _shuffle_nodes(pool.storage_nodes)  # the home first
        self._nearest_node: StorageNode | None = None
        self.overload_delay_s = 0.0  # a decaying maximum of the delay of responses to GET requests

    def list_nodes(self) -> list[StorageNode]:
        """Return the home and its successors, with those that the log has as slow or down last."""
        down_names, slow_names = self.storage.health.down_names, self.storage.health.slow_names
        return sorted(
            self._nodes, key=lambda node: (node.name in down_names, node.name in slow_names)
        )

    def set_nodes(self, nodes: Sequence[StorageNode]) -> None:
        """Adopt the pool's `nodes`. A change gives new nodes their share of the workers."""
        if nodes and set(nodes) != set(self._nodes):
            self.storage.set_nodes(nodes, self.storage.health.down_names)
            self._nodes, self._nearest_node = _shuffle_nodes(nodes), None

    def set_home(self, name: str) -> None:
        """Make the node `name` the home, and try its predecessors last."""
        index = next((i for i, node in enumerate(self._nodes) if node.name == name), 0)
        self._nodes = _spread_successors(self._nodes[index:] + self._nodes[:index])

    async def choose_home(self) -> None:
        """Move to a random node of the site that answers first, unless the home is there."""
        nodes = self.list_nodes()
        if self._nearest_node is not None and nodes[0].site == self._nearest_node.site:
            return
        self._nearest_node = await self._find_nearest_node(nodes)
        site = (self._nearest_node or nodes[0]).site
        self._nodes = _spread_successors(sorted(nodes, key=lambda node: node.site != site))

    async def send_request(
        self,
        path: str,
        decode: Callable[[bytes], ResultT],
        message: object = None,
        wait_ms: int = 0,
        queue_delay_s: float = 0.0,
        has_fallback: bool = False,
        timeout_scale: float = 1.0,
        body_started: asyncio.Event | None = None,
    ) -> ResultT:
        """GET `path`, or POST `message` to it, until a node answers or refuses for good.

        All attempts of a long poll share `wait_ms`, so a second silent node costs only its timeout.
        `queue_delay_s` extends the timeout of a request that all workers send at the same time.
        With `has_fallback`, this raises `unavailable` once every node has failed.
        `body_started` is set when a response has arrived without all of its body.
        """
        body = None if message is None else msgspec.json.encode(message)
        warning_s = time.monotonic() + REPORT_INTERVAL_S
        wait_end_s = time.monotonic() + wait_ms / 1000
        timeout_count = failure_count = 0
        polls, delay_s = (_Polls(queue_delay_s), 0.0) if wait_ms else (None, queue_delay_s)
        with contextlib.closing(polls) if polls else contextlib.nullcontext():
            while True:
                node = self.list_nodes()[0]
                factor = timeout_scale * 2 ** min(timeout_count, _MAX_DOUBLING_COUNT)
                timeout_s = delay_s + factor * NODE_TIMEOUT_S + 2 * self.overload_delay_s
                wait_s = max(0.0, wait_end_s - time.monotonic())
                try:
                    request = self._fetch_body(
                        node, path, body, wait_s, timeout_s, None, body_started, polls
                    )
                    data = await request
                    self._reporter.record_response(path, self._nodes[0].name, len(data))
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
                self._nodes.sort(key=node.__eq__)
                if not has_timed_out:
                    await asyncio.sleep(compute_backoff_s(failure_count))
                elif wait_ms and not timeout_count:  # the whole site may be silent
                    self._reporter.record_timeout(path, node.name, timeout_s)
                    remote_nodes = (item for item in self.list_nodes() if item.site != node.site)
                    self._nodes.sort(key=next(remote_nodes, self._nodes[0]).__ne__)
                timeout_count, failure_count = timeout_count + has_timed_out, failure_count + 1
                if failure_count % len(self._nodes) == 0:
                    if has_fallback:
                        raise RefusedError(ErrorCode.UNAVAILABLE, "no storage node answers")
                    await self._refresh_nodes()

    async def _refresh_nodes(self) -> None:
        """Ask a coordinator for the nodes, since the operator may have moved them all."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(NODE_TIMEOUT_S):
                self.set_nodes((await self._coordinator.get_pool()).storage_nodes)

    async def send_hedged_request(
        self,
        path: str,
        decode: Callable[[bytes], ResultT],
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

    async def _find_nearest_node(self, nodes: list[StorageNode]) -> StorageNode | None:
        sites = {node.site for node in nodes}
        if len(sites) == 1:
            return nodes[0]

        async def reach_node(node: StorageNode) -> StorageNode:
            await self._fetch_body(node, "/healthz", None, 0, NODE_TIMEOUT_S)
            return node

        tasks = [
            asyncio.create_task(reach_node(node))
            for site in sites
            for node in [node for node in nodes if node.site == site][:_RACED_NODES_PER_SITE]
        ]
        try:
            for result in asyncio.as_completed(tasks):
                with contextlib.suppress(*REQUEST_ERRORS):
                    return await result
            return None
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
        body_started: asyncio.Event | None = None,
        polls: _Polls | None = None,
    ) -> bytes:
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
            if body_started is not None:
                body_started.set()
            return await self._read_hedged_body(node, response, path, body, timeout_s)

    async def _read_hedged_body(
        self,
        node: StorageNode,
        response: aiohttp.ClientResponse,
        path: str,
        body: bytes | None,
        timeout_s: float,
    ) -> bytes:
        """Read `response`. If it lags, also ask the next node, and move there if it wins."""
        nodes = {item.name: item for item in (node, *self.list_nodes())}
        errors: dict[str, Exception] = {}

        async def fetch_body(attempt: NodeRequest) -> bytes:
            if attempt.name == node.name:
                return await _read_body(attempt, response, timeout_s)
            data, wait_s = b"", 0.0
            while not data:  # a long poll has expired
                request = self._open_response(nodes[attempt.name], path, body, wait_s, timeout_s)
                async with await request as other_response:
                    data, wait_s = await _read_body(attempt, other_response, timeout_s), timeout_s
            return data

        async def run_attempt(attempt: NodeRequest) -> tuple[str, bytes | Exception]:
            try:
                return attempt.name, await fetch_body(attempt)
            except REQUEST_ERRORS as error:
                if not _is_fault_of_node(error):
                    return attempt.name, error
                errors[attempt.name] = error
                raise RefusedError(ErrorCode.UNAVAILABLE, describe_error(error)) from error

        silence_s = timeout_s + (response.content_length or 0) * _STALL_S_PER_BYTE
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


async def _read_body(
    attempt: NodeRequest, response: aiohttp.ClientResponse, timeout_s: float
) -> bytes:
    """Raise `TimeoutError` if no byte arrives for `timeout_s`.

    TCP doubles its retransmission timeout after each loss, so a new connection is then faster.
    """
    reader, chunks = response.content, []
    while not reader.at_eof():
        size = reader.total_bytes
        try:
            async with asyncio.timeout(timeout_s + size * _STALL_S_PER_BYTE):
                chunks.append((await reader.readchunk())[0])
            attempt.record_bytes(len(chunks[-1]), response.content_length or 0)
        except TimeoutError:
            if reader.total_bytes == size:  # otherwise only this process was blocked
                raise
    return b"".join(chunks)


def _is_fault_of_node(error: BaseException | None) -> bool:
    if not isinstance(error, RefusedError):
        return isinstance(error, REQUEST_ERRORS)
    return error.code.is_retryable or error.code is ErrorCode.UNAUTHORIZED  # its token is revoked


def _shuffle_nodes(nodes: Sequence[StorageNode]) -> list[StorageNode]:
    return _spread_successors(SYSTEM_RANDOM.sample(nodes, len(nodes)))


def _spread_successors(nodes: list[StorageNode]) -> list[StorageNode]:
    """Interleave the hosts of `nodes`. The first node stays, and the third is in another site."""
    nodes = interleave_groups(nodes, lambda node: node.host or node.name)
    if remote_node := next((node for node in nodes[2:] if node.site != nodes[0].site), None):
        nodes.remove(remote_node)
        nodes.insert(2, remote_node)
    return nodes
