"""Refusals and the operator's entries."""

import pytest
from msgspec.structs import replace

from devtools.simulation import world
from hearthline.protocol import entries
from hearthline.protocol.errors import ErrorCode
from hearthline.protocol.machine import StateMachine
from hearthline.protocol.messages import Receipt
from hearthline.protocol.operator_entries import process_operator_entry
from hearthline.protocol.pool_state import build_initial_state
from hearthline.protocol.records import DisclosedBatches, Phase
from hearthline.protocol.scoring.measurements import ZeroReason
from tests.support.simulation import (
    advance_time,
    apply_entry,
    build_parameters,
    open_machine,
    reserve_reference_slots,
)

WORKER, OTHER_WORKER = world.build_keys("worker", 2)
REVEAL_DEADLINE_MS = 14_000


def build_submission(machine, worker=WORKER):
    return world.build_submission(machine.pool_id, machine.get_opening(), worker)


def change_body(entry, **changes):
    return replace(
        entry, message=replace(entry.message, body=replace(entry.message.body, **changes))
    )


def change_key(entry, key):
    return replace(entry, message=replace(entry.message, key=key))


@pytest.fixture
def machine():
    """A machine in which WORKER and OTHER_WORKER have slots."""
    return open_machine(reference_workers=(WORKER, OTHER_WORKER))


@pytest.fixture
def reveal(machine):
    """A valid reveal, with `machine` in the reveal phase."""
    commit, reveal = build_submission(machine)
    apply_entry(machine, commit)
    advance_time(machine, 2100)
    return reveal


def test_identical_commit_gets_the_same_receipt_after_the_deadline(machine):
    commit, _ = build_submission(machine)
    receipt = apply_entry(machine, commit)
    advance_time(machine, 3000)
    assert isinstance(receipt, Receipt)
    assert apply_entry(machine, commit) == receipt


@pytest.mark.parametrize("changes", [{"commitment": "1" * 64}, {"sequence_count": 1}])
def test_invalid_second_commitment(machine, changes):
    commit, _ = build_submission(machine)
    apply_entry(machine, commit)
    refusal = apply_entry(machine, change_body(commit, **changes))
    assert refusal.code is ErrorCode.COMMIT_CONFLICT


def test_invalid_commit_in_the_batch_that_passes_the_deadline(machine):
    advance_time(machine, 2000)
    result = machine.apply_batch(entries.Batch(2001, [build_submission(machine)[0]]))
    assert result.outcomes[0].code is ErrorCode.UNAVAILABLE
    advance_time(machine, 2002)
    assert apply_entry(machine, build_submission(machine)[0]).code is ErrorCode.COMMIT_LATE
    assert machine.get_status().commit_count == 0


def test_invalid_reveal_before_commits_close(machine):
    commit, reveal = build_submission(machine)
    apply_entry(machine, commit)
    assert apply_entry(machine, reveal).code is ErrorCode.REVEAL_EARLY
    assert machine.get_challenge() is None
    assert machine.get_disclosed_batches() == DisclosedBatches()


def test_invalid_reveal_of_a_stolen_commitment(machine):
    commit, reveal = build_submission(machine)
    apply_entry(machine, change_key(commit, OTHER_WORKER))
    apply_entry(machine, commit)
    advance_time(machine, 2100)
    assert apply_entry(machine, change_key(reveal, OTHER_WORKER)).code is ErrorCode.REVEAL_MISMATCH
    assert isinstance(apply_entry(machine, reveal), Receipt)


@pytest.mark.parametrize(
    ("changes", "expected_code"),
    [
        ({"salt": "1" * 64}, ErrorCode.REVEAL_MISMATCH),
        ({"digest": "1" * 64}, ErrorCode.REVEAL_MISMATCH),
        ({"size": 2**30}, ErrorCode.TOO_LARGE),
        ({"size": 40}, ErrorCode.MALFORMED),
        ({"round_number": 2}, ErrorCode.WRONG_ROUND),
    ],
)
def test_invalid_reveal_fields(machine, reveal, changes, expected_code):
    assert apply_entry(machine, change_body(reveal, **changes)).code is expected_code


