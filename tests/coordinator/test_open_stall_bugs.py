"""Open bugs of coordinators that stall rounds or payouts. See journal/bugs/open-stall-bugs.md."""

import asyncio
import sqlite3
from contextlib import closing, suppress
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from devtools.simulation import world
from hearthline.coordinator import critical_path
from hearthline.coordinator.database import DATABASE_FILE_NAME
from hearthline.protocol.crypto import get_public_key
from hearthline.protocol.errors import RefusedError
from tests.coordinator.test_settlements import set_addresses, settle_rewards
from tests.support.committees import run_until
from tests.support.simulation import create_pool


@pytest.mark.xfail(strict=True, raises=RefusedError, reason="pattern-change-blocks-settle")
async def test_valid_address_is_paid_beside_72_000_refused_ones(cluster):
    await cluster.run_round()
    await set_addresses(cluster, cluster.validator_keys[:1])
    await cluster.change_parameters(payout_address_pattern="account")
    path = cluster.pool.get_node_directory("coordinator-0") / DATABASE_FILE_NAME
    rows = [{"key": f"{index:064x}", "address": f"old-{index}"} for index in range(72_000)]
    with closing(sqlite3.connect(path, 240)) as connection:  # the API limits the address rate
        connection.executemany("INSERT INTO accounts VALUES (:key, 1, 1, 0, 0, 1)", rows)
        connection.executemany("INSERT INTO address_changes VALUES (:key, 1, :address, 0)", rows)
        connection.commit()
    settlement = (await settle_rewards(cluster, paid_through_round=0)).settlement
    assert [item.key for item in settlement.payments] == [get_public_key(cluster.validator_keys[0])]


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
