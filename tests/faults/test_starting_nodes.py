"""Nodes whose disk fails while they start."""

import errno
import shutil
from unittest.mock import Mock

import pytest

from devtools.faults.hosts import has_started, is_error_at_start
from devtools.faults.scenarios import Step
from tests.faults.test_scenarios import check_fault_groups
from tests.support.markers import requires_virtual_hosts

EIO_LINE = "OSError: [Errno 5] Input/output error: 'lock'\n"


@pytest.mark.parametrize(
    ("exit_code", "log_text", "is_expected"),
    [
        (1, EIO_LINE, True),
        (1, "coordinator.db: disk I/O error\n", True),
        (1, "coordinator.db: database or disk is full\n", False),
        (-11, EIO_LINE, False),
        (1, EIO_LINE + "KeyError: 'lock'\n", False),
        (1, "self-test passed\n" + EIO_LINE, False),
    ],
)
def test_only_eio_before_the_start_has_finished_excuses_an_exit(exit_code, log_text, is_expected):
    assert is_error_at_start(exit_code, log_text, errno.EIO) is is_expected


@requires_virtual_hosts
@pytest.mark.parametrize("action", ["failing_disk", "full_disk"])
def test_nodes_recover_from_a_disk_that_fails_while_they_start(tmp_path, monkeypatch, action):
    monkeypatch.setattr("tests.faults.test_scenarios.shutil", Mock())  # keeps the logs
    names = ("coordinator-0", "storage-0", "validator-0", "reference-0")
    faults = (("failing_disk", 0), (action, 4))
    # A node's second fault begins as soon as the first one has restarted it.
    steps = [Step(kind, name, duration_s) for kind, duration_s in faults for name in names]
    check_fault_groups(tmp_path, 3, (steps, 1, "opened"))
    for name in names:  # a changed log message would excuse every later exit with EIO
        log_text = (tmp_path / "data" / "logs" / f"{name}.log").read_text()
        assert has_started(log_text), name
    shutil.rmtree(tmp_path)
