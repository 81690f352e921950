import pytest

from devtools.simulation import world
from hearthline.operations.plan import Deployment, compute_plan
from hearthline.protocol.errors import HearthlineError
from tests.support.operations import invoke_command, invoke_json
from tests.support.simulation import create_pool


def plan_simulated_pool(pool, worker_count):
    deployment = Deployment(
        worker_count=worker_count,
        validator_count=len(pool.validator_keys),
        update_size=2 * world.SPEC.value_count,
        hostile_share=0,
        sequence_length=world.SPEC.sequence_length,
        batch_sequence_count=world.SPEC.batch_sequence_count,
        parameters=pool.machine.parameters,
    )
    return compute_plan(deployment)


def test_default_deployment_meets_the_limits_of_risk_and_vesting():
    plan = invoke_json("plan")
    assert 0 < plan["wrong_score_probability_per_task"] <= 1e-5
    assert plan["newcomer_vesting_rounds"] <= 30
    assert 2 * plan["evaluations_per_validator"] <= 0.8 * 540  # seconds
    assert invoke_json("plan", "--set=shard_sequence_count=64")["newcomer_vesting_rounds"] <= 13
    assert "Storage nodes needed" in invoke_command("plan").stdout


@pytest.mark.parametrize(
    ("option", "message"), [("--hostile=0.6", "less than 0.5"), ("--validators=12", "admit")]
)
def test_impossible_deployment_is_refused(option, message):
    with pytest.raises(HearthlineError, match=message):
        invoke_command("plan", option)


def test_required_storage_nodes_are_the_fewest_whose_links_carry_the_peak():
    command = ("plan", "--workers=1000", "--validators=20", "--storage-mbit=1000")
    plan = invoke_json(*command)
    smaller = invoke_json(*command, "--storage-nodes", plan["required_storage_node_count"] - 1)
    name = "peak_bytes_per_s_per_storage_node"
    assert plan[name] <= 125_000_000 < smaller[name]


def test_faster_links_do_not_replace_storage_nodes_that_must_receive_the_burst():
    command = ("plan", "--workers=20000", "--validators=400", "--update-mb=2.2")
    assert invoke_json(*command, "--storage-mbit=100000")["required_storage_node_count"] >= 110


def test_plan_matches_a_simulated_round():
    pool = create_pool(20)
    for _ in range(2):  # the second round has audits
        pool.start_round(world.build_keys("worker", 400))
        body = pool.run_until_final().body
    plan = plan_simulated_pool(pool, 400)
    assert plan.capacity == body.opening.capacity
    rules = body.challenge.rules
    assert plan.tokens_per_update == rules.tokens_per_update + rules.row_tokens_per_update
    counted = max(map(pool.get_evaluation_count, pool.validator_keys))
    assert plan.evaluations_per_validator == pytest.approx(counted, rel=0.1)


def test_vesting_waits_match_a_simulated_pool():
    pool, workers = create_pool(12), world.build_keys("worker", 73)
    plan, vested_keys = plan_simulated_pool(pool, len(workers)), set()

    def count_rounds_until_vested(keys):
        round_count = -1  # the round of the first award does not count
        while not vested_keys.issuperset(keys):
            pool.start_round(keys)
            vested_keys.update(item.key for item in pool.run_until_final().body.transfers)
            round_count += 1
        return round_count

    launch_wait = count_rounds_until_vested(workers[:-1])
    assert plan.launch_vesting_rounds <= launch_wait <= 1.5 * plan.launch_vesting_rounds
    assert count_rounds_until_vested(workers) == pytest.approx(plan.newcomer_vesting_rounds, abs=1)
