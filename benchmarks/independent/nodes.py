"""Creates the pool of the check, and runs one machine's nodes with the documented commands."""

import contextlib
import json
import multiprocessing
import os
import shutil
import signal
import subprocess
import sys
import tomllib
from collections import defaultdict

import psutil

from benchmarks.independent.behaviors import list_identities
from benchmarks.independent.dishonest_validator import run_dishonest_validator
from benchmarks.independent.hosts import configure_hosts, get_host_index, list_host_arguments
from devtools.faults.namespaces import enter_namespace
from hearthline.cli.main import main as run_command_line
from hearthline.model.standard_library import list_pool_files
from hearthline.pool.keys import load_key
from hearthline.protocol.crypto import get_public_key

SETTINGS = {"min_ticket_bits": 4, "draw_percent": 10}
SETTINGS["certification_size"] = 1  # so that a round merges eligible updates that it did not replay
LONG_SETTINGS = {
    "commit_window_ms": 20_000,
    "reveal_window_ms": 10_000,
    "max_workers": 400,
    "fallback_rounds": 2,
    "full_reward_worker_count": 8,  # fewer than the accepted updates, so forfeits are refunded
}
LARGE_SETTINGS = {
    "commit_window_ms": 40_000,
    "reveal_window_ms": 15_000,
    "max_workers": 32,
    "quorum_size": 3,
    "evaluation_time_ms": 4000,
}
LARGE_MODEL_ARGUMENTS = ["--model=stand-in", "--rank=1016", "--alpha=56", "--sequence-length=32"]
SHORT_SETTINGS = {
    "commit_window_ms": 6_000,
    "reveal_window_ms": 4_000,
    "max_workers": 32,
    "quorum_size": 3,
}
VALIDATOR_NICENESS = 5  # or their replays starve the client and the servers on shared cores
JOB_RANKS = (12, 16, 8)
MATRIX_SETTINGS = {"max_rounds": 0, "plateau_rounds": 0, "certification_size": 2}
MATRIX_SETTINGS["draw_percent"] = 30  # the vetted cheaters must reserve by the cutoff


def split_corpus(options, paths):
    """Give each job a slice of `paths`. Every second job also gets half of the previous one's."""
    job_count = 1 + sum(name.endswith(":job") for name in options.episodes)
    for index in range(job_count):
        (directory := options.directory / "corpus" / f"job-{index + 1}").mkdir(parents=True)
        is_shared = index and (index + options.seed) % 2
        shared_paths = paths[index - 1 :: 2 * job_count] if is_shared else []
        for number, path in enumerate(paths[index::job_count] + shared_paths):
            shutil.copy(path, directory / f"{number}.txt")


def list_job_arguments(options, job_number):
    """Return the options that `init` and `pool start-job` share."""
    is_small = options.short or options.large or options.schedule == "matrix"
    shard_size, batch_size = (16, 16) if is_small else (32, 64)
    arguments = ["--model=tiny", "--set=scoring.gradient_batch_count=2"]
    arguments += [f"--shard-sequence-count={shard_size}", f"--batch-sequence-count={batch_size}"]
    if options.schedule != "matrix":
        return arguments + ([f"--data={options.data}"] if options.data else [])
    arguments += [f"--data={options.directory / 'corpus' / f'job-{job_number}'}"]
    return [*arguments, f"--rank={JOB_RANKS[job_number % 3]}", "--held-out-percent=25"]


def create_pool(options, init_arguments):
    validator_count = 5 if options.short or options.large else 13
    settings = SHORT_SETTINGS if options.short else LONG_SETTINGS
    settings = SETTINGS | (LARGE_SETTINGS if options.large else settings)
    settings = {"max_rounds": options.round_count, "full_reward_worker_count": 20} | settings
    paths = sorted(options.data.glob("*.txt") if options.data else list_pool_files())
    if is_matrix := options.schedule == "matrix":
        settings |= MATRIX_SETTINGS
        split_corpus(options, paths)
    command = [sys.executable, "-m", "hearthline", "init", options.pool_directory]
    command += ["--coordinators=3", "--storage=3", f"--validators={validator_count}"]
    command += list_job_arguments(options, 1)
    command += [f"--set={name}={value}" for name, value in settings.items()]
    for identity in list_identities(options):
        command += [f"--reference-key={identity.key}"] * (identity.behavior == "reference")
    command += LARGE_MODEL_ARGUMENTS if options.large else []
    command += list_host_arguments(options.hosts, options.base_port) if options.hosts else []
    subprocess.run([*command, *init_arguments], check=True, stdout=sys.stderr)
    if options.hosts:
        configure_hosts(options.pool_directory, options.hosts, 3 if is_matrix else 2)
    source = b"\0".join(path.read_bytes() for path in paths)
    (options.pool_directory / "source.txt").write_bytes(source)
    names = ["validator-0"] if validator_count == 5 else ["validator-0", "validator-1"]
    directory = options.pool_directory / "nodes"
    keys = {name: get_public_key(load_key(directory / name / "key")) for name in names}
    (options.pool_directory / "dishonest-keys.json").write_text(json.dumps(keys))


