"""The rule by which a committee locks."""

import itertools

import pytest

from devtools.simulation.checks import is_captured
from devtools.simulation.pool import SimulatedPool, start_hostile_round
from devtools.simulation.timing import Timing
from hearthline.protocol.committees.lock import Lock, decide_lock
from tests.support.simulation import build_parameters, open_machine

OPENING = open_machine(20).get_opening()
MEMBERS, BACKUPS = range(7), range(7, 12)


@pytest.mark.parametrize(
    ("reporters", "suspended", "expected_absent"),
    [
        (MEMBERS, (), []),
        ((0, 1, 2, 3), (), [4, 5, 6]),
        ((0, 1, 2, 3), (4,), [5, 6]),
        ((0, 1, 2), (3, 4, 5, 6), None),
        ((0, 1, 2, 7), (), [3, 4, 5, 6]),
        ((0, 1, 2, 8), (), None),
        ((0, 1, 2, 8, 9), (), [3, 4, 5, 6, 7]),
        (BACKUPS, (), None),
    ],
)
def test_prefix_has_every_member_and_its_own_quorum(reporters, suspended, expected_absent):
    options = {"reporters": reporters, "suspended": suspended, "compute_grace_end_ms": len}
    expected = None if expected_absent is None else Lock(len(expected_absent), expected_absent)
    assert decide_lock(OPENING, MEMBERS, BACKUPS, **options) == expected
    assert decide_lock(OPENING, MEMBERS, BACKUPS, has_dissent=True, **options) is None


def test_colluders_lock_alone_only_in_the_draws_that_the_leaf_risk_counts():
    """Validator `honest` is the first drawn that reports in time; the earlier ones do not."""
    for honest in range(12):
        for flags in itertools.product((False, True), repeat=honest):
            colluders = {*itertools.compress(range(honest), flags), *range(honest + 1, 12)}
            lock = decide_lock(OPENING, MEMBERS, BACKUPS, reporters=colluders, suspended=())
            expected = is_captured(OPENING.parameters, range(12), colluders, set(range(honest)))
            assert (lock is not None and honest not in lock.absent) == expected


@pytest.mark.parametrize("strategy", ["mixed", "accuse_workers", "dissent_in_sequence"])
def test_no_leaf_that_can_lock_waits_for_more_than_one_batch(strategy):
    pool = SimulatedPool(60, build_parameters(), timing=Timing(hop_ms=100))
    start_hostile_round(pool, strategy, worker_count=300, colluding_share=0.15, paused_share=0.05)
    waves, previous = pool.machine.committees.attempt.waves, set()
    while pool.run_batch() is None:
        lockable = {
            leaf
            for leaf in waves.leaves
            if leaf.is_open
            and (lock := leaf.find_lock())
            and lock.clock_ms <= leaf.registry.clock_ms
        }
        assert not lockable & previous and pool.machine.time_ms < 600_000
        previous = lockable
