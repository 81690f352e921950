"""Typed endpoint declarations, from which the routes and the OpenAPI description derive."""

import asyncio
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from functools import cached_property
from typing import Any, TypeVar, get_type_hints

from aiohttp import web

from hearthline.client.coordinator import WRITER_HEADER
from hearthline.coordinator.components import Caller, Coordinator
from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.service import (
    encode_response,
    is_operator,
    read_message,
    read_parameters,
    require_operator,
)

Function = Callable[..., Awaitable[Any]]
FunctionT = TypeVar("FunctionT", bound=Function)

MAX_BULK_RESPONSES = 8
BULK_CHUNK_SIZE = 2**18
BULK_CHUNK_TIMEOUT_S = 15.0


@dataclass(frozen=True)
class Endpoint:
    """One route. Paths under `/internal/` require the operator token.

    `function` takes the coordinator and any of `parameters` (a Struct of path and query
    parameters), `message` (the body) and `request`. A bulk function returns encoded bytes.
    """

    method: str
    path: str
    function: Function
    response_type: Any
    max_size: int
    is_bulk: bool
    caller: Caller  # selects the admission queue of a request without the operator token

    @cached_property
    def argument_types(self) -> dict[str, Any]:
        """The annotations of `function`."""
        return get_type_hints(self.function, include_extras=True)

    @cached_property
    def is_internal(self) -> bool:
        """Whether the endpoint requires the operator token."""
        return self.path.startswith("/internal/")

    async def handle_request(
        self, coordinator: Coordinator, request: web.Request
    ) -> web.StreamResponse:
        """Authorize and parse `request`, call `function` and encode its result."""
        if self.is_internal:
            require_operator(request, coordinator.pool.operator_token)
        has_token = self.is_internal or is_operator(request, coordinator.pool.operator_token)
        queue = coordinator.admission_queues["operator" if has_token else self.caller]
        await queue.wait_for_admission()
        if request.transport is None:
            raise RefusedError(ErrorCode.REQUEST_TIMEOUT, "the client closed the connection")
        types = self.argument_types
        arguments: dict[str, object] = {"request": request} if "request" in types else {}
        if "parameters" in types:
            arguments["parameters"] = read_parameters(request, types["parameters"])
        if "message" in types:
            arguments["message"] = await read_message(request, types["message"], self.max_size)
        if self.is_bulk:
            if coordinator.bulk_response_count >= MAX_BULK_RESPONSES and not has_token:
                raise RefusedError(
                    ErrorCode.OVERLOADED, f"{MAX_BULK_RESPONSES} large downloads are in progress"
                )
            return await self._send_bulk_response(coordinator, request, arguments)
        result = await self.function(coordinator, **arguments)
        response = result if isinstance(result, web.StreamResponse) else encode_response(result)
        if coordinator.replica.writer == coordinator.name:
            response.headers[WRITER_HEADER] = "1"
        return response

    async def _send_bulk_response(
        self, coordinator: Coordinator, request: web.Request, arguments: dict[str, object]
    ) -> web.StreamResponse:
        """Send megabytes in bounded memory: few responses at once, and no copy per client."""
        coordinator.bulk_response_count += 1
        try:
            return await _stream_body(request, await self.function(coordinator, **arguments))
        finally:
            coordinator.bulk_response_count -= 1


async def _stream_body(request: web.Request, body: bytes) -> web.StreamResponse:
    response = web.StreamResponse(headers={"Content-Type": "application/json"})
    response.content_length = len(body)
    try:
        await response.prepare(request)
        for start in range(0, len(body), BULK_CHUNK_SIZE):
            async with asyncio.timeout(BULK_CHUNK_TIMEOUT_S):
                await response.write(body[start : start + BULK_CHUNK_SIZE])
    except (TimeoutError, ConnectionError):
        if request.transport is not None:
            request.transport.abort()
    return response


class EndpointTable(list[Endpoint]):
    """A list of endpoints that a decorator extends."""

    def add_endpoint(
        self,
        method: str,
        path: str,
        response_type: object,
        *,
        max_size: int = 4096,
        is_bulk: bool = False,
        caller: Caller = "public",
    ) -> Callable[[FunctionT], FunctionT]:
        """Return a decorator that registers a function. `max_size` limits the request body."""

        def register_function(function: FunctionT) -> FunctionT:
            self.append(Endpoint(method, path, function, response_type, max_size, is_bulk, caller))
            return function

        return register_function
