"""Whole runs of `hearthline bench`, with every role as a real process."""

import json
import os
import signal
import subprocess
import sys
from collections import defaultdict
from contextlib import ExitStack
from pathlib import Path

import psutil
import pytest
import tomlkit

from hearthline.bench.tampering import TAMPERINGS
from hearthline.cli.output import ExitCode
from hearthline.local.processes import is_process_alive
from hearthline.pool.config import build_local_config, read_config, write_config
from tests.support.liveness import wait_until

SMALL_SCENARIO = {
    "model": "tiny",
    "workers": 2,
    "validators": 2,
    "storage_nodes": 1,
    "rounds": 1,
    "burst": 0,
    "commit_window_s": 20,
    "reveal_window_s": 12,
    "stall_timeout_s": 400,
    "placement": {"generators_per_machine": 2},
}


@pytest.fixture
def start_bench(tmp_path):
    """Start `hearthline bench` with its output appended to bench.log."""
    with ExitStack() as stack:
        log_file = stack.enter_context((tmp_path / "bench.log").open("ab"))

        def start_process(*arguments, **scenario):
            if scenario:
                (tmp_path / "scenario.toml").write_text(tomlkit.dumps(SMALL_SCENARIO | scenario))
                arguments = ("--scenario", tmp_path / "scenario.toml", *arguments)
            command = [sys.executable, "-m", "hearthline", "bench", *map(str, arguments)]
            options = {"cwd": Path(__file__).parents[2], "stdout": log_file, "stderr": log_file}
            process = stack.enter_context(subprocess.Popen(command, **options))
            stack.callback(process.kill)
            return process

        yield start_process


def wait_for_report(process, directory, expected_exit_code):
    assert process.wait() == expected_exit_code, (directory / "bench.log").read_text()
    return json.loads((directory / "report.json").read_text())


def wait_for_message(directory, text):
    wait_until(lambda: text in (directory / "bench.log").read_text())


def test_tampered_submissions_are_refused_and_unpaid(tmp_path, start_bench):
    mix = dict.fromkeys(TAMPERINGS, 1)
    scenario = {"workers": 12, "attackers": 10 / 12, "attacker_mix": mix, "commit_window_s": 40}
    scenario["placement"] = {"generators_per_machine": 2, "threads_per_validator": 2}
    process = start_bench("--report", tmp_path / "report.json", validators=1, **scenario)
    summary = wait_for_report(process, tmp_path, ExitCode.OK)["rounds"][0]
    # The validator's child processes measured these updates, and their work is counted.
    assert summary["recomputed_update_count"] and summary["max_evaluations_per_validator"] > 15
    behaviors = summary["behaviors"]
    expected_refusals = {
        "stolen-commitment": "reveal_mismatch",
        "mismatched": "reveal_mismatch",
        "malformed": "malformed",
        "oversized": "too_large",
        "unsigned-commit": "bad_signature",
        "unsigned-reveal": "bad_signature",
        "late-commit": "commit_late",
        "late-reveal": "reveal_late",
        "late-body": "reveal_late",
        "late-last-byte": "reveal_late",
    }
    outcomes = {name: (behaviors[name]["refusals"], behaviors[name]["reward"]) for name in mix}
    assert outcomes == {name: ({code: 1}, 0) for name, code in expected_refusals.items()}
    assert behaviors["honest"]["paid_count"] == 2


def test_wrong_scores_and_paid_attackers_are_violations(tmp_path, start_bench):
    process = start_bench(
        *("--report", tmp_path / "report.json"),
        colluding=1,
        coalition={"strategy": "censor_honest"},
        attackers=0.5,
        attacker_mix={"tests.support.behaviors:submit_mislabelled_updates": 1},
    )
    violations = wait_for_report(process, tmp_path, ExitCode.CHECK_FAILED)["violations"]
    rules = {violation.partition(":")[0] for violation in violations}
    attacker_rules = {f"P6/attacker-{outcome}" for outcome in ("merged", "paid", "vested")}
    assert rules == {"disputes/wrong-measurement", *attacker_rules}


def test_killed_machine_resumes_and_outputs_merge(tmp_path, start_bench):
    run = tmp_path / "run"
    placement = {"dedicated_coordinators": True, "generators_per_machine": 1}
    scenario = {"rounds": 2, "validators": 5, "colluding": 0.2, "placement": placement}
    assert start_bench("prepare", run, "--hosts", "127.0.0.1 " * 3, **scenario).wait() == 0
    config_path = run / "pool" / "pool.toml"  # its fixed ports could be another test's
    write_config(config_path, build_local_config(1, 1, read_config(config_path).parameters))

    def start_machine(index):
        data, output = tmp_path / f"data-{index}", tmp_path / "outputs" / str(index)
        options = ("--index", index, "--data-directory", data, "--output-directory", output)
        return start_bench("machine", run, *options)

    machines = [start_machine(index) for index in range(3)]
    wait_for_message(tmp_path, "round 2: reveal phase")
    children = psutil.Process(machines[0].pid).children(recursive=True)
    machines[0].kill()
    wait_until(lambda: not any(map(is_process_alive, children)))
    machines[0] = start_machine(0)
    exit_codes = [machine.wait() for machine in machines]
    process = start_bench("merge", tmp_path / "outputs", "--report", tmp_path / "report.json")
    report = wait_for_report(process, tmp_path, ExitCode.OK)
    assert exit_codes == [0, 0, 0]
    assert report["rounds"][0]["held_out_loss_drop"] > 0
    assert report["rounds"][0]["recomputed_update_count"] == 2 + 3  # with the references
    assert [summary["validators"]["colluding"]["count"] for summary in report["rounds"]] == [1, 1]
    assert list(report["machines"][0]["roles"]) == ["coordinator"]


def test_interrupted_run_leaves_output_and_no_process(tmp_path, start_bench):
    process = start_bench("--work-directory", tmp_path / "work", commit_window_s=600)
    wait_for_message(tmp_path, "round 1: commit phase")
    children = psutil.Process(process.pid).children(recursive=True)
    process.send_signal(signal.SIGINT)
    assert process.wait() == ExitCode.INTERRUPTED
    assert not any(map(is_process_alive, children))
    process = start_bench("merge", tmp_path / "work", "--report", tmp_path / "report.json")
    violations = wait_for_report(process, tmp_path, ExitCode.CHECK_FAILED)["violations"]
    assert "run/incomplete: round 1 did not become final" in violations


def test_generators_have_their_own_session_and_end_with_a_killed_run(tmp_path, start_bench):
    process = start_bench("--work-directory", tmp_path / "work", commit_window_s=600)
    wait_for_message(tmp_path, "round 1: commit phase")
    children = psutil.Process(process.pid).children(recursive=True)
    roles_by_session = defaultdict(set)
    for child in children:
        if (stdout_path := Path(f"/proc/{child.pid}/fd/1").resolve()).suffix == ".log":
            roles_by_session[os.getsid(child.pid)].add(stdout_path.stem.partition("-")[0])
    assert [roles for roles in roles_by_session.values() if "generator" in roles] == [{"generator"}]
    process.kill()
    wait_until(lambda: not any(map(is_process_alive, children)))


def test_option_that_a_command_ignores_is_refused(tmp_path, start_bench):
    assert start_bench("--workers", 5, "merge", tmp_path).wait() == ExitCode.USAGE
    assert "--workers has no effect" in (tmp_path / "bench.log").read_text()
