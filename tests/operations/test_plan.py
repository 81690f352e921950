import numpy as np
import pytest

from devtools.simulation import world
from devtools.simulation.attack_model import CertificationModel
from devtools.simulation.vetted_attacks import Attack
from hearthline.operations.plan import compute_plan
from hearthline.operations.plan_loads import Deployment, compute_backlog_s
from hearthline.operations.risk import compute_false_weight_bound
from hearthline.pool.directory import PoolDirectory
from hearthline.protocol.errors import HearthlineError
from hearthline.protocol.parameters import Parameters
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


@pytest.mark.parametrize(("update_mb", "coordinator_count"), [(2.2, 3), (40, 5)])
def test_default_deployment_meets_the_limits_of_risk_and_vesting(update_mb, coordinator_count):
    plan = invoke_json("plan", "--update-mb", update_mb)
    assert plan["has_previews"]
    assert plan["roles"]["coordinator"]["machine_count"] == coordinator_count
    assert 0 < plan["wrong_score_probability_per_task"] <= 1e-5
    assert plan["newcomer_vesting_rounds"] <= 30
    assert 2 * plan["evaluations_per_validator"] <= plan["busy_s_per_validator"] <= 0.8 * 540
    assert invoke_json("plan", "--set=shard_sequence_count=64")["newcomer_vesting_rounds"] <= 13
    assert "Storage nodes needed" in invoke_command("plan").stdout


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ("--hostile=0.6", "less than 0.5"),
        ("--set=max_workers=100", "max_workers admits 100 workers"),
        (
            "--validators=12 --workers=500 --set=shard_sequence_count=500",
            "rounds with many workers can fall back",
        ),
        ("--storage-nodes=50 --storage-mbit=1000", r"need --storage-mbit \d+, not 1000"),
        ("--storage-disk-tb=30", "fill --storage-disk-tb 30 after .* days; set retention_rounds"),
        ("--storage-mbit=500", "coordinators serve .* storage processes, not"),
        ("--validator-mbit=500", "a validator's link"),
        ("--validator-cores=1 --update-mb=200", "a validator's processor"),
        ("--set=replays_per_validator=10 --set=shard_sequence_count=500", "s of work in a round"),
        ("--workers=4 --storage-mbit=1", "cannot receive one update"),
    ],
)
def test_impossible_deployment_is_refused(options, message):
    with pytest.raises(HearthlineError, match=message):
        invoke_command("plan", *options.split())


@pytest.mark.parametrize(
    ("name", "value"),
    [
        ("--storage-mbit", 1500),
        ("--storage-cores", 2),
        ("--storage-disk-mb-s", 200),
        ("--storage-disk-tb", 1),
    ],
)
def test_required_storage_nodes_are_the_fewest_that_carry_the_load(name, value):
    command = ("plan", name, value, "--set=retention_rounds=100", "--committee-size=7")
    count = invoke_json(*command)["required_storage_node_count"]
    assert invoke_json(*command, "--storage-nodes", count)["exceeded_limits"] == []
    with pytest.raises(HearthlineError, match=f"need {name} .* --storage-nodes {count}$"):
        invoke_command(*command, "--storage-nodes", count - 1)


@pytest.mark.parametrize("validator_count", [100, 400])
def test_colluders_decide_a_leaf_in_at_most_one_round_of_5000(validator_count):
    plan = invoke_json("plan", "--validators", validator_count, "--workers", 50 * validator_count)
    assert plan["wrong_score_probability_per_round"] <= 1 / 5000


def test_retention_replaces_daily_growth_by_a_fixed_disk_size():
    forever, limited = invoke_json("plan"), invoke_json("plan", "--set=retention_rounds=10")
    round_size = 3 * 20_000 * 40_000_000
    assert forever["retained_bytes"] is None
    assert forever["stored_bytes_per_day"] == pytest.approx(
        round_size * 86_400 / forever["round_s"]
    )
    assert limited["retained_bytes"] == 10 * round_size
    storage = limited["roles"]["storage"]
    assert storage["disk_bytes"] * storage["machine_count"] >= 10 * round_size
    assert storage["disk_bytes_per_day"] == 0 < forever["roles"]["storage"]["disk_bytes_per_day"]


@pytest.mark.parametrize("work_s", [10, 45, 110, 1000])
def test_backlog_matches_a_queue_under_the_burst(work_s):
    backlog_s = 0
    for share in [*[0.3 / 90] * 90, *(0.7 * (np.arange(30) + 0.5) / 450)]:
        backlog_s = max(0, backlog_s + share * work_s - 1)
    assert compute_backlog_s(work_s, Parameters()) == pytest.approx(backlog_s, rel=0.02)


def test_honest_validators_download_the_updates_that_others_do_not_sum():
    command = ("plan", "--workers=1000", "--validators=20", "--silent=0", "--hostile")
    sizes = [invoke_json(*command, share)["bytes_per_validator"] for share in (0, 0.2)]
    assert sizes[1] - sizes[0] == 1000 * 40_000_000 // 16 - 1000 * 40_000_000 // 20


