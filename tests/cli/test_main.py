import subprocess
import sys

import pytest
from typer.main import get_command
from typer.testing import CliRunner

from hearthline.cli.main import app
from hearthline.cli.options import get_default_directory, load_signing_key, split_urls
from hearthline.pool.keys import load_or_create_key
from hearthline.protocol.errors import HearthlineError
from tests.support.live_pool import run_command


def test_help_imports_no_heavy_library():
    command = [sys.executable, "-X", "importtime", "-m", "hearthline", "--help"]
    log = subprocess.run(command, capture_output=True, text=True, check=True).stderr
    modules = {line.rpartition("|")[2].strip() for line in log.splitlines()}
    assert "typer" in modules
    assert not modules & {"torch", "transformers", "numpy", "aiohttp", "pyarrow"}


def test_standard_worker_does_not_import_peft():
    code = "import sys, hearthline.worker.node; sys.exit('peft' in sys.modules)"
    assert subprocess.run([sys.executable, "-c", code]).returncode == 0


@pytest.mark.parametrize(
    ("modules", "missing_modules"),
    [
        ("worker.node operations.export local.signals", "fcntl resource termios uvloop"),
        (
            "local.coordinator storage.node operations.verify operations.restore operations.plan",
            "torch transformers peft datasets pyarrow safetensors huggingface_hub jinja2",
        ),
    ],
)
def test_role_imports_without_modules_that_its_machine_may_lack(modules, missing_modules):
    imports = ", ".join(f"hearthline.{name}" for name in ["cli.main", *modules.split()])
    removal = f"sys.modules.update(dict.fromkeys({missing_modules.split()}))"
    code = f"import asyncio, subprocess, sys; {removal}; import {imports}"
    result = subprocess.run([sys.executable, "-c", code], capture_output=True, text=True)
    assert result.returncode == 0, result.stderr


def test_default_key_is_the_only_one_of_either_role(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_DATA_HOME", str(tmp_path))
    key = load_or_create_key(get_default_directory("validator") / "key")
    assert load_signing_key(None, "worker", "validator") == key
    load_or_create_key(get_default_directory("worker") / "key")
    with pytest.raises(HearthlineError, match="select one with --directory"):
        load_signing_key(None, "worker", "validator")


@pytest.mark.parametrize("name", sorted(get_command(app).commands))
def test_every_command_has_help(name):
    result = CliRunner().invoke(app, [name, "--help"])
    assert result.exit_code == 0
    assert "Usage:" in result.output


def test_urls_may_have_spaces_and_trailing_separators():
    assert split_urls(" http://a:1/, https://b ,") == ["http://a:1", "https://b"]


@pytest.mark.parametrize(
    ("arguments", "exit_code", "expected"),
    [
        (["status", "pool"], 2, "must start with http://"),
        (["worker", "pool"], 2, "must start with http://"),
        (["worker", "http://"], 2, "must start with http://"),
        (["worker", "http://pool:port"], 2, "not a valid URL"),
        (["rewards", "pool", "--key", "abc"], 2, "64 hexadecimal digits"),
        (["rewards", "pool"], 1, "run `hearthline worker` first"),
        (["up", "absent"], 1, "not a pool directory"),
    ],
)
def test_invalid_input_names_its_cause(tmp_path, arguments, exit_code, expected):
    result = run_command(*arguments, exit_code=exit_code, XDG_DATA_HOME=str(tmp_path))
    assert expected in result.stderr
    assert not any(tmp_path.iterdir())
