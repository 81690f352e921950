"""A bridge with one network namespace per node, whose links can be slow or drop packets."""

import itertools
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from ipaddress import IPv4Address
from pathlib import Path
from typing import Literal

from devtools.faults.namespaces import run_command

CLIENTS = "clients"  # the namespace of the caller, which holds the bridge
_FIRST_ADDRESS = IPv4Address("198.18.0.1")  # reserved for benchmarks by RFC 2544

Link = tuple[str, str]  # source and destination
# Of a node's link. `clients` is the part of its uplink that goes to `CLIENTS`.
Direction = Literal["up", "down", "clients"]

_MAX_SMALL_PACKET_SIZE = 1200
_UNLIMITED_BYTES_PER_S = 10**10


class VirtualNetwork:
    """Connects `names` and `CLIENTS`. Create it inside `isolate_thread`."""

    def __init__(self, directory: Path, names: Sequence[str]) -> None:
        self._directory = directory
        self._indexes = {name: index for index, name in enumerate([CLIENTS, *names])}
        self._cut_counts: Counter[Link] = Counter()
        self._rates: dict[tuple[str, Direction], list[int]] = defaultdict(list)  # bytes per second
        self._classified_names: set[str] = set()  # whose uplink has a queue for `CLIENTS`
        self._table_numbers = itertools.count()
        self._configure_host(CLIENTS, "link add eth0 type bridge")
        for name in names:
            path, port = self.get_namespace_path(name), f"port{self._indexes[name]}"
            path.touch()
            run_command("unshare", f"--net={path}", "true")
            add_link = f"link add {port} type veth peer name eth0 netns '{path}'"
            self._run_ip(CLIENTS, [add_link, f"link set {port} master eth0 up"])
            self._configure_host(name)

    @property
    def host_names(self) -> list[str]:
        """`CLIENTS` and the names of the nodes."""
        return list(self._indexes)

    def get_address(self, name: str) -> IPv4Address:
        """Return the IP address of host `name`."""
        return _FIRST_ADDRESS + self._indexes[name]

    def get_namespace_path(self, name: str) -> Path:
        """Return the file to which the network namespace of node `name` is bound."""
        return self._directory / f"{name}.net"

    def limit_links(self, bytes_per_s: int, uplink_only_names: Sequence[str] = ()) -> None:
        """Limit both directions of each link to `bytes_per_s`, but one of `uplink_only_names`."""
        for name in self.host_names[1:]:
            self.limit_link(name, "up", bytes_per_s)
            if name not in uplink_only_names:
                self.limit_link(name, "down", bytes_per_s)

    def limit_link(self, name: str, direction: Direction, bytes_per_s: int) -> None:
        """Set the rate of one `direction` of the link of node `name`."""
        self._rates[name, direction][:1] = [bytes_per_s]
        self._update_rates(name, direction)

    @contextmanager
    def slow_link(self, name: str, direction: Direction, bytes_per_s: int) -> Iterator[None]:
        """Lower a rate while the context is open. Of overlapping limits, the lowest applies."""
        rates = self._rates[name, direction]
        rates += [bytes_per_s] if rates else [_UNLIMITED_BYTES_PER_S, bytes_per_s]
        self._update_rates(name, direction)
        try:
            yield
        finally:
            rates.remove(bytes_per_s)
            self._update_rates(name, direction)

    @contextmanager
    def drop_large_packets(self, name: str) -> Iterator[None]:
        """Silently drop the packets over 1,200 bytes from node `name` while the context is open."""
        table = f"netdev fault{next(self._table_numbers)}"
        hook = f"type filter hook ingress device port{self._indexes[name]} priority 0"
        rule = f"meta length gt {_MAX_SMALL_PACKET_SIZE} drop"
        run_command("nft", f"add table {table} {{ chain ingress {{ {hook}; {rule}; }}; }}")
        try:
            yield
        finally:
            run_command("nft", f"delete table {table}")

    @contextmanager
    def cut_links(self, links: Sequence[Link]) -> Iterator[None]:
        """Silently drop all packets on `links` while the context is open. Cuts may overlap."""
        self._cut_counts.update(links)
        self._update_links(links)
        try:
            yield
        finally:
            self._cut_counts.subtract(links)
            self._update_links(links)

    def _update_rates(self, name: str, direction: Direction) -> None:
        def format_limit(direction: Direction) -> str:
            bytes_per_s = min(self._rates[name, direction], default=_UNLIMITED_BYTES_PER_S)
            return f"tbf rate {8 * bytes_per_s} burst 70kb latency 50ms"

        if direction == "down":
            port = f"port{self._indexes[name]}"
            host, commands = CLIENTS, [f"qdisc replace dev {port} root {format_limit('down')}"]
        else:
            host, commands = name, [f"qdisc replace dev eth0 root handle 1: {format_limit('up')}"]
        if direction == "clients":
            if name not in self._classified_names:  # other packets bypass the only class
                self._classified_names.add(name)
                commands += [
                    "qdisc add dev eth0 parent 1:1 handle 2: htb",
                    "class add dev eth0 parent 2: classid 2:1 htb rate 80gbit",
                    f"filter add dev eth0 parent 2: u32 match ip dst {_FIRST_ADDRESS} flowid 2:1",
                ]
            commands.append(f"qdisc replace dev eth0 parent 2:1 {format_limit('clients')}")
        run_command(*self._build_prefix(host), "tc", "-batch", "-", input_text="\n".join(commands))

    def _configure_host(self, name: str, *first_commands: str) -> None:
        commands = [
            *first_commands,
            "link set lo up",
            f"link set eth0 address {self._get_mac_address(name)} up",
            f"address add {self.get_address(name)}/16 dev eth0",
        ]
        self._run_ip(name, commands)
        self._update_links([(name, other) for other in self._indexes if other != name])

    def _update_links(self, links: Sequence[Link]) -> None:
        """A cut link sends to a MAC address that no host has, so the sender sees no error."""
        for name in {source for source, _ in links}:
            commands = [
                f"neighbor replace {self.get_address(destination)} dev eth0 nud permanent lladdr "
                + self._get_mac_address(destination, self._cut_counts[name, destination] > 0)
                for source, destination in links
                if source == name
            ]
            self._run_ip(name, commands)

    def _get_mac_address(self, name: str, is_cut: bool = False) -> str:
        return (bytes([2, is_cut]) + self.get_address(name).packed).hex(":")

    def _run_ip(self, name: str, commands: list[str]) -> None:
        run_command(*self._build_prefix(name), "ip", "-batch", "-", input_text="\n".join(commands))

    def _build_prefix(self, name: str) -> tuple[str, ...]:
        return () if name == CLIENTS else ("nsenter", f"--net={self.get_namespace_path(name)}")
