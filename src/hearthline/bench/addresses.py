"""The addresses and certificates of a run's servers."""

import secrets
from collections.abc import Sequence
from itertools import count
from pathlib import Path

from hearthline.coordinator.replication.certificates import write_credentials
from hearthline.pool.config import (
    CoordinatorConfig,
    PoolConfig,
    StorageConfig,
    TlsConfig,
    find_free_ports,
    is_loopback_url,
)

_ETCD_PORT_COUNT = 3


def build_config(
    coordinator_hosts: Sequence[str],
    storage_locations: Sequence[tuple[str, str]],
    base_port: int | None,
    run_directory: Path | None,
) -> PoolConfig:
    """Give every node its own ports: from `base_port` on, or else free ones of this machine.

    `storage_locations` has each storage node's host and site. With `run_directory`, the nodes
    serve TLS under a new authority, whose files are written there.
    """
    port_count = (2 + _ETCD_PORT_COUNT) * len(coordinator_hosts) + len(storage_locations)
    ports = count(base_port) if base_port else iter(find_free_ports(port_count))

    def allocate_addresses(host: str) -> tuple[str, str]:
        port = next(ports)
        url = f"{'https' if run_directory else 'http'}://{host}:{port}"
        return url, f"{host if is_loopback_url(url) else '0.0.0.0'}:{port}"

    coordinators = []
    for index, host in enumerate(coordinator_hosts):
        public, internal = allocate_addresses(host), allocate_addresses(host)
        etcd_urls = [f"https://{host}:{next(ports)}" for _ in range(_ETCD_PORT_COUNT)]
        addresses = [*public, *etcd_urls, *internal]
        coordinators.append(CoordinatorConfig(f"coordinator-{index}", *addresses))
    storage = tuple(
        StorageConfig(f"storage-{index}", *allocate_addresses(host), site=site)
        for index, (host, site) in enumerate(storage_locations)
    )
    if run_directory is None:
        return PoolConfig(tuple(coordinators), storage, allow_cleartext=True)
    tls = _write_tls_files(run_directory, {*coordinator_hosts, *dict(storage_locations)})
    return PoolConfig(tuple(coordinators), storage, tls=tls)


def _write_tls_files(run_directory: Path, hosts: set[str]) -> TlsConfig:
    """The paths are relative to the pool directory, so `run_directory` can be copied anywhere."""
    files = write_credentials(secrets.token_bytes(32), hosts, run_directory / "tls")
    paths = (files.certificate_file, files.key_file, files.authority_file)
    return TlsConfig(*(f"../tls/{path.name}" for path in paths))
