"""Serves the endpoints over the WebSocket streams of validators, storage nodes and peers."""

import asyncio
import logging
import math
import time
from collections.abc import AsyncIterator, Sequence
from contextlib import suppress
from functools import lru_cache
from urllib.parse import parse_qsl

import msgspec
import prometheus_client
from aiohttp import WSMsgType, web

from hearthline.client.timing import KEEPALIVE_INTERVAL_S, STREAM_TIMEOUT_S
from hearthline.client.wire import CREDENTIAL_HEADER, FRAME_SIZE, Call, CallFrame, Reply, ReplyFrame
from hearthline.coordinator.components import Coordinator
from hearthline.coordinator.endpoints import Endpoint
from hearthline.coordinator.pool_api import check_feed_signature
from hearthline.coordinator.replication.log import MAX_RECORD_SIZE
from hearthline.coordinator.tokens import OPERATOR
from hearthline.protocol.committees.messages import FeedRequest
from hearthline.protocol.crypto import Signed
from hearthline.protocol.errors import ErrorCode, Refusal, RefusedError
from hearthline.service import Priority, decode_message
from hearthline.service.connections import find_connection

MAX_STREAMS_PER_KEY = 4  # those of a validator that lost power stay open until their timeout
# With this many unanswered calls, a stream is not read. A storage node calls for its workers too.
MAX_VALIDATOR_CALLS = 256
MAX_TOKEN_CALLS = 2**16
MAX_UNSENT_SIZE = 2**22  # of the replies that wait on a validator's stream; others are refused

_FRAME_DECODER = msgspec.msgpack.Decoder(CallFrame)

_logger = logging.getLogger(__name__)


def authenticate_validator(coordinator: Coordinator, request: web.Request) -> str:
    """Return the staked key whose credential `request` has, or refuse it."""
    if CREDENTIAL_HEADER not in request.headers:
        coordinator.reader.require_available()  # the token may not be applied here yet
        message = f"this endpoint requires a token or the header {CREDENTIAL_HEADER}"
        raise RefusedError(ErrorCode.UNAUTHORIZED, message)
    credential = decode_message(request.headers[CREDENTIAL_HEADER], Signed[FeedRequest])
    key, round_number = credential.key, credential.body.round_number
    check_feed_signature(coordinator.pool.pool_id, round_number, key, credential.signature)
    pool = coordinator.replica.machine.pool
    stake = pool.stakes.get(key)
    if stake is None or (stake.release_round or math.inf) <= pool.final_round_number:
        coordinator.reader.require_available()
        raise RefusedError(ErrorCode.UNAUTHORIZED, f"key {key} has no stake")
    return key


class StreamServer:
    """Accepts streams that show a token or the signature of a staked key."""

    def __init__(
        self,
        coordinator: Coordinator,
        endpoints: Sequence[Endpoint],
        registry: prometheus_client.CollectorRegistry,
    ) -> None:
        self._coordinator = coordinator
        self._endpoints = endpoints
        self.sessions: set[_StreamSession] = set()
        self._stream_counts = coordinator.stream_counts
        self._find_endpoint = lru_cache(maxsize=2**14)(self._match_path)
        self._parse_query = lru_cache(maxsize=2**10)(parse_qsl)
        self._accepted_streams = prometheus_client.Counter(
            "hearthline_accepted_streams", "Accepted streams.", ["role"], registry=registry
        )

    async def run_keepalives(self, application: web.Application) -> AsyncIterator[None]:
        """Send keepalives while `application` runs. One timer for all costs few wakeups."""

        async def send_keepalives() -> None:
            while True:
                await asyncio.sleep(KEEPALIVE_INTERVAL_S)
                for session in self.sessions:
                    session.send_keepalive()

        task = asyncio.create_task(send_keepalives())
        yield
        task.cancel()

    async def close_streams(self, application: web.Application) -> None:
        """End all streams, so that the shutdown of `application` does not wait for them."""
        for session in list(self.sessions):
            if transport := session.handshake.transport:
                transport.abort()

    async def serve_stream(
        self, coordinator: Coordinator, request: web.Request, principal: str | None
    ) -> web.StreamResponse:
        """Answer the calls of one stream until it closes."""
        name = self._admit_validator(request) if principal is None else principal
        role = {None: "validator", OPERATOR: "coordinator"}.get(principal, "storage")
        socket = web.WebSocketResponse(
            timeout=0,
            heartbeat=STREAM_TIMEOUT_S / 1.5,  # aiohttp waits another half for the pong
            compress=False,
            max_msg_size=MAX_RECORD_SIZE + 2 * FRAME_SIZE,
        )
        if not socket.can_prepare(request):
            raise RefusedError(ErrorCode.MALFORMED, "this endpoint requires a WebSocket upgrade")
        self._accepted_streams.labels(role).inc()
        self._stream_counts[name] += 1
        try:
            with suppress(ConnectionError, TimeoutError, msgspec.DecodeError, UnicodeError):
                await socket.prepare(request)
                await _StreamSession(self, coordinator, request, socket, principal).read_frames()
        finally:
            self._stream_counts[name] -= 1
        return socket if socket.prepared else web.Response()

    async def answer_call(self, handshake: web.Request, call: Call) -> Reply:
        """Return the reply to `call` on the stream that `handshake` opened."""
        path, _, query = call.path.partition("?")
        try:
            endpoint, values = self._find_endpoint("GET" if call.body is None else "POST", path)
            values = dict(self._parse_query(query)) | values if query else values
            result = await endpoint.handle_call(self._coordinator, handshake, call, values)
            return Reply(call.id, msgspec.json.encode(result))
        except RefusedError as error:
            return Reply(call.id, b"", error.refusal)
        except Exception:
            _logger.exception("the call of %a failed", path)
            return Reply(call.id, b"", Refusal(ErrorCode.UNAVAILABLE, "internal server error"))

    def _admit_validator(self, request: web.Request) -> str:
        key = authenticate_validator(self._coordinator, request)
        if self._stream_counts[key] >= MAX_STREAMS_PER_KEY:
            raise RefusedError(ErrorCode.OVERLOADED, f"key {key} has {MAX_STREAMS_PER_KEY} streams")
        if connection := find_connection(request.transport):
            connection.set_priority(Priority.VALIDATOR)
        return key

    def _match_path(self, method: str, path: str) -> tuple[Endpoint, dict[str, str]]:
        for endpoint in self._endpoints:
            if endpoint.method == method and (match := endpoint.path_pattern.fullmatch(path)):
                return endpoint, match.groupdict()
        raise RefusedError(ErrorCode.NOT_FOUND, f"no endpoint matches {method} {path[:100]!a}")


