"""The event loop of coordinators and storage nodes."""

import asyncio
from typing import Any

import aiofastnet
import uvloop

# The default is 16 records. Every connection keeps both buffers, also an unread one, but smaller
# ones make reveals late on a busy machine: journal/bugs/k7-busy-node-delays-reveals.md.
_TLS_RECORD_SIZE = 2**14 + 64
_TLS_SEND_BUFFER_SIZE = 4 * _TLS_RECORD_SIZE
_TLS_RECEIVE_BUFFER_SIZE = 2 * _TLS_RECORD_SIZE


def create_server_loop() -> asyncio.AbstractEventLoop:
    """Return an event loop whose transports call OpenSSL without copying the bytes."""

    def log_unexpected_error(loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
        if "transport" not in context:  # any client can make its own connection fail
            loop.default_exception_handler(context)

    async def accept_socket(*arguments: Any, **options: Any) -> Any:
        if options.get("ssl"):
            options["ssl_incoming_bio_size"] = _TLS_RECEIVE_BUFFER_SIZE
            options["ssl_outgoing_bio_size"] = _TLS_SEND_BUFFER_SIZE
        return await aiofastnet.connect_accepted_socket(loop, *arguments, **options)

    loop = aiofastnet.loop_factory(uvloop.new_event_loop)()
    # aiofastnet replaces every other method that creates a transport.
    loop.connect_accepted_socket = accept_socket  # type: ignore[method-assign]
    loop.set_exception_handler(log_unexpected_error)
    return loop
