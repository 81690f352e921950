"""Backups and a peer's recovery do not wait for public queries."""

import asyncio
import threading
from contextlib import closing

from hearthline.coordinator.database import Database


async def test_snapshot_is_read_while_public_queries_occupy_their_threads(tmp_path):
    is_released = threading.Event()
    with closing(Database(tmp_path / "coordinator.db", "0" * 64)) as database:
        queries = asyncio.gather(
            *(
                database.run_query(lambda _: is_released.wait(), is_bulk=item)
                for item in (False, True)
            )
        )
        try:
            assert (await asyncio.wait_for(database.read_snapshot(), 60)).address_changes == []
        finally:
            is_released.set()
            await queries
