import asyncio
import gc
import sys
import weakref
from types import SimpleNamespace

import aiohttp
import pytest
import uvloop

from hearthline.coordinator import garbage_collection
from hearthline.service import connections, create_application, serve_application


class Cycle:
    def __init__(self):
        self.reference = self


@pytest.fixture
def frozen_heap():
    gc.disable()
    gc.freeze()
    yield
    gc.unfreeze()
    gc.enable()


async def run_with_sleeps(monkeypatch, coroutine, actions):
    """Run `coroutine` with one of `actions` in place of each sleep; return the delays."""
    delays, pending = [], iter(actions)

    async def sleep(delay_s):
        delays.append(delay_s)
        if (action := next(pending, None)) is None:
            raise asyncio.CancelledError
        action()

    monkeypatch.setattr(garbage_collection, "asyncio", SimpleNamespace(sleep=sleep))
    with pytest.raises(asyncio.CancelledError):
        await coroutine
    return delays


async def test_new_objects_are_scanned_continuously_while_they_contain_garbage(
    monkeypatch, frozen_heap
):
    def create_garbage():
        for _ in range(2 * garbage_collection.MAX_GARBAGE_COUNT):
            Cycle()

    coroutine = garbage_collection._collect_new_objects()
    delays = await run_with_sleeps(monkeypatch, coroutine, [create_garbage, create_garbage, list])
    assert delays[:3] == 3 * [garbage_collection.SAMPLE_DURATION_S]
    assert delays[3] == garbage_collection.SAMPLE_INTERVAL_S


@pytest.mark.parametrize(("growth", "is_freed"), [(1.05, False), (1.5, True)])
async def test_frozen_cycle_is_freed_only_if_the_heap_grows_between_rounds(
    monkeypatch, frozen_heap, growth, is_freed
):
    pool = SimpleNamespace(final_round_number=0, parameters=SimpleNamespace(commit_window_ms=1000))
    reference = weakref.ref(Cycle())
    gc.freeze()

    def finish_round():
        pool.final_round_number += 1

    monkeypatch.setattr(sys, "getallocatedblocks", lambda: 1000 * growth**pool.final_round_number)
    replica = SimpleNamespace(machine=SimpleNamespace(pool=pool))
    coroutine = garbage_collection._collect_after_growth(replica)
    await run_with_sleeps(monkeypatch, coroutine, 2 * [finish_round, list])
    assert (reference() is None) == is_freed


def test_closed_connections_leave_no_garbage(frozen_heap):
    async def count_garbage():
        async with serve_application(create_application("test"), "127.0.0.1:0") as port:
            gc.freeze()
            for _ in range(50):
                async with aiohttp.request("GET", f"http://127.0.0.1:{port}/healthz") as response:
                    await response.read()
            return gc.collect()

    connection_count = len(connections._connections)
    assert uvloop.run(count_garbage()) < 50
    assert len(connections._connections) == connection_count
