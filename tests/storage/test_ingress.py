"""When a node pauses its copies and waits for earlier bytes, with a scripted pool time."""

import asyncio
import contextlib
from unittest.mock import AsyncMock, Mock

import pytest

from hearthline.protocol.parameters import Parameters
from hearthline.storage.ingress import Ingress
from tests.storage.test_allowances import DEADLINE_MS, SEND_BY_MS, Node

BYTES_PER_S = 100_000_000
SIZE = 40_000_000  # 0.4 s
KEY = (1, "worker")


@pytest.fixture(autouse=True)
def empty_sockets(monkeypatch):
    monkeypatch.setattr("hearthline.storage.ingress.is_buffer_full", lambda *_: False)


@contextlib.asynccontextmanager
async def create_ingress(remaining_ms, upload_count):
    """Yield an `Ingress` that has read the first byte of `upload_count` reveals."""
    context = Mock(
        parameters=Parameters(storage_bytes_per_s=BYTES_PER_S),
        compute_transfer_s=lambda size: size / BYTES_PER_S,
    )
    context.update_size = SIZE
    context.status.reveal_deadline_ms = remaining_ms
    context.coordinator.get_max_pool_time_ms.return_value = 0
    ingress = Ingress(context, Mock())
    ingress.get_arrival_ms = lambda request: 0
    request = Mock(headers={}, content=Mock(readany=AsyncMock(return_value=b"x")))
    async with contextlib.AsyncExitStack() as stack:
        for _ in range(upload_count):
            chunks = ingress.read_reveal(request, (1, object()), SIZE)
            await anext(await stack.enter_async_context(contextlib.aclosing(chunks)))
        yield ingress


@pytest.mark.parametrize(("remaining_ms", "expected"), [(2000, False), (1500, True), (0, False)])
async def test_copies_pause_before_the_last_reveals_begin(remaining_ms, expected):
    async with create_ingress(remaining_ms, 0) as ingress:
        assert ingress.needs_whole_link() is expected


@pytest.mark.parametrize("unread_size", [50, 100], ids=["stalled", "complete"])
async def test_timely_retry_waits_for_the_unread_bytes_of_its_upload(monkeypatch, unread_size):
    monkeypatch.setattr("hearthline.storage.ingress._get_data_age_s", lambda request: 3600)

    async def read_byte():
        await (asyncio.sleep(0) if ingress.reveal_size < unread_size else asyncio.Future())
        return b"x"

    async def read_body():
        async for _ in ingress.read_reveal(
            Mock(headers={}, content=Mock(readany=read_byte)), KEY, 100
        ):
            pass

    async with create_ingress(1000, 0) as ingress:
        task = asyncio.create_task(read_body())
        await asyncio.sleep(0)
        await ingress.wait_for_earlier_bytes(Mock(), (1, "other"))
        assert ingress.reveal_size == 0
        await ingress.wait_for_earlier_bytes(Mock(), KEY)
        assert ingress.reveal_size == unread_size
        task.cancel()


async def test_retry_does_not_wait_for_a_body_that_ended_inside_a_chunk(monkeypatch):
    monkeypatch.setattr("hearthline.storage.ingress._get_data_age_s", lambda request: 3600)
    async with create_ingress(1000, 0) as ingress:
        request = Mock(headers={}, content=Mock(readany=AsyncMock(return_value=b"x")))
        await anext(chunks := ingress.read_reveal(request, KEY, SIZE))
        retry = asyncio.create_task(ingress.wait_for_earlier_bytes(Mock(), KEY))
        await asyncio.sleep(0)
        assert not retry.done()
        await chunks.aclose()
        await asyncio.wait_for(retry, 30)


async def test_each_concurrent_request_waits_for_one_predecessor():
    async def start_upload():
        await ingress.wait_for_earlier_bytes(request, KEY)
        await anext(chunks := ingress.read_reveal(request, KEY, SIZE))
        return chunks

    async def wait_until_read(bodies, time_s):
        awaited_bodies.extend(bodies)
        await asyncio.sleep(0)

    request, awaited_bodies = (
        Mock(headers={}, content=Mock(readany=AsyncMock(return_value=b"x"))),
        [],
    )
    async with create_ingress(1000, 0) as ingress:
        ingress._wait_until_read = wait_until_read
        for chunks in await asyncio.gather(*(start_upload() for _ in range(20))):
            await chunks.aclose()
    assert len(awaited_bodies) == len(set(awaited_bodies)) == 19


async def test_request_that_replaces_a_queued_one_runs_on_the_clock():
    async def read_body(headers):
        content = Mock(readany=asyncio.Future, total_bytes=0)
        request = Mock(headers=headers, raw_headers=[], content=content)
        await anext(ingress.read_reveal(request, KEY, SIZE))

    node = Node(SEND_BY_MS)
    async with create_ingress(1000, 0) as ingress:
        ingress._heartbeats.planner.allowances, ingress._queue._limit = node.allowances, 0
        ingress.get_arrival_ms = lambda request: node.now_ms
        queued = asyncio.create_task(read_body({"Expect": "100-continue"}))
        await asyncio.sleep(0)
        assert node.allowances.has_allowance(KEY)
        newer = asyncio.create_task(read_body({}))
        await asyncio.sleep(0)
        queued.cancel()
        await asyncio.sleep(0)
        node.run_until(DEADLINE_MS + 60_000)
        assert not node.allowances.list_pending_uploads() and not node.finish_upload()
        newer.cancel()
