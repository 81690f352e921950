"""pool.toml: the operator's nodes and the pool's parameters."""

import ipaddress
import random
import socket
from collections import Counter
from collections.abc import Sequence
from pathlib import Path
from typing import Annotated, Any, Literal
from urllib.parse import urlsplit

import msgspec
from msgspec import Meta

from hearthline.compat.conversion import remove_dropped_settings
from hearthline.compat.v1.parameters import has_removed_settings, remove_obsolete_settings
from hearthline.pool.files import write_atomically
from hearthline.pool.object_store import ObjectStoreConfig
from hearthline.pool.toml_file import convert_table, format_toml, read_table
from hearthline.protocol.errors import HearthlineError
from hearthline.protocol.genesis import StorageNode
from hearthline.protocol.parameters import Parameters

# Below the ephemeral ranges of Linux and macOS, so no outgoing connection takes a stopped
# node's port.
_LOCAL_PORTS = range(10_000, 32_000)
_HEADING = """Hearthline pool configuration.
Nodes read their addresses at startup. Once the pool has started, changes to [parameters] and
[[storage]] take effect only after `hearthline pool apply`."""

_Name = Annotated[
    str, Meta(description="Unique node name.", pattern=r"^[A-Za-z0-9][A-Za-z0-9_.-]{0,62}\Z")
]
_Url = Annotated[str, Meta(description="URL at which clients and other nodes reach this node.")]
_Listen = Annotated[str, Meta(description="HOST:PORT to bind; host `*` means all addresses.")]


def check_url(field_name: str, url: str) -> None:
    """Raise ValueError unless `url` is an HTTP or HTTPS URL without a trailing slash."""
    parts = urlsplit(url)
    if parts.scheme not in ("http", "https") or not parts.hostname or parts.port == 0:
        raise ValueError(f"{field_name} is {url!r}, expected http://HOST:PORT or https://HOST:PORT")
    if url.endswith("/"):
        raise ValueError(f"{field_name} is {url!r}; remove the trailing slash")


def is_loopback_url(url: str) -> bool:
    """Return whether the host of `url` is `localhost` or a loopback address."""
    host = urlsplit(url).hostname or ""
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


