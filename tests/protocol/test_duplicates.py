"""Updates with equal values, in rounds with and without a shard test."""

import asyncio
import itertools
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from devtools.simulation import world
from hearthline.operations.recomputation import check_duplicates
from hearthline.operations.record_checks import _check_updates
from hearthline.protocol.arithmetic.tensors import encode_update
from hearthline.protocol.errors import HearthlineError
from hearthline.protocol.scoring.duplicates import DuplicateWeights
from tests.support.simulation import create_pool

WORKERS = world.build_keys("worker", 200)
DIGESTS = [world.compute_update_digest(1, worker) for worker in WORKERS]
EQUAL_DIGESTS = [item for item in DIGESTS if world.compute_true_measurement(item).gain > 0][:3]


def run_round_with_copies(monkeypatch, equal_digests, *, has_shard_test=False):
    """Return the pool ID and the record of a round in which `equal_digests` have equal values."""
    aliases = dict.fromkeys(equal_digests, equal_digests[0])

    def apply_aliases(function):
        return lambda digest: function(aliases.get(digest, digest))

    with monkeypatch.context() as patch:
        for name in ("get_checksum", "compute_update_sketch"):
            patch.setattr(world, name, apply_aliases(getattr(world, name)))
        reference = replace(world.REFERENCE, excess=world.REFERENCE.gain * has_shard_test)
        patch.setattr(world, "REFERENCE", reference)
        pool = create_pool(20)
        pool.start_round(WORKERS)
        return pool.machine.pool_id, pool.run_until_final(600_000)


@pytest.mark.parametrize("has_shard_test", [False, True])
def test_equal_values_are_merged_once_with_their_largest_weight(monkeypatch, has_shard_test):
    options = {"has_shard_test": has_shard_test}
    _, distinct = run_round_with_copies(monkeypatch, DIGESTS[:1], **options)
    pool_id, record = run_round_with_copies(monkeypatch, DIGESTS[:40], **options)
    group = [item for item in distinct.body.updates if item.reveal.digest in DIGESTS[:40]]
    group.remove(max(group, key=lambda item: item.weight))
    for update, expected in zip(record.body.updates, distinct.body.updates, strict=True):
        assert update.reward == expected.reward
        assert update.weight == (0 if expected in group else expected.weight)
    assert list(_check_updates(pool_id, world.SPEC, record)) == []
    index, holder = record.body.evidence.duplicates[0]
    updates = [*distinct.body.updates]
    updates[holder] = replace(updates[holder], weight=0)
    evidence = replace(record.body.evidence, duplicates=((holder, index),))
    forged = replace(record, body=replace(record.body, updates=updates, evidence=evidence))
    (problem,) = _check_updates(pool_id, world.SPEC, forged)
    assert "neither more weight nor an earlier commit" in problem


@pytest.mark.parametrize("order", list(itertools.permutations(range(3))))
def test_earliest_commit_with_the_largest_weight_keeps_it_in_any_reveal_order(order):
    weights, duplicates, total = (1, 300, 300), DuplicateWeights(), 0
    for index in order:
        total += duplicates.compute_added_weight("values", weights[index])
        duplicates.add_weight(index, "values", weights[index])
    assert (total, duplicates.list_pairs()) == (300, [(0, 1), (2, 1)])


def test_verification_refuses_equal_updates_that_both_have_weight(monkeypatch):
    body = run_round_with_copies(monkeypatch, DIGESTS[:1])[1].body
    body = replace(body, updates=[max(body.updates, key=lambda item: item.weight)] * 2)

    async def fetch_final_update(_reveal):
        return encode_update(world.SPEC, np.ones(world.SPEC.value_count, np.int16), np.int32([1]))

    storage = SimpleNamespace(fetch_final_update=fetch_final_update)
    with pytest.raises(HearthlineError, match="have equal values"):
        asyncio.run(check_duplicates(storage, world.SPEC, body, (), [0, 1]))


def test_verification_refuses_missing_or_malformed_duplicates(monkeypatch):
    pool_id, record = run_round_with_copies(monkeypatch, EQUAL_DIGESTS)
    (index, _), *pairs = record.body.evidence.duplicates
    for duplicates in ((), ((index, index), *pairs), ((index, len(WORKERS)), *pairs)):
        body = replace(record.body, evidence=replace(record.body.evidence, duplicates=duplicates))
        assert list(_check_updates(pool_id, world.SPEC, replace(record, body=body)))


def test_verification_compares_the_values_of_duplicates(monkeypatch):
    body = run_round_with_copies(monkeypatch, EQUAL_DIGESTS)[1].body
    values = {digest: np.ones(world.SPEC.value_count, np.int16) for digest in EQUAL_DIGESTS}

    async def fetch_final_update(reveal):
        row_gains = np.arange(8 << EQUAL_DIGESTS.index(reveal.digest), dtype=np.int32)
        return encode_update(world.SPEC, values[reveal.digest], row_gains)

    storage = SimpleNamespace(fetch_final_update=fetch_final_update)
    asyncio.run(check_duplicates(storage, world.SPEC, body, body.evidence.duplicates, ()))
    values[EQUAL_DIGESTS[1]][-1] = 2
    with pytest.raises(HearthlineError, match="is not a duplicate"):
        asyncio.run(check_duplicates(storage, world.SPEC, body, body.evidence.duplicates, ()))
