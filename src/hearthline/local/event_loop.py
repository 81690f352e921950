"""The event loop of coordinators and storage nodes."""

import asyncio
from functools import partial
from typing import Any

import aiofastnet
import uvloop


def create_server_loop() -> asyncio.AbstractEventLoop:
    """Return an event loop whose transports call OpenSSL without copying the bytes."""

    def log_unexpected_error(loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
        if "transport" not in context:  # any client can make its own connection fail
            loop.default_exception_handler(context)

    loop = aiofastnet.loop_factory(uvloop.new_event_loop)()
    # aiofastnet replaces every other method that creates a transport.
    accept_socket = partial(aiofastnet.connect_accepted_socket, loop)
    loop.connect_accepted_socket = accept_socket  # type: ignore[method-assign]
    loop.set_exception_handler(log_unexpected_error)
    return loop
