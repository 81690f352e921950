"""The event loop of coordinators and storage nodes."""

import asyncio
from typing import Any

import aiofastnet
import uvloop

# In records; the default is 16. Every connection keeps two such buffers, also an unread one.
_TLS_BUFFER_SIZE = 2 * (2**14 + 64)


def create_server_loop() -> asyncio.AbstractEventLoop:
    """Return an event loop whose transports call OpenSSL without copying the bytes."""

    def log_unexpected_error(loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
        if "transport" not in context:  # any client can make its own connection fail
            loop.default_exception_handler(context)

    async def accept_socket(*arguments: Any, **options: Any) -> Any:
        if options.get("ssl"):
            options["ssl_incoming_bio_size"] = options["ssl_outgoing_bio_size"] = _TLS_BUFFER_SIZE
        return await aiofastnet.connect_accepted_socket(loop, *arguments, **options)

    loop = aiofastnet.loop_factory(uvloop.new_event_loop)()
    # aiofastnet replaces every other method that creates a transport.
    loop.connect_accepted_socket = accept_socket  # type: ignore[method-assign]
    loop.set_exception_handler(log_unexpected_error)
    return loop
