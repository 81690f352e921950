"""A round's committees follow its number of validators."""

import pytest
from msgspec.structs import replace

from devtools.simulation import world
from devtools.simulation.histories import list_problems
from hearthline.protocol.committees.draws import compute_committee_count
from hearthline.protocol.committees.sizes import compute_leaf_risk, fit_committee_size
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.rounds import round as round_module
from tests.support.committees import run_round
from tests.support.simulation import create_pool


def test_pool_that_grows_to_400_validators_keeps_its_risk_without_a_command():
    pool, records = create_pool(400), []
    state, stakes = pool.machine.pool, dict(pool.machine.pool.stakes)
    for count in (10, 400, 10):
        state.stakes = {key: stakes[key] for key in pool.validator_keys[:count]}
        records.append(run_round(pool, 3))
    small, large, shrunk = (record.body.opening.parameters for record in records)
    assert compute_leaf_risk(large, 400, 60, 20) * compute_committee_count(large, 400) <= 1 / 5000
    assert (large.committee_size, large.quorum_size) == (9, 5)
    assert small == shrunk == state.parameters
    assert list_problems(pool.genesis_json, records) == []


def test_verify_refuses_committees_that_are_too_small(monkeypatch):
    monkeypatch.setattr(round_module, "fit_committee_size", lambda parameters, count: parameters)
    pool = create_pool(150)
    pool.start_round(world.build_keys("worker", 1))
    assert "committee_size" in " ".join(list_problems(pool.genesis_json, [pool.run_until_final()]))


@pytest.mark.parametrize(("size", "quorum_size"), [(5, 3), (13, 7)])
def test_size_below_the_default_or_above_the_need_is_kept(size, quorum_size):
    parameters = replace(Parameters(), committee_size=size, quorum_size=quorum_size)
    assert fit_committee_size(parameters, 400) == parameters
