"""Updates with equal values, in rounds with and without a shard test."""

import asyncio
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec import UNSET
from msgspec.structs import replace

from devtools.simulation import world
from hearthline.operations.recomputation import check_duplicates
from hearthline.operations.record_checks import _check_updates
from hearthline.protocol.arithmetic.tensors import encode_update
from hearthline.protocol.errors import HearthlineError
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
def test_equal_updates_lose_only_their_weight_without_a_shard_test(monkeypatch, has_shard_test):
    _, expected = run_round_with_copies(monkeypatch, DIGESTS[:1], has_shard_test=has_shard_test)
    pool_id, record = run_round_with_copies(
        monkeypatch, EQUAL_DIGESTS, has_shard_test=has_shard_test
    )
    for update, distinct_update in zip(record.body.updates, expected.body.updates, strict=True):
        is_omitted = not has_shard_test and update.reveal.digest in EQUAL_DIGESTS
        assert update.reward == distinct_update.reward >= is_omitted
        assert update.weight == (0 if is_omitted else distinct_update.weight)
    assert list(_check_updates(pool_id, world.SPEC, record)) == []


def test_verification_refuses_missing_or_malformed_duplicates(monkeypatch):
    pool_id, record = run_round_with_copies(monkeypatch, EQUAL_DIGESTS)
    (index, _), *pairs = record.body.evidence.duplicates
    for duplicates in (UNSET, ((index, index), *pairs), ((index, len(WORKERS)), *pairs)):
        body = replace(record.body, evidence=replace(record.body.evidence, duplicates=duplicates))
        assert list(_check_updates(pool_id, world.SPEC, replace(record, body=body)))


def test_verification_compares_the_values_of_duplicates(monkeypatch):
    body = run_round_with_copies(monkeypatch, EQUAL_DIGESTS)[1].body
    values = {digest: np.ones(world.SPEC.value_count, np.int16) for digest in EQUAL_DIGESTS}

    async def fetch_final_update(reveal):
        row_gains = np.arange(8 << EQUAL_DIGESTS.index(reveal.digest), dtype=np.int32)
        return encode_update(world.SPEC, values[reveal.digest], row_gains)

    storage = SimpleNamespace(fetch_final_update=fetch_final_update)
    asyncio.run(check_duplicates(storage, world.SPEC, body))
    values[EQUAL_DIGESTS[1]][-1] = 2
    with pytest.raises(HearthlineError, match="is not a duplicate"):
        asyncio.run(check_duplicates(storage, world.SPEC, body))
