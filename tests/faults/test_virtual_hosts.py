"""The injected faults have the effect that their names claim."""

import errno
import io
import json
import os
import socket
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from devtools.faults.dedicated import drop_packets
from devtools.faults.disk import VirtualDisk
from devtools.faults.namespaces import enter_namespace, isolate_thread
from devtools.faults.network import CLIENTS, VirtualNetwork
from devtools.faults.throttling import DiskQueue, set_disk_rate, throttle_reads, throttle_syncs
from hearthline.pool.files import write_atomically
from tests.support.markers import requires_virtual_hosts

pytestmark = requires_virtual_hosts


def open_socket(network, name):
    def bind_socket():
        if name != CLIENTS:
            with network.get_namespace_path(name).open() as namespace:
                enter_namespace(namespace.fileno())
        datagram_socket = socket.socket(type=socket.SOCK_DGRAM)
        datagram_socket.bind((str(network.get_address(name)), 0))
        datagram_socket.settimeout(60)
        return datagram_socket

    with ThreadPoolExecutor(1) as executor:
        return executor.submit(bind_socket).result()


def test_cut_link_drops_packets_in_one_direction(tmp_path):
    with isolate_thread():
        network = VirtualNetwork(tmp_path, ["first", "second"])
        with open_socket(network, "first") as first, open_socket(network, "second") as second:
            with network.cut_links([("first", "second")]):
                first.sendto(b"dropped", second.getsockname())
                second.sendto(b"reverse", first.getsockname())
                assert first.recv(100) == b"reverse"
            first.sendto(b"healed", second.getsockname())
            assert second.recv(100) == b"healed"


def test_isolated_machine_sends_no_reset(tmp_path):
    with isolate_thread():
        network = VirtualNetwork(tmp_path, ["peer"])
        closed_address = (str(network.get_address(CLIENTS)), 1)

        def connect_from_peer(timeout_s):
            with network.get_namespace_path("peer").open() as namespace:
                enter_namespace(namespace.fileno())
            socket.create_connection(closed_address, timeout_s)

        with ThreadPoolExecutor(1) as executor:
            with drop_packets([str(network.get_address("peer"))]), pytest.raises(TimeoutError):
                executor.submit(connect_from_peer, 0.5).result()
            with pytest.raises(ConnectionRefusedError):
                executor.submit(connect_from_peer, 60).result()


def test_only_large_packets_are_dropped(tmp_path):
    with isolate_thread():
        network = VirtualNetwork(tmp_path, ["first", "second"])
        with open_socket(network, "first") as first, open_socket(network, "second") as second:
            with network.drop_large_packets("first"):
                for size in (1300, 1100):
                    first.sendto(bytes(size), second.getsockname())
                assert len(second.recv(2000)) == 1100
            first.sendto(bytes(1400), second.getsockname())
            assert len(second.recv(2000)) == 1400


def read_queue_rates(device):
    output = subprocess.check_output(["tc", "-json", "qdisc", "show", "dev", device])
    return [queue["options"]["rate"] for queue in json.loads(output) if queue["kind"] == "tbf"]


def test_lowest_of_overlapping_link_limits_applies(tmp_path):
    with isolate_thread():
        network = VirtualNetwork(tmp_path, ["node"])
        network.limit_links(10**8)
        with network.slow_link("node", "down", 10**6):
            with network.slow_link("node", "down", 10**7):
                assert read_queue_rates("port1") == [10**6]
            assert read_queue_rates("port1") == [10**6]
        assert read_queue_rates("port1") == [10**8]


def test_slow_route_to_clients_queues_no_packet_to_a_node(tmp_path):
    with isolate_thread():
        network = VirtualNetwork(tmp_path, ["first", "second"])
        with (
            open_socket(network, "first") as first,
            open_socket(network, "second") as second,
            open_socket(network, CLIENTS) as client,
            network.slow_link("first", "clients", 1),
        ):
            for _ in range(60):  # the first 70 kB pass at once
                first.sendto(bytes(1400), client.getsockname())
            first.sendto(bytes(1400), second.getsockname())
            assert len(second.recv(2000)) == 1400
            client.setblocking(False)
            with pytest.raises(BlockingIOError):
                for _ in range(60):
                    client.recv(2000)


