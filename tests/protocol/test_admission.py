"""Reservations, the draw of open slots, and the slots of established keys."""

import random
from collections import Counter

import pytest

from devtools.simulation import world
from hearthline.protocol.entries import Batch, HeartbeatEntry, ReservationEntry
from hearthline.protocol.errors import ErrorCode
from hearthline.protocol.messages import Receipt, Reservation, Slot
from hearthline.protocol.rounds.admission import (
    MIN_CUTOFF_MS,
    compute_ticket,
    count_ticket_bits,
    solve_ticket,
)
from hearthline.protocol.scoring.decisions import Standing
from hearthline.protocol.scoring.measurements import ScoringConfig
from hearthline.protocol.shards import derive_shard_seed
from tests.support.simulation import advance_time, apply_entry, create_pool, open_machine

WORKERS = world.build_keys("worker", 200)


def reserve_slot(machine, worker, nonce=0):
    reservation = Reservation(machine.get_opening().round_number, nonce)
    return apply_entry(machine, ReservationEntry(world.wrap_message(worker, reservation)))


def commit_update(machine, worker):
    commit, _ = world.build_submission(machine.pool_id, machine.get_opening(), worker)
    return apply_entry(machine, commit)


def close_draw(machine):
    advance_time(machine, machine.get_status().draw_deadline_ms + 1)


def finish_round(machine):
    (record,) = advance_time(machine, machine.get_status().reveal_deadline_ms + 300)
    return record


def test_shard_is_assigned_after_the_draw_and_cannot_be_chosen():
    machine, worker = open_machine(), WORKERS[0]
    assert reserve_slot(machine, worker).shard_seed is None
    assert commit_update(machine, worker).code is ErrorCode.NO_RESERVATION
    close_draw(machine)
    (shard_seed,) = {reserve_slot(machine, worker, nonce).shard_seed for nonce in range(5)}
    assert isinstance(commit_update(machine, worker), Receipt)
    assert reserve_slot(machine, WORKERS[1]).shard_seed not in (None, shard_seed)
    assert derive_shard_seed(finish_round(machine).body.seed, worker) == shard_seed


def test_every_open_slot_costs_a_ticket():
    machine, worker = open_machine(min_ticket_bits=8), WORKERS[0]
    seed = machine.get_opening().public_seed
    weak_nonce = next(nonce for nonce in range(99) if count_ticket_bits(seed, worker, nonce) < 8)
    assert reserve_slot(machine, worker, weak_nonce).code is ErrorCode.TICKET_TOO_WEAK
    assert isinstance(reserve_slot(machine, worker, solve_ticket(seed, worker, 8)), Slot)


def test_lowest_tickets_win_in_any_order_of_arrival():
    for order_seed in range(3):
        machine = open_machine(max_workers=10)
        seed = machine.get_opening().public_seed
        tickets = [(worker, nonce) for worker in WORKERS[:40] for nonce in range(5)]
        random.Random(order_seed).shuffle(tickets)
        for ticket in tickets:
            reserve_slot(machine, *ticket)
        close_draw(machine)
        tickets.sort(key=lambda ticket, seed=seed: compute_ticket(seed, *ticket))
        expected = list(dict(tickets))[:10]
        winners = [key for key in WORKERS[:40] if isinstance(reserve_slot(machine, key), Slot)]
        assert winners == sorted(expected)


def test_newcomer_with_a_tenth_of_a_flooders_work_gets_in_and_the_price_follows_demand():
    machine = open_machine(max_workers=20, draw_percent=50)
    newcomer, admitted_count, prices = WORKERS[0], 0, []
    for _ in range(12):
        seed = machine.get_opening().public_seed
        prices.append(machine.get_opening().ticket_bits)
        for index in range(2000):
            reserve_slot(machine, f"{index:064x}")
        _, nonce = min((compute_ticket(seed, newcomer, nonce), nonce) for nonce in range(200))
        reserve_slot(machine, newcomer, nonce)
        close_draw(machine)
        admitted_count += isinstance(reserve_slot(machine, newcomer, nonce), Slot)
        finish_round(machine)
    assert admitted_count >= 8
    assert prices[0] == 0 and min(prices[1:]) >= 4
    for _ in range(8):
        finish_round(machine)
    assert machine.get_opening().ticket_bits == 0


def test_rewarded_keys_keep_their_slots_through_a_flood_and_an_absence():
    pool, workers, flood = create_pool(7, max_workers=20), WORKERS[:8], WORKERS[8:]
    pool.start_round(workers)
    paid = [update.commit.key for update in pool.run_until_final().body.updates if update.reward]
    for present in (paid[1:], paid):
        pool.start_round(flood + present, unrevealed=flood)
        committed = [update.commit.key for update in pool.run_until_final().body.updates]
        assert committed[-len(present) :] == present
        assert len(committed) == 20  # the slot of the absent key goes to a ticket


def test_rejected_updates_do_not_evict_keys_that_await_their_first_audit():
    pool, honest = create_pool(7, max_workers=40, replays_per_validator=1), WORKERS[:12]
    pool.start_round(honest)
    pool.run_until_final()
    for _ in range(7):
        pool.start_round(WORKERS[:40], dict.fromkeys(WORKERS[12:40], "false-row"))
        paid = {item.commit.key for item in pool.run_until_final().body.updates if item.reward}
        assert set() < paid.intersection(honest) <= pool.machine.pool.established.standings.keys()


