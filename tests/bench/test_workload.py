from collections import Counter
from pathlib import Path

import pytest

from hearthline.bench import workload
from hearthline.bench.plan import RunPlan, assign_machines
from hearthline.bench.scenario import read_scenario
from hearthline.bench.tampering import DEFAULT_TAMPERING_MIX
from hearthline.bench.workers.behavior import DEFAULT_ATTACKER_MIX, assign_behaviors

SCENARIO_DIRECTORY = Path(__file__).parents[2] / "benchmarks" / "scenarios"


@pytest.mark.parametrize("name", ["storm", "real-size", "many-workers"])
def test_no_generator_of_a_storm_fits_two_payloads_and_the_mix_is_kept(name):
    scenario = read_scenario(SCENARIO_DIRECTORY / f"{name}.toml", {})
    machines = assign_machines(scenario, list(map(str, range(105))))
    plan = RunPlan(run_id="", scenario=scenario, machines=machines)
    behaviors = workload.list_behaviors(scenario)
    fitting_counts = [
        len({behaviors[i] for i in plan.get_worker_indexes(index)} & workload.FITTING_BEHAVIORS)
        for machine in machines
        for index in machine.generators
    ]
    assert max(fitting_counts) == 1
    mix = {**DEFAULT_ATTACKER_MIX, **DEFAULT_TAMPERING_MIX}
    expected = Counter(assign_behaviors(mix, scenario.attacker_count))
    assert Counter(behaviors[plan.honest_worker_count :]) == expected


def test_commit_window_covers_every_payload_of_a_generator():
    update_count = workload.estimate_update_count(["fitted-backdoor", "rare-token-poison"])
    expected = 2 + 2 * workload.FITTING_UPDATE_COUNT
    assert update_count * workload.TRAINING_TIME_FACTOR == pytest.approx(expected)
