"""`settle` and the archive proceed despite many readers or refused addresses, and slow links."""

import asyncio
import sqlite3
import threading
from contextlib import closing, suppress
from unittest.mock import AsyncMock, Mock

import msgspec
import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from hearthline.client.coordinator import CoordinatorClient
from hearthline.coordinator import ledger_api, ledger_tables, log_archive_formats
from hearthline.coordinator.database import DATABASE_FILE_NAME, Database
from hearthline.coordinator.log_uploads import LogUploader
from hearthline.coordinator.node import run_coordinator
from hearthline.coordinator.submissions import SubmissionHandler
from hearthline.pool.directory import PoolDirectory
from hearthline.protocol.crypto import get_public_key
from hearthline.protocol.entries import RecordSettlement
from hearthline.protocol.parameters import Parameters
from tests.coordinator.test_settlements import set_addresses, settle_rewards
from tests.support.storage_cluster import run_cluster, wait_until
from tests.support.synthetic_pool import create_synthetic_pool


async def run_coordinator_with_endless_history_reads(pool, name):
    def block_reader(*_):
        (pool.path / "reading").touch()
        threading.Event().wait()

    ledger_tables.read_settlement_history = block_reader
    await run_coordinator(pool, name)


async def test_rounds_open_during_a_public_read_of_the_ledger(tmp_path):
    async with run_cluster(tmp_path, storage_count=1, value_count=1000) as cluster:
        cluster.processes.kill_node("coordinator-0")
        target = f"{__name__}:run_coordinator_with_endless_history_reads"
        arguments = {"pool": PoolDirectory(tmp_path), "name": "coordinator-0"}
        cluster.processes.start_node("blocked", target, arguments)
        public_read = asyncio.create_task(cluster.coordinator.get_settlement_history())
        try:
            await wait_until((tmp_path / "reading").exists)
            async with asyncio.timeout(240):
                for _ in range(2):
                    await cluster.reveal_before_seal(1)
                    assert (await cluster.finish_round()).reveal_count == 1
        finally:
            public_read.cancel()
            cluster.processes.kill_node("blocked")


@pytest.fixture
async def busy_replica(tmp_path, monkeypatch):
    """A replica whose database runs a `GET /v1/settlements` until the test ends."""
    is_reading, is_released = threading.Event(), threading.Event()

    def block_reader(*_):
        is_reading.set()
        is_released.wait()

    monkeypatch.setattr(ledger_tables, "read_settlement_history", block_reader)
    with closing(Database(tmp_path / DATABASE_FILE_NAME, "0" * 64)) as database:
        replica = Mock(database=database)
        handler = SubmissionHandler(Mock(), replica, AsyncMock(), Mock(), Mock())
        coordinator = Mock(replica=replica, reader=AsyncMock(), submissions=handler)
        public_read = asyncio.create_task(ledger_api.get_settlement_history(coordinator))
        try:
            await wait_until(is_reading.is_set)
            yield coordinator.replica
        finally:
            public_read.cancel()
            is_released.set()


async def test_settlement_is_prepared_during_a_public_read_of_the_ledger(busy_replica):
    busy_replica.machine.pool.parameters = Parameters()
    handler = SubmissionHandler(Mock(), busy_replica, AsyncMock(), Mock(), Mock())
    entry = RecordSettlement(1, 1)
    assert await asyncio.wait_for(handler._add_refused_addresses(entry), 60) == entry


async def test_round_is_archived_during_a_public_read_of_the_ledger(
    busy_replica, tmp_path, monkeypatch
):
    monkeypatch.setattr(log_archive_formats, "encode_round_object", lambda *_: b"round")
    pool = create_synthetic_pool(tmp_path / "pool")
    uploader = LogUploader(pool, "coordinator-0", busy_replica, AsyncMock(), Mock(), tmp_path)
    writer = Mock(write_quorum=1, count_copies=lambda _: 0, store_object=AsyncMock())
    await asyncio.wait_for(uploader._upload_rounds(writer, {1: "round-1"}, 0), 60)
    assert writer.store_object.await_args.args[1] == b"round"


async def test_settlement_download_outlasts_the_timeout_while_bytes_arrive(cluster):
    await cluster.run_round()
    await set_addresses(cluster, cluster.validator_keys)
    settlement = (await settle_rewards(cluster, paid_through_round=0)).settlement
    body, timeout_s, chunk_count = msgspec.json.encode(settlement), 5, 40

    async def send_slowly(request):
        await (response := web.StreamResponse()).prepare(request)
        chunk_size = len(body) // chunk_count
        with suppress(ConnectionError):
            for offset in range(0, len(body), chunk_size):
                await asyncio.sleep(2 * timeout_s / chunk_count)
                await response.write(body[offset : offset + chunk_size])
        return response

    async with (
        RawTestServer(send_slowly) as server,
        CoordinatorClient([str(server.make_url(""))], timeout_s=timeout_s) as client,
    ):
        assert await client.get_recorded_settlement(1) == settlement


async def test_history_is_read_beside_a_range_report_and_once_for_many_clients(
    tmp_path, monkeypatch
):
    is_released, read_history = threading.Event(), Mock(wraps=ledger_tables.read_settlement_history)
    monkeypatch.setattr(ledger_tables, "read_settlement_history", read_history)
    with closing(Database(tmp_path / DATABASE_FILE_NAME, "0" * 64)) as database:
        replica = Mock(database=database)
        replica.machine.pool.parameters = Parameters()
        handler = SubmissionHandler(Mock(), replica, AsyncMock(), Mock(), Mock())
        report = asyncio.create_task(database.run_query(lambda _: is_released.wait(), is_bulk=True))
        try:
            async with asyncio.timeout(60):
                await asyncio.gather(*(handler.read_settlement_history() for _ in range(1000)))
                assert read_history.call_count == 2  # the others came after the first had started
                await handler.read_settlement_history()
                assert read_history.call_count == 3
        finally:
            is_released.set()
            await report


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


async def test_too_many_refused_and_accepted_addresses_are_settled_in_parts(
    busy_replica, monkeypatch
):
    monkeypatch.setattr(ledger_tables, "MAX_LISTED_ADDRESS_COUNT", 2)
    names = ["old-1", "old-2", "old-3", "new-1", "new-2", "new-3", None]
    rows = [(f"{index:064x}", name, index + 1) for index, name in enumerate(names)]
    monkeypatch.setattr(ledger_tables, "read_unpaid_amounts", lambda _: rows)
    busy_replica.machine.pool.parameters = Parameters(payout_address_pattern="new-.")
    handler = SubmissionHandler(Mock(), busy_replica, AsyncMock(), Mock(), Mock())
    entry = await handler._add_refused_addresses(RecordSettlement(1, 1))
    assert {*entry.accepted_addresses} == set(map(ledger_tables.hash_address, ["new-2", "new-3"]))
