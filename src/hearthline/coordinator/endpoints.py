"""Typed endpoint declarations, from which the routes and the OpenAPI description derive."""

import asyncio
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from functools import cached_property
from typing import Annotated, Any, TypeVar, get_type_hints

from aiohttp import web
from msgspec import Meta, Struct

from hearthline.client.coordinator import HEARTBEAT_INTERVAL_S, MAX_WAIT_MS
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
_HEARTBEAT_DESCRIPTION = f"Send a space every {HEARTBEAT_INTERVAL_S} s until the JSON is ready."


class LongPollQuery(Struct, kw_only=True):
    """The query parameters that all long polls share."""

    wait_ms: Annotated[
        int, Meta(ge=0, le=MAX_WAIT_MS, description="Longest wait of the long poll.")
    ] = 0
    heartbeats: Annotated[bool, Meta(description=_HEARTBEAT_DESCRIPTION)] = False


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
        parameter_type = self.argument_types.get("parameters")
        parameters = read_parameters(request, parameter_type) if parameter_type else None
        call = self._call_function(coordinator, request, parameters)
        if isinstance(parameters, LongPollQuery) and parameters.heartbeats:
            return await coordinator.heartbeats.respond_with_heartbeats(request, call)
        if isinstance(result := await call, web.StreamResponse):
            return result
        return coordinator.mark_response(encode_response(result))

    async def _call_function(
        self, coordinator: Coordinator, request: web.Request, parameters: object
    ) -> object:
        has_token = self.is_internal or is_operator(request, coordinator.pool.operator_token)
        if queue := coordinator.admission_queues.get("operator" if has_token else self.caller):
            await queue.wait_for_admission()
        if request.transport is None:
            raise RefusedError(ErrorCode.REQUEST_TIMEOUT, "the client closed the connection")
        types = self.argument_types
        arguments: dict[str, object] = {"request": request} if "request" in types else {}
        if parameters is not None:
            arguments["parameters"] = parameters
        if "message" in types:
            arguments["message"] = await read_message(request, types["message"], self.max_size)
        if not self.is_bulk:
            return await self.function(coordinator, **arguments)
        if coordinator.bulk_response_count >= MAX_BULK_RESPONSES and not has_token:
            raise RefusedError(
                ErrorCode.OVERLOADED, f"{MAX_BULK_RESPONSES} large downloads are in progress"
            )
        return await self._send_bulk_response(coordinator, request, arguments)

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
