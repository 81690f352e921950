"""The injected faults have the effect that their names claim."""

import errno
import os
import socket
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest

from devtools.faults.disk import VirtualDisk
from devtools.faults.namespaces import enter_namespace, isolate_thread
from devtools.faults.network import VirtualNetwork
from hearthline.pool.files import write_atomically

pytestmark = pytest.mark.skipif(
    sys.platform != "linux" or os.geteuid() != 0, reason="virtual hosts need root on Linux"
)


def open_socket(network, name):
    def bind_socket():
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
