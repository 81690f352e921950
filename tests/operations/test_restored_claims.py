"""No sequence of audits, settlements and restores pays a claim or its refund twice."""

from collections import Counter

import pytest

from devtools.simulation import world
from hearthline.operations.settlement import settle_vested_rewards
from hearthline.pool.settlement_files import find_last_settlement_file, read_settlement_files
from hearthline.protocol.crypto import get_public_key
from tests.coordinator.test_settlements import set_addresses
from tests.operations.test_restore_sequences import HONEST_COUNT, WORKERS, start_operator

__all__ = ["start_operator"]

KEYS = list(map(get_public_key, WORKERS))


@pytest.fixture(autouse=True)
def defer_most_pay(monkeypatch):
    """Make all updates but one honest and one false update fail the shard test."""
    measure_update = world.compute_true_measurement
    digests = {
        world.compute_update_digest(1, key, "update" if index < HONEST_COUNT else "copy")
        for index, key in enumerate(KEYS)
        if index % HONEST_COUNT
    }

    def compute_measurement(digest):
        item = measure_update(digest)._replace(gain=world.REFERENCE.gain)
        return item._replace(divergence=5 * item.divergence) if digest in digests else item

    monkeypatch.setattr(world, "compute_true_measurement", compute_measurement)


async def run_audit_round(operator):
    """Return whether a round was needed."""
    status = await operator.client.get_status()
    if needs_round := bool(status.pending_amount or status.deferred_amount):
        await operator.run_round()
    return needs_round


async def settle_workers(operator):
    pool = operator.cluster.pool
    await set_addresses(operator.cluster, WORKERS)
    await operator.run_operation(settle_vested_rewards, 0, find_last_settlement_file(pool))
    amounts = Counter()
    for settlement in read_settlement_files(pool, 1):
        amounts.update({item.key: item.amount for item in settlement.payments})
    return [amounts[key] for key in KEYS]


async def test_claims_and_their_refunds_are_paid_exactly_once(start_operator):
    async with start_operator() as operator:
        operator.finish_history = operator.run_audits  # it bounds the pay by the pending awards
        while await run_audit_round(operator):
            pass
        expected = [(await operator.client.get_account(key)).vested for key in KEYS]
        transfers = [item for record in operator.records for item in record.body.transfers]
        released_keys = {item.key for item in transfers if item.released}
        assert released_keys & {item.key for item in transfers if item.refunded}
        round_count = len(operator.records) - 1
        for index in (0, None, None):
            await operator.restore_backup(index)
            for _ in range(operator.rng.randint(1, round_count)):
                await run_audit_round(operator)
                if operator.rng.random() < 0.3:
                    await operator.create_backup()
            await settle_workers(operator)
        await operator.restore_backup()
        while await run_audit_round(operator):
            pass
        assert await settle_workers(operator) == pytest.approx(expected, abs=len(KEYS))
