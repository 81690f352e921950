"""Print when the machines of a `bench` run ended each phase, and what they did until then.

Times are seconds after the reveal deadline. A machine ends a phase with its last task of that kind.
"""

import argparse
from collections import Counter, defaultdict
from pathlib import Path

import numpy as np

from benchmarks.task_timings import read_groups
from hearthline.bench.events import MachineSample, RevealAttempt, RoundFetch
from hearthline.bench.history import read_history

LAST_MACHINE_COUNT = 3


def map_nodes_to_machines(plan, round_number):
    machines = {}
    for machine_index, share in enumerate(plan.machines):
        names = [f"storage-{index}" for index in share.storage_nodes]
        names += [plan.get_validator_name(index, round_number) for index in share.validators]
        machines |= dict.fromkeys(names, machine_index)
    return machines


def collect_phases(history, timing_groups, round_number):
    """Return the start and end of each task, by phase and machine."""
    phases = defaultdict(lambda: defaultdict(list))
    deadline_ms = history.final_rounds[round_number].published_deadline_ms
    worker_machines = {}
    for fetch in history.select_events(RoundFetch, round_number):
        worker_machines[fetch.worker_index] = fetch.machine_index
        for name, end_ms in (("mean", fetch.mean_ms), ("model", fetch.model_ms)):
            if end_ms is not None:
                phases[f"workers hold the {name}"][fetch.machine_index].append((0, end_ms / 1000))
    for reveal in history.select_events(RevealAttempt, round_number):
        if reveal.is_valid and not reveal.is_late and reveal.worker_index in worker_machines:
            start_s = (reveal.scheduled_pool_ms - deadline_ms) / 1000
            times_s = (start_s, start_s + reveal.latency_ms / 1000)
            phases["reveals are answered"][worker_machines[reveal.worker_index]].append(times_s)
    node_machines = map_nodes_to_machines(history.plan, round_number)
    for (number, name), timings in timing_groups.items():
        for times_s, details in timings:
            is_cancelled = "cancelled" in times_s  # nobody waited for it
            if number == round_number and details["role"] in node_machines and not is_cancelled:
                interval_s = (min(times_s.values()), max(times_s.values()))
                phases[name][node_machines[details["role"]]].append(interval_s)
    return phases


def summarize_samples(samples, start_s, end_s):
    """Return the mean load of the `samples` that were taken after `start_s`, up to `end_s`."""
    selected = [sample for sample in samples if start_s < sample.deadline_offset_s <= end_s]
    if not (duration_ms := sum(sample.duration_ms for sample in selected)):
        return "no samples"
    cpu_percent = sum(sample.cpu_percent * sample.duration_ms for sample in selected) / duration_ms
    role_ms = sum((Counter(sample.role_cpu_ms) for sample in selected), Counter())
    roles = ", ".join(f"{role} {ms / duration_ms:.2f}" for role, ms in role_ms.most_common(6))
    sent_mb_s = sum(sample.sent_kib for sample in selected) * 1.024 / duration_ms
    disk_share = sum(sample.disk_busy_ms for sample in selected) / duration_ms
    steal_percent = np.mean([sample.steal_percent for sample in selected])
    return (
        f"CPU {cpu_percent:.0f}% (steal {steal_percent:.0f}%; cores: {roles}), "
        f"sent {sent_mb_s:.0f} MB/s, disk {disk_share:.0%}, "
        f"least free memory {min(sample.available_mib for sample in selected)} MiB"
    )


def print_phases(phases, samples):
    ends_s = {
        name: {machine: max(end_s for _, end_s in tasks) for machine, tasks in machines.items()}
        for name, machines in phases.items()
    }
    for name in sorted(phases, key=lambda name: np.median(list(ends_s[name].values()))):
        machines, machine_ends_s = phases[name], ends_s[name]
        durations_s = [end_s - start_s for tasks in machines.values() for start_s, end_s in tasks]
        half_s, most_s, last_s = np.percentile(list(machine_ends_s.values()), (50, 90, 100))
        typical_s, slow_s = np.percentile(durations_s, (50, 99))
        print(
            f"{name}: {len(machines)} machines; 50% at {half_s:.1f}, 90% at {most_s:.1f}, the last "
            f"at {last_s:.1f}; {len(durations_s)} tasks, p50 {typical_s:.2f}, p99 {slow_s:.2f}"
        )
        for machine in sorted(machines, key=machine_ends_s.get)[: -LAST_MACHINE_COUNT - 1 : -1]:
            end_s, task_count = machine_ends_s[machine], len(machines[machine])
            own_samples = [sample for sample in samples if sample.machine_index == machine]
            load = summarize_samples(own_samples, half_s - 1, end_s + 1)
            print(f"    machine {machine} at {end_s:.1f}, {task_count} tasks; {load}")


def print_load(history, samples, round_number):
    """Print the load of the machines with validators, between the round's logged stages."""
    machines = history.plan.machines
    samples = [sample for sample in samples if machines[sample.machine_index].validators]
    final = history.final_rounds[round_number]
    deadline_ms = final.timeline_ms["reveal_deadline"] - final.header.extension_ms
    stages = {name: round((ms - deadline_ms) / 1000) for name, ms in final.timeline_ms.items()}
    stages["a client holds the model"] = round(final.elapsed_ms / 1000)
    start_s = min(stages.values())
    for name, end_s in sorted(stages.items(), key=lambda stage: stage[1]):
        if end_s > start_s:
            print(f"{start_s} to {end_s} ({name}): {summarize_samples(samples, start_s, end_s)}")
            start_s = end_s


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directories", type=Path, nargs="+")
    options = parser.parse_args()
    history = read_history(options.directories)
    timing_groups = read_groups(options.directories, start_s=-30)
    for round_number in history.final_rounds:
        print(f"round {round_number}")
        samples = history.select_events(MachineSample, round_number)
        print_phases(collect_phases(history, timing_groups, round_number), samples)
        print_load(history, samples, round_number)


if __name__ == "__main__":
    main()
