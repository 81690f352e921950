"""Open bugs of coordinators that stall rounds. See journal/bugs/open-stall-bugs.md."""

import asyncio
from contextlib import suppress
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from devtools.simulation import world
from hearthline.coordinator import critical_path
from tests.support.committees import run_until
from tests.support.simulation import create_pool


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="outage-disables-garbage-collection")
async def test_garbage_is_collected_during_an_outage_at_the_end_of_a_round(monkeypatch):
    pool = create_pool(4)
    pool.start_round(world.build_keys("worker", 2))
    run_until(pool, lambda: pool.machine.is_finalizing)  # without a quorum, no batch follows
    replica = Mock(machine=pool.machine, get_status=pool.machine.get_status)
    replica.has_unconfirmed_round, replica.publication_end_time = False, 0
    clock, collector = Mock(return_value=0), Mock()

    async def advance_clock(delay_s):
        clock.return_value += delay_s
        if clock() > 600:
            raise asyncio.CancelledError

    monkeypatch.setattr(critical_path, "gc", collector)
    monkeypatch.setattr(critical_path, "time", SimpleNamespace(monotonic=clock))
    monkeypatch.setattr(critical_path, "asyncio", SimpleNamespace(sleep=advance_clock))
    with suppress(asyncio.CancelledError):
        await critical_path.schedule_collections(replica)
    assert collector.set_threshold.call_args.args[0] > 0  # 0 disables the collector
