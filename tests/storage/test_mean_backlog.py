"""A home sends workers elsewhere for the mean only if its peers are far faster."""

import asyncio
import contextlib
import math
import random
import socket
from unittest.mock import AsyncMock, Mock

import pytest
from aiohttp import web
from yarl import URL

from hearthline import service
from hearthline.client.abortable_body import reset_connection
from hearthline.client.response_bodies import BodyBuffer
from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.protocol.genesis import StorageNode
from hearthline.storage import means
from hearthline.storage.mean_backlog import (
    MEAN_BACKLOG_PATH,
    MIN_KEPT_COUNT,
    BacklogReport,
    Delivery,
    MeanBacklog,
)
from hearthline.storage.relay import BlobRelay
from tests.client.test_home import create_home
from tests.storage.test_means import MEAN_DATA, run_relaying_node, start_round, sum_updates
from tests.support.storage_cluster import run_cluster, wait_until

TCP_ESTABLISHED = b"\x01"
REFUSAL_PREFIX = b"HTTP/1.1 %d" % ErrorCode.OVERLOADED.http_status


def create_backlog(percents):
    """Return deliveries that began at time 0, with the acknowledged `percents`; None if queued."""
    backlog = MeanBacklog()
    for percent in percents:
        written_size = 0 if percent is None else 100
        count_bytes = Mock(return_value=written_size - (percent or 0))
        backlog.add_delivery(Delivery(count_bytes, Mock(), 100, written_size), 0)
    return backlog


@pytest.mark.parametrize(
    ("percents", "peer_backlog_s", "expected_count"),
    [
        ([10] * 200, 0.9, 158),  # of 9 s, 1.925 s stay
        ([10] * 200, 8, 0),  # the whole pool is busy
        ([10] * 200, math.inf, 0),  # the peers do not answer
        ([100] * 170 + [1] * 30, 0, 0),  # only slow workers remain
        ([1] * MIN_KEPT_COUNT, 0, 0),
        ([50] * 200, 0, 0),
        ([None] * 3, 0, 1),  # the mean has not arrived for 1 s
        ([None] * 3, 0.5, 0),
    ],
)
def test_only_the_excess_over_the_peers_is_rejected(percents, peer_backlog_s, expected_count):
    assert len(create_backlog(percents).list_excess(1, peer_backlog_s)) == expected_count


def test_deliveries_with_the_least_progress_are_rejected_until_they_end():
    backlog = create_backlog([None] * 10 + [1] * 10 + [40] * 10)
    deliveries = list(backlog.deliveries)
    expected = deliveries[28:] + deliveries[10:20] + deliveries[:10]
    assert backlog.list_excess(1, 0) == backlog.list_excess(1, 0) == expected


def test_backlog_is_unknown_at_first_and_excludes_idle_time_and_closed_connections():
    backlog = create_backlog([25, 25])
    assert backlog.measure_backlog_s(0.1) == math.inf
    assert backlog.measure_backlog_s(1) == 3
    for delivery in backlog.deliveries:
        delivery.count_unacknowledged_bytes.return_value = None
    assert backlog.measure_backlog_s(1) == 0
    backlog.add_delivery(Delivery(lambda: 50, Mock(), 100, 100), 1000)
    assert backlog.measure_backlog_s(1001) == 1


async def test_node_resets_its_stalled_responses_once_its_peers_are_idle(tmp_path):
    async with run_cluster(tmp_path, value_count=1_000_000) as cluster:
        await start_round(cluster, [])
        mean, _ = await sum_updates(cluster)
        await wait_until(lambda: len(cluster.list_holders(mean)) == 3)
        url, loop = URL(cluster.client.urls["storage-0"]), asyncio.get_running_loop()
        head = f"GET /v1/means/{cluster.round_number}?wait_ms=30000 HTTP/1.1\r\nHost: a\r\n\r\n"
        with contextlib.ExitStack() as stack:
            connections = [stack.enter_context(socket.socket()) for _ in range(MIN_KEPT_COUNT + 5)]
            for connection in connections:
                connection.setblocking(False)
                connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 2**14)
                # A full receiver can miss a reset. The answer to its next probe is another one.
                connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
                for option in (socket.TCP_KEEPIDLE, socket.TCP_KEEPINTVL):
                    connection.setsockopt(socket.IPPROTO_TCP, option, 1)
                await loop.sock_connect(connection, (url.host, url.port))
                await loop.sock_sendall(connection, head.encode())
            rejected = set()

            def count_rejections():
                for item in connections:
                    if item.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1) != TCP_ESTABLISHED:
                        rejected.add(item)
                    with contextlib.suppress(OSError):
                        if item.recv(12, socket.MSG_PEEK) == REFUSAL_PREFIX:
                            rejected.add(item)
                return len(rejected)

            await wait_until(lambda: count_rejections() >= 5, 40)
        path = MEAN_BACKLOG_PATH.format(digest=mean.digest)
        async with cluster.session.get(url.with_path(path)) as response:
            assert response.status == 401


async def test_node_whose_relay_stalls_refuses_a_poll_and_reports_no_backlog(tmp_path, monkeypatch):
    async with run_relaying_node(tmp_path, MEAN_DATA) as context:
        context.peers.send_request = AsyncMock(return_value=BacklogReport(0))
        sender = means.MeanSender(context, BlobRelay(context), AsyncMock())
        monitor, digest = sender.backlog_monitor, context.status.mean.digest
        monitor._list_peers = lambda: {"peer"}
        monkeypatch.setattr(means, "count_unacknowledged_bytes", lambda transport: 0)
        with pytest.raises(RefusedError, match="other nodes send the mean sooner"):
            await sender.send_mean(Mock(), 1, 600, False)
        assert monitor.build_report(digest) == BacklogReport(None)
        context.may_finish.set()
        await wait_until(lambda: monitor.build_report(digest) == BacklogReport(0))


async def test_worker_whose_response_is_reset_gets_the_mean_from_its_next_node():
    async def send_mean(request):
        if request.match_info["name"] == "b":
            return web.Response(body=MEAN_DATA)
        response = web.StreamResponse(headers={"Content-Length": str(len(MEAN_DATA))})
        await response.prepare(request)
        await response.write(b"partial")
        await body_started.wait()
        reset_connection(request.transport)
        return response

    application, body_started = service.create_application("test"), asyncio.Event()
    application.router.add_get("/{name}/v1/means/1", send_mean)
    async with contextlib.AsyncExitStack() as stack:
        port = await stack.enter_async_context(
            service.serve_application(application, "127.0.0.1:0")
        )
        nodes = [StorageNode(name, f"http://127.0.0.1:{port}/{name}") for name in "ab"]
        (home := await create_home(stack, nodes)).set_home("a")
        assert await home.wait_for_mean(1, BodyBuffer(100, body_started)) == MEAN_DATA
        assert home.list_nodes()[0].name == "b"


@pytest.mark.parametrize("size", [0, 1000, len(MEAN_DATA), 2 * len(MEAN_DATA)])
async def test_buffer_of_any_size_receives_exactly_the_body(size):
    async def send_mean(request):
        return web.Response(body=body)

    application, body = service.create_application("test"), random.randbytes(len(MEAN_DATA))
    application.router.add_get("/v1/means/1", send_mean)
    async with contextlib.AsyncExitStack() as stack:
        port = await stack.enter_async_context(
            service.serve_application(application, "127.0.0.1:0")
        )
        home = await create_home(stack, [StorageNode("a", f"http://127.0.0.1:{port}")])
        assert await home.wait_for_mean(1, BodyBuffer(size)) == body
