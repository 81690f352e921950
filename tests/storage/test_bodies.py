"""The timeout of a request's body."""

import asyncio
import time
from types import SimpleNamespace
from unittest.mock import Mock

import aiohttp
import pytest

from hearthline.protocol.errors import RefusedError
from hearthline.storage.bodies import read_chunks


async def test_bytes_that_arrive_while_the_node_is_paused_are_not_a_timeout(monkeypatch):
    monkeypatch.setattr("hearthline.storage.bodies.REQUEST_TIMEOUT_S", 0.01)
    loop = asyncio.get_running_loop()
    reader = aiohttp.StreamReader(Mock(), 2**16, loop=loop)
    loop.call_soon(time.sleep, 0.05)
    # A resumed event loop reads its sockets and expires its timers in the same iteration.
    loop.call_soon(loop.call_soon, reader.feed_data, b"a")
    assert [chunk async for chunk in read_chunks(SimpleNamespace(content=reader), 1)] == [b"a"]


async def test_body_whose_connection_closed_before_the_first_read_is_refused():
    reader = aiohttp.StreamReader(Mock(connected=False), 2**16, loop=asyncio.get_running_loop())
    with pytest.raises(RefusedError, match="ended 1 bytes early"):
        await anext(read_chunks(SimpleNamespace(content=reader), 1))


async def test_buffered_reads_are_processed_as_one_chunk():
    reader = aiohttp.StreamReader(Mock(), 2**16, loop=asyncio.get_running_loop())
    for data in (b"a", b"b"):
        reader.feed_data(data)
    assert [chunk async for chunk in read_chunks(SimpleNamespace(content=reader), 2)] == [b"ab"]


async def test_timeout_that_expires_before_the_socket_is_polled_loses_no_bytes(monkeypatch):
    monkeypatch.setattr("hearthline.storage.bodies.REQUEST_TIMEOUT_S", 0)
    loop = asyncio.get_running_loop()

    class UnpolledReader(aiohttp.StreamReader):
        async def readany(self):
            try:
                return await super().readany()
            finally:
                loop.call_soon(self.feed_data, b"a")

    reader = UnpolledReader(Mock(), 2**16, loop=loop)
    assert [chunk async for chunk in read_chunks(SimpleNamespace(content=reader), 1)] == [b"a"]
