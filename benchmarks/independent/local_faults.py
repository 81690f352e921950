"""Runs a pool on this machine, and kills, pauses, overloads and rolls back its nodes.

After `--duration-s` of faults, the pool keeps running until SIGINT or SIGTERM.
"""

import argparse
import contextlib
import itertools
import json
import random
import shutil
import signal
import socket
import subprocess
import sys
import time
import urllib.parse
import urllib.request
from pathlib import Path

import psutil
from nodes import GROSS_MODES, HEARTHLINE, OPEN_FILE_LIMIT, VALIDATOR_COUNT, read_urls, start_node
from wire import CORRUPTION_MARKER

RECOVERY_TIMEOUT_S = 180
OVERLOAD_DURATION_S = 12


class FaultDriver:
    def __init__(self, pool_directory):
        self._pool_directory = pool_directory
        self._coordinator_urls = read_urls(pool_directory, "coordinators")
        self._storage_urls = read_urls(pool_directory, "storage")
        self._validators = [f"validator-{index}" for index in range(VALIDATOR_COUNT)]
        # An acknowledgement means two copies, so only one storage node may lose data.
        self._lossy_storage_node = random.choice(list(self._storage_urls))
        self._processes = {}

    def start_pool(self):
        self._start_nodes(*self._coordinator_urls, *self._storage_urls)
        self._start_nodes(*self._validators, "reference-0")

    def stop_pool(self):
        self._kill_nodes(*self._processes)

    def wait_for_recovery(self, timeout_s=RECOVERY_TIMEOUT_S):
        deadline_s = time.monotonic() + timeout_s
        for url in (self._coordinator_urls | self._storage_urls).values():
            while True:
                for name, process in self._processes.items():
                    if process.poll() is not None:
                        raise RuntimeError(f"{name} exited with code {process.returncode}")
                if time.monotonic() > deadline_s:
                    raise TimeoutError(f"{url} is unhealthy after {timeout_s} s")
                with contextlib.suppress(OSError):
                    urllib.request.urlopen(f"{url}/healthz", timeout=2).close()
                    break
                time.sleep(0.3)

    def list_faults(self):
        """Return (function, node names) of one fault of each kind, in random order."""
        coordinators, storage_nodes = list(self._coordinator_urls), list(self._storage_urls)
        honest_validators = [name for name in self._validators if name not in GROSS_MODES]
        faults = [
            (self.pause_nodes, random.sample(coordinators, 1) + random.sample(storage_nodes, 1)),
            (self.pause_nodes, random.sample(coordinators, 2)),
            (self.pause_nodes, random.sample(storage_nodes, 2)),
            (self.pause_nodes, random.sample(honest_validators, 5)),
            (
                self.crash_nodes,
                [random.choice(coordinators), random.choice(honest_validators), "reference-0"],
            ),
            (self.crash_nodes, coordinators + storage_nodes),
            (self.wipe_nodes, [random.choice(coordinators), self._lossy_storage_node]),
            (self.roll_back_nodes, random.sample(coordinators, 1)),
            (self.roll_back_nodes, random.sample(coordinators, 3)),
            (self.roll_back_nodes, [self._lossy_storage_node]),
            (self.corrupt_updates, [self._lossy_storage_node]),
            (self.abandon_round, self._validators),
            (self.abandon_merged_round, self._validators),
            (self.throttle_nodes, coordinators),
            (self.exhaust_descriptors, coordinators + storage_nodes),
        ]
        return random.sample(faults, len(faults))

    def pause_nodes(self, *names):
        self._send_signal(signal.SIGSTOP, names)
        time.sleep(random.uniform(2, 9))
        self._send_signal(signal.SIGCONT, names)

    def throttle_nodes(self, *names):
        """Let `names`, but not their etcd members, run a tenth of the time in a reveal window."""
        self._wait_for_status(lambda status: status["phase"] == "reveal")
        for _ in range(OVERLOAD_DURATION_S):
            for signal_number, duration_s in [(signal.SIGSTOP, 0.9), (signal.SIGCONT, 0.1)]:
                for name in names:
                    self._processes[name].send_signal(signal_number)
                time.sleep(duration_s)

    def exhaust_descriptors(self, *names):
        """Hold more idle connections than `names` can have open, over a reveal window."""
        self._wait_for_status(lambda status: status["commit_deadline_ms"] - status["now_ms"] < 3000)
        with contextlib.ExitStack() as connections:
            for _, name in itertools.product(range(OPEN_FILE_LIMIT * 5 // 4), names):
                url = urllib.parse.urlsplit((self._coordinator_urls | self._storage_urls)[name])
                connections.enter_context(socket.create_connection((url.hostname, url.port)))
            self.wait_for_recovery(timeout_s=5)  # idle connections must lock nobody out
            time.sleep(OVERLOAD_DURATION_S)

    def crash_nodes(self, *names):
        self._kill_nodes(*names)
        time.sleep(random.uniform(0, 5))
        self._start_nodes(*names)

    def wipe_nodes(self, *names):
        self._kill_nodes(*names)
        for name in names:
            shutil.rmtree(self._pool_directory / "nodes" / name)
        self._start_nodes(*names)

    def roll_back_nodes(self, *names):
        """Restart `names`, the first of them on a copy of its directory that is 10 s old."""
        directory = self._pool_directory / "nodes" / names[0]
        self._send_signal(signal.SIGSTOP, names[:1])
        snapshot = shutil.copytree(directory, self._pool_directory / "snapshot")
        self._send_signal(signal.SIGCONT, names[:1])
        time.sleep(10)
        self._kill_nodes(*names)
        shutil.rmtree(directory)
        snapshot.rename(directory)
        self._start_nodes(*names)

    def corrupt_updates(self, name):
        """Overwrite the end of a third of the node's updates, during a reveal window."""
        self._wait_for_status(lambda status: status["reveal_count"] > 0)
        for path in (self._pool_directory / "nodes" / name).glob("blobs-v1/update-*/*"):
            if random.random() < 1 / 3:
                with contextlib.suppress(FileNotFoundError), path.open("r+b") as file:
                    file.seek(-len(CORRUPTION_MARKER), 2)
                    file.write(CORRUPTION_MARKER)

    def abandon_round(self, *names):
        """Pause the validators `names` until the operator has ended a round and changed the pay."""
        self._send_signal(signal.SIGSTOP, names)
        status = self._wait_for_status(lambda status: status["is_overdue"])
        self._run_pool_command("abandon-round", str(status["round_number"]))
        self._send_signal(signal.SIGCONT, names)
        self._run_pool_command("set", f"round_reward={random.randrange(10**8, 10**10)}")
        self._run_pool_command("resume")

    def abandon_merged_round(self, *names):
        """Abandon a round whose mean is public, or the next if its step votes finish first."""
        self._wait_for_status(lambda status: status["phase"] == "merge", interval_s=0.02)
        self._wait_for_status(lambda status: status["mean"] or status["phase"] != "merge", 0.002)
        for name in names:
            self._processes[name].send_signal(signal.SIGSTOP)  # faster than listing the children
        self.abandon_round(*names)

    def _run_pool_command(self, command, *arguments):
        subprocess.run([*HEARTHLINE, "pool", command, self._pool_directory, *arguments], check=True)

    def _wait_for_status(self, condition, interval_s=0.3):
        deadline_s = time.monotonic() + RECOVERY_TIMEOUT_S
        while time.monotonic() < deadline_s:
            url = random.choice(list(self._coordinator_urls.values())) + "/v1/status"
            with contextlib.suppress(OSError), urllib.request.urlopen(url, timeout=2) as response:
                if condition(status := json.load(response)):
                    return status
            time.sleep(interval_s)
        raise TimeoutError(f"no status met the condition within {RECOVERY_TIMEOUT_S} s")

    def _start_nodes(self, *names):
        directory = self._pool_directory
        for name in names:
            self._processes[name] = start_node(directory, directory / "logs", name)

    def _kill_nodes(self, *names):
        self._send_signal(signal.SIGKILL, names)
        for name in names:
            self._processes.pop(name).wait()

    def _send_signal(self, signal_number, names):
        for name in names:
            with contextlib.suppress(psutil.NoSuchProcess):
                parent = psutil.Process(self._processes[name].pid)
                for process in [*parent.children(recursive=True), parent]:
                    with contextlib.suppress(psutil.NoSuchProcess):
                        process.send_signal(signal_number)


def run_faults(driver, duration_s):
    driver.wait_for_recovery()
    end_s = time.monotonic() + duration_s
    for inject_fault, names in itertools.chain.from_iterable(iter(driver.list_faults, None)):
        time.sleep(random.uniform(3, 14))
        if time.monotonic() > end_s:
            return
        print(time.strftime("%T"), inject_fault.__name__, *names, flush=True)
        inject_fault(*names)
        driver.wait_for_recovery()
        print(time.strftime("%T"), "healthy", flush=True)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("pool_directory", type=Path)
    parser.add_argument("--seed", type=int, required=True)
    parser.add_argument("--duration-s", type=float, default=420)
    options = parser.parse_args()
    random.seed(options.seed)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    fault_driver = FaultDriver(options.pool_directory)
    try:
        fault_driver.start_pool()
        run_faults(fault_driver, options.duration_s)
        signal.pause()
    finally:
        fault_driver.stop_pool()
