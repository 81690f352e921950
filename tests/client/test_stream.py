"""The choice among streams, against scripted coordinators."""

import asyncio
import contextlib
import time
from types import SimpleNamespace

import msgspec
import pytest
from aiohttp import web

from hearthline.client import stream
from hearthline.client.coordinator import CoordinatorClient
from hearthline.client.sessions import create_session
from hearthline.client.wire import STREAM_PATH, CallFrame, Reply, ReplyFrame
from hearthline.protocol.entries import HeartbeatEntry, StorageStopped
from hearthline.service import create_application, serve_application
from tests.support.storage_cluster import wait_until

ENTRIES_PATH = "/internal/v1/entries"


class ScriptedCoordinator:
    """Answers each frame after `delay_s`, and each call but those of `held_paths` with `name`."""

    def __init__(self, name, delay_s):
        self.name, self.delay_s, self.failure, self.paths = name, delay_s, None, []
        self.held_paths = {"/held"}

    async def serve_stream(self, request):
        socket = web.WebSocketResponse()
        await socket.prepare(request)
        async for message in socket:
            frame = msgspec.msgpack.decode(message.data, type=CallFrame)
            self.paths += [call.path for call in frame.calls]
            calls = [call for call in frame.calls if call.path not in self.held_paths]
            replies = [Reply(call.id, self.name) for call in calls]
            await asyncio.sleep(self.delay_s)
            with contextlib.suppress(ConnectionError):
                answer = ReplyFrame(replies, frame.is_ping, self.failure)
                await socket.send_bytes(msgspec.msgpack.encode(answer))
        return socket


@pytest.fixture
async def sites(monkeypatch):
    """Yield a group of streams that has found its near coordinator, and both coordinators."""
    monkeypatch.setattr(stream, "STREAM_STALL_TIMEOUT_S", 60)
    coordinators = [ScriptedCoordinator(b"near", 0), ScriptedCoordinator(b"far", 0.5)]
    async with contextlib.AsyncExitStack() as stack:
        group = stream.StreamGroup(await stack.enter_async_context(create_session()), {})
        for coordinator in coordinators:
            application = create_application("test")
            application.router.add_get(STREAM_PATH, coordinator.serve_stream)
            port = await stack.enter_async_context(serve_application(application, "127.0.0.1:0"))
            group.add_coordinator([f"http://127.0.0.1:{port}"])
        stack.push_async_callback(group.close)
        await wait_until(lambda: group.is_accepted)
        await wait_for_coordinator(group, b"near")
        yield group, *coordinators


async def wait_for_coordinator(group, name):
    async def is_active():
        return group.is_connected and await group.send_call("/", None) == name

    await wait_until(is_active)


async def test_held_call_is_repeated_only_when_its_coordinator_reports_no_quorum(sites):
    group, near, far = sites
    held_call = asyncio.create_task(group.send_call("/held", None))
    await asyncio.sleep(1.5)
    assert "/held" in near.paths and "/held" not in far.paths

    near.failure = "no quorum"
    await wait_for_coordinator(group, b"far")
    near.failure = None
    await wait_for_coordinator(group, b"near")
    assert near.paths.count("/held") == far.paths.count("/held") == 1
    held_call.cancel()


async def test_slow_call_sends_only_new_calls_to_another_coordinator(sites, monkeypatch):
    group, _, far = sites
    monkeypatch.setattr(stream, "CALL_REPEAT_TIMEOUT_S", 3600)
    held_call = asyncio.create_task(group.send_call("/held", None, wait_s=0))
    await wait_for_coordinator(group, b"far")
    assert "/held" not in far.paths
    held_call.cancel()


def test_coordinator_is_avoided_for_long_only_if_it_is_slow_again():
    item, durations_s = stream._Stream(["url"]), []
    for now_s in (0, 0.5, 2, 20, 200):
        item.record_overdue_call(now_s)
        durations_s.append(item.slow_until_s - now_s)
    assert durations_s == [1, 1, 8, 60, 1]


async def test_only_urgent_calls_leave_a_slow_coordinator_within_half_a_second(sites, monkeypatch):
    (group, near, far), now_s = sites, time.monotonic()
    monkeypatch.setattr(stream, "time", SimpleNamespace(monotonic=lambda: now_s))
    client = CoordinatorClient(["http://127.0.0.1:1"])
    client._transport.streams = group
    near.held_paths.add(ENTRIES_PATH)
    held_call, heartbeat = (
        asyncio.create_task(client.append_entries([entry]))
        for entry in (StorageStopped("storage-0"), HeartbeatEntry("storage-0", 0))
    )
    await wait_until(lambda: near.paths.count(ENTRIES_PATH) == 2)
    far.name, now_s = b'[{"time_ms": 7}]', now_s + 0.5
    assert [outcome.time_ms for outcome in await asyncio.wait_for(heartbeat, 60)] == [7]
    assert far.paths.count(ENTRIES_PATH) == 1
    held_call.cancel()