def read_dishonest_keys(pool_directory):
    return json.loads((pool_directory / "dishonest-keys.json").read_text())


def read_urls(pool_directory, table):
    config = tomllib.loads((pool_directory / "pool.toml").read_text())
    return {node["name"]: node["url"] for node in config[table]}


def list_node_names(options):
    directory = options.pool_directory
    validator_count = len(json.loads((directory / "genesis.json").read_text())["stakes"])
    names = [*read_urls(directory, "coordinators"), *read_urls(directory, "storage")]
    names += [f"validator-{index}" for index in range(validator_count)]
    return names if options.short or options.large else [*names, "worker-0"]


def run_node(options, name, data_directory, namespace_path):
    if namespace_path:
        with namespace_path.open() as namespace:
            enter_namespace(namespace.fileno())
    pool_directory, role = options.pool_directory, name.split("-")[0]
    with (pool_directory / "logs" / f"{name}.log").open("a") as log_file:
        for descriptor in (1, 2):
            os.dup2(log_file.fileno(), descriptor)
    urls = list(read_urls(pool_directory, "coordinators").values())
    directory, cache_directory = pool_directory / "nodes" / name, pool_directory / "cache"
    if role == "validator" and options.schedule == "matrix":
        os.nice(VALIDATOR_NICENESS)
    if name in read_dishonest_keys(pool_directory):
        run_dishonest_validator(urls, directory, cache_directory, options)
    arguments = [str(pool_directory), name, f"--data-directory={data_directory}"]
    if role in ("validator", "worker"):
        arguments = [",".join(urls), f"--directory={directory}"]
        arguments += [f"--cache-directory={cache_directory}", f"--threads={options.thread_count}"]
    sys.argv = ["hearthline", role, *arguments]
    run_command_line()


class Nodes:
    """Forks nodes from one server process, so that they share one import of torch."""

    def __init__(self, options, virtual_hosts):
        self._options, self._processes, self.virtual_hosts = options, {}, virtual_hosts
        host_count = len(read_urls(options.pool_directory, "storage"))
        self.local_names = [
            name
            for name in list_node_names(options)
            if options.host_index in (None, get_host_index(name, host_count))
        ]
        self._context = multiprocessing.get_context("forkserver")
        self._context.set_forkserver_preload([__name__])
        (options.pool_directory / "logs").mkdir(exist_ok=True)

    def get_data_directory(self, name):
        if self.virtual_hosts:
            return self.virtual_hosts.get_paths(name)[0] / name
        return (self._options.data_directory or self._options.pool_directory / "nodes") / name

    def start_nodes(self, names):
        for name in names:
            namespace_path = self.virtual_hosts and self.virtual_hosts.get_paths(name)[1]
            arguments = self._options, name, self.get_data_directory(name), namespace_path
            self._processes[name] = self._context.Process(target=run_node, args=arguments)
            self._processes[name].start()

    def kill_nodes(self, names):
        self.send_signal(signal.SIGKILL, names)
        for name in names:
            self._processes.pop(name).join()

    def send_signal(self, signal_number, names):
        """Signal each node and its children, which include a coordinator's etcd member."""
        child_ids = defaultdict(list)
        for process in psutil.process_iter(["ppid"]):
            child_ids[process.info["ppid"]].append(process.pid)
        process_ids = [self._processes[name].pid for name in names]
        for process_id in process_ids:
            process_ids += child_ids[process_id]
            with contextlib.suppress(ProcessLookupError):
                os.kill(process_id, signal_number)

    def require_running(self):
        for name, process in self._processes.items():
            if process.exitcode is not None:
                raise RuntimeError(f"{name} exited with code {process.exitcode}")

    def close(self):
        self.kill_nodes(list(self._processes))
