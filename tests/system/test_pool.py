"""A replicated pool that is created, run and inspected only through the command line."""

import json
import os
import signal
import subprocess
from urllib.parse import urlsplit

import psutil
import pytest

from hearthline.local.processes import is_process_alive
from hearthline.pool.directory import PoolDirectory
from tests.support.live_pool import HEARTHLINE, run_command
from tests.support.liveness import wait_until


class UpCommand:
    """`hearthline up` in its own process group, as a shell would start it."""

    def __init__(self, path):
        self.pool = PoolDirectory(path)
        self.url = ",".join(self.pool.config.coordinator_urls)
        self.output_path = path.parent / "up.txt"

    def start_process(self):
        with self.output_path.open("w") as output:
            command = [*HEARTHLINE, "up", self.pool.path]
            self.process = subprocess.Popen(command, stdout=output, stderr=output, process_group=0)

    def wait_for_output(self, text):
        def has_text():
            assert self.process.poll() is None, self.output_path.read_text()
            return text in self.output_path.read_text()

        wait_until(has_text)

    def list_descendants(self):
        return psutil.Process(self.process.pid).children(recursive=True)

    def find_server(self, url):
        """Return the process that listens on the port of `url`."""
        return next(
            process
            for process in self.list_descendants()
            for connection in process.net_connections()
            if connection.status == "LISTEN" and connection.laddr.port == urlsplit(url).port
        )

    def query_json(self, command, *arguments, **environment):
        return json.loads(
            run_command(command, self.url, *arguments, "--json", **environment).stdout
        )


@pytest.fixture(scope="module")
def up_command(tmp_path_factory):
    path = tmp_path_factory.mktemp("system") / "pool"
    windows = ("--set", "commit_window_ms=5000", "--set", "reveal_window_ms=3000")
    run_command("init", path, "--model", "tiny", "--coordinators", 3, "--storage", 3, *windows)
    command = UpCommand(path)
    command.start_process()
    yield command
    command.process.terminate()
    command.process.wait()


@pytest.fixture
def up(up_command):
    if up_command.process.poll() is not None:
        up_command.start_process()
    up_command.wait_for_output("commit phase")
    return up_command


def test_worker_needs_only_a_url_and_its_rounds_verify(up, tmp_path):
    home = {"XDG_DATA_HOME": str(tmp_path), "XDG_CACHE_HOME": str(tmp_path / "cache")}
    url = up.pool.config.coordinator_urls[0]
    rewards = {}
    while not any(rewards.values()):  # a busy machine can miss the short windows
        log = run_command("worker", url, "--rounds", 3, "--threads", 1, "--json", **home).stderr
        records = [record for record in map(json.loads, log.splitlines()) if "reward" in record]
        assert len(records) == 3
        rewards |= {record["round_number"]: record["reward"] for record in records}
    assert (tmp_path / "hearthline" / "worker" / "key").stat().st_mode & 0o777 == 0o600

    statement = up.query_json("rewards", "--rounds", 100, **home)
    assert statement["account"]["balance"] == sum(rewards.values()) > 0
    results = {number: statement["rounds"][str(number)] for number in rewards}  # None if late
    assert {number: item["reward"] if item else 0 for number, item in results.items()} == rewards
    key = statement["account"]["key"].upper()
    assert f"{sum(rewards.values()):,}" in run_command("rewards", up.url, "--key", key).stdout

    run_command("verify", up.url, "--first-round", 1)
    model = up.query_json("status")["last_final"]["model"]
    assert model["digest"] != up.pool.genesis.initial_model.digest


def test_payout_address_can_be_changed_and_stays_text(up):
    directory = ("--directory", up.pool.get_node_directory("reference-0"))
    run_command("payout-address", up.url, "first", *directory)
    assert "a[bold]" in run_command("payout-address", up.url, "a[bold]", *directory).stdout
    result = run_command("payout-address", up.url, "a\x1b[2J", *directory, exit_code=4)
    assert "format" in result.stderr and "\x1b" not in result.stderr
    result = run_command("payout-address", up.url, "x" * 257, *directory, exit_code=1)
    assert "invalid payout address" in result.stderr


