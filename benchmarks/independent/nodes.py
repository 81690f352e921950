"""Creates the pool of the check, and starts its nodes with the documented commands."""

import argparse
import json
import os
import subprocess
import sys
import tomllib
from pathlib import Path

from hearthline.pool.keys import load_key
from hearthline.protocol.crypto import get_public_key

HEARTHLINE = [sys.executable, "-m", "hearthline"]
VALIDATOR_COUNT = 9
OPEN_FILE_LIMIT = 2048  # of coordinators and storage nodes
GROSS_MODES = {"validator-7": "extreme-scores", "validator-8": "wrong-sum"}


def create_pool(pool_directory, init_arguments):
    command = [*HEARTHLINE, "init", pool_directory, "--model=tiny"]
    command += [f"--validators={VALIDATOR_COUNT}", "--allow-cleartext"]
    command += ["--set=commit_window_ms=24000", "--set=reveal_window_ms=8000"]
    command += ["--set=max_workers=640", "--set=max_ticket_bits=8"]
    subprocess.run([*command, *init_arguments], check=True)
    paths = [pool_directory / "nodes" / name / "key" for name in GROSS_MODES]
    keys = [get_public_key(load_key(path)) for path in paths]
    (pool_directory / "dishonest-keys.json").write_text(json.dumps(keys))


def read_urls(pool_directory, table):
    config = tomllib.loads((pool_directory / "pool.toml").read_text())
    return {node["name"]: node["url"] for node in config[table]}


def build_command(pool_directory, name):
    role = name.split("-")[0].replace("reference", "worker")
    if role in ("coordinator", "storage"):
        return ["prlimit", f"--nofile={OPEN_FILE_LIMIT}", *HEARTHLINE, role, pool_directory, name]
    arguments = [",".join(read_urls(pool_directory, "coordinators").values())]
    arguments += [f"--directory={pool_directory}/nodes/{name}"]
    arguments += [f"--cache-directory={pool_directory}/cache"]
    if name in GROSS_MODES:
        script = Path(__file__).with_name("dishonest_validator.py")
        return [sys.executable, script, *arguments, f"--gross-mode={GROSS_MODES[name]}"]
    return [*HEARTHLINE, role, *arguments]


def start_node(pool_directory, log_directory, name):
    log_directory.mkdir(parents=True, exist_ok=True)
    with (log_directory / f"{name}.log").open("a") as log_file:
        return subprocess.Popen(
            build_command(pool_directory, name),
            stdin=subprocess.DEVNULL,
            stdout=log_file,
            stderr=log_file,
            env=os.environ | {"OMP_NUM_THREADS": "1"},
        )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    create, start = commands.add_parser("create"), commands.add_parser("start")
    create.add_argument("pool_directory", type=Path)
    create.add_argument("init_arguments", nargs=argparse.REMAINDER)
    start.add_argument("pool_directory", type=Path)
    start.add_argument("log_directory", type=Path)
    start.add_argument("names", nargs="+")
    options = parser.parse_args()
    if options.command == "create":
        create_pool(options.pool_directory, options.init_arguments)
    else:
        for node_name in options.names:
            print(
                node_name, start_node(options.pool_directory, options.log_directory, node_name).pid
            )
