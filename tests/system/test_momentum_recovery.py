"""The velocity of a real pool survives a storage crash, can be restored, and verifies."""

import asyncio

from hearthline.bench.watcher import retry_request
from hearthline.local.pool import LocalPool
from hearthline.operations.administration import fetch_storage_reports
from hearthline.operations.verify import verify_rounds
from tests.support.operations import call_pool, invoke_json, run_training_round
from tests.support.pools import create_tiny_pool


def run_round_with_velocity(pool):
    """Return the record of the next training round that opens with a velocity."""
    while (record := run_training_round(pool)).body.opening.velocity is None:
        pass
    return record


def test_rounds_verify_after_a_storage_crash_a_lost_velocity_and_disabled_momentum(tmp_path):
    pool = create_tiny_pool(tmp_path / "pool", storage_count=3, validator_count=1)
    with LocalPool(pool) as nodes:
        nodes.start_all()
        crashed_name = run_training_round(pool).header.velocity.holders[0]
        nodes.kill(crashed_name)
        header = run_round_with_velocity(pool).header
        assert crashed_name not in header.velocity.holders

        names, copy_path = [node.name for node in pool.config.storage], tmp_path / "velocity"
        for name in set(names) - {crashed_name}:
            nodes.kill(name)
        for path in list(pool.path.rglob(header.velocity.digest)):
            copy_path.write_bytes(path.read_bytes())
            path.unlink()
        for name in names:
            nodes.restart(name)

        async def restore_velocity(connection):
            storage = connection.storage
            while len(await fetch_storage_reports(storage, storage.urls)) < len(names):
                await asyncio.sleep(0.1)
            await retry_request(lambda: storage.restore_blob(copy_path, header.round_number))

        call_pool(pool, restore_velocity)
        run_round_with_velocity(pool)

        invoke_json("pool", "set", pool.path, "momentum=0")
        record = run_training_round(pool)
        assert record.body.opening.velocity is None and record.header.velocity is None
        verdicts = asyncio.run(verify_rounds(nodes.urls))
        assert len(verdicts) == record.header.round_number
        assert all(verdict.is_model_checked and not verdict.problems for verdict in verdicts)
