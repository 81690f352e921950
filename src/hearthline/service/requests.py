"""Bounded, typed parsing of requests and encoding of responses."""

import asyncio
import hmac
from typing import TypeVar

import msgspec
from aiohttp import web
from aiohttp.http import HttpProcessingError, RawRequestMessage

from hearthline.client.wire import create_decoder
from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.service.timing import BODY_TIMEOUT_S

T = TypeVar("T")

MAX_ERROR_LENGTH = 300
SMALL_BODY_SIZE = 2**14  # bodies up to this size are exempt from MAX_BUFFERED_SIZE
MAX_BUFFERED_SIZE = 2**27

_buffered_size = 0  # bytes of incomplete bodies in this process


def decode_message(data: bytes | bytearray | str, message_type: type[T]) -> T:
    """Decode JSON `data` as `message_type`, or refuse it as malformed."""
    try:
        message: T = create_decoder(message_type).decode(data)
        return message
    except (msgspec.DecodeError, UnicodeError, RecursionError) as error:
        raise RefusedError(
            ErrorCode.MALFORMED, f"invalid message: {error}"[:MAX_ERROR_LENGTH]
        ) from None


async def read_message(request: web.Request, message_type: type[T], max_size: int = 4096) -> T:
    """Read a JSON body of at most `max_size` bytes within `BODY_TIMEOUT_S`."""
    check_size(request.content_length or 0, max_size)
    body = bytearray()
    try:
        if request.content.is_eof():  # the whole body is buffered, so no timer is needed
            body += request.content.read_nowait()
        else:
            async with asyncio.timeout(BODY_TIMEOUT_S):
                await _read_chunks(request, body, max_size)
    except TimeoutError:
        raise RefusedError(
            ErrorCode.REQUEST_TIMEOUT, f"the body did not arrive within {BODY_TIMEOUT_S:g} s"
        ) from None
    except (HttpProcessingError, web.RequestPayloadError, ConnectionError, RuntimeError):
        raise RefusedError(ErrorCode.MALFORMED, "the body is truncated or badly framed") from None
    check_size(len(body), max_size)
    return decode_message(body, message_type)


async def _read_chunks(request: web.Request, body: bytearray, max_size: int) -> None:
    global _buffered_size
    try:
        while len(body) <= max_size and (chunk := await request.content.readany()):
            body += chunk
            _buffered_size += len(chunk)
            is_exempt = len(body) <= SMALL_BODY_SIZE or request.content.is_eof()
            if _buffered_size > MAX_BUFFERED_SIZE and not is_exempt:
                raise RefusedError(
                    ErrorCode.OVERLOADED, f"incomplete bodies exceed {MAX_BUFFERED_SIZE} bytes"
                )
    finally:
        _buffered_size -= len(body)


def check_size(size: int, max_size: int) -> None:
    """Refuse a body of `size` bytes if that exceeds `max_size`."""
    if size > max_size:
        raise RefusedError(ErrorCode.TOO_LARGE, f"the body exceeds the limit of {max_size} bytes")


def read_parameters(request: web.Request, parameter_type: type[T]) -> T:
    """Convert the path and query parameters to the Struct `parameter_type`."""
    return convert_parameters({**request.query, **request.match_info}, parameter_type)


def convert_parameters(values: dict[str, str], parameter_type: type[T]) -> T:
    """Convert `values` to the Struct `parameter_type`, or refuse them as malformed."""
    try:
        return msgspec.convert(values, parameter_type, strict=False)
    except (msgspec.ValidationError, UnicodeError) as error:
        raise RefusedError(
            ErrorCode.MALFORMED, f"invalid parameter: {error}"[:MAX_ERROR_LENGTH]
        ) from None


def encode_response(message: object, status: int = 200) -> web.Response:
    """Return `message` as a JSON response. Wrap already encoded JSON in `msgspec.Raw`."""
    body = msgspec.json.encode(message)
    return web.Response(body=body, status=status, content_type="application/json")


def is_operator(request: web.Request | RawRequestMessage, token: str) -> bool:
    """Return whether `request` carries `Authorization: Bearer <token>`."""
    header = request.headers.get("Authorization", "")
    return header.isascii() and hmac.compare_digest(header, f"Bearer {token}")
