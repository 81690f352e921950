"""The multiplexed WebSocket streams of a validator, a storage node or a peer to coordinators.

A client has one stream to every coordinator, so that no failover needs a handshake. Its calls use
one of the nearest, and the others stay idle. Calls are repeated at once if keepalives stop while
another coordinator answers a ping. A slow call may mean general overload, so it never closes a
stream: it sends new calls elsewhere, and is itself repeated late, once per coordinator. Only an
urgent call, which adds little load, goes early to a majority of the coordinators.
"""

import asyncio
import itertools
import math
import time
from collections import deque
from collections.abc import Iterable, Mapping, Sequence
from contextlib import suppress

import aiohttp
import msgspec

from hearthline.client.failover import REQUEST_ERRORS, describe_error
from hearthline.client.retries import SYSTEM_RANDOM, compute_backoff_s
from hearthline.client.timing import (
    CALL_REPEAT_TIMEOUT_S,
    KEEPALIVE_INTERVAL_S,
    STREAM_IDLE_INTERVAL_S,
    STREAM_STALL_TIMEOUT_S,
    STREAM_TIMEOUT_S,
    URGENT_CALL_TIMEOUT_S,
)
from hearthline.client.wire import (
    FRAME_SIZE,
    MAX_CALLS_PER_FRAME,
    STREAM_PATH,
    Call,
    CallFrame,
    Reply,
    ReplyFrame,
)
from hearthline.protocol.errors import ErrorCode, Refusal, RefusedError
from hearthline.timing import (
    LOG_TIMEOUT_S,
    NEAR_LATENCY_MS,
    NODE_TIMEOUT_S,
    POLL_INTERVAL_S,
    SILENCE_TIMEOUT_S,
)

_DELAY_DECAY = 0.5  # per ping
_AVOIDANCE_FACTOR = 8
_SOCKET_TIMEOUT = aiohttp.ClientWSTimeout(ws_receive=STREAM_TIMEOUT_S, ws_close=0)
_FRAME_DECODER = msgspec.msgpack.Decoder(ReplyFrame)


