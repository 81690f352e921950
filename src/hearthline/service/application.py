"""The aiohttp application and server that every role starts from."""

import asyncio
import logging
import ssl
import time
from collections import defaultdict
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator, Mapping
from contextlib import AsyncExitStack, asynccontextmanager
from functools import cache, partial

from aiohttp import hdrs, web
from aiohttp.http import HttpProcessingError
from aiohttp.typedefs import Handler, Middleware
from prometheus_client import (
    CollectorRegistry,
    Counter,
    Histogram,
    ProcessCollector,
    generate_latest,
)
from prometheus_client.core import CounterMetricFamily, Metric
from prometheus_client.registry import Collector

from hearthline.client.wire import POOL_HEADER, PROTOCOL_HEADER
from hearthline.pool.config import TlsConfig
from hearthline.pool.tls import check_validity_period
from hearthline.protocol.crypto import Digest
from hearthline.protocol.errors import ErrorCode, HearthlineError, Refusal, RefusedError
from hearthline.protocol.version import PROTOCOL_VERSION
from hearthline.service.admission import AdmissionQueue
from hearthline.service.connections import Priority, find_connection, raise_open_file_limit
from hearthline.service.http_protocol import READ_METHODS, BoundedHttpProtocol, SignatureCheck
from hearthline.service.listening import listen_on_port
from hearthline.service.requests import SMALL_BODY_SIZE, encode_response
from hearthline.service.timing import SHUTDOWN_TIMEOUT_S
from hearthline.timing import IDLE_CONNECTION_TIMEOUT_S

ADMISSION_QUEUES = web.AppKey[dict[str, AdmissionQueue]]("admission_queues")  # by route
METRICS_REGISTRY = web.AppKey("metrics_registry", CollectorRegistry)
SERVER_TIMING = web.RequestKey[dict[str, int]]("server_timing")  # ms by stage, for that header

_ACCEPTED_CONNECTIONS = web.AppKey("accepted_connections", Counter)
_LATENCY_BUCKETS_S = (0.005, 0.025, 0.1, 0.25, 1.0, 5.0)
_REQUESTS_PER_ITERATION = 8  # without a token, per route: a flood of one route starves no other
_READ_BUFFER_SIZE = 2**16  # aiohttp buffers twice this, and one read, of a body that waits

# aiohttp logs a traceback for malformed HTTP and for a send timeout, so anyone could fill the log.
_CLIENT_ERRORS = (HttpProcessingError, TimeoutError)
_logger = logging.getLogger(__name__)
_logger.addFilter(
    lambda record: not (record.exc_info and isinstance(record.exc_info[1], _CLIENT_ERRORS))
)


class _LoopCollector(Collector):
    """Reads the CPU time of the thread that serves `/metrics`, which runs the event loop."""

    def collect(self) -> Iterator[Metric]:
        description = "CPU time of the event loop's thread."
        yield CounterMetricFamily("hearthline_loop_cpu_seconds", description, time.thread_time())


def create_application(
    role: str,
    get_health: Callable[[], Mapping[str, object]] = dict,
    get_priority: Callable[[web.Request], Priority] = lambda request: Priority.PUBLIC,
    pool_id: Digest | None = None,
) -> web.Application:
    """Return an application with `/healthz`, `/metrics` and `Refusal` bodies for errors.

    `get_health` returns additional `/healthz` fields, or raises `RefusedError` when the node is
    unhealthy. Register additional metrics with `application[METRICS_REGISTRY]`.
    `get_priority(request)` decides how soon the connection of `request` is evicted.
    With `pool_id`, every response names the pool and the protocol version.
    """
    registry = CollectorRegistry()
    ProcessCollector(registry=registry)
    registry.register(_LoopCollector())

    async def handle_health(request: web.Request) -> web.Response:
        return encode_response({"role": role, **get_health()})

    async def handle_metrics(request: web.Request) -> web.Response:
        headers = {"Content-Type": "text/plain; version=0.0.4; charset=utf-8"}
        return web.Response(body=generate_latest(registry), headers=headers)

    async def add_headers(request: web.Request, response: web.StreamResponse) -> None:
        if pool_id is not None:
            response.headers.update({PROTOCOL_HEADER: str(PROTOCOL_VERSION), POOL_HEADER: pool_id})

    application = web.Application(middlewares=[_create_middleware(registry, get_priority)])
    application.on_response_prepare.append(add_headers)
    application[ADMISSION_QUEUES] = defaultdict(partial(AdmissionQueue, _REQUESTS_PER_ITERATION))
    application[ADMISSION_QUEUES]["/metrics"] = AdmissionQueue(1)  # it costs as much as 20 others
    application[METRICS_REGISTRY] = registry
    application[_ACCEPTED_CONNECTIONS] = Counter(
        "hearthline_accepted_connections", "Accepted TCP connections.", ["port"], registry=registry
    )
    application.router.add_get("/healthz", handle_health)
    application.router.add_get("/metrics", handle_metrics)
    return application


