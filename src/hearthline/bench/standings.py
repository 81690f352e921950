"""Derives from a history what docs/protocol.md says about certification.

The checker must not ask the pool's code or records for these: an error there would excuse itself.
"""

import math

from hearthline.bench.events import CommitAttempt, ResultRead
from hearthline.bench.history import History
from hearthline.bench.scenario import Scenario
from hearthline.bench.workers.behavior import HONEST

_COLLUDING_PERCENT, _PAUSED_SHARE = 15, 0.05
_MIN_AUDITOR_COUNT, _MAX_AUDITOR_COUNT = 2, 4


def compute_sample_size(scenario: Scenario) -> tuple[int, int]:
    """Return the number of keys in a full sample, and the number of auditors of each."""
    colluder_count = scenario.validators * _COLLUDING_PERCENT // 100
    auditor_count = max(_MIN_AUDITOR_COUNT, colluder_count + 1)
    auditor_count = min(auditor_count, _MAX_AUDITOR_COUNT, scenario.validators)
    honest_share = 1 - colluder_count / scenario.validators - _PAUSED_SHARE
    size = scenario.build_parameters().certification_size
    return math.ceil(size / honest_share**auditor_count), auditor_count


def find_vetted_indexes(history: History, round_number: int) -> set[int]:
    """Return the workers that the operator or an audit of an honest update had vetted by then."""
    plan, trained_indexes = history.plan, set[int]()
    indexes = set(range(plan.honest_worker_count if plan.scenario.vetted else 0))
    if plan.scenario.build_parameters().training.mode == "open":  # pay vests without an audit
        return indexes
    for number in range(1, round_number):
        commits = history.select_events(CommitAttempt, number)
        trained_indexes.update(
            commit.worker_index
            for commit in commits
            if commit.commitment and commit.label == HONEST
        )
        results = history.select_events(ResultRead, number)
        indexes |= trained_indexes.intersection(
            item.worker_index for item in results if item.vested
        )
        indexes.difference_update(item.worker_index for item in results if item.forfeited)
    return indexes
