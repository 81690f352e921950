"""Upgrade a live pool with three coordinators that an earlier release created, and check it.

Usage: python -m scripts.check_upgrade OLD_CHECKOUT WORK_DIRECTORY [INIT_OPTION...]

OLD_CHECKOUT has release 0.1.0 to 0.4.0. The pool is first stopped in mid-round, and one
coordinator misses the earlier release's last rounds. From 0.2.0 on, the pool also has a budget, a
recorded settlement, pending pay and an unfinished audit. Last, the earlier release's backup is
restored and upgraded.
"""

import json
import os
import re
import signal
import subprocess
import sys
import time
import tomllib
import urllib.request
from collections import Counter
from collections.abc import Callable
from pathlib import Path
from typing import Any

NEW_CHECKOUT = Path(__file__).parents[1]
TIMEOUT_S = 300
COORDINATORS, STORAGE_NODES, VALIDATORS, WORKERS = (
    [f"{role}-{index}" for index in range(3)]
    for role in ("coordinator", "storage", "validator", "reference")
)
SERVERS = COORDINATORS + STORAGE_NODES
INIT_OPTIONS = ["--model=tiny", "--set=commit_window_ms=8000", "--set=reveal_window_ms=4000"]
# With one replay per validator, no update is audited in its own round, so pay stays pending.
VESTING_OPTIONS = ["--set=total_budget=500000000000", "--set=replays_per_validator=1"]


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
            "XDG_DATA_HOME": str(directory / "data"),
            "OMP_NUM_THREADS": "1",
        }
        project = tomllib.loads((checkout / "pyproject.toml").read_text())["project"]
        self.has_vesting = project["version"] != "0.1.0"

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

    def fetch_json(self, path: str) -> Any:
        with urllib.request.urlopen(self.urls[0] + path) as response:
            return json.load(response)

    def wait_for_phase(self, *phases: str) -> None:
        """Poll over HTTP, because a command can take longer to start than a phase lasts."""
        wait_until(lambda: self.fetch_json("/v1/status")["phase"] in phases)

    def signal_validators(self, signal_number: int) -> None:
        for name in VALIDATORS:
            self.processes[name].send_signal(signal_number)

    def read_state(self, url: str, has_vesting: bool) -> dict[str, Any]:
        """Return what an upgrade keeps. `has_vesting` is that of the earlier release."""
        state, balances = self.read_json("status", url), self.read_json("balances", url)
        columns = ["balance", "pending", "vested", "paid"] if has_vesting else ["balance"]
        fields = ["model", "spent_amount", "pending_amount"] if has_vesting else ["model"]
        return {name: state["status"][name] for name in fields} | {
            "pool_id": state["pool_id"],
            "balances": {row["key"]: [row[name] for name in columns] for row in balances},
            "stakes": self.read_json("pool", "validators", self.pool),
            "settlements": self.export_settlements(url, has_vesting),
        }

    def export_settlements(self, url: str, is_recorded: bool) -> list[str]:
        """Return the first settlement as CSV and as JSON."""
        options = ["--number=1"] if is_recorded else ["--first-round=1", "--last-round=3"]
        command = ["settlement", url, *options, "--allow-revoked-addresses"]
        return [self.run_command(*command), self.run_command(*command, "--json")]


def wait_until(predicate: Callable[[], object]) -> None:
    deadline_s = time.monotonic() + TIMEOUT_S
    while not predicate():
        assert time.monotonic() < deadline_s, f"no result within {TIMEOUT_S} s"
        time.sleep(0.1)


def are_coordinators_healthy(state: Any) -> bool:
    return set(state["coordinators"].values()) == {"healthy"}


def check_open_round_refusal(old: Release, new: Release) -> None:
    old.stop_nodes(SERVERS)
    new.start_nodes(SERVERS)
    wait_until(lambda: "opened by release" in new.try_command("status", new.urls[0]).stderr)
    new.stop_nodes()
    old.stop_nodes()  # those of 0.2.0 exit when they reach a newer coordinator
    old.start_nodes(SERVERS + VALIDATORS + WORKERS)
    old.wait_for_status(are_coordinators_healthy)
    print("The new release refuses the open round.", flush=True)


def pause_with_unfinished_audit(old: Release) -> None:
    """Keep the validators stopped until the last round's scoring, which precedes their audits."""
    old.wait_for_phase("reveal")
    old.wait_for_phase("commit")
    while True:
        old.signal_validators(signal.SIGSTOP)
        try:
            old.run_command("pool", "pause", old.pool)
            old.wait_for_phase("score", "final")
            if old.fetch_json("/v1/status")["phase"] == "score":
                return
        finally:
            old.signal_validators(signal.SIGCONT)
        old.run_command("pool", "resume", old.pool)  # no worker delivered in that round
        old.wait_for_phase("commit")


def upgrade_pool(old: Release, new: Release, expected: dict[str, Any]) -> None:
    new.start_nodes(SERVERS)
    new.wait_for_status(are_coordinators_healthy)
    print(output := new.run_command("pool", "upgrade", new.pool), flush=True)
    if match := re.search(r"lower shard_sequence_count to (\d+)", output):
        new.run_command("pool", "set", new.pool, f"shard_sequence_count={match[1]}")
    for url in new.urls:
        assert (actual := new.read_state(url, old.has_vesting)) == expected, (actual, expected)
    new.run_command("pool", "resume", new.pool)


