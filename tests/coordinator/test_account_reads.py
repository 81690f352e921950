"""An account describes one confirmed round."""

import asyncio
from contextlib import closing
from types import SimpleNamespace

from devtools.simulation import world
from devtools.simulation.pool import SimulatedPool
from hearthline.coordinator.database import Database
from hearthline.coordinator.formats import Proposal
from hearthline.coordinator.replica import Replica
from hearthline.coordinator.submissions import SubmissionHandler
from hearthline.protocol.parameters import Parameters
from tests.coordinator.test_replica import append_batch


async def test_round_that_becomes_final_during_a_read_is_shown_whole(tmp_path):
    pool = SimulatedPool(4, Parameters(commit_window_ms=2000, reveal_window_ms=2000))
    pool.start_round(keys := world.build_keys("worker", 3))
    assert pool.run_until_final().header.passed_audit_count == len(keys)
    with closing(Database(tmp_path / "database", pool.machine.pool_id)) as database:
        replica = Replica(pool.genesis_json, pool.secret, database)

        async def wait_for_barrier():
            if replica.has_unconfirmed_round:
                append_batch(replica, is_confirmation=True)
                database.flush_changes()

        reader = SimpleNamespace(wait_for_barrier=wait_for_barrier)
        handler = SubmissionHandler(None, replica, reader, None, None)
        read = asyncio.create_task(handler.read_account(keys[0]))
        await asyncio.sleep(0)  # it now awaits its first query
        for batch in pool.log:
            append_batch(replica, time_ms=batch.time_ms, proposals=[Proposal("id", batch.entries)])
        account = await read
    assert (account.last_round, account.is_vetted, account.balance > 0) == (1, True, True)
