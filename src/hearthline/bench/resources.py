"""Samples one machine's CPU, network, disk and memory use."""

import os
import socket
import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass

import psutil

from hearthline.bench.events import MachineSample, RoleUsage
from hearthline.local.processes import ProcessGroup


@dataclass
class _ProcessUsage:
    cpu_s: float = 0.0
    peak_rss_bytes: int = 0


class ResourceSampler:
    """Measures the CPU, the link towards `peer_host`, and the processes of `group` by role."""

    def __init__(self, machine_index: int, group: ProcessGroup, peer_host: str) -> None:
        self._machine_index = machine_index
        self._group = group
        self._interface = _find_interface(peer_host)
        self._usage: dict[str, dict[int, _ProcessUsage]] = defaultdict(dict)  # by role and PID
        self._role_cpu_ms = Counter[str]()  # since the last machine sample
        self._sample_time_s = time.monotonic()
        self._network_kib = self._read_network_kib()
        self._disk_busy_ms = _read_disk_busy_ms()
        self._cpu_s: dict[int, float] = {}  # by PID
        self.sample_processes()
        self._role_cpu_ms.clear()
        psutil.cpu_percent()
        psutil.cpu_times_percent()

    def sample_machine(self, round_number: int, deadline_offset_s: int) -> MachineSample:
        """Return the machine's load since the previous call."""
        previous_time_s, self._sample_time_s = self._sample_time_s, time.monotonic()
        previous_kib, self._network_kib = self._network_kib, self._read_network_kib()
        previous_busy_ms, self._disk_busy_ms = self._disk_busy_ms, _read_disk_busy_ms()
        role_cpu_ms, self._role_cpu_ms = dict(self._role_cpu_ms), Counter()
        return MachineSample(
            self._machine_index,
            round_number,
            deadline_offset_s,
            duration_ms=max(1, round((self._sample_time_s - previous_time_s) * 1000)),
            cpu_percent=round(psutil.cpu_percent()),
            sent_kib=self._network_kib[0] - previous_kib[0],
            received_kib=self._network_kib[1] - previous_kib[1],
            role_cpu_ms=role_cpu_ms,
            disk_busy_ms=max((self._disk_busy_ms - previous_busy_ms).values(), default=0),
            steal_percent=round(getattr(psutil.cpu_times_percent(), "steal", 0)),
            available_mib=psutil.virtual_memory().available >> 20,
        )

    def sample_processes(self) -> None:
        """Update the CPU time and peak RSS of every running node, and of its children.

        The CPU time of this process counts as the role `bench`, and that of the rest as `other`.
        """
        names = set(self._group.names) - self._group.get_exit_codes().keys()
        roles = {self._group.get_pid(name): name.partition("-")[0] for name in names}
        child_roles = {
            pid: "etcd" if role == "coordinator" else role for pid, role in roles.items()
        }
        previous_cpu_s, self._cpu_s = self._cpu_s, {}
        for process in psutil.process_iter():
            with suppress(psutil.NoSuchProcess, psutil.AccessDenied), process.oneshot():
                pid, times = process.pid, process.cpu_times()
                self._cpu_s[pid] = cpu_s = times.user + times.system
                if role := roles.get(pid) or child_roles.get(process.ppid()):
                    usage = self._usage[role].setdefault(pid, _ProcessUsage())
                    usage.cpu_s = cpu_s
                    usage.peak_rss_bytes = max(usage.peak_rss_bytes, process.memory_info().rss)
                role = role or ("bench" if pid == os.getpid() else "other")
                self._role_cpu_ms[role] += round((cpu_s - previous_cpu_s.get(pid, 0)) * 1000)

    def summarize_roles(self) -> Iterator[RoleUsage]:
        """Yield the totals of each role."""
        for role, usages in sorted(self._usage.items()):
            cpu_s = round(sum(usage.cpu_s for usage in usages.values()), 2)
            peak_rss_bytes = max(usage.peak_rss_bytes for usage in usages.values())
            yield RoleUsage(self._machine_index, role, len(usages), cpu_s, peak_rss_bytes)

    def _read_network_kib(self) -> tuple[int, int]:
        counters = psutil.net_io_counters(pernic=True)[self._interface]
        return counters.bytes_sent // 1024, counters.bytes_recv // 1024


def _read_disk_busy_ms() -> Counter[str]:
    disks = psutil.disk_io_counters(perdisk=True)
    return Counter({name: getattr(disk, "busy_time", 0) for name, disk in disks.items()})


def _find_interface(peer_host: str) -> str:
    """Return the name of the network interface through which `peer_host` is reached."""
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as route:
        route.connect((peer_host, 1))  # selects a route and sends nothing
        local_address = route.getsockname()[0]
    return next(
        name
        for name, addresses in psutil.net_if_addrs().items()
        if any(address.address == local_address for address in addresses)
    )
