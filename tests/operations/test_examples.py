"""The deployment examples agree with the product."""

import re
import shutil
import subprocess
import sys
import tomllib
from importlib.metadata import packages_distributions
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]
MONITORING = ROOT / "examples" / "monitoring"


def test_server_requirements_are_dependencies_of_the_package():
    dependencies = tomllib.loads((ROOT / "pyproject.toml").read_text())["project"]["dependencies"]
    lines = (ROOT / "requirements-server.txt").read_text().splitlines()
    assert {line for line in lines if not line.startswith("#")} <= set(dependencies)


def test_server_requirements_name_each_dependency_that_a_server_imports():
    def parse_names(lines):
        return {re.match(r"[\w-]*", line)[0].lower().replace("_", "-") for line in lines}

    script = "import sys, hearthline.coordinator.node, hearthline.storage.node; print(*sys.modules)"
    modules = subprocess.check_output([sys.executable, "-c", script], text=True).split()
    distributions = packages_distributions()
    imported_names = parse_names(name for item in modules for name in distributions.get(item, ()))
    dependencies = tomllib.loads((ROOT / "pyproject.toml").read_text())["project"]["dependencies"]
    lines = (ROOT / "requirements-server.txt").read_text().splitlines()
    assert "aiohttp" in imported_names
    assert imported_names & parse_names(dependencies) <= parse_names(lines)


@pytest.mark.skipif(not shutil.which("promtool"), reason="promtool is not installed")
def test_alert_rules_pass_their_own_tests():
    command = ["promtool", "test", "rules", MONITORING / "alerts_test.yml"]
    assert subprocess.run(command).returncode == 0