def test_late_reveal_earns_nothing_and_leaves_the_model_unchanged(machine, reveal):
    (record,) = advance_time(machine, REVEAL_DEADLINE_MS + 100)
    assert apply_entry(machine, reveal).code is ErrorCode.REVEAL_LATE
    assert record.body.updates[0].zero_reason is ZeroReason.NOT_REVEALED
    assert (record.header.worker_reward, record.header.model) == (0, record.body.opening.model)


def test_timely_arrival_is_accepted_during_the_drain(machine, reveal):
    advance_time(machine, REVEAL_DEADLINE_MS)
    advance_time(machine, REVEAL_DEADLINE_MS + 500, live_nodes=world.STORAGE_NODES[1:])
    late = apply_entry(machine, replace(reveal, arrival_ms=REVEAL_DEADLINE_MS + 1))
    assert late.code is ErrorCode.REVEAL_LATE
    assert isinstance(apply_entry(machine, replace(reveal, arrival_ms=REVEAL_DEADLINE_MS)), Receipt)


def test_log_outage_extends_the_open_window(machine, reveal):
    machine.apply_batch(entries.Batch(machine.time_ms + 60_000, []))
    status = machine.get_status()
    assert (status.phase, status.extension_ms) == (Phase.REVEAL, 60_000)
    assert (status.commit_deadline_ms, status.reveal_deadline_ms) == (2000, 74_000)


def test_status_names_a_write_quorum_that_is_lost_after_the_seal(machine, reveal):
    apply_entry(machine, reveal)
    advance_time(machine, REVEAL_DEADLINE_MS + 100)
    assert "validators" in machine.get_status().waiting_for
    advance_time(machine, REVEAL_DEADLINE_MS + 4000, live_nodes=world.STORAGE_NODES[2:])
    assert "write quorum (down: storage-0, storage-1)" in machine.get_status().waiting_for


def test_window_stays_open_without_a_storage_write_quorum(machine, reveal):
    advance_time(machine, 100_000, live_nodes=world.STORAGE_NODES[:1])
    status = machine.get_status()
    assert "write quorum" in status.waiting_for
    restarts = [entries.HeartbeatEntry(node.name, 0, True) for node in world.STORAGE_NODES[1:]]
    machine.apply_batch(entries.Batch(100_000, restarts))
    assert isinstance(apply_entry(machine, replace(reveal, arrival_ms=100_000)), Receipt)


def test_no_round_opens_without_unused_held_out_batches():
    machine = open_machine(batch_count=3, reference_workers=(WORKER,))
    apply_entry(machine, build_submission(machine)[0])
    advance_time(machine, 20_000)
    assert "add data" in machine.get_status().waiting_for
    apply_entry(machine, entries.AddData(replace(machine.pool.data[0], held_out_root="1" * 64)))
    assert machine.get_opening().round_number == 2


def test_new_stake_waits_and_a_repeated_deposit_counts_once(machine):
    deposit = entries.RegisterValidator(WORKER, machine.pool.parameters.minimum_stake, "deposit-1")
    apply_entry(machine, deposit)
    apply_entry(machine, deposit)
    records = advance_time(machine, 60_000)
    assert [WORKER in record.body.opening.validators for record in records] == [0, 0, 0, 1]
    assert machine.pool.stakes[WORKER].amount == deposit.amount


def test_skipped_rounds_and_their_batches_are_never_used(machine, reveal):
    used_count = len(machine.get_disclosed_batches().score)
    apply_entry(machine, entries.SkipRounds(5))
    reserve_reference_slots(machine)
    apply_entry(machine, build_submission(machine)[0])
    advance_time(machine, machine.time_ms + 2100)
    assert machine.get_opening().round_number == 5
    assert machine.get_disclosed_batches().score[0] == (0, used_count + 1 + 3 * 3)
    assert machine.get_status().lost_rounds == ((1, 4),)


def test_waiting_stake_is_drawn_once_every_serving_validator_has_left():
    machine = open_machine(quorum_size=1)
    amount = machine.pool.parameters.minimum_stake
    apply_entry(machine, entries.RegisterValidator(WORKER, amount, "deposit-1"))
    for key in machine.get_opening().validators:
        apply_entry(machine, entries.RetireValidator(key))
    advance_time(machine, REVEAL_DEADLINE_MS + 1000)
    assert machine.get_status().round_number == 2

    apply_entry(machine, entries.RegisterValidator(OTHER_WORKER, amount, "deposit-2"))
    validators = [set(record.body.opening.validators) for record in advance_time(machine, 75_000)]
    assert validators == [{WORKER}] * 3 + [{WORKER, OTHER_WORKER}]


