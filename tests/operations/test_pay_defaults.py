import pytest

from devtools.pay_study import HONEST_WORK, PayStudy
from devtools.simulation import world
from devtools.simulation.pool import SimulatedPool
from hearthline.operations.pay_defaults import fit_pay_defaults, fit_validator_percent
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.scoring.measurements import GRADIENT_PASS_COST
from tests.support.simulation import fit_parameters


@pytest.mark.parametrize(
    ("fixed_names", "percent_range"), [([], (10, 20)), (["max_workers"], (80, 95))]
)
def test_validator_percent_of_a_large_pool_assumes_50_workers_each(fixed_names, percent_range):
    parameters = Parameters(max_workers=500) if fixed_names else Parameters()
    percent = fit_pay_defaults(world.SPEC, parameters, 400, fixed_names).validator_percent
    assert percent_range[0] <= percent <= percent_range[1]


def test_validators_get_their_share_of_the_work_in_a_small_pool():
    parameters = fit_parameters(3, full_reward_worker_count=12)
    pool = SimulatedPool(3, fit_validator_percent(world.SPEC, parameters, 3, 12))
    works = dict.fromkeys(world.build_keys("worker", 4), HONEST_WORK)
    header = PayStudy(pool).run_round(works).header
    validator_work = sum(map(pool.get_evaluation_count, pool.validator_keys))
    worker_work = len(works) * 2 * GRADIENT_PASS_COST
    pay_share = header.validator_reward / (header.validator_reward + header.worker_reward)
    assert pay_share == pytest.approx(validator_work / (validator_work + worker_work), abs=0.05)
