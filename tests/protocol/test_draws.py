"""Secret draws, and the probability that colluders capture a leaf or a vote."""

import itertools
import math
import random
from collections import Counter

import msgspec
import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from devtools.simulation.checks import count_wrong_scores, is_captured
from devtools.simulation.pool import start_hostile_round
from hearthline.operations.risk import compute_vote_risk
from hearthline.protocol.committees.draws import Draws
from hearthline.protocol.committees.sizes import compute_leaf_risk
from hearthline.protocol.crypto import derive_seed, hash_tagged
from hearthline.protocol.parameters import Parameters
from tests.support.committees import predict_draws, run_until
from tests.support.simulation import create_pool

SEED = "a" * 64


@settings(deadline=None)
@given(st.integers(1, 60), st.integers(1, 9), st.integers(1, 9))
def test_committees_have_distinct_members_and_even_load(validator_count, load, size):
    parameters = Parameters(committee_size=size, quorum_size=1, seats_per_validator=load)
    draws = Draws(SEED, parameters, validator_count, 1000)
    assert {len(set(committee)) for committee in draws.committees} == {min(size, validator_count)}
    counts = Counter(member for committee in draws.committees for member in committee)
    assert np.ptp([counts[index] for index in range(validator_count)]) <= 1
    assert np.ptp(np.bincount(draws.committee_indexes)) <= 1
    assert sorted(draws.iterate_committee(0)) == list(range(validator_count))


def test_members_check_different_rows_except_for_some_secret_pairs():
    draws = Draws(SEED, Parameters(), 7, 40)
    counts = Counter(
        len({draws.derive_check_seed(index, member) for member in range(7)}) for index in range(40)
    )
    assert counts.keys() == {6, 7} and counts[7] > counts[6]


@pytest.mark.parametrize("validator_count", [20, 60, 100, 400])
def test_default_leaf_risk_is_below_the_target(validator_count):
    counts = (validator_count * 15 // 100, validator_count // 20)
    assert compute_leaf_risk(Parameters(), validator_count, *counts) <= 1e-5


def test_risks_match_the_frequency_in_real_draws():
    parameters, colluders, paused = Parameters(jury_size=9), set(range(12)), set(range(12, 26))
    leaves, votes = [], []
    for index in range(1000):
        draws = Draws(hash_tagged("risk", index), parameters, 40, 1)
        orders = map(draws.iterate_committee, range(len(draws.committees)))
        leaves += [is_captured(parameters, order, colluders, paused) for order in orders]
        voters = itertools.islice(draws.iterate_dispute_voters(0), 9)
        votes.append(len(colluders.intersection(voters)) > 4)
    for samples, risk in (
        (leaves, compute_leaf_risk(parameters, 40, 12, 14)),
        (votes, compute_vote_risk(parameters, 40, 12)),
    ):
        assert np.mean(samples) == pytest.approx(risk, abs=3 * math.sqrt(risk / len(samples)))


def test_a_score_is_wrong_only_in_a_leaf_that_the_risk_counts():
    """Colluders answer at once, and a hostile scheduler draws backups for them."""
    outcomes = Counter()
    for seed in range(40):
        pool = create_pool(12, seed, committee_size=2, quorum_size=2, seats_per_validator=1)
        shares = {"colluding_share": 0.25, "paused_share": 0.17}
        start_hostile_round(pool, "starve_honest", worker_count=6, seed=seed, **shares)
        run_until(pool, lambda pool=pool: pool.machine.get_status().reveal_count == 6)
        for leaf in pool.machine.committees.attempt.waves.leaves:
            leaf.extend_draws(random.Random(seed).randrange(6))
        keys, draws = pool.validator_keys, predict_draws(pool, 6)
        colluders = set(map(keys.index, pool.coalition.validator_keys))
        paused, parameters = set(map(keys.index, pool.offline)), pool.machine.parameters
        orders = map(draws.iterate_committee, range(6))
        can_lie = any(is_captured(parameters, order, colluders, paused) for order in orders)
        outcomes[can_lie, count_wrong_scores(pool.run_until_final()) > 0] += 1
    assert outcomes[True, True] and outcomes[False, False] and not outcomes[False, True]


def test_nothing_public_names_a_member_before_the_round_is_final():
    pool = create_pool(20)
    start_hostile_round(pool, "lie_always", worker_count=40, colluding_share=0.15, paused_share=0)
    machine = pool.machine
    run_until(pool, lambda: machine.committees.is_scored)
    view = machine.get_tree_view()
    public = (machine.get_opening(), machine.get_challenge(), machine.get_status(), view)
    feeds = [machine.get_feed(1, key, 0) for key in pool.validator_keys]
    assert derive_seed(pool.secret, "round", 1).encode() not in msgspec.json.encode([public, feeds])
    text = msgspec.json.encode([public[1:], feeds]).decode()
    assert not any(key in text for key in pool.validator_keys)
    assert view.juries and not any(dispute.parties for dispute in view.juries)


@pytest.mark.parametrize(
    ("validator_count", "seat_count", "expected_count"),
    [(175, 8, 200), (200, 8, 200), (400, 8, 228), (400, 2, 114), (4000, 8, 2285)],
)
def test_large_pool_has_fewer_seats_per_validator(validator_count, seat_count, expected_count):
    parameters = Parameters(seats_per_validator=seat_count)
    assert len(Draws(SEED, parameters, validator_count, 10).committees) == expected_count
