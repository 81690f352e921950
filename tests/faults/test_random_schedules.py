"""The fault schedules that seeds draw."""

import hashlib
from typing import get_args

import msgspec

from devtools.faults.scenarios import FIRST_EXTENDED_SEED, draw_scenario, has_only_minority_faults
from hearthline.bench.scenario import Action


def test_earlier_seeds_keep_their_faults_and_checked_rounds():
    schedules = [
        (item.coordinators, item.faults, [has_only_minority_faults(item, n) for n in range(1, 5)])
        for item in map(draw_scenario, range(0, FIRST_EXTENDED_SEED, 97))
    ]
    expected = "090055d2444f86191661cff997f03b0443399130dcc9947672b8003e4adbd95b"
    assert hashlib.sha256(msgspec.json.encode(schedules)).hexdigest() == expected


def test_hundred_extended_seeds_draw_every_action():
    scenarios = map(draw_scenario, range(FIRST_EXTENDED_SEED, FIRST_EXTENDED_SEED + 100))
    expected = set(get_args(Action))
    assert {fault.action for scenario in scenarios for fault in scenario.faults} == expected
