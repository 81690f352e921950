"""Auditors that copy a sample's report from the record instead of replaying."""

from unittest import mock

import pytest
from msgspec.structs import replace

from devtools.simulation import world
from devtools.simulation.histories import list_problems
from devtools.simulation.validator import ScriptedValidator
from hearthline.protocol.committees.audits import decode_replay, is_copied_replay
from hearthline.protocol.committees.input_digests import compute_audit_input_digest
from tests.protocol.test_evidence import change_value
from tests.support.certification import WORKERS, CertifyingPool
from tests.support.operations import sign_record


def audit_with_copiers(lazy_count, *, is_accused=True, round_count=1):
    """Return a pool, its sampled key, and the `lazy_count` copiers with the false accusers."""
    pool = CertifyingPool()
    key = pool.reserve_and_split()[0][0]
    accusers = pool.list_auditors(key) * is_accused
    with pool.falsify_replays(accusers, key):
        pool.submit_updates(WORKERS)
        samples = pool.finish_round().body.evidence.samples
    public_row = decode_replay(next(item for item in samples if item.worker == key).reports[0])
    keys = accusers + [item for item in pool.validator_keys if item not in accusers][:lazy_count]
    indexes = set(map(pool.validator_keys.index, keys))

    def compute_replay(validator, task, action):
        if validator.index in indexes and task.shard.worker == key:
            return public_row
        return world.compute_true_replay(task.round_number, task.shard.worker, task.state_seed)

    with mock.patch.object(ScriptedValidator, "_compute_replay", compute_replay):
        for _ in range(round_count):
            pool.start_round([])
            pool.records.append(pool.run_until_final())
    assert list_problems(pool.genesis_json, pool.records) == []
    return pool, key, set(keys)


def list_penalized(records):
    return {item.key for x in records for item in x.body.validators if item.suspension_reason}


@pytest.mark.parametrize("lazy_count", [0, 5, 9])
def test_auditors_that_copy_a_false_sample_fail_no_honest_key(lazy_count):
    """Two of 12 validators refute an honest update, and `lazy_count` others copy their report."""
    pool, key, copiers = audit_with_copiers(lazy_count)
    audits = pool.records[-1].body.audits
    assert [item.is_passed for item in audits if item.target.shard.worker == key] == [True]
    penalized_keys = list_penalized(pool.records)
    assert penalized_keys <= copiers
    assert len(penalized_keys) >= lazy_count


def test_audit_stays_open_while_every_validator_copies():
    pool, key, _ = audit_with_copiers(10, round_count=2)
    assert key not in {item.target.shard.worker for x in pool.records for item in x.body.audits}
    for _ in range(10):
        pool.start_round([])
        pool.records.append(pool.run_until_final())
    assert list_problems(pool.genesis_json, pool.records) == []
    audits = [item for record in pool.records for item in record.body.audits]
    assert [item.is_passed for item in audits if item.target.shard.worker == key] == [True]


def test_copy_of_a_true_sample_is_not_paid():
    pool, key, copiers = audit_with_copiers(4, is_accused=False, round_count=8)
    (audit,) = [
        x for item in pool.records for x in item.body.evidence.audits if x.shard.worker == key
    ]
    assert copiers.isdisjoint(report.key for report in audit.reports)
    assert set() < list_penalized(pool.records) <= copiers


def test_only_the_nonzero_state_of_an_accusation_is_a_copy():
    row, zero_row = world.compute_true_replay(1, ""), (0,) * 32
    assert is_copied_replay(tuple(value * 101 // 100 for value in row), [zero_row, row])
    assert not is_copied_replay(world.compute_true_replay(1, "", "a" * 64), [row])
    assert not is_copied_replay(zero_row, [zero_row])


def omit_honest_auditor(audit, pool_id):
    return replace(audit, reports=audit.reports[1:], copies=audit.copies + audit.reports[:1])


def invent_copier(audit, pool_id):
    copy = replace(audit.copies[0], key=audit.reports[0].key)
    return replace(audit, reports=audit.reports[1:], copies=(*audit.copies, copy))


def change_state_seed(audit, pool_id):
    digest = compute_audit_input_digest(audit.round_number, audit.shard)
    reports, copies = (
        tuple(world.sign_body(pool_id, x.key, replace(x.body, input_digest=digest)) for x in group)
        for group in (audit.reports, audit.copies)
    )
    return replace(audit, reports=reports, copies=copies, state_seed=None)


@pytest.mark.parametrize(
    ("forge_audit", "problem"),
    [
        (omit_honest_auditor, "has copied no accusation"),
        (invent_copier, "has an invalid signature"),
        (change_state_seed, "another state_seed"),
        (lambda audit, pool_id: replace(audit, copies=()), "too few of its drawn auditors"),
    ],
)
def test_verify_rejects_forged_copies(forge_audit, problem):
    pool, _, _ = audit_with_copiers(5)
    record, pool_id = pool.records[-1], pool.machine.pool_id
    index = next(i for i, item in enumerate(record.body.evidence.audits) if item.copies)
    record = change_value(
        record, f"body.evidence.audits.{index}", lambda x: forge_audit(x, pool_id)
    )
    records = [*pool.records[:-1], sign_record(record, pool.secret, pool_id)]
    assert problem in " ".join(list_problems(pool.genesis_json, records))
