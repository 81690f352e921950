import asyncio
import shlex
import ssl
import subprocess
import time

import aiohttp
import msgspec
import psutil
import pytest

from hearthline.coordinator.replication.certificates import write_credentials
from hearthline.coordinator.replication.etcd_client import EtcdClient, request_json
from hearthline.coordinator.replication.etcd_process import find_binary
from hearthline.coordinator.replication.inspection import SERVED_MARKER
from hearthline.coordinator.replication.supervisor import DATA_LOSS_MARKER
from hearthline.coordinator.replication.wal import read_wal_state
from hearthline.local.processes import is_process_alive
from hearthline.pool.config import EtcdConfig, build_local_config
from hearthline.pool.files import write_atomically
from tests.support.liveness import wait_until
from tests.support.log_cluster import SECRET, LogCluster

# Without a quorum, a member of etcd 3.5 takes this long to start.
SLOW_VOTER_SCRIPT = """#!/bin/sh
case "$*" in
  *cluster-state=existing*) sleep 7 ;;
esac
exec {binary} "$@"
"""

with_five_members = pytest.mark.parametrize("cluster", [5], indirect=True)
with_each_disk_fault = pytest.mark.parametrize(
    "damage_disk", [LogCluster.erase_disk, LogCluster.restore_disk]
)


@with_each_disk_fault
def test_leader_rejoins_with_a_damaged_disk(cluster, damage_disk):
    leader, *followers = cluster.sort_leader_first()
    cluster.copy_disk(leader)
    cluster.wait_for_appends(cluster.member_names)
    cluster.kill_node(leader)
    cluster.wait_for_appends(followers)
    damage_disk(cluster, leader)
    cluster.restart_node(leader)
    cluster.wait_for_appends([leader])
    cluster.kill_node(followers[0])
    cluster.wait_for_appends([leader, followers[1]])


@with_each_disk_fault
def test_damaged_and_lagging_members_wait_for_the_leader(cluster, damage_disk):
    leader, damaged, lagging = cluster.sort_leader_first()
    cluster.copy_disk(damaged)
    cluster.kill_node(lagging)
    cluster.wait_for_appends([leader, damaged], count=10)
    cluster.kill_members([leader, damaged])
    damage_disk(cluster, damaged)
    cluster.get_log_path(lagging).write_text("")
    restart_s = time.monotonic()
    cluster.start_members([damaged, lagging])
    cluster.wait_for_message(lagging, f'waiting for {leader}"')
    assert not cluster.list_appends(damaged, restart_s) + cluster.list_appends(lagging, restart_s)
    cluster.restart_node(leader)
    cluster.wait_for_appends(cluster.member_names)


@pytest.mark.parametrize("cluster", [3, 5], indirect=True)
def test_restart_of_all_members_keeps_the_last_append(cluster):
    for _ in range(2):
        cluster.kill_members(cluster.member_names)
        cluster.start_members(cluster.member_names)
        cluster.wait_for_appends(cluster.member_names)


def test_recovery_waits_for_a_voter_that_starts_as_slowly_as_etcd_3_5(cluster, tmp_path):
    binary, wrapper = find_binary("etcd"), tmp_path / "slow-etcd"
    wrapper.write_text(SLOW_VOTER_SCRIPT.format(binary=shlex.quote(binary)))
    wrapper.chmod(0o700)
    cluster.kill_members(cluster.member_names)
    config = msgspec.structs.replace(cluster.config, etcd=EtcdConfig(str(wrapper)))
    for name in cluster.member_names:
        cluster.get_log_path(name).write_text("")
    cluster.start_members(cluster.member_names, config)
    cluster.wait_for_appends(cluster.member_names)
    logs = "".join(cluster.get_log_path(name).read_text() for name in cluster.member_names)
    assert logs.count("recovering the etcd cluster") == 1


def test_remaining_member_takes_part_in_recovery_after_loss_of_a_majority(cluster):
    majority = cluster.sort_leader_first()[:2]
    cluster.kill_members(majority)
    cluster.start_members(majority)
    cluster.wait_for_appends(cluster.member_names)


def test_paused_leader_returns_no_stale_head(cluster):
    for _ in range(3):
        leader, *followers = cluster.sort_leader_first()
        cluster.pause_node(leader)
        cluster.wait_for_appends(followers)
        cluster.resume_node(leader)
        cluster.wait_for_appends([leader])


