"""Each of the simulator's assertions fails on a state machine that breaks its invariant."""

import pytest
from msgspec.structs import replace

from devtools.simulation import world
from hearthline.protocol.entries import RegisterValidator
from hearthline.protocol.records import Phase
from tests.support.simulation import create_pool

WORKERS = world.build_keys("worker", 40)


@pytest.fixture
def pool():
    """A pool in the reveal window of round 2, with pending pay from round 1."""
    pool = create_pool(4, replays_per_validator=1)
    pool.vet_workers(WORKERS)
    pool.start_round(WORKERS)
    assert pool.run_until_final() and pool.machine.pool.vesting.accounts
    pool.start_round(WORKERS)
    return pool


def inject_fault(pool, corrupt_state, *, is_at_finality=False):
    """Call `corrupt_state` with the machine at the end of each batch, or of the finalizing one."""
    machine, apply_batch = pool.machine, pool.machine.apply_batch

    def apply_faulty_batch(batch):
        result = apply_batch(batch)
        if result.record or not is_at_finality:
            corrupt_state(machine)
        return result

    machine.apply_batch = apply_faulty_batch


def build_increment(path, amount):
    """Return a function that adds `amount` to the machine's attribute at the dotted `path`."""

    def add_amount(target):
        *parents, name = path.split(".")
        for parent in parents:
            target = getattr(target, parent)
        setattr(target, name, getattr(target, name) + amount)

    return add_amount


def reduce_stake(machine):
    key, stake = next(iter(machine.pool.stakes.items()))
    machine.pool.stakes[key] = replace(stake, amount=stake.amount - 1)


def skip_round_number(machine):
    machine._round.opening = replace(machine.get_opening(), round_number=3)


def drop_account(machine):
    machine.pool.vesting.accounts.popitem()


def add_waived_amount(machine):
    machine.pool.vesting.waived_amounts[WORKERS[0]] = 1


def overdraw_account(machine):
    first, second, *_ = machine.pool.vesting.accounts.values()
    amount = first.amount + 1
    first.next_tranche.amount -= amount
    second.next_tranche.amount += amount


@pytest.mark.parametrize("is_at_finality", [False, True])
@pytest.mark.parametrize(
    "corrupt_state",
    [
        build_increment("pool.progress.spent_amount", 1),
        build_increment("pool.progress.spent_amount", -1),
        build_increment("pool.vesting.pending_amount", 1),
        build_increment("pool.vesting.pending_amount", -1),
        build_increment("pool.vesting.deferred_amount", 1),
        build_increment("pool.vesting.deferred_amount", -1),
        reduce_stake,
    ],
)
def test_a_total_that_no_record_explains_fails(pool, corrupt_state, is_at_finality):
    inject_fault(pool, corrupt_state, is_at_finality=is_at_finality)
    with pytest.raises(AssertionError, match="the ledger changed by"):
        pool.run_until_final()


@pytest.mark.parametrize(
    ("corrupt_state", "message"),
    [
        (drop_account, "pending_amount is .* but its accounts have"),
        (overdraw_account, "an account of pending_amount has -1"),
        (add_waived_amount, "deferred_amount is .* but its"),
    ],
)
def test_accounts_that_differ_from_their_total_fail(pool, corrupt_state, message):
    inject_fault(pool, corrupt_state, is_at_finality=True)
    with pytest.raises(AssertionError, match=message):
        pool.run_until_final()


@pytest.mark.parametrize(
    ("corrupt_state", "message"),
    [
        (build_increment("pool.time_ms", -(10**6)), "time_ms decreased"),
        (build_increment("pool.status_version", -10), "the status version decreased"),
        (build_increment("pool.final_round_number", 1), "no record explains"),
        (skip_round_number, "round_number changed out of order"),
        (lambda machine: setattr(machine, "_round", None), "round_number changed out of order"),
    ],
)
def test_a_position_that_does_not_advance_in_order_fails(pool, corrupt_state, message):
    inject_fault(pool, corrupt_state)
    with pytest.raises(AssertionError, match=message):
        pool.run_batch()


@pytest.mark.parametrize("attempt_increment", [0, 1])
def test_a_return_to_the_commit_phase_fails(pool, monkeypatch, attempt_increment):
    def reopen_commits(machine):
        machine.committees.attempt_index += attempt_increment
        monkeypatch.setattr(type(machine._round), "phase", Phase.COMMIT)

    inject_fault(pool, reopen_commits)
    with pytest.raises(AssertionError, match="the phase went back"):
        pool.run_batch()


def test_a_repeated_deposit_counts_once(pool):
    (key,), amount = world.build_keys("depositor", 1), pool.machine.parameters.minimum_stake
    pool.propose_entry(RegisterValidator(key, amount, "deposit"))
    pool.propose_entry(RegisterValidator(key, 2 * amount, "deposit"))
    assert pool.run_until_final() and pool.machine.pool.stakes[key].amount == amount