def test_coordinators_and_storage_nodes_never_load_torch(up):
    def has_loaded_torch(process):
        return any("libtorch" in region.path for region in process.memory_maps())

    wait_until(lambda: (up.query_json("status")["last_final"] or {}).get("accepted_count"))
    config = up.pool.config
    servers = [up.find_server(node.url) for node in (*config.coordinators, *config.storage)]
    assert not any(map(has_loaded_torch, servers))
    assert any(map(has_loaded_torch, up.list_descendants()))


def test_status_names_the_cause_of_a_delay_and_up_restarts_crashed_nodes(up):
    processes = [up.find_server(node.url) for node in up.pool.config.storage[:2]]
    for process in processes:
        process.suspend()
    try:
        expected = "storage nodes for a write quorum (down: storage-0, storage-1)"
        assert wait_until(lambda: expected in run_command("status", up.url).stdout)
        number = up.query_json("status")["status"]["round_number"]
    finally:
        for process in processes:
            process.kill()
    up.wait_for_output("restarted after exit code -9")
    assert wait_until(lambda: up.query_json("status")["status"]["round_number"] > number)


def test_validator_drains_and_gets_a_statement(up):
    directory = ("--directory", up.pool.get_node_directory("validator-0"))
    wait_until(lambda: up.query_json("statement", *directory)["account"]["balance"])
    account = up.query_json("leave", *directory)
    last_number = account["last_round"]
    assert account["stake"]["release_round"] > last_number
    wait_until(lambda: up.query_json("status")["last_final"]["round_number"] > last_number)
    statement = up.query_json("statement", *directory, "--rounds", 100)
    assert statement["rounds"][str(last_number + 1)] is None
    results = list(filter(None, statement["rounds"].values()))
    assert sum(result["reward"] for result in results) == account["balance"]
    assert not any(result["slashed"] or result["conviction"] for result in results)
    assert "not drawn" in run_command("statement", up.url, *directory).stdout


def test_new_validator_checks_its_machine_and_cannot_leave_without_stake(up, tmp_path):
    command = [*HEARTHLINE, "validator", up.url, "--directory", tmp_path]
    command += ["--cache-directory", tmp_path / "cache"]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
        try:
            assert any("self-test passed" in line for line in process.stderr)
        finally:
            process.terminate()
        assert "Traceback" not in process.stderr.read()
    assert process.returncode == 0
    assert "no stake" in run_command("leave", up.url, "--directory", tmp_path, exit_code=4).stderr


def test_second_up_is_refused(up):
    assert "is running in" in run_command("up", up.pool.path, exit_code=1).stderr


def test_up_in_a_copy_of_a_running_or_distributed_pool_is_refused(up, tmp_path):
    wait_until(lambda: up.query_json("status")["last_final"])
    for name in ("genesis.json", "pool.toml"):
        (tmp_path / name).write_bytes((up.pool.path / name).read_bytes())
    assert "already running at" in run_command("up", tmp_path, exit_code=1).stderr
    first, second = (f'listen = "{node.listen}"' for node in up.pool.config.coordinators[:2])
    (tmp_path / "pool.toml").write_text(up.pool.config_path.read_text().replace(second, first))
    assert "on its own machine" in run_command("up", tmp_path, exit_code=1).stderr


def test_ctrl_c_leaves_nothing_running_and_the_pool_resumes(up):
    header = wait_until(lambda: up.query_json("status")["last_final"])
    processes = up.list_descendants()
    assert sum(process.name() == "etcd" for process in processes) == 3
    os.killpg(up.process.pid, signal.SIGINT)
    assert up.process.wait() == 0
    assert not any(map(is_process_alive, processes))
    assert "Traceback" not in up.output_path.read_text()
    result = run_command("status", up.url, "--timeout-s", 0.5, exit_code=3)
    assert "no coordinator" in result.stderr

    up.start_process()
    up.wait_for_output("commit phase")
    assert up.query_json("status")["status"]["round_number"] > header["round_number"]


def test_ctrl_c_during_startup_leaves_nothing_running(up_command):
    up_command.process.terminate()
    up_command.process.wait()
    up_command.start_process()
    wait_until(lambda: len(up_command.list_descendants()) > 3)
    processes = up_command.list_descendants()
    os.killpg(up_command.process.pid, signal.SIGINT)
    assert up_command.process.wait() in (0, 130)
    assert not any(map(is_process_alive, processes))
    assert "Traceback" not in up_command.output_path.read_text()
