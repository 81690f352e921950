"""The hosts of a pool with TLS: real machines, or network namespaces with their own disks."""

import contextlib
import itertools
import secrets

import tomlkit

from devtools.faults.disk import VirtualDisk
from devtools.faults.namespaces import isolate_thread
from devtools.faults.network import CLIENTS, VirtualNetwork
from hearthline.coordinator.replication.certificates import write_credentials

COORDINATOR_COUNT = 3
VIRTUAL_HOST_COUNT = 5  # the fewest that keep a write quorum without two of them
STORAGE_PORT_OFFSET = 100


def list_host_arguments(hosts, base_port):
    """Return the arguments of `init` for a storage node on each of `hosts`."""
    coordinator_urls = [f"https://{host}:{base_port}" for host in hosts[:COORDINATOR_COUNT]]
    storage_urls = [f"https://{host}:{base_port + STORAGE_PORT_OFFSET}" for host in hosts]
    return [
        f"--coordinators={','.join(coordinator_urls)}",
        f"--storage={','.join(storage_urls)}",
        "--ca-file=tls/ca.pem",
    ]


def configure_hosts(pool_directory, hosts, site_count):
    """Issue one certificate for all `hosts`, and give each a site and two storage processes."""
    write_credentials(secrets.token_bytes(32), set(hosts), pool_directory / "tls")
    config = tomlkit.parse((pool_directory / "pool.toml").read_text())
    for index, node in enumerate(config["storage"]):
        node.update(site=f"site-{index % site_count}", process_count=2)
    (pool_directory / "pool.toml").write_text(tomlkit.dumps(config))


def get_host_index(node_name, host_count):
    return int(node_name.rpartition("-")[2]) % host_count


@contextlib.contextmanager
def enter_contexts(contexts):
    with contextlib.ExitStack() as stack:
        for context in contexts:
            stack.enter_context(context)
        yield


class VirtualHosts:
    def __init__(self, directory):
        directory.mkdir(parents=True)
        self._directory = directory
        self._names = [f"host-{index}" for index in range(VIRTUAL_HOST_COUNT)]
        self._network = VirtualNetwork(directory, self._names)
        self._disks = {
            name: VirtualDisk(directory / f"{name}.ext4", directory / name) for name in self._names
        }
        self.addresses = [str(self._network.get_address(name)) for name in self._names]

    def get_paths(self, node_name):
        """Return the mount point of a node's disk, and the file of its network namespace."""
        (host,) = self._find_hosts([node_name])
        return self._directory / host, self._network.get_namespace_path(host)

    def list_disks(self, node_names):
        return [self._disks[host] for host in self._find_hosts(node_names)]

    def cut_links(self, kind, node_names):
        """Return a context that cuts off the hosts of `node_names`. Only `isolate` cuts clients."""
        hosts = self._find_hosts(node_names)
        if kind == "drop-large":
            return enter_contexts(map(self._network.drop_large_packets, hosts))
        others = {*self._names, *[CLIENTS] * (kind == "isolate")} - hosts
        outbound = [(host, other) for host in hosts for other in others]
        inbound = [(other, host) for host, other in outbound]
        links = {"drop-outbound": outbound, "drop-inbound": inbound}
        return self._network.cut_links(links.get(kind, outbound + inbound))

    def slow_links(self, node_names, directions, bytes_per_s):
        """Return a context that limits `directions` of the links of the hosts of `node_names`."""
        links = itertools.product(self._find_hosts(node_names), directions)
        return enter_contexts(self._network.slow_link(*link, bytes_per_s) for link in links)

    def _find_hosts(self, node_names):
        return {self._names[get_host_index(name, VIRTUAL_HOST_COUNT)] for name in node_names}


@contextlib.contextmanager
def open_virtual_hosts(directory):
    with isolate_thread():
        yield VirtualHosts(directory)