@with_five_members
def test_member_rejoins_while_another_stays_down(cluster):
    down, restarted, *others = cluster.sort_leader_first()
    cluster.kill_members([down, restarted])
    cluster.restart_node(restarted)
    cluster.wait_for_appends([restarted])
    cluster.kill_node(others[0])
    cluster.wait_for_appends([restarted, *others[1:]])


def test_recovery_ignores_a_learner_and_a_member_with_incomplete_files(cluster):
    learner, *voters = cluster.member_names  # the first name wins a tie between equal logs
    cluster.kill_node(learner)
    arguments = {"config": cluster.config, "name": learner, "directory": cluster.directory}
    cluster.start_node(learner, "tests.support.log_cluster:run_unpromoted_node", arguments)
    cluster.wait_for_message(learner, "running as a learner")
    cluster.wait_for_appends(voters)
    cluster.kill_members(voters)
    cluster.kill_node(learner)
    wal_name = f"{0:016}-{0:016}.wal"
    write_atomically(cluster.directory / learner / "etcd-0/member/wal" / wal_name, bytes(4096))
    cluster.start_members(cluster.member_names)
    cluster.wait_for_appends(cluster.member_names)


def test_recovery_ignores_a_restored_directory_whose_data_never_reached_the_disk(cluster):
    name = cluster.member_names[0]
    wait_until(lambda: any((cluster.directory / name).glob(f"etcd-*/{SERVED_MARKER}")))
    cluster.kill_members(cluster.member_names)
    for path in (cluster.directory / name).glob("etcd-*/member/*/*"):
        path.write_bytes(b"")
    cluster.start_members(cluster.member_names)
    cluster.wait_for_appends(cluster.member_names)


def test_loss_of_most_disks_needs_the_operators_consent(cluster):
    intact, *erased = cluster.sort_leader_first()
    cluster.kill_members(cluster.member_names)
    for name in erased:
        cluster.erase_disk(name)
    restart_s = time.monotonic()
    cluster.start_members(cluster.member_names)
    cluster.wait_for_message(intact, DATA_LOSS_MARKER)
    assert not cluster.list_appends(intact, restart_s)
    (cluster.directory / intact / DATA_LOSS_MARKER).touch()
    cluster.wait_for_appends(cluster.member_names)
    wait_until(lambda: not (cluster.directory / intact / DATA_LOSS_MARKER).exists())


def test_crashed_etcd_is_restarted_and_exits_with_its_parent(cluster):
    name = cluster.member_names[0]
    parent = psutil.Process(cluster.get_pid(name))
    parent.children()[0].kill()
    cluster.wait_for_appends([name])
    (etcd,) = parent.children()
    cluster.wait_for_message(name, "etcd exited")
    parent.kill()
    wait_until(lambda: not is_process_alive(etcd))


def restart_with_config(cluster, names, config):
    for name in names:
        cluster.kill_node(name)
        cluster.start_members([name], config)
        cluster.wait_for_appends([name])


def test_cluster_grows_to_five_members_and_shrinks_to_three(cluster):
    coordinators = cluster.config.coordinators + build_local_config(5).coordinators[3:]
    names = [coordinator.name for coordinator in coordinators]
    large_config = msgspec.structs.replace(cluster.config, coordinators=coordinators)
    restart_with_config(cluster, names[:3], large_config)
    cluster.start_members(names[3:], large_config)
    cluster.wait_for_appends(names)

    small_config = msgspec.structs.replace(cluster.config, coordinators=coordinators[2:])
    restart_with_config(cluster, names[2:], small_config)
    for coordinator in coordinators[:2]:
        text = f"removed etcd member unlisted:{coordinator.etcd_peer_url.removeprefix('https://')}"
        wait_until(lambda t=text: any(t in cluster.get_log_path(n).read_text() for n in names))
    cluster.kill_members(names[:3])
    cluster.wait_for_appends(names[3:])


def test_destroyed_member_is_replaced_at_a_new_address(cluster):
    coordinators = (*cluster.config.coordinators[1:], build_local_config(4).coordinators[3])
    names = [coordinator.name for coordinator in coordinators]
    cluster.kill_members(cluster.member_names)
    cluster.start_members(names, msgspec.structs.replace(cluster.config, coordinators=coordinators))
    cluster.wait_for_appends(names)


