"""A further job replaces the model and the data, and keeps the ledger."""

import msgspec
import pytest
from msgspec.structs import replace

from devtools.pay_study import FALSE_WORK, HONEST_WORK, PayStudy, Work
from devtools.simulation import world
from hearthline.operations.record_checks import LedgerHistory, StoredRecord, find_stored_problems
from hearthline.protocol import entries
from hearthline.protocol.errors import ErrorCode
from hearthline.protocol.genesis import BlobRef, DataSegment, Job, TensorSpec
from hearthline.protocol.machine import StateMachine
from hearthline.protocol.pool_state import decode_state
from hearthline.protocol.training.procedure import ScheduleState, TrainingConfig
from tests.support.operations import sign_record
from tests.support.simulation import advance_time, apply_entry, create_pool, open_machine

WORKERS = world.build_keys("worker", 40)
SPEC = replace(world.SPEC, layout=(TensorSpec("adapter", (2**19,)),), sequence_length=96)


def build_entry(machine, **parameter_changes):
    state, number = machine.pool, machine.pool.job_number + 1
    digest = str(number) * 64
    job = Job(
        number=number,
        model=SPEC,
        initial_model=BlobRef(digest, 1),
        evaluation_set=BlobRef(digest, 2),
        data=DataSegment(BlobRef(digest, 3), 500, digest, digest, 1000),
        replay_test=state.replay_test,
        reference=replace(world.REFERENCE, rounding_error=301),
    )
    parameters = replace(state.parameters, **parameter_changes)
    return entries.StartJob(job, parameters, state.parameters, (0,) * len(state.data))


def list_problems(pool, records, jobs=None):
    ledger, problems, previous = LedgerHistory(), [], None
    for record in records:
        stored = StoredRecord(msgspec.json.encode(record))
        job = (jobs or pool.machine.list_jobs())[record.header.job_number - 1]
        problems += find_stored_problems(pool.genesis_json, stored, previous, job)
        problems += ledger.add_round(stored)
        previous = stored
    return problems


def run_round(pool, workers=WORKERS[:4]):
    pool.start_round(workers)
    return pool.run_until_final()


@pytest.mark.parametrize("moment", ["before the round", "commit phase", "reveal phase"])
def test_job_starts_with_the_next_round_and_both_jobs_verify(moment):
    pool = create_pool(4)
    records = [run_round(pool)]
    entry = build_entry(pool.machine, round_reward=12_345_678)
    steps = {
        "before the round": lambda: pool.reserve_slots(WORKERS[:4]),
        "commit phase": lambda: pool.submit_updates(WORKERS[:4]),
        "reveal phase": lambda: records.append(pool.run_until_final()),
    }
    for name, run_step in steps.items():
        if name == moment:
            pool.propose_entry(entry)
        run_step()
    records += [run_round(pool), run_round(pool)]
    first_index = 1 if moment == "before the round" else 2
    assert [item.header.job_number for item in records] == [1] * first_index + [2] * (
        4 - first_index
    )
    assert all(item.header.accepted_count and item.header.step for item in records)
    body = records[first_index].body
    assert (body.opening.model, body.opening.velocity) == (entry.job.initial_model, None)
    assert (body.opening.data, body.opening.parameters) == ((entry.job.data,), entry.parameters)
    assert (body.opening.reference, body.opening.schedule) == (entry.job.reference, ScheduleState())
    assert min(body.score_batches) == (0, 0)
    assert all(update.standing.is_vetted for update in body.updates)
    assert pool.machine.pool.progress.trained_round_count == 4 - first_index
    ended, latest = pool.machine.list_job_progress()
    assert (ended.first_round, ended.last_round, latest.first_round) == (
        1,
        first_index,
        first_index + 1,
    )
    used_count = records[first_index - 1].body.step_batch[1] + 1
    assert ended.private_batch_counts == (pool.genesis.data.held_out_batch_count - used_count,)
    assert list_problems(pool, records) == []


def test_open_round_keeps_its_model_job_and_checksum_seed():
    machine = open_machine()
    status, keys = machine.get_status(), machine.get_storage_keys()
    assert apply_entry(machine, build_entry(machine)) is None
    expected = replace(status, version=status.version + 1, next_job_number=2)
    assert (
        replace(machine.get_status(), remaining_round_count=status.remaining_round_count)
        == expected
    )
    assert (machine.get_storage_keys(), machine.spec) == (keys, world.SPEC)


def test_pending_pay_of_the_earlier_job_is_audited_after_a_restart():
    study = PayStudy(create_pool(4, replays_per_validator=2))
    pool, cheater = study.pool, WORKERS[0]
    first = study.run_round(dict.fromkeys(WORKERS, HONEST_WORK) | {cheater: FALSE_WORK})
    pending = pool.machine.pool.vesting.sum_amounts_by_key()
    assert cheater in pending and len(pending) > 30
    stakes = dict(pool.machine.pool.stakes)
    pool.propose_entry(build_entry(pool.machine))
    study.run_round(dict.fromkeys(WORKERS[-3:], HONEST_WORK))
    state = decode_state(pool.machine.get_checkpoint())
    pool.machine = StateMachine(pool.genesis_json, pool.secret, state)
    study.run_remaining_audits()
    assert {item.header.job_number for item in study.records[1:]} == {2}
    assert study.vested_amounts[cheater] == 0
    rewards = {item.commit.key: item.reward for item in first.body.updates}
    assert all(study.vested_amounts[key] >= rewards[key] > 0 for key in WORKERS[1:])
    assert pool.machine.pool.stakes == stakes
    assert list_problems(pool, study.records) == []


