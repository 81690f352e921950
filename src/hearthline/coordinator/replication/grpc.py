"""Unary gRPC calls over TLS, with the subset of HTTP/2 (RFC 9113) that they need.

A connection carries one call at a time, so there is no multiplexing, and closing it cancels the
call. Response headers are not decoded: a server sends a message only if the call succeeds.
"""

import asyncio
import ssl
import struct
from enum import IntEnum

from yarl import URL

_PREFACE = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
_FRAME_HEADER = struct.Struct(">IBI")  # 24 bits of size and 8 of type, flags, stream ID
_MESSAGE_HEADER = struct.Struct(">?I")  # whether the message is compressed, size
_SETTING = struct.Struct(">HI")
_END_STREAM = _ACK = 0x1
_END_HEADERS = 0x4
_INITIAL_WINDOW_SIZE_SETTING = 0x4
_DEFAULT_WINDOW_SIZE = 2**16 - 1
_MAX_WINDOW_SIZE = _MAX_STREAM_ID = 2**31 - 1
_MAX_FRAME_SIZE = 2**14


class _FrameType(IntEnum):
    DATA = 0
    HEADERS = 1
    RST_STREAM = 3
    SETTINGS = 4
    PING = 6
    GOAWAY = 7
    WINDOW_UPDATE = 8


class GrpcClient:
    """Calls the server at `url`, and keeps the connections for later calls."""

    def __init__(self, url: str, context: ssl.SSLContext) -> None:
        context.set_alpn_protocols(["h2"])
        self._url = URL(url)
        self._context = context
        self._idle_connections: list[_Connection] = []

    def close(self) -> None:
        """Close the idle connections."""
        while self._idle_connections:
            self._idle_connections.pop().close()

    async def call_method(self, path: str, message: bytes) -> bytes | None:
        """Return the response message, or None for an error status.

        Raises `OSError` or `EOFError` if the connection fails.
        """
        connection = await self._acquire_connection()
        try:
            response = await connection.call_method(path, message)
        except BaseException:
            connection.close()
            raise
        self._idle_connections.append(connection)
        return response

    async def _acquire_connection(self) -> "_Connection":
        while self._idle_connections:
            if (connection := self._idle_connections.pop()).is_usable:
                return connection
            connection.close()
        streams = await asyncio.open_connection(
            self._url.raw_host, self._url.port, ssl=self._context, limit=2**20
        )
        return _Connection(*streams)


class _Connection:
    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self._reader = reader
        self._writer = writer
        self._stream_id = -1
        self._initial_window = self._connection_window = self._stream_window = _DEFAULT_WINDOW_SIZE
        self._receive_window = _DEFAULT_WINDOW_SIZE
        self._output = bytearray(_PREFACE)
        setting = _SETTING.pack(_INITIAL_WINDOW_SIZE_SETTING, _MAX_WINDOW_SIZE)
        self._queue_frame(_FrameType.SETTINGS, 0, 0, setting)

    @property
    def is_usable(self) -> bool:
        return not self._writer.is_closing() and self._stream_id < _MAX_STREAM_ID

    def close(self) -> None:
        self._writer.transport.abort()

    async def call_method(self, path: str, message: bytes) -> bytes | None:
        self._start_stream(path)
        request = memoryview(_MESSAGE_HEADER.pack(False, len(message)) + message)
        response = bytearray()
        while True:
            request = self._queue_data(request)
            if self._output:
                output, self._output = self._output, bytearray()
                self._writer.write(output)
            header = await self._reader.readexactly(_FRAME_HEADER.size)
            size_and_type, flags, stream_id = _FRAME_HEADER.unpack(header)
            size, frame_type = divmod(size_and_type, 256)
            payload = await self._reader.readexactly(size)
            if frame_type == _FrameType.DATA:
                self._receive_window -= size
            if stream_id == 0:
                self._process_connection_frame(frame_type, flags, payload)
            elif stream_id != self._stream_id:
                continue
            elif frame_type == _FrameType.RST_STREAM:
                raise ConnectionError(f"the server reset the stream with code {payload.hex()}")
            elif frame_type == _FrameType.WINDOW_UPDATE:
                self._stream_window += int.from_bytes(payload)
            elif frame_type == _FrameType.DATA:
                response += payload
            elif frame_type == _FrameType.HEADERS and flags & _END_STREAM:
                body = bytes(response[_MESSAGE_HEADER.size :])
                return body if response.startswith(_MESSAGE_HEADER.pack(False, len(body))) else None

    def _start_stream(self, path: str) -> None:
        self._stream_id += 2
        self._stream_window = self._initial_window
        if (increment := _MAX_WINDOW_SIZE - self._receive_window) > 2**20:
            self._queue_frame(_FrameType.WINDOW_UPDATE, 0, 0, increment.to_bytes(4))
            self._receive_window = _MAX_WINDOW_SIZE
        headers = {":method": "POST", ":scheme": "https", ":authority": "localhost", ":path": path}
        headers |= {"content-type": "application/grpc", "te": "trailers"}
        # HPACK literals without indexing or Huffman coding (RFC 7541, section 6.2.2).
        block = "".join(
            f"\0{len(name):c}{name}{len(value):c}{value}" for name, value in headers.items()
        )
        self._queue_frame(_FrameType.HEADERS, _END_HEADERS, self._stream_id, block.encode())

    def _queue_data(self, data: memoryview) -> memoryview:
        """Queue as much of `data` as flow control allows, and return the rest."""
        while (
            size := min(len(data), _MAX_FRAME_SIZE, self._connection_window, self._stream_window)
        ) > 0:
            flags = _END_STREAM if size == len(data) else 0
            self._queue_frame(_FrameType.DATA, flags, self._stream_id, data[:size])
            self._connection_window -= size
            self._stream_window -= size
            data = data[size:]
        return data

    def _process_connection_frame(self, frame_type: int, flags: int, payload: bytes) -> None:
        if frame_type == _FrameType.GOAWAY:
            raise ConnectionError(f"the server closed the connection: {payload[:100]!r}")
        if frame_type == _FrameType.WINDOW_UPDATE:
            self._connection_window += int.from_bytes(payload)
        elif frame_type == _FrameType.PING and not flags & _ACK:
            self._queue_frame(_FrameType.PING, _ACK, 0, payload)
        elif frame_type == _FrameType.SETTINGS and not flags & _ACK:
            settings = dict(_SETTING.iter_unpack(payload))
            window = settings.get(_INITIAL_WINDOW_SIZE_SETTING, self._initial_window)
            self._stream_window += window - self._initial_window
            self._initial_window = window
            self._queue_frame(_FrameType.SETTINGS, _ACK, 0, b"")

    def _queue_frame(
        self, frame_type: _FrameType, flags: int, stream_id: int, payload: bytes | memoryview
    ) -> None:
        self._output += _FRAME_HEADER.pack(len(payload) << 8 | frame_type, flags, stream_id)
        self._output += payload
