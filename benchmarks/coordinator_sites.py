"""Run `coordinator_load` in three sites of one machine, with a delay between them. Needs root.

Run: python -m benchmarks.coordinator_sites --output DIRECTORY [options of coordinator_load run]
Each site is a private network namespace. This process forwards their packets between TUN devices.
"""

import argparse
import fcntl
import os
import select
import struct
import subprocess
import sys
import time
from collections import deque
from contextlib import suppress
from pathlib import Path

from devtools.faults.namespaces import isolate_thread, run_command

SITE_COUNT = 3
MTU = 60_000
TUNSETIFF, IFF_TUN_NO_PI = 0x400454CA, 0x1001
SITE_OFFSET = 18  # in an IPv4 header, of the third byte of the destination
LOAD_COMMAND = [sys.executable, "-m", "benchmarks.coordinator_load"]


def create_device(hosts):
    """Return the TUN device of the current namespace, which has the addresses `hosts`."""
    device = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH", b"tun0", IFF_TUN_NO_PI))
    commands = ["link set lo up", f"link set tun0 mtu {MTU} txqueuelen 10000 up"]
    commands += [f"address add {host}/16 dev tun0" for host in hosts]
    run_command("ip", "-batch", "-", input_text="\n".join(commands))
    return device


def forward_packets(devices, delay_s, processes):
    """Deliver each packet after `delay_s`, until all `processes` have ended or one has failed."""
    packets, check_s = deque(), 0
    while True:
        timeout_s = max(0.001, packets[0][0] - time.monotonic()) if packets else 0.5
        for device in select.select(devices, [], [], timeout_s)[0]:
            with suppress(BlockingIOError):
                while packet := os.read(device, MTU):
                    if packet[0] >> 4 == 4:
                        packets.append((time.monotonic() + delay_s, packet))
        while packets and packets[0][0] <= time.monotonic():
            packet = packets.popleft()[1]
            os.write(devices[packet[SITE_OFFSET]], packet)
        if time.monotonic() > check_s:
            check_s, codes = time.monotonic() + 1, [process.poll() for process in processes]
            if None not in codes or any(codes):
                return


def main():
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--output", type=Path, required=True)
    parser.add_argument("--coordinators", type=int, default=5)
    parser.add_argument("--round-trip-ms", type=float, default=80)
    options, arguments = parser.parse_known_args()
    options.output.mkdir(parents=True, exist_ok=True)
    count = options.coordinators + SITE_COUNT
    hosts = [f"198.18.{index % SITE_COUNT}.{index + 1}" for index in range(count)]
    paths = [options.output / f"machine-{index}.json" for index in range(count)]
    arguments += [f"--hosts={','.join(hosts)}", f"--coordinators={options.coordinators}"]
    devices, processes = [], []
    try:
        for site in range(SITE_COUNT):
            with isolate_thread():
                devices.append(create_device(hosts[site::SITE_COUNT]))
                for index in range(site, count, SITE_COUNT):
                    own_arguments = [f"--machine-index={index}", f"--output={paths[index]}"]
                    command = [*LOAD_COMMAND, "run", *arguments, *own_arguments]
                    processes.append(subprocess.Popen(command, stdout=subprocess.DEVNULL))
        forward_packets(devices, options.round_trip_ms / 2000, processes)
    finally:
        for process in processes:
            process.terminate()
    subprocess.run([*LOAD_COMMAND, "merge", *paths], check=True)


if __name__ == "__main__":
    main()
