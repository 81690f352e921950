"""Faults that follow each other so closely that they interrupt rejoins and recoveries."""

import os
import random
import time
from contextlib import suppress

import psutil
import pytest

from tests.support.log_cluster import LogCluster

SEED_COUNT = int(os.environ.get("HEARTHLINE_LOG_FAULT_SEEDS", "2"))
STEP_COUNT = 25


def kill_etcd(cluster, name):
    if cluster.is_running(name):
        for child in psutil.Process(cluster.get_pid(name)).children():
            with suppress(psutil.NoSuchProcess):
                child.kill()


def restart_or_resume_member(cluster, name):
    (cluster.resume_node if cluster.is_running(name) else cluster.restart_node)(name)


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_log_loses_nothing_and_recovers(tmp_path, seed):
    rng = random.Random(seed)
    faults = (LogCluster.kill_node, LogCluster.restart_node, LogCluster.pause_node, kill_etcd)
    with LogCluster(tmp_path, (3, 5)[seed % 2]) as cluster:
        names = cluster.member_names
        cluster.start_members(names)
        cluster.wait_for_appends(names)
        unreliable_names = rng.sample(names, len(names) // 2)
        for name in unreliable_names:
            cluster.copy_disk(name)
        for _ in range(STEP_COUNT):
            time.sleep(rng.uniform(0, 2))
            cluster.check_exit_codes()
            if unreliable_names and rng.random() < 0.15:
                cluster.kill_node(name := unreliable_names.pop())
                rng.choice((cluster.erase_disk, cluster.restore_disk))(name)
            elif rng.random() < 0.5:
                for name in rng.sample(names, rng.choice((1, 1, 2, len(names)))):
                    rng.choice(faults)(cluster, name)
            else:
                for name in names:
                    restart_or_resume_member(cluster, name)
        for name in names:
            restart_or_resume_member(cluster, name)
        cluster.wait_for_appends(names, timeout_s=300)
    cluster.check_history()
    for name in names:
        cluster.erase_disk(name)