class _Section(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """A table of pool.toml."""


class StorageConfig(_Section, frozen=True):
    """The addresses of one storage node."""

    name: _Name
    url: _Url
    listen: _Listen
    token_version: Annotated[
        int, Meta(description="Raised by `pool rotate-token` to revoke its token.", ge=0, le=2**53)
    ] = 0
    host: Annotated[
        str, Meta(description="Its machine, which holds one copy of a blob; empty: that of url.")
    ] = ""
    site: Annotated[str, Meta(description="Its data center; copies span the sites.")] = ""
    process_count: Annotated[
        int, Meta(description="One per core; each uses the next port.", ge=1, le=256)
    ] = 1

    def __post_init__(self) -> None:
        _check_addresses(self.url, self.listen)
        if self.process_count > 1:
            ports = (urlsplit(self.url).port, int(self.listen.rpartition(":")[2]))
            if not all(port and port + self.process_count <= 2**16 for port in ports):
                raise ValueError(
                    f"process_count is {self.process_count}, so url and listen each need an "
                    f"explicit port of at most {2**16 - self.process_count}"
                )

    def list_processes(self) -> list["StorageConfig"]:
        """Return one node per process: NAME, NAME@1, NAME@2 and so on, on consecutive ports."""
        first, url = msgspec.structs.replace(self, process_count=1), urlsplit(self.url)
        return [first] + [
            msgspec.structs.replace(
                first,
                name=f"{self.name}@{index}",
                url=url._replace(netloc=_add_to_port(url.netloc, index)).geturl(),
                listen=_add_to_port(self.listen, index),
            )
            for index in range(1, self.process_count)
        ]


def get_configured_name(node: StorageNode) -> str:
    """Return the name of the [[storage]] table of which `node` is a process."""
    return node.name.partition("@")[0]


def record_shared_hosts(
    nodes: Sequence[StorageNode], hosts: Sequence[str]
) -> tuple[StorageNode, ...]:
    """Return `nodes` with those of their `hosts` that are shared.

    On the only host, none is recorded, so the nodes keep copies for each other.
    """
    counts = Counter(hosts)
    return tuple(
        msgspec.structs.replace(node, host=host if 1 < counts[host] < len(nodes) else msgspec.UNSET)
        for node, host in zip(nodes, hosts, strict=True)
    )


def _add_to_port(address: str, offset: int) -> str:
    host, _, port = address.rpartition(":")
    return f"{host}:{int(port) + offset}"


class CoordinatorConfig(_Section, frozen=True):
    """The addresses of one coordinator. A pool's only coordinator needs no etcd URLs."""

    name: _Name
    url: _Url
    listen: _Listen
    etcd_client_url: Annotated[
        str, Meta(description="Client URL of its etcd member; only coordinators may reach it.")
    ] = ""
    etcd_peer_url: Annotated[
        str, Meta(description="Peer URL of its etcd member; only coordinators may reach it.")
    ] = ""
    supervisor_url: Annotated[
        str, Meta(description="URL of its etcd supervisor; only coordinators may reach it.")
    ] = ""
    internal_url: Annotated[
        str, Meta(description="URL for validators and the operator's nodes; empty shares url.")
    ] = ""
    internal_listen: Annotated[str, Meta(description="HOST:PORT behind internal_url.")] = ""
    site: Annotated[
        str | msgspec.UnsetType,
        Meta(description="Its data center; by default that of a storage node on the host of url."),
    ] = msgspec.UNSET

    def __post_init__(self) -> None:
        _check_addresses(self.url, self.listen)
        if self.internal_url or self.internal_listen:
            _check_addresses(self.internal_url, self.internal_listen, "internal_")


def _check_addresses(url: str, listen: str, prefix: str = "") -> None:
    check_url(f"{prefix}url", url)
    host, _, port = listen.rpartition(":")
    if not host or "/" in host or not port.isdecimal() or not 0 < int(port) < 65536:
        raise ValueError(f"{prefix}listen is {listen!r}, expected HOST:PORT such as 0.0.0.0:7400")


class TlsConfig(_Section, frozen=True):
    """PEM files. Relative paths start at the directory of pool.toml."""

    certificate_file: Annotated[str, Meta(description="Certificate chain of this machine.")]
    key_file: Annotated[str, Meta(description="Private key of the certificate.")]
    ca_file: Annotated[
        str | None, Meta(description="Certificate authority that signed the nodes' certificates.")
    ] = None


class EtcdConfig(_Section, frozen=True):
    """Settings of the etcd members that replicated coordinators supervise."""

    binary: Annotated[str, Meta(description="Name on PATH, or path, of etcd.")] = "etcd"
    heartbeat_ms: Annotated[int, Meta(description="Leader heartbeat interval.", ge=1)] = 40
    election_ms: Annotated[
        int, Meta(description="Election timeout; at least 5 times heartbeat_ms.", le=50_000)
    ] = 400

    def __post_init__(self) -> None:
        if self.election_ms < 5 * self.heartbeat_ms:
            raise ValueError(
                f"election_ms ({self.election_ms}) must be at least 5 times "
                f"heartbeat_ms ({self.heartbeat_ms})"
            )


class PoolConfig(_Section, frozen=True):
    """The content of pool.toml. One coordinator embeds SQLite; several replicate through etcd."""

    coordinators: Annotated[tuple[CoordinatorConfig, ...], Meta(min_length=1)]
    storage: Annotated[tuple[StorageConfig, ...], Meta(min_length=1)]
    tls: TlsConfig | None = None
    etcd: EtcdConfig = msgspec.field(default_factory=EtcdConfig)
    parameters: Parameters = msgspec.field(default_factory=Parameters)
    # Saves the certificates. It is off because tokens and added held-out data would travel in clear
    # text. Turn it on only if nobody else can read the network (journal/review.md).
    allow_cleartext: Annotated[
        bool, Meta(description="Allow http URLs beyond loopback; only for a trusted network.")
    ] = False
    validator_start_timeout_s: Annotated[
        int, Meta(ge=0, description="The longest that round 1 waits for validators' self-tests.")
    ] = 600
    format_version: Literal[2] = 2
    coordinators_version: Annotated[
        int | None, Meta(description="Of [[coordinators]]; a later list of the pool replaces them.")
    ] = None
    object_store: ObjectStoreConfig | None = None
    removed_storage: tuple[StorageConfig, ...] | None = None  # they start only to hand over blobs
    # Only for tests and benchmarks, such as those with scripted storage nodes. With it, nothing
    # waits for storage, but a restore needs a backup and loses what followed it.
    # See journal/log-archive.md.
    disable_log_archive: Annotated[
        bool | None, Meta(description="Archive nothing; only for tests and benchmarks.")
    ] = None

    def __post_init__(self) -> None:
        nodes: list[CoordinatorConfig | StorageConfig] = [*self.coordinators, *self.storage]
        for field_name in ("name", "url"):
            for value, count in Counter(getattr(node, field_name) for node in nodes).items():
                if count > 1:
                    raise ValueError(f"{count} nodes have {field_name} {value!r}; make it unique")
        for url in self.remote_urls:
            if urlsplit(url).scheme == "http" and not self.allow_cleartext:
                raise ValueError(
                    f"{url} would carry the operator token and held-out data in clear text; use "
                    "https, or on a trusted network set allow_cleartext (init --allow-cleartext)"
                )
        if len(self.coordinators) > 1:
            for node in self.coordinators:
                for field_name in ("etcd_client_url", "etcd_peer_url", "supervisor_url"):
                    check_url(f"{field_name} of {node.name}", url := getattr(node, field_name))
                    if not url.startswith("https://") or urlsplit(url).port is None:
                        raise ValueError(f"{field_name} of {node.name} must be https://HOST:PORT")

    @property
    def coordinator_urls(self) -> tuple[str, ...]:
        """The URL of each coordinator."""
        return tuple(node.url for node in self.coordinators)

    @property
    def remote_urls(self) -> list[str]:
        """The URLs of the coordinators and storage nodes that other machines can reach."""
        urls = [*self.coordinator_urls, *(node.url for node in self.storage)]
        urls += [node.internal_url for node in self.coordinators if node.internal_url]
        return [url for url in urls if not is_loopback_url(url)]

    @property
    def ca_file(self) -> str | None:
        """The certificate authority to trust instead of the system's."""
        return self.tls.ca_file if self.tls else None

    @property
    def storage_processes(self) -> list[StorageConfig]:
        """The storage nodes, with one for each process."""
        return [process for node in self.storage for process in node.list_processes()]

    @property
    def storage_nodes(self) -> tuple[StorageNode, ...]:
        """The storage nodes as the log records them."""
        tables = self.storage_processes
        nodes = [
            StorageNode(
                table.name, table.url, table.token_version, site=table.site or msgspec.UNSET
            )
            for table in tables
        ]
        hosts = [table.host or urlsplit(table.url).hostname or "" for table in tables]
        return record_shared_hosts(nodes, hosts)

    def get_storage_config(self, name: str) -> StorageConfig:
        """Return the storage node `name`, even a removed one, or one of its further processes."""
        for table in (*self.storage, *(self.removed_storage or ())):
            for node in (table, *table.list_processes()):
                if node.name == name:
                    return node
        names = ", ".join(node.name for node in self.storage)
        raise HearthlineError(f"pool.toml has no storage node {name!r}; it has {names}")


def convert_config(table: dict[str, Any], source: str) -> PoolConfig:
    """Validate the content of a pool.toml of either format version. Errors start with `source`."""
    parameters = table.get("parameters")
    parameters = parameters if isinstance(parameters, dict) else {}
    if table.get("format_version", 1 if has_removed_settings(parameters) else 2) == 1:
        remove_obsolete_settings(parameters)
        table["format_version"] = 2
    remove_dropped_settings(parameters)
    return convert_table(table, PoolConfig, source)


def read_config(path: Path) -> PoolConfig:
    """Read and validate pool.toml at `path`, and make its TLS paths absolute."""
    config = convert_config(read_table(path), str(path))
    if config.tls is None:
        return config
    file_paths = {
        field_name: str(path.parent.absolute() / value)
        for field_name, value in msgspec.structs.asdict(config.tls).items()
        if value is not None
    }
    return msgspec.structs.replace(config, tls=TlsConfig(**file_paths))


def write_config(path: Path, config: PoolConfig) -> None:
    """Write `config` to `path`, with a comment above each field."""
    write_atomically(path, format_toml(config, _HEADING).encode())


def find_free_ports(count: int) -> list[int]:
    """Return `count` distinct random ports that are free on the loopback interface."""
    ports: list[int] = []
    for port in random.SystemRandom().sample(_LOCAL_PORTS, min(len(_LOCAL_PORTS), 4 * count + 64)):
        with socket.socket() as probe:
            try:
                probe.bind(("127.0.0.1", port))
            except OSError:
                continue
            _reserve_port(probe)
        ports.append(port)
        if len(ports) >= count:
            return ports[:count]
    raise HearthlineError(f"found {len(ports)} free loopback ports, but {count} are needed")


def _reserve_port(bound_socket: socket.socket) -> None:
    """Leave the port of `bound_socket` in TIME_WAIT.

    For about a minute, `find_free_ports` skips it in every process, but a server can bind it.
    """
    bound_socket.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    bound_socket.listen()
    with socket.create_connection(bound_socket.getsockname()):
        bound_socket.accept()[0].close()


def build_local_config(
    coordinator_count: int = 1, storage_count: int = 1, parameters: Parameters | None = None
) -> PoolConfig:
    """Return a configuration whose nodes all listen on free loopback ports."""
    ports = find_free_ports(5 * coordinator_count + storage_count)
    addresses = (f"127.0.0.1:{port}" for port in ports)
    coordinators = []
    for index in range(coordinator_count):
        listen, internal_listen = next(addresses), next(addresses)
        fields = [f"coordinator-{index}", f"http://{listen}", listen]
        fields += [f"https://{next(addresses)}" if coordinator_count > 1 else "" for _ in range(3)]
        fields += [f"http://{internal_listen}", internal_listen]
        coordinators.append(CoordinatorConfig(*fields))
    storage = tuple(
        StorageConfig(f"storage-{index}", f"http://{listen}", listen)
        for index, listen in zip(range(storage_count), addresses, strict=False)
    )
    return PoolConfig(tuple(coordinators), storage, parameters=parameters or Parameters())
