"""The benchmark `coordinator_load`, at a small size."""

import json
import subprocess
import sys


def test_every_reveal_is_acknowledged_although_the_writer_crashes(tmp_path):
    options = "--coordinators 3 --storage-nodes 5 --validators 10 --workers 30 --processes 1"
    options += " --rounds 1 --commit-window-s 20 --reveal-window-s 16 --fault-lead-s 8"
    command = [sys.executable, "-m", "benchmarks.coordinator_load", "run", *options.split()]
    output = subprocess.check_output([*command, "--output", tmp_path / "report.json"])
    summary = json.loads(output)
    assert (summary["reveal_count"], summary["refusals"]) == (30, {})
    assert len(summary["max_loop_percent"]) == 3
