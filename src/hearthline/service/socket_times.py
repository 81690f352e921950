"""When the kernel received the bytes of a socket, which can be long before the node reads them."""

import contextlib
import socket
import struct
import sys
import time

MIN_BLOCKED_SIZE = 2**15  # half of Linux's initial receive window

_LAST_DATA_RECV_OFFSET = 52  # of tcpi_last_data_recv in Linux's struct tcp_info


def get_idle_ms(connection: socket.socket | None) -> int:
    """Return the time since the latest bytes arrived, or 0 if the kernel does not tell."""
    if sys.platform == "linux" and connection is not None:
        with contextlib.suppress(OSError):
            size = _LAST_DATA_RECV_OFFSET + 4
            info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, size)
            return int(struct.unpack_from("I", info, _LAST_DATA_RECV_OFFSET)[0])
    return 0


class TimedSocket(socket.socket):
    """Notes since when flow control held back an upload that is the first request, without TLS.

    A later request gets no such time, because its sender could hold it behind a slow response.
    """

    blocked_since_s: float | None = None  # on `time.monotonic()`; reset when the request ends
    _is_unread = True

    def recv(self, size: int, flags: int = 0, /) -> bytes:
        """Read as `socket.recv` does."""
        if not self._is_unread:
            return super().recv(size, flags)
        arrival_s = time.monotonic() - get_idle_ms(self) / 1000  # the read lets more bytes in
        data = super().recv(size, flags)
        self._is_unread = False
        if data.startswith(b"PUT ") and len(data) >= MIN_BLOCKED_SIZE:
            head_size = data.find(b"\r\n\r\n")
            # aiohttp can refuse an `Expect` header without the middleware, which resets the time.
            if head_size > 0 and b"\nexpect:" not in data[:head_size].lower():
                self.blocked_since_s = arrival_s
        return data
