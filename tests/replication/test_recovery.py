"""Recoveries in which a member or a disk is no longer part of the pool."""

import asyncio
import itertools
import os
import re
import tempfile
import time

import psutil
import pytest
from msgspec.structs import replace

from hearthline.coordinator.replication.certificates import write_credentials
from hearthline.coordinator.replication.etcd_process import EtcdLauncher
from hearthline.coordinator.replication.inspection import SERVED_MARKER, inspect_directory
from hearthline.coordinator.replication.log import MAX_RECORD_SIZE
from hearthline.local.processes import is_process_alive
from hearthline.pool.config import EtcdConfig, build_local_config
from tests.replication import test_log
from tests.replication.test_log import append_records
from tests.replication.test_supervisor import restart_with_config
from tests.support.liveness import wait_until
from tests.support.log_cluster import SECRET

config, logs = test_log.config, test_log.logs


def start_coordinators(cluster, coordinators, **changes):
    names = [coordinator.name for coordinator in coordinators]
    cluster.start_members(names, replace(cluster.config, coordinators=coordinators, **changes))
    return names


def replace_last_coordinator(cluster, **changes):
    coordinators = (*cluster.config.coordinators[:2], build_local_config(4).coordinators[3])
    return start_coordinators(cluster, coordinators, **changes)


def start_learner(cluster, name):
    arguments = {"config": cluster.config, "name": name, "directory": cluster.directory}
    cluster.start_node(name, "tests.support.log_cluster:run_unpromoted_node", arguments)


def wait_for_any_message(cluster, *texts):
    paths = list(map(cluster.get_log_path, cluster.names))
    wait_until(lambda: any(text in path.read_text() for path in paths for text in texts), 120)


def find_source(cluster):
    texts = {name: cluster.get_log_path(name).read_text() for name in cluster.member_names}
    return next(name for name in texts if "recovering the etcd cluster" in texts[name])


def list_etcd_processes(cluster, names):
    return [child for name in names for child in psutil.Process(cluster.get_pid(name)).children()]


def check_crash_stops_appends(cluster, names):
    members = list_etcd_processes(cluster, names)
    cluster.kill_members(names)
    wait_until(lambda: not any(map(is_process_alive, members)))
    crash_s = time.monotonic()
    time.sleep(3)
    assert not any(cluster.list_appends(name, crash_s) for name in cluster.member_names)


def test_replaced_member_that_still_runs_cannot_elect_its_stale_log(cluster):
    *remaining, replaced = cluster.member_names
    cluster.pause_node(replaced)
    cluster.wait_for_appends(remaining, count=200)  # the leader sends up to 512 entries ahead
    cluster.kill_members(remaining)
    cluster.resume_node(replaced)
    # With the shortest election timeout, the replaced member would win any election.
    names = replace_last_coordinator(cluster, etcd=EtcdConfig(heartbeat_ms=300, election_ms=6000))
    cluster.wait_for_appends(names)


def test_destroyed_member_is_replaced_while_another_one_is_a_learner(cluster):
    cluster.kill_node(name := cluster.member_names[1])
    start_learner(cluster, name)
    cluster.wait_for_message(name, "running as a learner")
    cluster.kill_members(cluster.member_names)
    cluster.wait_for_appends(replace_last_coordinator(cluster))


def test_replaced_machine_does_not_join_under_the_name_of_its_successor(cluster):
    *remaining, old = cluster.config.coordinators
    cluster.kill_members(cluster.member_names)
    old_directory = cluster.directory / "old"
    old_directory.mkdir()
    (cluster.directory / old.name).rename(old_directory / old.name)
    names = start_coordinators(cluster, (*remaining, build_local_config(3).coordinators[2]))
    cluster.wait_for_appends(names)
    arguments = {"config": cluster.config, "name": old.name, "directory": old_directory}
    cluster.get_log_path("old").touch()
    cluster.start_node("old", "tests.support.log_cluster:run_log_node", arguments)
    wait_until(lambda: "etcd" in cluster.get_log_path("old").read_text(), 120)
    cluster.wait_for_appends(names)
    assert "joining the etcd cluster" not in cluster.get_log_path("old").read_text()
    cluster.wait_for_message("old", f"does not list {old.name} at {old.etcd_peer_url}")


def test_source_recovers_at_a_new_address(cluster):
    cluster.kill_members(cluster.member_names)
    source, *erased = cluster.member_names
    for name in erased:
        cluster.erase_disk(name)
    (cluster.directory / source / "accept-data-loss").touch()
    cluster.wait_for_appends(start_coordinators(cluster, build_local_config(3).coordinators))


