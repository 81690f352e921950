"""What the signed header of a final round commits to."""

import itertools

import msgspec
import pytest
from msgspec.structs import replace

from devtools.simulation import world
from hearthline.protocol import entries, slices
from hearthline.protocol.committees import pay
from hearthline.protocol.crypto import check_signatures, derive_signing_key, sign_message
from hearthline.protocol.errors import Refusal
from hearthline.protocol.ledger import postings
from hearthline.protocol.machine import StateMachine
from hearthline.protocol.messages import HeaderStatement
from hearthline.protocol.records import compute_body_digest, compute_header_digest, is_header_signed
from hearthline.protocol.rounds import established, finality_cache
from tests.support.simulation import advance_time, create_pool, create_vetted_pool


def test_pool_signs_the_header_whose_digests_cover_the_stored_bytes():
    pool = create_pool(7)
    pool.start_round(world.build_keys("worker", 8))
    record = pool.run_until_final()

    def is_signed(header):
        statement = HeaderStatement(1, compute_header_digest(header))
        return is_header_signed(
            pool.machine.pool_id, pool.genesis.pool_key, statement, record.signature
        )

    assert is_signed(msgspec.Raw(msgspec.json.encode(record.header)))
    assert not is_signed(replace(record.header, worker_reward=0))
    stored_body = msgspec.Raw(msgspec.json.encode(record.body))
    assert compute_body_digest(stored_body) == record.header.body_digest


def test_round_seed_is_public_only_in_the_final_record():
    pool = create_pool(7)
    pool.start_round(world.build_keys("worker", 8))
    machine = pool.machine
    views = [
        machine.get_opening(),
        machine.get_challenge(),
        machine.get_status(),
        machine.get_tree_view(),
    ]
    views += [machine.get_feed(1, key, 0) for key in pool.validator_keys]
    assert pool.run_until_final().body.seed.encode() not in msgspec.json.encode(views)


@pytest.mark.parametrize("slice_count", [1, 3, None])
def test_preparing_finality_between_batches_does_not_change_the_record(monkeypatch, slice_count):
    monkeypatch.setattr(finality_cache, "_UPDATES_PER_SLICE", 1)
    monkeypatch.setattr(slices, "ITEMS_PER_SLICE", 1)
    pool = create_pool(7)
    pool.start_round(world.build_keys("worker", 80))
    expected, machine = pool.run_until_final(), StateMachine(pool.genesis_json, pool.secret)
    for batch in pool.log:
        list(itertools.islice(machine.prepare_finality(), slice_count))
        record = machine.apply_batch(batch).record
    assert record == expected
    assert machine.get_checkpoint() == pool.machine.get_checkpoint()


def test_final_batch_of_a_prepared_round_settles_no_worker_and_no_leaf(monkeypatch):
    pool = create_vetted_pool(7)
    pool.start_round(world.build_keys("worker", 80))
    expected, machine = pool.run_until_final(), StateMachine(pool.genesis_json, pool.secret)
    for batch in pool.log[:-1]:
        machine.apply_batch(batch)
    list(machine.prepare_finality())
    monkeypatch.delattr(finality_cache, "UpdateResult")
    monkeypatch.delattr(postings, "attach_draws")
    monkeypatch.delattr(established, "iterate_slices")
    monkeypatch.delattr(pay, "PRODUCT_TOKEN_COUNT")  # which the pay of each leaf needs
    assert machine.apply_batch(pool.log[-1]).record == expected


@pytest.fixture(scope="module")
def diluted_log():
    """Three rounds with pending and deferred pay, whose awards exceed the budget."""
    pool = create_pool(7, full_reward_worker_count=10)
    workers = world.build_keys("worker", 60)
    pool.vet_workers(workers[:40])
    for _ in range(3):
        pool.start_round(workers)
        pool.run_until_final()
    vesting = pool.machine.pool.vesting
    assert vesting.accounts
    assert vesting.claims
    assert vesting.refunds.periods
    assert any(period.suspect_claims for period in vesting.refunds.periods)
    return pool


@pytest.mark.parametrize("slice_count", [7, 40, None])
def test_preparation_changes_no_account_or_standing(monkeypatch, diluted_log, slice_count):
    monkeypatch.setattr(slices, "ITEMS_PER_SLICE", 4)
    machine = StateMachine(diluted_log.genesis_json, diluted_log.secret)
    for batch in diluted_log.log:
        state = msgspec.msgpack.encode(machine.pool)
        list(itertools.islice(machine.prepare_finality(), slice_count))
        assert msgspec.msgpack.encode(machine.pool) == state
        machine.apply_batch(batch)
    assert machine.get_checkpoint() == diluted_log.machine.get_checkpoint()


def test_key_that_is_vetted_after_the_preparation_stays_vetted(diluted_log):
    machine = StateMachine(diluted_log.genesis_json, diluted_log.secret)
    for batch in diluted_log.log[:-1]:
        machine.apply_batch(batch)
    list(machine.prepare_finality())
    (key,), batch = world.build_keys("newcomer", 1), diluted_log.log[-1]
    assert machine.apply_batch(
        replace(batch, entries=[entries.VetWorkers((key,)), *batch.entries])
    ).record
    assert machine.pool.established.get_standing(key).is_vetted


def test_signatures_that_are_checked_on_threads_keep_their_order():
    key, pool_id = derive_signing_key(bytes(32)), "0" * 64
    valid = sign_message(key, pool_id, HeaderStatement(1, pool_id))
    forged = replace(valid, body=HeaderStatement(2, pool_id))
    expected = [index % 7 > 0 for index in range(1201)]
    assert check_signatures(pool_id, [valid if item else forged for item in expected]) == expected


@pytest.mark.parametrize(
    "build_entry",
    [
        lambda machine: entries.AbandonRound(3, "test"),
        lambda machine: entries.SetParameters(
            replace(
                machine.parameters,
                total_budget=machine.pool.progress.committed_amount
                + machine.parameters.round_reward,
            )
        ),
        lambda machine: entries.RecordSettlement(1, 2, is_paid=True),
        lambda machine: entries.SetPaused(True),
    ],
    ids=["abandon", "budget", "settlement", "pause"],
)
def test_operator_entry_after_the_preparation_has_the_same_effect(diluted_log, build_entry):
    *batches, last = diluted_log.log
    results = []
    for is_prepared in (False, True):
        machine = StateMachine(diluted_log.genesis_json, diluted_log.secret)
        for batch in batches:
            machine.apply_batch(batch)
        list(machine.prepare_finality() if is_prepared else ())
        assert (machine._finality_cache.postings is not None) == is_prepared
        advance_time(machine, machine.time_ms + 40_000)  # the round is then overdue
        batch = replace(
            last, time_ms=machine.time_ms, entries=[build_entry(machine), *last.entries]
        )
        result = machine.apply_batch(batch)
        assert result.record and not isinstance(result.outcomes[0], Refusal)
        results.append((result.record, machine.get_checkpoint()))
    assert results[0] == results[1]
