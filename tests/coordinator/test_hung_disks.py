"""Coordinators whose log works while their other files hang."""

import asyncio
import os
import shutil
import threading

import pytest
from msgspec.structs import replace

from hearthline.client.coordinator import CoordinatorClient
from hearthline.coordinator import concurrency
from hearthline.coordinator.ledger_tables import count_settlements
from hearthline.pool.directory import PoolDirectory
from hearthline.protocol.errors import RefusedError
from tests.coordinator import test_catch_up
from tests.support.storage_cluster import wait_until

node = test_catch_up.node


async def test_call_that_hangs_in_a_read_is_answered_by_another_coordinator(
    replicated_cluster, tmp_path
):
    cluster, name = replicated_cluster, "coordinator-0"
    number = (await cluster.run_round()).round_number
    expected = await cluster.client.get_batch(number, "score")
    cluster.processes.kill_node(name)
    shutil.copytree(cluster.pool.path, tmp_path / "copy", ignore=shutil.ignore_patterns("nodes"))
    pool = PoolDirectory(tmp_path / "copy")
    (path := pool.held_out_directory / pool.genesis.data.held_out_digest).unlink()
    os.mkfifo(path)  # opening it blocks
    data_directory = cluster.pool.get_node_directory(name)
    cluster.processes.start_coordinator(name, pool=pool, data_directory=data_directory)
    await cluster.wait_for_health(name)

    async with CoordinatorClient(cluster.urls[name], operator_token=pool.operator_token) as client:
        info = replace(await cluster.client.get_pool(), internal_urls=())
        transport = client._transport
        transport.open_streams(replace(info, coordinator_urls=(cluster.urls[name],)), {})
        await wait_until(lambda: transport.streams.is_connected)
        call = asyncio.create_task(client.get_batch(number, "score"))
        assert "held-out file" in (await cluster.wait_for_health(name, 503))["message"]

        async def is_reported_by_peer():
            alerts = await cluster.create_client("coordinator-1").send_request("/v1/alerts", list)
            return any(name in text and "held-out file" in text for text in map(str, alerts))

        await wait_until(is_reported_by_peer)
        transport.open_streams(info, {})
        assert await asyncio.wait_for(call, 120) == expected
    cluster.processes.kill_node(name)


async def test_queries_are_refused_while_a_database_write_hangs(node, monkeypatch):
    monkeypatch.setattr(concurrency, "DISK_TIMEOUT_S", 0.1, raising=False)
    database, is_released = node.replica.database, threading.Event()
    node.tasks.append(asyncio.create_task(database.run_flushes()))
    database.add_ledger_change(lambda connection: is_released.wait(30))
    with pytest.raises(RefusedError, match="has not returned"):
        await database.run_query(count_settlements)
    assert "has not returned" in database.describe_failure()
    monkeypatch.setattr(concurrency, "DISK_TIMEOUT_S", 3600)
    is_released.set()
    assert await database.run_query(count_settlements) == 0
