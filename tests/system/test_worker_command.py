"""The options and signals of `hearthline worker`, on a real pool."""

import asyncio
import json
import re
import signal
import subprocess

import msgspec
import pytest

from hearthline.worker.api import RoundOutcome
from tests.support.live_pool import HEARTHLINE, VALIDATOR_NAMES, run_command, start_live_pool
from tests.support.liveness import wait_until
from tests.support.operations import invoke_command, invoke_json


@pytest.fixture(scope="module")
def live_pool(tmp_path_factory):
    """Its windows outlast any training, and close early."""
    options = {"shard_sequence_count": 16}
    windows = {"commit_window_ms": 120_000, "reveal_window_ms": 60_000, "early_close_ms": 15_000}
    with start_live_pool(
        tmp_path_factory.mktemp("pool"), options, reward_unit="credits", **windows
    ) as pool:
        yield pool


def test_check_estimates_the_pay_without_a_key(live_pool, tmp_path):
    options = (
        "--check",
        "--directory",
        tmp_path / "worker",
        "--cache-directory",
        tmp_path / "cache",
    )
    result = json.loads(run_command("worker", live_pool.urls[0], *options, "--json").stdout)
    assert result["problems"] == [] and result["is_exact"]
    assert 8 <= result["trained_sequence_count"] <= result["shard_sequence_count"] == 16
    assert result["reward_per_hour"] > result["full_reward"] > 0
    assert (result["vesting_round_count"], result["pool_notice"]) == (0, "the pool is paused")
    assert not result["is_round_measured"] and result["round_s"] < 180  # both windows
    assert not (tmp_path / "worker").exists()


def test_check_says_why_a_machine_does_not_qualify(live_pool, tmp_path):
    options = ("--check", "--device=nothing", "--cache-directory", tmp_path)
    output = run_command("worker", live_pool.urls[0], *options, exit_code=5).stdout
    assert (
        "no: this machine cannot run job 1 (tiny): device" in output
        and "about 0 credits per hour" in output
    )


def test_check_refuses_an_upload_limit_that_misses_the_send_by_time(live_pool, tmp_path):
    options = ("--check", "--processes=2", "--max-mbit=0.002", "--cache-directory", tmp_path)
    output = run_command("worker", live_pool.urls[0], *options, exit_code=5).stdout
    output = " ".join(output.split())
    assert "no: --max-mbit allows this process 0.001 Mbit/s" in output and "send-by" in output


def test_running_validators_are_not_listed_as_disconnected(live_pool):
    def are_all_connected():
        output = invoke_command("pool", "validators", live_pool.pool.path).stdout
        return "eligible" in output and "not connected" not in output

    wait_until(are_all_connected)


def test_sigterm_lets_each_process_finish_its_committed_round(live_pool, tmp_path):
    url, log_path = live_pool.urls[0], tmp_path / "log"
    command = [*HEARTHLINE, "worker", url, "--processes=2", "--payout-address=mine", "--max-mbit=4"]
    command += ["--directory", tmp_path / "worker", "--cache-directory", tmp_path / "cache"]
    with log_path.open("w") as log, subprocess.Popen(command, stderr=log) as process:
        try:
            wait_until(lambda: log_path.read_text().count("waiting for") >= 2)
            asyncio.run(live_pool.open_round())
            for name in VALIDATOR_NAMES:  # so the round cannot end before the signal
                live_pool.pause_node(name)
            wait_until(lambda: log_path.read_text().count("commit acknowledged") == 2)
            process.terminate()
            wait_until(lambda: log_path.read_text().count("finishing the committed round") == 2)
            for name in VALIDATOR_NAMES:
                live_pool.resume_node(name)
            assert process.wait(240) == 0
        finally:
            process.send_signal(signal.SIGINT)
    for number, name in enumerate(("worker", "worker-2"), 1):
        assert f"process {number}: finishing the committed round" in log_path.read_text()
        data = (tmp_path / name / "outcomes.jsonl").read_bytes()
        (outcome,) = msgspec.json.Decoder(RoundOutcome).decode_lines(data)
        assert [receipt.body.kind for receipt in outcome.receipts] == ["commit", "reveal"]
        assert outcome.measurement is not None
        account = invoke_json("rewards", url, "--directory", tmp_path / name)["account"]
        assert account["payout_address"]["address"] == "mine"
        assert account["reward_unit"] == "credits"
    log = log_path.read_text()
    assert re.search(r"balance [\d,]+ credits", log) and "send-by" not in log
    rates = re.findall(r"the uplink \(([\d.]+) Mbit/s\)", log)
    assert rates and max(map(float, rates)) <= 2
