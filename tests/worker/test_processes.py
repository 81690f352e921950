"""`worker --processes`: the children end together, and run only the installed code."""

import subprocess
import sys
from unittest.mock import Mock

import pytest

from tests.support.liveness import wait_until
from tests.support.operations import invoke_command

# The first child runs until a signal. The second records each start, and is killed after its first.
PARENT_SCRIPT = """
import logging, sys
from hearthline.local.signals import run_child_processes

logging.basicConfig()
script = "test -e started && touch restarted && exec sleep 900; touch started; kill -KILL $$"
sys.exit(run_child_processes([["sleep", "900"], ["sh", "-c", script]]))
"""


@pytest.fixture
def parent_process(tmp_path):
    """The parent of two child processes, of which the second has been killed."""
    command = [sys.executable, "-c", PARENT_SCRIPT]
    with (
        (tmp_path / "log").open("w") as log,
        subprocess.Popen(command, cwd=tmp_path, stderr=log) as process,
    ):
        try:
            wait_until((tmp_path / "started").exists)
            yield process
        finally:
            process.terminate()


def test_killed_child_is_logged(parent_process, tmp_path):
    wait_until(lambda: "SIGKILL" in (tmp_path / "log").read_text())


def test_killed_child_is_restarted_or_fails_the_command(parent_process, tmp_path):
    wait_until(lambda: (tmp_path / "restarted").exists() or parent_process.poll())


def test_child_imports_nothing_from_the_working_directory(tmp_path, monkeypatch):
    monkeypatch.delenv("PYTHONSAFEPATH", raising=False)
    monkeypatch.setattr("hearthline.local.signals.run_child_processes", run := Mock(return_value=0))
    monkeypatch.setattr("hearthline.cli.nodes._configure_logging", Mock())
    invoke_command("worker", "http://127.0.0.1:1", "--processes=2", f"--directory={tmp_path}")
    (tmp_path / "typer.py").write_text("raise SystemExit('imported from the working directory')")
    command = [*run.call_args.args[0][0], "--help"]
    result = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True)
    assert result.returncode == 0, result.stderr
