"""The deployment examples agree with the product."""

import shutil
import subprocess
import tomllib
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]
MONITORING = ROOT / "examples" / "monitoring"


def test_server_requirements_are_dependencies_of_the_package():
    dependencies = tomllib.loads((ROOT / "pyproject.toml").read_text())["project"]["dependencies"]
    lines = (ROOT / "requirements-server.txt").read_text().splitlines()
    assert {line for line in lines if not line.startswith("#")} <= set(dependencies)


@pytest.mark.skipif(not shutil.which("promtool"), reason="promtool is not installed")
def test_alert_rules_pass_their_own_tests():
    command = ["promtool", "test", "rules", MONITORING / "alerts_test.yml"]
    assert subprocess.run(command).returncode == 0
