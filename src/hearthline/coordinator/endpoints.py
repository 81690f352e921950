"""Typed endpoint declarations, from which the routes and the OpenAPI description derive."""

import re
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import suppress
from dataclasses import dataclass
from functools import cached_property
from typing import Any, Literal, TypeVar, get_type_hints

from aiohttp import web

from hearthline.client.wire import PROTOCOL_HEADER, SIGNATURE_HEADER, Call
from hearthline.compat.v1.clients import is_version_1_request
from hearthline.coordinator.components import Coordinator
from hearthline.coordinator.tokens import OPERATOR
from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.protocol.version import PROTOCOL_VERSION
from hearthline.service import decode_message, encode_response, read_message, read_parameters
from hearthline.service.requests import check_size, convert_parameters

Function = Callable[..., Awaitable[Any]]
FunctionT = TypeVar("FunctionT", bound=Function)
Caller = Literal["operator", "storage", "validator", "public"]

# Only shared caches may store a response, and briefly: a restore can lose a final round.
_IMMUTABLE = "public, max-age=0, s-maxage=60"


@dataclass(frozen=True)
class Endpoint:
    """One route, which is served over HTTP and over streams.

    `function` takes the coordinator and any of `parameters` (a Struct of path and query
    parameters), `message` (the body), `request` (on a stream, its handshake), `principal` (whose
    token the request has), `signature` (of a feed request) and `is_streamed`.
    It returns a message, or an asynchronous iterator over the JSON text of a large one.
    """

    method: str
    path: str
    function: Function
    response_type: Any
    max_size: int = 4096  # of the request body
    caller: Caller = "public"  # selects the required token, or else the admission queue
    is_immutable: bool = False  # a successful response never changes
    needs_verified_replica: bool = True  # if False, it also answers before the log is reachable

    @cached_property
    def argument_types(self) -> dict[str, Any]:
        """The annotations of `function`."""
        return get_type_hints(self.function, include_extras=True)

    @cached_property
    def path_pattern(self) -> re.Pattern[str]:
        """Matches the paths of this endpoint, with one named group per parameter."""
        return re.compile(re.sub(r"\{(\w+)\}", r"(?P<\1>[^/]+)", self.path))

    @property
    def is_internal(self) -> bool:
        """Whether the endpoint requires a token."""
        return self.caller in ("operator", "storage")

    async def handle_request(
        self, coordinator: Coordinator, request: web.Request
    ) -> web.StreamResponse:
        """Authorize and parse `request`, call `function` and encode its result."""
        self._check_protocol_version(coordinator, request)
        principal, types = await self._authorize_request(coordinator, request), self.argument_types
        signature = request.headers.get(SIGNATURE_HEADER, "")
        arguments = self._select_arguments(
            request=request, principal=principal, signature=signature, is_streamed=False
        )
        if "parameters" in types:
            arguments["parameters"] = read_parameters(request, types["parameters"])
        if principal is None and (queue := coordinator.admission_queues.get(self.caller)):
            await queue.wait_for_admission()
        if request.transport is None:
            raise RefusedError(ErrorCode.REQUEST_TIMEOUT, "the client closed the connection")
        if "message" in types:
            arguments["message"] = await read_message(request, types["message"], self.max_size)
        result = await self.function(coordinator, **arguments)
        if isinstance(result, web.StreamResponse):
            return result
        headers = {"Cache-Control": _IMMUTABLE if self.is_immutable else "no-store"}
        if isinstance(result, AsyncIterator):
            return await _stream_response(request, result, headers)
        response = encode_response(result)
        response.headers.update(headers)
        return response

    async def handle_call(
        self, coordinator: Coordinator, handshake: web.Request, call: Call, values: dict[str, str]
    ) -> object:
        """Return the result of `call`, which has the path and query parameters `values`."""
        principal = await self._authorize_request(coordinator, handshake)
        arguments = self._select_arguments(
            request=handshake, principal=principal, signature=call.signature, is_streamed=True
        )
        if "parameters" in (types := self.argument_types):
            arguments["parameters"] = convert_parameters(values, types["parameters"])
        if call.body is not None and "message" in types:
            check_size(len(call.body), self.max_size)
            arguments["message"] = decode_message(call.body, types["message"])
        result = await self.function(coordinator, **arguments)
        if isinstance(result, web.StreamResponse | AsyncIterator):
            raise RefusedError(ErrorCode.MALFORMED, f"{self.path} is only served over plain HTTP")
        return result

    def _select_arguments(self, **context: object) -> dict[str, object]:
        return {name: context[name] for name in context if name in self.argument_types}

    def _check_protocol_version(self, coordinator: Coordinator, request: web.Request) -> None:
        """Refuse a client of another version, which would misread the response."""
        version, code = request.headers.get(PROTOCOL_HEADER), ErrorCode.UPGRADE_REQUIRED
        pool_version = coordinator.replica.machine.pool.protocol_version
        if version is None and not self.is_internal:
            first_version = coordinator.pool.genesis.format_version
            if is_version_1_request(request, first_version, pool_version):
                version, code = "1", ErrorCode.MALFORMED  # it cannot decode `upgrade_required`
        # The operator may still return to the client's release.
        if version == str(pool_version) and pool_version < PROTOCOL_VERSION:
            raise RefusedError(ErrorCode.UNAVAILABLE, "the operator is upgrading this pool")
        if version not in (None, str(PROTOCOL_VERSION)):
            raise RefusedError(
                code,
                f"this pool uses protocol version {PROTOCOL_VERSION}: upgrade Hearthline and "
                f"restart this program. Other clients send `{PROTOCOL_HEADER}: {PROTOCOL_VERSION}`",
            )

    async def _authorize_request(
        self, coordinator: Coordinator, request: web.Request
    ) -> str | None:
        if self.needs_verified_replica and not coordinator.reader.is_replica_verified:
            coordinator.reader.require_available()
        principal = coordinator.tokens.find_principal(request)
        if self.caller == "storage" and principal is None and "Authorization" in request.headers:
            await coordinator.wait_for_storage_nodes()  # the log may just have added the token
            principal = coordinator.tokens.find_principal(request)
        if self.caller == "operator" and principal != OPERATOR:
            raise RefusedError(ErrorCode.UNAUTHORIZED, "this endpoint requires the operator token")
        if self.caller == "storage" and principal is None:
            raise RefusedError(
                ErrorCode.UNAUTHORIZED,
                "this endpoint requires the current token of a storage node, or the operator token",
            )
        return principal


async def _stream_response(
    request: web.Request, chunks: AsyncIterator[bytes], headers: dict[str, str]
) -> web.StreamResponse:
    """Hold one chunk per client, which counts toward the server's `MAX_UNREAD_SIZE`."""
    response = web.StreamResponse(headers={**headers, "Content-Type": "application/json"})
    with suppress(ConnectionError, RefusedError):
        await response.prepare(request)
        async for chunk in chunks:
            await response.write(chunk)
        return response
    if request.transport is not None:
        request.transport.abort()
    return response


class EndpointTable(list[Endpoint]):
    """A list of endpoints that a decorator extends."""

    def add_endpoint(
        self, method: str, path: str, response_type: object, **options: Any
    ) -> Callable[[FunctionT], FunctionT]:
        """Return a decorator that registers a function. `options` are fields of `Endpoint`."""
        if path.startswith("/internal/"):
            options.setdefault("caller", "operator")

        def register_function(function: FunctionT) -> FunctionT:
            self.append(Endpoint(method, path, function, response_type, **options))
            return function

        return register_function
