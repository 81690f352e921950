"""Whole pools under load and faults. The history checker and the convergence check judge them."""

import shutil

from msgspec.structs import replace

from devtools.faults.scenarios import (
    Step,
    build_fault_scenario,
    build_rollback_fault_group,
    check_round_progress,
    schedule_fault_group,
)
from hearthline.bench.events import FaultInjected
from hearthline.bench.history import read_history
from hearthline.bench.runner import run_benchmark
from tests.support.markers import requires_virtual_hosts

PEAK = ("reveal_deadline", -0.3)


def check_fault_groups(directory, coordinator_count, *fault_groups):
    faults = [fault for fault_group in fault_groups for fault in schedule_fault_group(*fault_group)]
    # The commit window follows the measured training time, so slow machines commit too.
    scenario = replace(build_fault_scenario(faults, coordinator_count), commit_window_s=None)
    report = run_benchmark(scenario, work_directory=directory)
    assert report["violations"] == []
    history = read_history([directory / "output"])
    assert len(history.select_events(FaultInjected)) == len(faults)
    assert check_round_progress(history) == []
    shutil.rmtree(directory)


def test_crashes_pauses_and_lost_disks(tmp_path):
    check_fault_groups(
        tmp_path,
        3,
        ([Step("pause", "leader", 3), Step("kill", "reference-0", 0)], 1, "commit_deadline"),
        ([Step("kill", f"validator-{index}", 2) for index in range(4)], 1, *PEAK),
        ([Step("corrupt_blobs", "storage-0", 0)], 1, "sealed"),
        ([Step("empty_disk", "leader", 1), Step("empty_disk", "storage-0", 1)], 2, *PEAK),
        ([Step("kill", "leader", 1), Step("kill", "leader+1", 2)], 3, "opened", 0.5),
        ([Step("destroy", "storage-0", 0)], 3, *PEAK),
    )


@requires_virtual_hosts
def test_partitions_and_a_rolled_back_disk(tmp_path):
    check_fault_groups(
        tmp_path,
        3,
        ([Step("partition", "leader", 3), Step("isolate", "storage-0", 4)], 1, *PEAK),
        (build_rollback_fault_group("old_disk", 3), 2, "opened"),
        ([Step("partition_inbound", "leader", 3)], 2, "sealed"),
        ([Step("clock_step", "leader", 5), Step("clock_step", "storage-1", 5)], 2, *PEAK),
    )


@requires_virtual_hosts
def test_power_loss_and_failing_disks(tmp_path):
    servers = [f"coordinator-{index}" for index in range(5)]
    servers += [f"storage-{index}" for index in range(4)]
    check_fault_groups(
        tmp_path,
        5,
        ([Step("power_loss", name, 0.5) for name in servers], 1, *PEAK),
        ([Step("slow_disk", "leader", 4), Step("full_disk", "leader+1", 8)], 2, "opened"),
        ([Step("slow_disk", "storage-0", 4), Step("full_disk", "storage-1", 4)], 2, *PEAK),
    )


@requires_virtual_hosts
def test_partial_cuts_hung_disks_and_replacements(tmp_path):
    check_fault_groups(
        tmp_path,
        3,
        ([Step("hung_disk", "leader", 7), Step("partial_partition", "storage-0", 4)], 1, *PEAK),
        ([Step("failing_disk", "leader", 3), Step("failing_disk", "storage-1", 3)], 2, "opened"),
        ([Step("isolate_inbound", "leader", 3), Step("hung_disk", "storage-2", 7)], 2, *PEAK),
        ([Step("replace_host", "leader", 1), Step("migrate_storage", "storage-3", 1)], 3, "opened"),
    )