def test_deposit_id_of_version_3_is_not_acknowledged_for_another_key(machine):
    first_key, second_key = machine.get_opening().validators[:2]
    for deposit_id in ("transfer-1", first_key):
        process_operator_entry(machine.pool, entries.RegisterValidator(first_key, 1, deposit_id))
    machine.pool.deposit_keys.clear()  # version 3 has none
    stakes = dict(machine.pool.stakes)
    assert apply_entry(machine, entries.RegisterValidator(first_key, 1, first_key)) is None
    refusal = apply_entry(machine, entries.RegisterValidator(second_key, 1, "transfer-1"))
    assert "earlier release" in refusal.message and machine.pool.stakes == stakes


def test_released_stake_cannot_back_a_new_seat(machine):
    leaving_key, released_key = machine.get_opening().validators[:2]
    apply_entry(machine, entries.SetParameters(replace(machine.pool.parameters, quorum_size=2)))
    for key in (leaving_key, released_key):
        apply_entry(machine, entries.RetireValidator(key))
    stakes = dict(machine.pool.stakes)
    refusals = [apply_entry(machine, entries.RegisterValidator(leaving_key, 1, "deposit-1"))]
    advance_time(machine, 50_000)
    assert machine.pool.next_round_number >= stakes[released_key].release_round
    refusals += [apply_entry(machine, entries.RegisterValidator(released_key, 1, "deposit-2"))]
    advance_time(machine, 110_000)
    assert {leaving_key, released_key}.isdisjoint(machine.get_opening().validators)
    assert machine.pool.stakes == stakes
    assert all("use a new key" in refusal.message for refusal in refusals)


def test_drain_times_out_only_when_storage_stops_logging_timely_reveals():
    workers = world.build_keys("worker", 4)
    machine = open_machine(reference_workers=tuple(workers))
    submissions = [build_submission(machine, worker) for worker in workers]
    for commit, _ in submissions:
        apply_entry(machine, commit)
    advance_time(machine, REVEAL_DEADLINE_MS)
    advance_time(machine, REVEAL_DEADLINE_MS + 1, live_nodes=world.STORAGE_NODES[1:])
    heartbeats = [entries.HeartbeatEntry(node.name, 0) for node in world.STORAGE_NODES]
    outcomes = []
    for (_, reveal), delay_s in zip(submissions, [15, 15, 15, 21], strict=True):
        for _ in range(2 * delay_s):
            machine.apply_batch(entries.Batch(machine.time_ms + 500, heartbeats))
        outcomes.append(apply_entry(machine, replace(reveal, arrival_ms=REVEAL_DEADLINE_MS)))
    assert [isinstance(outcome, Receipt) for outcome in outcomes] == [True, True, True, False]
    assert outcomes[-1].code is ErrorCode.REVEAL_LATE


def test_too_few_validators_delay_the_round_instead_of_shrinking_the_quorum():
    machine = open_machine(4, quorum_size=4)
    apply_entry(machine, entries.RetireValidator(machine.get_opening().validators[0]))
    assert len(advance_time(machine, 60_000)) == 1
    assert "4 validators (quorum_size)" in machine.get_status().waiting_for
    apply_entry(machine, entries.RegisterValidator(WORKER, 10**9, "deposit-1"))
    assert WORKER in machine.get_opening().validators


