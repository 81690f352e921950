"""Windows, refusals, admission and the operator's entries."""

import gc
import weakref

import pytest
from msgspec.structs import replace

from hearthline.bench.simulation import world
from hearthline.bench.simulation.pool import start_hostile_round
from hearthline.protocol import entries
from hearthline.protocol.errors import ErrorCode
from hearthline.protocol.machine import RELEASE_DELAY_MS
from hearthline.protocol.messages import Receipt
from hearthline.protocol.records import Phase
from hearthline.protocol.rounds.admission import solve_ticket
from hearthline.protocol.scoring.measurements import ZeroReason
from tests.support.simulation import advance_time, apply_entry, create_pool, open_machine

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
    return open_machine()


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


@pytest.mark.parametrize("changes", [{"commitment": "1" * 64}, {"shard_nonce": 1}])
def test_invalid_second_commitment(machine, changes):
    commit, _ = build_submission(machine)
    apply_entry(machine, commit)
    refusal = apply_entry(machine, change_body(commit, **changes))
    assert refusal.code is ErrorCode.COMMIT_CONFLICT


def test_invalid_commit_in_the_batch_that_passes_the_deadline(machine):
    advance_time(machine, 2000)
    result = machine.apply_batch(entries.Batch(2001, [build_submission(machine)[0]]))
    assert result.outcomes[0].code is ErrorCode.COMMIT_LATE


def test_invalid_reveal_before_commits_close(machine):
    commit, reveal = build_submission(machine)
    apply_entry(machine, commit)
    assert apply_entry(machine, reveal).code is ErrorCode.REVEAL_EARLY
    assert machine.get_challenge() is None
    assert machine.get_disclosed_batches() == {}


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
        ({"size": world.UPDATE_SIZE + 1}, ErrorCode.TOO_LARGE),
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
    assert late.code is ErrorCode.UNAVAILABLE
    assert isinstance(apply_entry(machine, replace(reveal, arrival_ms=REVEAL_DEADLINE_MS)), Receipt)


def test_log_outage_extends_the_open_window(machine, reveal):
    machine.apply_batch(entries.Batch(machine.time_ms + 60_250, []))
    status = machine.get_status()
    assert (status.phase, status.extension_ms) == (Phase.REVEAL, 60_000)
    assert (status.commit_deadline_ms, status.reveal_deadline_ms) == (2000, 74_000)


def test_storage_failure_near_the_deadline_leaves_time_for_a_failover(machine, reveal):
    advance_time(machine, 13_500)
    advance_time(machine, 17_000, live_nodes=world.STORAGE_NODES[1:])
    assert machine.get_status().reveal_deadline_ms == 19_000
    assert isinstance(apply_entry(machine, replace(reveal, arrival_ms=17_000)), Receipt)
    advance_time(machine, 19_100, live_nodes=world.STORAGE_NODES[1:])
    assert machine.get_status().phase is Phase.SCORE


def test_status_names_a_write_quorum_that_is_lost_after_the_seal(machine, reveal):
    apply_entry(machine, reveal)
    advance_time(machine, REVEAL_DEADLINE_MS + 100)
    assert "validators" in machine.get_status().waiting_for
    advance_time(machine, REVEAL_DEADLINE_MS + 4000, live_nodes=world.STORAGE_NODES[2:])
    assert "write quorum (down: storage-0, storage-1)" in machine.get_status().waiting_for


def test_window_stays_open_without_a_storage_write_quorum(machine, reveal):
    advance_time(machine, 100_000, live_nodes=world.STORAGE_NODES[:1])
    status = machine.get_status()
    assert status.reveal_deadline_ms > status.now_ms
    assert "write quorum" in status.waiting_for


def test_ticket_difficulty_rises_until_the_pool_is_full():
    machine = open_machine(max_workers=21, max_ticket_bits=10, reference_workers=(WORKER,))
    codes = []
    for worker in world.build_keys("newcomer", 21):
        commit, _ = build_submission(machine, worker)
        if not isinstance(outcome := apply_entry(machine, commit), Receipt):
            codes.append(outcome.code)
            seed, bits = machine.get_opening().shard_seed, machine.get_status().ticket_bits
            apply_entry(machine, change_body(commit, ticket_nonce=solve_ticket(seed, worker, bits)))
    assert set(codes[:-1]) == {ErrorCode.TICKET_TOO_WEAK}
    assert codes[-1] is ErrorCode.POOL_FULL
    assert apply_entry(machine, build_submission(machine)[0]).update_index == 20


