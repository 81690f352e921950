"""Compare the loads that `hearthline plan` predicts with those in a report of `hearthline bench`.

Measured values are medians over the rounds. Exits with 1 if a prediction is over 30% away.
"""

import argparse
import json
import sys
from pathlib import Path
from statistics import median

import msgspec
import numpy as np

from hearthline.bench.scenario import Scenario
from hearthline.model.presets import get_default_options
from hearthline.operations import plan_rates as rates
from hearthline.operations.plan import compute_plan
from hearthline.operations.plan_loads import Deployment, estimate_storage_memory
from hearthline.pool.config_editing import override_parameters

MAX_ERROR = 0.3
PEAK_WINDOW_S = 5


def build_deployment(report, scenario, arguments):
    options = get_default_options(scenario.model, 0)
    link_rate = 125_000 * (scenario.link_mbit_s or arguments.link_mbit)
    assignments = [
        f"shard_sequence_count={scenario.init.get('shard_sequence_count', 64)}",
        f"validator_bytes_per_s={link_rate}",
        f"storage_bytes_per_s={link_rate}",
        f"evaluation_time_ms={arguments.evaluation_ms}",
    ]
    return Deployment(
        worker_count=scenario.workers,
        validator_count=scenario.validators,
        update_size=round(arguments.update_mb * 1e6),
        storage_count=scenario.storage_nodes or len(list_usages(report, "storage")),
        storage_core_count=1,
        validator_core_count=scenario.placement.threads_per_validator,
        model_parameter_count=0,
        hostile_share=scenario.colluding,
        unresponsive_share=scenario.paused,
        sequence_length=options.sequence_length,
        batch_sequence_count=options.batch_sequence_count,
        parameters=override_parameters(scenario.build_parameters(), assignments),
    )


def list_usages(report, role):
    return [machine["roles"][role] for machine in report["machines"] if role in machine["roles"]]


def get_peak_memory(report, *roles):
    return sum(max(item["peak_rss_bytes"] for item in list_usages(report, role)) for role in roles)


def compute_peak(report, get_value):
    """Return the mean of `get_value(sample)` in the burst's busiest PEAK_WINDOW_S."""
    peaks = []
    for summary in report["rounds"]:
        values = [get_value(item) for item in summary["load"] if item["deadline_offset_s"] <= 0]
        peaks.append(np.convolve(values, np.ones(PEAK_WINDOW_S)).max() / PEAK_WINDOW_S)
    return median(peaks)


def compute_peak_cores(report, *roles):
    return compute_peak(
        report, lambda item: sum(item["cores_by_role"].get(role, 0) for role in roles)
    )


def predict_mean_link_rate(report, deployment, plan):
    """Return the mean peak rate of the machines in their busier direction, given their roles."""
    worker_rate = deployment.worker_count * deployment.update_size * deployment.peak_share_per_s
    read_rate = min(
        plan.peak_bytes_per_s_per_validator, deployment.parameters.validator_bytes_per_s
    )
    storage_rates = (
        plan.peak_bytes_per_s_per_storage_node,
        plan.peak_disk_bytes_per_s_per_storage_node,
    )
    storage_scale = plan.roles["storage"].machine_count / rates.BUSIEST_NODE_FACTOR
    totals = {  # sent and received
        "generator": np.array([worker_rate, 0]),
        "storage": np.array(storage_rates) * storage_scale,
        "validator": np.array([0, deployment.validator_count * read_rate]),
    }
    machine_rates = np.zeros((len(report["machines"]), 2))
    for role, total in totals.items():
        has_role = np.array([role in machine["roles"] for machine in report["machines"]])
        machine_rates[has_role] += total / has_role.sum()
    return machine_rates.max(axis=1).mean()


def compare_loads(report, arguments):
    """Yield the name, the predicted value and the measured value of each load."""
    scenario = msgspec.convert(report["scenario"], Scenario)
    deployment = build_deployment(report, scenario, arguments)
    plan = compute_plan(deployment)

    def get_median(field):
        return median(summary[field] for summary in report["rounds"])

    yield "deadline to model, s", plan.finalization_s, get_median("deadline_to_final_s")
    measured = compute_peak(report, lambda item: item["mean_link_bytes_per_s"])
    yield "link bytes/s, mean", predict_mean_link_rate(report, deployment, plan), measured

    role, count = plan.roles["validator"], scenario.validators - scenario.colluder_count
    measured = get_median("max_evaluations_per_validator")
    yield "validator evaluations", plan.evaluations_per_validator, measured
    yield "validator bytes read", plan.bytes_per_validator, get_median("max_bytes_per_validator")
    yield "validator cores", role.peak_core_count, compute_peak_cores(report, "validator") / count
    yield "validator memory", role.memory_bytes, get_peak_memory(report, "validator")

    role = plan.roles["storage"]
    measured = compute_peak_cores(report, "storage") / role.machine_count
    yield "storage cores, mean", role.peak_core_count / rates.BUSIEST_NODE_FACTOR, measured
    cpu_s = [usage["cpu_s"] for usage in list_usages(report, "storage")]
    yield "storage, busiest / mean", rates.BUSIEST_NODE_FACTOR, max(cpu_s) / np.mean(cpu_s)
    memory = estimate_storage_memory(deployment, role.machine_count) / role.machine_count
    yield "storage process memory", memory, get_peak_memory(report, "storage")

    role, names = plan.roles["coordinator"], ("coordinator", "etcd")[: scenario.coordinators]
    measured = compute_peak_cores(report, *names) / scenario.coordinators
    yield "coordinator cores", role.peak_core_count, measured
    yield "coordinator memory", role.memory_bytes, get_peak_memory(report, *names)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("report", type=Path)
    parser.add_argument("--update-mb", type=float, default=2.2, help="40 for real-size.toml")
    parser.add_argument("--link-mbit", type=int, default=2500, help="if the scenario has no limit")
    parser.add_argument("--evaluation-ms", type=int, default=1000, help="of a mean validator")
    arguments = parser.parse_args()
    report, errors = json.loads(arguments.report.read_bytes()), []
    print(f"{'load':<28}{'plan':>10}{'run':>10}{'error':>8}")
    for name, predicted, measured in compare_loads(report, arguments):
        errors.append(predicted / measured - 1)
        print(f"{name:<28}{predicted:>10.3g}{measured:>10.3g}{errors[-1]:>+8.0%}")
    sys.exit(int(max(map(abs, errors)) > MAX_ERROR))


if __name__ == "__main__":
    main()
