"""What the signed header of a final round commits to."""

import itertools

import msgspec
import pytest
from msgspec.structs import replace

from devtools.simulation import world
from hearthline.protocol.committees import pay
from hearthline.protocol.crypto import check_signatures, derive_signing_key, sign_message
from hearthline.protocol.machine import StateMachine
from hearthline.protocol.messages import HeaderStatement
from hearthline.protocol.records import compute_body_digest, compute_header_digest, is_header_signed
from hearthline.protocol.rounds import finality
from tests.support.simulation import create_pool, create_vetted_pool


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
    monkeypatch.setattr(finality, "_UPDATES_PER_SLICE", 1)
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
    monkeypatch.delattr(finality, "UpdateResult")
    monkeypatch.delattr(pay, "PRODUCT_TOKEN_COUNT")  # which the pay of each leaf needs
    assert machine.apply_batch(pool.log[-1]).record == expected


def test_signatures_that_are_checked_on_threads_keep_their_order():
    key, pool_id = derive_signing_key(bytes(32)), "0" * 64
    valid = sign_message(key, pool_id, HeaderStatement(1, pool_id))
    forged = replace(valid, body=HeaderStatement(2, pool_id))
    expected = [index % 7 > 0 for index in range(1201)]
    assert check_signatures(pool_id, [valid if item else forged for item in expected]) == expected