def test_plan_matches_a_simulated_round():
    pool = create_pool(20, full_reward_worker_count=26)  # as `init` sets it
    pool.vet_workers(world.build_keys("worker", 100))  # enough for the whole sample
    for _ in range(2):  # the second round has audits
        pool.start_round(world.build_keys("worker", 400))
        body = pool.run_until_final().body
    plan = plan_simulated_pool(pool, 400)
    assert plan.capacity == body.opening.capacity
    assert plan.newcomer_capacity == body.opening.newcomer_capacity
    rules = body.challenge.rules
    assert plan.tokens_per_update == rules.tokens_per_update + rules.row_tokens_per_update
    assert plan.reward_per_worker == pytest.approx(
        np.mean([update.reward for update in body.updates]), rel=0.1
    )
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


def test_plan_states_the_bound_on_false_weight_and_its_cost():
    plan = invoke_json("plan", "--workers=100000", "--update-mb=2", "--batch-sequence-count=16")
    certification = plan["certification"]
    assert certification["max_false_weight_share"] == pytest.approx(0.00225, abs=0.00005)
    assert (certification["sample_count"], certification["auditors_per_sample"]) == (98, 4)
    assert certification["replay_s_per_validator"] < 420 - 21
    assert plan["newcomer_capacity"] < 100_000 <= plan["capacity"]
    assert "up to 0.22% in the long run" in " ".join(invoke_command("plan").stdout.split())
    output = invoke_command("plan", "--set=training.mode=open").stdout
    assert "open training has no certification" in " ".join(output.split())


def test_false_weight_covers_the_simulated_attack_with_short_shards():
    attack = Attack(0.3, 0.007, "partial", 4)
    share, _ = CertificationModel(400, 20_000, 1.5, 0).estimate_false_weight(attack, 50_000)
    assert 0.8 < share / compute_false_weight_bound(Parameters()) <= 1


def test_plan_states_its_measured_error():
    assert "1.5 times as long" in " ".join(invoke_command("plan").stdout.split())


@pytest.mark.parametrize(("validator_count", "options"), [(3, []), (20, ["--set=max_workers=200"])])
def test_plan_states_the_pay_that_init_sets_and_prints(tmp_path, validator_count, options):
    options = [*options, "--validators", validator_count, "--set=shard_sequence_count=32"]
    options += ["--sequence-length=64", "--batch-sequence-count=16"]
    output = invoke_command("init", tmp_path / "pool", "--model=tiny", *options).stdout
    parameters = PoolDirectory(tmp_path / "pool").config.parameters
    plan = invoke_json("plan", "--workers=50", "--update-mb=0.07", "--evaluation-s=0.1", *options)
    percent, reward = parameters.validator_percent, parameters.round_reward
    assert plan["max_reward_per_validator"] == reward * percent // 100 // validator_count
    assert plan["reward_per_worker"] == reward * (100 - percent) // 100 // 50
    assert f"Validators' share {percent}%" in " ".join(output.split())


def test_worker_cores_follow_the_model_the_shard_and_the_window():
    def count_cores(billions=1.3, shard_size=256, window_ms=420_000):
        options = [f"--set=shard_sequence_count={shard_size}", f"--model-billions={billions}"]
        plan = invoke_json("plan", *options, f"--set=commit_window_ms={window_ms}")
        return plan["roles"]["worker"]["peak_core_count"]

    # Training costs 4 FLOP per token and weight, and the fastest measured core did 215 GFLOP/s.
    assert count_cores() > 4 * 256 * 128 * 1.3e9 / 215e9 / 420 > 1
    assert count_cores(billions=2.6) == pytest.approx(2 * count_cores())
    assert count_cores(shard_size=128) == pytest.approx(count_cores() / 2)
    assert count_cores(window_ms=840_000) == pytest.approx(count_cores() / 2)
    assert count_cores(billions=0.001) == 1


def test_plan_warns_of_two_sites_and_of_half_of_the_validators_in_one():
    assert invoke_json("plan")["warnings"] == []
    first, second = invoke_json("plan", "--sites=2")["warnings"]
    assert "coordinators" in first and "200 of 400 validators" in second
    (warning,) = invoke_json("plan", "--site-validators=100", "--site-validators=200")["warnings"]
    assert warning.startswith("Losing site '2' would stop the pool: it has 200 of 400 validators")


def test_time_after_the_deadline_includes_the_backlog_of_storage_and_the_step_vote():
    def get_finalization_s(storage_count=None, validator_count=400, evaluation_time_ms=1000):
        deployment = Deployment(
            worker_count=4000,
            validator_count=validator_count,
            update_size=2_200_000,
            storage_count=storage_count,
            storage_core_count=1,
            parameters=Parameters(evaluation_time_ms=evaluation_time_ms),
        )
        return compute_plan(deployment).finalization_s

    assert get_finalization_s(10) > get_finalization_s(100) + 10
    slow_s, fast_s = (get_finalization_s(100, 40, time_ms) for time_ms in (2000, 1000))
    assert slow_s > fast_s + 2  # each of so few validators measures both steps
