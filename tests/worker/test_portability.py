"""The worker starts where Unix-only modules are absent."""

import subprocess
import sys

# The standard library and torch import some of these only because this platform has them.
CODE = """
import asyncio, subprocess, sys, torch
sys.modules.update(dict.fromkeys(["fcntl", "resource", "termios", "uvloop"]))
import hearthline.worker.node
from hearthline.cli.main import main
main()
"""


def test_worker_needs_no_unix_module():
    output = subprocess.check_output([sys.executable, "-c", CODE, "worker", "--help"], text=True)
    assert "--device" in output
