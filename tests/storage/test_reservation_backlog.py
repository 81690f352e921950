"""A node holds the cutoff open only for reservations that arrived before it."""

import asyncio

import pytest

from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.storage import reservation_backlog
from hearthline.storage.reservation_backlog import ReservationBacklog
from tests.support.storage_cluster import wait_until

CUTOFF_MS, END_MS = 5000, 20_000


def refuse_reservation(backlog, arrival_ms, code=ErrorCode.OVERLOADED):
    with pytest.raises(RefusedError), backlog.track_reservation(arrival_ms, CUTOFF_MS, END_MS):
        raise RefusedError(code, "scripted")


@pytest.mark.parametrize(("arrival_ms", "expected"), [(CUTOFF_MS, [CUTOFF_MS]), (5001, [])])
async def test_timely_reservation_is_held_until_its_answer(arrival_ms, expected):
    backlog = ReservationBacklog(arrivals_ms := {}, lambda: arrival_ms)
    with backlog.track_reservation(arrival_ms, CUTOFF_MS, END_MS):
        assert list(arrivals_ms.values()) == expected
    refuse_reservation(backlog, arrival_ms, ErrorCode.POOL_FULL)
    refuse_reservation(backlog, CUTOFF_MS + 1)
    assert not arrivals_ms


async def test_refused_reservation_stays_timely_until_its_retry_but_not_for_ever(monkeypatch):
    monkeypatch.setattr(reservation_backlog, "RESERVATION_RETRY_MS", 10)
    now_ms = 4000
    backlog = ReservationBacklog(arrivals_ms := {}, lambda: now_ms)
    refuse_reservation(backlog, now_ms)
    with backlog.track_reservation(now_ms := 9000, CUTOFF_MS, END_MS):
        await wait_until(lambda: len(arrivals_ms) == 1)
        assert list(arrivals_ms.values()) == [4000]
    assert not arrivals_ms
    refuse_reservation(backlog, now_ms := 4000)
    async with asyncio.timeout(60):
        while arrivals_ms:  # a flood
            refuse_reservation(backlog, now_ms := END_MS + 1)
            await asyncio.sleep(0)
