"""Failover, pool identity, versions and proxies, against scripted servers."""

import asyncio
import socket
from contextlib import AsyncExitStack

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from hearthline.client.coordinator import CoordinatorClient
from hearthline.client.coordinator_transport import UpgradeRequiredError
from hearthline.protocol.errors import HearthlineError, RefusedError
from hearthline.protocol.version import PROTOCOL_VERSION
from tests.support.refusals import get_refusal_code

POOL_HEADERS = {"Hearthline-Pool": "a" * 64}


@pytest.fixture
async def start_server():
    async def start(handler):
        server = await stack.enter_async_context(RawTestServer(handler))
        return f"http://127.0.0.1:{server.port}"

    async with AsyncExitStack() as stack:
        yield start


def build_handler(value, headers=POOL_HEADERS):
    async def send_value(request):
        return web.json_response(value, headers=headers)

    return send_value


async def test_stalled_and_failing_nodes_are_skipped_and_then_avoided(start_server):
    async def handle_request(request):
        if request.path == "/value":
            attempted_urls.append(url := str(request.url.origin()))
            if url == stalled_url:
                await asyncio.Event().wait()
            if url == failing_url:
                return web.Response(status=502)
        return web.json_response(7, headers=POOL_HEADERS)

    attempted_urls = []
    async with CoordinatorClient([await start_server(handle_request) for _ in range(3)]) as client:
        stalled_url, failing_url, healthy_url = client.urls
        assert await client.send_request("/value", int) == 7
        assert set(attempted_urls) == set(client.urls)
        attempted_urls.clear()
        assert await client.send_request("/value", int) == 7
    assert healthy_url in attempted_urls
    assert attempted_urls[0] != stalled_url


async def test_retryable_errors_are_retried_and_a_proxy_limit_is_logged(start_server, caplog):
    responses = [
        web.json_response({"code": code, "message": ""}, status=status)
        for code, status in (("commit_late", 409), ("overloaded", 429), ("unavailable", 503))
    ] + [web.Response(status=413), web.Response(status=413)]

    async def handle_request(request):
        return responses.pop()

    async with CoordinatorClient(await start_server(handle_request)) as client:
        assert await get_refusal_code(client.send_request("/", int)) == "commit_late"
    assert caplog.text.count("HTTP status 413") == caplog.text.count("client_max_body_size") == 1


async def test_urls_of_two_pools_are_refused(start_server):
    urls = [await start_server(build_handler(1, {"Hearthline-Pool": item * 64})) for item in "ab"]
    async with CoordinatorClient(urls) as client:
        with pytest.raises(HearthlineError, match="different pools"):
            await client.send_request("/", int)


async def test_later_protocol_version_is_not_retried(start_server):
    headers = {"Hearthline-Protocol": str(PROTOCOL_VERSION + 1)}
    url = await start_server(build_handler("unknown format", headers))
    async with CoordinatorClient(url) as client:
        with pytest.raises(UpgradeRequiredError, match="upgrade Hearthline"):
            await client.get_status()


@pytest.mark.parametrize(
    ("variable", "no_proxy", "token", "expected"),
    [
        ("http_proxy", "", None, "proxy"),
        ("all_proxy", "", None, "proxy"),
        ("http_proxy", "127.0.0.1", None, "node"),
        ("http_proxy", "", "token", "node"),
    ],
)
async def test_proxy_variables(start_server, monkeypatch, variable, no_proxy, token, expected):
    monkeypatch.setenv(variable, await start_server(build_handler("proxy")))
    monkeypatch.setenv("no_proxy", no_proxy)
    url = await start_server(build_handler("node"))
    async with CoordinatorClient(url, operator_token=token) as client:
        assert await client.send_request("/", str) == expected


async def test_socks_proxy_is_refused_and_not_bypassed(start_server, monkeypatch):
    proxy_url = await start_server(build_handler("proxy"))
    monkeypatch.setenv("all_proxy", proxy_url.replace("http://", "socks5h://user:secret@"))
    for variable in ("http_proxy", "no_proxy"):
        monkeypatch.setenv(variable, "")
    async with CoordinatorClient(await start_server(build_handler("node"))) as client:
        with pytest.raises(HearthlineError, match="all_proxy has the unsupported scheme") as error:
            await client.send_request("/", str)
    assert "secret" not in str(error.value)


@pytest.mark.parametrize("authority", ["127.0.0.1:port", "127.0.0.1:99999", "[::1", ""])
async def test_malformed_proxy_url_is_refused(start_server, monkeypatch, authority):
    monkeypatch.setenv("http_proxy", f"http://user:secret@{authority}")
    monkeypatch.setenv("no_proxy", "")
    async with CoordinatorClient(await start_server(build_handler("node"))) as client:
        with pytest.raises(HearthlineError, match="http_proxy is not a valid URL") as error:
            await client.send_request("/", str)
    assert "secret" not in str(error.value)


async def test_timeout_names_the_urls():
    with socket.socket() as closed_port:
        closed_port.bind(("127.0.0.1", 0))
        url = f"http://127.0.0.1:{closed_port.getsockname()[1]}"
        async with CoordinatorClient(url, timeout_s=0.1) as client:
            with pytest.raises(RefusedError, match=f"unavailable: no coordinator of {url}"):
                await client.get_status()


@pytest.mark.parametrize("urls", [[], ["localhost:8000"]])
def test_unusable_urls_are_refused(urls):
    with pytest.raises(HearthlineError, match="URL"):
        CoordinatorClient(urls)
