import pytest

from devtools.pay_study import HONEST_WORK, PayStudy
from devtools.simulation import world
from devtools.simulation.pool import SimulatedPool
from hearthline.operations.pay_defaults import fit_replay_count, fit_validator_percent
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.scoring.measurements import GRADIENT_PASS_COST
from hearthline.protocol.training.procedure import TrainingConfig
from tests.support.simulation import fit_parameters


@pytest.mark.parametrize(("sequence_count", "expected_count"), [(64, 8), (3136, 2), (10**5, 1)])
def test_long_shards_get_fewer_replays(sequence_count, expected_count):
    parameters = Parameters(training=TrainingConfig(shard_sequence_count=sequence_count))
    assert fit_replay_count(parameters, 64, 1000).replays_per_validator == expected_count


def test_validators_get_their_share_of_the_work_in_a_small_pool():
    parameters = fit_parameters(3, full_reward_worker_count=12)
    pool = SimulatedPool(3, fit_validator_percent(world.SPEC, parameters, 3, 12))
    works = dict.fromkeys(world.build_keys("worker", 4), HONEST_WORK)
    header = PayStudy(pool).run_round(works).header
    validator_work = sum(map(pool.get_evaluation_count, pool.validator_keys))
    worker_work = len(works) * 2 * GRADIENT_PASS_COST
    pay_share = header.validator_reward / (header.validator_reward + header.worker_reward)
    assert pay_share == pytest.approx(validator_work / (validator_work + worker_work), abs=0.05)
