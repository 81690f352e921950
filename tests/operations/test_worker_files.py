"""What a killed worker leaves in its directory, and what `worker --check` counts."""

import json
import subprocess

from hearthline.cli.output import ExitCode
from hearthline.pool.files import create_temporary_file
from hearthline.worker.api import join_pool
from tests.support.live_pool import HEARTHLINE


async def test_joining_deletes_the_temporary_file_of_a_killed_worker(nodes, tmp_path):
    directory = tmp_path / "worker"
    with create_temporary_file(directory) as path:
        (other_path := directory / ".notes.partial").touch()
        async with join_pool(nodes.urls, directory):
            assert other_path.exists() and not path.exists()


def test_worker_check_counts_the_memory_of_all_processes(nodes, tmp_path):
    options = ["--check", "--json", "--processes=1024", f"--cache-directory={tmp_path / 'cache'}"]
    command = [*HEARTHLINE, "worker", nodes.urls[0], *options]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode in (0, ExitCode.CHECK_FAILED), result.stderr
    problems = json.loads(result.stdout)["problems"]
    assert any("memory" in problem for problem in problems), problems