def check_old_clients(old: Release) -> None:
    """Check that running nodes, and then restarted ones, ask for an upgrade."""
    names = [VALIDATORS[0], WORKERS[0]]

    def read_last_line(name: str) -> str:
        return (old.log_directory / name).read_text().splitlines()[-1]

    wait_until(lambda: all("upgrade Hearthline" in read_last_line(name) for name in names))
    old.stop_nodes()
    old.start_nodes(names)
    for name in names:
        exit_code, last_line = old.processes[name].wait(TIMEOUT_S), read_last_line(name)
        print(f"Old {name}, exit code {exit_code}: {last_line}", flush=True)
        assert exit_code and "upgrade Hearthline" in last_line
    old.stop_nodes()


def check_vesting(new: Release, expected: dict[str, Any], after_round: int) -> None:
    """Train beyond `after_round`, stop the pool, and check that all pay vests, old pay too."""
    new.start_nodes(VALIDATORS + WORKERS)
    new.wait_for_training(after_round)
    new.run_command("pool", "set", new.pool, "max_rounds=1")
    new.wait_for_status(
        lambda state: state["status"]["stop_reason"] and not state["status"]["pending_amount"]
    )
    for url in new.urls:
        rows = {row["key"]: row for row in new.read_json("balances", url)}
        for row in rows.values():
            assert row["vested"] == row["balance"] and not row["forfeited"], row
        for key, (old_balance, *_) in expected["balances"].items():
            assert rows[key]["vested"] >= old_balance, rows[key]


def check_old_pay(new: Release, expected: dict[str, Any], last_round: int) -> None:
    """Check that each key's vested total is its old balance plus its pay after `last_round`."""
    amounts = Counter({key: balance for key, (balance, *_) in expected["balances"].items()})
    audit_count = 0
    for number in range(last_round + 1, new.fetch_json("/v1/status")["round_number"] + 1):
        body = new.fetch_json(f"/v1/rounds/{number}/record")["body"]
        amounts.update({item["commit"]["key"]: item["reward"] for item in body["updates"]})
        amounts.update({item["key"]: item["reward"] for item in body["validators"]})
        for item in body["transfers"]:
            amounts[item["key"]] += item["refunded"] + item["released"]
            audit_count += item["reason"] == "audit_passed" and item["audited_round"] <= last_round
    balances = new.read_json("balances", new.urls[0])
    assert Counter({row["key"]: row["vested"] for row in balances}) == amounts, (balances, amounts)
    pending_amount = expected.get("pending_amount", 0)
    print(f"{pending_amount:,} pending vested; {audit_count} old shards passed.", flush=True)


def check_verification(new: Release, url: str, last_round: int) -> None:
    results = new.read_json("verify", url, "--first-round=1")
    assert [item["round_number"] for item in results] == list(range(1, len(results) + 1))
    assert all(item["is_model_checked"] for item in results) and len(results) > last_round + 3
    print(f"{url}: {Counter(item['protocol_version'] for item in results)} rounds by version.")


def check_upgrade(old: Release, new: Release, init_options: list[str]) -> None:
    pool, options = old.pool, INIT_OPTIONS + (VESTING_OPTIONS if old.has_vesting else [])
    old.run_command("init", pool, "--coordinators=3", "--storage=3", *options, *init_options)
    old.start_nodes(SERVERS + VALIDATORS + WORKERS)
    old.wait_for_status(are_coordinators_healthy)
    for name in VALIDATORS + WORKERS:
        old.run_command("payout-address", old.urls[0], name, f"--directory={pool / 'nodes' / name}")
    old.wait_for_training(2)
    if old.has_vesting:
        print(old.run_command("settle", pool, "--paid-through-round=0"), flush=True)
    check_open_round_refusal(old, new)

    old.stop_nodes(COORDINATORS[-1:])
    old.wait_for_status(bool)
    old.wait_for_training(old.read_json("status", old.urls[0])["status"]["round_number"])
    if old.has_vesting:
        pause_with_unfinished_audit(old)
    last_round = old.read_json("pool", "pause", pool, "--wait")["round_number"]
    expected = old.read_state(old.urls[0], old.has_vesting)
    assert not old.has_vesting or expected["pending_amount"]
    backup = pool.with_name("backup")
    old.run_command("pool", "backup", pool, backup)
    old.stop_nodes(SERVERS)
    print(f"The old release finished round {last_round}.", flush=True)

    upgrade_pool(old, new, expected)
    new.wait_for_status(lambda state: state["status"]["round_number"] > last_round + 1)
    check_old_clients(old)
    check_vesting(new, expected, last_round + 3)
    new.run_command("pool", "pause", pool, "--wait")
    check_old_pay(new, expected, last_round)
    for url in new.urls:
        check_verification(new, url, last_round)
        assert new.export_settlements(url, old.has_vesting) == expected["settlements"]
    new.run_command("settle", pool, *([] if old.has_vesting else ["--paid-through-round=3"]))
    settlements = new.read_json("settlement", new.urls[0])["settlements"]
    spent_amount = new.read_json("status", new.urls[0])["status"]["spent_amount"]
    assert sum(item["total_amount"] for item in settlements) == spent_amount
    new.stop_nodes()
    print("The upgrade kept the pool's state. All pay vested and was settled once.", flush=True)

    pool.rename(pool.with_name("upgraded-pool"))
    options = [f"--last-opened-round={last_round}", "--keep-payout-addresses"]
    new.run_command("pool", "restore", pool, backup, *options)
    upgrade_pool(old, new, expected)
    check_vesting(new, expected, last_round)
    new.run_command("verify", new.urls[0], "--first-round=1", "--records-only")
    print("The old backup was restored and upgraded, and all its pay vested.")


if __name__ == "__main__":
    old_checkout, work_directory = map(Path, sys.argv[1:3])
    releases = [Release("old", old_checkout, work_directory)]
    releases.append(Release("new", NEW_CHECKOUT, work_directory))
    try:
        check_upgrade(releases[0], releases[1], sys.argv[3:])
    finally:
        for release in releases:
            release.stop_nodes()
