"""The fault schedules that seeds draw, and the checks of their runs."""

import hashlib
import itertools
from typing import get_args

import msgspec
import pytest
from msgspec.structs import replace

from devtools.faults.scenarios import (
    FIRST_EXTENDED_SEED,
    FIRST_LARGE_SEED,
    FIRST_SETTINGS_SEED,
    FIRST_SLOW_SEED,
    check_early_commits,
    check_early_reveals,
    draw_scenario,
)
from hearthline.bench.events import CommitAttempt, RevealAttempt
from hearthline.bench.history import History
from hearthline.bench.scenario import Action, Fault, SiteAction
from hearthline.protocol.parameters import Parameters
from tests.support.histories import build_valid_history


@pytest.mark.parametrize(
    ("seeds", "expected"),
    [
        (
            range(0, FIRST_EXTENDED_SEED, 97),
            "d01c70f18e9d1040d00041faec2cedb04bac0ab78ff44cc6710894b4a4c8fc32",
        ),
        (
            range(FIRST_EXTENDED_SEED, FIRST_SLOW_SEED, 97),
            "33aa5ca5c033269d2a0046ed489130913268c5c87ac99c1b753e0a36abf59335",
        ),
        (
            range(FIRST_SLOW_SEED, FIRST_LARGE_SEED + 10_000, 97),
            "f43ef444953a1e877a65463436a01fd0d2bb010826b906d0e1c5af20bdcc2de1",
        ),
    ],
)
def test_earlier_seeds_keep_their_faults(seeds, expected):
    schedules = [(item.coordinators, item.faults) for item in map(draw_scenario, seeds)]
    assert hashlib.sha256(msgspec.json.encode(schedules)).hexdigest() == expected


def test_hundred_new_seeds_draw_every_action_on_one_node():
    scenarios = map(draw_scenario, range(FIRST_SLOW_SEED, FIRST_SLOW_SEED + 100))
    expected = set(get_args(Action)) - {*get_args(SiteAction), "rolling_restart"}
    assert {fault.action for scenario in scenarios for fault in scenario.faults} == expected


def test_hundred_newest_seeds_draw_every_action_and_each_pair_of_settings():
    scenarios = list(map(draw_scenario, range(FIRST_SETTINGS_SEED, FIRST_SETTINGS_SEED + 100)))
    actions = {fault.action for scenario in scenarios for fault in scenario.faults}
    assert actions == set(get_args(Action))
    pairs = set()
    for scenario in scenarios:
        parameters = scenario.build_parameters()
        assert parameters.early_close_ms == Parameters().early_close_ms
        settings = {
            "early close": parameters.commit_window_ms == Parameters().commit_window_ms,
            "replay extension": parameters.sequence_replay_us and scenario.vetted,
            "bucket": "bucket" in scenario.launcher,
            "retention": parameters.retention_rounds,
            "open training": parameters.training.mode == "open",
            "many hosts": scenario.storage_nodes > 5,
            "large updates": scenario.init.get("rank") == 1024,
            "sites": scenario.sites > 1,
        }
        pairs.update(itertools.combinations(filter(settings.get, settings), 2))
    missing_pairs = set(itertools.combinations(settings, 2)) - pairs
    assert missing_pairs == {("replay extension", "open training")}


@pytest.mark.parametrize(("delay_ms", "expected_count"), [(0, 1), (1, 0)])
def test_refusal_by_send_by_is_a_violation_even_after_an_outage(delay_ms, expected_count):
    history = build_valid_history()
    deadlines = history.final_rounds[1].header.deadlines
    faults = (Fault(action="kill", target="leader", round_number=1),)
    plan = replace(history.plan, scenario=replace(history.plan.scenario, faults=faults))
    end_ms = deadlines.commit_deadline_ms + delay_ms
    commit = CommitAttempt(1, 0, "honest", "honest", "commit_late", retry_end_pool_ms=end_ms)
    reveal = RevealAttempt(1, 0, "reveal_late", "", True, False, deadlines.send_by_ms, delay_ms, 0)
    history = History(plan, [*history.events, commit, reveal])
    assert len(check_early_commits(history)) == len(check_early_reveals(history)) == expected_count
