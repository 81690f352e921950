"""Open bugs of the protocol that delay rounds or pay. See journal/bugs/open-stall-bugs.md."""

import pytest

from devtools.simulation import world
from devtools.simulation.pool import SimulatedPool
from hearthline.operations.init import fit_quorum_size
from hearthline.protocol.committees.records import AuditTarget
from hearthline.protocol.ledger.periods import Award
from hearthline.protocol.shards import Shard
from tests.protocol.test_batch_usage import add_segment
from tests.protocol.test_claim_limits import NEWCOMERS, ROUND_REWARD, run_flooded_round
from tests.protocol.test_vesting import SEED
from tests.support.certification import WORKERS, CertifyingPool
from tests.support.committees import (
    finish_round,
    run_round,
)
from tests.support.simulation import build_parameters, create_pool


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="one-key-sustains-fallback")
def test_one_false_sample_causes_fewer_than_10_fallback_rounds():
    pool = CertifyingPool()
    (cheater, *_), _ = pool.reserve_and_split()
    pool.submit_updates(WORKERS, {cheater: "poison"})
    reasons = [finish_round(pool).header.fallback_reason]
    while len(reasons) < 10:
        pool.start_round([key for key in WORKERS if key != cheater])
        reasons.append(finish_round(pool).header.fallback_reason)
    assert None in reasons


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="flood-expires-newcomer-claims")
def test_flood_that_fills_total_budget_expires_no_honest_claim():
    study = run_flooded_round(30, total_budget=ROUND_REWARD // 2)
    study.run_remaining_audits()
    expired_keys = {key for item in study.records for key in item.body.refund_inputs.expired_keys}
    assert expired_keys.intersection(NEWCOMERS) == set()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="audit-backlog-refuses-newcomers")
def test_newcomers_get_slots_while_50_000_departed_keys_await_audits():
    pool = create_pool(7, replays_per_validator=4, max_workers=500)
    account_count = 50_000 + run_round(pool, 0).body.opening.capacity
    sketch = world.compute_update_sketch(SEED)
    shards = (Shard(f"{index:064x}", SEED, 64) for index in range(account_count))
    awards = [Award(AuditTarget(1, shard, sketch), 1) for shard in shards]
    pool.machine.pool.vesting.settle_round(1, SEED, awards, [], [])
    keys, commit_counts = world.build_keys("newcomer", 90), []
    for start in range(0, len(keys), 30):
        pool.start_round(keys[start : start + 30])
        commit_counts.append(pool.run_until_final().header.commit_count)
    assert commit_counts == [30] * 3


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="screening-skips-small-segments")
def test_screening_samples_a_segment_with_a_fifth_of_the_sequences():
    pool = create_pool(4, plateau_rounds=0)
    add_segment(pool, training_sequence_count=pool.genesis.data.training_sequence_count // 4)
    batches = [run_round(pool, 2).body.score_batches[0] for _ in range(30)]  # supplies the slice
    assert {segment_index for segment_index, _ in batches} == {0, 1}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="small-pool-keeps-low-quorum")
def test_quorum_follows_a_pool_that_grows_from_two_to_seven_validators():
    pool, quorum_sizes = SimulatedPool(7, fit_quorum_size(build_parameters(), 2, print)), []
    state, stakes = pool.machine.pool, dict(pool.machine.pool.stakes)
    for count in (2, 7):
        state.stakes = {key: stakes[key] for key in pool.validator_keys[:count]}
        quorum_sizes.append(run_round(pool, 3).body.opening.parameters.quorum_size)
    assert quorum_sizes == [2, 4]