class _Stream:
    """The connection to one coordinator, which is reachable at any of `urls`."""

    def __init__(self, urls: Sequence[str]) -> None:
        self.urls = list(urls)
        self.is_open = False
        self.failure: str | None = "not connected"  # None while the coordinator has a quorum
        self.calls: dict[int, Call] = {}  # unanswered, by ID
        self._due_times_s: dict[int, float] = {}  # of `calls`
        self.received_s = self.refused_s = self.ping_s = -math.inf
        self.slow_until_s = -math.inf  # until then, other coordinators are preferred
        self._avoidance_s = 0.0  # the duration of the latest such period
        self.round_trip_s = STREAM_IDLE_INTERVAL_S  # the least observed
        self.latency_s = 0.0  # of the latest ping
        self._delay_s = 0.0  # a decaying maximum, so that a busy coordinator keeps its calls
        self.tiebreaker = SYSTEM_RANDOM.random()
        self._is_ping_due = self._is_ping_unanswered = False
        self._unsent_calls: deque[Call] = deque()
        self._is_frame_due = asyncio.Event()

    def is_responsive(self, now_s: float) -> bool:
        """Return whether the coordinator has just reported a quorum."""
        timeout_s = STREAM_STALL_TIMEOUT_S + self._delay_s
        return self.failure is None and now_s - self.received_s < timeout_s

    def is_healthy(self, now_s: float) -> bool:
        """Return whether the coordinator is responsive and has not just asked for a retry."""
        return self.is_responsive(now_s) and now_s - self.refused_s > STREAM_STALL_TIMEOUT_S

    def list_overdue_calls(self, timeout_s: float) -> list[Call]:
        """Return the calls that were `timeout_s` overdue when the latest frame arrived."""
        due_times_s, end_s = self._due_times_s, self.received_s - timeout_s
        return [call for call in self.calls.values() if due_times_s[call.id] < end_s]

    def record_overdue_call(self, now_s: float) -> None:
        """Prefer other coordinators: briefly at first, since an election delays every call."""
        if now_s > self.slow_until_s + SILENCE_TIMEOUT_S:
            self._avoidance_s = LOG_TIMEOUT_S
        elif now_s > self.slow_until_s:
            self._avoidance_s = min(_AVOIDANCE_FACTOR * self._avoidance_s, SILENCE_TIMEOUT_S)
        self.slow_until_s = now_s + self._avoidance_s
        self.tiebreaker = self.slow_until_s  # it stays last among equally near ones

    def send_call(self, call: Call, wait_s: float) -> None:
        """Send `call` with the others of this event-loop iteration, unless it is under way."""
        if call.id not in self.calls:
            self.calls[call.id], self._due_times_s[call.id] = call, time.monotonic() + wait_s
            self._unsent_calls.append(call)
            self._is_frame_due.set()

    def remove_call(self, call_id: int) -> None:
        """Forget the call `call_id`, if it is under way."""
        self.calls.pop(call_id, None)
        self._due_times_s.pop(call_id, None)

    def send_ping(self) -> None:
        """Ask for a frame, unless such a request is unanswered."""
        if not self._is_ping_unanswered:
            self._is_ping_due = self._is_ping_unanswered = True
            self.ping_s = time.monotonic()
            self._is_frame_due.set()

    def record_frame(self, frame: ReplyFrame) -> None:
        """Update the coordinator's health."""
        self.failure, self.received_s = frame.failure, time.monotonic()
        if frame.answers_ping:
            self.latency_s = delay_s = self.received_s - self.ping_s
            self.round_trip_s = min(self.round_trip_s, delay_s)
            self._delay_s = min(
                max(delay_s, _DELAY_DECAY * self._delay_s), STREAM_IDLE_INTERVAL_S / 4
            )
            self._is_ping_unanswered = False

    def record_close(self, reason: str) -> None:
        """Forget the state of the lost connection, except its `calls`."""
        self.is_open, self.failure, self._is_ping_unanswered = False, reason, False
        self._unsent_calls.clear()

    async def send_frames(self, socket: aiohttp.ClientWebSocketResponse) -> None:
        """Write to `socket` until it closes."""
        with suppress(*REQUEST_ERRORS):
            while True:
                if not self._unsent_calls:
                    await self._is_frame_due.wait()
                self._is_frame_due.clear()
                frame, self._is_ping_due = CallFrame(self._take_calls(), self._is_ping_due), False
                await socket.send_bytes(msgspec.msgpack.encode(frame))

    def _take_calls(self) -> list[Call]:
        calls: list[Call] = []
        size = 0
        while self._unsent_calls and size < FRAME_SIZE and len(calls) < MAX_CALLS_PER_FRAME:
            calls.append(self._unsent_calls.popleft())
            size += len(calls[-1].path) + len(calls[-1].body or b"")
        return calls