@pytest.mark.parametrize("cluster", [5], indirect=True)
def test_shrink_waits_if_only_unlisted_members_have_acknowledged_writes(cluster):
    *lagging, erased = cluster.member_names[:3]
    cluster.kill_members(lagging)
    cluster.wait_for_appends([erased])
    cluster.kill_members(cluster.member_names[2:])
    cluster.erase_disk(erased)
    for name in cluster.names:
        cluster.get_log_path(name).write_text("")
    names = start_coordinators(cluster, cluster.config.coordinators[:3])
    wait_for_any_message(cluster, "may exist only on unlisted:", "is serving")
    cluster.kill_members(names)
    cluster.start_members(cluster.member_names)
    cluster.wait_for_appends(cluster.member_names)


def test_recovery_acknowledges_and_deletes_nothing_while_the_source_is_the_only_voter(cluster):
    cluster.kill_members(cluster.member_names)
    directories, restart_s = list(cluster.directory.glob("*/etcd-*")), time.monotonic()
    for name in cluster.member_names:
        start_learner(cluster, name)
    wait_for_any_message(cluster, "running as a learner")
    assert all(directory.exists() for directory in directories)
    assert not any(cluster.list_appends(name, restart_s) for name in cluster.member_names)
    cluster.kill_members(cluster.member_names)
    cluster.erase_disk(find_source(cluster))
    cluster.start_members(cluster.member_names)
    cluster.wait_for_appends(cluster.member_names)


@pytest.mark.parametrize("is_marker_empty", [False, True], ids=["current", "0.3.0"])
def test_disk_of_an_earlier_cluster_neither_wins_nor_joins(cluster, is_marker_empty):
    *intact, old = names = cluster.member_names
    for _ in range(2):  # each recovery raises the term
        cluster.kill_members(names)
        cluster.start_members(names)
        cluster.wait_for_appends(names)
    cluster.kill_members(names)
    (cluster.directory / old).rename(cluster.directory / f"{old}.copy")
    for name in intact:
        cluster.erase_disk(name)
    for path in cluster.directory.glob("*.jsonl"):
        path.unlink()
    cluster.start_members(names)
    cluster.wait_for_appends(names)

    cluster.kill_members(names)
    cluster.restore_disk(old)
    if is_marker_empty:
        (cluster.directory / old / SERVED_MARKER).write_bytes(b"")
    restart_s = time.monotonic()
    cluster.start_members(names)
    cluster.wait_for_appends(intact)
    cluster.check_history()
    cluster.wait_for_message(old, "before the last restore")
    assert not cluster.list_appends(old, restart_s)


async def test_directory_is_inspected_with_a_long_tmpdir(cluster, tmp_path, monkeypatch):
    cluster.kill_members(cluster.member_names)
    (temporary_directory := tmp_path / ("t" * 110)).mkdir()
    monkeypatch.setattr(tempfile, "tempdir", str(temporary_directory))
    own, credentials = cluster.config.coordinators[0], write_credentials(SECRET, {"a"}, tmp_path)
    launcher = EtcdLauncher(cluster.config.etcd, own, credentials)
    async with asyncio.timeout(60):
        disks = [
            await inspect_directory(launcher, path) for path in tmp_path.glob(f"{own.name}/etcd-*")
        ]
    assert any(disks)


@pytest.mark.parametrize("cluster", [5], indirect=True)
def test_interrupted_rejoins_do_not_let_a_minority_acknowledge_writes(cluster):
    names = cluster.sort_leader_first()
    cluster.kill_members(names[3:])
    for name in names[3:]:
        start_learner(cluster, name)
        cluster.wait_for_message(name, "running as a learner")
        cluster.kill_node(name)
    cluster.wait_for_appends(names[:3])
    cluster.start_members([names[3]])  # it rejoins although the other one stays down
    cluster.wait_for_appends(names[:4])
    cluster.kill_node(names[3])
    cluster.get_log_path(names[3]).write_text("")
    start_learner(cluster, names[3])
    cluster.wait_for_message(names[3], "running as a learner")
    check_crash_stops_appends(cluster, names[2:4])
    cluster.kill_members(names[:2])
    for name in names[:2]:
        cluster.erase_disk(name)
    cluster.start_members(names)
    cluster.wait_for_appends(names)


def test_one_of_three_is_no_quorum_after_the_members_of_both_followers_crash(cluster):
    names = cluster.member_names
    members = list_etcd_processes(cluster, cluster.sort_leader_first()[1:])
    for member in members:
        member.kill()
    wait_until(lambda: not any(map(is_process_alive, members)))
    crash_s = time.monotonic()
    serving = wait_until(lambda: [name for name in names if cluster.list_appends(name, crash_s)])
    check_crash_stops_appends(cluster, [name for name in names if name != serving[0]])