def test_throttled_disk_sleeps_for_the_size_of_each_sync_and_read(tmp_path, monkeypatch):
    for module, name in ((os, "fsync"), (os, "pread"), (io, "open")):
        monkeypatch.setattr(module, name, getattr(module, name))  # restores it after the test
    thread_id, sleep, durations_s = threading.get_ident(), time.sleep, []
    monkeypatch.setattr(
        time,
        "sleep",
        lambda s: durations_s.append(s) if threading.get_ident() == thread_id else sleep(s),
    )
    set_disk_rate(rate_path := tmp_path / "rate", 10**6)
    throttle_syncs(DiskQueue(rate_path))
    throttle_reads(DiskQueue(rate_path), tmp_path)
    write_atomically(path := tmp_path / "blob", bytes(2 * 10**6))
    assert path.read_bytes() == bytes(2 * 10**6)
    assert [duration_s for duration_s in durations_s if duration_s > 0.05] == [2, 2]
    set_disk_rate(rate_path, 0)
    durations_s.clear()
    write_atomically(path, path.read_bytes())
    assert durations_s == []


def test_monotonic_offset_applies_to_functions_that_were_bound_earlier():
    script = (
        "from time import monotonic\n"
        "from devtools.faults.namespaces import advance_monotonic_clock\n"
        "start_s = monotonic()\n"
        "advance_monotonic_clock(100_000)\n"
        "print(monotonic() - start_s)"
    )
    assert float(subprocess.check_output([sys.executable, "-c", script])) >= 100_000


def test_power_loss_keeps_only_synced_data(tmp_path):
    directory = tmp_path / "disk"
    with isolate_thread():
        disk = VirtualDisk(tmp_path / "image", directory)
        write_atomically(directory / "synced", b"durable")
        (directory / "unsynced").write_bytes(b"volatile")
        disk.drop_unsynced_writes()
        disk.remount()
        assert b"".join(path.read_bytes() for path in directory.glob("*synced")) == b"durable"
    assert not directory.is_mount()


def test_full_disk_refuses_writes_until_it_is_freed(tmp_path):
    path = tmp_path / "disk" / "file"
    with isolate_thread():
        disk = VirtualDisk(tmp_path / "image", path.parent)
        with disk.occupy_free_space(), pytest.raises(OSError, match=os.strerror(errno.ENOSPC)):
            path.write_bytes(b"data")
        assert path.write_bytes(b"data") == 4


def test_isolation_ends_while_a_thread_that_it_started_is_running():
    namespace = os.readlink("/proc/thread-self/ns/mnt")
    with ThreadPoolExecutor(1) as executor, isolate_thread():
        assert executor.submit(os.readlink, "/proc/thread-self/ns/mnt").result() != namespace
    assert os.readlink("/proc/thread-self/ns/mnt") == namespace


def test_hung_disk_blocks_writes_until_it_is_released(tmp_path):
    path = tmp_path / "disk" / "file"
    with isolate_thread(), ThreadPoolExecutor(1) as executor:
        with VirtualDisk(tmp_path / "image", path.parent).block_writes():
            write = executor.submit(path.write_bytes, b"data")
            with pytest.raises(TimeoutError):
                write.result(timeout=1)
        assert write.result() == 4


def test_failed_disk_refuses_writes_until_it_is_mounted_again(tmp_path):
    path = tmp_path / "disk" / "file"
    with isolate_thread():
        (disk := VirtualDisk(tmp_path / "image", path.parent)).drop_unsynced_writes()
        with pytest.raises(OSError, match=os.strerror(errno.EIO)):
            path.write_bytes(b"data")
        disk.remount()
        assert path.write_bytes(b"data") == 4
