"""The deployment examples agree with the product."""

import json
import re
import shutil
import subprocess
import tomllib
import urllib.request
from pathlib import Path

import pytest

from hearthline.local.pool import LocalPool
from hearthline.pool.directory import PoolDirectory
from tests.support.fixtures import extract_fixture
from tests.support.liveness import wait_until
from tests.support.operations import call_pool, invoke_json, wait_for_storage

ROOT = Path(__file__).parents[2]
MONITORING = ROOT / "examples" / "monitoring"


def test_server_requirements_are_dependencies_of_the_package():
    dependencies = tomllib.loads((ROOT / "pyproject.toml").read_text())["project"]["dependencies"]
    lines = (ROOT / "requirements-server.txt").read_text().splitlines()
    assert {line for line in lines if not line.startswith("#")} <= set(dependencies)


def test_nodes_serve_every_metric_of_the_alerts_and_the_dashboard(tmp_path):
    dashboard = json.loads((MONITORING / "grafana/dashboards/hearthline.json").read_text())
    names = set(
        re.findall(r"hearthline_\w+", f"{dashboard}{(MONITORING / 'alerts.yml').read_text()}")
    )
    pool = PoolDirectory(extract_fixture("pool-0.1.0", tmp_path) / "pool")

    def read_metric_names():
        lines = []
        for node in (*pool.config.coordinators, *pool.config.storage):
            with urllib.request.urlopen(f"{node.url}/metrics") as response:
                lines += response.read().decode().splitlines()
        return {re.split("[ {]", line)[0] for line in lines}

    with LocalPool(pool) as nodes:
        nodes.start_servers()
        call_pool(pool, lambda connection: connection.coordinator.get_status())
        invoke_json("pool", "apply", pool.path)
        wait_for_storage(pool)
        wait_until(lambda: "hearthline_final_round_number" in read_metric_names())
        assert names - read_metric_names() == set()


@pytest.mark.skipif(not shutil.which("promtool"), reason="promtool is not installed")
def test_alert_rules_pass_their_own_tests():
    command = ["promtool", "test", "rules", MONITORING / "alerts_test.yml"]
    assert subprocess.run(command).returncode == 0
