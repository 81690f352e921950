"""Open bugs in the upgrade of version 5's ledger."""

import pytest

from hearthline.compat.v5 import refunds as frozen
from hearthline.compat.v5.ledger import VestingLedger, upgrade_ledger

VESTED_KEY, OTHER_KEY = "a" * 64, "b" * 64


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="upgrade-forgets-vested-claims")
def test_pay_that_vested_before_the_upgrade_funds_no_refund():
    claims = {key: frozen.RefundClaim(100, 100) for key in (VESTED_KEY, OTHER_KEY)}
    period = frozen.DilutedPeriod(2, last_round=1, awarded_amount=200, claims=claims)
    # Neither key has a pending account, so all of the period's awards have vested.
    refunds = upgrade_ledger(VestingLedger(refunds=frozen.RefundLedger([period]))).refunds
    refunds.forfeit_claims(VESTED_KEY, 50)  # the pay of a later, undiluted round
    assert refunds.reserved_amount == 0