class StreamGroup:
    """Streams to equivalent coordinators. `headers` authenticate their handshakes."""

    def __init__(self, session: aiohttp.ClientSession, headers: Mapping[str, str]) -> None:
        # False until a stream opens, and while a proxy or the coordinators refuse the handshake.
        self.is_accepted = False
        self.close_count = 0  # of streams that were open
        self._session = session
        self.headers = headers
        self._streams: dict[str, _Stream] = {}
        self._active = _Stream(())
        self._call_ids = itertools.count()
        self._futures: dict[int, asyncio.Future[Reply]] = {}
        self._waits_s: dict[int, float] = {}  # of the calls in `_futures` that are not pinned
        self._hedge_times_s: dict[Call, float] = {}  # of the urgent ones among them
        self._tasks = [asyncio.create_task(self._monitor_streams())]

    @property
    def is_connected(self) -> bool:
        """Whether a coordinator with a quorum sends keepalives."""
        return self._active.is_responsive(time.monotonic() - STREAM_IDLE_INTERVAL_S / 2)

    def list_available_urls(self) -> list[str]:
        """Return the URL of each open stream whose coordinator last reported a quorum."""
        streams = self._streams.values()
        return [stream.urls[0].rstrip("/") for stream in streams if stream.failure is None]

    def add_coordinator(self, urls: Sequence[str]) -> None:
        """Keep a stream to the first reachable of `urls`, unless the last is already known."""
        if urls[-1] not in self._streams:
            self._streams[urls[-1]] = stream = _Stream(urls)
            self._tasks.append(asyncio.create_task(self._maintain_stream(stream)))

    async def close(self) -> None:
        """Close all streams."""
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)

    async def send_call(
        self,
        path: str,
        body: bytes | None,
        signature: str = "",
        wait_s: float = math.inf,
        is_urgent: bool = False,
    ) -> bytes:
        """GET `path`, or POST `body` to it. Return the response's body, or raise its refusal.

        A working coordinator holds the call for at most `wait_s`.
        """
        if (stream := self._active).failure is not None:
            raise RefusedError(ErrorCode.UNAVAILABLE, stream.failure)
        call = Call(next(self._call_ids), path, body, signature)
        self._waits_s[call.id] = wait_s
        if is_urgent:
            self._hedge_times_s[call] = time.monotonic() + URGENT_CALL_TIMEOUT_S
        return await self._wait_for_reply(stream, call, wait_s)

    async def send_pinned_call(self, url: str, path: str) -> bytes:
        """GET `path` from one of `list_available_urls`, and never from another coordinator."""
        for stream in self._streams.values():
            if stream.failure is None and stream.urls[0].rstrip("/") == url:
                call = Call(next(self._call_ids), path, None, "")
                return await self._wait_for_reply(stream, call, math.inf)
        raise RefusedError(ErrorCode.UNAVAILABLE, f"the stream to {url} is not available")

    async def _wait_for_reply(self, stream: _Stream, call: Call, wait_s: float) -> bytes:
        self._futures[call.id] = asyncio.get_running_loop().create_future()
        stream.send_call(call, wait_s)
        try:
            reply = await self._futures[call.id]
        finally:
            del self._futures[call.id]
            self._waits_s.pop(call.id, None)
            self._hedge_times_s.pop(call, None)
        if reply.refusal is not None:
            raise RefusedError.from_refusal(reply.refusal)
        return reply.body

    async def _monitor_streams(self) -> None:
        while not self._session.closed:
            self._check_streams()
            await asyncio.sleep(POLL_INTERVAL_S)

    def _check_streams(self) -> None:
        """Choose the active stream, repeat stalled calls on it, and send the due pings."""
        now_s = time.monotonic()
        if not (streams := [stream for stream in self._streams.values() if stream.is_open]):
            return
        near_s = min(stream.round_trip_s for stream in streams) + NEAR_LATENCY_MS / 1000
        for stream in streams:
            if stream.list_overdue_calls(NODE_TIMEOUT_S):
                stream.record_overdue_call(now_s)
        streams.sort(
            key=lambda item: (
                max(item.slow_until_s, now_s),
                item.round_trip_s > near_s,
                item.tiebreaker,
            )
        )
        self._active = active = max(
            streams,
            key=lambda stream: (
                stream.is_healthy(now_s),
                stream.is_responsive(now_s),
                stream is self._active and not stream.is_healthy(now_s),
                stream.failure is None,
            ),
        )
        candidates = streams[: streams.index(active) + 1] if active.is_healthy(now_s) else streams
        for stream in streams:
            # Silence is no sign of a fault while the active coordinator has been as slow.
            is_behind = stream.failure or now_s - stream.received_s > 1.5 * active.latency_s
            if is_behind and active.is_responsive(now_s) and not stream.is_responsive(now_s):
                self._repeat_calls(stream.calls.values())
            elif active.is_responsive(now_s):
                self._repeat_calls(stream.list_overdue_calls(CALL_REPEAT_TIMEOUT_S))
            is_used = stream in candidates or stream.calls
            is_silent = now_s - stream.received_s > 1.5 * KEEPALIVE_INTERVAL_S
            if (is_used and is_silent) or now_s - stream.ping_s > 2 * STREAM_IDLE_INTERVAL_S:
                stream.send_ping()
        for call, hedge_s in self._hedge_times_s.items():
            if now_s > hedge_s:
                self._hedge_call(call, streams)

    def _hedge_call(self, call: Call, streams: list[_Stream]) -> None:
        """Send `call` on further `streams`, until a majority of the coordinators has it."""
        missing_count = len(self._streams) // 2 + 1 - sum(call.id in item.calls for item in streams)
        others = [item for item in streams if item.failure is None and call.id not in item.calls]
        if not self._futures[call.id].done():
            for stream in others[: max(0, missing_count)]:
                stream.send_call(call, self._waits_s[call.id])

    def _repeat_calls(self, calls: Iterable[Call]) -> None:
        """Send `calls` on the active stream too. The first reply counts."""
        for call in calls:
            if call.id in self._waits_s:
                self._active.send_call(call, self._waits_s[call.id])

    async def _maintain_stream(self, stream: _Stream) -> None:
        failure_count = 0
        while not self._session.closed:
            try:
                await self._run_connection(stream)
                reason, is_refused = "the coordinator closed the stream", False
            except REQUEST_ERRORS as error:
                reason = describe_error(error)
                is_refused = isinstance(error, aiohttp.ClientResponseError) and error.status < 502
            was_open = stream.is_open
            self.close_count += was_open
            self._release_calls(stream, f"{stream.urls[0]}: {reason}")
            self.is_accepted &= self._active.is_open or not is_refused
            failure_count = 0 if was_open else failure_count + 1
            if not was_open:
                stream.urls.append(stream.urls.pop(0))
            if failure_count % len(stream.urls) == 0:
                is_urgent = self.is_accepted and not self.is_connected
                max_backoff_s = STREAM_STALL_TIMEOUT_S if is_urgent else STREAM_IDLE_INTERVAL_S
                await asyncio.sleep(compute_backoff_s(failure_count, max_backoff_s))

    async def _run_connection(self, stream: _Stream) -> None:
        async with asyncio.timeout(STREAM_IDLE_INTERVAL_S):
            socket = await self._session.ws_connect(
                stream.urls[0].rstrip("/") + STREAM_PATH,
                headers=self.headers,
                timeout=_SOCKET_TIMEOUT,
                max_msg_size=0,
            )
        sender = asyncio.create_task(stream.send_frames(socket))
        stream.is_open = True
        stream.send_ping()
        try:
            while (message := await socket.receive()).type is aiohttp.WSMsgType.BINARY:
                self._process_frame(stream, _FRAME_DECODER.decode(message.data))
        finally:
            sender.cancel()
            await socket.close()

    def _process_frame(self, stream: _Stream, frame: ReplyFrame) -> None:
        has_changed = frame.failure != stream.failure
        stream.record_frame(frame)
        for reply in frame.replies:
            stream.remove_call(reply.id)
            if reply.refusal is not None and reply.refusal.code.is_retryable:
                stream.refused_s = stream.received_s
            self._resolve_call(reply)
        if has_changed:
            self.is_accepted = True
            self._check_streams()

    def _release_calls(self, stream: _Stream, reason: str) -> None:
        stream.record_close(reason)
        self._check_streams()
        if self._active.is_open:
            self._repeat_calls(stream.calls.values())
        else:
            for call_id in stream.calls:
                self._resolve_call(Reply(call_id, b"", Refusal(ErrorCode.UNAVAILABLE, reason)))
        for call_id in list(stream.calls):
            stream.remove_call(call_id)

    def _resolve_call(self, reply: Reply) -> None:
        if (future := self._futures.get(reply.id)) and not future.done():
            future.set_result(reply)
