"""An upgrade from version 5 refunds no vested pay, and pays nothing beyond `total_budget`."""

import pytest
from msgspec.structs import replace

from devtools.simulation import world
from hearthline.compat.v5 import refunds as frozen
from hearthline.compat.v5.claim_periods import ClaimPeriod, Share
from hearthline.compat.v5.ledger import PendingAccount, Tranche, VestingLedger, upgrade_ledger
from hearthline.protocol import entries
from hearthline.protocol.version import PROTOCOL_VERSION
from tests.protocol.test_deferred_pay import DIVERGED_WORK, run_rounds

KEY, OTHER_KEY = world.build_keys("worker", 2)


def build_period(last_round):
    claims = {key: frozen.RefundClaim(100, 100) for key in (KEY, OTHER_KEY)}
    return frozen.DilutedPeriod(2, last_round=last_round, awarded_amount=200, claims=claims)


@pytest.mark.parametrize(
    ("amounts", "expected"),
    [
        ({}, [0, 0]),
        ({f"{KEY}/3": 100}, [0, 0]),
        ({f"{KEY}/2": 100, f"{KEY}/3": 100}, [0, 100]),
        ({f"{KEY}/1": 100}, [100, 0]),
        ({KEY: 150}, [50, 100]),
        ({KEY: 30, f"{KEY}/2": 100}, [30, 100]),
    ],
    ids=["all vested", "later round", "own round", "first round", "shared", "both"],
)
def test_pay_that_vested_before_the_upgrade_funds_no_refund(amounts, expected):
    accounts = {key: PendingAccount(Tranche(item, 1, 1, [])) for key, item in amounts.items()}
    ledger = VestingLedger(
        accounts, refunds=frozen.RefundLedger([build_period(1), build_period(2)])
    )
    refunds = upgrade_ledger(ledger).refunds
    refunds.forfeit_claims(KEY, 1000)  # with the pay of later, undiluted rounds
    assert [period.forfeited_amount for period in refunds.periods] == expected


def test_released_claim_funds_no_refund():
    period = ClaimPeriod(2, 1)
    period.shares[1].update({KEY: Share(200, 100, 100, None, 70), OTHER_KEY: Share(200, 100, 100)})
    refunds = upgrade_ledger(VestingLedger(refunds=frozen.RefundLedger([], [period]))).refunds
    refunds.forfeit_claims(KEY, 1000)
    assert refunds.reserved_amount == 30


def test_upgrade_is_refused_while_total_budget_is_below_the_deferred_pay():
    machine = run_rounds([DIVERGED_WORK]).pool.machine
    state, budget = machine.pool, machine.pool.progress.committed_amount
    state.protocol_version = 5
    state.parameters = replace(state.parameters, total_budget=budget - 1)  # as version 5 allowed
    upgrade = entries.SetProtocolVersion(PROTOCOL_VERSION)
    batch = [
        upgrade,
        entries.SetParameters(replace(state.parameters, total_budget=budget)),
        upgrade,
    ]
    refusal, *outcomes = machine.apply_batch(entries.Batch(machine.time_ms, batch, 0)).outcomes
    assert f"set at least {budget}" in refusal.message and outcomes == [None, None]
    assert state.protocol_version == PROTOCOL_VERSION
