"""Nothing in the ledger grows in proportion to the pool's age."""

import math

import msgspec
import numpy as np
import pytest

from devtools.study.growth import GrowthStudy, LedgerPool, Workload
from hearthline.protocol.crypto import hash_tagged
from hearthline.protocol.ledger.periods import Award
from hearthline.protocol.ledger.refunds import RefundLedger
from hearthline.protocol.ledger.vesting import VestingLedger
from hearthline.protocol.sampling import draw_exponentials, draw_integers
from tests.protocol.test_vesting import KEY, SEED, add_awards, build_target


def test_account_that_is_never_audited_grows_logarithmically():
    ledger = VestingLedger()
    for number in range(1, 2001):
        add_awards(ledger, {number: 10**6}, hash_tagged("test", number))
    tranche = ledger.accounts[KEY].unaudited
    assert sum(part.amount for part in tranche.parts) == tranche.amount
    assert len(msgspec.msgpack.encode(ledger)) < 2000


def test_suspect_claims_that_are_never_audited_keep_few_periods():
    ledger = RefundLedger()
    for number in range(1, 200):
        awards = [Award(build_target(number), 100, 100)]
        list(ledger.add_awards_in_slices(number, SEED, awards, awards, 25))
        inputs = ledger.build_inputs(lambda key, last: False, lambda key, last: False)
        ledger.issue_refunds(number, SEED, msgspec.structs.replace(inputs, claim_period_indexes=()))
    assert len(ledger.periods) == 2
    assert sum(period.suspect_claims[KEY].amount for period in ledger.periods) == 199 * 100


def test_state_levels_off_beside_cheaters_and_departures():
    study, sizes = GrowthStudy(LedgerPool, Workload(200, validator_count=8)), []
    for _ in range(400):
        study.run_round()
        sizes.append(study.measure_sizes()["total"])
    assert max(sizes[200:]) < 1.1 * max(sizes[:200]) < 200 * 5000


def test_exponential_draws_are_the_logarithms_of_uniform_ones():
    expected = [-math.log((item + 0.5) / 2**52) for item in draw_integers(SEED, 1000, 2**52)]
    assert draw_exponentials(SEED, 1000) == pytest.approx(np.array(expected), abs=1e-7)
