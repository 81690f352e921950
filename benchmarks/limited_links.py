"""Runs `hearthline bench` on machines that are network namespaces with rate-limited links.

Run as root from the repository root; the options after the directory are those of the scenario:

    python -m benchmarks.limited_links --machines 6 DIRECTORY --workers 200 --validators 4

The machines share this one's cores and disk, and their links have no delay.
"""

import argparse
import subprocess
import sys
from pathlib import Path

from devtools.faults.namespaces import isolate_thread
from devtools.faults.network import VirtualNetwork

BENCH = [sys.executable, "-m", "hearthline", "bench"]


def start_machines(directory, network, scenario_options):
    """Prepare a run on the hosts of `network`, and return the process of each."""
    names = network.host_names[1:]
    hosts = ",".join(str(network.get_address(name)) for name in names)
    run = directory / "run"
    subprocess.run([*BENCH, *scenario_options, "prepare", run, "--hosts", hosts], check=True)
    processes = []
    for index, name in enumerate(names):
        command = ["nsenter", f"--net={network.get_namespace_path(name)}", *BENCH, "machine", run]
        command += [f"--index={index}", f"--data-directory={directory}/data/{name}"]
        processes.append(subprocess.Popen([*command, f"--output-directory={directory}/out/{name}"]))
    return processes


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--machines", type=int, default=6)
    parser.add_argument("--link-mbit-s", type=int, default=1000, help="in each direction")
    parser.add_argument("directory", type=Path, help="a new directory for the data and report.json")
    parser.add_argument("scenario_options", nargs=argparse.REMAINDER)
    options = parser.parse_args()
    directory = options.directory.absolute()
    directory.mkdir(parents=True)
    with isolate_thread():
        network = VirtualNetwork(directory, [f"machine-{i}" for i in range(options.machines)])
        network.limit_links(options.link_mbit_s * 10**6 // 8)
        for process in start_machines(directory, network, options.scenario_options):
            process.wait()
    merge_command = [*BENCH, "merge", directory / "out", "--report", directory / "report.json"]
    sys.exit(subprocess.run(merge_command).returncode)


if __name__ == "__main__":
    main()
