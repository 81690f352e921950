"""Bounds the memory that one HTTP connection holds. aiohttp has no settings for these limits."""

import asyncio
import contextlib
from collections.abc import Callable
from http import HTTPStatus
from itertools import islice
from typing import Any

import msgspec
from aiohttp import hdrs, web
from aiohttp.http import RawRequestMessage
from aiohttp.streams import EMPTY_PAYLOAD, StreamReader
from aiohttp.web_protocol import _ErrInfo

from hearthline.protocol.errors import ErrorCode, Refusal
from hearthline.service.connections import Priority, find_connection
from hearthline.service.requests import MAX_ERROR_LENGTH, encode_response
from hearthline.service.timing import BODY_TIMEOUT_S

MAX_HEAD_SIZE = 2**14  # of a request line with its headers, and of all pipelined requests
MAX_UNREAD_SIZE = 2**27  # of the responses of a process that wait for their clients
SMALL_WRITE_SIZE = 2**14  # a connection may keep twice as much outside `MAX_UNREAD_SIZE`
MAX_UNSIGNED_SIZE = 2**23  # of the unsigned bodies of a process that wait for their handlers
SMALL_READ_SIZE = 2**15  # a connection may keep this much of a body outside `MAX_UNSIGNED_SIZE`
READ_METHODS = (hdrs.METH_GET, hdrs.METH_HEAD)

# TLS delivers a body 32 KiB at a time, and the parser and the handler have a fixed cost per part.
_BATCH_SIZE = 3 * 2**17
_BATCH_TIMEOUT_S = 0.01

SignatureCheck = Callable[[RawRequestMessage], bool]


def _encode_refusal(code: ErrorCode, text: str) -> bytes:
    body, status = msgspec.json.encode(Refusal(code, text)), HTTPStatus(code.http_status)
    return (
        b"HTTP/1.1 %d %s\r\nConnection: close\r\nContent-Type: application/json\r\n"
        b"Content-Length: %d\r\n\r\n%s" % (status, status.phrase.encode(), len(body), body)
    )


_HEAD_RESPONSE = _encode_refusal(
    ErrorCode.TOO_LARGE, f"the request line and headers exceed {MAX_HEAD_SIZE} bytes"
)
_BODY_RESPONSE = _encode_refusal(
    ErrorCode.OVERLOADED, f"waiting bodies without a signature exceed {MAX_UNSIGNED_SIZE} bytes"
)


class _UnreadResponses:
    """Beyond `MAX_UNREAD_SIZE`, aborts the connections that have been blocked for the longest."""

    def __init__(self) -> None:
        self._sizes: dict[asyncio.Transport, int] = {}  # oldest first
        self._total_size = 0

    def add_response(self, transport: asyncio.Transport, size: int) -> None:
        self.remove_response(transport)
        while self._sizes and self._total_size + size > MAX_UNREAD_SIZE:
            self.remove_response(oldest := next(iter(self._sizes)))
            oldest.abort()
        self._sizes[transport] = size
        self._total_size += size

    def remove_response(self, transport: asyncio.Transport | None) -> None:
        if transport is not None:
            self._total_size -= self._sizes.pop(transport, 0)


_unread_responses = _UnreadResponses()
_unsigned_size = 0  # the sum over all connections