def test_slot_of_an_absent_key_expires_but_it_stays_vetted():
    pool = create_pool(7)
    pool.start_round(WORKERS[:8])
    key = next(update.commit.key for update in pool.run_until_final().body.updates if update.reward)
    has_claim = []
    for _ in range(4):
        pool.start_round(WORKERS[8:12])
        pool.run_until_final()
        has_claim.append(pool.machine.pool.established.standings[key].round_count > 0)
    assert has_claim == [True, True, True, False]
    assert pool.machine.pool.established.get_standing(key) is Standing.ELIGIBLE


def test_established_keys_cannot_exclude_newcomers_or_hold_an_idle_pool():
    pool = create_pool(7, max_workers=8)
    for _ in range(3):
        pool.start_round(WORKERS[:8])
        pool.run_until_final()
    pool.start_round(WORKERS[8:16], unrevealed=WORKERS)
    assert pool.run_until_final().header.commit_count == 8
    pool.start_round(WORKERS[8:100] + WORKERS[:8], unrevealed=WORKERS)
    committed = {update.commit.key for update in pool.run_until_final().body.updates}
    assert len(committed) == 8 and len(committed - set(WORKERS[:8])) == 1


def test_only_newcomers_are_limited_by_the_evaluation_budget():
    pool = create_pool(7, scoring=ScoringConfig(evaluation_budget=8, gradient_batch_count=2))
    pool.vet_workers(WORKERS[100:])
    pool.start_round(WORKERS)
    body = pool.run_until_final().body
    assert Counter(update.standing for update in body.updates) == {
        Standing.ELIGIBLE: 100,
        Standing.UNVETTED: body.opening.newcomer_capacity,
    }
    assert body.opening.newcomer_capacity == 36


def test_departed_unvetted_keys_keep_no_newcomer_out():
    scoring = ScoringConfig(evaluation_budget=8, gradient_batch_count=2)
    pool = create_pool(7, scoring=scoring, replays_per_validator=1)
    for start in range(0, 180, 36):
        pool.start_round(WORKERS[start : start + 36])
        assert pool.run_until_final().header.commit_count == 36


def test_held_slot_ends_at_the_cutoff():
    pool = create_pool(7, max_workers=20)
    pool.vet_workers(WORKERS[:10])
    pool.reserve_slots(WORKERS[10:25] + WORKERS[:2], late_workers=WORKERS[2:10])
    pool.submit_updates(WORKERS[:25])
    standings = {item.commit.key: item.standing for item in pool.run_until_final().body.updates}
    assert [standings.get(key) for key in WORKERS[:10]] == [
        *[Standing.ELIGIBLE] * 2,
        *[Standing.LATE] * 3,
        *[None] * 5,
    ]
    assert len(standings) == 20


def run_with_backlog(machine, end_ms):
    """Tick until `end_ms`, while one node reports a message of the opening as unlogged."""
    first, *others = world.STORAGE_NODES
    drained_ms = machine.time_ms
    while machine.time_ms < end_ms:
        now_ms = machine.time_ms + 100
        heartbeats = [HeartbeatEntry(node.name, now_ms) for node in others]
        machine.apply_batch(Batch(now_ms, [*heartbeats, HeartbeatEntry(first.name, drained_ms)]))


@pytest.mark.parametrize(("delay_ms", "expected"), [(9000, "eligible"), (30_000, "late")])
def test_cutoff_waits_for_timely_reservations_for_a_bounded_time(delay_ms, expected):
    pool = create_pool(7, commit_window_ms=60_000)
    pool.vet_workers(WORKERS[:2])
    pool._open_round()
    machine, opened_ms = pool.machine, pool.machine.time_ms
    run_with_backlog(machine, opened_ms + MIN_CUTOFF_MS + delay_ms)
    reserve_slot(machine, WORKERS[0])
    advance_time(machine, machine.time_ms + 200)  # the backlog has drained
    reserve_slot(machine, WORKERS[1])
    standings = machine._round.submissions.admission.standings
    assert [standings[key] for key in WORKERS[:2]] == [expected, "late"]


def test_cutoff_waits_for_a_retry_after_a_storage_outage_that_moves_no_deadline():
    pool = create_pool(7, commit_window_ms=60_000)
    pool.vet_workers(WORKERS[:2])
    pool._open_round()
    machine, opened_ms = pool.machine, pool.machine.time_ms
    advance_time(machine, opened_ms + 1000)
    advance_time(machine, opened_ms + MIN_CUTOFF_MS + 500, live_nodes=())
    for key in WORKERS[:2]:
        advance_time(machine, machine.time_ms + 1500)
        reserve_slot(machine, key)
    standings = machine._round.submissions.admission.standings
    assert [standings[key] for key in WORKERS[:2]] == ["eligible", "late"]


def test_contested_draw_waits_for_a_timely_ticket():
    machine = open_machine(max_workers=2, commit_window_ms=60_000)
    seed = machine.get_opening().public_seed
    best, *others = sorted(WORKERS[:9], key=lambda key: compute_ticket(seed, key, 0))
    for key in others:
        reserve_slot(machine, key)
    run_with_backlog(machine, machine.get_status().draw_deadline_ms + 9000)
    reserve_slot(machine, best)
    advance_time(machine, machine.time_ms + 200)
    assert reserve_slot(machine, best).shard_seed is not None
