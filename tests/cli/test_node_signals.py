"""A signal stops a node with exit code 0, also before its event loop runs."""

import signal
import subprocess
import sys

import pytest

from hearthline.pool.config import find_free_ports


@pytest.mark.parametrize(
    ("role", "number"), [("worker", signal.SIGTERM), ("validator", signal.SIGINT)]
)
def test_signal_while_pytorch_loads_exits_with_0(tmp_path, role, number):
    url = f"http://127.0.0.1:{find_free_ports(1)[0]}"
    command = [sys.executable, "-m", "hearthline", role, url, "--directory", tmp_path]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
        try:
            assert any("loading PyTorch" in line for line in process.stderr)
            process.send_signal(number)
            assert process.wait(120) == 0
        finally:
            process.kill()