def test_slow_replay_of_the_earlier_job_is_not_taken_for_a_stalled_one():
    study = PayStudy(create_pool(4, replays_per_validator=2))
    pool = study.pool
    study.run_round(dict.fromkeys(WORKERS, HONEST_WORK))
    slow = replace(pool.machine.pool.parameters, evaluation_time_ms=100_000)
    pool.machine.pool.parameters = slow
    pool.propose_entry(build_entry(pool.machine, evaluation_time_ms=100))
    pool.offline = set(pool.validator_keys)
    study.run_round({})
    accounts = pool.machine.pool.vesting.accounts.values()
    assert {account.stall_count for account in accounts if account.in_audit} == {0}


def test_job_without_a_round_is_skipped():
    pool = create_pool(4)
    records = [run_round(pool)]
    apply_entry(pool.machine, entries.SetPaused(True))
    for _ in range(2):
        assert apply_entry(pool.machine, build_entry(pool.machine)) is None
    pool.propose_entry(entries.SetPaused(False))
    records.append(run_round(pool))
    assert [pool.machine.get_round_job(number).number for number in (1, 2)] == [1, 3]
    assert list_problems(pool, records) == []


def test_stopped_pool_trains_a_new_job_within_its_budget():
    pool = create_pool(4, max_rounds=1)
    run_round(pool)
    assert "max_rounds" in pool.machine.get_status().stop_reason
    pool.propose_entry(build_entry(pool.machine))
    assert run_round(pool).header.accepted_count == 4
    spent_amount = pool.machine.pool.progress.spent_amount
    apply_entry(pool.machine, build_entry(pool.machine, total_budget=spent_amount))
    assert "total_budget" in pool.machine.get_status().stop_reason


def test_verify_refuses_a_changed_job_and_a_return_to_an_earlier_one():
    pool = create_pool(4)
    records = [run_round(pool)]
    pool.propose_entry(build_entry(pool.machine))
    records += [run_round(pool), run_round(pool)]
    first, second = pool.machine.list_jobs()
    renamed = replace(second, model=replace(SPEC, name="another model"))
    assert "job_digest" in list_problems(pool, records, [first, renamed])[0]

    def forge_last(header, **changes):
        body = replace(records[-1].body, opening=replace(records[-1].body.opening, **changes))
        record = replace(records[-1], header=header, body=body)
        return [*records[:-1], sign_record(record, pool.secret, pool.machine.pool_id)]

    forged = forge_last(replace(records[-1].header, job_number=1), job_number=1, job_digest=None)
    assert any("nor a later one" in text for text in list_problems(pool, forged))
    third = replace(second, number=3)
    header = replace(records[-1].header, job_number=3)
    forged = forge_last(header, job_number=3, job_digest=third.digest)
    problems = list_problems(pool, forged, [first, second, third])
    assert any("the opening's model" in text for text in problems)


def test_entries_that_were_prepared_for_another_state_change_nothing():
    machine = open_machine(batch_count=10)
    entry, state = build_entry(machine), msgspec.msgpack.encode(machine.pool)
    stale_entries = [
        replace(entry, job=replace(entry.job, number=3)),
        replace(entry, previous=replace(entry.previous, round_reward=1)),
        replace(entry, min_private_counts=()),  # a segment was added
        replace(entry, min_private_counts=(8,)),  # the open round can take three batches
        entries.AddData(entry.job.data, job_number=2),
    ]
    for stale_entry in stale_entries:
        assert apply_entry(machine, stale_entry).code is ErrorCode.STALE_SEQUENCE_NUMBER
    assert msgspec.msgpack.encode(machine.pool) == state
    assert apply_entry(machine, replace(entry, min_private_counts=(7,))) is None
    for stale_entry in (entry, entries.WithdrawData(0), entries.AddData(entry.job.data)):
        assert apply_entry(machine, stale_entry).code is ErrorCode.STALE_SEQUENCE_NUMBER


@pytest.mark.parametrize("ending", ["job", "failure", "resume"])
def test_no_round_opens_while_the_pool_awaits_a_job(ending):
    machine = open_machine()
    apply_entry(machine, entries.AwaitJob(True))
    assert len(advance_time(machine, 60_000)) == 1
    assert "start-job" in machine.get_status().waiting_for
    endings = {"failure": entries.AwaitJob(False), "resume": entries.SetPaused(False)}
    apply_entry(machine, endings.get(ending) or build_entry(machine))
    assert machine.get_opening().job_number == (2 if ending == "job" else 1)


@pytest.mark.parametrize(("new_size", "shard_share"), [(4096, 1), (1024, 0.5)])
def test_audit_vets_a_key_by_the_shard_length_of_the_audited_round(new_size, shard_share):
    study = PayStudy(create_pool(8, training=TrainingConfig(shard_sequence_count=2048)))
    pool = study.pool
    record = study.run_round(dict.fromkeys(WORKERS, Work(shard_share=shard_share)))
    keys = set(WORKERS).difference(audit.target.shard.worker for audit in record.body.audits)
    training = TrainingConfig(shard_sequence_count=new_size)
    pool.propose_entry(build_entry(pool.machine, training=training))
    study.run_remaining_audits()
    assert keys and all(study.vested_amounts[key] for key in keys)
    vetted_keys = pool.machine.pool.established.list_vetted_keys()
    assert vetted_keys & keys == (keys if shard_share == 1 else set())
    study.run_round(dict.fromkeys(WORKERS, HONEST_WORK))
    assert list_problems(pool, study.records) == []
