"""Bounds the memory that one HTTP connection holds. aiohttp has no settings for these limits."""

import asyncio
from itertools import islice

import msgspec
from aiohttp import hdrs, web
from aiohttp.streams import EMPTY_PAYLOAD, StreamReader
from aiohttp.web_protocol import _ErrInfo

from hearthline.protocol.errors import ErrorCode, Refusal
from hearthline.service.connections import Priority, find_connection
from hearthline.service.requests import MAX_ERROR_LENGTH, encode_response
from hearthline.service.timing import BODY_TIMEOUT_S

MAX_HEAD_SIZE = 2**14  # of a request line with its headers, and of all pipelined requests
MAX_UNREAD_SIZE = 2**27  # of the responses of a process that wait for their clients
SMALL_WRITE_SIZE = 2**14  # a connection may keep twice as much outside `MAX_UNREAD_SIZE`
READ_METHODS = (hdrs.METH_GET, hdrs.METH_HEAD)

_HEAD_REFUSAL = msgspec.json.encode(
    Refusal(ErrorCode.TOO_LARGE, f"the request line and headers exceed {MAX_HEAD_SIZE} bytes")
)
_HEAD_RESPONSE = (
    b"HTTP/1.1 413 Content Too Large\r\nConnection: close\r\nContent-Type: application/json\r\n"
    b"Content-Length: %d\r\n\r\n%s" % (len(_HEAD_REFUSAL), _HEAD_REFUSAL)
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


class BoundedHttpProtocol(web.RequestHandler):
    """Limits request heads and unread responses, and cancels the reads of a closed connection."""

    _latest_body: StreamReader = EMPTY_PAYLOAD  # of the latest parsed request
    _is_chunked = False  # that body
    _head_size = 0  # bytes outside bodies, since the queue of requests was last emptied
    _has_complete_head = False  # among those bytes
    _blocked_transport: asyncio.Transport | None = None  # a close keeps its unsent bytes
    _response_size = 0  # of the unstreamed body that is being sent

    def data_received(self, data: bytes) -> None:
        """Parse `data`, and close the connection if it exceeds `MAX_HEAD_SIZE`."""
        if self._close or self._payload_parser:  # a WebSocket has its own limits
            return super().data_received(data)
        if self._has_complete_head and not self._messages:
            self._head_size, self._has_complete_head = 0, False
        queued_count, previous_size = len(self._messages), self._latest_body.total_bytes
        super().data_received(data)
        for message, _ in islice(self._messages, queued_count, None):
            if isinstance(message, _ErrInfo):  # a reference cycle would keep `data`
                message.exc.__traceback__ = None
            else:
                self._is_chunked = message.chunked
        bodies = [
            self._latest_body,
            *(item[1] for item in islice(self._messages, queued_count, None)),
        ]
        self._head_size += len(data) + previous_size - sum(body.total_bytes for body in bodies)
        self._has_complete_head |= len(bodies) > 1
        self._latest_body = bodies[-1]
        pipelined_size = sum(body.total_bytes for _, body in islice(self._messages, 1, None))
        head_size = self._head_size
        if self._is_chunked and self._reading_paused and not self._latest_body.is_eof():
            # The parser holds back the rest of one read, which is counted once it is parsed.
            head_size, self._has_complete_head = 0, False
        if head_size + pipelined_size > MAX_HEAD_SIZE:
            self._refuse_head()
        return None

    def connection_lost(self, exc: BaseException | None) -> None:
        """Cancel a read, such as a long poll. A write is decided even if its sender has left."""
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
        """Send `resp`, and free its body, which an idle connection would otherwise keep."""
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

    def _refuse_head(self) -> None:
        """Discard further bytes for a while, since a reset could overtake the refusal."""
        if self._request_in_progress or self.transport is None:
            self.force_close()
            return
        self.transport.write(_HEAD_RESPONSE)
        self.close()
        self._messages.clear()
        self._parser, self._latest_body = None, EMPTY_PAYLOAD
        if self._task_handler is not None:  # it may already be woken for one of the messages
            self._task_handler.cancel()
        self._loop.call_later(BODY_TIMEOUT_S, self.force_close)