def _create_middleware(
    registry: CollectorRegistry, get_priority: Callable[[web.Request], Priority]
) -> Middleware:
    durations = Histogram(
        "hearthline_request_duration_seconds",
        "Time spent in request handlers, including the wait of long polls.",
        ["route", "status"],
        buckets=_LATENCY_BUCKETS_S,
        registry=registry,
    )
    get_histogram = cache(durations.labels)
    first_requests = Counter(
        "hearthline_first_requests", "Requests on new connections.", ["route"], registry=registry
    )

    @web.middleware
    async def handle_request(request: web.Request, handler: Handler) -> web.StreamResponse:
        start_time, resource = time.monotonic(), request.match_info.route.resource
        route = resource.canonical if resource else "unmatched"
        priority = get_priority(request)
        if connection := find_connection(request.transport):
            connection.set_priority(priority)
            if connection.is_new and resource:
                first_requests.labels(route).inc()
        is_admitted = False
        try:
            if priority < Priority.OPERATOR:
                # Tiny chunks take milliseconds to parse, so such requests share one queue.
                queue_name = "chunked" if "Transfer-Encoding" in request.headers else route
                await request.app[ADMISSION_QUEUES][queue_name].admit_request(request)
            is_admitted = True
            if isinstance(request.protocol, BoundedHttpProtocol):
                request.protocol.release_body(request.content)
            response = await handler(request)
        except RefusedError as error:
            response = encode_response(error.refusal, error.code.http_status)
            if not is_admitted:  # its repetition must wait in the accept queue
                response.force_close()
        except (web.HTTPNotFound, web.HTTPMethodNotAllowed):
            message = f"no endpoint matches {request.method} {request.path[:100]!a}"
            response = encode_response(Refusal(ErrorCode.NOT_FOUND, message), 404)
        finally:
            if connection:
                connection.finish_request()
        if stages_ms := request.get(SERVER_TIMING):
            metrics = (f"{name};dur={duration_ms}" for name, duration_ms in stages_ms.items())
            response.headers["Server-Timing"] = ", ".join(metrics)
        get_histogram(route, response.status).observe(time.monotonic() - start_time)
        return response

    return handle_request


@asynccontextmanager
async def serve_application(
    application: web.Application,
    listen: str,
    tls: TlsConfig | None = None,
    internal_listen: str = "",
    read_buffer_size: int = _READ_BUFFER_SIZE,
    is_signed: SignatureCheck = lambda head: True,
) -> AsyncIterator[int]:
    """Serve `application` on `listen` ("host:port") and yield the bound port.

    `internal_listen` is a second address. It has its own backlog, and its connections outlast the
    public ones when descriptors run out. A large body whose head fails `is_signed` is refused at
    once if too many such bodies wait.
    """
    raise_open_file_limit()
    runner = web.AppRunner(application, shutdown_timeout=SHUTDOWN_TIMEOUT_S)
    await runner.setup()
    assert runner.server is not None
    runner.server.request_handler = partial(_check_request_head, runner.server.request_handler)
    create_protocol = partial(
        BoundedHttpProtocol,
        runner.server,
        loop=asyncio.get_running_loop(),
        is_signed=is_signed,
        logger=_logger,
        access_log=None,
        auto_decompress=False,
        read_bufsize=read_buffer_size,
        keepalive_timeout=IDLE_CONNECTION_TIMEOUT_S,
    )
    async with AsyncExitStack() as stack:
        stack.push_async_callback(runner.cleanup)
        context = _create_server_context(tls) if tls else None
        bound_ports: list[int] = []
        for address in (listen, internal_listen) if internal_listen else (listen,):
            host, _, port = address.rpartition(":")
            if not port.isdecimal() or int(port) > 65535:
                raise HearthlineError(f"listen address {address!r} must have the form host:port")
            priority = Priority.ROUND if bound_ports else Priority.IDLE
            host = "" if host == "*" else host.strip("[]") or "127.0.0.1"  # "": IPv4 and IPv6
            port_name = "internal" if bound_ports else "public"
            counter = application[_ACCEPTED_CONNECTIONS].labels(port_name)
            listener = listen_on_port(
                host, int(port), create_protocol, context, priority, counter.inc
            )
            try:
                bound_ports.append(await stack.enter_async_context(listener))
            except OSError as error:
                raise HearthlineError(f"cannot listen on {address}: {error}") from error
        yield bound_ports[0]


async def _check_request_head(
    handler: Callable[[web.BaseRequest], Awaitable[web.StreamResponse]], request: web.BaseRequest
) -> web.StreamResponse:
    """Refuse an invalid head, or call `handler`. aiohttp handles `Expect` before any middleware."""
    if request.headers.get(hdrs.EXPECT, "").lower() not in ("", "100-continue"):
        refusal = Refusal(ErrorCode.MALFORMED, "the header Expect must be 100-continue")
    elif request.method in READ_METHODS and (
        hdrs.TRANSFER_ENCODING in request.headers or (request.content_length or 0) > SMALL_BODY_SIZE
    ):  # it would stay in memory for a whole long poll
        refusal = Refusal(ErrorCode.TOO_LARGE, f"a {request.method} request must have no body")
    else:
        return await handler(request)
    response = encode_response(refusal, refusal.code.http_status)
    response.force_close()  # it has bypassed `ADMISSION_QUEUES`
    return response


def _create_server_context(tls: TlsConfig) -> ssl.SSLContext:
    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    context.num_tickets = 0  # no client resumes a session
    try:
        context.load_cert_chain(tls.certificate_file, tls.key_file)
    except OSError as error:
        raise HearthlineError(
            f"cannot load certificate_file {tls.certificate_file} with key_file {tls.key_file}: "
            f"{error}"
        ) from error
    check_validity_period(tls.certificate_file)
    return context