def test_coordinator_whose_disk_fails_registers_no_learner(cluster):
    name, log_path = cluster.member_names[0], cluster.get_log_path(cluster.member_names[0])
    directory, (member,) = cluster.directory / name, list_etcd_processes(cluster, [name])
    cluster.pause_node(name)
    moved = directory.rename(cluster.directory / "moved")
    directory.touch()  # every write below this path now fails
    log_path.write_text("")
    member.kill()
    cluster.resume_node(name)
    cluster.wait_for_appends(cluster.member_names[1:], count=60)
    assert "as a learner" not in log_path.read_text()
    cluster.kill_node(name)
    directory.unlink()
    moved.rename(directory)
    cluster.restart_node(name)
    cluster.wait_for_appends([name])


def test_repeated_write_error_is_logged_once(cluster):
    name, log_path = cluster.member_names[0], cluster.get_log_path(cluster.member_names[0])
    directory, (member,) = cluster.directory / name, list_etcd_processes(cluster, [name])
    cluster.pause_node(name)
    directory.rename(cluster.directory / "moved")
    directory.mkdir()
    descriptor = os.open(directory, os.O_RDONLY)
    directory.rmdir()  # no file can be created in a deleted directory
    directory.symlink_to(f"/proc/{os.getpid()}/fd/{descriptor}")
    member.kill()
    cluster.resume_node(name)
    cluster.wait_for_message(name, ".partial")
    cluster.wait_for_appends(cluster.member_names[1:], count=60)
    cluster.kill_node(name)
    os.close(descriptor)
    directory.unlink()
    directory.mkdir()
    lines = [line for line in log_path.read_text().splitlines() if "member is stopped" in line]
    assert not any(all(".partial" in line for line in pair) for pair in itertools.pairwise(lines))


@pytest.mark.parametrize("config", [3], indirect=True)
async def test_recovery_keeps_the_last_append_after_a_snapshot_and_in_a_second_file(logs, tmp_path):
    while not any(tmp_path.glob("*/etcd-*/member/snap/*.snap")):
        await append_records(logs[0], 100)
    while not any(tmp_path.glob(f"*/etcd-*/member/wal/{1:016}-*.wal")):
        await append_records(logs[0], 2, MAX_RECORD_SIZE)
        await logs[0].trim_records((await logs[0].read_head()).index)
    members = [child for child in psutil.Process().children() if child.name() == "etcd"]
    (record,) = await append_records(logs[0], 1)
    for member in members:
        member.kill()
    assert members and [await log.read_head() for log in logs] == [record.position] * 3


def test_source_of_interrupted_recoveries_does_not_win_after_a_later_recovery(cluster):
    names = cluster.member_names
    for _ in range(2):
        cluster.kill_members(names)
        for name in names:
            cluster.get_log_path(name).write_text("")
            start_learner(cluster, name)
        wait_for_any_message(cluster, "running as a learner")
    cluster.kill_members(names)
    source = find_source(cluster)
    (cluster.directory / source).rename(cluster.directory / f"{source}.copy")
    cluster.start_members(names)
    cluster.wait_for_appends(names)
    cluster.kill_members(names)
    cluster.restore_disk(source)
    cluster.start_members(names)
    cluster.wait_for_appends(names)
    cluster.check_history()


def restart_removed_member(cluster, name):
    """Return once `name` has rejoined or was refused."""
    cluster.kill_node(name)
    (path := cluster.get_log_path(name)).write_text("")
    cluster.start_members([name])
    wait_until(lambda: re.search("does not list|is serving", path.read_text()), 120)


@pytest.mark.parametrize("cluster", [5], indirect=True)
def test_shrink_continues_after_both_removed_coordinators_restart(cluster):
    names = cluster.member_names
    small_config = replace(cluster.config, coordinators=cluster.config.coordinators[:3])
    restart_with_config(cluster, names[:1], small_config)
    for name in names[3:]:
        restart_removed_member(cluster, name)
    cluster.kill_node(names[1])
    cluster.start_members([names[1]], small_config)
    cluster.wait_for_appends([names[1]], timeout_s=20)

    restart_with_config(cluster, names[2:3], small_config)
    for name in names[3:]:  # its member is removed, and it cannot add another
        cluster.wait_for_message(name, "does not list")
    cluster.kill_node(names[0])
    cluster.wait_for_appends(names[1:3])
    check_crash_stops_appends(cluster, names[1:2])


@pytest.mark.parametrize("cluster", [5], indirect=True)
def test_shrink_continues_after_the_rejoins_of_both_removed_coordinators_are_interrupted(cluster):
    names = cluster.member_names
    small_config = replace(cluster.config, coordinators=cluster.config.coordinators[:3])
    restart_with_config(cluster, names[:1], small_config)
    for name in names[3:]:
        cluster.kill_node(name)
        start_learner(cluster, name)
        cluster.wait_for_message(name, "running as a learner")
        cluster.kill_node(name)
    for name in names[3:]:
        restart_removed_member(cluster, name)
    restart_with_config(cluster, names[1:3], small_config)
