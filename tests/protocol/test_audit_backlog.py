"""Keys that change faster than they are audited: slots, waits, and the size of the ledger."""

from collections import Counter

from devtools.pay_study import FALSE_WORK, HONEST_WORK
from devtools.simulation import world
from hearthline.protocol.committees.records import AuditTarget
from hearthline.protocol.ledger.periods import Award
from hearthline.protocol.shards import Shard
from tests.protocol.test_pay import create_study, get_rewards, list_problems
from tests.protocol.test_vesting import SEED
from tests.support.committees import run_round
from tests.support.simulation import create_pool

STAYING_KEYS = world.build_keys("staying", 4)


def run_changing_keys(study, round_count):
    """Run rounds with STAYING_KEYS and 24 new keys each; return the commit counts."""
    counts = []
    for number in range(round_count):
        works = dict.fromkeys(STAYING_KEYS + world.build_keys(f"honest-{number}", 16), HONEST_WORK)
        works |= dict.fromkeys(world.build_keys(f"false-{number}", 8), FALSE_WORK)
        counts.append(study.run_round(works).header.commit_count)
    return counts


def test_newcomers_get_a_slot_while_the_pool_has_room():
    pool, keys = create_pool(8), world.build_keys("newcomer", 600)
    for start in range(0, len(keys), 30):
        pool.start_round(keys[start : start + 30])
        assert pool.run_until_final().header.commit_count == 30


def test_keys_that_have_left_are_reported_and_paid_only_for_honest_updates():
    study = create_study(8, full_reward_worker_count=100)
    assert run_changing_keys(study, 30) == [28] * 30
    assert "keys that have left await" in study.pool.machine.get_status().audit_warning
    study.run_remaining_audits()
    expected = sum((Counter(get_rewards(record)) for record in study.records), Counter())
    for number in range(30):
        assert sum(expected.pop(key, 0) for key in world.build_keys(f"false-{number}", 8))
    assert +study.vested_amounts == expected
    assert (study.pool.machine.get_status().audit_warning, list_problems(study)) == (None, [])


def test_keys_that_have_left_do_not_take_the_audits_of_those_that_stay():
    study = create_study(8, full_reward_worker_count=100)
    assert run_changing_keys(study, 30) == [28] * 30
    transfers = (item for record in study.records[-3:] for item in record.body.transfers)
    assert {item.key for item in transfers if item.vested} >= set(STAYING_KEYS)


def test_keys_that_earn_once_and_leave_cannot_grow_the_ledger_without_bound():
    pool = create_pool(7, replays_per_validator=4, max_workers=500)
    limit = 50_000 + run_round(pool, 0).body.opening.capacity
    shards = (Shard(f"{index:064x}", SEED, 64) for index in range(limit - 130))
    sketch = world.compute_update_sketch(SEED)
    awards = [Award(AuditTarget(1, shard, sketch), 1) for shard in shards]
    pool.machine.pool.vesting.settle_round(1, SEED, awards, [], [])  # of keys that left earlier
    keys, account_counts = world.build_keys("new", 600), []
    for start in range(0, len(keys), 30):
        pool.start_round(keys[start : start + 30])
        assert pool.run_until_final().header.commit_count
        account_counts.append(len(pool.machine.pool.vesting.accounts))
    assert limit - 30 < max(account_counts) <= limit
