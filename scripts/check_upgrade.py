"""Upgrade a live pool with three coordinators that an earlier release created, and check it.

Usage: python -m scripts.check_upgrade OLD_CHECKOUT WORK_DIRECTORY [INIT_OPTION...]

The pool is first stopped in mid-round, and one coordinator misses the earlier release's last round.
"""

import json
import os
import subprocess
import sys
import time
import tomllib
from collections.abc import Callable
from pathlib import Path
from typing import Any

NEW_CHECKOUT = Path(__file__).parents[1]
TIMEOUT_S = 300
COORDINATORS, STORAGE_NODES, VALIDATORS, WORKERS = (
    [f"{role}-{index}" for index in range(3)]
    for role in ("coordinator", "storage", "validator", "reference")
)


class Release:
    """Runs the commands and nodes of one checkout on the pool in `directory`."""

    def __init__(self, name: str, checkout: Path, directory: Path) -> None:
        self.pool = directory / "pool"
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.log_directory = directory / f"logs-{name}"
        self.log_directory.mkdir(parents=True)
        self._environment = os.environ | {
            "PYTHONPATH": str(checkout.absolute() / "src"),
            "XDG_CACHE_HOME": str(directory / "cache"),
            "OMP_NUM_THREADS": "1",
        }

    @property
    def urls(self) -> list[str]:
        config = tomllib.loads((self.pool / "pool.toml").read_text())
        return [node["url"] for node in config["coordinators"]]

    def try_command(self, *arguments: object) -> subprocess.CompletedProcess[str]:
        command = [sys.executable, "-m", "hearthline", *map(str, arguments)]
        return subprocess.run(command, env=self._environment, capture_output=True, text=True)

    def run_command(self, *arguments: object) -> str:
        result = self.try_command(*arguments)
        assert result.returncode == 0, (arguments, result.stdout, result.stderr)
        return result.stdout

    def read_json(self, *arguments: object) -> Any:
        return json.loads(self.run_command(*arguments, "--json"))

    def start_nodes(self, names: list[str]) -> None:
        for name in names:
            role = name.partition("-")[0].replace("reference", "worker")
            arguments = [str(self.pool), name]
            if name in VALIDATORS + WORKERS:
                arguments = [self.urls[0], f"--directory={self.pool / 'nodes' / name}"]
            with (self.log_directory / name).open("ab") as log:
                command = [sys.executable, "-m", "hearthline", role, *arguments]
                self.processes[name] = subprocess.Popen(command, env=self._environment, stderr=log)

    def stop_nodes(self, names: list[str] | None = None) -> None:
        running_names = self.processes.keys() & set(names or self.processes)
        processes = list(map(self.processes.pop, running_names))
        for process in processes:
            process.terminate()
        for process in processes:
            process.wait()

    def wait_for_status(self, predicate: Callable[[Any], object], index: int = 0) -> None:
        def is_satisfied() -> object:
            result = self.try_command("status", self.urls[index], "--json")
            return result.returncode == 0 and predicate(json.loads(result.stdout))

        wait_until(is_satisfied)

    def wait_for_training(self, after_round: int) -> None:
        def is_trained(state: Any) -> object:
            header = state["last_final"]
            return header and header["round_number"] > after_round and header["step"]

        self.wait_for_status(is_trained)

    def read_state(self, url: str, last_round: int) -> dict[str, object]:
        status, balances = self.read_json("status", url), self.read_json("balances", url)
        return {
            "pool ID and model": (status["pool_id"], status["status"]["model"]),
            "balances": {row["key"]: row["balance"] for row in balances},
            "stakes": self.read_json("pool", "validators", self.pool),
            "settlement": self.read_settlement(url, last_round),
        }

    def read_settlement(self, url: str, last_round: int) -> str:
        return self.run_command("settlement", url, "--first-round=1", f"--last-round={last_round}")


def wait_until(predicate: Callable[[], object]) -> None:
    deadline_s = time.monotonic() + TIMEOUT_S
    while not predicate():
        assert time.monotonic() < deadline_s, f"no result within {TIMEOUT_S} s"
        time.sleep(0.5)


def are_coordinators_healthy(state: Any) -> bool:
    return set(state["coordinators"].values()) == {"healthy"}


def check_upgrade(old: Release, new: Release, init_options: list[str]) -> None:
    servers, pool = COORDINATORS + STORAGE_NODES, old.pool
    defaults = ["--model=tiny", "--set=commit_window_ms=8000", "--set=reveal_window_ms=4000"]
    old.run_command("init", pool, "--coordinators=3", "--storage=3", *defaults, *init_options)
    old.start_nodes(servers + VALIDATORS + WORKERS)
    old.wait_for_training(2)
    old.stop_nodes(servers)
    new.start_nodes(servers)
    wait_until(lambda: "opened by release" in new.try_command("status", new.urls[0]).stderr)
    new.stop_nodes()
    print("The new release refuses the open round.", flush=True)

    old.start_nodes(servers)
    old.wait_for_status(are_coordinators_healthy)
    old.stop_nodes(COORDINATORS[-1:])
    old.wait_for_status(bool)
    old.wait_for_training(old.read_json("status", old.urls[0])["status"]["round_number"])
    last_round = old.read_json("pool", "pause", pool, "--wait")["round_number"]
    expected = old.read_state(old.urls[0], last_round)
    old.stop_nodes(servers)
    print(f"The old release finished round {last_round}.", flush=True)

    new.start_nodes(servers)
    new.wait_for_status(are_coordinators_healthy)
    print(new.run_command("pool", "upgrade", pool), flush=True)
    for url in new.urls:
        assert new.read_state(url, last_round) == expected
    new.run_command("pool", "resume", pool)
    new.wait_for_status(lambda state: state["status"]["round_number"] > last_round + 1)
    for name in (VALIDATORS[0], WORKERS[0]):
        last_line = (old.log_directory / name).read_text().splitlines()[-1]
        print(f"Old {name}, exit code {old.processes[name].poll()}: {last_line}", flush=True)
        assert "upgrade" in last_line
    old.stop_nodes()
    new.start_nodes(VALIDATORS + WORKERS)
    new.wait_for_training(last_round + 5)
    new.run_command("pool", "pause", pool, "--wait")
    print(new.run_command("verify", new.urls[0], "--first-round=1"), flush=True)
    for url in new.urls:
        results = new.read_json("verify", url, "--first-round=1")
        assert sum(result["vested_amount"] for result in results[last_round:]) > 0
        assert new.read_settlement(url, last_round) == expected["settlement"]
    print("The upgrade kept the pool ID, the model, the balances, the stakes and the settlement.")


if __name__ == "__main__":
    old_checkout, work_directory = map(Path, sys.argv[1:3])
    releases = [Release("old", old_checkout, work_directory)]
    releases.append(Release("new", NEW_CHECKOUT, work_directory))
    try:
        check_upgrade(releases[0], releases[1], sys.argv[3:])
    finally:
        for release in releases:
            release.stop_nodes()