def test_paid_keys_keep_their_slots_during_a_flood():
    pool = create_pool(3, max_workers=20, max_ticket_bits=0)
    pool.start_round(world.build_keys("worker", 8))
    paid = [update.commit.key for update in pool.run_until_final().body.updates if update.reward]
    pool.start_round(world.build_keys("flood", 50) + paid)
    committed = [update.commit.key for update in pool.run_until_final().body.updates]
    assert len(committed) == 20
    assert paid and committed[-len(paid) :] == paid


def test_no_round_opens_without_unused_held_out_batches():
    machine = open_machine(batch_count=2)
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
    apply_entry(machine, entries.SkipRounds(5))
    apply_entry(machine, build_submission(machine)[0])
    advance_time(machine, machine.time_ms + 2100)
    assert machine.get_opening().round_number == 5
    assert machine.get_disclosed_batches() == {"score": (0, 8)}


def test_waiting_stake_is_drawn_once_every_serving_validator_has_left(machine):
    amount = machine.pool.parameters.minimum_stake
    apply_entry(machine, entries.RegisterValidator(WORKER, amount, "deposit-1"))
    for key in machine.get_opening().validators:
        apply_entry(machine, entries.RetireValidator(key))
    advance_time(machine, REVEAL_DEADLINE_MS + 1000)
    assert machine.get_status().round_number == 2

    apply_entry(machine, entries.RegisterValidator(OTHER_WORKER, amount, "deposit-2"))
    validators = [set(record.body.opening.validators) for record in advance_time(machine, 75_000)]
    assert validators == [{WORKER}] * 3 + [{WORKER, OTHER_WORKER}]


def test_released_stake_cannot_back_a_new_seat(machine):
    returning_key, released_key = machine.get_opening().validators[:2]
    for key in (returning_key, released_key):
        apply_entry(machine, entries.RetireValidator(key))
    assert apply_entry(machine, entries.RegisterValidator(returning_key, 1, "deposit-1")) is None
    advance_time(machine, 50_000)
    refusal = apply_entry(machine, entries.RegisterValidator(released_key, 1, "deposit-2"))
    advance_time(machine, 110_000)
    assert returning_key in machine.get_opening().validators
    assert released_key not in machine.get_opening().validators
    assert "use a new key" in refusal.message


def test_suspension_of_the_only_validator_starts_a_new_attempt():
    pool = create_pool(1)
    sums = []
    pool.is_entry_lost = lambda entry: (
        isinstance(entry, entries.SumEntry) and not sums.append(entry)
    )
    pool.start_round(world.build_keys("worker", 8))
    assert pool.run_until_final(timeout_ms=20_000) is None
    apply_entry(pool.machine, replace(sums[0], checksum=sums[0].checksum + 1))
    pool.is_entry_lost = lambda entry: False
    assert "new attempt" in pool.machine.get_status().waiting_for
    assert pool.run_until_final().header.accepted_count > 0


def test_drain_times_out_only_when_storage_stops_logging_timely_reveals(machine):
    submissions = [build_submission(machine, worker) for worker in world.build_keys("worker", 4)]
    for commit, _ in submissions:
        apply_entry(machine, commit)
    advance_time(machine, REVEAL_DEADLINE_MS)
    heartbeats = [entries.HeartbeatEntry(node.name, 0) for node in world.STORAGE_NODES]
    outcomes = []
    for (_, reveal), delay_s in zip(submissions, [15, 15, 15, 21], strict=True):
        for _ in range(2 * delay_s):
            machine.apply_batch(entries.Batch(machine.time_ms + 500, heartbeats))
        outcomes.append(apply_entry(machine, replace(reveal, arrival_ms=REVEAL_DEADLINE_MS)))
    assert [isinstance(outcome, Receipt) for outcome in outcomes] == [True, True, True, False]
    assert outcomes[-1].code is ErrorCode.REVEAL_LATE


def test_final_round_is_freed_without_a_garbage_collection():
    pool = create_pool(30)
    gc.freeze()
    gc.set_debug(gc.DEBUG_SAVEALL)
    try:
        start_hostile_round(
            pool, "lie_always", worker_count=300, colluding_share=0.15, paused_share=0.05
        )
        final_round = weakref.ref(pool.machine._round)
        assert pool.run_until_final().header.jury_count
        assert final_round() is not None
        pool.machine.apply_batch(entries.Batch(pool.machine.time_ms + RELEASE_DELAY_MS, []))
        assert final_round() is None
        gc.collect()
        garbage_types = set(map(type, gc.garbage))
    finally:
        gc.set_debug(0)
        gc.garbage.clear()
        gc.unfreeze()
    assert not [item for item in garbage_types if "hearthline.protocol" in item.__module__]