def test_deposit_below_the_minimum_is_refused_and_can_be_repeated():
    machine = open_machine(reward_unit="EUR")
    refusal = apply_entry(machine, entries.RegisterValidator(WORKER, 10**9 // 2, "deposit-1"))
    assert refusal.code is ErrorCode.STAKE_TOO_LOW and "500,000,000 EUR" in refusal.message
    assert apply_entry(machine, entries.RegisterValidator(WORKER, 10**9, "deposit-1")) is None
    assert machine.pool.stakes[WORKER].amount == 10**9


def test_new_parameters_do_not_affect_the_open_round(machine):
    parameters = replace(machine.pool.parameters, storage_timeout_ms=1, outage_threshold_ms=8)
    apply_entry(machine, entries.SetParameters(parameters))
    advance_time(machine, 500, live_nodes=())
    assert machine.get_status().down_storage_nodes == ()
    assert machine.get_tick_interval_ms() == 250


def test_withdrawn_segment_is_not_used_from_the_next_round_on(machine):
    apply_entry(machine, entries.AddData(replace(machine.pool.data[0], held_out_root="1" * 64)))
    assert apply_entry(machine, entries.WithdrawData(2)).code is ErrorCode.NOT_FOUND
    apply_entry(machine, entries.WithdrawData(0))
    first_batches = []
    for _ in range(2):
        reserve_reference_slots(machine)
        apply_entry(machine, build_submission(machine)[0])
        (record,) = advance_time(machine, machine.time_ms + REVEAL_DEADLINE_MS + 300)
        first_batches.append(record.body.score_batches[0])
    assert first_batches == [(0, 0), (1, 0)]


def test_restore_skips_batches_of_a_segment_that_is_added_again():
    machine = open_machine(batch_count=6, reference_workers=(WORKER,))
    apply_entry(machine, entries.SkipRounds(5))
    segment = replace(machine.pool.data[0], held_out_root="1" * 64, held_out_batch_count=100)
    apply_entry(machine, entries.AddData(segment))
    reserve_reference_slots(machine)
    apply_entry(machine, build_submission(machine)[0])
    advance_time(machine, 2100)
    assert machine.get_disclosed_batches().score[0] == (1, 4 * 3 - 6)


def test_settlements_are_numbered_and_cover_only_final_rounds(machine):
    advance_time(machine, 3 * REVEAL_DEADLINE_MS + 1000)
    requests = [(1, 2), (1, 3), (3, 3), (2, 1), (2, 4), (2, 3)]
    outcomes = [apply_entry(machine, entries.RecordSettlement(*item)) for item in requests]
    assert [outcome is None for outcome in outcomes] == [True, False, False, False, False, True]
    assert machine.pool.settled_rounds == [2, 3]


def test_version_1_pool_opens_no_round_until_it_is_upgraded_and_resumed():
    genesis = world.build_genesis(4, build_parameters())
    state = replace(
        build_initial_state(genesis, "0" * 64, genesis.configuration), protocol_version=1
    )
    machine = StateMachine(world.encode_genesis(genesis), world.SECRET, state)
    apply_entry(machine, entries.SetStorageNodes(world.STORAGE_NODES))
    assert "pool upgrade" in machine.get_status().waiting_for
    assert apply_entry(machine, entries.SetPaused(False)).code is ErrorCode.UPGRADE_REQUIRED
    upgrade = entries.UpgradeProtocol(6, genesis.configuration, spent_amount=5)
    assert apply_entry(machine, replace(upgrade, protocol_version=7)) is not None
    assert apply_entry(machine, upgrade) is None and machine.get_opening() is None
    apply_entry(machine, entries.SetPaused(False))
    apply_entry(machine, replace(upgrade, spent_amount=0))
    status = machine.get_status()
    assert (status.round_number, status.spent_amount, status.is_paused) == (1, 5, False)


def test_record_of_a_decided_round_does_not_depend_on_when_it_becomes_final():
    def decide_round():
        machine = open_machine(reference_workers=(WORKER,))
        apply_entry(machine, build_submission(machine)[0])
        while not machine.is_round_decided:
            apply_deferring_batch(machine)
        return machine

    def apply_deferring_batch(machine):
        time_ms, number = machine.time_ms + 250, machine.get_opening().round_number
        heartbeats = [
            entries.HeartbeatEntry(node.name, time_ms, False, number)
            for node in machine.pool.storage_nodes
        ]
        batch = entries.Batch(time_ms, heartbeats, unix_time_s=time_ms, defers_finality=True)
        assert machine.apply_batch(batch).record is None

    expected, machine = decide_round().finalize_round(), decide_round()
    for _ in range(100):
        apply_deferring_batch(machine)
    status = machine.get_status()
    assert status.phase is not Phase.FINAL and "archive" in status.waiting_for
    record = machine.finalize_round()
    assert (record.header, record.signature) == (expected.header, expected.signature)
    assert machine.get_status().phase is Phase.FINAL and machine.status_version > status.version
