import os
import signal
import subprocess
import sys

import psutil
import pytest

from hearthline.local.processes import ProcessGroup, is_process_alive
from hearthline.protocol.errors import HearthlineError
from tests.support.liveness import is_stopped, wait_until

TARGETS = "tests.support.node_targets"


@pytest.fixture
def group(tmp_path):
    with ProcessGroup(tmp_path / "logs") as group:
        yield group


def wait_for_child(directory):
    wait_until((directory / "child").exists)
    child = psutil.Process(int((directory / "child").read_text()))
    (directory / "child").unlink()
    return child


@pytest.fixture
def child(group, tmp_path):
    group.start_node("node", f"{TARGETS}:run_with_child", {"directory": tmp_path})
    return wait_for_child(tmp_path)


def test_kill_ends_the_node_and_its_child_without_cleanup(group, child, tmp_path):
    group.kill_node("node")
    assert group.get_exit_codes() == {"node": -signal.SIGKILL}
    assert not is_process_alive(child)
    assert not (tmp_path / "cancelled").exists()


@pytest.mark.skipif(sys.platform != "linux", reason="only Linux has subreapers")
def test_fork_server_adopts_and_reaps_the_child_of_a_crashed_node(group, child):
    node, fork_server = child.parents()[:2]
    node.kill()
    wait_until(lambda: child.ppid() != node.pid)
    assert child.ppid() == fork_server.pid
    wait_until(lambda: group.get_exit_codes() and not child.is_running())
    assert group.get_exit_codes() == {"node": -signal.SIGKILL}


@pytest.mark.skipif(sys.platform != "linux", reason="needs the thread states of Linux")
def test_process_is_alive_until_its_last_thread_exits():
    source = (
        "import ctypes, os, threading\n"
        "threading.Thread(target=os.read, args=(0, 1)).start()\n"
        "ctypes.CDLL(None).pthread_exit(None)"
    )
    with subprocess.Popen([sys.executable, "-c", source], stdin=subprocess.PIPE) as popen:
        process = psutil.Process(popen.pid)
        wait_until(lambda: process.status() == psutil.STATUS_ZOMBIE)
        assert is_process_alive(process)
        popen.kill()
        wait_until(lambda: not is_process_alive(process))


def test_stop_cancels_the_node_and_ends_its_child(group, child, tmp_path):
    group.stop_node("node")
    assert group.get_exit_codes() == {"node": 0}
    assert (tmp_path / "cancelled").exists()
    wait_until(lambda: not is_process_alive(child))


def test_pause_and_resume_reach_the_child(group, child):
    group.pause_node("node")
    wait_until(lambda: is_stopped(child) and is_stopped(child.parent()))
    assert group.is_running("node")
    group.resume_node("node")
    wait_until(lambda: not is_stopped(child) and not is_stopped(child.parent()))


def test_restart_reuses_the_arguments(group, child, tmp_path):
    group.restart_node("node")
    assert wait_for_child(tmp_path).ppid() == group.get_pid("node")
    assert not is_process_alive(child)
    assert group.get_exit_codes() == {}


def test_close_ends_a_paused_node_and_the_fork_server(group, child):
    processes = [child, *child.parents()[:2]]
    group.pause_node("node")
    group.close()
    assert not any(map(is_process_alive, processes))


def test_nothing_outlives_a_killed_owner(group, tmp_path):
    group.start_node("owner", f"{TARGETS}:run_group_owner", {"directory": tmp_path})
    child = wait_for_child(tmp_path)
    processes = [child, *child.parents()[:2]]
    os.kill(group.get_pid("owner"), signal.SIGKILL)
    assert wait_until(lambda: not any(map(is_process_alive, processes)))


def test_start_refuses_the_name_of_a_running_node(group, child):
    with pytest.raises(ValueError, match="already running"):
        group.start_node("node", f"{TARGETS}:raise_error")


@pytest.mark.parametrize(
    ("target", "expected"),
    [(f"{TARGETS}:raise_error", "disk is full"), ("absent_module:run", "absent_module")],
)
def test_a_failed_node_is_reported_with_its_log(group, target, expected):
    group.start_node("node", target, {"message": "disk is full"})
    wait_until(group.get_exit_codes)
    with pytest.raises(HearthlineError, match=expected):
        group.check_exit_codes()