class BoundedHttpProtocol(web.RequestHandler):
    """Limits heads, unsigned bodies and unread responses, and cancels a closed connection's reads.

    The event loop reads every socket before any handler runs, so only this can limit a burst.
    """

    _latest_body: StreamReader = EMPTY_PAYLOAD  # of the latest parsed request
    _is_chunked = False  # that body
    _head_size = 0  # bytes outside bodies, since the queue of requests was last emptied
    _has_complete_head = False  # among those bytes
    _blocked_transport: asyncio.Transport | None = None  # a close keeps its unsent bytes
    _response_size = 0  # of the unstreamed body that is being sent

    _waiting_head: RawRequestMessage | None = None  # of the latest body, unless admitted or signed
    _unsigned_size = 0  # of that body, once it is large
    _answered_body: StreamReader = EMPTY_PAYLOAD  # of the latest request that has its response

    _body_size = 0  # the Content-Length of the latest body, if that did not arrive with its head
    _batch_capacity = 0  # further bytes until `_batch` is parsed; 0 outside an admitted body
    _batch_timer: asyncio.TimerHandle | None = None

    def __init__(self, *arguments: Any, is_signed: SignatureCheck, **options: Any) -> None:
        super().__init__(*arguments, **options)
        self._is_signed = is_signed
        self._batch: list[bytes] = []

    @property
    def batched_size(self) -> int:
        """The bytes of a body that have left the socket, and that its handler cannot read yet."""
        return sum(map(len, self._batch))

    def release_body(self, body: StreamReader) -> None:
        """Stop counting `body` toward `MAX_UNSIGNED_SIZE`: a handler limits it now."""
        if body is self._latest_body:
            self._waiting_head = None
            self._count_unsigned_body(0)

    def data_received(self, data: bytes) -> None:
        """Parse `data`. That of an admitted body waits for a whole batch, its end or a timeout."""
        if not (data and self._batch_capacity):
            return self._parse_data(data)
        self._batch.append(data)
        self._batch_capacity -= len(data)
        if self._batch_capacity <= 0:
            self._parse_batch()
        elif self._batch_timer is None:
            self._batch_timer = self._loop.call_later(_BATCH_TIMEOUT_S, self._parse_batch)
        return None

    def _parse_batch(self) -> None:
        if self._batch_timer is not None:
            self._batch_timer.cancel()
        data, self._batch = b"".join(self._batch), []
        self._batch_capacity, self._batch_timer = 0, None
        if data:
            self._parse_data(data)

    def _parse_data(self, data: bytes) -> None:
        """Parse `data`, and close the connection beyond `MAX_HEAD_SIZE` or `MAX_UNSIGNED_SIZE`."""
        if self._close or self._payload_parser:  # a WebSocket has its own limits
            return super().data_received(data)
        if self._has_complete_head and not self._messages:
            self._head_size, self._has_complete_head = 0, False
        queued_count, previous_size = len(self._messages), self._latest_body.total_bytes
        super().data_received(data)
        for message, body in islice(self._messages, queued_count, None):
            self._body_size = 0
            if isinstance(message, _ErrInfo):  # a reference cycle would keep `data`
                message.exc.__traceback__ = None
            else:
                self._is_chunked, self._waiting_head = message.chunked, message
                if not body.is_eof():
                    self._body_size = int(message.headers.get(hdrs.CONTENT_LENGTH, 0))
        bodies = [
            self._latest_body,
            *(item[1] for item in islice(self._messages, queued_count, None)),
        ]
        self._head_size += len(data) + previous_size - sum(body.total_bytes for body in bodies)
        self._has_complete_head |= len(bodies) > 1
        self._latest_body = bodies[-1]
        if len(bodies) > 1:
            self._count_unsigned_body(0)
        pipelined = islice(self._messages, 0 if self._is_response_unfinished() else 1, None)
        pipelined_size = sum(body.total_bytes for _, body in pipelined)
        head_size = self._head_size
        if self._is_chunked and self._reading_paused and not self._latest_body.is_eof():
            # The parser holds back the rest of one read, which is counted once it is parsed.
            head_size, self._has_complete_head = 0, False
        if head_size + pipelined_size > MAX_HEAD_SIZE:
            self._refuse_request(_HEAD_RESPONSE)
        elif self._waiting_head and self._latest_body.total_bytes > SMALL_READ_SIZE:
            if not self._unsigned_size and self._is_signed(self._waiting_head):
                self.release_body(self._latest_body)
            elif self._count_unsigned_body(self._latest_body.total_bytes) > MAX_UNSIGNED_SIZE:
                self._refuse_request(_BODY_RESPONSE)
        elif data and self._latest_body is self._answered_body:
            self._discard_answered_body()
        elif data and self._body_size and not self._waiting_head:
            self._batch_capacity = min(_BATCH_SIZE, self._body_size - self._latest_body.total_bytes)
        return None

    def connection_lost(self, exc: BaseException | None) -> None:
        """Cancel a read, such as a long poll. A write is decided even if its sender has left."""
        self._parse_batch()
        self.release_body(self._latest_body)
        _unread_responses.remove_response(self._blocked_transport)
        request = self._current_request
        if request is not None and request.method in READ_METHODS and not self._payload_parser:
            request.task.cancel()
        super().connection_lost(exc)

    def pause_writing(self) -> None:
        """Count the response toward `MAX_UNREAD_SIZE`, unless its client is authenticated."""
        super().pause_writing()
        connection = find_connection(self.transport)
        if self.transport and connection and (connection.priority or 0) < Priority.VALIDATOR:
            size = max(self.transport.get_write_buffer_size(), self._response_size)
            if size > 2 * SMALL_WRITE_SIZE:
                self._blocked_transport = self.transport
                _unread_responses.add_response(self.transport, size)

    def resume_writing(self) -> None:
        """Stop counting the response."""
        _unread_responses.remove_response(self._blocked_transport)
        super().resume_writing()

    async def finish_response(
        self, request: web.BaseRequest, resp: web.StreamResponse, start_time: float | None
    ) -> tuple[web.StreamResponse, bool]:
        """Send `resp`, and free both bodies, which an idle connection would otherwise keep."""
        self._answered_body = request.content
        self._parse_batch()
        self.release_body(request.content)
        self._discard_answered_body()
        if not (isinstance(resp, web.Response) and isinstance(resp.body, bytes | bytearray)):
            return await super().finish_response(request, resp, start_time)
        self._response_size = len(resp.body)
        try:
            return await super().finish_response(request, resp, start_time)
        finally:
            self._response_size, resp.body = 0, None

    def handle_error(
        self,
        request: web.BaseRequest,
        status: int = 500,
        exc: BaseException | None = None,
        message: str | None = None,
    ) -> web.StreamResponse:
        """Answer malformed HTTP with a `Refusal`, and log nothing for it."""
        if status != ErrorCode.MALFORMED.http_status:
            return super().handle_error(request, status, exc, message)
        text = f"invalid HTTP: {message!a}"[:MAX_ERROR_LENGTH]
        response = encode_response(Refusal(ErrorCode.MALFORMED, text), status)
        response.force_close()
        return response

    def _is_response_unfinished(self) -> bool:
        """Return whether the client cannot have the whole response to the running request."""
        request, transport = self._current_request, self.transport
        has_no_output = request is not None and not request.writer.output_size
        return has_no_output or bool(
            self._request_in_progress and transport and transport.get_write_buffer_size()
        )

    def _discard_answered_body(self) -> None:
        """aiohttp would buffer one read of every connection before it discards them."""
        body = self._answered_body
        if body.exception() is None and not body.at_eof():
            with contextlib.suppress(RuntimeError):  # aiohttp waits for bytes, so none are buffered
                body.read_nowait()  # calls `data_received` without data

    def _count_unsigned_body(self, size: int) -> int:
        """Replace this connection's part of the total size, and return that."""
        global _unsigned_size
        _unsigned_size += size - self._unsigned_size
        self._unsigned_size = size
        return _unsigned_size

    def _refuse_request(self, response: bytes) -> None:
        """Discard further bytes for a while, since a reset could overtake the refusal."""
        self.release_body(self._latest_body)
        if self._request_in_progress or self.transport is None:
            self.force_close()
            return
        self.transport.write(response)
        self.close()
        self._messages.clear()
        self._parser, self._latest_body = None, EMPTY_PAYLOAD
        if self._task_handler is not None:  # it may already be woken for one of the messages
            self._task_handler.cancel()
        self._loop.call_later(BODY_TIMEOUT_S, self.force_close)
