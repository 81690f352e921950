"""Open bugs of `worker --processes` and of a worker's shutdown."""

import asyncio
import subprocess
import sys
import threading
from unittest.mock import Mock

import numpy as np
import pytest

from hearthline.worker import api
from hearthline.worker.computation import UpdateBuilder
from tests.support.liveness import wait_until
from tests.support.operations import invoke_command
from tests.support.scoring import get_tiny_round

# The first child runs until a signal. The second records each start, and is killed after its first.
PARENT_SCRIPT = """
import logging, sys
from hearthline.local.signals import run_child_processes

logging.basicConfig()
script = "test -e started && touch restarted && exec sleep 900; touch started; kill -KILL $$"
sys.exit(run_child_processes([["sleep", "900"], ["sh", "-c", script]]))
"""
REACTION_TIMEOUT_S = 3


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="worker-processes-child-killed")
def test_killed_child_is_logged(parent_process, tmp_path):
    wait_until(lambda: "SIGKILL" in (tmp_path / "log").read_text(), REACTION_TIMEOUT_S)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="killed-worker-process-stays-down")
def test_killed_child_is_restarted_or_fails_the_command(parent_process, tmp_path):
    wait_until(
        lambda: (tmp_path / "restarted").exists() or parent_process.poll(), REACTION_TIMEOUT_S
    )


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="worker-processes-import-working-directory"
)
def test_child_imports_nothing_from_the_working_directory(tmp_path, monkeypatch):
    monkeypatch.delenv("PYTHONSAFEPATH", raising=False)
    monkeypatch.setattr("hearthline.local.signals.run_child_processes", run := Mock(return_value=0))
    invoke_command("worker", "http://127.0.0.1:1", "--processes=2", f"--directory={tmp_path}")
    (tmp_path / "typer.py").write_text("raise SystemExit('imported from the working directory')")
    command = [*run.call_args.args[0][0], "--help"]
    result = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True)
    assert result.returncode == 0, result.stderr


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="sigint-waits-for-update-file")
def test_cancelled_submission_starts_no_further_pass(monkeypatch):
    tiny, has_started, is_cancelled = get_tiny_round(), threading.Event(), threading.Event()
    compute_losses, passes = tiny.network.compute_losses, []

    def compute_after_cancellation(factors, rows, **options):
        passes.append(rows)
        has_started.set()
        is_cancelled.wait()
        return compute_losses(factors, rows, **options)

    monkeypatch.setattr(tiny.network, "compute_losses", compute_after_cancellation)
    monkeypatch.setattr(tiny.network, "split_passes", lambda tokens: np.split(tokens, len(tokens)))
    monkeypatch.setattr(api, "get_public_key", Mock())
    job = Mock(builder=UpdateBuilder(tiny.network))
    job.spec = tiny.spec
    worker = api.Worker(Mock(), Mock(load_pending=lambda _: None), Mock(), job, None)
    training_round = Mock(tokens=tiny.batch[:8], adapter=tiny.adapter)

    async def cancel_submission():
        update = np.ones(tiny.spec.value_count, np.int16)
        task = asyncio.create_task(worker.submit_update(training_round, update, 8))
        task.add_done_callback(lambda _: has_started.set())
        await asyncio.to_thread(has_started.wait)
        task.cancel()
        await asyncio.gather(task, return_exceptions=True)
        is_cancelled.set()

    asyncio.run(cancel_submission())  # joins the thread, as `run_until_signal` does after SIGINT
    assert len(passes) == 1