class _StreamSession:
    """One stream. Its calls run concurrently. Only its writes finish after it has closed."""

    def __init__(
        self,
        server: StreamServer,
        coordinator: Coordinator,
        handshake: web.Request,
        socket: web.WebSocketResponse,
        principal: str | None,
    ) -> None:
        self._server = server
        self.handshake = handshake
        self._socket = socket
        self._coordinator = coordinator
        self._principal = principal
        max_calls = MAX_VALIDATOR_CALLS if principal is None else MAX_TOKEN_CALLS
        self._slots = asyncio.Semaphore(max_calls)  # held until the reply is written
        self._tasks: dict[asyncio.Task[None], Call] = {}
        self._replies: list[Reply] = []
        self._unsent_size = 0  # of the bodies in `_replies`
        self._has_ping = False
        self._sent_s = 0.0
        self._is_frame_due = asyncio.Event()

    def send_keepalive(self) -> None:
        """Send a frame if the client waits for a reply and has not just got one."""
        if self._tasks and time.monotonic() - self._sent_s > KEEPALIVE_INTERVAL_S / 3:
            self._is_frame_due.set()

    async def read_frames(self) -> None:
        """Start calls until the socket closes or its token is revoked."""
        sender = asyncio.create_task(self._send_frames())
        self._server.sessions.add(self)
        try:
            while (message := await self._socket.receive()).type is WSMsgType.BINARY:
                if self._coordinator.tokens.find_principal(self.handshake) != self._principal:
                    return
                frame = _FRAME_DECODER.decode(message.data)
                if frame.is_ping:
                    self._has_ping = True
                    self._is_frame_due.set()
                for call in frame.calls:
                    await self._slots.acquire()
                    self._tasks[task := asyncio.create_task(self._answer_call(call))] = call
                    task.add_done_callback(self._tasks.pop)
                    if self._principal is None:  # round-robin, so no validator delays the rest
                        await asyncio.sleep(0)
                if not frame.calls:
                    await asyncio.sleep(0)
        finally:
            self._server.sessions.remove(self)
            sender.cancel()
            for task, call in self._tasks.items():
                if call.body is None:
                    task.cancel()

    async def _answer_call(self, call: Call) -> None:
        reply = await self._server.answer_call(self.handshake, call)
        if self._principal is None and self._unsent_size > MAX_UNSENT_SIZE:
            message = f"{self._unsent_size} bytes of replies are waiting on this stream"
            reply = Reply(call.id, b"", Refusal(ErrorCode.OVERLOADED, message))
        self._unsent_size += len(reply.body)
        self._replies.append(reply)
        self._is_frame_due.set()

    async def _send_frames(self) -> None:
        while await self._is_frame_due.wait():
            self._is_frame_due.clear()
            failure = self._coordinator.reader.describe_failure()
            frame = ReplyFrame(self._replies, self._has_ping, failure)
            self._replies, self._has_ping, self._sent_s = [], False, time.monotonic()
            self._unsent_size = 0
            with suppress(ConnectionError):
                await self._socket.send_bytes(msgspec.msgpack.encode(frame))
            for _ in frame.replies:
                self._slots.release()