def create_etcd_session(cluster):
    credentials = write_credentials(SECRET, {"127.0.0.1"}, cluster.directory)
    connector = aiohttp.TCPConnector(ssl=credentials.create_context(ssl.Purpose.SERVER_AUTH))
    return aiohttp.ClientSession(connector=connector)


async def add_delayed_learner(cluster, coordinator):
    """Add the learner of an earlier attempt, as a former leader does when its disk recovers."""
    async with create_etcd_session(cluster) as session:
        url = coordinator.etcd_peer_url.replace("//", f"//{'0' * 16}-1@")
        await EtcdClient(session, coordinator.etcd_client_url).add_learner(url)


@with_five_members
def test_learner_of_an_earlier_attempt_neither_blocks_a_rejoin_nor_costs_a_voter(cluster):
    name, restarted, *_ = cluster.member_names
    asyncio.run(add_delayed_learner(cluster, cluster.config.coordinators[0]))
    (member,) = psutil.Process(cluster.get_pid(name)).children()
    cluster.restart_node(restarted)
    cluster.wait_for_appends(cluster.member_names)
    assert is_process_alive(member)


async def make_host_name_unresolvable(cluster, name, contact):
    """A label of over 63 characters fails in every resolver without a query."""
    async with create_etcd_session(cluster) as session:
        url = contact.etcd_client_url
        members = await EtcdClient(session, url).list_members()
        (member_id,) = (member.id for member in members if member.name == name)
        body = {"ID": member_id, "peerURLs": [f"https://{'x' * 64}.invalid:7402"]}
        await request_json(session, f"{url}/v3/cluster/member/update", body, object, 60)


def test_destroyed_member_is_replaced_after_its_host_name_stops_resolving(cluster):
    destroyed, *remaining = cluster.config.coordinators
    cluster.kill_node(destroyed.name)
    cluster.wait_for_appends(cluster.member_names[1:])
    asyncio.run(make_host_name_unresolvable(cluster, destroyed.name, remaining[0]))
    cluster.wait_for_appends(cluster.member_names[1:])
    cluster.kill_members(cluster.member_names[1:])
    coordinators = (*remaining, build_local_config(4).coordinators[3])
    names = [coordinator.name for coordinator in coordinators]
    cluster.start_members(names, msgspec.structs.replace(cluster.config, coordinators=coordinators))
    cluster.wait_for_appends(names)
    log_paths, text = (
        list(map(cluster.get_log_path, names)),
        f"removed etcd member unlisted:{'x' * 64}",
    )
    wait_until(lambda: any(text in path.read_text() for path in log_paths))
    cluster.kill_node(names[0])
    cluster.wait_for_appends(names[1:])


@with_five_members
def test_member_rejoins_while_the_name_of_a_stopped_one_does_not_resolve(cluster):
    stopped, restarted, *others = cluster.member_names
    cluster.kill_members([stopped, restarted])
    cluster.wait_for_appends(others)
    asyncio.run(make_host_name_unresolvable(cluster, stopped, cluster.config.coordinators[-1]))
    for name in (restarted, stopped):
        cluster.restart_node(name)
        cluster.wait_for_appends([name])
    cluster.kill_members(others[:2])
    cluster.wait_for_appends([stopped, restarted, others[2]])


def test_wal_state_equals_the_state_with_which_raft_restarts(cluster, tmp_path):
    name = cluster.member_names[0]
    cluster.kill_members(cluster.member_names)
    (directory,) = (cluster.directory / name).glob("etcd-*")
    command = [find_binary("etcd"), f"--data-dir={directory}", "--pre-vote"]
    for index, option in enumerate(("listen-peer", "listen-client", "advertise-client")):
        command.append(f"--{option}-urls=unix://localhost:{index + 1}")
    with subprocess.Popen(command, cwd=tmp_path, stderr=subprocess.PIPE, text=True) as process:
        line = next(line for line in process.stderr if "newRaft" in line)
        process.kill()
    state = read_wal_state(directory)
    assert f"newRaft {state.member_id:x} " in line
    assert f"commit: {state.commit_index}, applied: {state.snapshot_index}, " in line
    assert f"lastindex: {state.position.entry_index}, lastterm: {state.position.term}]" in line
